//! Numbers short tuples of integers.

use std::hash::{Hash, Hasher};

use super::shared::compute_fingerprint;

/// The distinct tuples, in the order of their insertion. A lookup takes an iterator, and so builds no key.
#[derive(Default)]
pub struct TupleSet(foldhash::HashMap<[u64; 2], u32>);

struct Tuple<I>(I);

impl<I: Iterator<Item = u64> + Clone> Hash for Tuple<I> {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let length = self.0.clone().inspect(|&value| state.write_u64(value)).count();
        state.write_usize(length);
    }
}

/// Packs up to four values of 31 bits after a leading 1. Any other tuple gets its fingerprint, with the highest bit set.
#[inline]
fn compute_key(tuple: impl Iterator<Item = u64> + Clone) -> [u64; 2] {
    const VALUE_BITS: u32 = 31;
    let append_value = |key: u128, value: u64| {
        (value >> VALUE_BITS == 0 && key >> (4 * VALUE_BITS) == 0).then(|| key << VALUE_BITS | u128::from(value))
    };
    match tuple.clone().try_fold(1, append_value) {
        Some(key) => [key as u64, (key >> 64) as u64],
        None => {
            let key = compute_fingerprint(&Tuple(tuple));
            [key as u64, (key >> 64) as u64 | 1 << 63]
        }
    }
}

impl TupleSet {
    /// Returns the index of `tuple`. That of a new one is the number of earlier ones.
    #[inline]
    pub fn intern_tuple(&mut self, tuple: impl Iterator<Item = u64> + Clone) -> u32 {
        let count = self.0.len() as u32;
        *self.0.entry(compute_key(tuple)).or_insert(count)
    }
}

//! Immutable values that are identified by a hash of their content.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use foldhash::{SharedSeed, quality::FoldHasher};

/// A 128-bit hash. It has random keys, so it is valid only within one process.
pub type Fingerprint = u128;

#[inline]
pub fn compute_fingerprint(value: &impl Hash) -> Fingerprint {
    let mut hasher = Fingerprinter::new();
    value.hash(&mut hasher);
    hasher.to_fingerprint()
}

/// Computes a [`Fingerprint`] in one pass over its input.
pub(crate) struct Fingerprinter([FoldHasher<'static>; 2]);

impl Fingerprinter {
    #[inline]
    pub(crate) fn new() -> Self {
        static SEEDS: LazyLock<[(u64, SharedSeed); 2]> = LazyLock::new(|| {
            let random = RandomState::new();
            [0, 2].map(|index| (random.hash_one(index), SharedSeed::from_u64(random.hash_one(index + 1))))
        });
        let [first, second] = &*SEEDS;
        Self([FoldHasher::with_seed(first.0, &first.1), FoldHasher::with_seed(second.0, &second.1)])
    }

    #[inline]
    pub(crate) fn to_fingerprint(&self) -> Fingerprint {
        u128::from(self.0[0].finish()) << 64 | u128::from(self.0[1].finish())
    }
}

macro_rules! write_to_both {
    ($($method:ident($type:ty)),*) => {$(
        #[inline]
        fn $method(&mut self, value: $type) {
            self.0[0].$method(value);
            self.0[1].$method(value);
        }
    )*};
}

impl Hasher for Fingerprinter {
    write_to_both!(write(&[u8]), write_u8(u8), write_u32(u32), write_u64(u64), write_u128(u128), write_usize(usize));

    #[inline]
    fn finish(&self) -> u64 {
        self.0[1].finish()
    }
}

/// A reference-counted value with a fingerprint of its content, which `Eq` and `Hash` use.
#[derive(Debug)]
pub struct Shared<T>(Arc<(Fingerprint, T)>);

impl<T: Hash> Shared<T> {
    pub fn new(value: T) -> Self {
        Self::with_fingerprint(compute_fingerprint(&value), value)
    }
}

impl<T> Shared<T> {
    pub(super) fn with_fingerprint(fingerprint: Fingerprint, value: T) -> Self {
        Self(Arc::new((fingerprint, value)))
    }

    #[inline]
    pub fn fingerprint(&self) -> Fingerprint {
        self.0.0
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.1
    }
}

impl<T> std::borrow::Borrow<Fingerprint> for Shared<T> {
    fn borrow(&self) -> &Fingerprint {
        &self.0.0
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.0 == other.0.0
    }
}

impl<T> Eq for Shared<T> {}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.0.hash(state);
    }
}

//! Sums by router or link, of which a slice has few, so that its output does not grow with the network.

use serde::{Deserialize, Serialize};
use std::ops::AddAssign;

/// More addends than this take about as much memory as the sum of each index.
const MAX_ENTRY_COUNT: usize = 1 << 16;

/// A list of addends, each for one index. Adding another vector takes time in proportion to that one alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SparseVector<T> {
    /// Each has the distance from the index of the one before it, which mostly encodes in one byte.
    entries: Vec<(i32, T)>,
    last_index: u32,
    /// Further addends, by index. Once there are any, all later ones are added here.
    sums: Vec<T>,
}

impl<T: Copy + Default + PartialEq + AddAssign> SparseVector<T> {
    pub(crate) fn from_dense(values: impl IntoIterator<Item = T>) -> Self {
        Self::from_entries((0..).zip(values))
    }

    pub(crate) fn from_entries(entries: impl Iterator<Item = (u32, T)>) -> Self {
        let mut vector = Self::default();
        vector.append_entries(entries);
        vector
    }

    /// Returns the addends. An index may repeat.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (u32, T)> {
        let entries = self.entries.iter().scan(0_u32, |index, &(distance, value)| {
            *index = index.wrapping_add_signed(distance);
            Some((*index, value))
        });
        entries.chain((0..).zip(self.sums.iter().copied()).filter(|&(_, value)| value != T::default()))
    }

    /// Returns the sum of each index, for at least `length` indexes.
    pub(crate) fn to_dense(&self, length: usize) -> Vec<T> {
        let mut values = vec![T::default(); length];
        add_to_sums(&mut values, self.iter());
        values
    }

    pub(crate) fn add_entries(&mut self, entries: impl Iterator<Item = (u32, T)>) {
        if !self.sums.is_empty() {
            return add_to_sums(&mut self.sums, entries);
        }
        self.append_entries(entries);
        if self.entries.len() > MAX_ENTRY_COUNT {
            *self = Self { sums: self.to_dense(0), ..Self::default() };
        }
    }

    fn append_entries(&mut self, entries: impl Iterator<Item = (u32, T)>) {
        let entries = entries.filter(|&(_, value)| value != T::default());
        let last_index = &mut self.last_index;
        self.entries.extend(
            entries.map(|(index, value)| (index.wrapping_sub(std::mem::replace(last_index, index)) as i32, value)),
        );
    }
}

fn add_to_sums<T: Copy + Default + AddAssign>(sums: &mut Vec<T>, entries: impl Iterator<Item = (u32, T)>) {
    for (index, value) in entries {
        if sums.len() <= index as usize {
            sums.resize(index as usize + 1, T::default());
        }
        sums[index as usize] += value;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_survive_compaction() {
        let mut vector = SparseVector::default();
        (0..MAX_ENTRY_COUNT).for_each(|_| vector.add_entries([(7, 2_i64), (1, -1), (3, 0)].into_iter()));
        assert!(vector.entries.len() <= MAX_ENTRY_COUNT);
        assert_eq!(vector.to_dense(2), [0, -1, 0, 0, 0, 0, 0, 2].map(|value| value * MAX_ENTRY_COUNT as i64));
    }
}

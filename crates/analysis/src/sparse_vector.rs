//! Sums by router or link, of which a slice has few, so that its output does not grow with the network.

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};
use std::ops::AddAssign;

/// The values other than zero, each with the distance from the index of the one before it, which encodes in one byte.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SparseVector<T>(Vec<(u32, T)>);

impl<T: Copy + Default + PartialEq + AddAssign> SparseVector<T> {
    pub(crate) fn from_dense(values: impl IntoIterator<Item = T>) -> Self {
        Self::from_entries((0..).zip(values))
    }

    /// `entries` are in ascending order of index.
    pub(crate) fn from_entries(entries: impl Iterator<Item = (u32, T)>) -> Self {
        let (entries, mut previous) = (entries.filter(|&(_, value)| value != T::default()), 0);
        Self(entries.map(|(index, value)| (index - std::mem::replace(&mut previous, index), value)).collect())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u32, T)> {
        self.0.iter().scan(0, |index, &(distance, value)| {
            *index += distance;
            Some((*index, value))
        })
    }

    pub(crate) fn to_dense(&self, length: usize) -> Vec<T> {
        let mut values = vec![T::default(); length];
        self.iter().for_each(|(index, value)| values[index as usize] = value);
        values
    }

    /// Adds `entries`, which are in ascending order of index.
    pub(crate) fn add_entries(&mut self, entries: impl Iterator<Item = (u32, T)>) {
        let pairs = self.iter().merge_join_by(entries, |own, other| own.0.cmp(&other.0));
        let add_values = |(index, mut sum): (u32, T), (_, value)| {
            sum += value;
            (index, sum)
        };
        *self = Self::from_entries(pairs.map(|pair| EitherOrBoth::reduce(pair, add_values)));
    }
}

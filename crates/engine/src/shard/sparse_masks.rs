//! Arrays of lane masks in which most are zero.

use crate::simd::LaneMask;
use std::ops::Range;

/// Takes one and a half bits for each index, and four bytes for each mask that is not zero.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct SparseMasks {
    bitmap: Box<[u64]>,
    /// For each word of `bitmap`, the number of bits in the words before it.
    ranks: Box<[u32]>,
    masks: Box<[LaneMask]>,
}

impl SparseMasks {
    pub(super) fn from_dense(masks: &[LaneMask]) -> Self {
        let pack_word = |masks: &[LaneMask]| (0..).zip(masks).map(|(bit, &mask)| u64::from(mask != 0) << bit).sum();
        Self::new(masks.chunks(64).map(pack_word).collect(), |index| masks[index])
    }

    fn new(bitmap: Box<[u64]>, mut get_mask: impl FnMut(usize) -> LaneMask) -> Self {
        let mut masks = Vec::with_capacity(bitmap.iter().map(|word| word.count_ones() as usize).sum());
        let append_masks = |(word_index, &word): (usize, &u64)| {
            let rank = masks.len() as u32;
            for_each_bit(word, |bit| masks.push(get_mask(64 * word_index + bit)));
            rank
        };
        let ranks = bitmap.iter().enumerate().map(append_masks).collect();
        Self { bitmap, ranks, masks: masks.into() }
    }

    #[inline]
    pub(super) fn get_mask(&self, index: usize) -> LaneMask {
        if self.bitmap[index / 64] >> (index % 64) & 1 == 0 { 0 } else { self.masks[self.get_rank(index)] }
    }

    /// Returns these masks without the lanes of `removed`, and then with those of `added`. All must have one length.
    pub(super) fn replace_lanes(&self, removed: &Self, added: &Self) -> Self {
        let (mut bitmap, mut ranks) = (self.bitmap.clone(), self.ranks.clone());
        let (mut masks, mut copied_count) = (Vec::with_capacity(self.masks.len() + added.masks.len()), 0);
        for (word_index, word) in bitmap.iter_mut().enumerate() {
            let old_rank = self.ranks[word_index] as usize;
            ranks[word_index] = (masks.len() + old_rank - copied_count) as u32;
            if removed.bitmap[word_index] | added.bitmap[word_index] != 0 {
                masks.extend_from_slice(&self.masks[copied_count..old_rank]);
                copied_count = old_rank + word.count_ones() as usize;
                for_each_bit(std::mem::take(word) | added.bitmap[word_index], |bit| {
                    let index = 64 * word_index + bit;
                    let mask = self.get_mask(index) & !removed.get_mask(index) | added.get_mask(index);
                    masks.extend((mask != 0).then_some(mask));
                    *word |= u64::from(mask != 0) << bit;
                });
            }
        }
        masks.extend_from_slice(&self.masks[copied_count..]);
        Self { bitmap, ranks, masks: masks.into() }
    }

    /// Visits each index whose mask differs in `other`, which has the same length, with the lanes that differ.
    pub(super) fn for_each_difference(&self, other: &Self, mut visit: impl FnMut(usize, LaneMask)) {
        for (word_index, (&own_word, &other_word)) in self.bitmap.iter().zip(&other.bitmap).enumerate() {
            let get_masks = |of: &'_ Self| {
                of.ranks[word_index] as usize..of.ranks[word_index] as usize + own_word.count_ones() as usize
            };
            if own_word != other_word || self.masks[get_masks(self)] != other.masks[get_masks(other)] {
                for_each_bit(own_word | other_word, |bit| {
                    let index = 64 * word_index + bit;
                    let lanes = self.get_mask(index) ^ other.get_mask(index);
                    if lanes != 0 {
                        visit(index, lanes);
                    }
                });
            }
        }
    }

    #[inline]
    fn get_rank(&self, index: usize) -> usize {
        (self.ranks[index / 64] + (self.bitmap[index / 64] & !(u64::MAX << (index % 64))).count_ones()) as usize
    }

    /// Visits the masks that are not zero among `indexes`, which must not be empty.
    #[inline(always)]
    pub(super) fn for_each_in_range(&self, indexes: Range<usize>, mut visit: impl FnMut(usize, LaneMask)) {
        let (mut rank, mut word_index, last) = (self.get_rank(indexes.start), indexes.start / 64, indexes.end - 1);
        let mut word = self.bitmap[word_index] & u64::MAX << (indexes.start % 64);
        loop {
            let is_last = word_index == last / 64;
            for_each_bit(if is_last { word & u64::MAX >> (63 - last % 64) } else { word }, |bit| {
                visit(64 * word_index + bit, self.masks[rank]);
                rank += 1;
            });
            if is_last {
                return;
            }
            word_index += 1;
            word = self.bitmap[word_index];
        }
    }

    /// Visits the masks that are not zero.
    #[inline]
    pub(super) fn for_each_mask(&self, visit: impl FnMut(usize, LaneMask)) {
        if !self.masks.is_empty() {
            self.for_each_in_range(0..64 * self.bitmap.len(), visit);
        }
    }
}

/// A dense array that becomes a [`SparseMasks`] without a scan of its zeros.
pub(super) struct SparseMasksBuilder {
    bitmap: Box<[u64]>,
    masks: Vec<LaneMask>,
}

impl SparseMasksBuilder {
    pub(super) fn new(length: usize) -> Self {
        Self { bitmap: vec![0; length.div_ceil(64)].into(), masks: vec![0; length] }
    }

    #[inline]
    pub(super) fn get_mask(&self, index: usize) -> LaneMask {
        self.masks[index]
    }

    #[inline]
    pub(super) fn add_lanes(&mut self, index: usize, lanes: LaneMask) {
        self.masks[index] |= lanes;
        self.bitmap[index / 64] |= u64::from(lanes != 0) << (index % 64);
    }

    /// Returns `None` if `index` is out of range.
    #[inline]
    pub(super) fn toggle_lanes(&mut self, index: usize, lanes: LaneMask) -> Option<()> {
        *self.masks.get_mut(index)? ^= lanes;
        let word = &mut self.bitmap[index / 64];
        *word = *word & !(1 << (index % 64)) | u64::from(self.masks[index] != 0) << (index % 64);
        Some(())
    }

    /// Returns the masks, and clears them.
    pub(super) fn take_masks(&mut self) -> SparseMasks {
        let empty_bitmap = vec![0; self.bitmap.len()].into();
        SparseMasks::new(std::mem::replace(&mut self.bitmap, empty_bitmap), |index| {
            std::mem::take(&mut self.masks[index])
        })
    }
}

#[inline(always)]
fn for_each_bit(mut word: u64, mut visit: impl FnMut(usize)) {
    while word != 0 {
        visit(word.trailing_zeros() as usize);
        word &= word - 1;
    }
}

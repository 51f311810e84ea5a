//! Paths in lanes, so that one vector operation extends, follows or compares those of all classes of a block.
//!
//! A path is an integer. Its lowest bits are the index of the first router's link, in [`Hop::bit_count`] bits, the next
//! ones are those of the second router, and so on. The origin adds a final 1. A *row* has one path in each lane, with the
//! least significant word first. Words beyond its length are zero.
//!
//! [`Hop::bit_count`]: super::path::Hop::bit_count

use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};

const ZEROS: Word = Word([0; LANE_COUNT]);
/// The paths of an origin.
pub(super) static ORIGIN_PATHS: [Word; 1] = [Word([1; LANE_COUNT])];

/// A row for each index. It takes memory only once it has a path.
#[derive(Default)]
pub(super) struct PathRows {
    entries: Vec<Entry>,
    /// The indexes whose entry is not empty.
    used_indexes: Vec<u32>,
    words: Vec<Word>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The range in `words`.
    start: u32,
    length: u32,
    /// The lanes that have a path.
    lanes: LaneMask,
}

impl PathRows {
    /// Removes all paths, and makes room for `row_count` rows.
    pub(super) fn reset(&mut self, row_count: usize) {
        self.used_indexes.drain(..).for_each(|index| self.entries[index as usize] = Entry::default());
        self.entries.resize(row_count, Entry::default());
        self.words.clear();
    }

    #[inline(always)]
    pub(super) fn get_lanes(&self, index: usize) -> LaneMask {
        self.entries[index].lanes
    }

    #[inline(always)]
    pub(super) fn get_row(&self, index: usize) -> &[Word] {
        let Entry { start, length, .. } = self.entries[index];
        &self.words[start as usize..][..length as usize]
    }

    /// Replaces the paths in `lanes`, which must not be empty, by those of `source`.
    #[inline(always)]
    pub(super) fn copy_lanes(&mut self, simd: impl Simd, index: usize, lanes: LaneMask, source: &[Word]) {
        let (entry, end) = (&mut self.entries[index], self.words.len() as u32);
        if entry.lanes == 0 {
            *entry = Entry { start: end, length: source.len() as u32, lanes };
            self.used_indexes.push(index as u32);
            for word in source {
                self.words.push(*word);
            }
            return;
        }
        if source.len() > entry.length as usize {
            self.words.extend_from_within(entry.start as usize..(entry.start + entry.length) as usize);
            self.words.resize(end as usize + source.len(), ZEROS);
            (entry.start, entry.length) = (end, source.len() as u32);
        }
        entry.lanes |= lanes;
        for (index, word) in self.words[entry.start as usize..][..entry.length as usize].iter_mut().enumerate() {
            simd.copy_lanes(word, lanes, source.get(index).unwrap_or(&ZEROS));
        }
    }
}

/// Returns the lanes in which two rows have the same path.
#[inline(always)]
pub(super) fn compare_paths(simd: impl Simd, left: &[Word], right: &[Word]) -> LaneMask {
    let mut equal = LaneMask::MAX;
    for index in 0..left.len().max(right.len()) {
        equal &= simd.compare_equal(left.get(index).unwrap_or(&ZEROS), right.get(index).unwrap_or(&ZEROS));
    }
    equal
}

/// Holds the row that one operation has computed.
#[derive(Default)]
pub(super) struct RowBuffer(Vec<Word>);

impl RowBuffer {
    /// Returns `lanes` of `source` with a first hop over the link `link_index`, which takes `bit_count` bits.
    #[inline(always)]
    pub(super) fn prepend_hop(
        &mut self,
        simd: impl Simd,
        (source, lanes): (&[Word], LaneMask),
        (link_index, bit_count): (u32, u32),
    ) -> &[Word] {
        let (row, mut carries) = (self.reserve_row(source.len() + 1), Word([link_index.into(); LANE_COUNT]));
        for (word, source) in row.iter_mut().zip(source) {
            *word = simd.combine_shifted(source, bit_count, &carries, 0);
            carries = simd.combine_shifted(&ZEROS, 0, source, u64::BITS - bit_count);
        }
        row[source.len()] = carries;
        trim_row(simd, row, lanes)
    }

    /// Returns `lanes` of `source` without the first hop, which takes `bit_count` bits.
    #[inline(always)]
    pub(super) fn remove_hop(
        &mut self,
        simd: impl Simd,
        (source, lanes): (&[Word], LaneMask),
        bit_count: u32,
    ) -> &[Word] {
        let row = self.reserve_row(source.len());
        for (index, word) in row.iter_mut().enumerate() {
            let next = source.get(index + 1).unwrap_or(&ZEROS);
            *word = simd.combine_shifted(next, u64::BITS - bit_count, &source[index], bit_count);
        }
        trim_row(simd, row, lanes)
    }

    /// Returns `length` words with unspecified values.
    #[inline(always)]
    pub(super) fn reserve_row(&mut self, length: usize) -> &mut [Word] {
        if self.0.len() < length {
            self.0.resize(length, ZEROS);
        }
        &mut self.0[..length]
    }
}

/// Removes the last words of `row` while they are zero in `lanes`.
#[inline(always)]
pub(super) fn trim_row(simd: impl Simd, mut row: &[Word], lanes: LaneMask) -> &[Word] {
    while let [rest @ .., last] = row
        && lanes & !simd.match_bits(last, u64::MAX, 0) == 0
    {
        row = rest;
    }
    row
}

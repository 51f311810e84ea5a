//! Hashes that, unlike a library's fast hasher, are the same on every platform.

use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, with_simd};

/// The hash of a sequence of words in each lane. Zeros at the end of the sequence do not affect it.
pub(crate) struct LaneHashes {
    sums: Word,
    factor: u64,
}

impl LaneHashes {
    pub(crate) fn new(seed: u32) -> Self {
        Self { sums: Word(std::array::from_fn(|lane| u64::from(seed) * LANE_COUNT as u64 + lane as u64)), factor: 0 }
    }

    pub(crate) fn add_word(&mut self, word: &Word, bit_mask: u64) {
        self.factor = mix_bits(self.factor) | 1;
        let factor = self.factor;
        with_simd!(|_simd| {
            let mut sums = self.sums;
            for (sum, value) in sums.0.iter_mut().zip(&word.0) {
                *sum = sum.wrapping_add(scramble_bits((value & bit_mask).wrapping_mul(factor)));
            }
            self.sums = sums;
        });
    }

    /// Returns one hash for all of `lanes`.
    pub(crate) fn sum_lanes(&self, lanes: LaneMask) -> u64 {
        with_simd!(|simd| {
            let (mut sums, mut total) = (Word([0; LANE_COUNT]), 0u64);
            simd.copy_lanes(&mut sums, lanes, &self.sums);
            for &sum in &sums.0 {
                total = total.wrapping_add(scramble_bits(sum));
            }
            total
        })
    }
}

/// One step of SplitMix64.
#[inline]
pub(crate) fn mix_bits(value: u64) -> u64 {
    scramble_bits(value.wrapping_add(0x9e37_79b9_7f4a_7c15))
}

/// A bijection that keeps 0.
#[inline(always)]
fn scramble_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

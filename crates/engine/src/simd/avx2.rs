//! AVX2: eight registers of four lanes.
//!
//! SAFETY: an `Avx2` exists only after `detect` has found every feature that these intrinsics need. Loads and
//! stores go through a slice of `WIDTH` lanes.

use super::{LaneMask, Simd, Word};
use std::arch::x86_64::*;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx2(());

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("popcnt")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt");
        is_supported.then_some(Self(()))
    }
}

/// As a method of the closure, each instance is compiled in the closure's module, in parallel with the others.
trait Body<R>: FnOnce() -> R + Sized {
    #[target_feature(enable = "avx2,popcnt,bmi1,bmi2,lzcnt")]
    unsafe fn call_vectorized(self) -> R {
        self()
    }
}

impl<R, F: FnOnce() -> R> Body<R> for F {}

impl Simd for Avx2 {
    const WIDTH: usize = 4;
    type Register = __m256i;
    type Mask = __m256i;

    #[inline(always)]
    fn vectorize<R>(self, body: impl FnOnce() -> R) -> R {
        unsafe { body.call_vectorized() }
    }

    #[inline(always)]
    fn load(self, word: &Word, first_lane: usize) -> __m256i {
        unsafe { _mm256_loadu_si256(word.0[first_lane..][..Self::WIDTH].as_ptr().cast()) }
    }

    #[inline(always)]
    fn store(self, word: &mut Word, first_lane: usize, register: __m256i) {
        unsafe { _mm256_storeu_si256(word.0[first_lane..][..Self::WIDTH].as_mut_ptr().cast(), register) }
    }

    #[inline(always)]
    fn broadcast(self, value: u64) -> __m256i {
        unsafe { _mm256_set1_epi64x(value as i64) }
    }

    #[inline(always)]
    fn add(self, left: __m256i, right: __m256i) -> __m256i {
        unsafe { _mm256_add_epi64(left, right) }
    }

    #[inline(always)]
    fn and(self, left: __m256i, right: __m256i) -> __m256i {
        unsafe { _mm256_and_si256(left, right) }
    }

    #[inline(always)]
    fn or(self, left: __m256i, right: __m256i) -> __m256i {
        unsafe { _mm256_or_si256(left, right) }
    }

    #[inline(always)]
    fn is_less(self, left: __m256i, right: __m256i) -> __m256i {
        unsafe { _mm256_cmpgt_epi64(right, left) }
    }

    #[inline(always)]
    fn is_equal(self, left: __m256i, right: __m256i) -> __m256i {
        unsafe { _mm256_cmpeq_epi64(left, right) }
    }

    #[inline(always)]
    fn and_masks(self, left: __m256i, right: __m256i) -> __m256i {
        self.and(left, right)
    }

    #[inline(always)]
    fn blend(self, mask: __m256i, selected: __m256i, other: __m256i) -> __m256i {
        unsafe { _mm256_blendv_epi8(other, selected, mask) }
    }

    #[inline(always)]
    fn pack_mask(self, mask: __m256i) -> LaneMask {
        unsafe { _mm256_movemask_pd(_mm256_castsi256_pd(mask)) as LaneMask }
    }

    #[inline(always)]
    fn unpack_mask(self, lanes: LaneMask) -> __m256i {
        let lane_bits = unsafe { _mm256_setr_epi64x(1, 2, 4, 8) };
        self.is_equal(self.and(self.broadcast(lanes.into()), lane_bits), lane_bits)
    }
}

//! AVX-512: four registers of eight lanes.
//!
//! SAFETY: an `Avx512` exists only after `detect` has found every feature that these intrinsics need. Loads and
//! stores go through a slice of `WIDTH` lanes.

use super::{LaneMask, Simd, Word};
use std::arch::x86_64::*;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx512(());

impl Avx512 {
    pub(super) fn detect() -> Option<Self> {
        let is_supported = super::avx2::Avx2::detect().is_some()
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512bw");
        is_supported.then_some(Self(()))
    }
}

/// As a method of the closure, each instance is compiled in the closure's module, in parallel with the others.
trait Body<R>: FnOnce() -> R + Sized {
    #[target_feature(enable = "avx512f,avx512dq,avx512bw,popcnt,bmi1,bmi2,lzcnt")]
    unsafe fn call_vectorized(self) -> R {
        self()
    }
}

impl<R, F: FnOnce() -> R> Body<R> for F {}

impl Simd for Avx512 {
    const WIDTH: usize = 8;
    type Register = __m512i;
    type Mask = __mmask8;

    #[inline(always)]
    fn vectorize<R>(self, body: impl FnOnce() -> R) -> R {
        unsafe { body.call_vectorized() }
    }

    #[inline(always)]
    fn load(self, word: &Word, first_lane: usize) -> __m512i {
        unsafe { _mm512_loadu_si512(word.0[first_lane..][..Self::WIDTH].as_ptr().cast()) }
    }

    #[inline(always)]
    fn store(self, word: &mut Word, first_lane: usize, register: __m512i) {
        unsafe { _mm512_storeu_si512(word.0[first_lane..][..Self::WIDTH].as_mut_ptr().cast(), register) }
    }

    #[inline(always)]
    fn broadcast(self, value: u64) -> __m512i {
        unsafe { _mm512_set1_epi64(value as i64) }
    }

    #[inline(always)]
    fn add(self, left: __m512i, right: __m512i) -> __m512i {
        unsafe { _mm512_add_epi64(left, right) }
    }

    #[inline(always)]
    fn and(self, left: __m512i, right: __m512i) -> __m512i {
        unsafe { _mm512_and_epi64(left, right) }
    }

    #[inline(always)]
    fn or(self, left: __m512i, right: __m512i) -> __m512i {
        unsafe { _mm512_or_epi64(left, right) }
    }

    #[inline(always)]
    fn is_less(self, left: __m512i, right: __m512i) -> __mmask8 {
        unsafe { _mm512_cmplt_epi64_mask(left, right) }
    }

    #[inline(always)]
    fn is_equal(self, left: __m512i, right: __m512i) -> __mmask8 {
        unsafe { _mm512_cmpeq_epi64_mask(left, right) }
    }

    #[inline(always)]
    fn and_masks(self, left: __mmask8, right: __mmask8) -> __mmask8 {
        left & right
    }

    #[inline(always)]
    fn blend(self, mask: __mmask8, selected: __m512i, other: __m512i) -> __m512i {
        unsafe { _mm512_mask_blend_epi64(mask, other, selected) }
    }

    #[inline(always)]
    fn pack_mask(self, mask: __mmask8) -> LaneMask {
        mask.into()
    }

    #[inline(always)]
    fn unpack_mask(self, lanes: LaneMask) -> __mmask8 {
        lanes as __mmask8
    }
}

//! Operations on [`LANE_COUNT`] 64-bit lanes, for each instruction set. This module holds all `unsafe` code.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use std::sync::LazyLock;

/// The number of destination classes in a block.
pub const LANE_COUNT: usize = 32;

/// A set of lanes, with lane 0 in the lowest bit.
pub type LaneMask = u32;

/// One word of a packed weight in each lane. Values stay below 2^63, so signed comparisons order them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, align(64))]
pub(crate) struct Word(pub(crate) [u64; LANE_COUNT]);

/// Returns the indexes of the lanes in `mask`, in ascending order.
#[inline]
pub fn iterate_lanes(mut mask: LaneMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        lane
    })
}

/// Asks the processor to load the first `max_length` bytes of `values` into its cache.
#[inline(always)]
pub(crate) fn prefetch_slice<T>(values: &[T], max_length: usize) {
    for offset in (0..size_of_val(values).min(max_length)).step_by(align_of::<Word>()) {
        prefetch_address(values.as_ptr().cast::<i8>().wrapping_add(offset));
    }
}

/// Asks the processor to load the start of item `index` of `values` into its cache, if there is one.
#[inline(always)]
pub(crate) fn prefetch_item<T>(values: &[T], index: usize) {
    prefetch_address(values.as_ptr().wrapping_add(index).cast());
}

#[inline(always)]
fn prefetch_address(_address: *const i8) {
    // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0)
    };
}

/// Returns an empty vector for `capacity` words that will all be written, if possible in huge pages. A prefetch that misses
/// the TLB stalls, and one block has more small pages than the TLB has entries. See `journal/memory.md`.
pub(crate) fn allocate_words(capacity: usize) -> Vec<Word> {
    const HUGE_PAGE_SIZE: usize = 2 << 20;
    let mut words = Vec::<Word>::with_capacity(capacity);
    let offset = words.as_ptr().cast::<u8>().align_offset(HUGE_PAGE_SIZE);
    let length = (capacity * size_of::<Word>()).saturating_sub(offset) / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE;
    let _start = words.as_mut_ptr().cast::<u8>().wrapping_add(offset);
    #[cfg(target_os = "linux")]
    if length > 0 {
        // SAFETY: the range lies within the allocation, and this advice changes no content.
        unsafe { rustix::mm::madvise(_start.cast(), length, rustix::mm::Advice::LinuxHugepage) }.ok();
    }
    words
}

/// Evaluates `$body` for the first lane of each register, and collects the registers or masks that it yields.
/// Unlike a closure, it is certain to be inlined.
macro_rules! collect {
    (registers: $simd:ident, $lane:ident => $body:expr) => {{
        let mut word = Word([0; LANE_COUNT]);
        for $lane in Self::list_first_lanes() {
            $simd.store(&mut word, $lane, $body);
        }
        word
    }};
    (masks: $simd:ident, $lane:ident => $body:expr) => {{
        let mut lanes = 0;
        for $lane in Self::list_first_lanes() {
            lanes |= $simd.pack_mask($body) << $lane;
        }
        lanes
    }};
}

/// An instruction set. A value of the type proves that the processor supports it. The required methods work on one
/// register, and the provided ones on a whole [`Word`].
pub(crate) trait Simd: Copy {
    /// The number of lanes in a register.
    const WIDTH: usize;
    type Register: Copy;
    type Mask: Copy;

    /// Calls `body` with the instruction set enabled. It applies only to code that is inlined into `body`.
    fn vectorize<R>(self, body: impl FnOnce() -> R) -> R;
    fn load(self, word: &Word, first_lane: usize) -> Self::Register;
    fn store(self, word: &mut Word, first_lane: usize, register: Self::Register);
    fn broadcast(self, value: u64) -> Self::Register;
    /// Wraps on overflow.
    fn add(self, left: Self::Register, right: Self::Register) -> Self::Register;
    fn and(self, left: Self::Register, right: Self::Register) -> Self::Register;
    fn or(self, left: Self::Register, right: Self::Register) -> Self::Register;
    /// Compares as signed integers.
    fn is_less(self, left: Self::Register, right: Self::Register) -> Self::Mask;
    fn is_equal(self, left: Self::Register, right: Self::Register) -> Self::Mask;
    fn and_masks(self, left: Self::Mask, right: Self::Mask) -> Self::Mask;
    /// Returns `selected` in the lanes of `mask`, and `other` in the rest.
    fn blend(self, mask: Self::Mask, selected: Self::Register, other: Self::Register) -> Self::Register;
    fn pack_mask(self, mask: Self::Mask) -> LaneMask;
    /// Reads the lowest `WIDTH` bits.
    fn unpack_mask(self, lanes: LaneMask) -> Self::Mask;

    /// Returns the first lane of each register of a [`Word`].
    #[inline(always)]
    fn list_first_lanes() -> impl Iterator<Item = usize> {
        (0..LANE_COUNT / Self::WIDTH).map(|index| index * Self::WIDTH)
    }

    /// Returns `(word & bit_mask) + addend`.
    #[inline(always)]
    fn mask_and_add(self, word: &Word, bit_mask: u64, addend: u64) -> Word {
        let (bit_mask, addend) = (self.broadcast(bit_mask), self.broadcast(addend));
        collect!(registers: self, lane => self.add(self.and(self.load(word, lane), bit_mask), addend))
    }

    /// Adds `addend` to the lanes of `sums` in which `word & bit_mask == 0`.
    #[inline(always)]
    fn add_where_clear(self, sums: &mut Word, addend: u64, word: &Word, bit_mask: u64) {
        let (bit_mask, addend, zero) = (self.broadcast(bit_mask), self.broadcast(addend), self.broadcast(0));
        *sums = collect!(registers: self, lane => {
            let is_clear = self.is_equal(self.and(self.load(word, lane), bit_mask), zero);
            self.add(self.load(sums, lane), self.blend(is_clear, addend, zero))
        });
    }

    /// Replaces the bits of `bit_mask` by `minimum` where they are smaller.
    #[inline(always)]
    fn raise_register(self, old: Self::Register, bit_mask: u64, minimum: Self::Register) -> Self::Register {
        let new = self.add(self.and(old, self.broadcast(!bit_mask)), minimum);
        self.blend(self.is_less(old, new), new, old)
    }

    #[inline(always)]
    fn raise_bits(self, word: &Word, bit_mask: u64, minimum: u64) -> Word {
        collect!(registers: self, lane => self.raise_register(self.load(word, lane), bit_mask, self.broadcast(minimum)))
    }

    #[inline(always)]
    fn compare_less(self, left: &Word, right: &Word) -> LaneMask {
        collect!(masks: self, lane => self.is_less(self.load(left, lane), self.load(right, lane)))
    }

    #[inline(always)]
    fn compare_equal(self, left: &Word, right: &Word) -> LaneMask {
        collect!(masks: self, lane => self.is_equal(self.load(left, lane), self.load(right, lane)))
    }

    /// Returns the lanes in which `word & bit_mask == expected`.
    #[inline(always)]
    fn match_bits(self, word: &Word, bit_mask: u64, expected: u64) -> LaneMask {
        let (bit_mask, expected) = (self.broadcast(bit_mask), self.broadcast(expected));
        collect!(masks: self, lane => self.is_equal(self.and(self.load(word, lane), bit_mask), expected))
    }

    /// Calls `visit` with each distinct value of `word & bit_mask` in `lanes`, and the lanes that have it.
    #[inline(always)]
    fn for_each_value(self, word: &Word, bit_mask: u64, mut lanes: LaneMask, mut visit: impl FnMut(u64, LaneMask)) {
        while let Some(value) = word.0.get(lanes.trailing_zeros() as usize) {
            let matching = lanes & self.match_bits(word, bit_mask, value & bit_mask);
            visit(value & bit_mask, matching);
            lanes &= !matching;
        }
    }

    /// Returns `high << left_shift | low >> right_shift`, in a loop that the compiler vectorizes.
    #[inline(always)]
    fn combine_shifted(self, high: &Word, left_shift: u32, low: &Word, right_shift: u32) -> Word {
        let mut word = Word([0; LANE_COUNT]);
        for (lane, value) in word.0.iter_mut().enumerate() {
            *value = high.0[lane] << left_shift | low.0[lane] >> right_shift;
        }
        word
    }

    /// Sets `lanes` of `target` to the items of `values` with the indexes `word >> shift`.
    #[inline(always)]
    fn gather_lanes(self, target: &mut Word, lanes: LaneMask, values: &[u64], (word, shift): (&Word, u32)) {
        for lane in iterate_lanes(lanes) {
            target.0[lane] = values[(word.0[lane] >> shift) as usize];
        }
    }

    /// Unlike `copy_from_slice`, it makes no call, which would spill every register.
    #[inline(always)]
    fn copy_words(self, target: &mut [Word], source: &[Word]) {
        for (target, source) in target.iter_mut().zip(source) {
            for lane in Self::list_first_lanes() {
                self.store(target, lane, self.load(source, lane));
            }
        }
    }

    #[inline(always)]
    fn copy_lanes(self, target: &mut Word, lanes: LaneMask, source: &Word) {
        *target = collect!(registers: self, lane => {
            self.blend(self.unpack_mask(lanes >> lane), self.load(source, lane), self.load(target, lane))
        });
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    Portable(portable::Portable),
}

impl InstructionSet {
    /// Returns the instruction sets that this processor supports, the fastest first.
    pub(crate) fn list_supported() -> &'static [Self] {
        static SUPPORTED: LazyLock<Vec<InstructionSet>> = LazyLock::new(|| {
            let candidates = [
                #[cfg(target_arch = "x86_64")]
                avx512::Avx512::detect().map(InstructionSet::Avx512),
                #[cfg(target_arch = "x86_64")]
                avx2::Avx2::detect().map(InstructionSet::Avx2),
                Some(InstructionSet::Portable(portable::Portable)),
            ];
            candidates.into_iter().flatten().collect()
        });
        &SUPPORTED
    }
}

/// Evaluates `$body` with `$simd` bound to the [`Simd`] value inside `$instruction_set`. The constant `_IS_COMMON` says
/// whether it is the fastest one on some current processors.
macro_rules! dispatch_simd {
    ($instruction_set:expr, |$simd:ident| $body:expr) => {
        match $instruction_set {
            #[cfg(target_arch = "x86_64")]
            $crate::simd::InstructionSet::Avx512($simd) => {
                const _IS_COMMON: bool = true;
                $body
            }
            #[cfg(target_arch = "x86_64")]
            $crate::simd::InstructionSet::Avx2($simd) => {
                const _IS_COMMON: bool = true;
                $body
            }
            $crate::simd::InstructionSet::Portable($simd) => {
                const _IS_COMMON: bool = !cfg!(target_arch = "x86_64");
                $body
            }
        }
    };
}
pub(crate) use dispatch_simd;

/// Evaluates `$body` with `$simd` bound to the fastest [`Simd`] value, and with its instruction set enabled.
macro_rules! with_simd {
    (|$simd:ident| $body:expr) => {
        $crate::simd::dispatch_simd!($crate::simd::InstructionSet::list_supported()[0], |$simd| {
            $crate::simd::Simd::vectorize(
                $simd,
                #[inline(always)]
                || $body,
            )
        })
    };
}
pub(crate) use with_simd;

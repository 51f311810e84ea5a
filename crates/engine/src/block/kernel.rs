//! The context of the vectorized loops, and their dispatch on instruction set and route width.

use super::{Inputs, NO_ROUTES};
use crate::Model;
use crate::compile::{KeyMasks, PROHIBITED_KEY};
use crate::graph::Graph;
use crate::simd::{LaneMask, Simd, Word};
use std::marker::PhantomData;

/// What the kernel is compiled for.
pub(super) trait Variant: Copy {
    /// The numbers of key words and of all words of a route, so that the compiler can unroll loops over them. If they are
    /// 0, the same code reads them from the layout.
    const KEYS: usize;
    const WORDS: usize;
    /// Whether every operand is an addend for all lanes.
    const ONLY_ADDS: bool;
}

#[derive(Clone, Copy)]
pub(super) struct Constants<const KEYS: usize, const WORDS: usize, const ONLY_ADDS: bool>;

impl<const KEYS: usize, const WORDS: usize, const ONLY_ADDS: bool> Variant for Constants<KEYS, WORDS, ONLY_ADDS> {
    const KEYS: usize = KEYS;
    const WORDS: usize = WORDS;
    const ONLY_ADDS: bool = ONLY_ADDS;
}

#[derive(Clone, Copy)]
pub(super) struct Kernel<'a, S, V> {
    pub(super) simd: S,
    pub(super) model: &'a Model,
    pub(super) graph: &'a Graph,
    pub(super) inputs: &'a Inputs,
    pub(super) slot_mask: u64,
    /// Whether the prefilters and the prefetching of edges save more than they cost.
    pub(super) uses_hints: bool,
    first_key_masks: KeyMasks,
    last_key_masks: KeyMasks,
    variant: PhantomData<V>,
}

/// Evaluates `$body` with `$kernel` bound to the [`Kernel`] for `$block`, and with its instruction set enabled.
/// Debug builds and rare instruction sets have only the most general variant, because the others take minutes to compile.
macro_rules! dispatch_kernel {
    ($block:expr, $model:expr, $graph:expr, |$kernel:ident| $body:expr) => {
        $crate::simd::dispatch_simd!($block.instruction_set, |simd| {
            if const { _IS_COMMON && !cfg!(debug_assertions) } {
                match ($model.layout.key_word_count, $model.layout.word_count, $model.extensions.only_adds) {
                    (1, 1, true) => dispatch_kernel!(@run <1, 1, true>, simd, $block, $model, $graph, $kernel, $body),
                    (1, 1, false) => dispatch_kernel!(@run <1, 1, false>, simd, $block, $model, $graph, $kernel, $body),
                    (1, 2, true) => dispatch_kernel!(@run <1, 2, true>, simd, $block, $model, $graph, $kernel, $body),
                    (1, 2, false) => dispatch_kernel!(@run <1, 2, false>, simd, $block, $model, $graph, $kernel, $body),
                    (2, 2, true) => dispatch_kernel!(@run <2, 2, true>, simd, $block, $model, $graph, $kernel, $body),
                    (2, 2, false) => dispatch_kernel!(@run <2, 2, false>, simd, $block, $model, $graph, $kernel, $body),
                    (1, _, _) => dispatch_kernel!(@run <1, 0, false>, simd, $block, $model, $graph, $kernel, $body),
                    (2, _, _) => dispatch_kernel!(@run <2, 0, false>, simd, $block, $model, $graph, $kernel, $body),
                    (3, _, _) => dispatch_kernel!(@run <3, 0, false>, simd, $block, $model, $graph, $kernel, $body),
                    _ => dispatch_kernel!(@run <0, 0, false>, simd, $block, $model, $graph, $kernel, $body),
                }
            } else {
                dispatch_kernel!(@run <0, 0, false>, simd, $block, $model, $graph, $kernel, $body)
            }
        })
    };
    (@run <$($constant:literal),*>, $simd:ident, $block:expr, $model:expr, $graph:expr, $kernel:ident, $body:expr) => {
        $crate::simd::Simd::vectorize(
            $simd,
            #[inline(always)]
            || {
                type Variant = $crate::block::kernel::Constants<$($constant),*>;
                let $kernel = Kernel::<_, Variant>::new($simd, $model, $graph, &$block.inputs);
                $body
            },
        )
    };
}
pub(super) use dispatch_kernel;

impl<'a, S: Simd, V: Variant> Kernel<'a, S, V> {
    #[inline(always)]
    pub(super) fn new(simd: S, model: &'a Model, graph: &'a Graph, inputs: &'a Inputs) -> Self {
        let (slot_mask, key_masks) = (model.layout.slot_mask, &model.layout.key_masks);
        let (first_key_masks, last_key_masks) = (key_masks[0], key_masks[key_masks.len() - 1]);
        Self {
            simd,
            model,
            graph,
            inputs,
            slot_mask,
            uses_hints: V::WORDS == 0 || graph.prefilters.has_many_hints,
            first_key_masks,
            last_key_masks,
            variant: PhantomData,
        }
    }

    #[inline(always)]
    pub(super) fn get_key_masks(self, index: usize) -> KeyMasks {
        match index {
            _ if V::KEYS == 0 => self.model.layout.key_masks[index],
            0 => self.first_key_masks,
            _ if index + 1 == V::KEYS => self.last_key_masks,
            _ => self.model.layout.key_masks[index],
        }
    }

    #[inline(always)]
    pub(super) fn word_count(self) -> usize {
        if V::WORDS == 0 { self.model.layout.word_count } else { V::WORDS }
    }

    /// Whether rows have over two words, except in the most general variant.
    #[inline(always)]
    pub(super) fn has_wide_rows(self) -> bool {
        V::WORDS == 0
    }

    #[inline(always)]
    pub(super) fn key_word_count(self) -> usize {
        if V::KEYS == 0 { self.model.layout.key_word_count } else { V::KEYS }
    }

    /// The index of the key word that holds the slot.
    #[inline(always)]
    pub(super) fn last_key_index(self) -> usize {
        self.key_word_count() - 1
    }

    #[inline(always)]
    pub(super) fn get_row(self, rows: &[Word], index: u32) -> &[Word] {
        &rows[index as usize * self.word_count()..][..self.word_count()]
    }

    #[inline(always)]
    pub(super) fn get_row_mut(self, rows: &mut [Word], index: u32) -> &mut [Word] {
        &mut rows[index as usize * self.word_count()..][..self.word_count()]
    }

    #[inline(always)]
    pub(super) fn find_routed_lanes(self, row: &[Word]) -> LaneMask {
        self.simd.match_bits(&row[0], PROHIBITED_KEY, 0)
    }

    /// Returns the lanes of `row` in which `slot` is selected.
    #[inline(always)]
    pub(super) fn find_slot_lanes(self, row: &[Word], slot: u32) -> LaneMask {
        self.simd.match_bits(&row[self.last_key_index()], self.slot_mask, slot.into())
    }

    #[inline(always)]
    pub(super) fn prohibit_lanes(self, row: &mut [Word], lanes: LaneMask) {
        for word in &mut row[..=self.last_key_index()] {
            self.simd.copy_lanes(word, lanes, &NO_ROUTES);
        }
    }

    /// Adds `amount` to `lanes` of `sums`.
    #[inline(always)]
    pub(super) fn add_to_lanes(self, sums: &mut Word, lanes: LaneMask, amount: u64) {
        self.simd.copy_lanes(sums, lanes, &self.simd.mask_and_add(sums, u64::MAX, amount));
    }
}

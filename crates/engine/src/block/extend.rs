//! Extension of a row of routes over edges: the steps, which many edges share, then the operands of each edge.

use super::interpreter::Interpreter;
use super::kernel::{Kernel, Variant};
use super::offer::Offer;
use crate::adjacency::{Adjacency, Edge, Reach};
use crate::compile::{ExtensionId, Extensions, Insertion, MAX_KEY_WORD_COUNT, PROHIBITED_KEY};
use crate::graph::NodeIndex;
use crate::prefilters::EdgeHint;
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};
use crate::table::ORIGINATED_SLOT;
use std::ops::Range;

/// A first key that loses even to a prohibited route, whatever its slot.
const NO_OFFERS: Word = Word([PROHIBITED_KEY + (1 << u32::BITS); LANE_COUNT]);
static FULL_OPERAND_MASKS: [Word; MAX_KEY_WORD_COUNT] = [Word([u64::MAX; LANE_COUNT]); MAX_KEY_WORD_COUNT];
static NO_OPERANDS: [u64; MAX_KEY_WORD_COUNT] = [0; MAX_KEY_WORD_COUNT];

/// The steps whose result for one sender is in the scratch row. The edges of a router often differ only in their filters.
#[derive(Default)]
pub(super) struct LastSteps {
    /// Indexes into the instructions of all extensions.
    indexes: Range<usize>,
    lanes: LaneMask,
    permitted_lanes: LaneMask,
}

impl<'a, S: Simd, V: Variant> Kernel<'a, S, V> {
    /// Calls `visit` with the index of each of the outgoing edges `indexes` of `sender`, the edge, and the extension over
    /// it of `lanes` of `source`, which must be routed. It skips the edges whose prefilter passes no lane.
    #[inline(always)]
    pub(super) fn for_each_offer(
        self,
        (sender, mut indexes): (NodeIndex, Range<usize>),
        source: &[Word],
        lanes: LaneMask,
        scratch: &mut [Word],
        mut visit: impl FnMut(usize, &Edge, &Offer),
    ) {
        let mut last_steps = LastSteps::default();
        while !indexes.is_empty() {
            indexes.start = match self.apply_prefilter(indexes.start, source, lanes) {
                0 => indexes.start + 1,
                lanes => self.visit_run(
                    (sender, indexes.clone()),
                    source,
                    lanes,
                    (scratch, &mut last_steps),
                    #[inline(always)]
                    |index, edge, offer| visit(index, edge, offer),
                ),
            };
        }
    }

    /// Returns those of `lanes` of `source` that pass the prefilter of outgoing edge `index`.
    #[inline(always)]
    pub(super) fn apply_prefilter(self, index: usize, source: &[Word], lanes: LaneMask) -> LaneMask {
        match self.uses_hints.then(|| self.graph.prefilters.get_hint(index)) {
            Some(EdgeHint::Prefilter(prefilter)) => self.create_interpreter(source).run_filter(prefilter, lanes),
            _ => lanes,
        }
    }

    /// Returns those of `lanes` of the routes `source` of `node` that may pass the prefilter of an edge with `reach`.
    #[inline(always)]
    pub(super) fn apply_part_prefilter(
        self,
        (node, reach): (NodeIndex, Reach),
        source: &[Word],
        lanes: LaneMask,
    ) -> LaneMask {
        match self.uses_hints.then(|| self.graph.prefilters.get_part_prefilter(node, reach)) {
            Some(Some(prefilter)) => self.create_interpreter(source).run_filter(prefilter, lanes),
            _ => lanes,
        }
    }

    /// Visits the offers over a *run*: the first of the outgoing edges `indexes`, and those after it with the same steps.
    /// Returns the index after the run.
    #[inline(always)]
    pub(super) fn visit_run(
        self,
        (sender, indexes): (NodeIndex, Range<usize>),
        source: &[Word],
        lanes: LaneMask,
        (scratch, last_steps): (&mut [Word], &mut LastSteps),
        mut visit: impl FnMut(usize, &Edge, &Offer),
    ) -> usize {
        let adjacency = &self.graph.outgoing;
        let (edges, mut index) = (&adjacency.edges[..indexes.end], indexes.start);
        let extension = edges[index].extension;
        let get_edge = |index| edges.get(index).filter(|edge: &&Edge| edge.extension == extension);
        let (leading_operands, last_operand) =
            (&self.model.extensions.operand_bounds[..], self.graph.properties[sender as usize].operand_bound);
        // Most edges only add, even if some need the masks of operands.
        if !V::ONLY_ADDS && extension == Extensions::ADDITIVE && !self.graph.prefilters.has_plain_bound {
            let offer = self.create_offer(source, &FULL_OPERAND_MASKS, lanes);
            let mut offer = Offer { leading_operands, last_operand, only_adds: true, is_isotonic: true, ..offer };
            if self.find_overflow_lanes(&offer) == 0 {
                while let Some(edge) = get_edge(index) {
                    self.set_operands(&mut offer, adjacency, index, edge);
                    visit(index, edge, &offer);
                    index += 1;
                }
                return index;
            }
        }
        let mut offer =
            Offer { leading_operands, last_operand, ..self.run_steps(extension, source, lanes, scratch, last_steps) };
        // With an insertion or near a maximum, each edge has its own first keys.
        if self.has_insertion(extension) && offer.lanes != 0 || self.find_overflow_lanes(&offer) != 0 {
            while let Some(edge) = get_edge(index) {
                let mut offer = Offer { is_isotonic: false, ..offer };
                self.complete_offer(&mut offer, adjacency, index);
                visit(index, edge, &offer);
                index += 1;
            }
        }
        while let Some(edge) = get_edge(index) {
            self.set_operands(&mut offer, adjacency, index, edge);
            visit(index, edge, &offer);
            index += 1;
        }
        index
    }

    #[inline(always)]
    fn has_insertion(self, extension: ExtensionId) -> bool {
        self.word_count() > self.key_word_count()
            && extension != Extensions::ADDITIVE
            && self.model.extensions.code.get_extension(self.inputs.resolve_extension(extension).0).1
    }

    /// Extends `lanes` of `source`, which must be routed, over edge `index` of `adjacency`.
    #[inline(always)]
    pub(super) fn extend(
        self,
        adjacency: &'a Adjacency,
        index: usize,
        source: &'a [Word],
        lanes: LaneMask,
        scratch: &'a mut [Word],
    ) -> Offer<'a> {
        let mut offer =
            self.run_steps(adjacency.edges[index].extension, source, lanes, scratch, &mut LastSteps::default());
        self.complete_offer(&mut offer, adjacency, index);
        offer
    }

    /// Returns `lanes` of the originations of `node`, unless it has none in any lane.
    #[inline(always)]
    pub(super) fn offer_originations(self, node: NodeIndex, lanes: LaneMask) -> Option<Offer<'a>> {
        match self.inputs.origination_rows[node as usize] {
            0 => None,
            index => {
                let row = self.get_row(&self.inputs.originations, index);
                let offer = self.create_offer(row, &FULL_OPERAND_MASKS, lanes & self.find_routed_lanes(row));
                Some(Offer { last_operand: ORIGINATED_SLOT.into(), ..offer })
            }
        }
    }

    /// Returns an offer without operands. It may be stored in `scratch`.
    #[inline(always)]
    fn run_steps(
        self,
        extension: ExtensionId,
        source: &'a [Word],
        lanes: LaneMask,
        scratch: &'a mut [Word],
        last_steps: &mut LastSteps,
    ) -> Offer<'a> {
        let (is_additive, code) = (extension == Extensions::ADDITIVE, &self.model.extensions.code);
        let (mut instructions, mut lanes, mut end) = (&[][..], lanes, 0);
        if !is_additive {
            let (extension, closed_lanes) = self.inputs.resolve_extension(extension);
            instructions = code.get_extension(extension).0;
            end = extension as usize + 1 + instructions.len();
            lanes = self.create_interpreter(source).run_leading_filters(&mut instructions, lanes & !closed_lanes);
        }
        let (words, operand_masks, lanes): (&[Word], &[Word], _) = match instructions {
            [] => (source, &FULL_OPERAND_MASKS, lanes),
            _ => {
                let last_lanes =
                    if code.instructions[last_steps.indexes.clone()] == *instructions { last_steps.lanes } else { 0 };
                if lanes & !last_lanes != 0 {
                    let lanes = lanes | last_lanes;
                    self.simd.copy_words(&mut scratch[..self.word_count()], &source[..self.word_count()]);
                    if !V::ONLY_ADDS {
                        scratch[self.word_count()..][..self.key_word_count()].fill(FULL_OPERAND_MASKS[0]);
                    }
                    let permitted_lanes =
                        self.create_interpreter(source).run_instructions(instructions, scratch, lanes);
                    *last_steps = LastSteps { indexes: end - instructions.len()..end, lanes, permitted_lanes };
                }
                (scratch, &scratch[self.word_count()..], lanes & last_steps.permitted_lanes)
            }
        };
        Offer { is_isotonic: V::ONLY_ADDS && is_additive, ..self.create_offer(words, operand_masks, lanes) }
    }

    #[inline(always)]
    pub(super) fn create_interpreter(self, source: &'a [Word]) -> Interpreter<'a, S> {
        self.inputs.create_interpreter(self.simd, self.model, source)
    }

    #[inline(always)]
    fn create_offer(self, words: &'a [Word], operand_masks: &'a [Word], lanes: LaneMask) -> Offer<'a> {
        let mut first_keys = NO_OFFERS;
        let weight_mask = if self.last_key_index() == 0 { !self.slot_mask } else { u64::MAX };
        self.simd.copy_lanes(&mut first_keys, lanes, &self.simd.mask_and_add(&words[0], weight_mask, 0));
        Offer {
            first_keys,
            words: &words[..self.word_count()],
            operand_masks: &operand_masks[..self.key_word_count()],
            leading_operands: &NO_OPERANDS,
            last_operand: 0,
            inserted_bits: 0,
            lanes,
            only_adds: V::ONLY_ADDS,
            is_isotonic: false,
        }
    }

    /// Applies the insertion and the operands of an edge, and prohibits the lanes in which they overflow.
    #[inline(always)]
    fn complete_offer(self, offer: &mut Offer<'a>, adjacency: &'a Adjacency, index: usize) {
        self.set_operands(offer, adjacency, index, &adjacency.edges[index]);
        if self.has_insertion(adjacency.edges[index].extension) {
            let Insertion { bit, cost } = adjacency.insertions[index];
            self.simd.add_where_clear(&mut offer.first_keys, cost, &offer.words[self.key_word_count()], bit);
            offer.inserted_bits = bit;
        }
        let overflows = self.find_overflow_lanes(offer);
        if overflows != 0 {
            self.simd.copy_lanes(&mut offer.first_keys, overflows, &NO_OFFERS);
            offer.lanes &= !overflows;
        }
    }

    #[inline(always)]
    fn set_operands(self, offer: &mut Offer<'a>, adjacency: &'a Adjacency, index: usize, edge: &Edge) {
        offer.last_operand = edge.last_operand;
        if self.last_key_index() > 0 {
            offer.leading_operands = &adjacency.leading_operands[index * self.last_key_index()..];
        }
    }
}

//! What lets the kernel skip an outgoing edge, or load its data early. It affects only the speed.
//!
//! Under a valley-free policy, over a third of all arcs refuse nearly every route, and a stub advertises only its own. The
//! *prefilter* of such an arc is the one of its filters that has refused the routes to the sample destinations. It is stored
//! with the edge, so that a refusal reads neither the steps nor the receiver's row. See `journal/stepped-edges.md`.

use crate::Model;
use crate::adjacency::{Adjacency, Reach, write_items};
use crate::compile::{Code, ExtensionId, Extensions, Instruction, ShortBits, Step};
use crate::graph::NodeIndex;
use crate::simd::{prefetch_item, prefetch_slice};
use metaroute_network::ArcId;
use std::{collections::VecDeque, sync::Arc};

/// An index into the instructions of an arc. Any value is valid, so it can outlast an edit of the arc's rules.
pub(crate) type PrefilterIndex = u8;
pub(crate) const NO_PREFILTER: PrefilterIndex = PrefilterIndex::MAX;

/// An edge prefetches for the one that comes this many prefetched edges later.
const PREFETCH_DISTANCE: usize = 6;
/// The row of a receiver within this many nodes of the sender is in the cache during a pass over the nodes.
pub(crate) const NEAR_NODE_COUNT: NodeIndex = 160;
/// With narrow rows, hints are used only if over one edge in this many has a prefilter or leads further.
const MIN_HINT_FRACTION: usize = 2;
/// In instructions.
const MAX_PREFETCHED_CODE_LENGTH: usize = 128;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum EdgeHint {
    None,
    /// A filter that every route must pass.
    Prefilter(Instruction),
    /// The receiver and the instructions of a later edge.
    Prefetch {
        node: NodeIndex,
        code_start: u32,
        code_length: u8,
    },
}

/// A clone shares each array until it changes.
#[derive(Clone)]
pub(crate) struct Prefilters {
    /// By arc. It may be empty.
    pub(crate) indexes: Arc<[PrefilterIndex]>,
    /// By outgoing edge.
    hints: Arc<[EdgeHint]>,
    /// By node and [`Reach`]: a filter that passes every route that the prefilter of any edge passes.
    part_prefilters: Arc<[Option<Instruction>]>,
    /// Whether many edges have a prefilter, or lead to a node that is not near their sender.
    pub(crate) has_many_hints: bool,
    /// Whether an edge without steps has an operand that is a lower bound.
    pub(crate) has_plain_bound: bool,
}

impl Prefilters {
    pub(crate) fn new(
        model: &Model,
        (outgoing, node_count): (&Adjacency, usize),
        indexes: Arc<[PrefilterIndex]>,
    ) -> Self {
        let (code, mut hints) = (&model.extensions.code, vec![EdgeHint::None; outgoing.edges.len()]);
        let (mut part_prefilters, mut queues) =
            (Vec::with_capacity(2 * node_count), [VecDeque::new(), VecDeque::new()]);
        let mut hint_count = 0;
        for (node, reach) in (0..node_count as NodeIndex).flat_map(|node| Reach::ALL.map(|reach| (node, reach))) {
            let (queue, mut part_prefilter) = (&mut queues[reach as usize], None);
            for index in outgoing.get_part(node, reach) {
                let edge = outgoing.edges[index];
                let prefilter = find_arc_prefilter(model, &indexes, outgoing.arcs[index]);
                part_prefilter = Some(part_prefilter.map_or(prefilter, |other| merge_prefilters(prefilter, other)));
                let is_distant = edge.node.abs_diff(node) > NEAR_NODE_COUNT;
                hint_count += usize::from(is_distant || prefilter.is_some());
                if let Some(prefilter) = prefilter {
                    hints[index] = EdgeHint::Prefilter(prefilter);
                } else if edge.extension != Extensions::ADDITIVE || is_distant {
                    queue.push_back(index);
                    if queue.len() > PREFETCH_DISTANCE
                        && let Some(earlier) = queue.pop_front()
                    {
                        let range = code.get_private_range(edge.extension);
                        let length = range.len().min(MAX_PREFETCHED_CODE_LENGTH);
                        let (code_start, code_length) = ((range.end - length) as u32, length as u8);
                        hints[earlier] = EdgeHint::Prefetch { node: edge.node, code_start, code_length };
                    }
                }
            }
            part_prefilters.push(part_prefilter.flatten());
        }
        let has_plain_bound = outgoing.arcs.iter().any(|&arc| is_plain_bound(model, arc));
        let has_many_hints = hint_count * MIN_HINT_FRACTION > hints.len();
        Self { indexes, hints: hints.into(), part_prefilters: part_prefilters.into(), has_many_hints, has_plain_bound }
    }

    pub(crate) fn has_other_prefilter(&self, old: &Model, new: &Model, arc: ArcId) -> bool {
        find_arc_prefilter(old, &self.indexes, arc) != find_arc_prefilter(new, &self.indexes, arc)
    }

    /// Updates edge `index` of `node`, whose arc has another extension, prefilter or operand in `model`.
    pub(crate) fn reload_edge(&mut self, model: &Model, outgoing: &Adjacency, node: NodeIndex, index: usize) {
        let arc = outgoing.arcs[index];
        self.has_plain_bound |= is_plain_bound(model, arc);
        if let EdgeHint::Prefilter(_) = self.hints[index] {
            let prefilter = find_arc_prefilter(model, &self.indexes, arc);
            let part = 2 * node as usize + usize::from(outgoing.get_part(node, Reach::Deferred).contains(&index));
            let part_prefilter = merge_prefilters(prefilter, self.part_prefilters[part]);
            write_items(&mut self.hints, index, &[prefilter.map_or(EdgeHint::None, EdgeHint::Prefilter)]);
            write_items(&mut self.part_prefilters, part, &[part_prefilter]);
        }
    }

    #[inline(always)]
    pub(crate) fn get_hint(&self, index: usize) -> EdgeHint {
        self.hints[index]
    }

    #[inline(always)]
    pub(crate) fn get_part_prefilter(&self, node: NodeIndex, reach: Reach) -> Option<Instruction> {
        self.part_prefilters[2 * node as usize + reach as usize]
    }

    #[inline(always)]
    pub(crate) fn prefetch_node(&self, outgoing: &Adjacency, node: NodeIndex) {
        prefetch_item(&self.part_prefilters, 2 * node as usize);
        prefetch_slice(&self.hints[outgoing.get_range(node)], usize::MAX);
    }
}

fn find_arc_prefilter(model: &Model, indexes: &[PrefilterIndex], arc: ArcId) -> Option<Instruction> {
    let index = *indexes.get(arc.index()).filter(|&&index| index != NO_PREFILTER)?;
    find_prefilter(&model.extensions.code, model.get_extension(arc), index)
}

/// Returns a filter that refuses only routes that instruction `index` of `extension` prohibits, if there is one.
pub(crate) fn find_prefilter(code: &Code, extension: ExtensionId, index: PrefilterIndex) -> Option<Instruction> {
    let (earlier, rest) = code.get_extension(extension).0.split_at_checked(index.into())?;
    match *rest.first()? {
        filter if filter.is_filter() => Some(filter),
        Instruction::Run(step)
            if earlier.iter().all(|instruction| instruction.is_filter())
                && let Step::Map { bits, pairs } = &*code.steps[step as usize] =>
        {
            let (bits, max) = ShortBits::shorten_bound(*bits, pairs.iter().map(|&(from, _)| from).max()?)?;
            Some(Instruction::ProhibitAbove { bits, max })
        }
        _ => None,
    }
}

/// Returns a filter that passes every route that `left` or `right` passes.
fn merge_prefilters(left: Option<Instruction>, right: Option<Instruction>) -> Option<Instruction> {
    match (left?, right?) {
        (Instruction::ProhibitAbove { bits, max }, Instruction::ProhibitAbove { bits: other_bits, max: other_max })
            if bits == other_bits =>
        {
            Some(Instruction::ProhibitAbove { bits, max: max.max(other_max) })
        }
        (left, right) => (left == right).then_some(left),
    }
}

fn is_plain_bound(model: &Model, arc: ArcId) -> bool {
    let mut operands = model.get_operands(arc).iter().zip(&model.layout.key_masks);
    model.get_extension(arc) == Extensions::ADDITIVE && operands.any(|(operand, masks)| operand & masks.raised != 0)
}

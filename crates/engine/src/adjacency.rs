//! The edges of each node, in flat arrays.

use crate::Model;
use crate::compile::{ExtensionId, Insertion};
use crate::graph::NodeIndex;
use crate::simd::{prefetch_item, prefetch_slice};
use itertools::Itertools;
use metaroute_network::ArcId;
use std::{ops::Range, sync::Arc};

/// In entries.
const OFFSET_PREFETCH_DISTANCE: usize = 32;

/// An arc, seen from one of its ends.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Edge {
    /// The other end.
    pub(crate) node: NodeIndex,
    pub(crate) extension: ExtensionId,
    /// The arc's operand for the last key word, plus its slot.
    pub(crate) last_operand: u64,
}

impl Edge {
    /// Returns the slot of the arc at its receiver.
    #[inline(always)]
    pub(crate) fn get_slot(&self, slot_mask: u64) -> u32 {
        (self.last_operand & slot_mask) as u32
    }
}

/// When a changed route is advertised over an edge.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    /// At each turn of the sender.
    Immediate,
    /// Once the sender's group has settled.
    Deferred,
}

impl Reach {
    pub(crate) const ALL: [Self; 2] = [Self::Immediate, Self::Deferred];
}

/// The edges are sorted by node, then by [`Reach`]. A clone shares each array until it changes.
#[derive(Clone)]
pub(crate) struct Adjacency {
    offsets: Arc<[u32]>,
    pub(crate) edges: Arc<[Edge]>,
    /// For each edge, the operands of the key words before the last.
    pub(crate) leading_operands: Arc<[u64]>,
    pub(crate) insertions: Arc<[Insertion]>,
    /// The arc of each edge.
    pub(crate) arcs: Arc<[ArcId]>,
}

impl Adjacency {
    pub(crate) fn new(
        model: &Model,
        node_count: usize,
        entries: impl Iterator<Item = (NodeIndex, Reach, Edge, ArcId)> + Clone,
        sorts_by_extension: bool,
    ) -> Self {
        let entries = entries.map(|(node, reach, edge, arc)| (2 * node as usize + reach as usize, (edge, arc)));
        let mut offsets = vec![0; 2 * node_count + 1];
        entries.clone().for_each(|(part, _)| offsets[part + 1] += 1);
        (0..2 * node_count).for_each(|part| offsets[part + 1] += offsets[part]);
        let (mut sorted, mut ends) =
            (vec![(Edge::default(), ArcId(0)); offsets[2 * node_count] as usize], offsets.clone());
        for (part, entry) in entries {
            sorted[ends[part] as usize] = entry;
            ends[part] += 1;
        }
        for (&start, &end) in offsets.iter().tuple_windows().filter(|_| sorts_by_extension) {
            sorted[start as usize..end as usize].sort_by_key(|(edge, _)| edge.extension);
        }
        let (edges, arcs): (Vec<_>, Vec<_>) = sorted.into_iter().unzip();
        let get_leading_operands = |&arc| &model.get_operands(arc)[..model.layout.key_word_count - 1];
        let insertions = arcs.iter().map(|&arc| model.extensions.get_insertion(arc)).collect();
        Self {
            offsets: offsets.into(),
            edges: edges.into(),
            insertions,
            leading_operands: arcs.iter().flat_map(get_leading_operands).copied().collect(),
            arcs: arcs.into(),
        }
    }

    /// Returns the indexes of the edges of `node`.
    #[inline(always)]
    pub(crate) fn get_range(&self, node: NodeIndex) -> Range<usize> {
        self.get_part(node, Reach::Immediate).start..self.get_part(node, Reach::Deferred).end
    }

    /// Returns the indexes of the edges of `node` that have `reach`.
    #[inline(always)]
    pub(crate) fn get_part(&self, node: NodeIndex, reach: Reach) -> Range<usize> {
        let part = 2 * node as usize + reach as usize;
        self.offsets[part] as usize..self.offsets[part + 1] as usize
    }

    /// Loads the edges of `node`, and the offsets of the nodes around it.
    #[inline(always)]
    pub(crate) fn prefetch_node(&self, node: NodeIndex, leading_operand_count: usize) {
        let (indexes, part) = (self.get_range(node), 2 * node as usize);
        prefetch_item(&self.offsets, part + OFFSET_PREFETCH_DISTANCE);
        prefetch_item(&self.offsets, part.wrapping_sub(OFFSET_PREFETCH_DISTANCE));
        let operand_indexes = indexes.start * leading_operand_count..indexes.end * leading_operand_count;
        prefetch_slice(&self.leading_operands[operand_indexes], usize::MAX);
        prefetch_slice(&self.edges[indexes], usize::MAX);
    }

    pub(crate) fn find_edge(&self, node: NodeIndex, arc: ArcId) -> Option<usize> {
        self.get_range(node).find(|&index| self.arcs[index] == arc)
    }

    pub(crate) fn set_extension(&mut self, node: NodeIndex, arc: ArcId, extension: ExtensionId) -> Option<Edge> {
        let index = self.find_edge(node, arc)?;
        Arc::make_mut(&mut self.edges)[index].extension = extension;
        Some(self.edges[index])
    }

    /// Gives the edge of `arc` at `node` its extension, operands and insertion in `model`, and returns it.
    pub(crate) fn reload_edge(&mut self, model: &Model, node: NodeIndex, arc: ArcId) -> Option<Edge> {
        let (index, (last_operand, leading_operands)) =
            (self.find_edge(node, arc)?, model.get_operands(arc).split_last()?);
        let last_operand = last_operand + u64::from(self.edges[index].get_slot(model.layout.slot_mask));
        let edge = Edge { extension: model.get_extension(arc), last_operand, ..self.edges[index] };
        write_items(&mut self.edges, index, &[edge]);
        write_items(&mut self.leading_operands, index * leading_operands.len(), leading_operands);
        write_items(&mut self.insertions, index, &[model.extensions.get_insertion(arc)]);
        Some(edge)
    }
}

/// Writes `items` from `start` on. A shared `array` is copied only if that changes it.
pub(crate) fn write_items<T: Copy + PartialEq>(array: &mut Arc<[T]>, start: usize, items: &[T]) {
    if !array[start..].starts_with(items) {
        Arc::make_mut(array)[start..][..items.len()].copy_from_slice(items);
    }
}

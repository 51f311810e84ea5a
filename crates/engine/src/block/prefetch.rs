//! Prefetching. The rows of a block do not fit the cache, and evict everything else too, so every access that is not
//! announced here waits for memory. See `journal/stepped-edges.md`.

use super::State;
use super::kernel::{Kernel, Variant};
use crate::adjacency::Reach;
use crate::compile::Instruction;
use crate::gates::{EdgeHint, NEAR_NODE_COUNT};
use crate::graph::NodeIndex;
use crate::simd::{Simd, Word, prefetch_item, prefetch_slice};

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Loads what an outgoing edge some way after `index` needs: its steps, and its receiver's row and item of `node_items`.
    #[inline(always)]
    pub(super) fn prefetch_edge<T>(self, (routes, node_items): (&[Word], &[T]), index: usize) {
        if self.uses_hints
            && let EdgeHint::Prefetch { node, code_start, code_length } = self.graph.gates.get_hint(index)
        {
            if self.has_wide_rows() {
                let instructions = self.model.extensions.code.instructions.get(code_start as usize..);
                prefetch_slice(
                    instructions.unwrap_or_default(),
                    size_of::<Instruction>() * (usize::from(code_length) + 7),
                );
                prefetch_item(node_items, node as usize);
            }
            prefetch_slice(self.get_row(routes, node), usize::MAX);
        }
    }

    /// Loads the row and the outgoing edges of a node some way after `node`, and returns that node unless it is a stub. Neighbors are mostly
    /// near each other, so a pass over the nodes then finds their rows in the cache.
    #[inline(always)]
    pub(super) fn prefetch_node(self, routes: &[Word], node: NodeIndex) -> Option<usize> {
        let (outgoing, gates, later_node) = (&self.graph.outgoing, &self.graph.gates, node + NEAR_NODE_COUNT);
        self.graph.routers.get(later_node as usize)?;
        let row = self.get_row(routes, later_node);
        if !self.has_wide_rows() {
            prefetch_slice(row, usize::MAX);
            return Some(later_node as usize);
        }
        outgoing.prefetch_offsets(later_node);
        gates.prefetch_part_gates(later_node);
        prefetch_item(&self.graph.properties, later_node as usize);
        // Nodes that are near each other are alike. A stub whose gate reads a key needs neither its payload nor its edges.
        if matches!(gates.get_part_gate(node, Reach::Immediate), Some(Instruction::ProhibitAbove { .. }))
            && outgoing.get_part(node, Reach::Deferred).is_empty()
        {
            prefetch_slice(&row[..self.key_word_count()], usize::MAX);
            return None;
        }
        prefetch_slice(row, usize::MAX);
        outgoing.prefetch_edges(later_node, self.last_key_index());
        gates.prefetch_hints(outgoing.get_range(later_node));
        Some(later_node as usize)
    }

    /// Like [`Self::prefetch_node`], with all that the turn of that node reads.
    #[inline(always)]
    pub(super) fn prefetch_turn(self, state: &State, node: NodeIndex) {
        // Few nodes act on the way to the transit group.
        if !state.worklist.is_ascending
            && let Some(node) = self.prefetch_node(&state.routes, node)
            && self.has_wide_rows()
        {
            prefetch_item(&state.worklist.tasks, node);
            prefetch_item(&state.offered_lanes, node);
            for queue in [&state.changes, &state.deferred_advertisements, &state.postponed_advertisements] {
                queue.prefetch_node(node);
            }
        }
    }
}

//! Prefetching. The rows of a block do not fit the cache, and evict everything else too, so every access that is not
//! announced here waits for memory. See `journal/stepped-edges.md`.

use super::State;
use super::kernel::{Kernel, Variant};
use crate::compile::Instruction;
use crate::graph::NodeIndex;
use crate::prefilters::{EdgeHint, NEAR_NODE_COUNT};
use crate::simd::{Simd, Word, prefetch_item, prefetch_slice};

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Loads what an outgoing edge some way after `index` needs: its steps, and its receiver's row and item of `node_items`.
    #[inline(always)]
    pub(super) fn prefetch_edge<T>(self, (routes, node_items): (&[Word], &[T]), index: usize) {
        if self.uses_hints
            && let EdgeHint::Prefetch { node, code_start, code_length } = self.graph.prefilters.get_hint(index)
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

    /// Loads the row and the outgoing edges of a node some way after `node`, or before it, and returns that node.
    /// Neighbors are mostly near each other, so a pass over the nodes then finds their rows in the cache.
    #[inline(always)]
    pub(super) fn prefetch_node(self, routes: &[Word], node: NodeIndex, is_forward: bool) -> Option<usize> {
        let node = if is_forward { node + NEAR_NODE_COUNT } else { node.wrapping_sub(NEAR_NODE_COUNT) };
        self.graph.routers.get(node as usize)?;
        prefetch_slice(self.get_row(routes, node), usize::MAX);
        if self.has_wide_rows() {
            self.graph.outgoing.prefetch_node(node, self.last_key_index());
            self.graph.prefilters.prefetch_node(&self.graph.outgoing, node);
            prefetch_item(&self.graph.properties, node as usize);
        }
        Some(node as usize)
    }

    /// Like [`Self::prefetch_node`], with all that the turn of that node reads.
    #[inline(always)]
    pub(super) fn prefetch_turn(self, state: &State, node: NodeIndex) {
        if let Some(node) = self.prefetch_node(&state.routes, node, !state.worklist.is_ascending)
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

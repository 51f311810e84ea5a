//! Temporary failures in a block, which are reverted to a snapshot.

use super::Block;
use super::kernel::{Kernel, dispatch_kernel};
use crate::Model;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Simd, Word, dispatch_simd};

#[derive(Default)]
pub(super) struct Snapshot {
    routes: Vec<Word>,
    origination_rows: Vec<u32>,
}

impl Block {
    /// Saves the current routes, for `revert_changes`.
    pub(crate) fn take_snapshot(&mut self) {
        self.state.changes.clear();
        self.snapshot.routes.clone_from(&self.state.routes);
        self.snapshot.origination_rows.clone_from(&self.inputs.origination_rows);
    }

    /// Makes the next `converge` withdraw the routes that `node` has selected from `slot`.
    pub(crate) fn withdraw_slot(&mut self, model: &Model, graph: &Graph, node: NodeIndex, slot: u32) {
        let row = self.get_routes(model, node);
        let lanes = dispatch_kernel!(self, model, graph, |kernel| kernel.find_slot_lanes(row, slot));
        self.request_withdrawal(node, lanes);
    }

    /// Makes the next `converge` withdraw the routes of `node`, and stops its originations.
    pub(crate) fn crash_node(&mut self, node: NodeIndex) {
        self.inputs.origination_rows[node as usize] = 0;
        self.request_withdrawal(node, self.used_lanes());
    }

    pub(crate) fn has_changes(&self) -> bool {
        !self.state.changes.is_empty()
    }

    /// Returns the nodes that may differ from the snapshot, each with the lanes in which its slot does.
    pub(crate) fn list_slot_changes(&self, model: &Model) -> impl Iterator<Item = (NodeIndex, LaneMask)> {
        self.state.changes.iter().map(|(node, _)| {
            let layout = &model.layout;
            let index = node as usize * layout.word_count + layout.key_word_count - 1;
            let (old, new) = (&self.snapshot.routes[index], &self.state.routes[index]);
            let unchanged = dispatch_simd!(self.instruction_set, |simd| simd.vectorize(
                #[inline(always)]
                || simd.compare_equal(
                    &simd.mask_and_add(old, layout.slot_mask, 0),
                    &simd.mask_and_add(new, layout.slot_mask, 0)
                )
            ));
            (node, !unchanged)
        })
    }

    pub(crate) fn revert_changes(&mut self, model: &Model) {
        while let Some((node, _)) = self.state.changes.pop() {
            let (node, word_count) = (node as usize, model.layout.word_count);
            let row = node * word_count..(node + 1) * word_count;
            self.state.routes[row.clone()].copy_from_slice(&self.snapshot.routes[row]);
            self.state.offered_lanes[node] = [LaneMask::MAX; 2];
            self.inputs.origination_rows[node] = self.snapshot.origination_rows[node];
        }
    }
}

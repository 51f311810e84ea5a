//! Temporary failures in a block, which are reverted to a snapshot.

use super::kernel::{Kernel, dispatch_kernel};
use super::{Block, NO_ROUTES};
use crate::Model;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Simd, Word, dispatch_simd};

#[inline(always)]
fn add_unvisited(queue: &mut Vec<(NodeIndex, LaneMask)>, visited: &mut [LaneMask], node: NodeIndex, lanes: LaneMask) {
    let lanes = lanes & !visited[node as usize];
    if lanes != 0 {
        visited[node as usize] |= lanes;
        queue.push((node, lanes));
    }
}

#[derive(Default)]
pub(super) struct Snapshot {
    routes: Vec<Word>,
    origination_rows: Vec<u32>,
    /// By node. All are zero outside `list_path_changes`.
    visited_lanes: Vec<LaneMask>,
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

    /// Returns the routes whose path contains a changed slot or one of `slots`. No lane of a node occurs twice.
    pub(crate) fn list_path_changes(
        &mut self,
        model: &Model,
        graph: &Graph,
        slots: &[(NodeIndex, u32)],
    ) -> Vec<(NodeIndex, LaneMask)> {
        let mut changes: Vec<_> = self.list_slot_changes(model).filter(|&(_, lanes)| lanes != 0).collect();
        let (visited, routes) = (&mut self.snapshot.visited_lanes, &self.state.routes);
        visited.resize(graph.routers.len(), 0);
        changes.iter().for_each(|&(node, lanes)| visited[node as usize] = lanes);
        dispatch_kernel!(self, model, graph, |kernel| {
            for &(node, slot) in slots {
                add_unvisited(&mut changes, visited, node, kernel.find_slot_lanes(kernel.get_row(routes, node), slot));
            }
            let mut index = 0;
            while let Some(&(node, lanes)) = changes.get(index) {
                index += 1;
                for edge in &graph.outgoing.edges[graph.outgoing.get_range(node)] {
                    let selected = kernel
                        .find_slot_lanes(kernel.get_row(routes, edge.node), edge.get_slot(model.layout.slot_mask));
                    add_unvisited(&mut changes, visited, edge.node, lanes & selected);
                }
            }
        });
        changes.iter().for_each(|&(node, _)| visited[node as usize] = 0);
        changes
    }

    /// Returns those of `lanes` in which incoming edge `index` of `node` offers a route that ranks equal to its own.
    pub(crate) fn find_equal_offers(
        &mut self,
        model: &Model,
        graph: &Graph,
        (node, index): (NodeIndex, usize),
        lanes: LaneMask,
    ) -> LaneMask {
        let (routes, (row, scratch)) = (&self.state.routes, self.state.scratch.split_at_mut(model.layout.word_count));
        row.fill(NO_ROUTES);
        dispatch_kernel!(self, model, graph, |kernel| {
            let source = kernel.get_row(routes, graph.incoming.edges[index].node);
            let offer =
                kernel.extend(&graph.incoming, index, source, lanes & kernel.find_routed_lanes(source), scratch);
            lanes & kernel.accept_offer(row, &offer) & !kernel.compare_ranks(kernel.get_row(routes, node), row)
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

//! Temporary failures in a block, which are reverted to a snapshot. Each lane can have its own.

use super::Block;
use super::inputs::FIRST_FAILED_EXTENSION;
use crate::Model;
use crate::compile::ExtensionId;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Simd, Word, with_simd};
use metaroute_network::ArcId;

#[derive(Default)]
pub(super) struct Snapshot {
    routes: Vec<Word>,
    /// The nodes that `advance_snapshot` has changed in `routes`, and their earlier rows.
    advanced_nodes: Vec<NodeIndex>,
    earlier_routes: Vec<Word>,
    /// The arcs that have failed in `routes`, sorted.
    failed_arcs: Vec<(ArcId, LaneMask)>,
}

impl Snapshot {
    fn find_failed_arc(&self, arc: ArcId) -> Option<usize> {
        self.failed_arcs.binary_search_by_key(&arc, |&(arc, _)| arc).ok()
    }
}

impl Block {
    /// Saves the current routes, for `revert_changes`.
    pub(crate) fn take_snapshot(&mut self) {
        self.state.changes.clear();
        self.snapshot.routes.clone_from(&self.state.routes);
    }

    /// Returns the lanes in which `node` has selected `slot`.
    pub(crate) fn find_slot_lanes(&self, model: &Model, node: NodeIndex, slot: u32) -> LaneMask {
        let keys = &self.get_routes(model, node)[model.layout.key_word_count - 1];
        with_simd!(|simd| simd.match_bits(keys, model.layout.slot_mask, slot.into()))
    }

    /// Converges while each of the distinct `arcs` has failed in its lanes. `graph` is unchanged afterwards.
    pub(crate) fn converge_without(&mut self, model: &Model, graph: &mut Graph, arcs: &[(ArcId, LaneMask)]) {
        self.inputs.failed_extensions.truncate(self.snapshot.failed_arcs.len());
        for &(arc, lanes) in arcs {
            if let Some((receiver, slot)) = self.fail_arc(model, graph, arc, lanes) {
                self.request_withdrawal(receiver, lanes & self.find_slot_lanes(model, receiver, slot));
            }
        }
        self.converge(model, graph);
        for &(arc, _) in arcs {
            let extension = self.snapshot.find_failed_arc(arc).map(|index| FIRST_FAILED_EXTENSION + index as u32);
            set_extension(model, graph, arc, extension.unwrap_or(model.get_extension(arc)));
        }
    }

    /// Keeps the sorted `arcs` failed in their lanes until the next call. No route of the snapshot may use them there.
    pub(crate) fn set_failed_arcs(&mut self, model: &Model, graph: &mut Graph, arcs: &[(ArcId, LaneMask)]) {
        for (arc, _) in self.snapshot.failed_arcs.drain(..) {
            set_extension(model, graph, arc, model.get_extension(arc));
        }
        self.inputs.failed_extensions.clear();
        arcs.iter().for_each(|&(arc, lanes)| _ = self.fail_arc(model, graph, arc, lanes));
        self.snapshot.failed_arcs.extend(arcs);
    }

    /// Gives `arc` an extension that fails in `lanes`, and in those of the snapshot. Returns its receiver and its slot.
    fn fail_arc(&mut self, model: &Model, graph: &mut Graph, arc: ArcId, lanes: LaneMask) -> Option<(NodeIndex, u32)> {
        let lanes = lanes | self.snapshot.find_failed_arc(arc).map_or(0, |index| self.snapshot.failed_arcs[index].1);
        let extension = FIRST_FAILED_EXTENSION + self.inputs.failed_extensions.len() as u32;
        self.inputs.failed_extensions.push((model.get_extension(arc), lanes));
        set_extension(model, graph, arc, extension)
    }

    /// Returns the routes whose weight may differ from the snapshot.
    pub(crate) fn list_changes(&self) -> impl Iterator<Item = (NodeIndex, LaneMask)> {
        self.state.changes.iter()
    }

    /// Visits each node and slot that differ from the snapshot, with their lanes.
    #[inline]
    pub(crate) fn for_each_slot_change(&self, model: &Model, mut visit: impl FnMut(NodeIndex, u32, LaneMask)) {
        let layout = &model.layout;
        with_simd!(|simd| for (node, _) in self.state.changes.iter() {
            let index = node as usize * layout.word_count + layout.key_word_count - 1;
            let old = simd.mask_and_add(&self.snapshot.routes[index], layout.slot_mask, 0);
            let new = simd.mask_and_add(&self.state.routes[index], layout.slot_mask, 0);
            simd.for_each_value(&new, u64::MAX, !simd.compare_equal(&old, &new), |slot, lanes| {
                visit(node, slot as u32, lanes)
            });
        })
    }

    /// Gives `lanes` of `node` the weights of `row`, and no next hop. Its neighbors are not told.
    pub(crate) fn replace_routes(&mut self, model: &Model, node: NodeIndex, lanes: LaneMask, row: &[Word]) {
        let (layout, target) = (&model.layout, &mut self.state.routes[get_row_range(model, node)]);
        with_simd!(|simd| for (index, (word, source)) in target.iter_mut().zip(row).enumerate() {
            let slot_mask = if index + 1 == layout.key_word_count { layout.slot_mask } else { 0 };
            simd.copy_lanes(word, lanes, &simd.mask_and_add(source, !slot_mask, 0));
        });
        self.state.changes.insert(node, lanes);
    }

    pub(crate) fn revert_changes(&mut self, model: &Model) {
        with_simd!(|simd| while let Some((node, _)) = self.state.changes.pop() {
            let row = get_row_range(model, node);
            simd.copy_words(&mut self.state.routes[row.clone()], &self.snapshot.routes[row]);
            self.state.offered_lanes[node as usize] = [LaneMask::MAX; 2];
        })
    }

    /// Makes the current routes the snapshot, until `restore_snapshot`.
    pub(crate) fn advance_snapshot(&mut self, model: &Model) {
        while let Some((node, _)) = self.state.changes.pop() {
            let (snapshot, row) = (&mut self.snapshot, get_row_range(model, node));
            snapshot.advanced_nodes.push(node);
            snapshot.earlier_routes.extend_from_slice(&snapshot.routes[row.clone()]);
            snapshot.routes[row.clone()].copy_from_slice(&self.state.routes[row]);
            self.state.offered_lanes[node as usize] = [LaneMask::MAX; 2];
        }
    }

    /// Undoes `advance_snapshot` in the snapshot and the routes, which must have no changes.
    pub(crate) fn restore_snapshot(&mut self, model: &Model) {
        let Snapshot { routes, advanced_nodes, earlier_routes, .. } = &mut self.snapshot;
        for (node, earlier) in advanced_nodes.drain(..).zip(earlier_routes.chunks(model.layout.word_count)) {
            routes[get_row_range(model, node)].copy_from_slice(earlier);
            self.state.changes.insert(node, LaneMask::MAX);
        }
        earlier_routes.clear();
        self.revert_changes(model);
    }
}

/// Returns the receiver and the slot of `arc`, unless it is not usable.
fn set_extension(model: &Model, graph: &mut Graph, arc: ArcId, extension: ExtensionId) -> Option<(NodeIndex, u32)> {
    let receiver = graph.get_node(model.network().get_receiver(arc));
    graph.set_extension(receiver, arc, extension).map(|edge| (receiver, edge.get_slot(model.layout.slot_mask)))
}

#[inline(always)]
fn get_row_range(model: &Model, node: NodeIndex) -> std::ops::Range<usize> {
    node as usize * model.layout.word_count..(node as usize + 1) * model.layout.word_count
}

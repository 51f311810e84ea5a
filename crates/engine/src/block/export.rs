//! The routes that a block exchanges with those of other shards.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, SlotLanes};
use crate::Model;
use crate::adjacency::{Adjacency, Reach};
use crate::compile::{Extensions, Layout};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Simd, Word, with_simd};
use crate::table::PROHIBITED_SLOT;

/// Returns true if the weight in `lane` of `left` ranks strictly before that of `right`, whatever their slots.
#[inline]
pub(crate) fn ranks_before(layout: &Layout, left: &[Word], right: &[Word], lane: usize) -> bool {
    let last_index = layout.key_word_count - 1;
    match (0..last_index).find(|&index| left[index].0[lane] != right[index].0[lane]) {
        Some(index) => left[index].0[lane] < right[index].0[lane],
        None => left[last_index].0[lane] < right[last_index].0[lane] & !layout.slot_mask,
    }
}

impl Block {
    /// Returns the lanes of `node` that the policy lets pass over an edge of `export` in `arcs`, among the `lanes` for that
    /// edge's [`Reach`]. The `node` of such an edge is the slot of its reverse arc, because a route is of no use to its own
    /// next hop. An edge without steps lets all other routes pass.
    pub(crate) fn find_exported_lanes(
        &mut self,
        (model, graph): (&Model, &Graph),
        (arcs, export): (&Adjacency, NodeIndex),
        node: NodeIndex,
        lanes: [LaneMask; 2],
    ) -> LaneMask {
        let (state, first_deferred) = (&mut self.state, arcs.get_part(export, Reach::Deferred).start);
        dispatch_kernel!(self, model, graph, |kernel| {
            if let Some(overlay) = &mut state.overlay {
                kernel.make_resident(overlay, (&mut state.routes, &mut state.scratch), node, lanes[0] | lanes[1]);
            }
            let (source, mut exported) = (kernel.get_row(&state.routes, node), 0);
            let routed = kernel.find_routed_lanes(source);
            for index in arcs.get_range(export) {
                let lanes = lanes[usize::from(index >= first_deferred)] & routed & !exported;
                let lanes = lanes & !kernel.find_slot_lanes(source, arcs.edges[index].node);
                if arcs.edges[index].extension == Extensions::ADDITIVE {
                    exported |= lanes;
                } else if lanes != 0 {
                    exported |= kernel.extend(arcs, index, source, lanes, &mut state.scratch).lanes;
                }
            }
            exported
        })
    }

    /// Appends the selections of the hosted `node` in `lanes`, except the prohibited ones.
    #[inline]
    pub(crate) fn list_slots(
        &self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
        lanes: LaneMask,
        slots: &mut Vec<SlotLanes>,
    ) {
        let resident = lanes & self.get_resident_lanes(node);
        if let Some(overlay) = self.state.overlay.as_ref().filter(|_| resident != lanes) {
            overlay.table.list_slots(graph.routers[node as usize], lanes & !resident, slots);
        }
        let keys = &self.get_routes(model, node)[model.layout.key_word_count - 1];
        with_simd!(|simd| simd.for_each_value(keys, model.layout.slot_mask, resident, |slot, lanes| {
            if slot as u32 != PROHIBITED_SLOT {
                slots.push((slot as u32, lanes));
            }
        }));
    }

    /// Returns those of the `routed` lanes in which the remote `node` has the weights of `row`, and those in which it has
    /// better ones.
    pub(crate) fn compare_routes(
        &self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
        routed: LaneMask,
        row: &[Word],
    ) -> [LaneMask; 2] {
        dispatch_kernel!(self, model, graph, |kernel| {
            let (old, mut equal) = (kernel.get_row(&self.state.routes, node), routed);
            for (old, new) in old.iter().zip(row) {
                equal &= kernel.simd.compare_equal(old, new);
            }
            [equal, routed & kernel.compare_ranks(old, row)]
        })
    }

    /// Gives the remote `node` those of `lanes` of `row` that are routed, which must rank no worse than its routes. The
    /// next `converge` advertises them.
    pub(crate) fn import_routes(
        &mut self,
        (model, graph): (&Model, &Graph),
        node: NodeIndex,
        lanes: LaneMask,
        row: &[Word],
    ) {
        let lanes = dispatch_kernel!(self, model, graph, |kernel| {
            let lanes = lanes & kernel.find_routed_lanes(row);
            kernel.copy_weights(kernel.get_row_mut(&mut self.state.routes, node), lanes, row);
            lanes
        });
        self.state.worklist.insert(node, lanes);
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Copies `lanes` of `source` to the `row` of a remote node, which has no slots.
    #[inline(always)]
    pub(super) fn copy_weights(self, row: &mut [Word], lanes: LaneMask, source: &[Word]) {
        for (index, (word, source)) in row.iter_mut().zip(source).enumerate() {
            let bit_mask = if index == self.last_key_index() { !self.slot_mask } else { u64::MAX };
            self.simd.copy_lanes(word, lanes, &self.simd.mask_and_add(source, bit_mask, 0));
        }
    }
}

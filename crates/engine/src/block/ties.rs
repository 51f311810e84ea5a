//! Finds the [ties](crate::ties) of the routes of a block that has converged.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, Candidate, State};
use crate::Model;
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, Simd, Word};
use crate::table::{FIRST_ARC_SLOT, PROHIBITED_SLOT};
use crate::ties::{TieUpdate, Ties};
use metaroute_network::{ArcId, RouterId};

/// The bit of an arc, and the lanes in which its tie is to be found.
pub(crate) type DirtyArc = (u32, LaneMask);

impl Block {
    /// Returns the ties of each lane. With `multipath` they must be the `audited` ones, which spares a pass over all arcs.
    pub(super) fn collect_ties(
        &mut self,
        model: &Model,
        graph: &Graph,
        audited: &[(NodeIndex, u32, LaneMask)],
    ) -> Vec<Ties> {
        let bundles = &graph.format.bundles;
        if bundles.is_multipath {
            let get_bit = |node, slot| bundles.get_incoming_bits(graph.get_router(node)).start + slot - FIRST_ARC_SLOT;
            let bits = audited.iter().map(|&(node, slot, lanes)| (get_bit(node, slot), lanes));
            return Ties::from_lanes(self.classes().len(), model.network().arc_count(), bits);
        }
        let (lanes, bit_count) = (self.used_lanes(), bundles.items.last().map_or(0, |last| last.bits.end));
        let updates = self.find_ties((model, graph), (0..bit_count).map(|bit| (bit, lanes)).collect());
        Ties::from_lanes(
            self.classes().len(),
            bit_count as usize,
            updates.iter().map(|update| (update.bit, update.tied_lanes)),
        )
    }

    /// Returns the ties that an audited repair may have changed: those of the `changed` candidates, and those of the arcs
    /// into and out of each router that has been expanded or outdated.
    pub(super) fn list_repaired_ties(&mut self, model: &Model, graph: &Graph, changed: &[Candidate]) -> Vec<TieUpdate> {
        let (network, bundles, mut arcs) = (model.network(), &graph.format.bundles, Vec::new());
        let Some(overlay) = self.state.overlay.as_ref().filter(|_| !bundles.items.is_empty()) else {
            return Vec::new();
        };
        for &node in &overlay.nodes {
            let status = overlay.statuses[node as usize];
            let lanes = (status.expanded | status.outdated) & overlay.active_lanes;
            if lanes != 0 {
                arcs.extend(bundles.list_adjacent_bits(network, graph.get_router(node)).map(|bit| (bit, lanes)));
            }
        }
        for &(node, slot, lanes) in changed {
            let arc = network.get_incoming_arcs(graph.get_router(node))[(slot - FIRST_ARC_SLOT) as usize];
            arcs.extend(bundles.find_bit(arc).map(|bit| (bit, lanes & overlay.active_lanes)));
        }
        // Otherwise the audit has made both ends of each of these arcs resident.
        if self.state.is_in_place {
            let State { overlay: Some(overlay), routes, scratch, .. } = &mut self.state else { return Vec::new() };
            dispatch_kernel!(self, model, graph, |kernel| {
                for &(bit, lanes) in &arcs {
                    let arc = bundles.get_arc(bit);
                    for router in [network.get_receiver(arc), network.get_sender(arc)] {
                        kernel.make_resident(overlay, (routes, scratch), graph.get_node(router), lanes);
                    }
                }
            });
        }
        self.find_ties((model, graph), arcs)
    }

    /// Returns each arc of `router` that offers a route of the rank of its learned one in `lane`, whatever its bundle. The
    /// block must have an overlay.
    pub(crate) fn list_equal_offers(
        &mut self,
        (model, graph): (&Model, &Graph),
        router: RouterId,
        lane: usize,
    ) -> Vec<ArcId> {
        let (network, node, lanes) = (model.network(), graph.get_node(router), 1 << lane);
        let arcs = network.get_incoming_arcs(router);
        self.restore_node(model, graph, node, lanes);
        let usable = (FIRST_ARC_SLOT..)
            .zip(arcs)
            .filter(|&(slot, _)| graph.find_incoming_edge(node, slot, model.layout.slot_mask).is_some());
        let is_tie = |&(slot, &arc): &(u32, &ArcId)| {
            let lanes = self.restore_node(model, graph, graph.get_node(network.get_sender(arc)), lanes);
            let (routes, scratch) = (&self.state.routes, &mut self.state.scratch);
            lanes != 0
                && 0 != crate::simd::with_simd!(|simd| {
                    Kernel::<_, super::kernel::Constants<0, 0, false>>::new(simd, model, graph, &self.inputs)
                        .find_tied_lanes(routes, scratch, (node, slot), lanes)
                })
        };
        usable.filter(is_tie).map(|(_, &arc)| arc).collect()
    }

    /// Returns one update for each of `arcs`, which may repeat, sorted by bit.
    pub(crate) fn find_ties(&mut self, (model, graph): (&Model, &Graph), mut arcs: Vec<DirtyArc>) -> Vec<TieUpdate> {
        arcs.sort_unstable_by_key(|&(bit, _)| bit);
        arcs.dedup_by(|later, first| (first.0 == later.0).then(|| first.1 |= later.1).is_some());
        let (routes, scratch) = (&self.state.routes, &mut self.state.scratch);
        dispatch_kernel!(self, model, graph, |kernel| kernel.find_ties(routes, scratch, &arcs))
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    #[inline(always)]
    fn find_ties(self, routes: &[Word], scratch: &mut [Word], arcs: &[DirtyArc]) -> Vec<TieUpdate> {
        let (simd, mut updates) = (self.simd, Vec::with_capacity(arcs.len()));
        for &(bit, lanes) in arcs {
            let bundle = self.graph.format.bundles.get_bundle(bit);
            let (node, slot) = (self.graph.get_node(bundle.receiver), bundle.first_slot + bit - bundle.bits.start);
            let row = self.get_row(routes, node);
            let slots = simd.mask_and_add(&row[self.last_key_index()], self.slot_mask, 0);
            let [start, end] = [0, bundle.bits.len() as u64].map(|offset| u64::from(bundle.first_slot) + offset);
            let bundle_lanes = lanes
                & !simd.compare_less(&slots, &simd.mask_and_add(&slots, 0, start))
                & simd.compare_less(&slots, &simd.mask_and_add(&slots, 0, end));
            let tied_lanes = self.find_tied_lanes(routes, scratch, (node, slot), bundle_lanes);
            updates.push(TieUpdate { bit, lanes, tied_lanes });
        }
        updates
    }

    /// Returns those of `lanes` in which the arc of `node` with `slot` is not selected, and offers a route of the selected rank.
    #[inline(always)]
    fn find_tied_lanes(
        self,
        routes: &[Word],
        scratch: &mut [Word],
        (node, slot): (NodeIndex, u32),
        lanes: LaneMask,
    ) -> LaneMask {
        let row = self.get_row(routes, node);
        let mut lanes = lanes & !self.find_slot_lanes(row, slot);
        let Some(index) = self.graph.find_incoming_edge(node, slot, self.slot_mask).filter(|_| lanes != 0) else {
            return 0;
        };
        let source = self.get_row(routes, self.graph.incoming.edges[index].node);
        // Every extension makes a route worse.
        lanes &= self.compare_ranks(source, row);
        if lanes == 0 {
            return 0;
        }
        let offer = self.extend(&self.graph.incoming, index, source, lanes, scratch);
        lanes & offer.lanes & !self.find_slot_lanes(row, PROHIBITED_SLOT) & self.match_ranks(row, &offer)
    }
}

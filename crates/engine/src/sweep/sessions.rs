//! Failures while routes cross iBGP sessions. They also lengthen IGP paths, and their effect is on the
//! [packet tables](crate::packet_tables).
//!
//! Distances only grow. So an offer can only get worse, and that matters only to a router that uses its exit.

use super::{Effect, SlotChange};
use crate::block::{Block, NodeLanes};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
use crate::table::FIRST_ARC_SLOT;
use crate::ties::TieUpdate;
use crate::{ClassId, Model, Selection, Simulation};
use itertools::Itertools;
use metaroute_network::{ArcId, BoundOverlay, MutableIgp, RouterId};

pub(super) struct SessionState<'a> {
    model: &'a Model,
    overlay: &'a BoundOverlay,
    /// Sessions are the other links.
    physical_link_count: usize,
    /// By index of an exit and by router: the lanes in which it has a selected or tied route with that exit from a session.
    exit_lanes: Vec<Vec<LaneMask>>,
    /// By router and lane: the slot in the intact packet table.
    packet_slots: Vec<[u32; LANE_COUNT]>,
    /// The nodes whose next hops the current failure may change.
    dirty_nodes: NodeLanes,
}

impl<'a> SessionState<'a> {
    /// Returns `None` unless routes cross sessions. `block` has the routes of `class_ids`, and gets an IGP of its own.
    pub(super) fn new(simulation: &'a Simulation, class_ids: &[ClassId], block: &mut Block) -> Option<Self> {
        let (model, graph) = (&**simulation.model(), &*simulation.graph);
        let (network, overlay) = (model.network(), model.bindings().find_session_overlay()?);
        let origins = class_ids
            .iter()
            .flat_map(|&class| network.get_originations(simulation.classes().get_destinations(class)[0]));
        let exits = origins.flat_map(|origination| overlay.list_exits(network, origination.router));
        let exits = exits.sorted_unstable().dedup().collect_vec();
        let mut state = Self {
            model,
            overlay,
            physical_link_count: network.count_physical_links(),
            exit_lanes: vec![vec![0; network.router_count()]; exits.len()],
            packet_slots: vec![[0; LANE_COUNT]; network.router_count()],
            dirty_nodes: NodeLanes::new(graph.routers.len()),
        };
        for (lane, &class) in class_ids.iter().enumerate() {
            let (packets, routes) = (simulation.get_table(class), &simulation.tables[class.index()]);
            for router in network.list_routers() {
                state.packet_slots[router.index()][lane] = packets.get_slot(router.index());
                if state.is_session_slot(router, routes.get_slot(router.index())) {
                    for sender in routes.list_ties_at(router).map(|arc| network.get_sender(arc)).chain([router]) {
                        let exit = state.read_exit(block, graph.get_node(sender), lane);
                        let exit_index = exits.binary_search(&exit).expect("a route enters at or next to its origin");
                        state.exit_lanes[exit_index][router.index()] |= 1 << lane;
                    }
                }
            }
        }
        *block.igp_mut() = Some(MutableIgp::new(&overlay.igp, exits).into());
        Some(state)
    }

    #[inline]
    fn is_session_slot(&self, router: RouterId, slot: u32) -> bool {
        let selection = Selection::from_slot(self.model.network(), router, slot);
        matches!(selection, Selection::Learned(arc) if arc.link().index() >= self.physical_link_count)
    }

    #[inline]
    fn read_exit(&self, block: &Block, node: NodeIndex, lane: usize) -> RouterId {
        self.model.layout.read_exit(self.overlay, block.get_routes(self.model, node), lane)
    }

    /// Fails `arcs` in the IGP of `block`, and withdraws the routes whose distance that changes.
    pub(super) fn fail_arcs(&mut self, (block, graph): (&mut Block, &Graph), arcs: &[(ArcId, LaneMask)]) {
        let mut igp = block.igp_mut().take().expect("the block has an IGP");
        igp.fail_arcs(arcs.iter().map(|&(arc, _)| arc));
        for (change, [old_distance, new_distance]) in igp.list_changes() {
            let (node, lanes) =
                (graph.get_node(change.router), self.exit_lanes[change.exit_index][change.router.index()]);
            self.dirty_nodes.insert(node, lanes);
            block.request_withdrawal(node, if old_distance == new_distance { 0 } else { lanes });
        }
        *block.igp_mut() = Some(igp);
    }

    /// Adds the changed slots and ties of the packet tables to `effect`. `block` has converged without the sorted `failed_arcs`.
    pub(super) fn record_changes(
        &mut self,
        (block, graph): (&mut Block, &Graph),
        failed_arcs: &[(ArcId, LaneMask)],
        effect: &mut Effect,
    ) {
        let (network, bundles) = (self.model.network(), &graph.format.bundles);
        let mark_receiver =
            |nodes: &mut NodeLanes, bit, lanes| nodes.insert(graph.get_node(bundles.get_bundle(bit).receiver), lanes);
        for (node, lanes) in block.list_changes() {
            self.dirty_nodes.insert(node, lanes);
            bundles
                .list_adjacent_bits(network, graph.get_router(node))
                .for_each(|bit| mark_receiver(&mut self.dirty_nodes, bit, lanes));
        }
        for &(arc, lanes) in failed_arcs {
            bundles.find_bit(arc).into_iter().for_each(|bit| mark_receiver(&mut self.dirty_nodes, bit, lanes));
        }
        while let Some((node, lanes)) = self.dirty_nodes.pop() {
            let lanes = lanes & block.used_lanes();
            let bits = bundles.get_incoming_bits(graph.get_router(node)).map(|bit| (bit, lanes)).collect_vec();
            let mut ties = if bits.is_empty() { Vec::new() } else { block.find_ties((self.model, graph), bits) };
            let is_failed = |bit| failed_arcs.binary_search_by_key(&bundles.get_arc(bit), |&(arc, _)| arc).is_ok();
            ties.iter_mut().filter(|update| is_failed(update.bit)).for_each(|update| update.tied_lanes = 0);
            self.record_router((block, graph), (node, lanes), &mut ties, &mut effect.changes);
            effect.ties.extend(ties);
        }
    }

    /// Adds the changed packet slots of `node` to `changes`. `ties` has an update for each of its bits, and changes from the ties of
    /// its routes to those of its packets.
    fn record_router(
        &self,
        (block, graph): (&Block, &Graph),
        (node, lanes): (NodeIndex, LaneMask),
        ties: &mut [TieUpdate],
        changes: &mut Vec<SlotChange>,
    ) {
        let (network, bundles, router) = (self.model.network(), &graph.format.bundles, graph.get_router(node));
        let (igp, start, mut tied_exits) = (block.get_igp(self.overlay), changes.len(), Vec::new());
        for lane in iterate_lanes(lanes) {
            let mut slot = block.get_slot(self.model, node, lane);
            if self.is_session_slot(router, slot) {
                let exit = self.read_exit(block, node, lane);
                slot = FIRST_ARC_SLOT + igp.load_tree(exit).get_arc_index(router) as u32;
                if let Some(first_bit) = ties.first().map(|update| update.bit) {
                    tied_exits.clear();
                    for update in ties.iter_mut().filter(|update| update.tied_lanes >> lane & 1 != 0) {
                        update.tied_lanes &= !(1 << lane);
                        tied_exits.push(self.read_exit(
                            block,
                            graph.get_node(network.get_sender(bundles.get_arc(update.bit))),
                            lane,
                        ));
                    }
                    let (_, arcs) = igp.find_next_arcs(router, (exit, &tied_exits), bundles.is_multipath);
                    let bits = arcs.filter_map(|arc| bundles.find_bit(arc));
                    bits.for_each(|bit| ties[(bit - first_bit) as usize].tied_lanes |= 1 << lane);
                }
            }
            if slot != self.packet_slots[router.index()][lane] {
                match changes[start..].iter_mut().find(|change| change.slot == slot) {
                    Some(change) => change.lanes |= 1 << lane,
                    None => changes.push(SlotChange { router, slot, lanes: 1 << lane }),
                }
            }
        }
    }
}

//! Repair in place: a route whose path is still permitted is not withdrawn, but takes its restored weight.
//!
//! Restored routes rank after those of their next hops, as the protocol requires. A route is *outdated* if its weight may differ
//! from the old model's. Each is audited, and the protocol runs only from the faults. An offer that changes nothing goes no further.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, SlotLanes, State};
use crate::Model;
use crate::adjacency::{Adjacency, Reach};
use crate::difference::{Difference, Spread};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};

/// A router's turn in the protocol, with its audit, costs as much as this many audits of an outdated route.
const AUDITS_PER_TURN: usize = 3;
/// An extension costs as much as following this many edges by their slots.
const MARKS_PER_EXTENSION: usize = 4;

impl Block {
    /// Audits the routes in `edited`, which cross an edited arc of `difference`, and those that are outdated because of them. The
    /// next `converge` corrects the faults. No route may have changed since `load_overlay`.
    pub(super) fn audit_outdated_routes(
        &mut self,
        (model, graph): (&Model, &Graph),
        difference: &Difference,
        edited: Vec<(NodeIndex, LaneMask)>,
    ) {
        let state = &mut self.state;
        state.is_in_place = true;
        if !edited.is_empty() {
            edited.into_iter().for_each(|(node, lanes)| state.changes.insert(node, lanes));
            dispatch_kernel!(self, model, graph, |kernel| {
                let mut slots = Vec::new();
                for node in kernel.mark_outdated_routes(state, difference) {
                    kernel.audit_outdated_node(state, difference, node, &mut slots);
                }
            });
        }
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Follows the selections from the routes in `changes`, and returns the nodes that have an outdated one. It restores no
    /// weight, so a lane that exceeds the budget has cost little.
    #[inline(always)]
    fn mark_outdated_routes(self, state: &mut State, difference: &Difference) -> Vec<NodeIndex> {
        let (outgoing, mut nodes, mut slots) = (&self.graph.outgoing, Vec::new(), Vec::new());
        let Some(overlay) = &mut state.overlay else { return nodes };
        while let Some((node, lanes)) = state.changes.pop() {
            let old_lanes = overlay.statuses[node as usize].outdated;
            let lanes = self.charge_lanes(
                overlay,
                outgoing.get_range(node).len().div_ceil(AUDITS_PER_TURN),
                lanes & !old_lanes,
            );
            if lanes == 0 {
                continue;
            }
            nodes.extend((old_lanes == 0).then_some(node));
            overlay.mark_outdated(node, lanes);
            overlay.extension_count += outgoing.get_range(node).len() / MARKS_PER_EXTENSION;
            for index in outgoing.get_range(node) {
                let edge = &outgoing.edges[index];
                let (queue, lanes) = match difference.load_spread(outgoing.arcs[index]) {
                    Spread::Nothing => continue,
                    Spread::ChangedRegisters => {
                        (&mut state.changes, lanes & !overlay.statuses[edge.node as usize].outdated)
                    }
                    Spread::OtherRegisters => (&mut state.withdrawals, lanes),
                };
                overlay.table.list_slots(self.graph.routers[edge.node as usize], lanes, &mut slots);
                let selected = slots.drain(..).find(|&(slot, _)| slot == edge.get_slot(self.slot_mask));
                queue.insert(edge.node, selected.map_or(0, |(_, lanes)| lanes));
            }
        }
        nodes.sort_unstable();
        nodes
    }

    /// Checks all candidates of the outdated routes of `node`, and the offers that may have changed with them. It restores a
    /// neighbor only in the lanes in which an offer between the two can matter.
    #[inline(always)]
    fn audit_outdated_node(
        self,
        state: &mut State,
        difference: &Difference,
        node: NodeIndex,
        slots: &mut Vec<SlotLanes>,
    ) {
        let State { overlay: Some(overlay), scratch, worklist, withdrawals, .. } = state else { return };
        let Graph { incoming, outgoing, .. } = self.graph;
        let lanes = overlay.statuses[node as usize].outdated & overlay.active_lanes;
        if lanes == 0 {
            return;
        }
        overlay.extension_count += incoming.get_range(node).len();
        self.restore_routes(overlay, scratch, node, lanes);
        let routed = lanes & self.find_routed_lanes(self.get_old_row(overlay, node));
        withdrawals.insert(node, lanes & !routed);
        let mut request_reselection = |node, lanes| {
            if lanes != 0 {
                worklist.schedule_node(node).reselections |= lanes;
            }
        };
        if let Some(offer) = self.offer_originations(node, routed) {
            request_reselection(node, self.find_better_lanes(self.get_old_row(overlay, node), &offer));
        }
        for index in incoming.get_range(node) {
            let edge = &incoming.edges[index];
            let lanes = routed & !self.find_slot_lanes(self.get_old_row(overlay, node), edge.get_slot(self.slot_mask));
            let mut offered = lanes & overlay.statuses[edge.node as usize].restored;
            if offered != lanes {
                overlay.table.list_slots(self.graph.routers[edge.node as usize], lanes & !offered, slots);
                offered |= difference.load_offering_slots(incoming.arcs[index]).select_lanes(slots.drain(..));
                self.restore_routes(overlay, scratch, edge.node, offered);
            }
            let rows = [self.get_old_row(overlay, edge.node), self.get_old_row(overlay, node)];
            request_reselection(node, self.check_restored_edge((incoming, index), rows, offered, scratch));
        }
        let keys = &self.get_old_row(overlay, node)[self.last_key_index()];
        self.simd.for_each_value(keys, self.slot_mask, routed, |slot, lanes| slots.push((slot as u32, lanes)));
        for index in outgoing.get_range(node) {
            let (edge, arc) = (&outgoing.edges[index], outgoing.arcs[index]);
            let lanes = routed & !overlay.statuses[edge.node as usize].outdated;
            if lanes != 0 && difference.load_spread(arc) != Spread::Nothing {
                let offered = lanes & difference.load_offering_slots(arc).select_lanes(slots.iter().copied());
                self.restore_routes(overlay, scratch, edge.node, offered);
                let rows = [self.get_old_row(overlay, node), self.get_old_row(overlay, edge.node)];
                request_reselection(edge.node, self.check_restored_edge((outgoing, index), rows, offered, scratch));
            }
        }
        slots.clear();
    }

    /// Returns those of `lanes` in which an edge extends `source` to a better route than `row` has.
    #[inline(never)]
    fn check_restored_edge(
        self,
        (adjacency, index): (&Adjacency, usize),
        [source, row]: [&[Word]; 2],
        lanes: LaneMask,
        scratch: &mut [Word],
    ) -> LaneMask {
        self.simd.vectorize(
            #[inline(always)]
            || match lanes & self.compare_ranks(source, row) & self.find_routed_lanes(source) {
                0 => 0,
                lanes => self.find_better_lanes(row, &self.extend(adjacency, index, source, lanes, scratch)),
            },
        )
    }

    /// As `advertise`, but a neighbor that already has the offer does not act.
    #[inline(never)]
    pub(super) fn advertise_changes(self, state: &mut State, sender: NodeIndex, lanes: LaneMask, reach: Reach) {
        self.simd.vectorize(
            #[inline(always)]
            || {
                let (routes, outgoing) = (state.routes.as_mut_slice(), &self.graph.outgoing);
                state.offered_lanes[sender as usize][reach as usize] |= lanes;
                let (source, scratch) = state.scratch.split_at_mut(self.word_count());
                self.simd.copy_words(source, self.get_row(routes, sender));
                for index in outgoing.get_part(sender, reach) {
                    let edge = &outgoing.edges[index];
                    let row = self.get_row_mut(routes, edge.node);
                    let dependent = lanes & self.find_slot_lanes(row, edge.get_slot(self.slot_mask));
                    // Every extension makes a route worse.
                    let offered = lanes & self.compare_ranks(source, row);
                    let (mut accepted, mut equal) = (0, 0);
                    if offered != 0 {
                        let offer = self.extend(outgoing, index, source, offered, scratch);
                        [_, equal] = self.check_offer(row, &offer, 0, &mut Word([0; LANE_COUNT]));
                        accepted = if offer.lanes & !equal == 0 { equal } else { self.accept_offer(row, &offer) };
                    }
                    let mut tasks = state.worklist.borrow_tasks();
                    tasks.tasks[edge.node as usize].worsened &= !equal;
                    tasks.record_offer(edge.node, accepted & !equal, dependent & !accepted);
                }
            },
        )
    }
}

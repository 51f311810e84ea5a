//! Repair in place: a route whose path is still permitted is not withdrawn, but takes its restored weight.
//!
//! Restored routes rank after those of their next hops, as the protocol requires. A route is *outdated* if its weight may differ
//! from the old model's. Each is audited, and the protocol runs only from the faults. An offer that changes nothing goes no further.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, State};
use crate::Model;
use crate::adjacency::Reach;
use crate::difference::{Difference, Spread};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};

/// A router's turn in the protocol, with its audit, costs as much as this many audits of an outdated route.
const AUDITS_PER_TURN: usize = 3;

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
                for node in kernel.mark_outdated_routes(state, difference) {
                    kernel.audit_outdated_node(state, difference, node);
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

    /// Checks all candidates of the outdated routes of `node`, and the offers that may have changed with them.
    #[inline(always)]
    fn audit_outdated_node(self, state: &mut State, difference: &Difference, node: NodeIndex) {
        let State { overlay: Some(overlay), routes, scratch, worklist, withdrawals, .. } = state else { return };
        let (lanes, outgoing) = (overlay.statuses[node as usize].outdated & overlay.active_lanes, &self.graph.outgoing);
        if lanes == 0 {
            return;
        }
        overlay.extension_count += outgoing.get_range(node).len();
        self.load_neighbors(overlay, (routes, scratch), node, lanes);
        let routed = lanes & self.find_routed_lanes(self.get_row(routes, node));
        withdrawals.insert(node, lanes & !routed);
        let mut request_reselection = |node, lanes| {
            if lanes != 0 {
                worklist.schedule_node(node).reselections |= lanes;
            }
        };
        let [better, unmatched] = self.check_candidates(routes, scratch, node, routed);
        request_reselection(node, better | unmatched);
        for index in outgoing.get_range(node) {
            let edge = &outgoing.edges[index];
            let lanes = routed & !overlay.statuses[edge.node as usize].outdated;
            if lanes != 0 && difference.load_spread(outgoing.arcs[index]) != Spread::Nothing {
                let row = self.get_row(routes, edge.node);
                let offer = self.extend(outgoing, index, self.get_row(routes, node), lanes, scratch);
                request_reselection(edge.node, self.check_offer(row, &offer, 0, &mut Word([0; LANE_COUNT]))[0]);
            }
        }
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

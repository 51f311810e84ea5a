//! Repair: the protocol runs from stable tables and the sites whose functions have changed.

use super::interpreter::Interpreter;
use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, State};
use crate::compile::PrefixInputs;
use crate::difference::{ArcChange, Difference};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes};
use crate::table::PROHIBITED_SLOT;
use crate::ties::Ties;
use crate::{ClassId, Classes, Model, Table, ViolationKind};
use metaroute_network::RouterId;
use std::sync::Arc;

/// The stable table of a class under an earlier model.
#[derive(Clone)]
pub(crate) struct OutdatedTable {
    pub(crate) table: Arc<Table>,
    /// The candidates that have changed for this class alone, each as a router and a slot.
    pub(crate) changed_slots: Vec<(RouterId, u32)>,
}

/// A node, the slot of one of its candidates, and some lanes.
pub(crate) type Candidate = (NodeIndex, u32, LaneMask);

/// What the audit of a repair found in each lane.
#[derive(Default)]
pub(crate) struct Outcome {
    /// The indexes of the routers whose slot differs from the table's, with the new slot.
    pub(crate) patches: [Vec<(u32, u32)>; LANE_COUNT],
    pub(crate) violations: [Vec<(RouterId, ViolationKind)>; LANE_COUNT],
}

impl Block {
    /// Repairs and audits the table of each of `class_ids`, on a `graph` that hosts every router. Returns `None` for a
    /// class that expands more than `budget` edges, each weighted by the class's share of the lanes. With a `difference`
    /// and a `budget` below the maximum, it counts no route changes.
    pub(crate) fn repair_tables(
        &mut self,
        (model, graph): (&Model, &Graph),
        (classes, class_ids): (&Classes, &[ClassId]),
        outdated: &[&OutdatedTable],
        difference: Option<&Difference>,
        budget: u64,
    ) -> Vec<Option<Arc<Table>>> {
        let tables: Vec<_> = outdated.iter().map(|outdated| outdated.table.clone()).collect();
        self.load_overlay((model, graph), (classes, class_ids), Arc::new(tables), budget);
        for (lane, outdated) in outdated.iter().enumerate() {
            for &(router, slot) in &outdated.changed_slots {
                let is_selected = outdated.table.get_slot(router.index()) == slot;
                self.request_withdrawal(graph.get_node(router), LaneMask::from(is_selected) << lane);
                self.request_reselection(graph.get_node(router), 1 << lane);
            }
        }
        let mut candidates = Vec::new();
        if let Some(difference) = difference {
            let (prefixes, changes) = difference.list_block_changes(class_ids);
            let (is_in_place, mut edited) = (budget < u64::MAX && difference.has_spreads(), Vec::new());
            for (change, lanes) in changes {
                metaroute_policy::poll_cancellation();
                let affected = iterate_lanes(lanes).filter(|&lane| change.can_affect(&outdated[lane].table));
                let (node, lanes) = (graph.get_node(change.receiver), affected.map(|lane| 1 << lane).sum());
                if lanes == 0 {
                    continue;
                }
                let [selected, better] = self.assess_change((model, graph), (difference, &prefixes), change, lanes);
                match is_in_place && change.is_edited {
                    true => edited.extend((selected != 0).then_some((node, selected))),
                    false => self.request_withdrawal(node, selected),
                }
                self.request_reselection(node, better);
                candidates.push((node, change.slot, lanes));
            }
            if is_in_place {
                self.audit_outdated_routes((model, graph), difference, edited);
            }
        }
        self.converge(model, graph);
        let outcome = self.audit_repair(model, graph, &candidates);
        let mut ties: Vec<_> = outdated.iter().map(|outdated| outdated.table.ties.clone()).collect();
        Ties::apply_updates(&mut ties, &self.list_repaired_ties(model, graph, &candidates));
        let active_lanes = self.state.overlay.as_ref().map_or(0, |overlay| overlay.active_lanes);
        let results = itertools::izip!(0.., outdated, outcome.patches, outcome.violations, ties);
        let build_table = |(lane, outdated, patch, violations, ties): (u32, &&OutdatedTable, Vec<_>, Vec<_>, _)| {
            (active_lanes >> lane & 1 == 1).then(|| {
                if patch.is_empty() && violations.is_empty() && ties == outdated.table.ties {
                    return outdated.table.clone();
                }
                let mut table = outdated.table.apply_patch(patch, violations);
                table.ties = ties;
                Arc::new(table)
            })
        };
        results.map(build_table).collect()
    }

    /// Returns those of `lanes` in which the arc is selected and its extension may have changed, and those in which it now
    /// offers a better route than the table has. Its receiver need not be hosted.
    pub(crate) fn assess_change(
        &mut self,
        (model, graph): (&Model, &Graph),
        guards: (&Difference, &PrefixInputs),
        change: &ArcChange,
        lanes: LaneMask,
    ) -> [LaneMask; 2] {
        dispatch_kernel!(self, model, graph, |kernel| kernel.assess_change(&mut self.state, guards, change, lanes))
    }

    /// Audits the `changed` candidates, and everything that has changed since `load_overlay`.
    pub(crate) fn audit_repair(&mut self, model: &Model, graph: &Graph, changed: &[Candidate]) -> Outcome {
        dispatch_kernel!(self, model, graph, |kernel| kernel.audit_repair(&mut self.state, changed))
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    #[inline(always)]
    fn assess_change(
        self,
        state: &mut State,
        (difference, prefixes): (&Difference, &PrefixInputs),
        change: &ArcChange,
        lanes: LaneMask,
    ) -> [LaneMask; 2] {
        let State { overlay: Some(overlay), scratch, .. } = state else { return [0; 2] };
        let node = self.graph.get_path_node(change.receiver);
        overlay.extension_count += 2;
        self.restore_routes(overlay, scratch, node, lanes);
        let mut selected = lanes & self.find_slot_lanes(self.get_old_row(overlay, node), change.slot);
        if let Some(index) = self.graph.find_incoming_edge(node, change.slot, self.slot_mask) {
            let sender = self.graph.incoming.edges[index].node;
            self.restore_routes(overlay, scratch, sender, lanes);
            let (source, row) = (self.get_old_row(overlay, sender), self.get_old_row(overlay, node));
            let (routed, guard) = (self.find_routed_lanes(source), difference.get_guard(change));
            let interpreter = Interpreter { prefixes, ..self.create_interpreter(source) };
            selected &= !routed | interpreter.run_test(guard, source, selected & routed);
            let [better, _] = self.check_extension([source, row], scratch, index, lanes);
            return [selected, better];
        }
        [selected, 0]
    }

    /// Checks each changed arc, and all candidates and offers of each router that has acted or whose route differs from
    /// the restored one. It reads nothing that the protocol kept but the routes.
    #[inline(always)]
    fn audit_repair(self, state: &mut State, changed: &[Candidate]) -> Outcome {
        let mut outcome = Outcome::default();
        let State { overlay: Some(overlay), routes, scratch, .. } = state else { return outcome };
        for index in 0..overlay.nodes.len() {
            let node = overlay.nodes[index];
            let (status, mut unchanged) = (overlay.statuses[node as usize], LaneMask::MAX);
            if status.resident == 0 {
                continue;
            }
            let (old, new) = (self.get_old_row(overlay, node), self.get_row(routes, node));
            for (old, new) in old.iter().zip(new) {
                unchanged &= self.simd.compare_equal(old, new);
            }
            let lanes = overlay.active_lanes & (status.expanded | status.resident & !unchanged);
            if lanes == 0 {
                continue;
            }
            let old_slots = self.simd.mask_and_add(&old[self.last_key_index()], self.slot_mask, 0);
            let slots = self.simd.mask_and_add(&new[self.last_key_index()], self.slot_mask, 0);
            for lane in iterate_lanes(lanes & !self.simd.compare_equal(&old_slots, &slots)) {
                outcome.patches[lane].push((self.graph.routers[node as usize].0, slots.0[lane] as u32));
            }
            if lanes & !status.expanded != 0 {
                self.expand_node(overlay, (routes, scratch), node, lanes);
            }
            if self.graph.is_hosted(node) {
                outcome.record_faults(self.graph, node, self.check_candidates(routes, scratch, node, lanes));
            }
            for edge in &self.graph.outgoing.edges[self.graph.outgoing.get_range(node)] {
                let lanes = lanes & !overlay.statuses[edge.node as usize].expanded;
                self.check_slot(&mut outcome, (routes, scratch), (edge.node, edge.get_slot(self.slot_mask)), lanes);
            }
        }
        for &(node, slot, lanes) in changed {
            let lanes = lanes & overlay.active_lanes;
            let edge = self.graph.find_incoming_edge(node, slot, self.slot_mask);
            for end in edge.map(|index| self.graph.incoming.edges[index].node).into_iter().chain([node]) {
                self.make_resident(overlay, (routes, scratch), end, lanes);
            }
            self.check_slot(&mut outcome, (routes, scratch), (node, slot), lanes);
        }
        outcome
    }

    /// Returns those of `lanes` in which a candidate is better than the route of `node`, and those in which none equals it.
    #[inline(always)]
    fn check_candidates(
        self,
        routes: &[Word],
        scratch: &mut [Word],
        node: NodeIndex,
        lanes: LaneMask,
    ) -> [LaneMask; 2] {
        let row = self.get_row(routes, node);
        let [mut better, mut matched] = match self.offer_originations(node, lanes) {
            Some(offer) => self.check_offer(row, &offer, 0, &mut Word([0; LANE_COUNT])),
            None => [0; 2],
        };
        for index in self.graph.incoming.get_range(node) {
            let results = self.check_edge(routes, scratch, (node, index), lanes);
            (better, matched) = (better | results[0], matched | results[1]);
        }
        [better, lanes & !matched & (self.find_routed_lanes(row) | !self.find_slot_lanes(row, PROHIBITED_SLOT))]
    }

    /// Checks the one candidate of `node` that has `slot`.
    #[inline(always)]
    fn check_slot(
        self,
        outcome: &mut Outcome,
        (routes, scratch): (&[Word], &mut [Word]),
        (node, slot): (NodeIndex, u32),
        lanes: LaneMask,
    ) {
        if lanes != 0 {
            let [better, matched] = match self.graph.find_incoming_edge(node, slot, self.slot_mask) {
                Some(index) => self.check_edge(routes, scratch, (node, index), lanes),
                None => [0; 2],
            };
            let selected = lanes & self.find_slot_lanes(self.get_row(routes, node), slot);
            outcome.record_faults(self.graph, node, [better, selected & !matched]);
        }
    }

    #[inline(always)]
    fn check_edge(
        self,
        routes: &[Word],
        scratch: &mut [Word],
        (node, index): (NodeIndex, usize),
        lanes: LaneMask,
    ) -> [LaneMask; 2] {
        let rows = [self.get_row(routes, self.graph.incoming.edges[index].node), self.get_row(routes, node)];
        self.check_extension(rows, scratch, index, lanes)
    }

    /// Returns those of `lanes` in which incoming edge `index` extends `source` to a better route than `row` has, and those
    /// in which `row` has exactly that offer and ranks after `source`.
    #[inline(never)]
    fn check_extension(
        self,
        [source, row]: [&[Word]; 2],
        scratch: &mut [Word],
        index: usize,
        lanes: LaneMask,
    ) -> [LaneMask; 2] {
        self.simd.vectorize(
            #[inline(always)]
            || {
                let offer =
                    self.extend(&self.graph.incoming, index, source, lanes & self.find_routed_lanes(source), scratch);
                let [better, equal] = self.check_offer(row, &offer, 0, &mut Word([0; LANE_COUNT]));
                [better, equal & self.compare_ranks(source, row)]
            },
        )
    }
}

impl Outcome {
    #[inline(always)]
    fn record_faults(&mut self, graph: &Graph, node: NodeIndex, [not_best, wrong]: [LaneMask; 2]) {
        for lane in iterate_lanes(not_best | wrong) {
            let kind = if wrong >> lane & 1 == 1 { ViolationKind::WrongExtension } else { ViolationKind::NotBest };
            self.violations[lane].push((graph.routers[node as usize], kind));
        }
    }
}

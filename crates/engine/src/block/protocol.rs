//! The protocol within one process: advertise, withdraw, select again.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::worklist::Tasks;
use super::{Block, State};
use crate::Model;
use crate::adjacency::Reach;
use crate::compile::Extensions;
use crate::graph::{Graph, NodeIndex};
use crate::schedule::{ASCENT_PHASE, LAST_PHASE, TRANSIT_PHASE};
use crate::simd::{LaneMask, Simd, Word};
use std::ops::Range;

impl Block {
    /// Runs the protocol until no hosted router has anything to send.
    pub(crate) fn converge(&mut self, model: &Model, graph: &Graph) {
        let state = &mut self.state;
        state.worklist.rewind(graph, state.worklist.phase <= TRANSIT_PHASE);
        dispatch_kernel!(self, model, graph, |kernel| kernel.converge(state));
    }

    /// Converges in each phase in turn, which is faster if most routes change.
    pub(crate) fn converge_in_phases(&mut self, model: &Model, graph: &Graph) {
        for phase in ASCENT_PHASE..=LAST_PHASE {
            self.enter_phase(graph, phase);
            self.converge(model, graph);
        }
        self.state.is_dense = false;
    }

    /// Runs the requested withdrawals now. The next `converge` replaces the routes.
    pub(crate) fn spread_withdrawals(&mut self, model: &Model, graph: &Graph) {
        dispatch_kernel!(self, model, graph, |kernel| kernel.spread_withdrawals(&mut self.state));
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    #[inline(always)]
    fn converge(self, state: &mut State) {
        self.spread_withdrawals(state);
        loop {
            let (node, lanes, reach) = if let Some((node, tasks)) = state.worklist.pop_from_group() {
                if state.is_dense {
                    self.prefetch_turn(state, node);
                }
                let lanes = self.select_routes(state, node, tasks);
                state.changes.insert(node, lanes);
                if !self.graph.outgoing.get_part(node, Reach::Deferred).is_empty() {
                    let queue = match self.graph.properties[node as usize].phases.deferred <= state.worklist.phase {
                        true => &mut state.deferred_advertisements,
                        false => &mut state.postponed_advertisements,
                    };
                    queue.insert(node, lanes | tasks.deferred_advertisements);
                }
                (node, lanes, Reach::Immediate)
            } else if let Some((node, lanes)) = state.deferred_advertisements.pop() {
                (node, lanes & self.find_routed_lanes(self.get_row(&state.routes, node)), Reach::Deferred)
            } else if state.worklist.start_next_group(self.graph).is_some() {
                metaroute_policy::poll_cancellation();
                continue;
            } else {
                return;
            };
            match lanes {
                0 => {}
                _ if state.is_in_place => self.advertise_changes(state, node, lanes, reach),
                _ => self.advertise(state, node, lanes, reach),
            }
        }
    }

    /// Runs the withdrawals and reselections of `tasks`, and returns the lanes to advertise.
    #[inline(always)]
    fn select_routes(self, state: &mut State, node: NodeIndex, mut tasks: Tasks) -> LaneMask {
        let active = self.prepare_node(state, node, tasks.worsened | tasks.reselections | tasks.advertisements);
        (tasks.worsened, tasks.reselections) = (tasks.worsened & active, tasks.reselections & active);
        if tasks.worsened != 0 {
            self.withdraw(state, node, tasks.worsened);
            self.spread_withdrawals(state);
            tasks.advertisements &= !tasks.worsened;
            tasks.reselections |= tasks.worsened;
        }
        if tasks.reselections != 0 {
            let changed = self.reselect(state, node, tasks.reselections);
            self.record_change(state, node, changed);
            tasks.advertisements |= changed;
        }
        tasks.advertisements & active
    }

    /// Bad news does not wait for the schedule.
    #[inline(always)]
    fn spread_withdrawals(self, state: &mut State) {
        while let Some((node, lanes)) = state.withdrawals.pop() {
            let lanes = self.prepare_node(state, node, lanes);
            self.withdraw(state, node, lanes);
            let (phase, tasks) = (state.worklist.phase, state.worklist.schedule_node(node));
            tasks.worsened &= !lanes;
            tasks.advertisements &= !lanes;
            if self.graph.properties[node as usize].phases.reselection > phase {
                state.postponed_reselections.insert(node, lanes);
            } else {
                tasks.reselections |= lanes;
            }
        }
    }

    /// Offers `lanes` of the routes of `sender` to each neighbor within `reach`.
    #[inline(always)]
    fn advertise(self, state: &mut State, sender: NodeIndex, lanes: LaneMask, reach: Reach) {
        let (routes, outgoing) = (state.routes.as_mut_slice(), &self.graph.outgoing);
        let offered = &mut state.offered_lanes[sender as usize][reach as usize];
        // A route that has improved may now be prohibited, or worse after an edge.
        let repeated = lanes & std::mem::replace(offered, *offered | lanes);
        let lanes = self.apply_part_prefilter((sender, reach), self.get_row(routes, sender), lanes);
        if lanes | repeated == 0 {
            return;
        }
        let (source, scratch) = state.scratch.split_at_mut(self.word_count());
        self.simd.copy_words(source, self.get_row(routes, sender));
        let (mut worklist, change_counts) = (state.worklist.borrow_tasks(), &mut state.change_counts);
        let (mut indexes, mut last_steps) = (outgoing.get_part(sender, reach), Default::default());
        while !indexes.is_empty() {
            let passed = self.apply_prefilter(indexes.start, source, lanes);
            let candidates = self.find_candidate_lanes(indexes.clone(), (source, routes), passed | repeated);
            if candidates == 0 {
                self.prefetch_edge((routes, worklist.tasks), indexes.start);
                indexes.start += 1;
                continue;
            }
            indexes.start = self.visit_run(
                (sender, indexes.clone()),
                source,
                passed & candidates,
                (scratch, &mut last_steps),
                #[inline(always)]
                |index, edge, offer| {
                    self.prefetch_edge((routes, worklist.tasks), index);
                    let row = self.get_row_mut(routes, edge.node);
                    let accepted = if offer.lanes == 0 { 0 } else { self.accept_offer(row, offer) };
                    let worsened = match offer.is_isotonic || repeated == 0 {
                        true => 0,
                        false => repeated & !accepted & self.find_slot_lanes(row, edge.get_slot(self.slot_mask)),
                    };
                    worklist.record_offer(edge.node, accepted, worsened);
                    change_counts.add_lanes(accepted);
                },
            );
        }
    }

    /// Returns those of `lanes` in which an offer over the run at the start of the outgoing edges `indexes` can matter.
    #[inline(always)]
    fn find_candidate_lanes(
        self,
        indexes: Range<usize>,
        (source, routes): (&[Word], &[Word]),
        lanes: LaneMask,
    ) -> LaneMask {
        let edges = &self.graph.outgoing.edges[indexes];
        if !self.compares_first() || edges[0].extension == Extensions::ADDITIVE || lanes == 0 {
            return lanes;
        }
        match edges.get(1) {
            Some(next) if next.extension == edges[0].extension => lanes,
            _ => lanes & self.compare_ranks(source, self.get_row(routes, edges[0].node)),
        }
    }

    /// Whether a route is extended only where it ranks before the receiver's, since its extension ranks after it. That
    /// costs less than it saves if links change interned sets.
    #[inline(always)]
    fn compares_first(self) -> bool {
        V::WORDS != 1 && self.model.layout.changes_interned_sets
    }

    /// Removes `lanes` of the routes of `node`, and tells the neighbors whose next hop it is.
    #[inline(always)]
    fn withdraw(self, state: &mut State, node: NodeIndex, lanes: LaneMask) {
        self.record_change(state, node, lanes);
        state.withdrawn_lanes[node as usize] |= lanes;
        self.prohibit_lanes(self.get_row_mut(&mut state.routes, node), lanes);

        let outgoing = &self.graph.outgoing;
        let offered_lanes = state.offered_lanes[node as usize];
        state.offered_lanes[node as usize] = offered_lanes.map(|offered| offered & !lanes);
        let indexes = match offered_lanes.map(|offered| offered & lanes != 0) {
            [_, true] => outgoing.get_range(node),
            [true, false] => outgoing.get_part(node, Reach::Immediate),
            [false, false] => return,
        };
        for edge in &outgoing.edges[indexes] {
            let row = self.get_row(&state.routes, edge.node);
            state.withdrawals.insert(edge.node, lanes & self.find_slot_lanes(row, edge.get_slot(self.slot_mask)));
        }
    }

    /// Replaces `lanes` of the routes of `node` by any better origination or offer. Returns the lanes that changed.
    #[inline(always)]
    fn reselect(self, state: &mut State, node: NodeIndex, lanes: LaneMask) -> LaneMask {
        let (best, scratch) = state.scratch.split_at_mut(self.word_count());
        self.simd.copy_words(best, self.get_row(&state.routes, node));
        if let Some(originations) = self.offer_originations(node, lanes) {
            self.accept_offer(best, &originations);
        }
        for index in self.graph.incoming.get_range(node) {
            let sender = self.graph.incoming.edges[index].node;
            // A route that its router has not advertised yet arrives when it does.
            let [immediate, deferred] = &mut state.offered_lanes[sender as usize];
            if lanes & *immediate != 0 {
                let source = self.get_row(&state.routes, sender);
                let offered = lanes & *immediate & self.compare_ranks(source, best);
                if offered != 0 {
                    let offer = self.extend(&self.graph.incoming, index, source, offered, scratch);
                    *deferred |= self.accept_offer(best, &offer);
                }
            }
        }
        let mut unchanged = LaneMask::MAX;
        for (word, best) in self.get_row_mut(&mut state.routes, node).iter_mut().zip(best) {
            unchanged &= self.simd.compare_equal(word, best);
            *word = *best;
        }
        !unchanged
    }

    #[inline(always)]
    fn record_change(self, state: &mut State, node: NodeIndex, lanes: LaneMask) {
        if self.graph.is_hosted(node) {
            state.changes.insert(node, lanes);
            state.change_counts.add_lanes(lanes);
        }
    }
}

//! The path-vector protocol for one destination, and the detection of a repeated state.

use std::rc::Rc;

use metaroute_engine::Selection;
use metaroute_network::{ArcId, Network, RouterId};

use crate::route::{Route, RouteEntry};
use crate::rules::Rules;
use crate::schedule::{SLOT_COUNT, Schedule};

/// Why a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// No update is queued.
    Converged,
    /// The current state recurs every `period` rounds, with updates queued.
    Oscillating { period: u64 },
    /// The caller stopped the run, which proves nothing.
    Interrupted,
}

pub(crate) struct Protocol<'a> {
    pub(crate) rules: Rules<'a>,
    schedule: &'a Schedule,
    /// The selection of each router.
    pub(crate) routes: Vec<RouteEntry>,
    /// The last update delivered over each arc. This is the whole state: the selections are a function of it, and an
    /// arc has an update to deliver if its entry differs from its sender's selection.
    received: Vec<RouteEntry>,
    /// For each slot, the arcs whose sender has changed its selection since their last delivery.
    queues: [Vec<ArcId>; SLOT_COUNT],
    is_queued: Vec<bool>,
    pub(crate) route_change_count: u64,
}

impl<'a> Protocol<'a> {
    /// Starts with the originations alone.
    pub(crate) fn new(rules: Rules<'a>, schedule: &'a Schedule) -> Self {
        Self::from_routes(rules, schedule, vec![None; rules.network.router_count()], rules.network)
    }

    /// Continues from `routes`, which were stable in `old_network`.
    pub(crate) fn from_routes(
        rules: Rules<'a>,
        schedule: &'a Schedule,
        routes: Vec<RouteEntry>,
        old_network: &Network,
    ) -> Self {
        let network = rules.network;
        let mut protocol = Self {
            rules,
            schedule,
            routes,
            received: vec![None; network.arc_count()],
            queues: Default::default(),
            is_queued: vec![false; network.arc_count()],
            route_change_count: 0,
        };
        for arc in network.list_arcs().filter(|&arc| network.is_arc_up(arc)) {
            if old_network.is_arc_up(arc) {
                protocol.deliver_update(arc);
            } else {
                protocol.queue_update(arc);
            }
        }
        network.list_routers().for_each(|router| protocol.reselect_route(router));
        protocol
    }

    /// Runs until no update is queued, a state repeats (Brent's algorithm), or `should_stop` is true before a round.
    pub(crate) fn run_rounds(&mut self, mut should_stop: impl FnMut() -> bool) -> Outcome {
        // Most runs converge within the first interval, and never copy their state.
        let (mut checkpoint, mut interval) = (None, 64);
        loop {
            for period in 1..=interval {
                if self.is_quiescent() {
                    return Outcome::Converged;
                } else if should_stop() {
                    return Outcome::Interrupted;
                }
                self.run_round(|_, _| {});
                if !self.is_quiescent() && checkpoint.as_ref() == Some(&self.received) {
                    return Outcome::Oscillating { period };
                }
            }
            (checkpoint, interval) = (Some(self.received.clone()), 2 * interval);
        }
    }

    pub(crate) fn list_selections(&self) -> Vec<Selection> {
        self.routes.iter().map(|route| route.as_deref().map_or(Selection::Prohibited, Route::get_selection)).collect()
    }

    fn is_quiescent(&self) -> bool {
        self.queues.iter().all(Vec::is_empty)
    }

    /// Calls `observe` with the selection of each router that has processed updates.
    pub(crate) fn run_round(&mut self, mut observe: impl FnMut(RouterId, &RouteEntry)) {
        let network = self.rules.network;
        for slot in 0..SLOT_COUNT {
            let mut arcs = std::mem::take(&mut self.queues[slot]);
            arcs.iter().for_each(|&arc| self.deliver_update(arc));
            arcs.sort_by_cached_key(|&arc| network.get_receiver(arc));
            for inbox in arcs.chunk_by(|&left, &right| network.get_receiver(left) == network.get_receiver(right)) {
                let router = network.get_receiver(inbox[0]);
                self.handle_updates(router, inbox);
                observe(router, &self.routes[router.index()]);
            }
        }
    }

    fn queue_update(&mut self, arc: ArcId) {
        if self.rules.network.is_arc_up(arc) && !std::mem::replace(&mut self.is_queued[arc.index()], true) {
            self.queues[self.schedule.get_slot(arc)].push(arc);
        }
    }

    fn deliver_update(&mut self, arc: ArcId) {
        self.is_queued[arc.index()] = false;
        self.received[arc.index()] = self.routes[self.rules.network.get_sender(arc).index()].clone();
    }

    /// The offers on the other arcs matter only if the next hop's offer has become worse, or the order is partial.
    fn handle_updates(&mut self, router: RouterId, arcs: &[ArcId]) {
        if self.rules.find_partial_order().is_some() {
            return self.reselect_route(router);
        }
        let selected = self.routes[router.index()].as_deref();
        let offers = arcs.iter().filter_map(|&arc| self.rules.extend_route(arc, &self.received[arc.index()]));
        match self.rules.find_best_route(selected, offers) {
            Some(route) if Some(&route) != selected => self.install_route(router, Some(route)),
            None if selected.and_then(Route::get_arc).is_some_and(|arc| arcs.contains(&arc)) => {
                self.reselect_route(router)
            }
            _ => {}
        }
    }

    fn reselect_route(&mut self, router: RouterId) {
        let route = self.rules.select_route(router, |arc| &self.received[arc.index()]);
        if route.as_ref() != self.routes[router.index()].as_deref() {
            self.install_route(router, route);
        }
    }

    fn install_route(&mut self, router: RouterId, route: Option<Route>) {
        self.routes[router.index()] = route.map(Rc::new);
        self.route_change_count += 1;
        self.rules.network.get_incoming_arcs(router).iter().for_each(|arc| self.queue_update(arc.reverse()));
    }
}

#[cfg(test)]
mod tests;

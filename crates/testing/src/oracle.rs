//! The stable state of a strictly monotonic policy, by Dijkstra's algorithm on the reference evaluator.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use metaroute_engine::{Selection, Totals};
use metaroute_network::{ArcContext, ArcId, Bindings, DestinationId, Network, OriginContext, RouterId, hash_text};
use metaroute_policy::{Program, Weight};

use crate::list_pairs;

/// A selected route.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OracleRoute {
    /// The arc that the route was learned over; `None` for the router's own origination.
    pub arc: Option<ArcId>,
    pub weight: Weight,
}

/// The route of every router to every destination. Each destination is solved separately, with no classes.
#[derive(Clone)]
pub struct Oracle {
    network: Network,
    /// Indexed by destination, then by router.
    routes: Vec<Vec<Option<OracleRoute>>>,
}

impl Oracle {
    /// Panics if `network` does not fit the declarations of `program`.
    pub fn solve(program: &Program, network: &Network) -> Self {
        Self::solve_subgraph(program, network, |_| true)
    }

    /// As [`Self::solve`], using only the arcs that are up and satisfy `is_arc_usable`.
    pub fn solve_subgraph(program: &Program, network: &Network, is_arc_usable: impl Fn(ArcId) -> bool) -> Self {
        let bindings = network.bind(program).unwrap_or_else(|error| panic!("{error}"));
        let routes = network
            .list_destinations()
            .map(|destination| solve_destination(program, network, &bindings, destination, &is_arc_usable));
        Self { network: network.clone(), routes: routes.collect() }
    }

    /// `None` if `destination` is prohibited at `router`, or `router` is not live.
    pub fn get_route(&self, router: RouterId, destination: DestinationId) -> Option<&OracleRoute> {
        self.routes[destination.index()][router.index()].as_ref()
    }

    /// The selection that [`Self::get_route`] stands for.
    pub fn get_selection(&self, router: RouterId, destination: DestinationId) -> Selection {
        let route = self.get_route(router, destination);
        route.map_or(Selection::Prohibited, |route| route.arc.map_or(Selection::Originated, Selection::Learned))
    }

    /// Asserts that `get_selection(router, destination)` is the oracle's selection for every pair.
    #[track_caller]
    pub fn assert_selections(&self, get_selection: impl Fn(RouterId, DestinationId) -> Selection) {
        for (router, destination) in list_pairs(&self.network) {
            let (name, prefix) = (self.network.get_router_name(router), self.network.get_prefix(destination));
            assert_eq!(get_selection(router, destination), self.get_selection(router, destination), "{name} {prefix}");
        }
    }

    /// Asserts that `totals` has the oracle's counts and digest, and no violation.
    #[track_caller]
    pub fn assert_totals(&self, totals: &Totals) {
        assert_eq!(Totals { route_change_count: 0, class_count: 0, ..totals.clone() }, self.compute_totals());
    }

    /// Asserts that each extension of each selected route ranks worse than it, or is prohibited.
    #[track_caller]
    pub fn assert_ranks_rise(&self, program: &Program) {
        let (network, bindings) = (&self.network, &self.network.bind(program).unwrap());
        for (arc, destination) in itertools::iproduct!(network.list_arcs(), network.list_destinations()) {
            let Some(route) = self.get_route(network.get_sender(arc), destination) else { continue };
            let context = ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) };
            let extension = program.extend(&route.weight, &context).ok();
            assert!(
                extension.iter().all(|weight| program.compare(weight, &route.weight).is_gt()),
                "{route:?} to {extension:?}"
            );
        }
    }

    /// The arcs from `router` to the origin; `None` if it has no route.
    pub fn get_path(&self, router: RouterId, destination: DestinationId) -> Option<Vec<ArcId>> {
        let get_next_arc = |&arc: &ArcId| self.get_route(self.network.get_sender(arc), destination)?.arc;
        Some(std::iter::successors(self.get_route(router, destination)?.arc, get_next_arc).collect())
    }

    /// Sums over all destinations. The digest is computed from the names, not from the network's cached hashes.
    pub fn compute_totals(&self) -> Totals {
        let network = &self.network;
        let mut totals = Totals::default();
        for (prefix, routes) in network.prefixes().iter().zip(&self.routes) {
            let prefix_hash = hash_text(&prefix.to_string()) | 1;
            for (router, route) in (0..).map(RouterId).zip(routes).filter(|&(router, _)| network.is_router_live(router))
            {
                let Some(route) = route else {
                    totals.prohibited_count += 1;
                    continue;
                };
                let next_hop = route.arc.map_or(router, |arc| network.get_sender(arc));
                let hop_hash = hash_text(&[router, next_hop].map(|id| network.get_router_name(id)).join(" "));
                totals.routed_count += 1;
                totals.digest = totals.digest.wrapping_add(prefix_hash.wrapping_mul(hop_hash));
            }
        }
        totals
    }
}

fn solve_destination(
    program: &Program,
    network: &Network,
    bindings: &Bindings,
    destination: DestinationId,
    is_arc_usable: &impl Fn(ArcId) -> bool,
) -> Vec<Option<OracleRoute>> {
    let prefix = network.get_prefix(destination);
    // Ordered by rank, then by the tie-break: an origination, the lowest sender, the earliest row.
    let create_entry = |router: RouterId, route: OracleRoute| {
        let pairs = program.components.iter().zip(&route.weight.0);
        let rank: Vec<_> = pairs.map(|(component, value)| component.rank_value(value)).collect();
        Reverse((rank, route.arc.map(|arc| network.get_sender(arc)), route, router))
    };
    let mut candidates = BinaryHeap::new();
    for &origination in network.get_originations(destination) {
        if network.is_router_live(origination.router)
            && let Ok(weight) = program.originate(&OriginContext { program, bindings, origination, prefix })
        {
            candidates.push(create_entry(origination.router, OracleRoute { arc: None, weight }));
        }
    }
    let mut routes = vec![None; network.router_count()];
    while let Some(Reverse((_, _, route, router))) = candidates.pop() {
        if routes[router.index()].is_some() {
            continue;
        }
        for arc in network.get_incoming_arcs(router).iter().map(|arc| arc.reverse()) {
            let receiver = network.get_receiver(arc);
            if routes[receiver.index()].is_none()
                && network.is_arc_up(arc)
                && is_arc_usable(arc)
                && let Ok(weight) =
                    program.extend(&route.weight, &ArcContext { program, network, bindings, arc, prefix })
            {
                candidates.push(create_entry(receiver, OracleRoute { arc: Some(arc), weight }));
            }
        }
        routes[router.index()] = Some(route);
    }
    routes
}

//! The stable state of a strictly monotonic policy, by Dijkstra's algorithm on the reference evaluator.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use metaroute_engine::{FibEntry, Selection, Totals};
use metaroute_network::{
    ArcContext, ArcId, Bindings, DestinationId, HeardRoutes, Network, OriginContext, ReceiveContext, RouterId,
    hash_text,
};
use metaroute_policy::{AttributeId, Dependency, Program, Weight};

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
    /// `network` without the physical links that are unusable.
    subgraph: Network,
    /// With the stable values of the `aggregate` and `advertise` rules.
    bindings: Bindings,
    /// Indexed by destination, then by router.
    routes: Vec<Vec<Option<OracleRoute>>>,
    /// By arc.
    is_usable: Vec<bool>,
}

impl Oracle {
    /// Panics if `network` does not fit the declarations of `program`.
    pub fn solve(program: &Program, network: &Network) -> Self {
        Self::solve_subgraph(program, network, |_| true)
    }

    /// As [`Self::solve`], using only the arcs that are up and satisfy `is_arc_usable`.
    pub fn solve_subgraph(program: &Program, network: &Network, is_arc_usable: impl Fn(ArcId) -> bool) -> Self {
        let is_usable: Vec<_> = network.list_arcs().map(|arc| network.is_arc_up(arc) && is_arc_usable(arc)).collect();
        // The IGP and the eliminations of an overlay depend on the physical links that remain.
        let unusable_links =
            network.list_physical_links().filter(|link| link.arcs().iter().all(|arc| !is_usable[arc.index()]));
        let subgraph = &network.with_failures(&Vec::from_iter(unusable_links), &[]);
        let bindings = subgraph.bind(program).unwrap_or_else(|error| panic!("{error}"));
        let mut oracle =
            Self { network: network.clone(), subgraph: subgraph.clone(), bindings, routes: Vec::new(), is_usable };
        for _ in 0..=program.list_dependencies().count() {
            let solve =
                |destination| solve_destination(program, subgraph, &oracle.bindings, destination, &is_arc_usable);
            oracle.routes = network.list_destinations().map(solve).collect();
            let suppressions = oracle.list_suppressions(program);
            if suppressions == oracle.suppressions() {
                return oracle;
            }
            oracle.bindings = oracle.bindings.with_suppressions(suppressions);
        }
        panic!("each round must settle at least one more rule")
    }

    pub fn network(&self) -> &Network {
        &self.network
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

    /// For each destination, the arcs that tie with the selected arc of their receiver, by receiver and in tie-break order.
    /// Without `multipath`, those are parallel to it.
    pub fn list_ties(&self, program: &Program) -> Vec<Vec<ArcId>> {
        let (network, bindings) = (&self.subgraph, &self.bindings);
        let arcs = network.list_routers().flat_map(|router| network.get_incoming_arcs(router)).copied();
        let is_tie = |arc: ArcId, destination| {
            let [route, offered] =
                [arc, arc.reverse()].map(|arc| self.get_route(network.get_receiver(arc), destination));
            let selected = route?.arc.filter(|&selected| selected != arc && self.is_usable[arc.index()])?;
            (program.multipath.is_some() || network.get_sender(selected) == network.get_sender(arc)).then_some(())?;
            let context = ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) };
            program.is_forwarding_tie(&program.extend(&offered?.weight, &context).ok()?, &route?.weight).then_some(arc)
        };
        network.list_destinations().map(|id| arcs.clone().filter_map(|arc| is_tie(arc, id)).collect()).collect()
    }

    /// Whether a `discard` or `aggregate` rule ends the packets of the route.
    pub fn is_discarding(&self, program: &Program, router: RouterId, destination: DestinationId) -> bool {
        let prefix = self.network.get_prefix(destination);
        let context = OriginContext::for_router(program, &self.bindings, router, prefix);
        let route = self.get_route(router, destination);
        route
            .is_some_and(|route| program.find_discard((prefix, &route.weight, route.arc.is_none()), &context).is_some())
    }

    /// Where the `aggregate` and `advertise` rules suppress their prefixes.
    pub fn suppressions(&self) -> &[(AttributeId, RouterId)] {
        self.bindings.suppressions()
    }

    /// Evaluates each `aggregate` and `advertise` rule at each live router, on all of its routes.
    fn list_suppressions(&self, program: &Program) -> Vec<(AttributeId, RouterId)> {
        let network = &self.network;
        let is_suppressed = |&((_, rule), router): &((AttributeId, &Dependency), RouterId)| {
            let passes_test = |test, prefix, weight| {
                program
                    .run_route_test(test, weight, &OriginContext::for_router(program, &self.bindings, router, prefix))
                    .is_some()
            };
            let has_route = network.list_destinations().any(|destination| {
                let (prefix, route) = (network.get_prefix(destination), self.get_route(router, destination));
                rule.kind.watches_prefix(&prefix)
                    && route.is_some_and(|route| passes_test(rule.route_test(), prefix, &route.weight))
            });
            let is_origin = |prefix| {
                network
                    .find_destination(prefix)
                    .is_some_and(|id| network.get_originations(id).iter().any(|own| own.router == router))
            };
            network.is_router_live(router)
                && (!rule.kind.is_aggregate() || rule.kind.controlled_prefixes().iter().all(is_origin))
                && passes_test(rule.router_test(), Default::default(), const { &Weight(Vec::new()) })
                && has_route != rule.kind.needs_route()
        };
        let pairs = itertools::iproduct!(program.list_dependencies(), network.list_routers());
        pairs.filter(is_suppressed).map(|((id, _), router)| (id, router)).collect()
    }

    /// Returns, for each router, its entry for each destination.
    pub fn list_fib_entries(&self, program: &Program) -> Vec<Vec<FibEntry>> {
        let network = &self.network;
        let ties = program.multipath.map(|multipath| (self.list_ties(program), multipath.max_link_count - 1));
        let create_entry = |router, destination: DestinationId| {
            let tied_arcs = ties.iter().flat_map(|(ties, _)| &ties[destination.index()]).copied();
            let mut branches = Vec::from_iter(tied_arcs.filter(|&arc| network.get_receiver(arc) == router));
            let (selection, mut igp_arc) = (self.get_selection(router, destination), None);
            if let (Selection::Learned(arc), Some(bound)) = (selection, self.bindings.find_session_overlay())
                && network.is_session(arc)
            {
                let get_exit = |arc| {
                    let weight =
                        &self.get_route(network.get_sender(arc), destination).expect("it offers a route").weight;
                    RouterId(program.components[bound.overlay.exit].measure_value(&weight.0[bound.overlay.exit]) as u32)
                };
                let extend = |weight: &Weight, context: &ReceiveContext| program.extend(weight, context);
                let exits: Vec<_> =
                    match HeardRoutes::new(&self.subgraph, (program, &self.bindings), destination, extend) {
                        Some(mut heard) => heard.list_best(router).map(|(_, exit, _)| exit).collect(),
                        None => [arc].into_iter().chain(branches).map(get_exit).collect(),
                    };
                let (selected, others) = bound.igp.find_next_arcs(router, (exits[0], &exits[1..]), true);
                (igp_arc, branches) = (Some(selected), others.collect());
            }
            let is_discard = self.is_discarding(program, router, destination);
            branches.truncate(ties.as_ref().filter(|_| !is_discard).map_or(0, |&(_, max_count)| max_count));
            FibEntry { selection, igp_arc, branches: branches.into(), is_discard }
        };
        let list_entries = |router| network.list_destinations().map(|id| create_entry(router, id)).collect();
        network.list_routers().map(list_entries).collect()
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
        self.sum_totals(&Vec::from_iter(self.network.list_destinations()))
    }

    /// As [`Self::compute_totals`], for `destinations` alone.
    pub fn sum_totals(&self, destinations: &[DestinationId]) -> Totals {
        let network = &self.network;
        let mut totals = Totals::default();
        for (prefix, routes) in destinations.iter().map(|&id| (network.get_prefix(id), &self.routes[id.index()])) {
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

//! The ties between neighbors that a change makes or breaks on the paths of the largest demands, if it has no `multipath`.
//!
//! Real routers divide traffic over such ties by default, and no selection has to change. Tables do not hold these ties, and
//! finding them for all demands would cost about as much as a convergence.

use super::side::Side;
use crate::diff::{NEW, OLD, SimulationPair};
use crate::path::get_arc;
use crate::routes::trace_packet;
use crate::{format_count, format_rate};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::Simulation;
use metaroute_network::{DestinationId, Rate, RouterId, to_mbps};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// One tie on the path of one demand. The least is the example.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TieChange {
    rate: Reverse<Rate>,
    prefix: IpNet,
    router: String,
    next_hops: Vec<String>,
}

/// The first tie on the path of each demand that only the base has, then the first that only the change has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TieChanges([Vec<TieChange>; 2]);

/// A router's learned route, which carries some packets.
type Route = (DestinationId, RouterId);

/// The routes of one side that forward the packets of one prefix.
struct Matches<'a> {
    side: &'a Side,
    /// Longest first.
    destinations: Vec<DestinationId>,
}

impl Matches<'_> {
    fn find_simulation(&self, destination: DestinationId) -> Option<&Simulation> {
        self.side.classes.simulations.iter().find(|simulation| simulation.get_class(destination).is_some())
    }

    /// Returns the learned routes that carry the packets from `router`, in the order of their path.
    fn list_routes(&self, router: RouterId) -> Vec<Route> {
        let get_entry = |router, id| self.find_simulation(id).expect("it was filtered").get_fib_entry(router, id);
        let hops = trace_packet(self.side.classes.network(), router, &self.destinations, get_entry);
        hops.into_iter().dropping_back(1).filter_map(|(router, found)| Some((found?, router))).collect()
    }
}

/// Returns, for each of `routes`, the names of the neighbors that offer a route of the best rank.
fn list_best_neighbors<'a>(side: &'a Side, routes: &[Route]) -> foldhash::HashMap<Route, Vec<&'a str>> {
    let (network, mut neighbors) = (side.classes.network(), foldhash::HashMap::default());
    for simulation in &side.classes.simulations {
        let routes =
            routes.iter().copied().filter(|&(id, _)| simulation.get_class(id).is_some()).unique().collect_vec();
        for (&route @ (destination, router), ties) in routes.iter().zip(simulation.list_equal_offers(&routes)) {
            let arcs = get_arc(simulation.get_selection(router, destination)).into_iter().chain(ties);
            neighbors.insert(
                route,
                arcs.map(|arc| network.get_router_name(network.get_sender(arc))).sorted().dedup().collect(),
            );
        }
    }
    neighbors
}

impl TieChanges {
    pub(super) fn new(pair: &SimulationPair, sides: [&Side; 2]) -> Self {
        let models = pair.simulations.map(|simulation| simulation.model());
        let index =
            sides[NEW].index.demands.as_ref().filter(|_| {
                models.iter().all(|model| model.multipath().is_none() && model.bindings().overlay().is_none())
            });
        let demands = index.iter().flat_map(|index| index.load_largest_demands());
        let demands = demands.map(|&(index, demand)| (DestinationId::from_index(index), demand));
        let mut demands = demands.filter(|&(id, _)| pair.simulations[NEW].get_class(id).is_some()).collect_vec();
        if demands.is_empty() || std::sync::Arc::ptr_eq(models[OLD], models[NEW]) {
            return Self::default();
        }
        let tree = &sides[NEW].index.checks.tree;
        let matches = demands.iter().flat_map(|&(id, _)| tree.list_matches(id)).sorted_unstable().dedup().collect_vec();
        let affected = models[OLD].list_affected_destinations(models[NEW], &matches);
        demands.retain(|&(id, _)| tree.list_matches(id).any(|id| affected.binary_search(&id).is_ok()));

        // For each demand and side: each route on its path, with the route of that router on the other side.
        let trace_demand = |&(destination, demand): &(DestinationId, metaroute_network::Demand)| {
            let prefix = pair.networks[NEW].get_prefix(destination);
            let matches = sides.map(|side| {
                let mut matches = Matches { side, destinations: Vec::new() };
                let covering = metaroute_selector::find_covering_destinations(side.classes.network(), prefix);
                matches.destinations = covering.filter(|&id| matches.find_simulation(id).is_some()).collect();
                matches
            });
            let senders = [pair.match_router(NEW, demand.router), Some(demand.router)];
            [OLD, NEW].map(|side| {
                let find_other =
                    |router| matches[1 - side].list_routes(pair.match_router(side, router)?).first().copied();
                let routes = senders[side].into_iter().flat_map(|sender| matches[side].list_routes(sender));
                routes.map(|route| (route, find_other(route.1))).collect_vec()
            })
        };
        let paths = demands.iter().map(trace_demand).collect_vec();
        let list_neighbors = |side: usize| {
            let own = paths.iter().flat_map(|paths| &paths[side]).map(|&(route, _)| route);
            let others = paths.iter().flat_map(|paths| &paths[1 - side]).filter_map(|&(_, route)| route);
            list_best_neighbors(sides[side], &own.chain(others).collect_vec())
        };
        let neighbors: [_; 2] = rayon::join(|| list_neighbors(OLD), || list_neighbors(NEW)).into();
        Self([OLD, NEW].map(|side| {
            let find_change = |(&(destination, demand), paths): (&(_, metaroute_network::Demand), &[Vec<_>; 2])| {
                // A router that gains or loses its route has no tie to compare.
                let (route, _): (Route, _) =
                    paths[side].iter().copied().find(|&(route, other): &(Route, Option<Route>)| {
                        let (own, others) = (&neighbors[side][&route], other.map(|other| &neighbors[1 - side][&other]));
                        own.len() > 1 && others.is_some_and(|others| own.iter().any(|name| !others.contains(name)))
                    })?;
                Some(TieChange {
                    rate: Reverse(demand.rate),
                    prefix: pair.networks[NEW].get_prefix(destination),
                    router: pair.networks[side].get_router_name(route.1).to_owned(),
                    next_hops: neighbors[side][&route].iter().map(|&name| name.to_owned()).collect(),
                })
            };
            demands.iter().zip(&paths).filter_map(find_change).collect()
        }))
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| own.extend(other));
    }

    pub(super) fn format_warnings(&self) -> impl Iterator<Item = String> {
        [(NEW, "makes"), (OLD, "breaks")].into_iter().filter_map(|(side, verb)| {
            let (changes, TieChange { prefix, router, next_hops, .. }) = (&self.0[side], self.0[side].iter().min()?);
            Some(format!(
                "the change {verb} a tie on the path of {} ({}), such as at {router} to {prefix} between {}; \
                 routers that use equal-cost paths divide that traffic, which only `multipath` models",
                format_count(changes.len() as u64, "large demand"),
                format_rate(to_mbps(changes.iter().map(|change| change.rate.0).sum())),
                next_hops[..2].join(" and "),
            ))
        })
    }
}

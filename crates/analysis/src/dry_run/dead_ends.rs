//! The packets that loop or meet a router without a route, which only an overlay with sessions can have.

use crate::path::{Path, list_names};
use crate::route_counter::{RouteCounter, format_pairs};
use ipnet::IpNet;
use metaroute_engine::{ClassId, Simulation};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// The (prefix, router) pairs that are dead ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeadEndCounts {
    looping: RouteCounter,
    dropping: RouteCounter,
    /// The lowest prefix of `dropping` that another destination covers.
    covered_prefix: Option<IpNet>,
}

impl DeadEndCounts {
    pub(super) fn new(simulation: &Simulation) -> Self {
        let (network, classes) = (simulation.model().network(), simulation.classes());
        let class_count = simulation.model().bindings().find_session_overlay().map_or(0, |_| classes.len());
        let count_class = |class| {
            metaroute_policy::poll_cancellation();
            let (table, destinations, mut counts) =
                (simulation.get_table(class), classes.get_destinations(class), Self::default());
            for end in table.dead_ends() {
                let prefix =
                    destinations.iter().map(|&id| network.get_prefix(id)).min().expect("a class has a destination");
                let list_paths = || {
                    let path = Path { router: end.router, arcs: table.follow_dead_end(end.router).collect() };
                    [Vec::new(), list_names(Some(&path), network)]
                };
                let counter = if end.is_loop { &mut counts.looping } else { &mut counts.dropping };
                counter.add_routes(destinations.len(), None, (prefix, network.get_router_name(end.router)), list_paths);
            }
            if counts.dropping.count > 0 {
                let is_covered = |prefix: &IpNet| {
                    let mut matches = network.find_matching_destinations(prefix.addr());
                    matches.any(|id| network.get_prefix(id).prefix_len() < prefix.prefix_len())
                };
                counts.covered_prefix = destinations.iter().map(|&id| network.get_prefix(id)).filter(is_covered).min();
            }
            counts
        };
        (0..class_count).into_par_iter().map(ClassId::from_index).map(count_class).reduce(Self::default, Self::merge)
    }

    pub(super) fn merge(mut self, other: Self) -> Self {
        self.looping.merge(other.looping);
        self.dropping.merge(other.dropping);
        self.covered_prefix = self.covered_prefix.into_iter().chain(other.covered_prefix).min();
        self
    }

    /// Returns why some packets may go further than the analyses follow them, or `None` if none can.
    pub(super) fn describe_unfollowed_packets(&self) -> Option<String> {
        self.covered_prefix.map(|prefix| {
            format!(
                "packets to {prefix} reach a router without that route, and are not followed along a covering route"
            )
        })
    }

    pub(super) fn list_warnings(self, phase: usize) -> impl Iterator<Item = String> {
        let counters =
            [(self.looping, "are on a forwarding loop"), (self.dropping, "forward to a router without the route")];
        counters.into_iter().filter_map(move |(counter, effect)| {
            let (pairs, example) = (format_pairs(counter.count), counter.finish().example?);
            Some(format!(
                "in phase {phase}, {pairs} {effect}, such as {} along {}",
                example.prefix,
                example.path.join(" ")
            ))
        })
    }
}

//! The packets that loop or meet a router without a match, which only an overlay with sessions can have.

use crate::forwarding::{Forwarding, PacketClasses, TableView};
use crate::path::{Path, list_names};
use crate::route_counter::{RouteCounter, format_pairs};
use itertools::Itertools;
use metaroute_engine::{ClassId, Progress, Simulation};
use metaroute_network::DestinationId;
use metaroute_selector::PrefixTree;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// The (prefix, router) pairs that are on a loop, and those that forward to a router without a match. It has only the prefixes
/// whose own routes cause either.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeadEndCounts {
    looping: RouteCounter,
    dropping: RouteCounter,
}

impl DeadEndCounts {
    pub(super) fn new(simulation: &Simulation, progress: &Progress) -> Self {
        let (model, classes) = (&**simulation.model(), simulation.classes());
        let class_count = model.bindings().find_session_overlay().map_or(0, |_| classes.len());
        let has_dead_ends = |&class: &ClassId| {
            metaroute_policy::poll_cancellation();
            let forwarding = Forwarding::from_tables(model, [TableView::from_table(simulation.get_table(class))]);
            !forwarding.compute_dead_ends(std::iter::empty()).is_empty()
        };
        let class_ids = (0..class_count).into_par_iter().map(ClassId::from_index).filter(has_dead_ends);
        let destinations: Vec<_> = class_ids.flat_map_iter(|class| classes.get_destinations(class)).copied().collect();
        if destinations.is_empty() {
            return Self::default();
        }
        let tree = PrefixTree::new(model.network().prefixes());
        let simulations =
            PacketClasses::add_covering_simulation(simulation, &tree, destinations.iter().copied(), None, progress);
        let find_table = |id| simulations.iter().find_map(|simulation| simulation.find_table(id));
        let list_tables = |id| tree.list_matches(id).filter_map(find_table);
        let groups =
            destinations.into_iter().into_group_map_by(|&id| list_tables(id).map(std::sync::Arc::as_ptr).collect_vec());
        let count_group = |destinations: Vec<DestinationId>| {
            metaroute_policy::poll_cancellation();
            let views = list_tables(destinations[0]).map(|table| TableView::from_table(table));
            Self::from_forwarding(&Forwarding::from_tables(model, views), &destinations)
        };
        groups.into_values().collect_vec().into_par_iter().map(count_group).reduce(Self::default, Self::merge)
    }

    /// `open` has no dead ends yet, and forwards the packets of all `destinations`.
    fn from_forwarding(open: &Forwarding, destinations: &[DestinationId]) -> Self {
        let (network, dead_ends, mut counts) =
            (open.network, &open.compute_dead_ends(std::iter::empty()), Self::default());
        let forwarding = open.with_dead_ends(dead_ends);
        let prefix = destinations.iter().map(|&id| network.get_prefix(id)).min().expect("a group has a destination");
        let add_path = |counter: &mut RouteCounter, router, list_arcs: &dyn Fn() -> _| {
            let list_paths = || [Vec::new(), list_names(Some(&Path { router, arcs: list_arcs() }), network)];
            counter.add_routes(destinations.len(), None, (prefix, network.get_router_name(router)), list_paths);
        };
        for end in dead_ends.iter().filter(|end| end.loop_arc.is_some()) {
            add_path(&mut counts.looping, end.router, &|| forwarding.follow_loop(end.router));
        }
        let arcs =
            dead_ends.iter().filter(|end| end.loop_arc.is_none()).flat_map(|end| open.list_senders_to(end.router));
        for arc in arcs.unique_by(|&arc| network.get_receiver(arc)) {
            add_path(&mut counts.dropping, network.get_receiver(arc), &|| vec![arc]);
        }
        counts
    }

    pub(super) fn merge(mut self, other: Self) -> Self {
        self.looping.merge(other.looping);
        self.dropping.merge(other.dropping);
        self
    }

    pub(super) fn list_warnings(self, phase: usize) -> impl Iterator<Item = String> {
        let counters =
            [(self.looping, "are on a forwarding loop"), (self.dropping, "forward to a router without a route")];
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

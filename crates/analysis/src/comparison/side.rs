//! One side of a comparison: a simulation with its packet classes, its checks and their cached results.

use super::heads::list_heads;
use super::route_limits::count_routes;
use crate::Assertions;
use crate::assertions::{CheckDifference, Checks, Margins, Violation};
use crate::diff::{NEW, OLD, PrefixPair, SimulationPair, match_destination};
use crate::forwarding::{PacketClassId, PacketClasses, PathForest, Zones};
use crate::groups::Groups;
use crate::index::NetworkIndex;
use crate::traffic::Loads;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_engine::{ClassId, Progress, Simulation, Table};
use metaroute_network::{DestinationId, RouterId};
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;
use std::sync::{Arc, OnceLock};

/// The violations of one check in one packet class.
#[derive(Clone)]
pub(super) struct ViolationSummary {
    pub(super) check_index: usize,
    pub(super) count: usize,
    pub(super) worst: Violation,
}

/// The results of the checks of one packet class.
#[derive(Clone, Default)]
pub(super) struct ClassSummary {
    /// Sorted by check.
    pub(super) violations: Vec<ViolationSummary>,
    pub(super) margins: Margins,
}

impl ClassSummary {
    /// Returns whether links that no path uses matter to the summary.
    pub(super) fn reads_topology(&self, checks: &Checks) -> bool {
        self.violations.iter().any(|violations| checks.items[violations.check_index].reads_topology())
    }
}

pub(super) struct Side {
    pub(super) index: Arc<NetworkIndex>,
    pub(super) classes: PacketClasses,
    pub(super) all_routers: Vec<RouterId>,
    /// By packet class, computed on first use.
    summaries: Vec<OnceLock<ClassSummary>>,
    pub(super) traffic: OnceLock<Loads>,
    /// By router.
    route_counts: OnceLock<Vec<u32>>,
}

impl Side {
    /// Converges what `simulation` lacks for forwarding its own packets and those of `extra_destinations`.
    pub(super) fn new(
        simulation: &Simulation,
        assertions: &Assertions,
        base: Option<&Self>,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        let base_model = base.map(|base| &**base.classes.simulations[0].model());
        Self::from_index(
            simulation,
            NetworkIndex::load(assertions, simulation.model(), base_model),
            base,
            extra_destinations,
            progress,
        )
    }

    /// Returns the side of `simulation`, which has another policy on the same network and destinations.
    pub(super) fn apply_policy(&self, simulation: &Simulation, progress: &Progress) -> Self {
        match self.classes.apply_policy(simulation, create_parent_test(simulation), progress) {
            Some(classes) => Self::from_classes(self.index.clone(), classes),
            None => Self::from_index(simulation, self.index.clone(), Some(self), &[], progress),
        }
    }

    /// Returns the result of [`Self::new`] with no base, and with the summaries of this side that still hold. The
    /// policy, the events and the destinations may differ, and `assertions` may not.
    pub(super) fn derive(
        &self,
        simulation: &Simulation,
        assertions: &Assertions,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        let index = NetworkIndex::load(assertions, simulation.model(), None);
        let side = Self::from_index(simulation, index, Some(self), extra_destinations, progress);
        if side.classes.network().has_same_topology(self.classes.network()) {
            let unchanged = side.find_unchanged_classes(self);
            side.inherit_summaries(self, unchanged.as_deref());
            unchanged.inspect(|unchanged| side.inherit_traffic(self, unchanged));
        }
        side
    }

    fn from_index(
        simulation: &Simulation,
        index: Arc<NetworkIndex>,
        base: Option<&Self>,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        let needs_parent = create_parent_test(simulation);
        let classes = (0..)
            .map(ClassId)
            .zip(simulation.classes().iter())
            .filter(|&(class, _)| needs_parent(simulation.get_table(class)));
        let parents = classes.flat_map(|(_, members)| members).filter_map(|&id| index.checks.tree.parents[id.index()]);
        let (destinations, previous) =
            (parents.chain(extra_destinations.iter().copied()), base.and_then(|base| base.classes.simulations.get(1)));
        let simulations =
            PacketClasses::add_covering_simulation(simulation, &index.checks.tree, destinations, previous, progress);
        let classes = PacketClasses::new(simulations, &index.checks.tree, &index.checks.owners, needs_parent);
        Self::from_classes(index, classes)
    }

    fn from_classes(index: Arc<NetworkIndex>, classes: PacketClasses) -> Self {
        let all_routers = classes.network().list_routers().collect();
        let summaries = std::iter::repeat_with(OnceLock::new).take(classes.len()).collect();
        Self { index, classes, all_routers, summaries, traffic: OnceLock::new(), route_counts: OnceLock::new() }
    }

    /// Returns each router with its number of routes in the slice.
    pub(super) fn list_route_counts(&self) -> impl Iterator<Item = (RouterId, i64)> {
        let counts = self.route_counts.get_or_init(|| count_routes(&self.classes.simulations[0]));
        (0..).map(RouterId).zip(counts.iter().map(|&count| i64::from(count)))
    }

    pub(super) fn is_checked(&self, check_index: usize, destination: DestinationId) -> bool {
        self.index.checks.applies_to(check_index, destination)
    }

    fn get_class(&self, destination: DestinationId) -> PacketClassId {
        self.classes.get_class(destination).expect("the simulation holds the destination")
    }

    /// Returns a summary for each check that the packet class of `destination` violates, at least if the check
    /// applies to a destination of that class. `forest` is a buffer.
    pub(super) fn load_summary(&self, destination: DestinationId, forest: &mut PathForest) -> &ClassSummary {
        self.get_summary_cell(destination)
            .get_or_init(|| self.summarize_routers(destination, &self.all_routers, forest))
    }

    pub(super) fn get_summary_cell(&self, destination: DestinationId) -> &OnceLock<ClassSummary> {
        &self.summaries[self.get_class(destination) as usize]
    }

    /// Returns the checks of the destinations that have the same routes as `destination`.
    pub(super) fn select_class_checks(&self, destination: DestinationId) -> FixedBitSet {
        let classes = self.classes.simulations[0].classes();
        let members = classes.get_class(destination).map_or(&[][..], |id| classes.get_destinations(id));
        self.index.checks.select_checks(members.iter().copied())
    }

    fn summarize_routers(
        &self,
        destination: DestinationId,
        routers: &[RouterId],
        forest: &mut PathForest,
    ) -> ClassSummary {
        let selected = self.select_class_checks(destination);
        let forwarding = self.classes.get_forwarding(Some(self.get_class(destination)), true);
        forest.load_paths(&forwarding, routers);
        let results = self.index.checks.find_violations(&forwarding, forest, routers, |index| selected.contains(index));
        let summaries = results.violations.into_iter().filter_map(|(check_index, violations)| {
            Some(ViolationSummary { check_index, count: violations.len(), worst: *violations.iter().min()? })
        });
        ClassSummary { violations: summaries.collect(), margins: results.margins }
    }

    /// Returns the destinations, except those that have the same paths in `old` and are known to violate nothing.
    /// This side must be a result of the [`Self::apply_policy`] of `old`.
    pub(super) fn list_relevant_prefixes(&self, old: &Self) -> Vec<PrefixPair> {
        let (network, mut prefixes) = (self.classes.network(), Vec::new());
        let get_classes = |&destination: &DestinationId| [old.get_class(destination), self.get_class(destination)];
        let is_relevant = |[old_class, class]: [PacketClassId; 2]| {
            old.summaries[old_class as usize].get().is_none_or(|summary| !summary.violations.is_empty())
                || !self.classes.has_same_tables(class, &old.classes, old_class)
        };
        let route_classes = self.classes.select_route_classes(&old.classes, is_relevant);
        let members = route_classes.map(|class| self.classes.simulations[0].classes().get_destinations(class));
        for group in members.flat_map(|members| members.chunk_by(|left, right| get_classes(left) == get_classes(right)))
        {
            if is_relevant(get_classes(&group[0])) {
                prefixes.extend(
                    group.iter().map(|&id| PrefixPair { prefix: network.get_prefix(id), destinations: [Some(id); 2] }),
                );
            }
        }
        prefixes
    }

    /// Returns, for each packet class, a class of `old` whose packets have the same paths and outcomes, if one of its destinations
    /// has one. Returns `None` unless the sides differ only in announcements and withdrawals.
    fn find_unchanged_classes(&self, old: &Self) -> Option<Vec<Option<PacketClassId>>> {
        let [old_model, model] = [old, self].map(|side| side.classes.simulations[0].model());
        let is_similar = old_model.compiled_policy() == model.compiled_policy()
            && model.network().shares_links_with(old_model.network())
            && model.network().shares_origin_ids_with(old_model.network());
        let mut old_classes = is_similar.then(|| vec![None; self.classes.len()])?;
        for &destination in self.classes.simulations[0].classes().iter().flatten() {
            let class = self.get_class(destination);
            if old_classes[class as usize].is_none() {
                let is_same = |&old_class: &_| self.classes.has_same_packets(class, &old.classes, old_class);
                old_classes[class as usize] = old.classes.get_class(destination).filter(is_same);
            }
        }
        Some(old_classes)
    }

    /// Copies the summaries of `old`, which has the same topology, that still hold. `unchanged` is from
    /// [`Self::find_unchanged_classes`].
    fn inherit_summaries(&self, old: &Self, unchanged: Option<&[Option<PacketClassId>]>) {
        let (network, pair) =
            (self.classes.network(), SimulationPair::new(&old.classes.simulations[0], &self.classes.simulations[0]));
        let Some(difference) = CheckDifference::new(&pair, [&old.index.checks, &self.index.checks]) else {
            return;
        };
        let has_same_checks =
            !difference.has_other_topology && self.index.checks.tree.has_same_nesting(&old.index.checks.tree);
        let [old_routes, routes] = pair.simulations.map(Simulation::classes);
        let copy_summary = |destination| {
            let old_class = unchanged.filter(|_| has_same_checks)?[self.get_class(destination) as usize]?;
            // A summary has the checks of all destinations with the same routes.
            let (members, old_route_class) =
                (routes.get_destinations(routes.get_class(destination)?), old_routes.get_class(destination)?);
            let is_covered = old.get_class(destination) == old_class
                && members.iter().all(|&member| old_routes.get_class(member) == Some(old_route_class));
            old.summaries[old_class as usize].get().filter(|_| is_covered).cloned()
        };
        let create_buffers = || (PathForest::new(network), Zones::new(network));
        self.group_destinations().par_iter().for_each_init(create_buffers, |buffers, group| {
            poll_cancellation();
            let update_summary = || self.update_summary(old, (&pair, &difference), group[0], buffers);
            if let Some(summary) = copy_summary(group[0]).or_else(update_summary) {
                self.summaries[self.get_class(group[0]) as usize].get_or_init(|| summary);
            }
        });
    }

    /// Returns the summary of `destination` if it follows from that of `old` and from the paths that differ.
    fn update_summary(
        &self,
        old: &Self,
        (pair, difference): (&SimulationPair, &CheckDifference),
        destination: DestinationId,
        (forest, zones): &mut (PathForest, Zones),
    ) -> Option<ClassSummary> {
        let sides = [
            (old, match_destination(self.classes.network(), destination, old.classes.network())?),
            (self, destination),
        ];
        let summary = old.summaries[old.classes.get_class(sides[OLD].1)? as usize].get()?;
        let [old_checks, checks] = sides.map(|(side, destination)| side.select_class_checks(destination));
        if !checks.is_subset(&old_checks)
            || (difference.has_other_topology && summary.reads_topology(&self.index.checks))
        {
            return None;
        }
        let forwardings = sides.map(|(side, id)| side.classes.get_forwarding(Some(side.get_class(id)), true));
        let heads = list_heads(pair, difference, &forwardings, forest)?;
        if heads.is_empty() || !summary.violations.is_empty() {
            return heads.is_empty().then(|| summary.clone());
        }
        forest.load_paths(&forwardings[NEW], &[]);
        zones.load_zones(&forwardings[NEW], forest, &heads, |_| true);
        let mut routers = FixedBitSet::with_capacity(self.all_routers.len());
        zones.visit_members(|router, _| routers.insert(router.index()));
        let mut updated =
            self.summarize_routers(destination, &routers.ones().map(RouterId::from_index).collect_vec(), forest);
        updated.margins.iter_mut().zip(&summary.margins).for_each(|(margin, &old)| *margin = old.min(*margin));
        Some(updated)
    }

    /// Returns the destinations of the slice by packet class.
    pub(super) fn group_destinations(&self) -> Groups<DestinationId> {
        let destinations = self.classes.simulations[0].classes().iter().flatten().copied().collect_vec();
        Groups::new(&destinations, |&destination| self.get_class(destination))
    }
}

/// Returns the test whether a live router has no route in a table of `simulation`, and so forwards by a covering one.
fn create_parent_test(simulation: &Simulation) -> impl Fn(&Table) -> bool + Copy {
    let network = simulation.model().network();
    let live_count = network.list_routers().filter(|&router| network.is_router_live(router)).count() as u64;
    move |table| table.routed_count() < live_count
}

#[cfg(test)]
mod tests;

//! One side of a comparison: a simulation with its packet classes, its checks and their cached results.

use super::latency::list_region_ids;
use crate::assertions::{AssertionOutputs, Checks, Violation};
use crate::diff::PrefixPair;
use crate::forwarding::{PacketClassId, PacketClasses, PathForest};
use crate::gate::{Exemptions, PairSet};
use crate::groups::Groups;
use crate::path::list_names;
use crate::traffic::{DemandIndex, Flows, Loads, ParallelLinks};
use crate::{Assertions, FindingKind};
use itertools::Itertools;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::{ArcId, DestinationId, Network, Rate, RouterId};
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

/// What depends on the network and the assertions, and not on the policy.
pub(super) struct BoundState {
    pub(super) checks: Checks,
    pub(super) region_ids: Vec<RouterId>,
    pub(super) demand_index: Option<DemandIndex>,
    capacities: OnceLock<Vec<Option<Rate>>>,
}

impl BoundState {
    fn new(assertions: &Assertions, network: &Network, base: Option<&Network>) -> Self {
        let checks = Checks::new(assertions, network, base);
        let demand_index = DemandIndex::new(network, network, &checks.tree);
        Self { checks, region_ids: list_region_ids(network), demand_index, capacities: OnceLock::new() }
    }
}

pub(super) struct Side {
    pub(super) state: Arc<BoundState>,
    pub(super) classes: PacketClasses,
    pub(super) all_routers: Vec<RouterId>,
    /// By packet class, computed on first use.
    summaries: Vec<OnceLock<Vec<ViolationSummary>>>,
    pub(super) parallel_links: OnceLock<ParallelLinks>,
    pub(super) traffic: OnceLock<(Flows, Loads)>,
}

impl Side {
    /// Converges what `simulation` lacks for forwarding its own packets and those of `extra_destinations`.
    pub(super) fn new(
        simulation: &Simulation,
        assertions: &Assertions,
        base_network: Option<&Network>,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        let state = Arc::new(BoundState::new(assertions, simulation.model().network(), base_network));
        let missing = PacketClasses::list_missing_destinations(simulation, &state.checks.tree, extra_destinations);
        let covering = Simulation::converge(simulation.model().clone(), &missing, progress);
        Self::from_simulations([simulation.clone(), covering], state)
    }

    /// Returns the side of `simulation`, which has another policy on the same network and destinations.
    pub(super) fn apply_policy(&self, simulation: &Simulation, progress: &Progress) -> Self {
        let covering = &self.classes.simulations[1];
        let destinations = covering.classes().iter().flatten().copied().sorted_unstable().collect_vec();
        let covering = covering.apply_model(simulation.model().clone(), &destinations, progress);
        Self::from_simulations([simulation.clone(), covering], self.state.clone())
    }

    fn from_simulations(simulations: [Simulation; 2], state: Arc<BoundState>) -> Self {
        let network = simulations[0].model().network();
        let all_routers = (0..network.router_count() as RouterId).collect_vec();
        let live_count = all_routers.iter().filter(|&&router| network.is_router_live(router)).count() as u64;
        let classes = PacketClasses::new(simulations, &state.checks.tree, &state.checks.owners, |table| {
            table.routed_count() < live_count
        });
        let summaries = std::iter::repeat_with(OnceLock::new).take(classes.len()).collect();
        Self { state, classes, all_routers, summaries, parallel_links: OnceLock::new(), traffic: OnceLock::new() }
    }

    /// Returns the capacity of each arc.
    pub(super) fn load_capacities(&self) -> &[Option<Rate>] {
        let network = self.classes.network();
        self.state
            .capacities
            .get_or_init(|| (0..network.arc_count() as ArcId).map(|arc| network.get_capacity(arc)).collect())
    }

    pub(super) fn is_checked(&self, check_index: usize, destination: DestinationId) -> bool {
        self.state.checks.applies_to(check_index, self.classes.network(), destination)
    }

    fn get_class(&self, destination: DestinationId) -> PacketClassId {
        self.classes.get_class(destination).expect("the simulation holds the destination")
    }

    /// Returns a summary for each check that the packet class of `destination` violates, at least if the check
    /// applies to a destination of that class. `forest` is a buffer.
    pub(super) fn load_summaries(&self, destination: DestinationId, forest: &mut PathForest) -> &[ViolationSummary] {
        self.summaries[self.get_class(destination) as usize]
            .get_or_init(|| self.summarize_routers(destination, &self.all_routers, forest))
    }

    /// Returns the destinations that have the same routes as `destination`.
    fn get_route_class(&self, destination: DestinationId) -> &[DestinationId] {
        let classes = self.classes.simulations[0].classes();
        classes.get_class(destination).map_or(&[], |id| classes.get_destinations(id))
    }

    fn summarize_routers(
        &self,
        destination: DestinationId,
        routers: &[RouterId],
        forest: &mut PathForest,
    ) -> Vec<ViolationSummary> {
        let is_selected =
            |index| self.get_route_class(destination).iter().any(|&member| self.is_checked(index, member));
        let forwarding = self.classes.get_forwarding(Some(self.get_class(destination)), true);
        forest.load_paths(&forwarding, routers);
        let results = self.state.checks.find_violations(&forwarding, forest, routers, is_selected);
        let summaries = results.into_iter().filter_map(|(check_index, violations)| {
            Some(ViolationSummary { check_index, count: violations.len(), worst: *violations.iter().min()? })
        });
        summaries.collect()
    }

    /// Returns the destinations, except those that have the same tables in `old` and are known to violate nothing.
    /// This side must be a result of the [`Self::apply_policy`] of `old`.
    pub(super) fn list_relevant_prefixes(&self, old: &Self) -> Vec<PrefixPair> {
        let (network, mut prefixes) = (self.classes.network(), Vec::new());
        let get_classes = |&destination: &DestinationId| (old.get_class(destination), self.get_class(destination));
        let route_classes = self.classes.simulations[0].classes().iter();
        for group in
            route_classes.flat_map(|members| members.chunk_by(|left, right| get_classes(left) == get_classes(right)))
        {
            let (old_class, class) = get_classes(&group[0]);
            let has_no_violation = old.summaries[old_class as usize].get().is_some_and(Vec::is_empty);
            if !(has_no_violation && self.classes.has_same_tables(class, &old.classes, old_class)) {
                prefixes.extend(
                    group.iter().map(|&id| PrefixPair { prefix: network.get_prefix(id), destinations: [Some(id); 2] }),
                );
            }
        }
        prefixes
    }

    /// Copies the summaries of `old` that still hold. This side must be a result of its [`Self::apply_policy`].
    pub(super) fn inherit_summaries(&self, old: &Self) {
        let create_forest = || PathForest::new(self.classes.network());
        self.group_destinations().par_iter().for_each_init(create_forest, |forest, group| {
            if let Some(summaries) = self.find_valid_summaries(old, group[0], forest) {
                self.summaries[self.get_class(group[0]) as usize].get_or_init(|| summaries.to_vec());
            }
        });
    }

    fn find_valid_summaries<'a>(
        &self,
        old: &'a Self,
        destination: DestinationId,
        forest: &mut PathForest,
    ) -> Option<&'a [ViolationSummary]> {
        let summaries = old.summaries[old.get_class(destination) as usize].get()?;
        let [old_forwarding, forwarding] =
            [old, self].map(|side| side.classes.get_forwarding(Some(side.get_class(destination)), true));
        let routers = forwarding.list_affected_routers(&old_forwarding, self.get_affected_limit())?;
        let is_valid = self.get_route_class(destination) == old.get_route_class(destination)
            && (routers.is_empty()
                || (summaries.is_empty() && self.summarize_routers(destination, &routers, forest).is_empty()));
        is_valid.then_some(summaries)
    }

    /// Returns the number of affected routers beyond which visiting all routers is cheaper than searching for them.
    pub(super) fn get_affected_limit(&self) -> usize {
        (self.all_routers.len() / 8).max(4)
    }

    /// Returns the destinations of the slice by packet class.
    pub(super) fn group_destinations(&self) -> Groups<DestinationId> {
        let destinations = self.classes.simulations[0].classes().iter().flatten().copied().collect_vec();
        Groups::new(&destinations, |&destination| self.get_class(destination))
    }

    /// Counts every violation as new, for a simulation that has no base.
    pub(super) fn count_violations(&self, exemptions: &Exemptions) -> AssertionOutputs {
        let network = self.classes.network();
        let groups = self.group_destinations();
        let create_state = || (AssertionOutputs::default(), PathForest::new(network));
        let states = groups.par_iter().fold(create_state, |(mut outputs, mut forest), group| {
            poll_cancellation();
            self.check_group(group, exemptions, &mut forest, &mut outputs);
            (outputs, forest)
        });
        states.map(|(outputs, _)| outputs).reduce(AssertionOutputs::default, |mut outputs, other| {
            outputs.merge(other);
            outputs
        })
    }

    fn check_group(
        &self,
        group: &[DestinationId],
        exemptions: &Exemptions,
        forest: &mut PathForest,
        outputs: &mut AssertionOutputs,
    ) {
        let (network, checks) = (self.classes.network(), &self.state.checks);
        let list_members = |index| group.iter().filter(move |&&member| self.is_checked(index, member));
        let is_selected = |index| index != Checks::LEAK_INDEX && list_members(index).next().is_some();
        let forwarding = self.classes.get_forwarding(Some(self.get_class(group[0])), true);
        forest.load_paths(&forwarding, &self.all_routers);
        for (index, violations) in checks.find_violations(&forwarding, forest, &self.all_routers, is_selected) {
            let prefixes = list_members(index).map(|&member| network.get_prefix(member)).sorted().collect_vec();
            let list_paths = &|router| {
                [
                    Vec::new(),
                    list_names(forwarding.trace_path(router, checks.items[index].judges_packets).as_ref(), network),
                ]
            };
            let pairs = PairSet { prefixes: &prefixes, violations: &violations, list_paths };
            exemptions.count_findings(FindingKind::Assertion, pairs, &mut outputs.get_counters(index).new);
        }
    }
}

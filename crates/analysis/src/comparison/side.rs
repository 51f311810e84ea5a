//! One side of a comparison: a simulation with its packet classes, its checks and their cached results.

use crate::Assertions;
use crate::assertions::{AssertionOutputs, Checks, Violation};
use crate::cache::get_or_compute;
use crate::error::Result;
use crate::forwarding::{PacketClassId, PacketClasses, PathForest};
use crate::groups::Groups;
use crate::path::list_names;
use itertools::Itertools;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::{DestinationId, RouterId};
use quick_cache::sync::Cache;
use rayon::prelude::*;
use std::sync::{Arc, OnceLock};

/// The number of assertions files whose results a base keeps.
const CACHE_ENTRY_COUNT: usize = 3;

/// A converged base, with the cached results of its assertions. Clones share the cache.
#[derive(Clone)]
pub struct Base {
    pub(crate) simulation: Simulation,
    sides: Arc<Cache<SideKey, Arc<Side>>>,
}

/// The hash of the assertions, and the extra destinations.
type SideKey = (u64, Vec<DestinationId>);

impl Base {
    pub fn new(simulation: Simulation) -> Self {
        Self { simulation, sides: Arc::new(Cache::new(CACHE_ENTRY_COUNT)) }
    }

    pub(super) fn load_side(
        &self,
        assertions: &Assertions,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<Arc<Side>> {
        get_or_compute(&self.sides, (assertions.text_hash, extra_destinations.to_vec()), || {
            Ok(Arc::new(Side::new(&self.simulation, assertions, extra_destinations, progress)))
        })
    }
}

/// The violations of one check in one packet class.
pub(super) struct ViolationSummary {
    pub(super) check_index: usize,
    pub(super) count: usize,
    pub(super) worst: Violation,
}

pub(super) struct Side {
    pub(super) checks: Arc<Checks>,
    pub(super) classes: PacketClasses,
    pub(super) all_routers: Vec<RouterId>,
    /// By packet class, computed on first use.
    summaries: Vec<OnceLock<Vec<ViolationSummary>>>,
}

impl Side {
    /// Converges what `simulation` lacks for forwarding its own packets and those of `extra_destinations`.
    pub(super) fn new(
        simulation: &Simulation,
        assertions: &Assertions,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        let checks = Arc::new(Checks::new(assertions, simulation.model().network()));
        let missing = PacketClasses::list_missing_destinations(simulation, &checks.tree, extra_destinations);
        let covering = Simulation::converge(simulation.model().clone(), &missing, progress);
        Self::from_simulations([simulation.clone(), covering], checks)
    }

    /// Returns the side of `simulation`, which has another policy on the same network and destinations.
    pub(super) fn apply_policy(&self, simulation: &Simulation, progress: &Progress) -> Self {
        let covering = &self.classes.simulations[1];
        let destinations = covering.classes().iter().flatten().copied().sorted_unstable().collect_vec();
        let covering = covering.apply_model(simulation.model().clone(), &destinations, progress);
        Self::from_simulations([simulation.clone(), covering], self.checks.clone())
    }

    fn from_simulations(simulations: [Simulation; 2], checks: Arc<Checks>) -> Self {
        let network = simulations[0].model().network();
        let all_routers = (0..network.router_count() as RouterId).collect_vec();
        let live_count = all_routers.iter().filter(|&&router| network.is_router_live(router)).count() as u64;
        let classes = PacketClasses::new(simulations, &checks.tree, |table| table.routed_count() < live_count);
        let summaries = std::iter::repeat_with(OnceLock::new).take(classes.len()).collect();
        Self { checks, classes, all_routers, summaries }
    }

    pub(super) fn is_checked(&self, check_index: usize, destination: DestinationId) -> bool {
        self.checks.applies_to(check_index, self.classes.network(), destination)
    }

    fn get_class(&self, destination: DestinationId) -> PacketClassId {
        self.classes.get_class(destination).expect("the simulation holds the destination")
    }

    /// Returns a summary for each check that the packet class of `destination` violates, at least if the check
    /// applies to a destination of that class. `forest` is a buffer.
    pub(super) fn load_summaries(&self, destination: DestinationId, forest: &mut PathForest) -> &[ViolationSummary] {
        let class = self.get_class(destination);
        self.summaries[class as usize].get_or_init(|| {
            let route_classes = self.classes.simulations[0].classes();
            let members = route_classes.get_class(destination).map_or(&[][..], |id| route_classes.get_destinations(id));
            let is_selected = |index| members.iter().any(|&member| self.is_checked(index, member));
            let forwarding = self.classes.get_forwarding(Some(class), true);
            forest.load_paths(&forwarding, &self.all_routers);
            let results = self.checks.find_violations(&forwarding, forest, &self.all_routers, is_selected);
            let summaries = results.into_iter().filter_map(|(check_index, violations)| {
                Some(ViolationSummary { check_index, count: violations.len(), worst: *violations.iter().min()? })
            });
            summaries.collect()
        })
    }

    /// Counts every violation as new, for a simulation that has no base.
    pub(super) fn count_violations(&self) -> AssertionOutputs {
        let network = self.classes.network();
        let destinations = self.classes.simulations[0].classes().iter().flatten().copied().collect_vec();
        let groups = Groups::new(&destinations, |&destination| self.get_class(destination));
        let create_state = || (AssertionOutputs::default(), PathForest::new(network));
        let states = groups.par_iter().fold(create_state, |(mut outputs, mut forest), group| {
            let summaries = self.load_summaries(group[0], &mut forest);
            summaries.iter().for_each(|summary| self.add_summary(summary, group, &mut outputs));
            (outputs, forest)
        });
        states.map(|(outputs, _)| outputs).reduce(AssertionOutputs::default, |mut outputs, other| {
            outputs.merge(other);
            outputs
        })
    }

    fn add_summary(&self, summary: &ViolationSummary, group: &[DestinationId], outputs: &mut AssertionOutputs) {
        let (network, &ViolationSummary { check_index, count, worst }) = (self.classes.network(), summary);
        let members = group.iter().filter(|&&member| self.is_checked(check_index, member));
        let prefixes = members.map(|&member| network.get_prefix(member)).collect_vec();
        let Some(&prefix) = prefixes.iter().min() else { return };
        let list_paths = || {
            let forwarding = self.classes.get_forwarding(Some(self.get_class(group[0])), true);
            let path = forwarding.trace_path(worst.router, self.checks.items[check_index].judges_packets);
            [Vec::new(), list_names(path.as_ref(), network)]
        };
        let route = (prefix, network.get_router_name(worst.router));
        outputs.get_counters(check_index).new.add_routes(count * prefixes.len(), worst.value.0, route, list_paths);
    }
}

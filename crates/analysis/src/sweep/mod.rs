//! Failure sweeps: which failures lose routes, drop traffic, overload a link or break an assertion.
//!
//! The destinations are divided into batches whose weights fit in memory. The engine records what each failure does
//! to a batch, on the change and on its base. The failures are then judged one by one.

mod assertions;
mod batch;
mod failed_paths;
mod failed_side;
mod failures;
mod groups;
mod increases;
mod loads;
mod output;
mod routes;
mod side;
mod survival;
mod traffic;

use crate::assertions::Checks;
use crate::derivation::derive_simulation;
use crate::error::Result;
use crate::traffic::DemandIndex;
use crate::{Assertions, Progress, Slice, SweepQuery};
use batch::Sweep;
pub(crate) use failures::{NO_GROUP_MESSAGE, count_sweep_slices, has_shared_risk_groups, split_sweep_slice};
use failures::{list_cases, match_failures};
use groups::{list_destinations, retain_affected_destinations};
use itertools::Itertools;
use metaroute_engine::{Failure, Simulation};
use metaroute_network::DestinationId;
pub(crate) use output::SweepOutput;
use side::{BASE, CHANGE, Version};
use std::sync::Arc;
pub(crate) use survival::check_survival;

/// Each slice of a verdict repeats the sweep of all affected destinations, if they are at most this many.
const MAX_PROBED_DESTINATION_COUNT: usize = 1024;

/// Simulates each failure of `failure_slice` on `simulation`. A comparison and `only-change` need a `base`. Without
/// `failure_slice`, the sweep is part of a verdict.
pub(crate) fn sweep_slice(
    simulation: &Simulation,
    base: Option<&Simulation>,
    failure_slice: Option<Slice>,
    (query, assertions): (&SweepQuery, &Assertions),
    progress: &Progress,
) -> Result<SweepOutput> {
    let (network, base_network) = (simulation.model().network(), base.map(|base| base.model().network()));
    let checks = Arc::new(Checks::new(assertions, network, base_network));
    let other_network = base_network.filter(|base| !base.shares_state_with(network));
    let base_checks =
        other_network.map_or_else(|| checks.clone(), |base| Arc::new(Checks::new(assertions, base, None)));
    let versions = std::iter::once((simulation, &checks)).chain(base.map(|base| (base, &base_checks))).collect_vec();
    let (cases, networks) =
        (list_cases(network, query)?, versions.iter().map(|(simulation, _)| simulation.model().network()));
    let index_demands = |&(simulation, checks): &Version| {
        DemandIndex::new(network, simulation.model().network(), &checks.tree).map(Arc::new)
    };
    let demands = index_demands(&versions[CHANGE]);
    let base_demands = other_network.map_or_else(|| demands.clone(), |_| index_demands(&versions[BASE]));
    let plan = Plan {
        assertions,
        is_comparison: query.compare && base.is_some(),
        failures: networks.map(|own| match_failures(&cases, network, own)).collect(),
        demands: demands.into_iter().chain(base_demands).collect(),
        counts_intact_loads: failure_slice.is_none_or(|slice| slice.index == 0),
        progress,
    };
    let Slice { index, count } = failure_slice.unwrap_or(Slice::WHOLE);
    // Adjacent failures are near each other, and so can share a convergence.
    let [start, end] = [index, index + 1].map(|index| cases.len() * index as usize / count as usize);
    let (indexes, mut destinations) = ((start..end).collect_vec(), list_destinations(&versions));
    if plan.is_comparison {
        retain_affected_destinations(&versions, &mut destinations);
    }
    let mut output = Sweep::new(&plan, &versions, &destinations, false).run(&indexes)?;
    if plan.is_comparison && !plan.demands.is_empty() && other_network.is_none() {
        let differing = if failure_slice.is_none() { plan.find_differing_failures(&versions, &indexes)? } else { None };
        // A link's load depends on the other destinations too. They are forwarded alike in both versions.
        let (affected, mut others) = (foldhash::HashSet::from_iter(destinations), list_destinations(&versions));
        others.retain(|id| !affected.contains(id) && plan.has_demands(*id));
        let indexes = differing.unwrap_or(indexes);
        if !indexes.is_empty() {
            output.merge(Sweep::new(&plan, &versions[..=CHANGE], &others, true).run(&indexes)?);
        }
    }
    Ok(output)
}

/// What the passes of one slice share.
struct Plan<'a> {
    assertions: &'a Assertions,
    is_comparison: bool,
    /// For each side: its version of each failure of the whole sweep.
    failures: Vec<Vec<Failure>>,
    /// For each side: the demands of the change, so that only the routes differ. Empty if it has none.
    demands: Vec<Arc<DemandIndex>>,
    counts_intact_loads: bool,
    progress: &'a Progress,
}

impl Plan<'_> {
    fn has_demands(&self, destination: DestinationId) -> bool {
        self.demands[CHANGE].list_demands(destination as usize).next().is_some()
    }

    /// Returns the failures whose effect differs between the two versions, for the destinations of all slices. No other
    /// failure is reported. Returns `None` if any failure may differ, or if finding them is expensive.
    fn find_differing_failures(&self, versions: &[Version], indexes: &[usize]) -> Result<Option<Vec<usize>>> {
        let mut destinations = versions[CHANGE].0.model().network().list_destinations().collect();
        retain_affected_destinations(versions, &mut destinations);
        if destinations.is_empty() || destinations.len() > MAX_PROBED_DESTINATION_COUNT {
            return Ok(destinations.is_empty().then(Vec::new));
        }
        let derive_version = |&(simulation, _): &Version| {
            derive_simulation(Some(simulation), simulation.model().clone(), &destinations, self.progress).0
        };
        let simulations = versions.iter().map(derive_version).collect_vec();
        let versions = simulations.iter().zip(versions.iter().map(|&(_, checks)| checks)).collect_vec();
        let SweepOutput { failures, loads, .. } = Sweep::new(self, &versions, &destinations, false).run(indexes)?;
        // Any failure can move other traffic onto a link whose load differs with no failure.
        let has_equal_loads = loads.iter().flatten().map(|intact| &intact.loads).all_equal();
        let differing = failures.into_iter().filter(|(_, failure)| failure.has_difference());
        Ok(has_equal_loads.then(|| differing.map(|(index, _)| index).sorted_unstable().collect()))
    }
}

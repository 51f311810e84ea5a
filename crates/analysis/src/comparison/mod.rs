//! The comparison on which the gate rests: what a change makes worse in one state of the network.

mod base;
mod group;
mod latency;
mod moved_demands;
mod paths;
mod side;
mod side_traffic;
mod traffic;

use crate::assertions::{AssertionOutputs, Checks};
use crate::diff::{DiffOutput, NEW, OLD, PrefixPair, SimulationPair, count_changes};
use crate::error::{AnalysisError, Result, check_cancellation};
use crate::prefix_tree::find_covering_destinations;
use crate::sweep::check_survival;
use crate::{AssertionResult, Assertions, Diff, LinkLoad, Overloads, RouteCount, Traffic};
pub use base::Base;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use paths::{PathComparison, PathCounts};
use serde::{Deserialize, Serialize};
use side::Side;
use std::sync::Arc;
pub(crate) use traffic::TrafficComparison;
use traffic::TrafficOutput;

/// The comparison of some slices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparisonOutput {
    diff: Option<DiffOutput>,
    counts: PathCounts,
    traffic: Option<TrafficOutput>,
    /// Equal in every slice, like the next fields.
    has_delays: bool,
    removes_demands: bool,
    removed_routers: Vec<String>,
}

/// A state of the network after a change, relative to its base. Without a base, only `assertions` and `traffic` have content.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Comparison {
    pub diff: Option<Diff>,
    /// The lost routes whose loss is not allowed. The routes of `removed_routers` do not count.
    pub lost: RouteCount,
    /// The routes that are not valley-free, and that were valley-free or absent in the base.
    pub leaks: RouteCount,
    /// The number of routes of the base that are not valley-free.
    pub base_leak_count: u64,
    pub removed_routers: Vec<String>,
    pub assertions: Vec<AssertionResult>,
    pub traffic: Option<Traffic>,
    /// The links that the change pushes over their capacity, or further over it.
    pub overloads: Overloads,
}

/// Judges the destinations that `changed` holds, and the removed ones that `base` holds.
///
/// `base` may have another inventory. It must hold the result of [`crate::list_base_destinations`]. Routes may be lost
/// to the prefixes within `allowed_loss`. The covering destinations of other slices are converged here.
pub fn compare_simulations(
    base: Option<&Base>,
    changed: &Simulation,
    assertions: &Assertions,
    allowed_loss: &[IpNet],
    progress: &Progress,
) -> Result<ComparisonOutput> {
    check_cancellation(progress)?;
    let Some(base) = base else {
        let side = Side::new(changed, assertions, &[], progress);
        let mut counts = PathCounts { violations: check_side(&side, assertions)?, ..Default::default() };
        counts.violations.merge(check_survival(None, changed, assertions, progress)?);
        let traffic = TrafficOutput::from_side(&side);
        return Ok(ComparisonOutput {
            diff: None,
            counts,
            traffic,
            has_delays: false,
            removes_demands: false,
            removed_routers: Vec::new(),
        });
    };
    let pair = SimulationPair::new(&base.simulation, changed);
    let [base_network, network] = pair.networks;
    let (old, new, prefixes) = load_sides(base, &pair, assertions, progress)?;
    check_cancellation(progress)?;

    let comparison = PathComparison::new(&pair, [&old, &new], allowed_loss);
    let (mut counts, demand_changes) = comparison.compare_prefixes(&prefixes);
    let (traffic, has_delays) =
        (TrafficOutput::from_changes(&pair, [&old, &new], demand_changes), comparison.delay_index.is_some());
    counts.violations.merge(AssertionOutputs::new(assertions, network, &new.state.checks, Some(&old.state.checks)));
    counts.violations.merge(check_survival(Some(&base.simulation), changed, assertions, progress)?);
    let removed_routers = pair.routers.iter().filter_map(|ids| ids[OLD].filter(|_| ids[NEW].is_none()));
    let removed_routers = removed_routers.map(|router| base_network.get_router_name(router).to_owned()).collect();
    Ok(ComparisonOutput {
        diff: Some(count_changes(&pair, &prefixes)),
        removes_demands: old.has_traffic() && !new.has_traffic(),
        counts,
        traffic,
        has_delays,
        removed_routers,
    })
}

/// Returns the load of each link direction that carries traffic. `simulation` must hold every destination.
pub fn compute_link_loads(simulation: &Simulation) -> Vec<LinkLoad> {
    let output = TrafficOutput::from_side(&Side::new(simulation, &Assertions::default(), &[], &Progress::default()));
    output.map(|output| output.finish(simulation.model().network()).list_links()).unwrap_or_default()
}

fn check_side(side: &Side, assertions: &Assertions) -> Result<AssertionOutputs> {
    if assertions.is_empty() {
        return Ok(AssertionOutputs::default());
    }
    assertions.validate_names(&side.state.checks)?;
    let mut outputs = AssertionOutputs::new(assertions, side.classes.network(), &side.state.checks, None);
    outputs.merge(side.count_violations());
    outputs.take_counters(Checks::LEAK_INDEX);
    Ok(outputs)
}

/// Returns the old side, the new side and the prefixes to compare.
fn load_sides(
    base: &Base,
    pair: &SimulationPair,
    assertions: &Assertions,
    progress: &Progress,
) -> Result<(Arc<Side>, Side, Vec<PrefixPair>)> {
    let changed = pair.simulations[NEW];
    if base.differs_only_in_policy(changed) {
        let old = base.load_side(assertions, &[], progress)?;
        let new = old.apply_policy(changed, progress);
        let prefixes = new.list_relevant_prefixes(&old);
        return Ok((old, new, prefixes));
    }
    let prefixes = pair.list_prefixes();
    let is_missing = |destination| base.simulation.get_class(destination).is_none();
    if let Some(missing) = prefixes.iter().find(|prefix| prefix.destinations[OLD].is_some_and(is_missing)) {
        return Err(AnalysisError::Internal(format!("the base simulation does not hold {}", missing.prefix)));
    }
    let old = base.load_side(assertions, &list_longest_matches(pair, OLD, &prefixes), progress)?;
    Ok((old, Side::new(changed, assertions, &list_longest_matches(pair, NEW, &prefixes), progress), prefixes))
}

/// Returns the longest match on `side` of each of `prefixes` that is no destination there.
fn list_longest_matches(pair: &SimulationPair, side: usize, prefixes: &[PrefixPair]) -> Vec<DestinationId> {
    let absent = prefixes.iter().filter(|prefix| prefix.destinations[side].is_none());
    let matches = absent.filter_map(|absent| find_covering_destinations(pair.networks[side], absent.prefix).next());
    matches.sorted_unstable().dedup().collect()
}

impl ComparisonOutput {
    /// Keeps only the totals of the diff, whose details grow with the network.
    pub(crate) fn discard_diff_details(&mut self) {
        self.diff = self.diff.take().map(DiffOutput::into_totals);
    }

    /// Adds the output of another slice of the same state.
    pub fn merge(&mut self, other: Self) {
        if let (Some(diff), Some(other)) = (&mut self.diff, other.diff) {
            diff.merge(other);
        }
        if let Some((traffic, other)) = self.traffic.as_mut().zip(other.traffic) {
            traffic.merge(other);
        }
        self.counts.merge(other.counts);
    }

    pub(crate) fn list_link_loads(&self, network: &Network) -> Vec<LinkLoad> {
        self.traffic.as_ref().map(|output| output.finish(network).list_links()).unwrap_or_default()
    }

    /// Ranks the merged output. `network` is the changed inventory, with or without events.
    pub fn finish(self, assertions: &Assertions, network: &Network) -> Comparison {
        let PathCounts { mut violations, lost, base_leak_count, origin_changed_count, unreachable_count, latency } =
            self.counts;
        let traffic = self.traffic.as_ref().map(|output| output.finish(network));
        let leaks = violations.take_counters(Checks::LEAK_INDEX).new.finish();
        let mut results = violations.finish(assertions, self.diff.is_some());
        traffic.iter().for_each(|traffic| assertions.check_utilization(traffic, &mut results));
        let overloads = traffic.as_ref().filter(|_| self.diff.is_some()).map(TrafficComparison::find_overloads);
        let mut overloads = overloads.unwrap_or_default();
        if self.removes_demands {
            overloads.error = Some("the change removes all demands".into());
        }
        Comparison {
            lost: lost.finish(),
            leaks,
            base_leak_count,
            removed_routers: self.removed_routers,
            assertions: results,
            traffic: traffic.as_ref().map(TrafficComparison::summarize_traffic),
            overloads,
            diff: self.diff.map(|diff| Diff {
                origin_changed_count,
                unreachable_count,
                traffic: traffic.as_ref().map(TrafficComparison::describe_change),
                latency: self.has_delays.then(|| latency.finish(traffic.is_some())),
                ..diff.finish(network)
            }),
        }
    }
}

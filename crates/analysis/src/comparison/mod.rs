//! The comparison on which the gate rests: what a change makes worse in one state of the network.

mod group;
mod paths;
mod side;

use crate::assertions::{AssertionOutputs, Checks};
use crate::diff::{DiffOutput, NEW, OLD, PrefixPair, SimulationPair, count_changes};
use crate::error::{AnalysisError, Result, check_cancellation};
use crate::prefix_tree::find_covering_destinations;
use crate::{AssertionResult, Assertions, Diff, RouteCount};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use paths::{PathComparison, PathCounts};
use serde::{Deserialize, Serialize};
pub use side::Base;
use side::Side;

/// The comparison of some slices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparisonOutput {
    diff: Option<DiffOutput>,
    counts: PathCounts,
    /// Equal in every slice.
    removed_routers: Vec<String>,
}

/// A state of the network after a change, relative to its base. Without a base, only `assertions` has content.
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
        let counts = PathCounts { violations: check_assertions(changed, assertions, progress)?, ..Default::default() };
        return Ok(ComparisonOutput { diff: None, counts, removed_routers: Vec::new() });
    };
    let pair = SimulationPair::new(&base.simulation, changed);
    let ([base_network, network], prefixes) = (pair.networks, pair.list_prefixes());
    let old = base.load_side(assertions, &list_longest_matches(&pair, OLD, &prefixes), progress)?;
    let is_missing = |destination| base.simulation.get_class(destination).is_none();
    if let Some(missing) = prefixes.iter().find(|prefix| prefix.destinations[OLD].is_some_and(is_missing)) {
        return Err(AnalysisError::Internal(format!("the base simulation does not hold {}", missing.prefix)));
    }
    let base_destination_count = base.simulation.classes().iter().map(<[_]>::len).sum::<usize>();
    let new = match network.shares_state_with(base_network) && base_destination_count == prefixes.len() {
        true => old.apply_policy(changed, progress),
        false => Side::new(changed, assertions, &list_longest_matches(&pair, NEW, &prefixes), progress),
    };
    check_cancellation(progress)?;

    let mut counts = PathComparison::new(&pair, [&old, &new], allowed_loss).compare_prefixes(&prefixes);
    counts.violations.merge(AssertionOutputs::new(assertions, network, &new.checks, Some(&old.checks)));
    let removed_routers = pair.routers.iter().filter_map(|ids| ids[OLD].filter(|_| ids[NEW].is_none()));
    let removed_routers = removed_routers.map(|router| base_network.get_router_name(router).to_owned()).collect();
    Ok(ComparisonOutput { diff: Some(count_changes(&pair, &prefixes)), counts, removed_routers })
}

/// Counts the violations among the destinations that `simulation` holds.
pub(crate) fn check_assertions(
    simulation: &Simulation,
    assertions: &Assertions,
    progress: &Progress,
) -> Result<AssertionOutputs> {
    if assertions.is_empty() {
        return Ok(AssertionOutputs::default());
    }
    let side = Side::new(simulation, assertions, &[], progress);
    assertions.validate_names(&side.checks)?;
    let mut outputs = AssertionOutputs::new(assertions, simulation.model().network(), &side.checks, None);
    outputs.merge(side.count_violations());
    outputs.take_counters(Checks::LEAK_INDEX);
    Ok(outputs)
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
        self.counts.merge(other.counts);
    }

    /// Ranks the merged output. `network` is the changed inventory, with or without events.
    pub fn finish(self, assertions: &Assertions, network: &Network) -> Comparison {
        let PathCounts { mut violations, lost, base_leak_count, origin_changed_count, unreachable_count } = self.counts;
        Comparison {
            lost: lost.finish(),
            leaks: violations.take_counters(Checks::LEAK_INDEX).new.finish(),
            base_leak_count,
            removed_routers: self.removed_routers,
            assertions: violations.finish(assertions, self.diff.is_some()),
            diff: self.diff.map(|diff| Diff { origin_changed_count, unreachable_count, ..diff.finish(network) }),
        }
    }
}

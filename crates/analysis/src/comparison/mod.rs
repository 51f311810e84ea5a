//! The comparison on which the gate rests: what a change makes worse in one state of the network.

mod base;
mod context;
mod counts;
mod group;
mod heads;
mod latency;
mod moved_demands;
mod output;
mod overloads;

mod reassignment;

mod redivision;
mod route_limits;
mod side;
mod side_checks;
mod side_traffic;
mod tie_changes;
mod traffic;

use crate::assertions::AssertionOutputs;
use crate::diff::{NEW, OLD, PrefixPair, SimulationPair, count_changes};
use crate::error::{AnalysisError, Result};
use crate::gate::{Exemptions, judge_inventory, list_unused_originations};
use crate::sweep::check_survival;
use crate::{Assertions, LinkLoad, Overrides};
pub use base::Base;
use context::PathComparison;
use itertools::Itertools;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::DestinationId;
use metaroute_policy::poll_cancellation;
use metaroute_selector::RouterTable;
use metaroute_selector::find_covering_destinations;
pub use output::{Comparison, ComparisonOutput};
use redivision::RedividedDemands;
use route_limits::RouteCounts;
use side::Side;
use std::sync::Arc;
use traffic::TrafficOutput;

/// Judges the destinations that `changed` holds, and the removed ones that `base` holds.
///
/// `base` may have another inventory. It must hold the result of [`crate::list_base_destinations`]. The covering
/// destinations of other slices are converged here.
pub fn compare_simulations(
    base: Option<&Base>,
    changed: &Simulation,
    assertions: &Assertions,
    overrides: &Overrides,
    progress: &Progress,
) -> Result<ComparisonOutput> {
    compare_states((base, changed), (assertions, overrides), true, progress)
}

/// As [`compare_simulations`]. Unless the state `is_reported` in detail, it does not search for changed ties.
pub(crate) fn compare_states(
    (base, changed): (Option<&Base>, &Simulation),
    (assertions, overrides): (&Assertions, &Overrides),
    is_reported: bool,
    progress: &Progress,
) -> Result<ComparisonOutput> {
    poll_cancellation();
    let (table, base_table) =
        (RouterTable::new(changed.model()), base.map(|base| RouterTable::new(base.simulation.model())));
    let exemptions = Exemptions::new(overrides, assertions, [base_table.as_ref().unwrap_or(&table), &table])?;
    let mut output = match base {
        Some(base) => compare_with_base((base, changed), assertions, &exemptions, is_reported, progress)?,
        None => check_without_base(changed, assertions, &exemptions, progress)?,
    };

    output.exemptions = exemptions.to_sender_exemptions();

    Ok(output)
}

fn check_without_base(
    simulation: &Simulation,
    assertions: &Assertions,
    exemptions: &Exemptions,
    progress: &Progress,
) -> Result<ComparisonOutput> {
    let side = Side::new(simulation, assertions, None, &[], progress);
    let mut output = ComparisonOutput { traffic: TrafficOutput::from_side(&side), ..Default::default() };
    if !assertions.is_empty() {
        output.utilization_limits = assertions.list_utilization_limits(&side.index.checks);
        let limits = assertions.list_route_limits(&side.index.checks);
        output.route_counts =
            (!limits.is_empty()).then(|| RouteCounts::new(limits, std::iter::empty(), side.list_route_counts()));
        output.counts.violations = AssertionOutputs::new(assertions, side.classes.network(), &side.index.checks, None);
        output.counts.violations.merge(side.count_violations(exemptions));
        output.counts.violations.merge(check_survival(&[(simulation, &side.index)], assertions, exemptions, progress)?);
    }
    Ok(output)
}

fn compare_with_base(
    (base, changed): (&Base, &Simulation),
    assertions: &Assertions,
    exemptions: &Exemptions,
    is_reported: bool,
    progress: &Progress,
) -> Result<ComparisonOutput> {
    let pair = SimulationPair::new(&base.simulation, changed);
    let [base_network, network] = pair.networks;
    let (old, new, prefixes) = load_sides(base, &pair, assertions, progress)?;
    poll_cancellation();
    old.load_summaries(prefixes.iter().filter_map(|prefix| prefix.destinations[OLD]));
    let comparison = PathComparison::new(&pair, [&old, &new], exemptions);
    let (mut counts, demand_changes) = group::compare_prefixes(&comparison, &prefixes);
    let redivided = RedividedDemands::new([&old, &new], &comparison.redivided_targets);
    counts.violations.merge(AssertionOutputs::new(assertions, network, &new.index.checks, Some(&old.index.checks)));
    let versions = [(changed, &new.index), (&base.simulation, &old.index)];
    counts.violations.merge(check_survival(&versions, assertions, exemptions, progress)?);
    let (diff, limits) = (
        count_changes(&pair, [&old.classes, &new.classes], &prefixes),
        assertions.list_route_limits(&new.index.checks),
    );
    let route_counts = (!limits.is_empty()).then(|| {
        let base_counts =
            old.list_route_counts().filter_map(|(router, count)| Some((pair.match_router(OLD, router)?, count)));
        RouteCounts::new(limits, base_counts, diff.list_route_increases())
    });
    Ok(ComparisonOutput {
        diff: Some(diff),
        route_counts,
        counts,
        utilization_limits: assertions.list_utilization_limits(&new.index.checks),
        unused_originations: list_unused_originations(&pair, &prefixes),
        traffic: TrafficOutput::from_changes(&pair, [&old, &new], demand_changes, redivided),
        traffic_of_base_demands: TrafficOutput::from_base_demands(&pair, [&old, &new]),
        tie_changes: if is_reported { tie_changes::TieChanges::new(&pair, [&old, &new]) } else { Default::default() },
        has_delays: comparison.delay_index.is_some(),
        removes_demands: old.has_traffic() && !new.has_traffic(),
        removed_routers: pair
            .list_removed_routers()
            .map(|router| base_network.get_router_name(router).to_owned())
            .collect(),
        inventory_findings: judge_inventory(&pair, exemptions),
        ..Default::default()
    })
}

/// Returns the load of each link direction that carries traffic. `simulation` must hold every destination.
pub fn compute_link_loads(simulation: &Simulation) -> Vec<LinkLoad> {
    let output =
        TrafficOutput::from_side(&Side::new(simulation, &Assertions::default(), None, &[], &Progress::default()));
    output.map(|output| output.finish(simulation.model().network()).list_links()).unwrap_or_default()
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
    let new = Side::new(changed, assertions, Some(&old), &list_longest_matches(pair, NEW, &prefixes), progress);
    Ok((old, new, prefixes))
}

/// Returns the longest match on `side` of each of `prefixes` that is no destination there.
fn list_longest_matches(pair: &SimulationPair, side: usize, prefixes: &[PrefixPair]) -> Vec<DestinationId> {
    let absent = prefixes.iter().filter(|prefix| prefix.destinations[side].is_none());
    let matches = absent.filter_map(|absent| find_covering_destinations(pair.networks[side], absent.prefix).next());
    matches.sorted_unstable().dedup().collect()
}

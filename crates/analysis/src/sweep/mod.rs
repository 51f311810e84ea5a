//! Failure sweeps: which single failure loses routes or breaks an assertion.

mod assertions;
mod failures;
mod only_change;

use crate::assertions::AssertionOutputs;
use crate::comparison::check_assertions;
use crate::diff::classify_change;
use crate::error::Result;
use crate::path::{Path, list_names};
use crate::route_counter::RouteCounter;
use crate::slice::list_origin_routers;
use crate::{Assertions, ChangeKind, FailureImpact, Progress, Slice, SweepQuery, SweepReport};
use assertions::{FailureChanges, FailureChecker};
pub(crate) use failures::{count_sweep_slices, split_sweep_slice};
use failures::{format_failure_name, list_failures};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{ClassId, Failure, FailureOutcome, RouteChange, Simulation};
use metaroute_network::{DestinationId, Network, RouterId};
use only_change::OnlyChangeChecker;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// The result of some slices of a sweep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SweepOutput {
    /// The failures that change a route, by their index in [`list_failures`].
    failures: foldhash::HashMap<usize, FailureOutput>,
    /// The routes that violate each assertion with no failure.
    violations: AssertionOutputs,
    has_base: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct FailureOutput {
    lost: RouteCounter,
    lost_with_origin_count: u64,
    changed_count: u64,
    /// The routes that newly violate each assertion.
    violations: AssertionOutputs,
}

/// The prefixes of a class that a count is about.
#[derive(Clone, Copy)]
struct ClassPrefixes {
    count: u64,
    lowest: IpNet,
}

impl ClassPrefixes {
    fn new(network: &Network, destinations: &[DestinationId]) -> Self {
        let lowest = destinations.iter().map(|&destination| network.get_prefix(destination)).min();
        Self { count: destinations.len() as u64, lowest: lowest.unwrap_or_default() }
    }
}

/// Simulates each failure of `failure_slice` on `simulation`. `only-change` needs a `base`.
pub(crate) fn sweep_slice(
    simulation: &Simulation,
    base: Option<&Simulation>,
    failure_slice: Slice,
    query: &SweepQuery,
    assertions: &Assertions,
) -> Result<SweepOutput> {
    let network = simulation.model().network();
    let mut violations = match failure_slice.index {
        0 => check_assertions(simulation, assertions, &Progress::default())?,
        _ => AssertionOutputs::default(),
    };
    let failures = list_failures(network, query).1.into_iter().enumerate();
    let (indexes, failures): (Vec<_>, Vec<_>) =
        failures.skip(failure_slice.index as usize).step_by(failure_slice.count as usize).unzip();
    let classes = simulation.classes().iter().map(|members| ClassPrefixes::new(network, members)).collect_vec();
    let mut outputs = foldhash::HashMap::<_, FailureOutput>::default();
    let mut changes = vec![FailureChanges::default(); failures.len()];
    simulation.sweep_failures(&failures, |index, outcome| {
        let case = FailureCase { simulation, failure: &failures[index], outcome };
        outputs.entry(indexes[index]).or_default().count_changes(&case, &classes);
        if !assertions.is_empty() {
            changes[index].add_outcome(0, outcome);
        }
    });
    let mut add_results = |results: Vec<AssertionOutputs>| {
        for (&index, violations) in indexes.iter().zip(results).filter(|(_, result)| result.has_violations()) {
            outputs.entry(index).or_default().violations.merge(violations);
        }
    };
    if let Some(base) = base {
        let checker = OnlyChangeChecker::new(base, simulation, assertions);
        if failure_slice.index == 0 {
            violations.merge(checker.check_without_failure());
        }
        add_results(checker.check_failures(&failures, &changes));
    }
    if !assertions.is_empty() {
        add_results(FailureChecker::new(simulation, assertions).check_failures(&failures, changes));
    }
    Ok(SweepOutput { failures: outputs, violations, has_base: base.is_some() })
}

/// The routes of some classes with and without one failure.
struct FailureCase<'a> {
    simulation: &'a Simulation,
    failure: &'a Failure,
    outcome: &'a FailureOutcome<'a>,
}

impl FailureCase<'_> {
    fn is_router_live(&self, router: RouterId) -> bool {
        self.simulation.model().network().is_router_live(router) && self.failure.routers.binary_search(&router).is_err()
    }

    fn list_changes(&self) -> impl Iterator<Item = RouteChange> {
        self.outcome.changes().filter(|change| self.is_router_live(change.router))
    }

    fn list_paths(&self, router: RouterId, class: ClassId) -> [Vec<String>; 2] {
        let (network, table) = (self.simulation.model().network(), self.simulation.get_table(class));
        let old = Path::trace(network, router, |router| table.get_selection(router));
        let new = Path::trace(network, router, |router| self.outcome.get_selection(router, class));
        [old, new].map(|path| list_names(path.as_ref(), network))
    }
}

impl FailureOutput {
    fn count_changes(&mut self, case: &FailureCase, classes: &[ClassPrefixes]) {
        let network = case.simulation.model().network();
        case.list_changes().for_each(|RouteChange { router, class, old, new }| {
            let prefixes = classes[class as usize];
            match classify_change(network, router, old, new) {
                Some(ChangeKind::Lost) => {
                    let route = (prefixes.lowest, network.get_router_name(router));
                    self.lost.add_routes(prefixes.count as usize, None, route, || case.list_paths(router, class));
                    let mut origins =
                        list_origin_routers(network, case.simulation.classes().get_destinations(class)[0]);
                    if !origins.any(|origin| case.is_router_live(origin)) {
                        self.lost_with_origin_count += prefixes.count;
                    }
                }
                Some(ChangeKind::Changed) => self.changed_count += prefixes.count,
                Some(ChangeKind::Gained) | None => {}
            }
        });
    }
}

impl SweepOutput {
    pub(crate) fn merge(&mut self, other: Self) {
        for (index, other) in other.failures {
            let failure = self.failures.entry(index).or_default();
            failure.lost.merge(other.lost);
            failure.lost_with_origin_count += other.lost_with_origin_count;
            failure.changed_count += other.changed_count;
            failure.violations.merge(other.violations);
        }
        self.violations.merge(other.violations);
    }

    pub(crate) fn finish(self, query: &SweepQuery, assertions: &Assertions, network: &Network) -> SweepReport {
        let (kinds, failures) = list_failures(network, query);
        let mut impacts = (self.failures.into_iter())
            .filter(|(.., output)| output.lost.count > 0 || output.violations.has_violations())
            .sorted_by_key(|&(index, _)| index)
            .map(|(index, output)| {
                let results = output.violations.finish(assertions, self.has_base);
                FailureImpact {
                    kind: kinds[index],
                    name: format_failure_name(kinds[index], &failures[index], network),
                    lost_count: output.lost.count,
                    lost_with_origin_count: output.lost_with_origin_count,
                    changed_count: output.changed_count,
                    lost_example: output.lost.finish().example,
                    broken_assertions: results.into_iter().filter(|result| !result.holds).collect(),
                }
            })
            .collect_vec();
        // No policy can keep a route whose origins have all failed, so such losses rank last.
        impacts.sort_by_key(|impact| {
            Reverse((
                impact.broken_assertions.len(),
                impact.lost_count - impact.lost_with_origin_count,
                impact.lost_count,
            ))
        });
        let assertions = self.violations.finish(assertions, self.has_base);
        SweepReport { failure_count: failures.len() as u64, failures: impacts, assertions }
    }
}

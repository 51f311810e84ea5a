//! The mergeable result of some slices of a sweep, and its conversion to the report.

use super::loads::{IntactLoads, LoadChange, LoadEvaluator};
use super::pairs::WorstPairs;
use super::side::{BASE, CHANGE};
use crate::assertions::{AssertionOutputs, UtilizationLimit};
use crate::error::Result;
use crate::failures::{Case, count_pairs, list_cases};
use crate::gate::format_count;
use crate::route_counter::RouteCounter;
use crate::traffic::UTILIZATION_TOLERANCE;
use crate::{
    AssertionResult, Assertions, FailureImpact, FailureTraffic, LinkLoad, PairSearch, SweepQuery, SweepReport,
};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, to_mbps};
use metaroute_selector::{ColumnTypes, RouterTable};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SweepOutput {
    /// The failures that have an effect, by their index in [`list_cases`].
    pub(super) failures: foldhash::HashMap<usize, FailureOutput>,
    /// For each side that has demands.
    pub(super) loads: [Option<IntactLoads>; 2],
    pub(super) is_comparison: bool,
    /// Those of the change.
    pub(super) column_types: ColumnTypes,
    /// Empty unless the output includes the first slice of the failures.
    pub(super) utilization_limits: Vec<UtilizationLimit>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FailureOutput {
    pub(super) lost: RouteCounter,
    pub(super) lost_with_origin_count: u64,
    pub(super) changed_count: u64,
    pub(super) kept_count: u64,
    /// The routes that newly violate each assertion.
    pub(super) violations: AssertionOutputs,
    pub(super) prevented_violation_count: u64,
    /// For each side.
    pub(super) loads: [LoadChange; 2],
    /// For each side: the part of its `dropped_rate` that a comparison omits.
    pub(super) exempt_rates: [Rate; 2],
    /// Further loads of both sides.
    pub(super) shared_loads: LoadChange,
}

impl FailureOutput {
    /// Returns whether a comparison may report the failure, if the two sides have equal loads without it.
    pub(super) fn has_difference(&self) -> bool {
        self.lost.count + self.kept_count + self.prevented_violation_count > 0
            || self.violations.has_violations()
            || self.loads[CHANGE] != self.loads[BASE]
            || self.exempt_rates[CHANGE] != self.exempt_rates[BASE]
    }

    fn merge(&mut self, other: Self) {
        self.lost.merge(other.lost);
        self.lost_with_origin_count += other.lost_with_origin_count;
        self.changed_count += other.changed_count;
        self.kept_count += other.kept_count;
        self.violations.merge(other.violations);
        self.shared_loads.merge(other.shared_loads);
        self.exempt_rates.iter_mut().zip(other.exempt_rates).for_each(|(rate, other)| *rate += other);
        self.prevented_violation_count += other.prevented_violation_count;
        self.loads.iter_mut().zip(other.loads).for_each(|(loads, other)| loads.merge(other));
    }
}

impl SweepOutput {
    /// Removes the large parts that are equal in all slices. A merge takes them from any output that has them.
    pub(crate) fn omit_repeated_parts(&mut self) {
        self.loads.iter_mut().flatten().for_each(|loads| (loads.capacities, loads.own_arcs) = Default::default());
        self.utilization_limits.clear();
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.failures.into_iter().for_each(|(index, other)| self.failures.entry(index).or_default().merge(other));
        for (loads, other) in self.loads.iter_mut().zip(other.loads) {
            merge_option(loads, other, IntactLoads::merge);
        }

        if self.utilization_limits.is_empty() {
            self.utilization_limits = other.utilization_limits;
        }
    }

    /// `results` are those of the assertions with no failure.
    pub(crate) fn finish(
        mut self,
        (query, worst_pairs): (&SweepQuery, Option<&WorstPairs>),
        (assertions, mut results): (&Assertions, Vec<AssertionResult>),
        network: &Network,
    ) -> Result<SweepReport> {
        let table = RouterTable { network, types: self.column_types };
        let (cases, limits) =
            (list_cases(&table, query, worst_pairs.and_then(WorstPairs::get_pairs))?, self.utilization_limits);
        for failure in self.failures.values_mut() {
            let shared_loads = std::mem::take(&mut failure.shared_loads);
            failure.loads[BASE].merge(shared_loads.clone());
            failure.loads[CHANGE].merge(shared_loads);
        }
        if let [Some(change), Some(base)] = &mut self.loads {
            base.align_unknown_capacities(change);
        }
        let (mut evaluators, mut base_counterparts) =
            (self.loads.map(|loads| loads.map(LoadEvaluator::new)), Vec::new());
        if let [Some(evaluator), Some(base)] = &mut evaluators {
            evaluator.retain_differing_arcs(base);
            base_counterparts = base.list_counterparts();
        }
        let reporter = Reporter { assertions, network, limits, evaluators, base_counterparts };
        let unjudged_arcs = reporter.list_arcs_without_capacity(&self.failures);
        let mut impacts = (self.failures.into_iter().sorted_unstable_by_key(|&(index, _)| index))
            .filter_map(|(index, output)| reporter.describe_failure(&cases[index], output))
            .collect_vec();
        // No policy can keep a route whose origins have all failed, so such losses rank last.
        impacts.sort_by_key(|impact| {
            let ([dropped_kbps, overload_kbps], avoidable_count) =
                (impact.compare_traffic(), impact.lost_count - impact.lost_with_origin_count);
            let severity =
                (impact.broken_assertions.len(), avoidable_count, overload_kbps, dropped_kbps, impact.lost_count);
            Reverse((impact.is_worse(), severity, impact.kept_count))
        });
        for limit in &reporter.limits {
            let count =
                unjudged_arcs.iter().filter(|&&arc| limit.is_router_checked[network.get_receiver(arc).index()]).count();
            if let Some(result) = results.iter_mut().find(|result| count > 0 && result.line == limit.line) {
                result.is_partial = true;
                result.warning =
                    Some(format!("failures add load to {} without a capacity", format_count(count as u64, "link")));
            }
        }
        for line in assertions.list_base_comparison_lines().filter(|_| worst_pairs.is_some()) {
            if let Some(result) = results.iter_mut().find(|result| result.line == line) {
                (result.is_partial, result.warning) = (true, Some("checked only under the listed pairs".into()));
            }
        }
        let omitted_count =
            worst_pairs.map_or(Ok(0), |worst| count_pairs(&table, query).map(|count| count - worst.pairs.len()))?;
        Ok(SweepReport {
            failure_count: (cases.len() + omitted_count) as u64,
            pair_search: worst_pairs.map(|worst| PairSearch {
                worst_count: query.get_worst_count() as u32,
                worst_loads: worst.loads.clone(),
            }),
            is_comparison: self.is_comparison,
            load_failure_count: None,
            failures: impacts,
            assertions: results,
        })
    }
}

pub(crate) fn merge_option<T>(target: &mut Option<T>, other: Option<T>, merge: impl FnOnce(&mut T, T)) {
    match (target.as_mut(), other) {
        (Some(target), Some(other)) => merge(target, other),
        (None, other) => *target = other,
        (_, None) => {}
    }
}

struct Reporter<'a> {
    assertions: &'a Assertions,
    network: &'a Network,
    limits: Vec<UtilizationLimit>,
    evaluators: [Option<LoadEvaluator>; 2],
    /// By arc of the base: that of the change.
    base_counterparts: Vec<Option<ArcId>>,
}

impl Reporter<'_> {
    /// Returns `None` if the failure is neither worse nor better.
    fn describe_failure(&self, case: &Case, output: FailureOutput) -> Option<FailureImpact> {
        let [traffic, base_traffic] = self.summarize_traffic(&output);
        let has_results = output.violations.has_violations() || !self.limits.is_empty();
        let results = if has_results { output.violations.finish(self.assertions, true) } else { Vec::new() };
        let mut results = results.into_iter().map(|(result, _)| result).collect_vec();
        self.check_utilization(&output.loads, &mut results);
        let mut impact = FailureImpact {
            kind: case.kind,
            name: case.format_name(self.network),
            lost_count: output.lost.count,
            lost_with_origin_count: output.lost_with_origin_count,
            changed_count: output.changed_count,
            lost_example: output.lost.finish().example,
            broken_assertions: results.into_iter().filter(|result| !result.holds).collect(),
            kept_count: output.kept_count,
            prevented_violation_count: output.prevented_violation_count,
            traffic,
            base_traffic,
            added_overload_mbps: to_mbps(self.sum_added_overload(&output.loads)),
        };
        (impact.is_worse() || impact.is_better()).then(|| {
            impact.traffic.iter_mut().for_each(|traffic| traffic.busiest_link = self.find_busiest_link(&output.loads));
            impact
        })
    }

    /// A comparison leaves out the links that are alike on both sides. The slices need not report their loads.
    fn is_reported(&self, changes: &[LoadChange; 2], arc: ArcId) -> bool {
        !matches!(&self.evaluators, [Some(evaluator), Some(base)] if !evaluator.differs_from(base, changes, arc))
    }

    fn find_busiest_link(&self, changes: &[LoadChange; 2]) -> Option<LinkLoad> {
        let evaluator = self.evaluators[CHANGE].as_ref()?;
        let base_arcs = changes[BASE].rates.iter().filter_map(|&(arc, _)| self.base_counterparts[arc.index()]);
        let candidates = evaluator.list_candidates(&changes[CHANGE]).chain(base_arcs);
        evaluator.find_busiest_link(
            &changes[CHANGE],
            candidates.filter(|&arc| self.is_reported(changes, arc)),
            self.network,
        )
    }

    /// Leaves out the busiest link.
    fn summarize_traffic(&self, output: &FailureOutput) -> [Option<FailureTraffic>; 2] {
        let changes = &output.loads;
        let overloads = self.evaluators[CHANGE].iter().flat_map(|evaluator| evaluator.list_overloads(&changes[CHANGE]));
        let shared = overloads.filter(|&(arc, _)| !self.is_reported(changes, arc));
        let shared_overload: Rate = shared.map(|(_, overload)| overload).sum();
        let restored_overload: Rate = self
            .compare_overloads(&changes[CHANGE], &LoadChange::default())
            .map(|[overload, added]| overload - added)
            .sum();
        [CHANGE, BASE].map(|side| {
            let omitted_overload = shared_overload + if side == CHANGE { restored_overload } else { 0 };
            let overloads = self.evaluators[side].as_ref()?.list_overloads(&changes[side]);
            Some(FailureTraffic {
                dropped_mbps: to_mbps(changes[side].dropped_rate - output.exempt_rates[side]),
                overload_mbps: to_mbps(overloads.map(|(_, overload)| overload).sum::<Rate>() - omitted_overload),
                busiest_link: None,
            })
        })
    }

    /// Sums the overload that each link has beyond that of the base, so that one link's relief hides no other's overload.
    fn sum_added_overload(&self, changes: &[LoadChange; 2]) -> Rate {
        self.compare_overloads(&changes[CHANGE], &changes[BASE]).map(|[_, added]| added).sum()
    }

    /// Returns each overload that `change` causes, and the part of it that exceeds that link's overload in the base under
    /// `base_change`. Returns nothing without a base.
    fn compare_overloads(&self, change: &LoadChange, base_change: &LoadChange) -> impl Iterator<Item = [Rate; 2]> {
        let [evaluator, base] = &self.evaluators;
        evaluator.iter().zip(base).flat_map(move |(evaluator, base)| {
            evaluator.list_overloads(change).map(move |(arc, overload)| {
                let base_total =
                    base.find_own_arc(arc).map_or(0, |arc| base.measure_total_overload(arc, base_change.get_rate(arc)));
                [
                    overload,
                    (evaluator.measure_total_overload(arc, change.get_rate(arc)) - base_total).clamp(0, overload),
                ]
            })
        })
    }

    /// Returns the arcs that have no capacity, and whose load one of `failures` raises.
    fn list_arcs_without_capacity(&self, failures: &foldhash::HashMap<usize, FailureOutput>) -> Vec<ArcId> {
        let Some(evaluator) = self.evaluators[CHANGE].as_ref().filter(|_| !self.limits.is_empty()) else {
            return Vec::new();
        };
        let rates = failures.values().flat_map(|failure| &failure.loads[CHANGE].rates);
        rates.filter(|&&(arc, rate)| rate > 0 && !evaluator.has_capacity(arc)).map(|&(arc, _)| arc).unique().collect()
    }

    /// Counts the links that the failure loads further, to more than a limit and more than it does in the base.
    fn check_utilization(&self, changes: &[LoadChange; 2], results: &mut [AssertionResult]) {
        let [Some(evaluator), base] = &self.evaluators else { return };
        for limit in &self.limits {
            let Some(result) = results.iter_mut().find(|result| result.line == limit.line) else { continue };
            let arcs = changes[CHANGE].rates.iter().filter(|&&(arc, _)| {
                let utilization = evaluator.get_utilization(&changes[CHANGE], arc);
                let exceeds = |other: Option<f64>| utilization > other.map(|other| other + UTILIZATION_TOLERANCE);
                exceeds(evaluator.get_utilization(&LoadChange::default(), arc))
                    && utilization > Some(limit.value)
                    && limit.is_router_checked[self.network.get_receiver(arc).index()]
                    && exceeds(
                        base.as_ref().and_then(|base| base.get_utilization(&changes[BASE], base.find_own_arc(arc)?)),
                    )
            });
            result.violation_count = arcs.clone().count() as u64;
            result.link = evaluator.find_busiest_link(&changes[CHANGE], arcs.map(|&(arc, _)| arc), self.network);
            result.holds = result.violation_count == 0;
            result.phase = (!result.holds).then_some(0);
        }
    }
}

//! The mergeable result of a comparison, and its conversion to findings.

use super::counts::PathCounts;
use super::overloads::LinkJudge;
use super::reassignment::Reassignment;
use super::route_limits::RouteCounts;
use super::traffic::{TrafficComparison, TrafficOutput};
use crate::assertions::{Checks, UtilizationLimit, describe_failure};
use crate::diff::{CauseFinder, DiffOutput, NEW};
use crate::gate::{SenderExemptions, StateFinding, Subject, count_rejected_originations, format_count};
use crate::replay::PathEvaluator;
use crate::route_counter::{RouteCounter, format_pairs};
use crate::{AssertionResult, Assertions, Diff, FindingKind, LinkLoad, Overloads, RouteCount, Traffic};
use metaroute_engine::Model;
use metaroute_network::{DestinationId, Network, Rate, RouterId};
use serde::{Deserialize, Serialize};

/// The comparison of some slices.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ComparisonOutput {
    pub(super) diff: Option<DiffOutput>,
    pub(super) counts: PathCounts,
    /// `None` unless an assertion limits them.
    pub(super) route_counts: Option<RouteCounts>,
    /// The added originations that no neighbor selects, and those of them that are known to be prohibited everywhere.
    pub(super) unused_originations: Vec<(DestinationId, RouterId)>,
    pub(super) rejected_originations: RouteCounter,
    /// Both versions under the demands of the changed network.
    pub(super) traffic: Option<TrafficOutput>,
    /// Both versions under the demands of the base, if those differ.
    pub(super) traffic_of_base_demands: Option<TrafficOutput>,
    pub(super) tie_changes: super::tie_changes::TieChanges,
    /// Equal in every slice, like the next fields.
    pub(super) has_delays: bool,
    pub(super) removes_demands: bool,
    pub(super) removed_routers: Vec<String>,
    pub(super) inventory_findings: Vec<StateFinding>,
    pub(super) utilization_limits: Vec<UtilizationLimit>,
    pub(crate) exemptions: SenderExemptions,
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
    pub warnings: Vec<String>,
    /// The rate that the base drops under the demands of the changed network.
    pub(crate) base_dropped_rate: Rate,
    pub(crate) reassignment: Reassignment,
    pub(crate) findings: Vec<StateFinding>,
}

impl ComparisonOutput {
    /// Keeps only the totals of the diff, whose details grow with the network and need an explanation.
    pub(crate) fn discard_diff_details(&mut self) {
        self.diff = self.diff.take().map(DiffOutput::into_totals);
        self.traffic.iter_mut().for_each(|traffic| traffic.moves = Default::default());
        self.unused_originations.clear();
    }

    /// Removes the large parts that are equal in all slices. A merge takes them from any output that has them.
    pub(crate) fn omit_repeated_parts(&mut self) {
        self.traffic.iter_mut().chain(&mut self.traffic_of_base_demands).for_each(TrafficOutput::omit_capacities);
        self.counts.violations.omit_name_findings();
        self.utilization_limits.clear();
        self.route_counts.iter_mut().for_each(|counts| counts.limits.clear());
    }

    pub(crate) fn needs_explanation(&self) -> bool {
        self.diff.as_ref().is_some_and(DiffOutput::has_unexplained_samples)
            || self.traffic.as_ref().is_some_and(|traffic| traffic.moves.is_unexplained())
            || !self.unused_originations.is_empty()
    }

    /// Finds the causes of the changes of this merged output. `models` has the base, then the change.
    pub fn explain_changes(&mut self, models: [&Model; 2]) {
        if self.needs_explanation() {
            self.find_causes(CauseFinder::new(
                models.map(|model| PathEvaluator::new(model).into()),
                &Default::default(),
            ));
        }
    }

    pub(crate) fn find_causes(&mut self, finder: CauseFinder) {
        rayon::join(
            || self.diff.iter_mut().for_each(|diff| diff.explain_samples(&finder)),
            || self.traffic.iter_mut().for_each(|traffic| traffic.explain_moves(&finder)),
        );
        count_rejected_originations(
            finder.get_evaluator(NEW),
            self.unused_originations.drain(..),
            &mut self.rejected_originations,
        );
    }

    /// Adds the output of another slice of the same state.
    pub fn merge(&mut self, other: Self) {
        if let (Some(diff), Some(other)) = (&mut self.diff, other.diff) {
            diff.merge(other);
        }
        let matrices = [
            self.traffic.as_mut().zip(other.traffic),
            self.traffic_of_base_demands.as_mut().zip(other.traffic_of_base_demands),
        ];
        matrices.into_iter().flatten().for_each(|(traffic, other)| traffic.merge(other));
        self.counts.merge(other.counts);
        self.tie_changes.merge(other.tie_changes);
        if let Some((counts, other)) = self.route_counts.as_mut().zip(other.route_counts) {
            counts.merge(other);
        }
        self.unused_originations.extend(other.unused_originations);
        if self.utilization_limits.is_empty() {
            self.utilization_limits = other.utilization_limits;
        }
    }

    pub(crate) fn list_link_loads(&self, network: &Network) -> Vec<LinkLoad> {
        self.traffic.as_ref().map(|output| output.finish(network).list_links()).unwrap_or_default()
    }

    /// Ranks the merged output, which has causes only after [`Self::explain_changes`]. `network` is the changed inventory, with or without events.
    pub fn finish(self, assertions: &Assertions, network: &Network) -> Comparison {
        let PathCounts {
            mut violations,
            lost,
            dropped,
            looping,
            discarded,
            mut diverted,
            reassigned,
            base_leak_count,
            origin_changed_count,
            unreachable_count,
            latency,
        } = self.counts;
        let reassignment = reassigned.finish(&mut diverted);
        let leaks = violations.take_counters(Checks::LEAK_INDEX).new;
        let mut findings = [
            self.inventory_findings,
            lost.list_findings(Subject::LostRoutes, |count| {
                format!("the change loses {}", format_count(count, "route"))
            }),
            dropped.list_findings(Subject::DroppedPackets, |count| {
                format!("the change drops the packets of {}", format_pairs(count))
            }),
            looping.list_findings(Subject::LoopingPackets, |count| {
                format!("the change makes the packets of {} loop", format_pairs(count))
            }),
            discarded.list_findings(Subject::DiscardedPackets, |count| {
                format!("the change discards the packets of {}", format_pairs(count))
            }),
            diverted.list_findings(Subject::DivertedPackets, |count| {
                format!("the change diverts the packets of {} to another owner", format_pairs(count))
            }),
            leaks.list_findings(Subject::Leaks, |count| {
                format!("the change leaks {} from a peer or provider to another", format_count(count, "route"))
            }),
        ]
        .concat();
        let (mut results, assertion_findings): (Vec<_>, Vec<_>) =
            violations.finish(assertions, self.diff.is_some()).into_iter().unzip();
        findings.extend(assertion_findings.into_iter().flatten());
        findings.extend(results.iter().filter_map(|result| {
            let (subject, is_allowed) =
                (Subject::Assertion(result.line), self.exemptions.allows_all(FindingKind::Assertion));
            let detail = format!(": {}", result.error.as_ref()?);
            Some(StateFinding { detail, ..StateFinding::new(subject, is_allowed, describe_failure(&result.text)) })
        }));

        let matrices =
            [&self.traffic, &self.traffic_of_base_demands].map(|output| Some(output.as_ref()?.finish(network)));
        let judge = LinkJudge { matrices: matrices.iter().flatten().collect(), network, exemptions: &self.exemptions };
        for limit in &self.utilization_limits {
            let result = results.iter_mut().find(|result| result.line == limit.line);
            result.into_iter().for_each(|result| judge.check_utilization(limit, result, &mut findings));
        }
        findings.extend(
            self.route_counts.iter().flat_map(|counts| counts.check_limits(&mut results, network, &self.exemptions)),
        );
        let overloads = self.diff.as_ref().map(|_| judge.find_overloads(self.removes_demands, &mut findings));
        let traffic = matrices[0].as_ref();
        Comparison {
            lost: lost.refused.finish(),
            leaks: leaks.into_total().finish(),
            base_leak_count,
            removed_routers: self.removed_routers,
            assertions: results,
            traffic: traffic.map(TrafficComparison::summarize_traffic),
            overloads: overloads.unwrap_or_default(),
            warnings: describe_rejected_originations(self.rejected_originations.finish())
                .into_iter()
                .chain(self.tie_changes.format_warnings())
                .collect(),
            base_dropped_rate: traffic.map_or(0, TrafficComparison::get_base_dropped_rate),
            reassignment,
            findings,
            diff: self.diff.map(|diff| Diff {
                origin_changed_count,
                unreachable_count,
                traffic: traffic.map(TrafficComparison::describe_change),
                latency: self.has_delays.then(|| latency.finish(traffic.is_some())),
                ..diff.finish(network)
            }),
        }
    }
}

fn describe_rejected_originations(RouteCount { count, example }: RouteCount) -> Option<String> {
    let (originations, example) = (format_count(count, "new origination"), example?);
    Some(format!("no neighbor accepts {originations}, such as {} at {}", example.prefix, example.router))
}

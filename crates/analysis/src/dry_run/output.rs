//! Merges the slices of a dry run into its report.

use super::DeadEndCounts;
use crate::assertions::list_claim_findings;
use crate::comparison::ComparisonOutput;
use crate::diff::CauseFinder;
use crate::error::Result;
use crate::gate::{StateFinding, Subject, format_count, merge_findings, summarize_names};
use crate::{AssertionResult, Assertions, DryRunReport, FindingKind, PhaseReport, StateComparison, UndecidedAssertion};
use itertools::Itertools;
use metaroute_engine::Totals;
use metaroute_network::{Network, Rate, to_mbps};
use metaroute_report::MemberSet;
use metaroute_report::format_rate;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;

/// The result of some slices of a dry run. A map's key is a phase, or `None` for the inventory with no events.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DryRunOutput {
    pub(super) phases: Vec<PhaseOutput>,
    pub(super) states: BTreeMap<Option<u32>, StateOutput>,
    /// Each phase that deploys a policy while events are in force, and the comparison of that policy with no events.
    pub(super) rollouts: Vec<(u32, ComparisonOutput)>,
    /// Why a state cannot be compared.
    pub(super) errors: BTreeMap<Option<u32>, String>,
    pub(crate) sweep: Option<Box<crate::sweep::SweepOutput>>,
    /// The same in every slice, as are the following.
    pub(super) unknown_names: Vec<String>,

    pub(super) refused_rollouts: Vec<String>,
    /// About the policy, the network and the assertions. Only the first slice has them.
    pub(super) input_warnings: Vec<String>,
    pub(super) warnings: Vec<String>,
    /// Whether `warnings` has those of the [`CauseFinder`].
    pub(super) is_explained: bool,
    /// Also from the [`CauseFinder`], because no slice reads the sources.
    pub(super) truncation: Option<StateFinding>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PhaseOutput {
    pub(super) version: u64,
    /// When each slice started and finished converging, in seconds.
    pub(super) intervals: Vec<[f64; 2]>,
    pub(super) totals: Totals,
    pub(super) dead_ends: DeadEndCounts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct StateOutput {
    pub(super) comparison: ComparisonOutput,
    pub(super) phase_lost_count: u64,
    /// The routes that live routers of the base have in phase 0 and lack in this state.
    pub(super) base_phase_lost_count: u64,
    /// The results of `never` with the sessions of their new violations. Only the first slice has them.
    pub(super) claims: Vec<(AssertionResult, MemberSet)>,
}

/// The part of a dry run's output that no event changes: its comparison with no events.
#[derive(Clone, Debug)]
pub struct InventoryComparison(Arc<StateOutput>);

impl crate::JobOutput {
    /// Returns `None` unless this is the merged output of a dry run with events in force.
    pub fn get_inventory_comparison(&self) -> Option<InventoryComparison> {
        let crate::job::TaskOutput::DryRun(output) = &*self.0 else { return None };
        Some(InventoryComparison(output.states.get(&None)?.clone().into()))
    }

    /// Completes the merged output of a dry run that has skipped the inventory.
    pub fn insert_inventory_comparison(&mut self, comparison: &InventoryComparison) {
        if let crate::job::TaskOutput::DryRun(output) = &mut *self.0 {
            output.states.insert(None, StateOutput::clone(&comparison.0));
        }
    }

    /// Removes from this output of `slices` the large parts that the output of the first slice has too.
    pub fn omit_repeated_parts(mut self, slices: impl Into<crate::SliceSet>) -> Self {
        if let (crate::job::TaskOutput::DryRun(output), false) = (&mut *self.0, slices.into().owns_item(0)) {
            output.states.values_mut().for_each(|state| state.comparison.omit_repeated_parts());
            output.sweep.iter_mut().for_each(|sweep| sweep.omit_repeated_parts());
        }
        self
    }

    /// Finds the causes of the changes in the merged output of a dry run, if any lacks one.
    pub fn explain_changes(&mut self, create_finder: impl FnOnce() -> Result<CauseFinder>) -> Result<()> {
        let crate::job::TaskOutput::DryRun(output) = &mut *self.0 else { return Ok(()) };
        output.explain_changes(create_finder)
    }

    /// Returns the load of each link direction that carries traffic in phase 0. Only a dry run has loads.
    pub fn list_link_loads(&self, network: &Network) -> Vec<crate::LinkLoad> {
        let crate::job::TaskOutput::DryRun(output) = &*self.0 else { return Vec::new() };
        output.states.get(&Some(0)).map(|state| state.comparison.list_link_loads(network)).unwrap_or_default()
    }
}

impl DryRunOutput {
    /// Only phase 0 has the details of a diff. It does nothing the second time.
    pub(super) fn explain_changes(&mut self, create_finder: impl FnOnce() -> Result<CauseFinder>) -> Result<()> {
        let Some(state) = self.states.get_mut(&Some(0)).filter(|_| !self.is_explained) else { return Ok(()) };
        let finder = create_finder()?;
        self.warnings.extend_from_slice(&finder.warnings);
        let is_allowed = state.comparison.exemptions.allows_all(FindingKind::Truncation);
        self.truncation = finder.truncation.clone().map(|finding| StateFinding { is_allowed, ..finding });
        if state.comparison.needs_explanation() {
            state.comparison.find_causes(finder);
        }
        self.is_explained = true;
        Ok(())
    }

    /// Adds `seconds` to every recorded time.
    pub(crate) fn shift_clock(&mut self, seconds: f64) {
        self.phases.iter_mut().flat_map(|phase| &mut phase.intervals).flatten().for_each(|time| *time += seconds);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (phase, other) in self.phases.iter_mut().zip(other.phases) {
            phase.intervals.extend(other.intervals);
            phase.totals += other.totals;
            phase.dead_ends = std::mem::take(&mut phase.dead_ends).merge(other.dead_ends);
        }
        for (phase, other) in other.states {
            match self.states.entry(phase) {
                Entry::Vacant(entry) => _ = entry.insert(other),
                Entry::Occupied(mut entry) => {
                    entry.get_mut().comparison.merge(other.comparison);
                    entry.get_mut().phase_lost_count += other.phase_lost_count;
                    entry.get_mut().base_phase_lost_count += other.base_phase_lost_count;
                    entry.get_mut().claims.extend(other.claims);
                }
            }
        }
        self.rollouts.iter_mut().zip(other.rollouts).for_each(|((_, own), (_, other))| own.merge(other));
        self.errors.extend(other.errors);
        self.input_warnings.extend(other.input_warnings);
        if let Some((sweep, other)) = self.sweep.as_mut().zip(other.sweep) {
            sweep.merge(*other);
        }
    }

    pub(crate) fn finish(self, assertions: &Assertions, network: &Network) -> DryRunReport {
        let Self {
            phases,
            states,
            rollouts,
            errors,
            unknown_names,
            refused_rollouts,
            input_warnings,
            warnings,
            truncation,
            ..
        } = self;
        let mut warnings = [input_warnings, warnings].concat();
        let phases = phases.into_iter().enumerate().map(|(index, phase)| {
            warnings.extend(phase.dead_ends.list_warnings(index));
            PhaseReport::from_totals(&phase.totals, phase.version, measure_union(phase.intervals), network)
        });
        let mut report =
            DryRunReport { phases: phases.collect(), unknown_names, refused_rollouts, warnings, ..Default::default() };
        let (mut comparisons, mut results, mut findings) = (BTreeMap::new(), Vec::new(), Vec::new());
        if let Some(names) = summarize_names(&report.unknown_names) {
            let is_allowed =
                states.values().any(|state| state.comparison.exemptions.allows_all(FindingKind::UnknownName));
            let finding = StateFinding::new(
                Subject::UnknownNames,
                is_allowed,
                format!("the policy names what the network lacks: {names}"),
            );
            let members = Some(MemberSet::from_items(report.unknown_names.iter().map(|name| (name.clone(), 0))));
            findings.push((Some(0), StateFinding { count: report.unknown_names.len() as u64, members, ..finding }));
        }
        findings.extend(truncation.map(|finding| (Some(0), finding)));
        let (mut reassignments, mut base_losses) = (Vec::new(), Vec::new());
        for (phase, StateOutput { comparison, phase_lost_count, base_phase_lost_count, claims }) in states {
            let is_allowed = comparison.exemptions.allows_all(FindingKind::Assertion);
            findings.extend(list_claim_findings(&claims, is_allowed).map(|finding| (phase, finding)));
            let comparison = comparison.finish(assertions, network);
            let is_loss = |kind| matches!(kind, FindingKind::Loss | FindingKind::Discard | FindingKind::Loop);
            let has_loss = comparison.findings.iter().any(|finding| is_loss(finding.subject.get_kind()));
            findings.extend(comparison.findings.into_iter().map(|finding| (phase, finding)));
            reassignments.push((phase, comparison.reassignment));
            let set_phase = |result: AssertionResult| AssertionResult { phase: result.phase.and(phase), ..result };
            let claims = claims.into_iter().map(|(result, _)| result);
            results.extend(comparison.assertions.into_iter().chain(claims).map(|result| (phase, set_phase(result))));
            if let Some(index) = phase {
                report.phases[index as usize].traffic = comparison.traffic;
                base_losses.push((index, base_phase_lost_count, comparison.base_dropped_rate));
            }
            let Some(diff) = comparison.diff else { continue };
            let state = StateComparison {
                phase,
                error: None,
                phase_lost_count,
                lost_count: diff.lost_count,
                gained_count: diff.gained_count,
                changed_count: diff.changed_count,
                unexpected_losses: comparison.lost,
                leaks: comparison.leaks,
                base_leak_count: comparison.base_leak_count,
                overloads: comparison.overloads,
            };
            comparisons.insert(phase, state);
            if phase == Some(0) {
                (report.diff, report.removed_routers) = (Some(diff), comparison.removed_routers);
                report.warnings.extend(comparison.warnings);
                let dropped_mbps =
                    report.diff.as_ref().and_then(|diff| Some(diff.traffic.as_ref()?.newly_dropped_mbps));
                report.warnings.extend(dropped_mbps.filter(|&mbps| mbps > 0.0 && !has_loss).map(|mbps| {
                    format!(
                        "the change drops {mbps} Mb/s that was delivered; that is no `loss`, because the policy filters or \
                         discards those prefixes"
                    )
                }));
            }
        }
        for (phase, comparison) in rollouts {
            findings.extend(comparison.finish(assertions, network).findings.into_iter().map(|finding| {
                (Some(phase), StateFinding { detail: format!(" once its events end{}", finding.detail), ..finding })
            }));
        }
        // A tie goes to phase 0, then to the earlier state.
        let largest =
            reassignments.into_iter().rev().max_by_key(|(phase, moved)| (moved.pairs.count, *phase == Some(0)));
        report.warnings.splice(..0, largest.and_then(|(phase, moved)| moved.format_warning(phase)));
        report.warnings.extend(describe_base_losses(&base_losses));
        for (phase, error) in errors {
            comparisons.insert(phase, StateComparison { phase, error: Some(error), ..Default::default() });
        }
        let (undecided, assertions): (Vec<_>, _) =
            select_results(results).into_iter().partition(|result| result.holds && result.is_partial);
        let undecided = undecided.into_iter().map(|AssertionResult { line, text, warning, .. }| {
            let reason = warning.unwrap_or("only the prefixes that the change can affect were checked".into());
            UndecidedAssertion { line, text, reason }
        });
        let removes_relations = findings.iter().any(|(_, finding)| finding.subject == Subject::RemovedRelations);
        let (findings, allowed_findings) = merge_findings(findings, network);
        DryRunReport {
            removes_relations,
            findings,
            allowed_findings: allowed_findings.into(),
            comparisons: comparisons.into_values().collect(),
            assertions,
            undecided_assertions: undecided.collect(),
            ..report
        }
    }
}

/// Returns a warning if the base loses routes or traffic of phase 0 in a later phase.
///
/// Each of `losses` has a phase, the lost route count of the base and its dropped rate. The first is phase 0.
fn describe_base_losses(losses: &[(u32, u64, Rate)]) -> Option<String> {
    let (&(_, _, initial_rate), later_losses) = losses.split_first()?;
    let descriptions = later_losses.iter().filter_map(|&(phase, route_count, dropped_rate)| {
        let routes = (route_count > 0).then(|| format_count(route_count, "route"));
        let traffic = (dropped_rate > initial_rate).then(|| format_rate(to_mbps(dropped_rate - initial_rate)));
        let amounts = routes.into_iter().chain(traffic).join(" and ");
        (!amounts.is_empty()).then(|| format!("{amounts} in phase {phase}"))
    });
    let descriptions = summarize_names(&descriptions.collect_vec())?;
    Some(format!("the events break the base too: it loses {descriptions}. The gate does not refuse those losses"))
}

/// Selects one result for each assertion: its first regression, or else its first failure, or else its first warning.
/// The state with no events comes last.
fn select_results(mut results: Vec<(Option<u32>, AssertionResult)>) -> Vec<AssertionResult> {
    results.sort_by_key(|(phase, result)| {
        (
            result.line,
            !result.is_regression(),
            result.holds,
            result.holds && !result.is_partial,
            result.holds && result.warning.is_none(),
            phase.is_none(),
            *phase,
        )
    });
    results.into_iter().map(|(_, result)| result).dedup_by(|first, second| first.line == second.line).collect()
}

/// Returns the length of the union of `intervals`: the wall time in which at least one slice was converging.
fn measure_union(mut intervals: Vec<[f64; 2]>) -> f64 {
    intervals.sort_by(|first, second| first[0].total_cmp(&second[0]));
    let disjoint = intervals.into_iter().coalesce(|first, second| match second[0] <= first[1] {
        true => Ok([first[0], first[1].max(second[1])]),
        false => Err((first, second)),
    });
    disjoint.map(|[start, end]| end - start).sum()
}

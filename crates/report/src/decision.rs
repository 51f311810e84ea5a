//! Decides from the report of a dry run whether the change passes.

use super::overrides::format_flag;
use super::{FindingKind, Overrides, Verdict, VerdictState};
use crate::{DryRunReport, StateComparison};
use itertools::Itertools;
use thousands::Separable;

/// The most findings of one kind, routers or names that a reason lists.
const LIST_LIMIT: usize = 3;

impl Verdict {
    /// Completes the verdict of a policy check with the gate's decision on `report`.
    pub fn judge_report(self, report: DryRunReport, mut overrides: Overrides) -> Self {
        if self.authorization.as_ref().is_some_and(|authorization| authorization.is_emergency) {
            // The cluster chose these overrides, so the verdict lists only those that were needed.
            overrides.allow.retain(|allowance| report.findings.iter().any(|finding| finding.kind == allowance.kind));
        }
        let reason = match &self.authorization {
            Some(authorization) => authorization.find_refusal_reason(&report, &overrides),
            None => report.find_refusal_reason(),
        };
        let state = if reason.is_some() { VerdictState::Refused } else { VerdictState::Passed };
        Self { state, reason, overrides, report, ..self }
    }
}

impl DryRunReport {
    /// Returns why the gate refuses the change, or `None` if it passes. The dry run applied the overrides.
    pub fn find_refusal_reason(&self) -> Option<String> {
        self.join_reasons(|_| true)
    }

    /// Like [`Self::find_refusal_reason`], but of the findings only failed assertions count.
    pub fn find_failure_reason(&self) -> Option<String> {
        self.join_reasons(|kind| kind == FindingKind::Assertion)
    }

    fn join_reasons(&self, is_counted: impl Fn(FindingKind) -> bool) -> Option<String> {
        let mut reasons = self.refused_rollouts.clone();
        reasons.extend(self.describe_failed_phase());
        reasons.extend(self.describe_failed_comparison());
        let refused =
            self.findings.iter().filter(|finding| !finding.is_allowed && is_counted(finding.kind)).collect_vec();
        for findings in refused.chunk_by(|left, right| left.kind == right.kind) {
            let descriptions = findings.iter().take(LIST_LIMIT).map(|finding| &finding.description).join("; ");
            reasons.push(match findings[0].allowance.as_ref().filter(|_| self.diff.is_some()) {
                Some(allowance) => format!("{descriptions} ({} accepts that)", format_flag("--allow", allowance)),
                None => descriptions,
            });
        }
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }

    fn describe_failed_phase(&self) -> Option<String> {
        let (index, phase) = self.phases.iter().find_position(|phase| !phase.is_successful())?;
        Some(match phase.converged {
            true => format!("the audit of phase {index} found {} violations", phase.violation_count),
            false => format!("phase {index} did not converge"),
        })
    }

    fn describe_failed_comparison(&self) -> Option<String> {
        let state = self.find_worst_state(|state| state.error.is_some().into())?;
        Some(format!("the change cannot be judged{}: {}", qualify_state(state.phase), state.error.as_ref()?))
    }

    /// Returns the state with the highest positive count. A tie goes to phase 0, then to the earlier state.
    pub fn find_worst_state(&self, get_count: impl Fn(&StateComparison) -> u64) -> Option<&StateComparison> {
        let states = self.comparisons.iter().rev().filter(|state| get_count(state) > 0);
        states.max_by_key(|state| (get_count(state), state.phase == Some(0)))
    }
}

/// Returns the words that name a state after a finding. Phase 0 needs none.
pub fn qualify_state(phase: Option<u32>) -> String {
    match phase {
        None => " once the events in force end".to_owned(),
        Some(0) => String::new(),
        Some(phase) => format!(" in phase {phase}"),
    }
}

pub fn format_count(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", count.separate_with_commas(), if count == 1 { "" } else { "s" })
}

/// Joins the first of `names`, or returns `None` if there are none.
pub fn summarize_names(names: &[String]) -> Option<String> {
    summarize_first_names(names, names.len())
}

/// As [`summarize_names`], for the first `names` of `count`.
pub fn summarize_first_names(names: &[String], count: usize) -> Option<String> {
    let (listed, count) = (names.chunks(LIST_LIMIT).next()?.join(", "), count.max(names.len()));
    Some(if count > LIST_LIMIT { format!("{listed} and {} more", count - LIST_LIMIT) } else { listed })
}

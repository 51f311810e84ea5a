//! Decides from the report of a dry run whether the change passes.

use super::{Allowance, Overrides, Verdict, VerdictState};
use crate::render::format_link;
use crate::{DryRunReport, RouteExample, StateComparison};
use itertools::Itertools;
use thousands::Separable;

/// The most assertions, routers or names that a reason lists.
const LIST_LIMIT: usize = 3;

impl Verdict {
    /// Completes the verdict of a policy check with the gate's decision on `report`.
    pub fn judge_report(self, report: DryRunReport, overrides: Overrides) -> Self {
        let reason = report.find_refusal_reason(&overrides);
        let state = if reason.is_some() { VerdictState::Refused } else { VerdictState::Passed };
        Self { state, reason, overrides, report, ..self }
    }
}

impl DryRunReport {
    /// Returns why the gate refuses the change, or `None` if it passes. The dry run applied `overrides.allow_loss_to`.
    pub fn find_refusal_reason(&self, overrides: &Overrides) -> Option<String> {
        let is_refused = |allowance| !overrides.allow.contains(&allowance);
        let mut reasons = self.refused_rollouts.clone();
        reasons.extend(self.describe_failed_phase());
        reasons.extend(self.describe_failed_comparison());
        if is_refused(Allowance::Assertion) {
            let regressions = self.assertions.iter().filter(|result| result.is_regression()).take(LIST_LIMIT);
            reasons.extend(
                regressions.map(|result| format!("assertion `{}` failed{}", result.text, qualify_state(result.phase))),
            );
        }
        if !overrides.allow_loss {
            reasons.extend(self.describe_removed_routers());
            reasons.extend(self.describe_loss());
        }
        if self.removes_relations && is_refused(Allowance::Leak) {
            reasons.push(
                "the change leaves links without a `relation`, which hides leaks (--allow leak accepts that)".into(),
            );
        }
        reasons.extend(self.describe_leak().filter(|_| is_refused(Allowance::Leak)));
        reasons.extend(self.describe_overload().filter(|_| is_refused(Allowance::Overload)));
        reasons.extend(self.describe_unknown_names().filter(|_| is_refused(Allowance::UnknownName)));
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

    fn describe_removed_routers(&self) -> Option<String> {
        let (routers, names) = (format_count(self.removed_routers.len() as u64, "router"), &self.removed_routers);
        Some(format!("the change removes {routers}: {} (--allow-loss accepts that)", summarize_names(names)?))
    }

    fn describe_loss(&self) -> Option<String> {
        let state = self.find_worst_state(|state| state.unexpected_losses.count)?;
        Some(format!(
            "the change loses {}{}{}{} (--allow-loss accepts that)",
            format_count(state.unexpected_losses.count, "route"),
            if state.unexpected_losses.count < state.lost_count { " outside --allow-loss-to" } else { "" },
            qualify_state(state.phase),
            format_example(state.unexpected_losses.example.as_ref()),
        ))
    }

    fn describe_leak(&self) -> Option<String> {
        // A policy that ignores `relation` moves a few of its many leaks with every edit.
        let state = self
            .find_worst_state(|state| if state.leaks.count >= state.base_leak_count { state.leaks.count } else { 0 })?;
        Some(format!(
            "the change leaks {} from a peer or provider to another{}{} (--allow leak accepts that)",
            format_count(state.leaks.count, "route"),
            qualify_state(state.phase),
            format_example(state.leaks.example.as_ref()),
        ))
    }

    fn describe_overload(&self) -> Option<String> {
        let Some(state) = self.find_worst_state(|state| state.overloads.count) else {
            let error = self.comparisons.iter().find_map(|state| state.overloads.error.as_ref())?;
            return Some(format!("{error}, so it could hide an overload (--allow overload accepts that)"));
        };
        Some(format!(
            "the change overloads {}{}, such as {} (--allow overload accepts that)",
            format_count(state.overloads.count, "link"),
            qualify_state(state.phase),
            format_link(state.overloads.example.as_ref()?),
        ))
    }

    fn describe_unknown_names(&self) -> Option<String> {
        let names = summarize_names(&self.unknown_names)?;
        Some(format!("the policy names what the network lacks: {names} (--allow unknown-name accepts that)"))
    }

    /// Returns the state with the highest positive count. A tie goes to phase 0, then to the earlier state.
    pub(crate) fn find_worst_state(&self, get_count: impl Fn(&StateComparison) -> u64) -> Option<&StateComparison> {
        let states = self.comparisons.iter().rev().filter(|state| get_count(state) > 0);
        states.max_by_key(|state| (get_count(state), state.phase == Some(0)))
    }
}

/// Returns the words that name a state after a finding. Phase 0 needs none.
pub(crate) fn qualify_state(phase: Option<u32>) -> String {
    match phase {
        None => " once the events in force end".to_owned(),
        Some(0) => String::new(),
        Some(phase) => format!(" in phase {phase}"),
    }
}

pub(crate) fn format_count(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", count.separate_with_commas(), if count == 1 { "" } else { "s" })
}

fn format_example(example: Option<&RouteExample>) -> String {
    example.map(|route| format!(", such as {} at {}", route.prefix, route.router)).unwrap_or_default()
}

/// Joins the first of `names`, or returns `None` if there are none.
pub(crate) fn summarize_names(names: &[String]) -> Option<String> {
    let listed = names.chunks(LIST_LIMIT).next()?.join(", ");
    Some(if names.len() > LIST_LIMIT { format!("{listed} and {} more", names.len() - LIST_LIMIT) } else { listed })
}

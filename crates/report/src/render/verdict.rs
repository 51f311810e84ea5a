//! Renders verdicts and dry runs. A verdict starts with all that a reviewer needs for a decision.

use super::assertions::{render_assertions, render_undecided_assertions};
use super::diff::{render_diff, summarize_diff};
use super::document::{
    Column::{Left, Right},
    Document, Format,
};
use super::sweep::{add_failures, summarize_sweep};
use super::traffic::{summarize_latency, summarize_traffic};
use super::{format_counts, render_phases};
use crate::decision::{format_count, qualify_state, summarize_names};
use crate::{Authorization, ChangeKind, DryRunReport, Verdict, VerdictState};
use itertools::Itertools;

/// Renders the decision and its reason, a summary of the change and its effect, and then the details.
pub fn render_verdict(verdict: &Verdict, format: Format) -> String {
    let summary = Document::render(format, |document| {
        let effect = summarize_effect(&verdict.report);
        let lines = [
            describe_losses(&verdict.report),
            summarize_authorization(verdict),
            summarize_change(verdict),
            effect,
            summarize_context(verdict),
        ];
        let lines = lines.concat();
        add_summary(document, &format_decision(verdict), verdict.reason.as_deref(), lines);
        add_warnings(document, &verdict.report);
        add_change(document, verdict);
    });
    summary + &render_details(&verdict.report, format)
}

/// Renders only the decision and its reason, as text.
pub fn render_outcome(verdict: &Verdict) -> String {
    let reason = verdict.reason.as_deref();
    Document::render(Format::Text, |document| add_summary(document, &format_decision(verdict), reason, Vec::new()))
}

/// Renders the report of `simulate` under a title.
pub fn render_simulation(title: &str, reason: Option<&str>, report: &DryRunReport, format: Format) -> String {
    let summary = Document::render(format, |document| {
        add_summary(document, title, reason, summarize_effect(report));
        add_warnings(document, report);
    });
    summary + &render_details(report, format)
}

/// Renders the effect, warnings, assertions, diff and phases of a dry run.
pub fn render_dry_run(report: &DryRunReport, format: Format) -> String {
    let summary = Document::render(format, |document| {
        document.add_list(&summarize_effect(report));
        add_warnings(document, report);
    });
    summary + &render_details(report, format)
}

fn format_decision(verdict: &Verdict) -> String {
    let outcome = match verdict.deployed_version {
        Some(version) => format!(", and deployed as version {version}"),
        None => if verdict.is_closed { ", but its change request is closed" } else { "" }.to_owned(),
    };
    let qualifier = match (verdict.state, verdict.version) {
        (VerdictState::Passed, _) => format!(" against version {}{outcome}", verdict.base_version),
        (_, Some(version)) if verdict.is_unchanged => format!(" already, as version {version}; nothing changed"),
        (VerdictState::Committed | VerdictState::Deployed, Some(version)) => format!(" as version {version}"),
        _ => "; nothing changed".to_owned(),
    };
    format!("Policy {}: {}{qualifier}.", verdict.policy_name, verdict.state)
}

fn add_summary(document: &mut Document, title: &str, reason: Option<&str>, mut lines: Vec<String>) {
    document.add_heading(title);
    match reason {
        Some(diagnostic) if diagnostic.contains('\n') => document.add_code_block(diagnostic),
        Some(reason) => lines.insert(0, format!("Reason: {reason}")),
        None => {}
    }
    document.add_list(&lines);
}

fn add_warnings(document: &mut Document, report: &DryRunReport) {
    report.warnings.iter().for_each(|warning| document.add_paragraph(&format!("Warning: {warning}")));
}

/// Returns the main cause of the lost routes, if there are any.
fn describe_losses(report: &DryRunReport) -> Vec<String> {
    let causes = report.diff.iter().flat_map(|diff| &diff.causes).filter(|cause| cause.kind == ChangeKind::Lost);
    causes.take(1).map(|cause| format!("Main cause of the losses: {}", cause.description)).collect()
}

fn summarize_authorization(verdict: &Verdict) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(Authorization { change_request, approvers, deployer, is_emergency, .. }) = &verdict.authorization {
        lines.extend(is_emergency.then(|| format!("Emergency rollback by {}, without approval.", verdict.author)));
        lines.extend(change_request.as_ref().zip(deployer.as_ref()).map(|(id, deployer)| {
            let approvers = summarize_names(approvers).unwrap_or("nobody".to_owned());
            format!("Change request {id} by {}, approved by {approvers}, submitted by {deployer}.", verdict.author)
        }));
    }
    lines.extend(verdict.attached_assertions.iter().map(|text| format!("Until it is undone: {text}")));
    let restored = verdict.restored_assertions.iter();
    lines.extend(restored.map(|own| format!("Again until version {} is undone: {}", own.version, own.text)));
    let detached = verdict.detached_versions.iter();
    lines.extend(detached.map(|version| format!("It ends the assertions that are attached to version {version}.")));
    lines
}

fn summarize_change(verdict: &Verdict) -> Vec<String> {
    let overrides = (!verdict.overrides.is_empty()).then(|| format!("Overrides: {}", verdict.overrides));
    let source = verdict.source_diff.as_ref().map(|diff| {
        let files = format_count(diff.changed_file_count as u64, "file");
        let size = match diff.changed_file_count {
            0 => "unchanged".to_owned(),
            _ => format!("+{} -{} lines in {files}", diff.added_line_count, diff.removed_line_count),
        };
        let rollback = verdict.rollback_version.map(|version| format!("a rollback to version {version}"));
        let merge = (verdict.merge_base_version)
            .map(|version| format!("an edit of version {version} merged into version {}", verdict.base_version));
        format!("Source: {}.", [Some(size), rollback, merge].into_iter().flatten().join(", "))
    });
    let inventory = verdict.inventory_diff.as_ref().filter(|diff| !diff.is_empty());
    let compatibility = match &verdict.incompatibility {
        Some(reason) => Some(format!("Compatibility: {reason}.")),
        None => verdict.is_compatible.then(|| "Compatibility: routers can take this change one at a time.".to_owned()),
    };
    let lines = [overrides, source, compatibility, inventory.map(|diff| format!("Inventory: {diff}."))];
    verdict.reversals.iter().cloned().chain(lines.into_iter().flatten()).collect()
}

fn summarize_effect(report: &DryRunReport) -> Vec<String> {
    let allowed =
        report.findings.iter().filter(|finding| finding.is_allowed).map(|finding| finding.description.clone());
    let mut lines =
        Vec::from_iter(summarize_names(&allowed.collect_vec()).map(|findings| format!("Allowed: {findings}.")));
    lines.extend(report.diff.iter().flat_map(summarize_diff));
    lines.extend(summarize_traffic(report));
    lines.extend(report.diff.as_ref().and_then(|diff| diff.latency.as_ref()).map(summarize_latency));
    if let Some(state) = report.find_worst_state(|state| state.lost_count).filter(|state| state.phase != Some(0)) {
        lines.push(format!(
            "The change loses {}{}.",
            format_count(state.lost_count, "route"),
            qualify_state(state.phase)
        ));
    }
    if let Some(state) = report.find_worst_state(|state| state.phase_lost_count) {
        let routes = format_count(state.phase_lost_count, "route");
        lines.push(format!(
            "The network lacks {routes} of phase 0{}, the most of any phase.",
            qualify_state(state.phase)
        ));
    }
    if let Some(state) = report.find_worst_state(|state| state.leaks.count) {
        let ([new, old], qualifier) =
            (format_counts([state.leaks.count, state.base_leak_count]), qualify_state(state.phase));
        lines.push(format!("Paths that are not valley-free{qualifier}: {new} new, {old} in the base."));
    }
    lines.extend(report.sweep.as_deref().map(summarize_sweep));
    if report.assertions.len() + report.undecided_assertions.len() > 0 {
        let counts = report.assertions.iter().counts_by(|result| (result.holds, result.is_regression()));
        let [failed, already_failing, ok] =
            [(false, true), (false, false), (true, false)].map(|outcome| counts.get(&outcome).unwrap_or(&0));
        let undecided = match report.undecided_assertions.len() {
            0 => String::new(),
            count => format!(", {count} not checked in full"),
        };
        lines.push(format!("Assertions: {failed} failed, {already_failing} already failing, {ok} ok{undecided}."));
    }
    lines
}

fn summarize_context(verdict: &Verdict) -> Vec<String> {
    let events = crate::summarize_first_names(&verdict.events, verdict.event_count)
        .map(|events| format!("Events in force: {events}"));
    let id = verdict.request_id.as_ref();
    let is_pending = verdict.deployed_version.is_none() && !verdict.is_closed;
    let is_deployable = verdict.edit_hash.is_some() && verdict.state == VerdictState::Passed && is_pending;
    let command = id.filter(|_| is_deployable).map(|id| format!("To deploy exactly this edit: rollout --verdict {id}"));
    [events, id.map(|id| format!("Request ID: {id}")), command].into_iter().flatten().collect()
}

fn add_change(document: &mut Document, verdict: &Verdict) {
    if let Some(diff) = verdict.source_diff.as_ref().filter(|diff| !diff.text.is_empty()) {
        document.add_heading(if diff.is_truncated { "Source diff (truncated)" } else { "Source diff" });
        document.add_code_block(&diff.text);
    }
    if let Some(diff) = &verdict.inventory_diff {
        let tables = [("routers", &diff.routers), ("links", &diff.links), ("destinations", &diff.destinations)];
        let rows = (tables.into_iter())
            .flat_map(|(name, table)| table.samples.iter().map(move |sample| [format!("{name}.csv"), sample.clone()]));
        document.add_table("First differences of the inventory", [Left("file"), Left("row")], rows);
    }
}

fn render_details(report: &DryRunReport, format: Format) -> String {
    let head = Document::render(format, |document| {
        report.sweep.iter().for_each(|sweep| add_failures(document, sweep));
        if report.comparisons.len() > 1 {
            add_states(document, report);
        }
    });
    let diff = report.diff.as_ref().map(|diff| render_diff(diff, format)).unwrap_or_default();
    head + &render_assertions(&report.assertions, format)
        + &render_undecided_assertions(&report.undecided_assertions, format)
        + &diff
        + &render_phases(&report.phases, format)
}

fn add_states(document: &mut Document, report: &DryRunReport) {
    let rows = report.comparisons.iter().map(|state| {
        let name = state.phase.map_or("no events".to_owned(), |phase| format!("phase {phase}"));
        let counts = format_counts([state.phase_lost_count, state.lost_count, state.gained_count, state.changed_count]);
        let [phase_lost, lost, gained, changed] =
            counts.map(|count| if state.error.is_some() { "unknown".to_owned() } else { count });
        [name, if state.phase > Some(0) { phase_lost } else { String::new() }, lost, gained, changed]
    });
    let columns =
        [Left("state"), Right("lost since phase 0"), Right("lost by the change"), Right("gained"), Right("changed")];
    document.add_table("Routes in each state, compared with the base after the same events", columns, rows);
}

//! `metaroute verdict`, and the printing and exit status of any verdict.

use super::{ClusterArguments, text::summarize_list};
use crate::commands::overrides::OverrideArguments;
use crate::output::{ExitStatus, Output, replace_controls};
use crate::output_files::MarkdownFile;
use anyhow::Context;
use itertools::Itertools;
use metaroute_analysis::{Format, render_dry_run, render_verdict};
use metaroute_api::{Verdict, VerdictQuery, VerdictState};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The request ID that `verify` or `rollout` printed
    request_id: String,
    #[command(flatten)]
    report: ReportArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let query = VerdictQuery { request_id: self.request_id };
        self.report.report_verdict(output, || Ok(self.cluster.connect("Reading the verdict")?.get_verdict(&query)?))
    }
}

/// The flags of every command that judges a change.
#[derive(clap::Args)]
pub(super) struct GateArguments {
    #[command(flatten)]
    pub(super) overrides: OverrideArguments,
    #[command(flatten)]
    pub(super) report: ReportArguments,
}

/// The flags of every command that ends in a verdict.
#[derive(clap::Args)]
pub(super) struct ReportArguments {
    #[command(flatten)]
    markdown: MarkdownFile,
}

impl ReportArguments {
    /// Prints and saves the verdict that `request_verdict` returns.
    pub(super) fn report_verdict(
        &self,
        output: Output,
        request_verdict: impl FnOnce() -> anyhow::Result<Verdict>,
    ) -> anyhow::Result<ExitStatus> {
        self.markdown.clear_report()?;
        let verdict = request_verdict()?;
        let Verdict { policy_name, state, reason, report, .. } = &verdict;
        let render = || render_verdict(policy_name, &state.to_string(), reason.as_deref(), report, Format::Markdown);
        self.markdown.write_report(render).with_context(|| format!("the verdict is `{state}`"))?;
        print_verdict(&verdict, output)
    }
}

pub(super) fn print_verdict(verdict: &Verdict, output: Output) -> anyhow::Result<ExitStatus> {
    output.print_report(verdict, || render_verdict_text(verdict))?;
    Ok(get_exit_status(verdict.state))
}

pub(super) fn get_exit_status(state: VerdictState) -> ExitStatus {
    match state {
        VerdictState::Passed | VerdictState::Deployed => ExitStatus::Success,
        VerdictState::Rejected | VerdictState::Refused => ExitStatus::NegativeVerdict,
        VerdictState::Committed => ExitStatus::Unavailable,
    }
}

/// The details, then the outcome, which stays in view at the end of the terminal.
pub(super) fn render_verdict_text(verdict: &Verdict) -> String {
    let mut text = render_dry_run(&verdict.report, Format::Text);
    if !verdict.events.is_empty() {
        text += &format!("Events in force: {}\n", replace_controls(&summarize_list(&verdict.events)));
    }
    if !verdict.properties.is_empty() {
        let mut properties = verdict.properties.iter().map(|(name, value)| format!("{name} {value}"));
        text += &format!("Properties: {}\n", properties.join(", "));
    }
    if let Some(request_id) = &verdict.request_id {
        text += &format!("Request ID: {}\n", replace_controls(request_id));
    }
    text + &render_outcome(verdict)
}

pub(super) fn render_outcome(verdict: &Verdict) -> String {
    let Verdict { policy_name, state, base_version, .. } = verdict;
    let qualifier = match (state, verdict.version) {
        (VerdictState::Passed, _) => format!(" against version {base_version}"),
        (VerdictState::Committed | VerdictState::Deployed, Some(version)) => format!(" as version {version}"),
        _ => "; nothing changed".to_owned(),
    };
    let mut text = format!("Policy {policy_name}: {state}{qualifier}.\n");
    if let Some(reason) = &verdict.reason {
        text += &format!("{}\n", reason.trim_end());
    }
    if let (VerdictState::Committed, Some(request_id)) = (state, &verdict.request_id) {
        text += &format!("It completes by itself. To wait for it, repeat the command with --request-id {request_id}\n");
    }
    replace_controls(&text)
}

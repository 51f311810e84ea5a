//! `metaroute verdict`, and the printing and exit status of any verdict.

use super::ClusterArguments;
use crate::commands::overrides::OverrideArguments;
use crate::output::{ExitStatus, Output, replace_controls, warn_if_unreported};
use crate::output_files::MarkdownFile;
use anyhow::Context;
use metaroute_analysis::{Format, render_verdict};
use metaroute_api::{Verdict, VerdictQuery, VerdictState, VerifyRequest};

const TERMINAL_HEIGHT: usize = 24;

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
    /// Why the change is made, for its change request and the history
    #[arg(long, short, value_name = "TEXT")]
    pub(super) message: Option<String>,
    /// An assertion that every later change must keep, until this change is undone
    #[arg(long = "assert", value_name = "ASSERTION")]
    pub(super) attached_assertions: Vec<String>,
    #[command(flatten)]
    pub(super) overrides: OverrideArguments,
    #[command(flatten)]
    pub(super) report: ReportArguments,
}

impl GateArguments {
    /// Returns a dry run with these flags, and no change.
    pub(super) fn to_verify_request(&self, cluster: &ClusterArguments) -> VerifyRequest {
        VerifyRequest {
            message: self.message.clone().unwrap_or_default(),
            attached_assertions: self.attached_assertions.clone(),
            overrides: self.overrides.to_overrides(),
            timeout: cluster.timeout,
            ..VerifyRequest::default()
        }
    }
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
        let render = || render_verdict(&verdict, Format::Markdown);
        check_report_write(&verdict, self.markdown.write_report(render))?;
        print_verdict(&verdict, output)
    }
}

pub(super) fn print_verdict(verdict: &Verdict, output: Output) -> anyhow::Result<ExitStatus> {
    check_report_write(verdict, output.print_report(verdict, || render_verdict_text(verdict)))?;
    Ok(get_exit_status(verdict.state))
}

/// Returns the error of `result`, unless `verdict` has created a version.
fn check_report_write(verdict: &Verdict, result: anyhow::Result<()>) -> anyhow::Result<()> {
    let Some(version) = verdict.version else {
        return result.with_context(|| format!("the verdict is `{}`", verdict.state));
    };
    warn_if_unreported(result, &format!("version {version} is {}", verdict.state));
    Ok(())
}

pub(super) fn get_exit_status(state: VerdictState) -> ExitStatus {
    match state {
        VerdictState::Passed | VerdictState::Deployed => ExitStatus::Success,
        VerdictState::Rejected | VerdictState::Refused => ExitStatus::NegativeVerdict,
        VerdictState::Committed => ExitStatus::Unavailable,
    }
}

/// The outcome is repeated after a long verdict, so that it stays in view in a terminal.
pub(super) fn render_verdict_text(verdict: &Verdict) -> String {
    let mut text = render_verdict(verdict, Format::Text);
    if !verdict.timings.is_empty() {
        text += "\nTimings, with those of the worker that finished last:\n";
        text.extend(verdict.timings.0.iter().map(|time| format!("{:>10.1} ms  {}\n", time.seconds * 1e3, time.stage)));
    }
    if let Some(slices) = &verdict.slice_timings {
        text += &format!(
            "Slices: half after {:.1} ms, 90% after {:.1} ms, all after {:.1} ms, the last on {}.\n\
             Workers: {}, of which others overtook {}.\n",
            slices.half_seconds * 1e3,
            slices.ninety_percent_seconds * 1e3,
            slices.all_seconds * 1e3,
            slices.last_worker,
            slices.worker_count,
            slices.repeated_count
        );
    }
    let footer =
        if text.lines().count() > TERMINAL_HEIGHT { render_outcome(verdict) } else { render_retry_hint(verdict) };
    text + &footer
}

pub(super) fn render_outcome(verdict: &Verdict) -> String {
    metaroute_analysis::render_outcome(verdict) + &render_retry_hint(verdict)
}

fn render_retry_hint(verdict: &Verdict) -> String {
    let (VerdictState::Committed, Some(request_id)) = (verdict.state, &verdict.request_id) else {
        return String::new();
    };
    let request_id = replace_controls(request_id);
    format!("It completes by itself. To wait for it, repeat the command with --request-id {request_id}\n")
}

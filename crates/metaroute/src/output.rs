//! Exit statuses, and printing of results for people or as JSON.

use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use metaroute_api::{ApiError, ErrorKind};
use serde::Serialize;
use std::{io::Write, time::Duration};

/// The characters that each end of a long line of an error keeps.
const LINE_END_LENGTH: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ExitStatus {
    Success = 0,
    NegativeVerdict = 1,
    BadInput = 2,
    /// The cluster is unreachable, or the outcome is not known yet.
    Unavailable = 3,
}

/// An error with its own exit status. Any other error exits with [`ExitStatus::BadInput`].
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct StatusError {
    pub(crate) status: ExitStatus,
    pub(crate) message: String,
}

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) is_json: bool,
}

impl Output {
    /// Prints `report` as JSON, or the text that `render_text` returns. Colors are removed unless on a terminal.
    pub(crate) fn print_report(
        self,
        report: &impl Serialize,
        render_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        let text = if self.is_json { serde_json::to_string(report)? } else { render_text() };
        Ok(writeln!(anstream::stdout(), "{}", text.trim_end())?)
    }

    /// As [`Self::print_report`], after a change of the cluster that had `outcome`.
    pub(crate) fn print_change_report(
        self,
        report: &impl Serialize,
        outcome: &str,
        render_text: impl FnOnce() -> String,
    ) {
        warn_if_unreported(self.print_report(report, render_text), outcome);
    }

    /// Prints `error` on standard error, and with `--json` on standard output too. Returns its exit status.
    pub(crate) fn print_error(self, error: &anyhow::Error) -> ExitStatus {
        let message = replace_controls(&format!("{error:#}").lines().map(abbreviate_line).join("\n"));
        // Usage errors and policy diagnostics bring their own label.
        let message = message.trim().trim_start_matches("error: ");
        print_diagnostic(format_args!("error: {message}"));
        if self.is_json {
            writeln!(anstream::stdout(), "{}", serde_json::json!({ "error": message })).ok();
        }
        match error.downcast_ref::<ApiError>().map(|error| error.kind) {
            Some(ErrorKind::Busy | ErrorKind::Unavailable | ErrorKind::Timeout | ErrorKind::Internal) => {
                ExitStatus::Unavailable
            }
            _ => error.downcast_ref::<StatusError>().map_or(ExitStatus::BadInput, |error| error.status),
        }
    }
}

/// A failure to write the report of a change is no error, because the exit status must give the `outcome` of that change.
pub(crate) fn warn_if_unreported(result: anyhow::Result<()>, outcome: &str) {
    if let Err(error) = result {
        print_diagnostic(format_args!("warning: {outcome}, but the report is incomplete: {error:#}"));
    }
}

/// Prints a line on standard error. If that fails, as on a full disk, the exit status still has the outcome.
pub(crate) fn print_diagnostic(line: impl std::fmt::Display) {
    writeln!(anstream::stderr(), "{line}").ok();
}

/// Replaces control characters other than line feeds and tabs, so that another user's text cannot control the terminal.
pub(crate) fn replace_controls(text: &str) -> String {
    text.replace(|character: char| character.is_control() && !matches!(character, '\n' | '\t'), " ")
}

/// Omits the middle of a long line, since an error may quote any input.
fn abbreviate_line(line: &str) -> String {
    let mut offsets = line.char_indices().map(|(offset, _)| offset);
    match (offsets.nth(LINE_END_LENGTH), offsets.nth_back(LINE_END_LENGTH - 1)) {
        (Some(start), Some(end)) => format!("{}...{}", &line[..start], &line[end..]),
        _ => line.to_owned(),
    }
}

/// Starts a progress bar on standard error, or a spinner if `length` is unknown. It is hidden unless on a terminal.
pub(crate) fn start_progress(message: &str, length: Option<u64>) -> ProgressBar {
    let (progress, template) = match length {
        Some(length) => (ProgressBar::new(length), "{msg} {bar:30} {percent}% {elapsed}"),
        None => (ProgressBar::new_spinner(), "{spinner} {msg} {elapsed}"),
    };
    let progress = progress
        .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
        .with_message(message.to_owned())
        .with_finish(indicatif::ProgressFinish::AndClear);
    if !progress.is_hidden() {
        progress.enable_steady_tick(Duration::from_millis(100));
    }
    progress
}

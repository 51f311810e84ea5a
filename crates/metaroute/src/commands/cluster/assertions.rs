//! `metaroute assertions`.

use super::{ClusterArguments, requests::report_pending_request};
use crate::output::{ExitStatus, Output, replace_controls};
use itertools::Itertools;
use metaroute_analysis::{AssertionResult, Assertions, Format, render_assertions};
use metaroute_api::{AssertionsFile, Client, VerifyRequest};
use metaroute_network::read_text;
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print the stored assertions
    Show(ClusterArguments),
    /// Replace the stored assertions, except those that are attached to a version
    Set {
        /// The assertions file
        file: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Remove the stored assertions, except those that are attached to a version
    Clear(ClusterArguments),
    /// Remove the assertions that `--assert` attached to a version
    Detach {
        #[arg(value_name = "VERSION")]
        attached_version: u64,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

impl Command {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Show(cluster) => {
                let assertions = cluster.connect("Reading the assertions")?.get_assertions()?;
                let text = if assertions.text.is_empty() { "# No assertions are stored." } else { &assertions.text };
                output.print_report(&assertions, || replace_controls(text))?;
            }
            Self::Set { file, cluster } => {
                let file = AssertionsFile { text: read_assertions(&file)? };
                let client = cluster.connect("Storing the assertions")?;
                if let Some(status) = client.set_assertions(&file)? {
                    return Ok(report_pending_request(output, &status));
                }
                let report = check_newest_version(&client, &cluster, file);
                output.print_change_report(&report, "the assertions are stored", || {
                    replace_controls(&report.render_text())
                });
            }
            Self::Clear(cluster) => {
                if let Some(status) = cluster.connect("Removing the assertions")?.clear_assertions()? {
                    return Ok(report_pending_request(output, &status));
                }
                output.print_change_report(&AssertionsFile::default(), "the assertions are removed", || {
                    "Removed all assertions that are not attached to a version.".to_owned()
                });
            }
            Self::Detach { attached_version, cluster } => {
                if let Some(status) = cluster.connect("Removing the assertions")?.detach_assertions(attached_version)? {
                    return Ok(report_pending_request(output, &status));
                }
                output.print_change_report(
                    &json!({ "detached": attached_version }),
                    "the assertions are removed",
                    || format!("Removed the assertions of version {attached_version}."),
                );
            }
        }
        Ok(ExitStatus::Success)
    }
}

#[derive(serde::Serialize)]
struct StoreReport {
    text: String,
    /// The results for the newest version.
    assertions: Vec<AssertionResult>,
    /// Why there are no results.
    warning: Option<String>,
}

fn check_newest_version(client: &Client, cluster: &ClusterArguments, file: AssertionsFile) -> StoreReport {
    let request = VerifyRequest { assertions: Some(file.text.clone()), timeout: cluster.timeout, ..Default::default() };
    let (assertions, warning) = match client.verify_policy(&request) {
        Ok(verdict) => {
            let undecided = verdict
                .report
                .undecided_assertions
                .first()
                .map(|entry| format!("line {}: {}", entry.line, entry.reason));
            (verdict.report.assertions, verdict.reason.or(undecided))
        }
        Err(error) => (Vec::new(), Some(error.message)),
    };
    StoreReport { text: file.text, assertions, warning }
}

impl StoreReport {
    fn render_text(&self) -> String {
        let failures = self.assertions.iter().filter(|result| !result.holds).cloned().collect_vec();
        let outcome = match (&self.warning, failures.len()) {
            (Some(warning), _) => format!("Warning: the newest version could not be checked against them: {warning}"),
            (None, 0) => "The newest version satisfies all of them.".to_owned(),
            (None, failure_count) => format!(
                "Warning: the newest version already violates {failure_count} of them. The gate refuses only new \
                 violations.\n\n{}",
                render_assertions(&failures, Format::Text)
            ),
        };
        format!("Stored. Every later verdict checks the assertions.\n{outcome}")
    }
}

/// Returns the text of an assertions file. It is parsed here too, so that a syntax error names the file.
pub(super) fn read_assertions(path: &Path) -> anyhow::Result<String> {
    let text = read_text(path)?;
    Assertions::parse(&path.display().to_string(), &text)?;
    Ok(text)
}

//! `metaroute check`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use metaroute_network::NetworkFiles;
use metaroute_plain::{Finding, WitnessValues, find_counterexample};
use metaroute_policy::{DiagnosticReport, Diagnostics, Policy, Sources, compile, compile_submission};
use metaroute_prover::{CheckReport, Witness, check};
use rayon::prelude::*;
use serde::Serialize;

use super::compatibility::Compatibility;
use crate::output::{ExitStatus, Output, print_diagnostic};
use crate::output_files::check_replacement;

/// Describes a counterexample, and marks its directory as one that a later counterexample may replace.
const FINDING_FILE: &str = "counterexample.txt";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The policy files
    #[arg(value_name = "POLICY", required = true)]
    policies: Vec<PathBuf>,
    /// Also prove that routers can run each policy and this earlier version side by side
    #[arg(long, value_name = "POLICY")]
    base: Option<PathBuf>,
    /// If the policy is rejected or not compatible with --base, write a small network that shows the fault to this directory
    #[arg(long, value_name = "DIR")]
    counterexample: Option<PathBuf>,
}

#[derive(Serialize)]
struct FileReport {
    file: String,
    #[serde(flatten)]
    outcome: Outcome,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Outcome {
    Checked {
        #[serde(flatten)]
        report: Box<CheckReport>,
        counterexample: Option<Finding>,
        #[serde(flatten)]
        compatibility: Option<Box<Compatibility>>,
    },
    Failed {
        accepted: bool,
        error: String,
        diagnostics: Vec<DiagnosticReport>,
    },
}

#[derive(Serialize)]
struct Summary<'a> {
    accepted: bool,
    files: &'a [FileReport],
}

pub(super) fn run(arguments: &Arguments, output: Output) -> Result<ExitStatus> {
    let directory = arguments.counterexample.as_deref();
    let base = arguments.base.as_deref().map(|path| anyhow::Ok(compile(&Sources::load(path)?)?)).transpose()?;
    let files = match arguments.policies.as_slice() {
        [path] => vec![check_file(path, base.as_ref(), directory)],
        paths => {
            ensure!(directory.is_none(), "--counterexample takes one policy, but {} were given", paths.len());
            paths.par_iter().map(|path| check_file(path, base.as_ref(), None)).collect()
        }
    };
    let status =
        files.iter().map(FileReport::get_status).max_by_key(|&status| status as u8).unwrap_or(ExitStatus::Success);
    files.iter().for_each(FileReport::print_errors);
    match files.as_slice() {
        [_] if status == ExitStatus::BadInput && !output.is_json => {}
        [file] => output.print_report(file, || file.render_report(directory))?,
        files => output.print_report(&Summary { accepted: status == ExitStatus::Success, files }, || {
            files.iter().map(FileReport::render_summary).join("\n")
        })?,
    }
    Ok(status)
}

fn check_file(path: &Path, base: Option<&Policy>, counterexample_directory: Option<&Path>) -> FileReport {
    let compute_outcome = || -> Result<Outcome> {
        let policy = compile_submission(&Sources::load(path)?)?;
        let report = Box::new(check(&policy));
        // A policy that is accepted only without reflectors has a counterexample with them.
        let reflecting = counterexample_directory.filter(|_| base.is_none()).and_then(|_| policy.permit_reflectors());
        let witness = reflecting.as_ref().map_or_else(|| report.witness.clone(), |policy| check(policy).witness);
        let request = witness.as_ref().zip(counterexample_directory);
        let counterexample = request
            .map(|(witness, directory)| {
                write_counterexample(reflecting.as_ref().unwrap_or(&policy), witness, directory)
            })
            .transpose()?;
        let directory = counterexample_directory.filter(|_| report.accepted);
        let compatibility =
            base.map(|base| Compatibility::check_pair(&policy, base, directory).map(Box::new)).transpose()?;
        Ok(Outcome::Checked { report, counterexample, compatibility })
    };
    let outcome = compute_outcome().unwrap_or_else(|error| {
        let diagnostics = error.downcast_ref().map(Diagnostics::to_reports).unwrap_or_default();
        let error = diagnostics
            .first()
            .map_or_else(|| format!("{error:#}"), |first| format!("{}: {}", first.location, first.message));
        Outcome::Failed { accepted: false, error, diagnostics }
    });
    FileReport { file: path.display().to_string(), outcome }
}

fn write_counterexample(policy: &Policy, witness: &Witness, directory: &Path) -> Result<Finding> {
    let values = WitnessValues { attributes: witness.attributes.clone(), prefix: witness.prefix };
    let counterexample = find_counterexample(policy, &values).context("cannot build a counterexample network")?;
    write_network(&counterexample.files, &counterexample.finding, directory)?;
    Ok(counterexample.finding)
}

pub(super) fn write_network(network: &NetworkFiles, finding: impl std::fmt::Display, directory: &Path) -> Result<()> {
    let (mut files, finding) = (network.list_files(), format!("{finding}\n"));
    if !directory.join(FINDING_FILE).exists() {
        check_replacement(directory, files.clone(), "choose another directory for --counterexample")?;
    }
    files.insert(0, (FINDING_FILE, &finding));
    Ok(metaroute_network::write_files(directory, files)?)
}

impl FileReport {
    fn get_status(&self) -> ExitStatus {
        match &self.outcome {
            Outcome::Checked { report, .. } if report.accepted => ExitStatus::Success,
            Outcome::Checked { .. } => ExitStatus::NegativeVerdict,
            Outcome::Failed { .. } => ExitStatus::BadInput,
        }
    }

    fn print_errors(&self) {
        match &self.outcome {
            Outcome::Checked { .. } => {}
            Outcome::Failed { error, diagnostics, .. } if diagnostics.is_empty() => {
                print_diagnostic(format_args!("error: {error}"))
            }
            Outcome::Failed { diagnostics, .. } => {
                diagnostics.iter().for_each(|diagnostic| print_diagnostic(format_args!("{}\n", diagnostic.rendered)))
            }
        }
    }

    fn render_report(&self, counterexample_directory: Option<&Path>) -> String {
        let Outcome::Checked { report, counterexample, compatibility } = &self.outcome else { return String::new() };
        let finding = counterexample.as_ref().zip(counterexample_directory);
        let finding = finding.map(|(finding, directory)| {
            format!("Wrote a counterexample network to {}.\n{finding}", directory.display())
        });
        let compatibility = compatibility
            .as_ref()
            .map(|compatibility| compatibility.render_report(counterexample_directory.filter(|_| report.accepted)));
        [report.render(true)].into_iter().chain(finding).chain(compatibility).join("\n\n")
    }

    /// The diagnostics and one line for the verdict, without the derivation.
    fn render_summary(&self) -> String {
        let Outcome::Checked { report, compatibility, .. } = &self.outcome else {
            return format!("invalid   {}", self.file);
        };
        let diagnostics = report.diagnostics.iter().map(|diagnostic| format!("\n{}\n", diagnostic.rendered)).join("");
        let compatibility =
            compatibility.iter().map(|compatibility| format!("\n{}", compatibility.render_report(None))).join("");
        format!("{}  {}{diagnostics}{compatibility}", if report.accepted { "accepted" } else { "rejected" }, self.file)
    }
}

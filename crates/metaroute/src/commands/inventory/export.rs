//! `metaroute export`.

use crate::commands::warnings::print_policy_warnings;
use crate::output::{ExitStatus, Output, StatusError, print_diagnostic, start_progress};
use crate::output_files::OutputDirectory;
use metaroute_bird::{ExportDirectory, ExportReport};
use metaroute_network::{ExportError, Network};
use metaroute_policy::{Policy, Sources};
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a BIRD configuration for each router
    Bird(BirdArguments),
    /// Write an FRR configuration for each internal router of a policy with an overlay
    Frr(FrrArguments),
}

#[derive(clap::Args)]
pub(crate) struct BirdArguments {
    /// An accepted policy
    policy: PathBuf,
    /// The network directory
    #[arg(long, value_name = "DIR")]
    network: PathBuf,
    /// The directory to write, or that of the last export to update
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Replace files that were edited or that no export wrote
    #[arg(long)]
    force: bool,
    /// Remove the old generation of an incompatible change; every router must run the last export
    #[arg(long)]
    finish: bool,
}

#[derive(clap::Args)]
pub(crate) struct FrrArguments {
    /// An accepted policy
    policy: PathBuf,
    /// The network directory
    #[arg(long, value_name = "DIR")]
    network: PathBuf,
    #[command(flatten)]
    output_directory: OutputDirectory,
}

fn refuse(message: String) -> anyhow::Error {
    StatusError { status: ExitStatus::NegativeVerdict, message }.into()
}

fn convert_error(error: ExportError) -> anyhow::Error {
    match error {
        ExportError::Inexpressible(_) | ExportError::UnfinishedChange => refuse(error.to_string()),
        error => error.into(),
    }
}

fn load_inputs(policy_path: &Path, network_directory: &Path) -> anyhow::Result<(Policy, Network)> {
    let policy = metaroute_policy::compile_submission(&Sources::load(policy_path)?)?;
    if !metaroute_prover::is_accepted(&policy) {
        let report = metaroute_prover::check(&policy).render(false);
        return Err(refuse(format!("only an accepted policy is exported\n\n{report}")));
    }
    let network = Network::load(network_directory)?;
    print_policy_warnings(&policy, &network);
    Ok((policy, network))
}

impl FrrArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<()> {
        let (policy, network) = load_inputs(&self.policy, &self.network)?;
        let progress = start_progress("Exporting", None);
        let export = metaroute_frr::export_policy(&policy, &network).map_err(convert_error)?;
        self.output_directory.write_files(export.files.iter().map(|(name, text)| (name, text)))?;
        drop(progress);
        export.warnings.iter().for_each(|warning| print_diagnostic(format_args!("Warning: {warning}.")));
        let (directory, router_count) = (self.output_directory.path.display().to_string(), export.files.len());
        let report =
            serde_json::json!({ "directory": directory, "router_count": router_count, "warnings": export.warnings });
        output.print_report(&report, || format!("Exported to {directory}. Routers to configure: {router_count}."))
    }
}

impl BirdArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<()> {
        let (policy, network) = load_inputs(&self.policy, &self.network)?;
        let progress = start_progress("Exporting", None);
        let directory = ExportDirectory { path: &self.output_directory, force: self.force };
        let report = directory.export_policy(&policy, &network, self.finish).map_err(convert_error)?;
        drop(progress);
        if let routers @ [first, ..] = &report.routers_above_max_paths[..] {
            print_diagnostic(format_args!(
                "Warning: {} of the routers, such as {first}, have more links than the `max` of `multipath`. \
                 Where more than `max` tie, BIRD may use other links than the simulation does.",
                routers.len()
            ));
        }
        output.print_report(&report, || render_report(&report))
    }
}

fn render_report(report: &ExportReport) -> String {
    let ExportReport { directory, router_count, generation, port, changed_routers, .. } = report;
    let mut text =
        format!("Exported to {directory}. Routers to configure: {} of {router_count}.", changed_routers.len());
    if changed_routers.len() < *router_count {
        text.extend(changed_routers.iter().map(|name| format!("\n  {name}")));
    }
    if !report.removed_routers.is_empty() {
        text += &format!("\nRouters to stop: {}", report.removed_routers.join(" "));
    }
    if let Some(old) = report.old_generation {
        text += &format!(
            "\nThe policy cannot exchange routes with generation {old}, so it runs beside it as generation \
             {generation}, on TCP port {port}.\nOnce every router runs these files and has converged, export again \
             with --finish."
        );
    }
    text
}

//! `metaroute export`.

use crate::output::{ExitStatus, Output, StatusError, start_progress};
use crate::output_files::OutputDirectory;
use metaroute_bird::{Export, ExportError};
use metaroute_network::Network;
use metaroute_policy::Sources;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a BIRD configuration for each router
    Bird(BirdArguments),
}

#[derive(clap::Args)]
pub(crate) struct BirdArguments {
    /// An accepted policy
    policy: PathBuf,
    /// The network directory
    #[arg(long, value_name = "DIR")]
    network: PathBuf,
    #[command(flatten)]
    output_directory: OutputDirectory,
}

impl BirdArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<()> {
        let refuse = |message| anyhow::Error::new(StatusError { status: ExitStatus::NegativeVerdict, message });
        let policy = metaroute_policy::compile(&Sources::load(&self.policy)?)?;
        if !metaroute_prover::is_accepted(&policy) {
            return Err(refuse(format!(
                "only an accepted policy is exported\n\n{}",
                metaroute_prover::check(&policy).render(false)
            )));
        }
        let progress = start_progress("Exporting", None);
        let network = Network::load(&self.network)?;
        let export = Export::new(&policy, &network).map_err(|error| match error {
            ExportError::Inexpressible(diagnostics) => refuse(diagnostics.to_string()),
            error => error.into(),
        })?;
        self.output_directory.write_files(export.render_files())?;
        drop(progress);
        let (directory, router_count) = (self.output_directory.path.display().to_string(), network.router_count());
        let report = serde_json::json!({ "directory": directory, "router_count": router_count });
        output.print_report(&report, || {
            format!("Wrote {directory}: policy.inc and {router_count} router configurations.")
        })
    }
}

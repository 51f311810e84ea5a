//! The commands that create a version: `rollout`, `rollback` and `network update`.

use super::{ClusterArguments, verdict::GateArguments};
use crate::output::{ExitStatus, Output};
use metaroute_api::{ErrorKind, RolloutRequest, generate_request_id};
use metaroute_network::NetworkFiles;
use metaroute_policy::Sources;
use std::path::PathBuf;

/// The flags of every command that creates a version.
#[derive(clap::Args)]
pub(crate) struct DeploymentArguments {
    /// Why the change is made, for the history
    #[arg(long, short, value_name = "TEXT")]
    message: Option<String>,
    /// Refuse unless this version is the newest
    #[arg(long, value_name = "N")]
    expect_version: Option<u64>,
    /// A retry with the same ID joins this rollout and reports its current state [default: random]
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
    #[command(flatten)]
    gate: GateArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl DeploymentArguments {
    /// Submits the change that `load_change` returns, completed with the flags.
    fn deploy_change(
        self,
        output: Output,
        load_change: impl FnOnce() -> anyhow::Result<RolloutRequest>,
    ) -> anyhow::Result<ExitStatus> {
        self.gate.report.report_verdict(output, || {
            let request = RolloutRequest {
                request_id: self.request_id.unwrap_or_else(generate_request_id),
                expect_version: self.expect_version,
                message: self.message.unwrap_or_default(),
                overrides: self.gate.overrides.to_overrides(),
                timeout: self.cluster.timeout,
                ..load_change()?
            };
            self.cluster.connect("Rollout")?.roll_out(&request).map_err(|mut error| {
                if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Timeout | ErrorKind::Internal) {
                    error.message += "\nThe outcome is not known. To learn it, repeat the command with --request-id ";
                    error.message += &request.request_id;
                }
                error.into()
            })
        })
    }
}

#[derive(clap::Args)]
pub(crate) struct RolloutArguments {
    /// The policy file
    policy: PathBuf,
    /// Replace the network inventory in the same version
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

impl RolloutArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.deployment.deploy_change(output, || {
            let policy = Some(Sources::load(&self.policy)?);
            let network = self.network.as_deref().map(NetworkFiles::read).transpose()?;
            Ok(RolloutRequest { policy, network, ..Default::default() })
        })
    }
}

#[derive(clap::Args)]
pub(crate) struct RollbackArguments {
    /// A version that `history` lists
    #[arg(value_name = "VERSION")]
    rollback_version: u64,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

impl RollbackArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let change = RolloutRequest { rollback_version: Some(self.rollback_version), ..Default::default() };
        self.deployment.deploy_change(output, || Ok(change))
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum NetworkCommand {
    /// Replace the inventory, through the same gate as a rollout
    Update {
        /// The directory with routers.csv, links.csv and destinations.csv
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        /// Judge the inventory as `verify` does, and change nothing
        #[arg(long, conflicts_with_all = ["expect_version", "request_id"])]
        dry_run: bool,
        #[command(flatten)]
        deployment: DeploymentArguments,
    },
}

impl NetworkCommand {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let Self::Update { directory, dry_run, deployment } = self;
        if dry_run {
            return super::verify::verify_inventory(&directory, &deployment.gate, &deployment.cluster, output);
        }
        deployment.deploy_change(output, || {
            Ok(RolloutRequest { network: Some(NetworkFiles::read(&directory)?), ..Default::default() })
        })
    }
}

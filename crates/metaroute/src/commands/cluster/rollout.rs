//! The commands that create a version: `rollout`, `rollback` and `network update`.

use super::{ClusterArguments, checkout::BaseArguments, submission::Submission, verdict::GateArguments};
use crate::output::{ExitStatus, Output};
use metaroute_api::{Base, ErrorKind, RolloutRequest, VerifyRequest, generate_request_id};
use std::path::{Path, PathBuf};

/// The flags of every command that creates a version.
#[derive(clap::Args)]
pub(crate) struct DeploymentArguments {
    /// Refuse unless this version is the newest, instead of merging
    #[arg(long, value_name = "N", conflicts_with = "base_version")]
    expect_version: Option<u64>,
    /// A retry with the same ID joins this rollout and reports its current state [default: random]
    #[arg(long, value_name = "ID")]
    request_id: Option<String>,
    /// Make a version even if it changes nothing
    #[arg(long)]
    allow_empty: bool,
    #[command(flatten)]
    base: BaseArguments,
    #[command(flatten)]
    gate: GateArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl DeploymentArguments {
    /// Judges the directory `network` or a rollback as `verify` does.
    fn verify_change(
        self,
        output: Output,
        network: Option<&Path>,
        change: &RolloutRequest,
    ) -> anyhow::Result<ExitStatus> {
        self.gate.report.report_verdict(output, || {
            let Submission { network, base, .. } = self.base.read_submission(&self.cluster, None, network)?;
            let RolloutRequest { rollback_version, rollback_inventory, .. } = *change;
            let request = self.gate.to_verify_request(&self.cluster);
            let request = VerifyRequest { network, base, rollback_version, rollback_inventory, ..request };
            Ok(self.cluster.connect("Verify")?.verify_policy(&request)?)
        })
    }

    /// Submits `change`, completed with the file `policy`, the directory `network` and the flags.
    fn deploy_change(
        self,
        output: Output,
        policy: Option<&Path>,
        network: Option<&Path>,
        change: RolloutRequest,
    ) -> anyhow::Result<ExitStatus> {
        self.gate.report.report_verdict(output, || {
            let request_id = self.request_id.unwrap_or_else(generate_request_id);
            let client = self.cluster.connect("Rollout")?;
            let rollout = self.base.record_rollout(&self.cluster, &request_id, policy, network)?;
            let request = RolloutRequest {
                expect_version: self.expect_version,
                message: self.gate.message.unwrap_or_default(),
                attached_assertions: self.gate.attached_assertions,
                overrides: self.gate.overrides.to_overrides(),
                timeout: self.cluster.timeout,
                base: Base { allow_empty: self.allow_empty, ..Base::default() },
                ..change
            };
            rollout.send_request(&client, request).map_err(|mut error| {
                if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Timeout | ErrorKind::Internal) {
                    error.message += "\nThe outcome is not known. To learn it, repeat the command with --request-id ";
                    error.message += &request_id;
                }
                error.into()
            })
        })
    }
}

#[derive(clap::Args)]
pub(crate) struct RolloutArguments {
    /// The policy file
    #[arg(required_unless_present = "verdict")]
    policy: Option<PathBuf>,
    /// Deploy the change request that `verify` kept under this ID, with its message and overrides
    #[arg(long, value_name = "ID", conflicts_with_all = ["policy", "network", "base_version", "message", "attached_assertions", "allow_empty", "OverrideArguments"])]
    verdict: Option<String>,
    /// Replace the network inventory in the same version [default: the pulled inventory, if it was edited]
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

impl RolloutArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let change = RolloutRequest { verdict: self.verdict, ..RolloutRequest::default() };
        self.deployment.deploy_change(output, self.policy.as_deref(), self.network.as_deref(), change)
    }
}

#[derive(clap::Args)]
pub(crate) struct RollbackArguments {
    /// A version that `history` lists
    #[arg(value_name = "VERSION")]
    rollback_version: u64,
    /// Also restore the inventory of that version
    #[arg(long)]
    inventory: bool,
    /// Accept the findings that undoing the later versions implies, and skip the approval; the history marks it
    #[arg(long, conflicts_with_all = ["dry_run", "attached_assertions", "OverrideArguments"])]
    emergency: bool,
    /// Judge the rollback as `verify` does, and change nothing
    #[arg(long, conflicts_with_all = ["expect_version", "request_id", "allow_empty"])]
    dry_run: bool,
    #[command(flatten)]
    deployment: DeploymentArguments,
}

impl RollbackArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let change = RolloutRequest {
            rollback_version: Some(self.rollback_version),
            rollback_inventory: self.inventory,
            emergency: self.emergency,
            ..Default::default()
        };
        if self.dry_run {
            return self.deployment.verify_change(output, None, &change);
        }
        self.deployment.deploy_change(output, None, None, change)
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
        #[arg(long, conflicts_with_all = ["expect_version", "request_id", "allow_empty"])]
        dry_run: bool,
        #[command(flatten)]
        deployment: DeploymentArguments,
    },
}

impl NetworkCommand {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let Self::Update { directory, dry_run, deployment } = self;
        if dry_run {
            return deployment.verify_change(output, Some(&directory), &RolloutRequest::default());
        }
        deployment.deploy_change(output, None, Some(&directory), RolloutRequest::default())
    }
}

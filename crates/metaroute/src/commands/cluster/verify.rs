//! `metaroute verify`.

use super::{ClusterArguments, verdict::GateArguments};
use crate::output::{ExitStatus, Output};
use metaroute_api::VerifyRequest;
use metaroute_network::EventScript;
use metaroute_policy::Sources;
use std::path::PathBuf;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The policy file
    policy: PathBuf,
    /// Also simulate these events, after the initial convergence
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    /// Check these assertions instead of the stored ones
    #[arg(long, value_name = "FILE")]
    assertions: Option<PathBuf>,
    #[command(flatten)]
    gate: GateArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.gate.report.report_verdict(output, || {
            let request = VerifyRequest {
                policy: Sources::load(&self.policy)?,
                events: self.events.map(EventScript::load).transpose()?.unwrap_or_default(),
                assertions: self.assertions.as_deref().map(super::assertions::read_assertions).transpose()?,
                overrides: self.gate.overrides.to_overrides(),
                timeout: self.cluster.timeout,
            };
            Ok(self.cluster.connect("Verify")?.verify_policy(&request)?)
        })
    }
}

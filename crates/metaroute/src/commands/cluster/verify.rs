//! `metaroute verify`.

use super::{ClusterArguments, checkout::BaseArguments, submission::Submission, verdict::GateArguments};
use crate::output::{ExitStatus, Output};
use metaroute_api::{Verdict, VerifyRequest, check_policy};
use metaroute_network::EventScript;
use metaroute_policy::Timings;
use std::path::{Path, PathBuf};
use std::time::Instant;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The policy file
    policy: PathBuf,
    /// Judge the policy on this inventory instead of the newest [default: the pulled inventory, if it was edited]
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
    /// Also simulate these events, after the initial convergence
    #[arg(long, value_name = "FILE")]
    events: Option<PathBuf>,
    /// Check these assertions instead of the stored ones
    #[arg(long, value_name = "FILE")]
    assertions: Option<PathBuf>,
    /// Also list the single failures that the change makes worse or better
    #[arg(long)]
    sweep: bool,
    /// Also list the time of each stage
    #[arg(long)]
    timings: bool,
    #[command(flatten)]
    base: BaseArguments,
    #[command(flatten)]
    gate: GateArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.gate.report.report_verdict(output, || {
            let (start, mut timings) = (Instant::now(), Timings::default());
            let read = || self.base.read_submission(&self.cluster, Some(&self.policy), self.network.as_deref());
            // An error in the files precedes one in the settings of the cluster.
            let client = self.cluster.connect("Verify");
            let Submission { policy, network, base } =
                client.as_ref().map_or_else(|_| read(), |client| client.connect_during(read))?;
            let request = VerifyRequest {
                policy,
                network,
                base,
                events: self.events.as_deref().map(load_event_script).transpose()?.unwrap_or_default(),
                assertions: self.assertions.as_deref().map(super::assertions::read_assertions).transpose()?,
                sweep: self.sweep.then(Default::default),
                timings: self.timings,
                ..self.gate.to_verify_request(&self.cluster)
            };
            timings.add_stages("client: read the files", start, &Timings::default());
            let (start, verdict) = (Instant::now(), client?.verify_policy(&request)?);
            // The process is about to exit, which frees the files of a large policy faster.
            std::mem::forget(request);
            timings.add_stages("client: send and receive", start, &verdict.timings);
            Ok(if self.timings { Verdict { timings, ..verdict } } else { verdict })
        })
    }
}

/// Reports a file of a `rollout` or `canary` line that cannot be loaded, because a request does not carry the cause.
pub(super) fn load_event_script(path: &Path) -> anyhow::Result<EventScript> {
    let script = EventScript::load(path)?;
    let policies = script.phases.iter().flat_map(|phase| &phase.steps).filter_map(|step| step.kind.get_sources());
    for policy in policies.filter(|policy| policy.list_unreadable_files().next().is_some()) {
        check_policy(policy)?;
    }
    Ok(script)
}

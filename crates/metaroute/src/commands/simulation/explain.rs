//! `metaroute explain`.

use super::input::load_accepted_sources;
use super::plain::converge_policy;
use super::target::{Target, TargetArguments};
use crate::output::{ExitStatus, Output};
use anyhow::Context;
use indicatif::ProgressBar;
use metaroute_analysis::{ExplainQuery, Format, Job, JobReport, Task, explain_simulated_route, render_explanation};
use metaroute_api::ExplainRequest;
use std::path::PathBuf;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The router that selects the route
    router: String,
    /// A prefix, or an address to look up by longest match
    #[arg(value_name = "PREFIX_OR_ADDRESS")]
    destination: String,
    /// The policy file [default on a cluster: the newest committed version]
    #[arg(long, value_name = "POLICY")]
    policy: Option<PathBuf>,
    /// With --network: run a policy that `check` rejects, with the plain protocol
    #[arg(long, requires = "network")]
    allow_unsafe: bool,
    #[command(flatten)]
    target: TargetArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let policy = self.policy.as_deref().filter(|_| !self.allow_unsafe).map(load_accepted_sources).transpose()?;
        let query = ExplainQuery { router: self.router, destination: self.destination };
        let explanation = match self.target.open_target(self.policy.as_deref())? {
            Target::Cluster(cluster) => cluster.connect("Explaining")?.explain_route(&ExplainRequest {
                policy_patch: None,
                base: policy.as_ref().map(|policy| cluster.find_recorded_base(policy)).transpose()?.unwrap_or_default(),
                policy,
                query,
                timeout: cluster.timeout,
            })?,
            Target::Files(runner) if self.allow_unsafe => {
                let simulation =
                    converge_policy(&self.policy.context("--network requires --policy")?, runner.network())?;
                explain_simulated_route(&simulation, &query)?
            }
            Target::Files(runner) => {
                let job =
                    Job { policy: policy.context("--network requires --policy")?.into(), task: Task::Explain(query) };
                let JobReport::Explain(explanation) = runner.run_job(&job, &ProgressBar::hidden())? else {
                    unreachable!("a report has the kind of its job")
                };
                explanation
            }
        };
        output.print_report(&explanation, || render_explanation(&explanation, Format::Text))?;
        Ok(ExitStatus::Success)
    }
}

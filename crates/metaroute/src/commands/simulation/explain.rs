//! `metaroute explain`.

use super::input::{load_accepted_policy, load_policy};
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
        let load = if self.allow_unsafe { load_policy } else { load_accepted_policy };
        let compiled = self.policy.as_deref().map(load).transpose()?;
        let policy = compiled.as_ref().map(|policy| policy.sources.clone());
        let query = ExplainQuery { router: self.router, destination: self.destination };
        let explanation = match self.target.open_target(policy.as_ref())? {
            Target::Cluster(cluster) => cluster.connect("Explaining")?.explain_route(&ExplainRequest {
                policy_patch: None,
                policy_edit: None,
                base: policy.as_ref().map(|policy| cluster.find_recorded_base(policy)).transpose()?.unwrap_or_default(),
                policy,
                query,
                timeout: cluster.timeout,
            })?,
            Target::Files(runner) if self.allow_unsafe => {
                let simulation = converge_policy(compiled.context("--network requires --policy")?, runner.network())?;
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

//! `metaroute sweep`.

use super::input::{build_kind_parser, load_accepted_sources, load_assertions, load_base_policy};
use super::target::{Target, TargetArguments};
use crate::output::{ExitStatus, Output, start_progress};
use crate::output_files::MarkdownFile;
use anyhow::{Context, ensure};
use metaroute_analysis::{FailureKind, Format, Job, JobReport, SweepQuery, Task, render_sweep};
use metaroute_api::SweepRequest;
use metaroute_network::read_text;
use std::{path::PathBuf, sync::Arc};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The policy file [default on a cluster: the newest committed version]
    policy: Option<PathBuf>,
    /// With --network: list only the failures that are worse or better than under this policy
    #[arg(long, value_name = "OLD_POLICY", requires = "network")]
    base: Option<PathBuf>,
    /// With --network: compare with this inventory, which runs --base or else POLICY
    #[arg(long, value_name = "DIR", requires = "network")]
    base_network: Option<PathBuf>,
    /// Fail each two of these links: those whose routers differ in COLUMN, or that have a value in links.csv.
    /// `any` combines each two failures of --failures [default: link,router,srlg]
    #[arg(long, value_name = "any|COLUMN[=VALUES]", num_args = 0..=1, default_missing_value = "region")]
    pairs: Option<String>,
    /// List only the N worst pairs for each kind of harm [default: all pairs of up to 1,000 failures, and else 100]
    #[arg(long, value_name = "N", requires = "pairs", conflicts_with_all = ["base", "base_network"])]
    worst: Option<u32>,
    /// The kinds of failure, separated by commas [default: all, or none with --pairs]
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    #[arg(value_parser = build_kind_parser(FailureKind::ALL, FailureKind::as_str))]
    failures: Vec<FailureKind>,
    /// Check these assertions under each failure [default on a cluster: the stored ones]
    #[arg(long, value_name = "FILE")]
    assertions: Option<PathBuf>,
    #[command(flatten)]
    markdown: MarkdownFile,
    #[command(flatten)]
    target: TargetArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.markdown.clear_report()?;
        let policy = self.policy.as_deref().map(load_accepted_sources).transpose()?;
        let assertions = load_assertions(self.assertions.as_deref())?;
        let compare = self.base.is_some() || self.base_network.is_some();
        let query = SweepQuery { kinds: self.failures, pairs: self.pairs, worst: self.worst, compare };
        let report = match self.target.open_target(policy.as_ref())? {
            Target::Cluster(cluster) => {
                let assertions = self.assertions.as_deref().map(read_text).transpose()?;
                cluster.connect("Sweeping")?.sweep_failures(&SweepRequest {
                    policy_patch: None,
                    base: policy
                        .as_ref()
                        .map(|policy| cluster.find_recorded_base(policy))
                        .transpose()?
                        .unwrap_or_default(),
                    policy,
                    query,
                    assertions,
                    timeout: cluster.get_explicit_timeout(),
                })?
            }
            Target::Files(mut runner) => {
                let progress_bar = start_progress("Sweeping", Some(1));
                let policy = Arc::new(policy.context("--network requires a POLICY")?);
                if let Some(directory) = &self.base_network {
                    runner.base_network = self.target.load_base_network(directory)?;
                }
                ensure!(
                    compare || !assertions.needs_base(),
                    "an `only-change` or `max-increase` assertion requires --base"
                );
                let base = self.base.as_deref().map(load_base_policy).transpose()?;
                let base = base.map(|base| base.sources.clone().into()).or(compare.then(|| policy.clone()));
                assertions
                    .validate((runner.network(), &policy), base.as_deref().map(|base| (&runner.base_network, base)))?;
                let job = Job { policy, task: Task::Sweep { query, base, assertions, worst_pairs: None } };
                let JobReport::Sweep(report) = runner.run_job(&job, &progress_bar)? else {
                    unreachable!("a report has the kind of its job")
                };
                report
            }
        };
        self.markdown.write_report(|| render_sweep(&report, Format::Markdown))?;
        output.print_report(&report, || render_sweep(&report, Format::Text))?;
        let mut results =
            report.assertions.iter().chain(report.failures.iter().flat_map(|failure| &failure.broken_assertions));
        Ok(if results.all(|result| result.holds || (compare && !result.is_regression())) {
            ExitStatus::Success
        } else {
            ExitStatus::NegativeVerdict
        })
    }
}

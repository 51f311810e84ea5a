//! `metaroute diff`.

use super::input::{build_kind_parser, load_accepted_sources, load_base_policy, load_policy};
use super::plain::converge_policy;
use super::target::{LocalRunner, Target, TargetArguments};
use crate::output::{ExitStatus, Output, start_progress};
use crate::output_files::{create_report_path_parser, write_output_file};
use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use ipnet::IpNet;
use metaroute_analysis::{
    ChangeKind, DIFF_CSV_HEADER, DiffFilter, DiffRows, Job, JobReport, Task, list_destinations_within,
};
use metaroute_api::DiffRequest;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::parse_prefix;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The proposed policy file
    policy: PathBuf,
    /// With --network: the policy to compare with. On a cluster that is the newest committed version
    #[arg(long, value_name = "OLD_POLICY", requires = "network")]
    base: Option<PathBuf>,
    /// Only these kinds of change, separated by commas
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    #[arg(value_parser = build_kind_parser(ChangeKind::ALL, ChangeKind::as_str))]
    kind: Vec<ChangeKind>,
    /// Only the routes of these routers, such as region=eu-west,eu-north or name=ams-1
    #[arg(long, value_name = "SELECTOR")]
    routers: Option<String>,
    /// Only the destinations within these prefixes, separated by commas
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',', value_parser = parse_prefix)]
    prefixes: Vec<IpNet>,
    /// Write to this file instead of standard output
    #[arg(long, value_name = "CSV", value_parser = create_report_path_parser())]
    out: Option<PathBuf>,
    /// With --network: run a policy that `check` rejects, with the plain protocol
    #[arg(long, requires = "network")]
    allow_unsafe: bool,
    #[command(flatten)]
    target: TargetArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        if let Some(path) = &self.out {
            write_output_file(path, |file| self.write_csv(file))?;
            output.print_report(&serde_json::json!({ "out": path }), || format!("Wrote {}", path.display()))?;
        } else {
            ensure!(!output.is_json, "--json requires --out, because the diff is CSV");
            // A reader such as `head` may close the pipe early.
            self.write_csv(&mut io::stdout().lock()).or_else(|error| match error.downcast_ref::<io::Error>() {
                Some(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                _ => Err(error),
            })?;
        }
        Ok(ExitStatus::Success)
    }

    fn write_csv(&self, writer: &mut dyn Write) -> anyhow::Result<()> {
        let policy = if self.allow_unsafe {
            load_policy(&self.policy)?.sources.clone()
        } else {
            load_accepted_sources(&self.policy)?
        };
        let filter =
            DiffFilter { kinds: self.kind.clone(), prefixes: self.prefixes.clone(), routers: self.routers.clone() };
        match self.target.open_target(Some(&policy))? {
            Target::Cluster(cluster) => {
                let (base, timeout) = (cluster.find_recorded_base(&policy)?, cluster.get_explicit_timeout());
                cluster.connect("Comparing")?.write_diff(
                    &DiffRequest { policy: Some(policy), policy_patch: None, base, filter, timeout },
                    writer,
                )
            }
            Target::Files(runner) => {
                let base = load_base_policy(self.base.as_deref().context("--network requires --base")?)?;
                if self.allow_unsafe {
                    let (network, destinations) =
                        (runner.network(), Vec::from_iter(runner.network().list_destinations()));
                    let base = Simulation::converge(
                        Model::new(base, network.clone())?.into(),
                        &destinations,
                        &Progress::default(),
                    );
                    let destinations = Vec::from_iter(list_destinations_within(network, &filter.prefixes));
                    let rows = DiffRows::new(
                        &base,
                        &converge_policy(metaroute_policy::compile(&policy)?.into(), network)?,
                        &destinations,
                        &filter,
                    )?;
                    writer.write_all(DIFF_CSV_HEADER.as_bytes())?;
                    return Ok(rows.into_csv_chunks(network.clone()).try_for_each(|chunk| writer.write_all(&chunk))?);
                }
                let base = base.sources.clone().into();
                self.write_local_csv(
                    &runner,
                    &Job { policy: policy.into(), task: Task::FullDiff { base, filter } },
                    writer,
                )
            }
        }
    }

    fn write_local_csv(&self, runner: &LocalRunner, job: &Job, writer: &mut dyn Write) -> anyhow::Result<()> {
        let is_on_terminal = self.out.is_none() && io::stdout().is_terminal();
        let progress_bar = if is_on_terminal { ProgressBar::hidden() } else { start_progress("Comparing", Some(1)) };
        // The header follows the first slice, which validates the inputs.
        let mut header = DIFF_CSV_HEADER;
        runner.run_slices(job, &progress_bar, |output| {
            let JobReport::FullDiff(rows) = output.finish(job, runner.network())? else {
                unreachable!("a report has the kind of its job")
            };
            writer.write_all(std::mem::take(&mut header).as_bytes())?;
            Ok(rows.into_csv_chunks(runner.network().clone()).try_for_each(|chunk| writer.write_all(&chunk))?)
        })
    }
}

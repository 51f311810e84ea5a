//! Where `explain`, `sweep` and `diff` run: on files in this process, or on a cluster.

use super::input::{ThreadArguments, load_events};
use crate::commands::cluster::ClusterArguments;
use crate::commands::warnings::print_policy_warnings;
use crate::output::print_diagnostic;
use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use metaroute_analysis::{Executor, Job, JobOutput, JobReport, NetworkState, Progress, Task};
use metaroute_network::{Event, EventScript, Network, Phase, ScriptLineKind};
use metaroute_policy::{Sources, compile};
use rayon::prelude::*;
use std::path::{Path, PathBuf};

/// The number of slices for each thread whose outputs are held at once, except for the large ones of a full diff.
const BATCH_SLICES_PER_THREAD: usize = 4;

#[derive(clap::Args)]
pub(super) struct TargetArguments {
    /// Run on the network in this directory instead of on a cluster
    #[arg(long, value_name = "DIR")]
    network: Option<PathBuf>,
    /// With --network: apply these events first
    #[arg(long, value_name = "FILE", requires = "network")]
    events: Option<PathBuf>,
    #[command(flatten)]
    threads: ThreadArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub(super) enum Target<'a> {
    Files(LocalRunner),
    Cluster(&'a ClusterArguments),
}

impl TargetArguments {
    /// Loads the network in `directory`, and applies those of `--events` that fit it, as the gate does.
    pub(super) fn load_base_network(&self, directory: &Path) -> anyhow::Result<Network> {
        apply_events(Network::load(directory)?, &load_events(self.events.as_deref())?, |error| {
            print_diagnostic(format_args!(
                "Warning: the base is compared without an event that does not fit it: {error:#}"
            ));
            Ok(())
        })
    }

    /// On files, each `isolate` of `--events` must be unambiguous for `policy`.
    pub(super) fn open_target(&self, policy: Option<&Sources>) -> anyhow::Result<Target<'_>> {
        let Some(directory) = &self.network else {
            ensure!(self.cluster.cluster.is_some(), "pass --network DIR or --cluster FILE, or set METAROUTE_CLUSTER");
            return Ok(Target::Cluster(&self.cluster));
        };
        self.threads.start_thread_pool()?;
        let (inventory, events) = (Network::load(directory)?, load_events(self.events.as_deref())?);
        let network = apply_events(inventory.clone(), &events, Err)?;
        let mut steps: Vec<_> = events.phases.into_iter().flat_map(|phase| phase.steps).collect();
        steps.retain(|step| matches!(step.kind, ScriptLineKind::Event(Event::Isolate { .. })));
        if let Some(sources) = policy.filter(|_| !steps.is_empty()) {
            let isolates = EventScript { file: events.file, phases: vec![Phase { steps }] };
            isolates.validate(&inventory, &[&compile(sources)?.program], |_| true)?;
        }
        Ok(Target::Files(LocalRunner { base_network: network.clone(), state: NetworkState { epoch: 0, network } }))
    }
}

/// `handle_error` gets the error of each event that does not fit `network`.
fn apply_events(
    mut network: Network,
    events: &EventScript,
    handle_error: fn(anyhow::Error) -> anyhow::Result<()>,
) -> anyhow::Result<Network> {
    for step in events.phases.iter().flat_map(|phase| &phase.steps) {
        let format_location = || format!("{}:{}", events.file, step.line);
        match &step.kind {
            ScriptLineKind::Event(event) => network.apply(event).with_context(format_location).or_else(handle_error)?,
            ScriptLineKind::Rollout(_) | ScriptLineKind::Canary { .. } => {
                bail!("{}: this command takes its policy as an argument, not from an event", format_location())
            }
        }
    }
    Ok(network)
}

/// Runs jobs in this process.
pub(super) struct LocalRunner {
    state: NetworkState,
    /// The network of a job's base policy.
    pub(super) base_network: Network,
}

impl LocalRunner {
    pub(super) fn network(&self) -> &Network {
        &self.state.network
    }

    /// Runs the slices of `job` in parallel, and passes their outputs to `consume` in order.
    pub(super) fn run_slices(
        &self,
        job: &Job,
        progress_bar: &ProgressBar,
        mut consume: impl FnMut(JobOutput) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if !matches!(job.task, Task::Sweep { worst_pairs: Some(_), .. }) {
            let policy = metaroute_policy::compile(&job.policy)?;
            progress_bar.suspend(|| print_policy_warnings(&policy, self.network()));
        }
        let (executor, slices) = (Executor::new(), job.plan_slices(self.network(), 1));
        progress_bar.set_length(progress_bar.position() + slices.len() as u64);
        let run_slice = |&slice: &_| {
            executor
                .run_slice_against(&self.state, &self.base_network, job, slice, &Progress::default())
                .inspect(|_| progress_bar.inc(1))
        };
        // The first slice runs alone, so that the others find the executor's caches filled.
        let (first, others) = slices.split_at(1);
        let slices_per_thread = if matches!(job.task, Task::FullDiff { .. }) { 1 } else { BATCH_SLICES_PER_THREAD };
        for batch in std::iter::once(first).chain(others.chunks(slices_per_thread * rayon::current_num_threads())) {
            let outputs: Vec<_> = batch.par_iter().with_max_len(1).map(run_slice).collect::<Result<_, _>>()?;
            outputs.into_iter().try_for_each(&mut consume)?;
        }
        Ok(())
    }

    pub(super) fn run_job(&self, job: &Job, progress_bar: &ProgressBar) -> anyhow::Result<JobReport> {
        let mut merged = None::<JobOutput>;
        self.run_slices(job, progress_bar, |output| {
            match &mut merged {
                Some(merged) => merged.merge(output)?,
                None => merged = Some(output),
            }
            Ok(())
        })?;
        match merged.expect("a job has at least one slice").finish_against(job, self.network(), &self.base_network)? {
            JobReport::NextTask(task) => self.run_job(&Job { policy: job.policy.clone(), task }, progress_bar),
            report => Ok(report),
        }
    }
}

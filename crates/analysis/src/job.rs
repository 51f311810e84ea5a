//! Jobs, their division into slices, and the merging of the slices' outputs.

use crate::comparison::ComparisonOutput;
use crate::diff::{CauseFinder, DiffRows};
use crate::dry_run::DryRunOutput;
use crate::error::{AnalysisError, Result};
use crate::sweep::{SearchOutput, SweepOutput, WorstPairs, count_sweep_slices, merge_option};
use crate::{
    Assertions, DiffFilter, DryRunReport, ExplainQuery, Explanation, Overrides, RecheckScope, Slice, SliceTimings,
    SweepQuery, SweepReport,
};
use metaroute_network::{EventScript, Network};
use metaroute_policy::{Sources, Timings};
use metaroute_selector::list_destinations_within;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// The (prefix, router) pairs in a slice of a full diff. It bounds the size of the slice's output. Fewer would
/// leave many lanes of the slice's last block empty.
const FULL_DIFF_SLICE_PAIRS: usize = 6_000_000;

/// Beyond 8 slices of a dry run, each needs enough destinations to repay deriving the model of the edit.
const MIN_SLICE_DESTINATIONS: usize = 768;
/// Each slice has a fixed cost for its worker and for the leader, so a large cluster runs several dry runs side by side
/// instead of dividing each further.
const MIN_WORKERS_PER_REPLICA: u32 = 128;

/// A question about one policy on one network. The prover must have accepted `policy` and the task's `base`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub policy: Arc<Sources>,
    pub task: Task,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// Converges and audits, then runs the events. Compares with `base` and checks the assertions in each state.
    DryRun {
        version: u64,
        base: Option<Arc<Sources>>,
        events: EventScript,
        assertions: Assertions,
        overrides: Overrides,
        /// The failures to compare with `base`, with the events in force.
        sweep: Option<SweepQuery>,
        /// Whether to omit the comparison with no events, because an earlier dry run has made it.
        skips_inventory: bool,
    },
    /// Lists the candidates of one route.
    Explain(ExplainQuery),
    /// Simulates failures. A comparison and `only-change` need `base`, which has the same failures.
    /// If it lists only the worst pairs, it starts with no `worst_pairs`, and each pass of the search yields [`JobReport::NextTask`].
    Sweep { query: SweepQuery, base: Option<Arc<Sources>>, assertions: Assertions, worst_pairs: Option<WorstPairs> },
    /// Lists every route that differs from `base`.
    FullDiff { base: Arc<Sources>, filter: DiffFilter },
    /// Checks the assertions and sums the traffic on the cached routes of the policy. The output is that of a dry run.
    Audit { version: u64, assertions: Assertions },
    /// Caches all that a dry run needs of the policy as its base.
    WarmUp { assertions: Assertions },
    /// Converges some classes from empty tables. Fails, and discards the executor's caches, if a
    /// cached base differs.
    Recheck(RecheckScope),
}

impl Job {
    /// Divides the job. A dry run has one slice for each worker that it uses; a sweep or a full diff has many short ones.
    pub fn plan_slices(&self, network: &Network, worker_count: u32) -> Vec<Slice> {
        let count = match &self.task {
            Task::DryRun { .. } | Task::Audit { .. } | Task::WarmUp { .. } | Task::Recheck(_) => {
                let replica_count = (worker_count / MIN_WORKERS_PER_REPLICA).max(1);
                let max_count = (network.destination_count() / MIN_SLICE_DESTINATIONS).max(8);
                max_count.min((worker_count / replica_count) as usize)
            }
            Task::Explain(_) => 1,
            Task::Sweep { query, worst_pairs, .. } => {
                count_sweep_slices(network, query, worst_pairs.as_ref().and_then(WorstPairs::get_pairs))
            }
            Task::FullDiff { filter, .. } => {
                let destination_count = list_destinations_within(network, &filter.prefixes).count();
                (destination_count * network.router_count()).div_ceil(FULL_DIFF_SLICE_PAIRS)
            }
        };
        Slice::list_all(count.max(1) as u32)
    }

    pub fn assertions_mut(&mut self) -> Option<&mut Assertions> {
        match &mut self.task {
            Task::DryRun { assertions, .. }
            | Task::Sweep { assertions, .. }
            | Task::Audit { assertions, .. }
            | Task::WarmUp { assertions } => Some(assertions),
            Task::Explain(_) | Task::FullDiff { .. } | Task::Recheck(_) => None,
        }
    }

    /// Returns the policy, then the base policy if there is one.
    pub fn sources_mut(&mut self) -> impl Iterator<Item = &mut Arc<Sources>> {
        std::iter::once(&mut self.policy).chain(match &mut self.task {
            Task::DryRun { base, .. } | Task::Sweep { base, .. } => base.as_mut(),
            Task::FullDiff { base, .. } => Some(base),
            Task::Explain(_) | Task::Audit { .. } | Task::WarmUp { .. } | Task::Recheck(_) => None,
        })
    }
}

/// The result of some slices of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobOutput(pub(crate) Box<TaskOutput>, Timings, Option<SliceTimings>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TaskOutput {
    DryRun(DryRunOutput),
    Explain(Explanation),
    /// The failures, and the assertions with no failure.
    Sweep(Box<SweepOutput>, Option<Box<ComparisonOutput>>),
    PairSearch(Box<SearchOutput>),
    FullDiff(DiffRows),
    /// The digest of the slice's routes.
    Recheck(u64),
    Empty,
}

/// The result of a whole job.
#[derive(Clone, Debug, PartialEq)]
pub enum JobReport {
    DryRun(Box<DryRunReport>),
    Explain(Explanation),
    Sweep(SweepReport),
    /// The job continues with this task, on the same policy and network.
    NextTask(Task),
    FullDiff(DiffRows),
}

impl From<TaskOutput> for JobOutput {
    fn from(output: TaskOutput) -> Self {
        Self(output.into(), Timings::default(), None)
    }
}

impl JobOutput {
    pub fn with_timings(self, timings: Timings) -> Self {
        Self(self.0, timings, self.2)
    }

    pub fn with_slice_timings(self, timings: SliceTimings) -> Self {
        Self(self.0, self.1, Some(timings))
    }

    pub fn slice_timings(&self) -> Option<&SliceTimings> {
        self.2.as_ref()
    }

    /// The stages of the slice that was merged last.
    pub fn timings(&self) -> &Timings {
        &self.1
    }

    /// States when this slice finished, on a clock that all slices share, so that the report has the true wall time.
    pub fn set_finish_time(&mut self, time: Duration) {
        if let TaskOutput::DryRun(output) = &mut *self.0 {
            output.shift_clock(time.as_secs_f64());
        }
    }

    /// Returns the digest that a slice of [`Task::Recheck`] has computed. Those of all slices add up, with wrapping.
    pub fn get_recheck_digest(&self) -> Option<u64> {
        if let TaskOutput::Recheck(digest) = *self.0 { Some(digest) } else { None }
    }

    /// Adds the output of another slice. The order matters only for the rows of a full diff.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        self.1 = other.1;
        match (&mut *self.0, *other.0) {
            (TaskOutput::DryRun(output), TaskOutput::DryRun(other)) => output.merge(other),
            (TaskOutput::Sweep(output, intact), TaskOutput::Sweep(other, other_intact)) => {
                output.merge(*other);
                merge_option(intact, other_intact, |intact, other| intact.merge(*other));
            }
            (TaskOutput::PairSearch(output), TaskOutput::PairSearch(other)) => output.merge(*other)?,
            (TaskOutput::FullDiff(output), TaskOutput::FullDiff(other)) => output.merge(other),
            (TaskOutput::Empty, TaskOutput::Empty) => {}
            _ => return Err(AnalysisError::Internal("the outputs are not slices of one job".into())),
        }
        Ok(())
    }

    /// Ranks the merged output and resolves its names. `job` and `network` are those that the slices ran on.
    pub fn finish(self, job: &Job, network: &Network) -> Result<JobReport> {
        self.finish_against(job, network, network)
    }

    /// As [`Self::finish`], for slices whose base ran on `base_network`.
    pub fn finish_against(mut self, job: &Job, network: &Network, base_network: &Network) -> Result<JobReport> {
        if let Task::DryRun { base: Some(base), events, .. } = &job.task {
            self.explain_changes(|| CauseFinder::compile([base, &job.policy], [base_network, network], events))?;
        }
        Ok(match (*self.0, &job.task) {
            (TaskOutput::DryRun(mut output), Task::DryRun { assertions, sweep, .. }) => {
                let sweep = output
                    .sweep
                    .take()
                    .zip(sweep.as_ref())
                    .map(|(output, query)| output.finish((query, None), (assertions, Vec::new()), network));
                JobReport::DryRun(Box::new(DryRunReport {
                    sweep: sweep.transpose()?.map(Box::new),
                    ..output.finish(assertions, network)
                }))
            }
            (TaskOutput::DryRun(output), Task::Audit { assertions, .. }) => {
                JobReport::DryRun(Box::new(output.finish(assertions, network)))
            }
            (TaskOutput::Explain(explanation), Task::Explain(_)) => JobReport::Explain(explanation),
            (TaskOutput::Sweep(output, intact), Task::Sweep { query, assertions, worst_pairs, .. }) => {
                let results = intact.map(|intact| intact.finish(assertions, network).assertions).unwrap_or_default();
                JobReport::Sweep(output.finish((query, worst_pairs.as_ref()), (assertions, results), network)?)
            }
            (TaskOutput::PairSearch(output), Task::Sweep { query, base, assertions, worst_pairs }) => {
                let (worst_pairs, assertions) = (
                    Some(output.finish((query, &worst_pairs.clone().unwrap_or_default()), network)?),
                    assertions.clone(),
                );
                JobReport::NextTask(Task::Sweep { query: query.clone(), base: base.clone(), assertions, worst_pairs })
            }
            (TaskOutput::FullDiff(rows), Task::FullDiff { .. }) => JobReport::FullDiff(rows),
            _ => return Err(AnalysisError::Internal("the output belongs to another kind of job".into())),
        })
    }
}

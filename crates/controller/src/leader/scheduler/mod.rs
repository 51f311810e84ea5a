//! Spreads the slices of jobs over the workers, redoes lost ones elsewhere, and merges the outputs.

mod activity;
mod affinity;
mod background;
mod loads;
mod recheck;
mod stored_mismatch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use metaroute_analysis::{JobOutput, Slice, Task};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{
    Bytes, Chunk, ChunkRequest, ControllerMessage, HeldJobs, JobError, JobId, JobPriority, JobRequest, WorkerId,
};

use self::{activity::Activity, affinity::Affinity, background::BackgroundJobs, loads::Loads};
use super::{Intent, JobPlan, Output, RequestId};
use crate::state::Rollout;

/// A slice is also given to another worker once it has taken this many times as long as the slowest completed slice of
/// its job, and at least `MIN_HEDGE_DELAY`, unless its worker is computing. A stalled worker then delays no verdict.
const HEDGE_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(1);

/// Who waits for a job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Owner {
    Request(RequestId),
    Rollout(String),
}

/// Jobs are dispatched in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    priority: JobPriority,
    /// Fair queuing: each author has one job in a round, so a burst does not delay another author's single change.
    round: u64,
    number: u64,
}

#[derive(Clone)]
struct ScheduledJob {
    owner: Owner,
    author: Arc<str>,
    plan: JobPlan,
    /// The slices that no responsive worker holds.
    pending_slices: Vec<Slice>,
    completed_indexes: BTreeSet<u32>,
    /// The longest time from an assignment to its result.
    max_duration: Option<Duration>,
    output: Option<JobOutput>,
}

#[derive(Clone)]
struct Assignment {
    rank: Rank,
    slice: Slice,
    time: Duration,
    is_hedged: bool,
    /// Whether the slice became pending again because the worker was unresponsive. The first result counts.
    is_replaced: bool,
    /// Whether the worker starts other slices beside this one.
    is_long: bool,
}

#[derive(Clone, Default)]
pub(super) struct Scheduler {
    next_number: u64,
    jobs: BTreeMap<Rank, ScheduledJob>,
    assignments: BTreeMap<(WorkerId, JobId), Assignment>,
    background: BackgroundJobs,
    activity: Activity,
    boot_ids: BTreeMap<WorkerId, u64>,
}

impl Scheduler {
    pub(super) fn new(first_number: u64) -> Self {
        Self { next_number: first_number, ..Self::default() }
    }

    /// Counts the jobs of the same priority as `plan`: all of them, and those of `author`.
    pub(super) fn count_jobs(&self, plan: &JobPlan, author: &str) -> (usize, usize) {
        let jobs = self.jobs.iter().filter(|(rank, _)| rank.priority == get_priority(plan));
        (jobs.clone().count(), jobs.filter(|(_, job)| *job.author == *author).count())
    }

    pub(super) fn submit_job(&mut self, owner: Owner, author: String, plan: JobPlan) {
        let priority = get_priority(&plan);
        let mut jobs = self.jobs.iter().filter(|(rank, _)| rank.priority == priority);
        let first_round = jobs.clone().next().map_or(0, |(rank, _)| rank.round);
        let round = jobs.rfind(|(_, job)| *job.author == *author).map_or(first_round, |(rank, _)| rank.round + 1);
        let pending_slices = plan.slices.clone();
        self.next_number += 1;
        let job = ScheduledJob {
            owner,
            author: author.into(),
            plan,
            pending_slices,
            completed_indexes: BTreeSet::new(),
            max_duration: None,
            output: None,
        };
        self.jobs.insert(Rank { priority, round, number: self.next_number }, job);
    }

    pub(super) fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub(super) fn get_last_job_id(&self) -> JobId {
        self.next_number
    }

    pub(super) fn cancel_job(&mut self, owner: &Owner) {
        self.jobs.retain(|_, job| job.owner != *owner);
    }

    /// Lists each job's numbers of completed slices and of all slices.
    pub(super) fn list_progress(&self) -> impl Iterator<Item = (&Owner, usize, usize)> {
        self.jobs.values().map(|job| (&job.owner, job.completed_indexes.len(), job.plan.slices.len()))
    }

    pub(super) fn read_chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        let mut plans = self.jobs.values().map(|job| &job.plan).chain(self.background.list_plans());
        plans.find_map(|plan| plan.blobs.read_chunk(request))
    }

    /// Takes back the slices whose request or result was lost, and repeats lost cancellations.
    pub(super) fn handle_held_jobs(
        &mut self,
        now: Duration,
        worker: WorkerId,
        held: &HeldJobs,
        outputs: &mut Vec<Output>,
    ) {
        self.activity.record_cpu_time(now, worker, held.cpu_time);
        let is_needed = |id| self.assignments.contains_key(&(worker, id)) || self.background.has_job(worker, id);
        let obsolete = held.ids.iter().filter(|&&id| !is_needed(id));
        outputs.extend(obsolete.map(|&id| Output::Worker(worker, ControllerMessage::CancelJob(id))));
        self.background.handle_held_jobs(worker, held);
        self.requeue_slices(worker, |id| held.is_lost(id));
        for &id in &held.long_ids {
            self.assignments.entry((worker, id)).and_modify(|assignment| assignment.is_long = true);
        }
    }

    /// A worker with a new `boot_id` has lost its jobs and caches.
    pub(super) fn handle_boot_id(&mut self, worker: WorkerId, boot_id: u64) {
        if self.boot_ids.insert(worker, boot_id) != Some(boot_id) {
            self.background.reset_worker(worker);
            self.requeue_slices(worker, |_| true);
        }
    }

    fn requeue_slices(&mut self, worker: WorkerId, is_lost: impl Fn(JobId) -> bool) {
        let lost = self.assignments.extract_if((worker, 0)..=(worker, JobId::MAX), |&(_, id), _| is_lost(id));
        for (_, Assignment { rank, slice, .. }) in lost.filter(|(_, assignment)| !assignment.is_replaced) {
            self.jobs.entry(rank).and_modify(|job| job.pending_slices.push(slice));
        }
    }

    /// Returns the result of the job that this slice ends, if it does.
    pub(super) fn handle_result(
        &mut self,
        now: Duration,
        worker: WorkerId,
        id: JobId,
        result: Result<Bytes, JobError>,
    ) -> Option<(Owner, ApiResult<JobOutput>)> {
        if self.background.handle_result(now, worker, id, &result) {
            return None;
        }
        let output = match result {
            // The slice is taken back as lost, which delays the retry.
            Err(JobError::Busy) => return None,
            Err(JobError::Input(message)) => Err(ApiError::bad_input(message)),
            Err(JobError::Failed(message) | JobError::Mismatch(message)) => {
                Err(ApiError::internal(format!("worker-{worker}: {message}")))
            }
            Ok(bytes) => postcard::from_bytes::<JobOutput>(&bytes).map_err(ApiError::internal),
        };
        let Assignment { rank, slice, time, .. } = self.assignments.remove(&(worker, id))?;
        let job = self.jobs.get_mut(&rank)?;
        if !job.completed_indexes.insert(slice.index) {
            return None;
        }
        job.pending_slices.retain(|&pending| pending != slice);
        job.max_duration = job.max_duration.max(Some(now - time));
        let merged = output.and_then(|mut output| {
            output.set_finish_time(now);
            let Some(mut merged) = job.output.take() else { return Ok(output) };
            metaroute_policy::catch_panic(|| merged.merge(output))?.map(|()| merged).map_err(ApiError::internal)
        });
        if merged.is_ok() && job.completed_indexes.len() < job.plan.slices.len() {
            job.output = merged.ok();
            return None;
        }
        Some((self.jobs.remove(&rank)?.owner, merged))
    }

    /// Has the workers cache and recheck the bases of `intent`.
    pub(super) fn start_background_jobs(
        &mut self,
        now: Duration,
        (intent, rollouts): (&Arc<Intent>, &[Rollout]),
        responsive: &[WorkerId],
        outputs: &mut Vec<Output>,
    ) {
        if !rollouts.is_empty() && self.background.defer_jobs(now, outputs) {
            return;
        }
        // Between the dry runs of a chain, the committed version would displace the base that the next one needs.
        if self.jobs.values().filter(|job| matches!(job.owner, Owner::Rollout(_))).count() < 2 {
            self.background.start_jobs(now, intent, responsive, &mut self.next_number, outputs);
        }
    }

    pub(super) fn get_recheck(&mut self) -> &mut recheck::Recheck {
        &mut self.background.recheck
    }

    /// Returns the evidence that the running network may have wrong routes.
    pub(super) fn get_running_mismatch(&self) -> Option<&recheck::Mismatch> {
        self.background.recheck.mismatch.as_ref()
    }

    /// Returns the message of the mismatch that is in the log.
    pub(super) fn get_stored_mismatch(&self) -> Option<&str> {
        self.background.recheck.stored_message.as_deref()
    }

    /// Returns why the last recheck of `worker` failed, if it did.
    pub(super) fn get_mismatch(&self, worker: WorkerId) -> Option<String> {
        self.background.mismatches.get(&worker).cloned()
    }

    /// Cancels the slices that no job needs, and requeues those of workers that are not `responsive`. Such a worker
    /// keeps its slice, so that it does not start again if it was only slow.
    fn update_assignments(&mut self, responsive: &[WorkerId], outputs: &mut Vec<Output>) {
        self.assignments.retain(|&(worker, id), Assignment { rank, slice, is_replaced, .. }| {
            let Some(job) = self.jobs.get_mut(rank).filter(|job| !job.completed_indexes.contains(&slice.index)) else {
                outputs.push(Output::Worker(worker, ControllerMessage::CancelJob(id)));
                return false;
            };
            let was_replaced = std::mem::replace(is_replaced, responsive.binary_search(&worker).is_err());
            if *is_replaced && !was_replaced && !job.pending_slices.contains(slice) {
                job.pending_slices.push(*slice);
            }
            true
        });
        for Assignment { rank, slice, .. } in self.assignments.values().filter(|assignment| !assignment.is_replaced) {
            self.jobs.entry(*rank).and_modify(|job| job.pending_slices.retain(|pending| pending != slice));
        }
    }

    /// Assigns pending slices to the free slots of `responsive` workers.
    ///
    /// The result of a rollout's slice is the base of the next in `rollouts`, so each slice runs them in that order.
    pub(super) fn dispatch_slices(
        &mut self,
        now: Duration,
        rollouts: &[Rollout],
        responsive: &[WorkerId],
        outputs: &mut Vec<Output>,
    ) {
        self.update_assignments(responsive, outputs);
        let mut loads = Loads::default();
        for (&(worker, _), Assignment { rank, is_long, .. }) in &self.assignments {
            loads.add_slice(worker, rank.priority, &self.jobs[rank].author, *is_long);
        }
        let mut assigned = Vec::new();
        let ready_indexes = self.list_ready_indexes(rollouts);
        for (&rank, job) in self.jobs.iter_mut().filter(|(_, job)| !job.pending_slices.is_empty()) {
            let slices = if rank.priority == JobPriority::Verdict {
                let affinity = Affinity::new(&job.plan.intent, responsive);
                let is_ready = |slice: Slice| ready_indexes.get(&rank).is_none_or(|ready| ready.contains(&slice.index));
                loads.assign_cached_slices(&mut job.pending_slices, is_ready, &job.author, &affinity)
            } else {
                loads.assign_slices(&mut job.pending_slices, rank.priority, &job.author, responsive)
            };
            assigned.extend(slices.into_iter().map(|(slice, worker)| (rank, slice, worker)));
        }
        let overdue = self.assignments.iter_mut().filter(|((worker, _), assignment)| {
            let delay =
                self.jobs[&assignment.rank].max_duration.map(|duration| MIN_HEDGE_DELAY.max(duration * HEDGE_FACTOR));
            !self.activity.is_computing(now, *worker)
                && !assignment.is_hedged
                && !assignment.is_replaced
                && delay.is_some_and(|delay| now >= assignment.time + delay)
        });
        for (&(stalled_worker, _), assignment) in overdue {
            let (priority, job) = (assignment.rank.priority, &self.jobs[&assignment.rank]);
            let affinity = Affinity::new(&job.plan.intent, responsive);
            let substitute = affinity.find_substitute(assignment.slice, Some(stalled_worker));
            let worker = match priority {
                JobPriority::Verdict => substitute.filter(|&worker| loads.reserve_slot(worker, priority, &job.author)),
                _ => loads.reserve_idle_worker(responsive, priority, &job.author),
            };
            if let Some(worker) = worker {
                assignment.is_hedged = true;
                assigned.push((assignment.rank, assignment.slice, worker));
            }
        }
        outputs.extend(assigned.into_iter().map(|(rank, slice, worker)| self.start_slice(now, rank, slice, worker)));
    }

    /// Returns, for the job of each rollout but the first, the slices that the job before it has completed.
    fn list_ready_indexes(&self, rollouts: &[Rollout]) -> BTreeMap<Rank, BTreeSet<u32>> {
        let jobs = rollouts.iter().filter_map(|rollout| {
            self.jobs.iter().find(|(_, job)| matches!(&job.owner, Owner::Rollout(id) if *id == rollout.request_id))
        });
        jobs.tuple_windows().map(|((_, previous), (&rank, _))| (rank, previous.completed_indexes.clone())).collect()
    }

    fn start_slice(&mut self, now: Duration, rank: Rank, slice: Slice, worker: WorkerId) -> Output {
        self.next_number += 1;
        self.assignments.insert(
            (worker, self.next_number),
            Assignment { rank, slice, time: now, is_hedged: false, is_replaced: false, is_long: false },
        );
        self.jobs[&rank].plan.create_request(worker, self.next_number, rank.priority, false, slice)
    }
}

impl JobPlan {
    fn create_request(
        &self,
        worker: WorkerId,
        id: JobId,
        priority: JobPriority,
        is_idle: bool,
        slice: Slice,
    ) -> Output {
        let request = JobRequest {
            id,
            priority,
            is_idle,
            network: self.intent.reference.clone(),
            base_network: self.intent.base_reference.clone(),
            job: self.encoded_job.clone(),
            slice_index: slice.index,
            slice_count: slice.count,
        };
        Output::Worker(worker, ControllerMessage::RunJob(Box::new(request)))
    }
}

fn get_priority(plan: &JobPlan) -> JobPriority {
    match plan.job.task {
        Task::Recheck => JobPriority::Background,
        Task::Explain(_) | Task::Compile => JobPriority::Read,
        Task::DryRun { .. } => JobPriority::Verdict,
        Task::Sweep { .. } | Task::FullDiff { .. } => JobPriority::Sweep,
    }
}

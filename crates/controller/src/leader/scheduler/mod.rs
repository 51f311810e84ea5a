//! Spreads the slices of jobs over the workers, lets idle ones repeat late slices, and collects the outputs.
//!
//! A message from a worker costs time only for that worker's tasks.

mod background;
mod job;
mod merge;
mod queue;
mod recheck;
mod slice_map;
mod stored_mismatch;
mod workers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
pub use merge::{MergeTask, MergedOutput};
use metaroute_analysis::{JobOutput, Retention, SliceSet, Task};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{
    Bytes, Chunk, ChunkRequest, ControllerMessage, HeldJobs, JobError, JobId, JobPriority, JobRequest, WorkerId,
    WorkerStatus,
};

use self::{
    background::BackgroundJobs,
    job::{Offer, ScheduledJob},
    workers::Workers,
};
use super::{Intent, JobPlan, Output, RequestId};

/// The reports of long tasks within this time are handled together.
const LONG_REPORT_DELAY: Duration = Duration::from_millis(5);

/// A slow worker counts as this many tasks behind, so a share goes to its other owners first.
const SLOW_WORKER_LOAD: usize = 2;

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

#[derive(Clone, Default)]
pub(super) struct Scheduler {
    next_number: u64,
    jobs: BTreeMap<Rank, ScheduledJob>,
    workers: Workers,
    /// When to look for shares that must be assigned or repeated, and the revision of `workers` at the last look.
    next_check_time: Option<Duration>,
    checked_revision: u64,
    background: BackgroundJobs,
    boot_ids: BTreeMap<WorkerId, u64>,
    outputs: Vec<Output>,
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

    pub(super) fn submit_job(&mut self, now: Duration, owner: Owner, author: String, plan: JobPlan) {
        let priority = get_priority(&plan);
        let mut jobs = self.jobs.iter().filter(|(rank, _)| rank.priority == priority);
        let first_round = jobs.clone().next().map_or(0, |(rank, _)| rank.round);
        let round = jobs.rfind(|(_, job)| *job.author == *author).map_or(first_round, |(rank, _)| rank.round + 1);
        self.next_number += 1;
        let rank = Rank { priority, round, number: self.next_number };
        let job = ScheduledJob::new(now, rank, owner, author.into(), plan);
        if job.has_unassigned_slices() {
            self.workers.candidates.extend(self.workers.responsive().to_vec());
        }
        self.jobs.insert(rank, job);
        self.next_check_time = Some(now);
    }

    pub(super) fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub(super) fn get_last_job_id(&self) -> JobId {
        self.next_number
    }

    pub(super) fn cancel_job(&mut self, owner: &Owner) {
        for (_, mut job) in self.jobs.extract_if(.., |_, job| job.owner == *owner) {
            job.cancel_tasks(&mut self.workers, &mut self.outputs);
        }
    }

    /// Lists each job's numbers of completed shares and of all shares.
    pub(super) fn list_progress(&self) -> impl Iterator<Item = (&Owner, usize, usize)> {
        self.jobs.values().map(|job| {
            let (completed_count, total_count) = job.get_progress();
            (&job.owner, completed_count, total_count)
        })
    }

    pub(super) fn read_chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        let mut plans = self.jobs.values().map(|job| &job.plan).chain(self.background.list_plans());
        plans.find_map(|plan| plan.blobs.read_chunk(request))
    }

    /// `ids` are in ascending order.
    pub(super) fn set_members(&mut self, ids: impl Iterator<Item = WorkerId> + Clone) {
        self.workers.set_members(ids);
    }

    /// Takes back the tasks whose request or result was lost, and repeats lost cancellations.
    pub(super) fn handle_held_jobs(&mut self, now: Duration, worker: WorkerId, held: &HeldJobs) {
        self.background.handle_held_jobs(worker, held);
        let Some(queue) = self.workers.update_queue(worker) else { return };
        let obsolete = held.ids.iter().filter(|&&id| !queue.has_sent(id) && !self.background.has_job(worker, id));
        self.outputs.extend(obsolete.map(|&id| Output::Worker(worker, ControllerMessage::CancelJob(id))));
        queue.requeue_tasks(|id| held.is_lost(id));
        for key in held.long_ids.iter().filter_map(|&id| queue.mark_long(id)) {
            self.jobs.entry(key.rank).and_modify(|job| job.mark_long(key));
            self.next_check_time = self.next_check_time.into_iter().chain([now + LONG_REPORT_DELAY]).min();
        }
    }

    /// A worker with a new boot identifier has lost its jobs and caches.
    pub(super) fn handle_status(&mut self, worker: WorkerId, status: &WorkerStatus, is_slow: bool) {
        if let Some(worker) = self.workers.get_mut(worker) {
            let is_converging = status.active.iter().chain(&status.prepared).any(|table| table.convergence.is_none());
            worker.other_load = usize::from(is_converging) + SLOW_WORKER_LOAD * usize::from(is_slow);
        }
        let boot_id = status.incarnation.boot_id;
        if self.boot_ids.insert(worker, boot_id).is_some_and(|previous| previous != boot_id) {
            self.workers.set_cold(worker, self.background.has_round());
            self.background.reset_worker(worker);
            self.workers.update_queue(worker).into_iter().for_each(|queue| queue.requeue_tasks(|_| true));
        }
    }

    /// Returns the owner of the job and the error, if this result makes it fail.
    pub(super) fn handle_result(
        &mut self,
        now: Duration,
        worker: WorkerId,
        id: JobId,
        result: Result<Bytes, JobError>,
    ) -> Option<(Owner, ApiResult<JobOutput>)> {
        if self.background.handle_result(now, (worker, id), &result, &mut self.workers) {
            return None;
        }
        let result = match result {
            // The task is taken back as lost, which delays the retry.
            Err(JobError::Busy) => return None,
            Err(JobError::Input(message)) => Err(ApiError::bad_input(message)),
            Err(JobError::Failed(message) | JobError::Mismatch(message)) => {
                Err(ApiError::internal(format!("worker-{worker}: {message}")))
            }
            Err(error @ JobError::MissingSources) => Err(ApiError::internal(format!("worker-{worker}: {error}"))),
            Ok(bytes) => Ok(bytes),
        };
        let key = self.workers.update_queue(worker)?.finish_task(id)?;
        let bytes = match result {
            Ok(bytes) => bytes,
            Err(error) => return self.finish_job(key.rank, Err(error)),
        };
        let job = self.jobs.get_mut(&key.rank)?;
        if job.record_result(now, (worker, key), bytes, &mut self.workers, &mut self.outputs) {
            self.next_check_time = Some(now);
        }
        None
    }

    /// Returns the result of the job that this merge ends, if it does.
    pub(super) fn handle_merge(
        &mut self,
        MergedOutput { rank, output }: MergedOutput,
    ) -> Option<(Owner, ApiResult<JobOutput>)> {
        let job = self.jobs.get_mut(&rank)?;
        let result = output.map(|output| job.finish_merge(output)).transpose()?;
        self.finish_job(rank, result)
    }

    fn finish_job(&mut self, rank: Rank, result: ApiResult<JobOutput>) -> Option<(Owner, ApiResult<JobOutput>)> {
        let mut job = self.jobs.remove(&rank)?;
        job.cancel_tasks(&mut self.workers, &mut self.outputs);
        Some((job.owner, result))
    }

    /// Has the workers cache and recheck the bases of `intent`. It takes time for each worker.
    pub(super) fn start_background_jobs(&mut self, now: Duration, intent: &Arc<Intent>, has_rollouts: bool) {
        if has_rollouts && self.background.defer_jobs(now, &mut self.outputs) {
            return;
        }
        // Between the dry runs of a chain, a warm-up would discard the base that the next one needs.
        if self.jobs.values().filter(|job| matches!(job.owner, Owner::Rollout(_))).count() < 2 {
            self.background.start_jobs(now, intent, &self.workers, &mut self.next_number, &mut self.outputs);
        }
    }

    pub(super) fn discard_background_plans(&mut self) {
        self.background.discard_round();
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

    /// Returns the latest time for the next call of [`Self::poll_outputs`].
    pub(super) fn poll_timeout(&self) -> Duration {
        self.next_check_time.unwrap_or(Duration::MAX)
    }

    /// `ids` are members, in ascending order.
    pub(super) fn set_responsive(&mut self, ids: &[WorkerId]) {
        self.workers.set_responsive(ids);
    }

    /// Assigns and repeats shares, fills the free slots of the workers, and merges results.
    pub(super) fn poll_outputs(&mut self, now: Duration) -> Vec<Output> {
        if now >= self.poll_timeout() || self.checked_revision != self.workers.revision() {
            self.checked_revision = self.workers.revision();
            self.next_check_time =
                self.jobs.values_mut().map(|job| job.assign_shares(now, &mut self.workers, &mut self.outputs)).min();
        }
        let candidates = self.workers.candidates.iter().filter_map(|&id| self.workers.get(id));
        let candidates = candidates.filter(|worker| worker.is_responsive);
        let mut ids = candidates.sorted_by_key(|worker| worker.get_load()).map(|worker| worker.id).collect_vec();
        while !ids.is_empty() {
            ids.retain(|&id| self.start_task(now, id).is_some());
        }
        self.workers.candidates.clear();
        let merges = self.jobs.values_mut().filter_map(ScheduledJob::poll_merge);
        self.outputs.extend(merges.map(|task| Output::Merge(task.into())));
        std::mem::take(&mut self.outputs)
    }

    /// If `worker` is idle, lets it repeat a share that it caches. The worker that is furthest behind reaches its newest job
    /// last, so that one is taken first.
    fn steal_task(&mut self, worker: WorkerId) -> Option<()> {
        self.workers.get(worker).filter(|worker| worker.queue.count_tasks() == 0 && !worker.is_cold)?;
        let offers = self.jobs.values().flat_map(|job| job.list_offers(worker, &self.workers));
        let Offer { rank, share, .. } = offers.max()?;
        self.jobs.get_mut(&rank)?.accept_offer(share, worker, &mut self.workers)
    }

    /// Sends `worker` one task, if it has a free slot for any.
    fn start_task(&mut self, now: Duration, worker: WorkerId) -> Option<()> {
        let (id, queue) = (self.next_number + 1, &mut self.workers.get_mut(worker)?.queue);
        let task @ (key, _) = match queue.poll_task(id) {
            Some(task) => task,
            None => {
                let mut jobs = self.jobs.iter_mut().filter(|(_, job)| job.has_unassigned_slices());
                match jobs.find(|(rank, job)| queue.has_free_slot(rank.priority, &job.author)) {
                    Some((_, job)) => job.assign_next_slice(now, worker, &mut self.workers),
                    None => self.steal_task(worker)?,
                }
                self.workers.get_mut(worker)?.queue.poll_task(id)?
            }
        };
        self.next_number = id;
        self.outputs.push(self.jobs[&key.rank].create_request(worker, id, task));
        Some(())
    }
}

impl JobPlan {
    fn create_request(
        &self,
        worker: WorkerId,
        id: JobId,
        (priority, is_idle): (JobPriority, bool),
        (slices, retention): (SliceSet, Retention),
    ) -> Output {
        let request = JobRequest {
            id,
            priority,
            is_idle,
            network: self.intent.reference.clone(),
            base_network: self.intent.base_reference.clone(),
            job: self.encoded_job.clone(),
            slices,
            retention,
        };
        Output::Worker(worker, ControllerMessage::RunJob(Box::new(request)))
    }
}

fn get_priority(plan: &JobPlan) -> JobPriority {
    match plan.job.task {
        Task::WarmUp { .. } | Task::Recheck(_) => JobPriority::Background,
        Task::Explain(_) => JobPriority::Read,
        Task::DryRun { .. } | Task::Audit { .. } => JobPriority::Verdict,
        Task::Sweep { .. } | Task::FullDiff { .. } => JobPriority::Sweep,
    }
}

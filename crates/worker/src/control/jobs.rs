//! The bounded priority queue of jobs.
//!
//! Each [`Pool`] runs one job at a time, and besides it the jobs that have become long. So a small job overtakes a large one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Pool, WorkerTask};
use metaroute_protocol::{
    BlobId, BlobStore, CompiledReference, ControllerId, JobId, JobPriority, JobRequest, PatchReference,
    RETAINED_VERSION_COUNT, TimeSlicer,
};

/// The most jobs of one priority that are queued or running. A burst of sweeps cannot displace a verdict.
const MAX_JOB_COUNT: usize = 64;

/// Identifies a running [`WorkerTask`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub(super) ControllerId, pub(super) JobId);

#[derive(Debug)]
struct QueuedJob {
    controller: ControllerId,
    request: JobRequest,
    state: JobState,
    start_time: Duration,
    /// Set once it has failed for the lack of its sources.
    needs_sources: bool,
    is_cancelled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum JobState {
    Queued,
    Running,
    Long,
}

impl QueuedJob {
    fn get_task_id(&self) -> TaskId {
        TaskId(self.controller, self.request.id)
    }

    fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.request.list_blobs().chain(self.request.job.source_ids.iter().copied().filter(|_| self.needs_sources))
    }

    fn get_pool(&self) -> Pool {
        Pool::from(&self.request)
    }
}

#[derive(Debug, Default)]
pub(super) struct JobQueue {
    /// In order of arrival.
    jobs: Vec<QueuedJob>,
    /// The blobs of the last job of each priority, which its next slice, its retry or a prepare needs.
    recent_blobs: BTreeMap<JobPriority, Vec<BlobId>>,
    /// Those of the last jobs, the newest last. One of them may be deployed, and is then the base of all patches.
    compiled_policies: Vec<CompiledReference>,
    slicers: BTreeMap<Pool, TimeSlicer>,
}

impl JobQueue {
    /// Queues the job unless it is a duplicate. Returns false if the queue is full.
    pub(super) fn push_job(&mut self, controller: ControllerId, request: JobRequest) -> bool {
        let patched = request.job.patches.iter().map(|patch| patch.old);
        self.recent_blobs.insert(request.priority, request.list_blobs().chain(patched).collect());
        request.job.compiled.iter().for_each(|&reference| self.retain_compiled_policy(reference));
        let (state, start_time) = (JobState::Queued, Duration::ZERO);
        let job = QueuedJob { controller, request, state, start_time, needs_sources: false, is_cancelled: false };
        if self.jobs.iter().any(|other| other.get_task_id() == job.get_task_id()) {
            return true;
        }
        let job_count = self.jobs.iter().filter(|other| other.request.priority == job.request.priority).count();
        self.jobs.extend((job_count < MAX_JOB_COUNT).then_some(job));
        job_count < MAX_JOB_COUNT
    }

    pub(super) fn retain_compiled_policy(&mut self, reference: CompiledReference) {
        self.compiled_policies.retain(|&other| other != reference);
        self.compiled_policies.push(reference);
        self.compiled_policies.drain(..self.compiled_policies.len().saturating_sub(RETAINED_VERSION_COUNT));
    }

    /// Removes the queued jobs that match, and returns the running ones that do.
    pub(super) fn cancel_jobs(&mut self, is_match: impl Fn(ControllerId, JobId) -> bool) -> Vec<TaskId> {
        self.jobs.retain(|job| job.state != JobState::Queued || !is_match(job.controller, job.request.id));
        self.jobs.iter_mut().for_each(|job| job.is_cancelled |= is_match(job.controller, job.request.id));
        self.jobs.iter().filter(|job| is_match(job.controller, job.request.id)).map(QueuedJob::get_task_id).collect()
    }

    /// Queues task `id` again, to run with its sources. Returns false if it has had them, or is cancelled.
    pub(super) fn retry_with_sources(&mut self, id: TaskId) -> bool {
        let job = self.jobs.iter_mut().find(|job| job.get_task_id() == id && !job.needs_sources && !job.is_cancelled);
        job.map(|job| (job.state, job.needs_sources) = (JobState::Queued, true)).is_some()
    }

    pub(super) fn list_sources(&self) -> impl Iterator<Item = BlobId> {
        self.jobs.iter().flat_map(|job| job.request.job.source_ids.iter().copied())
    }

    pub(super) fn finish_task(&mut self, now: Duration, id: TaskId) {
        for job in self.jobs.extract_if(.., |job| job.get_task_id() == id) {
            self.slicers.entry(job.get_pool()).or_default().record_duration(now - job.start_time);
        }
    }

    /// Lists the jobs of `controller`: all of them, and the long ones.
    pub(super) fn list_job_ids(&self, controller: ControllerId) -> (Vec<JobId>, Vec<JobId>) {
        let jobs = self.jobs.iter().filter(|job| job.controller == controller);
        let long_jobs = jobs.clone().filter(|job| job.state == JobState::Long);
        (jobs.map(|job| job.request.id).collect(), long_jobs.map(|job| job.request.id).collect())
    }

    pub(super) fn list_required_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.jobs.iter().flat_map(QueuedJob::list_blobs)
    }

    pub(super) fn list_patches(&self) -> impl Iterator<Item = &PatchReference> {
        self.jobs.iter().flat_map(|job| &job.request.job.patches)
    }

    pub(super) fn list_recent_blobs(&self) -> impl Iterator<Item = BlobId> {
        let compiled = self.compiled_policies.iter().map(|reference| reference.compiled);
        self.recent_blobs.values().flatten().copied().chain(compiled)
    }

    /// Returns true if a job has become long.
    pub(super) fn mark_long_jobs(&mut self, now: Duration) -> bool {
        let indexes: Vec<_> = self.list_deadlines().filter(|&(_, time)| now >= time).map(|(index, _)| index).collect();
        indexes.iter().for_each(|&index| self.jobs[index].state = JobState::Long);
        !indexes.is_empty()
    }

    /// Returns when the next job becomes long.
    pub(super) fn poll_timeout(&self) -> Duration {
        self.list_deadlines().map(|(_, time)| time).min().unwrap_or(Duration::MAX)
    }

    /// Lists the index of each running job that is not long yet, and when it will be.
    fn list_deadlines(&self) -> impl Iterator<Item = (usize, Duration)> {
        self.jobs.iter().enumerate().filter(|(_, job)| job.state == JobState::Running).map(|(index, job)| {
            let (pool, no_samples) = (job.get_pool(), TimeSlicer::default());
            let slicer = self.slicers.get(&pool).unwrap_or(&no_samples);
            (index, job.start_time + slicer.get_time_slice(self.list_started(pool).count() - 1))
        })
    }

    /// Starts the most urgent job that has its blobs and a free slot. A background job waits while routing `is_converging`,
    /// because all workers wait for the slowest.
    pub(super) fn poll_task(
        &mut self,
        now: Duration,
        blobs: &BlobStore,
        is_converging: bool,
    ) -> Option<(TaskId, WorkerTask)> {
        let can_start = |job: &QueuedJob| {
            let can_overtake = job.request.priority <= JobPriority::Verdict;
            job.state == JobState::Queued
                && !(is_converging && job.get_pool() == Pool::Background)
                && self.list_started(job.get_pool()).all(|state| can_overtake && state == JobState::Long)
                && job.list_blobs().all(|blob| blobs.contains(blob))
        };
        let candidates = self.jobs.iter().enumerate().filter(|(_, job)| can_start(job));
        let (index, _) = candidates.min_by_key(|(_, job)| job.request.priority)?;
        let job = &mut self.jobs[index];
        (job.state, job.start_time) = (JobState::Running, now);
        let blobs = blobs.select_blobs(job.request.list_blobs().chain(job.request.job.source_ids.iter().copied()));
        let task = WorkerTask { request: job.request.clone(), blobs };
        Some((job.get_task_id(), task))
    }

    fn list_started(&self, pool: Pool) -> impl Iterator<Item = JobState> {
        let states = self.jobs.iter().filter(move |job| job.get_pool() == pool).map(|job| job.state);
        states.filter(|&state| state != JobState::Queued)
    }
}

//! The bounded priority queue of jobs.
//!
//! Each [`Pool`] runs one job at a time.

use crate::{Pool, WorkerTask};
use metaroute_protocol::{BlobId, BlobStore, ControllerId, JobId, JobPriority, JobRequest, NetworkReference};

/// The most jobs of one priority that are queued or running. A burst of sweeps cannot displace a verdict.
const MAX_JOB_COUNT: usize = 64;

/// Identifies a running [`WorkerTask`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskId(pub(super) ControllerId, pub(super) JobId);

#[derive(Debug)]
struct QueuedJob {
    controller: ControllerId,
    request: JobRequest,
    is_running: bool,
}

impl QueuedJob {
    fn get_task_id(&self) -> TaskId {
        TaskId(self.controller, self.request.id)
    }

    fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.request
            .base_network
            .iter()
            .chain([&self.request.network])
            .flat_map(NetworkReference::list_blobs)
            .chain(self.request.job.deployed_sources)
    }
}

#[derive(Debug, Default)]
pub(super) struct JobQueue {
    /// In order of arrival.
    jobs: Vec<QueuedJob>,
    /// The blobs of the last verdict, which the prepare that follows it needs.
    recent_blobs: Vec<BlobId>,
}

impl JobQueue {
    /// Queues the job unless it is a duplicate. Returns false if the queue is full.
    pub(super) fn push_job(&mut self, controller: ControllerId, request: JobRequest) -> bool {
        let job = QueuedJob { controller, request, is_running: false };
        if self.jobs.iter().any(|other| other.get_task_id() == job.get_task_id()) {
            return true;
        }
        let job_count = self.jobs.iter().filter(|other| other.request.priority == job.request.priority).count();
        self.jobs.extend((job_count < MAX_JOB_COUNT).then_some(job));
        job_count < MAX_JOB_COUNT
    }

    /// Removes the queued jobs that match, and returns the running ones that do.
    pub(super) fn cancel_jobs(&mut self, is_match: impl Fn(ControllerId, JobId) -> bool) -> Vec<TaskId> {
        self.jobs.retain(|job| job.is_running || !is_match(job.controller, job.request.id));
        self.jobs.iter().filter(|job| is_match(job.controller, job.request.id)).map(QueuedJob::get_task_id).collect()
    }

    pub(super) fn finish_task(&mut self, id: TaskId) {
        self.jobs.retain(|job| job.get_task_id() != id);
    }

    pub(super) fn list_job_ids(&self, controller: ControllerId) -> Vec<JobId> {
        self.jobs.iter().filter(|job| job.controller == controller).map(|job| job.request.id).collect()
    }

    /// Lists the blobs that jobs need, each with a controller that has it.
    pub(super) fn list_required_blobs(&self) -> impl Iterator<Item = (BlobId, ControllerId)> {
        self.jobs.iter().flat_map(|job| job.list_blobs().map(|blob| (blob, job.controller)))
    }

    pub(super) fn list_retained_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.list_required_blobs().map(|(blob, _)| blob).chain(self.recent_blobs.iter().copied())
    }

    /// Starts the most urgent job that has its blobs and a free slot.
    pub(super) fn poll_task(&mut self, blobs: &BlobStore) -> Option<(TaskId, WorkerTask)> {
        let running = self.jobs.iter().filter(|job| job.is_running);
        let busy_pools: Vec<_> = running.map(|job| Pool::from(job.request.priority)).collect();
        let job = (self.jobs.iter_mut())
            .filter(|job| !busy_pools.contains(&job.request.priority.into()))
            .filter(|job| job.list_blobs().all(|blob| blobs.contains(blob)))
            .min_by_key(|job| job.request.priority)?;
        job.is_running = true;
        if job.request.priority == JobPriority::Verdict {
            self.recent_blobs = job.list_blobs().collect();
        }
        let task = WorkerTask { request: job.request.clone(), blobs: blobs.select_blobs(job.list_blobs()) };
        Some((job.get_task_id(), task))
    }
}

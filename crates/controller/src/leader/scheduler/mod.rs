//! Spreads the slices of jobs over the workers, redoes lost ones elsewhere, and merges the outputs.

mod affinity;
mod background;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use metaroute_analysis::{JobOutput, Slice, Task};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{
    Bytes, Chunk, ChunkRequest, ControllerMessage, JobError, JobId, JobPriority, JobRequest, STATUS_INTERVAL, WorkerId,
};

use self::{affinity::Affinity, background::BackgroundJobs};
use super::{Intent, JobPlan, Output, RequestId};

/// The slices of one priority that a worker holds: one runs while the next hides the round trip.
const SLOT_COUNT: usize = 2;
/// A slice is also given to an idle worker once it has taken this many times as long as the slowest completed slice of
/// its job, and at least `MIN_HEDGE_DELAY`. A worker that sends heartbeats but barely computes then delays no verdict.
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
    author: String,
    plan: JobPlan,
    /// Until then, `plan.slices` may be replaced by shards.
    has_started: bool,
    /// The slices that no worker holds.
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
}

#[derive(Clone, Default)]
pub(super) struct Scheduler {
    next_number: u64,
    jobs: BTreeMap<Rank, ScheduledJob>,
    assignments: BTreeMap<(WorkerId, JobId), Assignment>,
    background: BackgroundJobs,
}

impl Scheduler {
    pub(super) fn new(first_number: u64) -> Self {
        Self { next_number: first_number, ..Self::default() }
    }

    /// Counts the jobs of the same priority as `plan`: all of them, and those of `author`.
    pub(super) fn count_jobs(&self, plan: &JobPlan, author: &str) -> (usize, usize) {
        let jobs = self.jobs.iter().filter(|(rank, _)| rank.priority == get_priority(plan));
        (jobs.clone().count(), jobs.filter(|(_, job)| job.author == author).count())
    }

    pub(super) fn submit_job(&mut self, owner: Owner, author: String, plan: JobPlan) {
        let priority = get_priority(&plan);
        let mut jobs = self.jobs.iter().filter(|(rank, _)| rank.priority == priority);
        let first_round = jobs.clone().next().map_or(0, |(rank, _)| rank.round);
        let round = jobs.rfind(|(_, job)| job.author == author).map_or(first_round, |(rank, _)| rank.round + 1);
        let pending_slices = plan.slices.clone();
        self.next_number += 1;
        let job = ScheduledJob {
            owner,
            author,
            plan,
            has_started: false,
            pending_slices,
            completed_indexes: BTreeSet::new(),
            max_duration: None,
            output: None,
        };
        self.jobs.insert(Rank { priority, round, number: self.next_number }, job);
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
        plans.find_map(|plan| plan.intent.blobs.read_chunk(request))
    }

    /// Takes back the slices that `worker` should hold by now and does not: the request or the result was lost.
    pub(super) fn handle_held_jobs(&mut self, now: Duration, worker: WorkerId, held_ids: &[JobId]) {
        self.background.handle_held_jobs(now, worker, held_ids);
        let lost = self.assignments.extract_if((worker, 0)..=(worker, JobId::MAX), |(_, id), assignment| {
            now >= assignment.time + STATUS_INTERVAL && !held_ids.contains(id)
        });
        for (_, Assignment { rank, slice, .. }) in lost {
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
        if self.background.handle_result(worker, id, result.as_ref().err()) {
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
            merged.merge(output).map(|()| merged).map_err(ApiError::internal)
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
        intent: &Arc<Intent>,
        responsive: &[WorkerId],
        outputs: &mut Vec<Output>,
    ) {
        self.background.start_jobs(now, intent, responsive, &mut self.next_number, outputs);
    }

    /// Returns why the last recheck of `worker` failed, if it did.
    pub(super) fn get_mismatch(&self, worker: WorkerId) -> Option<String> {
        self.background.mismatches.get(&worker).cloned()
    }

    /// Takes slices back from workers that are not `responsive`, and assigns pending ones to free slots.
    pub(super) fn dispatch_slices(&mut self, now: Duration, responsive: &[WorkerId], outputs: &mut Vec<Output>) {
        self.assignments.retain(|&(worker, id), assignment| {
            match self
                .jobs
                .get_mut(&assignment.rank)
                .filter(|job| !job.completed_indexes.contains(&assignment.slice.index))
            {
                Some(_) if responsive.binary_search(&worker).is_ok() => return true,
                Some(job) => job.pending_slices.push(assignment.slice),
                None => {}
            }
            outputs.push(Output::Worker(worker, ControllerMessage::CancelJob(id)));
            false
        });
        let mut loads = Loads::default();
        self.assignments
            .iter()
            .for_each(|(&(worker, _), assignment)| loads.add_slice(worker, assignment.rank.priority));
        let mut assigned = Vec::new();
        let is_burst = self.jobs.keys().filter(|rank| rank.priority == JobPriority::Verdict).nth(1).is_some();
        for (&rank, job) in self.jobs.iter_mut().filter(|(_, job)| !job.pending_slices.is_empty()) {
            let slices = if rank.priority == JobPriority::Verdict {
                let affinity = Affinity::new(&job.plan.intent, responsive, &self.background);
                if !job.has_started
                    && is_burst
                    && let Some(shards) = affinity.list_cached_shards()
                {
                    (job.pending_slices, job.plan.slices) = (shards.clone(), shards);
                }
                loads.assign_cached_slices(&mut job.pending_slices, &affinity)
            } else {
                loads.assign_slices(&mut job.pending_slices, rank.priority, responsive)
            };
            job.has_started |= !slices.is_empty();
            assigned.extend(slices.into_iter().map(|(slice, worker)| (rank, slice, worker)));
        }
        let overdue = self.assignments.values_mut().filter(|assignment| {
            let delay =
                self.jobs[&assignment.rank].max_duration.map(|duration| MIN_HEDGE_DELAY.max(duration * HEDGE_FACTOR));
            !assignment.is_hedged && delay.is_some_and(|delay| now >= assignment.time + delay)
        });
        for assignment in overdue {
            let priority = assignment.rank.priority;
            let affinity = Affinity::new(&self.jobs[&assignment.rank].plan.intent, responsive, &self.background);
            let candidates = [affinity.list_replicas(assignment.slice), responsive];
            if let Some(worker) = candidates.into_iter().find_map(|workers| loads.reserve_slot(workers, priority, 1)) {
                assignment.is_hedged = true;
                assigned.push((assignment.rank, assignment.slice, worker));
            }
        }
        outputs.extend(assigned.into_iter().map(|(rank, slice, worker)| self.start_slice(now, rank, slice, worker)));
    }

    fn start_slice(&mut self, now: Duration, rank: Rank, slice: Slice, worker: WorkerId) -> Output {
        self.next_number += 1;
        self.assignments.insert((worker, self.next_number), Assignment { rank, slice, time: now, is_hedged: false });
        self.jobs[&rank].plan.create_request(worker, self.next_number, rank.priority, slice)
    }
}

impl JobPlan {
    fn create_request(&self, worker: WorkerId, id: JobId, priority: JobPriority, slice: Slice) -> Output {
        let request = JobRequest {
            id,
            priority,
            network: self.intent.reference.clone(),
            base_network: self.intent.base_reference.clone(),
            job: self.encoded_job.clone(),
            slice_index: slice.index,
            slice_count: slice.count,
        };
        Output::Worker(worker, ControllerMessage::RunJob(Box::new(request)))
    }
}

/// The number of slices of each priority that each worker holds.
#[derive(Default)]
struct Loads(BTreeMap<(WorkerId, JobPriority), usize>);

impl Loads {
    fn add_slice(&mut self, worker: WorkerId, priority: JobPriority) {
        *self.0.entry((worker, priority)).or_default() += 1;
    }

    fn get_load(&self, worker: WorkerId, priority: JobPriority) -> usize {
        self.0.get(&(worker, priority)).copied().unwrap_or(0)
    }

    /// Gives a slice to the least loaded of `workers` that holds fewer than `slot_count`.
    fn reserve_slot(&mut self, workers: &[WorkerId], priority: JobPriority, slot_count: usize) -> Option<WorkerId> {
        let loads = workers.iter().map(|&worker| (self.get_load(worker, priority), worker));
        let (_, worker) = loads.filter(|&(load, _)| load < slot_count).min()?;
        self.add_slice(worker, priority);
        Some(worker)
    }

    /// A slice of a dry run waits for a worker that caches its base.
    fn assign_cached_slices(&mut self, slices: &mut Vec<Slice>, affinity: &Affinity) -> Vec<(Slice, WorkerId)> {
        let mut assigned = Vec::new();
        slices.retain(|&slice| {
            let worker = self.reserve_slot(affinity.list_workers(slice), JobPriority::Verdict, SLOT_COUNT);
            assigned.extend(worker.map(|worker| (slice, worker)));
            worker.is_none()
        });
        assigned
    }

    /// Any other slice goes to the least loaded worker.
    fn assign_slices(
        &mut self,
        slices: &mut Vec<Slice>,
        priority: JobPriority,
        responsive: &[WorkerId],
    ) -> Vec<(Slice, WorkerId)> {
        let list_free_slots = |&worker| (self.get_load(worker, priority)..SLOT_COUNT).map(move |load| (load, worker));
        let slots = responsive.iter().flat_map(list_free_slots).k_smallest(slices.len()).collect_vec();
        slots.iter().for_each(|&(_, worker)| self.add_slice(worker, priority));
        slices.drain(..slots.len()).zip(slots).map(|(slice, (_, worker))| (slice, worker)).collect()
    }
}

fn get_priority(plan: &JobPlan) -> JobPriority {
    match plan.job.task {
        Task::Recheck => JobPriority::Background,
        Task::Explain(_) => JobPriority::Read,
        Task::DryRun { .. } => JobPriority::Verdict,
        Task::Sweep { .. } | Task::FullDiff { .. } => JobPriority::Sweep,
    }
}

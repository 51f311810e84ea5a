//! One job: its division among the workers, the repetition of late slices, and its results.
//!
//! A worker returns one output for its whole *share*. A late share is therefore divided into *parts* for other workers, and
//! is complete once either it or all of its parts have a result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use metaroute_analysis::{JobOutput, Retention, SliceSet, SliceTimings};
use metaroute_protocol::{Bytes, ControllerMessage, JobId, JobPriority, WorkerId};
use metaroute_transport::NodeId;

use super::merge::{MergeTask, TaskResult};
use super::queue::{Task, TaskKey};
use super::slice_map::{SLICES_PER_SHARE, SliceMap};
use super::workers::{Worker, Workers};
use super::{Owner, Rank};
use crate::leader::{JobPlan, Output};

/// A share is [`Urgency::Late`] after this multiple of the job's typical time, plus the margin.
const LATE_FACTOR: f64 = 1.25;
const LATE_MARGIN: Duration = Duration::from_millis(30);
/// It is [`Urgency::Overdue`] after this multiple, and at least the minimum.
const OVERDUE_FACTOR: u32 = 3;
const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(1);
/// It is [`Urgency::Stalled`] after this multiple of the previous delay.
const STALLED_FACTOR: u32 = 4;

/// The index of the part that has all slices of a share.
const WHOLE: usize = 0;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    #[default]
    OnTime,
    /// Other workers repeat the share when they are idle.
    Late,
    /// They repeat it in the order of its job.
    Overdue,
    /// Each unfinished part also goes to a further worker.
    Stalled,
}

#[derive(Clone)]
struct Part {
    slices: SliceSet,
    /// The workers that have been given this part.
    workers: Vec<WorkerId>,
    result: Option<TaskResult>,
}

#[derive(Clone)]
struct Share {
    /// [`WHOLE`], then any partition of it. Empty once the share is complete.
    parts: Vec<Part>,
    start_time: Duration,
    urgency: Urgency,
    /// Whether the worker had a quota when it got the share.
    had_quota: bool,
    /// Whether the worker starts other tasks beside this one.
    is_long: bool,
}

#[derive(Clone)]
pub(super) struct ScheduledJob {
    pub(super) owner: Owner,
    pub(super) author: Arc<str>,
    pub(super) plan: JobPlan,
    rank: Rank,
    start_time: Duration,
    shares: Vec<Share>,
    /// The slices that any worker can run, and that none has yet.
    unassigned: VecDeque<SliceSet>,
    /// The number of responsive workers among which a dry run was divided.
    worker_count: usize,
    /// When each complete share finished, and on which worker.
    completions: Vec<(Duration, WorkerId)>,
    repeated_count: usize,
    /// For a dry run, the time until half of the shares had finished. Otherwise the longest time of a slice.
    typical_duration: Option<Duration>,
    /// How long each worker ran its share of a dry run, and whether it finished.
    durations: Vec<(WorkerId, Duration, bool)>,
    unmerged: Vec<TaskResult>,
    output: Option<JobOutput>,
    is_merging: bool,
}

impl ScheduledJob {
    pub(super) fn new(now: Duration, rank: Rank, owner: Owner, author: Arc<str>, plan: JobPlan) -> Self {
        let slices = plan.slices.iter().filter(|_| rank.priority != JobPriority::Verdict);
        Self {
            owner,
            author,
            rank,
            start_time: now,
            shares: Vec::new(),
            unassigned: slices.map(|&slice| slice.into()).collect(),
            worker_count: 0,
            completions: Vec::new(),
            repeated_count: 0,
            typical_duration: None,
            durations: Vec::new(),
            unmerged: Vec::new(),
            output: None,
            is_merging: false,
            plan,
        }
    }

    /// Whether the slices need cached bases.
    fn is_dry_run(&self) -> bool {
        self.rank.priority == JobPriority::Verdict
    }

    fn create_map<'a>(&self, workers: &'a Workers) -> SliceMap<'a> {
        SliceMap { workers, share_count: self.plan.slices.len() as u32 }
    }

    /// Returns the numbers of complete shares and of all shares.
    pub(super) fn get_progress(&self) -> (usize, usize) {
        let total_count = self.shares.len() + self.unassigned.len();
        (self.completions.len(), if total_count == 0 { self.plan.slices.len() } else { total_count })
    }

    pub(super) fn has_unassigned_slices(&self) -> bool {
        !self.unassigned.is_empty()
    }

    /// Gives `worker` the next slice that any worker can run.
    pub(super) fn assign_next_slice(&mut self, now: Duration, worker: WorkerId, workers: &mut Workers) {
        if let Some(slices) = self.unassigned.pop_front() {
            self.add_share(now, worker, slices, workers);
        }
    }

    fn add_share(&mut self, now: Duration, worker: WorkerId, slices: SliceSet, workers: &mut Workers) {
        self.shares.push(Share {
            parts: vec![Part { slices, workers: Vec::new(), result: None }],
            start_time: now,
            urgency: Urgency::OnTime,
            had_quota: self.is_dry_run() && workers.get(worker).is_some_and(|worker| worker.get_quota() > 0),
            is_long: false,
        });
        self.queue_task(self.shares.len() - 1, WHOLE, worker, workers);
    }

    fn queue_task(&mut self, share: usize, part: usize, worker: WorkerId, workers: &mut Workers) {
        self.shares[share].parts[part].workers.push(worker);
        let task = Task {
            key: TaskKey { rank: self.rank, share, part },
            author: self.author.clone(),
            is_chained: self.is_chained(part),
            is_optional: self.shares[share].urgency == Urgency::Late,
        };
        workers.update_queue(worker).expect("only members get tasks").push_task(task);
    }

    fn is_chained(&self, part: usize) -> bool {
        part == WHOLE && matches!(self.owner, Owner::Rollout(_))
    }

    pub(super) fn create_request(
        &self,
        worker: WorkerId,
        id: JobId,
        (TaskKey { share, part, .. }, is_optional): (TaskKey, bool),
    ) -> Output {
        let retention = if self.is_chained(part) { Retention::Proposal } else { Retention::Shared };
        let slices = self.shares[share].parts[part].slices.clone();
        self.plan.create_request(worker, id, (self.rank.priority, is_optional), (slices, retention))
    }

    pub(super) fn mark_long(&mut self, key: TaskKey) {
        self.shares[key.share].is_long |= key.part == WHOLE;
    }

    /// Divides a new dry run, and repeats late shares. Returns when that is next due if nothing else happens.
    pub(super) fn assign_shares(
        &mut self,
        now: Duration,
        workers: &mut Workers,
        outputs: &mut Vec<Output>,
    ) -> Duration {
        if self.is_dry_run() && self.shares.is_empty() {
            self.worker_count = workers.responsive().len();
            let assigned = self.create_map(workers).assign_slices(Worker::get_load);
            assigned.into_iter().for_each(|(worker, slices)| self.add_share(now, worker, slices, workers));
        }
        let mut next_time = Duration::MAX;
        for index in 0..self.shares.len() {
            if self.shares[index].parts.is_empty() {
                continue;
            }
            let mut urgency = self.judge_worker(&self.shares[index], workers);
            for (later, time) in self.list_deadlines(&self.shares[index]) {
                match now >= time {
                    true => urgency = urgency.max(later),
                    false => next_time = next_time.min(time),
                }
            }
            self.repeat_share(index, urgency, workers, outputs);
        }
        next_time
    }

    fn list_deadlines(&self, share: &Share) -> impl Iterator<Item = (Urgency, Duration)> + use<> {
        let delays = self.typical_duration.filter(|_| self.unassigned.is_empty()).map(|typical| {
            let overdue = MIN_OVERDUE_DELAY.max(typical * OVERDUE_FACTOR);
            // Other slices differ much in length, and their repetition cannot be divided.
            let late = if self.is_dry_run() { typical.mul_f64(LATE_FACTOR) + LATE_MARGIN } else { overdue };
            [(Urgency::Late, late), (Urgency::Overdue, overdue), (Urgency::Stalled, overdue * STALLED_FACTOR)]
        });
        let start_time = share.start_time;
        delays.into_iter().flatten().map(move |(urgency, delay)| (urgency, start_time + delay))
    }

    /// Returns the urgency that follows from the state of the worker of `share`.
    fn judge_worker(&self, share: &Share, workers: &Workers) -> Urgency {
        let Part { slices, workers: ids, .. } = &share.parts[WHOLE];
        let Some(worker) = workers.get(ids[0]).filter(|worker| worker.is_responsive) else { return Urgency::Overdue };
        // If most workers were missing, the others got slices that they do not cache.
        let has_more_workers = self.is_dry_run() && workers.responsive().len() > 2 * self.worker_count;
        if has_more_workers || (share.had_quota && worker.get_quota() == 0) {
            return Urgency::Overdue;
        }
        // The other owners of a share are in no job's way, so they divide a wide edit without waiting for a comparison.
        let has_helpers = || self.is_dry_run() && self.create_map(workers).list_owners(slices.indexes()[0]).count() > 2;
        if share.is_long && has_helpers() { Urgency::Late } else { Urgency::OnTime }
    }

    /// Gives the parts of share `index` to as many workers as `urgency` requires.
    fn repeat_share(&mut self, index: usize, urgency: Urgency, workers: &mut Workers, outputs: &mut Vec<Output>) {
        let previous = self.shares[index].urgency;
        let urgency = urgency.max(previous);
        self.shares[index].urgency = urgency;
        if urgency == Urgency::OnTime {
            return;
        }
        if self.shares[index].parts.len() == 1 {
            self.divide_share(index, workers);
        }
        for part_index in WHOLE + 1..self.shares[index].parts.len() {
            let parts = &self.shares[index].parts;
            let Part { slices, workers: ids, result: None } = &parts[part_index] else { continue };
            if previous == Urgency::Late && urgency > previous {
                let key = TaskKey { rank: self.rank, share: index, part: part_index };
                outputs.extend(ids.iter().filter_map(|&worker| {
                    let id = workers.update_queue(worker)?.require_task(key)?;
                    Some(Output::Worker(worker, ControllerMessage::CancelJob(id)))
                }));
            }
            let required_count = if urgency == Urgency::Stalled { 2 } else { 1 };
            if ids.iter().filter(|&&id| workers.is_responsive(id)).count() < required_count
                && let excluded = [&ids[..], &parts[WHOLE].workers].concat()
                && let Some(worker) = self.find_substitute(slices.indexes()[0], &excluded, workers)
            {
                self.queue_task(index, part_index, worker, workers);
            }
        }
    }

    /// Divides share `index` by the substitute of each slice, unless no other worker responds.
    fn divide_share(&mut self, index: usize, workers: &mut Workers) {
        let Part { slices, workers: excluded, .. } = self.shares[index].parts[WHOLE].clone();
        let find_worker = |&slice: &u32| Some((self.find_substitute(slice, &excluded, workers)?, slice));
        let Some(assigned) = slices.indexes().iter().map(find_worker).collect::<Option<Vec<_>>>() else { return };
        for (worker, indexes) in assigned.into_iter().into_group_map().into_iter().sorted() {
            let slices = SliceSet::new(indexes, slices.total_count());
            self.shares[index].parts.push(Part { slices, workers: Vec::new(), result: None });
            self.queue_task(index, self.shares[index].parts.len() - 1, worker, workers);
        }
    }

    fn find_substitute(&self, slice: u32, excluded: &[WorkerId], workers: &Workers) -> Option<WorkerId> {
        if self.is_dry_run() {
            return self.create_map(workers).find_substitute(slice, excluded);
        }
        let others = workers.members().iter().filter(|worker| worker.is_responsive && !excluded.contains(&worker.id));
        others.min_by_key(|worker| worker.get_load()).map(|worker| worker.id)
    }

    /// Records the result of a task that ran for `duration`. Returns true if deadlines may have changed.
    pub(super) fn record_result(
        &mut self,
        now: Duration,
        (worker, key, duration): (WorkerId, TaskKey, Duration),
        bytes: Bytes,
        workers: &mut Workers,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let share = &mut self.shares[key.share];
        share.parts[key.part].result = Some((now, bytes));
        let (age, owner) = (now - share.start_time, share.parts[WHOLE].workers[0]);
        // A worker that runs the slices of others is not slow for that.
        let scale = f64::from(SLICES_PER_SHARE)
            / share.parts[WHOLE].slices.indexes().len().max(SLICES_PER_SHARE as usize) as f64;
        let part_indexes = if key.part == WHOLE { WHOLE..WHOLE + 1 } else { WHOLE + 1..share.parts.len() };
        if share.parts[part_indexes.clone()].iter().any(|part| part.result.is_none()) {
            self.cancel_part(now, key, workers, outputs);
            return false;
        }
        self.unmerged.extend(share.parts[part_indexes].iter_mut().filter_map(|part| part.result.take()));
        let cancelled = self.cancel_share(now, key.share, workers, outputs);
        if key.part != WHOLE {
            self.repeated_count += 1;
            self.durations.push((owner, cancelled[WHOLE].mul_f64(scale), false));
        } else if cancelled.iter().all(|&repetition| repetition < duration / 2) {
            // If a part takes about as long elsewhere, the share is large and its worker is not slow.
            self.durations.push((worker, duration.mul_f64(scale), true));
        }
        self.completions.push((now, worker));
        let previous = self.typical_duration;
        self.typical_duration = match self.is_dry_run() {
            true => previous.or((self.completions.len() * 2 >= self.shares.len()).then_some(age)),
            false => previous.max(Some(age)),
        };
        self.unassigned.is_empty() && (self.typical_duration != previous || !self.is_dry_run())
    }

    pub(super) fn cancel_tasks(&mut self, now: Duration, workers: &mut Workers, outputs: &mut Vec<Output>) {
        (0..self.shares.len()).for_each(|index| _ = self.cancel_share(now, index, workers, outputs));
    }

    /// Ends share `index`. Returns for each part how long its cancelled tasks have run.
    fn cancel_share(
        &mut self,
        now: Duration,
        index: usize,
        workers: &mut Workers,
        outputs: &mut Vec<Output>,
    ) -> Vec<Duration> {
        let keys = (0..self.shares[index].parts.len()).map(|part| TaskKey { rank: self.rank, share: index, part });
        let durations = keys.map(|key| self.cancel_part(now, key, workers, outputs)).collect();
        self.shares[index].parts = Vec::new();
        durations
    }

    fn cancel_part(&self, now: Duration, key: TaskKey, workers: &mut Workers, outputs: &mut Vec<Output>) -> Duration {
        let durations = self.shares[key.share].parts[key.part].workers.iter().filter_map(|&worker| {
            let (id, duration) = workers.update_queue(worker)?.cancel_task(now, key)?;
            outputs.push(Output::Worker(worker, ControllerMessage::CancelJob(id)));
            Some(duration)
        });
        durations.max().unwrap_or_default()
    }

    pub(super) fn poll_merge(&mut self) -> Option<MergeTask> {
        if self.is_merging || self.unmerged.is_empty() {
            return None;
        }
        self.is_merging = true;
        let (completed_count, total_count) = self.get_progress();
        let is_rollout_complete = completed_count == total_count && matches!(self.owner, Owner::Rollout(_));
        Some(MergeTask {
            rank: self.rank,
            output: self.output.take(),
            results: std::mem::take(&mut self.unmerged),
            completed_plan: is_rollout_complete.then(|| JobPlan::clone(&self.plan)),
        })
    }

    /// Returns the output of the job, if `output` includes every result.
    pub(super) fn finish_merge(&mut self, output: JobOutput) -> Option<JobOutput> {
        let (completed_count, total_count) = self.get_progress();
        if completed_count < total_count || !self.unmerged.is_empty() {
            (self.output, self.is_merging) = (Some(output), false);
            return None;
        }
        let get_seconds = |percentage: usize| {
            (self.completions[(total_count * percentage).div_ceil(100) - 1].0 - self.start_time).as_secs_f64()
        };
        Some(output.with_slice_timings(SliceTimings {
            half_seconds: get_seconds(50),
            ninety_percent_seconds: get_seconds(90),
            all_seconds: get_seconds(100),
            last_worker: NodeId::from(self.completions[total_count - 1].1).to_string(),
            worker_count: total_count,
            repeated_count: self.repeated_count,
        }))
    }

    /// Compares the workers of a finished dry run with the median one.
    pub(super) fn record_speeds(&self, now: Duration, workers: &mut Workers) {
        let finished = self.durations.iter().filter(|&&(.., is_finished)| is_finished);
        let sorted = finished.map(|&(_, duration, _)| duration).sorted().collect_vec();
        let Some(&median) = sorted.get(sorted.len().saturating_sub(1) / 2).filter(|_| self.is_dry_run()) else {
            return;
        };
        // The duration of a cancelled task is only a lower bound.
        for &(worker, duration, _) in
            self.durations.iter().filter(|&&(_, time, is_finished)| is_finished || time > median)
        {
            workers.record_duration(now, worker, duration, median);
        }
    }
}

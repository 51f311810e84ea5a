//! One job: its division among the workers, the repetition of late slices, and its results.
//!
//! A worker returns one output for its whole *share*. Others repeat a share in one or more *parts*, and it is complete once
//! either it or all of its parts have a result.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use metaroute_analysis::{JobOutput, Retention, SliceSet, SliceTimings};
use metaroute_protocol::{Bytes, ControllerMessage, JobId, JobPriority, WorkerId};
use metaroute_transport::NodeId;

use super::merge::{MergeTask, TaskResult};
use super::queue::{Task, TaskKey};
use super::slice_map::{MAX_SHARES_PER_WORKER, SliceMap};
use super::workers::{Worker, Workers};
use super::{Owner, Rank};
use crate::leader::{JobPlan, Output};

/// A share is [`Urgency::Late`] after this multiple of the job's typical time, plus the margin.
const LATE_FACTOR: f64 = 1.25;
const LATE_MARGIN: Duration = Duration::from_millis(15);
/// It is [`Urgency::Overdue`] after this multiple, and at least the minimum.
const OVERDUE_FACTOR: u32 = 3;
const MIN_OVERDUE_DELAY: Duration = Duration::from_secs(1);
/// It is [`Urgency::Stalled`] after this multiple of the previous delay.
const STALLED_FACTOR: u32 = 4;

/// Updating a copy of an earlier version counts as this many tasks.
const STALE_COPY_LOAD: usize = 8;

/// The most responsive workers that run one part.
const MAX_PART_WORKER_COUNT: usize = 2;

/// The index of the part that has all slices of a share.
const WHOLE: usize = 0;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// Idle holders repeat the share only if it is long or its worker has other tasks too, and their copy is current.
    #[default]
    OnTime,
    /// An idle holder repeats it, and a second one if the first has other tasks too.
    Late,
    /// Other workers repeat it in the order of its job.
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
    /// Whether the worker had its bases when it got the share.
    was_warm: bool,
    /// The other workers that cache the share.
    helpers: Vec<WorkerId>,
    /// Whether the worker starts other tasks beside this one.
    is_long: bool,
}

/// A share that an idle worker could repeat. The greatest is the most useful.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Offer {
    /// Of the workers that already repeat the part.
    worker_count: Reverse<usize>,
    /// Of the share's worker.
    load: usize,
    pub(super) rank: Rank,
    pub(super) share: usize,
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
    /// The indexes of the shares that have each worker as a helper.
    helped_shares: BTreeMap<WorkerId, Vec<usize>>,
    long_share_count: usize,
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
            helped_shares: BTreeMap::new(),
            long_share_count: 0,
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
        let map = self.create_map(workers);
        let is_one_share = self.is_dry_run() && slices.list_shares().len() == 1;
        let holders = if is_one_share { map.list_holders(map.get_share(&slices)) } else { Vec::new() };
        let helpers = holders.iter().map(|holder| holder.id).filter(|&id| id != worker).collect_vec();
        helpers.iter().for_each(|&id| self.helped_shares.entry(id).or_default().push(self.shares.len()));
        self.shares.push(Share {
            parts: vec![Part { slices, workers: Vec::new(), result: None }],
            start_time: now,
            urgency: Urgency::OnTime,
            was_warm: self.is_dry_run() && workers.get(worker).is_some_and(|worker| !worker.is_cold),
            helpers,
            is_long: false,
        });
        self.queue_task((self.shares.len() - 1, WHOLE), worker, false, workers);
    }

    fn queue_task(
        &mut self,
        (share, part): (usize, usize),
        worker: WorkerId,
        is_optional: bool,
        workers: &mut Workers,
    ) {
        self.shares[share].parts[part].workers.push(worker);
        let task = Task {
            key: TaskKey { rank: self.rank, share, part },
            author: self.author.clone(),
            is_chained: self.is_chained(part),
            is_optional,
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
        if key.part == WHOLE && !std::mem::replace(&mut self.shares[key.share].is_long, true) {
            self.long_share_count += 1;
        }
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
            self.divide_job(workers)
                .into_iter()
                .for_each(|(worker, slices)| self.add_share(now, worker, slices, workers));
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

    fn divide_job(&self, workers: &Workers) -> Vec<(WorkerId, SliceSet)> {
        // The routes of a rollout's dry run are the base of the next one, so its shares stay on their workers.
        let get_load = |worker: &Worker, is_owner: bool| {
            let is_stale = !is_owner && worker.has_stale_copies(self.plan.intent.version);
            let load = if self.is_chained(WHOLE) { worker.other_load } else { worker.get_load() };
            load + STALE_COPY_LOAD * usize::from(is_stale)
        };
        let (map, mut tasks) = (self.create_map(workers), Vec::new());
        for (worker, shares) in map.assign_shares(get_load) {
            let chunks = shares.chunks(if shares.len() > MAX_SHARES_PER_WORKER { shares.len() } else { 1 });
            tasks.extend(chunks.map(|shares| (worker, map.create_set(shares.iter().copied()))));
        }
        tasks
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
        if has_more_workers || (share.was_warm && worker.is_cold) {
            return Urgency::Overdue;
        }
        // The other owners of a share are in no job's way, so they divide a wide edit without waiting for a comparison.
        let map = self.create_map(workers);
        if share.is_long && self.is_dry_run() && map.list_owners(map.get_share(slices)).count() > 2 {
            Urgency::Late
        } else {
            Urgency::OnTime
        }
    }

    /// Gives the parts of share `index` to as many workers as `urgency` requires.
    fn repeat_share(&mut self, index: usize, urgency: Urgency, workers: &mut Workers, outputs: &mut Vec<Output>) {
        let share = &mut self.shares[index];
        if urgency > share.urgency {
            share.urgency = urgency;
            workers.candidates.extend(&share.helpers);
        }
        let urgency = share.urgency;
        if urgency < Urgency::Overdue {
            return;
        }
        self.divide_share(index);
        for part_index in WHOLE + 1..self.shares[index].parts.len() {
            let parts = &self.shares[index].parts;
            let Part { slices, workers: ids, result: None } = &parts[part_index] else { continue };
            let key = TaskKey { rank: self.rank, share: index, part: part_index };
            outputs.extend(ids.iter().find(|&&id| workers.is_responsive(id)).copied().and_then(|worker| {
                let id = workers.update_queue(worker)?.require_task(key)?;
                Some(Output::Worker(worker, ControllerMessage::CancelJob(id)))
            }));
            let required_count = if urgency == Urgency::Stalled { MAX_PART_WORKER_COUNT } else { 1 };
            if ids.iter().filter(|&&id| workers.is_responsive(id)).count() < required_count
                && let excluded = [&ids[..], &parts[WHOLE].workers].concat()
                && let Some(worker) = self.find_substitute(slices, &excluded, workers)
            {
                self.queue_task((index, part_index), worker, false, workers);
            }
        }
    }

    /// Creates the parts of share `index`, unless it has them. Each part repeats the fixed cost of a task, so only a long
    /// share is divided among its helpers.
    fn divide_share(&mut self, index: usize) {
        let (is_dry_run, is_long_job) = (self.is_dry_run(), 2 * self.long_share_count > self.shares.len());
        let Share { parts, helpers, is_long, .. } = &mut self.shares[index];
        let [Part { slices, .. }] = &parts[..] else { return };
        let sets = match helpers.len() {
            0 if is_dry_run => slices.list_shares(),
            count @ 2.. if *is_long || is_long_job => (0..count.min(slices.indexes().len()))
                .map(|first| {
                    SliceSet::new(slices.indexes()[first..].iter().copied().step_by(count), slices.total_count())
                })
                .collect(),
            _ => vec![slices.clone()],
        };
        parts.extend(sets.into_iter().map(|slices| Part { slices, workers: Vec::new(), result: None }));
    }

    fn find_substitute(&self, slices: &SliceSet, excluded: &[WorkerId], workers: &Workers) -> Option<WorkerId> {
        if self.is_dry_run() {
            let map = self.create_map(workers);
            return map.find_substitute(map.get_share(slices), excluded);
        }
        let others = workers.members().iter().filter(|worker| worker.is_responsive && !excluded.contains(&worker.id));
        others.min_by_key(|worker| worker.get_load()).map(|worker| worker.id)
    }

    /// Lists the shares that `helper` could repeat.
    pub(super) fn list_offers(&self, helper: WorkerId, workers: &Workers) -> impl Iterator<Item = Offer> {
        let is_stale = workers.get(helper).is_some_and(|worker| worker.has_stale_copies(self.plan.intent.version));
        self.helped_shares.get(&helper).into_iter().flatten().filter_map(move |&index| {
            let Share { parts, urgency, is_long, .. } = &self.shares[index];
            let count_tasks = |&id: &WorkerId| workers.get(id).map_or(0, |worker| worker.queue.count_tasks());
            let load = count_tasks(&parts.first()?.workers[0]);
            let ids = if parts.len() == 1 { &[][..] } else { &parts[find_open_part(parts, helper)?].workers };
            let is_useful = match urgency {
                Urgency::OnTime if is_stale => false,
                Urgency::OnTime => ids.is_empty() && (load > 1 || *is_long) && !self.is_chained(WHOLE),
                Urgency::Late => ids.iter().all(|id| count_tasks(id) > 1),
                Urgency::Overdue | Urgency::Stalled => true,
            };
            let offer = Offer { worker_count: Reverse(ids.len()), load, rank: self.rank, share: index };
            (is_useful && ids.len() < MAX_PART_WORKER_COUNT).then_some(offer)
        })
    }

    /// Gives `helper` a part of share `index` as an optional task.
    pub(super) fn accept_offer(&mut self, index: usize, helper: WorkerId, workers: &mut Workers) -> Option<()> {
        self.divide_share(index);
        self.queue_task((index, find_open_part(&self.shares[index].parts, helper)?), helper, true, workers);
        Some(())
    }

    /// Returns true if deadlines may have changed.
    pub(super) fn record_result(
        &mut self,
        now: Duration,
        (worker, key): (WorkerId, TaskKey),
        bytes: Bytes,
        workers: &mut Workers,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let share = &mut self.shares[key.share];
        share.parts[key.part].result = Some((now, bytes));
        let age = now - share.start_time;
        let part_indexes = if key.part == WHOLE { WHOLE..WHOLE + 1 } else { WHOLE + 1..share.parts.len() };
        if share.parts[part_indexes.clone()].iter().any(|part| part.result.is_none()) {
            self.cancel_part(key, workers, outputs);
            return false;
        }
        self.unmerged.extend(share.parts[part_indexes].iter_mut().filter_map(|part| part.result.take()));
        self.cancel_share(key.share, workers, outputs);
        self.repeated_count += usize::from(key.part != WHOLE);
        self.completions.push((now, worker));
        let previous = self.typical_duration;
        self.typical_duration = match self.is_dry_run() {
            true => previous.or((self.completions.len() * 2 >= self.shares.len()).then_some(age)),
            false => previous.max(Some(age)),
        };
        self.unassigned.is_empty() && (self.typical_duration != previous || !self.is_dry_run())
    }

    pub(super) fn cancel_tasks(&mut self, workers: &mut Workers, outputs: &mut Vec<Output>) {
        (0..self.shares.len()).for_each(|index| self.cancel_share(index, workers, outputs));
    }

    fn cancel_share(&mut self, index: usize, workers: &mut Workers, outputs: &mut Vec<Output>) {
        for part in 0..self.shares[index].parts.len() {
            self.cancel_part(TaskKey { rank: self.rank, share: index, part }, workers, outputs);
        }
        self.shares[index].parts = Vec::new();
    }

    fn cancel_part(&self, key: TaskKey, workers: &mut Workers, outputs: &mut Vec<Output>) {
        outputs.extend(self.shares[key.share].parts[key.part].workers.iter().filter_map(|&worker| {
            let id = workers.update_queue(worker)?.cancel_task(key)?;
            Some(Output::Worker(worker, ControllerMessage::CancelJob(id)))
        }));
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
}

/// Returns the index of the unfinished part with the fewest workers, among those that `helper` does not have.
fn find_open_part(parts: &[Part], helper: WorkerId) -> Option<usize> {
    let is_open = |&index: &usize| parts[index].result.is_none() && !parts[index].workers.contains(&helper);
    (WHOLE + 1..parts.len()).filter(is_open).min_by_key(|&index| parts[index].workers.len())
}

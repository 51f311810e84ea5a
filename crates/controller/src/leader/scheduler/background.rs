//! The background jobs that follow a change of the intent or of the workers: each worker converges its bases, then
//! rechecks them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use metaroute_analysis::{RECHECK_PART_COUNT, RecheckScope, Retention, SliceSet, Task};
use metaroute_protocol::{Bytes, ControllerMessage, HeldJobs, JobError, JobId, JobPriority, WorkerId, decode_output};

use super::recheck::{Recheck, StateKey};
use super::slice_map::{MAX_SHARES_PER_WORKER, SliceMap};
use super::workers::Workers;
use crate::leader::{Intent, JobPlan, Output};

/// Changes that follow each other within this time share one round of jobs.
const ROUND_DELAY: Duration = Duration::from_secs(1);
/// The longest time for which rollouts can keep a round from finishing.
const MAX_DEFERRAL: Duration = Duration::from_secs(60);
/// The time between two rotating rechecks of a worker, until they have covered all of its routes.
const RECHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The jobs for one intent.
struct Plans {
    warm_up: JobPlan,
    /// By [`RecheckScope`].
    rechecks: [JobPlan; 3],
}

#[derive(Clone, PartialEq)]
struct CachedSlices {
    /// What the worker runs of a dry run.
    usual: SliceSet,
    /// Those, and its copies of other shares.
    all: SliceSet,
}

#[derive(Clone)]
struct Round {
    plans: Arc<Plans>,
    /// Of the workers.
    revision: u64,
    slices: BTreeMap<WorkerId, CachedSlices>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    WarmUp,
    WarmUpCopies,
    Recheck(RecheckScope),
    Done,
}

#[derive(Clone)]
struct WorkerProgress {
    plans: Arc<Plans>,
    slices: CachedSlices,
    stage: Stage,
    /// The job of `stage`.
    job: Option<JobId>,
    /// The version of the last recheck, and the time of the last rotating one.
    rechecked_version: Option<u64>,
    rotation_time: Option<Duration>,
    /// The number of rotating rechecks until they have covered the routes of `plans`.
    remaining_recheck_count: u32,
}

#[derive(Clone, Default)]
pub(super) struct BackgroundJobs {
    round: Option<Round>,
    /// When the intent or the workers first differed from those of `round`.
    change_time: Option<Duration>,
    /// When a rollout first deferred the jobs since a round last finished.
    deferral_time: Option<Duration>,
    workers: BTreeMap<WorkerId, WorkerProgress>,
    /// The result of each worker's last recheck, if it failed.
    pub(super) mismatches: BTreeMap<WorkerId, String>,
    pub(super) recheck: Recheck,
}

impl BackgroundJobs {
    /// Lists the plans whose blobs a worker may still fetch.
    pub(super) fn list_plans(&self) -> impl Iterator<Item = &JobPlan> {
        let plans = self.workers.values().filter(|progress| progress.job.is_some()).map(|progress| &*progress.plans);
        plans.flat_map(|plans| plans.rechecks.iter().chain([&plans.warm_up]))
    }

    /// Plans the next jobs again, since the current plans may name another compilation of the policy.
    pub(super) fn discard_round(&mut self) {
        self.round = None;
    }

    pub(super) fn has_round(&self) -> bool {
        self.round.is_some()
    }

    /// Cancels the jobs, since a rollout is about to replace their version. Returns false if they must run instead.
    pub(super) fn defer_jobs(&mut self, now: Duration, outputs: &mut Vec<Output>) -> bool {
        if self.recheck.mismatch.is_some() || now >= *self.deferral_time.get_or_insert(now) + MAX_DEFERRAL {
            return false;
        }
        for (&worker, progress) in &mut self.workers {
            outputs.extend(progress.job.take().map(|id| Output::Worker(worker, ControllerMessage::CancelJob(id))));
        }
        true
    }

    /// Starts the next job of each responsive worker that has none. Each job takes the number after `last_id`.
    pub(super) fn start_jobs(
        &mut self,
        now: Duration,
        intent: &Arc<Intent>,
        workers: &Workers,
        last_id: &mut JobId,
        outputs: &mut Vec<Output>,
    ) {
        self.update_round(now, intent, workers);
        let Some(round) = &self.round else { return };
        let mut is_finished = true;
        for (&worker, slices) in round.slices.iter().filter(|&(&worker, _)| workers.is_responsive(worker)) {
            let progress = self.workers.entry(worker).or_insert_with(|| WorkerProgress::new(&round.plans, slices));
            if progress.job.is_none() {
                progress.select_stage(now, (&round.plans, slices), &self.recheck);
                if let Some((plan, is_idle, work)) = progress.select_job() {
                    *last_id += 1;
                    outputs.push(plan.create_request(worker, *last_id, (JobPriority::Background, is_idle), work));
                    progress.job = Some(*last_id);
                }
            }
            is_finished &= progress.job.is_none();
        }
        if is_finished {
            self.deferral_time = None;
        }
    }

    fn update_round(&mut self, now: Duration, intent: &Arc<Intent>, workers: &Workers) {
        let plans = self.round.as_ref().map(|round| &round.plans).filter(|plans| plans.is_for(intent));
        if plans.is_some() && self.round.as_ref().is_some_and(|round| round.revision == workers.revision()) {
            return;
        }
        // A new leader starts at once, since it does not know what the workers have cached and rechecked.
        let is_urgent = self.round.is_none() && workers.responsive().len() == workers.members().len();
        if !is_urgent && now < *self.change_time.get_or_insert(now) + ROUND_DELAY {
            return;
        }
        let plans = plans.cloned().unwrap_or_else(|| Plans::new(intent).into());
        let share_count = plans.warm_up.slices.len();
        let (map, mut slices) = (SliceMap { workers, share_count: share_count as u32 }, BTreeMap::new());
        let assigned = map.assign_shares(|_, _| 0).into_iter();
        let mut usual = BTreeMap::from_iter(assigned.map(|(worker, shares)| (worker, map.create_set(shares))));
        self.recheck.select_state(plans.get_key(), usual.values().cloned().collect());
        // With fewer workers, the others are expected back, and no bases are moved.
        if workers.responsive().len() * MAX_SHARES_PER_WORKER >= share_count {
            let mut held = map.list_held_slices();
            slices.extend(workers.members().iter().enumerate().filter_map(|(index, worker)| {
                let usual = usual.remove(&worker.id).unwrap_or_else(|| map.create_set([(index % share_count) as u32]));
                Some((worker.id, CachedSlices { usual, all: held.remove(&worker.id)? }))
            }));
        }
        self.workers.retain(|&worker, _| workers.get(worker).is_some());
        (self.round, self.change_time) = (Some(Round { plans, revision: workers.revision(), slices }), None);
    }

    pub(super) fn has_job(&self, worker: WorkerId, id: JobId) -> bool {
        self.workers.get(&worker).is_some_and(|progress| progress.job == Some(id))
    }

    /// Starts again for `worker`, whose caches are empty.
    pub(super) fn reset_worker(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
    }

    /// Repeats the job of `worker` if it is lost.
    pub(super) fn handle_held_jobs(&mut self, worker: WorkerId, held: &HeldJobs) {
        if let Some(progress) = self.workers.get_mut(&worker) {
            progress.job.take_if(|id| held.is_lost(*id));
        }
    }

    /// Records the end of job `id`, and returns true, if it is a background job.
    pub(super) fn handle_result(
        &mut self,
        now: Duration,
        (worker, id): (WorkerId, JobId),
        result: &Result<Bytes, JobError>,
        workers: &mut Workers,
    ) -> bool {
        let has_job = |progress: &&mut WorkerProgress| progress.job == Some(id);
        let Some(progress) = self.workers.get_mut(&worker).filter(has_job) else { return false };
        if *result == Err(JobError::Busy) {
            // The job is repeated as lost.
            return true;
        }
        if let Stage::Recheck(scope) = progress.stage {
            let key @ (version, _) = progress.plans.get_key();
            self.mismatches.remove(&worker);
            if let Err(error) = result {
                let message = format!("the recheck of version {version} failed: {error}");
                if let JobError::Mismatch(_) = error {
                    self.recheck.report_mismatch(now, &message);
                }
                self.mismatches.insert(worker, message);
            }
            let read_digest = |bytes: &Bytes| decode_output(bytes).ok()?.get_recheck_digest();
            self.recheck.record_share(now, key, &progress.slices.usual, result.as_ref().ok().and_then(read_digest));
            progress.rechecked_version = Some(version);
            if scope != RecheckScope::Changed {
                progress.rotation_time = Some(now);
                progress.remaining_recheck_count = progress.remaining_recheck_count.saturating_sub(1);
            }
        }
        if let Some(worker) = workers.get_mut(worker).filter(|_| progress.stage == Stage::WarmUpCopies) {
            worker.copied_version = Some(progress.plans.get_key().0);
        }
        let has_copies = progress.stage == Stage::WarmUp && progress.slices.all != progress.slices.usual;
        (progress.job, progress.stage) = (None, if has_copies { Stage::WarmUpCopies } else { Stage::Done });
        if !has_copies {
            workers.set_cold(worker, false);
        }
        true
    }
}

impl Plans {
    fn new(intent: &Arc<Intent>) -> Self {
        let plan_task = |task| intent.plan_job(intent.policy.clone(), task);
        Self {
            warm_up: plan_task(Task::WarmUp { assertions: intent.parse_assertions(None).unwrap_or_default() }),
            rechecks: [RecheckScope::Changed, RecheckScope::Rotating, RecheckScope::Complete]
                .map(Task::Recheck)
                .map(plan_task),
        }
    }

    fn get_key(&self) -> StateKey {
        (self.warm_up.intent.version, self.warm_up.intent.epoch)
    }

    fn is_for(&self, intent: &Intent) -> bool {
        let own = &self.warm_up.intent;
        std::ptr::eq(&**own, intent)
    }
}

impl WorkerProgress {
    fn new(plans: &Arc<Plans>, slices: &CachedSlices) -> Self {
        Self {
            plans: plans.clone(),
            slices: slices.clone(),
            stage: Stage::WarmUp,
            job: None,
            rechecked_version: None,
            rotation_time: None,
            remaining_recheck_count: RECHECK_PART_COUNT,
        }
    }

    /// Moves on to a recheck or to the current round. Frequent events must keep neither from running.
    fn select_stage(&mut self, now: Duration, (plans, slices): (&Arc<Plans>, &CachedSlices), recheck: &Recheck) {
        let ((version, _), has_same_plans) = (self.plans.get_key(), Arc::ptr_eq(&self.plans, plans));
        let (is_replaced, is_current) = (version != plans.get_key().0, has_same_plans && self.slices == *slices);
        let is_rotation_due =
            self.remaining_recheck_count > 0 && self.rotation_time.is_none_or(|time| now >= time + RECHECK_INTERVAL);
        let is_due = is_rotation_due
            || self.rechecked_version != Some(version)
            || (is_current && recheck.needs_share(now, &slices.usual));
        if self.stage == Stage::Done && !is_replaced && is_due {
            self.stage = Stage::Recheck(match (&recheck.mismatch, is_rotation_due) {
                (Some(_), _) => RecheckScope::Complete,
                (None, true) => RecheckScope::Rotating,
                (None, false) => RecheckScope::Changed,
            });
        } else if is_replaced || (self.stage == Stage::Done && !is_current) {
            let remaining_recheck_count =
                if has_same_plans { self.remaining_recheck_count } else { RECHECK_PART_COUNT };
            *self = Self {
                rechecked_version: self.rechecked_version,
                rotation_time: self.rotation_time,
                remaining_recheck_count,
                ..Self::new(plans, slices)
            };
        }
    }

    /// Returns the job of the current stage, whether it gets only idle cores, and its slices.
    fn select_job(&self) -> Option<(&JobPlan, bool, (SliceSet, Retention))> {
        let (Plans { warm_up, rechecks }, CachedSlices { usual, all }) = (&*self.plans, &self.slices);
        let (plan, slices) = match self.stage {
            Stage::WarmUp => (warm_up, usual),
            Stage::WarmUpCopies => (warm_up, all),
            Stage::Recheck(scope) => (&rechecks[scope as usize], usual),
            Stage::Done => return None,
        };
        let retention = if slices == all { Retention::Exclusive } else { Retention::Shared };
        Some((plan, self.stage != Stage::WarmUp, (slices.clone(), retention)))
    }
}

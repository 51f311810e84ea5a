//! The background jobs that follow a change of the intent: each worker converges its bases, then rechecks them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use metaroute_analysis::{JobOutput, Overrides, Slice, Task};
use metaroute_network::EventScript;
use metaroute_protocol::{Bytes, ControllerMessage, HeldJobs, JobError, JobId, JobPriority, WorkerId};

use super::recheck::{Recheck, StateKey};
use crate::leader::{Intent, JobPlan, Output};

/// Changes that follow each other within this time share one round of jobs.
const ROUND_DELAY: Duration = Duration::from_secs(1);
/// The longest time for which rollouts can keep a round from finishing.
const MAX_DEFERRAL: Duration = Duration::from_secs(60);

/// The jobs for one intent.
struct Round {
    /// A dry run of the deployed policy against itself, which caches all that a verdict needs of its base.
    warm_up: JobPlan,
    recheck: JobPlan,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BackgroundStage {
    WarmUp,
    Recheck,
    Done,
}

#[derive(Clone)]
struct WorkerProgress {
    round: Arc<Round>,
    stage: BackgroundStage,
    /// The job of `stage`.
    job: Option<JobId>,
    /// Whether an earlier round has rechecked the same version.
    is_rechecked: bool,
}

#[derive(Clone, Default)]
pub(super) struct BackgroundJobs {
    round: Option<Arc<Round>>,
    /// When the intent first differed from that of `round`.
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
        self.workers.values().flat_map(|progress| [&progress.round.warm_up, &progress.round.recheck])
    }

    /// Cancels the jobs, since a rollout is about to replace their version. Returns false if they must run instead.
    pub(super) fn defer_jobs(&mut self, now: Duration, outputs: &mut Vec<Output>) -> bool {
        if self.recheck.mismatch.is_some() || now >= *self.deferral_time.get_or_insert(now) + MAX_DEFERRAL {
            return false;
        }
        self.workers.retain(|&worker, progress| {
            outputs.extend(progress.job.map(|id| Output::Worker(worker, ControllerMessage::CancelJob(id))));
            progress.job.is_none()
        });
        true
    }

    /// Starts the next job of each of `responsive` that has none. Each job takes the number after `last_id`.
    pub(super) fn start_jobs(
        &mut self,
        now: Duration,
        intent: &Arc<Intent>,
        responsive: &[WorkerId],
        last_id: &mut JobId,
        outputs: &mut Vec<Output>,
    ) {
        self.workers.retain(|worker, _| intent.placement.members.contains_key(worker));
        let Some(round) = self.update_round(now, intent) else { return };
        let members = round.warm_up.intent.placement.members.keys().take(round.warm_up.slices.len());
        self.recheck.select_state(round.get_key(), round.recheck.slices.len());
        for (index, &worker) in members.enumerate().filter(|(_, worker)| responsive.binary_search(worker).is_ok()) {
            let start_round = |is_rechecked| WorkerProgress {
                round: round.clone(),
                stage: BackgroundStage::WarmUp,
                job: None,
                is_rechecked,
            };
            let progress = self.workers.entry(worker).or_insert_with(|| start_round(false));
            if progress.stage == BackgroundStage::Done && !Arc::ptr_eq(&progress.round, &round) {
                *progress = start_round(progress.round.warm_up.intent.version == round.warm_up.intent.version);
            }
            if progress.stage == BackgroundStage::Done && self.recheck.needs_slice(now, index) {
                (progress.stage, progress.is_rechecked) = (BackgroundStage::Recheck, false);
            }
            while progress.job.is_none() && progress.stage != BackgroundStage::Done {
                let Some((plan, slice)) = progress.select_job(worker) else {
                    progress.finish_step();
                    continue;
                };
                *last_id += 1;
                let is_idle = progress.stage != BackgroundStage::WarmUp;
                outputs.push(plan.create_request(worker, *last_id, JobPriority::Background, is_idle, slice));
                progress.job = Some(*last_id);
            }
        }
        if responsive.iter().filter_map(|worker| self.workers.get(worker)).all(|progress| progress.job.is_none()) {
            self.deferral_time = None;
        }
    }

    fn update_round(&mut self, now: Duration, intent: &Arc<Intent>) -> Option<Arc<Round>> {
        // A new leader starts at once, since it does not know what the workers have cached and rechecked.
        let is_outdated =
            |round: &Arc<Round>| !round.is_for(intent) && now >= *self.change_time.get_or_insert(now) + ROUND_DELAY;
        if self.round.as_ref().is_none_or(is_outdated) {
            let (policy, assertions) = (&intent.policy, intent.parse_assertions(None).unwrap_or_default());
            let warm_up =
                intent.plan_dry_run(policy.clone(), EventScript::default(), assertions, &Overrides::default(), None);
            let round = Round { warm_up, recheck: intent.plan_job(policy.clone(), Task::Recheck) };
            (self.round, self.change_time) = (Some(round.into()), None);
        }
        self.round.clone()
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
        worker: WorkerId,
        id: JobId,
        result: &Result<Bytes, JobError>,
    ) -> bool {
        let has_job = |progress: &&mut WorkerProgress| progress.job == Some(id);
        let Some(progress) = self.workers.get_mut(&worker).filter(has_job) else { return false };
        if *result == Err(JobError::Busy) {
            // The job is repeated as lost.
            return true;
        }
        if let (BackgroundStage::Recheck, Some((_, slice))) = (progress.stage, progress.select_job(worker)) {
            let key @ (version, _) = progress.round.get_key();
            self.mismatches.remove(&worker);
            if let Err(error) = result {
                let message = format!("the recheck of version {version} failed: {error}");
                if let JobError::Mismatch(_) = error {
                    self.recheck.report_mismatch(now, &message);
                }
                self.mismatches.insert(worker, message);
            }
            let read_digest = |bytes: &Bytes| postcard::from_bytes::<JobOutput>(bytes).ok()?.get_recheck_digest();
            self.recheck.record_slice(now, key, slice.index as usize, result.as_ref().ok().and_then(read_digest));
        }
        progress.finish_step();
        true
    }
}

impl Round {
    fn get_key(&self) -> StateKey {
        (self.recheck.intent.version, self.recheck.intent.epoch)
    }

    fn is_for(&self, intent: &Intent) -> bool {
        let own = &self.warm_up.intent;
        (own.version, own.epoch, &own.reference, &own.assertions)
            == (intent.version, intent.epoch, &intent.reference, &intent.assertions)
    }
}

impl WorkerProgress {
    /// Returns the job of the current stage, unless `worker` skips it.
    fn select_job(&self, worker: WorkerId) -> Option<(&JobPlan, Slice)> {
        let Round { warm_up, recheck } = &*self.round;
        let members = &warm_up.intent.placement.members;
        let slice = *warm_up.slices.get(members.keys().position(|&member| member == worker)?)?;
        match self.stage {
            BackgroundStage::WarmUp => Some((warm_up, slice)),
            BackgroundStage::Recheck if !self.is_rechecked => Some((recheck, slice)),
            BackgroundStage::Recheck | BackgroundStage::Done => None,
        }
    }

    fn finish_step(&mut self) {
        self.job = None;
        self.stage = match self.stage {
            BackgroundStage::WarmUp => BackgroundStage::Recheck,
            BackgroundStage::Recheck | BackgroundStage::Done => BackgroundStage::Done,
        };
    }
}

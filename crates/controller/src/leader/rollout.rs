//! The steps of a rollout: merge, verify, prepare, commit, activate.
//!
//! Each step is derived from the replicated state and the workers' statuses, so a new leader resumes by doing the same.

use std::sync::Arc;
use std::time::Duration;

use metaroute_analysis::{JobOutput, PhaseReport};
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::EventScript;
use metaroute_protocol::{Blob, BlobStore, Configuration, Verdict, VerdictState};

use super::acknowledgments::{WaitReason, check_health, collect_acknowledgments};
use super::scheduler::Owner;
use super::{Intent, JobPlan, Leader, Output, ResolveTask, Resolved};
use crate::history::StoredVersion;
use crate::resolution::Resolution;
use crate::state::{Change, Rollout, decode_json, encode_json};

/// A queued rollout starts its merge only while fewer than this many before it wait for theirs.
const MAX_RESOLVING_COUNT: usize = 2;

/// What this leader has done for a rollout. None of it is replicated.
#[derive(Clone, Default)]
pub(super) struct Attempt {
    deadline: Duration,
    /// The version that the edit is merged into, and the result once it is known.
    resolved_version: Option<u64>,
    resolution: Option<Arc<Resolution>>,
    plan: Option<JobPlan>,
    verdict: Option<ApiResult<Verdict>>,
    /// What workers are asked to prepare, with its blobs.
    pub(super) proposal: Option<(Configuration, BlobStore)>,
    prepare_time: Duration,
    /// Whether a change of the state has invalidated a dry run.
    is_repeated: bool,
    pub(super) wait_reason: WaitReason,
}

impl Attempt {
    pub(super) fn get_stage(&self, rollout: &Rollout) -> &'static str {
        match (&rollout.record, &self.verdict, &self.proposal) {
            (Some(_), ..) => "activating",
            (_, None, _) => "verifying",
            (.., None) => "queued",
            (.., Some(_)) => "preparing",
        }
    }

    fn is_resolving(&self) -> bool {
        self.resolved_version.is_some() && self.resolution.is_none() && self.verdict.is_none()
    }

    fn get_verdict(&self) -> Option<&Verdict> {
        self.verdict.as_ref()?.as_ref().ok()
    }
}

/// Why a rollout does not advance.
enum Interruption {
    Wait(WaitReason),
    Refuse(String),
}

impl From<WaitReason> for Interruption {
    fn from(wait_reason: WaitReason) -> Self {
        Self::Wait(wait_reason)
    }
}

impl From<ApiError> for Interruption {
    fn from(error: ApiError) -> Self {
        Self::Refuse(error.message)
    }
}

fn create_wait(reason: impl Into<String>) -> Interruption {
    Interruption::Wait(WaitReason { message: reason.into(), workers: Vec::new() })
}

impl Rollout {
    /// Returns the reason for a refusal if `newest` is not the expected version.
    pub(super) fn check_version(&self, newest: u64) -> Result<(), String> {
        match self.expected_version {
            Some(expected) if expected != newest => Err(format!("the newest version is {newest}, expected {expected}")),
            _ => Ok(()),
        }
    }

    pub(super) fn create_verdict(&self) -> Verdict {
        let (policy_name, properties) = (self.policy_name.clone(), self.properties.clone());
        Verdict { policy_name, properties, request_id: Some(self.request_id.clone()), ..Verdict::default() }
    }
}

impl Leader {
    pub(super) fn finish_resolution(&mut self, Resolved { request_id, newest_version, result }: Resolved) {
        if let Some(attempt) =
            self.attempts.get_mut(&request_id).filter(|attempt| attempt.resolved_version == Some(newest_version))
        {
            attempt.resolution = result.clone().ok();
            let verdict = result.map(|resolution| resolution.verdict.clone());
            attempt.verdict =
                Some(verdict).filter(|verdict| !matches!(verdict, Ok(Verdict { state: VerdictState::Passed, .. })));
        }
    }

    pub(super) fn finish_verification(&mut self, request_id: &str, output: ApiResult<JobOutput>) {
        if let Some(Attempt { resolution: Some(resolution), plan: Some(plan), verdict, .. }) =
            self.attempts.get_mut(request_id)
        {
            *verdict = Some(output.and_then(|output| plan.build_verdict(resolution.verdict.clone(), output)));
        }
    }

    /// Returns true while the first rollout repeats its steps and can commit, so that events should let it finish.
    pub(super) fn is_repeating_rollout(&self) -> bool {
        let first = self.state.rollouts.first().filter(|rollout| rollout.record.is_none());
        first.and_then(|rollout| self.attempts.get(&rollout.request_id)).is_some_and(|attempt| attempt.is_repeated)
            && check_health(&self.list_workers()).is_ok()
    }

    /// Returns when this leader started to prepare the version that is being activated.
    pub(super) fn get_prepare_time(&self) -> Option<Duration> {
        let rollout = self.state.rollouts.first().filter(|rollout| rollout.record.is_some())?;
        self.attempts
            .get(&rollout.request_id)
            .filter(|attempt| attempt.proposal.is_some())
            .map(|attempt| attempt.prepare_time)
    }

    /// Advances every rollout, and proposes the first step that needs an entry.
    pub(super) fn advance_rollouts(&mut self) {
        let (state, mut previous) = (self.state.clone(), std::mem::take(&mut self.attempts));
        for rollout in &state.rollouts {
            let mut attempt = previous
                .remove(&rollout.request_id)
                .or_else(|| self.attempts.remove(&rollout.request_id))
                .unwrap_or_else(|| {
                    let age = self.options.rollout_ages.get(&rollout.request_id).copied().unwrap_or_default();
                    Attempt { deadline: self.now + rollout.timeout.saturating_sub(age), ..Attempt::default() }
                });
            let changes = self.plan_step(rollout, &mut attempt);
            self.propose_changes(changes);
            self.attempts.insert(rollout.request_id.clone(), attempt);
        }
        previous.into_keys().for_each(|request_id| self.scheduler.cancel_job(&Owner::Rollout(request_id)));
    }

    fn plan_step(&mut self, rollout: &Rollout, attempt: &mut Attempt) -> Vec<Change> {
        let result = match &rollout.record {
            Some(record) => self.plan_deployment(rollout, record),
            None => self.verify_rollout(rollout, attempt).and_then(|()| self.plan_commit(rollout, attempt)),
        };
        let reason = match result {
            Ok(changes) => return changes,
            Err(Interruption::Wait(wait_reason)) if rollout.record.is_some() || self.now < attempt.deadline => {
                attempt.wait_reason = wait_reason;
                return Vec::new();
            }
            // A commit is final, whatever goes wrong after it.
            Err(Interruption::Refuse(reason)) if rollout.record.is_some() => {
                attempt.wait_reason = WaitReason { message: reason, workers: Vec::new() };
                return Vec::new();
            }
            Err(Interruption::Wait(wait_reason)) => {
                format!("the timeout of {:?} passed: {}", rollout.timeout, wait_reason.message)
            }
            Err(Interruption::Refuse(reason)) => reason,
        };
        let check = attempt.resolution.as_ref().map(|resolution| &resolution.verdict);
        let base = attempt.get_verdict().or(check).cloned().unwrap_or_else(|| Verdict {
            base_version: self.state.get_committed_version(),
            ..rollout.create_verdict()
        });
        let state = if base.state == VerdictState::Rejected { base.state } else { VerdictState::Refused };
        let verdict = encode_json(&Verdict { state, reason: Some(reason), ..base });
        vec![Change::FinishRollout { request_id: rollout.request_id.clone(), verdict }]
    }

    /// Succeeds if the rollout is the first in the queue and has passed a dry run on the current state.
    fn verify_rollout(&mut self, rollout: &Rollout, attempt: &mut Attempt) -> Result<(), Interruption> {
        rollout.check_version(self.state.get_committed_version()).map_err(Interruption::Refuse)?;
        if self.intent.as_ref().is_some_and(|intent| intent.network.is_isolated()) {
            return Err(Interruption::Refuse(
                "an `isolate` event partitions the network: inject `heal` first".to_owned(),
            ));
        }
        let is_first = self.state.rollouts[0].request_id == rollout.request_id;
        let has_passed = attempt.get_verdict().is_some_and(|verdict| verdict.state == VerdictState::Passed);
        // A queued rollout that has not failed is verified again only when its turn comes, and not after each commit.
        let needs_current_verdict = is_first || (attempt.verdict.is_some() && !has_passed);
        let newest = Some(self.state.get_committed_version());
        if attempt.resolved_version != newest && (needs_current_verdict || attempt.resolved_version.is_none()) {
            self.scheduler.cancel_job(&Owner::Rollout(rollout.request_id.clone()));
            *attempt =
                Attempt { deadline: attempt.deadline, is_repeated: attempt.plan.is_some(), ..Attempt::default() };
            if self.attempts.values().filter(|earlier| earlier.is_resolving()).count() < MAX_RESOLVING_COUNT {
                attempt.resolved_version = newest;
                self.outputs.push(Output::Resolve(ResolveTask::new(rollout, self.state.clone()).into()));
            }
        }
        if let Some(resolution) =
            attempt.resolution.clone().filter(|resolution| resolution.verdict.state == VerdictState::Passed)
            && attempt.plan.as_ref().is_none_or(|plan| needs_current_verdict && !plan.intent.is_current(&self.state))
        {
            (attempt.verdict, attempt.proposal) = (None, None);
            attempt.is_repeated |= attempt.plan.is_some();
            attempt.plan = Some(self.start_dry_run(rollout, &resolution)?);
        }
        match &attempt.verdict {
            None if attempt.resolution.is_none() => Err(create_wait("the merge has not finished")),
            None => Err(create_wait("the dry run has not finished")),
            Some(Err(error)) => Err(error.clone().into()),
            Some(Ok(verdict)) if !has_passed => Err(Interruption::Refuse(verdict.reason.clone().unwrap_or_default())),
            Some(Ok(_)) if !is_first => {
                Err(create_wait(format!("rollout {} has not finished", self.state.rollouts[0].request_id)))
            }
            Some(Ok(_)) => Ok(()),
        }
    }

    fn start_dry_run(&mut self, rollout: &Rollout, resolution: &Resolution) -> ApiResult<JobPlan> {
        let intent = match resolution.inventory.clone() {
            Some(inventory) => Arc::new(Intent::replace_inventory(self.intent.as_deref(), &self.state, inventory)?),
            None => self.get_intent()?,
        };
        let policy = resolution.policy.clone();
        let plan =
            intent.plan_dry_run(policy, EventScript::default(), intent.parse_assertions(None)?, &rollout.overrides);
        let owner = Owner::Rollout(rollout.request_id.clone());
        self.scheduler.cancel_job(&owner);
        self.scheduler.submit_job(owner, rollout.author.clone(), plan.clone());
        Ok(plan)
    }

    /// Prepares a verified rollout, and commits it once it is acknowledged.
    fn plan_commit(&self, rollout: &Rollout, attempt: &mut Attempt) -> Result<Vec<Change>, Interruption> {
        let workers = self.list_workers();
        let (Some(resolution), Some(plan), Some(Ok(verdict))) = (&attempt.resolution, &attempt.plan, &attempt.verdict)
        else {
            unreachable!("a verified rollout has a verdict");
        };
        let Some(version) = rollout.version else {
            check_health(&workers)?;
            return Ok(plan_reservation(rollout, resolution));
        };
        let (configuration, blobs) = attempt.proposal.get_or_insert_with(|| {
            attempt.prepare_time = self.now;
            create_proposal(resolution, version, &plan.intent)
        });
        let totals = collect_acknowledgments(&workers, configuration, |status| status.prepared.as_ref())?;
        let phase = PhaseReport::from_totals(
            &totals,
            version,
            (self.now - attempt.prepare_time).as_secs_f64(),
            &plan.intent.network,
        );
        if phase.violation_count > 0 {
            return Err(Interruption::Refuse(format!(
                "the audit of the prepared tables found {} violations",
                phase.violation_count
            )));
        }
        let (actual, expected) = (&phase.forwarding_digest, &verdict.report.phases[0].forwarding_digest);
        if actual != expected && self.state.workers.values().all(|record| !record.is_stopped) {
            return Err(Interruption::Refuse(format!(
                "the prepared tables have digest {actual}, but the dry run has {expected}"
            )));
        }
        let mut verdict = Verdict { state: VerdictState::Committed, version: Some(version), ..verdict.clone() };
        verdict.report.phases = vec![phase];
        let record = encode_json(&StoredVersion {
            version,
            author: rollout.author.clone(),
            message: rollout.message.clone(),
            time: self.options.environment.get_timestamp(),
            source_hash: plan.job.policy.compute_hash(),
            source_id: Some(configuration.sources),
            source: None,
            verdict,
        });
        let is_new = |blob: &Blob| !self.state.blobs.contains(blob.id());
        let commit = Change::CommitVersion { configuration: configuration.clone(), record };
        let records = resolution.list_records(version, configuration.network.inventory);
        let records = records.map(|(key, value)| Change::ArchiveRecord { key, value });
        Ok(blobs.iter().filter(is_new).map(Change::InsertBlob).chain(records).chain([commit]).collect())
    }

    fn plan_deployment(&self, rollout: &Rollout, record: &[u8]) -> Result<Vec<Change>, Interruption> {
        let active = self.published.state.get_active().expect("a committed rollout has written the manifest");
        let totals = collect_acknowledgments(&self.list_workers(), active, |status| status.active.as_ref())?;
        let mut record: StoredVersion = decode_json(record)?;
        record.verdict.state = VerdictState::Deployed;
        for phase in &mut record.verdict.report.phases {
            *phase = PhaseReport::from_totals(
                &totals,
                active.version,
                phase.convergence_seconds,
                &self.get_intent()?.network,
            );
        }
        let finish =
            Change::FinishRollout { request_id: rollout.request_id.clone(), verdict: encode_json(&record.verdict) };
        Ok(vec![Change::DeployVersion { record: encode_json(&record) }, finish])
    }
}

/// Reserves a version number. The state gets the sources of that version, because events must fit them from now on.
fn plan_reservation(rollout: &Rollout, Resolution { policy_blob, verdict, .. }: &Resolution) -> Vec<Change> {
    let mut changes = Vec::new();
    if rollout.sources != Some(policy_blob.id()) {
        let (resolved_sources, policy_name) = (Some(policy_blob.id()), verdict.policy_name.clone());
        changes.push(Change::InsertBlob(policy_blob.clone()));
        changes.push(Change::UpdateRollout(Rollout { resolved_sources, policy_name, ..rollout.clone() }));
    }
    changes.push(Change::ReserveVersion);
    changes
}

fn create_proposal(resolution: &Resolution, version: u64, intent: &Intent) -> (Configuration, BlobStore) {
    let mut blobs = intent.blobs.select_blobs(intent.reference.list_blobs());
    let configuration = Configuration {
        version,
        sources: resolution.policy_blob.id(),
        epoch: intent.epoch + u64::from(resolution.inventory.is_some()),
        network: intent.reference.clone(),
        placement: blobs.insert(Blob::encode(&intent.placement)),
    };
    (configuration, blobs)
}

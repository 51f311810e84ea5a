//! The steps that the rollouts of a batch take together: reserve version numbers, prepare, commit, activate.

use std::collections::BTreeSet;

use metaroute_analysis::PhaseReport;
use metaroute_api::ApiError;
use metaroute_protocol::{Configuration, Verdict, VerdictState, WorkerStatus};

use super::attempt::{Attempt, Parent};
use super::chain::Chain;
use super::{Action, Context, Proposal, RolloutQueue};
use crate::history::StoredVersion;
use crate::leader::acknowledgments::{WaitReason, check_health, collect_acknowledgments};
use crate::leader::change_assertions::plan_attachments;
use crate::state::{Change, Reservation, Rollout, decode_json, encode_json, format_version_key};
use metaroute_consensus::NO_ATTESTERS;

/// Why a batch does not advance.
enum Interruption {
    Wait(WaitReason),
    Fail(String),
}

impl From<WaitReason> for Interruption {
    fn from(wait_reason: WaitReason) -> Self {
        Self::Wait(wait_reason)
    }
}

impl From<ApiError> for Interruption {
    fn from(error: ApiError) -> Self {
        Self::Fail(error.message)
    }
}

impl RolloutQueue {
    /// Returns the changes of the next step, if it needs an entry.
    pub(super) fn advance_batch(&mut self, context: &Context, chain: &Chain, actions: &mut Vec<Action>) -> Vec<Change> {
        let verified = &chain.verified[..];
        let reserved: Vec<_> = context.state.rollouts.iter().filter(|rollout| rollout.version.is_some()).collect();
        let is_committed = reserved.iter().any(|rollout| rollout.record.is_some());
        // A number names one policy, so a batch that has lost a member needs new numbers.
        let is_reserved =
            |rollout: &&Rollout| rollout.get_reserved_sources() == Some(self.get_attempt(rollout).get_policy().id());
        let (batch, result) = if is_committed {
            (&reserved[..], self.plan_deployment(context, &reserved))
        } else if let Some(message) = context.mismatch {
            (verified, Err(WaitReason { message: message.to_owned(), workers: Vec::new() }.into()))
        } else if reserved.is_empty() && chain.is_growing && self.can_delay_batch(context, verified) {
            return Vec::new();
        } else if reserved.is_empty() || !verified.iter().take(reserved.len()).all(is_reserved) {
            (verified, self.plan_reservation(context, verified))
        } else if verified.len() >= reserved.len() {
            (&reserved[..], self.plan_commit(context, &reserved, actions))
        } else if reserved.iter().any(|rollout| self.get_attempt(rollout).get_failure().is_some()) {
            (verified, self.plan_reservation(context, verified))
        } else {
            return Vec::new();
        };
        let wait_reason = match result {
            Ok(changes) => {
                if is_committed {
                    self.attempts.values_mut().for_each(|attempt| attempt.batch_wait_message = None);
                }
                return changes;
            }
            Err(Interruption::Wait(wait_reason)) => wait_reason,
            // A commit is final, whatever goes wrong after it.
            Err(Interruption::Fail(message)) if is_committed => WaitReason { message, workers: Vec::new() },
            // The tables were those of the last rollout. The others are prepared again without it.
            Err(Interruption::Fail(reason)) => {
                return Vec::from_iter(
                    batch
                        .last()
                        .map(|last| self.get_attempt(last).plan_refusal(last, context.state.get_active(), reason)),
                );
            }
        };
        batch.iter().for_each(|rollout| self.get_attempt_mut(rollout).wait_reason = wait_reason.clone());
        self.attempts.values_mut().for_each(|attempt| attempt.batch_wait_message = Some(wait_reason.message.clone()));
        Vec::new()
    }

    /// A prepare competes with the dry runs behind it, and another prepare would follow them. So a batch waits while the
    /// chain grows at the pace of its first rollout, for at most a quarter of any member's timeout.
    fn can_delay_batch(&self, context: &Context, verified: &[&Rollout]) -> bool {
        let mut attempts = verified.iter().map(|rollout| self.get_attempt(rollout));
        let duration = attempts.clone().next().and_then(|first| Some(first.verification_time? - first.start_time));
        let growth_time = attempts.clone().filter_map(|attempt| attempt.verification_time).max();
        growth_time.zip(duration).is_some_and(|(time, duration)| context.now < time + 2 * duration)
            && attempts.all(|attempt| {
                !attempt.is_repeated && context.now < attempt.start_time + (attempt.deadline - attempt.start_time) / 4
            })
    }

    fn plan_reservation(&self, context: &Context, batch: &[&Rollout]) -> Result<Vec<Change>, Interruption> {
        let Some(last) = batch.last() else { return Ok(Vec::new()) };
        check_health(context.workers)?;
        let reservations = batch.iter().map(|rollout| {
            let attempt = self.get_attempt(rollout);
            Reservation {
                request_id: rollout.request_id.clone(),
                sources: attempt.get_policy().id(),
                policy_name: attempt.get_first_dry_run().1.policy_name.clone(),
            }
        });
        let insertion =
            context.state.plan_insertion(self.get_attempt(last).get_policy(), context.state.get_committed_policy());
        Ok(insertion.into_iter().chain([Change::ReserveVersions(reservations.collect())]).collect())
    }

    /// Commits all of `batch` once its last version is acknowledged, and it has passed with the events in force.
    fn plan_commit(
        &mut self,
        context: &Context,
        batch: &[&Rollout],
        actions: &mut Vec<Action>,
    ) -> Result<Vec<Change>, Interruption> {
        let last = batch[batch.len() - 1];
        let proposal = self.find_proposal(last).expect("`update_proposal` has proposed a verified batch");
        let phase = check_prepared_tables(context, proposal, self.get_attempt(last))?;
        // No worker forwards by a version whose number an old disk could use again. The prepare usually ensures that.
        if !context.options.environment.request_attesters(proposal.reservation_position.unwrap_or(context.position)) {
            return Err(WaitReason { message: NO_ATTESTERS.to_owned(), workers: Vec::new() }.into());
        }
        if batch.iter().any(|rollout| context.now >= self.get_attempt(rollout).deadline) {
            let message = "the workers acknowledged the version too late".to_owned();
            return Err(WaitReason { message, workers: Vec::new() }.into());
        }
        self.is_confirming = true;
        if !self.confirm_batch(context, batch, actions) {
            let message = "the dry run with the latest events has not finished".to_owned();
            return Err(WaitReason { message, workers: Vec::new() }.into());
        }
        Ok(context.state.replace_stored_chunks(self.list_commit_changes(context, batch, &phase)))
    }

    /// Ends `batch` once it is active, and the rollouts without effect that equal one of its versions.
    fn plan_deployment(&self, context: &Context, batch: &[&Rollout]) -> Result<Vec<Change>, Interruption> {
        let mut changes = list_deployment_changes(context, batch)?;
        for rollout in &context.state.rollouts {
            let attempt = self.get_attempt(rollout);
            if let Some(version) = attempt.find_equal_version(context.state) {
                changes.extend(attempt.plan_unchanged(context.state, rollout, version));
            }
        }
        Ok(changes)
    }

    fn list_commit_changes(&self, context: &Context, batch: &[&Rollout], phase: &PhaseReport) -> Vec<Change> {
        let last = batch[batch.len() - 1];
        let (attempt, proposal) = (self.get_attempt(last), self.find_proposal(last).expect("the batch is prepared"));
        let intent = context.intent.filter(|_| !attempt.has_inventory());
        let intent = intent.unwrap_or(&attempt.get_latest_dry_run().0.intent);
        let committed = Configuration {
            epoch: intent.epoch + u64::from(attempt.has_inventory()),
            network: intent.reference.clone(),
            ..proposal.configuration.clone()
        };
        let plan_insertion = |id| {
            let old = match intent.snapshot_patch.filter(|patch| patch.new == id) {
                Some(patch) => context.state.blobs.get(patch.old),
                None => context.state.get_committed_inventory().filter(|_| id == committed.network.inventory),
            };
            context.state.plan_insertion(&intent.blobs.get(id).or_else(|| proposal.blobs.get(id))?, old)
        };
        let mut changes = Vec::from_iter(committed.list_blobs().filter_map(plan_insertion));
        let mut base_version = context.state.get_committed_version();
        let mut others = Vec::from_iter(context.state.rollouts.iter().filter(|rollout| rollout.version.is_none()));
        // Each policy of a batch has the new chunks of those before it.
        let mut archived_keys = BTreeSet::new();
        for (rollout, version) in batch.iter().filter_map(|rollout| Some((rollout, rollout.version?))) {
            let attempt = self.get_attempt(rollout);
            let (records, (_, verdict)) = (attempt.get_records(), attempt.get_latest_dry_run());
            let sources = attempt.get_policy().id();
            let mut verdict =
                Verdict { state: VerdictState::Committed, base_version, version: Some(version), ..verdict.clone() };
            (verdict.events, verdict.event_count, verdict.events_hash) = intent.record_judged_events();
            verdict.report.phases =
                vec![PhaseReport { traffic: verdict.report.phases[0].traffic.clone(), ..phase.clone() }];
            changes.extend(plan_attachments(context.state, &verdict, version));
            let record = encode_json(&StoredVersion {
                version,
                author: rollout.author.clone(),
                message: rollout.message.clone(),
                time: context.options.environment.get_timestamp(),
                source_hash: records.source_hash.clone(),
                source_id: Some(sources),
                source: None,
                verdict,
            });
            let records = records.list_records(version, base_version, committed.network.inventory);
            let records = records.filter(|(key, _)| archived_keys.insert(key.clone()));
            changes.extend(records.map(|(key, value)| Change::ArchiveRecord { key, value }));
            let configuration = Configuration { version, sources, ..committed.clone() };
            changes.push(Change::CommitVersion { configuration: configuration.clone(), record });
            others.retain(|other| {
                self.plan_deferred_refusal(context, other, &configuration)
                    .map(|refusal| changes.push(refusal))
                    .is_none()
            });
            base_version = version;
        }
        changes
    }

    /// Refuses `rollout` if its dry run failed against the policy of `committed`.
    fn plan_deferred_refusal(&self, context: &Context, rollout: &Rollout, committed: &Configuration) -> Option<Change> {
        let attempt = self.get_attempt(rollout);
        let Some(Parent::Queued(parent)) = &attempt.parent else { return None };
        let is_current = attempt.has_current_dry_run(context.state) && parent.id() == committed.sources;
        let reason = attempt.get_failure().filter(|_| is_current)?;
        Some(attempt.plan_refusal(rollout, Some(committed), reason.to_owned()))
    }
}

/// Returns the report of the prepared tables, once they are acknowledged and agree with the dry run of `attempt`.
fn check_prepared_tables(
    context: &Context,
    proposal: &Proposal,
    attempt: &Attempt,
) -> Result<PhaseReport, Interruption> {
    let (plan, verdict) = attempt.get_first_dry_run();
    let totals = collect_acknowledgments(context.workers, &proposal.configuration, |status: &WorkerStatus| {
        status.prepared.as_ref().filter(|_| status.proposal_id == Some(proposal.id))
    })?;
    let seconds = (context.now - proposal.start_time).as_secs_f64();
    let phase = PhaseReport::from_totals(&totals, proposal.configuration.version, seconds, &plan.intent.network);
    if phase.violation_count > 0 {
        return Err(Interruption::Fail(format!(
            "the audit of the prepared tables found {} violations",
            phase.violation_count
        )));
    }
    let (actual, expected) = (&phase.forwarding_digest, &verdict.report.phases[0].forwarding_digest);
    if actual != expected && context.state.list_stopped_hosts().is_empty() {
        return Err(Interruption::Fail(format!(
            "the prepared tables have digest {actual}, but the dry run has {expected}"
        )));
    }
    Ok(phase)
}

fn list_deployment_changes(context: &Context, batch: &[&Rollout]) -> Result<Vec<Change>, Interruption> {
    let (active, intent) = context.published.zip(context.intent).expect("a committed rollout has written the manifest");
    let totals = collect_acknowledgments(context.workers, active, |status| status.active.as_ref())?;
    let mut changes = Vec::new();
    for (rollout, record) in batch.iter().filter_map(|rollout| Some((rollout, rollout.record.as_ref()?))) {
        let mut record: StoredVersion = decode_json(record)?;
        record.verdict.state = VerdictState::Deployed;
        for phase in &mut record.verdict.report.phases {
            let running = PhaseReport::from_totals(&totals, active.version, phase.convergence_seconds, &intent.network);
            *phase = PhaseReport { traffic: phase.traffic.clone(), ..running };
        }
        changes.push(if record.version == active.version {
            Change::DeployVersion { record: encode_json(&record) }
        } else {
            Change::ArchiveRecord { key: format_version_key(record.version), value: encode_json(&record) }
        });
        changes.push(Change::FinishRollout {
            request_id: rollout.request_id.clone(),
            verdict: encode_json(&record.verdict),
        });
    }
    Ok(changes)
}

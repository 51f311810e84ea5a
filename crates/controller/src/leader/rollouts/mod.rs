//! The queue of rollouts, and their steps: merge, verify, prepare, commit, activate.
//!
//! Edits that have a base form a *chain*: each is merged into, and verified against, the result of the one before it.
//! Only the merges are serial; proofs and dry runs overlap.
//! The verified start of the chain is a *batch*. Workers prepare only its last version, and one entry commits all of it.
//! Events restart none of these steps: if any have arrived meanwhile, one more dry run confirms the batch.
//!
//! Each step is derived from the replicated state and the workers' statuses, so a new leader resumes by doing the same.

mod attempt;
mod batch;
mod chain;
mod confirmation;
mod proposal;
mod resolve_task;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use attempt::Attempt;
use metaroute_analysis::JobOutput;
use metaroute_api::ApiResult;
use metaroute_protocol::{Configuration, LogPosition, Verdict};
use proposal::Proposal;
pub use resolve_task::{ResolveTask, Resolved};

use super::acknowledgments::{HostView, WaitReason};
use super::{Intent, JobPlan, LeaderOptions};
use crate::state::{Change, Rollout, State};

/// What the queue reads of the leader.
pub(super) struct Context<'a> {
    pub(super) now: Duration,
    pub(super) options: &'a LeaderOptions,
    pub(super) position: LogPosition,
    pub(super) state: &'a Arc<State>,
    pub(super) intent: Option<&'a Arc<Intent>>,
    /// The committed configuration that workers were last given.
    pub(super) published: Option<&'a Configuration>,
    pub(super) workers: &'a [HostView<'a>],
    /// Why the running network may have wrong routes, from which no version may be derived.
    pub(super) mismatch: Option<&'a str>,
    /// False while a command is outstanding.
    pub(super) can_append: bool,
}

/// Something that the leader must do for the queue.
pub(super) enum Action {
    Resolve(Box<ResolveTask>),
    StartDryRun {
        request_id: String,
        author: String,
        plan: Box<JobPlan>,
    },
    CancelDryRun {
        request_id: String,
    },
    Append(Vec<Change>),
    /// Poll again at once.
    Repeat,
}

#[derive(Clone, Default)]
pub(super) struct RolloutQueue {
    /// By request ID.
    attempts: BTreeMap<String, Attempt>,
    /// The request ID of the attempt whose proposal workers get.
    proposed_id: Option<String>,
    /// Set from the start of the batch's confirmation, while the workers keep their prepared routes.
    is_confirming: bool,
}

impl RolloutQueue {
    pub(super) fn is_idle(&self, state: &State) -> bool {
        self.attempts.is_empty() && state.rollouts.is_empty()
    }

    /// Takes every step that is possible now.
    pub(super) fn poll_actions(&mut self, context: &Context) -> Vec<Action> {
        let finished = self.attempts.extract_if(.., |request_id, _| context.state.find_rollout(request_id).is_none());
        let mut actions: Vec<_> = finished.map(|(request_id, _)| Action::CancelDryRun { request_id }).collect();
        for rollout in &context.state.rollouts {
            let age = context.options.environment.get_rollout_age(rollout);
            let deadline = (context.now + rollout.timeout).saturating_sub(age);
            let entry = self.attempts.entry(rollout.request_id.clone());
            let attempt = entry.or_insert_with(|| Attempt::new(context.now, deadline, context.state.epoch));
            // A pause between the measurements of `now` and `age` makes `deadline` too early, so no step keeps the previous one.
            attempt.deadline = deadline.clamp(attempt.start_time, attempt.start_time + rollout.timeout);
        }
        let (chain, mut changes) = self.verify_chain(context, &mut actions);
        self.update_proposal(context, &chain);
        if !context.can_append {
            return actions;
        }
        self.is_confirming &= self.get_proposal().is_some_and(|proposal| proposal.is_prepared(context));
        if changes.is_empty() {
            changes = self.advance_batch(context, &chain, &mut actions);
        }
        if changes.is_empty() {
            let uncommitted = context.state.rollouts.iter().filter(|rollout| rollout.record.is_none());
            changes.extend(uncommitted.filter_map(|rollout| self.get_attempt(rollout).plan_timeout(context, rollout)));
        }
        actions.push(Action::Append(changes));
        actions
    }

    pub(super) fn handle_resolution(&mut self, resolved: Resolved) {
        if let Some(attempt) = self.attempts.get_mut(&resolved.request_id) {
            attempt.handle_resolution(resolved);
        }
    }

    pub(super) fn handle_dry_run(&mut self, request_id: &str, output: ApiResult<JobOutput>) {
        if let Some(attempt) = self.attempts.get_mut(request_id) {
            attempt.finish_dry_run(output);
        }
    }

    pub(super) fn get_proposal(&self) -> Option<&Proposal> {
        self.attempts.get(self.proposed_id.as_ref()?)?.proposal.as_ref()
    }

    /// Returns when this leader started to prepare the version that is being activated.
    pub(super) fn get_prepare_time(&self, state: &State) -> Option<Duration> {
        Some(self.find_proposal(state.get_last_reserved().filter(|rollout| rollout.record.is_some())?)?.start_time)
    }

    /// Returns when this leader started to prepare the version that is being prepared or activated.
    pub(super) fn get_batch_start_time(&self, state: &State) -> Option<Duration> {
        Some(self.find_proposal(state.get_last_reserved()?)?.start_time)
    }

    /// Returns the ID of the rollout that is being confirmed. Any event would restart that.
    pub(super) fn find_confirming_rollout(&self) -> Option<&str> {
        self.proposed_id.as_deref().filter(|_| self.is_confirming)
    }

    /// Returns true if the first rollout would need no confirmation if no event arrived before its commit.
    pub(super) fn has_current_dry_run(&self, state: &State) -> bool {
        let first = state.rollouts.first().filter(|rollout| rollout.record.is_none());
        let plan = first.and_then(|rollout| self.attempts.get(&rollout.request_id)?.plan.as_ref());
        plan.is_some_and(|plan| plan.intent.epoch == state.epoch)
    }

    pub(super) fn get_wait_reason(&self, rollout: &Rollout) -> Option<&WaitReason> {
        self.attempts.get(&rollout.request_id).map(|attempt| &attempt.wait_reason)
    }

    pub(super) fn get_stage(&self, rollout: &Rollout) -> &'static str {
        match self.attempts.get(&rollout.request_id) {
            _ if rollout.record.is_some() => "activating",
            Some(attempt) if attempt.parent.is_some() && attempt.verdict.is_none() => "verifying",
            _ if rollout.version.is_some() => "preparing",
            _ => "queued",
        }
    }

    fn find_proposal(&self, rollout: &Rollout) -> Option<&Proposal> {
        let proposal = self.attempts.get(&rollout.request_id)?.proposal.as_ref();
        proposal.filter(|proposal| Some(proposal.configuration.version) == rollout.version)
    }

    fn get_attempt(&self, rollout: &Rollout) -> &Attempt {
        &self.attempts[&rollout.request_id]
    }

    fn get_attempt_mut(&mut self, rollout: &Rollout) -> &mut Attempt {
        self.attempts.get_mut(&rollout.request_id).expect("`poll_actions` creates an attempt for each rollout")
    }
}

impl Rollout {
    /// Returns the reason for a refusal if `newest` is not the expected version.
    pub(super) fn check_version(&self, newest: u64) -> Result<(), String> {
        match self.expected_version {
            Some(expected) if expected != newest => Err(format!("the newest version is {newest}, expected {expected}")),
            _ => Ok(()),
        }
    }

    pub(crate) fn create_verdict(&self) -> Verdict {
        let (policy_name, mut properties) = (self.policy_name.clone(), self.properties.clone());
        if self.needs_check {
            properties =
                ["monotonic", "strictly_monotonic", "isotonic"].map(|name| (name.into(), "unknown".into())).into();
        }
        let (author, message, time) = (self.author.clone(), self.message.clone(), self.time.clone());
        let (request_id, authorization) = (Some(self.request_id.clone()), self.authorization.clone());
        Verdict { policy_name, properties, request_id, author, message, time, authorization, ..Verdict::default() }
    }
}

#[cfg(test)]
mod tests;

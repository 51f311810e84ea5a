//! Chooses the parent of each queued rollout, and keeps its merge and dry run up to date.

use std::collections::BTreeSet;

use metaroute_protocol::BlobId;

use super::attempt::{Attempt, Parent};
use super::{Action, Context, RolloutQueue};
use crate::leader::acknowledgments::WaitReason;
use crate::state::{Change, Rollout};

/// A rollout starts its merge only while fewer than this many before it wait for their merge or proof.
const MAX_RESOLVING_COUNT: usize = 4;

pub(super) struct Chain<'a> {
    /// The verified start.
    pub(super) verified: Vec<&'a Rollout>,
    /// Whether the rollout after those is being verified against the last of them.
    pub(super) is_growing: bool,
    /// The start whose dry runs are in progress or have passed, with their merged policies.
    pub(super) planned: Vec<(&'a Rollout, BlobId)>,
    /// Whether the rollout after those is being merged or proved.
    pub(super) is_merging: bool,
}

impl Chain<'_> {
    /// Counts the rollouts at the start of `planned` whose numbers are reserved for their merged policies.
    pub(super) fn count_reserved(&self) -> usize {
        self.planned.iter().take_while(|(rollout, policy)| rollout.get_reserved_sources() == Some(*policy)).count()
    }
}

impl Rollout {
    /// Whether the outcome depends on the parent's policy alone, and not on its number or on the history.
    fn is_plain_edit(&self) -> bool {
        self.sources.is_some()
            && self.inventory.is_none()
            && self.expected_version.is_none()
            && (self.base.base_version.is_some() || self.base.policy_checkout.is_some())
    }

    /// Lists the IDs that it has in common with any queued rollout that may become its base or supersede it.
    fn list_checkout_ids(&self) -> impl Iterator<Item = &String> {
        (self.base.policy_checkout.iter())
            .flat_map(|checkout| checkout.list_unconfirmed_ids())
            .chain(&self.base.submission_id)
    }

    fn check_preconditions(&self, context: &Context) -> Result<(), String> {
        self.check_version(context.state.get_committed_version())?;
        context.state.check_approvals(self)?;
        context.intent.map_or(Ok(()), |intent| intent.check_isolation())
    }
}

impl Attempt {
    /// Whether the work done so far holds for `parent`.
    fn has_parent(&self, context: &Context, parent: &Parent) -> bool {
        let Some(Parent::Queued(queued)) = &self.parent else { return self.parent.as_ref() == Some(parent) };
        let is_reserved =
            |rollout: &Rollout| rollout.record.is_none() && rollout.get_reserved_sources() == Some(queued.id());
        match (parent, self.get_failure().is_some(), self.plan.is_some()) {
            // A failed merge is repeated once its parent is committed, so that the message can name versions.
            (Parent::Version(_), true, false) => false,
            (Parent::Version(_), ..) => context.state.get_active().is_some_and(|active| active.sources == queued.id()),
            // The commit of the batch refuses this rollout.
            (_, true, true) if context.state.rollouts.iter().any(is_reserved) => true,
            _ => self.parent.as_ref() == Some(parent),
        }
    }
}

impl RolloutQueue {
    /// Returns the chain, and the changes that end rollouts without a version.
    pub(super) fn verify_chain<'a>(
        &mut self,
        context: &Context<'a>,
        actions: &mut Vec<Action>,
    ) -> (Chain<'a>, Vec<Change>) {
        let newest = context.state.get_committed_version();
        let (mut verified, mut refusals, mut checkout_ids) = (Vec::new(), Vec::new(), BTreeSet::<&String>::new());
        // The parent of the next rollout. It is `None` behind one whose result is unknown or changes the inventory.
        let mut tip = Some(Parent::Version(newest));
        let (mut chain_length, mut is_growing) = (0, false);
        let (mut resolving_count, mut planned, mut is_merging) = (0, Vec::new(), false);
        // The dry runs and the prepare wait for the proofs, so those go first.
        let is_proving = self.attempts.values().any(Attempt::is_resolving);
        let (mut completing_count, max_completing_count) = (0, if is_proving { 1 } else { MAX_RESOLVING_COUNT });
        let mut chain_intent = None;
        for rollout in context.state.rollouts.iter().filter(|rollout| rollout.record.is_none()) {
            let attempt = self.get_attempt_mut(rollout);
            if let Some(changes) = attempt.plan_bad_input(context, rollout) {
                refusals.extend(changes);
                continue;
            }
            let mut result = rollout.check_preconditions(context);
            match &result {
                Err(reason) => attempt.wait_reason.message = reason.clone(),
                Ok(()) if rollout.needs_check => result = attempt.check_deadline(context, rollout),
                Ok(()) => {}
            }
            if let Err(reason) = result {
                if attempt.await_proof(context, rollout, actions) {
                    (tip, chain_length) = (None, chain_length + 1);
                } else {
                    let reason = attempt.get_rejection().unwrap_or(reason);
                    refusals.push(attempt.plan_refusal(rollout, context.state.get_active(), reason));
                }
                continue;
            }
            // An earlier rollout from the same directory changes the base of this one.
            let has_fixed_base = rollout.list_checkout_ids().all(|id| !checkout_ids.contains(id));
            checkout_ids.extend(rollout.list_checkout_ids());
            if attempt.find_equal_version(context.state).is_some() {
                // It ends with the deployment of its batch. No rollout from its directory may lead the chain until then.
                if chain_length == 0 && rollout.list_checkout_ids().next().is_some() {
                    (tip, chain_length) = (None, chain_length + 1);
                }
                continue;
            }
            let can_follow = rollout.is_plain_edit() && has_fixed_base;
            let chain_parent = tip.clone().filter(|_| can_follow || chain_length == 0);
            // Any other rollout is verified once before its turn, so that a bad one is refused early.
            let needs_early_verdict =
                !rollout.is_plain_edit() && (attempt.parent.is_none() || attempt.get_failure().is_some());
            let mut parent = chain_parent.clone().or(needs_early_verdict.then_some(Parent::Version(newest)));
            if let Some(new_parent) = parent.clone().filter(|parent| !attempt.has_parent(context, parent)) {
                if resolving_count < MAX_RESOLVING_COUNT {
                    attempt.start_resolution(context, rollout, new_parent, actions);
                } else {
                    parent = None;
                }
            }
            // The dry runs of a chain start in order, and only once their base is proved.
            let is_behind_proof = resolving_count > 0 && matches!(parent, Some(Parent::Queued(_)));
            if (parent.is_some() && !is_behind_proof)
                || (attempt.plan.is_none() && attempt.parent == Some(Parent::Version(newest)))
            {
                attempt.update_dry_run(context, rollout, chain_intent.as_ref(), actions);
            }
            actions.extend(attempt.start_proof(context, rollout));
            resolving_count += usize::from(attempt.is_resolving());
            if attempt.is_incomplete() && completing_count < max_completing_count {
                completing_count += 1;
                actions.extend(attempt.start_completion(context, rollout));
            }
            attempt.wait_reason = describe_wait(context, attempt);

            if let Some(reason) = attempt.get_failure().filter(|_| parent.is_some()) {
                // The chain continues without it. Behind a queued parent, the refusal waits for that parent's commit.
                let reason = reason.to_owned();
                refusals.extend(
                    (parent == Some(Parent::Version(newest)))
                        .then(|| attempt.plan_refusal(rollout, context.state.get_active(), reason)),
                );
                continue;
            }
            let is_in_chain = parent.is_some() && chain_parent.is_some();
            if attempt.is_unchanged {
                // The chain continues without it. It gets an effect again if a rollout before it fails.
                if is_in_chain && chain_length > 0 {
                    continue;
                }
                let is_activating = context.state.rollouts.iter().any(|other| other.record.is_some());
                if is_in_chain && !is_activating {
                    refusals.extend(attempt.plan_unchanged(context.state, rollout, newest));
                }
                (tip, chain_length) = (None, chain_length + 1);
                continue;
            }
            if is_in_chain && planned.len() == chain_length {
                is_merging = !attempt.has_current_dry_run(context.state);
                planned.extend((!is_merging).then(|| (rollout, attempt.get_policy().id())));
            }
            if is_in_chain && verified.len() == chain_length {
                is_growing = attempt.verdict.is_none() || is_merging;
                if !is_growing {
                    attempt.verification_time.get_or_insert(context.now);
                    verified.push(rollout);
                }
            }
            tip = attempt.policy.clone().filter(|_| is_in_chain && attempt.can_be_parent).map(Parent::Queued);
            chain_intent = attempt.plan.as_ref().filter(|_| tip.is_some()).map(|plan| plan.intent.clone());
            chain_length += 1;
        }
        (Chain { verified, is_growing, planned, is_merging }, refusals)
    }
}

fn describe_wait(context: &Context, attempt: &Attempt) -> WaitReason {
    let message = match attempt {
        _ if attempt.is_resolving() || attempt.is_merge_check_last() => "the merge has not finished".to_owned(),
        Attempt { plan: Some(_), verdict: None, .. } => "the dry run has not finished".to_owned(),
        _ => format!("rollout {} has not finished", context.state.rollouts[0].request_id),
    };
    WaitReason { message, workers: Vec::new() }
}

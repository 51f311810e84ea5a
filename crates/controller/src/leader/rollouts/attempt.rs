//! The merge and the dry run of one rollout.

use std::sync::{Arc, Weak};
use std::time::Duration;

use metaroute_analysis::{InventoryComparison, JobOutput, Task};
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::EventScript;
use metaroute_policy::catch_panic;
use metaroute_protocol::{Blob, BlobId, ChangeRequest, Configuration, RequestState, Verdict, VerdictState};

use super::confirmation::Confirmation;
use super::resolve_task::{ResolveOutput, ResolveStep};
use super::{Action, Context, Proposal, ResolveTask, Resolved};
use crate::history::decode_blob;
use crate::leader::acknowledgments::WaitReason;
use crate::leader::{Intent, JobPlan};
use crate::resolution::{MergedEdit, Resolution, VersionRecords};
use crate::state::{Change, Rollout, State, encode_json, format_bad_input_key};

/// How long after its deadline the refusal of a rollout waits for its proof. The client waits longer.
const PROOF_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// What a rollout is merged into and compared with.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Parent {
    Version(u64),
    /// The result of an earlier rollout of the chain.
    Queued(Blob),
}

/// The committed inventory and placement, and the number of workers. A dry run and a proposal hold until one changes.
type Basis = (Option<[BlobId; 2]>, usize);

fn get_basis(state: &State) -> Basis {
    (state.get_active().map(|active| [active.network.inventory, active.placement]), state.workers.len())
}

/// What this leader has done for a rollout. None of it is replicated.
#[derive(Clone, Default)]
pub(super) struct Attempt {
    pub(super) start_time: Duration,
    pub(super) deadline: Duration,
    /// The epoch at `start_time`. Every event that was confirmed before the submission is in it.
    min_epoch: u64,
    /// When the rollout first was in the verified start of the chain.
    pub(super) verification_time: Option<Duration>,
    /// Set when the merge starts.
    pub(super) parent: Option<Parent>,
    /// The merged policy. The next rollout of the chain is merged into it while it is being proved.
    pub(super) policy: Option<Blob>,
    /// False if the merge was refused, or changes the inventory or the assertions.
    pub(super) can_be_parent: bool,
    /// Whether the merge equals its parent, so that the rollout ends without a version.
    pub(super) is_unchanged: bool,
    merge: Option<Arc<MergedEdit>>,
    /// The proof, or the completion, once it can start.
    next_step: Option<ResolveStep>,
    pub(super) resolution: Option<Arc<Resolution>>,
    /// Set once the merge has passed its check. Until then, `held_verdict` has the result of the dry run.
    records: Option<Arc<VersionRecords>>,
    pub(super) held_verdict: Option<ApiResult<Verdict>>,
    pub(super) plan: Option<JobPlan>,
    /// When `plan` was made.
    basis: Basis,
    pub(super) verdict: Option<ApiResult<Verdict>>,
    /// Of `plan`, if events were in force.
    pub(super) inventory_comparison: Option<InventoryComparison>,
    pub(super) confirmation: Option<Confirmation>,
    /// Set after a segment with this rollout has failed its confirmation, to find the cause.
    pub(super) starts_segment: bool,
    /// Only the last rollout of a batch has one.
    pub(super) proposal: Option<Proposal>,
    /// Whether a change of the state has invalidated a dry run.
    pub(super) is_repeated: bool,
    pub(super) wait_reason: WaitReason,
    /// What a batch last waited for while this rollout was queued, unless a version has been deployed since.
    pub(super) batch_wait_message: Option<String>,
}

impl Attempt {
    pub(super) fn new(start_time: Duration, deadline: Duration, min_epoch: u64) -> Self {
        Self { start_time, deadline, min_epoch, ..Self::default() }
    }

    pub(super) fn is_resolving(&self) -> bool {
        self.parent.is_some() && self.resolution.is_none() && self.verdict.is_none()
    }

    /// Returns why the rollout cannot follow its parent, if that is known.
    pub(super) fn get_failure(&self) -> Option<&str> {
        match self.verdict.as_ref()? {
            Ok(verdict) if verdict.state == VerdictState::Passed => None,
            Ok(verdict) => Some(verdict.reason.as_deref().unwrap_or_default()),
            Err(error) => Some(&error.message),
        }
    }

    pub(super) fn start_resolution(
        &mut self,
        context: &Context,
        rollout: &Rollout,
        parent: Parent,
        actions: &mut Vec<Action>,
    ) {
        actions.push(Action::CancelDryRun { request_id: rollout.request_id.clone() });
        let (is_repeated, batch_wait_message) = (self.plan.is_some(), self.batch_wait_message.take());
        *self = Self {
            parent: Some(parent),
            is_repeated,
            batch_wait_message,
            ..Self::new(self.start_time, self.deadline, self.min_epoch)
        };
        actions.extend(self.create_task(context, rollout, ResolveStep::Merge));
    }

    pub(super) fn start_proof(&mut self, context: &Context, rollout: &Rollout) -> Option<Action> {
        let step = self.next_step.take_if(|step| matches!(step, ResolveStep::Prove(_)))?;
        self.create_task(context, rollout, step)
    }

    /// Starts the check of the merge, if the proof has passed.
    pub(super) fn start_completion(&mut self, context: &Context, rollout: &Rollout) -> Option<Action> {
        let step = self.next_step.take_if(|step| matches!(step, ResolveStep::Complete(_)))?;
        self.create_task(context, rollout, step)
    }

    /// Whether the dry run has ended before the check of the merge.
    pub(super) fn is_merge_check_last(&self) -> bool {
        self.held_verdict.is_some() && self.is_incomplete()
    }

    /// Whether the check of the merge is running, or has yet to start.
    pub(super) fn is_incomplete(&self) -> bool {
        self.resolution.is_some() && self.records.is_none() && self.verdict.is_none()
    }

    /// Advances the proof of a rollout that will be refused, whose verdict needs it. Returns false once it has ended.
    pub(super) fn await_proof(&mut self, context: &Context, rollout: &Rollout, actions: &mut Vec<Action>) -> bool {
        if !rollout.needs_check {
            return false;
        }
        if !matches!(self.parent, Some(Parent::Version(_))) {
            let wait_reason = std::mem::take(&mut self.wait_reason);
            self.start_resolution(context, rollout, Parent::Version(context.state.get_committed_version()), actions);
            self.wait_reason = wait_reason;
        }
        actions.extend(self.start_proof(context, rollout));
        self.is_resolving()
    }

    /// Returns why the prover rejected the merged policy, if it did.
    pub(super) fn get_rejection(&self) -> Option<String> {
        let verdict = &self.resolution.as_ref()?.verdict;
        verdict.reason.clone().filter(|_| verdict.state == VerdictState::Rejected)
    }

    fn create_task(&self, context: &Context, rollout: &Rollout, step: ResolveStep) -> Option<Action> {
        let (request_id, state) = (rollout.request_id.clone(), context.state.clone());
        Some(Action::Resolve(ResolveTask { request_id, parent: self.parent.clone()?, state, step }.into()))
    }

    pub(super) fn handle_resolution(&mut self, Resolved { parent, result, .. }: Resolved) {
        let is_own =
            |merge: &Weak<MergedEdit>| self.merge.as_ref().is_some_and(|own| Arc::downgrade(own).ptr_eq(merge));
        match result {
            _ if !(self.is_resolving() || self.is_incomplete()) || self.parent != Some(parent) => {}
            Ok(ResolveOutput::Merged(merge)) if self.policy.is_none() => {
                self.can_be_parent =
                    merge.refusal.is_none() && merge.inventory.is_none() && !merge.changes_assertions();
                self.is_unchanged = merge.needs_no_version();
                self.policy = Some(merge.policy.load_blob().clone());
                (self.next_step, self.merge) = (Some(ResolveStep::Prove(merge.clone())), Some(merge));
            }
            Ok(ResolveOutput::Proved(merge, resolution) | ResolveOutput::Completed(merge, Err(resolution)))
                if is_own(&merge) =>
            {
                match resolution.verdict.state {
                    VerdictState::Passed => self.next_step = self.merge.clone().map(ResolveStep::Complete),
                    _ => self.fail_resolution(Ok(resolution.verdict.clone())),
                }
                self.resolution = Some(resolution);
            }
            Ok(ResolveOutput::Completed(merge, Ok(records))) if is_own(&merge) => {
                (self.records, self.verdict, self.merge) = (Some(records), self.held_verdict.take(), None);
            }
            Ok(_) => {}
            Err(error) => self.fail_resolution(Err(error)),
        }
    }

    fn fail_resolution(&mut self, verdict: ApiResult<Verdict>) {
        (self.verdict, self.plan, self.proposal, self.merge) = (Some(verdict), None, None, None);
    }

    /// The refusal of a wrong merge precedes the result of its dry run.
    fn set_verdict(&mut self, verdict: Option<ApiResult<Verdict>>) {
        *(if self.records.is_some() { &mut self.verdict } else { &mut self.held_verdict }) = verdict;
    }

    /// Ends a rollout whose submitted policy does not compile, which holds for any parent.
    pub(super) fn plan_bad_input(&self, context: &Context, rollout: &Rollout) -> Option<[Change; 2]> {
        let reason = self.resolution.as_ref().filter(|resolution| resolution.is_bad_input)?.verdict.reason.clone()?;
        let record =
            Change::ArchiveRecord { key: format_bad_input_key(&rollout.request_id), value: Default::default() };
        Some([self.plan_refusal(rollout, context.state.get_active(), reason), record])
    }

    /// Returns the reserved version of the queued parent, if the merge equals that parent and has passed.
    pub(super) fn find_equal_version(&self, state: &State) -> Option<u64> {
        let Self { is_unchanged: true, parent: Some(Parent::Queued(parent)), verdict: Some(_), .. } = self else {
            return None;
        };
        let reserved = state.rollouts.iter().rfind(|other| other.get_reserved_sources() == Some(parent.id()))?;
        reserved.version.filter(|_| self.get_failure().is_none())
    }

    /// Ends a rollout that equals the deployed `base_version`, once it has passed.
    pub(super) fn plan_unchanged(&self, state: &State, rollout: &Rollout, base_version: u64) -> Vec<Change> {
        let Some(Ok(verdict)) = self.verdict.clone() else { return Vec::new() };
        let version = Some(base_version);
        let mut verdict =
            Verdict { state: VerdictState::Deployed, is_unchanged: true, base_version, version, ..verdict };
        verdict.report.phases.iter_mut().for_each(|phase| phase.version = base_version);
        let records = self.get_records().list_unchanged_records(base_version).into_iter();
        let mut changes = Vec::from_iter(records.map(|(key, value)| Change::ArchiveRecord { key, value }));
        if let Some(request) = rollout.get_change_request().and_then(|id| state.review.find_request(id)) {
            let request = ChangeRequest { state: RequestState::Applied, version, ..request.clone() };
            changes.push(Change::ReplaceRequest(encode_json(&request)));
        }
        changes.push(Change::FinishRollout { request_id: rollout.request_id.clone(), verdict: encode_json(&verdict) });
        changes
    }

    /// Starts the dry run of a merge that has passed, unless it has a current one. If possible it has the events of `earlier`, the
    /// intent of the dry run before it in the chain, because workers then have the routes of its base.
    pub(super) fn update_dry_run(
        &mut self,
        context: &Context,
        rollout: &Rollout,
        earlier: Option<&Arc<Intent>>,
        actions: &mut Vec<Action>,
    ) {
        let is_proved = self.resolution.as_ref().is_some_and(|resolved| resolved.verdict.state == VerdictState::Passed);
        if !is_proved
            || self.has_current_dry_run(context.state)
            || (self.plan.is_none() && (self.verdict.is_some() || self.held_verdict.is_some()))
        {
            return;
        }
        let parent = self.parent.clone().unwrap_or(Parent::Version(0));
        let is_usable = |intent: &&Arc<Intent>| {
            intent.epoch >= self.min_epoch && context.intent.is_some_and(|newest| intent.differs_only_in_events(newest))
        };
        let intent = earlier.filter(is_usable).or(context.intent);
        let plan = self.start_dry_run(&Context { intent, ..*context }, rollout, (&parent, false), actions);
        self.is_repeated |= self.plan.is_some();
        self.set_verdict(plan.as_ref().err().cloned().map(Err));
        (self.proposal, self.confirmation) = (None, None);
        (self.plan, self.basis) = (plan.ok(), get_basis(context.state));
    }

    /// Replaces any running dry run with a comparison of the proved merge and `parent`, with the events in force.
    pub(super) fn start_dry_run(
        &self,
        context: &Context,
        rollout: &Rollout,
        (parent, skips_inventory): (&Parent, bool),
        actions: &mut Vec<Action>,
    ) -> ApiResult<JobPlan> {
        let (request_id, author) = (rollout.request_id.clone(), rollout.author.clone());
        actions.push(Action::CancelDryRun { request_id: request_id.clone() });
        let plan = catch_panic(|| self.plan_dry_run(context, rollout, (parent, skips_inventory)))??;
        actions.push(Action::StartDryRun { request_id, author, plan: plan.clone().into() });
        Ok(plan)
    }

    /// Later events do not matter here: a [`Confirmation`] judges them.
    pub(super) fn has_current_dry_run(&self, state: &State) -> bool {
        self.basis == get_basis(state)
            && self.plan.as_ref().is_some_and(|plan| plan.intent.assertions == state.assertions)
    }

    pub(super) fn finish_dry_run(&mut self, output: ApiResult<JobOutput>) {
        let Self { resolution: Some(resolution), plan: Some(plan), .. } = self else { return };
        match &mut self.confirmation {
            Some(confirmation) => confirmation.finish_dry_run(resolution.verdict.clone(), output),
            None => {
                self.inventory_comparison = output.as_ref().ok().and_then(JobOutput::get_inventory_comparison);
                let verdict = output.and_then(|output| plan.build_verdict(resolution.verdict.clone(), output));
                self.set_verdict(Some(verdict));
            }
        }
    }

    /// The rollout must be verified.
    pub(super) fn get_first_dry_run(&self) -> (&JobPlan, &Verdict) {
        let Self { plan: Some(plan), verdict: Some(Ok(verdict)), .. } = self else {
            unreachable!("a verified rollout has a verdict");
        };
        (plan, verdict)
    }

    fn get_resolution(&self) -> &Resolution {
        self.resolution.as_ref().expect("a dry run follows the proof")
    }

    pub(super) fn get_records(&self) -> &VersionRecords {
        self.records.as_ref().expect("a verified rollout is complete")
    }

    pub(super) fn has_inventory(&self) -> bool {
        self.get_resolution().inventory.is_some()
    }

    fn plan_dry_run(
        &self,
        context: &Context,
        rollout: &Rollout,
        (parent, skips_inventory): (&Parent, bool),
    ) -> ApiResult<JobPlan> {
        let intent: Arc<Intent> = match self.get_resolution().inventory.clone() {
            Some(inventory) => {
                Intent::replace_inventory(context.intent.map(AsRef::as_ref), context.state, inventory)?.into()
            }
            None => context.intent.cloned().ok_or_else(|| ApiError::internal("the first rollout has no inventory"))?,
        };
        let base = match parent {
            Parent::Queued(parent) => Some(Arc::new(decode_blob(parent)?)),
            Parent::Version(_) => (intent.version > 0).then(|| intent.policy.clone()),
        };
        let (policy, events) = (Arc::new(decode_blob(self.get_policy())?), EventScript::default());
        let assertions = intent.parse_change_assertions(None, &policy, &self.get_resolution().verdict, &events)?;
        let (version, overrides) = (intent.version + 1, rollout.overrides.clone());
        Ok(intent.plan_job(
            policy,
            Task::DryRun { version, base, events, assertions, overrides, sweep: None, skips_inventory },
        ))
    }

    pub(super) fn get_policy(&self) -> &Blob {
        self.policy.as_ref().expect("a proved rollout has a merged policy")
    }

    /// Returns the reason for a refusal if the deadline has passed.
    pub(super) fn check_deadline(&self, context: &Context, rollout: &Rollout) -> Result<(), String> {
        if context.now < self.deadline {
            return Ok(());
        }
        if self.deadline <= self.start_time {
            return Err(format!("the timeout of {:?} passed before this leader took the rollout", rollout.timeout));
        }
        let message = Some(&*self.wait_reason.message).filter(|message| !message.is_empty());
        let message = message.unwrap_or("the merge has not started");
        let delay = self.batch_wait_message.as_ref().filter(|&delay| delay != message);
        let suffix = delay.map(|delay| format!("; the last delay of the queue: {delay}")).unwrap_or_default();
        Err(format!("the timeout of {:?} passed: {message}{suffix}", rollout.timeout))
    }

    /// An edit that is proved after its merge is refused here only if its proof has outlasted the grace period.
    pub(super) fn plan_timeout(&self, context: &Context, rollout: &Rollout) -> Option<Change> {
        let reason = self.check_deadline(context, rollout).err()?;
        (!rollout.needs_check || context.now >= self.deadline + PROOF_GRACE_PERIOD)
            .then(|| self.plan_refusal(rollout, context.state.get_active(), reason))
    }

    /// Returns the version that the merge and the dry run were based on: an earlier one, or else `newest`.
    fn find_base_version(&self, newest: Option<&Configuration>) -> Option<u64> {
        match self.parent.as_ref()? {
            Parent::Version(version) => Some(*version),
            Parent::Queued(parent) => {
                let newest = newest.filter(|newest| newest.sources == parent.id())?;
                let has_inventory = |plan: &JobPlan| plan.intent.reference.inventory == newest.network.inventory;
                self.plan.as_ref().is_none_or(has_inventory).then_some(newest.version)
            }
        }
    }

    /// Ends the rollout. The verdict omits results that are based on a parent that was not committed.
    pub(super) fn plan_refusal(&self, rollout: &Rollout, newest: Option<&Configuration>, reason: String) -> Change {
        let check = self.resolution.as_ref().map(|resolution| &resolution.verdict);
        let mut verdict = match self.verdict.iter().flatten().next().or(check).zip(self.find_base_version(newest)) {
            Some((verdict, base_version)) => Verdict { base_version, ..verdict.clone() },
            None => Verdict { base_version: newest.map_or(0, |newest| newest.version), ..rollout.create_verdict() },
        };
        if verdict.reason.as_ref() != Some(&reason) {
            (verdict.state, verdict.reason) = (VerdictState::Refused, Some(reason));
        }
        verdict.report.phases.iter_mut().for_each(|phase| phase.version = verdict.base_version + 1);
        Change::FinishRollout { request_id: rollout.request_id.clone(), verdict: encode_json(&verdict) }
    }
}

//! The one state from which a request is merged, planned and answered.

use super::Controller;
use crate::history::HistoryReader;
use crate::leader::{Intent, Request, Response};
use crate::resolution::{Content, Edit, MergedEdit, run_in_parallel};
use crate::state::State;
use metaroute_api::{ApiError, ApiResult, Caller, run_computation};
use metaroute_policy::{CompilationPin, Sources, catch_panic, time_stage};
use metaroute_protocol::{Blob, Verdict, VerdictState};
use std::sync::{Arc, MutexGuard, PoisonError, Weak};

/// The committed state at one instant. Later commits change nothing that it returns.
#[derive(Clone)]
pub(super) struct Snapshot {
    pub(super) controller: Arc<Controller>,
    pub(super) intent: Arc<Intent>,
    pub(super) state: Arc<State>,
}

impl Controller {
    /// Returns a snapshot that includes every change confirmed to any client.
    pub(super) async fn fetch_snapshot(self: &Arc<Self>) -> ApiResult<Snapshot> {
        match self.call_leader(&Caller::default(), Request::GetIntent).await? {
            Response::Intent(intent, state) => {
                *self.lock_newest_intent() = Arc::downgrade(&intent);
                Ok(Snapshot { controller: self.clone(), intent, state })
            }
            _ => Err(ApiError::internal("expected a response of the kind Response::Intent")),
        }
    }

    fn lock_newest_intent(&self) -> MutexGuard<'_, Weak<Intent>> {
        self.newest_intent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Snapshot {
    /// Returns the intent with the events of the newest snapshot. Concurrent dry runs then reach the workers in the order of
    /// their epochs, and most have the same one.
    pub(super) fn get_newest_intent(&self) -> Arc<Intent> {
        let newest = self.controller.lock_newest_intent().upgrade();
        newest.filter(|newest| newest.follows_events_of(&self.intent)).unwrap_or_else(|| self.intent.clone())
    }

    /// Merges `edit` into this snapshot's version and proves the result. It blocks on the disk, and may take seconds.
    pub(super) fn resolve_edit(&self, edit: Edit) -> ApiResult<ResolvedEdit> {
        let merged = edit.merge_into(self.get_history(), self.intent.version)?;
        let policy = merged.policy.load_value()?.clone();
        let pin = CompilationPin::new(&policy);
        let prove = || merged.prove_before_merge_check(self.get_history());
        // The plan of a job needs the compiled policy as a blob.
        let encode_policy =
            || catch_panic(|| merged.refusal.is_none().then(|| merged.policy.load_blob().compile_policy()));
        let (verdict, _) = time_stage("leader: plan the job", || run_in_parallel(prove, encode_policy))?;
        let (verdict, inventory) = (verdict?, merged.inventory.clone());
        let pin = (pin, merged.policy.clone());
        let merge_check = (verdict.state == VerdictState::Passed && merged.needs_merge_check())
            .then(|| MergeCheck { snapshot: self.clone(), merged });
        Ok(ResolvedEdit { policy, pin, inventory, verdict, merge_check })
    }

    fn get_history(&self) -> HistoryReader<'_> {
        HistoryReader { environment: &self.controller, state: &self.state }
    }
}

/// The check that a merge behaves as both edits imply. It can run beside a job of the merged policy.
pub(super) struct MergeCheck {
    snapshot: Snapshot,
    merged: MergedEdit,
}

impl MergeCheck {
    /// Returns the verdict of a wrong merge.
    pub(super) fn find_refusal(self) -> ApiResult<Option<Verdict>> {
        self.merged.check_deferred_merge(self.snapshot.get_history())
    }

    /// As [`Self::find_refusal`], unless a follower finds the merge right.
    pub(super) async fn delegate_check(self) -> ApiResult<Option<Verdict>> {
        // Not `run_computation`, in whose queue the follower would wait for later edits to compile.
        let describe = tokio::task::spawn_blocking(|| (self.merged.describe_merge(self.snapshot.get_history()), self));
        let (inputs, check) = describe.await.map_err(ApiError::internal)?;
        if let Some(inputs) = inputs?
            && Controller::delegate_merge_check(&check.snapshot.controller, &inputs).await
        {
            tokio::task::spawn_blocking(|| drop(check));
            return Ok(None);
        }
        run_computation(|| check.find_refusal()).await
    }
}

/// The plan of a job and the causes in its report need the compiled policy again, and its blob.
pub(super) type PolicyPin = (CompilationPin, Content<Sources>);

pub(super) struct ResolvedEdit {
    pub(super) policy: Arc<Sources>,
    pub(super) pin: PolicyPin,
    /// `None` keeps the snapshot's.
    pub(super) inventory: Option<Blob>,
    /// `passed` if a job may start.
    pub(super) verdict: Verdict,
    /// The result of that job stands only if this passes too.
    pub(super) merge_check: Option<MergeCheck>,
}

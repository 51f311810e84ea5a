//! The one state from which a request is merged, planned and answered.

use super::Controller;
use crate::history::HistoryReader;
use crate::leader::{Intent, Request, Response};
use crate::resolution::{Edit, MergedEdit};
use crate::state::State;
use metaroute_api::{ApiError, ApiResult, Caller};
use metaroute_policy::Sources;
use metaroute_protocol::{Blob, Verdict, VerdictState};
use std::sync::Arc;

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
            Response::Intent(intent, state) => Ok(Snapshot { controller: self.clone(), intent, state }),
            _ => Err(ApiError::internal("expected a response of the kind Response::Intent")),
        }
    }
}

impl Snapshot {
    /// Merges `edit` into this snapshot's version and proves the result. It blocks on the disk, and may take seconds.
    pub(super) fn resolve_edit(&self, edit: Edit) -> ApiResult<ResolvedEdit> {
        let merged = edit.merge_into(self.get_history(), self.intent.version)?;
        let policy = merged.policy.load_value()?.clone();
        let pin = metaroute_policy::CompilationPin::new(&policy);
        let (verdict, inventory) = (merged.prove_before_merge_check(self.get_history())?, merged.inventory.clone());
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
}

pub(super) struct ResolvedEdit {
    pub(super) policy: Arc<Sources>,
    /// The plan of a job and the causes in its report need the compiled policy again.
    pub(super) pin: metaroute_policy::CompilationPin,
    /// `None` keeps the snapshot's.
    pub(super) inventory: Option<Blob>,
    /// `passed` if a job may start.
    pub(super) verdict: Verdict,
    /// The result of that job stands only if this passes too.
    pub(super) merge_check: Option<MergeCheck>,
}

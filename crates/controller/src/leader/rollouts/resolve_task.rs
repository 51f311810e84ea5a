//! The merge of a rollout into its parent, the proof of the result and the check of the merge, which are too slow for the leader's thread.

use std::sync::{Arc, Weak};

use metaroute_api::ApiResult;
use metaroute_policy::catch_panic;
use metaroute_protocol::{Blob, BlobPatch, Verdict, VerdictState};

use super::attempt::Parent;
use crate::history::HistoryReader;
use crate::leader::{Environment, Input};
use crate::resolution::{Content, Edit, MergedEdit, Resolution, VersionRecords};
use crate::state::{Rollout, State, decode_findings};

/// Work for another thread.
#[derive(Clone, Debug)]
pub struct ResolveTask {
    pub(crate) request_id: String,
    pub(super) parent: Parent,
    pub(super) state: Arc<State>,
    pub(super) step: ResolveStep,
}

#[derive(Clone, Debug)]
pub(super) enum ResolveStep {
    Merge,
    Prove(Arc<MergedEdit>),
    Complete(Arc<MergedEdit>),
}

/// The result of a [`ResolveTask`].
#[derive(Clone, Debug)]
pub struct Resolved {
    pub(super) request_id: String,
    pub(super) parent: Parent,
    pub(super) result: ApiResult<ResolveOutput>,
}

#[derive(Clone, Debug)]
pub(super) enum ResolveOutput {
    Merged(Arc<MergedEdit>),
    Proved(Weak<MergedEdit>, Arc<Resolution>),
    /// The error replaces the result of the proof.
    Completed(Weak<MergedEdit>, Result<Arc<VersionRecords>, Arc<Resolution>>),
}

impl ResolveTask {
    /// Takes the step, which may take seconds, and returns the leader's next input.
    pub fn resolve_edit(self, environment: &dyn Environment) -> Input {
        let history = HistoryReader { environment, state: &self.state };
        let resolve = || match &self.step {
            ResolveStep::Merge => self.merge_edit(history).map(ResolveOutput::Merged),
            ResolveStep::Prove(edit) => {
                Ok(ResolveOutput::Proved(Arc::downgrade(edit), edit.prove_rollout(history)?.into()))
            }
            ResolveStep::Complete(edit) => {
                let result = edit.complete_rollout(history)?.map(Arc::new).map_err(Arc::new);
                Ok(ResolveOutput::Completed(Arc::downgrade(edit), result))
            }
        };
        let result = catch_panic(resolve).unwrap_or_else(|error| Err(error.into()));
        Input::Resolved(Resolved { request_id: self.request_id, parent: self.parent, result })
    }

    fn merge_edit(&self, history: HistoryReader) -> ApiResult<Arc<MergedEdit>> {
        let rollout = self.state.find_rollout(&self.request_id).expect("a task has the state that has its rollout");
        let is_checked = rollout.sources.is_some() && !rollout.needs_check;
        let mut authorization = rollout.authorization.clone();
        if let Some(authorization) = authorization.as_mut().filter(|_| !rollout.requires_exact_rollback) {
            authorization.covered_findings = Some(decode_findings(rollout.covered_findings.as_bytes())?.into());
        }
        let edit = Edit {
            author: rollout.author.clone(),
            message: rollout.message.clone(),
            time: rollout.time.clone(),
            request_id: Some(rollout.request_id.clone()),
            policy: read_submitted_policy(history, rollout)?.map(Content::from),
            check: is_checked.then(|| Verdict { state: VerdictState::Passed, ..rollout.create_verdict() }),
            inventory: rollout.inventory.and_then(|id| self.state.blobs.get(id)).map(Content::from),
            rollback_version: rollout.rollback_version,
            rollback_inventory: rollout.rollback_inventory,
            requires_exact_rollback: rollout.requires_exact_rollback,
            authorization,
            attached_assertions: rollout.attached_assertions.clone(),
            base: rollout.base.clone(),
            expected_version: rollout.expected_version,
            queued_policy: if let Parent::Queued(queued) = &self.parent { Some(queued.clone()) } else { None },
            is_dry_run: false,
        };
        edit.merge_into(history, self.state.get_committed_version()).map(Arc::new)
    }
}

fn read_submitted_policy(history: HistoryReader, rollout: &Rollout) -> ApiResult<Option<Blob>> {
    let Some(reference) = rollout.sources_patch else {
        return rollout.sources.map(|id| history.read_content(id)).transpose();
    };
    history.apply_patch(BlobPatch { reference, blob: history.read_content(reference.patch)? }).map(Some)
}

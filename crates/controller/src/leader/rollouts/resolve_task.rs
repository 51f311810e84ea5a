//! The merge of a rollout into its parent and the proof of the result, which are too slow for the leader's thread.

use std::sync::Arc;

use metaroute_api::ApiResult;
use metaroute_protocol::{BlobPatch, Verdict, VerdictState};

use super::attempt::Parent;
use crate::history::HistoryReader;
use crate::leader::{Environment, Input};
use crate::resolution::{Content, Edit, MergedEdit, QueuedPolicy, Resolution};
use crate::state::{Rollout, State};

/// Work for another thread.
#[derive(Clone, Debug)]
pub struct ResolveTask {
    pub(crate) request_id: String,
    pub(super) parent: Parent,
    pub(super) state: Arc<State>,
    /// The merge to prove. Without it, the task merges.
    pub(super) merge: Option<Merge>,
}

#[derive(Clone, Debug)]
pub(super) struct Merge {
    pub(super) edit: Arc<MergedEdit>,
    pub(super) policy: Arc<QueuedPolicy>,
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
    Merged(Merge),
    Proved(Arc<QueuedPolicy>, Arc<Resolution>),
}

impl ResolveTask {
    /// Merges or proves, which may take seconds, and returns the leader's next input.
    pub fn resolve_edit(self, environment: &dyn Environment) -> Input {
        let history = HistoryReader { environment, state: &self.state };
        let result = match self.merge.clone() {
            Some(Merge { edit, policy }) => {
                edit.prove_rollout(history).map(|resolution| ResolveOutput::Proved(policy, resolution.into()))
            }
            None => self.merge_edit(history).map(ResolveOutput::Merged),
        };
        Input::Resolved(Resolved { request_id: self.request_id, parent: self.parent, result })
    }

    fn merge_edit(&self, history: HistoryReader) -> ApiResult<Merge> {
        let rollout = self.state.find_rollout(&self.request_id).expect("a task has the state that has its rollout");
        let is_checked = rollout.sources.is_some() && !rollout.needs_check;
        let edit = Edit {
            author: rollout.author.clone(),
            message: rollout.message.clone(),
            time: rollout.time.clone(),
            request_id: Some(rollout.request_id.clone()),
            policy: read_submitted_policy(history, rollout)?,
            check: is_checked.then(|| Verdict { state: VerdictState::Passed, ..rollout.create_verdict() }),
            inventory: rollout.inventory.and_then(|id| self.state.blobs.get(id)).map(Content::from),
            rollback_version: rollout.rollback_version,
            rollback_inventory: rollout.rollback_inventory,
            base: rollout.base.clone(),
            expected_version: rollout.expected_version,
            queued_policy: if let Parent::Queued(queued) = &self.parent { Some(queued.clone()) } else { None },
            is_dry_run: false,
        };
        let edit = edit.merge_into(history, self.state.get_committed_version())?;
        // The state keeps the base of the submitted patch anyway, and a burst shares it.
        let committed = rollout.sources_patch.and_then(|reference| self.state.blobs.get(reference.old));
        let policy = QueuedPolicy::new(&edit.policy, committed.or(self.state.get_committed_policy()))?;
        Ok(Merge { edit: edit.into(), policy: policy.into() })
    }
}

fn read_submitted_policy(
    history: HistoryReader,
    rollout: &Rollout,
) -> ApiResult<Option<Content<metaroute_policy::Sources>>> {
    let Some(reference) = rollout.sources_patch else {
        return rollout.sources.map(|id| Ok(history.read_content(id)?.into())).transpose();
    };
    let patch = BlobPatch { reference, blob: history.read_content(reference.patch)? };
    Ok(Some(QueuedPolicy::from_patch(history.read_content(reference.old)?, Some(patch)).load_sources()?.into()))
}

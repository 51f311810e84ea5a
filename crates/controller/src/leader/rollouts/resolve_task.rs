//! The merge of a rollout into its parent, which is too slow for the leader's thread.

use std::sync::Arc;

use metaroute_api::ApiResult;
use metaroute_protocol::{Verdict, VerdictState};

use super::attempt::Parent;
use crate::history::HistoryReader;
use crate::leader::{Environment, Input};
use crate::resolution::{Edit, Resolution};
use crate::state::{Rollout, State};

/// Work for another thread.
#[derive(Clone, Debug)]
pub struct ResolveTask {
    pub(crate) request_id: String,
    edit: Edit,
    parent: Parent,
    state: Arc<State>,
}

/// The result of a [`ResolveTask`].
#[derive(Clone, Debug)]
pub struct Resolved {
    pub(super) request_id: String,
    pub(super) parent: Parent,
    pub(super) result: ApiResult<Arc<Resolution>>,
}

impl ResolveTask {
    pub(super) fn new(rollout: &Rollout, state: Arc<State>, parent: Parent) -> Self {
        let edit = Edit {
            author: rollout.author.clone(),
            policy: rollout.sources.and_then(|id| state.blobs.get(id)),
            check: Verdict { state: VerdictState::Passed, ..rollout.create_verdict() },
            inventory: rollout.inventory.and_then(|id| state.blobs.get(id)),
            rollback_version: rollout.rollback_version,
            rollback_inventory: rollout.rollback_inventory,
            base: rollout.base.clone(),
            expected_version: rollout.expected_version,
            queued_policy: if let Parent::Queued(queued) = &parent { Some(queued.policy_blob.clone()) } else { None },
            is_dry_run: false,
        };
        Self { request_id: rollout.request_id.clone(), edit, parent, state }
    }

    /// Merges and proves, which may take seconds, and returns the leader's next input.
    pub fn resolve_edit(self, environment: &dyn Environment) -> Input {
        let newest_version = self.state.get_committed_version();
        let result = self.edit.resolve_against(HistoryReader { environment, state: &self.state }, newest_version);
        Input::Resolved(Resolved { request_id: self.request_id, parent: self.parent, result: result.map(Arc::new) })
    }
}

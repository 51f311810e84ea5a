//! The merge of a rollout into the newest version, which is too slow for the leader's thread.

use std::sync::Arc;

use metaroute_api::ApiResult;
use metaroute_protocol::{Verdict, VerdictState};

use super::{Environment, Input};
use crate::history::HistoryReader;
use crate::resolution::{Edit, Resolution};
use crate::state::{Rollout, State};

/// Work for another thread.
#[derive(Clone, Debug)]
pub struct ResolveTask {
    request_id: String,
    edit: Edit,
    state: Arc<State>,
}

/// The result of a [`ResolveTask`].
#[derive(Clone, Debug)]
pub struct Resolved {
    pub(super) request_id: String,
    pub(super) newest_version: u64,
    pub(super) result: ApiResult<Arc<Resolution>>,
}

impl ResolveTask {
    pub(super) fn new(rollout: &Rollout, state: Arc<State>) -> Self {
        let mut base = rollout.base.clone();
        base.base_version = rollout.expected_version.or(base.base_version);
        let edit = Edit {
            author: rollout.author.clone(),
            policy: rollout.sources.and_then(|id| state.blobs.get(id)),
            check: Verdict { state: VerdictState::Passed, ..rollout.create_verdict() },
            inventory: rollout.inventory.and_then(|id| state.blobs.get(id)),
            rollback_version: rollout.rollback_version,
            rollback_inventory: rollout.rollback_inventory,
            base,
            is_dry_run: false,
        };
        Self { request_id: rollout.request_id.clone(), edit, state }
    }

    /// Merges and proves, which may take seconds, and returns the leader's next input.
    pub fn resolve_edit(self, environment: &dyn Environment) -> Input {
        let newest_version = self.state.get_committed_version();
        let result = self.edit.resolve_against(HistoryReader { environment, state: &self.state }, newest_version);
        Input::Resolved(Resolved { request_id: self.request_id, newest_version, result: result.map(Arc::new) })
    }
}

//! The one state from which a request is merged, planned and answered.

use super::Controller;
use crate::history::HistoryReader;
use crate::leader::{Intent, Request, Response};
use crate::resolution::{Edit, Resolution};
use crate::state::State;
use metaroute_api::{ApiError, ApiResult, Caller};
use std::sync::Arc;

/// The committed state at one instant. Later commits change nothing that it returns.
pub(super) struct Snapshot {
    controller: Arc<Controller>,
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
    /// Merges `edit` into this snapshot's version. It blocks on the disk, and may take seconds.
    pub(super) fn resolve_edit(&self, edit: &Edit) -> ApiResult<Resolution> {
        edit.resolve_against(HistoryReader { environment: &self.controller, state: &self.state }, self.intent.version)
    }
}

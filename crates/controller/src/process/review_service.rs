//! The operations of the HTTP API on change requests and on the history of actions.

use std::sync::LazyLock;

use itertools::Itertools;
use metaroute_api::*;
use metaroute_policy::Sources;
use quick_cache::sync::Cache;
use strum::VariantArray;

use super::{Controller, service::Service};
use crate::history::{HistoryReader, decode_blob};
use crate::leader::AdminAction;
use crate::state::{decode_json, format_action_record_key, format_version_key};

const MAX_ACTION_COUNT: usize = 1_000;

/// By the old and the new version, whose numbers no history reuses. Every open web page asks for the same edit.
static RECENT_EDITS: LazyLock<Cache<[u64; 2], PolicyEdit>> = LazyLock::new(|| Cache::new(2));

fn read_version_policy(history: HistoryReader, version: u64) -> ApiResult<Sources> {
    let record = history.read_json(&format_version_key(version))?;
    let record = record.ok_or_else(|| ApiError::bad_input(format!("version {version} does not exist")))?;
    decode_blob(&history.read_policy(&record)?)
}

#[async_trait]
impl ReviewPlane for Service {
    async fn list_requests(&self, RequestQuery { all }: RequestQuery) -> ApiResult<RequestList> {
        let state = self.read_state().await?;
        let requests = state.review.requests.iter().rev().filter(|request| all || request.state == RequestState::Open);
        let requests = requests.map(|request| state.describe_request(request)).collect();
        Ok(RequestList { approval_rule: state.review.approval_rule, requests })
    }

    async fn get_request(&self, id: String) -> ApiResult<RequestStatus> {
        let (state, controller) = (self.read_state().await?, self.0.clone());
        run_computation(move || {
            let mut status = state.describe_request(state.review.require_request(&id)?);
            if (status.request.kind, status.request.state) == (RequestKind::Assertions, RequestState::Open) {
                let content =
                    HistoryReader { environment: &controller, state: &state }.read_request_content(&status.request)?;
                status.diff =
                    decode_json::<AdminAction>(&content)?.diff_assertions(&state.assertions).map(|diff| diff.text);
            }
            Ok(status)
        })
        .await
    }

    async fn get_request_files(&self, id: String) -> ApiResult<PolicyEdit> {
        self.0.consensus.confirm_leadership().await?;
        let controller = self.0.clone();
        run_computation(move || controller.read_request_files(&id)).await
    }

    async fn get_approval_rule(&self) -> ApiResult<ApprovalRule> {
        Ok(self.read_state().await?.review.approval_rule)
    }

    async fn get_version_policy(&self, version: u64) -> ApiResult<Sources> {
        let (state, controller) = (self.read_state().await?, self.0.clone());
        run_computation(move || read_version_policy(HistoryReader { environment: &controller, state: &state }, version))
            .await
    }

    async fn get_policy_edit(&self, old_version: u64, new_version: u64) -> ApiResult<PolicyEdit> {
        let (state, controller) = (self.read_state().await?, self.0.clone());
        run_computation(move || {
            let history = HistoryReader { environment: &controller, state: &state };
            RECENT_EDITS.get_or_insert_with(&[old_version, new_version], || {
                let (old, new) =
                    (read_version_policy(history, old_version)?, read_version_policy(history, new_version)?);
                Ok(PolicyEdit::compute(old_version, &old, &new))
            })
        })
        .await
    }

    async fn list_versions(&self, query: HistoryQuery) -> ApiResult<History> {
        self.0.consensus.confirm_leadership().await?;
        let controller = self.0.clone();
        run_computation(move || controller.read_history(query, false)).await
    }

    async fn review_request(&self, caller: Caller, id: String, action: ReviewAction) -> ApiResult<RequestStatus> {
        self.apply_action(&caller, AdminAction::ReviewRequest { id: id.clone(), action }).await?;
        let state = self.0.get_state();
        Ok(state.describe_request(state.review.require_request(&id)?))
    }

    async fn set_approval_rule(&self, caller: Caller, rule: ApprovalRule) -> ApiResult<PendingRequest> {
        self.apply_action(&caller, AdminAction::SetApprovalRule(rule)).await
    }

    async fn detach_assertions(&self, caller: Caller, version: u64) -> ApiResult<PendingRequest> {
        self.apply_action(&caller, AdminAction::DetachAssertions(version)).await
    }

    async fn list_actions(&self, query: ActionQuery) -> ApiResult<Vec<ActionRecord>> {
        self.0.consensus.confirm_leadership().await?;
        let controller = self.0.clone();
        run_computation(move || controller.read_actions(query)).await
    }
}

impl Controller {
    /// It blocks on the disk.
    fn read_actions(&self, ActionQuery { kind, limit, max_revision }: ActionQuery) -> ApiResult<Vec<ActionRecord>> {
        let (limit, convert_error) = (limit.min(MAX_ACTION_COUNT), |error| self.convert_read_error(error));
        let is_on_page = |records: &[ActionRecord], record: &ActionRecord| {
            records.len() < limit || records.last().is_some_and(|last| last.revision == record.revision)
        };
        let mut candidates = Vec::new();
        for &kind in ActionKind::VARIANTS.iter().filter(|&&other| kind.is_none_or(|kind| kind == other)) {
            let last_key = format_action_record_key(kind, max_revision.unwrap_or(u64::MAX), 999_999);
            let mut records = Vec::new();
            for bytes in
                self.consensus.read_records(format_action_record_key(kind, 0, 0)..=last_key).map_err(convert_error)?
            {
                match decode_json(&bytes.map_err(convert_error)?)? {
                    record if is_on_page(&records, &record) => records.push(record),
                    _ => break,
                }
            }
            candidates.extend(records);
        }
        let mut page = Vec::new();
        for record in candidates.into_iter().sorted_by_key(|record| std::cmp::Reverse(record.revision)) {
            page.extend(is_on_page(&page, &record).then_some(record));
        }
        Ok(page)
    }
}

//! The operations on change requests and the history.

use super::{Client, encode_body};
use crate::{ApiError, ApiResult, PendingRequest};
use bytes::Bytes;
use metaroute_protocol::types::*;
use reqwest::Method;

impl Client {
    /// Returns the approval rule and the change requests, newest first.
    pub fn list_requests(&self, query: RequestQuery) -> ApiResult<RequestList> {
        self.query_json("/v1/requests", &query)
    }

    /// Returns one change request.
    pub fn get_request(&self, id: &str) -> ApiResult<RequestStatus> {
        self.get_json(&format_request_path(id)?)
    }

    /// Approves or closes a change request, and returns its new status.
    pub fn review_request(&self, id: &str, action: &ReviewAction) -> ApiResult<RequestStatus> {
        self.send_write(Method::POST, &(format_request_path(id)? + "/review"), encode_body(action)?)
    }

    /// Returns which changes need a second author.
    pub fn get_approval_rule(&self) -> ApiResult<ApprovalSetting> {
        self.get_json("/v1/approval")
    }

    /// Lists committed versions without their files, newest first.
    pub fn list_versions(&self, query: HistoryQuery) -> ApiResult<History> {
        self.query_json("/v1/versions", &query)
    }

    /// Sets the changes that need a second author.
    pub fn set_approval_rule(&self, rule: ApprovalRule) -> ApiResult<PendingRequest> {
        self.send_write(Method::PUT, "/v1/approval", encode_body(&ApprovalSetting { rule })?)
    }

    /// Removes the assertions that are attached to `version`.
    pub fn detach_assertions(&self, version: u64) -> ApiResult<PendingRequest> {
        self.send_write(Method::DELETE, &format!("/v1/assertions/{version}"), Bytes::new())
    }

    /// Lists the writes that created no version, newest first.
    pub fn list_actions(&self, query: ActionQuery) -> ApiResult<Vec<ActionRecord>> {
        self.query_json("/v1/actions", &query)
    }
}

fn format_request_path(id: &str) -> ApiResult<String> {
    match !id.is_empty() && id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        true => Ok(format!("/v1/requests/{id}")),
        false => Err(ApiError::bad_input(format!("`{id}` is no ID of a change request: expected hex digits"))),
    }
}

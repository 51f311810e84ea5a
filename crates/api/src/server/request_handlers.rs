//! The endpoints for change requests, their approval, and the history of writes that create no version.

use super::body::{Input, QueryInput};
use super::control_handlers::{Budgets, Plane};
use super::request_context::WriteQuery;
use crate::{ApiError, ApiResult, Caller, PendingRequest};
use axum::{
    Extension, Json,
    extract::Path,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use metaroute_protocol::types::*;

/// Answers an administrative write: 200 if it has taken effect, and 202 if it waits for approval.
pub(super) fn create_write_response(request: PendingRequest) -> Response {
    (if request.is_some() { StatusCode::ACCEPTED } else { StatusCode::OK }, Json(request)).into_response()
}

/// The approval rule and the open change requests
#[utoipa::path(get, path = "/v1/requests", params(RequestQuery), responses((status = OK, body = RequestList)))]
pub(super) async fn list_requests(plane: Plane, query: QueryInput<RequestQuery>) -> ApiResult<Json<RequestList>> {
    plane.list_requests(query?.0).await.map(Json)
}

/// One change request
#[utoipa::path(get, path = "/v1/requests/{id}", params(("id" = String, Path)),
    responses((status = OK, body = RequestStatus)))]
pub(super) async fn get_request(plane: Plane, Path(id): Path<String>) -> ApiResult<Json<RequestStatus>> {
    plane.get_request(id).await.map(Json)
}

/// The policy files that a change request edits
#[utoipa::path(get, path = "/v1/requests/{id}/files", params(("id" = String, Path)),
    responses((status = OK, body = PolicyEdit)))]
pub(super) async fn get_request_files(plane: Plane, budgets: Budgets, Path(id): Path<String>) -> ApiResult<Response> {
    budgets.send_versions(plane.get_request_files(id)).await
}

/// Approve or close a change request; only closing one's own needs less than `deploy`
#[utoipa::path(post, path = "/v1/requests/{id}/review", params(("id" = String, Path), WriteQuery),
    request_body = ReviewAction, responses((status = OK, body = RequestStatus)))]
pub(super) async fn review_request(
    plane: Plane,
    caller: Extension<Caller>,
    Path(id): Path<String>,
    Input(action): Input<ReviewAction>,
) -> ApiResult<Json<RequestStatus>> {
    plane.review_request(caller.0, id, action).await.map(Json)
}

/// The changes that need a second author
#[utoipa::path(get, path = "/v1/approval", responses((status = OK, body = ApprovalSetting)))]
pub(super) async fn get_approval_rule(plane: Plane) -> ApiResult<Json<ApprovalSetting>> {
    plane.get_approval_rule().await.map(|rule| Json(ApprovalSetting { rule }))
}

/// Set the changes that need a second author
#[utoipa::path(put, path = "/v1/approval", params(WriteQuery), request_body = ApprovalSetting,
    responses((status = OK), (status = ACCEPTED, body = RequestStatus)))]
pub(super) async fn set_approval_rule(
    plane: Plane,
    caller: Extension<Caller>,
    Input(ApprovalSetting { rule }): Input<ApprovalSetting>,
) -> ApiResult<Response> {
    plane.set_approval_rule(caller.0, rule).await.map(create_write_response)
}

/// Remove the assertions that are attached to a version
#[utoipa::path(delete, path = "/v1/assertions/{version}", params(("version" = u64, Path), WriteQuery),
    responses((status = OK), (status = ACCEPTED, body = RequestStatus)))]
pub(super) async fn detach_assertions(
    plane: Plane,
    caller: Extension<Caller>,
    Path(version): Path<String>,
) -> ApiResult<Response> {
    let version = version.parse().map_err(|_| ApiError::bad_input(format!("`{version}` is no version number")))?;
    plane.detach_assertions(caller.0, version).await.map(create_write_response)
}

/// The changes of assertions, events, tokens, workers and approvals, newest first
#[utoipa::path(get, path = "/v1/actions", params(ActionQuery), responses((status = OK, body = Vec<ActionRecord>)))]
pub(super) async fn list_actions(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<ActionQuery>,
) -> ApiResult<Response> {
    budgets.send_versions(plane.list_actions(query?.0)).await
}

//! The endpoints that only controllers have.

use super::body::{Input, Operation, QueryInput, create_csv_response};
use super::request_context::WriteQuery;
use super::request_handlers::create_write_response;
use super::response_limits::ResponseBudgets;
use super::review_handlers::expand_edit;
use crate::regions::{RegionDetail, RegionQuery};
use crate::uploads::{ChunkIndexes, Upload};
use crate::validation::{authorize_overrides, is_undo};
use crate::{
    ApiError, ApiResult, Caller, ControlPlane, RegionGraph, SourceReport, run_computation, validation::Validate,
};
use axum::{
    Extension, Json,
    body::Body,
    extract::{FromRequest, Path, Request, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use metaroute_analysis::{Explanation, SweepReport};
use metaroute_network::EventScript;
use metaroute_policy::Sources;
use metaroute_protocol::types::*;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use tokio_util::io::ReaderStream;

pub(super) type Plane = State<Arc<dyn ControlPlane>>;
pub(super) type Budgets = Extension<Arc<ResponseBudgets>>;

/// This controller's knowledge of the leader; never forwarded
#[utoipa::path(get, path = "/v1/leader", responses((status = OK, body = Leadership)))]
pub(super) async fn get_leadership(plane: Plane) -> ApiResult<Json<Leadership>> {
    plane.check_log().map(|()| Json(plane.get_leadership()))
}

/// Compile a policy and derive its properties
#[utoipa::path(post, path = "/v1/check", request_body = Sources, responses((status = OK, body = SourceReport)))]
pub(super) async fn check_source(Input(sources): Input<Sources>) -> ApiResult<Json<SourceReport>> {
    run_computation(move || SourceReport::from_sources(&sources.normalize_files()).map(Json)).await
}

/// The chunks of a version's policy, which a `policy_patch` may refer to
#[utoipa::path(get, path = "/v1/policy-chunks", params(ChunksQuery), responses((status = OK, body = PolicyChunks)))]
pub(super) async fn list_policy_chunks(
    plane: Plane,
    indexes: Extension<Arc<ChunkIndexes>>,
    query: QueryInput<ChunksQuery>,
) -> ApiResult<Json<PolicyChunks>> {
    let ChunksQuery { group_hashes, version } = query?.0;
    run_computation(move || indexes.list_policy_chunks(plane.read_policy_blob(version), &group_hashes).map(Json)).await
}

/// The chunks of the last submitted inventory, which a `network_patch` may refer to
#[utoipa::path(get, path = "/v1/network-chunks", responses((status = OK, body = PolicyChunks)))]
pub(super) async fn list_network_chunks(indexes: Extension<Arc<ChunkIndexes>>) -> Json<PolicyChunks> {
    Json(indexes.list_network_chunks())
}

/// A JSON body whose patches are replaced with their results.
pub(super) struct Expanded<T>(T);

impl<T: Upload + DeserializeOwned> FromRequest<Arc<dyn ControlPlane>> for Expanded<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, plane: &Arc<dyn ControlPlane>) -> ApiResult<Self> {
        let indexes = request.extensions().get::<Arc<ChunkIndexes>>().cloned().expect("the router adds the extension");
        let (Input(body), plane) = (Input::from_request(request, plane).await?, plane.clone());
        let expansion = tokio::task::spawn_blocking(move || {
            indexes.expand_request(body, |version| plane.read_policy_blob(version)).map(Self)
        });
        expansion.await.map_err(ApiError::internal)?
    }
}

/// Check, converge, audit and diff a policy, and store the verdict
#[utoipa::path(post, path = "/v1/verify", request_body = VerifyRequest, responses((status = OK, body = Verdict)))]
pub(super) async fn verify_policy(
    plane: Plane,
    operation: Operation,
    Extension(identity): Extension<Identity>,
    mut request: Expanded<VerifyRequest>,
) -> ApiResult<Response> {
    expand_edit(&plane, &mut request.0.policy, request.0.policy_edit.take()).await?;
    authorize_overrides(&request.0.overrides, &identity, false)?;
    Ok(operation.respond_with(|caller| async move { plane.verify_policy(caller, request.0).await }).await)
}

/// Verify and deploy a policy, an earlier version or a network inventory
#[utoipa::path(post, path = "/v1/rollouts", params(WriteQuery), request_body = RolloutRequest,
    responses((status = OK, body = Verdict)))]
pub(super) async fn roll_out(
    plane: Plane,
    operation: Operation,
    Extension(identity): Extension<Identity>,
    mut request: Expanded<RolloutRequest>,
) -> ApiResult<Response> {
    expand_edit(&plane, &mut request.0.policy, request.0.policy_edit.take()).await?;
    authorize_overrides(&request.0.overrides, &identity, is_undo(&request.0))?;
    operation.override_request_id(&mut request.0.request_id);
    request.0.validate()?;
    Ok(operation.respond_with(|caller| async move { plane.roll_out(caller, request.0).await }).await)
}

/// The stored verdict of a dry run or rollout
#[utoipa::path(get, path = "/v1/verdict", params(VerdictQuery), responses((status = OK, body = Verdict)))]
pub(super) async fn get_verdict(plane: Plane, query: QueryInput<VerdictQuery>) -> ApiResult<Json<Verdict>> {
    let query = query?.0;
    crate::validation::validate_request_id(&query.request_id)?;
    plane.get_verdict(query).await.map(Json)
}

/// Check a parsed events file against the intended network, changing nothing
#[utoipa::path(post, path = "/v1/events/validate", request_body = EventScript, responses((status = OK)))]
pub(super) async fn validate_events(plane: Plane, Input(script): Input<EventScript>) -> ApiResult<Json<()>> {
    plane.validate_events(script).await.map(Json)
}

/// Apply events to the running network
#[utoipa::path(post, path = "/v1/events", params(WriteQuery), request_body = InjectRequest,
    responses((status = OK, body = InjectReport)))]
pub(super) async fn inject_events(
    plane: Plane,
    operation: Operation,
    mut request: Input<InjectRequest>,
) -> ApiResult<Response> {
    operation.override_request_id(&mut request.0.request_id);
    crate::validation::validate_request_id(&request.0.request_id)?;
    Ok(operation.respond_with(|caller| async move { plane.inject_events(caller, request.0).await }).await)
}

/// Add a worker, evict it, or mark it as stopped
#[utoipa::path(post, path = "/v1/workers", params(WriteQuery), request_body = WorkerRequest,
    responses((status = OK)))]
pub(super) async fn change_worker(
    plane: Plane,
    operation: Operation,
    request: Input<WorkerRequest>,
) -> ApiResult<Response> {
    request.0.validate()?;
    Ok(operation.respond_with(|caller| async move { plane.change_worker(caller, request.0).await }).await)
}

/// List a router's candidates for a destination, and why each lost
#[utoipa::path(post, path = "/v1/explain", request_body = ExplainRequest, responses((status = OK, body = Explanation)))]
pub(super) async fn explain_route(
    plane: Plane,
    operation: Operation,
    mut request: Expanded<ExplainRequest>,
) -> ApiResult<Response> {
    expand_edit(&plane, &mut request.0.policy, request.0.policy_edit.take()).await?;
    Ok(operation.respond_with(|caller| async move { plane.explain_route(caller, request.0).await }).await)
}

/// Simulate every single failure; closing the connection cancels it
#[utoipa::path(post, path = "/v1/sweep", request_body = SweepRequest, responses((status = OK, body = SweepReport)))]
pub(super) async fn sweep_failures(plane: Plane, operation: Operation, request: Expanded<SweepRequest>) -> Response {
    operation.respond_with(|caller| async move { plane.sweep_failures(caller, request.0).await }).await
}

/// Stream every route that a policy changes
#[utoipa::path(post, path = "/v1/diff", request_body = DiffRequest,
    responses((status = OK, body = String, content_type = "text/csv")))]
pub(super) async fn stream_diff(
    plane: Plane,
    caller: Extension<Caller>,
    request: Expanded<DiffRequest>,
) -> ApiResult<Response> {
    Ok(create_csv_response(Body::from_stream(plane.stream_diff(caller.0, request.0).await?)))
}

/// The policy and the inventory of a version
#[utoipa::path(post, path = "/v1/pull", request_body = PullRequest, responses((status = OK, body = VersionFiles)))]
pub(super) async fn pull_version(
    plane: Plane,
    budgets: Budgets,
    Input(request): Input<PullRequest>,
) -> ApiResult<Response> {
    budgets.send_versions(plane.pull_version(request)).await
}

/// Committed versions, newest first
#[utoipa::path(get, path = "/v1/history", params(HistoryQuery), responses((status = OK, body = History)))]
pub(super) async fn get_history(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<HistoryQuery>,
) -> ApiResult<Response> {
    budgets.send_versions(plane.get_history(query?.0)).await
}

/// All events in force
#[utoipa::path(get, path = "/v1/events", params(EventsQuery), responses((status = OK, body = EventList)))]
pub(super) async fn list_events(plane: Plane, budgets: Budgets, query: QueryInput<EventsQuery>) -> ApiResult<Response> {
    budgets.send_versions(plane.list_events(query?.0)).await
}

/// The stored assertions
#[utoipa::path(get, path = "/v1/assertions", responses((status = OK, body = AssertionsFile)))]
pub(super) async fn get_assertions(plane: Plane) -> ApiResult<Json<AssertionsFile>> {
    plane.get_assertions().await.map(Json)
}

/// Replace the stored assertions
#[utoipa::path(put, path = "/v1/assertions", params(WriteQuery), request_body = AssertionsFile,
    responses((status = OK), (status = ACCEPTED, body = RequestStatus)))]
pub(super) async fn set_assertions(
    plane: Plane,
    caller: Extension<Caller>,
    file: Input<AssertionsFile>,
) -> ApiResult<Response> {
    crate::validation::require_assertions(&file.0.text)?;
    plane.set_assertions(caller.0, file.0).await.map(create_write_response)
}

/// Remove the stored assertions
#[utoipa::path(delete, path = "/v1/assertions", params(WriteQuery),
    responses((status = OK), (status = ACCEPTED, body = RequestStatus)))]
pub(super) async fn clear_assertions(plane: Plane, caller: Extension<Caller>) -> ApiResult<Response> {
    plane.set_assertions(caller.0, AssertionsFile::default()).await.map(create_write_response)
}

/// A backup with every confirmed write, for `cluster restore`
#[utoipa::path(get, path = "/v1/backup", responses((status = OK, content_type = "application/octet-stream")))]
pub(super) async fn create_backup(plane: Plane) -> ApiResult<Response> {
    let chunks = ReaderStream::with_capacity(tokio::fs::File::from_std(plane.create_backup().await?), 1 << 20);
    Ok(([(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks)).into_response())
}

/// The named tokens
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, body = TokenList)))]
pub(super) async fn list_tokens(plane: Plane) -> ApiResult<Json<TokenList>> {
    plane.list_tokens().await.map(Json)
}

/// Register a token by its hash
#[utoipa::path(post, path = "/v1/tokens", params(WriteQuery), request_body = TokenRequest,
    responses((status = OK), (status = ACCEPTED, body = RequestStatus)))]
pub(super) async fn create_token(
    plane: Plane,
    caller: Extension<Caller>,
    Input(request): Input<TokenRequest>,
) -> ApiResult<Response> {
    request.validate()?;
    plane.create_token(caller.0, request).await.map(create_write_response)
}

/// Revoke a token
#[utoipa::path(delete, path = "/v1/tokens/{name}", params(("name" = String, Path), WriteQuery),
    responses((status = OK)))]
pub(super) async fn revoke_token(
    plane: Plane,
    caller: Extension<Caller>,
    Path(name): Path<String>,
) -> ApiResult<Json<()>> {
    crate::validation::validate_token_name(&name)?;
    plane.revoke_token(caller.0, name).await.map(Json)
}

/// Make a token of a restored backup valid again
#[utoipa::path(post, path = "/v1/tokens/{name}/confirm", params(("name" = String, Path), WriteQuery),
    responses((status = OK)))]
pub(super) async fn confirm_token(plane: Plane, caller: Extension<Caller>, name: Path<String>) -> ApiResult<Json<()>> {
    crate::validation::validate_token_name(&name)?;
    plane.confirm_token(caller.0, name.0).await.map(Json)
}

/// The regions and the links between them, with health and version
#[utoipa::path(get, path = "/v1/regions", responses((status = OK, body = RegionGraph)))]
pub(super) async fn get_regions(plane: Plane) -> ApiResult<Json<RegionGraph>> {
    let (network, status) = tokio::try_join!(plane.get_network(), plane.get_status())?;
    run_computation(move || Ok(Json(RegionGraph::from_network(&network, &status)))).await
}

/// Recent convergences of the running network, oldest first
#[utoipa::path(get, path = "/v1/convergence", responses((status = OK, body = Vec<ConvergenceSample>)))]
pub(super) async fn list_convergence_samples(plane: Plane) -> ApiResult<Json<Vec<ConvergenceSample>>> {
    plane.list_convergence_samples().await.map(Json)
}

/// The routers and the links of one region, with their state
#[utoipa::path(get, path = "/v1/region", params(RegionQuery), responses((status = OK, body = RegionDetail)))]
pub(super) async fn get_region(plane: Plane, query: QueryInput<RegionQuery>) -> ApiResult<Json<RegionDetail>> {
    let name = query?.0.name;
    let (network, status) = tokio::try_join!(plane.get_network(), plane.get_status())?;
    run_computation(move || RegionDetail::from_network(&network, &status, &name).map(Json)).await
}

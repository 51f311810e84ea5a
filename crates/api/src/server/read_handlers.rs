//! The endpoints of every node.

use super::body::{Input, QueryInput, create_csv_response};
use crate::http::{STATE_ID_HEADER, VERSION_CONFIRMED_HEADER};
use crate::{ApiError, ApiResult, AuditReport, AuditRequest, Identity, NetworkReader, RoutesRequest, Status};
use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use std::sync::Arc;

type Reader = State<Arc<dyn NetworkReader>>;

/// The versions, nodes and rollouts in progress
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
pub(super) async fn get_status(reader: Reader) -> ApiResult<Json<Status>> {
    reader.get_status().await.map(Json)
}

/// Wait for convergence, then audit the running network
#[utoipa::path(get, path = "/v1/audit", params(AuditRequest), responses((status = OK, body = AuditReport)))]
pub(super) async fn audit_network(reader: Reader, query: QueryInput<AuditRequest>) -> ApiResult<Json<AuditReport>> {
    reader.audit_network(query?.0).await.map(Json)
}

/// The routes of every live router for some prefixes
#[utoipa::path(post, path = "/v1/routes", request_body = RoutesRequest,
    responses((status = OK, body = String, content_type = "text/csv",
        headers(("Metaroute-State-Id" = String, description = "VERSION-EPOCH-HASH; equal for reads of the same stable state"),
            ("Metaroute-Version-Confirmed" = bool, description = "`is_version_confirmed`, as in an audit")))))]
pub(super) async fn read_routes(reader: Reader, Input(request): Input<RoutesRequest>) -> ApiResult<Response> {
    let routes = reader.read_routes(request).await?;
    let headers =
        [(STATE_ID_HEADER, routes.state_id), (VERSION_CONFIRMED_HEADER, routes.is_version_confirmed.to_string())];
    Ok((headers, create_csv_response(routes.csv.into())).into_response())
}

/// The name and right of the request's token
#[utoipa::path(get, path = "/v1/identity", responses((status = OK, body = Identity)))]
pub(super) async fn get_identity(Extension(identity): Extension<Identity>) -> Json<Identity> {
    Json(identity)
}

/// This node's metrics, in the Prometheus text format
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String)))]
pub(super) async fn get_metrics() -> ApiResult<String> {
    metaroute_transport::render_metrics().map_err(ApiError::internal)
}

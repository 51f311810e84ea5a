//! The endpoints of every node.

use super::body::{Input, QueryInput, create_csv_response};
use super::control_handlers::Budgets;
use crate::http::{STATE_ID_HEADER, VERSION_CONFIRMED_HEADER};
use crate::{ApiError, ApiResult, AuditReport, AuditRequest, Identity, NetworkReader, RoutesRequest, Status};
use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use metaroute_protocol::MAX_ROUTE_COUNT;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A read of at most this many prefixes needs no budget.
const EXEMPT_PREFIX_COUNT: usize = 4;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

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
pub(super) async fn read_routes(
    reader: Reader,
    budgets: Budgets,
    Input(request): Input<RoutesRequest>,
) -> ApiResult<Response> {
    let start = Instant::now();
    let _permit = budgets.reserve_routes(estimate_route_count(&reader, &request.prefixes).await).await?;
    let routes =
        reader.read_routes(RoutesRequest { timeout: request.timeout.subtract(start.elapsed()), ..request }).await?;
    let headers =
        [(STATE_ID_HEADER, routes.state_id), (VERSION_CONFIRMED_HEADER, routes.is_version_confirmed.to_string())];
    Ok((headers, create_csv_response(budgets.charge_bytes(routes.csv).await?.into())).into_response())
}

/// Returns an upper bound for the number of routes to `prefixes`, which has one on each line.
async fn estimate_route_count(reader: &Reader, prefixes: &str) -> usize {
    let prefix_count = prefixes.split_terminator(['\n', '\r']).take(MAX_ROUTE_COUNT).count();
    if prefix_count <= EXEMPT_PREFIX_COUNT {
        return 0;
    }
    match tokio::time::timeout(STATUS_TIMEOUT, reader.get_status()).await {
        Ok(Ok(status)) => prefix_count * status.router_count,
        _ => MAX_ROUTE_COUNT,
    }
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

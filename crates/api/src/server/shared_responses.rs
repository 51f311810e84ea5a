//! The responses that every open web page polls. Each is computed, encoded and compressed once for all pages.

use super::body::QueryInput;
use super::control_handlers::Plane;
use crate::http::STATE_ID_HEADER;
use crate::{
    ApiError, ApiResult, ApprovalRule, AuditRequest, Caller, ConvergenceSample, Deadline, Refusal, RegionGraph, Status,
};
use axum::Extension;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use metaroute_analysis::LinkLoad;
use serde::Serialize;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;
use utoipa::ToSchema;

const MAX_OVERVIEW_AGE: Duration = Duration::from_millis(500);

/// The state of the cluster as the web page shows it.
#[derive(PartialEq, Serialize, ToSchema)]
struct Overview {
    status: Status,
    convergence: Vec<ConvergenceSample>,
    refusals: Vec<Refusal>,
    approval_rule: ApprovalRule,
    /// Null before the first version.
    regions: Option<RegionGraph>,
}

#[derive(Clone)]
struct EncodedBody {
    json: Bytes,
    gzip: Bytes,
    etag: String,
}

impl EncodedBody {
    /// It blocks.
    fn new(value: &impl Serialize) -> ApiResult<Self> {
        let json = serde_json::to_string(value).map_err(ApiError::internal)?;
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        let gzip = encoder.write_all(json.as_bytes()).and_then(|()| encoder.finish()).map_err(ApiError::internal)?;
        let etag = format!("W/\"{:016x}\"", metaroute_network::hash_text(&json));
        Ok(Self { json: json.into(), gzip: gzip.into(), etag })
    }

    fn into_response(self, request: &HeaderMap) -> Response {
        let get_header = |name| request.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let headers = [(header::ETAG, &*self.etag), (header::CONTENT_TYPE, "application/json")];
        if get_header(header::IF_NONE_MATCH) == self.etag {
            (StatusCode::NOT_MODIFIED, headers).into_response()
        } else if get_header(header::ACCEPT_ENCODING).split(',').any(|name| name.trim() == "gzip") {
            (headers, [(header::CONTENT_ENCODING, "gzip")], self.gzip).into_response()
        } else {
            (headers, self.json).into_response()
        }
    }
}

/// A response, with the time at which its computation started.
struct Entry<T> {
    start_time: Instant,
    value: T,
    body: EncodedBody,
}

/// A request that finds an outdated entry holds its lock while it computes the next one.
#[derive(Default)]
pub(super) struct SharedResponses {
    overview: Mutex<Option<Entry<Arc<Overview>>>>,
    /// The value is the ID of the state.
    loads: Mutex<Option<Entry<String>>>,
}

/// The status, convergences, refusals, approval rule and regions, of at most 0.5 s before the request
#[utoipa::path(get, path = "/v1/overview", responses((status = OK, body = Overview),
    (status = NOT_MODIFIED, description = "It has the `ETag` of `If-None-Match`")))]
pub(super) async fn get_overview(
    plane: Plane,
    shared: Extension<Arc<SharedResponses>>,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let arrival_time = Instant::now();
    let mut entry = shared.overview.lock().await;
    if let Some(entry) = entry.as_ref().filter(|entry| entry.start_time + MAX_OVERVIEW_AGE >= arrival_time) {
        return Ok(entry.body.clone().into_response(&headers));
    }
    let (start_time, old) = (Instant::now(), entry.as_ref().map(|entry| (entry.value.clone(), entry.body.clone())));
    let (status, convergence, refusals, approval_rule) = tokio::try_join!(
        plane.get_status(),
        plane.list_convergence_samples(),
        plane.list_refusals(),
        plane.get_approval_rule()
    )?;
    let network = if status.committed_version > 0 { Some(plane.get_network().await?) } else { None };
    // Not `run_computation`, whose `Busy` would look like an outage.
    let encoding = tokio::task::spawn_blocking(move || {
        let regions = match old.as_ref().filter(|(old, _)| old.status == status) {
            Some((old, _)) => old.regions.clone(),
            None => network.map(|network| RegionGraph::from_network(&network, &status)),
        };
        let overview = Overview { status, convergence, refusals, approval_rule, regions };
        match old.filter(|(old, _)| **old == overview) {
            Some(old) => Ok(old),
            None => EncodedBody::new(&overview).map(|body| (overview.into(), body)),
        }
    });
    let (value, body) = encoding.await.map_err(ApiError::internal)??;
    Ok(entry.insert(Entry { start_time, value, body }).body.clone().into_response(&headers))
}

/// Wait for convergence, then compute the load of each link direction that carries traffic
#[utoipa::path(get, path = "/v1/loads", params(AuditRequest), responses((status = OK, body = Vec<LinkLoad>,
    headers(("Metaroute-State-Id" = String, description = "The stable state that has these loads")))))]
pub(super) async fn list_link_loads(
    plane: Plane,
    (shared, caller): (Extension<Arc<SharedResponses>>, Extension<Caller>),
    headers: HeaderMap,
    query: QueryInput<AuditRequest>,
) -> ApiResult<Response> {
    let (arrival_time, timeout) = (Instant::now(), query?.0.timeout);
    let lock = async { Ok((plane.get_status().await?.state_id, shared.loads.lock().await)) };
    let (state_id, mut entry) = Deadline::start(Some(timeout.to_duration())).limit_job(lock).await?;
    let is_current =
        |entry: &Entry<String>| entry.start_time >= arrival_time || state_id.as_ref() == Some(&entry.value);
    let entry = match &mut *entry {
        Some(entry) if is_current(entry) => entry,
        entry => {
            let (start_time, timeout) = (Instant::now(), timeout.subtract(arrival_time.elapsed()));
            let (value, links) = plane.list_link_loads(caller.0, AuditRequest { timeout }).await?;
            let body =
                tokio::task::spawn_blocking(move || EncodedBody::new(&links)).await.map_err(ApiError::internal)??;
            entry.insert(Entry { start_time, value, body })
        }
    };
    Ok(([(STATE_ID_HEADER, entry.value.clone())], entry.body.clone().into_response(&headers)).into_response())
}

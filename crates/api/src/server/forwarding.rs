//! A follower forwards requests to the leader, so that a browser or script can use any controller.

use crate::{
    ApiError, ApiResult, ControlPlane,
    http::{STATE_ID_HEADER, VERSION_CONFIRMED_HEADER, build_http_client},
};
use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use metaroute_transport::{ClusterConfig, NodeId};
use std::{sync::Arc, time::Duration};

/// Limits a request to one hop, even if two controllers each take the other for the leader.
const FORWARDED_HEADER: &str = "x-metaroute-forwarded-by";
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Forwarder {
    id: NodeId,
    config: ClusterConfig,
    plane: Arc<dyn ControlPlane>,
    http: reqwest::Client,
}

impl Forwarder {
    pub(super) fn new(config: &ClusterConfig, id: NodeId, plane: Arc<dyn ControlPlane>) -> anyhow::Result<Self> {
        Ok(Self { id, config: config.clone(), plane, http: build_http_client(config)? })
    }

    /// Awaits `transfer`, but gives up when `leader` is replaced: a paused leader never answers.
    async fn await_leader<T>(
        &self,
        leader: NodeId,
        transfer: impl Future<Output = reqwest::Result<T>>,
    ) -> ApiResult<T> {
        let mut transfer = std::pin::pin!(transfer);
        while self.plane.get_leadership().leader == Some(leader) {
            if let Ok(result) = tokio::time::timeout(LEADER_POLL_INTERVAL, &mut transfer).await {
                return Ok(result?);
            }
        }
        Err(ApiError::unavailable(format!("{leader} lost the leadership during the request")))
    }

    async fn forward_request(self: Arc<Self>, leader: NodeId, request: Request) -> ApiResult<Response> {
        let (mut parts, body) = request.into_parts();
        // An absent body would otherwise be forwarded as one of unknown length.
        if !parts.headers.contains_key(header::TRANSFER_ENCODING) {
            parts.headers.entry(header::CONTENT_LENGTH).or_insert(0.into());
        }
        let base_url = self.config.get_node(leader).map_err(ApiError::internal)?.get_api_url();
        let path = parts.uri.path_and_query().map_or("/", |path| path.as_str());
        let request = self
            .http
            .request(parts.method, base_url + path)
            .headers(copy_headers(&parts.headers))
            .header(FORWARDED_HEADER, self.id.to_string())
            .body(reqwest::Body::wrap_stream(body.into_data_stream()));
        let response = self.await_leader(leader, request.send()).await?;
        let (status, headers) = (response.status(), copy_headers(response.headers()));
        let chunks = futures_util::stream::try_unfold((self, response), move |(forwarder, mut response)| async move {
            let chunk = forwarder.await_leader(leader, response.chunk()).await?;
            ApiResult::Ok(chunk.map(|chunk| (chunk, (forwarder, response))))
        });
        Ok((status, headers, Body::from_stream(chunks)).into_response())
    }
}

pub(super) async fn route_to_leader(
    State(forwarder): State<Arc<Forwarder>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let id = forwarder.id;
    forwarder.plane.check_log()?;
    match forwarder.plane.get_leadership().leader {
        Some(leader) if leader == id => Ok(next.run(request).await),
        Some(leader) if !request.headers().contains_key(FORWARDED_HEADER) => {
            forwarder.forward_request(leader, request).await
        }
        _ => Err(ApiError::unavailable(format!("{id} is not in contact with a leader"))),
    }
}

fn copy_headers(headers: &HeaderMap) -> HeaderMap {
    let names = [
        header::ACCEPT,
        header::ACCEPT_ENCODING,
        header::AUTHORIZATION,
        header::CONTENT_ENCODING,
        header::CONTENT_LENGTH,
        header::CONTENT_TYPE,
        header::ETAG,
        header::IF_NONE_MATCH,
        header::WWW_AUTHENTICATE,
        STATE_ID_HEADER,
        VERSION_CONFIRMED_HEADER,
    ];
    names.into_iter().filter_map(|name| headers.get(&name).map(|value| (name, value.clone()))).collect()
}

//! Sending one request until it has an answer.

use super::{
    discovery::{Discovery, Leader, RESTART_TIMEOUT, Server},
    request_timer::RequestTimer,
    response::check_status,
};
use crate::{
    ApiError, ApiResult, ErrorKind,
    http::{NDJSON_TYPE, build_http_client},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use metaroute_transport::{ClusterConfig, NodeConfig, NodeId, Role};
use reqwest::{
    Method, Response,
    header::{ACCEPT, CONTENT_TYPE},
};
use std::time::Duration;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Each attempt adds to the load of a busy node.
const MAX_BUSY_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Session {
    discovery: Discovery,
    /// The only node to ask, instead of the leader.
    node: Option<Server>,
    /// The controller that served the last request.
    cached_leader: Mutex<Option<Leader>>,
}

impl Session {
    pub(super) fn new(config: &ClusterConfig, token: &str, node: Option<NodeId>) -> anyhow::Result<Self> {
        let token = token.trim().to_owned();
        anyhow::ensure!(token.bytes().all(|byte| byte.is_ascii_graphic()), "the token contains an invalid character");
        let create_server = |node: &NodeConfig| Server { id: node.id, url: node.get_api_url() };
        let discovery = Discovery {
            http: build_http_client(config)?,
            token,
            controllers: config.get_nodes(Role::Controller).map(create_server).collect(),
            probe_timeout: config.settings.failure_timeout(),
        };
        let node = node.map(|id| config.get_node(id).map(create_server)).transpose()?;
        Ok(Self { discovery, node, cached_leader: Mutex::default() })
    }

    /// Sends an idempotent request and passes the response to `read_body`. Both are repeated after a transient error,
    /// until the deadline of `timer`. `encode_request` returns the path and the body for the time that has elapsed.
    pub(super) async fn send_request<T>(
        &self,
        method: Method,
        timer: &RequestTimer,
        encode_request: impl Fn(Duration) -> ApiResult<(String, Bytes)>,
        read_body: impl AsyncFnMut(Response) -> ApiResult<T>,
    ) -> ApiResult<T> {
        tokio::select! {
            biased;
            error = timer.wait_for_expiry() => Err(error),
            result = self.retry_request(method, timer, encode_request, read_body) => result,
        }
    }

    async fn retry_request<T>(
        &self,
        method: Method,
        timer: &RequestTimer,
        encode_request: impl Fn(Duration) -> ApiResult<(String, Bytes)>,
        mut read_body: impl AsyncFnMut(Response) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let mut exchange = async |server: &Server| {
            let (path, body) = encode_request(timer.elapsed())?;
            let request = self
                .discovery
                .http
                .request(method.clone(), format!("{}{path}", server.url))
                .bearer_auth(&self.discovery.token)
                .header(ACCEPT, NDJSON_TYPE)
                .header(CONTENT_TYPE, "application/json")
                .body(body);
            read_body(check_status(request.send().await?).await?).await
        };
        let mut first_failure = None;
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let result = match &self.node {
                Some(node) => tokio::select! {
                    result = exchange(node) => result,
                    error = self.wait_for_silence(node, timer) => Err(error),
                },
                None => self.call_leader(self.take_leader(timer.get_deadline()).await?, timer, &mut exchange).await,
            };
            timer.record_failure();
            let is_transient = |error: &ApiError| matches!(error.kind, ErrorKind::Busy | ErrorKind::Unavailable);
            let busy_error = result.as_ref().err().filter(|error| error.kind == ErrorKind::Busy);
            if let Some(seconds) = busy_error.and_then(|error| error.retry_after_seconds) {
                retry_delay = Duration::from_secs(seconds.min(u32::MAX.into()));
            }
            let max_delay = if busy_error.is_some() { MAX_BUSY_RETRY_DELAY } else { MAX_RETRY_DELAY };
            let failing_time = first_failure.get_or_insert_with(Instant::now).elapsed();
            if !result.as_ref().is_err_and(is_transient)
                || (failing_time > RESTART_TIMEOUT && self.is_node_down().await)
                || Instant::now() + 2 * retry_delay >= timer.get_deadline()
            {
                return result;
            }
            sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            retry_delay = max_delay.min(2 * retry_delay);
        }
    }

    /// Finds the leader for the next request, which repeats the search after a failure.
    pub(super) async fn cache_leader(&self, deadline: Instant) {
        let leader = self.take_leader(deadline).await.ok();
        *self.cached_leader.lock().await = leader;
    }

    async fn take_leader(&self, deadline: Instant) -> ApiResult<Leader> {
        let cached_leader = self.cached_leader.lock().await.take();
        match cached_leader {
            Some(leader) => Ok(leader),
            None => self.discovery.find_leader(deadline).await,
        }
    }

    async fn call_leader<T>(
        &self,
        leader: Leader,
        timer: &RequestTimer,
        exchange: impl AsyncFnOnce(&Server) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let result = tokio::select! {
            biased;
            result = exchange(&leader.server) => result,
            error = self.discovery.wait_for_loss(&leader, timer) => Err(error),
        };
        if result.as_ref().err().is_none_or(|error| error.kind == ErrorKind::Busy) {
            *self.cached_leader.lock().await = Some(leader);
        }
        result
    }

    /// Completes when `timer` ends the wait for a `node` that answers no probes.
    async fn wait_for_silence(&self, node: &Server, timer: &RequestTimer) -> ApiError {
        let answers = stream::repeat(()).filter_map(async |()| {
            sleep(MAX_RETRY_DELAY).await;
            self.probe_node(node).await.ok()
        });
        timer.wait_for_silence(answers, self.discovery.probe_timeout).await;
        ApiError::timeout(format!("{} does not answer at {}", node.id, node.url))
    }

    async fn is_node_down(&self) -> bool {
        let Some(node) = &self.node else { return false };
        self.probe_node(node).await.is_err()
    }

    async fn probe_node(&self, node: &Server) -> reqwest::Result<Response> {
        let request =
            self.discovery.http.get(format!("{}/v1/identity", node.url)).timeout(self.discovery.probe_timeout);
        request.bearer_auth(&self.discovery.token).send().await
    }
}

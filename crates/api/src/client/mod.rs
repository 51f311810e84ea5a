//! A blocking client that finds the leader and retries by itself.

mod command_timer;
mod discovery;
mod request_timer;
mod requests;
mod response;
mod session;

use crate::uploads::{Upload, load_policy_texts, shorten_request};
use crate::{ApiError, ApiResult, ErrorKind, PendingRequest, http};
use bytes::Bytes;
pub use command_timer::CommandTimer;
use metaroute_analysis::{Explanation, SweepReport};
use metaroute_network::EventScript;
use metaroute_protocol::types::*;
use metaroute_transport::{ClusterConfig, NodeId};
use request_timer::{RequestTimer, TimedRequest};
use reqwest::Method;
use serde::{Serialize, de::DeserializeOwned};
use session::Session;
use std::{
    fs::File,
    io::{Seek, Write},
    pin::pin,
    time::Duration,
};

/// After this many stale patches, the files are sent whole.
const MAX_PATCH_COUNT: usize = 3;

/// A connection to a cluster. It must not be used on a thread of an async runtime.
pub struct Client {
    runtime: tokio::runtime::Runtime,
    session: Session,
    timer: CommandTimer,
    on_progress: Box<dyn Fn(&ProgressUpdate) + Send + Sync>,
}

impl Client {
    /// A client of the leader among the controllers of `config`, or of worker `node` alone.
    ///
    /// `timer` limits all requests together. Its timeout should equal the `timeout` field of the requests that have one.
    pub fn new(
        config: &ClusterConfig,
        token: &str,
        node: Option<NodeId>,
        timer: impl Into<CommandTimer>,
    ) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self {
            runtime,
            session: Session::new(config, token, node)?,
            timer: timer.into(),
            on_progress: Box::new(|_| ()),
        })
    }

    /// Calls `on_progress` about ten times a second during a long operation.
    pub fn with_progress(self, on_progress: impl Fn(&ProgressUpdate) + Send + Sync + 'static) -> Self {
        Self { on_progress: Box::new(on_progress), ..self }
    }

    /// Returns the timer that limits the requests.
    pub fn get_timer(&self) -> &CommandTimer {
        &self.timer
    }

    /// Calls `prepare` on another thread, and meanwhile connects to the leader, which saves the next request two round trips.
    pub fn connect_during<T: Send>(&self, prepare: impl FnOnce() -> T + Send) -> T {
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        std::thread::scope(|scope| {
            let thread = scope.spawn(move || (prepare(), drop(sender)).0);
            let connect = pin!(self.session.cache_leader(self.start_timer().get_deadline()));
            drop(self.runtime.block_on(futures_util::future::select(connect, receiver)));
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Returns the state of the cluster.
    pub fn get_status(&self) -> ApiResult<Status> {
        self.get_json("/v1/status")
    }

    /// Waits for convergence, then audits the running network.
    pub fn audit_network(&self, timeout: Timeout) -> ApiResult<AuditReport> {
        let encode_request = |elapsed| {
            let request = AuditRequest { timeout: timeout.subtract(elapsed) };
            Ok((format_query("/v1/audit", &request)?, Bytes::new()))
        };
        self.exchange_json(Method::GET, &self.start_timer(), encode_request)
    }

    /// Returns a routes CSV of the running network.
    pub fn read_routes(&self, request: &RoutesRequest) -> ApiResult<RoutesResponse> {
        let read_body = async |response: reqwest::Response| {
            let header = response.headers().get(http::STATE_ID_HEADER).and_then(|value| value.to_str().ok());
            let state_id = header.ok_or_else(|| ApiError::internal("the response has no state ID"))?.to_owned();
            let is_version_confirmed =
                response.headers().get(http::VERSION_CONFIRMED_HEADER).is_some_and(|value| value == "true");
            Ok(RoutesResponse { csv: response.bytes().await?, state_id, is_version_confirmed })
        };
        let encode_request = |elapsed| encode_timed_request("/v1/routes", request.clone(), elapsed);
        self.runtime.block_on(self.session.send_request(Method::POST, &self.start_timer(), encode_request, read_body))
    }

    /// Does a dry run.
    pub fn verify_policy(&self, request: &VerifyRequest) -> ApiResult<Verdict> {
        let phase_count = 1 + request.events.phases.len() as u32;
        self.post_upload("/v1/verify", &RequestTimer::start(&self.timer, phase_count, true), phase_count, request)
    }

    /// Verifies and deploys a version.
    pub fn roll_out(&self, request: &RolloutRequest) -> ApiResult<Verdict> {
        self.post_upload("/v1/rollouts", &self.start_timer(), 1, request)
    }

    /// Returns the stored verdict of a dry run or rollout.
    pub fn get_verdict(&self, query: &VerdictQuery) -> ApiResult<Verdict> {
        self.query_json("/v1/verdict", query)
    }

    /// Checks a whole events file, changing nothing.
    pub fn validate_events(&self, script: &EventScript) -> ApiResult<()> {
        self.post_json("/v1/events/validate", script)
    }

    /// Applies one batch of events.
    pub fn inject_events(&self, request: &InjectRequest) -> ApiResult<InjectReport> {
        self.post_timed("/v1/events", &self.start_timer(), request)
    }

    /// Adds, evicts or marks a worker.
    pub fn change_worker(&self, request: &WorkerRequest) -> ApiResult<()> {
        self.post_timed(&append_request_id("/v1/workers"), &self.start_timer(), request)
    }

    /// Explains one route.
    pub fn explain_route(&self, request: &ExplainRequest) -> ApiResult<Explanation> {
        self.post_upload("/v1/explain", &self.start_timer(), 1, request)
    }

    /// Simulates every single failure.
    pub fn sweep_failures(&self, request: &SweepRequest) -> ApiResult<SweepReport> {
        self.post_upload("/v1/sweep", &RequestTimer::start(&self.timer, 1, request.timeout.is_some()), 1, request)
    }

    /// Writes the full diff to `output` as CSV. A transfer that breaks after its first byte is an error.
    pub fn write_diff(&self, request: &DiffRequest, mut output: impl Write) -> anyhow::Result<()> {
        let has_written = std::cell::Cell::new(false);
        let mut copy_body = async |response| {
            if has_written.get() {
                return Err(ApiError::internal("the transfer of the diff was interrupted; the output is incomplete"));
            }
            let write_chunk = |chunk: &[u8]| {
                has_written.set(true);
                self.timer.exclude_time(|| output.write_all(chunk))
            };
            response::copy_body(response, write_chunk).await
        };
        let timer = RequestTimer::start(&self.timer, 1, request.timeout.is_some());
        self.send_upload(&timer, request, |request| {
            let encode_request = |elapsed| encode_timed_request("/v1/diff", request.clone(), elapsed);
            self.runtime.block_on(self.session.send_request(Method::POST, &timer, encode_request, &mut copy_body))
        })??;
        Ok(output.flush()?)
    }

    /// Returns the policy and the inventory of a version.
    pub fn pull_version(&self, request: &PullRequest) -> ApiResult<VersionFiles> {
        self.post_json("/v1/pull", request)
    }

    /// Lists committed versions, newest first.
    pub fn get_history(&self, query: HistoryQuery) -> ApiResult<History> {
        self.query_json("/v1/history", &query)
    }

    /// Lists all events in force.
    pub fn list_events(&self, query: &EventsQuery) -> ApiResult<EventList> {
        self.query_json("/v1/events", query)
    }

    /// Returns the stored assertions.
    pub fn get_assertions(&self) -> ApiResult<AssertionsFile> {
        self.get_json("/v1/assertions")
    }

    /// Replaces the stored assertions.
    pub fn set_assertions(&self, assertions: &AssertionsFile) -> ApiResult<PendingRequest> {
        self.send_write(Method::PUT, "/v1/assertions", encode_body(assertions)?)
    }

    /// Removes the stored assertions.
    pub fn clear_assertions(&self) -> ApiResult<PendingRequest> {
        self.send_write(Method::DELETE, "/v1/assertions", Bytes::new())
    }

    /// Replaces the contents of `file` with a backup. A transfer that breaks starts again.
    pub fn write_backup(&self, mut file: &File) -> anyhow::Result<()> {
        let read_body = async |response| match file.set_len(0).and_then(|()| file.rewind()) {
            Ok(()) => {
                response::copy_body(response, |chunk| file.write_all(chunk).map(|()| self.timer.record_progress()))
                    .await
            }
            error => Ok(error),
        };
        let (timer, encode_request) = (self.start_timer(), |_| Ok(("/v1/backup".to_owned(), Bytes::new())));
        Ok(self.runtime.block_on(self.session.send_request(Method::GET, &timer, encode_request, read_body))??)
    }

    /// Lists the named tokens.
    pub fn list_tokens(&self) -> ApiResult<TokenList> {
        self.get_json("/v1/tokens")
    }

    /// Creates a token and returns its secret, which cannot be read again.
    pub fn create_token(&self, name: &str, right: Right) -> ApiResult<(String, PendingRequest)> {
        let token = metaroute_transport::generate_token();
        let request = TokenRequest { name: name.to_owned(), right, sha256: metaroute_transport::hash_token(&token) };
        self.send_write(Method::POST, "/v1/tokens", encode_body(&request)?).map(|pending| (token, pending))
    }

    /// Revokes the token `name`, if it exists.
    pub fn revoke_token(&self, name: &str) -> ApiResult<()> {
        crate::validation::validate_token_name(name)?;
        self.send_write(Method::DELETE, &format!("/v1/tokens/{name}"), Bytes::new())
    }

    /// Makes the token `name` of a restored backup valid again.
    pub fn confirm_token(&self, name: &str) -> ApiResult<()> {
        crate::validation::validate_token_name(name)?;
        self.send_write(Method::POST, &format!("/v1/tokens/{name}/confirm"), Bytes::new())
    }

    /// Each of `phase_count` phases has the timeout.
    fn post_upload<T: DeserializeOwned>(
        &self,
        path: &str,
        timer: &RequestTimer,
        phase_count: u32,
        request: &(impl TimedRequest + Upload),
    ) -> ApiResult<T> {
        self.send_upload(timer, request, |request| {
            self.exchange_json(Method::POST, timer, |elapsed| {
                encode_timed_request(path, request.clone(), elapsed / phase_count)
            })
        })
    }

    /// Calls `send` with the short form of `request`, and again if its base has been replaced.
    fn send_upload<R: Upload + Clone, T>(
        &self,
        timer: &RequestTimer,
        request: &R,
        mut send: impl FnMut(&R) -> ApiResult<T>,
    ) -> ApiResult<T> {
        let fetch_chunks = |path: &str| self.exchange_json(Method::GET, timer, |_| Ok((path.to_owned(), Bytes::new())));
        for _ in 0..MAX_PATCH_COUNT {
            match send(&shorten_request(request.clone(), fetch_chunks)?) {
                Err(ApiError { kind: ErrorKind::StalePatch, .. }) => {}
                result => return result,
            }
        }
        send(&load_policy_texts(request.clone())?)
    }

    /// Sends a write whose body has no request ID. Every retry has the same new one.
    fn send_write<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> ApiResult<T> {
        self.request_json(method, &append_request_id(path), body)
    }

    fn get_json<T: DeserializeOwned>(&self, path: &str) -> ApiResult<T> {
        self.request_json(Method::GET, path, Bytes::new())
    }

    fn query_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> ApiResult<T> {
        self.get_json(&format_query(path, query)?)
    }

    fn post_json<T: DeserializeOwned>(&self, path: &str, request: &impl Serialize) -> ApiResult<T> {
        self.request_json(Method::POST, path, encode_body(request)?)
    }

    fn post_timed<T: DeserializeOwned>(
        &self,
        path: &str,
        timer: &RequestTimer,
        request: &impl TimedRequest,
    ) -> ApiResult<T> {
        self.exchange_json(Method::POST, timer, |elapsed| encode_timed_request(path, request.clone(), elapsed))
    }

    fn request_json<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> ApiResult<T> {
        self.exchange_json(method, &self.start_timer(), |_| Ok((path.to_owned(), body.clone())))
    }

    fn exchange_json<T: DeserializeOwned>(
        &self,
        method: Method,
        timer: &RequestTimer,
        encode_request: impl Fn(Duration) -> ApiResult<(String, Bytes)>,
    ) -> ApiResult<T> {
        let read_body = async |response| response::read_result(response, &self.on_progress).await;
        self.runtime.block_on(self.session.send_request(method, timer, encode_request, read_body))
    }

    fn start_timer(&self) -> RequestTimer {
        RequestTimer::start(&self.timer, 1, true)
    }
}

fn append_request_id(path: &str) -> String {
    format!("{path}?request_id={}", generate_request_id())
}

fn format_query(path: &str, query: &impl Serialize) -> ApiResult<String> {
    Ok(format!("{path}?{}", serde_urlencoded::to_string(query).map_err(ApiError::internal)?))
}

/// Returns the path and the body of `request`, with what remains of its timeout.
fn encode_timed_request(path: &str, mut request: impl TimedRequest, elapsed: Duration) -> ApiResult<(String, Bytes)> {
    if let Some(timeout) = request.get_timeout_mut() {
        *timeout = timeout.subtract(elapsed);
    }
    Ok((path.to_owned(), encode_body(&request)?))
}

fn encode_body(request: &impl Serialize) -> ApiResult<Bytes> {
    let body = serde_json::to_vec(request).map_err(ApiError::internal)?;
    if body.len() > http::MAX_DEPLOY_BODY_BYTES { Err(http::create_too_large_error()) } else { Ok(body.into()) }
}

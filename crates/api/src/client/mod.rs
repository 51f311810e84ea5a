//! A blocking client that finds the leader and retries by itself.

mod discovery;
mod response;
mod session;

use crate::policy_patch::{compute_patch, needs_patch};
use crate::{ApiError, ApiResult, Deadline, ErrorKind, http};
use bytes::Bytes;
use metaroute_analysis::{Explanation, SweepReport};
use metaroute_network::EventScript;
use metaroute_policy::Sources;
use metaroute_protocol::types::*;
use metaroute_transport::{ClusterConfig, NodeId};
use reqwest::Method;
use serde::{Serialize, de::DeserializeOwned};
use session::Session;
use std::{
    fs::File,
    io::{Seek, Write},
    time::Duration,
};

/// A connection to a cluster. It must not be used on a thread of an async runtime.
pub struct Client {
    runtime: tokio::runtime::Runtime,
    session: Session,
    on_progress: Box<dyn Fn(&ProgressUpdate) + Send + Sync>,
}

impl Client {
    /// A client of the leader among the controllers of `config`, or of worker `node` alone.
    ///
    /// A request fails once no node has been able to serve it for `timeout`.
    pub fn new(config: &ClusterConfig, token: &str, node: Option<NodeId>, timeout: Duration) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self { runtime, session: Session::new(config, token, node, timeout)?, on_progress: Box::new(|_| ()) })
    }

    /// Calls `on_progress` about ten times a second during a long operation.
    pub fn with_progress(self, on_progress: impl Fn(&ProgressUpdate) + Send + Sync + 'static) -> Self {
        Self { on_progress: Box::new(on_progress), ..self }
    }

    /// Returns the state of the cluster.
    pub fn get_status(&self) -> ApiResult<Status> {
        self.get_json("/v1/status")
    }

    /// Waits for convergence, then audits the running network.
    pub fn audit_network(&self, timeout: Timeout) -> ApiResult<AuditReport> {
        self.query_json("/v1/audit", &AuditRequest { timeout })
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
        self.runtime.block_on(self.session.send_request(Method::POST, "/v1/routes", encode_body(request)?, read_body))
    }

    /// Does a dry run.
    pub fn verify_policy(&self, request: &VerifyRequest) -> ApiResult<Verdict> {
        self.post_policy("/v1/verify", &request.policy, |policy, policy_patch| VerifyRequest {
            policy,
            policy_patch,
            ..request.clone()
        })
    }

    /// Verifies and deploys a version.
    pub fn roll_out(&self, request: &RolloutRequest) -> ApiResult<Verdict> {
        self.post_policy("/v1/rollouts", &request.policy, |policy, policy_patch| RolloutRequest {
            policy,
            policy_patch,
            ..request.clone()
        })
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
        self.post_json("/v1/events", request)
    }

    /// Adds, evicts or marks a worker.
    pub fn change_worker(&self, request: &WorkerRequest) -> ApiResult<()> {
        self.send_write(Method::POST, "/v1/workers", encode_body(request)?)
    }

    /// Explains one route.
    pub fn explain_route(&self, request: &ExplainRequest) -> ApiResult<Explanation> {
        self.post_json("/v1/explain", request)
    }

    /// Simulates every single failure.
    pub fn sweep_failures(&self, request: &SweepRequest) -> ApiResult<SweepReport> {
        let deadline = Deadline::start(request.timeout.map(Timeout::to_duration));
        self.runtime.block_on(deadline.limit_job(self.exchange_json(Method::POST, "/v1/sweep", encode_body(request)?)))
    }

    /// Writes the full diff to `output` as CSV. A transfer that breaks after its first byte is an error.
    pub fn write_diff(&self, request: &DiffRequest, mut output: impl Write) -> anyhow::Result<()> {
        let has_written = std::cell::Cell::new(false);
        let copy_body = async |response| {
            if has_written.get() {
                return Err(ApiError::internal("the transfer of the diff was interrupted; the output is incomplete"));
            }
            let write_chunk = |chunk: &[u8]| {
                has_written.set(true);
                output.write_all(chunk)
            };
            response::copy_body(response, write_chunk).await
        };
        let transfer = self.session.send_request(Method::POST, "/v1/diff", encode_body(request)?, copy_body);
        let (mut transfer, timeout) = (Box::pin(transfer), request.timeout.map(Timeout::to_duration));
        match self.runtime.block_on(Deadline::start(timeout).limit_job(async { Ok(transfer.as_mut().await) })) {
            // Once the transfer has begun, only the leader can tell slow workers from a slow `output`.
            Err(_) if has_written.get() => self.runtime.block_on(transfer.as_mut()),
            result => result?,
        }??;
        drop(transfer);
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

    /// Returns the stored assertions.
    pub fn get_assertions(&self) -> ApiResult<AssertionsFile> {
        self.get_json("/v1/assertions")
    }

    /// Replaces the stored assertions.
    pub fn set_assertions(&self, assertions: &AssertionsFile) -> ApiResult<()> {
        self.send_write(Method::PUT, "/v1/assertions", encode_body(assertions)?)
    }

    /// Removes the stored assertions.
    pub fn clear_assertions(&self) -> ApiResult<()> {
        self.send_write(Method::DELETE, "/v1/assertions", Bytes::new())
    }

    /// Replaces the contents of `file` with a backup. A transfer that breaks starts again.
    pub fn write_backup(&self, mut file: &File) -> anyhow::Result<()> {
        let read_body = async |response| match file.set_len(0).and_then(|()| file.rewind()) {
            Ok(()) => response::copy_body(response, |chunk| file.write_all(chunk)).await,
            error => Ok(error),
        };
        Ok(self.runtime.block_on(self.session.send_request(Method::GET, "/v1/backup", Bytes::new(), read_body))??)
    }

    /// Lists the named tokens.
    pub fn list_tokens(&self) -> ApiResult<TokenList> {
        self.get_json("/v1/tokens")
    }

    /// Creates a token and returns its secret, which cannot be read again.
    pub fn create_token(&self, name: &str, right: Right) -> ApiResult<String> {
        let token = metaroute_transport::generate_token();
        let request = TokenRequest { name: name.to_owned(), right, sha256: metaroute_transport::hash_token(&token) };
        self.send_write(Method::POST, "/v1/tokens", encode_body(&request)?).map(|()| token)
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

    /// Sends a large `policy` as a patch, unless its base is replaced meanwhile.
    fn post_policy<R: Serialize>(
        &self,
        path: &str,
        policy: &Option<Sources>,
        create_request: impl Fn(Option<Sources>, Option<PolicyPatch>) -> R,
    ) -> ApiResult<Verdict> {
        if let Some(policy) = policy.as_ref().filter(|policy| needs_patch(policy)) {
            let patch = compute_patch(self.get_json("/v1/policy-chunks")?, policy);
            match self.post_json(path, &create_request(None, Some(patch))) {
                Err(ApiError { kind: ErrorKind::StalePatch, .. }) => {}
                result => return result,
            }
        }
        self.post_json(path, &create_request(policy.clone(), None))
    }

    /// Sends a write whose body has no request ID. Every retry has the same new one.
    fn send_write<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> ApiResult<T> {
        self.request_json(method, &format!("{path}?request_id={}", generate_request_id()), body)
    }

    fn get_json<T: DeserializeOwned>(&self, path: &str) -> ApiResult<T> {
        self.request_json(Method::GET, path, Bytes::new())
    }

    fn query_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> ApiResult<T> {
        self.get_json(&format!("{path}?{}", serde_urlencoded::to_string(query).map_err(ApiError::internal)?))
    }

    fn post_json<T: DeserializeOwned>(&self, path: &str, request: &impl Serialize) -> ApiResult<T> {
        self.request_json(Method::POST, path, encode_body(request)?)
    }

    fn request_json<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> ApiResult<T> {
        self.runtime.block_on(self.exchange_json(method, path, body))
    }

    async fn exchange_json<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> ApiResult<T> {
        let read_body = async |response| response::read_result(response, &self.on_progress).await;
        self.session.send_request(method, path, body, read_body).await
    }
}

fn encode_body(request: &impl Serialize) -> ApiResult<Bytes> {
    let body = serde_json::to_vec(request).map_err(ApiError::internal)?;
    if body.len() > http::MAX_DEPLOY_BODY_BYTES { Err(http::create_too_large_error()) } else { Ok(body.into()) }
}

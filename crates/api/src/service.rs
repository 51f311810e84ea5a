//! What a node implements to be served over HTTP.
//!
//! The server authenticates, checks rights and limits, and forwards to the leader. It drops an operation's future
//! when the client disconnects, so work that must finish belongs in a task of its own. Clients repeat a request after
//! any connection error, `Unavailable` or `Busy`, so every operation must be idempotent.

use crate::{ApiError, ApiResult, ErrorKind};
use async_trait::async_trait;
use bytes::Bytes;
use futures_util::stream::BoxStream;
use metaroute_analysis::{Explanation, LinkLoad, SweepReport};
use metaroute_network::{EventScript, Network};
use metaroute_policy::Sources;
use metaroute_protocol::types::*;
use tokio::sync::watch;

/// Chunks of a CSV file. An error aborts the response.
pub type CsvStream = BoxStream<'static, ApiResult<Bytes>>;

/// Who sent a request, and where its progress goes.
#[derive(Clone, Debug, Default)]
pub struct Caller {
    /// The token's name: the author of a version, and the key for fair scheduling.
    pub name: String,
    pub is_admin: bool,
    /// The `request_id` of the query string, which makes a write apply once.
    pub request_id: Option<String>,
    /// The hash of a named token, which can be revoked.
    pub(crate) token_sha256: Option<String>,
    pub(crate) progress: watch::Sender<ProgressUpdate>,
}

impl Caller {
    /// Fails if `reader` knows that the token has been revoked since the request started.
    pub fn check_token(&self, reader: &dyn NetworkReader) -> ApiResult<()> {
        if self.token_sha256.as_ref().is_some_and(|sha256| reader.find_token(sha256).is_none()) {
            return Err(ApiError::new(
                ErrorKind::Unauthenticated,
                format!("token `{}` was revoked during the request", self.name),
            ));
        }
        Ok(())
    }

    /// Shows the client the current stage. It never blocks. `total_count` is 0 if unknown.
    pub fn report_progress(&self, stage: &str, completed_count: u64, total_count: u64) {
        let update = ProgressUpdate { stage: stage.to_owned(), completed_count, total_count };
        self.progress.send_if_modified(|current| std::mem::replace(current, update) != *current);
    }
}

/// Reads of the running network. A worker answers them for its connected component.
#[async_trait]
pub trait NetworkReader: Send + Sync + 'static {
    /// Looks up a named token by its hash, in this node's own state. The server recognizes the admin token itself.
    fn find_token(&self, sha256: &str) -> Option<Identity>;

    /// Returns once `find_token` reflects every token that was created or revoked before this call. A worker must answer
    /// without a quorum, so it uses the newest list that has reached it.
    async fn refresh_tokens(&self) -> ApiResult<()> {
        Ok(())
    }

    /// Returns the state of the cluster without waiting for convergence.
    async fn get_status(&self) -> ApiResult<Status>;

    /// Waits for convergence, then audits.
    async fn audit_network(&self, request: AuditRequest) -> ApiResult<AuditReport>;

    /// Waits for convergence, then returns a routes CSV.
    async fn read_routes(&self, request: RoutesRequest) -> ApiResult<RoutesResponse>;
}

/// The change request that an administrative write has become, if that waits for approval instead of taking effect.
pub type PendingRequest = Option<RequestStatus>;

/// The operations of a controller on change requests and the history. An unknown ID is `BadInput`.
#[async_trait]
pub trait ReviewPlane {
    async fn list_requests(&self, query: RequestQuery) -> ApiResult<RequestList>;

    async fn get_request(&self, id: String) -> ApiResult<RequestStatus>;

    /// Returns the edited policy files of a change request.
    async fn get_request_files(&self, id: String) -> ApiResult<PolicyEdit>;

    async fn get_approval_rule(&self) -> ApiResult<ApprovalRule>;

    /// Returns the policy of a committed version. An unknown version is `BadInput`.
    async fn get_version_policy(&self, version: u64) -> ApiResult<Sources>;

    /// Returns the policy of `new_version` as an edit of `old_version`.
    async fn get_policy_edit(&self, old_version: u64, new_version: u64) -> ApiResult<PolicyEdit>;

    /// Lists committed versions without their files.
    async fn list_versions(&self, query: HistoryQuery) -> ApiResult<History>;

    /// Approves or closes a change request, and returns its new status.
    async fn review_request(&self, caller: Caller, id: String, action: ReviewAction) -> ApiResult<RequestStatus>;

    async fn set_approval_rule(&self, caller: Caller, rule: ApprovalRule) -> ApiResult<PendingRequest>;

    /// Removes the assertions that are attached to `version`.
    async fn detach_assertions(&self, caller: Caller, version: u64) -> ApiResult<PendingRequest>;

    /// Lists the writes that created no version, newest first.
    async fn list_actions(&self, query: ActionQuery) -> ApiResult<Vec<ActionRecord>>;
}

/// The operations of a controller. A follower is asked only for tokens, `get_leadership` and `check_log`.
#[async_trait]
pub trait ControlPlane: NetworkReader + ReviewPlane {
    /// Returns this controller's own knowledge, with no I/O.
    fn get_leadership(&self) -> Leadership;

    /// Returns the `Sources` of `version`, or else of the newest version that this controller has applied. It blocks on the disk.
    fn read_policy_blob(&self, version: Option<u64>) -> Option<metaroute_protocol::Blob>;

    /// Fails while this controller lacks an entry that another node has seen, and has no leader to get it from.
    fn check_log(&self) -> ApiResult<()> {
        Ok(())
    }

    /// Checks a policy, does a dry run and stores the verdict. A syntax or type error is `BadInput`.
    async fn verify_policy(&self, caller: Caller, request: VerifyRequest) -> ApiResult<Verdict>;

    /// Verifies and deploys a version. Returns once it is deployed or refused, or `committed` at the timeout.
    async fn roll_out(&self, caller: Caller, request: RolloutRequest) -> ApiResult<Verdict>;

    /// Returns the stored verdict of a dry run or rollout. An unknown ID is `BadInput`.
    async fn get_verdict(&self, query: VerdictQuery) -> ApiResult<Verdict>;

    /// Checks a whole events file against the intended network and the policies in force. It changes nothing.
    async fn validate_events(&self, script: EventScript) -> ApiResult<()>;

    /// Validates and commits one batch of events. The client splits an events file at `wait` and `rollout` lines.
    async fn inject_events(&self, caller: Caller, request: InjectRequest) -> ApiResult<InjectReport>;

    /// Adds, evicts or marks a worker. Returns once the change is committed.
    async fn change_worker(&self, caller: Caller, request: WorkerRequest) -> ApiResult<()>;

    /// Explains one route of the running network, or of a given policy on the intended network.
    async fn explain_route(&self, caller: Caller, request: ExplainRequest) -> ApiResult<Explanation>;

    /// Simulates every single failure. Dropping the future cancels the sweep.
    async fn sweep_failures(&self, caller: Caller, request: SweepRequest) -> ApiResult<SweepReport>;

    /// Streams the full diff, header first. Dropping the stream cancels it.
    async fn stream_diff(&self, caller: Caller, request: DiffRequest) -> ApiResult<CsvStream>;

    /// Returns the policy and the inventory of a version.
    async fn pull_version(&self, request: PullRequest) -> ApiResult<VersionFiles>;

    /// Lists committed versions.
    async fn get_history(&self, query: HistoryQuery) -> ApiResult<History>;

    /// Lists all events in force.
    async fn list_events(&self, query: EventsQuery) -> ApiResult<EventList>;

    /// Returns the stored assertions.
    async fn get_assertions(&self) -> ApiResult<AssertionsFile>;

    /// Validates and replaces the stored assertions, except those that are attached to versions.
    async fn set_assertions(&self, caller: Caller, assertions: AssertionsFile) -> ApiResult<PendingRequest>;

    /// Returns a temporary file with a backup that has every confirmed write.
    async fn create_backup(&self) -> ApiResult<std::fs::File>;

    /// Lists the named tokens.
    async fn list_tokens(&self) -> ApiResult<TokenList>;

    /// Stores a token. A name that exists with another hash is `BadInput`.
    async fn create_token(&self, caller: Caller, request: TokenRequest) -> ApiResult<PendingRequest>;

    /// Removes a token. An unknown name is `BadInput`.
    async fn revoke_token(&self, caller: Caller, name: String) -> ApiResult<()>;

    /// Makes a token of a restored backup valid again. An unknown name is `BadInput`.
    async fn confirm_token(&self, caller: Caller, name: String) -> ApiResult<()>;

    /// Returns the intended network, from which the server derives the region graph.
    async fn get_network(&self) -> ApiResult<Network>;

    /// Waits for convergence, then returns the ID of that state and its link directions that carry traffic; none if the
    /// network has no demands.
    async fn list_link_loads(&self, caller: Caller, request: AuditRequest) -> ApiResult<(String, Vec<LinkLoad>)>;

    /// Lists the last few hundred convergences that any leader observed, oldest first.
    async fn list_convergence_samples(&self) -> ApiResult<Vec<ConvergenceSample>>;

    /// Lists the last rollouts that were refused or rejected, newest first.
    async fn list_refusals(&self) -> ApiResult<Vec<Refusal>>;

    /// Returns every controller as this one sees it, with no I/O. A follower is asked too.
    fn list_controllers(&self) -> Vec<NodeStatus>;
}

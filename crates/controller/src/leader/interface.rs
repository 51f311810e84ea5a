//! The inputs and outputs of [`Leader`](super::Leader).

use std::sync::Arc;
use std::time::Duration;

use metaroute_analysis::JobOutput;
use metaroute_api::ApiResult;
use metaroute_protocol::{
    ApprovalRule, Bytes, ControllerMessage, ConvergenceSample, InjectReport, InjectRequest, LogPosition, NetworkCache,
    ProgressUpdate, Query, ReadError, ReviewAction, Status, Timestamp, TokenRequest, Verdict, WorkerId, WorkerMessage,
    WorkerRequest,
};
use metaroute_transport::ClusterConfig;
use serde::{Deserialize, Serialize};

use super::{
    CompileTask, CompiledSources, FoldTask, FoldedEvents, Intent, JobPlan, MergeTask, MergedOutput, ResolveTask,
    Resolved, RunningState, Submission,
};
use crate::history::ChangeIndex;
use crate::state::{Command, Rollout, State};

/// Identifies a request among those of one leader. The driver chooses it.
pub type RequestId = u64;

/// What a leader looks up synchronously.
pub trait Environment: Send + Sync {
    /// Reads an archived record. It must see the records of every state that the leader was given.
    fn read_record(&self, key: &str) -> std::io::Result<Option<Bytes>>;

    /// Returns whether the entry at `position` would survive an old disk, and otherwise starts to ensure that. The
    /// default is for a log that never loses an entry.
    fn request_attesters(&self, _position: LogPosition) -> bool {
        true
    }

    /// Returns the index of the archived versions. With the default, each search reads all of them.
    fn get_change_index(&self) -> Arc<ChangeIndex> {
        Arc::default()
    }

    /// Returns the networks that the process has decoded. With the default, each leader decodes them again.
    fn get_network_cache(&self) -> Arc<NetworkCache> {
        Arc::default()
    }

    /// Returns how much of the timeout of `rollout` is known to have passed. A peer may report more at any time. With the
    /// default, each leader starts the timeout again.
    fn get_rollout_age(&self, _rollout: &Rollout) -> Duration {
        Duration::ZERO
    }

    /// Returns true if another controller has found the merge right. With the default, the leader checks each merge itself.
    fn delegate_merge_check(&self, _inputs: &crate::resolution::MergeInputs) -> bool {
        false
    }

    /// Returns the wall-clock time, which is only displayed.
    fn get_timestamp(&self) -> Timestamp;
}

/// The constants of one leader.
#[derive(Clone)]
pub struct LeaderOptions {
    pub config: Arc<ClusterConfig>,
    pub term: u64,
    /// Directives, jobs and reads are numbered from here. It must exceed every number of an earlier leader in this
    /// term, and should differ from those of other terms.
    pub first_number: u64,
    pub environment: Arc<dyn Environment>,
}

/// Something that happened to a leader.
#[derive(Clone, Debug)]
pub enum Input {
    /// The replicated state after the entry at this position.
    Applied(LogPosition, Arc<State>),
    /// The last [`Output::Append`] failed, or its outcome is unknown.
    AppendFailed,
    /// The answer to [`Output::ConfirmLeadership`], after an `Applied` with the newest state.
    LeadershipConfirmed,
    /// The answer to [`Output::Resolve`].
    Resolved(Resolved),
    /// The answer to [`Output::Merge`].
    Merged(MergedOutput),
    /// The answer to [`Output::Fold`].
    Folded(FoldedEvents),
    /// The answer to [`Output::Compile`].
    Compiled(CompiledSources),
    Worker(WorkerId, WorkerMessage),
    /// Optional: the worker's newest connection closed. This saves the silence timeout.
    WorkerDisconnected(WorkerId),
    /// A client waits for the confirmation of an entry, so these workers must learn its position at once.
    AttestersRequired(Vec<WorkerId>),
    Request(RequestId, Request),
    /// The client is gone. Its job is cancelled; its rollout continues.
    CancelRequest(RequestId),
}

/// Something that a leader's driver must do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Append to the log. At most one command is outstanding.
    Append(Command),
    /// Confirm with a quorum that this is still the leader, or drop the leader. At most one is outstanding.
    ConfirmLeadership,
    /// Call [`ResolveTask::resolve_edit`] on another thread.
    Resolve(Box<ResolveTask>),
    /// Call [`MergeTask::merge_results`] on another thread.
    Merge(Box<MergeTask>),
    /// Call [`FoldTask::fold_events`] on another thread.
    Fold(FoldTask),
    /// Call [`CompileTask::compile_policy`] on another thread.
    Compile(CompileTask),
    /// May be dropped if the worker is not connected or does not read.
    Worker(WorkerId, ControllerMessage),
    /// Try to prove that this process has ended. On success, pass `WorkerMessage::Stopped` as if the worker sent it.
    ProbeProcess {
        id: WorkerId,
        boot_id: u64,
    },
    Progress(RequestId, ProgressUpdate),
    Response(RequestId, Box<ApiResult<Response>>),
}

/// A client's request. Each starts after a confirmation of the leadership, so it sees every confirmed change.
#[derive(Clone, Debug)]
pub enum Request {
    /// Answered by `Status`, which lists no controllers.
    GetStatus,
    /// Answered by `Intent`.
    GetIntent,
    /// Answered by `Samples`.
    ListSamples,
    /// Answered by `Job`. It has no timeout: cancel it.
    RunJob {
        author: String,
        plan: Box<JobPlan>,
    },
    /// Answered by `Read`.
    Read {
        query: Query,
        timeout: Duration,
    },
    Write(Write),
}

/// A request that changes the replicated state.
#[derive(Clone, Debug)]
pub enum Write {
    /// Answered by `Verdict`.
    RollOut(Box<Submission>),
    /// Answered by `Injection`.
    Inject(InjectRequest),
    /// Answered by `Done`.
    Administer { request_id: String, author: String, action: AdminAction },
}

/// A change of the workers, tokens, assertions or approvals. A change request stores it in JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminAction {
    ChangeWorker(WorkerRequest),
    CreateToken(TokenRequest),
    RevokeToken(String),
    /// Makes a token of a restored backup valid again.
    ConfirmToken(String),
    /// The caller has validated the text with [`Intent::validate_assertions`].
    SetAssertions(String),
    /// Removes the assertions that are attached to this version.
    DetachAssertions(u64),
    SetApprovalRule(ApprovalRule),
    ReviewRequest {
        id: String,
        action: ReviewAction,
    },
}

/// The result of a [`Request`].
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "`Output` boxes the response")]
pub enum Response {
    Done,
    Status(Status),
    /// With the state that it was loaded from.
    Intent(Arc<Intent>, Arc<State>),
    Samples(Vec<ConvergenceSample>),
    Job(JobOutput),
    Read(Result<RunningState, ReadError>),
    Verdict(Verdict),
    Injection(InjectReport),
}

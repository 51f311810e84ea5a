//! Messages between controllers and workers.
//!
//! The protocol is level-triggered: the leader repeats the desired state in a [`Directive`], and each worker repeats
//! its actual state in a [`WorkerStatus`]. Any message may be lost, duplicated or reordered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use metaroute_analysis::{Retention, SliceSet};
use serde::{Deserialize, Serialize};

use crate::{
    Assignment, Blob, BlobId, CHUNK_LENGTH, Chunk, ChunkRequest, CompiledReference, Configuration, EncodedJob, Lane,
    Lease, LogPosition, Manifest, NetworkReference, PatchReference, ReadError, ReadRequest, Relay, Roster, TableStatus,
    ViewReport, WorkerId,
};

/// A worker sends its status to every controller at this interval, and to the leader whenever it changes.
pub const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// After this much silence, a controller considers a worker unreachable, and a worker has no quorum.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Identifies a job among those of one controller, across its restarts.
pub type JobId = u64;
/// Identifies a read among those of one controller, across its restarts.
pub type ReadId = u64;

/// Identifies the history that a restore started. It is random, so only equality has a meaning.
pub type HistoryId = u64;

/// One uninterrupted run of a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Random for each process start, because a counter would repeat after the restore of an old disk.
    pub boot_id: u64,
    /// The number of pauses that the process has detected.
    pub wake_count: u32,
}

/// What a worker sends to a controller.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerMessage {
    /// Registration, heartbeat and every acknowledgment.
    Status(Box<WorkerStatus>),
    /// Sent to the leader with each periodic status, and when a job becomes long.
    HeldJobs(HeldJobs),
    FetchChunk(ChunkRequest),
    /// A successful result is a postcard-encoded `JobOutput`.
    JobResult {
        id: JobId,
        result: Result<Bytes, JobError>,
    },
    ReadResult {
        id: ReadId,
        result: Result<Box<ViewReport>, ReadError>,
    },
    /// The process has dropped its routes and is exiting.
    Stopped {
        boot_id: u64,
    },
}

/// What a controller sends to a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControllerMessage {
    Directive(Box<Directive>),
    Chunk(Chunk),
    /// Ignored while a job with the same identifier is queued or running.
    RunJob(Box<JobRequest>),
    CancelJob(JobId),
    /// Answered once the worker's connected component has converged.
    Read {
        id: ReadId,
        request: ReadRequest,
    },
}

impl WorkerMessage {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::JobResult { result: Ok(output), .. } if output.len() as u64 > CHUNK_LENGTH => Lane::Bulk,
            // `HeldJobs` must not overtake the result of a job that it no longer lists.
            Self::HeldJobs(_) | Self::ReadResult { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

impl ControllerMessage {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Chunk(_) | Self::Read { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

/// The desired state of a worker.
///
/// A leader with a quorum sends one whenever the content changes, and at least every [`STATUS_INTERVAL`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directive {
    /// The leader's term. A worker ignores a directive whose `(term, sequence)` is lower than one it has seen.
    pub term: u64,
    pub sequence: u64,
    /// The incarnation that may leave `recovering` once it has stored `manifest`. The leader sets it only when its
    /// `boot_id` is registered in the log, and a quorum has confirmed the leadership after its first status arrived.
    pub admitted: Option<Incarnation>,
    /// For `admitted`, if it is a host without a successor. It counts from a status that preceded a confirmation of the
    /// leadership.
    pub lease: Option<Lease>,
    /// Omitted if the worker's last status shows that it has the newest one.
    pub roster: Option<Arc<Roster>>,
    /// The newest entry that the leader has applied.
    pub confirmed: LogPosition,
    /// The history of `confirmed`; `None` before the first restore.
    pub history_id: Option<HistoryId>,
    /// Whether `confirmed` needs a write of its own, because a client waits for attesters of its entry.
    pub must_store_confirmed: bool,
    /// `None` before the first commit. A manifest with the configuration of the proposal activates it.
    pub manifest: Option<Manifest>,
    /// The configuration to store and converge in a second table. Its removal without a commit is an abort.
    pub proposal: Option<Configuration>,
    /// The compiled policies of `manifest` and `proposal`. A new leader omits the former until it has compiled it.
    pub compiled: Vec<CompiledReference>,
    /// The newest version that every host that is not stopped has activated, for `status --node`.
    pub deployed_version: u64,
    /// The hosts that rollouts skip, each with the entry that says so.
    pub stopped_hosts: BTreeMap<WorkerId, LogPosition>,
    /// The named API tokens as of `confirmed`, for reads with `--node`: a `BTreeMap<String, Identity>` by hash.
    pub tokens: Option<BlobId>,
    /// Set after a failed recheck. For each new value, the worker discards its routes and converges from empty tables.
    pub rebuild_id: Option<u64>,
    /// Small blobs that are new in this directive. Optional: they save a round trip.
    pub blobs: Vec<Blob>,
    /// Each gives a blob of the proposal. Optional: they save its transfer.
    pub patches: Vec<PatchReference>,
    /// Where to fetch large blobs, best first.
    pub relays: Vec<Relay>,
    /// Every job up to this one was sent before the directive.
    pub last_job_id: JobId,
}

/// The jobs that a worker has queued or is running for the leader of `term`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldJobs {
    pub term: u64,
    /// The newest [`Directive::last_job_id`] seen.
    pub last_job_id: JobId,
    pub ids: Vec<JobId>,
    /// Those of `ids` that no longer delay the start of others.
    pub long_ids: Vec<JobId>,
}

impl HeldJobs {
    /// For a job that was sent to the worker and has no result: whether the request or the result was lost.
    pub fn is_lost(&self, id: JobId) -> bool {
        id <= self.last_job_id && !self.ids.contains(&id)
    }
}

/// The actual state of a worker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub incarnation: Incarnation,
    /// Increases with every status of one `boot_id`.
    pub sequence: u64,
    /// On the worker's clock, from which its lease counts.
    pub send_time: Duration,
    pub pid: u32,
    /// The shard of `active` and `prepared`. A successor has the next generation.
    pub assignment: Option<Assignment>,
    /// The position of the newest roster seen.
    pub roster_position: Option<LogPosition>,
    /// The share of one core that the process gets while it computes, at most 100. `None` until it has computed for some
    /// seconds. The worker's driver sets it.
    pub core_percent: Option<u8>,
    /// The workers with which it has a session.
    pub connected_peers: Vec<WorkerId>,
    /// A recovering worker hosts no routes. It still runs jobs.
    pub is_recovering: bool,
    /// Whether a leader with a quorum has admitted this incarnation.
    pub is_admitted: bool,
    /// Whether this incarnation is admitted, and has had a directive within [`SILENCE_TIMEOUT`].
    pub has_quorum: bool,
    /// Whether it holds a lease and has caught up, so that no rollout can have skipped it.
    pub is_version_confirmed: bool,
    /// The position of the stored manifest; `None` for an empty disk.
    pub stored: Option<LogPosition>,
    /// The highest version that this disk has ever held, committed or proposed. No restore reuses it.
    pub stored_version: u64,
    /// The version and the epoch of the stored manifest.
    pub committed_version: u64,
    pub stored_epoch: u64,
    /// The newest [`Directive::history_id`] seen.
    pub history_id: Option<HistoryId>,
    /// The newest [`Directive::confirmed`] seen: evidence for a controller that restarts. Stored with each manifest.
    pub confirmed: LogPosition,
    /// The last [`Directive::confirmed`], if a peer's list of API tokens has replaced it. The peer may follow another history.
    pub replaced_confirmed: Option<LogPosition>,
    /// The value of `confirmed` that is on disk.
    pub stored_confirmed: LogPosition,
    /// The newest [`Directive::term`] seen. Stored with each manifest.
    pub term: u64,
    /// The table that forwards. Its version acknowledges an activation.
    pub active: Option<TableStatus>,
    /// The table of the stored proposal. Its convergence acknowledges a prepare.
    pub prepared: Option<TableStatus>,
    /// The [`Configuration::compute_id`] of that proposal. Until its number is reserved, others may have the same one.
    pub proposal_id: Option<BlobId>,
    /// Why the worker cannot follow the directive, such as a full disk.
    pub error: Option<String>,
}

impl WorkerStatus {
    /// Whether it shows only that the worker still runs since `earlier`, or what it has attested.
    pub fn repeats(&self, earlier: &Self) -> bool {
        let Self { sequence, send_time, stored_confirmed, .. } = *self;
        *self == Self { sequence, send_time, stored_confirmed, ..earlier.clone() }
    }
}

/// The order in which queued jobs start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JobPriority {
    Read,
    Verdict,
    Sweep,
    /// Runs beside the others, on one thread.
    Background,
}

/// Some slices of a dry run, sweep or other analysis. It does not depend on the worker's manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRequest {
    pub id: JobId,
    pub priority: JobPriority,
    /// Whether the job gets only otherwise idle cores. No other job may wait for a part of its result.
    pub is_idle: bool,
    pub network: NetworkReference,
    /// The network to compare with, if it is not `network`.
    pub base_network: Option<NetworkReference>,
    pub job: EncodedJob,
    pub slices: SliceSet,
    pub retention: Retention,
}

impl JobRequest {
    /// Lists the blobs that the job needs. The worker fetches those that it lacks.
    pub fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        let networks = self.base_network.iter().chain([&self.network]);
        networks.flat_map(NetworkReference::list_blobs).chain(self.job.list_blobs())
    }
}

/// Why a job has no output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JobError {
    /// Another worker, or this one later, can run the job.
    #[error("the worker is busy")]
    Busy,
    /// The job's input is invalid, so it fails on any worker.
    #[error("{0}")]
    Input(String),
    /// An internal error.
    #[error("{0}")]
    Failed(String),
    /// A recheck found wrong routes.
    #[error("{0}")]
    Mismatch(String),
    /// The job has read the sources of a policy. The worker fetches them and runs it again.
    #[error("the job needs sources that it does not name")]
    MissingSources,
}

//! The inputs and outputs of [`Worker`](crate::Worker).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use metaroute_protocol::{
    Chunk, ChunkRequest, ControllerId, ControllerMessage, JobError, Lane, LocalReport, ReadError, ReadId, ReadRequest,
    WorkerId, WorkerMessage,
};
use serde::{Deserialize, Serialize};

use crate::{Envelope, RoutingInput, RoutingOutput, Snapshot, TaskId, WorkerTask};

/// The constants of one worker process.
#[derive(Clone, Debug)]
pub struct WorkerOptions {
    pub id: WorkerId,
    /// What peers dial.
    pub address: String,
    pub boot_id: u64,
    pub pid: u32,
    pub controllers: Vec<ControllerId>,
    pub heartbeat_interval: Duration,
    pub failure_timeout: Duration,
}

/// What a worker sends to another worker. Transfers of blobs need no session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Session(Envelope),
    /// The answer goes to `address`.
    FetchChunk {
        address: String,
        request: ChunkRequest,
    },
    Chunk(Chunk),
}

impl PeerMessage {
    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Session(envelope) => envelope.get_lane(),
            Self::FetchChunk { .. } => Lane::Control,
            Self::Chunk(_) => Lane::Bulk,
        }
    }
}

/// Something that happened to a worker.
#[derive(Debug)]
pub enum Input {
    /// The time of [`Worker::poll_timeout`](crate::Worker::poll_timeout) has come.
    Timeout,
    Controller(ControllerId, ControllerMessage),
    /// Optional: saves the wait for the next periodic status.
    ControllerConnected(ControllerId),
    Peer(WorkerId, PeerMessage),
    /// Optional: the connection to the peer broke, so envelopes may be lost.
    PeerDisconnected(WorkerId),
    /// Optional: the peer refused a connection. This saves the failure timeout.
    PeerUnreachable(WorkerId),
    /// The result of [`Output::Store`].
    Stored(Result<(), String>),
    Routing(RoutingOutput),
    /// The result of [`Output::StartTask`], also for a cancelled task.
    TaskFinished(TaskId, Result<Bytes, JobError>),
    /// A read by a client of this worker.
    LocalRead(ReadId, ReadRequest),
}

/// Something that a worker's driver must do.
#[derive(Debug)]
pub enum Output {
    Controller(ControllerId, WorkerMessage),
    Peer {
        peer: WorkerId,
        address: Arc<str>,
        message: PeerMessage,
    },
    /// Close the connection to the peer and drop what is queued for it.
    DisconnectPeer(WorkerId),
    /// Replace the database's contents atomically and durably.
    Store(Box<Snapshot>),
    /// Pass to [`Routing`](crate::Routing), reliably and in order. The same holds for its outputs.
    Routing(RoutingInput),
    /// Pass to [`TaskRunner`](crate::TaskRunner).
    StartTask(TaskId, Box<WorkerTask>),
    CancelTask(TaskId),
    LocalRead(ReadId, Result<Box<LocalReport>, ReadError>),
}

//! Messages between the tables of neighboring workers.

use bytes::Bytes;
use metaroute_engine::Workload;
use metaroute_protocol::{BlobId, ComponentReport, Query, ViewId, WorkerId};
use serde::{Deserialize, Serialize};

/// A message about the table of one version. It applies only in the view, and hence the epoch, that it names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableMessage {
    pub(super) header: Header,
    pub(super) body: Body,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) version: u64,
    pub(super) epoch: u64,
    pub(super) view: ViewId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Join(Join),
    /// The sender has dropped its table of this version.
    Leave,
    /// To the parent: how the sender's subtree can converge.
    Proposal(Start),
    /// To the children: how the component converges.
    Decision(Start),
    Group {
        group: usize,
        message: GroupMessage,
    },
    /// The last message of a convergence: the checksum of the routes that the sender has selected and advertised.
    Checksum(u64),
    Read {
        key: ReadKey,
        message: ReadMessage,
    },
}

/// The sender has entered the view.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Join {
    pub(super) configuration_hash: BlobId,
    /// The sender's parent in the spanning tree, and its distance from the root.
    pub(super) parent: Option<WorkerId>,
    pub(super) depth: u32,
}

/// Identifies a stable state of a component.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StateId {
    /// The last view that started from empty tables. Later ones had the same members and sessions.
    pub(super) first_view: ViewId,
    pub(super) configuration_hash: BlobId,
}

/// What some workers start a convergence from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Start {
    /// They host no routers.
    Standby,
    EmptyTables,
    StableState {
        base: StateId,
        workload: Workload,
    },
}

impl Start {
    pub(super) fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::Standby, start) | (start, Self::Standby) => start,
            (Self::StableState { base, mut workload }, Self::StableState { base: other, workload: added })
                if base == other =>
            {
                workload.merge(&added);
                Self::StableState { base, workload }
            }
            _ => Self::EmptyTables,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum GroupMessage {
    /// Acknowledges earlier updates of the receiver. `updates` needs an acknowledgment itself unless it is empty.
    Updates { acknowledged_count: u32, updates: Bytes },
    /// To the children: the group is quiescent.
    Close,
}

/// The worker that started a read, and its number there.
pub(super) type ReadKey = (WorkerId, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ReadMessage {
    Request(Query),
    /// `None` if some member no longer has the stable state of the view.
    Response(Option<Box<ComponentReport>>),
}

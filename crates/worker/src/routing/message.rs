//! Messages between the tables of neighboring workers.

use bytes::Bytes;
use metaroute_engine::Activity;
use metaroute_protocol::{BlobId, ComponentReport, Query, ViewId, WorkerId};
use serde::{Deserialize, Serialize};

/// A message about the table of one version. It applies only in the view, and hence the epoch, that it names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableMessage {
    pub(super) header: Header,
    pub(super) body: Body,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    Round {
        group: usize,
        message: RoundMessage,
    },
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
    /// Of the advertisements between the sender and the receiver.
    pub(super) checksum: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum RoundMessage {
    /// To the parent: the merged activity of the sender's subtree.
    SubtreeActivity(Activity),
    /// To the children: the merged activity of the component.
    GlobalActivity(Activity),
    Updates(Bytes),
}

/// The worker that started a read, and its number there.
pub(super) type ReadKey = (WorkerId, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ReadMessage {
    Request(Query),
    Response(Box<ComponentReport>),
}

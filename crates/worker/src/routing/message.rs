//! Messages between the tables of neighboring workers.

use std::collections::BTreeMap;

use bytes::Bytes;
use metaroute_engine::{BlockBases, CheckpointId, MissingSessions, RepairCosts, RepairStrategy, Workload};
use metaroute_protocol::{BlobId, Plane, Query, ShardId, ViewId, ViewReport};
use serde::{Deserialize, Serialize};

use super::credit::Credit;

/// A message about the table of one version. It applies only in the view, and hence the epoch, that it names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableMessage {
    pub(super) header: Header,
    pub(super) body: Body,
}

impl TableMessage {
    /// Returns the size of the advertisements and withdrawals in the message.
    pub fn count_update_bytes(&self) -> usize {
        let Body::Groups(batch) = &self.body else { return 0 };
        let get_size =
            |message: &_| if let GroupMessage::Updates { updates, .. } = message { updates.len() } else { 0 };
        batch.iter().map(|(_, message)| get_size(message)).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) version: u64,
    pub(super) epoch: u64,
    pub(super) view: ViewId,
}

impl Header {
    /// Identifies the run of the view. A process numbers the views of all its tables in one sequence.
    pub(super) fn to_checkpoint_id(self) -> CheckpointId {
        let ViewId { counter, root, root_boot_id } = self.view;
        CheckpointId([counter, root.0.into(), root_boot_id])
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Join(Join),
    /// The sender has dropped its table of this version.
    Leave,
    /// To the parent: how the sender's subtree can converge.
    Vote(Starts),
    /// To the children: how the component converges.
    Decision(Starts),
    /// To each peer in the plane, unless the decision has a base: what each block of the sender continues from.
    Bases(BlockBases),
    /// To the parent in the plane's tree, after the decision: what the sender's subtree expects the repair to cost.
    Costs(RepairCosts),
    /// To the children in the plane's tree: which classes start from empty tables instead, and which phases run.
    Strategy(RepairStrategy),
    /// The messages of one turn, each with the index of its group.
    Groups(Vec<(usize, GroupMessage)>),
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
    pub(super) parent: Option<ShardId>,
    pub(super) depth: u32,
    /// `None` if the sender has no routers.
    pub(super) encoding: Option<Encoding>,
    /// The routes that the sender had before an outage, or else its last complete ones.
    pub(super) routes_id: Option<CheckpointId>,
}

/// How a table encodes its updates. Tables of one configuration and plane differ in `hash` only after a fault.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Encoding {
    pub(super) hash: u64,
    /// Whether the table has been compiled again with empty caches, because a peer had another `hash`.
    pub(super) is_recompiled: bool,
}

/// The [`Start`] of each plane in which some workers host routers.
pub(super) type Starts = BTreeMap<Plane, Start>;

/// What some workers of one plane start a convergence from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Start {
    pub(super) missing_sessions: MissingSessions,
    /// Whether some have routes that they may continue from.
    pub(super) has_routes: bool,
    /// Present if all have the same one.
    pub(super) base: Option<Base>,
}

/// The last stable state of some workers, after which no run has closed a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Base {
    pub(super) id: CheckpointId,
    pub(super) missing_sessions: MissingSessions,
    /// The blocks that are no longer stable, even with the same sessions.
    pub(super) workload: Workload,
}

impl Start {
    pub(super) fn merge(&mut self, other: Self) {
        self.missing_sessions.merge(other.missing_sessions);
        self.has_routes |= other.has_routes;
        match (&mut self.base, other.base) {
            (Some(base), Some(other)) if base.id == other.id => base.workload.merge(&other.workload),
            _ => self.base = None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum GroupMessage {
    Updates {
        phase: usize,
        updates: Bytes,
        credit: Credit,
    },
    /// To the parent in the tree of the group: credit that the sender has no more use for.
    Report(Credit),
    /// To the children: the group is quiescent in the phases before this one.
    Phase(usize),
}

/// The worker that started a read, and its number there.
pub(super) type ReadKey = (ShardId, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ReadMessage {
    Request(Query),
    /// `None` if some member no longer has the stable state of the view.
    Response(Option<Box<ViewReport>>),
}

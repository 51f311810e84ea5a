//! Which worker hosts each shard, and the leases that make a change of that safe.
//!
//! A [`Placement`](crate::Placement) puts routers in logical shards. The roster is no part of a
//! [`Configuration`](crate::Configuration), so to the other shards a move looks like a restart of one peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};

use crate::{LogPosition, ShardId, WorkerId};

/// One worker's tenure as the host of a shard. Nodes accept routes, acknowledgments and reads only of the current one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Assignment {
    pub shard: ShardId,
    pub generation: u64,
}

/// The worker of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Host {
    pub worker: WorkerId,
    /// The number of moves of the shard.
    pub generation: u64,
    /// The standby that prepares to take the shard. While there is one, no node renews the lease of `worker`.
    pub successor: Option<WorkerId>,
}

impl Host {
    /// The first host of a shard.
    pub fn new(worker: WorkerId) -> Self {
        Self { worker, generation: 0, successor: None }
    }

    /// The host after a move of the shard to `worker`.
    pub fn move_to(self, worker: WorkerId) -> Self {
        Self { worker, generation: self.generation + 1, successor: None }
    }
}

/// The members of the cluster and the host of each shard. The other members are standbys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The entry that last changed the roster.
    pub position: LogPosition,
    pub hosts: BTreeMap<ShardId, Host>,
    /// Where each member accepts connections from other nodes.
    pub addresses: BTreeMap<WorkerId, String>,
}

impl Roster {
    /// Returns what `worker` hosts.
    pub fn find_assignment(&self, worker: WorkerId) -> Option<Assignment> {
        let (&shard, host) = self.hosts.iter().find(|(_, host)| host.worker == worker)?;
        Some(Assignment { shard, generation: host.generation })
    }

    /// Returns what `worker` will host if it is a successor and the move takes place.
    pub fn find_next_assignment(&self, worker: WorkerId) -> Option<Assignment> {
        let (&shard, host) = self.hosts.iter().find(|(_, host)| host.successor == Some(worker))?;
        Some(Assignment { shard, generation: host.move_to(worker).generation })
    }

    /// Returns the host of `shard`.
    pub fn get_worker(&self, shard: ShardId) -> Option<WorkerId> {
        self.hosts.get(&shard).map(|host| host.worker)
    }

    /// Lists the hosts of `shards`, in ascending order.
    pub fn list_nodes<'a>(&self, shards: impl IntoIterator<Item = &'a ShardId>) -> Vec<NodeId> {
        let workers = BTreeSet::from_iter(shards.into_iter().filter_map(|&shard| self.get_worker(shard)));
        workers.into_iter().map(NodeId::from).collect()
    }

    /// Whether a host can be replaced without an operator.
    pub fn has_standbys(&self) -> bool {
        self.addresses.len() > self.hosts.len()
    }
}

/// A promise to a host that its shard does not move before `end_time`.
///
/// `end_time` is on the host's own clock. The grantor adds the duration to the time at which the host sent its request, so
/// no delay of a message or of a process can extend a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub assignment: Assignment,
    pub end_time: Duration,
}

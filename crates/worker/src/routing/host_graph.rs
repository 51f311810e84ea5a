//! The connected hosts of one plane in one view, and the tree among them that coordinates each group.

use std::collections::BTreeMap;

use metaroute_engine::MissingSessions;
use metaroute_protocol::{Placement, ShardId};

/// The shards of the local plane that sessions within it connect to the local one. Each of them computes the same.
#[derive(Default)]
pub(super) struct HostGraph {
    /// In ascending order.
    hosts: Vec<ShardId>,
    /// The neighbors of each host, as indexes into `hosts`.
    neighbors: Vec<Vec<usize>>,
}

/// A worker's position in the tree of one group.
pub(super) struct TreePosition {
    pub(super) parent: Option<ShardId>,
    pub(super) children: Vec<ShardId>,
}

impl HostGraph {
    pub(super) fn new(placement: &Placement, missing_sessions: &MissingSessions, local: ShardId) -> Self {
        let (mut neighbors, mut stack) = (BTreeMap::new(), vec![local]);
        while let Some(host) = stack.pop() {
            neighbors.entry(host).or_insert_with(|| {
                let is_connected = |&peer: &ShardId| !missing_sessions.contains([host, peer]);
                let peers = Vec::from_iter(placement.list_plane_neighbors(host).filter(is_connected));
                stack.extend(&peers);
                peers
            });
        }
        let hosts = Vec::from_iter(neighbors.keys().copied());
        let find_indexes = |peers: Vec<_>| peers.iter().filter_map(|peer| hosts.binary_search(peer).ok()).collect();
        Self { neighbors: neighbors.into_values().map(find_indexes).collect(), hosts }
    }

    pub(super) fn host_count(&self) -> usize {
        self.neighbors.len()
    }

    /// Returns the position of `local` in the breadth-first tree of `group`. The hosts are the roots in turn, so that none
    /// handles the reports of all groups.
    pub(super) fn find_position(&self, group: usize, local: ShardId) -> TreePosition {
        let (mut is_reached, mut order) = (vec![false; self.host_count()], vec![(group % self.host_count(), None)]);
        is_reached[order[0].0] = true;
        for index in 0.. {
            let ((host, parent), start) = (order[index], order.len());
            if order.len() < self.host_count() {
                let children =
                    self.neighbors[host].iter().filter(|&&peer| !std::mem::replace(&mut is_reached[peer], true));
                order.extend(children.map(|&child| (child, Some(self.hosts[host]))));
            }
            if self.hosts[host] == local {
                return TreePosition {
                    parent,
                    children: order[start..].iter().map(|&(child, _)| self.hosts[child]).collect(),
                };
            }
        }
        unreachable!("the local worker is a host")
    }
}

//! The connected hosts of one view, and the tree among them that coordinates each group.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_engine::MissingSessions;
use metaroute_protocol::{Placement, WorkerId};

/// The workers that host routers and that sessions between such workers connect to the local one. Each of them computes the same.
#[derive(Default)]
pub(super) struct HostGraph {
    /// The neighbors of each host.
    neighbors: BTreeMap<WorkerId, Vec<WorkerId>>,
}

/// A worker's position in the tree of one group.
pub(super) struct TreePosition {
    pub(super) parent: Option<WorkerId>,
    pub(super) children: Vec<WorkerId>,
}

impl HostGraph {
    pub(super) fn new(placement: &Placement, missing_sessions: &MissingSessions, local: WorkerId) -> Self {
        let hosts = BTreeSet::from_iter(placement.owners.iter().copied());
        let (mut neighbors, mut stack) = (BTreeMap::new(), vec![local]);
        while let Some(host) = stack.pop() {
            neighbors.entry(host).or_insert_with(|| {
                let is_connected = |&peer: &WorkerId| hosts.contains(&peer) && !missing_sessions.contains([host, peer]);
                let peers = Vec::from_iter(placement.members[&host].neighbors.iter().copied().filter(is_connected));
                stack.extend(&peers);
                peers
            });
        }
        Self { neighbors }
    }

    pub(super) fn host_count(&self) -> usize {
        self.neighbors.len()
    }

    /// Returns the position of `local` in the breadth-first tree of `group`. The hosts are the roots in turn, so that none
    /// handles the reports of all groups.
    pub(super) fn find_position(&self, group: usize, local: WorkerId) -> TreePosition {
        let root = *self.neighbors.keys().nth(group % self.host_count()).expect("the index is below the host count");
        let (mut parents, mut order) = (BTreeMap::from([(root, None)]), vec![root]);
        for index in 0.. {
            let (host, start) = (order[index], order.len());
            if order.len() < self.host_count() {
                order.extend(self.neighbors[&host].iter().filter(|peer| !parents.contains_key(peer)));
                parents.extend(order[start..].iter().map(|&child| (child, Some(host))));
            }
            if host == local {
                return TreePosition { parent: parents[&local], children: order.split_off(start) };
            }
        }
        unreachable!("the local worker is a host")
    }
}

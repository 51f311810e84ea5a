//! Which workers host routes and reach each other, and what that removes from the intended network.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_network::Network;
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Blob, Outage, Placement, WorkerId};

/// The workers of a state of the running network, and the sessions that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connectivity {
    pub members: BTreeSet<WorkerId>,
    /// The pairs of neighbors that have no session, with the lower identifier first.
    missing_sessions: BTreeSet<(WorkerId, WorkerId)>,
}

impl Connectivity {
    /// Adds `worker`, which has no session with `missing_peers`.
    pub fn add_member(&mut self, worker: WorkerId, missing_peers: &[WorkerId]) {
        self.members.insert(worker);
        self.missing_sessions.extend(missing_peers.iter().map(|&peer| (worker.min(peer), worker.max(peer))));
    }

    /// Identifies the stable state that these workers reach in `version` and `epoch`.
    pub fn format_state_id(&self, version: u64, epoch: u64) -> String {
        format!("{version}-{epoch}-{:016x}", Blob::encode(self).id().get_hash() as u64)
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.members.extend(other.members);
        self.missing_sessions.extend(other.missing_sessions);
    }

    /// Returns true if links between the routers of `worker` and `peer` carry routes.
    pub fn is_connected(&self, worker: WorkerId, peer: WorkerId) -> bool {
        self.members.contains(&worker)
            && self.members.contains(&peer)
            && !self.missing_sessions.contains(&(worker.min(peer), worker.max(peer)))
    }

    /// Returns true if this has every worker and session of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        self.members.is_superset(&other.members)
            && !self.missing_sessions.iter().any(|&(worker, peer)| other.is_connected(worker, peer))
    }

    /// Lists what `network` has up and these workers do not run.
    pub fn describe_outage(&self, network: &Network, placement: &Placement) -> Outage {
        let get_owner = |router: u32| placement.owners[router as usize];
        let get_name = |router| network.get_router_name(router).to_owned();
        let is_hosted = |router| self.members.contains(&get_owner(router));
        let is_cut = |&[router, neighbor]: &[u32; 2]| {
            is_hosted(router) && is_hosted(neighbor) && !self.is_connected(get_owner(router), get_owner(neighbor))
        };
        let routers = (0..network.router_count() as u32).filter(|&router| network.is_router_live(router));
        let arcs = (0..network.arc_count() as u32).step_by(2).filter(|&arc| network.is_arc_up(arc));
        let links = arcs.map(|arc| [network.get_receiver(arc), network.get_sender(arc)]);
        let workers = placement.members.keys().filter(|worker| !self.members.contains(worker));
        let partitions = self.list_components(placement);
        Outage {
            workers: workers.copied().map(NodeId::worker).collect(),
            routers: routers.filter(|&router| !is_hosted(router)).map(get_name).collect(),
            links: links.filter(is_cut).map(|ends| ends.map(get_name)).collect(),
            partitions: if partitions.len() > 1 { partitions } else { Vec::new() },
        }
    }

    fn list_components(&self, placement: &Placement) -> Vec<Vec<NodeId>> {
        let mut remaining: BTreeMap<_, _> =
            placement.members.iter().filter(|(worker, _)| self.members.contains(worker)).collect();
        let mut components = Vec::new();
        while let Some(first) = remaining.pop_first() {
            let (mut component, mut stack) = (BTreeSet::new(), vec![first]);
            while let Some((&worker, member)) = stack.pop() {
                component.insert(worker);
                let peers = member.neighbors.iter().filter(|&&peer| self.is_connected(worker, peer));
                stack.extend(peers.filter_map(|peer| remaining.remove_entry(peer)));
            }
            components.push(component.into_iter().map(NodeId::worker).collect());
        }
        components
    }
}

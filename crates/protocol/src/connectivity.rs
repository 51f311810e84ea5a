//! Which shards have routes and reach each other, and what that removes from the intended network.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_network::{ArcId, Network, RouterId};
use serde::{Deserialize, Serialize};

use crate::{Blob, Outage, Placement, Roster, ShardId};

/// The shards of a state of the running network, and the sessions that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connectivity {
    pub members: BTreeSet<ShardId>,
    /// The pairs of neighbors that have no session, with the lower identifier first.
    missing_sessions: BTreeSet<(ShardId, ShardId)>,
}

/// The routers and links that the intended network has up, and one plane of the running network lacks.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct PlaneOutage {
    pub routers: Vec<RouterId>,
    /// One for each link.
    pub arcs: Vec<ArcId>,
}

impl Connectivity {
    /// Adds `shard`, which has no session with `missing_peers`.
    pub fn add_member(&mut self, shard: ShardId, missing_peers: &[ShardId]) {
        self.members.insert(shard);
        self.missing_sessions.extend(missing_peers.iter().map(|&peer| (shard.min(peer), shard.max(peer))));
    }

    /// Identifies the stable state that these shards reach in `version` and `epoch`.
    pub fn format_state_id(&self, version: u64, epoch: u64) -> String {
        format!("{version}-{epoch}-{:016x}", Blob::encode(self).id().get_hash() as u64)
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.members.extend(other.members);
        self.missing_sessions.extend(other.missing_sessions);
    }

    /// Returns true if links between the routers of `shard` and `peer` carry routes.
    pub fn is_connected(&self, shard: ShardId, peer: ShardId) -> bool {
        self.members.contains(&shard)
            && self.members.contains(&peer)
            && !self.missing_sessions.contains(&(shard.min(peer), shard.max(peer)))
    }

    /// Returns true if this has every shard and session of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        self.members.is_superset(&other.members)
            && !self.missing_sessions.iter().any(|&(shard, peer)| other.is_connected(shard, peer))
    }

    /// Lists what `network` has up and these shards lack in some plane.
    pub fn describe_outage(&self, network: &Network, placement: &Placement, roster: &Roster) -> Outage {
        let get_name = |router| network.get_router_name(router).to_owned();
        let (mut routers, mut arcs) = (BTreeSet::new(), BTreeSet::new());
        for owners in &placement.owners {
            let outage = self.find_plane_outage(network, owners);
            routers.extend(outage.routers);
            arcs.extend(outage.arcs);
        }
        let missing_shards = placement.members.keys().filter(|shard| !self.members.contains(shard));
        let partitions = Vec::from_iter(self.list_components(placement).iter().map(|shards| roster.list_nodes(shards)));
        Outage {
            workers: roster.list_nodes(missing_shards),
            routers: routers.into_iter().map(get_name).collect(),
            links: arcs
                .into_iter()
                .map(|arc| [network.get_receiver(arc), network.get_sender(arc)].map(get_name))
                .collect(),
            partitions: if partitions.len() > 1 { partitions } else { Vec::new() },
        }
    }

    /// Lists what `network` has up and these shards lack in the plane that has `owners`.
    pub fn find_plane_outage(&self, network: &Network, owners: &[ShardId]) -> PlaneOutage {
        let is_hosted = |router: RouterId| self.members.contains(&owners[router.index()]);
        let is_cut = |&arc: &ArcId| {
            let [shard, peer] = [network.get_receiver(arc), network.get_sender(arc)].map(|end| owners[end.index()]);
            let has_session = !self.missing_sessions.contains(&(shard.min(peer), shard.max(peer)));
            !has_session && self.members.contains(&shard) && self.members.contains(&peer) && network.is_arc_up(arc)
        };
        let has_cut = self
            .missing_sessions
            .iter()
            .any(|(shard, peer)| [shard, peer].iter().all(|end| self.members.contains(end)));
        PlaneOutage {
            routers: network
                .list_routers()
                .filter(|&router| network.is_router_live(router) && !is_hosted(router))
                .collect(),
            arcs: network.list_forward_arcs().take_while(|_| has_cut).filter(is_cut).collect(),
        }
    }

    fn list_components(&self, placement: &Placement) -> Vec<BTreeSet<ShardId>> {
        let mut remaining: BTreeMap<_, _> =
            placement.members.iter().filter(|(shard, _)| self.members.contains(shard)).collect();
        let mut components = Vec::new();
        while let Some(first) = remaining.pop_first() {
            let (mut component, mut stack) = (BTreeSet::new(), vec![first]);
            while let Some((&shard, member)) = stack.pop() {
                component.insert(shard);
                let peers = member.neighbors.iter().filter(|&&peer| self.is_connected(shard, peer));
                stack.extend(peers.filter_map(|peer| remaining.remove_entry(peer)));
            }
            components.push(component);
        }
        components
    }
}

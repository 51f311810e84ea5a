//! Which shards have routes and reach each other, and what that removes from the intended network.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_network::{Network, RouterId};
use serde::{Deserialize, Serialize};

use crate::{Blob, Outage, Placement, Roster, ShardId};

/// The shards of a state of the running network, and the sessions that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connectivity {
    pub members: BTreeSet<ShardId>,
    /// The pairs of neighbors that have no session, with the lower identifier first.
    missing_sessions: BTreeSet<(ShardId, ShardId)>,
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

    /// Lists what `network` has up and these shards lack.
    pub fn describe_outage(&self, network: &Network, placement: &Placement, roster: &Roster) -> Outage {
        let get_owner = |router: RouterId| placement.owners[router.index()];
        let get_name = |router| network.get_router_name(router).to_owned();
        let is_hosted = |router| self.members.contains(&get_owner(router));
        let is_cut = |&[router, neighbor]: &[RouterId; 2]| {
            is_hosted(router) && is_hosted(neighbor) && !self.is_connected(get_owner(router), get_owner(neighbor))
        };
        let routers = network.list_routers().filter(|&router| network.is_router_live(router));
        let arcs = network.list_forward_arcs().filter(|&arc| network.is_arc_up(arc));
        let links = arcs.map(|arc| [network.get_receiver(arc), network.get_sender(arc)]);
        let missing_shards = placement.members.keys().filter(|shard| !self.members.contains(shard));
        let partitions = Vec::from_iter(self.list_components(placement).iter().map(|shards| roster.list_nodes(shards)));
        Outage {
            workers: roster.list_nodes(missing_shards),
            routers: routers.filter(|&router| !is_hosted(router)).map(get_name).collect(),
            links: links.filter(is_cut).map(|ends| ends.map(get_name)).collect(),
            partitions: if partitions.len() > 1 { partitions } else { Vec::new() },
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

//! The routers at either end of the links between a shard and the others. It depends on the topology and the placement
//! alone, so neither events, nor the policy, nor a lost session change its indexes.

use super::ShardId;
use super::path::Hops;
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use std::{ops::Range, sync::Arc};

/// A router whose routes one shard advertises to another.
#[derive(Clone, Copy)]
pub(super) struct Advertiser {
    pub(super) router: RouterId,
    /// The other shard, as an index into [`Border::peers`].
    pub(super) peer: usize,
}

pub(super) struct Border {
    /// The shard of each router.
    pub(super) owners: Arc<[ShardId]>,
    pub(super) local: ShardId,
    /// The shards that host a neighbor of a hosted router, in ascending order.
    pub(super) peers: Vec<ShardId>,
    pub(super) hops: Hops,
    /// The remote routers, sorted.
    pub(super) imports: Vec<Advertiser>,
    /// The hosted routers, sorted, once for each peer.
    pub(super) exports: Vec<Advertiser>,
    /// For each router and one more, the first index in `imports` and in `exports` of no earlier router.
    starts: Vec<[u32; 2]>,
    /// The largest number of hosted and remote nodes that any shard has, and at least 1.
    pub(super) max_node_count: usize,
    /// The number of shards that host routers.
    pub(super) shard_count: usize,
}

impl Border {
    pub(super) fn new(network: &Network, owners: Arc<[ShardId]>, local: ShardId) -> Self {
        let list_other_owners = |router: RouterId| {
            let senders = network.get_incoming_arcs(router).iter().map(|&arc| owners[network.get_sender(arc).index()]);
            senders.filter(|&owner| owner != owners[router.index()]).sorted_unstable().dedup()
        };
        let (routers, is_hosted) =
            (RouterId::list_first(owners.len()), |router: RouterId| owners[router.index()] == local);
        let hosted = routers.clone().filter(|&router| is_hosted(router));
        let peers = hosted.flat_map(list_other_owners).sorted_unstable().dedup().collect_vec();
        let (mut imports, mut exports, mut starts) = (Vec::new(), Vec::new(), vec![[0; 2]]);
        for router in routers.clone() {
            let create_advertiser = |worker| Advertiser { router, peer: peers.partition_point(|&peer| peer < worker) };
            if is_hosted(router) {
                exports.extend(list_other_owners(router).map(create_advertiser));
            } else if list_other_owners(router).contains(&local) {
                imports.push(create_advertiser(owners[router.index()]));
            }
            starts.push([imports.len() as u32, exports.len() as u32]);
        }
        let node_counts = routers.flat_map(list_other_owners).chain(owners.iter().copied()).counts();
        let (max_node_count, hops) = (node_counts.values().copied().max().unwrap_or(1), Hops::new(network, is_hosted));
        Self { owners, local, peers, hops, imports, exports, starts, max_node_count, shard_count: node_counts.len() }
    }

    #[inline]
    pub(super) fn find_import(&self, router: RouterId) -> Option<usize> {
        let [[start, _], [end, _]] = *self.starts.get(router.index()..)?.first_chunk()?;
        (start < end).then_some(start as usize)
    }

    #[inline]
    pub(super) fn list_exports(&self, router: RouterId) -> Range<usize> {
        self.starts[router.index()][1] as usize..self.starts[router.index() + 1][1] as usize
    }

    /// Returns the export that the arcs from `sender` to `receiver` belong to, if they leave the shard.
    pub(super) fn find_export(&self, sender: RouterId, receiver: RouterId) -> Option<usize> {
        self.list_exports(sender).find(|&export| self.peers[self.exports[export].peer] == self.owners[receiver.index()])
    }
}

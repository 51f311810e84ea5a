//! The routers at either end of the links between a shard and its connected peers.

use super::ShardSetup;
use crate::adjacency::{Adjacency, Edge, Reach};
use crate::compile::Extensions;
use crate::graph::{Graph, NodeIndex};
use crate::table::FIRST_ARC_SLOT;
use itertools::Itertools;
use metaroute_network::RouterId;
use std::ops::Range;

/// A router whose routes one shard advertises to another.
#[derive(Clone, Copy)]
pub(super) struct Advertiser {
    pub(super) router: RouterId,
    pub(super) node: NodeIndex,
    /// The other shard, as an index into [`ShardSetup::peers`].
    pub(super) peer: usize,
}

/// Both lists are sorted by router and include links that are down, so neither events nor the policy change their indexes.
pub(super) struct Border {
    /// The remote routers.
    pub(super) imports: Vec<Advertiser>,
    /// The hosted routers, once for each peer.
    pub(super) exports: Vec<Advertiser>,
    /// The usable arcs of each export, as [`crate::block::Block::find_exported_lanes`] takes them.
    pub(super) export_arcs: Adjacency,
    /// For each router and one more, the first index in `imports` and in `exports` of no earlier router.
    starts: Vec<[u32; 2]>,
}

impl Border {
    pub(super) fn new(ShardSetup { model, owners, local, peers }: &ShardSetup, graph: &Graph) -> Self {
        let network = model.network();
        let get_owner = |arc| owners[network.get_sender(arc) as usize];
        let (mut imports, mut exports, mut edges, mut starts) = (Vec::new(), Vec::new(), Vec::new(), vec![[0; 2]]);
        for (router, owner) in (0..).zip(owners.iter()) {
            let arcs = network.get_incoming_arcs(router);
            if owner == local {
                let find_peer = |(slot, &arc)| Some((peers.binary_search(&get_owner(arc)).ok()?, slot, arc ^ 1));
                let cut_arcs = (FIRST_ARC_SLOT..).zip(arcs).filter_map(find_peer).sorted_unstable().collect_vec();
                for peer_arcs in cut_arcs.chunk_by(|left, right| left.0 == right.0) {
                    for &(_, slot, arc) in peer_arcs {
                        let extension = model.get_extension(arc);
                        if network.is_arc_up(arc) && extension != Extensions::CLOSED {
                            let last_operand = model.get_operands(arc)[model.layout.key_word_count - 1];
                            let edge = Edge { node: slot, extension, last_operand };
                            edges.push((exports.len() as NodeIndex, Reach::Immediate, edge, arc));
                        }
                    }
                    exports.push(Advertiser { router, node: graph.get_node(router), peer: peer_arcs[0].0 });
                }
            } else if arcs.iter().any(|&arc| get_owner(arc) == *local)
                && let Ok(peer) = peers.binary_search(owner)
            {
                imports.push(Advertiser { router, node: graph.get_node(router), peer });
            }
            starts.push([imports.len() as u32, exports.len() as u32]);
        }
        let export_arcs = Adjacency::new(model, exports.len(), edges.into_iter(), false);
        Self { imports, exports, export_arcs, starts }
    }

    pub(super) fn find_import(&self, router: RouterId) -> Option<usize> {
        let [[start, _], [end, _]] = *self.starts.get(router as usize..)?.first_chunk()?;
        (start < end).then_some(start as usize)
    }

    pub(super) fn list_exports(&self, router: RouterId) -> Range<usize> {
        self.starts[router as usize][1] as usize..self.starts[router as usize + 1][1] as usize
    }

    pub(super) fn get_arcs(&self, export: usize) -> (&Adjacency, Range<usize>) {
        (&self.export_arcs, self.export_arcs.get_range(export as NodeIndex))
    }
}

/// Returns the largest number of hosted and remote nodes that any shard has, and at least 1.
pub(super) fn count_max_nodes(ShardSetup { model, owners, .. }: &ShardSetup) -> usize {
    let network = model.network();
    let list_workers = |router: RouterId| {
        let senders = network.get_incoming_arcs(router).iter().map(|&arc| network.get_sender(arc));
        senders.chain([router]).map(|router| owners[router as usize]).sorted_unstable().dedup()
    };
    (0..owners.len() as RouterId).flat_map(list_workers).counts().into_values().max().unwrap_or(1)
}

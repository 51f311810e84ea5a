//! A path as shards send it: the slot of each router on it but the origin, each as a varint. That is one byte a hop,
//! unless a router has over 125 links.

use super::message::{read_varint, write_varint};
use crate::graph::{Graph, NodeIndex};
use crate::table::FIRST_ARC_SLOT;
use metaroute_network::{Network, RouterId};

/// The sender of an arc.
#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub(super) router: RouterId,
    /// `NodeIndex::MAX` unless the router is hosted.
    node: NodeIndex,
    /// The index of a hosted router in a table.
    pub(super) table_index: u32,
    /// Where the router's own incoming arcs are in [`Hops::senders`].
    start: u32,
    arc_count: u32,
}

impl Hop {
    #[inline]
    pub(super) fn hosted_node(self) -> Option<NodeIndex> {
        (self.node != NodeIndex::MAX).then_some(self.node)
    }
}

/// The topology, in a form in which a step along a path is one load.
pub(super) struct Hops {
    routers: Vec<Hop>,
    senders: Vec<Hop>,
}

impl Hops {
    pub(super) fn new(network: &Network, graph: &Graph) -> Self {
        let (ids, mut end) = (0..network.router_count() as RouterId, 0);
        let create_hop = |router| {
            let arc_count = network.get_incoming_arcs(router).len() as u32;
            end += arc_count;
            let node = graph.find_hosted_node(router).unwrap_or(NodeIndex::MAX);
            let table_index = graph.format.routers.partition_point(|&other| other < router) as u32;
            Hop { router, node, table_index, start: end - arc_count, arc_count }
        };
        let routers: Vec<_> = ids.clone().map(create_hop).collect();
        let arcs = ids.flat_map(|router| network.get_incoming_arcs(router));
        Self { senders: arcs.map(|&arc| routers[network.get_sender(arc) as usize]).collect(), routers }
    }

    #[inline]
    pub(super) fn get_hop(&self, router: RouterId) -> Hop {
        self.routers[router as usize]
    }

    /// Returns the next hop that `slot` names, if it is the slot of an arc.
    #[inline]
    pub(super) fn follow_slot(&self, hop: Hop, slot: u32) -> Option<Hop> {
        let index = slot.wrapping_sub(FIRST_ARC_SLOT);
        (index < hop.arc_count).then(|| self.senders[(hop.start + index) as usize])
    }

    /// Calls `visit` with each router of the `path` of `router` but the origin. Returns the origin, or
    /// `None` if the network has no such path.
    #[inline]
    pub(super) fn walk_path(&self, router: RouterId, mut path: &[u8], mut visit: impl FnMut(Hop)) -> Option<Hop> {
        let mut hop = self.get_hop(router);
        while !path.is_empty() {
            let slot = read_varint(&mut path)?;
            visit(hop);
            hop = self.follow_slot(hop, slot)?;
        }
        Some(hop)
    }
}

/// Identifies a path in a [`PathArena`]. A later path has a greater one.
pub(super) type PathId = u32;

/// Paths, each after its length.
#[derive(Default)]
pub(super) struct PathArena(Vec<u8>);

impl PathArena {
    pub(super) fn next_id(&self) -> PathId {
        self.0.len() as PathId
    }

    #[inline]
    pub(super) fn insert_path(&mut self, path: &[u8]) -> PathId {
        let id = self.next_id();
        write_path(&mut self.0, path);
        id
    }

    #[inline]
    pub(super) fn get_path(&self, id: PathId) -> &[u8] {
        read_path(&mut &self.0[id as usize..]).expect("the id is that of an inserted path")
    }
}

#[inline]
pub(super) fn write_path(bytes: &mut Vec<u8>, path: &[u8]) {
    write_varint(bytes, path.len() as u32);
    bytes.extend_from_slice(path);
}

#[inline]
pub(super) fn read_path<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_varint(bytes)?;
    bytes.split_off(..length as usize)
}

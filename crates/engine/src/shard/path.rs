//! A path as shards send it: the slot of each router on it but the origin, each as a varint. That is one byte a hop,
//! unless a router has over 125 links.

use crate::block::SlotLanes;
use crate::simd::LaneMask;
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use crate::varint::{read_varint, write_varint};
use metaroute_network::{Network, RouterId};
use std::ops::Range;

/// A router on a path. The *candidates* of all routers are numbered in one sequence, in the order of their slots.
#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub(super) router: RouterId,
    pub(super) is_hosted: bool,
    /// The candidate that is the router's origination.
    start: u32,
    arc_count: u32,
}

impl Hop {
    #[inline]
    pub(super) fn get_candidate(self, slot: u32) -> usize {
        (self.start + slot - ORIGINATED_SLOT) as usize
    }

    #[inline]
    pub(super) fn get_slot(self, candidate: usize) -> u32 {
        candidate as u32 - self.start + ORIGINATED_SLOT
    }

    #[inline]
    pub(super) fn list_candidates(self) -> Range<usize> {
        self.get_candidate(ORIGINATED_SLOT)..self.get_candidate(FIRST_ARC_SLOT + self.arc_count)
    }
}

/// The topology, in a form in which a step along a path is one load.
pub(super) struct Hops {
    pub(super) routers: Vec<Hop>,
    /// By candidate: the sender of its arc, and the candidate of the reverse arc.
    senders: Vec<Hop>,
    reverse_candidates: Vec<u32>,
}

impl Hops {
    pub(super) fn new(network: &Network, is_hosted: impl Fn(RouterId) -> bool) -> Self {
        let (mut routers, mut arc_candidates, mut end) = (Vec::new(), vec![0; network.arc_count()], 0);
        for router in 0..network.router_count() as RouterId {
            let arcs = network.get_incoming_arcs(router);
            routers.push(Hop { router, is_hosted: is_hosted(router), start: end, arc_count: arcs.len() as u32 });
            (end + 1..).zip(arcs).for_each(|(candidate, &arc)| arc_candidates[arc as usize] = candidate);
            end += 1 + arcs.len() as u32;
        }
        let list_entries = |&hop: &Hop| {
            let create_entry = |&arc| (routers[network.get_sender(arc) as usize], arc_candidates[arc as usize ^ 1]);
            [(hop, hop.start)].into_iter().chain(network.get_incoming_arcs(hop.router).iter().map(create_entry))
        };
        let (senders, reverse_candidates) = routers.iter().flat_map(list_entries).unzip();
        Self { routers, senders, reverse_candidates }
    }

    pub(super) fn candidate_count(&self) -> usize {
        self.senders.len()
    }

    #[inline]
    pub(super) fn get_hop(&self, router: RouterId) -> Hop {
        self.routers[router as usize]
    }

    /// Returns the next hop that `slot` names, if it is the slot of an arc.
    #[inline]
    pub(super) fn follow_slot(&self, hop: Hop, slot: u32) -> Option<Hop> {
        (slot.wrapping_sub(FIRST_ARC_SLOT) < hop.arc_count).then(|| self.senders[hop.get_candidate(slot)])
    }

    /// Lists each neighbor of `hop` with its candidate that extends the route of `hop`.
    #[inline]
    pub(super) fn list_receivers(&self, hop: Hop) -> impl Iterator<Item = (&Hop, usize)> {
        let candidates = self.reverse_candidates[hop.list_candidates()].iter().map(|&candidate| candidate as usize);
        self.senders[hop.list_candidates()].iter().zip(candidates).skip(1)
    }

    /// Lists the routers of the `path` of `router` after the first, for as long as it follows links.
    #[inline]
    pub(super) fn walk_path(&self, router: RouterId, mut path: &[u8]) -> impl Iterator<Item = Hop> {
        let mut hop = self.get_hop(router);
        std::iter::from_fn(move || {
            hop = self.follow_slot(hop, read_varint(&mut path)?)?;
            Some(hop)
        })
    }
}

/// Follows the paths of a router in many lanes at once.
#[derive(Default)]
pub(super) struct PathTracer {
    /// A router, its lanes, and the length of the path and the slot that lead to it.
    stack: Vec<(Hop, LaneMask, usize, u32)>,
    slots: Vec<SlotLanes>,
    path: Vec<u8>,
}

impl PathTracer {
    /// Follows the slots that `list_slots` appends. Calls `visit` with the last router, the lanes and the bytes of each path.
    #[inline]
    pub(super) fn trace_paths(
        &mut self,
        hops: &Hops,
        (router, mut lanes): (RouterId, LaneMask),
        mut list_slots: impl FnMut(Hop, LaneMask, &mut Vec<SlotLanes>),
        mut visit: impl FnMut(Hop, LaneMask, &[u8]),
    ) {
        let (Self { stack, slots, path }, mut hop) = (self, hops.get_hop(router));
        path.clear();
        loop {
            // The bound ends a loop, which only corrupt routes can have.
            if path.len() < 5 * hops.routers.len() {
                list_slots(hop, lanes, slots);
            }
            while let Some((slot, selected)) = slots.pop() {
                if let Some(next) = hops.follow_slot(hop, slot) {
                    stack.push((next, selected, path.len(), slot));
                    lanes &= !selected;
                }
            }
            if lanes != 0 {
                visit(hop, lanes, path);
            }
            let Some((next, selected, length, slot)) = stack.pop() else { return };
            (hop, lanes) = (next, selected);
            path.truncate(length);
            write_varint(path, slot);
        }
    }
}

/// Identifies a path in a [`PathArena`]. A later path has a greater one.
pub(super) type PathId = u32;

/// Paths, each after its length.
#[derive(Default)]
pub(super) struct PathArena(Vec<u8>);

impl PathArena {
    pub(super) fn clear(&mut self) {
        self.0.clear();
    }

    #[inline]
    pub(super) fn insert_path(&mut self, prefix: &[u8], suffix: &[u8]) -> PathId {
        let id = self.0.len() as PathId;
        write_varint(&mut self.0, (prefix.len() + suffix.len()) as u32);
        self.0.extend_from_slice(prefix);
        self.0.extend_from_slice(suffix);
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

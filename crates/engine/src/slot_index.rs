//! Converts the slots of whole tables to next hops without a branch.

use crate::Selection;
use crate::table::FIRST_ARC_SLOT;
use metaroute_network::{ArcId, Network, RouterId};

/// A selection with its sender, which is the router itself if the selection is not learned.
#[derive(Clone, Copy, Default)]
pub struct NextHop {
    pub arc: ArcId,
    pub sender: RouterId,
}

impl NextHop {
    /// Values of [`Self::arc`] that are no arc.
    pub const PROHIBITED: ArcId = ArcId(u32::MAX);
    pub const ORIGINATED: ArcId = ArcId(u32::MAX - 1);

    #[inline]
    pub fn new(network: &Network, router: RouterId, selection: Selection) -> Self {
        match selection {
            Selection::Prohibited => Self { arc: Self::PROHIBITED, sender: router },
            Selection::Originated => Self { arc: Self::ORIGINATED, sender: router },
            Selection::Learned(arc) => Self { arc, sender: network.get_sender(arc) },
        }
    }
}

/// The meaning of each slot of each router.
pub struct SlotIndex {
    /// The index in `next_hops` of slot 0 of each router, then the length.
    pub offsets: Vec<u32>,
    pub next_hops: Vec<NextHop>,
    /// For each of `next_hops` that is learned: the lowest byte of the slot with which its sender selects the reverse arc.
    reverse_slots: Vec<u8>,
    /// The routers whose slots exceed one byte.
    pub hubs: Vec<RouterId>,
}

impl SlotIndex {
    pub(crate) fn new(network: &Network) -> Self {
        let (mut offsets, mut next_hops, mut hubs) = (vec![0], Vec::new(), Vec::new());
        let mut slots = vec![0; network.arc_count()];
        for router in network.list_routers() {
            let arcs = network.get_incoming_arcs(router);
            (FIRST_ARC_SLOT..).zip(arcs).for_each(|(slot, arc)| slots[arc.index()] = slot as u8);
            let learned = arcs.iter().map(|&arc| Selection::Learned(arc));
            let selections = [Selection::Prohibited, Selection::Originated].into_iter().chain(learned);
            next_hops.extend(selections.map(|selection| NextHop::new(network, router, selection)));
            offsets.push(next_hops.len() as u32);
            hubs.extend((arcs.len() + FIRST_ARC_SLOT as usize > 256).then_some(router));
        }
        let find_reverse_slot = |hop: &NextHop| slots.get(hop.arc.reverse().index()).copied().unwrap_or(0);
        Self { reverse_slots: next_hops.iter().map(find_reverse_slot).collect(), offsets, next_hops, hubs }
    }

    /// Returns each incoming arc of `router`, with the lowest byte of the slot with which its sender selects the reverse arc.
    #[inline]
    pub fn list_neighbors(&self, router: RouterId) -> impl ExactSizeIterator<Item = (&NextHop, &u8)> {
        let range = (self.offsets[router.index()] + FIRST_ARC_SLOT) as usize..self.offsets[router.index() + 1] as usize;
        self.next_hops[range.clone()].iter().zip(&self.reverse_slots[range])
    }
}

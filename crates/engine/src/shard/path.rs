//! The routers and links that paths consist of.

use crate::simd::Word;
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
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
    /// The number of bits that the index of one of its links takes in a path.
    #[inline]
    pub(super) fn bit_count(self) -> u32 {
        (self.arc_count.max(2) - 1).ilog2() + 1
    }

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
        for router in network.list_routers() {
            let arcs = network.get_incoming_arcs(router);
            routers.push(Hop { router, is_hosted: is_hosted(router), start: end, arc_count: arcs.len() as u32 });
            (end + 1..).zip(arcs).for_each(|(candidate, &arc)| arc_candidates[arc.index()] = candidate);
            end += 1 + arcs.len() as u32;
        }
        let list_entries = |&hop: &Hop| {
            let create_entry = |&arc| (routers[network.get_sender(arc).index()], arc_candidates[arc.reverse().index()]);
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
        self.routers[router.index()]
    }

    /// Returns the router that has `candidate`.
    #[inline]
    pub(super) fn get_receiver(&self, candidate: usize) -> RouterId {
        self.senders[self.reverse_candidates[candidate] as usize].router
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

    /// Lists the routers after the first on the path of `router` in `lane` of `row`, for as long as it follows links.
    #[inline]
    pub(super) fn walk_path(&self, router: RouterId, row: &[Word], lane: usize) -> impl Iterator<Item = Hop> {
        let get_word = move |index: u32| row.get(index as usize).map_or(0, |word| word.0[lane]);
        let find_end = |index| Some(index * u64::BITS + get_word(index).checked_ilog2()?);
        let (mut hop, mut offset) = (self.get_hop(router), 0);
        let end = (0..row.len() as u32).rev().find_map(find_end).unwrap_or(0);
        std::iter::from_fn(move || {
            let index = offset / u64::BITS;
            let bits =
                (u128::from(get_word(index + 1)) << u64::BITS | u128::from(get_word(index))) >> (offset % u64::BITS);
            offset += hop.bit_count();
            let slot = FIRST_ARC_SLOT + (bits as u32 & ((1 << hop.bit_count()) - 1));
            hop = self.follow_slot(hop, slot).filter(|_| offset <= end)?;
            Some(hop)
        })
    }
}

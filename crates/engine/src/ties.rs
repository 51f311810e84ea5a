//! The *ties* of a table: the arcs that are in the bundle of a selected one and offer a route of equal rank.
//!
//! With `multipath`, a bundle has all arcs of its receiver, and only the first components of the rank count.

use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
use crate::table::FIRST_ARC_SLOT;
use metaroute_network::{ArcId, Network, RouterId};
use std::{ops::Range, sync::Arc};

const NO_BIT: u32 = u32::MAX;

/// Two or more arcs with the same receiver, and without `multipath` the same sender. Their slots are consecutive.
pub(crate) struct Bundle {
    pub(crate) receiver: RouterId,
    pub(crate) first_slot: u32,
    /// The bit of each arc in [`Ties`].
    pub(crate) bits: Range<u32>,
}

/// The bundles of a network, sorted by receiver and sender.
pub(crate) struct Bundles {
    pub(crate) items: Vec<Bundle>,
    pub(crate) is_multipath: bool,
    /// By bit, like `bundle_indexes`.
    arcs: Vec<ArcId>,
    bundle_indexes: Vec<u32>,
    /// The first bit of each receiver, then the number of bits.
    first_bits: Vec<u32>,
    /// By arc. Empty if there are no bundles.
    bits: Vec<u32>,
}

impl Bundles {
    pub(crate) fn new(network: &Network, is_multipath: bool) -> Self {
        let (mut items, mut arcs, mut bundle_indexes) = (Vec::new(), Vec::<ArcId>::new(), Vec::new());
        let mut first_bits = vec![0];
        for receiver in network.list_routers() {
            let shares_bundle =
                |&left: &ArcId, &right: &ArcId| is_multipath || network.get_sender(left) == network.get_sender(right);
            let mut first_slot = FIRST_ARC_SLOT;
            for members in network.get_incoming_arcs(receiver).chunk_by(shares_bundle) {
                if members.len() > 1 {
                    let bits = arcs.len() as u32..(arcs.len() + members.len()) as u32;
                    arcs.extend(members);
                    bundle_indexes.resize(arcs.len(), items.len() as u32);
                    items.push(Bundle { receiver, first_slot, bits });
                }
                first_slot += members.len() as u32;
            }
            first_bits.push(arcs.len() as u32);
        }
        let mut bits = vec![NO_BIT; if arcs.is_empty() { 0 } else { network.arc_count() }];
        (0..).zip(&arcs).for_each(|(bit, &arc)| bits[arc.index()] = bit);
        Self { items, is_multipath, arcs, bundle_indexes, first_bits, bits }
    }

    #[inline]
    pub(crate) fn get_incoming_bits(&self, receiver: RouterId) -> Range<u32> {
        self.first_bits[receiver.index()]..self.first_bits[receiver.index() + 1]
    }

    pub(crate) fn get_bundle(&self, bit: u32) -> &Bundle {
        &self.items[self.bundle_indexes[bit as usize] as usize]
    }

    /// Returns the bits of the arcs into and out of `router`, whose ties its route decides.
    pub(crate) fn list_adjacent_bits(&self, network: &Network, router: RouterId) -> impl Iterator<Item = u32> {
        let arcs = if self.items.is_empty() { &[] } else { network.get_incoming_arcs(router) };
        arcs.iter().flat_map(|&arc| [arc, arc.reverse()]).filter_map(|arc| self.find_bit(arc))
    }

    #[inline]
    pub(crate) fn find_bit(&self, arc: ArcId) -> Option<u32> {
        self.bits.get(arc.index()).copied().filter(|&bit| bit != NO_BIT)
    }

    #[inline]
    pub(crate) fn get_arc(&self, bit: u32) -> ArcId {
        self.arcs[bit as usize]
    }
}

/// Of `lanes`, the `tied_lanes` are those in which the arc with `bit` is a tie.
#[derive(Clone, Copy)]
pub(crate) struct TieUpdate {
    pub(crate) bit: u32,
    pub(crate) lanes: LaneMask,
    pub(crate) tied_lanes: LaneMask,
}

/// A set of the bits of [`Bundles`], or of routers. The last word is not zero.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ties(Arc<[u64]>);

impl Ties {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub(crate) fn contains(&self, bit: u32) -> bool {
        self.0.get(bit as usize / 64).is_some_and(|word| word >> (bit % 64) & 1 != 0)
    }

    pub(crate) fn from_bits(bits: impl Iterator<Item = u32>) -> Self {
        let mut words = Vec::new();
        for bit in bits {
            words.resize(words.len().max(bit as usize / 64 + 1), 0);
            words[bit as usize / 64] |= 1 << (bit % 64);
        }
        Self::from_words(words)
    }

    /// Returns the set of each of the first `lane_count` lanes. Each of `bits` is below `bit_count`, and comes with its lanes.
    pub(crate) fn from_lanes(
        lane_count: usize,
        bit_count: usize,
        bits: impl Iterator<Item = (u32, LaneMask)>,
    ) -> Vec<Self> {
        let mut rows = vec![[0u64; LANE_COUNT]; bit_count.div_ceil(64)];
        for (bit, lanes) in bits {
            iterate_lanes(lanes).for_each(|lane| rows[bit as usize / 64][lane] |= 1 << (bit % 64));
        }
        (0..lane_count).map(|lane| Self::from_words(rows.iter().map(|row| row[lane]).collect())).collect()
    }

    fn from_words(mut words: Vec<u64>) -> Self {
        while words.pop_if(|word| *word == 0).is_some() {}
        Self(words.into())
    }

    /// Applies `updates`, which are sorted by bit and distinct, to the set of each lane. One that stays the same is shared.
    pub(crate) fn apply_updates(sets: &mut [Self], updates: &[TieUpdate]) {
        let mut copies = vec![Vec::new(); sets.len()];
        for updates in updates.chunk_by(|left, right| left.bit / 64 == right.bit / 64) {
            let (index, mut updated_lanes, mut added) = (updates[0].bit as usize / 64, [0; 64], [0; LANE_COUNT]);
            for &TieUpdate { bit, lanes, tied_lanes } in updates {
                updated_lanes[bit as usize % 64] = lanes;
                iterate_lanes(tied_lanes).for_each(|lane| added[lane] |= 1 << (bit % 64));
            }
            for (lane, (set, copy)) in sets.iter().zip(&mut copies).enumerate() {
                let old = set.0.get(index).copied().unwrap_or(0);
                let kept = list_word_bits(old, 0).filter(|&bit| updated_lanes[bit as usize] >> lane & 1 == 0);
                let word = kept.fold(added[lane], |word, bit| word | 1 << bit);
                if word != old {
                    copy.extend(if copy.is_empty() { &*set.0 } else { &[] });
                    copy.resize(copy.len().max(index + 1), 0);
                    copy[index] = word;
                }
            }
        }
        for (set, words) in sets.iter_mut().zip(copies).filter(|(_, words)| !words.is_empty()) {
            *set = Self::from_words(words);
        }
    }

    /// Returns the lowest bit of `range` that the set has.
    #[inline]
    pub(crate) fn find_bit(&self, Range { mut start, end }: Range<u32>) -> Option<u32> {
        while start < end {
            match self.0.get(start as usize / 64)? >> (start % 64) {
                0 => start = (start | 63) + 1,
                word => return Some(start + word.trailing_zeros()).filter(|&bit| bit < end),
            }
        }
        None
    }

    #[inline]
    pub(crate) fn list_bits(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&*self.0).flat_map(|(index, &word)| list_word_bits(word, index))
    }

    /// Returns the bits that exactly one of the sets has, in ascending order.
    pub(crate) fn list_differences(&self, other: &Self) -> impl Iterator<Item = u32> {
        let word_count = if Arc::ptr_eq(&self.0, &other.0) { 0 } else { self.0.len().max(other.0.len()) };
        (0..word_count).flat_map(move |index| {
            list_word_bits(self.0.get(index).unwrap_or(&0) ^ other.0.get(index).unwrap_or(&0), index as u32)
        })
    }
}

/// Returns the set bits of `word`, which has `index` in its set.
#[inline]
fn list_word_bits(word: u64, index: u32) -> impl Iterator<Item = u32> {
    let words = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
    words.take_while(|&word| word != 0).map(move |word| 64 * index + word.trailing_zeros())
}

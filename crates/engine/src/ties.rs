//! The *ties* of a table: the arcs that are parallel to a selected one and offer a route of equal rank.

use crate::simd::LaneMask;
use crate::table::FIRST_ARC_SLOT;
use metaroute_network::{ArcId, Network, RouterId};
use std::{ops::Range, sync::Arc};

const NO_BIT: u32 = u32::MAX;

/// Two or more arcs with the same receiver and sender. Their slots are consecutive.
pub(crate) struct Bundle {
    pub(crate) receiver: RouterId,
    pub(crate) sender: RouterId,
    pub(crate) first_slot: u32,
    /// The bit of each arc in [`Ties`].
    pub(crate) bits: Range<u32>,
}

/// The bundles of a network, sorted by receiver and sender.
pub(crate) struct Bundles {
    pub(crate) items: Vec<Bundle>,
    /// By bit.
    arcs: Vec<ArcId>,
    /// By arc. Empty if there are no bundles.
    bits: Vec<u32>,
}

impl Bundles {
    pub(crate) fn new(network: &Network) -> Self {
        let (mut items, mut arcs) = (Vec::new(), Vec::<ArcId>::new());
        for receiver in network.list_routers() {
            let has_same_sender = |&left: &ArcId, &right: &ArcId| network.get_sender(left) == network.get_sender(right);
            let mut first_slot = FIRST_ARC_SLOT;
            for members in network.get_incoming_arcs(receiver).chunk_by(has_same_sender) {
                if members.len() > 1 {
                    let bits = arcs.len() as u32..(arcs.len() + members.len()) as u32;
                    items.push(Bundle { receiver, sender: network.get_sender(members[0]), first_slot, bits });
                    arcs.extend(members);
                }
                first_slot += members.len() as u32;
            }
        }
        let mut bits = vec![NO_BIT; if arcs.is_empty() { 0 } else { network.arc_count() }];
        (0..).zip(&arcs).for_each(|(bit, &arc)| bits[arc.index()] = bit);
        Self { items, arcs, bits }
    }

    /// Returns the indexes of the bundles of `receiver`.
    pub(crate) fn get_incoming(&self, receiver: RouterId) -> Range<usize> {
        let start = self.items.partition_point(|bundle| bundle.receiver < receiver);
        start..start + self.items[start..].iter().take_while(|bundle| bundle.receiver == receiver).count()
    }

    /// Returns the index of the bundle in the opposite direction.
    pub(crate) fn get_reverse(&self, index: usize) -> usize {
        let Bundle { receiver, sender, .. } = self.items[index];
        self.items.partition_point(|bundle| (bundle.receiver, bundle.sender) < (sender, receiver))
    }

    #[inline]
    pub(crate) fn find_bit(&self, arc: ArcId) -> Option<u32> {
        self.bits.get(arc.index()).copied().filter(|&bit| bit != NO_BIT)
    }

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

/// A set of the bits of [`Bundles`]. The last word is not zero.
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

    /// Returns this set with each of `values`, which is a bit and whether the set has it.
    pub(crate) fn set_bits(&self, values: impl Iterator<Item = (u32, bool)>) -> Self {
        let mut changes = values.filter(|&(bit, is_set)| self.contains(bit) != is_set).peekable();
        if changes.peek().is_none() {
            return self.clone();
        }
        let mut words = self.0.to_vec();
        for (bit, is_set) in changes {
            let (index, offset) = (bit as usize / 64, bit % 64);
            words.resize(words.len().max(index + 1), 0);
            words[index] = words[index] & !(1 << offset) | u64::from(is_set) << offset;
        }
        while words.pop_if(|word| *word == 0).is_some() {}
        Self(words.into())
    }

    /// Returns this set after the `updates` of `lane`.
    pub(crate) fn apply_updates(&self, updates: &[TieUpdate], lane: usize) -> Self {
        let updates = updates.iter().filter(|update| update.lanes >> lane & 1 != 0);
        self.set_bits(updates.map(|update| (update.bit, update.tied_lanes >> lane & 1 != 0)))
    }

    /// Returns the bits that exactly one of the sets has, in ascending order.
    pub(crate) fn list_differences(&self, other: &Self) -> impl Iterator<Item = u32> {
        let word_count = if Arc::ptr_eq(&self.0, &other.0) { 0 } else { self.0.len().max(other.0.len()) };
        (0..word_count).flat_map(move |index| {
            let word = self.0.get(index).unwrap_or(&0) ^ other.0.get(index).unwrap_or(&0);
            let words = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
            words.take_while(|&word| word != 0).map(move |word| 64 * index as u32 + word.trailing_zeros())
        })
    }
}

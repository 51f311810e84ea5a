//! The routes of one destination class at rest.
//!
//! A route shrinks to its *slot*: the index of the selected candidate, in tie-break order. Its path is the chain of
//! next hops, and its weight is recomputed along that path. A slot takes one byte, or more at a hub.

use crate::packet_tables::Derivation;
use crate::ties::{Bundles, Ties};
use crate::{SlotIndex, Totals, Violation, ViolationKind};
use itertools::{Either, Itertools};
use metaroute_network::{ArcId, DestinationId, Network, RouterId};
use std::sync::{Arc, OnceLock};
use std::{borrow::Cow, ops::Range};

pub(crate) const PROHIBITED_SLOT: u32 = 0;
pub(crate) const ORIGINATED_SLOT: u32 = 1;
/// The slot of the first of a router's incoming arcs; the others follow.
pub const FIRST_ARC_SLOT: u32 = 2;

/// A table shares its words only while its patch has at most one entry for this many of them.
const WORDS_PER_PATCH_ENTRY: usize = 4;

/// What a router has selected for a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Selection {
    Prohibited,
    Originated,
    Learned(ArcId),
}

impl Selection {
    #[inline]
    pub(crate) fn from_slot(network: &Network, router: RouterId, slot: u32) -> Self {
        match slot {
            PROHIBITED_SLOT => Self::Prohibited,
            ORIGINATED_SLOT => Self::Originated,
            _ => Self::Learned(network.get_incoming_arcs(router)[(slot - FIRST_ARC_SLOT) as usize]),
        }
    }
}

/// The meaning of each byte of a [`Table`].
pub(crate) struct TableFormat {
    pub(crate) network: Network,
    /// The hosted routers, in ascending order.
    pub(crate) routers: Vec<RouterId>,
    /// An index into `routers` and a shift within the slot: first every low byte, then the higher bytes of hubs.
    pub(crate) bytes: Vec<(u32, u32)>,
    /// By index into `routers`: whether the slot has more than one byte.
    is_hub: Vec<bool>,
    hosts_all_routers: bool,
    pub(crate) bundles: Bundles,
    slot_index: OnceLock<SlotIndex>,
}

impl TableFormat {
    pub(crate) fn new(network: &Network, routers: &[RouterId], is_multipath: bool) -> Self {
        let mut bytes: Vec<_> = (0..routers.len() as u32).map(|router_index| (router_index, 0)).collect();
        for (router_index, &router) in (0..).zip(routers) {
            let max_slot = network.get_incoming_arcs(router).len() as u32 + FIRST_ARC_SLOT - 1;
            bytes.extend(
                [8, 16, 24].into_iter().filter(|shift| max_slot >> shift != 0).map(|shift| (router_index, shift)),
            );
        }
        let (mut is_hub, hosts_all_routers) = (vec![false; routers.len()], routers.len() == network.router_count());
        bytes[routers.len()..].iter().for_each(|&(hub, _)| is_hub[hub as usize] = true);
        Self {
            network: network.clone(),
            routers: routers.to_vec(),
            bytes,
            is_hub,
            hosts_all_routers,
            bundles: Bundles::new(network, is_multipath),
            slot_index: OnceLock::new(),
        }
    }

    /// Returns the index and the shift of each byte of a router's slot.
    #[inline]
    fn list_bytes(&self, router_index: usize) -> impl Iterator<Item = (usize, u32)> {
        let high_bytes = self.get_high_bytes();
        let start = high_bytes.partition_point(|&(hub, _)| (hub as usize) < router_index);
        let shifts = high_bytes[start..]
            .iter()
            .take_while(move |(hub, _)| *hub as usize == router_index)
            .map(|&(_, shift)| shift);
        [(router_index, 0)].into_iter().chain((self.routers.len() + start..).zip(shifts))
    }

    #[inline]
    fn get_high_bytes(&self) -> &[(u32, u32)] {
        &self.bytes[self.routers.len()..]
    }
}

/// What the audit found in a [`Table`].
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub routed_count: u64,
    /// The sum of `h("router next_hop")` over the routers that have a route.
    pub hash_sum: u64,
    pub violations: Vec<(RouterId, ViolationKind)>,
}

impl Findings {
    /// Accounts for the change of the slot of `router` from `old` to `new`.
    pub(crate) fn replace_slot(&mut self, network: &Network, router: RouterId, [old, new]: [u32; 2]) {
        let [old_hash, new_hash] = [old, new].map(|slot| match Selection::from_slot(network, router, slot) {
            Selection::Prohibited => 0,
            Selection::Originated => network.get_origin_hash(router),
            Selection::Learned(arc) => network.get_arc_hash(arc),
        });
        self.hash_sum = self.hash_sum.wrapping_add(new_hash).wrapping_sub(old_hash);
        self.routed_count = self.routed_count + u64::from(new != PROHIBITED_SLOT) - u64::from(old != PROHIBITED_SLOT);
    }

    /// Returns the totals of a class of `destinations`, without its route changes. `prefix_hash` is the sum of their
    /// digest factors.
    pub fn compute_totals(&self, destinations: &[DestinationId], prefix_hash: u64, live_count: u64) -> Totals {
        let prefix_count = destinations.len() as u64;
        let locate_violation = |&(router, kind)| Violation { kind, router, destination: destinations[0] };
        Totals {
            routed_count: self.routed_count * prefix_count,
            prohibited_count: live_count.saturating_sub(self.routed_count) * prefix_count,
            route_change_count: 0,
            violation_count: self.violations.len() as u64 * prefix_count,
            class_count: 1,
            digest: self.hash_sum.wrapping_mul(prefix_hash),
            violations: self.violations.iter().map(locate_violation).collect(),
        }
    }
}

/// The selection of each router for one destination class.
#[derive(Clone)]
pub struct Table {
    pub(crate) format: Arc<TableFormat>,
    /// The bytes that `format` lists, eight to a word in little-endian order.
    pub(crate) words: Arc<Vec<u64>>,
    /// The slots that replace those in `words`, sorted by the index of the router.
    patch: Vec<(u32, u32)>,
    pub(crate) findings: Findings,
    /// Empty unless the table hosts every router.
    pub(crate) ties: Ties,
    /// Only in a packet table.
    pub(crate) derivation: Option<Box<Derivation>>,
    /// The routers that discard, each as the bit of its id. A table that is derived from this one starts with none.
    pub(crate) discards: Ties,
}

impl Table {
    pub(crate) fn new(format: Arc<TableFormat>, words: Vec<u64>, findings: Findings) -> Self {
        Self {
            format,
            words: Arc::new(words),
            patch: Vec::new(),
            findings,
            ties: Ties::default(),
            derivation: None,
            discards: Ties::default(),
        }
    }

    /// Returns this table with the slots of `patch`, each given with the index of its router.
    pub(crate) fn apply_patch(&self, mut patch: Vec<(u32, u32)>, violations: Vec<(RouterId, ViolationKind)>) -> Self {
        let mut findings = Findings { violations, ..self.findings };
        for &(router_index, slot) in &patch {
            let slots = [self.get_slot(router_index as usize), slot];
            findings.replace_slot(&self.format.network, self.format.routers[router_index as usize], slots);
        }
        patch.extend(&self.patch);
        Self {
            format: self.format.clone(),
            words: self.words.clone(),
            patch,
            findings,
            ties: self.ties.clone(),
            derivation: None,
            discards: Ties::default(),
        }
        .normalize_patch()
    }

    /// Returns a table in another `format`. Each of `runs` moves the lowest bytes of some routers to a new first index.
    /// `patch` has the slots of the others.
    pub(crate) fn move_routers(
        &self,
        format: &Arc<TableFormat>,
        runs: &[(Range<usize>, usize)],
        mut patch: Vec<(u32, u32)>,
        findings: Findings,
        ties: Ties,
    ) -> Self {
        let has_same_routers = [format, &self.format].iter().all(|format| runs == [(0..format.routers.len(), 0)]);
        let words = if has_same_routers && format.get_high_bytes() == self.format.get_high_bytes() {
            patch.extend(&self.patch);
            self.words.clone()
        } else {
            let old_bytes = self.slot_words().iter().flat_map(|word| word.to_le_bytes()).collect_vec();
            let mut bytes = vec![0; format.bytes.len().next_multiple_of(8)];
            for (old_range, start) in runs {
                bytes[*start..][..old_range.len()].copy_from_slice(&old_bytes[old_range.clone()]);
            }
            Arc::new(bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect())
        };
        Self { format: format.clone(), words, patch, findings, ties, derivation: None, discards: Ties::default() }
            .normalize_patch()
    }

    /// Sorts the patch, in which the first entry of a router counts, and writes a large one into a copy of the words.
    fn normalize_patch(mut self) -> Self {
        let mut patch = std::mem::take(&mut self.patch);
        patch.sort_by_key(|&(router_index, _)| router_index);
        patch.dedup_by_key(|&mut (router_index, _)| router_index);
        patch.retain(|&(router_index, slot)| self.get_slot(router_index as usize) != slot);
        self.patch = patch;
        if self.patch.len() > self.words.len().div_ceil(WORDS_PER_PATCH_ENTRY) {
            (self.words, self.patch) = (Arc::new(self.slot_words().into_owned()), Vec::new());
        }
        self
    }

    /// Returns the selection of `router`, which is prohibited if this table does not host it.
    #[inline]
    pub fn get_selection(&self, router: RouterId) -> Selection {
        Selection::from_slot(&self.format.network, router, self.find_slot(router))
    }

    #[inline]
    pub(crate) fn find_slot(&self, router: RouterId) -> u32 {
        let TableFormat { routers, hosts_all_routers, .. } = &*self.format;
        let router_index = if *hosts_all_routers { Ok(router.index()) } else { routers.binary_search(&router) };
        router_index.map_or(PROHIBITED_SLOT, |router_index| self.get_slot(router_index))
    }

    /// Returns whether `arc` is in the bundle of the arc that its receiver selects, and offers a route of equal rank.
    #[inline]
    pub fn is_tie(&self, arc: ArcId) -> bool {
        !self.ties.is_empty() && self.format.bundles.find_bit(arc).is_some_and(|bit| self.ties.contains(bit))
    }

    #[inline]
    pub fn has_ties_at(&self, router: RouterId) -> bool {
        !self.ties.is_empty() && self.ties.find_bit(self.format.bundles.get_incoming_bits(router)).is_some()
    }

    /// Returns the ties of the arc that `router` selects, in tie-break order.
    #[inline]
    pub fn list_ties_at(&self, router: RouterId) -> impl Iterator<Item = ArcId> {
        let mut bits = self.format.bundles.get_incoming_bits(router);
        std::iter::from_fn(move || {
            let bit = self.ties.find_bit(bits.clone())?;
            bits.start = bit + 1;
            Some(self.format.bundles.get_arc(bit))
        })
    }

    /// As [`Self::is_tie`], for the arc of `router` with `slot`.
    pub(crate) fn is_tied_slot(&self, router: RouterId, slot: u32) -> bool {
        !self.ties.is_empty()
            && matches!(Selection::from_slot(&self.format.network, router, slot), Selection::Learned(arc) if self.is_tie(arc))
    }

    /// Returns the arcs for which [`Self::is_tie`] holds.
    #[inline]
    pub fn list_ties(&self) -> impl Iterator<Item = ArcId> {
        self.ties.list_bits().map(|bit| self.format.bundles.get_arc(bit))
    }

    /// Returns whether `router` ends the packets that match its route, by a `discard` rule or as the origin of an aggregate.
    #[inline]
    pub fn is_discarding(&self, router: RouterId) -> bool {
        self.discards.contains(router.0)
    }

    /// Returns the routers for which [`Self::is_discarding`] holds, in ascending order.
    pub fn list_discarding_routers(&self) -> impl Iterator<Item = RouterId> {
        self.discards.list_bits().map(RouterId)
    }

    /// Returns the routers that discard in exactly one of the tables, whose networks must have the same routers.
    pub fn list_discard_differences(&self, other: &Self) -> impl Iterator<Item = RouterId> {
        self.discards.list_differences(&other.discards).map(RouterId)
    }

    /// Returns the arcs that are a tie in exactly one of the tables, whose networks must have the same topology.
    pub fn list_tie_differences(&self, other: &Self) -> impl Iterator<Item = ArcId> {
        if self.format.bundles.is_multipath == other.format.bundles.is_multipath {
            return Either::Left(self.ties.list_differences(&other.ties).map(|bit| self.format.bundles.get_arc(bit)));
        }
        let arcs = self.list_ties().chain(other.list_ties());
        Either::Right(arcs.filter(|&arc| self.is_tie(arc) != other.is_tie(arc)))
    }

    /// Returns the slot of each hosted router modulo 256, eight to a word in little-endian order; other bytes follow.
    /// A slot is 0 for prohibited, 1 for originated, or 2 plus an index into [`Network::get_incoming_arcs`].
    /// A table that was repaired from another has to copy the words.
    pub fn slot_words(&self) -> Cow<'_, [u64]> {
        let mut words = Cow::from(self.words.as_slice());
        for &(router_index, slot) in &self.patch {
            for (index, shift) in self.format.list_bytes(router_index as usize) {
                let (word, offset) = (&mut words.to_mut()[index / 8], index % 8 * 8);
                *word = *word & !(0xff << offset) | u64::from(slot >> shift & 0xff) << offset;
            }
        }
        words
    }

    /// Returns the index for the bytes of [`Self::slot_words`], which all tables of a simulation share.
    pub fn load_slot_index(&self) -> &SlotIndex {
        self.format.slot_index.get_or_init(|| SlotIndex::new(&self.format.network))
    }

    /// Returns whether [`Self::for_each_difference`] with `other` reads only the patches of the two tables.
    pub fn shares_words_with(&self, other: &Table) -> bool {
        Arc::ptr_eq(&self.words, &other.words)
    }

    /// Returns the number of routers that have a route.
    pub fn routed_count(&self) -> u64 {
        self.findings.routed_count
    }

    /// Calls `visit(router, own, other)` for each router whose selection differs in `other`. The networks of both
    /// tables must have the same topology.
    #[inline]
    pub fn for_each_difference(&self, other: &Table, mut visit: impl FnMut(RouterId, Selection, Selection)) {
        let TableFormat { network, routers, .. } = &*self.format;
        self.for_each_differing_index(other, |index| {
            let [own, other] =
                [self, other].map(|table| Selection::from_slot(network, routers[index], table.get_slot(index)));
            visit(routers[index], own, other);
        });
    }

    /// As [`Self::for_each_difference`], but faster, because it decodes no selection.
    #[inline]
    pub fn for_each_differing_router(&self, other: &Table, mut visit: impl FnMut(RouterId)) {
        self.for_each_differing_index(other, |index| visit(self.format.routers[index]));
    }

    #[inline]
    fn for_each_differing_index(&self, other: &Table, mut visit: impl FnMut(usize)) {
        let compare_slots = |index: usize| self.get_slot(index) ^ other.get_slot(index);
        if Arc::ptr_eq(&self.words, &other.words) {
            let indexes = self.patch.iter().merge(&other.patch).map(|&(index, _)| index as usize).dedup();
            return indexes.filter(|&index| compare_slots(index) != 0).for_each(visit);
        }
        for (word_index, (own_word, other_word)) in self.slot_words().iter().zip(&*other.slot_words()).enumerate() {
            let mut difference = own_word ^ other_word;
            while difference != 0 {
                let byte_index = difference.trailing_zeros() as usize / 8;
                difference &= !(0xff << (8 * byte_index));
                let (index, shift) = self.format.bytes[8 * word_index + byte_index];
                // A hub is reported at the lowest byte that differs.
                if shift == 0 || compare_slots(index as usize).trailing_zeros() >= shift {
                    visit(index as usize);
                }
            }
        }
    }

    pub(crate) fn count_differences(&self, other: &Table) -> u64 {
        let mut count = 0;
        if !std::ptr::eq(self, other) {
            self.for_each_differing_index(other, |_| count += 1);
        }
        count
    }

    #[inline]
    pub(crate) fn get_slot(&self, router_index: usize) -> u32 {
        match self.patch.binary_search_by_key(&(router_index as u32), |&(router_index, _)| router_index) {
            Ok(index) => self.patch[index].1,
            Err(_) if self.format.is_hub[router_index] => self.get_hub_slot(router_index),
            Err(_) => self.get_byte(router_index),
        }
    }

    #[inline(never)]
    fn get_hub_slot(&self, router_index: usize) -> u32 {
        self.format.list_bytes(router_index).fold(0, |slot, (index, shift)| slot | self.get_byte(index) << shift)
    }

    #[inline]
    fn get_byte(&self, index: usize) -> u32 {
        u32::from((self.words[index / 8] >> (index % 8 * 8)) as u8)
    }
}

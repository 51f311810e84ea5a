//! The inner loop of a diff, which is on the critical path of a verdict.
//!
//! A change that reranks every route has tens of millions of changed (class, router) pairs. So the loop compares the
//! tables' slot bytes 64 routers at a time, and counts by slot, in counters that are in router order. Slots are
//! converted to links once, at the end.

use super::summary::{ChangeCounts, DenseCounters};
use super::{NEW, OLD, SimulationPair, TablePair};
use crate::ChangeKind;
use crate::path::get_arc;
use itertools::{Itertools, izip};
use metaroute_engine::{FIRST_ARC_SLOT, Selection};
use metaroute_network::{ArcId, DestinationId, Network, RouterId};

const CHUNK_SIZE: usize = 64;

pub(super) struct SlotLayout<'a> {
    network: &'a Network,
    /// The index of each router's first counter, then the number of counters.
    offsets: Vec<u32>,
    /// A bit for each router at which different bytes mean different next hops, and equal bytes equal ones.
    simple_masks: Vec<u64>,
    /// The others: routers with parallel links, or with more slots than a byte holds.
    complex_routers: Vec<RouterId>,
}

impl<'a> SlotLayout<'a> {
    pub(super) fn new(network: &'a Network) -> Self {
        let mut simple_masks = vec![0; network.router_count().div_ceil(CHUNK_SIZE)];
        let (mut offsets, mut complex_routers) = (vec![0], Vec::new());
        for router in 0..network.router_count() {
            let arcs = network.get_incoming_arcs(RouterId::from_index(router));
            let slot_count = FIRST_ARC_SLOT as usize + arcs.len();
            offsets.push(offsets[router] + slot_count as u32);
            if slot_count <= 256 && arcs.iter().map(|&arc| network.get_sender(arc)).dedup().count() == arcs.len() {
                simple_masks[router / CHUNK_SIZE] |= 1 << (router % CHUNK_SIZE);
            } else {
                complex_routers.push(RouterId::from_index(router));
            }
        }
        Self { network, offsets, simple_masks, complex_routers }
    }
}

pub(super) struct SlotCounters<'a> {
    layout: &'a SlotLayout<'a>,
    counters: DenseCounters,
    /// The net change in the number of routes that select each slot of each simple router.
    slots: Vec<i64>,
    /// For each chunk of routers and kind: the routers that changed in the last tables that had a change.
    change_masks: Vec<[u64; 3]>,
}

impl<'a> SlotCounters<'a> {
    pub(super) fn new(layout: &'a SlotLayout) -> Self {
        let slot_count = layout.offsets[layout.network.router_count()];
        Self {
            layout,
            counters: DenseCounters::new(layout.network),
            slots: vec![0; slot_count as usize],
            change_masks: vec![[0; 3]; layout.simple_masks.len()],
        }
    }

    /// Counts each change between `tables` `weight` times. Returns the number of routers with each kind of change.
    pub(super) fn add_tables(&mut self, tables: &TablePair, weight: u64) -> ChangeCounts {
        let mut counts = ChangeCounts::default();
        let words = [tables.old, tables.new].map(|table| table.slot_words());
        let [old, new] = words.each_ref().map(|words| words.chunks(CHUNK_SIZE / 8));
        let (offsets, routers) = (self.layout.offsets.chunks(CHUNK_SIZE), self.counters.routers.chunks_mut(CHUNK_SIZE));
        let slots = &mut self.slots[..];
        self.change_masks.fill([0; 3]);
        let chunks = izip!(old, new, &self.layout.simple_masks, offsets, routers, &mut self.change_masks);
        for (old, new, simple_mask, offsets, routers, change_masks) in chunks {
            let different = find_nonzero_bytes(old.iter().zip(new).map(|(old, new)| old ^ new)) & simple_mask;
            if different == 0 {
                continue;
            }
            let (was_routed, is_routed) =
                (find_nonzero_bytes(old.iter().copied()), find_nonzero_bytes(new.iter().copied()));
            let (old, new) = (unpack_bytes(old), unpack_bytes(new));
            *change_masks = [different & !is_routed, different & !was_routed, different & was_routed & is_routed];
            for (kind, mut mask) in change_masks.iter().copied().enumerate() {
                counts.0[kind] += u64::from(mask.count_ones());
                while mask != 0 {
                    let index = mask.trailing_zeros() as usize;
                    mask &= mask - 1;
                    routers[index].0[kind] += weight;
                    slots[offsets[index] as usize + usize::from(old[index])] -= weight as i64;
                    slots[offsets[index] as usize + usize::from(new[index])] += weight as i64;
                }
            }
        }
        self.add_complex_routers(tables, weight, &mut counts);
        counts
    }

    fn add_complex_routers(&mut self, tables: &TablePair, weight: u64, counts: &mut ChangeCounts) {
        for &router in &self.layout.complex_routers {
            let Some(kind) = tables.classify_change(router) else { continue };
            counts.0[kind as usize] += 1;
            let arcs = [tables.old, tables.new].map(|table| get_arc(table.get_selection(router)));
            self.add_change(router, kind, arcs, weight);
        }
    }

    /// Like [`Self::add_tables`], for networks whose slots differ or for a prefix that one of them lacks.
    pub(super) fn add_matched_routers(
        &mut self,
        pair: &SimulationPair,
        destinations: [Option<DestinationId>; 2],
        weight: u64,
    ) -> ChangeCounts {
        let mut counts = ChangeCounts::default();
        let tables = [OLD, NEW].map(|side| pair.simulations[side].find_table(destinations[side]?));
        self.change_masks.fill([0; 3]);
        let mut routers = Vec::new();
        match tables {
            [Some(old), Some(new)] => pair.append_changed_routers([old, new], &mut routers),
            _ => routers.extend(self.layout.network.list_routers()),
        }
        for router in routers.into_iter().filter(|&router| self.layout.network.is_router_live(router)) {
            let ids = [pair.match_router(NEW, router), Some(router)];
            let [old, new] = [OLD, NEW].map(|side| {
                tables[side].zip(ids[side]).map_or(Selection::Prohibited, |(table, id)| table.get_selection(id))
            });
            let Some(kind) = pair.classify_change(ids, [old, new]) else { continue };
            counts.0[kind as usize] += 1;
            self.add_change(
                router,
                kind,
                [get_arc(old).and_then(|arc| pair.match_arc(OLD, arc)), get_arc(new)],
                weight,
            );
        }
        counts
    }

    pub(super) fn add_change(&mut self, router: RouterId, kind: ChangeKind, arcs: [Option<ArcId>; 2], weight: u64) {
        self.change_masks[router.index() / CHUNK_SIZE][kind as usize] |= 1 << (router.index() % CHUNK_SIZE);
        self.counters.add_change(router, kind, arcs, weight);
    }

    /// Returns whether the last tables that were added have a change of `kind` at `router`.
    pub(super) fn has_changed(&self, router: RouterId, kind: ChangeKind) -> bool {
        self.change_masks[router.index() / CHUNK_SIZE][kind as usize] >> (router.index() % CHUNK_SIZE) & 1 == 1
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.counters.merge(&other.counters);
        self.slots.iter_mut().zip(&other.slots).for_each(|(change, other)| *change += other);
    }

    pub(super) fn finish(mut self) -> DenseCounters {
        for (router, (&start, &end)) in (0..).map(RouterId).zip(self.layout.offsets.iter().tuple_windows()) {
            let changes = &self.slots[(start + FIRST_ARC_SLOT) as usize..end as usize];
            for (&arc, change) in self.layout.network.get_incoming_arcs(router).iter().zip(changes) {
                self.counters.links[arc.link().index()] += change;
            }
        }
        self.counters
    }
}

/// Returns a mask whose bit `i` is set if byte `i` of at most eight `words` is not zero.
#[inline]
fn find_nonzero_bytes(words: impl DoubleEndedIterator<Item = u64>) -> u64 {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    // Multiplying by this moves bit 0 of byte `i` to bit `56 + i`.
    const GATHER_FACTOR: u64 = 0x0102_0408_1020_4080;
    words.rfold(0, |mask, word| {
        let high_bits = (((word & LOW_BITS) + LOW_BITS) | word) & !LOW_BITS;
        mask << 8 | (high_bits >> 7).wrapping_mul(GATHER_FACTOR) >> 56
    })
}

#[inline]
fn unpack_bytes(words: &[u64]) -> [u8; CHUNK_SIZE] {
    let mut bytes = [0; CHUNK_SIZE];
    bytes.as_chunks_mut().0.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    bytes
}

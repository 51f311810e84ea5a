//! One block of a shard at rest.
//!
//! In a stable state all paths through a router agree on its slot. So the paths that a shard has received shrink to one
//! slot for each remote router on any of them. A router selects few distinct slots in a block, so each is stored once,
//! with its lanes.

use super::border::Border;
use super::path::Hop;
use super::scan::Scan;
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use crate::block::{SlotLanes, SlotTable};
use crate::simd::LaneMask;
use crate::table::{Findings, PROHIBITED_SLOT};
use itertools::Itertools;
use metaroute_network::RouterId;
use std::sync::{Arc, Mutex};

pub(super) struct StoredBlock {
    pub(super) border: Arc<Border>,
    /// By candidate: the lanes in which it is selected.
    pub(super) selections: SparseMasks,
    /// By import and by export: the lanes in which its route is advertised.
    pub(super) imported: SparseMasks,
    pub(super) exported: SparseMasks,
    /// By lane, for the hosted routers.
    pub(super) findings: Vec<Findings>,
    /// The last scan of this block, by any stable state that shares it.
    pub(super) scan: Mutex<Option<Scan>>,
}

/// The routes of one class.
#[derive(Clone, Copy)]
pub(super) struct StoredLane<'a> {
    pub(super) block: &'a Arc<StoredBlock>,
    pub(super) lane: usize,
}

impl StoredBlock {
    /// Returns a block that has `sources` in its lanes. A lane without a source has no routes.
    pub(super) fn gather_lanes(border: &Arc<Border>, sources: &[Option<StoredLane>]) -> Arc<Self> {
        let moves = list_moves(sources.iter().copied());
        if let [(block, 0, lanes)] = moves[..]
            && [block.findings.len(), lanes.count_ones() as usize] == [sources.len(); 2]
        {
            return block.clone();
        }
        let gather_masks = |length, get_masks: fn(&Self) -> &SparseMasks| {
            let mut builder = SparseMasksBuilder::new(length);
            for &(block, distance, lanes) in &moves {
                get_masks(block)
                    .for_each_mask(|index, mask| builder.add_lanes(index, mask.rotate_left(distance) & lanes));
            }
            builder.take_masks()
        };
        let get_findings = |source: &Option<StoredLane>| source.map(|source| source.get_findings().clone());
        Arc::new(Self {
            border: border.clone(),
            selections: gather_masks(border.hops.candidate_count(), |block| &block.selections),
            imported: gather_masks(border.imports.len(), |block| &block.imported),
            exported: gather_masks(border.exports.len(), |block| &block.exported),
            findings: sources.iter().map(get_findings).map(Option::unwrap_or_default).collect(),
            scan: Mutex::default(),
        })
    }

    /// Visits the slots that `hop` selects in `lanes`.
    #[inline]
    pub(super) fn for_each_slot(&self, hop: Hop, lanes: LaneMask, mut visit: impl FnMut(u32, LaneMask)) {
        self.selections.for_each_in_range(hop.list_candidates(), |candidate, selected| {
            if selected & lanes != 0 {
                visit(hop.get_slot(candidate), selected & lanes);
            }
        });
    }

    /// Returns, for each lane, the number of `routers` whose slot differs from that in the lane's entry of `others`.
    pub(super) fn count_differences(&self, routers: &[RouterId], others: &[Option<StoredLane>]) -> Vec<u64> {
        let count_new_routes = |(other, findings): (&Option<_>, &Findings)| other.map_or(findings.routed_count, |_| 0);
        let mut counts = others.iter().zip(&self.findings).map(count_new_routes).collect_vec();
        for (other, distance, lanes) in list_moves(others.iter().copied()) {
            if distance == 0 && std::ptr::eq(self, &**other) {
                continue;
            }
            for &router in routers {
                let (candidates, mut routed, mut unchanged) =
                    (self.border.hops.get_hop(router).list_candidates(), 0, 0);
                self.selections.for_each_in_range(candidates.clone(), |_, mask| routed |= mask);
                other.selections.for_each_in_range(candidates, |candidate, mask| {
                    routed |= mask.rotate_left(distance);
                    unchanged |= mask.rotate_left(distance) & self.selections.get_mask(candidate);
                });
                crate::simd::iterate_lanes(lanes & routed & !unchanged).for_each(|lane| counts[lane] += 1);
            }
        }
        counts
    }
}

/// Groups `sources` by their block and by the rotation that takes each to the lane of its index. Returns those lanes too.
fn list_moves<'a>(sources: impl Iterator<Item = Option<StoredLane<'a>>>) -> Vec<(&'a Arc<StoredBlock>, u32, LaneMask)> {
    let mut moves = Vec::<(_, _, LaneMask)>::new();
    for (target, StoredLane { block, lane }) in
        sources.enumerate().filter_map(|(target, source)| Some((target, source?)))
    {
        let distance = target.wrapping_sub(lane) as u32 % LaneMask::BITS;
        match moves
            .iter_mut()
            .find(|&&mut (other, other_distance, _)| Arc::ptr_eq(block, other) && distance == other_distance)
        {
            Some((_, _, lanes)) => *lanes |= 1 << target,
            None => moves.push((block, distance, 1 << target)),
        }
    }
    moves
}

impl<'a> StoredLane<'a> {
    pub(super) fn get_findings(self) -> &'a Findings {
        &self.block.findings[self.lane]
    }

    pub(super) fn get_slot(self, router: RouterId) -> u32 {
        let mut selected = PROHIBITED_SLOT;
        self.block.for_each_slot(self.block.border.hops.get_hop(router), 1 << self.lane, |slot, _| selected = slot);
        selected
    }
}

impl SlotTable for StoredBlock {
    fn list_slots(&self, router: RouterId, lanes: LaneMask, slots: &mut Vec<SlotLanes>) {
        self.for_each_slot(self.border.hops.get_hop(router), lanes, |slot, lanes| slots.push((slot, lanes)));
    }

    fn get_imported_lanes(&self, router: RouterId) -> LaneMask {
        self.border.find_import(router).map_or(0, |import| self.imported.get_mask(import))
    }
}

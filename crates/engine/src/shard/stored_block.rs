//! One block of a shard at rest.
//!
//! In a stable state all paths through a router agree on its slot. So the paths that a shard has received shrink to one
//! slot for each remote router on any of them. A router selects few distinct slots in a block, so each is stored once,
//! with its lanes.

use super::border::Border;
use super::path::Hop;
use super::scan::Scan;
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use crate::block::{NodeLanes, SlotLanes, SlotTable};
use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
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
        let is_identity = |block: &&Arc<Self>| {
            let is_in_place = |(lane, source): (usize, &Option<StoredLane>)| {
                source.is_some_and(|source| source.lane == lane && Arc::ptr_eq(source.block, block))
            };
            block.findings.len() == sources.len() && sources.iter().enumerate().all(is_in_place)
        };
        if let Some(block) = sources[0].map(|source| source.block).filter(is_identity) {
            return block.clone();
        }
        let moves = list_moves(sources);
        let gather_masks = |length, get_masks: fn(&Self) -> &SparseMasks| {
            let mut builder = SparseMasksBuilder::new(length);
            for (block, map) in &moves {
                get_masks(block).for_each_mask(|index, mask| builder.add_lanes(index, map.move_lanes(mask)));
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
    #[inline(always)]
    pub(super) fn for_each_slot(&self, hop: Hop, lanes: LaneMask, mut visit: impl FnMut(u32, LaneMask)) {
        self.selections.for_each_in_range(hop.list_candidates(), |candidate, selected| {
            if selected & lanes != 0 {
                visit(hop.get_slot(candidate), selected & lanes);
            }
        });
    }

    /// Returns, for each router, the lanes in which its path contains one of `routes`.
    pub(super) fn find_dependent_routes(&self, routes: impl Iterator<Item = (RouterId, LaneMask)>) -> Vec<LaneMask> {
        let hops = &self.border.hops;
        // In breadth-first order, the lanes that reach a router by different links mostly continue together.
        let (mut dependent, mut queue) = (vec![0; hops.routers.len()], NodeLanes::new(hops.routers.len()));
        routes.for_each(|(router, lanes)| queue.insert(router.0, lanes));
        while let Some((node, lanes)) = queue.pop() {
            let router = RouterId(node);
            let lanes = lanes & !dependent[router.index()];
            dependent[router.index()] |= lanes;
            for (receiver, candidate) in hops.list_receivers(hops.get_hop(router)) {
                let selected = lanes & self.selections.get_mask(candidate);
                if selected != 0 {
                    queue.insert(receiver.router.0, selected);
                }
            }
        }
        dependent
    }

    /// Returns, for each of `lanes`, the number of `routers` whose path differs from that in `old`.
    pub(super) fn count_path_changes(&self, routers: &[RouterId], old: &Self, lanes: LaneMask) -> [u64; LANE_COUNT] {
        let (hops, mut new_selections, mut counts) = (&self.border.hops, Vec::new(), [0; LANE_COUNT]);
        self.selections.for_each_mask(|candidate, selected| {
            let selected = selected & lanes & !old.selections.get_mask(candidate);
            if selected != 0 {
                new_selections.push((hops.get_receiver(candidate), selected));
            }
        });
        let changed = self.find_dependent_routes(new_selections.into_iter());
        for &router in routers {
            let (hop, mut changed) = (hops.get_hop(router), changed[router.index()]);
            old.for_each_slot(hop, lanes, |slot, lanes| {
                changed |= lanes & !self.selections.get_mask(hop.get_candidate(slot))
            });
            iterate_lanes(changed).for_each(|lane| counts[lane] += 1);
        }
        counts
    }

    /// Returns, for each lane, the number of `routers` whose slot differs from that in the lane's entry of `others`.
    pub(super) fn count_differences(&self, routers: &[RouterId], others: &[Option<StoredLane>]) -> Vec<u64> {
        let count_new_routes = |(other, findings): (&Option<_>, &Findings)| other.map_or(findings.routed_count, |_| 0);
        let mut counts = others.iter().zip(&self.findings).map(count_new_routes).collect_vec();
        for (other, map) in list_moves(others) {
            let lanes = map.move_lanes(LaneMask::MAX);
            if std::ptr::eq(self, &**other) && iterate_lanes(lanes).all(|lane| map.move_lanes(1 << lane) == 1 << lane) {
                continue;
            }
            for &router in routers {
                let (candidates, mut routed, mut unchanged) =
                    (self.border.hops.get_hop(router).list_candidates(), 0, 0);
                self.selections.for_each_in_range(candidates.clone(), |_, mask| routed |= mask);
                other.selections.for_each_in_range(candidates, |candidate, mask| {
                    routed |= map.move_lanes(mask);
                    unchanged |= map.move_lanes(mask) & self.selections.get_mask(candidate);
                });
                iterate_lanes(lanes & routed & !unchanged).for_each(|lane| counts[lane] += 1);
            }
        }
        counts
    }
}

/// For each byte of a mask and each of its values, the lanes that those lanes move to.
struct LaneMap([[LaneMask; 256]; size_of::<LaneMask>()]);

impl LaneMap {
    /// Each of `moves` is a source lane and a target lane.
    fn new(moves: impl Iterator<Item = [usize; 2]>) -> Self {
        let mut tables = [[0; 256]; _];
        moves.for_each(|[source, target]| tables[source / 8][1 << (source % 8)] |= 1 << target);
        for table in &mut tables {
            (1..256usize).for_each(|byte| table[byte] = table[byte & (byte - 1)] | table[1 << byte.trailing_zeros()]);
        }
        Self(tables)
    }

    #[inline]
    fn move_lanes(&self, lanes: LaneMask) -> LaneMask {
        self.0.iter().zip(lanes.to_le_bytes()).fold(0, |moved, (table, byte)| moved | table[usize::from(byte)])
    }
}

/// Lists the blocks of `sources`, each with the map that takes a source to the lane of its index.
fn list_moves<'a>(sources: &[Option<StoredLane<'a>>]) -> Vec<(&'a Arc<StoredBlock>, LaneMap)> {
    let create_map = |block| {
        let find_move = |(target, source): (usize, &Option<StoredLane>)| {
            source.filter(|source| Arc::ptr_eq(source.block, block)).map(|source| [source.lane, target])
        };
        (block, LaneMap::new(sources.iter().enumerate().filter_map(find_move)))
    };
    sources.iter().flatten().map(|source| source.block).unique_by(|block| Arc::as_ptr(block)).map(create_map).collect()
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

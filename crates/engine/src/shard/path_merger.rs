//! Checks the paths that a block has received, and merges them with its hosted routes into one forest for each lane.

use super::context::Context;
use super::imports::Imports;
use super::open_block::OpenBlock;
use super::path::Hop;
use super::path_rows::{ORIGIN_PATHS, PathRows, RowBuffer, compare_paths};
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use super::stored_block::StoredBlock;
use crate::block::{Block, NodeLanes};
use crate::simd::{LaneMask, Simd, Word, iterate_lanes, with_simd};
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use metaroute_network::RouterId;

/// Working memory, which is cleared after each block.
pub(super) struct PathMerger {
    selections: SparseMasksBuilder,
    /// By router: the lanes in which it is on a stored path that is retained.
    retained_lanes: Vec<LaneMask>,
    remainders: Remainders,
    buffer: RowBuffer,
}

/// For each router on an updated path, the part of that path from it on.
struct Remainders {
    paths: PathRows,
    /// By router: the lanes whose next hop is yet to be followed. In breadth-first order, the lanes that reach a router on
    /// different paths mostly continue together.
    queue: NodeLanes,
}

impl Remainders {
    /// Records `lanes` of `row` as the paths of `hop`. Returns the lanes in which it already has another path.
    #[inline(always)]
    fn insert_paths(&mut self, simd: impl Simd, hop: Hop, lanes: LaneMask, row: &[Word]) -> LaneMask {
        let index = hop.router.index();
        let known = lanes & self.paths.get_lanes(index);
        let differing = if known == 0 { 0 } else { known & !compare_paths(simd, self.paths.get_row(index), row) };
        if known != lanes {
            self.paths.copy_lanes(simd, index, lanes & !known, row);
            self.queue.insert(hop.router.0, lanes & !known);
        }
        differing
    }
}

impl PathMerger {
    pub(super) fn new(context: &Context) -> Self {
        let hops = &context.border().hops;
        Self {
            selections: SparseMasksBuilder::new(hops.candidate_count()),
            retained_lanes: vec![0; hops.routers.len()],
            remainders: Remainders { paths: PathRows::default(), queue: NodeLanes::new(hops.routers.len()) },
            buffer: RowBuffer::default(),
        }
    }

    /// Returns the `stored` selections with the updated paths, unless one of those is invalid or disagrees with them. The hosted
    /// routers must have their stored slots. Routers that are no longer on any path stay until their lane is merged.
    pub(super) fn add_paths(
        &mut self,
        context: &Context,
        open: &OpenBlock,
        stored: &StoredBlock,
    ) -> Option<SparseMasks> {
        let (OpenBlock { block, imports, .. }, mut is_valid) = (open, true);
        with_simd!(|simd| self
            .insert_updated_paths(simd, context, (block, imports, Some(stored)), &mut |_, _| is_valid = false));
        if self.selections.is_empty() {
            return is_valid.then(|| stored.selections.clone());
        }
        if is_valid {
            stored.selections.for_each_mask(|candidate, lanes| self.selections.add_lanes(candidate, lanes));
        }
        Some(self.selections.take_masks()).filter(|_| is_valid)
    }

    /// Returns the selections of the block at rest. Calls `on_invalid` for each router at which a received path does not
    /// follow links to an origination, or disagrees with a hosted route or another path. A loop disagrees with itself.
    /// A lane keeps its stored selections unless it has an update or is among the `changed_lanes` of the hosted routers.
    pub(super) fn merge_paths(
        &mut self,
        context: &Context,
        &OpenBlock { ref block, ref imports, active_lanes, .. }: &OpenBlock,
        changed_lanes: LaneMask,
        mut on_invalid: impl FnMut(RouterId, LaneMask),
    ) -> SparseMasks {
        let (model, graph, border, mut slots) = (context.model(), &context.graph, context.border(), Vec::new());
        let merged_lanes =
            imports.updated.iter().fold(changed_lanes, |union, lanes| union | lanes) & block.used_lanes();
        for &router in &graph.format.routers {
            block.list_slots((model, graph), graph.get_node(router), merged_lanes, &mut slots);
            let hop = border.hops.get_hop(router);
            slots.drain(..).for_each(|(slot, lanes)| self.selections.add_lanes(hop.get_candidate(slot), lanes));
        }
        if let Some(stored) = &imports.stored {
            stored
                .selections
                .for_each_mask(|candidate, lanes| self.selections.add_lanes(candidate, lanes & !merged_lanes));
            for (advertiser, advertised, updated) in
                itertools::izip!(&border.imports, &imports.advertised, &imports.updated)
            {
                self.remainders.queue.insert(advertiser.router.0, advertised & !updated & active_lanes & merged_lanes);
            }
            with_simd!(|_simd| self.retain_paths(stored, &mut on_invalid));
        }
        with_simd!(|simd| self.insert_updated_paths(simd, context, (block, imports, None), &mut on_invalid));
        if imports.stored.is_some() {
            self.retained_lanes.fill(0);
        }
        self.selections.take_masks()
    }

    /// Copies the `stored` paths of the queued routes. Those are invalid on which a hosted router has another slot now.
    #[inline(always)]
    fn retain_paths(&mut self, stored: &StoredBlock, on_invalid: &mut impl FnMut(RouterId, LaneMask)) {
        let (Self { selections, retained_lanes, remainders, .. }, hops) = (self, &stored.border.hops);
        while let Some((node, lanes)) = remainders.queue.pop() {
            let router = RouterId(node);
            let hop = hops.get_hop(router);
            retained_lanes[router.index()] |= lanes;
            stored.for_each_slot(hop, lanes, |slot, lanes| {
                match hop.is_hosted {
                    true => on_invalid(router, lanes & !selections.get_mask(hop.get_candidate(slot))),
                    false => selections.add_lanes(hop.get_candidate(slot), lanes),
                }
                if let Some(next) = hops.follow_slot(hop, slot) {
                    remainders.queue.insert(next.router.0, lanes & !retained_lanes[next.router.index()]);
                }
            });
        }
    }

    /// Checks the updated paths against the selections so far and those of `base`, and adds their other routers.
    #[inline(always)]
    fn insert_updated_paths(
        &mut self,
        simd: impl Simd,
        context: &Context,
        (block, imports, base): (&Block, &Imports, Option<&StoredBlock>),
        on_invalid: &mut impl FnMut(RouterId, LaneMask),
    ) {
        let (Self { selections, retained_lanes, remainders, buffer, .. }, border) = (self, context.border());
        remainders.paths.reset(border.hops.routers.len());
        for (import, advertiser) in border.imports.iter().enumerate() {
            let lanes = imports.advertised[import] & imports.updated[import];
            if lanes != 0 {
                remainders.insert_paths(
                    simd,
                    border.hops.get_hop(advertiser.router),
                    lanes,
                    imports.paths.get_row(import),
                );
            }
        }
        while let Some((node, lanes)) = remainders.queue.pop() {
            let router = RouterId(node);
            let hop = border.hops.get_hop(router);
            let mut decided = if hop.is_hosted { LaneMask::MAX } else { retained_lanes[hop.router.index()] };
            base.inspect(|base| base.for_each_slot(hop, lanes, |_, lanes| decided |= lanes));
            // Returns the lanes in which the router has `slot`.
            let mut select_slot = |slot, lanes| {
                selections.add_lanes(hop.get_candidate(slot), lanes & !decided);
                let stored = base.map_or(0, |base| base.selections.get_mask(hop.get_candidate(slot)));
                lanes & (selections.get_mask(hop.get_candidate(slot)) | stored)
            };
            let (row, mut valid) = (remainders.paths.get_row(hop.router.index()), 0);
            let ended = lanes & compare_paths(simd, row, &ORIGIN_PATHS);
            for lane in iterate_lanes(ended) {
                let destination = context.setup.classes.get_destinations(block.classes()[lane])[0];
                if context
                    .model()
                    .network()
                    .get_originations(destination)
                    .iter()
                    .any(|entry| entry.router == hop.router)
                {
                    valid |= select_slot(ORIGINATED_SLOT, 1 << lane);
                }
            }
            if let Some(&first_word) = row.first() {
                let remainder = buffer.remove_hop(simd, (row, lanes), hop.bit_count());
                let continuing = lanes & !compare_paths(simd, remainder, &[]);
                simd.for_each_value(
                    &first_word,
                    (1 << hop.bit_count()) - 1,
                    continuing,
                    #[inline(always)]
                    |link_index, lanes| {
                        let slot = FIRST_ARC_SLOT + link_index as u32;
                        if let Some(next) = border.hops.follow_slot(hop, slot) {
                            valid |= select_slot(slot, lanes) & !remainders.insert_paths(simd, next, lanes, remainder);
                        }
                    },
                );
            }
            if valid != lanes {
                on_invalid(hop.router, lanes & !valid);
                if base.is_some() {
                    return remainders.queue.clear();
                }
            }
        }
    }
}

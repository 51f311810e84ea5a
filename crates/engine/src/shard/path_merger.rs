//! Checks the paths that a block has received, and merges them with its hosted routes into one forest for each lane.

use super::context::Context;
use super::imports::Imports;
use super::open_block::OpenBlock;
use super::path::Hop;
use super::path_rows::{ORIGIN_PATHS, PathRows, RowBuffer, compare_paths};
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use crate::block::{Block, NodeLanes};
use crate::simd::{LaneMask, Simd, Word, iterate_lanes, with_simd};
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use itertools::izip;
use metaroute_network::RouterId;

/// Working memory, which is cleared after each block.
pub(super) struct PathMerger {
    selections: SparseMasksBuilder,
    /// By hosted router: the lanes in which its stored slot no longer applies.
    changed_lanes: Vec<LaneMask>,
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
            changed_lanes: vec![0; hops.routers.len()],
            remainders: Remainders { paths: PathRows::default(), queue: NodeLanes::new(hops.routers.len()) },
            buffer: RowBuffer::default(),
        }
    }

    /// Returns the selections of the block at rest. Calls `on_invalid` for each router at which a received path does not
    /// follow links to an origination, or disagrees with a hosted route or another path. A loop disagrees with itself.
    ///
    /// `changes` has the hosted routes whose slot differs from the stored one. The cost follows those and the updates, so a
    /// remote router that is no longer on any path keeps its slot until its own path changes.
    pub(super) fn merge_paths(
        &mut self,
        context: &Context,
        OpenBlock { block, imports, .. }: &OpenBlock,
        changes: &[(RouterId, LaneMask)],
        mut on_invalid: impl FnMut(RouterId, LaneMask),
    ) -> SparseMasks {
        let (model, graph, hops, mut slots) = (context.model(), &context.graph, &context.border().hops, Vec::new());
        changes.iter().for_each(|&(router, lanes)| self.changed_lanes[router.index()] |= lanes);
        for &router in &graph.format.routers {
            let lanes = if imports.stored.is_some() { self.changed_lanes[router.index()] } else { block.used_lanes() };
            if lanes != 0 {
                block.list_slots((model, graph), graph.get_node(router), lanes, &mut slots);
                let hop = hops.get_hop(router);
                slots.drain(..).for_each(|(slot, lanes)| self.selections.add_lanes(hop.get_candidate(slot), lanes));
            }
        }
        with_simd!(|simd| self.insert_updated_paths(simd, context, (block, imports), &mut on_invalid));
        let added = self.selections.take_masks();
        let Some(stored) = &imports.stored else { return added };
        let mut roots = changes.to_vec();
        added.for_each_mask(|candidate, lanes| {
            let lanes = lanes & !stored.selections.get_mask(candidate);
            roots.extend((lanes != 0).then(|| (hops.get_receiver(candidate), lanes)));
        });
        if roots.is_empty() {
            return stored.selections.clone();
        }
        // A stored path through a router that has another slot now is outdated, so an update must have replaced it.
        let outdated = stored.find_dependent_routes(roots.into_iter());
        for (import, advertised, updated) in izip!(&context.border().imports, &imports.advertised, &imports.updated) {
            on_invalid(import.router, advertised & !updated & outdated[import.router.index()]);
        }
        for (&hop, lanes) in hops.routers.iter().zip(outdated).filter(|&(_, lanes)| lanes != 0) {
            let lanes = if hop.is_hosted { std::mem::take(&mut self.changed_lanes[hop.router.index()]) } else { lanes };
            stored.for_each_slot(hop, lanes, |slot, lanes| self.selections.add_lanes(hop.get_candidate(slot), lanes));
        }
        stored.selections.replace_lanes(&self.selections.take_masks(), &added)
    }

    /// Checks the updated paths against each other and the hosted routes, and adds their remote routers to the selections.
    #[inline(always)]
    fn insert_updated_paths(
        &mut self,
        simd: impl Simd,
        context: &Context,
        (block, imports): (&Block, &Imports),
        on_invalid: &mut impl FnMut(RouterId, LaneMask),
    ) {
        let (Self { selections, changed_lanes, remainders, buffer, .. }, border) = (self, context.border());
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
            // Returns the lanes in which the router has `slot`.
            let mut select_slot = |slot, lanes| {
                let candidate = hop.get_candidate(slot);
                if !hop.is_hosted {
                    selections.add_lanes(candidate, lanes);
                    return lanes;
                }
                let stored = imports.stored.as_ref().map_or(0, |stored| stored.selections.get_mask(candidate));
                lanes & (selections.get_mask(candidate) | stored & !changed_lanes[router.index()])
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
            }
        }
    }
}

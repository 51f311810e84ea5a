//! Checks the paths that a block has received, and merges them with its hosted routes into one forest for each lane.

use super::context::Context;
use super::imports::Imports;
use super::path::Hop;
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use super::stored_block::StoredBlock;
use crate::block::Block;
use crate::simd::LaneMask;
use crate::table::ORIGINATED_SLOT;
use crate::varint::read_varint;
use metaroute_network::{Origination, RouterId};

/// Working memory, which is cleared after each block.
pub(super) struct PathMerger {
    selections: SparseMasksBuilder,
    /// By router: the lanes in which it is on a merged path, and the subset in which that path is an updated one.
    visited_lanes: Vec<[LaneMask; 2]>,
    /// By router: an updated path of the current lane that crosses it, and the length of the remainder from there.
    remainders: Vec<[u32; 2]>,
    stack: Vec<(Hop, LaneMask)>,
}

impl PathMerger {
    pub(super) fn new(context: &Context) -> Self {
        let hops = &context.border().hops;
        let (visited_lanes, remainders) = (vec![[0; 2]; hops.routers.len()], vec![[0; 2]; hops.routers.len()]);
        Self {
            selections: SparseMasksBuilder::new(hops.candidate_count()),
            visited_lanes,
            remainders,
            stack: Vec::new(),
        }
    }

    /// Returns the selections of the block at rest. Calls `on_invalid` for each advertisement whose path does not follow
    /// links to an origination, or disagrees with a hosted router or another path. A loop disagrees with itself.
    pub(super) fn merge_paths(
        &mut self,
        context: &Context,
        (block, imports): (&Block, &Imports),
        mut on_invalid: impl FnMut(RouterId, LaneMask),
    ) -> SparseMasks {
        let (model, graph, border, mut slots) = (context.model(), &context.graph, context.border(), Vec::new());
        for &router in &graph.format.routers {
            block.list_slots((model, graph), graph.get_node(router), block.used_lanes(), &mut slots);
            let hop = border.hops.get_hop(router);
            slots.drain(..).for_each(|(slot, lanes)| self.selections.add_lanes(hop.get_candidate(slot), lanes));
        }
        let mut updated = Vec::new();
        for (import, advertiser) in border.imports.iter().enumerate() {
            let (advertised, updated_lanes) = (imports.advertised[import], imports.updated[import]);
            updated.extend((advertised & updated_lanes != 0).then_some((import, advertised & updated_lanes)));
            if let Some(stored) = imports.stored.as_ref().filter(|_| advertised & !updated_lanes != 0) {
                on_invalid(
                    advertiser.router,
                    self.retain_paths(stored, advertiser.router, advertised & !updated_lanes),
                );
            }
        }
        let mut paths = Vec::new();
        for (lane, &class) in block.classes().iter().enumerate() {
            let originations = model.network().get_originations(context.setup.classes.get_destinations(class)[0]);
            // Independent loads overlap their cache misses.
            let get_path = |&(import, _): &(usize, _)| (border.imports[import].router, imports.get_path(import, lane));
            paths.clear();
            paths.extend(updated.iter().filter(|(_, lanes)| lanes >> lane & 1 == 1).map(get_path));
            for index in 0..paths.len() {
                if self.insert_path(context, (&paths, index), 1 << lane, originations).is_none() {
                    on_invalid(paths[index].0, 1 << lane);
                }
            }
        }
        self.visited_lanes.fill([0; 2]);
        self.selections.take_masks()
    }

    /// Copies the `stored` paths of `router`. Returns the lanes in which a hosted router on them has another slot now.
    #[inline]
    fn retain_paths(&mut self, stored: &StoredBlock, router: RouterId, lanes: LaneMask) -> LaneMask {
        let (Self { selections, visited_lanes, stack, .. }, hops, mut invalid) = (self, &stored.border.hops, 0);
        let mut push_unvisited = |stack: &mut Vec<_>, hop: Hop, lanes: LaneMask| {
            let [visited, _] = &mut visited_lanes[hop.router as usize];
            stack.extend((lanes & !*visited != 0).then_some((hop, lanes & !*visited)));
            *visited |= lanes;
        };
        push_unvisited(stack, hops.get_hop(router), lanes);
        while let Some((hop, lanes)) = stack.pop() {
            stored.for_each_slot(hop, lanes, |slot, lanes| {
                match hop.is_hosted {
                    true => invalid |= lanes & !selections.get_mask(hop.get_candidate(slot)),
                    false => selections.add_lanes(hop.get_candidate(slot), lanes),
                }
                if let Some(next) = hops.follow_slot(hop, slot) {
                    push_unvisited(stack, next, lanes);
                }
            });
        }
        invalid
    }

    /// Adds `paths[index]` to the one lane in `lane_mask`. Returns `None` if it is invalid.
    #[inline]
    fn insert_path(
        &mut self,
        context: &Context,
        (paths, index): (&[(RouterId, &[u8])], usize),
        lane_mask: LaneMask,
        originations: &[Origination],
    ) -> Option<()> {
        let (hops, (router, mut path)) = (&context.border().hops, paths[index]);
        let mut hop = hops.get_hop(router);
        loop {
            let [visited, updated] = self.visited_lanes[hop.router as usize];
            if updated & lane_mask != 0 {
                let [other, length] = self.remainders[hop.router as usize];
                return (length as usize == path.len() && paths[other as usize].1.ends_with(path)).then_some(());
            }
            self.visited_lanes[hop.router as usize] = [visited | lane_mask, updated | lane_mask];
            self.remainders[hop.router as usize] = [index as u32, path.len() as u32];
            let (slot, next) = match read_varint(&mut path) {
                Some(slot) => (slot, Some(hops.follow_slot(hop, slot)?)),
                None => (ORIGINATED_SLOT, None),
            };
            if !hop.is_hosted && visited & lane_mask == 0 {
                self.selections.add_lanes(hop.get_candidate(slot), lane_mask);
            } else if self.selections.get_mask(hop.get_candidate(slot)) & lane_mask == 0 {
                return None;
            }
            let Some(next) = next else {
                return originations.iter().any(|entry| entry.router == hop.router).then_some(());
            };
            hop = next;
        }
    }
}

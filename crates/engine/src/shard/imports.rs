//! The advertisements that an open block has received.

use super::context::Context;
use super::message::UpdateHeader;
use super::path::{Hop, PathArena, PathId, PathTracer, read_path};
use super::stored_block::StoredBlock;
use crate::LANE_COUNT;
use crate::block::{Block, NO_ROUTES, SlotTable};
use crate::simd::{LaneMask, Word, iterate_lanes};
use bytes::Buf;
use std::sync::Arc;

/// Each vector of masks or paths has an entry for each import of the border.
#[derive(Default)]
pub(super) struct Imports {
    /// The block as it was opened, which has the paths that no update has replaced.
    pub(super) stored: Option<Arc<StoredBlock>>,
    pub(super) advertised: Vec<LaneMask>,
    /// The lanes that an update has named since the block was opened.
    pub(super) updated: Vec<LaneMask>,
    /// The lanes that [`super::stale_paths`] has suspended, and those whose path it has found to have no hosted router.
    pub(super) suspended: Vec<LaneMask>,
    pub(super) external: Vec<LaneMask>,
    /// The lanes of `paths` that are valid.
    path_lanes: Vec<LaneMask>,
    pub(super) paths: Vec<[PathId; LANE_COUNT]>,
    arena: PathArena,
    tracer: PathTracer,
    /// The weights of the update in progress.
    row: Vec<Word>,
}

impl Imports {
    /// Starts on a block that has the `stored` advertisements. Those of peers that are no longer connected are dropped.
    pub(super) fn load_routes(&mut self, context: &Context, stored: Option<&Arc<StoredBlock>>) {
        let imports = &context.border().imports;
        self.stored = stored.cloned();
        self.advertised = context.unpack_advertised(imports, stored.map(|stored| &stored.imported));
        [self.updated, self.suspended, self.external, self.path_lanes] = [(); 4].map(|()| vec![0; imports.len()]);
        self.paths.resize(imports.len(), [0; LANE_COUNT]);
        self.arena.clear();
        self.row.resize(context.model().layout.word_count, NO_ROUTES);
    }

    /// Returns a path that has been updated or restored.
    #[inline]
    pub(super) fn get_path(&self, import: usize, lane: usize) -> &[u8] {
        self.arena.get_path(self.paths[import][lane])
    }

    /// Makes `get_path` valid for `lanes`, which must be advertised.
    #[inline]
    pub(super) fn restore_paths(&mut self, import: usize, lanes: LaneMask) {
        let Self { stored: Some(stored), path_lanes, paths, arena, tracer, .. } = self else { return };
        let missing = lanes & !path_lanes[import];
        if missing != 0 {
            path_lanes[import] |= missing;
            let list_slots = |hop: Hop, lanes, slots: &mut _| stored.list_slots(hop.router, lanes, slots);
            let start = (stored.border.imports[import].router, missing);
            tracer.trace_paths(&stored.border.hops, start, list_slots, |_, lanes, path| {
                let id = arena.insert_path(path, &[]);
                iterate_lanes(lanes).for_each(|lane| paths[import][lane] = id);
            });
        }
    }

    /// Applies the first of the `updates` from `peer`, and removes it. Returns `None` if it is malformed.
    pub(super) fn receive_update(
        &mut self,
        context: &Context,
        block: &mut Block,
        peer: usize,
        updates: &mut &[u8],
    ) -> Option<()> {
        let (model, graph, border) = (context.model(), &context.graph, context.border());
        let UpdateHeader { router, withdrawn, offered } = UpdateHeader::decode(updates)?;
        let is_valid = |&import: &usize| border.imports[import].peer == peer && offered & !block.used_lanes() == 0;
        let import = border.find_import(router).filter(is_valid)?;
        let (node, named) = (graph.get_node(router), withdrawn | offered);
        let routed = block.restore_node(model, graph, node, named);
        let [mut repeated, mut worsened] = [0; 2];
        if offered != 0 {
            block.decode_weights(model, updates, offered, &mut self.row)?;
            if offered & routed != 0 {
                [repeated, worsened] = block.compare_routes((model, graph), node, offered & routed, &self.row);
                self.restore_paths(import, repeated);
            }
            let old_paths = self.paths[import];
            self.decode_paths(import, offered, updates)?;
            for lane in iterate_lanes(repeated) {
                repeated ^= LaneMask::from(self.arena.get_path(old_paths[lane]) != self.get_path(import, lane)) << lane;
            }
        }
        self.advertised[import] = self.advertised[import] & !withdrawn | offered;
        self.updated[import] |= named;
        self.suspended[import] &= !named;
        self.external[import] &= !named;
        if withdrawn & routed | worsened != 0 {
            block.request_withdrawal(node, withdrawn & routed | worsened);
            block.spread_withdrawals(model, graph);
        }
        block.import_routes((model, graph), node, offered & !repeated, &self.row);
        Some(())
    }

    fn decode_paths(&mut self, import: usize, mut remaining: LaneMask, bytes: &mut &[u8]) -> Option<()> {
        self.path_lanes[import] |= remaining;
        while remaining != 0 {
            let (lanes, shared_hops) = (bytes.try_get_u32_le().ok()?, read_path(bytes)?);
            for lane in iterate_lanes(lanes & remaining) {
                self.paths[import][lane] = self.arena.insert_path(shared_hops, read_path(bytes)?);
            }
            remaining &= !lanes;
        }
        Some(())
    }
}

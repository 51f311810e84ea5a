//! The advertisements that an open block has received.

use super::context::Context;
use super::message::{UpdateHeader, decode_paths};
use super::path::Hop;
use super::path_rows::{PathRows, RowBuffer, compare_paths};
use super::path_tracer::PathTracer;
use super::stored_block::StoredBlock;
use crate::block::{Block, NO_ROUTES, SlotTable};
use crate::simd::{LaneMask, Word, with_simd};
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
    /// The paths that have been updated or restored.
    pub(super) paths: PathRows,
    /// The weights and the paths of the update in progress.
    row: Vec<Word>,
    buffer: RowBuffer,
}

impl Imports {
    /// Starts on a block that has the `stored` advertisements. Those of peers that are no longer connected are dropped.
    pub(super) fn load_routes(&mut self, context: &Context, stored: Option<&Arc<StoredBlock>>) {
        let imports = &context.border().imports;
        self.stored = stored.cloned();
        self.advertised = context.unpack_advertised(imports, stored.map(|stored| &stored.imported));
        [self.updated, self.suspended, self.external] = [(); 3].map(|()| vec![0; imports.len()]);
        self.paths.reset(imports.len());
        self.row.resize(context.model().layout.word_count, NO_ROUTES);
    }

    /// Returns a row that has the paths in `lanes` of `import`, which must be advertised.
    #[inline]
    pub(super) fn load_paths(&mut self, tracer: &mut PathTracer, import: usize, lanes: LaneMask) -> &[Word] {
        let missing = lanes & !self.paths.get_lanes(import);
        if let Some(stored) = self.stored.as_ref().filter(|_| missing != 0) {
            let list_slots = |hop: Hop, lanes, slots: &mut _, _: &mut _| stored.list_slots(hop.router, lanes, slots);
            let row =
                tracer.trace_paths(&stored.border.hops, (stored.border.imports[import].router, missing), list_slots);
            with_simd!(|simd| self.paths.copy_lanes(simd, import, missing, row));
        }
        self.paths.get_row(import)
    }

    /// Applies an `update` from `peer`. Returns `None` if it is malformed.
    pub(super) fn receive_update(
        &mut self,
        context: &Context,
        (block, tracer): (&mut Block, &mut PathTracer),
        peer: usize,
        mut update: &[u8],
    ) -> Option<()> {
        let (model, graph, border) = (context.model(), &context.graph, context.border());
        let UpdateHeader { router, withdrawn, offered } = UpdateHeader::decode(&mut update)?;
        let is_valid = |&import: &usize| border.imports[import].peer == peer && offered & !block.used_lanes() == 0;
        let import = border.find_import(router).filter(is_valid)?;
        let (node, named) = (graph.get_node(router), withdrawn | offered);
        let routed = block.restore_node(model, graph, node, named);
        let [mut repeated, mut worsened] = [0; 2];
        if offered != 0 {
            block.decode_weights(model, &mut update, offered, &mut self.row)?;
            if offered & routed != 0 {
                [repeated, worsened] = block.compare_routes((model, graph), node, offered & routed, &self.row);
                self.load_paths(tracer, import, repeated);
            }
            let paths = decode_paths(&mut update, offered, &mut self.buffer)?;
            with_simd!(|simd| {
                if repeated != 0 {
                    repeated &= compare_paths(simd, self.paths.get_row(import), paths);
                }
                self.paths.copy_lanes(simd, import, offered, paths);
            });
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
        update.is_empty().then_some(())
    }
}

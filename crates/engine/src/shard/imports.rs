//! The advertisements that an open block has received.

use super::context::Context;
use super::message::UpdateHeader;
use super::path::Hop;
use super::path_rows::{PathRows, compare_paths, trim_row};
use super::path_tracer::PathTracer;
use super::route_codec::RouteCodec;
use super::stored_block::StoredBlock;
use crate::block::{Block, SlotTable};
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
}

impl Imports {
    /// Starts on a block that has the `stored` advertisements. Those of peers that are no longer connected are dropped.
    pub(super) fn load_routes(&mut self, context: &Context, stored: Option<&Arc<StoredBlock>>) {
        let imports = &context.border().imports;
        self.stored = stored.cloned();
        self.advertised = context.unpack_advertised(imports, stored.map(|stored| &stored.imported));
        [self.updated, self.suspended, self.external] = [(); 3].map(|()| vec![0; imports.len()]);
        self.paths.reset(imports.len());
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

    /// Applies the `updates` of one section from `peer`. Returns `None` if they are malformed.
    pub(super) fn receive_section(
        &mut self,
        context: &Context,
        (block, tracer, codec): (&mut Block, &mut PathTracer, &mut RouteCodec),
        peer: usize,
        mut updates: &[u8],
    ) -> Option<()> {
        codec.start_section(context.model());
        while !updates.is_empty() {
            self.receive_update(context, (block, tracer, codec), peer, &mut updates)?;
        }
        Some(())
    }

    fn receive_update(
        &mut self,
        context: &Context,
        (block, tracer, codec): (&mut Block, &mut PathTracer, &mut RouteCodec),
        peer: usize,
        bytes: &mut &[u8],
    ) -> Option<()> {
        let (model, graph, border) = (context.model(), &context.graph, context.border());
        let UpdateHeader { router, withdrawn, offered } = UpdateHeader::decode(bytes)?;
        let is_valid = |&import: &usize| border.imports[import].peer == peer && offered & !block.used_lanes() == 0;
        let import = border.find_import(router).filter(is_valid)?;
        let (node, named) = (graph.get_node(router), withdrawn | offered);
        let routed = block.restore_node(model, graph, node, named);
        let [mut repeated, mut worsened] = [0; 2];
        if offered != 0 {
            codec.decode_routes((model, block), bytes, offered)?;
            if offered & routed != 0 {
                [repeated, worsened] = block.compare_routes((model, graph), node, offered & routed, codec.weights());
                self.load_paths(tracer, import, repeated);
            }
            with_simd!(|simd| {
                let paths = trim_row(simd, codec.paths(), offered);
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
        block.import_routes((model, graph), node, offered & !repeated, codec.weights());
        Some(())
    }
}

//! The advertisements that an open block sends. A peer gets only the routes that the policy lets pass to one of its routers.

use super::border::Advertiser;
use super::context::Context;
use super::imports::Imports;
use super::message::UpdateHeader;
use super::path::{Hop, PathTracer, write_path};
use super::stored_block::StoredBlock;
use crate::block::Block;
use crate::simd::{LaneMask, iterate_lanes};
use metaroute_network::RouterId;

/// Each vector of masks has an entry for each export of the border.
#[derive(Default)]
pub(super) struct Exports {
    pub(super) advertised: Vec<LaneMask>,
    /// The lanes that an update has named since the block was opened.
    pub(super) updated: Vec<LaneMask>,
    /// The lanes in which the peer may have something else than it should.
    pub(super) outdated: Vec<LaneMask>,
    tracer: PathTracer,
}

impl Exports {
    /// Starts on a block that has made the `stored` advertisements. Those to peers that are no longer connected are dropped.
    pub(super) fn load_routes(&mut self, context: &Context, stored: Option<&StoredBlock>) {
        let exports = &context.border().exports;
        self.advertised = context.unpack_advertised(exports, stored.map(|stored| &stored.exported));
        (self.updated, self.outdated) = (vec![0; exports.len()], vec![0; exports.len()]);
    }

    /// Returns the updates for each peer.
    pub(super) fn send_updates(
        &mut self,
        context: &Context,
        phase: usize,
        block: &mut Block,
        imports: &mut Imports,
    ) -> Vec<Vec<u8>> {
        let mut updates = vec![Vec::new(); context.border().peers.len()];
        // The next peer of a router probably gets the same advertisements.
        let (mut cache_key, mut cache) = ((0, 0), Vec::new());
        for (export, &Advertiser { router, peer }) in context.border().exports.iter().enumerate() {
            let outdated = self.outdated[export];
            if outdated == 0 || phase == 0 && context.is_export_deferred[export] {
                continue;
            }
            self.outdated[export] = 0;
            let offered = context.find_exported_lanes(block, export, outdated);
            let withdrawn = self.advertised[export] & outdated & !offered;
            if withdrawn | offered == 0 {
                continue;
            }
            self.advertised[export] = self.advertised[export] & !withdrawn | offered;
            self.updated[export] |= withdrawn | offered;
            UpdateHeader { router, withdrawn, offered }.encode(&mut updates[peer]);
            if offered != 0 {
                if std::mem::replace(&mut cache_key, (router, offered)) != cache_key {
                    cache.clear();
                    self.encode_advertisements(context, (block, imports), cache_key, &mut cache);
                }
                updates[peer].extend_from_slice(&cache);
            }
        }
        updates
    }

    /// A path is the chain of hosted next hops, then the path that the first remote one has advertised.
    fn encode_advertisements(
        &mut self,
        context: &Context,
        (block, imports): (&Block, &mut Imports),
        (router, lanes): (RouterId, LaneMask),
        bytes: &mut Vec<u8>,
    ) {
        let (model, graph, border) = (context.model(), &context.graph, context.border());
        block.encode_weights(model, graph.get_node(router), lanes, bytes);
        let list_slots = |hop: Hop, lanes, slots: &mut _| {
            if hop.is_hosted {
                block.list_slots((model, graph), graph.get_node(hop.router), lanes, slots);
            }
        };
        self.tracer.trace_paths(&border.hops, (router, lanes), list_slots, |last, lanes, hosted_hops| {
            bytes.extend_from_slice(&lanes.to_le_bytes());
            write_path(bytes, hosted_hops);
            let import = border.find_import(last.router).inspect(|&import| imports.restore_paths(import, lanes));
            iterate_lanes(lanes)
                .for_each(|lane| write_path(bytes, import.map_or(&[], |import| imports.get_path(import, lane))));
        });
    }
}

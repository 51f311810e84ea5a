//! The advertisements that an open block has sent, and those that it has yet to send.

use super::border::Advertiser;
use super::context::Context;
use super::imports::Imports;
use super::message::{Sections, UpdateHeader};
use super::path::Hop;
use super::path_rows::PathRows;
use super::path_tracer::PathTracers;
use super::route_codec::RouteCodec;
use super::stored_block::StoredBlock;
use crate::block::Block;
use crate::schedule::{ASCENT_PHASE, Phase};
use crate::simd::{LaneMask, with_simd};
use metaroute_network::RouterId;

/// Each vector of masks has an entry for each export of the border.
#[derive(Default)]
pub(super) struct Exports {
    pub(super) advertised: Vec<LaneMask>,
    /// The lanes that an update has named since the block was opened.
    pub(super) updated: Vec<LaneMask>,
    /// The lanes in which the peer may have something else than it should.
    outdated: Vec<LaneMask>,
    /// The lanes whose advertised path the peer knows to have changed, so that their withdrawal can wait.
    pub(super) reweighted: Vec<LaneMask>,
    /// By export: the first phase in which all its outdated lanes are sent.
    phases: Vec<Phase>,
    /// The exports that the next step examines. An outdated one that is not among them waits for a later phase.
    pending: Vec<u32>,
}

impl Exports {
    /// Starts on a block that has made the `stored` advertisements. Those to peers that are no longer connected are dropped.
    pub(super) fn load_routes(&mut self, context: &Context, stored: Option<&StoredBlock>) {
        let exports = &context.border().exports;
        self.advertised = context.unpack_advertised(exports, stored.map(|stored| &stored.exported));
        [self.updated, self.outdated, self.reweighted] = [(); 3].map(|()| vec![0; exports.len()]);
        self.phases.clone_from(&context.export_phases);
        self.pending.clear();
    }

    /// Makes the next step offer or withdraw each of `lanes`, in any phase.
    pub(super) fn resynchronize_export(&mut self, export: usize, lanes: LaneMask) {
        (self.advertised[export], self.phases[export]) = (lanes, ASCENT_PHASE);
        self.mark_outdated(export, lanes);
    }

    #[inline]
    pub(super) fn mark_outdated(&mut self, export: usize, lanes: LaneMask) {
        self.outdated[export] |= lanes;
        self.pending.push(export as u32);
    }

    /// Makes the next step examine the exports that have waited for `phase`.
    pub(super) fn enter_phase(&mut self, phase: Phase) {
        let exports = (0..).zip(self.outdated.iter().zip(&self.phases));
        self.pending
            .extend(exports.filter(|&(_, (&lanes, &first))| lanes != 0 && first <= phase).map(|(export, _)| export));
    }

    pub(super) fn send_updates(
        &mut self,
        context: &Context,
        (block, imports): (&mut Block, &mut Imports),
        (tracers, codec): (&mut PathTracers, &mut RouteCodec),
    ) -> Sections {
        let (mut sections, mut updates) = (Sections::default(), Vec::new());
        self.pending.sort_unstable();
        self.pending.dedup();
        for export in self.pending.drain(..).map(|export| export as usize) {
            let (outdated, advertised) = (self.outdated[export], self.advertised[export]);
            // Before the phase of the deferred arcs, a new route is sent only if it passes another arc.
            let decided = match block.phase() >= self.phases[export] {
                true => outdated,
                false if context.has_immediate_arc(export) => {
                    outdated & advertised & (self.updated[export] | !self.reweighted[export])
                }
                false => continue,
            };
            let offered = context.find_exported_lanes(block, export, [outdated, decided]);
            let withdrawn = advertised & decided & !offered;
            self.outdated[export] &= !(decided | offered);
            if withdrawn | offered == 0 {
                continue;
            }
            self.advertised[export] = advertised & !withdrawn | offered;
            self.updated[export] |= withdrawn | offered;
            let Advertiser { router, peer } = context.border().exports[export];
            updates.push((peer, UpdateHeader { router, withdrawn, offered }));
        }
        updates.sort_by_key(|&(peer, _)| peer);
        for updates in updates.chunk_by(|left, right| left.0 == right.0) {
            codec.start_section(context.model());
            sections.push_section(updates[0].0, |bytes| {
                for &(_, header @ UpdateHeader { router, offered, .. }) in updates {
                    header.encode(bytes);
                    if offered != 0 {
                        let paths = trace_hosted_paths(context, (block, imports), tracers, (router, offered));
                        let node = context.graph.get_node(router);
                        codec.encode_routes((context.model(), block, node), (paths, offered), bytes);
                    }
                }
            });
        }
        sections
    }
}

/// Returns the paths in `lanes` of the hosted `router`: the chain of hosted next hops, then the path that the first remote
/// one has advertised.
pub(super) fn trace_hosted_paths<'a>(
    context: &Context,
    (block, imports): (&Block, &mut Imports),
    PathTracers { current, stored }: &'a mut PathTracers,
    (router, lanes): (RouterId, LaneMask),
) -> &'a [crate::simd::Word] {
    let (model, graph, border) = (context.model(), &context.graph, context.border());
    current.trace_paths(&border.hops, (router, lanes), |hop: Hop, lanes, slots, paths: &mut PathRows| {
        if hop.is_hosted {
            block.list_slots((model, graph), graph.get_node(hop.router), lanes, slots);
        } else if let Some(import) = border.find_import(hop.router) {
            let row = imports.load_paths(stored, import, lanes);
            with_simd!(|simd| paths.copy_lanes(simd, hop.router.index(), lanes, row));
        }
    })
}

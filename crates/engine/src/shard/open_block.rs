//! One block of a shard while it has weights: from its first change until its group is quiescent.

use super::UpdateError;
use super::context::{Context, Pool};
use super::exports::Exports;
use super::imports::Imports;
use super::message::Sections;
use super::path_tracer::PathTracers;
use super::route_codec::RouteCodec;
use super::seeds::Seeds;
use super::stale_paths::StalePaths;
use super::stored_block::StoredBlock;
use crate::ClassId;
use crate::block::{Block, Candidate};
use crate::schedule::{ASCENT_PHASE, LAST_PHASE, Phase};
use crate::simd::{LaneMask, Word};
use bytes::Bytes;
use itertools::Itertools;
use std::sync::{Arc, Mutex};

/// As many as a repair of a large shard opens at once.
const MAX_SPARE_BUFFER_COUNT: usize = 8;

/// The memory of some blocks' routes, which is kept between runs. Its page faults would take as long as a small repair.
pub(super) type SpareBuffers = Mutex<Vec<Vec<Word>>>;

pub(super) struct OpenBlock {
    pub(super) block: Block,
    pub(super) imports: Imports,
    pub(super) exports: Exports,
    /// The lanes that converge. The others restart in another block, so their routes here are never sent or stored.
    pub(super) active_lanes: LaneMask,
    /// The changed candidates of hosted routers.
    pub(super) candidates: Vec<Candidate>,
    stale_paths: StalePaths,
    /// The lanes in which other shards may have routes of hosted routers that this block has never had.
    pub(super) unknown_lanes: LaneMask,
    /// Whether the block only receives updates until the last phase.
    pub(super) is_listening: bool,
    spare_buffers: Arc<SpareBuffers>,
}

impl Drop for OpenBlock {
    fn drop(&mut self) {
        let mut buffers = self.spare_buffers.lock().expect("no thread panics with the lock");
        if buffers.len() < MAX_SPARE_BUFFER_COUNT {
            buffers.push(self.block.replace_route_buffer(Vec::new()));
        }
    }
}

impl OpenBlock {
    /// Opens a block of `class_ids` on their `stored` routes, or with no routes. A block in `pool` must have converged.
    pub(super) fn new(
        context: &Context,
        pool: &Pool<Box<Self>>,
        class_ids: &[ClassId],
        stored: Option<&Arc<StoredBlock>>,
    ) -> Box<Self> {
        let (model, graph, classes) = (context.model(), &context.graph, &context.setup.classes);
        let mut open = pool.take_value().unwrap_or_else(|| {
            let (imports, exports, active_lanes, candidates, stale_paths, unknown_lanes) = Default::default();
            let (mut block, spare_buffers) = (Block::new(model, graph), context.setup.spare_buffers.clone());
            block.replace_route_buffer(
                spare_buffers.lock().expect("no thread panics with the lock").pop().unwrap_or_default(),
            );
            Box::new(Self {
                block,
                imports,
                exports,
                active_lanes,
                candidates,
                stale_paths,
                unknown_lanes,
                is_listening: false,
                spare_buffers,
            })
        });
        match stored {
            Some(stored) => open.block.load_overlay((model, graph), (classes, class_ids), stored.clone(), u64::MAX),
            None => open.block.load_classes(model, graph, classes, class_ids),
        }
        open.block.enter_phase(graph, ASCENT_PHASE);
        open.active_lanes = open.block.used_lanes();
        open.imports.load_routes(context, stored);
        open.exports.load_routes(context, stored.map(Arc::as_ref));
        (open.candidates, open.stale_paths, open.unknown_lanes, open.is_listening) = Default::default();
        open
    }

    /// Withdraws every route whose path has changed, and requests the other steps that start the repair.
    pub(super) fn apply_seeds(&mut self, context: &Context, seeds: &Seeds) {
        let active = self.active_lanes;
        let (Self { block, imports, exports, .. }, model, graph) = (&mut *self, context.model(), &context.graph);
        let roots =
            seeds.reweighted.iter().map(|&(router, lanes)| (router, lanes & active)).filter(|&(_, lanes)| lanes != 0);
        if let Some(stored) = imports.stored.as_ref().filter(|_| roots.clone().next().is_some()) {
            let reweighted = stored.find_dependent_routes(roots.clone());
            for (lanes, export) in exports.reweighted.iter_mut().zip(&context.border().exports) {
                *lanes = reweighted[export.router.index()];
            }
            let advertisements = (context.border().imports.iter().zip(&imports.advertised))
                .map(|(import, advertised)| (import.router, advertised & reweighted[import.router.index()]))
                .filter(|&(_, lanes)| lanes != 0)
                .collect_vec();
            let hosted = roots.filter(|&(router, _)| graph.find_hosted_node(router).is_some());
            for (router, lanes) in hosted.chain(advertisements.iter().copied()) {
                block.request_withdrawal(graph.get_node(router), lanes);
            }
            block.spread_withdrawals(model, graph);
            for (router, lanes) in advertisements {
                block.readvertise_routes(model, graph, graph.get_node(router), lanes);
            }
        }
        seeds.reselections.iter().for_each(|&(node, lanes)| block.request_reselection(node, lanes & active));
        seeds.exports.iter().for_each(|&(export, lanes)| exports.mark_outdated(export, lanes & active));
        self.candidates.extend(seeds.candidates.iter().map(|&(node, slot, lanes)| (node, slot, lanes & active)));
    }

    /// Makes the next step offer or withdraw every route to each peer that `is_unsynchronized`. Such a peer does the same.
    /// Until then its earlier advertisements stay in use, so those that it repeats change nothing.
    pub(super) fn resynchronize_peers(&mut self, context: &Context, is_unsynchronized: &[bool]) {
        for export in context.border().exports.iter().positions(|export| is_unsynchronized[export.peer]) {
            self.exports.resynchronize_export(export, self.active_lanes);
        }
    }

    /// Applies `sections`, each given with its peer, converges, and returns the sections to send.
    pub(super) fn run_step(
        &mut self,
        context: &Context,
        (phase, (tracers, codec)): (Phase, &mut (PathTracers, RouteCodec)),
        sections: &[(usize, Bytes)],
    ) -> Result<Sections, UpdateError> {
        let Self { block, imports, exports, active_lanes, stale_paths, unknown_lanes, is_listening, .. } = self;
        let (graph, border) = (&context.graph, context.border());
        if block.phase() != phase {
            block.enter_phase(graph, phase);
            exports.enter_phase(phase);
        }
        tracers.reset(&border.hops);
        for &(peer, ref updates) in sections {
            let result = imports.receive_section(context, (block, &mut tracers.stored, codec), peer, updates);
            result.ok_or(UpdateError::Malformed(border.peers[peer]))?;
        }
        if *is_listening && phase < LAST_PHASE {
            return Ok(Sections::default());
        } else if std::mem::take(is_listening) {
            block.converge_in_phases(context.model(), graph);
        }
        loop {
            block.converge(context.model(), graph);
            let mut inspected = Vec::new();
            while let Some((node, lanes)) = block.pop_change() {
                if graph.is_hosted(node) {
                    border
                        .list_exports(graph.routers[node as usize])
                        .for_each(|export| exports.mark_outdated(export, lanes & *active_lanes));
                    let lanes = lanes & (block.get_withdrawn_lanes(node) | *unknown_lanes);
                    inspected.extend((lanes != 0).then_some((node, lanes)));
                }
            }
            if !stale_paths.suspend_advertisements(context, (block, imports), &mut tracers.stored, inspected)
                && !stale_paths.resume_advertisements(context, (block, imports))
            {
                return Ok(exports.send_updates(context, (block, imports), (tracers, codec)));
            }
        }
    }
}

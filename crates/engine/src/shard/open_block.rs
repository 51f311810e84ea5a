//! One block of a shard while it has weights: from its first change until its group is quiescent.

use super::UpdateError;
use super::context::{Context, Pool};
use super::exports::Exports;
use super::imports::Imports;
use super::seeds::Seeds;
use super::stale_paths::StalePaths;
use super::stored_block::StoredBlock;
use crate::block::{Block, Candidate};
use crate::simd::LaneMask;
use itertools::Itertools;
use std::sync::Arc;

pub(super) struct OpenBlock {
    pub(super) block: Block,
    pub(super) imports: Imports,
    pub(super) exports: Exports,
    /// The changed candidates of hosted routers.
    pub(super) candidates: Vec<Candidate>,
    /// The phase of the last step.
    pub(super) phase: usize,
    stale_paths: StalePaths,
    /// The lanes in which other shards may have routes of hosted routers that this block has never had.
    pub(super) unknown_lanes: LaneMask,
    /// The peers whose first updates must arrive before any router selects.
    awaited_peers: Vec<usize>,
}

impl OpenBlock {
    /// Opens block `index` on its `stored` routes, or with no routes. A block in `pool` must have converged.
    pub(super) fn new(
        context: &Context,
        pool: &Pool<Box<Self>>,
        index: usize,
        stored: Option<&Arc<StoredBlock>>,
    ) -> Box<Self> {
        let (model, graph, classes) = (context.model(), &context.graph, &context.setup.classes);
        let mut open = pool.take_value().unwrap_or_else(|| {
            let (imports, exports, candidates, stale_paths, unknown_lanes, awaited_peers) = Default::default();
            let block = Block::new(model, graph);
            Box::new(Self { block, imports, exports, candidates, phase: 0, stale_paths, unknown_lanes, awaited_peers })
        });
        let class_ids = context.setup.order.get_classes(index);
        match stored {
            Some(stored) => open.block.load_overlay((model, graph), (classes, class_ids), stored.clone(), u64::MAX),
            None => open.block.load_classes(model, graph, classes, class_ids),
        }
        open.block.limit_to_transit(true);
        open.imports.load_routes(context, stored);
        open.exports.load_routes(context, stored.map(Arc::as_ref));
        (open.candidates, open.stale_paths, open.unknown_lanes, open.awaited_peers) = Default::default();
        open
    }

    /// Withdraws every route whose path has changed, and requests the other steps that start the repair.
    pub(super) fn apply_seeds(&mut self, context: &Context, seeds: &Seeds) {
        let (Self { block, imports, exports, .. }, model, graph) = (&mut *self, context.model(), &context.graph);
        if let Some(stored) = imports.stored.as_ref().filter(|_| !seeds.reweighted.is_empty()) {
            let reweighted = seeds.find_reweighted_paths(stored);
            let advertisements = (context.border().imports.iter().zip(&imports.advertised))
                .map(|(import, advertised)| (import.router, advertised & reweighted[import.router as usize]))
                .filter(|&(_, lanes)| lanes != 0)
                .collect_vec();
            let hosted = seeds.reweighted.iter().filter(|&&(router, _)| graph.find_hosted_node(router).is_some());
            hosted
                .chain(&advertisements)
                .for_each(|&(router, lanes)| block.request_withdrawal(graph.get_node(router), lanes));
            block.spread_withdrawals(model, graph);
            for (router, lanes) in advertisements {
                block.readvertise_routes(model, graph, graph.get_node(router), lanes);
            }
        }
        seeds.reselections.iter().for_each(|&(node, lanes)| block.request_reselection(node, lanes));
        seeds.exports.iter().for_each(|&(export, lanes)| exports.outdated[export] |= lanes);
        self.candidates.clone_from(&seeds.candidates);
    }

    /// Makes the next step offer or withdraw every route to each peer that `is_unsynchronized`. Such a peer does the same.
    /// Until then its earlier advertisements stay in use, so those that it repeats change nothing.
    pub(super) fn resynchronize_peers(
        &mut self,
        context: &Context,
        is_unsynchronized: &[bool],
        awaited_peers: Vec<usize>,
    ) {
        let lanes = self.block.used_lanes();
        for export in context.border().exports.iter().positions(|export| is_unsynchronized[export.peer]) {
            (self.exports.advertised[export], self.exports.outdated[export]) = (lanes, lanes);
        }
        self.awaited_peers = awaited_peers;
    }

    /// Applies `sections`, each given with its peer, converges, and returns the updates for each peer.
    pub(super) fn run_step(
        &mut self,
        context: &Context,
        phase: usize,
        sections: &[(usize, &[u8])],
    ) -> Result<Vec<Vec<u8>>, UpdateError> {
        let Self { block, imports, exports, stale_paths, unknown_lanes, awaited_peers, .. } = self;
        let (graph, border) = (&context.graph, context.border());
        self.phase = phase;
        block.limit_to_transit(phase == 0);
        for &(peer, mut updates) in sections {
            awaited_peers.retain(|&other| other != peer);
            while !updates.is_empty() {
                imports
                    .receive_update(context, block, peer, &mut updates)
                    .ok_or(UpdateError::Malformed(border.peers[peer]))?;
            }
        }
        if !awaited_peers.is_empty() {
            return Ok(Vec::new());
        }
        loop {
            block.converge(context.model(), graph);
            let mut inspected = Vec::new();
            while let Some((node, lanes)) = block.pop_change() {
                if graph.is_hosted(node) {
                    border
                        .list_exports(graph.routers[node as usize])
                        .for_each(|export| exports.outdated[export] |= lanes);
                    let lanes = lanes & (block.get_withdrawn_lanes(node) | *unknown_lanes);
                    inspected.extend((lanes != 0).then_some((node, lanes)));
                }
            }
            if !stale_paths.suspend_advertisements(context, (block, imports), inspected)
                && !stale_paths.resume_advertisements(context, (block, imports))
            {
                return Ok(exports.send_updates(context, phase, block, imports));
            }
        }
    }
}

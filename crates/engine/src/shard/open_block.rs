//! One block of a shard while it has weights: from its first change until its group is quiescent.

use super::class_routes::{ClassRoutes, PathMerger, pack_advertised, unpack_advertised};
use super::context::{BlockPool, Context};
use super::exports::Exports;
use super::imports::Imports;
use super::{UpdateError, WorkerIndex};
use crate::ClassId;
use crate::block::Block;
use crate::graph::NodeIndex;
use crate::simd::{LaneMask, iterate_lanes};
use crate::table::{Findings, PROHIBITED_SLOT};
use itertools::{Itertools, izip};
use std::sync::Arc;

pub(super) struct OpenBlock {
    block: Block,
    imports: Imports,
    exports: Exports,
    /// The lanes whose exports were decided under an earlier model.
    unchecked_lanes: LaneMask,
}

/// A sender and a receiver, with this block's term of their entry in [`super::ShardAudit::imbalances`].
pub(super) type Imbalances = Vec<([WorkerIndex; 2], u64)>;

impl OpenBlock {
    /// Opens a block that has the advertisements of `routes`, which may be empty, and no hosted route.
    pub(super) fn new(context: &Context, pool: &BlockPool, class_ids: &[ClassId], routes: &[Arc<ClassRoutes>]) -> Self {
        let (mut block, import_count) = (pool.take_block(context, class_ids), context.border.imports.len());
        let mut advertised = unpack_advertised(routes, import_count + context.border.exports.len());
        let (exports, mut imports) =
            (Exports::new(advertised.split_off(import_count)), Imports::new(context, advertised));
        if !routes.is_empty() {
            imports.restore_routes(context, pool, &mut block, routes);
        }
        Self { block, imports, exports, unchecked_lanes: 0 }
    }

    /// Continues from the `routes` of an earlier model that `new` was given. `reweighted` lists the lanes and nodes whose
    /// selected arc or origination has changed.
    pub(super) fn resume_routes(
        &mut self,
        context: &Context,
        routes: &[Arc<ClassRoutes>],
        reweighted: impl Iterator<Item = (usize, NodeIndex)>,
    ) {
        self.block.resume_tables(context.model(), &context.graph, &list_tables(routes));
        for (lane, node) in reweighted {
            if self.block.get_slot(context.model(), node, lane) != PROHIBITED_SLOT {
                self.block.request_advertisement(node, 1 << lane);
            }
        }
        self.unchecked_lanes = self.block.used_lanes();
    }

    /// Applies `sections`, each given with its peer, converges, and returns the updates for each peer.
    pub(super) fn run_step(
        &mut self,
        context: &Context,
        sections: &[(usize, &[u8])],
    ) -> Result<Vec<Vec<u8>>, UpdateError> {
        let Self { block, imports, exports, unchecked_lanes } = self;
        sections.iter().try_for_each(|&(peer, updates)| imports.receive_updates(context, block, peer, updates))?;
        let (mut changes, mut inspected) = (vec![0; context.graph.routers.len()], Vec::new());
        loop {
            block.converge(context.model(), &context.graph);
            while let Some((node, lanes)) = block.pop_change() {
                changes[node as usize] |= lanes;
                if context.graph.is_hosted(node) {
                    inspected.extend(iterate_lanes(lanes & block.get_withdrawn_lanes(node)).map(|lane| (node, lane)));
                }
            }
            let stale_count = inspected
                .drain(..)
                .filter(|&(node, lane)| imports.refuse_stale_path(context, block, node, lane))
                .count();
            if stale_count == 0 && !imports.resume_advertisements(context, block) {
                return Ok(exports.send_updates(context, (block, imports), &changes, std::mem::take(unchecked_lanes)));
            }
        }
    }

    /// Audits the block. Returns the routes of each class with the number of its route changes.
    pub(super) fn close(mut self, context: &Context, pool: &BlockPool) -> (Vec<(ClassRoutes, u64)>, Imbalances) {
        let mut tables = self.block.save_tables(context.model(), &context.graph);
        let imbalances = self.audit_border(context, tables.iter_mut().map(|table| &mut table.findings).collect());
        let (mut merger, advertised) =
            (PathMerger::new(context), [&*self.imports.advertised, &self.exports.advertised].concat());
        let save_class = |(lane, mut table)| {
            let remote_slots =
                self.imports.save_paths(context, &mut merger, (lane, self.block.classes()[lane]), &mut table);
            ClassRoutes { table: Arc::new(table), remote_slots, advertised: pack_advertised(&advertised, lane) }
        };
        let routes = tables.into_iter().enumerate().map(save_class).zip(self.block.change_counts()).collect();
        pool.return_block(self.block);
        (routes, imbalances)
    }

    /// Audits `routes`, which are at rest in `context`.
    pub(super) fn audit_stored(
        context: &Context,
        pool: &BlockPool,
        class_ids: &[ClassId],
        routes: &[Arc<ClassRoutes>],
    ) -> (Vec<Findings>, Imbalances) {
        let mut open = Self::new(context, pool, class_ids, routes);
        open.block.restore_tables(context.model(), &context.graph, &list_tables(routes));
        open.imports.updated.fill(LaneMask::MAX);
        open.exports.updated.fill(LaneMask::MAX);
        let mut findings = open.block.audit(context.model(), &context.graph);
        let imbalances = open.audit_border(context, findings.iter_mut().collect());
        pool.return_block(open.block);
        (findings, imbalances)
    }

    fn audit_border(&mut self, context: &Context, mut findings: Vec<&mut Findings>) -> Imbalances {
        let sent = self.exports.audit_advertisements(context, (&mut self.block, &self.imports), &mut findings);
        let (received, local) = (self.imports.compute_checksums(context, &self.block), context.setup.local);
        let list_terms =
            |(&peer, sent, received): (_, u64, u64)| [([local, peer], sent), ([peer, local], received.wrapping_neg())];
        izip!(&context.setup.peers, sent, received).flat_map(list_terms).filter(|&(_, term)| term != 0).collect_vec()
    }
}

fn list_tables(routes: &[Arc<ClassRoutes>]) -> Vec<Option<Arc<crate::Table>>> {
    routes.iter().map(|routes| Some(routes.table.clone())).collect()
}

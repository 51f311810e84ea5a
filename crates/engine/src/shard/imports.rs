//! The advertisements that an open block has received, and the check of their paths.
//!
//! The kernel compares weights, not paths. A path that contains a router ranks after some earlier route of that router, so
//! the kernel refuses it unless the router's route has got worse. Only such routers inspect the path that they select. If
//! it contains them, or another hosted router whose route is no longer better, its advertisement is stale and is
//! *suspended*: the routes that extend it are withdrawn before any of them leaves the shard, and it is not used until
//! it is replaced or the router has a better route again.

use super::UpdateError;
use super::border::Advertiser;
use super::class_routes::{ClassRoutes, PathMerger, PathTracer, RemoteSlots};
use super::context::{BlockPool, Context};
use super::message::{UpdateHeader, hash_advertisement};
use super::path::{Hop, PathArena, PathId, read_path, write_path};
use crate::block::{Block, NO_ROUTES, ranks_before};
use crate::graph::NodeIndex;
use crate::simd::{LaneMask, Word, iterate_lanes};
use crate::{ClassId, LANE_COUNT, Table, ViolationKind};
use std::sync::Arc;

/// Each vector of masks or paths has an entry for each import of the border.
pub(super) struct Imports {
    pub(super) advertised: Vec<LaneMask>,
    /// The lanes that an update has named since the block was opened.
    pub(super) updated: Vec<LaneMask>,
    suspended: Vec<LaneMask>,
    paths: Vec<[PathId; LANE_COUNT]>,
    arena: PathArena,
    suspensions: Vec<Suspension>,
    /// The weights of the update in progress.
    row: Vec<Word>,
}

struct Suspension {
    import: usize,
    lane: usize,
    path: PathId,
    weight: Vec<u8>,
    /// The hosted node that is on the path.
    node: NodeIndex,
}

impl Imports {
    pub(super) fn new(context: &Context, advertised: Vec<LaneMask>) -> Self {
        Self {
            updated: vec![0; advertised.len()],
            suspended: vec![0; advertised.len()],
            paths: vec![[0; LANE_COUNT]; advertised.len()],
            advertised,
            arena: PathArena::default(),
            suspensions: Vec::new(),
            row: vec![NO_ROUTES; context.model().layout.word_count],
        }
    }

    #[inline]
    pub(super) fn get_path(&self, import: usize, lane: usize) -> &[u8] {
        self.arena.get_path(self.paths[import][lane])
    }

    /// Restores the paths of `routes`, and gives each the weight that it has in the current model, if it still has one.
    pub(super) fn restore_routes(
        &mut self,
        context: &Context,
        pool: &BlockPool,
        block: &mut Block,
        routes: &[Arc<ClassRoutes>],
    ) {
        let (model, full_graph) = (context.model(), &*context.full_graph);
        let (mut tracer, mut bytes) = (PathTracer::new(context), Vec::new());
        for (lane, routes) in routes.iter().enumerate() {
            tracer.load_routes(routes);
            for import in self.list_advertised(lane) {
                tracer.trace_path(context.border.imports[import].router, &mut bytes);
                self.paths[import][lane] = self.arena.insert_path(&bytes);
            }
        }
        let class_ids = block.classes().to_vec();
        pool.with_overlay(context, (&class_ids, routes), |overlay| {
            for (&Advertiser { router, node, .. }, &lanes) in context.border.imports.iter().zip(&self.advertised) {
                let source = full_graph.get_node(router);
                for lane in iterate_lanes(overlay.restore_node(model, full_graph, source, lanes)) {
                    bytes.clear();
                    overlay.encode_weight(model, source, lane, &mut bytes);
                    block.decode_weight(model, &mut &*bytes, &mut self.row, lane);
                    copy_lane(block.get_routes_mut(model, node), &self.row, lane);
                }
            }
        });
    }

    fn list_advertised(&self, lane: usize) -> Vec<usize> {
        let (mut imports, mut count) = (vec![0; self.advertised.len() + 1], 0);
        // A branch would be unpredictable.
        for (import, lanes) in self.advertised.iter().enumerate() {
            imports[count] = import;
            count += (lanes >> lane & 1) as usize;
        }
        imports.truncate(count);
        imports
    }

    /// Applies the `updates` of one section from `peer`.
    pub(super) fn receive_updates(
        &mut self,
        context: &Context,
        block: &mut Block,
        peer: usize,
        mut updates: &[u8],
    ) -> Result<(), UpdateError> {
        let (model, border, worker) = (context.model(), &context.border, context.setup.peers[peer]);
        let create_error = || UpdateError::Malformed(worker);
        while !updates.is_empty() {
            let UpdateHeader { router, mut withdrawn, offered } =
                UpdateHeader::decode(&mut updates).ok_or_else(create_error)?;
            let is_valid = |&import: &usize| border.imports[import].peer == peer && offered & !block.used_lanes() == 0;
            let import = border.find_import(router).filter(is_valid).ok_or_else(create_error)?;
            // The first update of a restored route reports that its weight has changed, even if it repeats the route.
            let comparable = self.advertised[import] & self.updated[import] & !self.suspended[import];
            let (node, mut changed) = (border.imports[import].node, 0);
            self.advertised[import] = self.advertised[import] & !withdrawn | offered;
            self.updated[import] |= withdrawn | offered;
            self.suspended[import] &= !(withdrawn | offered);
            for lane in iterate_lanes(offered) {
                block.decode_weight(model, &mut updates, &mut self.row, lane).ok_or_else(create_error)?;
                let (path, old) = (read_path(&mut updates).ok_or_else(create_error)?, block.get_routes(model, node));
                if comparable >> lane & 1 == 1
                    && old.iter().zip(&self.row).all(|(old, new)| old.0[lane] == new.0[lane])
                    && self.get_path(import, lane) == path
                {
                    continue;
                }
                self.paths[import][lane] = self.arena.insert_path(path);
                changed |= 1 << lane;
                withdrawn |= LaneMask::from(ranks_before(&model.layout, old, &self.row, lane)) << lane;
            }
            block.withdraw_routes(model, &context.graph, node, withdrawn);
            iterate_lanes(changed).for_each(|lane| copy_lane(block.get_routes_mut(model, node), &self.row, lane));
            block.request_advertisement(node, changed);
        }
        Ok(())
    }

    /// Suspends the advertisement that the route of the hosted `node` extends, unless every hosted router on its path
    /// ranks before it. That is never true of `node` itself.
    pub(super) fn refuse_stale_path(
        &mut self,
        context: &Context,
        block: &mut Block,
        node: NodeIndex,
        lane: usize,
    ) -> bool {
        let (model, router) = (context.model(), context.graph.routers[node as usize]);
        let Some(import) = context.follow_hosted_hops(block, router, lane, drop) else { return false };
        let (advertiser, mut stale_node) = (context.border.imports[import], None);
        let advertised = block.get_routes(model, advertiser.node);
        let mut check_hop = |hop: Hop| {
            let is_stale = |&node: &_| !ranks_before(&model.layout, block.get_routes(model, node), advertised, lane);
            stale_node = stale_node.or_else(|| hop.hosted_node().filter(is_stale));
        };
        let origin = context.hops.walk_path(advertiser.router, self.get_path(import, lane), &mut check_hop);
        origin.into_iter().for_each(check_hop);
        let Some(node) = stale_node else { return false };
        let mut weight = Vec::new();
        block.encode_weight(model, advertiser.node, lane, &mut weight);
        block.withdraw_routes(model, &context.graph, advertiser.node, 1 << lane);
        self.suspended[import] |= 1 << lane;
        self.suspensions.push(Suspension { import, lane, path: self.paths[import][lane], weight, node });
        true
    }

    /// Ends each suspension whose node now refuses the advertisement by its weight. Returns false if there is none.
    pub(super) fn resume_advertisements(&mut self, context: &Context, block: &mut Block) -> bool {
        let (model, mut has_resumed) = (context.model(), false);
        self.suspensions.retain(|&Suspension { import, lane, path, ref weight, node }| {
            if self.suspended[import] >> lane & 1 == 0 || self.paths[import][lane] != path {
                return false;
            }
            block.decode_weight(model, &mut &weight[..], &mut self.row, lane);
            if !ranks_before(&model.layout, block.get_routes(model, node), &self.row, lane) {
                return true;
            }
            let sender = context.border.imports[import].node;
            copy_lane(block.get_routes_mut(model, sender), &self.row, lane);
            block.request_advertisement(sender, 1 << lane);
            self.suspended[import] &= !(1 << lane);
            has_resumed = true;
            false
        });
        has_resumed
    }

    /// Returns the paths of `lane` at rest. Each that is not valid in a stable state is added to the violations of `table`.
    pub(super) fn save_paths<'a>(
        &'a self,
        context: &Context,
        merger: &mut PathMerger<'a>,
        (lane, class): (usize, ClassId),
        table: &mut Table,
    ) -> RemoteSlots {
        let originations = context.model().network().get_originations(context.classes.get_destinations(class)[0]);
        // Independent loads overlap their cache misses.
        let get_entry = |import: usize| (context.border.imports[import].router, self.get_path(import, lane));
        for (router, path) in self.list_advertised(lane).into_iter().map(get_entry).collect::<Vec<_>>() {
            if merger.insert_path(router, path, table, originations).is_none() {
                table.findings.violations.push((router, ViolationKind::WrongExtension));
            }
        }
        merger.take_remote_slots()
    }

    /// Returns, for each peer, the checksum of the updated advertisements as the block has them.
    pub(super) fn compute_checksums(&self, context: &Context, block: &Block) -> Vec<u64> {
        let (mut checksums, mut bytes) = (vec![0u64; context.setup.peers.len()], Vec::new());
        for (import, &Advertiser { router, node, peer }) in context.border.imports.iter().enumerate() {
            for lane in iterate_lanes(self.advertised[import] & self.updated[import]) {
                block.encode_weight(context.model(), node, lane, &mut bytes);
                write_path(&mut bytes, self.get_path(import, lane));
                checksums[peer] =
                    checksums[peer].wrapping_add(hash_advertisement(router, block.classes()[lane], &mut bytes));
            }
        }
        checksums
    }
}

#[inline]
fn copy_lane(target: &mut [Word], source: &[Word], lane: usize) {
    target.iter_mut().zip(source).for_each(|(target, source)| target.0[lane] = source.0[lane]);
}

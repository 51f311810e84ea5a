//! The advertisements that an open block has received, and the check of their paths.
//!
//! The kernel compares weights, not paths. It refuses a path that contains a router as long as that router's own route
//! ranks before the advertised one. Where that stops being true the advertisement is stale, and is *suspended*: the routes
//! that extend it are withdrawn before any of them is advertised, and it is not used until it is replaced or is safe again.

use super::UpdateError;
use super::border::Advertiser;
use super::class_routes::{ClassRoutes, PathForest, RemoteSlots};
use super::context::{BlockPool, Context};
use super::message::{UpdateHeader, hash_advertisement};
use super::path::{PathArena, PathId, read_path, write_path};
use crate::block::{Block, NO_ROUTES, ranks_before};
use crate::graph::NodeIndex;
use crate::simd::{LaneMask, Word, iterate_lanes};
use crate::{LANE_COUNT, Table, ViolationKind};
use std::{ops::Range, sync::Arc};

/// Each vector of masks or paths has an entry for each import of the border.
pub(super) struct Imports {
    pub(super) advertised: Vec<LaneMask>,
    /// The lanes that an update has named since the block was opened.
    pub(super) updated: Vec<LaneMask>,
    suspended: Vec<LaneMask>,
    paths: Vec<[PathId; LANE_COUNT]>,
    arena: PathArena,
    crossings: Vec<Crossing>,
    /// The crossings from this index on have not been checked yet.
    checked_count: usize,
    suspensions: Vec<Suspension>,
    /// The weights of the update in progress.
    row: Vec<Word>,
}

/// A hosted node on an advertised path. Those of one path are adjacent.
#[derive(Clone, Copy)]
struct Crossing {
    node: NodeIndex,
    import: u32,
    lane: u8,
    path: PathId,
}

struct Suspension {
    /// The crossings of the advertisement.
    indexes: Range<usize>,
    weight: Vec<u8>,
}

impl Imports {
    pub(super) fn new(context: &Context, advertised: Vec<LaneMask>) -> Self {
        Self {
            updated: vec![0; advertised.len()],
            suspended: vec![0; advertised.len()],
            paths: vec![[0; LANE_COUNT]; advertised.len()],
            advertised,
            arena: PathArena::default(),
            crossings: Vec::new(),
            checked_count: 0,
            suspensions: Vec::new(),
            row: vec![NO_ROUTES; context.model().layout.word_count],
        }
    }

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
        let (mut forest, mut bytes) = (PathForest::new(context), Vec::new());
        for (lane, routes) in routes.iter().enumerate() {
            forest.load_routes(routes);
            for import in self.list_advertised(lane) {
                forest.trace_path(context.border.imports[import].router, &mut bytes);
                self.insert_path(context, import, lane, &bytes);
            }
        }
        pool.with_overlay(context, (&block.classes().to_vec(), routes), |overlay| {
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

    /// Stores `path` with its crossings. Returns its last router, or `None` if the network has no such path.
    #[inline]
    fn insert_path(&mut self, context: &Context, import: usize, lane: usize, path: &[u8]) -> Option<u32> {
        let id = self.arena.insert_path(path);
        self.paths[import][lane] = id;
        let mut add_crossing = |node: Option<NodeIndex>| {
            if let Some(node) = node {
                self.crossings.push(Crossing { node, import: import as u32, lane: lane as u8, path: id });
            }
        };
        let router = context.border.imports[import].router;
        let origin = context.hops.walk_path(router, path, |hop, _| add_crossing(hop.hosted_node()))?;
        add_crossing(origin.hosted_node());
        Some(origin.router)
    }

    /// Checks and applies the `updates` of one section from `peer`.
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
                let origin = self.insert_path(context, import, lane, path);
                let destination = context.classes.get_destinations(block.classes()[lane])[0];
                if !model.network().get_originations(destination).iter().any(|entry| Some(entry.router) == origin) {
                    return Err(UpdateError::InvalidPath(worker));
                }
                changed |= 1 << lane;
                withdrawn |= LaneMask::from(ranks_before(&model.layout, old, &self.row, lane)) << lane;
            }
            block.withdraw_routes(model, &context.graph, node, withdrawn);
            iterate_lanes(changed).for_each(|lane| copy_lane(block.get_routes_mut(model, node), &self.row, lane));
            block.request_advertisement(node, changed);
        }
        Ok(())
    }

    /// Suspends the advertisements that are not safe, or else resumes those that are. `changes` has, for each node, at least
    /// the lanes that have changed since the last call. Returns false if there were none of either kind.
    pub(super) fn check_paths(&mut self, context: &Context, block: &mut Block, changes: &[LaneMask]) -> bool {
        let (model, suspension_count) = (context.model(), self.suspensions.len());
        let checked_count = std::mem::replace(&mut self.checked_count, self.crossings.len());
        for (index, &crossing) in self.crossings.iter().enumerate() {
            let (import, lane) = (crossing.import as usize, usize::from(crossing.lane));
            if index < checked_count && changes[crossing.node as usize] >> lane & 1 == 0 {
                continue;
            }
            let node = context.border.imports[import].node;
            if !self.is_current(crossing)
                || self.suspended[import] >> lane & 1 == 1
                || block.get_routes(model, node)[0].0[lane] == NO_ROUTES.0[lane]
                || ranks_before(
                    &model.layout,
                    block.get_routes(model, crossing.node),
                    block.get_routes(model, node),
                    lane,
                )
            {
                continue;
            }
            let find_start = |path| self.crossings.partition_point(|other| other.path < path);
            let mut weight = Vec::new();
            block.encode_weight(model, node, lane, &mut weight);
            block.withdraw_routes(model, &context.graph, node, 1 << lane);
            self.suspended[import] |= 1 << lane;
            self.suspensions
                .push(Suspension { indexes: find_start(crossing.path)..find_start(crossing.path + 1), weight });
        }
        self.suspensions.len() > suspension_count || self.resume_advertisements(context, block)
    }

    fn is_current(&self, Crossing { import, lane, path, .. }: Crossing) -> bool {
        self.advertised[import as usize] >> lane & 1 == 1 && self.paths[import as usize][usize::from(lane)] == path
    }

    fn resume_advertisements(&mut self, context: &Context, block: &mut Block) -> bool {
        let (model, mut has_resumed) = (context.model(), false);
        for suspension in std::mem::take(&mut self.suspensions) {
            let crossings = &self.crossings[suspension.indexes.clone()];
            let (import, lane) = (crossings[0].import as usize, usize::from(crossings[0].lane));
            if !self.is_current(crossings[0]) {
                continue;
            }
            block.decode_weight(model, &mut &*suspension.weight, &mut self.row, lane);
            let is_safe = |crossing: &Crossing| {
                ranks_before(&model.layout, block.get_routes(model, crossing.node), &self.row, lane)
            };
            if !crossings.iter().all(is_safe) {
                self.suspensions.push(suspension);
                continue;
            }
            let node = context.border.imports[import].node;
            copy_lane(block.get_routes_mut(model, node), &self.row, lane);
            block.request_advertisement(node, 1 << lane);
            self.suspended[import] &= !(1 << lane);
            has_resumed = true;
        }
        has_resumed
    }

    /// Returns the paths of `lane` at rest. Each that contradicts another, or `table`, is added to its violations.
    pub(super) fn save_paths(
        &self,
        context: &Context,
        forest: &mut PathForest,
        lane: usize,
        table: &mut Table,
    ) -> RemoteSlots {
        forest.load_table(table);
        for import in self.list_advertised(lane) {
            let router = context.border.imports[import].router;
            if !forest.insert_path(router, self.get_path(import, lane)) {
                table.findings.violations.push((router, ViolationKind::WrongExtension));
            }
        }
        forest.take_remote_slots()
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

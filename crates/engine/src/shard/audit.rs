//! The audits of a shard: the one that closes an open block, and the one of a block at rest.

use super::border::Advertiser;
use super::context::{Context, Pool};
use super::exports::trace_hosted_paths;
use super::open_block::OpenBlock;
use super::path_hasher::PathHasher;
use super::path_merger::PathMerger;
use super::path_tracer::PathTracers;
use super::sparse_masks::SparseMasks;
use super::stored_block::{StoredBlock, StoredLane};
use super::{Plane, ShardId};
use crate::block::SetHashes;
use crate::lane_hashes::LaneHashes;
use crate::simd::{LaneMask, iterate_lanes};
use crate::table::Findings;
use crate::{Totals, ViolationKind};
use itertools::{Itertools, izip};
use metaroute_network::RouterId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The audit of some shards of one stable state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardAudit {
    pub totals: Totals,
    /// For each sender and receiver, the checksum of the weights and paths that the one has selected, minus that of those
    /// that the other has received. Zeros are omitted, so an entry is a violation once both shards are included.
    pub imbalances: BTreeMap<[ShardId; 2], u64>,
    /// Each shard counts all classes of its plane.
    class_counts: BTreeMap<Plane, u64>,
}

impl ShardAudit {
    /// Returns the audit of a shard of `plane` that has `totals` and no imbalance.
    pub fn from_totals(plane: Plane, totals: Totals) -> Self {
        Self { class_counts: [(plane, totals.class_count)].into(), totals, imbalances: BTreeMap::new() }
    }

    /// Sums the findings and the checksums of each block.
    pub(super) fn new<'a>(
        context: &Context,
        findings: impl Iterator<Item = &'a Vec<Findings>>,
        checksums: impl Iterator<Item = &'a Checksums>,
        route_change_count: u64,
    ) -> Self {
        let (setup, border) = (&context.setup, context.border());
        let classes =
            findings.enumerate().flat_map(|(block, findings)| setup.order.get_classes(block).iter().zip(findings));
        let totals =
            classes.map(|(&class, findings)| setup.classes.compute_totals(class, findings, context.graph.live_count));
        let mut audit = Self::from_totals(setup.plane, Totals { route_change_count, ..totals.sum() });
        let mut sums = vec![[0u64; 2]; border.peers.len()];
        checksums.for_each(|checksums| add_checksums(&mut sums, checksums));
        for (&peer, [sent, received]) in border.peers.iter().zip(sums) {
            audit.add_imbalances([([border.local, peer], sent), ([peer, border.local], received.wrapping_neg())]);
        }
        audit
    }

    /// Adds the audit of other shards.
    pub fn merge(&mut self, other: &Self) {
        self.class_counts.extend(&other.class_counts);
        self.totals += &other.totals;
        self.totals.class_count = self.class_counts.values().sum();
        self.add_imbalances(other.imbalances.iter().map(|(&session, &checksum)| (session, checksum)));
    }

    /// Returns the totals with one more violation for each imbalance. The audit must include every connected shard.
    pub fn to_totals(&self) -> Totals {
        Totals { violation_count: self.totals.violation_count + self.imbalances.len() as u64, ..self.totals.clone() }
    }

    fn add_imbalances(&mut self, imbalances: impl IntoIterator<Item = ([ShardId; 2], u64)>) {
        for (session, checksum) in imbalances {
            let sum = self.imbalances.remove(&session).unwrap_or(0).wrapping_add(checksum);
            self.imbalances.extend((sum != 0).then_some((session, sum)));
        }
    }
}

/// By peer: the checksums of the advertisements that a block has sent, and of those that it has received.
pub(super) type Checksums = Vec<[u64; 2]>;

pub(super) fn add_checksums(sums: &mut Checksums, checksums: &Checksums) {
    let terms = sums.as_flattened_mut().iter_mut().zip(checksums.as_flattened());
    terms.for_each(|(sum, &checksum)| *sum = sum.wrapping_add(checksum));
}

/// The working memory for auditing one block at a time.
pub(super) struct Auditor {
    merger: PathMerger,
    /// Only the audit of a block at rest needs it.
    hasher: Option<PathHasher>,
    tracers: PathTracers,
}

impl Auditor {
    pub(super) fn with_pooled<T>(context: &Context, pool: &Pool<Self>, run: impl FnOnce(&mut Self) -> T) -> T {
        let create_auditor =
            || Self { merger: PathMerger::new(context), hasher: None, tracers: PathTracers::default() };
        let mut auditor = pool.take_value().unwrap_or_else(create_auditor);
        let result = run(&mut auditor);
        pool.return_value(auditor);
        result
    }

    /// Audits what has changed in a quiescent block. Returns it at rest, with the checksums of its updated advertisements.
    pub(super) fn close_block(&mut self, context: &Context, open: &mut OpenBlock) -> (Arc<StoredBlock>, Checksums) {
        let (model, graph, previous) = (context.model(), &context.graph, open.imports.stored.clone());
        let (mut findings, changes) = match &previous {
            Some(previous) => audit_repair(context, open, previous),
            None => (open.block.audit(model, graph), Vec::new()),
        };
        audit_border(context, open, &mut findings);
        let on_invalid = |router, lanes| record_violations(&mut findings, router, lanes);
        let selections = self.merger.merge_paths(context, open, &changes, on_invalid);
        let [imported, exported] =
            [&open.imports.advertised, &open.exports.advertised].map(|masks| SparseMasks::from_dense(masks));
        let is_unchanged = |old: &Arc<StoredBlock>| {
            [&old.selections, &old.imported, &old.exported] == [&selections, &imported, &exported]
                && findings.iter().all(|findings| findings.violations.is_empty())
        };
        let stored = previous.filter(is_unchanged).unwrap_or_else(|| {
            Arc::new(StoredBlock {
                border: context.setup.border.clone(),
                selections,
                imported,
                exported,
                findings,
                scan: None.into(),
            })
        });
        let OpenBlock { block, imports, exports, .. } = open;
        let list_updated = |[advertised, updated]: [&Vec<LaneMask>; 2]| {
            izip!(advertised, updated).map(|(left, right)| left & right).collect_vec()
        };
        let updated =
            [[&exports.advertised, &exports.updated], [&imports.advertised, &imports.updated]].map(list_updated);
        self.tracers.reset(&context.border().hops);
        let mut set_hashes = SetHashes::default();
        let checksums = compute_checksums(context, [&updated[0], &updated[1]], |router, lanes| {
            let mut hashes = LaneHashes::new(router.0);
            block.hash_weights(model, (graph.get_node(router), lanes), &mut set_hashes, &mut hashes);
            let paths = match context.border().find_import(router) {
                Some(import) => imports.paths.get_row(import),
                None => trace_hosted_paths(context, (block, imports), &mut self.tracers, (router, lanes)),
            };
            paths.iter().for_each(|word| hashes.add_word(word, u64::MAX));
            hashes.sum_lanes(lanes)
        });
        (stored, checksums)
    }

    /// Returns the checksums of all `stored` advertisements. Both ends of a session recompute the weights from the paths, so
    /// these cover only the paths.
    pub(super) fn hash_stored_paths(&mut self, context: &Context, stored: &StoredBlock) -> Checksums {
        let exported = context.unpack_advertised(&context.border().exports, Some(&stored.exported));
        let imported = context.unpack_advertised(&context.border().imports, Some(&stored.imported));
        let hasher = self.hasher.get_or_insert_with(|| PathHasher::new(context.border().owners.len()));
        hasher.clear();
        compute_checksums(context, [&exported, &imported], |router, lanes| hasher.hash_paths(stored, router, lanes))
    }
}

/// Audits every route and advertisement of a block that has just been opened on its stored routes.
pub(super) fn audit_stored_routes(context: &Context, open: &mut OpenBlock) -> Vec<Findings> {
    let (model, graph) = (context.model(), &context.graph);
    for node in (0..graph.routers.len() as u32).rev() {
        open.block.restore_node(model, graph, node, LaneMask::MAX);
    }
    let mut findings = open.block.audit_without_prefilters(model, graph);
    audit_border(context, open, &mut findings);
    findings
}

/// Sums `hash_routes` over the `lanes` of each export and those of each import.
fn compute_checksums(
    context: &Context,
    lanes: [&[LaneMask]; 2],
    mut hash_routes: impl FnMut(RouterId, LaneMask) -> u64,
) -> Checksums {
    let (border, mut checksums) = (context.border(), vec![[0u64; 2]; context.border().peers.len()]);
    // The next peer of a router probably gets the same lanes.
    let (mut last_routes, mut hash) = (None, 0);
    for (direction, advertisers, lanes) in izip!(0.., [&border.exports, &border.imports], lanes) {
        for (&Advertiser { router, peer }, &lanes) in advertisers.iter().zip(lanes).filter(|&(_, &lanes)| lanes != 0) {
            if last_routes.replace((router, lanes)) != last_routes {
                hash = hash_routes(router, lanes);
            }
            let checksum: &mut u64 = &mut checksums[peer][direction];
            *checksum = checksum.wrapping_add(hash);
        }
    }
    checksums
}

/// Returns the findings of `previous`, updated by the audit of what differs from it, and the routes whose slot does.
fn audit_repair(
    context: &Context,
    open: &mut OpenBlock,
    previous: &Arc<StoredBlock>,
) -> (Vec<Findings>, Vec<(RouterId, LaneMask)>) {
    let outcome = open.block.audit_repair(context.model(), &context.graph, &open.candidates);
    let update_findings = |(lane, findings, patch, violations): (usize, &Findings, Vec<_>, _)| {
        let mut findings = Findings { violations, ..*findings };
        for (router_index, slot) in patch {
            let router = RouterId(router_index);
            let old_slot = StoredLane { block: previous, lane }.get_slot(router);
            findings.replace_slot(context.model().network(), router, [old_slot, slot]);
        }
        findings
    };
    let patches = outcome.patches.iter().enumerate();
    let changes =
        patches.flat_map(|(lane, patch)| patch.iter().map(move |&(router, _)| (RouterId(router), 1 << lane))).collect();
    (izip!(0.., &previous.findings, outcome.patches, outcome.violations).map(update_findings).collect(), changes)
}

/// Among the resident routes, finds each export that is advertised but should not be or the reverse, and each advertised
/// import that has no weight.
fn audit_border(
    context: &Context,
    OpenBlock { block, imports, exports, .. }: &mut OpenBlock,
    findings: &mut [Findings],
) {
    let (graph, border) = (&context.graph, context.border());
    for (export, &Advertiser { router, .. }) in border.exports.iter().enumerate() {
        let lanes = block.used_lanes() & block.get_resident_lanes(graph.get_node(router));
        let exported = context.find_exported_lanes(block, export, [lanes; 2]);
        record_violations(findings, router, exported ^ exports.advertised[export] & lanes);
    }
    for (&Advertiser { router, .. }, advertised) in border.imports.iter().zip(&imports.advertised) {
        let lanes = advertised & block.get_resident_lanes(graph.get_node(router));
        if lanes != 0 {
            record_violations(
                findings,
                router,
                lanes ^ block.restore_node(context.model(), graph, graph.get_node(router), lanes),
            );
        }
    }
}

#[inline]
fn record_violations(findings: &mut [Findings], router: RouterId, lanes: LaneMask) {
    iterate_lanes(lanes).for_each(|lane| findings[lane].violations.push((router, ViolationKind::WrongExtension)));
}

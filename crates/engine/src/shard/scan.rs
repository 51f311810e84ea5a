//! The audit of a shard at rest.
//!
//! Each route was audited against its candidates when its block was closed. A new block is therefore only *verified*: its
//! stored routes must have the digest of the audited ones, and its stored paths must equal those of the peers. In addition
//! each audit *scrubs* some blocks: it recomputes their weights from the stored paths, and compares all candidates again.

use super::audit::{Auditor, Checksums, audit_stored_routes};
use super::context::{Context, Pool};
use super::open_block::OpenBlock;
use super::stored_block::StoredBlock;
use super::{Shard, ShardAudit};
use crate::lane_hashes::mix_bits;
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, with_simd};
use crate::table::{Findings, PROHIBITED_SLOT};
use itertools::Itertools;
use rayon::prelude::*;
use std::sync::MutexGuard;

/// Each audit scrubs the blocks with the greatest age: one in this many, and at least [`MIN_SCRUB_COUNT`].
const SCRUB_DIVISOR: usize = 32;
const MIN_SCRUB_COUNT: usize = 16;

/// The result of auditing one stored block.
#[derive(Clone)]
pub(super) struct Scan {
    findings: Vec<Findings>,
    checksums: Checksums,
    /// The number of audits since the block was scrubbed. That of a new block starts at [`SCRUB_DIVISOR`], so it is due.
    age: usize,
}

impl StoredBlock {
    fn lock_scan(&self) -> MutexGuard<'_, Option<Scan>> {
        self.scan.lock().expect("no thread panics with the lock")
    }

    /// Whether the closing audit has passed, and has counted and hashed the routes that are stored.
    fn has_audited_routes(&self, context: &Context) -> bool {
        let (network, mut sums) = (context.model().network(), [Word([0; LANE_COUNT]); 2]);
        for &router in &context.graph.format.routers {
            self.for_each_slot(self.border.hops.get_hop(router), LaneMask::MAX, |slot, lanes| {
                let mut terms = Findings::default();
                terms.replace_slot(network, router, [PROHIBITED_SLOT, slot]);
                with_simd!(|simd| for (sums, term) in sums.iter_mut().zip([terms.routed_count, terms.hash_sum]) {
                    simd.copy_lanes(sums, lanes, &simd.mask_and_add(sums, u64::MAX, term));
                });
            });
        }
        self.findings.iter().enumerate().all(|(lane, findings)| {
            findings.violations.is_empty()
                && [findings.routed_count, findings.hash_sum] == sums.map(|sums| sums.0[lane])
        })
    }
}

impl Shard {
    /// Audits the stored routes and advertisements. A block that has not changed since an earlier audit found no violation
    /// in it keeps that result until it is scrubbed.
    pub fn run_audit(&self) -> ShardAudit {
        self.scrub_blocks(MIN_SCRUB_COUNT.max(self.checkpoint.blocks.len().div_ceil(SCRUB_DIVISOR)))
    }

    /// Audits as [`Self::run_audit`] does, and recomputes the weights of `scrub_count` blocks.
    pub fn scrub_blocks(&self, scrub_count: usize) -> ShardAudit {
        let (context, open_blocks, auditors) = (&*self.checkpoint.context, Pool::default(), Pool::default());
        let blocks = self.checkpoint.blocks.iter().flatten().collect_vec();
        // Each stable state prefers other blocks among those of one age.
        let get_priority = |&index: &usize| {
            let age = blocks[index].lock_scan().as_ref().map_or(SCRUB_DIVISOR, |scan| scan.age);
            (age, mix_bits(mix_bits(self.checkpoint.id.0[0]) ^ index as u64))
        };
        let mut is_due = vec![false; blocks.len()];
        (0..blocks.len())
            .k_largest_by_key(scrub_count.min(blocks.len()), get_priority)
            .for_each(|index| is_due[index] = true);
        let scan_block = |index: usize| {
            let (stored, mut cached) = (blocks[index], blocks[index].lock_scan());
            if let Some(scan) = cached.as_mut().filter(|_| !is_due[index]) {
                scan.age += 1;
                return scan.clone();
            }
            let checksums =
                Auditor::with_pooled(context, &auditors, |auditor| auditor.hash_stored_paths(context, stored));
            let scan = if is_due[index] || !stored.has_audited_routes(context) {
                let mut open =
                    OpenBlock::new(context, &open_blocks, context.setup.order.get_classes(index), Some(stored));
                let findings = audit_stored_routes(context, &mut open);
                open_blocks.return_value(open);
                Scan { findings, checksums, age: 0 }
            } else {
                Scan { findings: stored.findings.clone(), checksums, age: SCRUB_DIVISOR + 1 }
            };
            *cached = scan.findings.iter().all(|findings| findings.violations.is_empty()).then(|| scan.clone());
            scan
        };
        let scans: Vec<_> = (0..blocks.len()).into_par_iter().map(scan_block).collect();
        let (findings, checksums) = (scans.iter().map(|scan| &scan.findings), scans.iter().map(|scan| &scan.checksums));
        ShardAudit::new(context, findings, checksums, self.audit.totals.route_change_count)
    }
}

#[cfg(test)]
mod tests {
    use super::{MIN_SCRUB_COUNT, SCRUB_DIVISOR};
    use crate::prefilters::Prefilters;
    use crate::shard::sparse_masks::SparseMasks;
    use crate::{CheckpointId, InitialState, MissingSessions, Model, Shard, ShardId, ShardPlan, ShardRun, ShardSetup};
    use crate::{OpenGroup, Violation, ViolationKind};
    use itertools::Itertools;
    use metaroute_network::{DestinationId, Event, GeneratorOptions, Network, RouterId, generate_network};
    use metaroute_testing::compile_policy;
    use std::sync::Arc;

    fn converge_shard(network: &Network, previous: Option<&Shard>) -> Shard {
        let policy = compile_policy("policy hops = distance(max = 99) { originate 0  extend add 1 }");
        let model = Arc::new(Model::new(Arc::new(policy), network.clone()).unwrap());
        let setup = Arc::new(ShardSetup::new(model, &vec![ShardId(0); network.router_count()], ShardId(0), None));
        let plan = ShardPlan::new(setup, MissingSessions::default(), previous.map(Shard::checkpoint));
        run_plan(plan, previous)
    }

    fn run_plan(plan: ShardPlan, previous: Option<&Shard>) -> Shard {
        let run = ShardRun::new(CheckpointId::default(), plan, [].into(), InitialState::MixedCheckpoints);
        for group in 0..run.group_count() {
            let mut group = OpenGroup::new(&run, group, ShardRun::PHASE_COUNT - 1);
            group.run_blocks(&run, usize::MAX).unwrap();
            assert!(group.close_blocks(&run, usize::MAX));
        }
        run.finish(previous)
    }

    /// Returns the blocks that a new audit scrubs.
    fn list_scrubbed_blocks(shard: &Shard) -> Vec<usize> {
        assert_eq!(&shard.run_audit(), shard.closing_audit());
        let blocks = shard.checkpoint.blocks.iter().flatten().enumerate();
        blocks.filter(|(_, stored)| stored.lock_scan().as_ref().unwrap().age == 0).map(|(index, _)| index).collect()
    }

    #[test]
    fn an_audit_scrubs_the_changed_blocks_and_the_others_in_turn() {
        let options = GeneratorOptions { destination_count: 20_000, ..GeneratorOptions::SMALL };
        let mut network = generate_network(options).unwrap().files.parse().unwrap();
        let first = converge_shard(&network, None);
        let block_count = first.checkpoint.blocks.len();
        assert!(block_count > 2 * MIN_SCRUB_COUNT);
        let scrub_in_turn = |shard| (0..SCRUB_DIVISOR).flat_map(|_| list_scrubbed_blocks(shard)).unique().count();
        assert_eq!(scrub_in_turn(&first), block_count);

        network.apply(&Event::Withdraw { prefix: network.get_prefix(DestinationId(0)), router: None }).unwrap();
        let second = converge_shard(&network, Some(&first));
        let (scrubbed, (changed, _)) =
            (list_scrubbed_blocks(&second), second.checkpoint.context.setup.find_position(DestinationId(0)).unwrap());
        assert_eq!(scrubbed.len(), MIN_SCRUB_COUNT);
        assert!(scrubbed.into_iter().chain(list_scrubbed_blocks(&second)).contains(&changed));
        assert_eq!(scrub_in_turn(&second), second.checkpoint.blocks.len());
    }

    #[test]
    fn an_audit_finds_a_route_that_differs_from_the_audited_one_in_a_block_that_is_not_due() {
        let network =
            Network::from_csv("name\na\nb\nc", "router,neighbor\na,b\na,c\nb,c", "prefix,router\n10.0.0.0/8,a");
        let mut shard = converge_shard(&network.unwrap(), None);
        let stored = Arc::get_mut(shard.checkpoint.blocks[0].as_mut().unwrap()).unwrap();
        assert!(stored.selections == SparseMasks::from_dense(&[1, 0, 0, 0, 1, 0, 0, 1, 0]));
        stored.selections = SparseMasks::from_dense(&[1, 0, 0, 0, 1, 0, 0, 0, 1]);
        let violations = shard.scrub_blocks(0).totals.violations;
        assert_eq!(
            violations,
            [Violation { kind: ViolationKind::NotBest, router: RouterId(2), destination: DestinationId(0) }]
        );
    }

    #[test]
    fn an_audit_finds_a_route_that_a_wrong_prefilter_has_refused() {
        let network = Network::from_csv("name\na\nb\nc", "router,neighbor\na,b\nb,c", "prefix,router\n10.0.0.0/8,a");
        let network = network.unwrap();
        let [model, filtered_model] = ["set far", "map { near -> far }"].map(|extension| {
            let source = format!(
                "let zone = ranked(near, far) {{ originate near  extend {extension} }}
                policy test = lex(zone, distance(max = 99) {{ originate 0  extend add 1 }})"
            );
            Arc::new(Model::new(Arc::new(compile_policy(&source)), network.clone()).unwrap())
        });
        let mut plan = ShardPlan::new(
            Arc::new(ShardSetup::new(model, &[ShardId(0); 3], ShardId(0), None)),
            MissingSessions::default(),
            [],
        );
        let graph = &mut Arc::get_mut(&mut plan.context).unwrap().graph;
        graph.prefilters = Prefilters::new(&filtered_model, (&graph.outgoing, 3), vec![0; network.arc_count()].into());
        let totals = run_plan(plan, None).run_audit().totals;
        assert_eq!(totals.routed_count, 2, "the prefilter must refuse the route of `c`");
        assert_eq!(
            totals.violations,
            [Violation { kind: ViolationKind::NotBest, router: RouterId(2), destination: DestinationId(0) }]
        );
    }
}

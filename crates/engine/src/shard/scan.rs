//! The audit of a shard at rest, which scans only the blocks that have changed, and a few of the others.

use super::audit::{Auditor, Checksums};
use super::context::Pool;
use super::open_block::OpenBlock;
use super::stored_block::StoredBlock;
use super::{Shard, ShardAudit};
use crate::table::Findings;
use itertools::Itertools;
use rayon::prelude::*;
use std::sync::MutexGuard;

/// Each audit also scans the blocks with the oldest results: one in this many, and at least [`MIN_SCRUB_COUNT`].
const SCRUB_DIVISOR: usize = 32;
const MIN_SCRUB_COUNT: usize = 16;

/// The result of auditing one stored block.
#[derive(Clone)]
pub(super) struct Scan {
    findings: Vec<Findings>,
    checksums: Checksums,
    /// The number of later audits that have used it.
    reuse_count: u64,
}

impl StoredBlock {
    fn lock_scan(&self) -> MutexGuard<'_, Option<Scan>> {
        self.scan.lock().expect("no thread panics with the lock")
    }
}

impl Shard {
    /// Audits the stored routes and advertisements, with weights that are recomputed from the paths. A block that has not
    /// changed since an earlier audit found no violation in it keeps that result, until it is among the oldest.
    pub fn run_audit(&self) -> ShardAudit {
        let (context, open_blocks, auditors) = (&*self.context, Pool::default(), Pool::default());
        let blocks = self.checkpoint.blocks.iter().flatten().collect_vec();
        let scrub_count = MIN_SCRUB_COUNT.max(blocks.len() / SCRUB_DIVISOR);
        let reuse_counts = blocks.iter().map(|stored| stored.lock_scan().as_ref().map(|scan| scan.reuse_count));
        reuse_counts
            .zip(0..blocks.len())
            .k_largest(scrub_count)
            .for_each(|(_, index)| *blocks[index].lock_scan() = None);
        let scan_block = |index: usize| {
            let (stored, mut cached) = (blocks[index], blocks[index].lock_scan());
            if let Some(scan) = &mut *cached {
                scan.reuse_count += 1;
                return scan.clone();
            }
            let mut open = OpenBlock::new(context, &open_blocks, index, Some(stored));
            let (findings, checksums) = Auditor::with_pooled(context, &auditors, |auditor| {
                auditor.audit_stored_block(context, &mut open, stored)
            });
            open_blocks.return_value(open);
            let scan = Scan { findings, checksums, reuse_count: 0 };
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
    use crate::{CheckpointId, InitialState, MissingSessions, Model, Shard, ShardPlan, ShardRun, ShardSetup};
    use metaroute_network::{Event, GeneratorOptions, Network, generate_network};
    use metaroute_testing::compile_policy;
    use std::sync::Arc;

    fn converge_shard(network: &Network, previous: Option<&Shard>) -> Shard {
        let policy = compile_policy("policy hops = distance(max = 99) { originate 0  extend add 1 }");
        let model = Arc::new(Model::new(Arc::new(policy), network.clone()).unwrap());
        let setup = Arc::new(ShardSetup::new(model, &vec![0; network.router_count()], 0, None));
        let plan = ShardPlan::new(setup, MissingSessions::default(), previous.map(Shard::checkpoint));
        let run = ShardRun::new(CheckpointId::default(), plan, [].into(), InitialState::MixedCheckpoints);
        for group in 0..run.group_count() {
            run.run_group(group, ShardRun::PHASE_COUNT - 1, &[] as &[(_, Vec<u8>)]).unwrap();
            run.close_group(group);
        }
        run.finish(previous)
    }

    /// Returns the blocks that a new audit scans.
    fn list_scanned_blocks(shard: &Shard) -> Vec<usize> {
        assert_eq!(&shard.run_audit(), shard.closing_audit());
        let blocks = shard.checkpoint.blocks.iter().flatten().enumerate();
        blocks
            .filter(|(_, stored)| stored.lock_scan().as_ref().unwrap().reuse_count == 0)
            .map(|(index, _)| index)
            .collect()
    }

    #[test]
    fn an_audit_scans_the_changed_blocks_and_the_others_in_turn() {
        let options = GeneratorOptions { destination_count: 20_000, ..GeneratorOptions::SMALL };
        let mut network = generate_network(options).unwrap().files.parse().unwrap();
        let first = converge_shard(&network, None);
        let block_count = first.checkpoint.blocks.len();
        assert_eq!(list_scanned_blocks(&first).len(), block_count);

        network.apply(&Event::Withdraw { prefix: network.get_prefix(0), router: None }).unwrap();
        let second = converge_shard(&network, Some(&first));
        let scanned_count = list_scanned_blocks(&second).len();
        assert!(
            (super::MIN_SCRUB_COUNT + 1..block_count / 2).contains(&scanned_count),
            "{scanned_count} of {block_count}"
        );
        let scanned: std::collections::BTreeSet<_> =
            (0..=super::SCRUB_DIVISOR).flat_map(|_| list_scanned_blocks(&second)).collect();
        assert_eq!(scanned.len(), second.checkpoint.blocks.len());
    }
}

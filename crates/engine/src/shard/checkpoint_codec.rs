//! A complete checkpoint as its difference from an earlier one, so that a worker can keep its routes on disk.
//!
//! The encoding has no model. Decoding takes a setup that was built from the same policy, network and placement.

use super::context::{Context, Pool};
use super::sparse_masks::{SparseMasks, SparseMasksBuilder};
use super::stored_block::StoredBlock;
use super::{Checkpoint, CheckpointId, MissingSessions, ShardSetup};
use crate::simd::LaneMask;
use crate::table::Findings;
use metaroute_network::ArcId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The parts of a checkpoint besides its blocks.
#[derive(Serialize, Deserialize)]
pub struct CheckpointHeader {
    id: CheckpointId,
    missing_sessions: MissingSessions,
    encoding_hash: u64,
    /// They determine which routes have been exported, and depend on the earlier models of the process.
    permissive_arcs: Vec<ArcId>,
}

/// The difference of a block from an earlier one, or from a block without routes.
#[derive(Serialize, Deserialize)]
pub struct BlockDifference {
    /// For each array of masks: the distance of each changed index from the one before, and the lanes that differ there.
    changes: [Vec<(u32, [u8; size_of::<LaneMask>()])>; 3],
    /// [`Findings::routed_count`] and [`Findings::hash_sum`] of each lane.
    findings: Vec<[u64; 2]>,
}

impl StoredBlock {
    fn list_masks(&self) -> [&SparseMasks; 3] {
        [&self.selections, &self.imported, &self.exported]
    }

    fn compute_difference(&self, old: Option<&Self>) -> BlockDifference {
        let list_changes = |array_index: usize| {
            let (mut changes, mut last_index) = (Vec::new(), 0);
            let add_change = |index: usize, lanes: LaneMask| {
                changes.push(((index - std::mem::replace(&mut last_index, index)) as u32, lanes.to_le_bytes()))
            };
            match old {
                Some(old) => {
                    self.list_masks()[array_index].for_each_difference(old.list_masks()[array_index], add_change)
                }
                None => self.list_masks()[array_index].for_each_mask(add_change),
            }
            changes
        };
        let findings = self.findings.iter().map(|findings| [findings.routed_count, findings.hash_sum]).collect();
        BlockDifference { changes: std::array::from_fn(list_changes), findings }
    }
}

impl Checkpoint {
    pub fn create_header(&self) -> CheckpointHeader {
        let Context { setup, missing_sessions, .. } = &*self.context;
        CheckpointHeader {
            id: self.id,
            missing_sessions: missing_sessions.clone(),
            encoding_hash: setup.compute_encoding_hash(),
            permissive_arcs: setup.permissive_arcs.to_vec(),
        }
    }

    /// Yields for each block the index of the block of `old` that it is derived from, and the difference if there is one.
    /// Both checkpoints must be complete, and have no violation.
    pub fn list_differences<'a>(
        &'a self,
        old: Option<&'a Self>,
    ) -> impl Iterator<Item = (Option<usize>, Option<BlockDifference>)> + 'a {
        let old = old.filter(|old| Arc::ptr_eq(&old.context.setup.border, &self.context.setup.border));
        let old_blocks = Vec::from_iter(old.into_iter().flat_map(|old| old.blocks.iter().flatten()));
        let old_indexes: foldhash::HashMap<_, _> = old_blocks.iter().copied().map(Arc::as_ptr).zip(0..).collect();
        self.blocks.iter().flatten().enumerate().map(move |(index, block)| match old_indexes.get(&Arc::as_ptr(block)) {
            Some(&old_index) => (Some(old_index), None),
            None => {
                let old_block = old_blocks.get(index).map(|old| &***old);
                (old_block.and(Some(index)), Some(block.compute_difference(old_block)))
            }
        })
    }

    /// `list_differences` yields those that lead to a block, the newest first. Returns `None` if `setup` has other classes
    /// or weights than the encoded checkpoint, or a difference is missing.
    pub fn decode<I: Iterator<Item = Option<BlockDifference>>>(
        mut setup: ShardSetup,
        CheckpointHeader { id, missing_sessions, encoding_hash, permissive_arcs }: CheckpointHeader,
        list_differences: impl Fn(usize) -> I + Sync,
    ) -> Option<Self> {
        setup.permissive_arcs = permissive_arcs.into();
        let setup = Arc::new(setup).apply_missing_sessions(&missing_sessions);
        (setup.compute_encoding_hash() == encoding_hash).then_some(())?;
        let (border, pool) = (&setup.border, Pool::default());
        let decode_block = |index: usize| {
            let lengths = [border.hops.candidate_count(), border.imports.len(), border.exports.len()];
            let (mut builders, mut newest_findings) =
                (pool.take_value().unwrap_or_else(|| lengths.map(SparseMasksBuilder::new)), None);
            for difference in list_differences(index) {
                let BlockDifference { changes, findings } = difference?;
                for (builder, changes) in builders.iter_mut().zip(changes) {
                    changes.into_iter().try_fold(0, |last_index, (distance, lanes)| {
                        let index = last_index + distance as usize;
                        builder.toggle_lanes(index, LaneMask::from_le_bytes(lanes)).map(|()| index)
                    })?;
                }
                newest_findings.get_or_insert(findings);
            }
            let [selections, imported, exported] = builders.each_mut().map(SparseMasksBuilder::take_masks);
            pool.return_value(builders);
            let create_findings =
                |[routed_count, hash_sum]: [u64; 2]| Findings { routed_count, hash_sum, ..Findings::default() };
            let findings = newest_findings?.into_iter().map(create_findings).collect();
            let block =
                StoredBlock { border: border.clone(), selections, imported, exported, findings, scan: None.into() };
            Some(Some(Arc::new(block)))
        };
        let blocks = (0..setup.order.block_count()).into_par_iter().map(decode_block).collect::<Option<_>>()?;
        Some(Self { id, context: Context::new(setup, missing_sessions, None).into(), blocks })
    }
}

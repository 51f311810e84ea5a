//! Chooses the stored routes that each block continues from, and finds the blocks that must converge again.

use super::context::{Context, Pool};
use super::open_block::OpenBlock;
use super::seeds::{Seeds, Transition};
use super::stored_block::{StoredBlock, StoredLane};
use super::strategy::estimate_lane_costs;
use super::{Checkpoint, CheckpointId, MissingSessions, RepairCosts, RepairStrategy, ShardSetup};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A set of blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload(Vec<u8>);

impl Workload {
    /// Adds the blocks of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own |= other);
    }

    pub(super) fn contains(&self, block: usize) -> bool {
        self.0.get(block / 8).is_some_and(|byte| byte >> (block % 8) & 1 == 1)
    }
}

/// The checkpoint that each block of a shard continues from, as runs of blocks: the end of each, and its checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockBases(Vec<(usize, Option<CheckpointId>)>);

impl BlockBases {
    /// Returns `None` if `block` starts with no routes.
    pub(super) fn get_base(&self, block: usize) -> Option<CheckpointId> {
        self.0.get(self.0.partition_point(|&(end, _)| end <= block))?.1
    }
}

/// What one block continues from.
pub(super) struct BlockBase {
    pub(super) routes: Arc<StoredBlock>,
    pub(super) checkpoint_id: CheckpointId,
    /// By peer: whether it was connected in the checkpoint.
    pub(super) was_connected: Arc<[bool]>,
    pub(super) seeds: Seeds,
    /// See [`Transition::returned_arc_count`].
    pub(super) returned_arc_count: u64,
}

/// The way from some checkpoints to the stable state of a setup.
pub struct ShardPlan {
    pub(super) context: Arc<Context>,
    /// By block. One without a base starts with no routes.
    pub(super) bases: Vec<Option<BlockBase>>,
    pub(super) strategy: RepairStrategy,
    pub(super) pool: Pool<Box<OpenBlock>>,
}

impl ShardPlan {
    /// Each block continues from the first usable one of `checkpoints` that has its classes. Those that had the same
    /// `missing_sessions` come first.
    pub fn new<'a>(
        setup: Arc<ShardSetup>,
        missing_sessions: MissingSessions,
        checkpoints: impl IntoIterator<Item = &'a Checkpoint>,
    ) -> Self {
        let setup = setup.apply_missing_sessions(&missing_sessions);
        let mut bases = (0..setup.order.block_count()).map(|_| None).collect_vec();
        let checkpoints = checkpoints.into_iter().sorted_by_key(|old| old.context.missing_sessions != missing_sessions);
        let previous = checkpoints.as_slice().first().map(|checkpoint| &*checkpoint.context);
        let (context, pool) = (Arc::new(Context::new(setup.clone(), missing_sessions, previous)), Pool::default());
        for checkpoint in checkpoints {
            let is_needed = bases.iter().any(Option::is_none);
            let Some(transition) = is_needed.then(|| Transition::new(checkpoint, &context)).flatten() else {
                continue;
            };
            let was_connected = checkpoint.context.missing_sessions.list_connected(&setup.border);
            let is_valid = |routes: &StoredLane| routes.get_findings().violations.is_empty();
            // A class continues from the routes of its first destination, and has none if that is new.
            let find_source =
                |&class| match transition.translation.find_old_destination(setup.classes.get_destinations(class)[0]) {
                    Some(destination) => checkpoint.find_routes(destination).filter(is_valid).map(Some),
                    None => Some(None),
                };
            bases.par_iter_mut().enumerate().filter(|(_, base)| base.is_none()).for_each(|(block, base)| {
                let sources: Option<Vec<_>> = setup.order.get_classes(block).iter().map(find_source).collect();
                let routes =
                    sources.map(|sources| StoredBlock::gather_lanes(&checkpoint.context.setup.border, &sources));
                *base = routes.map(|routes| transition.prepare_block(block, routes, &pool)).map(|(routes, seeds)| {
                    BlockBase {
                        seeds,
                        routes,
                        checkpoint_id: checkpoint.id,
                        was_connected: was_connected.clone(),
                        returned_arc_count: transition.returned_arc_count,
                    }
                });
            });
        }
        Self { context, bases, strategy: RepairStrategy::default(), pool }
    }

    pub fn estimate_costs(&self) -> RepairCosts {
        let estimate_block = |(block, base): (usize, &Option<BlockBase>)| {
            Some((block, estimate_lane_costs(&self.context, block, base.as_ref())?))
        };
        RepairCosts {
            lane_costs: self.bases.par_iter().enumerate().filter_map(estimate_block).collect(),
            has_routes: self.bases.iter().any(Option::is_some),
            has_empty_block: self.bases.iter().any(Option::is_none),
        }
    }

    pub fn set_strategy(&mut self, strategy: RepairStrategy) {
        self.strategy = strategy;
    }

    /// Returns the blocks that are no longer stable at this shard, or `None` if some block starts with no routes.
    pub fn find_workload(&self) -> Option<Workload> {
        let flags: Vec<_> =
            self.bases.iter().map(|base| Some(base.as_ref()?.seeds.find_lanes() != 0)).collect::<Option<_>>()?;
        let pack_byte = |flags: &[bool]| (0..).zip(flags).map(|(bit, &flag)| u8::from(flag) << bit).sum();
        Some(Workload(flags.chunks(8).map(pack_byte).collect()))
    }

    pub fn list_bases(&self) -> BlockBases {
        let entries = (1..).zip(self.bases.iter().map(|base| base.as_ref().map(|base| base.checkpoint_id)));
        BlockBases(
            entries.coalesce(|left, right| if left.1 == right.1 { Ok(right) } else { Err((left, right)) }).collect(),
        )
    }
}

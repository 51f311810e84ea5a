//! One convergence of a shard. It modifies no earlier state, and the blocks that it has closed outlast it.

use super::audit::{Auditor, Checksums, add_checksums};
use super::context::{Context, Pool};
use super::message::Sections;
use super::open_block::OpenBlock;
use super::path_tracer::PathTracers;
use super::route_changes::count_route_changes;
use super::route_codec::RouteCodec;
use super::tasks::{BlockResult, ClosedBlock, Task, distribute_lanes, list_tasks};
use super::{BlockBases, Checkpoint, CheckpointId, Shard, ShardAudit, ShardId, ShardPlan, UpdateError, Workload};
use crate::LANE_COUNT;
use crate::schedule::{LAST_PHASE, Phase, TRANSIT_PHASE};
use crate::simd::{LaneMask, Word, iterate_lanes};
use bytes::Bytes;
use itertools::Itertools;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

/// The memory for the weights and sets of one open group, on the shard that has the most nodes. It grows with the number of
/// shards, because each turn costs a message for each peer.
const GROUP_BYTES_PER_SHARD: usize = 1536 << 10;
const MIN_GROUP_BYTES: usize = 12 << 20;
const MAX_GROUP_BYTES: usize = 96 << 20;
/// Large shards exceed their share of memory for this, because each group costs round trips.
const MIN_BLOCKS_PER_GROUP: usize = 4;
const MIN_REPAIRED_BLOCKS_PER_GROUP: usize = 2;
/// Bounds the memory of small shards, in which a block has more than weights. A repair also restores the paths of its imports.
const MAX_BLOCKS_PER_GROUP: usize = 96;
const MAX_REPAIRED_BLOCKS_PER_GROUP: usize = 64;

/// What the connected shards start a run from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InitialState {
    EmptyTables,
    /// All have the same complete checkpoint.
    CommonCheckpoint,
    MixedCheckpoints,
}

/// Converges some blocks. All connected shards must run the same groups.
pub struct ShardRun {
    id: CheckpointId,
    plan: ShardPlan,
    /// By peer. It is empty if all blocks of all shards have one base.
    peer_bases: Vec<BlockBases>,
    initial_state: InitialState,
    /// Consecutive ones form the groups.
    tasks: Vec<Task>,
    group_size: usize,
    /// The open blocks of restarts, which need less memory than those of the plan.
    restart_pool: Pool<Box<OpenBlock>>,
    auditors: Pool<Auditor>,
    step_buffers: Pool<Box<(PathTracers, RouteCodec)>>,
    /// By block.
    results: Vec<BlockResult>,
    /// Of the updates in the closed groups.
    checksums: Mutex<Checksums>,
}

impl ShardRun {
    /// A group converges in the phases of the schedule, each until it is quiescent. Any but the last may be skipped.
    pub const PHASE_COUNT: usize = LAST_PHASE as usize + 1;
    /// The phase that takes many round trips, each with little work.
    pub const TRANSIT_PHASE: usize = TRANSIT_PHASE as usize;

    /// Converges every block. `peer_bases` has [`ShardPlan::list_bases`] of each connected peer.
    pub fn new(
        id: CheckpointId,
        plan: ShardPlan,
        mut peer_bases: BTreeMap<ShardId, BlockBases>,
        initial_state: InitialState,
    ) -> Self {
        let peers = plan.context.border().peers.iter();
        let peer_bases = peers.map(|peer| peer_bases.remove(peer).unwrap_or_default()).collect();
        Self { peer_bases, ..Self::with_blocks(id, plan, initial_state, |_| true) }
    }

    /// Converges `workload`, which is the union of those of all connected shards. Their plans must continue from one
    /// complete checkpoint, and have its sessions.
    pub fn with_workload(id: CheckpointId, plan: ShardPlan, workload: &Workload) -> Self {
        Self::with_blocks(id, plan, InitialState::CommonCheckpoint, |block| workload.contains(block))
    }

    fn with_blocks(
        id: CheckpointId,
        plan: ShardPlan,
        initial_state: InitialState,
        is_included: impl Fn(usize) -> bool,
    ) -> Self {
        let tasks = list_tasks(&plan, (0..plan.bases.len()).filter(|&block| is_included(block)));
        Self {
            id,
            peer_bases: Vec::new(),
            initial_state,
            group_size: compute_group_size(&plan, initial_state),
            tasks,
            checksums: vec![[0; 2]; plan.context.border().peers.len()].into(),
            restart_pool: Pool::default(),
            auditors: Pool::default(),
            step_buffers: Pool::default(),
            results: plan.bases.iter().map(|_| BlockResult::default()).collect(),
            plan,
        }
    }

    /// The most blocks in one group.
    pub fn group_size(&self) -> usize {
        self.group_size
    }

    /// Equal on all connected shards.
    pub fn group_count(&self) -> usize {
        self.tasks.len().div_ceil(self.group_size)
    }

    /// Returns the phase in which `group` starts. It is equal on all connected shards.
    pub fn get_first_phase(&self, group: usize) -> usize {
        let is_phased = |task: &Task| match *task {
            Task::Continue(block) => self.plan.strategy.is_phased(block),
            Task::Restart(_) => true,
        };
        if self.tasks[self.list_tasks(group)].iter().any(is_phased) { 0 } else { Self::PHASE_COUNT - 1 }
    }

    pub(super) fn context(&self) -> &Context {
        &self.plan.context
    }

    /// Returns the indexes of the tasks of `group`.
    pub(super) fn list_tasks(&self, group: usize) -> Range<usize> {
        group * self.group_size..self.tasks.len().min((group + 1) * self.group_size)
    }

    /// Returns for each peer whether it must advertise block `index` again. Two shards agree on their advertisements in a block
    /// if one run has closed it on both while they were connected.
    fn list_unsynchronized(&self, index: usize) -> impl Iterator<Item = bool> {
        let base = self.plan.bases[index].as_ref();
        self.peer_bases.iter().enumerate().map(move |(peer, bases)| {
            let is_same = bases.get_base(index) == base.map(|base| base.checkpoint_id);
            self.context().is_connected[peer] && !(is_same && base.is_none_or(|base| base.was_connected[peer]))
        })
    }

    /// Whether `task` has nothing to do unless an update arrives.
    pub(super) fn is_stable(&self, task: usize) -> bool {
        let Task::Continue(index) = self.tasks[task] else { return false };
        let Some(base) = &self.plan.bases[index] else { return false };
        base.seeds.find_lanes() & !self.plan.strategy.get_restarted_lanes(index) == 0
            && base.was_connected == self.context().is_connected
            && !self.list_unsynchronized(index).contains(&true)
    }

    pub(super) fn open_block(&self, task: usize) -> Box<OpenBlock> {
        let context = self.context();
        let (index, base) = match self.tasks[task] {
            Task::Continue(index) => (index, self.plan.bases[index].as_ref()),
            Task::Restart(ref classes) => return OpenBlock::new(context, &self.restart_pool, classes, None),
        };
        let mut open = OpenBlock::new(
            context,
            &self.plan.pool,
            context.setup.order.get_classes(index),
            base.map(|base| &base.routes),
        );
        open.active_lanes &= !self.plan.strategy.get_restarted_lanes(index);
        base.inspect(|base| open.apply_seeds(context, &base.seeds));
        open.unknown_lanes =
            if self.initial_state == InitialState::MixedCheckpoints { open.block.used_lanes() } else { 0 };
        let is_unsynchronized = self.list_unsynchronized(index).collect_vec();
        if is_unsynchronized.contains(&true) {
            // A block with no routes first hears from all peers that have some, so its first selections are mostly final.
            open.is_listening = base.is_none();
            open.resynchronize_peers(context, &is_unsynchronized);
        }
        open
    }

    /// Applies `sections`, converges the hosted routers as far as `phase` goes, and returns the sections to send.
    pub(super) fn run_block(
        &self,
        open: &mut OpenBlock,
        phase: Phase,
        sections: &[(usize, Bytes)],
    ) -> Result<Sections, UpdateError> {
        let mut buffers = self.step_buffers.take_value().unwrap_or_default();
        let result = open.run_step(self.context(), (phase, &mut buffers), sections);
        self.step_buffers.return_value(buffers);
        result
    }

    /// Stores the result of `task`, whose block must be quiescent if it is `open`.
    pub(super) fn close_task(&self, task: usize, open: Option<Box<OpenBlock>>) {
        let setup = &self.context().setup;
        match self.tasks[task] {
            Task::Continue(index) => {
                let closed = open.map_or_else(|| self.keep_base(index), |open| self.close_block(open, &self.plan.pool));
                match self.plan.strategy.get_restarted_lanes(index) {
                    0 => _ = self.results[index].closed.set(closed),
                    restarted => distribute_lanes(
                        &self.results,
                        setup,
                        (closed.into(), setup.order.get_classes(index)),
                        !restarted,
                    ),
                }
            }
            Task::Restart(ref classes) => {
                let closed = self.close_block(open.expect("a restart is always opened"), &self.restart_pool);
                distribute_lanes(&self.results, setup, (closed.into(), classes), LaneMask::MAX);
            }
        }
    }

    fn close_block(&self, mut open: Box<OpenBlock>, pool: &Pool<Box<OpenBlock>>) -> ClosedBlock {
        let (context, change_counts) = (&*self.plan.context, open.block.change_counts());
        let (routes, checksums) =
            Auditor::with_pooled(context, &self.auditors, |auditor| auditor.close_block(context, &mut open));
        add_checksums(&mut self.checksums.lock().expect("no thread panics with the lock"), &checksums);
        pool.return_value(open);
        ClosedBlock { routes, change_counts }
    }

    fn keep_base(&self, index: usize) -> ClosedBlock {
        let base = self.plan.bases[index].as_ref().expect("a block without a base is always opened");
        ClosedBlock { routes: base.routes.clone(), change_counts: [0; LANE_COUNT] }
    }

    /// Returns the blocks of the groups that are closed.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let blocks = self.results.iter().map(|result| Some(result.closed.get()?.routes.clone())).collect();
        Checkpoint { id: self.id, context: self.plan.context.clone(), blocks }
    }

    /// The old routes of a restarted class stay in use, so each one whose path differs has changed once.
    fn count_protocol_changes(&self, index: usize, closed: &ClosedBlock) -> [u64; LANE_COUNT] {
        let (mut counts, restarted) = (closed.change_counts, self.plan.strategy.get_restarted_lanes(index));
        if let Some(base) = self.plan.bases[index].as_ref().filter(|_| restarted != 0) {
            let path_counts =
                closed.routes.count_path_changes(&self.plan.context.graph.format.routers, &base.routes, restarted);
            iterate_lanes(restarted).for_each(|lane| counts[lane] = path_counts[lane]);
        }
        counts
    }

    /// Returns the stable state, once every group is closed. `previous` is the state that it replaces.
    ///
    /// While the policy stays the same, the routes change as the protocol runs. Otherwise, and in a block that an abandoned
    /// run has closed, each switches once to its final selection.
    pub fn finish(self, previous: Option<&Shard>) -> Shard {
        let get_result = |index: usize| self.results[index].closed.get_or_init(|| self.keep_base(index));
        let (context, results) = (self.plan.context.clone(), (0..self.results.len()).map(get_result).collect_vec());
        let (model, border) = (context.model(), context.border());
        let previous = previous.map(Shard::checkpoint).filter(|old| {
            old.context.setup.plane == context.setup.plane
                && old.context.setup.has_border(model.network(), &border.owners, border.local)
        });
        let count_changes = |(index, closed): (usize, &&ClosedBlock)| {
            let continues_from = |old: &Checkpoint| {
                old.context.setup.model.compiled_policy() == model.compiled_policy()
                    && self.plan.bases[index].as_ref().is_some_and(|base| base.checkpoint_id == old.id)
            };
            let protocol_counts =
                previous.is_none_or(continues_from).then(|| self.count_protocol_changes(index, closed));
            count_route_changes(
                &context,
                (index, &closed.routes),
                previous,
                protocol_counts.as_ref().map(|counts| &counts[..]),
            )
        };
        let route_change_count = results.par_iter().enumerate().map(count_changes).sum();
        let findings = results.iter().map(|closed| &closed.routes.findings);
        let checksums = self.checksums.lock().expect("no thread panics with the lock");
        let audit = ShardAudit::new(&context, findings, [&*checksums].into_iter(), route_change_count);
        Shard { checkpoint: self.create_checkpoint(), audit }
    }
}

fn compute_group_size(plan: &ShardPlan, initial_state: InitialState) -> usize {
    let border = plan.context.border();
    let layout = &plan.context.model().layout;
    let set_bytes = layout.estimate_set_table_bytes(LANE_COUNT * border.max_node_count);
    let block_bytes = layout.word_count * size_of::<Word>() * border.max_node_count + set_bytes;
    let group_bytes = (GROUP_BYTES_PER_SHARD * border.shard_count).clamp(MIN_GROUP_BYTES, MAX_GROUP_BYTES);
    let is_repair = initial_state != InitialState::EmptyTables;
    let min_size = if is_repair { MIN_REPAIRED_BLOCKS_PER_GROUP } else { MIN_BLOCKS_PER_GROUP };
    group_bytes.div_ceil(block_bytes).max(min_size.min(MAX_GROUP_BYTES / block_bytes)).min(if is_repair {
        MAX_REPAIRED_BLOCKS_PER_GROUP
    } else {
        MAX_BLOCKS_PER_GROUP
    })
}

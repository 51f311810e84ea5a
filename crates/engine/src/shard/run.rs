//! One convergence of a shard. It modifies no earlier state, and the blocks that it has closed outlast it.

use super::audit::{Auditor, Checksums, add_checksums};
use super::context::Pool;
use super::message::{MAX_SECTION_OVERHEAD, read_section, write_section};
use super::open_block::OpenBlock;
use super::path_tracer::PathTracers;
use super::route_changes::count_route_changes;
use super::tasks::{BlockResult, ClosedBlock, Task, distribute_lanes, list_tasks};
use super::{BlockBases, Checkpoint, CheckpointId, Shard, ShardAudit, ShardPlan, UpdateError, WorkerIndex, Workload};
use crate::LANE_COUNT;
use crate::schedule::{LAST_PHASE, Phase};
use crate::simd::{LaneMask, Word, iterate_lanes};
use itertools::{Itertools, izip};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// The memory for the weights and sets of one open group, on the shard that has the most nodes. It grows with the number of
/// shards, because each turn costs a message for each peer.
const GROUP_BYTES_PER_SHARD: usize = 768 << 10;
const MIN_GROUP_BYTES: usize = 6 << 20;
const MAX_GROUP_BYTES: usize = 48 << 20;
/// Bounds the memory of small shards, in which a block has more than weights. A repair also restores the paths of its imports.
const MAX_BLOCKS_PER_GROUP: usize = 64;
const MAX_REPAIRED_BLOCKS_PER_GROUP: usize = 32;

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
    groups: Vec<Mutex<OpenGroup>>,
    /// The open blocks of restarts, which need less memory than those of the plan.
    restart_pool: Pool<Box<OpenBlock>>,
    auditors: Pool<Auditor>,
    tracers: Pool<Box<PathTracers>>,
    /// By block.
    results: Vec<BlockResult>,
    /// Of the updates in the closed groups.
    checksums: Mutex<Checksums>,
}

/// The blocks of a group while it is open. One that has a base stays closed until something changes in it.
type OpenGroup = Vec<Option<Box<OpenBlock>>>;

impl ShardRun {
    /// A group converges in the phases of the schedule, each until it is quiescent. Any but the last may be skipped.
    pub const PHASE_COUNT: usize = LAST_PHASE as usize + 1;

    /// Converges every block. `peer_bases` has [`ShardPlan::list_bases`] of each connected peer.
    pub fn new(
        id: CheckpointId,
        plan: ShardPlan,
        mut peer_bases: BTreeMap<WorkerIndex, BlockBases>,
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
            groups: tasks.iter().map(|_| Mutex::default()).collect(),
            tasks,
            checksums: vec![[0; 2]; plan.context.border().peers.len()].into(),
            restart_pool: Pool::default(),
            auditors: Pool::default(),
            tracers: Pool::default(),
            results: plan.bases.iter().map(|_| BlockResult::default()).collect(),
            plan,
        }
    }

    /// Equal on all connected shards.
    pub fn group_count(&self) -> usize {
        self.tasks.len().div_ceil(self.group_size)
    }

    fn get_tasks(&self, group: usize) -> &[Task] {
        self.tasks.chunks(self.group_size).nth(group).expect("group is below group_count")
    }

    fn lock_group(&self, group: usize) -> MutexGuard<'_, OpenGroup> {
        self.groups[group].lock().expect("no thread panics with the lock")
    }

    /// Opens `group` if it is not open, applies `messages`, and converges the hosted routers as far as `phase` goes. Returns
    /// at most one message for each peer. After an error the run must be dropped.
    pub fn run_group(
        &self,
        group: usize,
        phase: usize,
        messages: &[(WorkerIndex, impl AsRef<[u8]>)],
    ) -> Result<Vec<(WorkerIndex, Vec<u8>)>, UpdateError> {
        let (mut open_blocks, phase) = (self.lock_group(group), phase as Phase);
        let (context, tasks, is_new) = (&*self.plan.context, self.get_tasks(group), open_blocks.is_empty());
        let (peers, mut sections) = (&context.border().peers, vec![Vec::new(); tasks.len()]);
        for &(worker, ref message) in messages {
            let peer = peers.binary_search(&worker).ok().filter(|&peer| context.is_connected[peer]);
            let (peer, mut message) = (peer.ok_or(UpdateError::NotConnected(worker))?, message.as_ref());
            while !message.is_empty() {
                let section = read_section(&mut message).filter(|&(position, _)| position < tasks.len());
                let (position, updates) = section.ok_or(UpdateError::Malformed(worker))?;
                sections[position].push((peer, updates));
            }
        }
        open_blocks.resize_with(tasks.len(), || None);
        let steps = izip!(0.., &mut *open_blocks, tasks, &sections).filter(|(_, open, _, sections)| {
            is_new || !sections.is_empty() || open.as_ref().is_some_and(|open| open.block.phase() != phase)
        });
        let results = steps.collect_vec().into_par_iter().filter_map(|(position, open, task, sections)| {
            *open = open.take().or_else(|| self.open_block(task, !sections.is_empty()));
            let (open, mut tracers) = (open.as_mut()?, self.tracers.take_value().unwrap_or_default());
            let result = open.run_step(context, (phase, &mut tracers), sections);
            self.tracers.return_value(tracers);
            Some(result.map(|updates| (position, updates)))
        });
        let (results, mut lengths) = (results.collect::<Result<Vec<_>, _>>()?, vec![0; peers.len()]);
        for (peer, update) in results.iter().flat_map(|(_, updates)| updates.iter()) {
            lengths[peer] += update.len() + MAX_SECTION_OVERHEAD;
        }
        let mut messages = lengths.into_iter().map(Vec::with_capacity).collect_vec();
        for (position, updates) in results {
            updates.iter().for_each(|(peer, update)| write_section(&mut messages[peer], position, update));
        }
        Ok(peers.iter().copied().zip(messages).filter(|(_, message)| !message.is_empty()).collect())
    }

    /// Returns `None` if the block has nothing to do.
    fn open_block(&self, task: &Task, has_updates: bool) -> Option<Box<OpenBlock>> {
        let context = &*self.plan.context;
        let (index, base) = match *task {
            Task::Continue(index) => (index, self.plan.bases[index].as_ref()),
            Task::Restart(ref classes) => return Some(OpenBlock::new(context, &self.restart_pool, classes, None)),
        };
        // Two shards agree on their advertisements in a block if one run has closed it on both while they were connected.
        let is_unsynchronized = |(peer, bases): (usize, &BlockBases)| {
            let is_same = bases.get_base(index) == base.map(|base| base.checkpoint_id);
            context.is_connected[peer] && !(is_same && base.is_none_or(|base| base.was_connected[peer]))
        };
        let is_unsynchronized = self.peer_bases.iter().enumerate().map(is_unsynchronized).collect_vec();
        let is_stable = base.is_some_and(|base| base.seeds.is_empty() && base.was_connected == context.is_connected);
        if is_stable && !has_updates && !is_unsynchronized.contains(&true) {
            return None;
        }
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
        if is_unsynchronized.contains(&true) {
            // A block with no routes first hears from all peers that have some, so its first selections are mostly final.
            open.is_listening = base.is_none();
            open.resynchronize_peers(context, &is_unsynchronized);
        }
        Some(open)
    }

    /// Audits `group`, and releases its weights. It must be quiescent in its last phase.
    pub fn close_group(&self, group: usize) {
        let open_blocks = std::mem::take(&mut *self.lock_group(group));
        open_blocks.into_par_iter().zip(self.get_tasks(group)).for_each(|(open, task)| {
            let setup = &self.plan.context.setup;
            match *task {
                Task::Continue(index) => {
                    let closed =
                        open.map_or_else(|| self.keep_base(index), |open| self.close_block(open, &self.plan.pool));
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
        });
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
        let (setup, missing_sessions) = (self.plan.context.setup.clone(), self.plan.context.missing_sessions.clone());
        let blocks = self.results.iter().map(|result| Some(result.closed.get()?.routes.clone())).collect();
        Checkpoint { id: self.id, setup, missing_sessions, blocks }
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
        let previous = previous
            .map(Shard::checkpoint)
            .filter(|old| old.setup.has_border(model.network(), &border.owners, border.local));
        let count_changes = |(index, closed): (usize, &&ClosedBlock)| {
            let continues_from = |old: &Checkpoint| {
                Arc::ptr_eq(old.setup.model.policy(), model.policy())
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
        Shard { checkpoint: self.create_checkpoint(), context, audit }
    }
}

fn compute_group_size(plan: &ShardPlan, initial_state: InitialState) -> usize {
    let border = plan.context.border();
    let layout = &plan.context.model().layout;
    let set_bytes = layout.estimate_set_table_bytes(LANE_COUNT * border.max_node_count);
    let block_bytes = layout.word_count * size_of::<Word>() * border.max_node_count + set_bytes;
    let group_bytes = (GROUP_BYTES_PER_SHARD * border.shard_count).clamp(MIN_GROUP_BYTES, MAX_GROUP_BYTES);
    let is_repair = initial_state != InitialState::EmptyTables;
    group_bytes.div_ceil(block_bytes).min(if is_repair { MAX_REPAIRED_BLOCKS_PER_GROUP } else { MAX_BLOCKS_PER_GROUP })
}

//! The running network: some routers for all destinations.
//!
//! The shards of a connected component run lockstep rounds for each *group* of blocks:
//!
//! 1. [`Shard::open_group`] returns the shard's [`Activity`].
//! 2. The caller merges the activities of all shards. If the result is quiescent, it calls [`Shard::close_group`].
//! 3. Otherwise [`Shard::poll_updates`] gives one message for each connected peer, and [`Shard::handle_updates`] takes
//!    one from each and returns the next activity.
//!
//! While any shard has a withdrawal for a class, no shard sends an offer or replaces a withdrawn route of that class.
//! That extends the invariant of `block/mod.rs` across shards, whatever their speeds.

mod activity;
mod border;
mod hosted_block;
mod message;

pub use activity::Activity;
pub use message::UpdateError;

use crate::block::Block;
use crate::graph::Graph;
use crate::impact::Impact;
use crate::merge::MergedTables;
use crate::{Classes, LANE_COUNT, Model, Selection, Table, Totals};
use border::Border;
use hosted_block::HostedBlock;
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};
use rayon::prelude::*;
use std::{
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
};

/// Identifies a shard in a placement.
pub type WorkerIndex = u32;

/// The memory for the weights of one open group, on the shard that has the most nodes.
const GROUP_BYTES: usize = 8 << 20;
/// The number of groups that may be open at once, so that some compute while others wait for messages.
const MAX_OPEN_GROUPS: usize = 4;
/// The number of blocks in all open groups. It bounds the messages of shards that have few routers and many peers.
const MAX_OPEN_BLOCKS: usize = 128;

/// The routes of the routers of one worker.
pub struct Shard {
    context: Context,
    blocks: Vec<HostedBlock>,
    blocks_per_group: usize,
    /// The checksum for each peer, until an advertisement changes.
    checksums: Vec<OnceLock<u64>>,
    /// The route changes in the blocks that `update` has replaced, since `take_route_change_count`.
    earlier_change_count: u64,
}

/// What all blocks of a shard share.
struct Context {
    model: Arc<Model>,
    owners: Arc<[WorkerIndex]>,
    local: WorkerIndex,
    graph: Graph,
    border: Border,
    classes: Classes,
    /// For each peer, whether it is in the current view.
    is_connected: Vec<bool>,
    /// Converged blocks whose memory and specialized steps the next group reuses. Empty while no group is open.
    idle_blocks: Mutex<Vec<Block>>,
}

impl Context {
    fn lock_idle_blocks(&self) -> MutexGuard<'_, Vec<Block>> {
        self.idle_blocks.lock().expect("no thread panics with the lock")
    }
}

impl Shard {
    /// Creates a shard with no routes, for the routers whose entry in `owners` is `local`.
    pub fn new(model: Arc<Model>, owners: Arc<[WorkerIndex]>, local: WorkerIndex) -> Self {
        let graph = Graph::new_partial(&model, |router| owners[router as usize] == local);
        let border = Border::new(model.network(), &graph, &owners);
        let classes = Classes::new(&model, &model.network().list_destinations().collect_vec());
        let row_bytes = model.layout.word_count * size_of::<crate::simd::Word>();
        let blocks_per_group =
            (GROUP_BYTES / row_bytes / border::count_max_nodes(model.network(), &owners)).clamp(1, MAX_OPEN_BLOCKS);
        let is_connected = vec![false; border.workers.len()];
        let context =
            Context { model, owners, local, graph, border, classes, is_connected, idle_blocks: Mutex::default() };
        let blocks =
            (0..context.classes.len().div_ceil(LANE_COUNT)).map(|index| HostedBlock::new(&context, index)).collect();
        let checksums = vec![OnceLock::new(); context.border.workers.len()];
        Self { context, blocks, blocks_per_group, checksums, earlier_change_count: 0 }
    }

    /// Moves to another network state or placement, and ends the view. The routes are kept, unless the policy,
    /// topology, weight layout or placement differs.
    pub fn update(&mut self, model: Arc<Model>, owners: Arc<[WorkerIndex]>) {
        self.abandon_groups();
        let mut old = std::mem::replace(self, Self::new(model, owners, self.context.local));
        self.earlier_change_count = old.take_route_change_count();
        let (old_model, model) = (&old.context.model, &self.context.model);
        if old.context.owners != self.context.owners
            || !old_model.can_continue_in(model)
            || old_model.layout != model.layout
        {
            return;
        }
        let impact = Impact::new(old_model, model);
        for (class, destinations) in self.context.classes.iter().enumerate() {
            let (block, lane) = (&mut self.blocks[class / LANE_COUNT], class % LANE_COUNT);
            block.merged_tables[lane] = MergedTables::new(destinations, |destination| old.find_table(destination));
            if let Some(old_class) = old.context.classes.get_class(destinations[0]) {
                let (old_block, old_lane) =
                    (&old.blocks[old_class as usize / LANE_COUNT], old_class as usize % LANE_COUNT);
                let is_preserved = |table: &_| impact.preserves_table(destinations[0], table);
                block.inherit_lane(lane, &model.layout, old_block, old_lane, is_preserved);
            }
        }
    }

    pub fn model(&self) -> &Arc<Model> {
        &self.context.model
    }

    /// The shards that host a neighbor of a local router, in ascending order.
    pub fn peers(&self) -> &[WorkerIndex] {
        &self.context.border.workers
    }

    /// Equal on all shards of one model and placement.
    pub fn group_count(&self) -> usize {
        self.blocks.len().div_ceil(self.blocks_per_group)
    }

    /// The number of groups that the caller should have open at most.
    pub fn max_open_group_count(&self) -> usize {
        MAX_OPEN_GROUPS.min(MAX_OPEN_BLOCKS / self.blocks_per_group)
    }

    /// Returns a checksum of the routes advertised to and by `peer`. It is equal on both ends if they agree.
    pub fn compute_checksum(&self, peer: WorkerIndex) -> u64 {
        let Ok(peer) = self.peers().binary_search(&peer) else { return 0 };
        // Not inside `get_or_init`, which a rayon thread could enter again while it waits.
        let checksum = self.checksums[peer].get().copied().unwrap_or_else(|| {
            self.blocks
                .par_iter()
                .map(|block| block.compute_checksum(&self.context, peer))
                .reduce(|| 0, u64::wrapping_add)
        });
        *self.checksums[peer].get_or_init(|| checksum)
    }

    /// Abandons the open groups, and connects to the listed peers, each given with its checksum for this shard. The
    /// links to any other peer are down. If a checksum differs, both ends advertise all their routes again.
    pub fn begin_view(&mut self, checksums: &[(WorkerIndex, u64)]) {
        self.abandon_groups();
        for peer in 0..self.peers().len() {
            let worker = self.peers()[peer];
            let checksum = checksums.iter().find(|(listed, _)| *listed == worker).map(|&(_, checksum)| checksum);
            let is_synchronized = checksum.is_some_and(|checksum| checksum == self.compute_checksum(worker));
            self.context.is_connected[peer] = checksum.is_some();
            self.blocks.iter_mut().for_each(|block| block.connect_peer(&self.context, peer, is_synchronized));
            if !is_synchronized {
                self.checksums[peer].take();
            }
        }
    }

    fn abandon_groups(&mut self) {
        self.blocks.par_iter_mut().for_each(|block| block.close(&self.context, false));
    }

    /// Starts the rounds of `group`, with the withdrawal of the routes that the network no longer supports.
    pub fn open_group(&mut self, group: usize) -> Activity {
        let range = self.get_block_range(group);
        self.blocks[range.clone()].par_iter_mut().for_each(|block| block.open(&self.context));
        self.collect_activity(range)
    }

    /// Returns one message for each connected peer. `global` is the merged activity of all shards.
    pub fn poll_updates(&mut self, group: usize, global: &Activity) -> Vec<(WorkerIndex, Vec<u8>)> {
        let range = self.get_block_range(group);
        self.checksums.fill(OnceLock::new());
        let mut messages = vec![Vec::new(); self.peers().len()];
        for (index, block) in self.blocks[range].iter_mut().enumerate() {
            block.send_updates(&self.context, index, global.get_withdrawals(index), &mut messages);
        }
        let messages = self.peers().iter().copied().zip(messages).zip(&self.context.is_connected);
        messages.filter_map(|(message, &is_connected)| is_connected.then_some(message)).collect()
    }

    /// Applies one message from each connected peer. After an error nothing has been applied.
    pub fn handle_updates(
        &mut self,
        group: usize,
        messages: Vec<(WorkerIndex, Vec<u8>)>,
    ) -> Result<Activity, UpdateError> {
        let (range, context) = (self.get_block_range(group), &self.context);
        let mut updates = vec![Vec::new(); range.len()];
        for (worker, bytes) in &messages {
            let peer = context.border.workers.binary_search(worker).ok().filter(|&peer| context.is_connected[peer]);
            let imports = &context.border.peers[peer.ok_or(UpdateError::NotConnected(*worker))?].imports;
            let mut remaining = bytes.as_slice();
            while !remaining.is_empty() {
                let error = || UpdateError::Malformed(*worker);
                let update = message::Update::decode(&mut remaining, &context.model.layout).ok_or_else(error)?;
                let row = *imports.get(update.router_index).ok_or_else(error)?;
                updates.get_mut(update.block_index).ok_or_else(error)?.push((row, update));
            }
        }
        self.checksums.fill(OnceLock::new());
        let blocks = self.blocks[range.clone()].par_iter_mut();
        blocks.zip(updates).for_each(|(block, updates)| block.receive_updates(context, &updates));
        Ok(self.collect_activity(range))
    }

    /// Audits `group`, and releases its weights. All shards must have been quiescent in it.
    pub fn close_group(&mut self, group: usize) {
        let range = self.get_block_range(group);
        self.blocks[range].par_iter_mut().for_each(|block| block.close(&self.context, true));
        if !self.blocks.iter().any(HostedBlock::is_active) {
            self.context.lock_idle_blocks().clear();
        }
    }

    fn get_block_range(&self, group: usize) -> Range<usize> {
        group * self.blocks_per_group..self.blocks.len().min((group + 1) * self.blocks_per_group)
    }

    fn collect_activity(&self, range: Range<usize>) -> Activity {
        let blocks = &self.blocks[range];
        Activity::new(
            blocks.iter().map(HostedBlock::get_withdrawals).collect(),
            blocks.iter().any(HostedBlock::has_work),
        )
    }

    /// Returns the totals of the local routers, as audited when each group was closed. `route_change_count` runs from
    /// the creation of the shard or the last `take_route_change_count`.
    pub fn totals(&self) -> Totals {
        self.sum_blocks(|block| block.compute_totals(&self.context))
    }

    /// Audits the stored tables again, and returns totals like those of [`Self::totals`].
    pub fn audit(&self) -> Totals {
        let totals = self.sum_blocks(|block| block.audit(&self.context));
        self.context.lock_idle_blocks().clear();
        totals
    }

    fn sum_blocks(&self, compute_totals: impl Fn(&HostedBlock) -> Totals + Sync + Send) -> Totals {
        let mut sum = Totals { route_change_count: self.earlier_change_count, ..Totals::default() };
        for (block, totals) in self.blocks.iter().zip(self.blocks.par_iter().map(compute_totals).collect::<Vec<_>>()) {
            sum += Totals { route_change_count: block.change_count, ..totals };
        }
        sum
    }

    /// Returns the route changes in closed groups, and restarts the count.
    pub fn take_route_change_count(&mut self) -> u64 {
        let counts = self.blocks.iter_mut().map(|block| &mut block.change_count);
        counts.chain([&mut self.earlier_change_count]).map(std::mem::take).sum()
    }

    /// Returns the selection of a local router when its group was last closed.
    pub fn get_selection(&self, router: RouterId, destination: DestinationId) -> Selection {
        self.find_table(destination).map_or(Selection::Prohibited, |table| table.get_selection(router))
    }

    fn find_table(&self, destination: DestinationId) -> Option<&Arc<Table>> {
        let class = self.context.classes.get_class(destination)? as usize;
        self.blocks[class / LANE_COUNT].tables[class % LANE_COUNT].as_ref()
    }
}

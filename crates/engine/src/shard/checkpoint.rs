//! The results of earlier runs, which later ones continue from.

use super::border::Border;
use super::context::Context;
use super::stored_block::{StoredBlock, StoredLane};
use super::{ShardId, ShardSetup};
use metaroute_network::{ArcId, DestinationId, Network};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// Bounds the models that abandoned runs keep in memory.
const MAX_CHECKPOINT_COUNT: usize = 8;

/// Identifies a run. It is equal on all shards of that run, and never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointId(pub [u64; 3]);

/// The pairs of shards that have no session. The links between their routers are down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingSessions(BTreeSet<[ShardId; 2]>);

impl MissingSessions {
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns those that involve none of `shards`.
    pub fn without_shards(&self, shards: &[ShardId]) -> Self {
        Self(self.0.iter().copied().filter(|pair| !pair.iter().any(|shard| shards.contains(shard))).collect())
    }

    /// Returns, for each peer of `border`, whether it has a session.
    pub(super) fn list_connected(&self, border: &Border) -> Arc<[bool]> {
        border.peers.iter().map(|&peer| !self.contains([border.local, peer])).collect()
    }

    pub fn contains(&self, [left, right]: [ShardId; 2]) -> bool {
        left != right && self.0.contains(&[left.min(right), left.max(right)])
    }

    pub(super) fn contains_arc(&self, network: &Network, owners: &[ShardId], arc: ArcId) -> bool {
        !self.0.is_empty()
            && self.contains([network.get_sender(arc), network.get_receiver(arc)].map(|router| owners[router.index()]))
    }
}

impl FromIterator<[ShardId; 2]> for MissingSessions {
    fn from_iter<I: IntoIterator<Item = [ShardId; 2]>>(pairs: I) -> Self {
        Self(pairs.into_iter().map(|[left, right]| [left.min(right), left.max(right)]).collect())
    }
}

/// The blocks that one run has left stable. An abandoned run has only some.
#[derive(Clone)]
pub struct Checkpoint {
    pub(super) id: CheckpointId,
    pub(super) context: Arc<Context>,
    pub(super) blocks: Vec<Option<Arc<StoredBlock>>>,
}

impl Checkpoint {
    pub fn id(&self) -> CheckpointId {
        self.id
    }

    pub fn missing_sessions(&self) -> &MissingSessions {
        &self.context.missing_sessions
    }

    pub fn setup(&self) -> &Arc<ShardSetup> {
        &self.context.setup
    }

    /// Adds this to the front of `checkpoints`, and releases the blocks that it replaces.
    pub fn prepend_to(self, checkpoints: &mut Vec<Self>) {
        for older in checkpoints.iter_mut().filter(|older| Arc::ptr_eq(&older.context.setup, &self.context.setup)) {
            older.blocks.iter_mut().zip(&self.blocks).for_each(|(old, new)| drop(old.take_if(|_| new.is_some())));
        }
        checkpoints.insert(0, self);
        checkpoints.retain(|checkpoint| checkpoint.blocks.iter().any(Option::is_some));
        checkpoints.truncate(MAX_CHECKPOINT_COUNT);
    }

    /// Returns the routes to `destination` of the checkpoint's network, if it has their block.
    #[inline]
    pub(super) fn find_routes(&self, destination: DestinationId) -> Option<StoredLane<'_>> {
        let (block, lane) = self.context.setup.find_position(destination)?;
        Some(StoredLane { block: self.blocks[block].as_ref()?, lane })
    }
}

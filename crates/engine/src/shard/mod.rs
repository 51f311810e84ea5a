//! The running network: some routers, for the destinations of one [`Plane`].
//!
//! Shards run a path-vector protocol. An advertisement has a weight and the whole path, and may arrive at any time, in
//! the order in which its sender made it. A shard reaches a stable state, a [`Shard`], in four steps:
//!
//! 1. A [`ShardPlan`] chooses the [`Checkpoint`] that each block of classes continues from.
//! 2. If all connected shards have the same one, the caller merges their [`Workload`]s. Otherwise peers exchange their
//!    [`BlockBases`], and advertise a block again where those differ.
//! 3. The caller merges their [`RepairCosts`]. The [`RepairStrategy`] starts the expensive classes from empty tables.
//! 4. A [`ShardRun`] converges the blocks, in groups. The caller detects when an [`OpenGroup`] is quiescent.
//!
//! At rest a shard keeps paths but no weights. Every shard has the whole model and knows the [`MissingSessions`], so it
//! recomputes a weight from its path, and only where a repair reads it.

mod audit;
mod block_order;
mod border;
mod border_map;
mod checkpoint;
mod checkpoint_codec;
mod context;
mod exports;
mod fib;
mod group;
mod imports;
mod message;
mod open_block;
mod path;
mod path_hasher;
mod path_merger;
mod path_rows;
mod path_tracer;
mod plan;
mod plane;
mod route_changes;
mod route_codec;
mod run;
mod scan;
mod seeds;
mod setup;
mod sparse_masks;
mod stale_paths;
mod stored_block;
mod strategy;
mod tasks;
#[cfg(test)]
mod tests;

pub use audit::ShardAudit;
pub use checkpoint::{Checkpoint, CheckpointId, MissingSessions};
pub use checkpoint_codec::{BlockDifference, CheckpointHeader};
pub use group::{OpenGroup, SweepMessages};
pub use message::UpdateError;
pub use plan::{BlockBases, ShardPlan, Workload};
pub use plane::Plane;
pub use run::{InitialState, ShardRun};
pub use setup::ShardSetup;
pub use strategy::{RepairCosts, RepairStrategy};

use crate::Selection;
use crate::table::PROHIBITED_SLOT;
use metaroute_network::{DestinationId, RouterId};

metaroute_network::define_id! {
    /// Identifies the routers that one worker hosts in one plane.
    ShardId
}

/// The stable routes of the routers of one worker. A successor shares the blocks that stay the same.
pub struct Shard {
    /// Has every block.
    checkpoint: Checkpoint,
    audit: ShardAudit,
}

impl Shard {
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    /// The audit that ended the run. It covers the advertisements and the route changes of that run.
    pub fn closing_audit(&self) -> &ShardAudit {
        &self.audit
    }

    /// Whether `destination` is in the plane of this shard.
    pub fn has_destination(&self, destination: DestinationId) -> bool {
        self.checkpoint.context.setup.classes.get_class(destination).is_some()
    }

    /// Returns the selection of a local router.
    pub fn get_selection(&self, router: RouterId, destination: DestinationId) -> Selection {
        let slot = self.checkpoint.find_routes(destination).map_or(PROHIBITED_SLOT, |routes| routes.get_slot(router));
        Selection::from_slot(self.checkpoint.context.model().network(), router, slot)
    }
}

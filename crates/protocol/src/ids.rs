//! The ids of controllers and workers.

use metaroute_engine::ShardId;
use metaroute_network::define_id;
use metaroute_transport::NodeId;

define_id! {
    /// The number in a controller's node identifier.
    ControllerId
}

define_id! {
    /// The number in a worker's node identifier.
    WorkerId
}

impl WorkerId {
    /// The worker with the same number as `shard`, which is preferred as its first host.
    pub fn from_shard(shard: ShardId) -> Self {
        Self(shard.0)
    }

    /// The shard with the same number. A worker is not its host unless the roster says so.
    pub fn to_shard(self) -> ShardId {
        ShardId(self.0)
    }
}

impl From<ControllerId> for NodeId {
    fn from(id: ControllerId) -> Self {
        Self::controller(id.0)
    }
}

impl From<WorkerId> for NodeId {
    fn from(id: WorkerId) -> Self {
        Self::worker(id.0)
    }
}

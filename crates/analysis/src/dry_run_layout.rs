//! The two ways in which the workers share a dry run.
//!
//! Every worker that takes part compiles the policy. A single verdict is fastest with one slice on each worker. A burst
//! is fastest with a few large slices, called shards, each of which several workers have cached.

use crate::Slice;
use metaroute_network::Network;

/// Beyond 8 slices, each needs enough destinations to repay compiling the policy.
const MIN_SLICE_DESTINATIONS: usize = 768;
/// Bounds the memory of a shard's base. A pair of an origin set and a router takes about a byte.
const MAX_SHARD_PAIRS: usize = 128 << 20;
/// The number of verdicts that should run side by side, if there are enough workers.
const TARGET_REPLICA_COUNT: usize = 10;
/// The duration of one shard shows when another is overdue.
const MIN_SHARD_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DryRunLayout {
    pub slice_count: u32,
    /// 0 if there are too few workers to cache each shard twice.
    pub shard_count: u32,
}

impl DryRunLayout {
    pub fn new(network: &Network, worker_count: u32) -> Self {
        let slice_count =
            (network.destination_count() / MIN_SLICE_DESTINATIONS).max(8).min(worker_count.max(1) as usize);
        let shard_count = (network.origin_set_count() * network.router_count())
            .div_ceil(MAX_SHARD_PAIRS)
            .max(slice_count / TARGET_REPLICA_COUNT)
            .max(MIN_SHARD_COUNT);
        Self {
            slice_count: slice_count as u32,
            shard_count: if 2 * shard_count <= slice_count { shard_count as u32 } else { 0 },
        }
    }

    /// Returns the shard that the worker of slice `index` caches.
    pub fn get_shard(self, index: u32) -> Option<Slice> {
        (self.shard_count > 0)
            .then(|| Slice { index: index * self.shard_count / self.slice_count, count: self.shard_count })
    }
}

//! A weighted sample of changed routes, by priority sampling.
//!
//! A change stands for `weight` routes, one for each prefix of its group. Its key is a hash divided by its weight,
//! and the sample is the changes with the lowest keys. So it is the same for any number of threads and slices.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use serde::{Deserialize, Serialize};
use std::collections::BinaryHeap;

/// The sample size for each kind of change. Finding the cause of one takes several runs of the reference evaluator.
pub(super) const SAMPLE_SIZE: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SampledChange {
    key: u64,
    pub(super) prefix: IpNet,
    pub(super) router: RouterId,
    pub(super) weight: u64,
}

impl SampledChange {
    /// Estimates how many routes this change represents in a sample whose highest key is that of `last`.
    pub(super) fn estimate_route_count(&self, last: &Self) -> f64 {
        (self.weight as f64).max(u64::MAX as f64 / last.key.max(1) as f64)
    }
}

/// The hash of a route is that of its prefix plus that of its router. So the routers are in the same cyclic order
/// for every prefix, and the few routes that can enter a sample are found without visiting the others.
pub(super) struct HashOrder(Vec<(u64, RouterId)>);

impl HashOrder {
    pub(super) fn new(network: &Network, routers: impl IntoIterator<Item = RouterId>) -> Self {
        Self(routers.into_iter().map(|router| (network.get_origin_hash(router), router)).sorted_unstable().collect())
    }

    /// Returns the hash and the router of each route to a prefix, in ascending order.
    pub(super) fn list_routers(&self, prefix_hash: u64) -> impl Iterator<Item = (u64, RouterId)> {
        let (high, low) = self.0.split_at(self.0.partition_point(|&(hash, _)| hash < prefix_hash.wrapping_neg()));
        low.iter().chain(high).map(move |&(hash, router)| (hash.wrapping_add(prefix_hash), router))
    }
}

pub(super) struct Sampler {
    changes: BinaryHeap<SampledChange>,
    /// Exceeds every key that can still enter the sample.
    key_limit: u64,
}

impl Default for Sampler {
    fn default() -> Self {
        Self { changes: BinaryHeap::new(), key_limit: u64::MAX }
    }
}

impl Sampler {
    /// Offers the changes of one group of destinations. `routers` is in ascending order of hash.
    pub(super) fn offer_changes(
        &mut self,
        prefix: IpNet,
        weight: u64,
        routers: impl Iterator<Item = (u64, RouterId)>,
        has_changed: impl Fn(RouterId) -> bool,
    ) {
        for (hash, router) in routers {
            if hash > self.key_limit.saturating_mul(weight) {
                break;
            }
            if has_changed(router) {
                self.insert_change(SampledChange { key: hash / weight, prefix, router, weight });
            }
        }
    }

    fn insert_change(&mut self, change: SampledChange) {
        self.changes.push(change);
        if self.changes.len() > SAMPLE_SIZE
            && let Some(evicted) = self.changes.pop()
        {
            self.key_limit = evicted.key.saturating_add(1);
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.changes.into_iter().for_each(|change| self.insert_change(change));
    }

    pub(super) fn into_sorted_changes(self) -> Vec<SampledChange> {
        self.changes.into_sorted_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_network::hash_text;

    #[test]
    fn estimates_follow_route_counts_rather_than_change_counts() {
        // Router 0 has 1% of the changes and half of the routes.
        let mut sampler = Sampler::default();
        for destination in 0..100_000 {
            let (router, weight) = if destination % 100 == 0 { (0, 99) } else { (1, 1) };
            sampler.offer_changes(
                IpNet::default(),
                weight,
                [(hash_text(&destination.to_string()), RouterId(router))].into_iter(),
                |_| true,
            );
        }
        let changes = sampler.into_sorted_changes();
        assert_eq!(changes.len(), SAMPLE_SIZE);
        for router in [0, 1] {
            let sampled = changes.iter().filter(|change| change.router == RouterId(router));
            let estimate: f64 = sampled.map(|change| change.estimate_route_count(&changes[SAMPLE_SIZE - 1])).sum();
            assert!((70_000.0..130_000.0).contains(&estimate), "router {router}: {estimate}");
        }
    }
}

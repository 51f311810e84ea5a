//! Which workers have cached the base of each slice of a dry run.

use metaroute_analysis::{DryRunLayout, Slice};
use metaroute_protocol::WorkerId;

use super::background::BackgroundJobs;
use crate::leader::Intent;

pub(super) struct Affinity<'a> {
    layout: DryRunLayout,
    responsive: &'a [WorkerId],
    /// The worker of each slice, if it is responsive.
    owners: Vec<Option<WorkerId>>,
    /// The responsive workers that have cached each shard.
    replicas: Vec<Vec<WorkerId>>,
}

impl<'a> Affinity<'a> {
    pub(super) fn new(intent: &Intent, responsive: &'a [WorkerId], background: &BackgroundJobs) -> Self {
        let members = intent.placement.members.keys();
        let layout = DryRunLayout::new(&intent.network, members.len() as u32);
        let owners = members.map(|worker| responsive.binary_search(worker).is_ok().then_some(*worker));
        let owners: Vec<_> = owners.take(layout.slice_count as usize).collect();
        let mut replicas = vec![Vec::new(); layout.shard_count as usize];
        for (index, &owner) in (0..).zip(&owners) {
            if let Some((worker, shard)) = owner.zip(layout.get_shard(index))
                && background.has_shard(worker, intent)
            {
                replicas[shard.index as usize].push(worker);
            }
        }
        Self { layout, responsive, owners, replicas }
    }

    /// Returns the shards if at least half of the workers of each have cached it. Fewer would be a bottleneck.
    pub(super) fn list_cached_shards(&self) -> Option<Vec<Slice>> {
        let (replica_count, count) = (self.replicas.iter().map(Vec::len).min()? as u32, self.layout.shard_count);
        (2 * replica_count * count >= self.layout.slice_count).then(|| Slice::list_all(count))
    }

    /// Returns the workers that may run `slice`, which is a slice or a shard of the layout.
    pub(super) fn list_workers(&self, slice: Slice) -> &[WorkerId] {
        if slice.count == self.layout.shard_count && !self.list_replicas(slice).is_empty() {
            return self.list_replicas(slice);
        }
        if let Some(Some(owner)) = self.owners.get(slice.index as usize) {
            return std::slice::from_ref(owner);
        }
        // The substitute is always the same, so that only one worker has to derive the base.
        let workers =
            Some(self.list_replicas(slice)).filter(|replicas| !replicas.is_empty()).unwrap_or(self.responsive);
        workers.chunks(1).cycle().nth(slice.index as usize).unwrap_or_default()
    }

    /// Returns the workers whose shard is `slice` or contains most of it.
    pub(super) fn list_replicas(&self, slice: Slice) -> &[WorkerId] {
        let shard =
            if slice.count == self.layout.shard_count { Some(slice) } else { self.layout.get_shard(slice.index) };
        shard.and_then(|shard| self.replicas.get(shard.index as usize)).map_or(&[], Vec::as_slice)
    }
}

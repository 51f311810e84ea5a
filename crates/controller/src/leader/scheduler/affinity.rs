//! Which worker caches the base of each slice of a dry run.

use metaroute_analysis::Slice;
use metaroute_protocol::WorkerId;

use crate::leader::Intent;

pub(super) struct Affinity<'a> {
    /// The owner of each slice, then the workers that have none. Both lists are sorted.
    members: Vec<WorkerId>,
    responsive: &'a [WorkerId],
}

impl<'a> Affinity<'a> {
    pub(super) fn new(intent: &Intent, responsive: &'a [WorkerId]) -> Self {
        Self { members: intent.placement.members.keys().copied().collect(), responsive }
    }

    /// Returns the owner of `slice` if it is responsive, and otherwise its substitute.
    pub(super) fn find_worker(&self, slice: Slice) -> Option<WorkerId> {
        let owner = self.members.get(slice.index as usize).copied();
        owner.filter(|owner| self.responsive.binary_search(owner).is_ok()).or_else(|| self.find_substitute(slice, None))
    }

    /// Returns a worker other than the owner of `slice` and `excluded`. It stays the same while the same workers respond,
    /// so that only one has to converge the base.
    pub(super) fn find_substitute(&self, slice: Slice, excluded: Option<WorkerId>) -> Option<WorkerId> {
        let excluded = [self.members.get(slice.index as usize).copied(), excluded];
        let workers = self.responsive.iter().copied().filter(|&worker| !excluded.contains(&Some(worker)));
        workers.cycle().nth(slice.index as usize)
    }
}

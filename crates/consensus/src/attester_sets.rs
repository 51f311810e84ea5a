//! Which workers can stand in for a controller that is down.
//!
//! A write needs half of a set as attesters, and the restart barrier needs a majority of it, so the two intersect. That
//! holds only while they use the same set. A set is therefore replaced only with all controllers, in two steps: each
//! stores the new set beside the old ones, and then, with every entry that the old ones attested, the new set alone.

use metaroute_protocol::{LogPosition, WorkerId};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeSet};

/// What each controller stores about the attesters. Without a set, no workers stand in for a controller.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct AttesterSets {
    /// An entry that all controllers had, of the term of the leader that chose `sets`.
    pub(crate) position: LogPosition,
    pub(crate) sets: BTreeSet<BTreeSet<WorkerId>>,
}

impl AttesterSets {
    /// The set of an empty disk: the workers of `cluster.toml`, which are the first members of a new cluster.
    pub(crate) fn create_initial(workers: BTreeSet<WorkerId>) -> Self {
        Self::default().plan_successor(LogPosition::default(), workers, false)
    }

    /// Whether no leader has chosen the sets.
    pub(crate) fn is_initial(&self) -> bool {
        self.position == LogPosition::default()
    }

    /// Returns the next step toward `members`, the workers at `position`. `is_on_all_controllers` says whether all had
    /// stored `self` while `position` was still the newest applied entry, or earlier.
    pub(crate) fn plan_successor(
        &self,
        position: LogPosition,
        members: BTreeSet<WorkerId>,
        is_on_all_controllers: bool,
    ) -> Self {
        let is_last_step = is_on_all_controllers && self.sets.contains(&members);
        let previous_sets = self.sets.iter().filter(|_| !is_last_step).cloned();
        Self { position, sets: previous_sets.chain([members]).filter(|set| !set.is_empty()).collect() }
    }

    /// Adopts `other` unless it is older, and returns whether it did.
    pub(crate) fn adopt_sets(&mut self, other: &Self) -> bool {
        if self.is_initial() && other.is_initial() {
            // The controllers' configurations may differ.
            self.sets.extend(other.sets.iter().cloned());
            return true;
        }
        let get_rank = |of: &Self| (of.position, Reverse(of.sets.len()));
        let is_current = get_rank(other) >= get_rank(self);
        if is_current {
            self.clone_from(other);
        }
        is_current
    }

    pub(crate) fn has_only(&self, members: &BTreeSet<WorkerId>) -> bool {
        self.sets.iter().eq([members])
    }

    /// Whether at least half of each set satisfies `is_attester`.
    pub(crate) fn has_write_quorum(&self, is_attester: impl Fn(WorkerId) -> bool) -> bool {
        self.has_quorum(is_attester, |member_count| member_count.div_ceil(2))
    }

    /// Whether more than half of each set satisfies `has_reported`.
    pub(crate) fn has_read_quorum(&self, has_reported: impl Fn(WorkerId) -> bool) -> bool {
        self.has_quorum(has_reported, |member_count| member_count / 2 + 1)
    }

    fn has_quorum(&self, is_counted: impl Fn(WorkerId) -> bool, get_quorum_size: fn(usize) -> usize) -> bool {
        let has_quorum = |set: &BTreeSet<WorkerId>| {
            set.iter().filter(|&&worker| is_counted(worker)).count() >= get_quorum_size(set.len())
        };
        !self.sets.is_empty() && self.sets.iter().all(has_quorum)
    }
}

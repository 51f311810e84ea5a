//! Which workers cache the base of each slice of a dry run.
//!
//! Slice `i` belongs to *share* `i % share_count`, so each share has ranges from all over the destinations. The `k`-th
//! member *owns* share `k % share_count`. A share with one owner has the second copy of each slice on another worker. The
//! map depends only on the members and on which of them respond, so a new leader finds the cached bases.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use metaroute_analysis::SliceSet;
use metaroute_protocol::WorkerId;

use super::workers::{Worker, Workers};

pub(super) const SLICES_PER_SHARE: u32 = 8;
const MIN_COPY_COUNT: usize = 2;
/// The number of pseudorandom choices for a further copy, which spread the slices of many lost workers.
const RANDOM_CHOICE_COUNT: u32 = 16;

#[derive(Clone, Copy)]
pub(super) struct SliceMap<'a> {
    pub(super) workers: &'a Workers,
    pub(super) share_count: u32,
}

impl<'a> SliceMap<'a> {
    pub(super) fn create_set(self, indexes: impl IntoIterator<Item = u32>) -> SliceSet {
        SliceSet::new(indexes, self.share_count * SLICES_PER_SHARE)
    }

    /// Returns the share that the member at `index` owns.
    pub(super) fn get_own_slices(self, index: usize) -> SliceSet {
        self.create_set(self.list_slices(index as u32 % self.share_count))
    }

    fn list_slices(self, share: u32) -> impl Iterator<Item = u32> {
        (0..SLICES_PER_SHARE).map(move |range| range * self.share_count + share)
    }

    /// Lists the responsive owners of the share of `slice`.
    pub(super) fn list_owners(self, slice: u32) -> impl Iterator<Item = &'a Worker> + Clone {
        let members = self.workers.members().iter().skip((slice % self.share_count) as usize);
        members.step_by(self.share_count as usize).filter(|worker| worker.is_responsive)
    }

    /// Lists all responsive workers in the order in which they get a copy of `slice`.
    fn list_candidates(self, slice: u32) -> impl Iterator<Item = &'a Worker> {
        let (count, range) = (self.share_count, slice / self.share_count);
        let second = slice + 1 + range * (count - 1) / SLICES_PER_SHARE;
        let random = (0..RANDOM_CHOICE_COUNT).map(move |choice| mix_bits(slice * RANDOM_CHOICE_COUNT + choice));
        let shares = [slice, second].into_iter().chain(random).chain(0..count);
        shares.map(move |share| share % count).unique().flat_map(move |share| self.list_owners(share))
    }

    fn list_holders(self, slice: u32) -> impl Iterator<Item = &'a Worker> {
        self.list_candidates(slice).take(self.list_owners(slice).count().max(MIN_COPY_COUNT))
    }

    /// Returns the slices that each responsive worker caches.
    pub(super) fn list_held_slices(self) -> BTreeMap<WorkerId, SliceSet> {
        let slices = 0..self.share_count * SLICES_PER_SHARE;
        self.group_slices(slices.flat_map(|slice| self.list_holders(slice).map(move |worker| (worker.id, slice))))
    }

    /// Divides all slices. A share goes to the owner with the least load, and what exceeds its quota to second copies.
    /// The result is empty if no worker responds.
    pub(super) fn assign_slices(self, get_load: impl Fn(&Worker) -> usize) -> BTreeMap<WorkerId, SliceSet> {
        let (mut assigned, mut recipients) = (Vec::new(), BTreeSet::new());
        for share in 0..self.share_count {
            let owner = (self.list_owners(share))
                .min_by_key(|worker| (worker.get_quota() == 0, get_load(worker), Reverse(worker.get_quota())));
            let quota = owner.map_or(0, Worker::get_quota);
            let mut excess = if self.list_owners(share).count() > 1 { 0 } else { SLICES_PER_SHARE - quota };
            for slice in self.list_slices(share) {
                // With several slices of slightly slower workers, a recipient would be the last instead.
                let can_receive = |worker: &&Worker| match quota {
                    0 => worker.get_quota() > 0,
                    _ => worker.get_quota() == SLICES_PER_SHARE && !recipients.contains(&worker.id),
                };
                let recipient = (excess > 0).then(|| self.list_holders(slice).find(can_receive)).flatten();
                recipients.extend(recipient.map(|worker| worker.id));
                excess -= u32::from(recipient.is_some());
                let worker = recipient.or(owner).or_else(|| self.list_candidates(slice).next());
                assigned.extend(worker.map(|worker| (worker.id, slice)));
            }
        }
        self.group_slices(assigned)
    }

    /// Returns the worker that repeats `slice` for those in `excluded`. Other owners divide a share evenly.
    pub(super) fn find_substitute(self, slice: u32, excluded: &[WorkerId]) -> Option<WorkerId> {
        let is_allowed = |worker: &&Worker| !excluded.contains(&worker.id);
        let owners = self.list_owners(slice).filter(is_allowed).filter(|worker| worker.get_quota() > 0);
        let owner = owners.cycle().nth((slice / self.share_count) as usize);
        owner.or_else(|| self.list_candidates(slice).find(is_allowed)).map(|worker| worker.id)
    }

    pub(super) fn group_slices(
        self,
        assigned: impl IntoIterator<Item = (WorkerId, u32)>,
    ) -> BTreeMap<WorkerId, SliceSet> {
        let groups = assigned.into_iter().into_group_map().into_iter();
        groups.map(|(worker, indexes)| (worker, self.create_set(indexes))).collect()
    }
}

/// A hash that is equal in every process and release.
fn mix_bits(value: u32) -> u32 {
    let product = (u64::from(value) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_workers(count: u32, is_responsive: impl Fn(&WorkerId) -> bool) -> Workers {
        let mut workers = Workers::default();
        workers.set_members((1..=count).map(WorkerId));
        workers.set_responsive(&(1..=count).map(WorkerId).filter(is_responsive).collect_vec());
        workers
    }

    /// Checks that each slice is assigned once, to a worker that caches it. Returns the size of each set.
    fn count_assigned_slices(map: SliceMap) -> Vec<usize> {
        let (assigned, held) = (map.assign_slices(|_| 0), map.list_held_slices());
        assert!(assigned.iter().all(|(worker, slices)| held[worker].includes(slices)));
        let indexes = assigned.values().flat_map(SliceSet::indexes).copied().sorted();
        assert!(indexes.eq(0..map.share_count * SLICES_PER_SHARE));
        assigned.values().map(|slices| slices.indexes().len()).collect()
    }

    #[test]
    fn eight_workers_that_cache_them_take_the_slices_of_a_lost_one() {
        let (all, remaining) = (create_workers(136, |_| true), create_workers(136, |&id| id != WorkerId(50)));
        let [before, after] = [&all, &remaining].map(|workers| SliceMap { workers, share_count: 136 });
        let held = before.list_held_slices();
        assert!(held.values().all(|slices| slices.indexes().len() == 16));
        assert!(after.assign_slices(|_| 0).iter().all(|(worker, slices)| held[worker].includes(slices)));
        assert_eq!(count_assigned_slices(after).into_iter().counts(), [(8, 127), (9, 8)].into());
    }

    #[test]
    fn the_slices_of_half_of_the_workers_are_spread() {
        let workers = create_workers(136, |&id| id > WorkerId(68));
        assert!(
            count_assigned_slices(SliceMap { workers: &workers, share_count: 136 }).iter().all(|&count| count <= 24)
        );
    }

    #[test]
    fn any_responsive_workers_get_every_slice() {
        for (worker_count, share_count) in (1..=6).cartesian_product(1..=7) {
            for mask in 1..1_u32 << worker_count {
                let mut workers = create_workers(worker_count, |id| mask >> (id.0 - 1) & 1 == 1);
                workers.set_cold(WorkerId(2), true);
                count_assigned_slices(SliceMap { workers: &workers, share_count });
            }
        }
    }

    #[test]
    fn a_share_with_several_owners_needs_no_other_copy_and_goes_to_an_idle_one() {
        let workers = create_workers(1000, |&id| id != WorkerId(999));
        let map = SliceMap { workers: &workers, share_count: 142 };
        assert!(map.list_held_slices().values().all(|slices| slices.indexes().len() == 8));
        let first = map.assign_slices(|_| 0);
        let second = map.assign_slices(|worker| usize::from(first.contains_key(&worker.id)));
        assert_eq!(first.keys().chain(second.keys()).unique().count(), 2 * 142);
    }
}

//! Which workers cache the base of each share of a dry run.
//!
//! The `k`-th member *owns* share `k % share_count`. The *holders* of a share are its owners, and owners of other shares until
//! there are three. The map depends only on the members and on which of them respond, so a new leader finds the cached bases.

use std::collections::BTreeMap;

use itertools::Itertools;
use metaroute_analysis::{SLICES_PER_SHARE, SliceSet};
use metaroute_protocol::WorkerId;

use super::workers::{Worker, Workers};

/// With three, no share depends on one slow worker while another is lost. See `journal/burst-critical-path.md`.
const MIN_HOLDER_COUNT: usize = 3;
/// If fewer holders respond, other workers make a copy.
const MIN_COPY_COUNT: usize = 2;
/// The number of pseudorandom choices for such a copy, which spread the shares of many lost workers.
const RANDOM_CHOICE_COUNT: u32 = 16;
/// A holder that is no owner runs its own share too, so it gets a share only if it has more than this many tasks fewer.
const FOREIGN_SHARE_LOAD: usize = 2;
/// A worker runs more shares than this as one task, because it does not keep a base for each.
pub(super) const MAX_SHARES_PER_WORKER: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct SliceMap<'a> {
    pub(super) workers: &'a Workers,
    pub(super) share_count: u32,
}

impl<'a> SliceMap<'a> {
    pub(super) fn create_set(self, shares: impl IntoIterator<Item = u32>) -> SliceSet {
        let list_slices = |share| (0..SLICES_PER_SHARE).map(move |range| range * self.share_count + share);
        SliceSet::new(shares.into_iter().flat_map(list_slices), self.share_count * SLICES_PER_SHARE)
    }

    /// Returns the share of the first of `slices`.
    pub(super) fn get_share(self, slices: &SliceSet) -> u32 {
        slices.indexes()[0] % self.share_count
    }

    /// Lists the owners of `share`, whether or not they respond.
    pub(super) fn list_owners(self, share: u32) -> impl Iterator<Item = &'a Worker> {
        self.workers.members().iter().skip(share as usize).step_by(self.share_count as usize)
    }

    /// Lists all members in the order in which they get a copy of `share`. Workers with consecutive numbers often share a
    /// host, so the first ones are far apart. Their distances form no short cycle, so load can spread to all workers.
    fn list_candidates(self, share: u32) -> impl Iterator<Item = &'a Worker> {
        let (count, distance) = (self.share_count, 1 + (self.share_count - 1) * 2 / 7);
        let random = (0..RANDOM_CHOICE_COUNT).map(move |choice| mix_bits(share * RANDOM_CHOICE_COUNT + choice));
        let shares = [share, share + distance, share + 2 * distance + 1].into_iter().chain(random).chain(0..count);
        shares.map(move |share| share % count).unique().flat_map(move |share| self.list_owners(share))
    }

    /// Lists the responsive workers that cache `share`, the owners first.
    pub(super) fn list_holders(self, share: u32) -> Vec<&'a Worker> {
        let (mut candidates, is_responsive) = (self.list_candidates(share), |worker: &&Worker| worker.is_responsive);
        let count = self.list_owners(share).count().max(MIN_HOLDER_COUNT);
        let mut holders = candidates.by_ref().take(count).filter(is_responsive).collect_vec();
        holders.extend(candidates.filter(is_responsive).take(MIN_COPY_COUNT.saturating_sub(holders.len())));
        holders
    }

    /// Returns the slices that each responsive worker caches.
    pub(super) fn list_held_slices(self) -> BTreeMap<WorkerId, SliceSet> {
        let list_pairs = |share| self.list_holders(share).into_iter().map(move |worker| (worker.id, share));
        let shares = (0..self.share_count).flat_map(list_pairs).into_group_map();
        shares.into_iter().map(|(worker, shares)| (worker, self.create_set(shares))).collect()
    }

    /// Gives each share to a holder: to the owner with the least load, unless another has far less. `get_load` is told whether
    /// the worker owns the share. The result is empty if no worker responds.
    pub(super) fn assign_shares(self, get_load: impl Fn(&Worker, bool) -> usize) -> BTreeMap<WorkerId, Vec<u32>> {
        let (mut assigned, mut foreign_counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
        for share in 0..self.share_count {
            let is_owner = |worker: &Worker| self.list_owners(share).any(|owner| owner.id == worker.id);
            let get_cost = |worker: &&Worker| {
                let foreign_count = foreign_counts.get(&worker.id).copied().unwrap_or(0);
                let load = get_load(worker, is_owner(worker)) + foreign_count;
                (worker.is_cold, load + FOREIGN_SHARE_LOAD * usize::from(!is_owner(worker)))
            };
            let Some(worker) = self.list_holders(share).into_iter().min_by_key(get_cost) else { break };
            *foreign_counts.entry(worker.id).or_default() += usize::from(!is_owner(worker));
            assigned.entry(worker.id).or_default().push(share);
        }
        assigned
    }

    /// Returns the worker that repeats `share` for those in `excluded`: if possible the holder with the least load.
    pub(super) fn find_substitute(self, share: u32, excluded: &[WorkerId]) -> Option<WorkerId> {
        let is_allowed = |worker: &&Worker| worker.is_responsive && !excluded.contains(&worker.id);
        let holders = self.list_holders(share).into_iter().filter(is_allowed);
        let holder = holders.min_by_key(|worker| (worker.is_cold, worker.get_load()));
        holder.or_else(|| self.list_candidates(share).find(is_allowed)).map(|worker| worker.id)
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

    /// Checks that each share is assigned once, to a worker that caches it. Returns the number of shares of each worker.
    fn count_assigned_shares(map: SliceMap) -> Vec<usize> {
        let (assigned, held) = (map.assign_shares(|_, _| 0), map.list_held_slices());
        assert!(assigned.iter().all(|(worker, shares)| held[worker].includes(&map.create_set(shares.clone()))));
        assert!(assigned.values().flatten().copied().sorted().eq(0..map.share_count));
        assigned.values().map(Vec::len).collect()
    }

    #[test]
    fn the_loss_of_a_worker_needs_no_new_copy() {
        let (all, remaining) = (create_workers(136, |_| true), create_workers(136, |&id| id != WorkerId(50)));
        let [before, after] = [&all, &remaining].map(|workers| SliceMap { workers, share_count: 136 });
        let held = before.list_held_slices();
        assert!(held.values().all(|slices| slices.indexes().len() == 24));
        assert!(after.list_held_slices().iter().all(|(worker, slices)| held[worker] == *slices));
        assert_eq!(count_assigned_shares(after).into_iter().counts(), [(1, 134), (2, 1)].into());
    }

    #[test]
    fn the_shares_of_half_of_the_workers_are_spread() {
        let workers = create_workers(136, |&id| id > WorkerId(68));
        let counts = count_assigned_shares(SliceMap { workers: &workers, share_count: 136 });
        assert!(counts.iter().all(|&count| count <= 3), "{counts:?}");
    }

    #[test]
    fn any_responsive_workers_get_every_share() {
        for (worker_count, share_count) in (1..=6).cartesian_product(1..=7) {
            for mask in 1..1_u32 << worker_count {
                let mut workers = create_workers(worker_count, |id| mask >> (id.0 - 1) & 1 == 1);
                workers.set_cold(WorkerId(2), true);
                count_assigned_shares(SliceMap { workers: &workers, share_count });
            }
        }
    }

    #[test]
    fn a_share_leaves_only_an_owner_that_is_far_behind() {
        let workers = create_workers(136, |_| true);
        let map = SliceMap { workers: &workers, share_count: 136 };
        let has_share = |load| {
            map.assign_shares(|worker, _| if worker.id == WorkerId(7) { load } else { 1 }).contains_key(&WorkerId(7))
        };
        assert_eq!([3, 4].map(has_share), [true, false]);
    }

    #[test]
    fn a_share_with_several_owners_needs_no_other_copy_and_goes_to_an_idle_one() {
        let workers = create_workers(1000, |&id| id != WorkerId(999));
        let map = SliceMap { workers: &workers, share_count: 142 };
        assert!(map.list_held_slices().values().all(|slices| slices.indexes().len() == 8));
        let first = map.assign_shares(|_, _| 0);
        let second = map.assign_shares(|worker, _| usize::from(first.contains_key(&worker.id)));
        assert_eq!(first.keys().chain(second.keys()).unique().count(), 2 * 142);
    }
}

//! The slots of the workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use metaroute_analysis::Slice;
use metaroute_protocol::{JobPriority, WorkerId};

use super::affinity::Affinity;

/// The slices of one priority that a worker holds, besides long ones: one runs while the next hides the round trip.
const SLOT_COUNT: usize = 2;
/// For verdicts that limit applies to each author, and this one to all. A small verdict is shorter than a round trip.
const VERDICT_SLOT_COUNT: usize = 8;
/// The slices of one priority and author that a worker holds, long ones included. Each slows those of other authors.
const MAX_AUTHOR_SLICE_COUNT: usize = 4;

/// The slices of each priority that each worker holds.
#[derive(Default)]
pub(super) struct Loads(BTreeMap<(WorkerId, JobPriority), Vec<HeldSlice>>);

struct HeldSlice {
    author: Arc<str>,
    is_long: bool,
}

impl Loads {
    pub(super) fn add_slice(&mut self, worker: WorkerId, priority: JobPriority, author: &Arc<str>, is_long: bool) {
        self.0.entry((worker, priority)).or_default().push(HeldSlice { author: author.clone(), is_long });
    }

    /// Gives a slice to the first of `workers` that holds none.
    pub(super) fn reserve_idle_worker(
        &mut self,
        workers: &[WorkerId],
        priority: JobPriority,
        author: &Arc<str>,
    ) -> Option<WorkerId> {
        let worker = *workers.iter().find(|&&worker| !self.0.contains_key(&(worker, priority)))?;
        self.add_slice(worker, priority, author, false);
        Some(worker)
    }

    /// A slice of a dry run waits for a worker that caches its base.
    pub(super) fn assign_cached_slices(
        &mut self,
        slices: &mut Vec<Slice>,
        is_ready: impl Fn(Slice) -> bool,
        author: &Arc<str>,
        affinity: &Affinity,
    ) -> Vec<(Slice, WorkerId)> {
        let mut assigned = Vec::new();
        slices.retain(|&slice| {
            let worker = (affinity.find_worker(slice))
                .filter(|&worker| is_ready(slice) && self.reserve_slot(worker, JobPriority::Verdict, author));
            assigned.extend(worker.map(|worker| (slice, worker)));
            worker.is_none()
        });
        assigned
    }

    /// Any other slice goes to the least loaded worker.
    pub(super) fn assign_slices(
        &mut self,
        slices: &mut Vec<Slice>,
        priority: JobPriority,
        author: &Arc<str>,
        responsive: &[WorkerId],
    ) -> Vec<(Slice, WorkerId)> {
        let list_free_slots = |&worker| {
            let loads = self.get_slices(worker, priority).len()..;
            loads.take(self.count_free_slots(worker, priority, author)).map(move |load| (load, worker))
        };
        let slots = responsive.iter().flat_map(list_free_slots).k_smallest(slices.len());
        let workers = slots.map(|(_, worker)| worker).collect_vec();
        workers.iter().for_each(|&worker| self.add_slice(worker, priority, author, false));
        slices.drain(..workers.len()).zip(workers).collect()
    }

    /// Gives a slice to `worker` and returns true, if it has a free slot.
    pub(super) fn reserve_slot(&mut self, worker: WorkerId, priority: JobPriority, author: &Arc<str>) -> bool {
        let is_free = self.count_free_slots(worker, priority, author) > 0;
        if is_free {
            self.add_slice(worker, priority, author, false);
        }
        is_free
    }

    fn count_free_slots(&self, worker: WorkerId, priority: JobPriority, author: &Arc<str>) -> usize {
        let held = self.get_slices(worker, priority).iter();
        let own = held.clone().filter(|slice| slice.author == *author);
        let slot_count = if priority == JobPriority::Verdict { VERDICT_SLOT_COUNT } else { SLOT_COUNT };
        (slot_count.saturating_sub(held.filter(|slice| !slice.is_long).count()))
            .min(SLOT_COUNT.saturating_sub(own.clone().filter(|slice| !slice.is_long).count()))
            .min(MAX_AUTHOR_SLICE_COUNT.saturating_sub(own.count()))
    }

    fn get_slices(&self, worker: WorkerId, priority: JobPriority) -> &[HeldSlice] {
        self.0.get(&(worker, priority)).map_or(&[], Vec::as_slice)
    }
}

//! The slots of the workers.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use metaroute_analysis::Slice;
use metaroute_protocol::{JobPriority, WorkerId};

use super::affinity::Affinity;

/// The slices of one priority that a worker holds, besides long ones: one runs while the next hides the round trip.
const SLOT_COUNT: usize = 2;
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
            let workers =
                self.reserve_slots(affinity.list_workers(slice), JobPriority::Verdict, author, is_ready(slice).into());
            assigned.extend(workers.iter().map(|&worker| (slice, worker)));
            workers.is_empty()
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
        let workers = self.reserve_slots(responsive, priority, author, slices.len());
        slices.drain(..workers.len()).zip(workers).collect()
    }

    /// Fills up to `count` free slots, on the least loaded of `workers`.
    fn reserve_slots(
        &mut self,
        workers: &[WorkerId],
        priority: JobPriority,
        author: &Arc<str>,
        count: usize,
    ) -> Vec<WorkerId> {
        let list_free_slots = |&worker| {
            let held = self.0.get(&(worker, priority)).map_or(&[][..], Vec::as_slice);
            let short_count = held.iter().filter(|slice| !slice.is_long).count();
            let author_count = held.iter().filter(|slice| slice.author == *author).count();
            let free_count =
                SLOT_COUNT.saturating_sub(short_count).min(MAX_AUTHOR_SLICE_COUNT.saturating_sub(author_count));
            (held.len()..).take(free_count).map(move |load| (load, worker))
        };
        let workers =
            workers.iter().flat_map(list_free_slots).k_smallest(count).map(|(_, worker)| worker).collect_vec();
        workers.iter().for_each(|&worker| self.add_slice(worker, priority, author, false));
        workers
    }
}

//! Packs failures that affect different lanes of the same routers into one convergence.
//!
//! A link near the origin of one class carries its routes to every router, and nothing in the other lanes. A router costs
//! the same whichever of its lanes change.

use crate::Selection;
use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
use foldhash::HashMap;
use metaroute_network::{ArcId, Network, RouterId};
use std::cmp::Reverse;

/// A set of sample routers, which are spread evenly over the network.
type Samples = u128;

/// The lanes of a task have at least one in this many of the samples of its largest.
const MAX_SIZE_RATIO: u32 = 4;
/// A task with fewer samples runs alone.
const MIN_SAMPLE_COUNT: u32 = 2;

/// One failure in some lanes.
#[derive(Clone, Copy)]
pub(super) struct Task {
    pub(super) failure_index: usize,
    pub(super) lanes: LaneMask,
    /// The first lane of the copy of the classes that `lanes` are in.
    pub(super) first_lane: usize,
}

/// Tasks with disjoint lanes, which share one convergence.
pub(super) type Round = smallvec::SmallVec<[Task; 4]>;

pub(super) struct RoundPlanner {
    /// By arc and lane: the samples whose path has that arc.
    arc_samples: HashMap<ArcId, Box<[Samples; LANE_COUNT]>>,
    large_tasks: Vec<(Task, Samples)>,
    small_tasks: Vec<Task>,
}

impl RoundPlanner {
    /// `get_selection` takes a lane below `lane_count`.
    pub(super) fn new(
        network: &Network,
        lane_count: usize,
        get_selection: impl Fn(RouterId, usize) -> Selection,
    ) -> Self {
        let mut arc_samples = HashMap::<_, Box<[Samples; _]>>::default();
        let routers = network.list_routers().step_by(network.router_count().div_ceil(Samples::BITS as usize));
        for (lane, (sample, router)) in itertools::iproduct!(0..lane_count, routers.enumerate()) {
            let find_arc = |router| match get_selection(router, lane) {
                Selection::Learned(arc) => Some(arc),
                _ => None,
            };
            let arcs = std::iter::successors(find_arc(router), |&arc| find_arc(network.get_sender(arc)));
            // The limit ends a loop, which only a table that fails the audit has.
            arcs.take(network.router_count()).for_each(|arc| {
                arc_samples.entry(arc).or_insert_with(|| Box::new([0; LANE_COUNT]))[lane] |= 1 << sample
            });
        }
        Self { arc_samples, large_tasks: Vec::new(), small_tasks: Vec::new() }
    }

    /// Returns an estimate of the number of routes whose path has one of `arcs`, in an arbitrary unit.
    pub(super) fn estimate_size(&self, arcs: impl Iterator<Item = ArcId>) -> u32 {
        let samples = arcs.filter_map(|arc| self.arc_samples.get(&arc)).flat_map(|samples| samples.iter());
        samples.map(|samples| samples.count_ones()).sum()
    }

    /// Returns a key that is likely to be equal for failures of `arcs` that affect mostly the same routers.
    pub(super) fn compute_sort_key(&self, arcs: impl Iterator<Item = ArcId>) -> (Option<u32>, u32) {
        let rows = arcs.filter_map(|arc| self.arc_samples.get(&arc));
        let samples = rows.flat_map(|samples| samples.iter()).fold(0, |union: Samples, samples| union | samples);
        (samples.count_ones().checked_ilog(MAX_SIZE_RATIO), samples.trailing_zeros())
    }

    /// Divides `task` by the number of routes that its failed `arcs` carry in each lane, and queues the parts.
    /// `extend_lanes` adds the lanes that must be in the same round.
    pub(super) fn queue_task(
        &mut self,
        task: Task,
        arcs: impl Iterator<Item = ArcId>,
        extend_lanes: impl Fn(LaneMask) -> LaneMask,
    ) {
        let mut rows = arcs.filter_map(|arc| self.arc_samples.get(&arc));
        let Some(mut samples) = rows.next().map(|row| **row) else {
            return self.small_tasks.extend((task.lanes != 0).then_some(task));
        };
        rows.for_each(|row| samples.iter_mut().zip(row.iter()).for_each(|(samples, other)| *samples |= other));
        let (counts, mut remaining) = (samples.map(Samples::count_ones), task.lanes);
        while let Some(max_count @ MIN_SAMPLE_COUNT..) = iterate_lanes(remaining).map(|lane| counts[lane]).max() {
            let large = iterate_lanes(remaining).filter(|&lane| counts[lane] * MAX_SIZE_RATIO >= max_count);
            let (lanes, union) = large.fold((0, 0), |(lanes, union), lane| (lanes | 1 << lane, union | samples[lane]));
            let lanes = extend_lanes(lanes);
            self.large_tasks.push((Task { lanes, ..task }, union));
            remaining &= !lanes;
        }
        self.small_tasks.extend((remaining != 0).then_some(Task { lanes: remaining, ..task }));
    }

    /// Removes the queued tasks. Each large one joins the round, among those with free lanes, that shares most of its routers.
    pub(super) fn take_rounds(&mut self) -> Vec<Round> {
        self.large_tasks.sort_by_key(|(task, samples)| Reverse((samples.count_ones(), task.lanes.count_ones())));
        let (mut rounds, mut contents) = (Vec::<Round>::new(), Vec::<(LaneMask, Samples)>::new());
        for (task, samples) in self.large_tasks.drain(..) {
            let free = contents
                .iter()
                .enumerate()
                .filter(|(_, (lanes, other))| lanes & task.lanes == 0 && samples & other != 0);
            let best = free.min_by_key(|(_, (_, other))| (samples & !other).count_ones());
            let index = best.map_or(rounds.len(), |(index, _)| index);
            if index == rounds.len() {
                rounds.push(Round::new());
                contents.push((0, 0));
            }
            rounds[index].push(task);
            contents[index] = (contents[index].0 | task.lanes, contents[index].1 | samples);
        }
        rounds.extend(self.small_tasks.drain(..).map(|task| smallvec::smallvec![task]));
        rounds
    }
}

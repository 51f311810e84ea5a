//! The blocks that a run opens, and the assembly of the stored blocks from them.

use super::stored_block::{StoredBlock, StoredLane};
use super::{ShardPlan, ShardSetup};
use crate::simd::{LaneMask, iterate_lanes};
use crate::{ClassId, LANE_COUNT};
use itertools::Itertools;
use std::sync::{Arc, Mutex, OnceLock};

pub(super) enum Task {
    /// Converges the lanes of this block that do not restart, from its base if it has one.
    Continue(usize),
    /// Converges classes of any blocks from empty tables.
    Restart(Vec<ClassId>),
}

/// Returns the tasks for `blocks`. Those of one block are close to each other, so an abandoned run has completed most of the
/// blocks that it has begun.
pub(super) fn list_tasks(plan: &ShardPlan, blocks: impl Iterator<Item = usize>) -> Vec<Task> {
    let (mut tasks, mut restarted_classes) = (Vec::new(), Vec::new());
    for block in blocks {
        let (classes, restarted) =
            (plan.context.setup.order.get_classes(block), plan.strategy.get_restarted_lanes(block));
        if restarted.count_ones() as usize == classes.len() {
            tasks.push(Task::Restart(classes.to_vec()));
            continue;
        }
        tasks.push(Task::Continue(block));
        restarted_classes.extend(iterate_lanes(restarted).map(|lane| classes[lane]));
        if restarted_classes.len() >= LANE_COUNT {
            tasks.push(Task::Restart(restarted_classes.drain(..LANE_COUNT).collect()));
        }
    }
    tasks.extend((!restarted_classes.is_empty()).then_some(Task::Restart(restarted_classes)));
    tasks
}

pub(super) struct ClosedBlock {
    pub(super) routes: Arc<StoredBlock>,
    /// How often the protocol has changed the routes of each lane. A restarted one counts from empty tables.
    pub(super) change_counts: [u64; LANE_COUNT],
}

/// One block of the result of a run.
#[derive(Default)]
pub(super) struct BlockResult {
    /// Until it is complete: each closed lane, with the result of its task and its lane there.
    parts: Mutex<Vec<(usize, Arc<ClosedBlock>, usize)>>,
    pub(super) closed: OnceLock<ClosedBlock>,
}

/// Adds `lanes` of the `closed` block of a task, which has `classes`, to their blocks in `results`.
pub(super) fn distribute_lanes(
    results: &[BlockResult],
    setup: &ShardSetup,
    (closed, classes): (Arc<ClosedBlock>, &[ClassId]),
    lanes: LaneMask,
) {
    for task_lane in iterate_lanes(lanes).take_while(|&lane| lane < classes.len()) {
        let (block, lane) = setup.order.get_position(classes[task_lane]);
        let mut parts = results[block].parts.lock().expect("no thread panics with the lock");
        parts.push((lane, closed.clone(), task_lane));
        if parts.len() == setup.order.get_classes(block).len() {
            let parts = std::mem::take(&mut *parts).into_iter().sorted_by_key(|part| part.0).collect_vec();
            let sources = parts.iter().map(|(_, closed, lane)| Some(StoredLane { block: &closed.routes, lane: *lane }));
            let routes = StoredBlock::gather_lanes(&setup.border, &sources.collect_vec());
            let get_count = |index| {
                parts
                    .get(index)
                    .map_or(0, |(_, closed, lane): &(_, Arc<ClosedBlock>, usize)| closed.change_counts[*lane])
            };
            results[block].closed.get_or_init(|| ClosedBlock { routes, change_counts: std::array::from_fn(get_count) });
        }
    }
}

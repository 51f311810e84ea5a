//! The tasks of one worker. They wait here until it has a free slot, so the order can still change.

use std::collections::BTreeMap;
use std::sync::Arc;

use metaroute_protocol::{JobId, JobPriority};

use super::Rank;

/// The tasks of one priority that a worker holds, besides long ones: one runs while the next hides the round trip.
const SLOT_COUNT: usize = 2;
/// For verdicts that limit applies to each author, and this one to all. A small verdict is shorter than a round trip.
const VERDICT_SLOT_COUNT: usize = 8;
/// The tasks of one priority and author that a worker holds, long ones included. Each slows those of other authors.
const MAX_AUTHOR_TASK_COUNT: usize = 4;

/// Identifies some slices of a job. Tasks start in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TaskKey {
    pub(super) rank: Rank,
    pub(super) share: usize,
    pub(super) part: usize,
}

#[derive(Clone)]
pub(super) struct Task {
    pub(super) key: TaskKey,
    pub(super) author: Arc<str>,
    /// Whether the routes of the task are the base of the next such task, which therefore waits for it.
    pub(super) is_chained: bool,
    /// Whether the task repeats another, starts only on an idle worker, and then delays no other task.
    pub(super) is_optional: bool,
}

#[derive(Clone)]
struct SentTask {
    task: Task,
    /// Whether the worker starts other tasks beside this one.
    is_long: bool,
}

#[derive(Clone, Default)]
pub(super) struct TaskQueue {
    waiting: BTreeMap<TaskKey, Task>,
    sent: BTreeMap<JobId, SentTask>,
}

impl TaskQueue {
    pub(super) fn count_tasks(&self) -> usize {
        self.waiting.len() + self.sent.len()
    }

    pub(super) fn has_sent(&self, id: JobId) -> bool {
        self.sent.contains_key(&id)
    }

    pub(super) fn push_task(&mut self, task: Task) {
        self.waiting.insert(task.key, task);
    }

    /// Makes the task of `key` wait for a slot if it is optional and would starve beside others. Returns its identifier
    /// if it was sent.
    pub(super) fn require_task(&mut self, key: TaskKey) -> Option<JobId> {
        if self.count_tasks() == 1 {
            return None;
        }
        let id = self.sent.iter().find(|(_, sent)| sent.task.key == key && sent.task.is_optional).map(|(&id, _)| id);
        self.requeue_tasks(|other| Some(other) == id);
        self.waiting.entry(key).and_modify(|task| task.is_optional = false);
        id
    }

    /// Returns the first task that can start, which is then sent as `id`, and whether it is optional.
    pub(super) fn poll_task(&mut self, id: JobId) -> Option<(TaskKey, bool)> {
        let tasks = self.waiting.values().chain(self.sent.values().map(|sent| &sent.task));
        let first_chained = tasks.filter(|task| task.is_chained).map(|task| task.key.rank.number).min();
        let required = self.waiting.values().find(|task| {
            !task.is_optional
                && (!task.is_chained || first_chained == Some(task.key.rank.number))
                && self.has_free_slot(task.key.rank.priority, &task.author)
        });
        let &Task { key, is_optional, .. } =
            required.or(self.waiting.values().next().filter(|_| self.sent.is_empty()))?;
        self.sent.insert(id, SentTask { task: self.waiting.remove(&key)?, is_long: is_optional });
        Some((key, is_optional))
    }

    pub(super) fn has_free_slot(&self, priority: JobPriority, author: &Arc<str>) -> bool {
        let held = self.sent.values().filter(|sent| sent.task.key.rank.priority == priority && !sent.task.is_optional);
        let own = held.clone().filter(|sent| sent.task.author == *author);
        let slot_count = if priority == JobPriority::Verdict { VERDICT_SLOT_COUNT } else { SLOT_COUNT };
        held.filter(|sent| !sent.is_long).count() < slot_count
            && own.clone().filter(|sent| !sent.is_long).count() < SLOT_COUNT
            && own.count() < MAX_AUTHOR_TASK_COUNT
    }

    /// Returns the key of task `id`, if it has become long with this call.
    pub(super) fn mark_long(&mut self, id: JobId) -> Option<TaskKey> {
        let sent = self.sent.get_mut(&id)?;
        (!std::mem::replace(&mut sent.is_long, true)).then_some(sent.task.key)
    }

    pub(super) fn finish_task(&mut self, id: JobId) -> Option<TaskKey> {
        self.sent.remove(&id).map(|sent| sent.task.key)
    }

    /// Removes the task of `key`. Returns its identifier, if it was sent.
    pub(super) fn cancel_task(&mut self, key: TaskKey) -> Option<JobId> {
        self.waiting.remove(&key);
        self.sent.extract_if(.., |_, sent| sent.task.key == key).next().map(|(id, _)| id)
    }

    pub(super) fn requeue_tasks(&mut self, is_lost: impl Fn(JobId) -> bool) {
        let lost = self.sent.extract_if(.., |&id, _| is_lost(id));
        self.waiting.extend(lost.map(|(_, sent)| (sent.task.key, sent.task)));
    }
}

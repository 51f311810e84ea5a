//! What the scheduler knows about each worker.

use std::collections::BTreeSet;

use metaroute_protocol::WorkerId;

use super::queue::TaskQueue;

#[derive(Clone, Default)]
pub(super) struct Worker {
    pub(super) id: WorkerId,
    pub(super) is_responsive: bool,
    /// What else takes the core from a job, as a number of tasks: its routers' convergence, and other processes.
    pub(super) other_load: usize,
    /// Whether the process has restarted, and has not converged its bases yet.
    pub(super) is_cold: bool,
    /// The version of its copies of other shares, if this leader has had them updated.
    pub(super) copied_version: Option<u64>,
    pub(super) queue: TaskQueue,
}

impl Worker {
    /// Whether another share of a job on `version` would first have to catch up, which can cost as much as a wide edit.
    pub(super) fn has_stale_copies(&self, version: u64) -> bool {
        self.copied_version.is_some_and(|copied| copied < version)
    }

    pub(super) fn get_load(&self) -> usize {
        self.queue.count_tasks() + self.other_load
    }
}

#[derive(Clone, Default)]
pub(super) struct Workers {
    /// In ascending order of their identifiers.
    members: Vec<Worker>,
    responsive: Vec<WorkerId>,
    /// Increases whenever the members, or which of them respond or are cold, change.
    revision: u64,
    /// The workers that may be able to start a task.
    pub(super) candidates: BTreeSet<WorkerId>,
}

impl Workers {
    pub(super) fn members(&self) -> &[Worker] {
        &self.members
    }

    pub(super) fn revision(&self) -> u64 {
        self.revision
    }

    pub(super) fn responsive(&self) -> &[WorkerId] {
        &self.responsive
    }

    pub(super) fn get(&self, id: WorkerId) -> Option<&Worker> {
        self.find_index(id).map(|index| &self.members[index])
    }

    pub(super) fn get_mut(&mut self, id: WorkerId) -> Option<&mut Worker> {
        self.find_index(id).map(|index| &mut self.members[index])
    }

    fn find_index(&self, id: WorkerId) -> Option<usize> {
        self.members.binary_search_by_key(&id, |worker| worker.id).ok()
    }

    pub(super) fn is_responsive(&self, id: WorkerId) -> bool {
        self.get(id).is_some_and(|worker| worker.is_responsive)
    }

    /// Returns the queue of a member, and notes that it may be able to start a task.
    pub(super) fn update_queue(&mut self, id: WorkerId) -> Option<&mut TaskQueue> {
        self.candidates.insert(id);
        self.get_mut(id).map(|worker| &mut worker.queue)
    }

    /// `ids` are in ascending order.
    pub(super) fn set_members(&mut self, ids: impl Iterator<Item = WorkerId> + Clone) {
        if !self.members.iter().map(|worker| worker.id).eq(ids.clone()) {
            let take_worker = |id| self.get_mut(id).map_or_else(|| Worker { id, ..Worker::default() }, take_state);
            self.members = ids.map(take_worker).collect();
            self.revision += 1;
        }
    }

    /// `ids` are members, in ascending order.
    pub(super) fn set_responsive(&mut self, ids: &[WorkerId]) {
        if self.responsive != ids {
            self.members.iter_mut().for_each(|worker| worker.is_responsive = ids.binary_search(&worker.id).is_ok());
            self.responsive = ids.to_vec();
            self.candidates.extend(ids);
            self.revision += 1;
        }
    }

    pub(super) fn set_cold(&mut self, id: WorkerId, is_cold: bool) {
        let was_cold = self.get_mut(id).map(|worker| std::mem::replace(&mut worker.is_cold, is_cold));
        self.revision += u64::from(was_cold == Some(!is_cold));
    }
}

/// Leaves the identifier, by which the remaining members are found.
fn take_state(worker: &mut Worker) -> Worker {
    std::mem::replace(worker, Worker { id: worker.id, ..Worker::default() })
}

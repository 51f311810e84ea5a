//! What the leader has heard from each worker, and which processes it registers and admits.

use std::collections::BTreeMap;
use std::time::Duration;

use metaroute_protocol::{Incarnation, NodeState, TableStatus, WorkerId, WorkerStatus};

use crate::state::{Change, State};

/// The newest status of a worker's current process.
#[derive(Clone, Debug)]
struct Contact {
    status: WorkerStatus,
    /// When the status arrived. `None` once its connection has closed.
    time: Option<Duration>,
    /// Whether the leadership was confirmed after the first status of this incarnation.
    is_confirmed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Registry {
    pub(super) silence_timeout: Duration,
    contacts: BTreeMap<WorkerId, Contact>,
    /// The registered process of each worker that is known to have ended.
    ended_boot_ids: BTreeMap<WorkerId, u64>,
}

impl Registry {
    pub(super) fn new(silence_timeout: Duration) -> Self {
        Self { silence_timeout, contacts: BTreeMap::new(), ended_boot_ids: BTreeMap::new() }
    }

    /// Records `status` and returns true, unless a newer one is known or its process may have ended.
    pub(super) fn handle_status(&mut self, now: Duration, state: &State, id: WorkerId, status: WorkerStatus) -> bool {
        let previous =
            self.contacts.get(&id).filter(|old| old.status.incarnation.boot_id == status.incarnation.boot_id);
        if previous.is_some_and(|old| old.status.sequence >= status.sequence) || !self.is_current(state, id, &status) {
            return false;
        }
        let is_confirmed = previous.is_some_and(|old| old.is_confirmed && old.status.incarnation == status.incarnation);
        self.contacts.insert(id, Contact { status, time: Some(now), is_confirmed });
        true
    }

    /// Boot identifiers have no order. But a process that has seen the entry that registered another one, or that marked
    /// the worker as stopped, ran after it. So a delayed status never displaces a newer process.
    fn is_current(&self, state: &State, id: WorkerId, status: &WorkerStatus) -> bool {
        let boot_id = status.incarnation.boot_id;
        self.ended_boot_ids.get(&id) != Some(&boot_id)
            && state.workers.get(&id).is_none_or(|record| {
                (record.boot_id == Some(boot_id) && !record.is_stopped) || status.confirmed >= record.position
            })
    }

    pub(super) fn handle_disconnection(&mut self, id: WorkerId) {
        self.contacts.entry(id).and_modify(|contact| contact.time = None);
    }

    pub(super) fn handle_stop(&mut self, state: &State, id: WorkerId, boot_id: u64) {
        if state.workers.get(&id).is_some_and(|record| record.boot_id == Some(boot_id)) {
            self.ended_boot_ids.insert(id, boot_id);
        }
        if self.get_status(id).is_some_and(|status| status.incarnation.boot_id == boot_id) {
            self.handle_disconnection(id);
        }
    }

    pub(super) fn confirm_incarnation(&mut self, id: WorkerId, incarnation: Incarnation) {
        self.contacts.entry(id).and_modify(|contact| contact.is_confirmed |= contact.status.incarnation == incarnation);
    }

    /// Returns the last status, however old.
    pub(super) fn get_status(&self, id: WorkerId) -> Option<&WorkerStatus> {
        self.contacts.get(&id).map(|contact| &contact.status)
    }

    pub(super) fn list_ids(&self) -> impl Iterator<Item = WorkerId> {
        self.contacts.keys().copied()
    }

    /// Returns true if the worker should get jobs. Redoing a slice is harmless, so this fails before the worker counts as
    /// unreachable. A worker without a lease may be sending but not receiving.
    pub(super) fn is_responsive(&self, now: Duration, id: WorkerId) -> bool {
        self.was_heard_within(now, id, self.silence_timeout / 2) && self.contacts[&id].status.has_quorum
    }

    fn was_heard_within(&self, now: Duration, id: WorkerId, duration: Duration) -> bool {
        self.contacts.get(&id).and_then(|contact| contact.time).is_some_and(|time| now < time + duration)
    }

    /// Returns the incarnation that may serve. A worker that is no member hosts nothing, so it needs no registration.
    pub(super) fn get_admitted(&self, state: &State, id: WorkerId) -> Option<Incarnation> {
        let incarnation = self.contacts.get(&id).filter(|contact| contact.is_confirmed)?.status.incarnation;
        let record = state.workers.get(&id);
        record
            .is_none_or(|record| record.boot_id == Some(incarnation.boot_id) && !record.is_stopped)
            .then_some(incarnation)
    }

    pub(super) fn get_node_state(&self, now: Duration, state: &State, id: WorkerId) -> NodeState {
        if state.workers.get(&id).is_some_and(|record| record.is_stopped) {
            return NodeState::Stopped;
        }
        match self.get_status(id).filter(|_| self.was_heard_within(now, id, self.silence_timeout)) {
            None => NodeState::Unreachable,
            Some(status) if status.is_recovering || self.get_admitted(state, id).is_none() => NodeState::Recovering,
            Some(_) => NodeState::Up,
        }
    }

    /// Lists the active table of each member that is reachable and hosts routes. It is `None` while it is being built.
    pub(super) fn list_serving(&self, now: Duration, state: &State) -> BTreeMap<WorkerId, Option<&TableStatus>> {
        let members = state.workers.iter().filter(|(_, record)| !record.is_stopped).map(|(&id, _)| id);
        let statuses = members
            .filter(|&id| self.was_heard_within(now, id, self.silence_timeout))
            .map(|id| (id, &self.contacts[&id].status));
        statuses.filter(|(_, status)| !status.is_recovering).map(|(id, status)| (id, status.active.as_ref())).collect()
    }

    /// Returns the changes that register new processes and mark ended ones.
    pub(super) fn plan_changes(&self, state: &State) -> Vec<Change> {
        let changes = state.workers.iter().filter_map(|(&id, record)| {
            let (boot_id, is_stopped) = match self.get_status(id).filter(|status| self.is_current(state, id, status)) {
                Some(status) => (Some(status.incarnation.boot_id), false),
                None if record.boot_id == Some(*self.ended_boot_ids.get(&id)?) => (record.boot_id, true),
                None => return None,
            };
            ((boot_id, is_stopped) != (record.boot_id, record.is_stopped)).then_some(Change::SetWorkerProcess {
                id,
                boot_id,
                is_stopped,
            })
        });
        changes.collect()
    }
}

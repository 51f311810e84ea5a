//! What the leader has heard from each worker, and which processes it registers and admits.
//!
//! Handling a status costs no time for the other workers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use metaroute_protocol::{Assignment, Incarnation, NodeState, ShardId, TableStatus, WorkerId, WorkerStatus};

use crate::state::{Change, State};

/// The number of recent restarts that are remembered for each worker.
pub(super) const MAX_RESTART_COUNT: usize = 3;

/// A status that a confirmation of the leadership has followed or will follow: its sender, and [`WorkerStatus::send_time`].
type Claim = (Incarnation, Duration);

/// The newest status of a worker's current process.
#[derive(Clone, Debug)]
struct Contact {
    status: WorkerStatus,
    arrival_time: Duration,
    /// False once the connection of the status has closed.
    is_connected: bool,
    confirmed_claim: Option<Claim>,
    /// When the latest new incarnations appeared, oldest first.
    restart_times: VecDeque<Duration>,
}

/// What a status means for the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StatusKind {
    /// A newer one is known, or its process may have ended.
    Outdated,
    /// See [`WorkerStatus::repeats`].
    Repeated,
    Changed,
    /// It is the first one of an incarnation.
    First,
}

#[derive(Clone, Debug)]
pub(super) struct Registry {
    pub(super) silence_timeout: Duration,
    contacts: BTreeMap<WorkerId, Contact>,
    /// The registered process of each worker that is known to have ended.
    ended_boot_ids: BTreeMap<WorkerId, u64>,
    /// The workers whose record may not name their current process.
    unregistered: BTreeSet<WorkerId>,
    /// The claims that wait for the next confirmation, and for the outstanding one.
    new_claims: BTreeMap<WorkerId, Claim>,
    confirming_claims: BTreeMap<WorkerId, Claim>,
    /// The members that should get jobs, in ascending order.
    responsive: Vec<WorkerId>,
}

impl Registry {
    pub(super) fn new(silence_timeout: Duration) -> Self {
        let (contacts, ended_boot_ids, unregistered, new_claims, confirming_claims, responsive) = Default::default();
        Self { silence_timeout, contacts, ended_boot_ids, unregistered, new_claims, confirming_claims, responsive }
    }

    /// Records `status`, unless it is outdated.
    pub(super) fn handle_status(
        &mut self,
        now: Duration,
        state: &State,
        id: WorkerId,
        status: WorkerStatus,
    ) -> StatusKind {
        let is_older = |old: &WorkerStatus| {
            old.incarnation.boot_id == status.incarnation.boot_id && old.sequence >= status.sequence
        };
        if self.get_status(id).is_some_and(is_older) || !self.is_current(state, id, &status) {
            return StatusKind::Outdated;
        }
        let was_heard = self.was_heard_within(now, id, self.silence_timeout);
        let mut contact = Contact {
            status,
            arrival_time: now,
            is_connected: true,
            confirmed_claim: None,
            restart_times: VecDeque::new(),
        };
        let kind = match self.contacts.remove(&id) {
            None => StatusKind::First,
            Some(old) if old.status.incarnation != contact.status.incarnation => {
                contact.restart_times = old.restart_times;
                contact.restart_times.push_back(now);
                contact.restart_times.drain(..contact.restart_times.len().saturating_sub(MAX_RESTART_COUNT));
                StatusKind::First
            }
            Some(old) => {
                (contact.confirmed_claim, contact.restart_times) = (old.confirmed_claim, old.restart_times);
                if was_heard && contact.status.repeats(&old.status) {
                    StatusKind::Repeated
                } else {
                    StatusKind::Changed
                }
            }
        };
        self.new_claims.insert(id, (contact.status.incarnation, contact.status.send_time));
        self.contacts.insert(id, contact);
        self.unregistered.extend(self.plan_change(state, id).map(|_| id));
        self.update_responsive(now, state, id);
        kind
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

    /// Call it when the members have changed.
    pub(super) fn handle_members(&mut self, now: Duration, state: &State) {
        self.unregistered.extend(state.workers.keys());
        self.responsive = state.workers.keys().copied().filter(|&id| self.is_responsive(now, id)).collect();
    }

    pub(super) fn handle_disconnection(&mut self, id: WorkerId) {
        self.contacts.entry(id).and_modify(|contact| contact.is_connected = false);
        self.responsive.retain(|&other| other != id);
    }

    pub(super) fn handle_stop(&mut self, state: &State, id: WorkerId, boot_id: u64) {
        if state.workers.get(&id).is_some_and(|record| record.boot_id == Some(boot_id)) {
            self.ended_boot_ids.insert(id, boot_id);
            self.unregistered.insert(id);
        }
        if self.get_status(id).is_some_and(|status| status.incarnation.boot_id == boot_id) {
            self.handle_disconnection(id);
        }
    }

    /// Notes which statuses the confirmation that starts now follows.
    pub(super) fn start_confirmation(&mut self) {
        self.confirming_claims = std::mem::take(&mut self.new_claims);
    }

    /// Returns the workers whose incarnation is confirmed for the first time.
    pub(super) fn finish_confirmation(&mut self) -> Vec<WorkerId> {
        let claims = std::mem::take(&mut self.confirming_claims).into_iter();
        let first = claims.filter_map(|(id, claim)| {
            let contact = self.contacts.get_mut(&id).filter(|contact| contact.status.incarnation == claim.0)?;
            contact.confirmed_claim.replace(claim).is_none().then_some(id)
        });
        first.collect()
    }

    /// Returns when the worker sent the last status that a confirmation of the leadership has followed, on its own clock.
    pub(super) fn get_confirmed_send_time(&self, id: WorkerId) -> Option<Duration> {
        Some(self.contacts.get(&id)?.confirmed_claim?.1)
    }

    /// Returns the last status, however old.
    pub(super) fn get_status(&self, id: WorkerId) -> Option<&WorkerStatus> {
        self.contacts.get(&id).map(|contact| &contact.status)
    }

    pub(super) fn get_arrival_time(&self, id: WorkerId) -> Option<Duration> {
        self.contacts.get(&id).map(|contact| contact.arrival_time)
    }

    /// Returns the number of new incarnations since `start_time`, up to [`MAX_RESTART_COUNT`].
    pub(super) fn count_restarts(&self, id: WorkerId, start_time: Duration) -> usize {
        let times = self.contacts.get(&id).into_iter().flat_map(|contact| &contact.restart_times);
        times.filter(|&&time| time >= start_time).count()
    }

    /// Returns the median [`WorkerStatus::core_percent`] of the responsive members. One without a value has never been busy
    /// for long, so it counts as fast.
    pub(super) fn compute_median_core_percent(&self) -> u8 {
        let mut percents =
            Vec::from_iter(self.responsive.iter().map(|id| self.contacts[id].status.core_percent.unwrap_or(100)));
        percents.sort_unstable();
        percents.get(percents.len() / 2).copied().unwrap_or_default()
    }

    pub(super) fn list_ids(&self) -> impl Iterator<Item = WorkerId> {
        self.contacts.keys().copied()
    }

    /// Lists the members that should get jobs, as of the last [`Self::expire_responsive`].
    pub(super) fn list_responsive(&self) -> &[WorkerId] {
        &self.responsive
    }

    pub(super) fn expire_responsive(&mut self, now: Duration) {
        let mut responsive = std::mem::take(&mut self.responsive);
        responsive.retain(|&id| self.is_responsive(now, id));
        self.responsive = responsive;
    }

    fn update_responsive(&mut self, now: Duration, state: &State, id: WorkerId) {
        match (self.responsive.binary_search(&id), self.is_responsive(now, id) && state.workers.contains_key(&id)) {
            (Err(index), true) => self.responsive.insert(index, id),
            (Ok(index), false) => _ = self.responsive.remove(index),
            _ => {}
        }
    }

    /// Redoing a slice is harmless, so this fails before the worker counts as unreachable. A worker without a quorum may be
    /// sending but not receiving.
    fn is_responsive(&self, now: Duration, id: WorkerId) -> bool {
        self.was_heard_within(now, id, self.silence_timeout / 2) && self.contacts[&id].status.has_quorum
    }

    fn was_heard_within(&self, now: Duration, id: WorkerId, duration: Duration) -> bool {
        self.contacts.get(&id).is_some_and(|contact| contact.is_connected && now < contact.arrival_time + duration)
    }

    /// Returns the incarnation that may serve. A worker that is no member hosts nothing, so it needs no registration.
    pub(super) fn get_admitted(&self, state: &State, id: WorkerId) -> Option<Incarnation> {
        let (incarnation, _) = self.contacts.get(&id)?.confirmed_claim?;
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

    /// Lists the active table of each of `shards` whose host is reachable and has routes. It is `None` while it is being
    /// built.
    pub(super) fn list_serving(
        &self,
        now: Duration,
        state: &State,
        shards: impl Iterator<Item = ShardId>,
    ) -> BTreeMap<ShardId, Option<&TableStatus>> {
        let tables = shards.filter_map(|shard| {
            let host = state.fleet.hosts.get(&shard).filter(|host| !state.workers[&host.worker].is_stopped)?;
            let status = self.get_status(host.worker).filter(|status| !status.is_recovering)?;
            let is_current = status.assignment == Some(Assignment { shard, generation: host.generation });
            self.was_heard_within(now, host.worker, self.silence_timeout)
                .then(|| (shard, status.active.as_ref().filter(|_| is_current)))
        });
        tables.collect()
    }

    /// Returns the changes that register new processes and mark ended ones.
    pub(super) fn plan_changes(&mut self, state: &State) -> Vec<Change> {
        let (unregistered, changes) =
            self.unregistered.iter().filter_map(|&id| Some((id, self.plan_change(state, id)?))).unzip();
        self.unregistered = unregistered;
        changes
    }

    fn plan_change(&self, state: &State, id: WorkerId) -> Option<Change> {
        let record = state.workers.get(&id)?;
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
    }
}

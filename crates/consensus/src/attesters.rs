//! Evidence against old disks: other nodes store the position of each write before a client sees it confirmed.

use super::{
    Applied, Consensus, ReplicatedState, attester_sets::AttesterSets, database::write_value, types::to_position,
};
use anyhow::ensure;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Leadership, LogPosition, NodeState, WorkerId};
use openraft::async_runtime::WatchReceiver;
use std::future::ready;

// Existing databases have these keys, so they differ from the names in the code.
pub(crate) const ATTESTED_KEY: &str = "witnessed_position";
pub(crate) const ATTESTER_SETS_KEY: &str = "witness_sets";
/// Why an entry has no attesters.
pub const NO_ATTESTERS: &str =
    "a controller does not answer, nor do most of the workers that the cluster had when all controllers were last up";

impl<S: ReplicatedState> Consensus<S> {
    /// Returns whether the applied entry at `position` is attested. If not, other nodes are asked to store `position`.
    pub fn request_attesters(&self, position: LogPosition) -> bool {
        let is_attested = self.restart_barrier.borrow().is_attested(position);
        if !is_attested {
            self.requested_position.send_modify(|requested| *requested = position.max(*requested));
        }
        is_attested
    }

    /// Lists the workers of all attester sets in force.
    pub fn list_attesters(&self) -> Vec<WorkerId> {
        self.restart_barrier.borrow().attester_sets.sets.iter().flatten().copied().collect()
    }

    /// Whether `worker` is an attester that has yet to store a position that [`Self::request_attesters`] was given.
    pub fn is_attester_required(&self, worker: WorkerId) -> bool {
        let stored_position = self.restart_barrier.borrow().workers.get(&worker).map(|report| report.stored_position);
        let is_attester = self.restart_barrier.borrow().attester_sets.sets.iter().any(|set| set.contains(&worker));
        is_attester && stored_position.unwrap_or_default() < *self.requested_position.borrow()
    }

    /// Fails if the reachable nodes could not attest a new entry.
    pub fn check_attesters(&self, is_reachable: impl Fn(WorkerId) -> bool) -> ApiResult<()> {
        if self.are_all_controllers_reachable() || self.get_attester_sets().has_write_quorum(is_reachable) {
            return Ok(());
        }
        Err(ApiError::unavailable(format!("no change can be confirmed: {NO_ATTESTERS}")))
    }

    /// Explains why an applied entry is not attested yet.
    pub fn describe_missing_attesters(&self) -> String {
        let cause =
            if self.are_all_controllers_reachable() { "the other nodes have not stored it" } else { NO_ATTESTERS };
        format!("the outcome is not confirmed yet: {cause}")
    }

    fn are_all_controllers_reachable(&self) -> bool {
        self.list_controllers().iter().all(|node| node.state != NodeState::Unreachable)
    }

    /// Waits until a requested `position` is attested. After an error the client retries until its own timeout.
    pub async fn wait_for_attesters(&self, position: LogPosition) -> ApiResult<()> {
        let wait_for_quorum = async {
            drop(self.restart_barrier.subscribe().wait_for(|barrier| barrier.is_attested(position)).await);
            self.attest_on_majority(position).await;
        };
        tokio::select! {
            () = wait_for_quorum => self.check_restore(),
            () = self.wait_for_leadership_loss() => Err(self.create_not_leader_error()),
            () = tokio::time::sleep(2 * self.network.config.settings.failure_timeout()) => {
                Err(ApiError::unavailable(self.describe_missing_attesters()))
            }
        }
    }

    /// Returns once all controllers have the entry at `position`, or most have attested it. A controller without the entry
    /// and one with an old disk can elect a leader, and only an attester refuses to let that leader overwrite it.
    async fn attest_on_majority(&self, position: LogPosition) {
        let attest_on = async |id, position| match id == self.id {
            true => self.attest_entry(position).await.is_ok(),
            false => self.network.create_client(id).attest_entry(position).await.is_ok(),
        };
        let mut majority_position = self.majority_position.lock().await;
        while *majority_position < position && !self.is_fully_replicated(position) {
            // The newest applied entry also covers the callers that wait for the lock.
            let position = position.max(self.watch_state().borrow().position);
            let responses: FuturesUnordered<_> = self.list_controller_ids().map(|id| attest_on(id, position)).collect();
            let required_count = responses.len() / 2 + 1;
            if responses.filter(|&is_stored| ready(is_stored)).take(required_count).count().await == required_count {
                *majority_position = position;
            } else {
                tokio::time::sleep(self.network.config.settings.heartbeat_interval()).await;
            }
        }
    }

    /// As the leader, has all controllers store new attester sets, and the newest position that they all have. That
    /// position stands in for workers that are slow to store it, and exposes an older disk at the restart barrier.
    pub(crate) async fn maintain_attesters(&self) {
        let settings = self.network.config.settings;
        // The sets that all controllers have stored at this process's request.
        let mut shared_sets = AttesterSets::default();
        loop {
            let requested_position = *self.requested_position.borrow();
            let Applied { position, state } = self.watch_state().borrow().clone();
            let members = state.list_attesters();
            tokio::time::sleep(settings.heartbeat_interval() / 2).await;
            let current = self.get_attester_sets();
            let is_current = current.has_only(&members) && !current.is_initial() && current.position >= position;
            if (is_current && self.restart_barrier.borrow().is_attested(requested_position))
                || self.get_leadership() != (Leadership { leader: Some(self.id), term: position.term })
                || !self.is_fully_replicated(position)
            {
                continue;
            }
            let mut successor = AttesterSets::default();
            // One atomic step, so that a deposed leader's sets are either included or refused.
            self.restart_barrier.send_modify(|barrier| {
                successor =
                    barrier.attester_sets.plan_successor(position, members, barrier.attester_sets == shared_sets);
                barrier.attester_sets.adopt_sets(&successor);
            });
            if self.store_on_all_controllers(&successor).await.is_ok() {
                self.restart_barrier.send_modify(|barrier| barrier.replicated_position = position);
                shared_sets = successor;
            }
        }
    }

    pub(crate) fn get_attester_sets(&self) -> AttesterSets {
        self.restart_barrier.borrow().attester_sets.clone()
    }

    /// Stores a leader's `sets`. From now on, this controller follows no leader that lacks the entry at their position.
    pub(crate) async fn attest_position(&self, sets: &AttesterSets) -> anyhow::Result<()> {
        self.attested_position.send_modify(|attested| *attested = sets.position.max(*attested));
        self.restart_barrier.send_modify(|barrier| barrier.disk_position = sets.position.max(barrier.disk_position));
        self.store_attester_sets(sets).await
    }

    /// From now on, this controller follows no leader that lacks the committed entry at `position`. Fails if it lacks it.
    pub(crate) async fn attest_entry(&self, position: LogPosition) -> anyhow::Result<()> {
        ensure!(self.contains_position(position), "{} lacks the entry at {position:?}", self.id);
        self.attested_position.send_modify(|attested| *attested = position.max(*attested));
        self.store_attester_state().await
    }

    /// Fails if this controller has newer sets.
    pub(crate) async fn store_attester_sets(&self, sets: &AttesterSets) -> anyhow::Result<()> {
        let is_adopted = self.restart_barrier.send_if_modified(|barrier| barrier.attester_sets.adopt_sets(sets));
        ensure!(is_adopted, "the attester sets of {:?} are outdated", sets.position);
        self.store_attester_state().await
    }

    async fn store_attester_state(&self) -> anyhow::Result<()> {
        let (position, barrier) = (self.attested_position.subscribe(), self.restart_barrier.subscribe());
        let commit = self.database.commit_edit(move |transaction| {
            let (position, sets) = (*position.borrow(), barrier.borrow().attester_sets.clone());
            write_value(transaction, ATTESTED_KEY, &position)?;
            write_value(transaction, ATTESTER_SETS_KEY, &sets)
        });
        Ok(commit.await?)
    }

    pub(crate) async fn store_on_all_controllers(&self, sets: &AttesterSets) -> anyhow::Result<()> {
        let store_on = async |id| match id == self.id {
            true => self.attest_position(sets).await,
            false => Ok(self.network.create_client(id).attest_position(sets.clone()).await?),
        };
        let requests: Vec<_> = self.list_controller_ids().map(store_on).collect();
        try_join_all(requests).await.map(drop)
    }

    /// Whether every controller has acknowledged the entry at `position` to this leader.
    fn is_fully_replicated(&self, position: LogPosition) -> bool {
        let replication = self.raft.get().and_then(|raft| raft.metrics().borrow_watched().replication.clone());
        replication.is_some_and(|matched| matched.values().all(|log_id| log_id.map(to_position) >= Some(position)))
    }
}

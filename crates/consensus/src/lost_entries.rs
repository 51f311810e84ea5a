//! Detection of controllers that were elected on old disks, before the nodes that knew better had reported.

use super::{Consensus, ReplicatedState, pending_restore::PendingRestore, types::to_position};
use anyhow::ensure;
use futures_util::{StreamExt, stream::FuturesUnordered};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{ControllerId, LogPosition, WorkerId};
use metaroute_transport::NodeId;
use std::{future::ready, time::Duration};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl<S: ReplicatedState> Consensus<S> {
    /// Fails while most controllers lack an entry that a node has seen, and this one has no leader to get it from.
    /// It also fails while a restore needs the operator.
    pub fn check_log(&self) -> ApiResult<()> {
        let (attester, reports) = (*self.lost_entry_attester.borrow(), self.list_current_reports());
        let has_obstacle = |restore: &PendingRestore| restore.obstacle.is_some();
        let is_stalled = self.pending_restore.borrow().as_ref().is_some_and(has_obstacle);
        if is_stalled || reports.len() + 1 < self.list_controller_ids().count() {
            self.check_restore()?;
        }
        let message = (reports.into_iter())
            .find_map(|(number, report)| Some(report.restore.filter(has_obstacle)?.describe(number.into())));
        match message.or(attester.map(|attester| self.describe_lost_entry(attester))) {
            Some(message) if self.get_leadership().leader.is_none() => Err(ApiError::unavailable(message)),
            _ => Ok(()),
        }
    }

    /// Whether `worker` has seen an entry that this controller lacks.
    pub fn has_seen_lost_entry(&self, worker: WorkerId) -> bool {
        let report = self.restart_barrier.borrow().workers.get(&worker).copied();
        let mut positions = report.into_iter().flat_map(|report| report.list_positions());
        positions.any(|position| !self.contains_position(position))
    }

    pub(crate) fn contains_position(&self, position: LogPosition) -> bool {
        // The log is read first: an entry leaves it only after it is applied.
        self.log_store.get_log_id(position.index).map(to_position) == Some(position)
            || self.state_machine.contains_position(position)
    }

    /// Keeps this controller from acting as the leader while any node has seen an entry that it lacks.
    pub(crate) async fn watch_for_missing_entries(&self) {
        loop {
            self.missing_entry.send_replace(self.find_missing_entry());
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Reports a missing entry once it is proven lost. A lagging follower or a deposed leader lacks entries too.
    pub(crate) async fn watch_for_lost_entries(&self) {
        let mut was_suspended = false;
        loop {
            let missing_entry = *self.missing_entry.borrow();
            let attester = match missing_entry {
                Some((attester, position)) if !self.is_history_superseded() && self.is_entry_lost(position).await => {
                    Some(attester)
                }
                _ => None,
            };
            self.lost_entry_attester.send_replace(attester);
            let suspension = attester.filter(|_| self.raft.get().is_some_and(|raft| raft.is_leader()));
            if let Some(attester) = suspension.filter(|_| !was_suspended) {
                tracing::error!("{}", self.describe_lost_entry(attester));
            }
            was_suspended = suspension.is_some();
            tokio::time::sleep(self.network.config.settings.heartbeat_interval()).await;
        }
    }

    /// Whether a majority that includes this controller lacks the entry at `position`. A majority had stored it before
    /// any attester saw it, and the two majorities intersect, so this is true only if a disk has lost the entry.
    pub(crate) async fn is_entry_lost(&self, position: LogPosition) -> bool {
        let peers = self.list_controller_ids().filter(|&id| id != self.id);
        let responses: FuturesUnordered<_> =
            peers.map(|id| self.network.create_client(id).contains_position(position)).collect();
        let required_count = responses.len().div_ceil(2);
        let denials = responses.filter(|response| ready(matches!(response, Ok(false))));
        denials.take(required_count).count().await == required_count && !self.contains_position(position)
    }

    /// Fails if this controller has continued from an old disk, and `candidate` would overwrite the resulting entries.
    pub(crate) async fn verify_candidate(&self, candidate: NodeId) -> anyhow::Result<()> {
        let report = self.restart_barrier.borrow().peers.get(&ControllerId(candidate.number)).cloned();
        if report.is_none_or(|report| !self.contains_position(report.attested_position)) {
            let position = self.watch_state().borrow().position;
            self.require_entry(candidate, position).await?;
        }
        Ok(())
    }

    /// Fails if `leader` would overwrite an entry that this controller has attested.
    pub(crate) async fn verify_leader(&self, leader: NodeId, term: u64) -> anyhow::Result<()> {
        let position = *self.attested_position.borrow();
        // The terms of two histories are in random order, so an earlier term is verified too.
        if position != LogPosition::default()
            && term != position.term
            && (term, position) != *self.verified_term.borrow()
        {
            self.require_entry(leader, position).await?;
            self.verified_term.send_replace((term, position));
        }
        Ok(())
    }

    async fn require_entry(&self, peer: NodeId, position: LogPosition) -> anyhow::Result<()> {
        let has_entry = self.network.create_client(peer).contains_position(position).await?;
        ensure!(has_entry, "{peer} lacks the committed entry at {position:?}");
        Ok(())
    }

    fn find_missing_entry(&self) -> Option<(NodeId, LogPosition)> {
        let (peers, workers) = {
            let barrier = self.restart_barrier.borrow();
            (barrier.peers.clone(), barrier.workers.clone())
        };
        let peer_entries = peers.into_iter().map(|(number, report)| (NodeId::from(number), report.attested_position));
        let worker_entries = workers
            .into_iter()
            .flat_map(|(worker, report)| report.list_positions().map(move |position| (NodeId::from(worker), position)));
        peer_entries.chain(worker_entries).find(|&(_, position)| !self.contains_position(position))
    }

    fn describe_lost_entry(&self, attester: NodeId) -> String {
        format!(
            "{attester} has seen a write that {} lacks: start the other controllers, and if this persists, run \
             `cluster restore`",
            self.id
        )
    }
}

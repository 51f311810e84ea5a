//! Detection of controllers that were elected on old disks, before the nodes that knew better had reported.

use super::{Consensus, ReplicatedState, types::to_position};
use anyhow::ensure;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{LogPosition, WorkerId};
use metaroute_transport::NodeId;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl<S: ReplicatedState> Consensus<S> {
    /// Fails while this controller lacks an entry that another node has seen, and has no leader to get it from.
    pub(crate) fn check_log(&self) -> ApiResult<()> {
        let witness = *self.lost_entry_witness.borrow();
        match witness.filter(|_| self.get_leadership().leader.is_none()) {
            Some(witness) => Err(ApiError::unavailable(self.describe_lost_entry(witness))),
            None => Ok(()),
        }
    }

    /// Whether `worker` has seen an entry that this controller must have but lacks.
    pub(crate) fn has_seen_lost_entry(&self, worker: WorkerId) -> bool {
        let term = self.log_store.get_last_log_id().map_or(0, |log_id| log_id.leader_id.term);
        self.gate.borrow().has_seen_lost_entry(worker, term, |position| self.contains_position(position))
    }

    pub(super) fn contains_position(&self, position: LogPosition) -> bool {
        // The log is read first: an entry leaves it only after it is applied.
        self.log_store.get_log_id(position.index).map(to_position) == Some(position)
            || self.state_machine.contains_position(position)
    }

    /// Keeps this controller from acting as the leader while any node has seen an entry that it lacks.
    pub(super) async fn watch_for_lost_entries(&self) {
        let mut was_suspended = false;
        loop {
            let witness = self.find_lost_entry_witness();
            self.lost_entry_witness.send_replace(witness);
            let suspension = witness.filter(|_| self.raft.get().is_some_and(|raft| raft.is_leader()));
            if let Some(witness) = suspension.filter(|_| !was_suspended) {
                tracing::error!("{}", self.describe_lost_entry(witness));
            }
            was_suspended = suspension.is_some();
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Fails if `leader` would overwrite an entry that this controller has witnessed.
    pub(super) async fn verify_leader(&self, leader: NodeId, term: u64) -> anyhow::Result<()> {
        let position = *self.witnessed_position.borrow();
        // Raft itself refuses the leader of an earlier term.
        if position != LogPosition::default() && term > position.term && term != *self.verified_term.borrow() {
            let has_entry = self.network.create_client(leader).contains_position(position).await?;
            ensure!(has_entry, "{leader} lacks the confirmed entry at {position:?}");
            self.verified_term.send_replace(term);
        }
        Ok(())
    }

    fn find_lost_entry_witness(&self) -> Option<NodeId> {
        let (peers, workers) = {
            let gate = self.gate.borrow();
            (gate.peers.clone(), Vec::from_iter(gate.workers.keys().copied()))
        };
        let peer = peers.into_iter().find(|(_, report)| !self.contains_position(report.witnessed_position));
        let find_worker = || workers.into_iter().find(|&worker| self.has_seen_lost_entry(worker)).map(NodeId::worker);
        peer.map(|(number, _)| NodeId::controller(number)).or_else(find_worker)
    }

    fn describe_lost_entry(&self, witness: NodeId) -> String {
        format!(
            "{witness} has seen a write that {} lacks: start the other controllers, and if this persists, run \
             `cluster restore`",
            self.id
        )
    }
}

//! A follower's responses to entries and heartbeats.

use super::{Consensus, ReplicatedState, types::RaftTypes};
use openraft::raft::{AppendEntriesRequest, StreamAppendResult};

impl<S: ReplicatedState> Consensus<S> {
    /// Raft answers a heartbeat only once all earlier entries are durable, so a long write, such as a snapshot, would
    /// cause an election. A request whose response repeats an earlier acknowledgment therefore does not wait for it.
    pub(crate) async fn append_entries(
        &self,
        request: AppendEntriesRequest<RaftTypes>,
    ) -> anyhow::Result<StreamAppendResult<RaftTypes>> {
        let (vote, previous_log_id, is_heartbeat) = (request.vote, request.prev_log_id, request.entries.is_empty());
        let is_acknowledged = async {
            // Raft needs the request too, to reset its election timer and to advance its commit index.
            tokio::time::sleep(self.network.config.settings.election_timeout() / 20).await;
            let acknowledgment = *self.last_acknowledgment.borrow();
            self.log_store.get_vote() == Some(vote)
                && acknowledgment.is_some_and(|(last_vote, log_id)| last_vote == vote && previous_log_id <= log_id)
        };
        let result: StreamAppendResult<RaftTypes> = tokio::select! {
            biased;
            result = self.get_raft()?.append_entries(request) => result?.map_err(Into::into),
            true = is_acknowledged, if is_heartbeat => return Ok(Ok(previous_log_id)),
        };
        if let Ok(log_id) = result {
            self.last_acknowledgment.send_modify(|last| {
                let last_log_id = last.filter(|(last_vote, _)| *last_vote == vote).and_then(|(_, log_id)| log_id);
                *last = Some((vote, log_id.max(last_log_id)));
            });
        }
        Ok(result)
    }
}

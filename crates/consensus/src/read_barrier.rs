//! Linearizable reads on any controller: the leader names a position, and the reader waits until it has applied it.

use super::{Consensus, ReplicatedState, network::PeerClient};
use anyhow::{Context, bail};
use metaroute_protocol::LogPosition;
use metaroute_transport::NodeId;
use std::time::{Duration, Instant};

const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One round runs at a time, and serves every read that arrived before it started.
#[derive(Default)]
pub(crate) struct ReadBarrier {
    leader_client: Option<(NodeId, PeerClient)>,
    last_round_start: Option<Instant>,
}

impl<S: ReplicatedState> Consensus<S> {
    /// Returns once the state includes every entry that was committed before this call.
    pub async fn wait_for_current_state(&self) -> anyhow::Result<()> {
        let leader = self.get_leadership().leader.context("no leader is known")?;
        let (start, timeout) = (Instant::now(), self.network.config.settings.failure_timeout());
        let mut round = std::pin::pin!(self.pass_read_barrier(leader, start));
        while self.get_leadership().leader == Some(leader) && start.elapsed() < timeout {
            if let Ok(result) = tokio::time::timeout(LEADER_POLL_INTERVAL, &mut round).await {
                return result;
            }
        }
        bail!("{leader} did not confirm its leadership")
    }

    /// Returns a position that includes every committed entry. Only the leader succeeds.
    pub(crate) async fn confirm_read_position(&self) -> anyhow::Result<LogPosition> {
        self.confirm_leadership().await?;
        self.check_log()?;
        Ok(self.watch_state().borrow().position)
    }

    async fn pass_read_barrier(&self, leader: NodeId, arrival: Instant) -> anyhow::Result<()> {
        let mut barrier = self.read_barrier.lock().await;
        if barrier.last_round_start > Some(arrival) {
            return Ok(());
        }
        let round_start = Instant::now();
        let position = if leader == self.id {
            self.confirm_read_position().await?
        } else {
            barrier.leader_client.take_if(|(id, _)| *id != leader);
            let (_, client) = barrier.leader_client.get_or_insert_with(|| (leader, self.network.create_client(leader)));
            client.fetch_read_position().await?
        };
        self.watch_state().wait_for(|applied| applied.position >= position).await?;
        barrier.last_round_start = Some(round_start);
        Ok(())
    }
}

//! The start of Raft: passing the restart barrier, and catching up.

use super::{
    Consensus, POLL_INTERVAL, ReplicatedState,
    compaction::MAX_LOG_ENTRY_COUNT,
    restart_barrier::LogBound,
    types::{Entry, LogId, Vote, to_position},
};
use futures_util::FutureExt;
use metaroute_protocol::LogPosition;
use metaroute_transport::Settings;
use openraft::{
    EntryPayload, Membership, Raft,
    storage::{RaftLogStorage, RaftLogStorageExt},
    vote::leader_id_std::CommittedLeaderId,
};
use std::{ops::RangeInclusive, sync::Arc, time::Instant};

/// Skips any term that may have had a leader already: two leaders of one term would reuse log IDs.
pub(crate) const TERM_SKIP_RANGE: RangeInclusive<u64> = 1_000_000..=2_000_000;
/// A vote for this number, which no controller has, excludes any other vote in its term.
pub(crate) const NO_CONTROLLER: u64 = 0;

impl<S: ReplicatedState> Consensus<S> {
    pub(crate) async fn run_raft(&self) -> anyhow::Result<()> {
        self.complete_restore().await?;
        let mut bound = self.pass_restart_barrier().await;
        let mut log_store = self.log_store.clone();
        let start_position = bound.position.max(log_store.get_last_log_id().map(to_position).unwrap_or_default());
        // Only one controller starts the first election, which therefore has no split vote.
        let is_bootstrap_node =
            start_position == LogPosition::default() && self.list_controller_ids().min() == Some(self.id);
        if is_bootstrap_node {
            // Workers may know a lost history, whose positions this one must not repeat.
            bound.term += rand::random_range(TERM_SKIP_RANGE);
        }
        if self.build_report().bound.term < bound.term {
            log_store.save_vote(&Vote::new(bound.term, NO_CONTROLLER)).await?;
        }
        if is_bootstrap_node && log_store.get_last_log_id().is_none() {
            // Not `Raft::initialize`, which always starts in term 1.
            let members = self.list_controller_ids().map(|id| u64::from(id.number)).collect();
            let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![members], []));
            log_store.blocking_append([Entry { log_id: LogId::new(CommittedLeaderId::new(0), 0), payload }]).await?;
        }
        self.network.required_position.send_replace(bound.position);
        let network = self.network.clone();
        let config = Arc::new(build_raft_config(&self.network.config.settings).validate()?);
        let raft = Raft::new(self.id.number.into(), config, network, log_store, self.state_machine.clone()).await?;
        let raft = self.raft.get_or_init(|| raft);
        if is_bootstrap_node {
            raft.trigger().elect(false).await?;
        }
        let wait_for_failure = async {
            let metrics = raft.wait(None).metrics(|metrics| metrics.running_state.is_err(), "a fatal error").await?;
            Ok(metrics.running_state?)
        };
        tokio::try_join!(
            wait_for_failure,
            self.limit_log_size(),
            self.delay_elections(),
            self.transfer_leadership(),
            self.lower_required_position().map(Ok)
        )
        .map(drop)
    }

    async fn pass_restart_barrier(&self) -> LogBound {
        tracing::info!("waiting for the other nodes to report their logs");
        let start = Instant::now();
        loop {
            let (bound, may_miss_term) = {
                let barrier = self.restart_barrier.borrow();
                (barrier.compute_bound(start.elapsed()), barrier.may_miss_term())
            };
            if let Some(mut bound) = bound {
                if may_miss_term {
                    bound.term += rand::random_range(TERM_SKIP_RANGE);
                }
                tracing::info!(?bound, own = ?self.build_report().bound, "passed the restart barrier");
                return bound;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The bound may be an uncommitted entry of a controller that then fails. The other nodes' reports replace it.
    async fn lower_required_position(&self) {
        let start = Instant::now();
        while self.build_report().is_recovering {
            if let Some(bound) = self.restart_barrier.borrow().compute_bound(start.elapsed()) {
                self.network.required_position.send_modify(|position| *position = bound.position.min(*position));
            }
            tokio::time::sleep(self.network.config.settings.heartbeat_interval()).await;
        }
    }
}

fn build_raft_config(settings: &Settings) -> openraft::Config {
    // A follower waits for the leader's lease, which is `election_timeout_max`, and then for an election timeout.
    let tenth = settings.election_timeout_ms.div_ceil(10);
    openraft::Config {
        heartbeat_interval: tenth,
        election_timeout_min: 4 * tenth,
        election_timeout_max: 6 * tenth,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // That would silence a leader whose round trip exceeds half of its lease. One that can send but not receive is
        // silent anyway, because each connection has one request at a time.
        quorum_loss_probe_interval: None,
        // The restart barrier makes it safe for a follower's log to shrink.
        allow_log_reversion: Some(true),
        backoff: Some("20ms ...200ms".to_owned()),
        snapshot_policy: openraft::SnapshotPolicy::LogsSinceLast(MAX_LOG_ENTRY_COUNT),
        // Only `compact_log` removes entries.
        max_in_snapshot_log_to_keep: u64::MAX,
        // The transport has its own timeout, which grows with the size of the request.
        install_snapshot_timeout: 3_600_000,
        ..openraft::Config::default()
    }
}

//! Compaction of the log. Raft's own policy ignores the size of entries, and the followers that need them.

use super::{Consensus, ReplicatedState};
use openraft::async_runtime::WatchReceiver;
use std::time::Duration;

/// Raft builds a snapshot after this many entries. A quarter of them stay in the log, for a follower that lags.
pub(crate) const MAX_LOG_ENTRY_COUNT: u64 = 128;
/// The same limit for the size of the applied commands.
pub(crate) const MAX_LOG_BYTES: usize = 16 << 20;
/// For a follower that catches up, the leader keeps up to this many entries and bytes.
const MAX_RETAINED_ENTRY_COUNT: u64 = 128 * MAX_LOG_ENTRY_COUNT;
const MAX_RETAINED_BYTES: usize = 384 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl<S: ReplicatedState> Consensus<S> {
    /// Returns only if Raft has stopped.
    pub(crate) async fn limit_log_size(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            self.compact_log().await?;
        }
    }

    /// Returns the index of the last entry that is no longer needed. Raft removes it later.
    pub(crate) async fn compact_log(&self) -> anyhow::Result<Option<u64>> {
        let (raft, applied_index) = (self.get_raft()?, self.watch_state().borrow().position.index);
        let find_excess_index = |max_bytes| self.log_store.find_excess_index(applied_index, max_bytes);
        let get_snapshot_index = || raft.metrics().borrow_watched().snapshot.map(|log_id| log_id.index);
        let excess_index = find_excess_index(MAX_LOG_BYTES).and(find_excess_index(MAX_LOG_BYTES / 4));
        // Raft ignores the trigger while it builds an older snapshot.
        while get_snapshot_index() < excess_index {
            raft.trigger().snapshot().await?;
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        let mut last_index =
            excess_index.max(get_snapshot_index().and_then(|index| index.checked_sub(MAX_LOG_ENTRY_COUNT / 4)));
        // Without the entries that follow the snapshot that it receives, a follower would need one snapshot after another.
        if let Some(matched_index) = self.list_matched_indexes()?.into_iter().min() {
            let limit = find_excess_index(MAX_RETAINED_BYTES).max(applied_index.checked_sub(MAX_RETAINED_ENTRY_COUNT));
            last_index = last_index.min(matched_index.max(limit));
        }
        if let Some(index) = last_index.filter(|&index| self.log_store.get_log_id(index).is_some()) {
            raft.trigger().purge_log(index).await?;
        }
        Ok(last_index)
    }

    /// As the leader, lists the last acknowledged entry of each follower that answers.
    fn list_matched_indexes(&self) -> anyhow::Result<Vec<Option<u64>>> {
        let replication = self.get_raft()?.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let barrier = self.restart_barrier.borrow();
        let log_ids = barrier.peers.keys().filter_map(|&number| replication.get(&number.0.into()));
        Ok(log_ids.map(|log_id| log_id.map(|log_id| log_id.index)).collect())
    }
}

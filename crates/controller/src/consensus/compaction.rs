//! Compaction of the log by size. Raft's own policy counts entries, whatever their size.

use super::{Consensus, ReplicatedState};
use openraft::async_runtime::WatchReceiver;
use std::time::Duration;

/// Raft compacts the log after this many entries, and keeps a quarter of them for a follower that lags.
pub(super) const MAX_LOG_ENTRY_COUNT: u64 = 128;
/// The same limit for the size of the applied commands.
pub(super) const MAX_LOG_BYTES: usize = 16 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl<S: ReplicatedState> Consensus<S> {
    /// Returns only if Raft has stopped.
    pub(super) async fn limit_log_size(&self) -> anyhow::Result<()> {
        let raft = self.get_raft()?;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let applied_index = self.watch_state().borrow().position.index;
            let find_excess_index = |max_bytes| self.log_store.find_excess_index(applied_index, max_bytes);
            let Some(index) = find_excess_index(MAX_LOG_BYTES).and(find_excess_index(MAX_LOG_BYTES / 4)) else {
                continue;
            };
            // Raft ignores the trigger while it builds an older snapshot.
            while raft.metrics().borrow_watched().snapshot.is_none_or(|log_id| log_id.index < index) {
                raft.trigger().snapshot().await?;
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
            raft.trigger().purge_log(index).await?;
        }
    }
}

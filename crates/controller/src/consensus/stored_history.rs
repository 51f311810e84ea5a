//! The first step of a restore: reading databases without a running controller, and converting one of them.

use super::{
    Counters, HistorySummary, Record, ReplicatedState,
    database::{Database, read_value, write_value},
    late_writes::{ABSENT_PEERS_KEY, AbsentPeers, RESTORE_BLOCKED_KEY},
    log_store::LogStore,
    restore::{HistoryStart, PENDING_HISTORY_KEY},
    state_machine::{COMMITTED_KEY, StateMachine},
    types::{Vote, to_position},
    witnesses::WITNESSED_KEY,
};
use metaroute_protocol::{Bytes, ControllerId, HistoryId, LogPosition};
use std::path::Path;

/// The contents of a backup, or of a stopped controller's database.
pub(crate) struct StoredHistory<S> {
    database: Database,
    log_store: LogStore,
    machine: StateMachine<S>,
}

impl<S: ReplicatedState> StoredHistory<S> {
    pub(crate) fn load(directory: &Path, cluster_id: &str) -> anyhow::Result<Self> {
        let database = Database::open(directory, cluster_id)?;
        Ok(Self {
            log_store: LogStore::load(database.clone())?,
            machine: StateMachine::load(database.clone())?,
            database,
        })
    }

    /// Covers the whole log, whether it is committed or not.
    pub(crate) fn summarize_history(&self) -> anyhow::Result<HistorySummary> {
        let transaction = self.database.begin_read()?;
        let positions = [
            self.log_store.get_vote().map(|vote| LogPosition { term: vote.leader_id.term, index: 0 }),
            self.log_store.get_last_log_id().max(self.machine.get_last_log_id()).map(to_position),
            read_value(&transaction, WITNESSED_KEY)?,
        ];
        let counters = self.machine.compute_counters(&self.log_store)?;
        let pending_id: Option<HistoryId> = read_value(&transaction, PENDING_HISTORY_KEY)?;
        Ok(HistorySummary {
            counters: positions.into_iter().flatten().map(Counters::from).fold(counters, Counters::merge),
            ids: self.machine.list_history_ids().into_iter().chain(pending_id).collect(),
        })
    }

    /// Whether controller `owner` got its last entry from the leader that created it. Those two are a quorum.
    pub(crate) fn is_log_replicated(&self, owner: ControllerId) -> bool {
        let (Some(vote), Some(log_id)) = (self.log_store.get_vote(), self.log_store.get_last_log_id()) else {
            return false;
        };
        let term = log_id.leader_id.term;
        vote.committed && vote.leader_id.term == term && vote != Vote::new_committed(term, owner.into())
    }

    /// Applies the log, any entry of which may have been confirmed. Unless `is_log_committed`, an entry may also have been
    /// replaced in a later term, so a command that needs proof of its commit is skipped without that.
    pub(crate) fn apply_log(&self, is_log_committed: bool) -> anyhow::Result<()> {
        let transaction = self.database.begin_read()?;
        let committed_positions: [Option<LogPosition>; 2] =
            [read_value(&transaction, COMMITTED_KEY)?, read_value(&transaction, WITNESSED_KEY)?];
        let is_in_log =
            |position: &LogPosition| self.log_store.get_log_id(position.index).map(to_position) == Some(*position);
        let committed = committed_positions.into_iter().flatten().filter(is_in_log).max().unwrap_or_default();
        let applied = self.machine.get_last_log_id();
        let commands = self.log_store.list_commands::<S::Command>(applied)?;
        let is_unproven = |&(index, (position, command)): &(usize, &(LogPosition, S::Command))| {
            !is_log_committed
                && *position > committed
                && S::needs_commit_proof(command)
                && !commands[index + 1..].iter().any(|(_, later)| S::proves_commit(later, command))
        };
        let skipped =
            Vec::from_iter(commands.iter().enumerate().filter(is_unproven).map(|(_, (position, _))| *position));
        let entries = self.log_store.list_entries(applied).into_iter();
        entries
            .filter(|entry| !skipped.contains(&to_position(entry.log_id)))
            .try_for_each(|entry| self.machine.apply_entry(entry))?;
        Ok(())
    }

    pub(crate) fn get_state(&self) -> S {
        S::clone(&self.machine.watch_state().borrow().state)
    }

    pub(crate) fn read_record(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        self.machine.read_record(key)
    }

    /// Makes `state` the start of a [pending](super::restore) history above `superseded`, and adds `records` to the archive.
    pub(crate) fn store_state(self, state: S, records: Vec<Record>, superseded: HistorySummary) -> anyhow::Result<()> {
        let counters = superseded.counters.merge(Counters::estimate_from_clock()).plan_successor();
        let start = HistoryStart { counters, history_ids: Vec::from_iter(superseded.ids), state, records };
        let mark_pending = |transaction: &redb::WriteTransaction| {
            write_value(transaction, RESTORE_BLOCKED_KEY, &false)?;
            write_value(transaction, ABSENT_PEERS_KEY, &AbsentPeers::new())?;
            write_value(transaction, PENDING_HISTORY_KEY, &rand::random::<HistoryId>())
        };
        tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
            start.store(self.log_store, self.machine).await?;
            Ok(self.database.commit_edit(mark_pending).await?)
        })
    }
}

//! The first step of a restore: reading databases without a running controller, and converting one of them.

use super::{
    Counters, HistorySummary, Record, ReplicatedState,
    attesters::ATTESTED_KEY,
    database::{Database, read_value, write_value},
    lineage::Lineage,
    log_store::LogStore,
    pending_restore::RestoreSource,
    restore::{HistoryStart, KNOWN_LINEAGES_KEY, PENDING_HISTORY_KEY, RESTORE_SOURCE_KEY},
    state_machine::{COMMITTED_KEY, StateMachine},
    types::to_position,
};
use metaroute_protocol::{Bytes, HistoryId, LogPosition, Timestamp};
use std::{collections::BTreeSet, ops::RangeInclusive, path::Path};

/// The contents of a backup, or of a stopped controller's database.
pub struct StoredHistory<S> {
    database: Database,
    log_store: LogStore,
    machine: StateMachine<S>,
    skipped_count: usize,
}

impl<S: ReplicatedState> StoredHistory<S> {
    pub fn load(directory: &Path, cluster_id: &str) -> anyhow::Result<Self> {
        let database = Database::open(directory, cluster_id)?;
        Ok(Self {
            log_store: LogStore::load(database.clone())?,
            machine: StateMachine::load(database.clone())?,
            database,
            skipped_count: 0,
        })
    }

    /// Covers the whole log, whether it is committed or not.
    pub fn summarize_history(&self) -> anyhow::Result<HistorySummary> {
        let transaction = self.database.begin_read()?;
        let positions = [
            self.log_store.get_vote().map(|vote| LogPosition { term: vote.leader_id.term, index: 0 }),
            self.log_store.get_last_log_id().max(self.machine.get_last_log_id()).map(to_position),
            read_value(&transaction, ATTESTED_KEY)?,
        ];
        let state = self.machine.compute_final_state(&self.log_store)?;
        let pending_id: Option<HistoryId> = read_value(&transaction, PENDING_HISTORY_KEY)?;
        let mut lineages: BTreeSet<_> = read_value(&transaction, KNOWN_LINEAGES_KEY)?.unwrap_or_default();
        lineages.insert(self.build_lineage());
        Ok(HistorySummary {
            counters: positions.into_iter().flatten().map(Counters::from).fold(state.get_counters(), Counters::merge),
            ids: self.machine.list_history_ids().into_iter().chain(pending_id).collect(),
            lineages,
        })
    }

    /// Returns a lineage with every entry of the snapshot and of the log.
    fn build_lineage(&self) -> Lineage {
        let (mut lineage, applied) = (self.machine.get_applied_lineage(), self.machine.get_last_log_id());
        self.log_store.list_entries(applied).iter().for_each(|entry| lineage.add_entry(to_position(entry.log_id)));
        lineage
    }

    /// Lists the commands of the log that must not take effect unless they were committed, and whose commit this database
    /// does not prove. Call it before [`Self::apply_log`].
    pub fn list_unproven_commands(&self) -> anyhow::Result<Vec<(LogPosition, S::Command)>> {
        let (transaction, applied) = (self.database.begin_read()?, self.machine.get_last_log_id());
        let lineage = self.build_lineage();
        let mut commands = self.log_store.list_commands::<S::Command>(applied)?;
        let proven_command = commands.iter().enumerate().rfind(|(index, (_, command))| {
            S::needs_commit_proof(command)
                && commands[index + 1..].iter().any(|(_, later)| S::proves_commit(later, command))
        });
        let positions = [
            applied.map(to_position),
            proven_command.map(|(_, (position, _))| *position),
            read_value(&transaction, COMMITTED_KEY)?,
            read_value(&transaction, ATTESTED_KEY)?,
        ];
        let committed = positions.into_iter().flatten().filter(|&position| lineage.has_entry(position)).max();
        commands.retain(|(position, command)| S::needs_commit_proof(command) && Some(*position) > committed);
        Ok(commands)
    }

    /// Applies the log, any entry of which may have been confirmed, except the entries at `skipped_positions`.
    pub fn apply_log(&mut self, skipped_positions: &[LogPosition]) -> anyhow::Result<()> {
        let entries = self.log_store.list_entries(self.machine.get_last_log_id()).into_iter();
        entries
            .filter(|entry| !skipped_positions.contains(&to_position(entry.log_id)))
            .try_for_each(|entry| self.machine.apply_entry(entry))?;
        self.skipped_count = skipped_positions.len();
        Ok(())
    }

    pub fn get_state(&self) -> S {
        S::clone(&self.machine.watch_state().borrow().state)
    }

    pub fn read_record(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        self.machine.read_record(key)
    }

    pub fn read_records(
        &self,
        keys: RangeInclusive<String>,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Bytes>>> {
        self.machine.read_records(keys)
    }

    /// Makes `state` the start of a [pending](super::restore) history above `superseded`, adds `records` to the archive,
    /// and closes the file.
    pub fn store_state(self, state: S, records: Vec<Record>, superseded: HistorySummary) -> anyhow::Result<()> {
        let counters = superseded.counters.plan_successor(Timestamp::now());
        let position = self.machine.get_last_log_id().map(to_position).unwrap_or_default();
        let source = RestoreSource { position, skipped_count: self.skipped_count };
        let start = HistoryStart { counters, history_ids: Vec::from_iter(superseded.ids), state, records };
        let mark_pending = move |transaction: &redb::WriteTransaction| {
            write_value(transaction, RESTORE_SOURCE_KEY, &source)?;
            write_value(transaction, KNOWN_LINEAGES_KEY, &superseded.lineages)?;
            write_value(transaction, PENDING_HISTORY_KEY, &rand::random::<HistoryId>())
        };
        tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
            start.store(self.log_store, self.machine).await?;
            anyhow::Ok(self.database.commit_edit(mark_pending).await?)
        })?;
        self.database.close()
    }
}

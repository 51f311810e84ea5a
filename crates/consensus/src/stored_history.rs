//! The first step of a restore: reading databases without a running controller, and converting one of them.

use super::{
    CommitEvidence, Counters, HistorySummary, Record, ReplicatedState,
    attesters::ATTESTED_KEY,
    boot_log::{BOOT_LOG_KEY, BootLog},
    database::{Database, read_value, write_value},
    late_writes::{KNOWN_BOOT_IDS_KEY, KNOWN_LINEAGES_KEY, RESTORE_BLOCKED_KEY},
    lineage::Lineage,
    log_store::LogStore,
    restore::{HistoryStart, KNOWN_WORKERS_KEY, PENDING_HISTORY_KEY, read_worker_set},
    state_machine::{COMMITTED_KEY, StateMachine},
    types::to_position,
};
use metaroute_protocol::{Bytes, ControllerId, HistoryId, LogPosition};
use std::{collections::BTreeSet, ops::RangeInclusive, path::Path};

/// The contents of a backup, or of a stopped controller's database.
pub struct StoredHistory<S> {
    database: Database,
    log_store: LogStore,
    machine: StateMachine<S>,
}

impl<S: ReplicatedState> StoredHistory<S> {
    pub fn load(directory: &Path, cluster_id: &str) -> anyhow::Result<Self> {
        let database = Database::open(directory, cluster_id)?;
        Ok(Self {
            log_store: LogStore::load(database.clone())?,
            machine: StateMachine::load(database.clone())?,
            database,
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
        let mut boot_ids: BTreeSet<_> = read_value(&transaction, KNOWN_BOOT_IDS_KEY)?.unwrap_or_default();
        boot_ids.extend(read_value::<BootLog>(&transaction, BOOT_LOG_KEY)?.unwrap_or_default().own_ids);
        Ok(HistorySummary {
            counters: positions.into_iter().flatten().map(Counters::from).fold(state.get_counters(), Counters::merge),
            ids: self.machine.list_history_ids().into_iter().chain(pending_id).collect(),
            lineages,
            boot_ids,
            worker_set: read_worker_set(&transaction, &state)?,
            manifest_position: None,
        })
    }

    /// Returns a lineage with every entry of the snapshot and of the log.
    fn build_lineage(&self) -> Lineage {
        let (mut lineage, applied) = (self.machine.get_applied_lineage(), self.machine.get_last_log_id());
        self.log_store.list_entries(applied).iter().for_each(|entry| lineage.add_entry(to_position(entry.log_id)));
        lineage
    }

    /// `owner` is the controller whose database this is, if that is known. Call it before [`Self::apply_log`].
    pub fn collect_evidence(&self, owner: Option<ControllerId>) -> anyhow::Result<CommitEvidence> {
        let (transaction, applied) = (self.database.begin_read()?, self.machine.get_last_log_id());
        let lineage = self.build_lineage();
        let commands = self.log_store.list_commands::<S::Command>(applied)?;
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
        let committed =
            positions.into_iter().flatten().filter(|&position| lineage.has_entry(position) == Some(true)).max();
        let term = self.log_store.get_vote().map(|vote| vote.leader_id.term);
        let last_position = self.log_store.get_last_log_id().map(to_position).filter(|last| Some(last.term) == term);
        Ok(CommitEvidence {
            lineage,
            committed: committed.unwrap_or_default(),
            acknowledgment: owner.zip(last_position),
        })
    }

    /// Lists the commands of the log that must not take effect unless they were committed.
    pub fn list_commands_needing_proof(&self) -> anyhow::Result<Vec<(LogPosition, S::Command)>> {
        let mut commands = self.log_store.list_commands(self.machine.get_last_log_id())?;
        commands.retain(|(_, command)| S::needs_commit_proof(command));
        Ok(commands)
    }

    /// Applies the log, any entry of which may have been confirmed, except the entries at `skipped_positions`.
    pub fn apply_log(&mut self, skipped_positions: &[LogPosition]) -> anyhow::Result<()> {
        let entries = self.log_store.list_entries(self.machine.get_last_log_id()).into_iter();
        entries
            .filter(|entry| !skipped_positions.contains(&to_position(entry.log_id)))
            .try_for_each(|entry| self.machine.apply_entry(entry))?;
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

    /// Makes `state` the start of a [pending](super::restore) history above `superseded`, and adds `records` to the archive.
    pub fn store_state(self, state: S, records: Vec<Record>, superseded: HistorySummary) -> anyhow::Result<()> {
        let counters = superseded.counters.merge(Counters::estimate_from_clock()).plan_successor();
        let start = HistoryStart { counters, history_ids: Vec::from_iter(superseded.ids), state, records };
        let mark_pending = move |transaction: &redb::WriteTransaction| {
            write_value(transaction, RESTORE_BLOCKED_KEY, &false)?;
            write_value(transaction, KNOWN_LINEAGES_KEY, &superseded.lineages)?;
            write_value(transaction, KNOWN_BOOT_IDS_KEY, &superseded.boot_ids)?;
            write_value(transaction, KNOWN_WORKERS_KEY, &superseded.worker_set)?;
            write_value(transaction, BOOT_LOG_KEY, &BootLog::default())?;
            write_value(transaction, PENDING_HISTORY_KEY, &rand::random::<HistoryId>())
        };
        tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
            start.store(self.log_store, self.machine).await?;
            Ok(self.database.commit_edit(mark_pending).await?)
        })
    }
}

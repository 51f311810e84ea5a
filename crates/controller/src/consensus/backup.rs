//! Backups. A backup is a controller's database, so the migrations of later releases apply to it too.

use super::{
    Consensus, Record, ReplicatedState,
    database::{Database, RECORDS, initialize_tables, write_value},
    integrity::{CACHE_BYTES, CLUSTER_ID_KEY},
    log_store::{LogStore, write_compacted_log},
    snapshot::{read_record_batch, write_records, write_snapshot},
    startup::{NO_CONTROLLER, TERM_SKIP_RANGE},
    state_machine::{Checkpoint, StateMachine},
    types::{LogId, Vote, to_position},
};
use anyhow::Context;
use metaroute_protocol::{Bytes, LogPosition, Timestamp, encode_value};
use openraft::{RaftLogReader, RaftSnapshotBuilder, storage::RaftLogStorage};
use std::{fs::File, path::Path};

impl<S: ReplicatedState> Consensus<S> {
    /// Returns a function that writes a backup with every applied entry to an empty file. It blocks on the disk.
    pub(crate) async fn prepare_backup(&self) -> anyhow::Result<impl FnOnce(File) -> anyhow::Result<()> + use<S>> {
        let Checkpoint { meta, state, transaction, recent_records } = self.state_machine.create_checkpoint().await?;
        let (database, cluster_id) = (self.database.clone(), self.network.config.cluster_id.clone());
        Ok(move |file| {
            let store = redb::Builder::new().set_cache_size(CACHE_BYTES).create_file(file)?;
            let (target, mut last_key) = (store.begin_write()?, None::<String>);
            initialize_tables(&target)?;
            loop {
                metaroute_policy::poll_cancellation();
                let records = read_record_batch(&transaction, last_key.as_deref())
                    .map_err(|error| database.mark_damaged(error))?;
                let Some((key, _)) = records.last() else { break };
                last_key = Some(key.clone());
                write_records(&target, RECORDS, records)?;
            }
            write_snapshot(&target, &meta, &encode_value(&*state).into(), recent_records)?;
            write_compacted_log(&target, meta.last_log_id.context("no entry is applied")?)?;
            write_value(&target, CLUSTER_ID_KEY, &cluster_id)?;
            Ok(target.commit()?)
        })
    }
}

/// A backup's database with its whole log applied, which is to supersede that of every other node.
pub(crate) struct RestoredHistory<S> {
    runtime: tokio::runtime::Runtime,
    log_store: LogStore,
    machine: StateMachine<S>,
    /// The first entry of the new history.
    log_id: LogId,
}

impl<S: ReplicatedState> RestoredHistory<S> {
    pub(crate) fn load(directory: &Path) -> anyhow::Result<Self> {
        let (runtime, database) = (tokio::runtime::Builder::new_current_thread().build()?, Database::open(directory)?);
        let (mut log_store, machine) = (LogStore::load(database.clone())?, StateMachine::load(database)?);
        let mut log_id = log_store.get_last_log_id().context("the database is empty")?;
        let snapshot_position = machine.watch_state().borrow().position;
        // Any entry of the log may have been confirmed. Only the first entry of all is at the default position.
        let first_index = snapshot_position.index + u64::from(snapshot_position != LogPosition::default());
        for entry in runtime.block_on(log_store.try_get_log_entries(first_index..))? {
            machine.apply_entry(entry)?;
        }

        // Terms and indexes grow by less than one each nanosecond, so this also exceeds the history of an earlier
        // restore. With a wrong clock it may not, which the leader detects like any old disk.
        let nanoseconds = u64::try_from(Timestamp::now().as_nanosecond()).context("the clock is before 1970")?;
        log_id.leader_id.term = nanoseconds.max(log_id.leader_id.term + TERM_SKIP_RANGE.end());
        log_id.index = nanoseconds.max(log_id.index + TERM_SKIP_RANGE.end());
        Ok(Self { runtime, log_store, machine, log_id })
    }

    pub(crate) fn get_state(&self) -> S {
        S::clone(&self.machine.watch_state().borrow().state)
    }

    /// Returns the position at which the new history starts.
    pub(crate) fn get_position(&self) -> LogPosition {
        to_position(self.log_id)
    }

    pub(crate) fn read_record(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        self.machine.read_record(key)
    }

    /// Starts the new history with `state`, and adds `records` to the archive.
    pub(crate) fn store_state(mut self, state: S, records: Vec<Record>) -> std::io::Result<()> {
        self.machine.restart_history(self.log_id, state, records);
        self.runtime.block_on(async {
            self.machine.build_snapshot().await?;
            self.log_store.purge(self.log_id).await?;
            self.log_store.save_vote(&Vote::new(self.log_id.leader_id.term, NO_CONTROLLER)).await
        })
    }
}

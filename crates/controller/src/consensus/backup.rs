//! Backups. A backup is a controller's database, so the migrations of later releases apply to it too.

use super::{
    Applied, Consensus, ReplicatedState,
    database::{Database, LOG, RECORDS, VALUES, read_value, write_value},
    log_store::LogStore,
    startup::{NO_CONTROLLER, TERM_SKIP_RANGE},
    state_machine::StateMachine,
    types::{Vote, to_position},
};
use anyhow::{Context, ensure};
use metaroute_protocol::{LogPosition, Timestamp};
use metaroute_transport::catch_database_panic;
use openraft::{RaftLogReader, RaftSnapshotBuilder, storage::RaftLogStorage};
use redb::{Key, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use std::{fs::File, path::Path};

const CLUSTER_ID_KEY: &str = "cluster_id";
const CACHE_BYTES: usize = 16 << 20;

impl<S: ReplicatedState> Consensus<S> {
    /// Returns a function that writes a backup with every applied entry to an empty file. It blocks on the disk.
    pub(crate) async fn prepare_backup(&self) -> anyhow::Result<impl FnOnce(File) -> anyhow::Result<()> + use<S>> {
        // The followers alone may have committed an entry that is still in the queue of writes.
        self.database.commit_edit(|_| Ok(())).await?;
        let (source, cluster_id) = (self.database.begin_read()?, self.network.config.cluster_id.clone());
        Ok(move |file| {
            let store = redb::Builder::new().set_cache_size(CACHE_BYTES).create_file(file)?;
            let target = store.begin_write()?;
            copy_table(&source, &target, VALUES)?;
            copy_table(&source, &target, LOG)?;
            copy_table(&source, &target, RECORDS)?;
            write_value(&target, CLUSTER_ID_KEY, &cluster_id)?;
            Ok(target.commit()?)
        })
    }
}

fn copy_table<K: Key>(
    source: &ReadTransaction,
    target: &WriteTransaction,
    table: TableDefinition<K, &[u8]>,
) -> anyhow::Result<()> {
    let mut copy = target.open_table(table)?;
    for row in source.open_table(table)?.iter()? {
        metaroute_api::check_cancellation()?;
        let (key, value) = row?;
        copy.insert(key.value(), value.value())?;
    }
    Ok(())
}

/// Checks every checksum of the backup at `path`, and that it is not of a cluster other than `cluster_id`.
pub fn verify_backup(path: &Path, cluster_id: &str) -> anyhow::Result<()> {
    catch_database_panic(|| {
        let mut store = redb::Builder::new().set_cache_size(CACHE_BYTES).open(path).context("it is not a backup")?;
        // A wrong checksum is an error. An intact file may return `false`, if redb rebuilds its allocator state.
        store.check_integrity().context("the file is damaged")?;
        // A database that was copied from a data directory has no cluster ID.
        let backup_id = read_value(&store.begin_read()?, CLUSTER_ID_KEY)?.unwrap_or_else(|| cluster_id.to_owned());
        ensure!(backup_id == cluster_id, "it is a backup of cluster_id {backup_id}, expected {cluster_id}");
        Ok(())
    })
}

/// Makes the database in `directory` supersede that of every other node, and returns its state after `edit_state`.
pub(crate) async fn restart_history<S: ReplicatedState>(
    directory: &Path,
    edit_state: impl FnOnce(&mut S, LogPosition),
) -> anyhow::Result<Applied<S>> {
    let database = Database::open(directory)?;
    let (mut log_store, mut machine) = (LogStore::load(database.clone())?, StateMachine::load(database.clone())?);
    let mut log_id = log_store.get_last_log_id().context("the database is empty")?;
    let snapshot_position = machine.watch_state().borrow().position;
    // Any entry of the log may have been confirmed. Only the first entry of all is at the default position.
    let first_index = snapshot_position.index + u64::from(snapshot_position != LogPosition::default());
    for entry in log_store.try_get_log_entries(first_index..).await? {
        machine.apply_entry(entry)?;
    }

    // Terms and indexes grow by less than one each nanosecond, so this also exceeds the history of an earlier restore.
    // With a wrong clock it may not, which the leader detects like any old disk.
    let nanoseconds = u64::try_from(Timestamp::now().as_nanosecond()).context("the clock is before 1970")?;
    log_id.leader_id.term = nanoseconds.max(log_id.leader_id.term + TERM_SKIP_RANGE.end());
    log_id.index = nanoseconds.max(log_id.index + TERM_SKIP_RANGE.end());
    machine.restart_history(log_id, |state| edit_state(state, to_position(log_id)));
    machine.build_snapshot().await?;
    log_store.purge(log_id).await?;
    log_store.save_vote(&Vote::new(log_id.leader_id.term, NO_CONTROLLER)).await?;
    Ok(machine.watch_state().borrow().clone())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn intact_file_of_any_size_is_accepted_and_a_changed_byte_is_refused() {
        const RECORD: [u8; 3000] = [0xab; 3000];
        let directory = tempfile::tempdir().unwrap();
        let mut rebuild_count = 0;
        for record_count in (10..1100).step_by(10) {
            let path = directory.path().join("backup");
            let store = redb::Database::create(&path).unwrap();
            let transaction = store.begin_write().unwrap();
            for index in 0..record_count {
                transaction.open_table(LOG).unwrap().insert(index, RECORD.as_slice()).unwrap();
            }
            write_value(&transaction, CLUSTER_ID_KEY, &"cluster").unwrap();
            transaction.commit().unwrap();
            drop(store);
            let mut bytes = fs::read(&path).unwrap();
            verify_backup(&path, "cluster").unwrap();

            fs::write(&path, &bytes).unwrap();
            rebuild_count += usize::from(!redb::Database::open(&path).unwrap().check_integrity().unwrap());

            let offset = bytes.windows(RECORD.len()).position(|window| window == RECORD).unwrap();
            bytes[offset] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert!(verify_backup(&path, "cluster").is_err(), "record_count is {record_count}");
            fs::remove_file(path).unwrap();
        }
        assert!(rebuild_count > 0, "no record_count makes check_integrity return false");
    }
}

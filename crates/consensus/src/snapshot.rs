//! Snapshots on disk. The archive is part of a snapshot, and is sent and received in batches of bounded size.

use super::{
    checksums::{TableWriter, delete_table, read_rows, replace_table},
    database::{Database, RECORDS, RecordTable, VALUES, read_value, write_value},
    types::{RaftTypes, Record, SnapshotMeta},
};
use anyhow::Context;
use bytes::Bytes;
use metaroute_protocol::{BlobId, split_chunks};
use redb::{ReadTransaction, ReadableTable, TableHandle, WriteTransaction};
use std::{collections::HashSet, io, ops::Bound};

const META_KEY: &str = "snapshot_meta";
/// The whole state, in database formats 1 to 5.
const STATE_KEY: &str = "snapshot_state";
/// The identifiers of the state's chunks.
const CHUNK_LIST_KEY: &str = "snapshot_chunks";
const INCOMING_TABLE_PREFIX: &str = "incoming_records_";
/// A batch ends with the record that reaches this size.
const MAX_BATCH_BYTES: usize = 1 << 20;

pub(crate) type Snapshot = openraft::alias::SnapshotOf<RaftTypes, SnapshotData>;

/// Raft has one type for the snapshots that it sends and those that it installs.
pub(crate) enum SnapshotData {
    Stored(Box<StoredSnapshot>),
    Received { state: Bytes, archive: IncomingArchive },
}

/// A consistent view of this controller's snapshot, which later writes do not change.
pub(crate) struct StoredSnapshot {
    pub(crate) meta: SnapshotMeta,
    transaction: ReadTransaction,
    database: Database,
}

impl StoredSnapshot {
    /// Returns `None` before the first snapshot.
    pub(crate) fn open(database: &Database) -> anyhow::Result<Option<Self>> {
        let transaction = database.begin_read()?;
        Ok(read_value(&transaction, META_KEY)?.map(|meta| Self { meta, transaction, database: database.clone() }))
    }

    pub(crate) fn read_state(&self) -> anyhow::Result<Bytes> {
        self.database.detect_damage(|| self.read_chunks())
    }

    fn read_chunks(&self) -> anyhow::Result<Bytes> {
        let Some(ids) = read_value::<Vec<BlobId>>(&self.transaction, CHUNK_LIST_KEY)? else {
            return read_value(&self.transaction, STATE_KEY)?.context("the snapshot has no state");
        };
        let mut state = Vec::with_capacity(ids.iter().map(|id| id.length as usize).sum());
        for id in ids {
            let key = format_chunk_key(id);
            let row = read_rows(&self.transaction, VALUES, &*key..=&*key)?.next();
            let (_, chunk) = row.with_context(|| format!("the snapshot lacks chunk {id:?}"))??;
            state.extend_from_slice(chunk.value());
        }
        Ok(state.into())
    }

    /// Reads the records that follow `last_key`. The batch is empty at the end of the archive.
    pub(crate) fn read_batch(&self, last_key: Option<&str>) -> anyhow::Result<Vec<Record>> {
        self.database.detect_damage(|| read_record_batch(&self.transaction, last_key))
    }
}

/// See [`StoredSnapshot::read_batch`].
pub(crate) fn read_record_batch(transaction: &ReadTransaction, last_key: Option<&str>) -> anyhow::Result<Vec<Record>> {
    let keys = (last_key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
    let mut rows = read_rows(transaction, RECORDS, keys)?;
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_BATCH_BYTES
        && let Some((key, value)) = rows.next().transpose()?
    {
        byte_count += key.value().len() + value.value().len();
        records.push((key.value().to_owned(), Bytes::copy_from_slice(value.value())));
    }
    Ok(records)
}

/// The archive of a snapshot that is being received, in a table of its own. Dropping it deletes that table.
pub(crate) struct IncomingArchive {
    database: Database,
    table_name: String,
}

impl IncomingArchive {
    pub(crate) fn new(database: Database) -> Self {
        Self { database, table_name: format!("{INCOMING_TABLE_PREFIX}{}", rand::random::<u64>()) }
    }

    /// Deletes the tables of transfers that the end of the previous process interrupted.
    pub(crate) fn delete_abandoned(transaction: &WriteTransaction) -> anyhow::Result<()> {
        for table in transaction.list_tables()?.filter(|table| table.name().starts_with(INCOMING_TABLE_PREFIX)) {
            transaction.delete_table(table)?;
        }
        Ok(())
    }

    pub(crate) async fn add_records(&self, records: Vec<Record>) -> io::Result<()> {
        let name = self.table_name.clone();
        self.database.commit_edit(move |transaction| write_records(transaction, RecordTable::new(&name), records)).await
    }

    /// Atomically replaces the stored snapshot with `meta`, `state` and this archive.
    pub(crate) async fn install_snapshot(self, meta: SnapshotMeta, state: StateChunks) -> io::Result<()> {
        let name = self.table_name.clone();
        let replace_snapshot = move |transaction: &WriteTransaction| {
            replace_table(transaction, RecordTable::new(&name), RECORDS)?;
            write_snapshot(transaction, &meta, &state, [])
        };
        self.database.commit_edit(replace_snapshot).await
    }
}

impl Drop for IncomingArchive {
    fn drop(&mut self) {
        let name = std::mem::take(&mut self.table_name);
        let delete_table = move |transaction: &WriteTransaction| delete_table(transaction, RecordTable::new(&name));
        // A failure stops the controller.
        drop(self.database.submit_edit(delete_table, drop));
    }
}

/// An encoded state. A snapshot writes only the chunks that the previous one lacks, since the log waits for that write.
pub(crate) struct StateChunks(Vec<(BlobId, Bytes)>);

impl From<Bytes> for StateChunks {
    fn from(state: Bytes) -> Self {
        Self(split_chunks(&state).map(|chunk| (BlobId::compute(&chunk), chunk)).collect())
    }
}

fn format_chunk_key(id: BlobId) -> String {
    format!("snapshot_chunk/{id:?}")
}

/// Records are never removed, so `new_records` are added to those of the previous snapshot.
pub(crate) fn write_snapshot(
    transaction: &WriteTransaction,
    meta: &SnapshotMeta,
    StateChunks(chunks): &StateChunks,
    new_records: impl IntoIterator<Item = Record>,
) -> anyhow::Result<()> {
    write_records(transaction, RECORDS, new_records)?;
    write_value(transaction, META_KEY, meta)?;
    // This list needs no verification: a wrong identifier only leaves an unused chunk.
    let old_ids: HashSet<BlobId> = match transaction.open_table(VALUES)?.get(CHUNK_LIST_KEY)? {
        Some(list) => postcard::from_bytes(list.value())?,
        None => HashSet::new(),
    };
    let ids = Vec::from_iter(chunks.iter().map(|&(id, _)| id));
    write_value(transaction, CHUNK_LIST_KEY, &ids)?;
    let mut table = TableWriter::open(transaction, VALUES)?;
    table.remove_row(STATE_KEY)?;
    for (id, chunk) in chunks.iter().filter(|(id, _)| !old_ids.contains(id)) {
        table.insert_row(&format_chunk_key(*id), chunk)?;
    }
    for &id in old_ids.difference(&HashSet::from_iter(ids)) {
        table.remove_row(&format_chunk_key(id))?;
    }
    Ok(())
}

pub(crate) fn write_records(
    transaction: &WriteTransaction,
    table: RecordTable,
    records: impl IntoIterator<Item = Record>,
) -> anyhow::Result<()> {
    let mut table = TableWriter::open(transaction, table)?;
    for (key, value) in records {
        table.insert_row(&key, &value)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_records(prefix: &str, count: usize) -> Vec<Record> {
        (0..count).map(|index| (format!("{prefix}{index}"), vec![0; MAX_BATCH_BYTES / 2].into())).collect()
    }

    #[tokio::test]
    async fn each_snapshot_replaces_the_chunks_of_the_previous_one() {
        use redb::ReadableTableMetadata;
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(directory.path(), "cluster").unwrap();
        for numbers in [0..100_000, 20_000..120_000, 5..9] {
            let state = Bytes::from_iter(numbers.flat_map(u64::to_le_bytes));
            IncomingArchive::new(database.clone())
                .install_snapshot(SnapshotMeta::default(), state.clone().into())
                .await
                .unwrap();
            let snapshot = StoredSnapshot::open(&database).unwrap().unwrap();
            assert!(snapshot.read_state().unwrap() == state);
            let value_count = snapshot.transaction.open_table(VALUES).unwrap().len().unwrap();
            assert_eq!(value_count as usize, 4 + split_chunks(&state).count());
        }
    }

    #[tokio::test]
    async fn only_a_complete_transfer_replaces_the_archive() {
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(directory.path(), "cluster").unwrap();
        let [complete, interrupted, abandoned] = [(); 3].map(|()| IncomingArchive::new(database.clone()));
        complete.add_records(create_records("complete", 3)).await.unwrap();
        interrupted.add_records(create_records("interrupted", 1)).await.unwrap();
        abandoned.add_records(create_records("abandoned", 1)).await.unwrap();
        drop(interrupted);
        complete.install_snapshot(SnapshotMeta::default(), Bytes::from("state").into()).await.unwrap();
        let count_tables = || database.begin_read().unwrap().list_tables().unwrap().count();
        assert_eq!(count_tables(), 8);
        database.commit_edit(IncomingArchive::delete_abandoned).await.unwrap();
        assert_eq!(count_tables(), 6);

        let snapshot = StoredSnapshot::open(&database).unwrap().unwrap();
        let read_keys =
            |last_key| Vec::from_iter(snapshot.read_batch(last_key).unwrap().into_iter().map(|(key, _)| key));
        assert_eq!(read_keys(None), ["complete0", "complete1"]);
        assert_eq!(read_keys(Some("complete1")), ["complete2"]);
        assert!(read_keys(Some("complete2")).is_empty());
    }
}

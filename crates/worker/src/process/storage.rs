//! The worker's database: one state record and the blobs that it names.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use metaroute_protocol::{Blob, encode_value};
use metaroute_transport::catch_database_panic;
use redb::{Database, ReadableDatabase, TableDefinition};

use crate::{DurableState, Snapshot};

const FILE_NAME: &str = "worker.redb";
const FORMAT_VERSION: u32 = 1;
/// The format version and a postcard-encoded [`DurableState`].
const STATE: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("state");
/// Blobs by hash.
const BLOBS: TableDefinition<u128, &[u8]> = TableDefinition::new("blobs");
/// The database is read once, at the start.
const CACHE_BYTES: usize = 1 << 20;

pub(super) struct Storage {
    path: PathBuf,
    /// `None` after an error, because redb refuses all writes until it is reopened.
    database: Option<Database>,
}

impl Storage {
    /// Reads the database in `directory`. A missing one is empty.
    pub(super) fn open(directory: &Path) -> anyhow::Result<(Self, Snapshot)> {
        let mut storage = Self { path: directory.join(FILE_NAME), database: None };
        let snapshot = catch_database_panic(|| storage.read_snapshot()).with_context(|| {
            let path = storage.path.display();
            format!("cannot read {path} (if it is damaged, move it away; the worker then catches up from a quorum)")
        })?;
        Ok((storage, snapshot))
    }

    /// Replaces the contents atomically and durably.
    pub(super) fn write_snapshot(&mut self, snapshot: &Snapshot) -> anyhow::Result<()> {
        self.commit_snapshot(snapshot).with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn read_snapshot(&mut self) -> anyhow::Result<Snapshot> {
        if !self.path.try_exists()? {
            return Ok(Snapshot::default());
        }
        let transaction = self.database.insert(open_database(&self.path)?).begin_read()?;
        let record = transaction.open_table(STATE)?.get(())?.context("the state record is missing")?;
        let (format_version, bytes) = record.value();
        ensure!(format_version == FORMAT_VERSION, "the format version is {format_version}, expected {FORMAT_VERSION}");
        let state: DurableState = postcard::from_bytes(bytes)?;
        let table = transaction.open_table(BLOBS)?;
        let blobs = state.list_blobs().map(|id| {
            let blob = table.get(id.get_hash())?.map(|value| Blob::from(Bytes::copy_from_slice(value.value())));
            blob.filter(|blob| blob.id() == id).with_context(|| format!("blob {id:?} is missing or corrupt"))
        });
        Ok(Snapshot { blobs: blobs.collect::<anyhow::Result<_>>()?, state })
    }

    fn commit_snapshot(&mut self, snapshot: &Snapshot) -> anyhow::Result<()> {
        // A new file gets its name only when complete, so that a power cut cannot leave one that does not open.
        let is_new = self.database.is_none() && !self.path.try_exists()?;
        let path = if is_new { self.path.with_extension("new") } else { self.path.clone() };
        if is_new {
            File::create(&path)?;
        }
        let database = self.database.take().map_or_else(|| open_database(&path), Ok)?;
        write_tables(&database, snapshot)?;
        if is_new {
            fs::rename(&path, &self.path)?;
            sync_parent_directory(&self.path)?;
        }
        self.database = Some(database);
        Ok(())
    }
}

fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Also synchronizes the directory, because an error or a kill may have followed the rename of the file.
fn open_database(path: &Path) -> Result<Database, redb::DatabaseError> {
    sync_parent_directory(path)?;
    Database::builder().set_cache_size(CACHE_BYTES).create(path)
}

/// Writes the difference from the previous record, because a scan of the blobs would read the whole inventory.
fn write_tables(database: &Database, Snapshot { state, blobs }: &Snapshot) -> anyhow::Result<()> {
    let transaction = database.begin_write()?;
    {
        let (mut state_table, mut blob_table) = (transaction.open_table(STATE)?, transaction.open_table(BLOBS)?);
        let previous: DurableState = match state_table.insert((), (FORMAT_VERSION, &*encode_value(state)))? {
            Some(record) => postcard::from_bytes(record.value().1)?,
            None => DurableState::default(),
        };
        let mut obsolete_ids: BTreeSet<_> = previous.list_blobs().collect();
        for blob in blobs.iter().filter(|blob| !obsolete_ids.remove(&blob.id())) {
            blob_table.insert(blob.id().get_hash(), &**blob.bytes())?;
        }
        for id in obsolete_ids {
            blob_table.remove(id.get_hash())?;
        }
    }
    Ok(transaction.commit()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_snapshot(text: &str) -> Snapshot {
        let blob = Blob::encode(&text);
        let state = DurableState { tokens: Some(blob.id()), term: 3, ..DurableState::default() };
        Snapshot { state, blobs: [blob].into_iter().collect() }
    }

    /// Writes a snapshot, applies `edit` to the database, and returns the error of opening it.
    fn open_after_edit(edit: impl FnOnce(&redb::WriteTransaction, u128)) -> String {
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_snapshot("text"));
        let (mut storage, _) = Storage::open(directory.path()).unwrap();
        storage.write_snapshot(&snapshot).unwrap();
        let transaction = storage.database.as_ref().unwrap().begin_write().unwrap();
        edit(&transaction, snapshot.state.tokens.unwrap().get_hash());
        transaction.commit().unwrap();
        drop(storage);
        format!("{:#}", Storage::open(directory.path()).err().unwrap())
    }

    #[test]
    fn reopens_the_last_snapshot_and_reuses_the_space_of_older_ones() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("worker.new"), "an interrupted first write").unwrap();
        let (mut storage, mut snapshot) = Storage::open(directory.path()).unwrap();
        assert_eq!(snapshot, Snapshot::default());
        for index in 100..200 {
            snapshot = create_snapshot(&index.to_string().repeat(100_000));
            storage.write_snapshot(&snapshot).unwrap();
        }
        assert!(fs::metadata(&storage.path).unwrap().len() < 10_000_000, "30 MB were written");
        drop(storage);
        assert_eq!(Storage::open(directory.path()).unwrap().1, snapshot);
    }

    #[test]
    fn refuses_another_format_version() {
        let error = open_after_edit(|transaction, _| {
            transaction.open_table(STATE).unwrap().insert((), (FORMAT_VERSION + 1, &[][..])).unwrap();
        });
        assert!(error.contains("the format version is 2, expected 1"), "{error}");
    }

    #[test]
    fn refuses_a_corrupt_blob() {
        let error = open_after_edit(|transaction, hash| {
            transaction.open_table(BLOBS).unwrap().insert(hash, &b"other"[..]).unwrap();
        });
        assert!(error.contains("is missing or corrupt"), "{error}");
    }
}

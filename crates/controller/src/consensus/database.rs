//! `controller.redb`, and the thread that writes to it in order.

use anyhow::{Context, ensure};
use redb::{ReadTransaction, ReadableDatabase, TableDefinition, WriteTransaction};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::{Arc, mpsc},
};
use tokio::sync::oneshot;

/// Versions 2 to 4 added kinds of commands, 5 blobs that are trees, and 6 snapshots in chunks. Older encodings are read, so
/// no data is converted.
const FORMAT_VERSION: u32 = 6;
pub(crate) const FILE_NAME: &str = "controller.redb";
const FORMAT_VERSION_KEY: &str = "format_version";
/// The log and the state are in memory anyway, and the kernel caches the archive.
const CACHE_BYTES: usize = 256 << 10;

/// Single values, in postcard.
pub(super) const VALUES: TableDefinition<&str, &[u8]> = TableDefinition::new("values");
/// Entries by index, in postcard.
pub(super) const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
/// The archived records, as of the snapshot.
pub(super) const RECORDS: RecordTable = TableDefinition::new("records");

pub(super) type RecordTable<'a> = TableDefinition<'a, &'static str, &'static [u8]>;
type Edit = Box<dyn FnOnce(&WriteTransaction) -> anyhow::Result<()> + Send>;
type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub(super) struct Database {
    store: Arc<redb::Database>,
    writes: mpsc::Sender<(Edit, Completion)>,
}

impl Database {
    pub(super) fn open(directory: &Path) -> anyhow::Result<Self> {
        let store = Arc::new(open_store(&directory.join(FILE_NAME))?);
        File::open(directory)?.sync_all()?;
        let (writes, receiver) = mpsc::channel();
        let database = Self { store: store.clone(), writes };
        std::thread::Builder::new().name("database".to_owned()).spawn(move || run_writer(&store, &receiver))?;
        Ok(database)
    }

    pub(super) fn begin_read(&self) -> io::Result<ReadTransaction> {
        self.store.begin_read().map_err(io::Error::other)
    }

    /// Queues `edit` after all earlier ones, and calls `on_completion` once it is durable or has failed.
    pub(super) fn submit_edit(
        &self,
        edit: impl FnOnce(&WriteTransaction) -> anyhow::Result<()> + Send + 'static,
        on_completion: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let result = self.writes.send((Box::new(edit), Box::new(on_completion)));
        result.map_err(|_| io::Error::other("an earlier database write failed"))
    }

    /// Returns once `edit` is durable.
    pub(super) async fn commit_edit(
        &self,
        edit: impl FnOnce(&WriteTransaction) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_edit(edit, |result| drop(sender.send(result)))?;
        receiver.await.map_err(io::Error::other)?
    }
}

pub(super) fn read_value<T: DeserializeOwned>(transaction: &ReadTransaction, key: &str) -> anyhow::Result<Option<T>> {
    let bytes = transaction.open_table(VALUES)?.get(key)?;
    bytes
        .map(|bytes| postcard::from_bytes(bytes.value()).with_context(|| format!("invalid value of `{key}`")))
        .transpose()
}

pub(super) fn write_value(transaction: &WriteTransaction, key: &str, value: &impl Serialize) -> anyhow::Result<()> {
    transaction.open_table(VALUES)?.insert(key, postcard::to_stdvec(value)?.as_slice())?;
    Ok(())
}

fn open_store(path: &Path) -> anyhow::Result<redb::Database> {
    if !path.try_exists()? || path.metadata()?.len() == 0 {
        create_store(path)?;
    }
    let store = redb::Builder::new().set_cache_size(CACHE_BYTES).open(path)?;
    let version = read_value::<u32>(&store.begin_read()?, FORMAT_VERSION_KEY)?.unwrap_or_default();
    ensure!((1..=FORMAT_VERSION).contains(&version), "the format version is {version}, expected 1 to {FORMAT_VERSION}");
    let transaction = store.begin_write()?;
    write_value(&transaction, FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
    transaction.commit()?;
    Ok(store)
}

/// redb cannot open a file whose creation was interrupted, so the file gets its name only when it is complete.
fn create_store(path: &Path) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("new");
    File::create(&temporary_path)?;
    let store = redb::Database::create(&temporary_path)?;
    let transaction = store.begin_write()?;
    write_value(&transaction, FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
    transaction.open_table(LOG)?;
    transaction.open_table(RECORDS)?;
    transaction.commit()?;
    Ok(fs::rename(temporary_path, path)?)
}

/// Commits all queued edits in one transaction. It stops at the first failure, so that the log never has a gap.
fn run_writer(store: &redb::Database, writes: &mpsc::Receiver<(Edit, Completion)>) {
    while let Ok(first) = writes.recv() {
        let (edits, completions): (Vec<_>, Vec<_>) = [first].into_iter().chain(writes.try_iter()).unzip();
        let result = store.begin_write().map_err(anyhow::Error::new).and_then(|transaction| {
            edits.into_iter().try_for_each(|edit| edit(&transaction))?;
            Ok(transaction.commit()?)
        });
        let result = result.map_err(|error| format!("cannot write to controller.redb: {error:#}"));
        completions.into_iter().for_each(|complete| complete(result.clone().map_err(io::Error::other)));
        if let Err(error) = result {
            return tracing::error!("{error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interrupted_creation_is_repeated_and_a_newer_format_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("controller.redb");
        fs::write(path.with_extension("new"), [0; 4096]).unwrap();
        {
            let store = open_store(&path).unwrap();
            let transaction = store.begin_write().unwrap();
            write_value(&transaction, FORMAT_VERSION_KEY, &(FORMAT_VERSION + 1)).unwrap();
            transaction.commit().unwrap();
        }
        assert_eq!(open_store(&path).unwrap_err().to_string(), "the format version is 7, expected 1 to 6");
    }
}

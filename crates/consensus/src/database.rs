//! `controller.redb`, and the thread that writes to it in order.

use super::checksums::{TableWriter, read_rows};
use anyhow::{Context, ensure};
use metaroute_transport::{
    IncompatibleDatabase, begin_durable_write, catch_database_panic, has_database_content, open_verified_database,
};
use redb::{ReadTransaction, ReadableDatabase, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};
use tokio::sync::{oneshot, watch};

/// Versions 2 to 4 added kinds of commands, 5 blobs that are trees, and 6 snapshots in chunks. Older encodings are read, so
/// no data is converted. Version 7 added the checksums of rows, which the first start computes, and the cluster ID.
/// It also has `chunk-patch/ID` records, and compresses JSON records of 8 KiB or more. Version 8 added the position of the
/// last write, without which a restore assumes less. Version 9 added the host of each shard.
/// Version 10 added change requests, the approval rule and planes. Version 11 added kinds of commands.
const FORMAT_VERSION: u32 = 11;
const FIRST_VERSION_WITH_CHECKSUMS: u32 = 7;
pub const FILE_NAME: &str = "controller.redb";
pub(crate) const CLUSTER_ID_KEY: &str = "cluster_id";
pub(crate) const FORMAT_VERSION_KEY: &str = "format_version";
/// The log and the state are in memory anyway, and the kernel caches the archive.
const CACHE_BYTES: usize = 256 << 10;

/// Single values, in postcard.
pub(crate) const VALUES: TableDefinition<&str, &[u8]> = TableDefinition::new("values");
/// Entries by index, in postcard.
pub(crate) const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
/// The archived records, as of the snapshot.
pub(crate) const RECORDS: RecordTable = TableDefinition::new("records");

pub(crate) type RecordTable<'a> = TableDefinition<'a, &'static str, &'static [u8]>;
type Edit = Box<dyn FnOnce(&WriteTransaction) -> anyhow::Result<()> + Send>;
type Completion = Box<dyn FnOnce(io::Result<()>) + Send>;

/// What the recent writes show about a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DiskState {
    #[default]
    Unknown,
    Working,
    Stalled,
}

#[derive(Default)]
struct WriteTimes {
    /// `None` while no write is in progress.
    current_start: Option<Instant>,
    last_end: Option<Instant>,
}

#[derive(Clone)]
pub(crate) struct Database {
    store: Arc<redb::Database>,
    writes: mpsc::Sender<(Edit, Completion)>,
    writer: Arc<JoinHandle<()>>,
    /// The error that stopped the writer thread.
    write_error: watch::Sender<Option<String>>,
    write_times: watch::Sender<WriteTimes>,
    /// Whether a read has failed since the database was opened.
    is_damaged: watch::Sender<bool>,
    /// Simulates a slow disk.
    #[cfg(test)]
    pub(crate) write_delay: watch::Sender<Duration>,
}

impl Database {
    pub(crate) fn open(directory: &Path, cluster_id: &str) -> anyhow::Result<Self> {
        let store = Arc::new(open_store(&directory.join(FILE_NAME), cluster_id)?);
        File::open(directory)?.sync_all()?;
        let (writes, receiver) = mpsc::channel();
        let (write_error, write_times) = (watch::Sender::default(), watch::Sender::default());
        let writer = std::thread::Builder::new().name("database".to_owned()).spawn({
            let (store, write_error, write_times) = (store.clone(), write_error.clone(), write_times.clone());
            move || drop(write_error.send_replace(run_writer(&store, &receiver, &write_times).err()))
        })?;
        Ok(Self {
            store,
            writes,
            writer: Arc::new(writer),
            write_error,
            write_times,
            is_damaged: watch::Sender::default(),
            #[cfg(test)]
            write_delay: watch::Sender::default(),
        })
    }

    /// Returns once the file no longer changes. redb writes to it when it is closed, which a drop leaves to the writer thread.
    pub(crate) fn close(self) -> anyhow::Result<()> {
        drop((self.writes, self.store));
        let writer = Arc::into_inner(self.writer).context("the database has another handle")?;
        writer.join().ok().context("the writer thread has panicked")
    }

    /// Fails once a write has failed, after which no other succeeds.
    pub(crate) async fn supervise_writer(&self) -> anyhow::Result<()> {
        let error = self.write_error.subscribe().wait_for(Option::is_some).await?.clone();
        Err(anyhow::Error::msg(error.unwrap_or_default()))
    }

    /// The disk is stalled once a write has taken `timeout`, and working for `timeout` after one has ended.
    pub(crate) fn get_disk_state(&self, timeout: Duration) -> DiskState {
        match *self.write_times.borrow() {
            WriteTimes { current_start: Some(start), .. } if start.elapsed() >= timeout => DiskState::Stalled,
            WriteTimes { last_end: Some(end), .. } if end.elapsed() < timeout => DiskState::Working,
            _ => DiskState::Unknown,
        }
    }

    /// Starts an empty write unless one is in progress, so that the [`DiskState`] becomes known.
    pub(crate) fn probe_disk(&self) {
        if self.write_times.borrow().current_start.is_none() {
            // A failure stops the controller.
            drop(self.submit_edit(|_| Ok(()), drop));
        }
    }

    pub(crate) fn is_damaged(&self) -> bool {
        *self.is_damaged.borrow()
    }

    /// Marks the database as damaged if `read` fails or panics. redb panics on a page of an unknown type, such as a zeroed one.
    pub(crate) fn detect_damage<T>(&self, read: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        catch_database_panic(read).map_err(|error| self.mark_damaged(error))
    }

    fn mark_damaged(&self, error: anyhow::Error) -> anyhow::Error {
        let error = anyhow::anyhow!("{FILE_NAME} is damaged: {error:#}");
        if !self.is_damaged.send_replace(true) {
            tracing::error!("{error}");
        }
        error
    }

    pub(crate) fn begin_read(&self) -> io::Result<ReadTransaction> {
        self.store.begin_read().map_err(io::Error::other)
    }

    /// Queues `edit` after all earlier ones, and calls `on_completion` once it is durable or has failed.
    pub(crate) fn submit_edit(
        &self,
        edit: impl FnOnce(&WriteTransaction) -> anyhow::Result<()> + Send + 'static,
        on_completion: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        #[cfg(test)]
        let edit = {
            let delay = *self.write_delay.borrow();
            move |transaction: &WriteTransaction| edit(transaction).inspect(|()| std::thread::sleep(delay))
        };
        let result = self.writes.send((Box::new(edit), Box::new(on_completion)));
        result.map_err(|_| io::Error::other("an earlier database write failed"))
    }

    /// Returns once `edit` is durable.
    pub(crate) async fn commit_edit(
        &self,
        edit: impl FnOnce(&WriteTransaction) -> anyhow::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.submit_edit(edit, |result| drop(sender.send(result)))?;
        receiver.await.map_err(io::Error::other)?
    }
}

pub(crate) fn read_value<T: DeserializeOwned>(transaction: &ReadTransaction, key: &str) -> anyhow::Result<Option<T>> {
    let row = read_rows(transaction, VALUES, key..=key)?.next().transpose()?;
    row.map(|(_, bytes)| postcard::from_bytes(bytes.value()).with_context(|| format!("invalid value of `{key}`")))
        .transpose()
}

pub(crate) fn write_value(transaction: &WriteTransaction, key: &str, value: &impl Serialize) -> anyhow::Result<()> {
    TableWriter::open(transaction, VALUES)?.insert_row(key, &postcard::to_stdvec(value)?)
}

/// Reads from a database of any format, whose pages were just verified.
pub(crate) fn read_unchecked_value<T: DeserializeOwned>(
    store: &impl ReadableDatabase,
    key: &str,
) -> anyhow::Result<Option<T>> {
    let bytes = store.begin_read()?.open_table(VALUES)?.get(key)?;
    Ok(bytes.map(|bytes| postcard::from_bytes(bytes.value())).transpose()?)
}

fn open_store(path: &Path, cluster_id: &str) -> anyhow::Result<redb::Database> {
    if !has_database_content(path)? {
        create_store(path)?;
    }
    let store = open_verified_database(path, CACHE_BYTES)?;
    let version: u32 = read_unchecked_value(&store, FORMAT_VERSION_KEY)?.context("the format version is missing")?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&version),
        IncompatibleDatabase(format!("the format version is {version}, expected 1 to {FORMAT_VERSION}"))
    );
    let stored_id: Option<String> = read_unchecked_value(&store, CLUSTER_ID_KEY)?;
    if version < FORMAT_VERSION || stored_id.is_none() {
        let transaction = begin_durable_write(&store)?;
        if version < FIRST_VERSION_WITH_CHECKSUMS {
            initialize_tables(&transaction)?;
        }
        write_value(&transaction, FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
        write_value(&transaction, CLUSTER_ID_KEY, &stored_id.as_deref().unwrap_or(cluster_id))?;
        transaction.commit()?;
    }
    let transaction = store.begin_read()?;
    for table in [VALUES, RECORDS] {
        read_rows(&transaction, table, ..)?.try_for_each(|row| row.map(drop))?;
    }
    if let Some(stored_id) = stored_id.filter(|stored_id| stored_id != cluster_id) {
        anyhow::bail!(IncompatibleDatabase(format!("it has cluster_id {stored_id}, expected {cluster_id}")));
    }
    Ok(store)
}

/// Gives an empty database, or one of formats 1 to 6, the current format.
pub(crate) fn initialize_tables(transaction: &WriteTransaction) -> anyhow::Result<()> {
    TableWriter::open(transaction, VALUES)?.add_checksums()?;
    TableWriter::open(transaction, LOG)?.add_checksums()?;
    TableWriter::open(transaction, RECORDS)?.add_checksums()?;
    write_value(transaction, FORMAT_VERSION_KEY, &FORMAT_VERSION)
}

/// redb cannot open a file whose creation was interrupted, so the file gets its name only when it is complete.
fn create_store(path: &Path) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("new");
    File::create(&temporary_path)?;
    let store = redb::Database::create(&temporary_path)?;
    let transaction = store.begin_write()?;
    initialize_tables(&transaction)?;
    transaction.commit()?;
    Ok(fs::rename(temporary_path, path)?)
}

/// Commits all queued edits in one transaction. It stops at the first failure, so that the log never has a gap.
fn run_writer(
    store: &redb::Database,
    writes: &mpsc::Receiver<(Edit, Completion)>,
    times: &watch::Sender<WriteTimes>,
) -> Result<(), String> {
    while let Ok(first) = writes.recv() {
        let (edits, completions): (Vec<_>, Vec<_>) = [first].into_iter().chain(writes.try_iter()).unzip();
        times.send_modify(|times| times.current_start = Some(Instant::now()));
        let result = catch_database_panic(|| {
            let transaction = begin_durable_write(store)?;
            edits.into_iter().try_for_each(|edit| edit(&transaction))?;
            Ok(transaction.commit()?)
        });
        times.send_replace(WriteTimes { current_start: None, last_end: Some(Instant::now()) });
        let result = result.map_err(|error| format!("cannot write to controller.redb: {error:#}"));
        completions.into_iter().for_each(|complete| complete(result.clone().map_err(io::Error::other)));
        result.inspect_err(|error| tracing::error!("{error}"))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closed_file_is_complete_at_once() {
        let directory = tempfile::tempdir().unwrap();
        let database = Database::open(directory.path(), "cluster").unwrap();
        database.write_delay.send_replace(Duration::from_millis(100));
        database.submit_edit(|transaction| write_value(transaction, "key", &1_u32), drop).unwrap();
        database.close().unwrap();
        let store = redb::Database::open(directory.path().join(FILE_NAME)).unwrap();
        assert_eq!(read_unchecked_value(&store, "key").unwrap(), Some(1_u32));
    }

    #[test]
    fn interrupted_creation_is_repeated_and_a_newer_format_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("controller.redb");
        fs::write(path.with_extension("new"), [0; 4096]).unwrap();
        {
            let store = open_store(&path, "cluster").unwrap();
            let transaction = store.begin_write().unwrap();
            write_value(&transaction, FORMAT_VERSION_KEY, &(FORMAT_VERSION + 1)).unwrap();
            transaction.commit().unwrap();
        }
        assert_eq!(open_store(&path, "cluster").unwrap_err().to_string(), "the format version is 12, expected 1 to 11");
    }

    #[tokio::test]
    async fn write_to_a_zeroed_page_stops_the_writer_with_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let (database, path) = (Database::open(directory.path(), "cluster").unwrap(), directory.path().join(FILE_NAME));
        // The rows exceed `CACHE_BYTES`.
        let write_rows = |transaction: &WriteTransaction| {
            (0..1000).try_for_each(|index| TableWriter::open(transaction, LOG)?.insert_row(index, &[1; 3000]))
        };
        database.commit_edit(write_rows).await.unwrap();
        fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
        let expected = "cannot write to controller.redb: the file is truncated or damaged";
        assert_eq!(database.commit_edit(write_rows).await.unwrap_err().to_string(), expected);
        assert_eq!(database.supervise_writer().await.unwrap_err().to_string(), expected);
    }

    #[test]
    fn upgrade_from_format_7_gives_a_damaged_row_no_new_checksum() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        {
            let store = open_store(&path, "cluster").unwrap();
            let transaction = store.begin_write().unwrap();
            write_value(&transaction, FORMAT_VERSION_KEY, &7_u32).unwrap();
            write_value(&transaction, "key", &1_u8).unwrap();
            transaction.open_table(VALUES).unwrap().insert("key", &[2][..]).unwrap();
            transaction.commit().unwrap();
        }
        assert!(open_store(&path, "cluster").unwrap_err().to_string().contains("does not match its checksum"));
    }
}

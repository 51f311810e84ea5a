//! The worker's database: one state record and the blobs that it names.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use metaroute_protocol::{Blob, Roster, encode_value};
use metaroute_transport::{
    IncompatibleDatabase, PROTOCOL_VERSION, begin_durable_write, catch_database_panic, has_database_content,
    load_database, open_verified_database,
};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use crate::{DurableState, Snapshot};

const FILE_NAME: &str = "worker.redb";
/// Version 2 added trees. A blob of version 1 is one leaf, so no data is converted. Version 3 appended three fields to the
/// state. Version 4 has the roster, and no longer the last admitted process. In version 5 a placement may have several planes.
/// Version 6 has compiled policies instead of sources, and after the state the protocol version that they belong to.
const FORMAT_VERSION: u32 = 6;
/// The encoded default values of the fields that version 3 appended.
const FORMAT_3_FIELDS: &[u8] = &[0; 3];
/// The same for version 6.
const FORMAT_6_FIELDS: &[u8] = &[0];
/// The format version and a postcard-encoded [`DurableState`].
const STATE: TableDefinition<(), (u32, &[u8])> = TableDefinition::new("state");
/// The own bytes of each node of each blob, by hash.
const BLOBS: TableDefinition<u128, &[u8]> = TableDefinition::new("blobs");
/// The database is read once, at the start.
const CACHE_BYTES: usize = 1 << 20;

pub(super) struct Storage {
    path: PathBuf,
    /// `None` after an error. The next write then replaces the file, because the kernel may serve pages whose fsync failed.
    database: Option<Database>,
    /// The keys of [`BLOBS`], if they are known.
    stored_hashes: Option<HashSet<u128>>,
}

impl Storage {
    /// Reads the database in `directory`. A missing or zeroed one is empty.
    pub(super) fn open(directory: &Path) -> anyhow::Result<(Self, Snapshot)> {
        let mut storage = Self { path: directory.join(FILE_NAME), database: None, stored_hashes: None };
        let snapshot = load_database(&directory.join(FILE_NAME), || storage.read_snapshot())?;
        Ok((storage, snapshot))
    }

    /// Replaces the contents atomically and durably.
    pub(super) fn write_snapshot(&mut self, snapshot: &Snapshot) -> anyhow::Result<()> {
        let new_path = self.path.with_extension("new");
        let remove_new_file = |_: &_| drop(fs::remove_file(&new_path));
        catch_database_panic(|| self.commit_snapshot(snapshot, &new_path))
            .inspect_err(remove_new_file)
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn read_snapshot(&mut self) -> anyhow::Result<Snapshot> {
        if !has_database_content(&self.path)? {
            return Ok(Snapshot::default());
        }
        let transaction = self.database.insert(open_database(&self.path)?).begin_read()?;
        let record = transaction.open_table(STATE)?.get(())?.context("the state record is missing")?;
        let (format_version, bytes) = record.value();
        ensure!(
            (1..=FORMAT_VERSION).contains(&format_version),
            IncompatibleDatabase(format!("the format version is {format_version}, expected 1 to {FORMAT_VERSION}"))
        );
        let (mut state, protocol_version): (DurableState, &str) = match format_version {
            ..3 => (decode_format_3(&[bytes, FORMAT_3_FIELDS].concat())?, PROTOCOL_VERSION),
            3 => (decode_format_3(bytes)?, PROTOCOL_VERSION),
            4 | 5 => (postcard::from_bytes(&[bytes, FORMAT_6_FIELDS].concat())?, PROTOCOL_VERSION),
            _ => postcard::from_bytes(bytes)?,
        };
        let table = transaction.open_table(BLOBS)?;
        let mut blobs = Vec::new();
        for id in state.list_blobs() {
            let mut result = Ok(());
            let blob = Blob::assemble_nodes(id, &blobs, |node, _| {
                Some(table.get(node.get_hash()).map_err(|error| result = Err(error)).ok()??.value().to_vec())
            });
            blobs.push(result.map(|()| blob)?.with_context(|| format!("blob {id:?} is missing or corrupt"))?);
        }
        if let Some(manifest) = state.manifest.as_ref().filter(|_| format_version < 4) {
            let placement = blobs.iter().find(|blob| blob.id() == manifest.configuration.placement);
            let roster = Roster::from_old_placement(manifest.position, placement.context("the placement is missing")?)?;
            state.roster = Some(Arc::new(roster));
        }
        if protocol_version != PROTOCOL_VERSION {
            state.compiled.clear();
        }
        Ok(Snapshot { blobs: blobs.into_iter().collect(), state })
    }

    fn commit_snapshot(&mut self, snapshot: &Snapshot, new_path: &Path) -> anyhow::Result<()> {
        // A new file gets its name only when complete, so that a power cut cannot leave one that does not open.
        let is_new = self.database.is_none();
        if is_new {
            File::create(new_path)?;
            self.stored_hashes = None;
        }
        let database = self.database.take().map_or_else(|| open_database(new_path), Ok)?;
        self.stored_hashes = Some(write_tables(&database, self.stored_hashes.take(), snapshot)?);
        if is_new {
            fs::rename(new_path, &self.path)?;
            sync_parent_directory(&self.path)?;
        }
        self.database = Some(database);
        Ok(())
    }
}

fn decode_format_3(bytes: &[u8]) -> postcard::Result<DurableState> {
    let (manifest, proposal, tokens, deployed_version, confirmed, term, _admitted_boot_id, appended): (
        _,
        _,
        _,
        _,
        _,
        _,
        Option<u64>,
        _,
    ) = postcard::from_bytes(bytes)?;
    let (discarded_version, history_id, replaced_confirmed) = appended;
    Ok(DurableState {
        manifest,
        proposal,
        tokens,
        deployed_version,
        confirmed,
        term,
        discarded_version,
        history_id,
        replaced_confirmed,
        roster: None,
        compiled: Vec::new(),
    })
}

fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Also synchronizes the directory, because an error or a kill may have followed the rename of the file.
fn open_database(path: &Path) -> Result<Database, redb::DatabaseError> {
    sync_parent_directory(path)?;
    open_verified_database(path, CACHE_BYTES)
}

/// Writes only the nodes that are not among `stored_hashes`, and returns the hashes of all.
fn write_tables(
    database: &Database,
    stored_hashes: Option<HashSet<u128>>,
    Snapshot { state, blobs }: &Snapshot,
) -> anyhow::Result<HashSet<u128>> {
    let (transaction, mut hashes) = (begin_durable_write(database)?, HashSet::new());
    transaction.open_table(STATE)?.insert((), (FORMAT_VERSION, &*encode_value(&(state, PROTOCOL_VERSION))))?;
    let mut table = transaction.open_table(BLOBS)?;
    let read_hashes = || table.iter()?.map(|row| Ok(row?.0.value())).collect::<anyhow::Result<_>>();
    let mut obsolete_hashes = stored_hashes.map_or_else(read_hashes, Ok)?;
    for blob in blobs.iter() {
        for node in blob.list_new_nodes(&mut hashes) {
            if !obsolete_hashes.remove(&node.id().get_hash()) {
                table.insert(node.id().get_hash(), node.get_own_bytes())?;
            }
        }
    }
    obsolete_hashes.into_iter().try_for_each(|hash| table.remove(hash).map(drop))?;
    drop(table);
    Ok(transaction.commit().map(|()| hashes)?)
}

#[cfg(test)]
mod tests {
    use metaroute_protocol::CompiledReference;

    use super::*;

    fn create_snapshot(text: &str) -> Snapshot {
        let blob = Blob::from_value(metaroute_policy::Sources::from_text("a.mr", text));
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
    fn write_after_an_error_reuses_no_stored_blob() {
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_snapshot("text"));
        let (mut storage, _) = Storage::open(directory.path()).unwrap();
        storage.write_snapshot(&snapshot).unwrap();
        // As after a failed fsync: the database is closed, and lists a blob whose bytes are not on the disk.
        let database = storage.database.take().unwrap();
        let transaction = database.begin_write().unwrap();
        transaction.open_table(BLOBS).unwrap().insert(snapshot.state.tokens.unwrap().get_hash(), &[0][..]).unwrap();
        transaction.commit().unwrap();
        drop(database);
        storage.write_snapshot(&snapshot).unwrap();
        drop(storage);
        assert_eq!(Storage::open(directory.path()).unwrap().1, snapshot);
    }

    #[test]
    fn write_to_a_zeroed_page_fails_and_the_next_one_replaces_the_file() {
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_snapshot("new text"));
        let (mut storage, _) = Storage::open(directory.path()).unwrap();
        storage.write_snapshot(&create_snapshot("old text")).unwrap();
        storage.database = None;
        storage.database = Some(open_verified_database(&storage.path, 0).unwrap());
        fs::write(&storage.path, vec![0; storage.path.metadata().unwrap().len() as usize]).unwrap();
        let error = format!("{:#}", storage.write_snapshot(&snapshot).unwrap_err());
        assert!(error.ends_with("worker.redb: the file is truncated or damaged"), "{error}");
        storage.write_snapshot(&snapshot).unwrap();
        drop(storage);
        assert_eq!(Storage::open(directory.path()).unwrap().1, snapshot);
    }

    #[test]
    fn omits_the_compiled_policy_of_another_protocol_version() {
        let (directory, mut snapshot) = (tempfile::tempdir().unwrap(), create_snapshot("text"));
        let id = snapshot.state.tokens.unwrap();
        snapshot.state.compiled = vec![CompiledReference { sources: id, compiled: id, needs_sources: false }];
        let (mut storage, _) = Storage::open(directory.path()).unwrap();
        storage.write_snapshot(&snapshot).unwrap();
        let transaction = storage.database.as_ref().unwrap().begin_write().unwrap();
        let record = encode_value(&(&snapshot.state, "metaroute/0"));
        transaction.open_table(STATE).unwrap().insert((), (FORMAT_VERSION, &*record)).unwrap();
        transaction.commit().unwrap();
        drop(storage);
        snapshot.state.compiled.clear();
        assert_eq!(Storage::open(directory.path()).unwrap().1, snapshot);
    }

    #[test]
    fn refuses_another_format_version() {
        let error = open_after_edit(|transaction, _| {
            transaction.open_table(STATE).unwrap().insert((), (FORMAT_VERSION + 1, &[][..])).unwrap();
        });
        assert!(error.contains("the format version is 7, expected 1 to 6"), "{error}");
    }

    #[test]
    fn refuses_a_changed_bit_in_the_state_of_a_closed_database() {
        let (directory, snapshot) = (tempfile::tempdir().unwrap(), create_snapshot("text"));
        Storage::open(directory.path()).unwrap().0.write_snapshot(&snapshot).unwrap();
        let (path, record) = (directory.path().join(FILE_NAME), encode_value(&snapshot.state));
        let mut bytes = fs::read(&path).unwrap();
        let start = bytes.windows(record.len()).position(|window| window == record).unwrap();
        for offset in start..start + record.len() {
            bytes[offset] ^= 0x40;
            fs::write(&path, &bytes).unwrap();
            let error = Storage::open(directory.path()).err().map(|error| error.to_string());
            assert!(error.is_some_and(|error| error.contains("move it away")), "offset is {offset}");
            bytes[offset] ^= 0x40;
        }
    }

    #[test]
    fn refuses_a_corrupt_blob() {
        let error = open_after_edit(|transaction, hash| {
            transaction.open_table(BLOBS).unwrap().insert(hash, &b"other"[..]).unwrap();
        });
        assert!(error.contains("is missing or corrupt"), "{error}");
    }
}

//! The check that a backup, or a controller's database, is whole.

use super::{
    attesters::ATTESTER_SETS_KEY,
    database::{CLUSTER_ID_KEY, FORMAT_VERSION_KEY, RECORDS, read_unchecked_value},
    restore::PENDING_HISTORY_KEY,
};
use anyhow::{Context, ensure};
use metaroute_transport::catch_database_panic;
use redb::{DatabaseError, ReadableDatabase, StorageError};
use std::{
    fs::File,
    ops::{Range, RangeInclusive},
    os::unix::fs::FileExt,
    path::Path,
};

pub(crate) const CACHE_BYTES: usize = 16 << 20;
const DAMAGED: &str = "the file is damaged, or a crash interrupted its last write: use another backup or database";

// The header of redb's file format 3.
const HEADER_BYTES: usize = 320;
const MAGIC_NUMBER: &[u8] = b"redb\x1a\x0a\xa9\x0d\x0a";
const FLAGS_OFFSET: usize = MAGIC_NUMBER.len();
const PRIMARY_SLOT_FLAG: u8 = 1;
const TWO_PHASE_COMMIT_FLAG: u8 = 4;
const SLOT_OFFSETS: [usize; 2] = [64, 192];
// Within a slot.
const TRANSACTION_ID_RANGE: Range<usize> = 104..112;
const CHECKSUM_RANGE: Range<usize> = 112..128;

/// What a verified file says about its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupOrigin {
    /// A database of formats 1 to 6, which names no cluster.
    Unidentified,
    /// A backup of formats 1 to 6, or a database that was restored from one.
    LegacyBackup,
    /// A backup, which has no log, or a database that records which versions are committed.
    Current,
}

/// Checks every checksum of the backup at `path`, and that it is not of a cluster other than `cluster_id`.
pub fn verify_backup(path: &Path, cluster_id: &str) -> anyhow::Result<BackupOrigin> {
    require_last_commit(&File::options().read(true).write(true).open(path)?)?;
    catch_database_panic(|| {
        let mut store = match redb::Builder::new().set_cache_size(CACHE_BYTES).open(path) {
            result @ Err(DatabaseError::Storage(StorageError::Corrupted(_))) => result.context(DAMAGED)?,
            result => result.context("it is not a backup")?,
        };
        // A wrong checksum is an error. An intact file may return `false`, if redb rebuilds its allocator state.
        store.check_integrity().context(DAMAGED)?;
        let Some(backup_id) = read_unchecked_value::<String>(&store, CLUSTER_ID_KEY)? else {
            return Ok(BackupOrigin::Unidentified);
        };
        ensure!(backup_id == cluster_id, "it is a backup of cluster_id {backup_id}, expected {cluster_id}");
        Ok(if is_legacy_format(&store)? { BackupOrigin::LegacyBackup } else { BackupOrigin::Current })
    })
}

/// Whether `path` is a backup of any cluster, and not a controller's database or another file. It writes nothing.
pub fn has_backup_content(path: &Path) -> bool {
    let inspect_file = || {
        let store = redb::Builder::new().set_cache_size(CACHE_BYTES).open_read_only(path)?;
        let has_key = |key| read_unchecked_value::<()>(&store, key).map(|value| value.is_some());
        // A legacy backup has every key of its database, and only the cluster ID distinguishes them.
        let is_database = !is_legacy_format(&store)? && (has_key(ATTESTER_SETS_KEY)? || has_key(PENDING_HISTORY_KEY)?);
        Ok(has_key(CLUSTER_ID_KEY)? && !is_database)
    };
    catch_database_panic(inspect_file).unwrap_or(false)
}

/// Returns the last record in `keys` of the backup at `path`. It writes nothing.
pub fn read_last_record(path: &Path, keys: RangeInclusive<String>) -> anyhow::Result<Option<bytes::Bytes>> {
    catch_database_panic(|| {
        let store = redb::Builder::new().set_cache_size(CACHE_BYTES).open_read_only(path)?;
        let table = store.begin_read()?.open_table(RECORDS)?;
        let row = table.range(keys.start().as_str()..=keys.end().as_str())?.next_back().transpose()?;
        Ok(row.map(|(_, record)| record.value().to_vec().into()))
    })
}

/// Returns the cluster ID of the backup at `path` if it has a legacy format, whose newest records are only in the log.
pub fn find_legacy_cluster_id(path: &Path) -> anyhow::Result<Option<String>> {
    catch_database_panic(|| {
        let store = redb::Builder::new().set_cache_size(CACHE_BYTES).open_read_only(path)?;
        Ok(if is_legacy_format(&store)? { read_unchecked_value(&store, CLUSTER_ID_KEY)? } else { None })
    })
}

fn is_legacy_format(store: &impl ReadableDatabase) -> anyhow::Result<bool> {
    Ok(read_unchecked_value(store, FORMAT_VERSION_KEY)? <= Some(6_u32))
}

/// redb takes a wrong checksum in the last commit for an interrupted write, and silently opens the commit before it. It
/// has no option against that, but never does it to a two-phase commit, so this marks the last commit as one.
///
/// The other slot is newer after a crash between the two phases, or if the flag that selects the slot is damaged.
fn require_last_commit(file: &File) -> anyhow::Result<()> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, 0).context("it is not a backup")?;
    ensure!(header.starts_with(MAGIC_NUMBER), "it is not a backup");
    let ids = SLOT_OFFSETS.map(|offset| read_transaction_id(&header[offset..]));
    let primary_slot = header[FLAGS_OFFSET] & PRIMARY_SLOT_FLAG;
    let primary_id = ids[usize::from(primary_slot)].context(DAMAGED)?;
    let is_other_newer = ids[usize::from(1 - primary_slot)] > Some(primary_id);
    let flags = (header[FLAGS_OFFSET] | TWO_PHASE_COMMIT_FLAG) ^ if is_other_newer { PRIMARY_SLOT_FLAG } else { 0 };
    Ok(file.write_all_at(&[flags], FLAGS_OFFSET as u64)?)
}

/// Returns `None` if the checksum of `slot` is wrong.
fn read_transaction_id(slot: &[u8]) -> Option<u64> {
    let is_intact = xxhash_rust::xxh3::xxh3_128(&slot[..CHECKSUM_RANGE.start]).to_le_bytes() == slot[CHECKSUM_RANGE];
    slot[TRANSACTION_ID_RANGE].try_into().ok().filter(|_| is_intact).map(u64::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::database::{LOG, read_value, write_value};
    use std::fs;

    #[test]
    fn no_changed_byte_drops_the_last_commit_of_a_database_that_was_not_closed() {
        const EXPECTED: &str = "value of the last commit";
        let directory = tempfile::tempdir().unwrap();
        let (path, copy_path) = (directory.path().join("database"), directory.path().join("copy"));
        let store = redb::Database::create(&path).unwrap();
        for value in ["earlier value", EXPECTED] {
            let transaction = store.begin_write().unwrap();
            write_value(&transaction, "key", &value).unwrap();
            transaction.commit().unwrap();
        }
        let mut bytes = fs::read(&path).unwrap();
        let read_verified = |bytes: &[u8]| {
            fs::write(&copy_path, bytes).unwrap();
            verify_backup(&copy_path, "cluster")?;
            anyhow::Ok(read_value::<String>(&redb::Database::open(&copy_path)?.begin_read()?, "key").unwrap().unwrap())
        };
        assert_eq!(read_verified(&bytes).unwrap(), EXPECTED);
        // This is also the state between the two phases of a commit.
        bytes[FLAGS_OFFSET] ^= PRIMARY_SLOT_FLAG;
        assert_eq!(read_verified(&bytes).unwrap(), EXPECTED);
        bytes[FLAGS_OFFSET] ^= PRIMARY_SLOT_FLAG;
        for offset in 0..HEADER_BYTES {
            bytes[offset] ^= 1;
            assert!(read_verified(&bytes).ok().is_none_or(|value| value == EXPECTED), "offset is {offset}");
            bytes[offset] ^= 1;
        }
        let offset = bytes.windows(EXPECTED.len()).position(|window| window == EXPECTED.as_bytes()).unwrap();
        bytes[offset] ^= 1;
        assert_eq!(read_verified(&bytes).unwrap_err().to_string(), DAMAGED);
    }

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

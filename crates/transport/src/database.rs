//! Opening a node's database, and telling a damaged one from an intact one that cannot be used.

use crate::catch_database_panic;
use redb::{CommitError, DatabaseError, StorageError, TableError, TransactionError};
use std::{
    cell::Cell,
    error::Error,
    fmt,
    fs::File,
    io::{self, Read},
    path::Path,
    rc::Rc,
};

/// The error number of a device that cannot read a block.
const EIO: i32 = 5;

/// Why this node must not use an intact database.
#[derive(Debug)]
pub struct IncompatibleDatabase(pub String);

impl fmt::Display for IncompatibleDatabase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Error for IncompatibleDatabase {}

/// Whether `path` exists and has a nonzero byte. A file that a crash left empty or zeroed is as lost as a missing one.
pub fn has_database_content(path: &Path) -> io::Result<bool> {
    if !path.try_exists()? {
        return Ok(false);
    }
    Ok(io::BufReader::new(File::open(path)?).bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?.is_some())
}

/// Opens `path`, which may be empty, and verifies the checksum of every page. redb does that only after an unclean exit.
pub fn open_verified_database(path: &Path, cache_bytes: usize) -> Result<redb::Database, DatabaseError> {
    #[cfg(target_os = "linux")]
    discard_cached_pages(path)?;
    let is_verified = Rc::new(Cell::new(false));
    let (mut builder, repair_flag) = (redb::Builder::new(), is_verified.clone());
    let mut database =
        builder.set_cache_size(cache_bytes).set_repair_callback(move |_| repair_flag.set(true)).create(path)?;
    if !is_verified.get() {
        // A wrong checksum is an error. An intact file may return `false`, if redb rebuilds its allocator state.
        database.check_integrity()?;
    }
    Ok(database)
}

/// Begins a transaction with a two-phase commit. After a one-phase commit and an unclean exit, redb takes a wrong checksum
/// for an interrupted write, and silently opens the commit before it.
pub fn begin_durable_write(database: &redb::Database) -> Result<redb::WriteTransaction, TransactionError> {
    let mut transaction = database.begin_write()?;
    transaction.set_two_phase_commit(true);
    Ok(transaction)
}

/// After a failed fsync, even of an earlier process, Linux keeps serving the pages that it could not write.
#[cfg(target_os = "linux")]
fn discard_cached_pages(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_data()?;
    Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Runs `load`, which opens the database at `path`. The error advises its removal only if the file may be damaged.
pub fn load_database<T>(path: &Path, load: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    catch_database_panic(load).map_err(|error| {
        let path = path.display();
        if error.is::<IncompatibleDatabase>() || error.chain().filter_map(find_os_error).any(|number| number != EIO) {
            return error.context(format!("cannot open {path} for writing"));
        }
        error.context(format!("cannot read {path} (if it is damaged, move it away; the node then catches up)"))
    })
}

/// The errors of redb have no `source`.
fn find_os_error(error: &(dyn Error + 'static)) -> Option<i32> {
    let storage_error = match (error.downcast_ref(), error.downcast_ref(), error.downcast_ref(), error.downcast_ref()) {
        (Some(DatabaseError::Storage(error)), ..)
        | (_, Some(TransactionError::Storage(error)), ..)
        | (.., Some(TableError::Storage(error)), _)
        | (.., Some(CommitError::Storage(error))) => Some(error),
        _ => error.downcast_ref(),
    };
    match storage_error {
        Some(StorageError::Io(error)) => error.raw_os_error(),
        _ => error.downcast_ref::<io::Error>()?.raw_os_error(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether `read_file` makes this thread read from a block device.
    #[cfg(target_os = "linux")]
    fn is_device_read(read_file: impl FnOnce()) -> bool {
        let read_counter = || {
            let counters = std::fs::read_to_string("/proc/thread-self/io").ok()?;
            counters.lines().find(|line| line.starts_with("read_bytes:")).map(str::to_owned)
        };
        let previous = read_counter();
        read_file();
        read_counter() != previous
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn database_is_verified_on_the_device_although_its_pages_are_cached() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let open_database = || drop(open_verified_database(file.path(), 1 << 20).unwrap());
        // This also loads the code, whose page faults would count as reads.
        (0..2).for_each(|_| open_database());
        file.as_file().sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        if !is_device_read(|| drop(std::fs::read(&file).unwrap())) {
            return eprintln!("skipped: reads of {} are not counted as reads from a device", file.path().display());
        }
        assert!(is_device_read(open_database), "only cached pages were verified");
    }

    #[test]
    fn a_damaged_last_commit_is_an_error_after_an_unclean_exit() {
        const TABLE: redb::TableDefinition<(), &str> = redb::TableDefinition::new("values");
        const LAST_VALUE: &str = "value of the last commit";
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path] = ["database", "copy"].map(|name| directory.path().join(name));
        let database = redb::Database::create(&path).unwrap();
        for value in ["earlier value", LAST_VALUE] {
            let transaction = begin_durable_write(&database).unwrap();
            transaction.open_table(TABLE).unwrap().insert((), value).unwrap();
            transaction.commit().unwrap();
        }
        let open_copy = |bytes: &[u8]| {
            std::fs::write(&copy_path, bytes).unwrap();
            open_verified_database(&copy_path, 1 << 20).map(drop)
        };
        let mut bytes = std::fs::read(&path).unwrap();
        open_copy(&bytes).unwrap();
        let offset = bytes.windows(LAST_VALUE.len()).position(|window| window == LAST_VALUE.as_bytes()).unwrap();
        bytes[offset] ^= 1;
        assert!(matches!(open_copy(&bytes), Err(DatabaseError::Storage(StorageError::Corrupted(_)))));
    }

    #[test]
    fn only_an_error_that_may_be_damage_advises_removal() {
        const ENOSPC: i32 = 28;
        let create_error = |number| StorageError::Io(io::Error::from_raw_os_error(number));
        let cases: [(anyhow::Error, bool); 6] = [
            (CommitError::Storage(create_error(ENOSPC)).into(), false),
            (DatabaseError::Storage(create_error(ENOSPC)).into(), false),
            (io::Error::from_raw_os_error(ENOSPC).into(), false),
            (IncompatibleDatabase("the format version is 99".to_owned()).into(), false),
            (create_error(EIO).into(), true),
            (StorageError::Corrupted("wrong checksum".to_owned()).into(), true),
        ];
        for (error, expected) in cases {
            let error = load_database::<()>(Path::new("node.redb"), || Err(error)).unwrap_err();
            assert_eq!(error.to_string().contains("move it away"), expected, "{error:#}");
        }
    }
}

//! Keeps values that were computed from files, until those files change.
//!
//! As in git's index, a file is unchanged if its inode, size and timestamps are. A missing or unreadable cache only costs
//! time, and only the executable that wrote a cache uses it.

use std::fs::{self, Metadata};
use std::hash::Hash;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

/// A file that changed this recently could change again and keep its timestamps, so its value is not kept.
const TIMESTAMP_GRANULARITY: Duration = Duration::from_secs(2);
/// The cache has room for this many times the values of the last command, and at least for `MIN_CAPACITY`.
const CAPACITY_FACTOR: usize = 2;
const MIN_CAPACITY: usize = 4096;
/// Opening a file takes about as long as reading this many bytes, and so does writing one value of the cache.
const BYTES_PER_FILE: u64 = 4096;
const BYTES_PER_VALUE: u64 = 64;

type IndexMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct FileStamp {
    device: u64,
    inode: u64,
    size: u64,
    modification_time: [i64; 2],
    change_time: [i64; 2],
}

impl From<Metadata> for FileStamp {
    fn from(metadata: Metadata) -> Self {
        Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            size: metadata.size(),
            modification_time: [metadata.mtime(), metadata.mtime_nsec()],
            change_time: [metadata.ctime(), metadata.ctime_nsec()],
        }
    }
}

/// The stamp of each file, which is `None` if it does not exist, and what was computed from them.
type Key<K> = (SmallVec<[Option<FileStamp>; 1]>, K);

/// The values in one file, by a `K` that names the computation. Concurrent processes may share it: the last writer wins.
pub struct StampCache<K, V> {
    pub(crate) path: Arc<Path>,
    executable: Option<FileStamp>,
    /// In seconds since the Unix epoch.
    latest_change_time: i64,
    /// The most recently used come first.
    stored: IndexMap<Key<K>, V>,
    /// Whether each of `stored` was looked up.
    is_used: Vec<AtomicBool>,
    added: Mutex<Vec<(Key<K>, V)>>,
}

impl<K: Eq + Hash + Serialize + DeserializeOwned, V: Clone + Serialize + DeserializeOwned> StampCache<K, V> {
    pub fn open(path: &Path, now: SystemTime) -> Self {
        let executable = std::env::current_exe().and_then(fs::metadata).ok().map(FileStamp::from);
        let stored = fs::read(path).ok().and_then(|bytes| postcard::from_bytes::<(FileStamp, _)>(&bytes).ok());
        let stored = stored.filter(|(writer, _)| Some(*writer) == executable).map(|(_, values)| values);
        let latest = (now - TIMESTAMP_GRANULARITY).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let (stored, added): (IndexMap<_, _>, _) = (stored.unwrap_or_default(), Mutex::default());
        let is_used = stored.iter().map(|_| AtomicBool::default()).collect();
        Self { path: path.into(), executable, latest_change_time: latest.as_secs() as i64, stored, is_used, added }
    }

    /// Returns the stored value, or calls `compute`, which must read only the files and directories at `paths`.
    pub fn get_or_compute<E>(&self, paths: &[&Path], kind: K, compute: impl FnOnce() -> Result<V, E>) -> Result<V, E> {
        let read_stamps = || paths.iter().map(|path| self.read_stamp(path)).collect::<Option<_>>();
        let Some(stamps) = read_stamps() else { return compute() };
        let key = (stamps, kind);
        if let Some((index, _, value)) = self.stored.get_full(&key) {
            self.is_used[index].store(true, Relaxed);
            return Ok(value.clone());
        }
        let value = compute()?;
        if read_stamps().as_ref() == Some(&key.0) {
            self.added.lock().unwrap_or_else(PoisonError::into_inner).push((key, value.clone()));
        }
        Ok(value)
    }

    /// Returns `None` if no stamp identifies the content at `path`.
    fn read_stamp(&self, path: &Path) -> Option<Option<FileStamp>> {
        match fs::metadata(path) {
            Ok(metadata) => ((metadata.is_file() || metadata.is_dir())
                && metadata.ctime().max(metadata.mtime()) < self.latest_change_time)
                .then(|| Some(metadata.into())),
            Err(error) => (error.kind() == io::ErrorKind::NotFound).then_some(None),
        }
    }

    /// Replaces the stored cache, unless computing its new values again is faster. After a failure, the next command is only slower.
    pub fn save(self) {
        _ = self.write_file();
    }

    fn write_file(self) -> io::Result<()> {
        let added = self.added.into_inner().unwrap_or_else(PoisonError::into_inner);
        let (Some(executable), Some(directory)) = (self.executable, self.path.parent()) else { return Ok(()) };
        let added_bytes: u64 =
            added.iter().flat_map(|((stamps, _), _)| stamps.iter().flatten()).map(|stamp| stamp.size).sum();
        if added.is_empty()
            || added_bytes + BYTES_PER_FILE * (added.len() as u64) < BYTES_PER_VALUE * self.stored.len() as u64
        {
            return Ok(());
        }
        let mut values = IndexMap::default();
        values.extend(added.iter().map(|(key, value)| (key, value)));
        values.extend(self.stored.iter().zip(&self.is_used).filter(|entry| entry.1.load(Relaxed)).map(|entry| entry.0));
        let capacity = MIN_CAPACITY.max(CAPACITY_FACTOR * values.len());
        values.extend(&self.stored);
        values.truncate(capacity);
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&postcard::to_stdvec(&(executable, values)).map_err(io::Error::other)?)?;
        Ok(file.persist(&self.path).map(drop)?)
    }
}

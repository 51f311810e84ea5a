//! Remembers the hashes and references of the files that a client has read, so that it reads only the changed ones.
//!
//! As in git's index, a file is unchanged if its inode, size and timestamps are. The index is a cache: a missing or
//! unreadable one costs time, and only the executable that wrote it uses it.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

use crate::SourceText;
use crate::load::{FileKind, LoadedFile, References, read_source_file};

/// A file that changed this recently could change again and keep its timestamps, so it is not indexed.
const TIMESTAMP_GRANULARITY: Duration = Duration::from_secs(2);
/// The index has room for this many times the files of the last policy, and at least for `MIN_CAPACITY`.
const CAPACITY_FACTOR: usize = 2;
const MIN_CAPACITY: usize = 4096;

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

/// The last field tells a JSON file from another link to the same inode.
type Key = (FileStamp, FileKind, bool);

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// The id and the length of each chunk.
    chunks: smallvec::SmallVec<[([u8; 16], u32); 1]>,
    references: References,
}

type Entries = IndexMap<Key, Entry, foldhash::fast::RandomState>;

/// The index in one file. Concurrent processes may share it: the last writer wins.
pub(crate) struct FileIndex {
    path: Arc<Path>,
    executable: Option<FileStamp>,
    /// In seconds since the Unix epoch.
    latest_change_time: i64,
    /// The most recently used come first.
    stored: Entries,
    /// The key of each file that was loaded, and its entry if that is new.
    used: Mutex<Vec<(Key, Option<Entry>)>>,
}

impl FileIndex {
    pub(crate) fn open(path: &Path, now: SystemTime) -> Self {
        let executable = std::env::current_exe().and_then(fs::metadata).ok().map(FileStamp::from);
        let stored = fs::read(path).ok().and_then(|bytes| postcard::from_bytes::<(FileStamp, Entries)>(&bytes).ok());
        let stored = stored.filter(|(writer, _)| Some(*writer) == executable).map(|(_, entries)| entries);
        let latest = (now - TIMESTAMP_GRANULARITY).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let (stored, used) = (stored.unwrap_or_default(), Mutex::default());
        Self { path: path.into(), executable, latest_change_time: latest.as_secs() as i64, stored, used }
    }

    /// Loads the file at `path`. The text of an indexed one is read when it is first needed.
    pub(crate) fn load_file(&self, path: PathBuf, kind: FileKind) -> Result<LoadedFile, String> {
        let Some(stamp) = fs::metadata(&path).ok().filter(Metadata::is_file).map(FileStamp::from) else {
            return read_file(&path, kind);
        };
        let key = (stamp, kind, crate::registry::is_json(&path.to_string_lossy()));
        let record_use = |entry| self.used.lock().unwrap_or_else(PoisonError::into_inner).push((key, entry));
        if let Some(entry) = self.stored.get(&key) {
            record_use(None);
            let text = self.defer_text(path, kind, entry);
            return Ok(LoadedFile { text, references: entry.references.clone(), export: None });
        }
        let file = read_file(&path, kind)?;
        if stamp.change_time[0].max(stamp.modification_time[0]) < self.latest_change_time {
            record_use(Some(Entry {
                chunks: summarize_chunks(&file.text).collect(),
                references: file.references.clone(),
            }));
        }
        Ok(file)
    }

    fn defer_text(&self, path: PathBuf, kind: FileKind, entry: &Entry) -> SourceText {
        let (index_path, expected) = (self.path.clone(), entry.chunks.clone());
        let chunks = entry.chunks.iter().map(|&(id, length)| (u128::from_be_bytes(id), length as usize));
        SourceText::from_deferred(chunks, move || {
            let file = read_file(&path, kind).map_err(|cause| format!("cannot read {}: {cause}", path.display()))?;
            if !summarize_chunks(&file.text).eq(expected) {
                // A damaged index has the same symptom.
                _ = fs::remove_file(index_path);
                return Err(format!("{} changed while the command read it; repeat the command", path.display()));
            }
            Ok(file.text.to_string())
        })
    }

    /// Replaces the stored index, if a file was new to it.
    pub(crate) fn save(self) -> io::Result<()> {
        let used = self.used.into_inner().unwrap_or_else(PoisonError::into_inner);
        let (Some(executable), Some(directory)) = (self.executable, self.path.parent()) else { return Ok(()) };
        if used.iter().all(|(_, entry)| entry.is_none()) {
            return Ok(());
        }
        let mut entries = IndexMap::<_, _, foldhash::fast::RandomState>::default();
        entries.extend(used.iter().map(|(key, entry)| (key, entry.as_ref().unwrap_or_else(|| &self.stored[key]))));
        entries.extend(&self.stored);
        entries.truncate(MIN_CAPACITY.max(CAPACITY_FACTOR * used.len()));
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&postcard::to_stdvec(&(executable, entries)).map_err(io::Error::other)?)?;
        Ok(file.persist(&self.path).map(drop)?)
    }
}

fn read_file(path: &Path, kind: FileKind) -> Result<LoadedFile, String> {
    LoadedFile::prepare(path, kind, read_source_file(path))
}

fn summarize_chunks(text: &SourceText) -> impl Iterator<Item = ([u8; 16], u32)> {
    text.chunks().iter().map(|chunk| (chunk.id().to_be_bytes(), chunk.len() as u32))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sources;

    const FILES: [(&str, &str); 4] = [
        ("main.mr", "import \"rules/a.mr\""),
        ("rules/a.mr", "\u{feff}let a = prefixes(\"../a.txt\")\r\nlet b = rpki_valid(\"../vrps.csv\", 1)"),
        ("a.txt", "10.0.0.0/8\n"),
        ("vrps.csv", "ASN,IP Prefix,Max Length,Trust Anchor\nAS1,10.0.0.0/8,8,ripe\n"),
    ];

    struct Fixture(tempfile::TempDir);

    impl Fixture {
        fn new() -> Self {
            let fixture = Self(tempfile::tempdir().unwrap());
            fs::create_dir(fixture.get_path("rules")).unwrap();
            FILES.iter().for_each(|(name, text)| fs::write(fixture.get_path(name), text).unwrap());
            fixture
        }

        fn get_path(&self, name: &str) -> PathBuf {
            self.0.path().join(name)
        }

        /// Loads the policy as a command does that starts `delay_seconds` from now.
        fn load_after(&self, delay_seconds: u64) -> Sources {
            let now = SystemTime::now() + Duration::from_secs(delay_seconds);
            Sources::load_from_index(&self.get_path("main.mr"), FileIndex::open(&self.get_path("cache/index"), now))
                .unwrap()
        }

        fn assert_equals_plain_load(&self, sources: &Sources) {
            let expected = Sources::load(&self.get_path("main.mr")).unwrap();
            assert_eq!(
                (sources.compute_hash(), sources.read_errors()),
                (expected.compute_hash(), expected.read_errors())
            );
        }
    }

    #[test]
    fn indexed_load_equals_plain_load_after_each_edit() {
        let fixture = Fixture::new();
        (0..2).for_each(|_| fixture.assert_equals_plain_load(&fixture.load_after(10)));
        assert_eq!(fixture.load_after(10).files.len(), FILES.len());
        for (name, text) in
            [("a.txt", "10.0.0.0/16\n"), ("rules/a.mr", "let a = prefixes(\"b.txt\")"), ("rules/b.txt", "")]
        {
            fs::write(fixture.get_path(name), text).unwrap();
            (0..2).for_each(|_| fixture.assert_equals_plain_load(&fixture.load_after(10)));
        }
        fs::write(fixture.get_path("cache/index"), [0xff; 100]).unwrap();
        fixture.assert_equals_plain_load(&fixture.load_after(10));
    }

    #[test]
    fn recently_changed_file_is_not_indexed() {
        let fixture = Fixture::new();
        fixture.load_after(0);
        assert!(!fixture.get_path("cache/index").exists());
    }

    #[test]
    fn indexed_file_is_read_late_and_must_not_have_changed() {
        let fixture = Fixture::new();
        let [first, second] = [(); 2].map(|()| fixture.load_after(10));
        fs::write(fixture.get_path("a.txt"), "11.0.0.0/8\n").unwrap();
        assert!(first == second && first.files["a.txt"].load_text().is_ok());
        assert!(second.files["a.txt"].load_text().unwrap_err().contains("a.txt changed while the command read it"));
    }
}

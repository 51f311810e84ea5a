//! Remembers the hashes and references of the files that a client has read, so that it reads only the changed ones.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::load::{FileKind, LoadedFile, References, read_source_file};
use crate::{SourceText, StampCache};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The id and the length of each chunk.
    chunks: smallvec::SmallVec<[([u8; 16], u32); 1]>,
    references: References,
}

/// The `bool` tells a JSON file from another link to the same inode.
pub(crate) type FileIndex = StampCache<(FileKind, bool), Entry>;

impl FileIndex {
    /// Loads the file at `path`. The text of an indexed one is read when it is first needed.
    pub(crate) fn load_file(&self, path: PathBuf, kind: FileKind) -> Result<LoadedFile, String> {
        let mut loaded = None;
        let entry = self.get_or_compute(&[&path], (kind, crate::registry::is_json(&path.to_string_lossy())), || {
            let file = loaded.insert(read_file(&path, kind)?);
            Ok::<_, String>(Entry {
                chunks: summarize_chunks(&file.text).collect(),
                references: file.references.clone(),
            })
        })?;
        Ok(loaded.unwrap_or_else(|| LoadedFile {
            text: self.defer_text(path, kind, &entry),
            references: entry.references,
            export: None,
        }))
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
    use std::time::{Duration, SystemTime};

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
            Sources::load_from_index(&self.get_path("main.mr"), &self.get_path("cache/index"), now).unwrap()
        }

        fn assert_equals_plain_load(&self, sources: &Sources) {
            let expected = Sources::load(&self.get_path("main.mr")).unwrap();
            assert_eq!(
                (sources.compute_hash(), sources.hash_chunks(), sources.read_errors()),
                (expected.compute_hash(), expected.hash_chunks(), expected.read_errors())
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

//! What a pull will write, and the writing, which the next pull resumes after an interruption.

use crate::commands::cluster::record::{BaseRecord, PendingWrite, replace_file};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_merge::{Conflict, SemanticConflict};
use metaroute_network::hash_text;
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

#[derive(Default)]
pub(super) struct Plan {
    /// As the user named it.
    pub(super) directory: PathBuf,
    canonical_directory: PathBuf,
    /// By the path relative to `directory`, without symbolic links.
    pub(super) writes: BTreeMap<PathBuf, PendingWrite>,
    /// The hash of the text that each file must have afterwards, by its canonical path.
    reserved_paths: BTreeMap<PathBuf, u64>,
    /// The new entries of [`BaseRecord::file_hashes`].
    pub(super) file_hashes: BTreeMap<String, u64>,
    /// Files to copy before they are rewritten in another format.
    pub(super) backups: Vec<PathBuf>,
    pub(super) conflicts: Vec<Conflict>,
    /// The conflicts of the policy that `--keep-local` cannot resolve.
    pub(super) unresolved_conflicts: Vec<String>,
    /// The texts of the policies merge, but not their effects.
    pub(super) semantic_conflict: Option<Box<SemanticConflict>>,
}

/// As [`fs::canonicalize`], for a `path` whose last components may not exist. A dangling symbolic link is an error.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    match path.parent().zip(path.file_name()) {
        Some((parent, name)) if path.symlink_metadata().is_err() => Ok(resolve_links(parent)?.join(name)),
        _ => path.canonicalize(),
    }
}

/// Returns the file that a write to `path` changes, relative to `canonical_directory`. A removal does not follow a link in
/// the last component.
fn resolve_write_path(canonical_directory: &Path, path: &Path, is_removal: bool) -> anyhow::Result<PathBuf> {
    let resolved = match path.parent().zip(path.file_name()).filter(|_| is_removal) {
        Some((parent, name)) => resolve_links(parent).map(|parent| parent.join(name)),
        None => resolve_links(path),
    };
    let resolved = resolved.with_context(|| format!("cannot resolve {}", path.display()))?;
    resolved.strip_prefix(canonical_directory).map(Path::to_owned).ok().with_context(|| {
        format!(
            "{} must change, but leads to {}, which is outside --out; replace the symbolic link with a copy",
            path.display(),
            resolved.display()
        )
    })
}

/// Returns `None` if there is no file.
fn hash_file(path: &Path) -> anyhow::Result<Option<u64>> {
    let bytes =
        path.exists().then(|| fs::read(path)).transpose().with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.map(|bytes| hash_text(&String::from_utf8_lossy(&bytes))))
}

impl Plan {
    pub(super) fn new(directory: &Path) -> anyhow::Result<Self> {
        Ok(Self { directory: directory.to_owned(), canonical_directory: directory.canonicalize()?, ..Self::default() })
    }

    pub(super) fn contains_path(&self, canonical_path: &Path) -> bool {
        canonical_path.starts_with(&self.canonical_directory)
    }

    /// Plans to give the file at `path` this `text`, or to remove it.
    pub(super) fn add_write(&mut self, path: &Path, text: Option<&str>) -> anyhow::Result<()> {
        text.map(|text| self.reserve_path(path, text)).transpose()?;
        let write = PendingWrite { old_hash: hash_file(path)?, text: text.map(str::to_owned) };
        self.writes.insert(resolve_write_path(&self.canonical_directory, path, text.is_none())?, write);
        Ok(())
    }

    /// Returns the canonical form of `path`. Fails if it is also the path of a file that must not have `text`.
    pub(super) fn reserve_path(&mut self, path: &Path, text: &str) -> anyhow::Result<PathBuf> {
        let path = resolve_links(path).with_context(|| format!("cannot resolve {}", path.display()))?;
        let hash = hash_text(text);
        ensure!(
            *self.reserved_paths.entry(path.clone()).or_insert(hash) == hash,
            "two different files of the version would both be {}; try a new directory, or read them with `history VERSION`",
            path.display()
        );
        Ok(path)
    }

    /// Returns the paths of the backups.
    pub(super) fn write_backups(&self) -> anyhow::Result<Vec<PathBuf>> {
        let copy_file = |path: &PathBuf| {
            let mut backup = path.with_added_extension("orig");
            while backup.symlink_metadata().is_ok() {
                backup.add_extension("orig");
            }
            let result = fs::copy(path, &backup).and_then(|_| fs::File::open(&backup)?.sync_all());
            result.with_context(|| format!("cannot write {}", backup.display())).map(|()| backup)
        };
        self.backups.iter().map(copy_file).try_collect()
    }
}

/// Does the `pending_writes` of `record` durably, removes them from the stored record, and returns their paths.
pub(super) fn complete_writes(directory: &Path, record: &mut BaseRecord) -> anyhow::Result<Vec<PathBuf>> {
    let (writes, canonical_directory) = (std::mem::take(&mut record.pending_writes), directory.canonicalize()?);
    if writes.is_empty() {
        return Ok(Vec::new());
    }
    writes.par_iter().try_for_each(|(path, PendingWrite { old_hash, text })| {
        let path = directory.join(resolve_write_path(&canonical_directory, &directory.join(path), text.is_none())?);
        let hash = hash_file(&path)?;
        if hash == text.as_deref().map(hash_text) {
            return Ok(());
        }
        ensure!(
            hash.is_none() || hash == *old_hash,
            "{} was edited during a `pull` that has not finished; move the file away, run `pull` again, and repeat the edit",
            path.display()
        );
        let result = match text {
            Some(text) => fs::create_dir_all(path.parent().unwrap_or(&path)).and_then(|()| replace_file(&path, text.as_bytes())),
            None => fs::remove_file(&path),
        };
        result.with_context(|| format!("cannot update {}; the next `pull` continues this one", path.display()))
    })?;
    let parents = writes.keys().flat_map(|path| path.ancestors().skip(1)).unique().map(|parent| directory.join(parent));
    for parent in parents.filter(|parent| parent.exists()) {
        fs::File::open(&parent)
            .and_then(|file| file.sync_all())
            .with_context(|| format!("cannot sync {}", parent.display()))?;
    }
    record.write(directory)?;
    Ok(writes.keys().map(|path| directory.join(path)).collect())
}

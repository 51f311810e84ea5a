//! Reads a policy and the files that it refers to, and resolves the paths between them.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use indexmap::IndexMap;
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::file_index::FileIndex;
use crate::limits::{MAX_FILE_COUNT, MAX_PATH_BYTES, MAX_SOURCE_BYTES};
use crate::memo::{Memoized, get_or_compute};
use crate::parallel::{MIN_PARALLEL_BYTES, run_in_pool};
use crate::registry::{bgpq4, has_extension, is_json, is_stored_form, normalize_vrps};
use crate::syntax::lexer::{Lexer, TokenKind, find_line_end};
use crate::syntax::list_tokens;
use crate::weak_cache::{Retained, get_or_build};
use crate::{SourceText, Sources};

const MIN_PARALLEL_READ_BYTES: usize = 8 << 20;
const LINK_ERROR_SUFFIX: &str =
    "because its `..` leaves a directory that is a symbolic link; use the real path of that directory";

/// The root file of a policy could not be read.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {}: {cause}", path.display())]
pub struct LoadError {
    pub path: PathBuf,
    pub cause: io::Error,
}

/// What a policy uses another file for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum FileKind {
    Module,
    PrefixList,
    Vrps,
    AsSet,
}

/// The function whose argument is the path of a [`FileKind::AsSet`].
pub(crate) const AS_SET_FUNCTION: &str = "asns";

/// The conditions whose first argument is the path of a [`FileKind::Vrps`].
pub(crate) const RPKI_CONDITIONS: [&str; 3] = ["rpki_valid", "rpki_invalid", "rpki_not_found"];

impl FileKind {
    fn list_extensions(self) -> &'static [&'static str] {
        match self {
            Self::Module => &[".mr"],
            Self::PrefixList | Self::AsSet => &[".txt", ".json"],
            Self::Vrps => &[".csv", ".json"],
        }
    }

    fn allows_path(self, path: &str) -> bool {
        self.list_extensions().iter().any(|extension| has_extension(path, extension))
    }

    /// The text to store for the file `name`, and what has been parsed for that. A `.json` or `.csv` file of another format
    /// must not become a source.
    fn prepare_text(self, name: &str, text: SourceText) -> Result<(SourceText, Option<Retained>), String> {
        match self {
            Self::Vrps => {
                let export = get_or_build(&(text.as_str(), is_json(name)), || normalize_vrps(name, &text));
                Ok((Result::as_ref(&export)?.text.clone(), Some(export)))
            }
            Self::PrefixList if is_json(name) => bgpq4::validate_prefix_list(&text).map(|()| (text, None)),
            Self::AsSet if is_json(name) => crate::AsSet::parse(name, &text).map(|_| (text, None)),
            _ => Ok((text, None)),
        }
    }
}

/// The paths that a module names, as written, and their uses.
pub(crate) type ModuleReferences = Arc<[(Box<str>, FileKind)]>;
/// `None` for a data file.
pub(crate) type References = Option<ModuleReferences>;

pub(crate) struct LoadedFile {
    pub(crate) text: SourceText,
    pub(crate) references: References,
    pub(crate) export: Option<Retained>,
}

impl LoadedFile {
    pub(crate) fn prepare(path: &Path, kind: FileKind, text: io::Result<String>) -> Result<Self, String> {
        let text = text.map_err(|cause| cause.to_string())?;
        let (text, export) = kind.prepare_text(&path.to_string_lossy(), text.into())?;
        Ok(Self { export, ..Self::new(text, kind) })
    }

    fn new(text: SourceText, kind: FileKind) -> Self {
        let load_references = || (kind == FileKind::Module).then(|| text.load_references().clone());
        // Every use of the sources needs the hashes, and here they are computed in parallel.
        let references = match text.chunks() {
            [chunk] => (load_references(), chunk.id()).0,
            _ => rayon::join(load_references, || text.hash_in_parallel()).0,
        };
        Self { text, references, export: None }
    }
}

/// Keeps what loading a policy has parsed, until the compiler or the next load needs it.
struct LoadedExports {
    _exports: Vec<Retained>,
    byte_count: usize,
}

impl Memoized for LoadedExports {
    fn count_bytes(&self) -> usize {
        self.byte_count
    }
}

/// The text to store for a file. It is `None` if the file has that text already, or is no valid RPKI export.
struct NormalizedExport(Option<SourceText>);

impl Memoized for NormalizedExport {
    fn count_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, SourceText::len)
    }
}

/// Reads a source file within its size limit, without its byte-order mark.
pub fn read_source_file(path: &Path) -> io::Result<String> {
    let bytes = read_bytes(File::open(path)?, MAX_SOURCE_BYTES + 1)?;
    if bytes.len() > MAX_SOURCE_BYTES {
        return Err(io::Error::other(format!("the file exceeds the limit of {} MiB", MAX_SOURCE_BYTES >> 20)));
    }
    let decode = |bytes: &[u8]| encoding_rs::UTF_8.decode(bytes).0.into_owned();
    Ok(normalize_line_ends(match encoding_rs::Encoding::for_bom(&bytes) {
        None => String::from_utf8(bytes).unwrap_or_else(|error| decode(error.as_bytes())),
        Some(_) => decode(&bytes),
    }))
}

/// Reads at most `max_length` bytes. Most of the time for a large file goes to page faults, which threads take in parallel.
fn read_bytes(mut file: File, max_length: usize) -> io::Result<Vec<u8>> {
    let length = max_length.min(file.metadata()?.len() as usize);
    let mut bytes = if length < MIN_PARALLEL_READ_BYTES { Vec::with_capacity(length + 1) } else { vec![0; length] };
    if !bytes.is_empty() {
        let parts = bytes.par_chunks_mut(MIN_PARALLEL_BYTES).enumerate();
        run_in_pool(true, || {
            parts.try_for_each(|(index, part)| file.read_exact_at(part, (index * MIN_PARALLEL_BYTES) as u64))
        })?;
        file.seek_relative(length as i64)?;
    }
    file.take((max_length - bytes.len()) as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The hash and the diff of a policy must not depend on the line ends of a checkout.
fn normalize_line_ends(text: String) -> String {
    if has_carriage_return(&text) { text.replace("\r\n", "\n").replace('\r', "\n") } else { text }
}

fn has_carriage_return(text: &str) -> bool {
    memchr::memchr(b'\r', text.as_bytes()).is_some()
}

impl Sources {
    /// Reads the policy at `path` with its imports and prefix-list files. If one of those cannot be read,
    /// [`crate::compile`] reports it at the line that names it.
    pub fn load(path: &Path) -> Result<Self, LoadError> {
        Self::load_with(path, read_source_file)
    }

    /// As [`Sources::load`], but through `read_file`. An editor supplies unsaved text this way.
    pub fn load_with(path: &Path, read_file: impl Fn(&Path) -> io::Result<String> + Sync) -> Result<Self, LoadError> {
        Ok(Self::load_by_reader(path, read_file)?.check_links())
    }

    /// As [`Sources::load`], but a file that has not changed since an earlier call with the same `index_path` is read only
    /// when its text is needed: see [`SourceText::load_text`].
    pub fn load_indexed(path: &Path, index_path: &Path) -> Result<Self, LoadError> {
        Self::load_from_index(path, index_path, SystemTime::now())
    }

    pub(crate) fn load_from_index(path: &Path, index_path: &Path, now: SystemTime) -> Result<Self, LoadError> {
        let index = OnceLock::new();
        let open_index = || index.get_or_init(|| FileIndex::open(index_path, now));
        // The index is decoded while the root file is read.
        let loader = std::thread::scope(|scope| {
            scope.spawn(open_index);
            Loader::load_root(path, read_source_file(path), &|path, kind| open_index().load_file(path, kind))
        })?;
        index.into_inner().into_iter().for_each(FileIndex::save);
        Ok(loader.check_links())
    }

    /// Returns the first of [`Self::read_errors`] about a path through a symbolic link. Its key is an unrelated file.
    pub fn find_link_error(&self) -> Option<&String> {
        self.read_errors.values().find(|cause| cause.ends_with(LINK_ERROR_SUFFIX))
    }

    /// As [`Sources::load_with`], with no access to the file system but through `read_file`.
    pub(crate) fn load_by_keys(
        path: &Path,
        read_file: impl Fn(&Path) -> io::Result<String> + Sync,
    ) -> Result<Self, LoadError> {
        Ok(Self::load_by_reader(path, read_file)?.sources)
    }

    fn load_by_reader(
        path: &Path,
        read_file: impl Fn(&Path) -> io::Result<String> + Sync,
    ) -> Result<Loader, LoadError> {
        Loader::load_root(path, read_file(path), &|path, kind| LoadedFile::prepare(&path, kind, read_file(&path)))
    }

    /// Gives the files of a request the form that [`Sources::load`] gives them.
    pub fn normalize_files(mut self) -> Self {
        let needs_change = |text: &&mut SourceText| {
            text.chunks().first().is_some_and(|chunk| chunk.starts_with('\u{feff}'))
                || text.chunks().iter().any(|chunk| has_carriage_return(chunk))
        };
        for text in self.files.values_mut().filter(needs_change) {
            *text = normalize_line_ends(text.strip_prefix('\u{feff}').unwrap_or(text).to_owned()).into();
        }
        for (name, text) in self.files.iter_mut().filter(|(name, _)| FileKind::Vrps.allows_path(name)) {
            if bgpq4::find_first_prefix(text).is_some() || is_stored_form(name, text) {
                continue;
            }
            let export = get_or_compute(&(&*text, is_json(name)), || {
                NormalizedExport(
                    normalize_vrps(name, &text.to_text())
                        .ok()
                        .map(|export| export.text.clone())
                        .filter(|normalized| normalized != &*text),
                )
            });
            export.0.iter().for_each(|normalized| text.clone_from(normalized));
        }
        self
    }

    /// Returns the name in the `policy` declaration, which only the root file can have. It compiles nothing.
    pub fn find_policy_name(&self) -> Option<String> {
        let text: &str = self.files.get(&self.root)?;
        let tokens = list_tokens(text).filter(|token| token.kind != TokenKind::Comment);
        let mut windows = tokens.map(|token| &text[token.span.start as usize..token.span.end as usize]).tuple_windows();
        let (_, name, _) =
            windows.find(|&(keyword, _, operator)| keyword.eq_ignore_ascii_case("policy") && operator == "=")?;
        Some(name.to_owned())
    }

    /// Returns those of `names` that the root does not refer to, directly or through its imports.
    pub fn list_unused_files<'a>(&self, mut names: BTreeSet<&'a str>) -> BTreeSet<&'a str> {
        let (mut visited, mut pending) = (foldhash::HashSet::default(), vec![self.root.clone()]);
        names.remove(self.root.as_str());
        while !names.is_empty()
            && let Some(module) = pending.pop()
        {
            for (path, kind) in self.files.get(&module).into_iter().flat_map(|text| text.load_references().iter()) {
                let name = join_path(&module, path);
                if names.remove(name.as_str()) && names.is_empty() {
                    break;
                }
                pending.extend((*kind == FileKind::Module && visited.insert(name.clone())).then_some(name));
            }
        }
        names
    }

    /// The error message if the sources exceed a size limit.
    pub fn check_size(&self) -> Option<String> {
        if self.count_files() > MAX_FILE_COUNT {
            return Some(format!("the policy has more than {MAX_FILE_COUNT} files"));
        }
        if self.files.keys().any(|path| path.len() > MAX_PATH_BYTES) {
            return Some(format!("the path of a file is longer than {MAX_PATH_BYTES} bytes"));
        }
        (self.count_bytes() > MAX_SOURCE_BYTES)
            .then(|| format!("the files of the policy exceed {} MiB in total", MAX_SOURCE_BYTES >> 20))
    }

    fn count_files(&self) -> usize {
        self.files.len() + self.read_errors.len()
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.files.values().map(|text| text.len()).sum()
    }
}

type LoadFile<'a> = &'a (dyn Fn(PathBuf, FileKind) -> Result<LoadedFile, String> + Sync);

/// Follows the references of a root file.
struct Loader {
    sources: Sources,
    /// They move to `sources` at the end, because an ordered map is built faster at once.
    files: IndexMap<String, SourceText, foldhash::fast::RandomState>,
    /// By the key of the module.
    references: Vec<(String, References)>,
}

impl Loader {
    fn load_root(path: &Path, text: io::Result<String>, load_file: LoadFile) -> Result<Self, LoadError> {
        let text = text.map_err(|cause| LoadError { path: path.to_owned(), cause })?;
        let root = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let mut sources = Sources::from_texts(&root, Default::default());
        sources.directory = path.parent().unwrap_or(path).to_owned();
        let mut loader = Self { sources, files: IndexMap::default(), references: Vec::new() };
        let is_large = text.len() >= MIN_PARALLEL_BYTES || list_paths("", &text).next().is_some();
        run_in_pool(is_large, || {
            let pending = loader.add_file(root, LoadedFile::new(text.into(), FileKind::Module));
            loader.load_dependencies(pending, load_file);
        });
        Ok(loader)
    }

    /// Returns the dependencies of `file`.
    fn add_file(&mut self, name: String, file: LoadedFile) -> Vec<(String, FileKind)> {
        let references = file.references.iter().flat_map(|references| references.iter());
        let dependencies = references.map(|(path, kind)| (join_path(&name, path), *kind)).collect_vec();
        self.references.extend((!dependencies.is_empty()).then(|| (name.clone(), file.references)));
        self.files.entry(name).or_insert(file.text);
        dependencies
    }

    /// Reads the files of each level of imports in parallel, until a size limit is exceeded.
    fn load_dependencies(&mut self, mut pending: Vec<(String, FileKind)>, load_file: LoadFile) {
        let (byte_count, mut data_files) = (AtomicUsize::new(self.files[0].len()), Vec::new());
        let mut exports = Vec::new();
        while !pending.is_empty() || !data_files.is_empty() {
            // Data files name no others, so all of them form the last level.
            data_files.extend(pending.extract_if(.., |(_, kind)| *kind != FileKind::Module));
            let level = std::mem::take(if pending.is_empty() { &mut data_files } else { &mut pending });
            let level = level.into_iter().sorted_unstable().dedup().filter(|(name, _)| !self.files.contains_key(name));
            let mut level: Vec<_> = level
                .take((MAX_FILE_COUNT + 1).saturating_sub(self.files.len() + self.sources.read_errors.len()))
                .collect();
            // An RPKI export takes longest, so it starts first.
            level.sort_by_key(|(_, kind)| *kind != FileKind::Vrps);
            let load_entry = |(name, kind): (String, FileKind)| {
                (byte_count.load(Ordering::Relaxed) <= MAX_SOURCE_BYTES).then_some(())?;
                let file = load_file(self.sources.directory.join(&name), kind);
                byte_count.fetch_add(file.as_ref().map_or(0, |file| file.text.len()), Ordering::Relaxed);
                Some((name, file))
            };
            for (name, file) in level.into_par_iter().with_max_len(8).filter_map(load_entry).collect::<Vec<_>>() {
                match file {
                    Ok(mut file) => {
                        exports.extend(file.export.take());
                        pending.extend(self.add_file(name, file));
                    }
                    Err(cause) => _ = self.sources.read_errors.insert(name, cause),
                }
            }
        }
        self.sources.files = self.files.drain(..).collect();
        if !exports.is_empty() {
            let byte_count = self.sources.count_bytes();
            get_or_compute(&self.sources.files, || LoadedExports { _exports: exports, byte_count });
        }
    }

    /// Replaces with an error each key that is another file on disk than the path from which [`join_path`] made it.
    fn check_links(self) -> Sources {
        let Self { mut sources, references, .. } = self;
        // Most paths leave the same few directories in the same way.
        let mut is_plain_by_steps = foldhash::HashMap::default();
        for (module, references) in &references {
            for (path, _) in references.iter().flat_map(|references| references.iter()) {
                let Some(steps) = path.rfind("../").map(|start| &path[..start + 3]) else { continue };
                let is_plain = |path: &str| {
                    let written = sources.directory.join(module).with_file_name(path);
                    resolve_links(&written) == resolve_links(&sources.directory.join(join_path(module, path)))
                };
                let key = (module.rsplit_once('/').map(|(directory, _)| directory), steps);
                if !*is_plain_by_steps.entry(key).or_insert_with(|| is_plain(steps)) && !is_plain(path) {
                    let name = join_path(module, path);
                    if name != sources.root {
                        sources.files.remove(&name);
                    }
                    let cause = format!("`{path}` in {module} is not {name}, {LINK_ERROR_SUFFIX}");
                    sources.read_errors.insert(name, cause);
                }
            }
        }
        sources
    }
}

/// The key of `path` as written in the file with the key `referrer`.
///
/// The extension is required because sources are uploaded and quoted in errors: without it, a policy under
/// review could make a CI job disclose a credentials file.
pub(crate) fn resolve_path(referrer: &str, path: &str, kind: FileKind) -> Result<String, String> {
    if kind == FileKind::PrefixList && has_extension(path, ".csv") {
        return Err(format!(
            "`prefixes` reads no CSV; for an RPKI export, write `rpki_invalid(\"{path}\", ORIGIN_AS)`"
        ));
    }
    if path.starts_with('/') || path.contains(['\\', ':']) || !kind.allows_path(path) {
        let extensions = kind.list_extensions().join("` or `");
        return Err(format!("the path `{path}` must be relative, use `/` as its separator and end in `{extensions}`"));
    }
    Ok(join_path(referrer, path))
}

/// As [`resolve_path`], for a valid `path`.
pub(crate) fn join_path(referrer: &str, path: &str) -> String {
    let mut segments: smallvec::SmallVec<[&str; 8]> = referrer.split('/').collect();
    segments.pop();
    for segment in path.split('/') {
        match segment {
            "" | "." => {}
            ".." if segments.last().is_some_and(|last| *last != "..") => _ = segments.pop(),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}

/// As [`Path::canonicalize`], but a component that does not exist counts as a plain directory or file.
fn resolve_links(path: &Path) -> PathBuf {
    Path::new(".").join(path).components().fold(PathBuf::new(), |parent, component| {
        let path = parent.join(component);
        path.canonicalize().unwrap_or_else(|_| match component {
            Component::ParentDir => parent.parent().unwrap_or(&parent).to_owned(),
            _ => path,
        })
    })
}

/// The distinct paths of [`list_paths`], until they exceed the limit.
pub(crate) fn list_references(text: &str) -> ModuleReferences {
    let paths = list_paths("", text).map(|(path, _, kind)| (path, kind)).unique();
    paths.take(MAX_FILE_COUNT + 1).map(|(path, kind)| (path.into(), kind)).collect()
}

/// Yields the path, key and use of each file named by `import`, `prefixes`, `asns` and [`RPKI_CONDITIONS`]. Works on tokens, so
/// syntax errors do not hide any. Only the text before a string that looks like a path is split into tokens.
pub(crate) fn list_paths<'a>(name: &str, text: &'a str) -> impl Iterator<Item = (&'a str, String, FileKind)> {
    let (mut offset, mut previous_end) = (0, 0);
    std::iter::from_fn(move || {
        loop {
            let start = offset + memchr::memchr2(b'"', b'#', &text.as_bytes()[offset..])?;
            let (before, rest) = (&text[previous_end..start], &text[start..]);
            if rest.starts_with('#') {
                offset = start + find_line_end(rest);
                continue;
            }
            let (token, path) = Lexer::new(rest, 0).read_token();
            let path = path.trim_matches('"');
            offset = start + token.span.end as usize;
            previous_end = offset;
            if token.kind == TokenKind::String
                && [FileKind::Module, FileKind::PrefixList, FileKind::Vrps].iter().any(|kind| kind.allows_path(path))
                && let Some(kind) = find_path_kind(before)
                && let Ok(key) = resolve_path(name, path, kind)
            {
                return Some((path, key, kind));
            }
        }
    })
}

/// The kind of file that a string names if it follows `text`.
fn find_path_kind(text: &str) -> Option<FileKind> {
    let mut lexer = Lexer::new(text, 0);
    let tokens = std::iter::repeat_with(|| lexer.read_token()).take_while(|(token, _)| token.kind != TokenKind::End);
    match tokens.fold(["", ""], |previous, (_, text)| [previous[1], text]) {
        [_, word] if word.eq_ignore_ascii_case("import") => Some(FileKind::Module),
        [word, "("] if word.eq_ignore_ascii_case("prefixes") => Some(FileKind::PrefixList),
        [word, "("] if word.eq_ignore_ascii_case(AS_SET_FUNCTION) => Some(FileKind::AsSet),
        [word, "("] if RPKI_CONDITIONS.iter().any(|name| word.eq_ignore_ascii_case(name)) => Some(FileKind::Vrps),
        _ => None,
    }
}

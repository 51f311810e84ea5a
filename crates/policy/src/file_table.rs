//! The files of one compilation.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use indexmap::IndexMap;
use itertools::Itertools;
use rayon::prelude::*;

use crate::diagnostic::DiagnosticSink;
use crate::load::{FileKind, resolve_path};
use crate::parallel::{MIN_PARALLEL_BYTES, run_in_pool};
use crate::parsed_files::ParsedFile;
use crate::registry::{has_extension, is_json};
use crate::syntax::SyntaxSize;
use crate::{Diagnostic, SourceText, Sources, Span, poll_cancellation};

/// An edit of fewer files is not taken as a sign that the others are new too.
const MIN_PREFETCH_FILE_COUNT: usize = 16;

/// The files of [`Sources`] by index and by key, because a `BTreeMap` finds a file by its index only in linear time.
pub(crate) struct FileTable<'a> {
    sources: &'a Sources,
    /// The key and text of each file, sorted by key.
    files: IndexMap<&'a str, &'a SourceText, foldhash::fast::RandomState>,
    /// The number of files that had to be parsed.
    new_file_count: Cell<usize>,
    prefetched_files: OnceCell<Vec<Arc<ParsedFile>>>,
}

impl<'a> FileTable<'a> {
    pub(crate) fn new(sources: &'a Sources) -> Self {
        let files = sources.files.iter().map(|(name, text)| (name.as_str(), text)).collect();
        Self { sources, files, new_file_count: Cell::new(0), prefetched_files: OnceCell::new() }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.sources.count_bytes()
    }

    pub(crate) fn file_count(&self) -> usize {
        self.files.len()
    }

    pub(crate) fn get_key(&self, file: u32) -> &'a str {
        self.files.keys()[file as usize]
    }

    /// What the paths in `file` are relative to.
    pub(crate) fn get_directory(&self, file: u32) -> &'a str {
        self.get_key(file).rsplit_once('/').map_or("", |(directory, _)| &self.get_key(file)[..=directory.len()])
    }

    pub(crate) fn get_file_text(&self, file: u32) -> &'a SourceText {
        self.files[file as usize]
    }

    pub(crate) fn get_text(&self, span: Span) -> std::borrow::Cow<'a, str> {
        self.get_file_text(span.file).get_range(span.range())
    }

    pub(crate) fn find_file(&self, key: &str) -> Option<u32> {
        self.files.get_index_of(key).map(|index| index as u32)
    }

    /// The file that `path`, written at `span`, refers to.
    pub(crate) fn find_dependency(&self, span: Span, path: &str, kind: FileKind) -> Result<u32, Box<Diagnostic>> {
        let name =
            resolve_path(self.get_key(span.file), path, kind).map_err(|message| Diagnostic::error(span, message))?;
        // The root stays among the files if a path through a symbolic link has its key.
        let is_misresolved = name == self.sources.root && self.sources.read_errors.contains_key(&name);
        self.find_file(&name).filter(|_| !is_misresolved).ok_or_else(|| {
            let cause =
                self.sources.read_errors.get(&name).map_or("it was not submitted with the policy", String::as_str);
            Diagnostic::error(span, format!("cannot read `{path}`: {cause}"))
                .with_note("a path is relative to the file that names it")
                .into()
        })
    }

    /// Once several files have turned out to be new, this parses all the others in parallel.
    pub(crate) fn load_file(&self, file: u32, kind: FileKind) -> Arc<ParsedFile> {
        poll_cancellation();
        let (key, text) = (self.get_key(file), self.get_file_text(file));
        ParsedFile::find(kind, key, text).unwrap_or_else(|| {
            if self.new_file_count.replace(self.new_file_count.get() + 1) == MIN_PREFETCH_FILE_COUNT {
                self.prefetched_files.get_or_init(|| self.prefetch_files());
            }
            ParsedFile::load(kind, key, text)
        })
    }

    /// Loads a file in the policy's own syntax, and adds it to `size`. Diagnostics depend on the files that were parsed
    /// before, so a file that has any is parsed again.
    pub(crate) fn load_syntax(
        &self,
        file: u32,
        kind: FileKind,
        size: &mut SyntaxSize,
        diagnostics: &mut DiagnosticSink,
    ) -> Arc<ParsedFile> {
        let parsed = self.load_file(file, kind);
        if parsed.defect.is_none() && !diagnostics.is_full() && size.try_add(parsed.size) {
            return parsed;
        }
        ParsedFile::parse_syntax(kind, self.get_file_text(file), file, size, diagnostics).into()
    }

    fn prefetch_files(&self) -> Vec<Arc<ParsedFile>> {
        let files = self.files.iter().sorted_by_key(|(_, text)| std::cmp::Reverse(text.len()));
        if files.clone().skip(1).map(|(_, text)| text.len()).sum::<usize>() < MIN_PARALLEL_BYTES {
            return Vec::new();
        }
        let parsed = files.par_bridge().map(|(key, text)| ParsedFile::load(guess_file_kind(key, text), key, text));
        run_in_pool(true, || parsed.inspect(|_| poll_cancellation()).collect())
    }
}

/// Only the policy's use of a file determines its kind. A wrong guess costs time.
fn guess_file_kind(path: &str, text: &SourceText) -> FileKind {
    let has_roas = || text.chunks().first().is_some_and(|chunk| chunk.starts_with("{\"roas\""));
    if has_extension(path, ".csv") || (is_json(path) && has_roas()) {
        FileKind::Vrps
    } else if has_extension(path, ".txt") || is_json(path) {
        FileKind::PrefixList
    } else {
        FileKind::Module
    }
}

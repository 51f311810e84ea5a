//! The text of a policy with its imports and prefix-list files, and positions in it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::{SourceFiles, SourceText, sanitize_text};

/// More than [`sanitize_text`] keeps.
const MAX_LOCATION_BYTES: usize = 8192;

/// A self-contained policy: what clients send and the cluster stores. Compiling it reads no file.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sources {
    /// The key in `files` of the file with the `policy` declaration.
    pub root: String,
    /// The text of each file, by its `/`-separated relative path.
    #[schema(value_type = BTreeMap<String, String>)]
    pub files: SourceFiles,
    /// The local directory that the paths are relative to. Used only to display them.
    #[serde(skip)]
    pub(crate) directory: PathBuf,
    /// Why each file that the policy names is not in `files`.
    #[serde(skip)]
    pub(crate) read_errors: BTreeMap<String, String>,
}

/// A range of bytes in one of the [`Sources`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Span {
    /// An index into [`Sources::files`], in key order.
    pub file: u32,
    pub start: u32,
    pub end: u32,
}

/// A [`Span`] resolved for display. Lines and columns count characters from 1; the end is exclusive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    pub file: String,
    pub line: usize,
    pub column: usize,
    pub end_line: usize,
    pub end_column: usize,
    /// The source text of the span, with control characters escaped, and truncated after 4,096 bytes.
    pub text: String,
}

impl Span {
    /// Whether `other` lies within this span. An empty span at either end does.
    pub fn contains(self, other: Self) -> bool {
        self.file == other.file && self.start <= other.start && other.end <= self.end
    }

    /// The span from the start of `self` to the end of `last`, in the same file.
    pub(crate) fn join(self, last: Self) -> Self {
        Self { end: self.end.max(last.end), ..self }
    }

    /// The byte offsets in the file's text.
    pub fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

impl Sources {
    /// Sources held in memory.
    pub fn new(root: impl Into<String>, files: BTreeMap<String, String>) -> Self {
        Self::from_texts(root, files.into_iter().map(|(name, text)| (name, text.into())).collect())
    }

    /// Sources that share their texts with other versions.
    pub fn from_texts(root: impl Into<String>, files: SourceFiles) -> Self {
        Self { root: root.into(), files, ..Self::default() }
    }

    /// A policy of one file.
    pub fn from_text(name: impl Into<String>, text: impl Into<String>) -> Self {
        let name = name.into();
        Self::new(name.clone(), BTreeMap::from([(name, text.into())]))
    }

    /// Why each file that the policy names could not be read. `==` ignores these.
    pub fn read_errors(&self) -> &BTreeMap<String, String> {
        &self.read_errors
    }

    /// The SHA-256, in hex, of the root's text and of the other files' paths and texts.
    pub fn compute_hash(&self) -> String {
        let others = self.files.iter().filter(|(name, _)| **name != self.root);
        let others = others.flat_map(|(name, text)| [name.as_str().into(), text.clone()]);
        let mut hasher = Sha256::new();
        for field in self.files.get(&self.root).cloned().into_iter().chain(others) {
            hasher.update((field.len() as u64).to_le_bytes());
            field.chunks().iter().for_each(|chunk| hasher.update(chunk.as_bytes()));
        }
        format!("{:x}", hasher.finalize())
    }

    /// Identifies the sources within one release. Unlike [`Self::compute_hash`], it reads no deferred text.
    pub fn hash_chunks(&self) -> u128 {
        let files =
            self.files.iter().map(|(name, text)| (name, Vec::from_iter(text.chunks().iter().map(|chunk| chunk.id()))));
        crate::hash_content(&postcard::to_stdvec(&(&self.root, Vec::from_iter(files))).expect("a vector is encoded"))
    }

    /// The empty span at the start of the root file.
    pub fn get_root_span(&self) -> Span {
        Span { file: self.files.keys().position(|name| *name == self.root).unwrap_or(0) as u32, start: 0, end: 0 }
    }

    /// The path of the span's file, as the user would open it.
    pub fn get_file_name(&self, span: Span) -> String {
        self.directory.join(Path::new(self.get_file(span).0)).display().to_string()
    }

    /// The whole text of the span's file.
    pub fn get_file_text(&self, span: Span) -> &str {
        self.get_file(span).1
    }

    /// The text of the span.
    pub fn get_text(&self, span: Span) -> &str {
        &self.get_file_text(span)[span.range()]
    }

    /// The file, lines and columns of the span.
    pub fn locate_span(&self, span: Span) -> Location {
        let (text, Range { start, end }) = (self.get_source_text(span), span.range());
        let [(line, column), (end_line, end_column)] = [start, end].map(|offset| locate_offset(text, offset));
        let text = sanitize_text(&text.get_range(start..text.floor_char_boundary(end.min(start + MAX_LOCATION_BYTES))));
        Location { file: sanitize_text(&self.get_file_name(span)), line, column, end_line, end_column, text }
    }

    /// The span's file.
    pub fn get_source_text(&self, span: Span) -> &SourceText {
        self.get_file(span).1
    }

    fn get_file(&self, span: Span) -> (&str, &SourceText) {
        static EMPTY: LazyLock<SourceText> = LazyLock::new(SourceText::default);
        self.files.iter().nth(span.file as usize).map_or((&self.root, &EMPTY), |(name, text)| (name, text))
    }
}

/// The line and column of `offset`.
fn locate_offset(text: &SourceText, offset: usize) -> (usize, usize) {
    let line_start = text.list_line_ends(0..offset).next_back();
    let before = text.get_range(line_start.unwrap_or(0)..offset);
    let before = if line_start.is_none() { before.trim_start_matches('\u{feff}') } else { &before };
    (1 + text.count_lines(0..offset), 1 + before.chars().count())
}

impl PartialEq for Sources {
    fn eq(&self, other: &Self) -> bool {
        self.root == other.root && self.files == other.files
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}:{}", self.file, self.line, self.column)
    }
}

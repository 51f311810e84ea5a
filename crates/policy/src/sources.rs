//! The text of a policy with its imports and prefix-list files, and positions in it.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::{SourceText, sanitize_text};

/// A self-contained policy: what clients send and the cluster stores. Compiling it reads no file.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sources {
    /// The key in `files` of the file with the `policy` declaration.
    pub root: String,
    /// The text of each file, by its `/`-separated relative path.
    #[schema(value_type = BTreeMap<String, String>)]
    pub files: BTreeMap<String, SourceText>,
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
    pub fn from_texts(root: impl Into<String>, files: BTreeMap<String, SourceText>) -> Self {
        Self { root: root.into(), files, ..Self::default() }
    }

    /// A policy of one file.
    pub fn from_text(name: impl Into<String>, text: impl Into<String>) -> Self {
        let name = name.into();
        Self::new(name.clone(), BTreeMap::from([(name, text.into())]))
    }

    /// The SHA-256, in hex, of the root's text and of the other files' paths and texts.
    pub fn compute_hash(&self) -> String {
        let root = self.files.get(&self.root).map(|text| &**text).into_iter();
        let others = self.files.iter().filter(|(name, _)| **name != self.root).flat_map(|(name, text)| [name, &**text]);
        let mut hasher = Sha256::new();
        for field in root.chain(others) {
            hasher.update((field.len() as u64).to_le_bytes());
            hasher.update(field);
        }
        format!("{:x}", hasher.finalize())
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
        let before = &self.get_file_text(span)[..span.start as usize];
        let (line, column) = advance_position((1, 1), before.trim_start_matches('\u{feff}'));
        let text = self.get_text(span);
        let (end_line, end_column) = advance_position((line, column), text);
        let file = sanitize_text(&self.get_file_name(span));
        Location { file, line, column, end_line, end_column, text: sanitize_text(text) }
    }

    fn get_file(&self, span: Span) -> (&str, &str) {
        self.files.iter().nth(span.file as usize).map_or((&self.root, ""), |(name, text)| (name, text))
    }
}

/// The line and column after `text`, which starts at the given ones.
fn advance_position((line, column): (usize, usize), text: &str) -> (usize, usize) {
    match memchr::memrchr(b'\n', text.as_bytes()) {
        Some(last) => (line + memchr::memchr_iter(b'\n', text.as_bytes()).count(), text[last..].chars().count()),
        None => (line, column + text.chars().count()),
    }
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

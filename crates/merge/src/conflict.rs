//! The result of a merge.

use crate::source_diff::abbreviate_text;
use std::fmt;

/// A merge reports only its first conflicts.
pub(crate) const MAX_CONFLICT_COUNT: usize = 10;
pub(crate) const MAX_EXCERPT_BYTES: usize = 200;

/// The indexes of the versions, for code that treats them alike.
pub(crate) const BASE: usize = 0;
pub(crate) const LOCAL: usize = 1;
pub(crate) const DEPLOYED: usize = 2;
pub(crate) const MERGED: usize = 3;

/// The inputs of a three-way merge.
#[derive(Clone, Copy, Debug)]
pub struct MergeVersions<T> {
    pub base: T,
    /// The edit of `base` that is to be merged.
    pub local: T,
    /// What others have made of `base`.
    pub deployed: T,
}

impl<T> MergeVersions<T> {
    pub fn map<U>(self, mut convert: impl FnMut(T) -> U) -> MergeVersions<U> {
        MergeVersions { base: convert(self.base), local: convert(self.local), deployed: convert(self.deployed) }
    }

    pub fn as_ref(&self) -> MergeVersions<&T> {
        MergeVersions { base: &self.base, local: &self.local, deployed: &self.deployed }
    }

    pub fn swap_sides(self) -> Self {
        Self { local: self.deployed, deployed: self.local, ..self }
    }
}

/// The result of a three-way merge.
#[derive(Clone, Debug)]
pub struct Merge<T> {
    /// Has both edits. At each conflict the local edit takes precedence.
    pub result: T,
    /// The first 10 conflicts.
    pub conflicts: Vec<Conflict>,
}

/// Two edits that cannot both apply, or whose order matters. A side that removed the text has no excerpt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    pub file: String,
    pub local: Option<Excerpt>,
    pub deployed: Option<Excerpt>,
}

/// The start of what one side wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt {
    /// Counted from 1. A row of an inventory is identified by its text instead.
    pub line: Option<usize>,
    pub text: String,
}

impl Excerpt {
    pub(crate) fn from_text(text: &str) -> Self {
        Self { line: None, text: abbreviate_text(text, MAX_EXCERPT_BYTES) }
    }

    pub(crate) fn format_with_file(&self, file: &str) -> String {
        format!("{file}{}: {}", self.line.map(|line| format!(":{line}")).unwrap_or_default(), self.text)
    }

    /// The line of `text` at the byte `offset`. A long line is shown from `offset`.
    pub(crate) fn from_offset(text: &str, offset: usize) -> Self {
        let line_start = text[..offset].rfind('\n').map_or(0, |index| index + 1);
        let start = if offset - line_start > MAX_EXCERPT_BYTES / 2 { offset } else { line_start };
        Self {
            line: Some(1 + text[..offset].matches('\n').count()),
            text: abbreviate_text(text[start..].lines().next().unwrap_or_default().trim(), MAX_EXCERPT_BYTES),
        }
    }
}

impl Conflict {
    /// A conflict between two edits of `file` that has no position.
    pub(crate) fn describe_file(file: &str, cause: &str) -> Self {
        let [local, deployed] = ["edited", &format!("edited, and {cause}")].map(|text| Some(Excerpt::from_text(text)));
        Self { file: file.to_owned(), local, deployed }
    }

    /// As [`Self::describe_file`], but with `cause` on the local side if `is_local`.
    pub(crate) fn describe_invalid_file(file: &str, cause: &str, is_local: bool) -> Self {
        let conflict = Self::describe_file(file, cause);
        if is_local { Self { local: conflict.deployed, deployed: conflict.local, ..conflict } } else { conflict }
    }
}

/// One indented line for each side.
impl fmt::Display for Conflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_side = |excerpt: &Option<Excerpt>| match excerpt {
            Some(excerpt) => excerpt.format_with_file(&self.file),
            None => format!("{}: removed", self.file),
        };
        write!(formatter, "  yours:  {}\n  theirs: {}", describe_side(&self.local), describe_side(&self.deployed))
    }
}

/// Merges an indivisible value. Returns `None` if the sides changed it differently.
pub(crate) fn merge_value<T: PartialEq>([base, local, deployed]: [T; 3]) -> Option<T> {
    if local == base { Some(deployed) } else { (deployed == base || deployed == local).then_some(local) }
}

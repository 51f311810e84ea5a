//! The line diff of two policies.

use crate::text_differences::{ChangedRegion, list_changed_regions};
use imara_diff::{Algorithm, Diff, InternedInput};
use itertools::Itertools;
use metaroute_policy::{SourceText, Sources};
use serde::{Deserialize, Serialize};
use std::{hash::Hash, ops::Range};
use utoipa::ToSchema;

/// Every verdict stores its diff.
const MAX_TEXT_BYTES: usize = 32 << 10;
/// A longer unchanged line is abbreviated, so that it does not displace the changed ones.
const MAX_CONTEXT_LINE_BYTES: usize = 200;
pub(crate) const CONTEXT_LINE_COUNT: usize = 3;

/// Bounds the memory of a diff or merge. More lines count as replaced.
pub(crate) const MAX_LINE_COUNT: usize = 2_100_000;

/// The difference between the files of two policies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceDiff {
    pub changed_file_count: usize,
    pub added_line_count: u32,
    pub removed_line_count: u32,
    /// A unified diff of at most 32 KiB.
    pub text: String,
    pub is_truncated: bool,
}

/// The text of one file in each of several policies. Root files correspond whatever their names.
pub(crate) struct FileVersions<'a, const N: usize> {
    /// `None` for the root.
    pub(crate) name: Option<&'a str>,
    pub(crate) texts: [Option<&'a SourceText>; N],
}

/// Lists every file of `policies`, the root first.
pub(crate) fn align_files<const N: usize>(policies: [&Sources; N]) -> impl Iterator<Item = FileVersions<'_, N>> {
    let texts = policies.map(|policy| policy.files.get(&policy.root));
    let mut files =
        policies.map(|policy| policy.files.iter().filter(move |(name, _)| **name != policy.root).peekable());
    let others = std::iter::from_fn(move || {
        let name = files.iter_mut().filter_map(|files| Some(files.peek()?.0)).min()?;
        let texts = files.each_mut().map(|files| files.next_if(|file| file.0 == name).map(|file| file.1));
        Some(FileVersions { name: Some(name.as_str()), texts })
    });
    std::iter::once(FileVersions { name: None, texts }).chain(others)
}

/// Whether the policies differ in more than the name of the root file.
pub fn has_changed_files(old: &Sources, new: &Sources) -> bool {
    align_files([old, new]).any(|file| file.texts[0] != file.texts[1])
}

impl SourceDiff {
    /// Compares `new` with `old`.
    pub fn compute(old: &Sources, new: &Sources) -> Self {
        Self::compare_files(old, new, align_files([old, new]))
    }

    /// Returns one diff for each file that differs, each with its own size limit.
    pub fn compute_by_file(old: &Sources, new: &Sources) -> Vec<Self> {
        let diffs = align_files([old, new]).map(|file| Self::compare_files(old, new, std::iter::once(file)));
        diffs.filter(|diff| diff.changed_file_count > 0).collect()
    }

    fn compare_files<'a>(old: &Sources, new: &Sources, files: impl Iterator<Item = FileVersions<'a, 2>>) -> Self {
        let mut result = Self::default();
        for FileVersions { name, texts } in files.filter(|file| file.texts[0] != file.texts[1]) {
            result.changed_file_count += 1;
            let regions = list_changed_regions(texts);
            let [old_count, new_count] = count_region_lines(&regions);
            if old_count.max(new_count) > MAX_LINE_COUNT {
                result.removed_line_count += old_count as u32;
                result.added_line_count += new_count as u32;
                result.is_truncated = true;
                continue;
            }
            if result.text.len() <= MAX_TEXT_BYTES {
                let old_name = texts[0].map_or("/dev/null", |_| name.unwrap_or(&old.root));
                let new_name = texts[1].map_or("/dev/null", |_| name.unwrap_or(&new.root));
                result.text += &format!("--- {old_name}\n+++ {new_name}\n");
            }
            for ChangedRegion { texts, skipped_line_counts, .. } in regions {
                let lines = texts.each_ref().map(|text| text.split_inclusive('\n').collect_vec());
                if result.text.len() > MAX_TEXT_BYTES && lines.iter().any(Vec::is_empty) {
                    result.removed_line_count += lines[0].len() as u32;
                    result.added_line_count += lines[1].len() as u32;
                    continue;
                }
                let diff = diff_sequences(lines.each_ref().map(|lines| lines.iter()));
                result.added_line_count += diff.count_additions();
                result.removed_line_count += diff.count_removals();
                if result.text.len() <= MAX_TEXT_BYTES {
                    result.append_hunks(&diff, &lines, skipped_line_counts);
                }
            }
        }
        result.is_truncated |= result.text.len() > MAX_TEXT_BYTES;
        result.text.truncate(result.text.floor_char_boundary(MAX_TEXT_BYTES));
        result
    }

    /// Appends `diff` in the unified format. The printer of `imara-diff` misnumbers a hunk near the start of a file.
    fn append_hunks(&mut self, diff: &Diff, [old, new]: &[Vec<&str>; 2], skipped_line_counts: [usize; 2]) {
        let format_range = |side: usize, range: Range<usize>| {
            format!("{},{}", skipped_line_counts[side] + range.start + usize::from(!range.is_empty()), range.len())
        };
        for changes in list_hunks(diff)
            .collect_vec()
            .chunk_by(|[left, _], [right, _]| right.start - left.end <= 2 * CONTEXT_LINE_COUNT)
        {
            let (first, last) = (&changes[0], &changes[changes.len() - 1]);
            let [before, after] = [first[0].start, old.len() - last[0].end].map(|count| count.min(CONTEXT_LINE_COUNT));
            let [old_range, new_range] =
                [0, 1].map(|side| format_range(side, first[side].start - before..last[side].end + after));
            self.text += &format!("@@ -{old_range} +{new_range} @@\n");
            let mut index = first[0].start - before;
            for [removed, added] in changes {
                self.append_lines(' ', &old[index..removed.start]);
                self.append_lines('-', &old[removed.clone()]);
                self.append_lines('+', &new[added.clone()]);
                index = removed.end;
            }
            self.append_lines(' ', &old[index..index + after]);
        }
    }

    fn append_lines(&mut self, marker: char, lines: &[&str]) {
        let max_bytes = if marker == ' ' { MAX_CONTEXT_LINE_BYTES } else { MAX_TEXT_BYTES };
        for line in lines {
            if self.text.len() <= MAX_TEXT_BYTES {
                self.text += &format!("{marker}{}\n", abbreviate_text(line.trim_end_matches(['\n', '\r']), max_bytes));
            }
        }
    }
}

pub(crate) fn diff_sequences<T: Hash + Eq>([old, new]: [impl Iterator<Item = T>; 2]) -> Diff {
    let mut input =
        InternedInput { before: Vec::new(), after: Vec::new(), interner: imara_diff::Interner::new(old.size_hint().0) };
    input.update_before(old);
    input.update_after(new);
    Diff::compute(Algorithm::Myers, &input)
}

/// Yields the removed and the added range of each change.
pub(crate) fn list_hunks(diff: &Diff) -> impl Iterator<Item = [Range<usize>; 2]> {
    diff.hunks().map(|hunk| [hunk.before, hunk.after].map(|range| range.start as usize..range.end as usize))
}

/// Replaces what follows the first `max_bytes` of `text` with an ellipsis.
pub(crate) fn abbreviate_text(text: &str, max_bytes: usize) -> String {
    let (start, rest) = text.split_at(text.floor_char_boundary(max_bytes));
    format!("{start}{}", if rest.is_empty() { "" } else { " ..." })
}

pub(crate) fn count_region_lines(regions: &[ChangedRegion]) -> [usize; 2] {
    [0, 1].map(|side| regions.iter().map(|region| count_lines(&region.texts[side])).sum())
}

pub(crate) fn count_lines(text: &str) -> usize {
    memchr::memchr_iter(b'\n', text.as_bytes()).count()
}

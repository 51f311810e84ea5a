//! The line diff of two policies.

use imara_diff::{Algorithm, BasicLineDiffPrinter, Diff, InternedInput, UnifiedDiffConfig};
use itertools::Itertools;
use metaroute_policy::Sources;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every verdict stores its diff.
const MAX_TEXT_BYTES: usize = 32 << 10;
/// A longer unchanged line is abbreviated, so that it does not displace the changed ones.
const MAX_CONTEXT_LINE_BYTES: usize = 200;

/// Bounds the memory of a diff. A file with more lines counts as replaced.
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
    pub(crate) texts: [Option<&'a str>; N],
}

/// Lists every file of `policies`, the root first.
pub(crate) fn align_files<const N: usize>(policies: [&Sources; N]) -> impl Iterator<Item = FileVersions<'_, N>> {
    let texts = policies.map(|policy| policy.files.get(&policy.root).map(String::as_str));
    let names = policies.into_iter().map(|policy| policy.files.keys().filter(move |name| **name != policy.root));
    let others = names.kmerge().dedup().map(move |name| FileVersions {
        name: Some(name.as_str()),
        texts: policies.map(|policy| policy.files.get(name).filter(|_| *name != policy.root).map(String::as_str)),
    });
    std::iter::once(FileVersions { name: None, texts }).chain(others)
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
            let [old_count, new_count] = texts.map(|text| count_lines(text.unwrap_or_default()));
            if old_count.max(new_count) > MAX_LINE_COUNT {
                result.removed_line_count += old_count as u32;
                result.added_line_count += new_count as u32;
                result.is_truncated = true;
                continue;
            }
            let input = InternedInput::new(texts[0].unwrap_or_default(), texts[1].unwrap_or_default());
            let diff = Diff::compute(Algorithm::Myers, &input);
            result.added_line_count += diff.count_additions();
            result.removed_line_count += diff.count_removals();
            if result.text.len() <= MAX_TEXT_BYTES {
                let old_name = texts[0].map_or("/dev/null", |_| name.unwrap_or(&old.root));
                let new_name = texts[1].map_or("/dev/null", |_| name.unwrap_or(&new.root));
                result.text += &format!("--- {old_name}\n+++ {new_name}\n");
                let printer = BasicLineDiffPrinter(&input.interner);
                result.append_hunks(&diff.unified_diff(&printer, UnifiedDiffConfig::default(), &input).to_string());
            }
        }
        result.is_truncated |= result.text.len() > MAX_TEXT_BYTES;
        result.text.truncate(result.text.floor_char_boundary(MAX_TEXT_BYTES));
        result
    }

    fn append_hunks(&mut self, hunks: &str) {
        for line in hunks.lines() {
            let max_bytes = if line.starts_with(' ') { MAX_CONTEXT_LINE_BYTES } else { usize::MAX };
            self.text += &abbreviate_text(line, max_bytes);
            self.text.push('\n');
        }
    }
}

/// Replaces what follows the first `max_bytes` of `text` with an ellipsis.
pub(crate) fn abbreviate_text(text: &str, max_bytes: usize) -> String {
    let (start, rest) = text.split_at(text.floor_char_boundary(max_bytes));
    format!("{start}{}", if rest.is_empty() { "" } else { " ..." })
}

pub(crate) fn count_lines(text: &str) -> usize {
    text.bytes().filter(|&byte| byte == b'\n').count()
}

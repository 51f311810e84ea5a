//! Shortens the versions of a large file before a merge, so that only the text around the edits is parsed.
//!
//! An earlier parse of the file gave *runs* of consecutive items. Where every version has the text of a run, the items
//! between its first and its last are replaced by a comment. The grammar is context-free, so if those two still parse as
//! neighbors in the same kind of list, the elided items belong between them.

use super::FileKind;
use super::tree::{Kind, Node, Tree};
use crate::source_diff::{MAX_LINE_COUNT, count_lines};
use crate::text_differences::list_differences;
use itertools::Itertools;
use memchr::memmem;
use metaroute_policy::{SourceText, TextBuilder};
use quick_cache::sync::Cache;
use std::array::from_fn;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};

/// The size of a run. Tests use short ones.
const RUN_BYTES: usize = if cfg!(test) { 64 } else { 4 << 10 };
const MIN_FILE_BYTES: usize = 8 * RUN_BYTES;
/// A larger item has runs of its own.
const MAX_ITEM_BYTES: usize = 32 * RUN_BYTES;
/// A run is found by this many of its first bytes.
const SEARCH_KEY_BYTES: usize = 128;
/// The search for runs ends once it has read each version this many times.
const MAX_SCAN_COUNT: usize = 64;
/// How far a run is searched for beyond the position that the previous run implies.
const MAX_SHIFT_BYTES: usize = 1 << 20;

/// By file name, which is empty for the root.
static OUTLINES: LazyLock<Cache<String, Arc<Outline>>> = LazyLock::new(|| Cache::new(4));

/// Some version of a file, with its runs in order. Consecutive runs of one list share an item.
struct Outline {
    text: SourceText,
    runs: Vec<Run>,
    /// The bytes that all merges so far could not elide because their bases differ from `text`.
    missed_byte_count: AtomicUsize,
}

/// Byte offsets in [`Outline::text`].
#[derive(Clone)]
struct Run {
    kind: Kind,
    bytes: Range<usize>,
    /// From the start of the second item to the start of the last.
    middle: Range<usize>,
    /// The line numbers of the ends of `middle`.
    lines: Range<usize>,
}

/// Three versions of a file without the middles of their common runs.
pub(super) struct Elision {
    pub(super) texts: [String; 3],
    outline: Arc<Outline>,
    /// Each run, with its offset in each of `texts`.
    runs: Vec<(Run, [usize; 3])>,
}

impl Elision {
    /// Returns `None` if the file is small or has a syntax error.
    pub(super) fn compute(name: &str, kind: FileKind, texts: [&SourceText; 3]) -> Option<Self> {
        let base = Some(texts[0])
            .filter(|base| base.len() >= MIN_FILE_BYTES && base.count_lines(0..base.len()) <= MAX_LINE_COUNT)?;
        let load_outline =
            || OUTLINES.get_or_insert_with(name, || Outline::build(kind, base).map(Arc::new).ok_or(())).ok();
        let elision = Self::from_outline(load_outline()?, texts);
        // A merge parses four versions, so the outline is replaced once it has cost as much as a new one.
        if elision.outline.missed_byte_count.load(Ordering::Relaxed) < base.len() / 4 {
            return Some(elision);
        }
        OUTLINES.remove(name);
        Some(Self::from_outline(load_outline()?, texts))
    }

    fn from_outline(outline: Arc<Outline>, texts: [&SourceText; 3]) -> Self {
        let offsets = texts.map(|text| outline.locate_runs(text));
        let missed_runs = outline.runs.iter().zip(&offsets[0]).filter(|(_, offset)| offset.is_none());
        let missed_bytes = texts[0].len() + missed_runs.map(|(run, _)| run.middle.len()).sum::<usize>();
        outline.missed_byte_count.fetch_add(missed_bytes.saturating_sub(outline.text.len()), Ordering::Relaxed);
        let common = outline.runs.iter().enumerate().filter_map(|(index, run)| {
            Some((run.clone(), [offsets[0][index]?, offsets[1][index]?, offsets[2][index]?]))
        });
        #[expect(clippy::result_large_err, reason = "`coalesce` returns two separate items as an error")]
        let joined = common.coalesce(|(left, left_offsets), (right, right_offsets)| {
            let distance = right.bytes.start - left.bytes.start;
            if left.middle.end != right.bytes.start || left_offsets.map(|offset| offset + distance) != right_offsets {
                return Err(((left, left_offsets), (right, right_offsets)));
            }
            Ok((
                Run {
                    bytes: left.bytes.start..right.bytes.end,
                    middle: left.middle.start..right.middle.end,
                    lines: left.lines.start..right.lines.end,
                    ..left
                },
                left_offsets,
            ))
        });
        let (mut shortened, mut cursors, mut runs) = (<[String; 3]>::default(), [0; 3], Vec::new());
        for (run, offsets) in joined {
            let (marker, first_length) = (run.format_marker(), run.middle.start - run.bytes.start);
            let offsets = from_fn(|side| {
                shortened[side].extend([&*texts[side].get_range(cursors[side]..offsets[side] + first_length), &marker]);
                cursors[side] = offsets[side] + first_length + run.middle.len();
                shortened[side].len() - marker.len() - first_length
            });
            runs.push((run, offsets));
        }
        (0..3).for_each(|side| shortened[side] += &texts[side].get_range(cursors[side]..texts[side].len()));
        Self { texts: shortened, outline, runs }
    }

    /// Whether the ends of each run are neighbors in each of `trees`, which are those of [`Self::texts`].
    pub(super) fn is_valid(&self, trees: &[Tree; 3]) -> bool {
        self.runs.iter().all(|(run, offsets)| {
            let distance = run.middle.start - run.bytes.start + run.format_marker().len();
            trees
                .iter()
                .zip(offsets)
                .all(|(tree, &offset)| has_neighbors(tree, &tree.root, run.kind, [offset, offset + distance]))
        })
    }

    /// Puts the elided items into `merged`. Returns `None` if the merge has separated the ends of a run.
    pub(super) fn restore_runs(&self, mut merged: &str) -> Option<SourceText> {
        let text = &self.outline.text;
        let mut restored = TextBuilder::default();
        for (run, _) in &self.runs {
            let ends =
                [run.bytes.start..run.middle.start, run.middle.end..run.bytes.end].map(|range| text.get_range(range));
            let stub = ends.join(&run.format_marker());
            let offset = memmem::find_iter(merged.as_bytes(), &stub).exactly_one().ok()?;
            restored.push_str(&merged[..offset]);
            restored.push_range(text, run.bytes.start..run.middle.end);
            merged = &merged[offset + stub.len() - ends[1].len()..];
        }
        restored.push_str(merged);
        Some(restored.finish())
    }
}

impl Run {
    /// Returns the comment that replaces the middle. It keeps the numbers of the following lines: `\r` only ends it.
    fn format_marker(&self) -> String {
        format!("#elided-{}\r{}", self.middle.start, "\n".repeat(self.lines.len()))
    }
}

impl Outline {
    fn build(kind: FileKind, source: &SourceText) -> Option<Self> {
        let text = &*source.to_text();
        let (tree, mut runs) =
            (Tree::parse_large_nodes(text, kind == FileKind::PrefixFile, MAX_ITEM_BYTES)?, Vec::new());
        collect_runs(&tree, &tree.root, &mut runs);
        let (mut offset, mut line) = (0, 0);
        let mut find_line = |next_offset| {
            line += count_lines(&text[std::mem::replace(&mut offset, next_offset)..next_offset]);
            line
        };
        runs.iter_mut().for_each(|run| run.lines = find_line(run.middle.start)..find_line(run.middle.end));
        Some(Self { text: source.clone(), runs, missed_byte_count: AtomicUsize::new(0) })
    }

    /// Returns the offset in `text` of each run that it has. The offsets ascend, and the middles do not overlap.
    fn locate_runs(&self, text: &SourceText) -> Vec<Option<usize>> {
        let differences = list_differences([&self.text, text]);
        // Returns the offset in `text` after the run, or after a difference at its end, and whether the run has no difference.
        let map_end = |run: &Run| match differences[..differences.partition_point(|[old, _]| old.start < run.bytes.end)]
        {
            [.., [ref old, ref new]] => (new.end + run.bytes.end.saturating_sub(old.end), old.end <= run.bytes.start),
            [] => (run.bytes.end, true),
        };
        // The end of the last middle that was found, in `text` and in the outline.
        let (mut cursor, mut outline_cursor, mut remaining_bytes) = (0, 0, MAX_SCAN_COUNT * text.len());
        let mut offsets = Vec::with_capacity(self.runs.len());
        for runs in self.runs.chunk_by(|left, right| map_end(left).1 == map_end(right).1) {
            let (start, (end, is_unchanged)) = (cursor, map_end(&runs[runs.len() - 1]));
            let searched = text.list_slices(start..if is_unchanged { start } else { end }).collect_vec().concat();
            offsets.extend(runs.iter().map(|run| {
                let offset = if is_unchanged {
                    Some(map_end(run).0 - run.bytes.len()).filter(|&offset| offset >= cursor)?
                } else {
                    let (expected, rest) = (self.text.get_range(run.bytes.clone()), &searched[cursor - start..]);
                    let window =
                        (run.bytes.end - outline_cursor + MAX_SHIFT_BYTES).min(rest.len()).min(remaining_bytes);
                    let key = &expected.as_bytes()[..SEARCH_KEY_BYTES.min(expected.len())];
                    let distance = memmem::find_iter(&rest[..window], key)
                        .find(|&distance| rest[distance..].starts_with(expected.as_bytes()));
                    remaining_bytes -= distance.unwrap_or(window);
                    cursor + distance?
                };
                (cursor, outline_cursor) = (offset + run.middle.end - run.bytes.start, run.middle.end);
                Some(offset)
            }));
        }
        offsets
    }
}

fn collect_runs(tree: &Tree, node: &Node, runs: &mut Vec<Run>) {
    let get_start = |index: usize| tree.get_offset(node.children[index].tokens.start);
    let mut first = 0;
    for (index, child) in node.children.iter().enumerate() {
        if !node.is_list() || tree.get_text(&child.tokens).len() >= MAX_ITEM_BYTES {
            collect_runs(tree, child, runs);
            first = index + 1;
        } else if index >= first + 2 && get_start(index) - get_start(first) >= RUN_BYTES {
            let end = tree.tokens[child.tokens.end - 1].span.end as usize;
            runs.push(Run {
                kind: node.kind,
                bytes: get_start(first)..end,
                middle: get_start(first + 1)..get_start(index),
                lines: 0..0,
            });
            first = index;
        }
    }
}

/// Whether a list of `kind` within `node` has consecutive items that start at `offsets`.
fn has_neighbors(tree: &Tree, node: &Node, kind: Kind, offsets: [usize; 2]) -> bool {
    let get_start = |child: &Node| tree.get_offset(child.tokens.start);
    let Some(index) = node.children.partition_point(|child| get_start(child) <= offsets[0]).checked_sub(1) else {
        return false;
    };
    (node.kind == kind && node.children[index..].iter().take(2).map(get_start).eq(offsets))
        || has_neighbors(tree, &node.children[index], kind, offsets)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MergeVersions, merge_sources};
    use metaroute_policy::Sources;
    use proptest::prelude::*;

    fn list_lines() -> Vec<String> {
        let sections = [
            ("let a =", "if n.asn == @ then add 1 else", "keep"),
            ("let b = [", "@::/16, # c", "]"),
            ("policy p = filter(h) {", "deny n.asn == @", "}"),
        ];
        let list_section = |(start, item, end): (&str, &'static str, &str)| {
            [start.to_owned()]
                .into_iter()
                .chain((1000..1200).map(|number| item.replace('@', &number.to_string())))
                .chain([end.to_owned()])
        };
        sections.into_iter().flat_map(list_section).collect()
    }

    proptest! {
        #[test]
        fn edits_of_a_large_file_merge_after_parsing_a_small_part(indexes in prop::array::uniform2(0..606_usize)) {
            let mut versions: [_; 4] = from_fn(|_| list_lines());
            prop_assume!(indexes.iter().all(|&index| versions[0][index].contains('1')));
            for (side, index) in [1, 2].into_iter().zip(indexes) {
                let edited = versions[0][index].replacen('1', &(side + 1).to_string(), 1);
                (versions[side][index], versions[3][index]) = (edited.clone(), edited);
            }
            let [base, local, deployed, expected] = versions.map(|lines| SourceText::from(lines.join("\n")));
            let elision = Elision::compute("large.mr", FileKind::Module, [&base, &local, &deployed]).unwrap();
            prop_assert!(elision.texts[1].len() < local.len() / 5);
            prop_assert!(elision.is_valid(&elision.texts.each_ref().map(|text| Tree::parse(text, false).unwrap())));
            prop_assert_eq!(elision.restore_runs(&elision.texts[1]), Some(local.clone()));

            let [base, local, deployed] = [base, local, deployed].map(|text| Sources::from_text("large.mr", text.as_str()));
            let merge = merge_sources(MergeVersions { base, local, deployed }.as_ref());
            if indexes[0] == indexes[1] {
                prop_assert_eq!(merge.conflicts[0].local.as_ref().unwrap().line, Some(indexes[0] + 1));
            } else {
                prop_assert_eq!((merge.conflicts, &merge.result.files["large.mr"]), (Vec::new(), &expected));
            }
        }
    }

    #[test]
    fn the_parsed_part_does_not_grow_with_the_history() {
        let mut lines = Vec::from_iter((1000..3000).map(|number| format!("deny n.asn == {number}\n")));
        let measure_percentage = |index: usize| {
            lines[index] = lines[index].replace("==", "!=");
            let text = SourceText::from(format!("policy p = filter(h) {{\n{}}}", lines.concat()));
            100 * Elision::compute("history.mr", FileKind::Module, [&text; 3]).unwrap().texts[0].len() / text.len()
        };
        let percentage = (0..2000).step_by(20).map(measure_percentage).max().unwrap();
        assert!(percentage < 15, "{percentage}% of the file was parsed");
    }

    #[test]
    fn a_run_whose_text_is_in_another_context_is_invalid() {
        let base = format!("let a = [\n{}\n]", (1..400).map(|number| format!("{number}::/16")).join(", "));
        let [commented, base] = [base.replace("[\n", "[\n# "), base].map(SourceText::from);
        let elision = Elision::compute("context.mr", FileKind::Module, [&base, &commented, &base]).unwrap();
        assert!(!elision.is_valid(&elision.texts.each_ref().map(|text| Tree::parse(text, false).unwrap())));
    }
}

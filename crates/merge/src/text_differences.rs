//! Where two versions of a file differ. The chunks that they share are not read.

use crate::source_diff::{CONTEXT_LINE_COUNT, diff_sequences, list_hunks};
use metaroute_policy::{SourceText, TextChunk};
use std::array::from_fn;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

/// Returns ascending pairs of an old and a new range of bytes. The texts are equal outside them.
pub(crate) fn list_differences(texts: [&SourceText; 2]) -> Vec<[Range<usize>; 2]> {
    const BLOCK_BYTES: usize = 64;
    let trim_hunk = |hunk: [Range<usize>; 2]| {
        let ranges: [_; 2] = from_fn(|side| {
            texts[side].get_chunk_offset(hunk[side].start)..texts[side].get_chunk_offset(hunk[side].end)
        });
        let changed: [_; 2] = from_fn(|side| texts[side].get_range(ranges[side].clone()));
        let [old, new] = changed.each_ref().map(|text| text.as_bytes());
        let count_equal = |(left, right): (&[u8], &[u8])| (left == right).then_some(left.len());
        let prefix: usize = old.chunks(BLOCK_BYTES).zip(new.chunks(BLOCK_BYTES)).map_while(count_equal).sum();
        let suffix: usize =
            old[prefix..].rchunks(BLOCK_BYTES).zip(new[prefix..].rchunks(BLOCK_BYTES)).map_while(count_equal).sum();
        ranges.map(|range| range.start + prefix..range.end - suffix)
    };
    list_hunks(&diff_sequences(texts.map(|text| text.chunks().iter().map(TextChunk::id)))).map(trim_hunk).collect()
}

/// The old and the new lines around some differences.
pub(crate) struct ChangedRegion<'a> {
    pub(crate) texts: [Cow<'a, str>; 2],
    pub(crate) skipped_line_counts: [usize; 2],
    pub(crate) old_offset: usize,
}

/// Returns the regions in order. A missing file is empty.
pub(crate) fn list_changed_regions(texts: [Option<&SourceText>; 2]) -> Vec<ChangedRegion<'_>> {
    static EMPTY: LazyLock<SourceText> = LazyLock::new(SourceText::default);
    let (texts @ [old, _], mut regions) = (texts.map(|text| text.unwrap_or(&EMPTY)), Vec::<[Range<usize>; 2]>::new());
    let add_context = |range: &Range<usize>| {
        let start = old.list_line_ends(0..range.start).nth_back(CONTEXT_LINE_COUNT).unwrap_or(0);
        start..old.list_line_ends(range.end..old.len()).nth(CONTEXT_LINE_COUNT).unwrap_or(old.len())
    };
    for ranges in list_differences(texts) {
        match regions.last_mut() {
            Some(last) if old.count_lines(last[0].end..ranges[0].start) <= 2 * CONTEXT_LINE_COUNT + 1 => {
                (last[0].end, last[1].end) = (ranges[0].end, ranges[1].end);
            }
            _ => regions.push(ranges),
        }
    }
    let read_region = |ranges: [Range<usize>; 2]| {
        let lines = add_context(&ranges[0]);
        let (before, after) = (ranges[0].start - lines.start, lines.end - ranges[0].end);
        ChangedRegion {
            old_offset: lines.start,
            texts: from_fn(|side| texts[side].get_range(ranges[side].start - before..ranges[side].end + after)),
            skipped_line_counts: from_fn(|side| texts[side].count_lines(0..ranges[side].start - before)),
        }
    };
    regions.into_iter().map(read_region).collect()
}

#[cfg(test)]
mod tests {
    use crate::{ItemDiff, SourceDiff};
    use metaroute_policy::Sources;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(30))]

        #[test]
        fn scattered_insertions_have_their_line_numbers(indexes in prop::collection::btree_set(1..4_000_usize, 1..6)) {
            let old = Vec::from_iter((0..40_000).map(|index| format!("deny règle_{index}\n")));
            let (mut new, mut expected) = (old.clone(), "--- a.mr\n+++ a.mr\n".to_owned());
            for (count, index) in indexes.iter().map(|index| 10 * index).enumerate() {
                new.insert(index + count, format!("deny new_{count}\n"));
                let [before, after] = [index - 3, index].map(|start| old[start..start + 3].join(" "));
                expected += &format!("@@ -{},6 +{},7 @@\n {before}+deny new_{count}\n {after}", index - 2, index + count - 2);
            }
            let [old, new] = [old, new].map(|lines| Sources::from_text("a.mr", lines.concat()));
            prop_assert_eq!(SourceDiff::compute(&old, &new).text, expected);
            let describe = |(count, index)| format!("a.mr:{}: deny new_{count}", 10 * index + count + 1);
            let expected = Vec::from_iter(indexes.iter().enumerate().map(describe));
            prop_assert_eq!(Vec::from_iter(ItemDiff::from_sources(&new, &old).lines.iter().map(ToString::to_string)), expected);
        }
    }
}

//! Merges a large data file that has one record on each line, by parsing only the lines that changed.

use super::records::merge_records;
use crate::source_diff::{diff_sequences, list_hunks};
use crate::text_differences::list_changed_regions;
use itertools::Itertools;
use metaroute_policy::{DataFile, SourceText, TextBuilder};
use std::collections::BTreeMap;

/// A smaller file is parsed whole, and written in its standard form.
const MIN_FILE_BYTES: usize = 64 << 10;

/// The change of one side. Each line has its line end.
#[derive(Default)]
struct LineEdit {
    /// By the offset in the base.
    removed: BTreeMap<usize, String>,
    /// Each with the offset in the base before which it is inserted.
    added: Vec<(usize, String)>,
}

impl LineEdit {
    fn compute(base: &SourceText, edited: &SourceText) -> Self {
        let mut edit = Self::default();
        for region in list_changed_regions([Some(base), Some(edited)]) {
            let [old, new] = region.texts.each_ref().map(|text| text.split_inclusive('\n').collect_vec());
            let mut offsets = vec![region.old_offset];
            old.iter().for_each(|line| offsets.push(offsets[offsets.len() - 1] + line.len()));
            for [removed, added] in list_hunks(&diff_sequences([old.iter(), new.iter()])) {
                edit.added.extend(added.map(|index| (offsets[removed.end], new[index].to_owned())));
                edit.removed.extend(removed.map(|index| (offsets[index], old[index].to_owned())));
            }
        }
        edit
    }
}

/// Returns `None` if the file must be merged whole: it is small, the edits conflict, or one changes more than the records
/// before the last. The lines of a sorted file stay sorted.
pub(super) fn merge_record_lines(name: &str, [base, local, deployed]: [&SourceText; 3]) -> Option<SourceText> {
    if base.len() < MIN_FILE_BYTES {
        return None;
    }
    // Only a record has a prefix.
    let list_lines = || [0].into_iter().chain(base.list_line_ends(0..base.len()));
    let find_record = |(start, end): (usize, usize)| {
        base.get_range(start.min(end)..start.max(end)).contains('/').then_some(start.min(end))
    };
    let first = list_lines().tuple_windows().find_map(find_record)?;
    let last = [base.len()].into_iter().chain(list_lines().rev()).tuple_windows().find_map(find_record)?;
    let (head, tail) = (base.get_range(0..first), base.get_range(last..base.len()));
    let format_file = |lines: &mut dyn Iterator<Item = &String>| format!("{head}{}{tail}", lines.format(""));

    let edits = [local, deployed].map(|edited| LineEdit::compute(base, edited));
    let removed =
        BTreeMap::from_iter(edits.iter().flat_map(|edit| &edit.removed).map(|(offset, line)| (*offset, line)));
    let added = edits.iter().flat_map(|edit| &edit.added).map(|(offset, line)| (*offset, line));
    let is_record = |line: &str| {
        line.contains('/') && (!head.contains('{') || (line.trim().starts_with('{') && line.trim().ends_with("},")))
    };
    let mut changes = removed.iter().map(|(offset, line)| (*offset, *line)).chain(added.clone());
    (changes.all(|(offset, line)| (first..=last).contains(&offset) && is_record(line)) && !removed.contains_key(&last))
        .then_some(())?;
    let [local, deployed] = edits.each_ref().map(|edit| {
        let kept = removed.iter().filter(|(offset, _)| !edit.removed.contains_key(offset)).map(|(_, line)| *line);
        format_file(&mut kept.chain(edit.added.iter().map(|(_, line)| line)))
    });
    let merge = merge_records(name, [&format_file(&mut removed.values().copied()), &local, &deployed]).ok()?;
    merge.conflicts.is_empty().then_some(())?;

    let skip_removed =
        |offset| std::iter::successors(Some(offset), |offset| Some(offset + removed.get(offset)?.len())).last();
    let mut insertions = BTreeMap::<usize, Vec<&String>>::from_iter(removed.keys().map(|offset| (*offset, Vec::new())));
    for (offset, lines) in &added.chunk_by(|(offset, _)| *offset) {
        insertions.entry(skip_removed(offset)?).or_default().extend(lines.map(|(_, line)| line));
    }
    let lines = insertions.values().flatten().copied().collect_vec();
    let files =
        DataFile::parse_each(name, &lines.iter().map(|line| format_file(&mut [*line].into_iter())).collect_vec());
    // The last record is the greatest of a sorted file.
    let records =
        BTreeMap::from_iter(lines.into_iter().zip(files.into_iter().map(|file| file.ok()?.records.pop_first())));
    let (mut merged, mut cursor) = (TextBuilder::default(), 0);
    for (offset, mut lines) in insertions {
        merged.push_range(base, cursor..offset);
        lines.sort_by_key(|line| records[line]);
        lines.into_iter().dedup().for_each(|line| merged.push_str(line));
        cursor = offset + removed.get(&offset).map_or(0, |line| line.len());
    }
    merged.push_range(base, cursor..base.len());
    Some(merged.finish())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(60))]

        /// Each side toggles the records with `numbers`, of which the base has the even ones.
        #[test]
        fn the_lines_merge_as_the_whole_files_do(numbers in prop::array::uniform2(prop::collection::btree_set(0..40_u32, 1..12))) {
            for (name, template, record, separator) in [
                ("vrps.csv", "ASN,IP Prefix,Max Length\n@\n", "AS1,2001:db8:@::/48,48", "\n"),
                ("list.json", "{ \"NN\": [\n@\n] }", r#"  { "prefix": "2001:db8:@::\/48", "exact": true }"#, ",\n"),
            ] {
                let base = BTreeSet::from_iter((0..8000).step_by(2));
                let texts = [base.clone(), &base ^ &numbers[0], &base ^ &numbers[1]].map(|numbers| {
                    template.replace('@', &numbers.iter().map(|number| record.replace('@', &(1000 + number).to_string())).join(separator))
                });
                let expected = merge_records(name, texts.each_ref().map(String::as_str)).unwrap().result;
                let merged = merge_record_lines(name, texts.map(SourceText::from).each_ref()).unwrap();
                prop_assert_eq!(DataFile::parse(name, &merged), DataFile::parse(name, &expected));
                prop_assert!(name == "list.json" || merged == expected);
            }
        }
    }
}

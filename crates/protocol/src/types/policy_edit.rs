//! A policy as its difference from a committed version, for a client that has that version's files.

use crate::byte_patch::BytePatch;
use itertools::{
    EitherOrBoth::{Both, Left, Right},
    Itertools,
};
use metaroute_policy::{SourceText, Sources, TextBuilder, TextChunk};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use utoipa::ToSchema;

/// The files in which a policy differs from that of `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyEdit {
    pub version: u64,
    pub root: String,
    /// The parts of each new text. Null for a removed file.
    #[schema(value_type = BTreeMap<String, Vec<TextPart>>)]
    pub files: BTreeMap<String, Option<Vec<TextPart>>>,
}

/// A part of the text of an edited file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum TextPart {
    /// The start and the end of a range of the old text, in bytes of UTF-8.
    Old([usize; 2]),
    New(String),
}

fn list_parts(old: &str, new: &str) -> Vec<TextPart> {
    let mut patch = BytePatch::default();
    patch.add_difference(0, old.as_bytes(), new.as_bytes());
    let (mut parts, mut offset, mut listed_length) = (Vec::new(), 0, 0);
    for (range, inserted) in patch.0 {
        // The range may start or end inside a character.
        let (start, end) = (new.ceil_char_boundary(offset), new.floor_char_boundary(offset + range.len()));
        if start < end {
            parts.extend((listed_length < start).then(|| TextPart::New(new[listed_length..start].to_owned())));
            parts.push(TextPart::Old([start, end].map(|bound| range.start + bound - offset)));
            listed_length = end;
        }
        offset += range.len() + inserted.len();
    }
    parts.extend((listed_length < new.len()).then(|| TextPart::New(new[listed_length..].to_owned())));
    parts
}

/// As [`list_parts`], but reads only the chunks that the texts do not share.
fn compare_texts(old: &SourceText, new: &SourceText) -> Vec<TextPart> {
    let old_indexes: HashMap<_, _> = old.chunks().iter().map(TextChunk::id).zip(0..).collect();
    let shared = (0..).zip(new.chunks()).filter_map(|(index, chunk)| Some([*old_indexes.get(&chunk.id())?, index]));
    let (mut parts, mut starts) = (Vec::new(), [0, 0]);
    for ends in shared.chain([[old.chunks().len(), new.chunks().len()]]) {
        if ends[0] < starts[0] {
            continue;
        }
        let [old_text, new_text] = [(old, 0), (new, 1)]
            .map(|(text, side)| text.get_range(text.get_chunk_offset(starts[side])..text.get_chunk_offset(ends[side])));
        parts.extend(list_parts(&old_text, &new_text).into_iter().map(|part| match part {
            TextPart::Old(range) => TextPart::Old(range.map(|bound| old.get_chunk_offset(starts[0]) + bound)),
            part => part,
        }));
        starts = ends.map(|end| end + 1);
        let get_range = || TextPart::Old([ends[0], starts[0]].map(|index| old.get_chunk_offset(index)));
        parts.extend((ends[0] < old.chunks().len()).then(get_range));
    }
    let join_ranges = |left, right| match (left, right) {
        (TextPart::Old([start, middle]), TextPart::Old([next, end])) if middle == next => {
            Ok(TextPart::Old([start, end]))
        }
        pair => Err(pair),
    };
    parts.into_iter().coalesce(join_ranges).collect()
}

/// Returns `None` unless the ranges are in `old`, in ascending order and at the boundaries of characters.
fn join_parts(old: &SourceText, parts: &[TextPart]) -> Option<SourceText> {
    let (mut builder, mut min_start) = (TextBuilder::default(), 0);
    for part in parts {
        match *part {
            TextPart::New(ref text) => builder.push_str(text),
            TextPart::Old([start, end]) => {
                let is_valid = [min_start, start, end, old.len()].is_sorted()
                    && [start, end].iter().all(|&offset| old.floor_char_boundary(offset) == offset);
                is_valid.then(|| builder.push_range(old, start..end))?;
                min_start = end;
            }
        }
    }
    Some(builder.finish())
}

impl PolicyEdit {
    /// `old` is the policy of `version`.
    pub fn compute(version: u64, old: &Sources, new: &Sources) -> Self {
        let pairs =
            old.files.iter().merge_join_by(new.files.iter(), |(old_name, _), (new_name, _)| old_name.cmp(new_name));
        let files = pairs.filter_map(|pair| match pair {
            Left((name, _)) => Some((name.clone(), None)),
            Right((name, text)) => Some((name.clone(), Some(vec![TextPart::New(text.to_string())]))),
            Both((_, old), (name, new)) => (old != new).then(|| (name.clone(), Some(compare_texts(old, new)))),
        });
        Self { version, root: new.root.clone(), files: files.collect() }
    }

    /// `old` is the policy of `version`. The edited files of the result are normalized.
    pub fn apply(self, old: &Sources) -> anyhow::Result<Sources> {
        let mut edited = BTreeMap::new();
        for (name, edit) in self.files.iter().filter_map(|(name, edit)| Some((name, edit.as_ref()?))) {
            let text = join_parts(&old.files.get(name).cloned().unwrap_or_default(), edit).ok_or_else(|| {
                anyhow::anyhow!(
                    "the ranges do not fit the file {name} of version {}, or are not ascending",
                    self.version
                )
            })?;
            edited.insert(name.clone(), text);
        }
        let edited = Sources::from_texts(&self.root, edited.into()).normalize_files();
        let mut files = old.files.clone();
        self.files.keys().for_each(|name| _ = files.remove(name));
        edited.files.into_iter().for_each(|(name, text)| _ = files.insert(name, text));
        Ok(Sources::from_texts(self.root, files))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_round_trips_wherever_it_splits_a_character() {
        for padding in 0..130 {
            let [old, new] = [("é", "removed.txt"), ("è", "added.txt")].map(|(text, other)| {
                let text = format!("{}{}{text}{}", "a".repeat(padding), "規".repeat(100), "則".repeat(100 + padding));
                Sources::new("a.mr", [("a.mr".to_owned(), text), (other.to_owned(), "x".to_owned())].into())
            });
            assert_eq!(PolicyEdit::compute(1, &old, &new).apply(&old).unwrap(), new);
        }
    }

    #[test]
    fn scattered_changes_of_a_large_file_are_small() {
        let [old, new] = [1000, 1001].map(|divisor| {
            String::from_iter(
                (0..50_000).filter(|index| index % divisor > 0).map(|index| format!("AS{index},10.0.0.0/8\n")),
            )
        });
        let parts = compare_texts(&old.as_str().into(), &new.as_str().into());
        assert!(crate::encode_value(&parts).len() < new.len() / 20);
        assert!(join_parts(&old.into(), &parts) == Some(new.into()));
    }

    #[test]
    fn ranges_that_overlap_or_split_a_character_are_refused() {
        for ranges in [&[[0, 2]][..], &[[2, 4]], &[[3, 1]], &[[0, 5]], &[[0, usize::MAX]], &[[0, 3], [1, 4]]] {
            assert_eq!(join_parts(&"aéb".into(), &Vec::from_iter(ranges.iter().copied().map(TextPart::Old))), None);
        }
    }
}

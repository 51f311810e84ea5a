//! A policy as its difference from a committed version, for a client that has that version's files.

use metaroute_policy::{SourceText, Sources, TextBuilder};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// The files in which a policy differs from that of `version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyEdit {
    pub version: u64,
    pub root: String,
    /// Null for a removed file.
    #[schema(value_type = BTreeMap<String, TextEdit>)]
    pub files: BTreeMap<String, Option<TextEdit>>,
}

/// A file's text: the start of its old text, `text`, and the end of its old text. Lengths are in bytes of UTF-8.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TextEdit {
    pub start_length: usize,
    pub text: String,
    pub end_length: usize,
}

impl TextEdit {
    fn compute(old: &str, new: &str) -> Self {
        let is_equal = |(left, right): &(u8, u8)| left == right;
        let start_length = new.floor_char_boundary(old.bytes().zip(new.bytes()).take_while(is_equal).count());
        let (old, new) = (&old[start_length..], &new[start_length..]);
        let end =
            new.ceil_char_boundary(new.len() - old.bytes().rev().zip(new.bytes().rev()).take_while(is_equal).count());
        Self { start_length, text: new[..end].to_owned(), end_length: new.len() - end }
    }

    fn apply(&self, old: &SourceText) -> Option<SourceText> {
        let end_offset = old.len().checked_sub(self.end_length).filter(|&offset| offset >= self.start_length)?;
        [self.start_length, end_offset].iter().all(|&offset| old.floor_char_boundary(offset) == offset).then(|| {
            let mut builder = TextBuilder::default();
            builder.push_range(old, 0..self.start_length);
            builder.push_str(&self.text);
            builder.push_range(old, end_offset..old.len());
            builder.finish()
        })
    }
}

impl PolicyEdit {
    /// `old` is the policy of `version`.
    pub fn compute(version: u64, old: &Sources, new: &Sources) -> Self {
        let removed = old.files.keys().filter(|name| !new.files.contains_key(*name)).map(|name| (name.clone(), None));
        let edited = new.files.iter().filter(|&(name, text)| old.files.get(name) != Some(text)).map(|(name, text)| {
            let old_text = old.files.get(name).map(SourceText::to_text).unwrap_or_default();
            (name.clone(), Some(TextEdit::compute(&old_text, &text.to_text())))
        });
        Self { version, root: new.root.clone(), files: removed.chain(edited).collect() }
    }

    /// `old` is the policy of `version`. The edited files of the result are normalized.
    pub fn apply(self, old: &Sources) -> anyhow::Result<Sources> {
        let mut edited = BTreeMap::new();
        for (name, edit) in self.files.iter().filter_map(|(name, edit)| Some((name, edit.as_ref()?))) {
            let text = edit.apply(&old.files.get(name).cloned().unwrap_or_default()).ok_or_else(|| {
                anyhow::anyhow!("start_length and end_length do not fit the file {name} of version {}", self.version)
            })?;
            edited.insert(name.clone(), text);
        }
        let edited = Sources::from_texts(&self.root, edited.into()).normalize_files();
        let kept = old.files.iter().filter(|(name, _)| !self.files.contains_key(*name));
        let files = kept.chain(edited.files.iter()).map(|(name, text)| (name.clone(), text.clone()));
        Ok(Sources::from_texts(self.root, files.collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_round_trips_and_has_only_the_changed_characters() {
        let texts = ["", "é", "è", "aéa", "aèa", "aa", "aaa", "ɩ", "aéaéa"];
        for (old, new) in texts.iter().flat_map(|old| texts.iter().map(move |new| (old, new))) {
            let [old, new] = [(old, "removed.txt"), (new, "added.txt")].map(|(text, other)| {
                Sources::new("a.mr", [("a.mr".to_owned(), text.to_string()), (other.to_owned(), "x".to_owned())].into())
            });
            assert_eq!(PolicyEdit::compute(1, &old, &new).apply(&old).unwrap(), new);
        }
        assert_eq!(TextEdit::compute("aéb", "aèb"), TextEdit { start_length: 1, text: "è".into(), end_length: 1 });
    }

    #[test]
    fn lengths_that_overlap_or_split_a_character_are_refused() {
        for (start_length, end_length) in [(2, 0), (0, 2), (3, 3), (5, 0), (0, usize::MAX)] {
            assert_eq!(TextEdit { start_length, text: String::new(), end_length }.apply(&"aéb".into()), None);
        }
    }
}

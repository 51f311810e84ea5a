//! The text of one file, which shares its unchanged chunks with other versions.

use std::borrow::Cow;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut, Range};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ir::compute_fingerprint;
use crate::load::{ModuleReferences, list_references};
use crate::text_chunks::{DeferredText, TextChunk, list_complete_chunks};

/// A copy-on-write string. It is cloned in constant time, hashed once, and serialized as a plain string.
///
/// It is one string, a list of chunks, or both. [`Self::as_str`] and `Deref` join the chunks and keep the result; the other
/// methods do not.
#[derive(Clone, Default)]
pub struct SourceText(Arc<Content>);

#[derive(Default)]
struct Content {
    text: OnceLock<Arc<String>>,
    chunks: OnceLock<ChunkList>,
    fingerprint: OnceLock<u128>,
    references: OnceLock<ModuleReferences>,
}

#[derive(Default)]
struct ChunkList {
    chunks: Vec<TextChunk>,
    /// The offset after each chunk.
    ends: Vec<usize>,
}

impl ChunkList {
    fn count_bytes(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    fn push_chunk(&mut self, chunk: TextChunk) {
        if !chunk.is_empty() {
            self.ends.push(self.count_bytes() + chunk.len());
            self.chunks.push(chunk);
        }
    }

    /// Appends the complete chunks of `text`, and returns the remainder.
    fn push_complete_chunks(&mut self, text: &Arc<String>) -> TextChunk {
        let start = self.count_bytes();
        list_complete_chunks(text.as_bytes()).for_each(|range| self.push_chunk(TextChunk::new(text, range)));
        TextChunk::new(text, self.count_bytes() - start..text.len())
    }

    fn finish_with(mut self, text: &Arc<String>) -> Self {
        let remainder = self.push_complete_chunks(text);
        self.push_chunk(remainder);
        self
    }
}

impl SourceText {
    /// Joins what [`Self::chunks`] returned, in any process.
    pub fn from_chunks(chunks: impl IntoIterator<Item = TextChunk>) -> Self {
        let mut list = ChunkList::default();
        chunks.into_iter().for_each(|chunk| list.push_chunk(chunk));
        Self(Arc::new(Content { chunks: list.into(), ..Content::default() }))
    }

    /// A text of which only the id and length of each chunk are known, until `read_text` is needed.
    pub(crate) fn from_deferred(
        chunks: impl Iterator<Item = (u128, usize)>,
        read_text: impl FnOnce() -> Result<String, String> + Send + 'static,
    ) -> Self {
        let (buffer, mut end) = (Arc::new(DeferredText::new(Box::new(read_text))), 0);
        Self::from_chunks(chunks.map(|(id, length)| {
            end += length;
            TextChunk::from_deferred(&buffer, end - length..end, id)
        }))
    }

    /// See [`TextChunk::load_text`].
    pub fn load_text(&self) -> Result<(), String> {
        self.chunks().iter().try_for_each(|chunk| chunk.load_text().map(drop))
    }

    /// No chunk is empty. Most end with a line feed.
    pub fn chunks(&self) -> &[TextChunk] {
        &self.load_chunks().chunks
    }

    fn load_chunks(&self) -> &ChunkList {
        let text = self.0.text.get();
        self.0.chunks.get_or_init(|| text.map(|text| ChunkList::default().finish_with(text)).unwrap_or_default())
    }

    pub fn as_str(&self) -> &str {
        self
    }

    pub fn len(&self) -> usize {
        self.0.text.get().map_or_else(|| self.load_chunks().count_bytes(), |text| text.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the offset of the chunk `index`, or the length of the text for the index after the last.
    pub fn get_chunk_offset(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.load_chunks().ends[previous])
    }

    /// Yields the index of each chunk that overlaps `range`, with the range within it.
    pub(crate) fn list_overlaps(&self, range: Range<usize>) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> {
        let ends = &self.load_chunks().ends;
        let first = ends.partition_point(|&end| end <= range.start);
        let last = if range.is_empty() { first } else { ends.partition_point(|&end| end < range.end) + 1 };
        (first..last).map(move |index| {
            let offset = self.get_chunk_offset(index);
            (index, range.start.max(offset) - offset..range.end.min(ends[index]) - offset)
        })
    }

    /// Yields the bytes of `range`, one slice for each chunk.
    pub fn list_slices(&self, range: Range<usize>) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.list_overlaps(range).map(|(index, range)| &self.chunks()[index].as_bytes()[range])
    }

    /// Copies only a range that spans several chunks.
    pub fn get_range(&self, range: Range<usize>) -> Cow<'_, str> {
        if let Some(text) = self.0.text.get() {
            return text[range].into();
        }
        let parts = self.list_overlaps(range).map(|(index, range)| &self.chunks()[index][range]);
        parts.exactly_one().map_or_else(|parts| parts.collect_vec().concat().into(), Cow::from)
    }

    /// As [`Self::as_str`], but keeps no copy.
    pub fn to_text(&self) -> Cow<'_, str> {
        self.get_range(0..self.len())
    }

    /// As [`str::floor_char_boundary`].
    pub fn floor_char_boundary(&self, offset: usize) -> usize {
        let last = self.list_overlaps(0..offset.min(self.len())).next_back();
        last.map_or(0, |(index, range)| {
            self.get_chunk_offset(index) + self.chunks()[index].floor_char_boundary(range.end)
        })
    }

    /// Counts the line feeds in `range`.
    pub fn count_lines(&self, range: Range<usize>) -> usize {
        let count_part = |(index, range): (usize, Range<usize>)| match &self.chunks()[index] {
            chunk if chunk.len() == range.len() => chunk.line_count(),
            chunk => memchr::memchr_iter(b'\n', &chunk.as_bytes()[range]).count(),
        };
        self.list_overlaps(range).map(count_part).sum()
    }

    /// Yields the offset after each line feed in `range`.
    pub fn list_line_ends(&self, range: Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        self.list_overlaps(range).flat_map(|(index, range)| {
            let start = self.get_chunk_offset(index) + range.start;
            memchr::memchr_iter(b'\n', &self.chunks()[index].as_bytes()[range]).map(move |offset| start + offset + 1)
        })
    }

    /// Hashes the chunks in the current thread pool, so that [`Self::fingerprint`] need not.
    pub(crate) fn hash_in_parallel(&self) {
        self.chunks().par_iter().with_min_len(4).for_each(|chunk| _ = chunk.id());
    }

    /// Returns the paths that the text names if it is a module.
    pub(crate) fn load_references(&self) -> &ModuleReferences {
        self.0.references.get_or_init(|| list_references(&self.to_text()))
    }

    /// Identifies the text within this process.
    pub fn fingerprint(&self) -> u128 {
        *self.0.fingerprint.get_or_init(|| compute_fingerprint(&self.chunks().iter().map(TextChunk::id).collect_vec()))
    }
}

/// Joins strings and ranges of other texts. The result has the chunks of the joined string, and shares those it can.
#[derive(Default)]
pub struct TextBuilder {
    chunks: ChunkList,
    /// The text after `chunks`.
    pending: String,
}

impl TextBuilder {
    pub fn push_str(&mut self, text: &str) {
        self.pending += text;
    }

    pub fn push_range(&mut self, text: &SourceText, range: Range<usize>) {
        for (index, range) in text.list_overlaps(range) {
            if !self.pending.is_empty() {
                self.pending = self.chunks.push_complete_chunks(&std::mem::take(&mut self.pending).into()).to_string();
            }
            let chunk = &text.chunks()[index];
            if self.pending.is_empty() && range.len() == chunk.len() && index + 1 < text.chunks().len() {
                self.chunks.push_chunk(chunk.clone());
            } else {
                self.pending += &chunk[range];
            }
        }
    }

    pub fn finish(self) -> SourceText {
        SourceText::from_chunks(self.chunks.finish_with(&self.pending.into()).chunks)
    }
}

impl Deref for SourceText {
    type Target = String;

    fn deref(&self) -> &String {
        self.0.text.get_or_init(|| self.chunks().iter().map(|chunk| &**chunk).collect_vec().concat().into())
    }
}

impl DerefMut for SourceText {
    fn deref_mut(&mut self) -> &mut String {
        let text = self.0.text.get().cloned().unwrap_or_else(|| self.to_string().into());
        self.0 = Arc::new(Content { text: text.into(), ..Content::default() });
        Arc::make_mut(Arc::get_mut(&mut self.0).and_then(|content| content.text.get_mut()).expect("the content is new"))
    }
}

impl From<String> for SourceText {
    fn from(text: String) -> Self {
        Self(Arc::new(Content { text: Arc::new(text).into(), ..Content::default() }))
    }
}

impl From<&str> for SourceText {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl PartialEq for SourceText {
    fn eq(&self, other: &Self) -> bool {
        if Arc::ptr_eq(&self.0, &other.0) || self.len() != other.len() {
            return self.len() == other.len();
        }
        match self.chunks().iter().zip(other.chunks()).find_position(|(left, right)| left.id() != right.id()) {
            None => true,
            // Another release may have cut the same text at other offsets.
            Some((index, (left, right))) => {
                let rest = self.get_chunk_offset(index)..self.len();
                (left.starts_with(&**right) || right.starts_with(&**left))
                    && self.list_slices(rest.clone()).flatten().eq(other.list_slices(rest).flatten())
            }
        }
    }
}

impl Eq for SourceText {}

impl PartialEq<&str> for SourceText {
    fn eq(&self, other: &&str) -> bool {
        self.as_str() == *other
    }
}

impl Hash for SourceText {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.fingerprint().hash(state);
    }
}

impl fmt::Debug for SourceText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl fmt::Display for SourceText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.to_text())
    }
}

impl Serialize for SourceText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_text())
    }
}

impl<'de> Deserialize<'de> for SourceText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn list_ids(text: &SourceText) -> Vec<u128> {
        text.chunks().iter().map(TextChunk::id).collect()
    }

    fn count_new_chunks(old: &SourceText, new: &SourceText) -> usize {
        let old_ids = list_ids(old);
        list_ids(new).iter().filter(|id| !old_ids.contains(id)).count()
    }

    /// Without line ends, chunk boundaries realign only by chance, so this bounds the median, the 95th percentile and the maximum.
    #[test]
    fn nearly_every_edit_of_one_long_line_shares_most_chunks() {
        let string: String = (0..100_000).map(|index| format!("規則_{index} ")).collect();
        let old = SourceText::from(&*string);
        let counts = (0..400).map(|index| {
            let (head, tail) = string.split_at(string.floor_char_boundary(index * 3_221));
            count_new_chunks(&old, &[head, &"é".repeat(index * 7_919 % 20_000), tail].concat().into())
        });
        let counts = counts.sorted().collect_vec();
        assert!(counts[200] <= 2 && counts[380] <= 10 && counts[399] <= 13, "{counts:?}");
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(40))]

        #[test]
        fn an_edit_has_the_chunks_of_its_string_and_shares_most(
            line_length in prop::sample::select(vec![1, 100, 100_000]),
            offset in 0..1_500_000_usize,
            lengths in prop::array::uniform2(0..20_000_usize),
        ) {
            let format_entry = |index| format!("規則_{index}{}", if index % line_length == 0 { "\n" } else { " " });
            let string: String = (0..100_000).map(format_entry).collect();
            let old = SourceText::from_chunks(SourceText::from(&*string).chunks().to_vec());
            let [start, end] = [offset, offset + lengths[0]].map(|offset| old.floor_char_boundary(offset));
            let (mut builder, inserted) = (TextBuilder::default(), "é".repeat(lengths[1]));
            builder.push_range(&old, 0..start);
            builder.push_str(&inserted);
            builder.push_range(&old, end..old.len());
            let (new, expected) = (builder.finish(), [&string[..start], &inserted, &string[end..]].concat());

            prop_assert_eq!(list_ids(&new), list_ids(&expected.as_str().into()));
            prop_assert!(line_length == 100_000 || count_new_chunks(&old, &new) <= 10);
            prop_assert_eq!(old.get_range(start..end), &string[start..end]);
            prop_assert_eq!(old.count_lines(0..end), string[..end].matches('\n').count());
            prop_assert!(old.list_line_ends(0..end).eq(string[..end].match_indices('\n').map(|(index, _)| index + 1)));
            prop_assert!((new != old) == (expected != string) && new.0.text.get().or(old.0.text.get()).is_none());
            prop_assert!(new == SourceText::from_chunks([expected.clone().into()]) && *new == expected);
        }
    }
}

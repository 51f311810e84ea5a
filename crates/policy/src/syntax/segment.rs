//! Long lists of rules, operands or declarations, as *segments* that the versions of a file share.
//!
//! The text of an item decides whether a segment ends after it, so an edit moves no other boundary. The spans in a segment
//! count from its start, so it is valid at any position of any file.

use std::hash::{BuildHasher, Hash};
use std::ops::Deref;
use std::sync::Arc;

use foldhash::quality::FixedState;

use super::{Parser, SyntaxSize, hash_range};
use crate::SourceText;
use crate::ir::{Fingerprint, Fingerprinter};
use crate::weak_cache::{find_value, insert_value};

/// The *weight* of an item is its length plus this, because a short item can name large definitions.
const ITEM_WEIGHT: usize = 1 << 10;
const MIN_SEGMENT_WEIGHT: usize = 8 * ITEM_WEIGHT;
/// The weight between two boundaries, on average. A lighter list has no segments.
const BOUNDARY_DISTANCE: usize = 32 * ITEM_WEIGHT;
/// Equal items may never have a boundary.
const MAX_SEGMENT_WEIGHT: usize = 8 * BOUNDARY_DISTANCE;
/// The part of an item that decides on a boundary.
const HASHED_ITEM_BYTES: usize = 256;
/// The lexer reads less than this beyond the end of a token.
const LEXER_LOOKAHEAD_BYTES: usize = 64;

/// Consecutive items of a list.
#[derive(Debug)]
pub(crate) struct Segment<C> {
    pub content: C,
    /// The bytes from the start of its first token to the end of its last, and their fingerprint.
    pub length: u32,
    pub fingerprint: Fingerprint,
    size: SyntaxSize,
    /// The levels of nesting within it.
    depth: usize,
    /// The bytes that the parser has read for it, and their [`identify_chunks`].
    read_length: usize,
    read_chunks: Fingerprint,
}

/// Each with the offset of its start, which counts from the same position as the spans around it.
pub(crate) type Segments<C> = Vec<(u32, Arc<Segment<C>>)>;

/// The first items of a list, and the segments that have the others.
#[derive(Debug)]
pub struct Items<T> {
    pub(crate) first: Box<[T]>,
    segments: Option<Arc<Segments<Vec<T>>>>,
}

impl<T> Items<T> {
    pub(crate) fn segments(&self) -> &[(u32, Arc<Segment<Vec<T>>>)] {
        self.segments.as_deref().map_or(&[], Vec::as_slice)
    }
}

/// For a tree from [`super::parse_module`], which has no segments.
impl<T> Deref for Items<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        assert!(self.segments.is_none(), "a list with segments is not one slice");
        &self.first
    }
}

/// Identifies the `length` bytes from `start` without reading them. They may extend past the end of the file.
fn identify_chunks(text: &SourceText, start: usize, length: usize) -> Fingerprint {
    let mut state = Fingerprinter::new();
    for (index, range) in text.list_overlaps(start..text.len().min(start + length)) {
        (text.chunks()[index].id(), range).hash(&mut state);
    }
    state.to_fingerprint()
}

impl Parser<'_> {
    /// Parses the items that follow `first`. See [`Self::parse_segments`].
    pub(super) fn parse_items<T: Send + Sync + 'static>(
        &mut self,
        grammar: &str,
        mut first: Vec<T>,
        has_item: impl Fn(&Self) -> bool,
        parse_item: impl Fn(&mut Self, &mut Vec<T>) -> Option<()>,
    ) -> Option<Items<T>> {
        let segments = self.parse_segments(grammar, &mut first, has_item, parse_item)?;
        Some(Items { first: first.into(), segments: (!segments.is_empty()).then(|| segments.into()) })
    }

    /// Calls `parse_item` while `has_item` holds. Their results must depend only on `grammar` and on the tokens.
    pub(super) fn parse_segments<C: Default + Send + Sync + 'static>(
        &mut self,
        grammar: &str,
        first: &mut C,
        has_item: impl Fn(&Self) -> bool,
        parse_item: impl Fn(&mut Self, &mut C) -> Option<()>,
    ) -> Option<Segments<C>> {
        let parse_to_boundary = |parser: &mut Self, content: &mut C, min_weight: usize| {
            let mut total_weight = 0;
            while has_item(parser) {
                let start = parser.get_offset();
                parse_item(parser, content)?;
                let weight = ITEM_WEIGHT + parser.get_end().saturating_sub(start);
                total_weight += weight;
                if total_weight >= min_weight && parser.is_at_boundary(start, weight, total_weight) {
                    break;
                }
            }
            Some(())
        };
        parse_to_boundary(self, first, BOUNDARY_DISTANCE)?;
        let mut segments = Vec::new();
        while let Some(text) = self.text.filter(|_| has_item(self)) {
            let start = self.get_offset();
            let key = (grammar, identify_chunks(text, start, 1));
            let segment = self.reuse_segment(text, &key).or_else(|| {
                self.parse_segment(text, &key, |parser, content| parse_to_boundary(parser, content, MIN_SEGMENT_WEIGHT))
            })?;
            self.record_fingerprint(start, segment.fingerprint);
            segments.push((start as u32 - self.origin, segment));
        }
        Some(segments)
    }

    /// Whether a segment of `total_weight` ends after the item from `start`.
    fn is_at_boundary(&self, start: usize, item_weight: usize, total_weight: usize) -> bool {
        self.text.is_some_and(|text| {
            let end = text.floor_char_boundary(self.get_end().clamp(start, start + HASHED_ITEM_BYTES));
            let hash = FixedState::default().hash_one(text.get_range(start..end)) as usize;
            hash % BOUNDARY_DISTANCE < item_weight || total_weight >= MAX_SEGMENT_WEIGHT
        })
    }

    fn reuse_segment<C: Send + Sync + 'static>(
        &mut self,
        text: &SourceText,
        key: &impl Hash,
    ) -> Option<Arc<Segment<C>>> {
        let (start, segment) = (self.get_offset(), find_value::<Segment<C>>(key)?);
        let is_valid = identify_chunks(text, start, segment.read_length) == segment.read_chunks
            && self.try_count_syntax(segment.size, segment.depth);
        is_valid.then(|| self.skip_to(start + segment.length as usize))?;
        Some(segment)
    }

    #[inline(never)]
    fn parse_segment<C: Default + Send + Sync + 'static>(
        &mut self,
        text: &SourceText,
        key: &impl Hash,
        parse: impl FnOnce(&mut Self, &mut C) -> Option<()>,
    ) -> Option<Arc<Segment<C>>> {
        let (start, size, report_count) = (self.get_offset(), *self.size, self.diagnostics.report_count());
        let (origin, max_depth, mut content) = (self.origin, self.max_depth, C::default());
        (self.origin, self.max_depth) = (start as u32, self.depth);
        let (result, depth) = (parse(self, &mut content), self.max_depth - self.depth);
        (self.origin, self.max_depth) = (origin, self.max_depth.max(max_depth));
        result?;
        let read_length = self.lexer.get_offset() + LEXER_LOOKAHEAD_BYTES - start;
        let segment = Arc::new(Segment {
            content,
            length: self.get_end().saturating_sub(start) as u32,
            fingerprint: self.hash_text_since(start),
            size: self.size.subtract(size),
            depth,
            read_length,
            read_chunks: identify_chunks(text, start, read_length),
        });
        if self.diagnostics.report_count() == report_count && !self.diagnostics.is_full() {
            insert_value(key, &segment);
        }
        Some(segment)
    }

    /// Lets `fingerprint` stand for the text from `start` to the last consumed token.
    pub(super) fn record_fingerprint(&mut self, start: usize, fingerprint: Fingerprint) {
        self.hashed_ranges.truncate(self.hashed_ranges.partition_point(|(range, _)| range.start < start));
        self.hashed_ranges.push((start..self.get_end(), fingerprint));
    }

    /// Identifies the text from `start` to the last consumed token. It reads no segment within it.
    pub(super) fn hash_text_since(&self, mut start: usize) -> Fingerprint {
        let (Some(text), mut state) = (self.text, Fingerprinter::new()) else { return 0 };
        let first = self.hashed_ranges.partition_point(|(range, _)| range.start < start);
        for (range, fingerprint) in &self.hashed_ranges[first..] {
            hash_range(text, std::mem::replace(&mut start, range.end)..range.start, &mut state);
            fingerprint.hash(&mut state);
        }
        hash_range(text, start..self.get_end(), &mut state);
        state.to_fingerprint()
    }
}

//! Reads a file without joining all of its chunks.

use std::cell::OnceCell;
use std::hash::Hasher;
use std::ops::Range;

use itertools::Itertools;

use crate::SourceText;
use crate::ir::Fingerprinter;

const HASHED_BLOCK_BYTES: usize = 4096;

/// The text of a file as blocks of whole lines. No token or comment is in two of them.
pub(crate) struct LineBlocks<'a> {
    pub text: &'a SourceText,
    /// The blocks of several chunks, by the index of the first.
    joined: Vec<OnceCell<String>>,
}

impl<'a> LineBlocks<'a> {
    pub(crate) fn new(text: &'a SourceText) -> Self {
        Self { text, joined: vec![OnceCell::new(); text.chunks().len()] }
    }

    /// Returns the block that contains `offset` and the offset of its start, or `None` at the end of the file.
    pub(super) fn find_block(&self, offset: usize) -> Option<(usize, &str)> {
        let (index, _) = self.text.list_overlaps(offset..self.text.len()).next()?;
        let chunks = self.text.chunks();
        let first = chunks[..index].iter().rposition(|chunk| chunk.ends_with('\n')).map_or(0, |previous| previous + 1);
        let last = (index..chunks.len()).find(|&last| chunks[last].ends_with('\n')).unwrap_or(chunks.len() - 1);
        let block: &str = match &chunks[first..=last] {
            [chunk] => chunk,
            chunks => self.joined[first].get_or_init(|| chunks.iter().map(|chunk| &**chunk).collect_vec().concat()),
        };
        Some((self.text.get_chunk_offset(first), block))
    }
}

/// Hashes the bytes of `range`, wherever the chunks of `text` end.
pub(crate) fn hash_range(text: &SourceText, range: Range<usize>, state: &mut Fingerprinter) {
    state.write_usize(range.len());
    for start in range.clone().step_by(HASHED_BLOCK_BYTES) {
        match text.list_slices(start..range.end.min(start + HASHED_BLOCK_BYTES)).exactly_one() {
            Ok(slice) => state.write(slice),
            Err(slices) => state.write(&slices.collect_vec().concat()),
        }
    }
}

//! The difference of two byte strings. Unchanged parts cost one comparison of memory, whatever their line structure.

use std::ops::Range;

use bytes::Bytes;
use memchr::memmem;
use serde::{Deserialize, Serialize};

/// A changed range is split where this many of its bytes also occur in the old range.
const ANCHOR_LENGTH: usize = 128;
/// The distance from its old position within which an anchor is looked for first.
const NEAR_DISTANCE: usize = 16 << 10;

/// Each part is a range of the old bytes, and the new bytes that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BytePatch(pub(crate) Vec<(Range<usize>, Bytes)>);

impl BytePatch {
    /// `old` starts at `offset` in the old bytes.
    pub(crate) fn add_difference(&mut self, offset: usize, old: &[u8], new: &[u8]) {
        let prefix_length = count_equal_bytes(old.chunks(ANCHOR_LENGTH / 2), new.chunks(ANCHOR_LENGTH / 2));
        let (old, new, start) = (&old[prefix_length..], &new[prefix_length..], offset + prefix_length);
        let suffix_length = count_equal_bytes(old.rchunks(ANCHOR_LENGTH / 2), new.rchunks(ANCHOR_LENGTH / 2));
        let (old, new) = (&old[..old.len() - suffix_length], &new[..new.len() - suffix_length]);
        self.add_part(offset..start, &[]);
        match find_anchor(old, new) {
            Some((old_index, new_index)) => {
                self.add_difference(start, &old[..old_index], &new[..new_index]);
                self.add_difference(start + old_index, &old[old_index..], &new[new_index..]);
            }
            None => self.add_part(start..start, new),
        }
        self.add_part(start + old.len()..start + old.len() + suffix_length, &[]);
    }

    pub(crate) fn add_part(&mut self, mut range: Range<usize>, inserted: &[u8]) {
        if let Some((previous, _)) = self.0.pop_if(|(previous, bytes)| previous.end == range.start && bytes.is_empty())
        {
            range.start = previous.start;
        }
        if !range.is_empty() || !inserted.is_empty() {
            self.0.push((range, Bytes::copy_from_slice(inserted)));
        }
    }
}

fn count_equal_bytes<'a>(old: impl Iterator<Item = &'a [u8]>, new: impl Iterator<Item = &'a [u8]>) -> usize {
    old.zip(new).take_while(|(old, new)| old == new).map(|(block, _)| block.len()).sum()
}

/// Returns an index of `old` and an inner index of `new` at which both continue with the same bytes.
fn find_anchor(old: &[u8], new: &[u8]) -> Option<(usize, usize)> {
    let find_near = |index: usize, distance: usize| {
        let anchor = new[index..].get(..ANCHOR_LENGTH)?;
        let expected = (index * old.len() / new.len()).min(old.len());
        let (start, end) = (expected.saturating_sub(distance), old.len().min(expected + distance));
        let matches = memmem::find_iter(&old[start..end], anchor).map(|offset| start + offset);
        Some((matches.min_by_key(|old_index| old_index.abs_diff(expected))?, index))
    };
    let indexes = [4, 2, 6, 1, 7].map(|eighth| new.len() * eighth / 8);
    [NEAR_DISTANCE, old.len()]
        .into_iter()
        .find_map(|distance| indexes.iter().find_map(|&index| find_near(index, distance)))
}

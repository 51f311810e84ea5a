//! The encoding of the routes in one section.
//!
//! Neighboring routers mostly have the same sets, similar weights, and paths that differ only in their first hops. So a route
//! is encoded as its difference from its *reference*: the last route of the same lane in the section.

use super::path_rows::{PathRows, RowBuffer, compare_paths, trim_row};
use crate::Model;
use crate::block::{Block, WeightReferences};
use crate::graph::NodeIndex;
use crate::lane_codec::find_repeated_lanes;
use crate::simd::{LaneMask, Simd, Word, iterate_lanes, with_simd};
use crate::varint::{read_varint, write_varint};
use bytes::{Buf, BufMut};

/// The most bits that a [`Splice`] removes or adds.
const MAX_SPLICE_BIT_COUNT: u32 = 31;
/// After this many paths that no splice gives, the references of the others are assumed to be unrelated too.
const MAX_MISS_COUNT: u32 = 4;

/// Encodes or decodes one section at a time.
#[derive(Default)]
pub(super) struct RouteCodec {
    weights: WeightReferences,
    /// Has one row.
    paths: PathRows,
    buffers: [RowBuffer; 2],
}

/// Replaces the first hops of a path.
#[derive(Clone, Copy)]
struct Splice {
    removed_count: u32,
    added_count: u32,
    added_bits: u32,
}

impl RouteCodec {
    /// Forgets the references.
    pub(super) fn start_section(&mut self, model: &Model) {
        self.weights.reset(model);
        self.paths.reset(1);
    }

    /// The weights of the last routes.
    pub(super) fn weights(&self) -> &[Word] {
        &self.weights.row
    }

    /// The paths of the last routes.
    pub(super) fn paths(&self) -> &[Word] {
        self.paths.get_row(0)
    }

    /// Appends `lanes` of the routes of `node`, which have the paths in `row`: the weights, the splices, and the paths that no
    /// splice gives. A zero ends the splices if there could be more.
    pub(super) fn encode_routes(
        &mut self,
        (model, block, node): (&Model, &Block, NodeIndex),
        (row, lanes): (&[Word], LaneMask),
        bytes: &mut Vec<u8>,
    ) {
        block.encode_weights(model, (node, lanes), &mut self.weights, bytes);
        with_simd!(|simd| {
            let candidates = lanes & self.paths.get_lanes(0);
            let spliced = self.encode_splices(simd, row, candidates, bytes);
            if spliced != lanes {
                bytes.extend((candidates != 0).then_some(0));
                encode_paths(simd, row, lanes & !spliced, bytes);
            }
            self.paths.copy_lanes(simd, 0, lanes, row);
        });
    }

    /// Moves routes from the start of `bytes` to `lanes` of the references. Returns `None` if they are malformed.
    pub(super) fn decode_routes(
        &mut self,
        (model, block): (&Model, &Block),
        bytes: &mut &[u8],
        lanes: LaneMask,
    ) -> Option<()> {
        block.decode_weights(model, bytes, lanes, &mut self.weights)?;
        with_simd!(|simd| {
            let (mut remaining, has_references) = (lanes, lanes & self.paths.get_lanes(0) != 0);
            while has_references && remaining != 0 {
                let removed_count = u32::from(*bytes.split_off_first()?);
                if removed_count == 0 {
                    break;
                }
                let (added_count, added_bits) = (read_varint(bytes)?, read_varint(bytes)?);
                let spliced = bytes.try_get_u32_le().ok().filter(|&spliced| spliced != 0)?;
                if added_count == 0 || removed_count.max(added_count) > MAX_SPLICE_BIT_COUNT {
                    return None;
                }
                let splice = Splice { removed_count, added_count, added_bits };
                let row = splice.apply(simd, (self.paths.get_row(0), spliced), &mut self.buffers);
                self.paths.copy_lanes(simd, 0, spliced, row);
                remaining &= !spliced;
            }
            if remaining != 0 {
                self.paths.copy_lanes(simd, 0, remaining, decode_paths(bytes, remaining, &mut self.buffers[0])?);
            }
            Some(())
        })
    }

    /// Appends splices that turn references into paths of `row`. Returns the lanes that they cover, among the `candidates`.
    #[inline(always)]
    fn encode_splices(
        &mut self,
        simd: impl Simd,
        row: &[Word],
        mut candidates: LaneMask,
        bytes: &mut Vec<u8>,
    ) -> LaneMask {
        let (references, mut spliced, mut miss_count) = (self.paths.get_row(0), 0, 0);
        while candidates != 0 && miss_count < MAX_MISS_COUNT {
            let lane = candidates.trailing_zeros() as usize;
            if let Some(splice) = Splice::guess([references, row], lane)
                && let lanes = candidates
                    & compare_paths(simd, splice.apply(simd, (references, candidates), &mut self.buffers), row)
                && lanes != 0
            {
                for value in [splice.removed_count, splice.added_count, splice.added_bits] {
                    write_varint(bytes, value);
                }
                bytes.put_u32_le(lanes);
                (spliced, candidates) = (spliced | lanes, candidates & !lanes);
            } else {
                (miss_count, candidates) = (miss_count + 1, candidates & (candidates - 1));
            }
        }
        spliced
    }
}

impl Splice {
    /// Returns the shortest splice between the first words of the paths in `lane` that gives `new` its length.
    #[inline(always)]
    fn guess([old, new]: [&[Word]; 2], lane: usize) -> Option<Self> {
        let find_length = |row: &[Word]| {
            let find_end =
                |(index, word): (usize, &Word)| Some(index as u32 * u64::BITS + word.0[lane].checked_ilog2()?);
            row.iter().enumerate().rev().find_map(find_end)
        };
        let [old_length, new_length] = [find_length(old)?, find_length(new)?];
        let [old_excess, new_excess] = [old_length.saturating_sub(new_length), new_length.saturating_sub(old_length)];
        let differing = old[0].0[lane].checked_shr(old_excess)? ^ new[0].0[lane].checked_shr(new_excess)?;
        let common_count = (differing & u64::MAX >> (old_excess + new_excess) | 1).ilog2() + 1;
        let (removed_count, added_count) = (common_count + old_excess, common_count + new_excess);
        (removed_count.max(added_count) <= MAX_SPLICE_BIT_COUNT).then(|| Self {
            removed_count,
            added_count,
            added_bits: new[0].0[lane] as u32 & ((1 << added_count) - 1),
        })
    }

    #[inline(always)]
    fn apply<'a>(
        self,
        simd: impl Simd,
        (row, lanes): (&[Word], LaneMask),
        [first, second]: &'a mut [RowBuffer; 2],
    ) -> &'a [Word] {
        let remainder = first.remove_hop(simd, (row, lanes), self.removed_count);
        second.prepend_hop(simd, (remainder, lanes), (self.added_bits, self.added_count))
    }
}

/// Appends the number of words in the row, the lanes that repeat the path before them, and the length and the bytes of each
/// other path.
#[inline(always)]
fn encode_paths(simd: impl Simd, row: &[Word], lanes: LaneMask, bytes: &mut Vec<u8>) {
    let (row, mut repeated) = (trim_row(simd, row, lanes), lanes & lanes << 1);
    for word in row {
        repeated &= find_repeated_lanes(simd, word, u64::MAX, lanes);
    }
    write_varint(bytes, row.len() as u32);
    write_varint(bytes, repeated);
    for lane in iterate_lanes(lanes & !repeated) {
        let mut length = 0;
        for (word_count, word) in (1..).zip(row) {
            let end = word_count * size_of::<u64>() - word.0[lane].leading_zeros() as usize / 8;
            length = std::hint::select_unpredictable(word.0[lane] == 0, length, end);
        }
        write_varint(bytes, length as u32);
        let end = bytes.len() + length;
        for word in row {
            bytes.extend_from_slice(&word.0[lane].to_le_bytes());
        }
        bytes.truncate(end);
    }
}

fn decode_paths<'a>(bytes: &mut &[u8], lanes: LaneMask, buffer: &'a mut RowBuffer) -> Option<&'a [Word]> {
    let word_count = read_varint(bytes).filter(|&count| count as usize <= bytes.len().div_ceil(size_of::<u64>()))?;
    let (row, repeated, mut remaining) = (buffer.reserve_row(word_count as usize), read_varint(bytes)?, *bytes);
    // The bytes from the start of the current path on, and its length.
    let (mut path, mut length) = (remaining, 0);
    for lane in iterate_lanes(lanes) {
        if repeated >> lane & 1 == 0 {
            length = read_varint(&mut remaining)? as usize;
            (path, remaining) = (remaining, remaining.get(length..)?);
        }
        for (index, word) in row.iter_mut().enumerate() {
            let start = length.min(index * size_of::<u64>());
            let bit_count = 8 * (length - start).min(size_of::<u64>());
            word.0[lane] = read_padded_word(&path[start..]) & ((1u128 << bit_count) - 1) as u64;
        }
    }
    *bytes = remaining;
    Some(row)
}

#[inline(always)]
fn read_padded_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

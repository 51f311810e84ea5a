//! The encoding of messages between shards. Fixed-width integers are little-endian.
//!
//! A message is a sequence of *sections*: the index of a block in its group, a length, and one update. An update is an
//! [`UpdateHeader`], the weights of the offered lanes, and their paths.

use super::WorkerIndex;
use super::path_rows::{RowBuffer, trim_row};
use crate::lane_codec::find_repeated_lanes;
use crate::simd::{LaneMask, Word, iterate_lanes, with_simd};
use crate::varint::{read_varint, write_varint};
use bytes::{Buf, BufMut};
use metaroute_network::RouterId;
use std::ops::Range;

/// Why a shard refuses a message.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("worker {0} is not a connected peer")]
    NotConnected(WorkerIndex),
    #[error("the updates from worker {0} are malformed")]
    Malformed(WorkerIndex),
}

/// The changed routes of one router in one block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct UpdateHeader {
    pub(super) router: RouterId,
    pub(super) withdrawn: LaneMask,
    pub(super) offered: LaneMask,
}

impl UpdateHeader {
    pub(super) fn encode(self, bytes: &mut Vec<u8>) {
        write_varint(bytes, self.router);
        write_varint(bytes, self.withdrawn);
        bytes.put_u32_le(self.offered);
    }

    pub(super) fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            router: read_varint(bytes)?,
            withdrawn: read_varint(bytes)?,
            offered: bytes.try_get_u32_le().ok()?,
        })
    }
}

/// The updates that one step of one block sends.
#[derive(Default)]
pub(super) struct Updates {
    bytes: Vec<u8>,
    /// A peer, and the range of an update in `bytes`.
    entries: Vec<(usize, Range<usize>)>,
}

impl Updates {
    pub(super) fn push_update(&mut self, peer: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        encode(&mut self.bytes);
        self.entries.push((peer, start..self.bytes.len()));
    }

    /// Sends the last update to `peer` too.
    pub(super) fn repeat_update(&mut self, peer: usize) {
        self.entries.extend(self.entries.last().map(|(_, range)| (peer, range.clone())));
    }

    /// Lists each update with its peer.
    pub(super) fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.entries.iter().map(|(peer, range)| (*peer, &self.bytes[range.clone()]))
    }
}

/// The most bytes that a section adds to its update.
pub(super) const MAX_SECTION_OVERHEAD: usize = 10;

pub(super) fn write_section(message: &mut Vec<u8>, block_index: usize, update: &[u8]) {
    write_varint(message, block_index as u32);
    write_varint(message, update.len() as u32);
    message.extend_from_slice(update);
}

pub(super) fn read_section<'a>(message: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (block_index, length) = (read_varint(message)?, read_varint(message)?);
    Some((block_index as usize, message.split_off(..length as usize)?))
}

/// Appends the number of words in the row, the lanes that repeat the path before them, and the length and the bytes of each
/// other path.
pub(super) fn encode_paths(row: &[Word], lanes: LaneMask, bytes: &mut Vec<u8>) {
    with_simd!(|simd| {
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
    })
}

pub(super) fn decode_paths<'a>(bytes: &mut &[u8], lanes: LaneMask, buffer: &'a mut RowBuffer) -> Option<&'a [Word]> {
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

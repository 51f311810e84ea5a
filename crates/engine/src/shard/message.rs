//! The encoding of messages between shards. Fixed-width integers are little-endian.
//!
//! A message is a sequence of *sections*: the index of a block in its group, a length, and updates. An update is an
//! [`UpdateHeader`], then an *advertisement* for each offered lane: a weight and a path.

use super::WorkerIndex;
use crate::ClassId;
use crate::simd::LaneMask;
use bytes::{Buf, BufMut};
use metaroute_network::RouterId;

/// Why a shard refuses a message.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("worker {0} is not a connected peer")]
    NotConnected(WorkerIndex),
    #[error("the updates from worker {0} are malformed")]
    Malformed(WorkerIndex),
}

/// The changed routes of one router in one block.
#[derive(Clone, Copy)]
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

pub(super) fn write_section(message: &mut Vec<u8>, block_index: usize, updates: &[u8]) {
    if !updates.is_empty() {
        write_varint(message, block_index as u32);
        write_varint(message, updates.len() as u32);
        message.extend_from_slice(updates);
    }
}

pub(super) fn read_section<'a>(message: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (block_index, length) = (read_varint(message)?, read_varint(message)?);
    Some((block_index as usize, message.split_off(..length as usize)?))
}

/// Appends `value` in LEB128.
#[inline]
pub(super) fn write_varint(bytes: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

#[inline]
pub(super) fn read_varint(bytes: &mut &[u8]) -> Option<u32> {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first()?;
        value |= u32::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(value);
        }
        shift += 7;
    }
}

/// Returns the term of one advertisement in a checksum, and clears `advertisement`. Unlike a library's fast hasher, it is
/// the same on every platform.
#[inline]
pub(super) fn hash_advertisement(router: RouterId, class: ClassId, advertisement: &mut Vec<u8>) -> u64 {
    advertisement.extend_from_slice(&[0; 7]);
    let words = advertisement.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    let hash = words.fold(mix_bits(u64::from(router) << 32 | u64::from(class)), |hash, word| mix_bits(hash ^ word));
    advertisement.clear();
    hash
}

/// One step of SplitMix64.
#[inline]
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

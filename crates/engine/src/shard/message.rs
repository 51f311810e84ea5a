//! The encoding of messages between shards. Fixed-width integers are little-endian.
//!
//! A message is a sequence of *sections*: the index of a block in its group, a length, and updates. An update is an
//! [`UpdateHeader`], the weights of the offered lanes, and their paths. The paths come in bundles: some lanes, the hops
//! that they share, and the remaining hops of each.

use super::WorkerIndex;
use crate::simd::LaneMask;
use crate::varint::{read_varint, write_varint};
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

/// Unlike a library's fast hasher, this is the same on every platform.
pub(super) fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    let (words, remainder) = bytes.as_chunks();
    let words = words.iter().map(|&word| u64::from_le_bytes(word)).chain(remainder.iter().map(|&byte| byte.into()));
    words.fold(mix_bits(seed), |hash, word| mix_bits(hash ^ word))
}

/// One step of SplitMix64.
#[inline]
pub(super) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

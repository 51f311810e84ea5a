//! The encoding of messages between shards. Fixed-width integers are little-endian.
//!
//! A message is a sequence of *sections*: the index of a block in its group, a length, and some updates. An update is an
//! [`UpdateHeader`], and the [routes](super::route_codec) of the offered lanes.

use super::ShardId;
use crate::simd::LaneMask;
use crate::varint::{read_varint, write_varint};
use bytes::{Buf, BufMut};
use metaroute_network::RouterId;
use std::ops::Range;

/// Why a shard refuses a message.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    #[error("worker {0} is not a connected peer")]
    NotConnected(ShardId),
    #[error("the updates from worker {0} are malformed")]
    Malformed(ShardId),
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
        write_varint(bytes, self.router.0);
        write_varint(bytes, self.withdrawn);
        bytes.put_u32_le(self.offered);
    }

    pub(super) fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self {
            router: RouterId(read_varint(bytes)?),
            withdrawn: read_varint(bytes)?,
            offered: bytes.try_get_u32_le().ok()?,
        })
    }
}

/// The sections that one step of one block sends.
#[derive(Default)]
pub(super) struct Sections {
    bytes: Vec<u8>,
    /// A peer, and the range of its section in `bytes`.
    entries: Vec<(usize, Range<usize>)>,
}

impl Sections {
    pub(super) fn push_section(&mut self, peer: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        encode(&mut self.bytes);
        self.entries.push((peer, start..self.bytes.len()));
    }

    /// Lists the updates of each section with its peer.
    pub(super) fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.entries.iter().map(|(peer, range)| (*peer, &self.bytes[range.clone()]))
    }
}

pub(super) fn write_section(message: &mut Vec<u8>, block_index: usize, updates: &[u8]) {
    write_varint(message, block_index as u32);
    write_varint(message, updates.len() as u32);
    message.extend_from_slice(updates);
}

pub(super) fn read_section<'a>(message: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (block_index, length) = (read_varint(message)?, read_varint(message)?);
    Some((block_index as usize, message.split_off(..length as usize)?))
}

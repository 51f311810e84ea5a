//! The encoding of updates between shards. A message is a sequence of updates, in little-endian integers.

use super::WorkerIndex;
use crate::compile::{Bits, Layout, PROHIBITED_KEY, SetTable};
use crate::simd::{LaneMask, Word, iterate_lanes};
use bytes::{Buf, BufMut};

/// Why a shard refuses the messages of a round.
#[derive(Debug, thiserror::Error)]
pub enum UpdateError {
    #[error("worker {0} is not a connected peer")]
    NotConnected(WorkerIndex),
    #[error("the updates from worker {0} are malformed")]
    Malformed(WorkerIndex),
}

/// New routes of one router in one block: four 32-bit fields, then each word of each offered lane, then the size and
/// the members of each of their dynamic sets.
#[derive(Clone, Copy)]
pub(super) struct Update<'a> {
    /// The index of the block in its group.
    pub(super) block_index: usize,
    /// The index of the router in the sender's exports to the receiver.
    pub(super) router_index: usize,
    pub(super) withdrawn: LaneMask,
    pub(super) offered: LaneMask,
    pub(super) weights: &'a [u8],
}

impl<'a> Update<'a> {
    /// Replaces the contents of `weights` by the encoding of `lanes` of `row`.
    pub(super) fn encode_weights(
        row: &[Word],
        lanes: LaneMask,
        (layout, sets): (&Layout, &SetTable),
        weights: &mut Vec<u8>,
    ) {
        weights.clear();
        for word in row {
            iterate_lanes(lanes).for_each(|lane| weights.extend_from_slice(&word.0[lane].to_le_bytes()));
        }
        for (bits, lane) in list_set_fields(layout, lanes) {
            let members = sets.export_set(bits.read_lane(row, lane) as u32);
            [members.len() as u32].iter().chain(&members).for_each(|&value| weights.put_u32_le(value));
        }
    }

    pub(super) fn encode(&self, message: &mut Vec<u8>) {
        for field in [self.block_index as u32, self.router_index as u32, self.withdrawn, self.offered] {
            message.put_u32_le(field);
        }
        message.put_slice(self.weights);
    }

    /// Removes one update from the start of `message`.
    pub(super) fn decode(message: &mut &'a [u8], layout: &Layout) -> Option<Self> {
        let mut read_field = || message.try_get_u32_le().ok();
        let (block_index, router_index) = (read_field()? as usize, read_field()? as usize);
        let (withdrawn, offered) = (read_field()?, read_field()?);
        let mut size = offered.count_ones() as usize * layout.word_count * size_of::<u64>();
        for _ in list_set_fields(layout, offered) {
            size += (1 + message.get(size..)?.try_get_u32_le().ok()? as usize) * size_of::<u32>();
        }
        let weights = message.split_off(..size)?;
        Some(Self { block_index, router_index, withdrawn, offered, weights })
    }

    /// Writes the update into the receiver's copy of the router's routes.
    pub(super) fn apply(&self, row: &mut [Word], layout: &Layout, sets: &mut SetTable) {
        let mut weights = self.weights;
        for word in &mut *row {
            iterate_lanes(self.withdrawn).for_each(|lane| word.0[lane] = PROHIBITED_KEY);
            iterate_lanes(self.offered).for_each(|lane| word.0[lane] = weights.get_u64_le());
        }
        for (bits, lane) in list_set_fields(layout, self.offered) {
            let members = (0..weights.get_u32_le()).map(|_| weights.get_u32_le());
            bits.write_lane(row, lane, sets.intern_set(members).into());
        }
    }
}

/// Returns the field of each dynamic set with each of `lanes`.
pub(super) fn list_set_fields(layout: &Layout, lanes: LaneMask) -> impl Iterator<Item = (Bits, usize)> {
    layout.dynamic_sets.iter().flat_map(move |&bits| iterate_lanes(lanes).map(move |lane| (bits, lane)))
}

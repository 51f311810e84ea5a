//! Counts the route changes in each lane.

use crate::simd::{LANE_COUNT, LaneMask};

/// The number of masks whose bits can be summed in bytes.
const BATCH_SIZE: usize = u8::MAX as usize;

/// Adding a mask only stores it, since the innermost loop of the protocol does that for each edge.
pub(super) struct LaneCounts {
    counts: [u64; LANE_COUNT],
    masks: [LaneMask; BATCH_SIZE + 1],
    mask_count: u8,
}

impl LaneCounts {
    pub(super) const ZERO: Self = Self { counts: [0; LANE_COUNT], masks: [0; BATCH_SIZE + 1], mask_count: 0 };

    /// Adds 1 to the count of each of `lanes`.
    #[inline(always)]
    pub(super) fn add_lanes(&mut self, lanes: LaneMask) {
        self.masks[usize::from(self.mask_count)] = lanes;
        self.mask_count += u8::from(lanes != 0);
        if usize::from(self.mask_count) == BATCH_SIZE {
            (self.counts, self.mask_count) = (self.compute_counts(), 0);
        }
    }

    #[cold]
    #[inline(never)]
    pub(super) fn compute_counts(&self) -> [u64; LANE_COUNT] {
        let masks = &self.masks[..usize::from(self.mask_count)];
        let sums: [u32; 8] = std::array::from_fn(|bit| masks.iter().map(|mask| mask >> bit & 0x0101_0101).sum());
        std::array::from_fn(|lane| self.counts[lane] + u64::from(sums[lane % 8].to_le_bytes()[lane / 8]))
    }
}

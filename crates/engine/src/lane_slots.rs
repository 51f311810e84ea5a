//! Lets callers analyze the tables of [`LANE_COUNT`] classes together.

use crate::simd::{InstructionSet, LANE_COUNT, LaneMask, Simd, Word, dispatch_simd, with_simd};
use std::borrow::Cow;

/// Calls `body` with the widest instruction set enabled. That applies only to code that is inlined into `body`.
#[inline(always)]
pub fn vectorize<R>(body: impl FnOnce() -> R) -> R {
    dispatch_simd!(InstructionSet::list_supported()[0], |simd| simd.vectorize(body))
}

/// Calls `visit` with each of the first `router_count` routers, each distinct byte that it has in `tables`, and the lanes
/// that have it. `tables` has the [`crate::Table::slot_words`] of each lane.
#[inline(always)]
pub fn visit_slot_lanes(tables: &[Cow<[u64]>], router_count: usize, mut visit: impl FnMut(usize, u8, LaneMask)) {
    let used_lanes = LaneMask::MAX >> (LANE_COUNT - tables.len());
    with_simd!(|simd| {
        // One cache line of each table.
        let mut words = [Word([0; LANE_COUNT]); 8];
        for router in 0..router_count {
            if router % 64 == 0 {
                for (lane, table) in (0..LANE_COUNT).zip(tables) {
                    words.iter_mut().zip(&table[router / 8..]).for_each(|(word, &value)| word.0[lane] = value);
                }
            }
            let shift = router % 8 * 8;
            simd.for_each_value(
                &words[router / 8 % 8],
                0xff << shift,
                used_lanes,
                #[inline(always)]
                |value, lanes| visit(router, (value >> shift) as u8, lanes),
            );
        }
    })
}

//! Tests and changes of the interned sets in a word.
//!
//! Each takes a table lookup for each lane. The edges of a router repeat the same ones on the same sets, so each
//! operation keeps its last operand and result in every lane, and looks up only the lanes whose operand has changed.

use crate::compile::{Bits, SetTable};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes};
use std::ops::{Deref, DerefMut};

/// The number of operations whose results are kept. It is prime, so that all bits of a key choose its entry.
const MEMO_COUNT: usize = 31;
/// A test of more members than this is one operation that is not kept, instead of one for each.
const MAX_SEPARATE_TEST_COUNT: usize = 4;
/// A test of more members than this would fill its Bloom filter.
const MAX_FILTERED_MEMBER_COUNT: usize = 64;
/// No masked word has this value.
const NO_OPERANDS: Word = Word([u64::MAX; LANE_COUNT]);

#[derive(Clone, Copy)]
enum Operation {
    GetFilter,
    Test,
    Insert,
    Remove,
}

#[derive(Clone, Copy)]
struct Memo {
    operands: Word,
    results: Word,
}

pub(crate) struct SetLanes {
    table: SetTable,
    /// Identifies the operation, the member and the field of each memo.
    keys: [Option<u64>; MEMO_COUNT],
    memos: Vec<Memo>,
}

impl Deref for SetLanes {
    type Target = SetTable;

    fn deref(&self) -> &SetTable {
        &self.table
    }
}

impl DerefMut for SetLanes {
    fn deref_mut(&mut self) -> &mut SetTable {
        &mut self.table
    }
}

impl SetLanes {
    pub(crate) fn new(table: SetTable) -> Self {
        let memos = vec![Memo { operands: NO_OPERANDS, results: NO_OPERANDS }; MEMO_COUNT];
        Self { table, keys: [None; MEMO_COUNT], memos }
    }

    /// Forgets the sets whose id exceeds `len`, and all results.
    pub(crate) fn truncate(&mut self, len: usize) {
        self.table.truncate(len);
        self.keys.fill(None);
    }

    /// Returns a Bloom filter of `members`. It is 0 for most tests, whose members no set of the block has.
    #[inline(always)]
    pub(crate) fn compute_test_filter(&self, members: &[u32]) -> u64 {
        if members.len() > MAX_FILTERED_MEMBER_COUNT { u64::MAX } else { self.table.compute_filter(members) }
    }

    /// Returns those of `lanes` whose set in `bits` has any of the sorted `members`, which have `filter`.
    #[inline(always)]
    pub(crate) fn find_member_lanes<S: Simd>(
        &mut self,
        simd: S,
        (word, bits): (&Word, Bits),
        (members, filter): (&[u32], u64),
        lanes: LaneMask,
    ) -> LaneMask {
        let filters =
            self.map_sets(simd, (Operation::GetFilter, 0), (word, bits), lanes, |table, set| table.get_filter(set));
        let (candidates, mut passed) = (lanes & !simd.match_bits(filters, filter, 0), 0);
        if members.len() > MAX_SEPARATE_TEST_COUNT || candidates.count_ones() <= 2 {
            for lane in iterate_lanes(candidates) {
                let set = ((word.0[lane] & bits.mask) >> bits.shift()) as u32;
                passed |= LaneMask::from(self.table.has_any_member(set, members, filter)) << lane;
            }
            return passed;
        }
        for &member in members {
            let filter = self.table.compute_filter(&[member]);
            let has_member = |table: &mut SetTable, set| table.has_any_member(set, &[member], filter).into();
            let undecided = candidates & !passed;
            let results = self.map_sets(simd, (Operation::Test, member), (word, bits), undecided, has_member);
            passed |= undecided & simd.match_bits(results, 1, 1);
        }
        passed
    }

    /// Inserts `member` into the sets in `lanes`, or removes it.
    #[inline(always)]
    pub(crate) fn set_membership<S: Simd>(
        &mut self,
        simd: S,
        (word, bits): (&mut Word, Bits),
        (member, is_member): (u32, bool),
        lanes: LaneMask,
    ) {
        if !is_member && self.table.compute_filter(&[member]) == 0 {
            return;
        }
        let operation = if is_member { Operation::Insert } else { Operation::Remove };
        let results = self.map_sets(simd, (operation, member), (word, bits), lanes, |table, set| {
            u64::from(table.set_membership(set, member, is_member)) << bits.shift()
        });
        for lane in S::list_first_lanes() {
            let old = simd.load(word, lane);
            let new = simd.or(simd.and(old, simd.broadcast(!bits.mask)), simd.load(results, lane));
            simd.store(word, lane, simd.blend(simd.unpack_mask(lanes >> lane), new, old));
        }
    }

    /// Returns a word with the result of `compute` for the set in each of `lanes`.
    #[inline(always)]
    fn map_sets<S: Simd>(
        &mut self,
        simd: S,
        (operation, member): (Operation, u32),
        (word, bits): (&Word, Bits),
        lanes: LaneMask,
        compute: impl Fn(&mut SetTable, u32) -> u64,
    ) -> &Word {
        let first_bit = 64 * bits.word as u64 + u64::from(bits.shift());
        let key = u64::from(member) << 32 | first_bit << 2 | operation as u64;
        let index = (key % MEMO_COUNT as u64) as usize;
        let (memo, operands) = (&mut self.memos[index], simd.mask_and_add(word, bits.mask, 0));
        if self.keys[index].replace(key) != Some(key) {
            memo.operands = NO_OPERANDS;
        }
        let missing = lanes & !simd.compare_equal(&memo.operands, &operands);
        if missing != 0 {
            for lane in iterate_lanes(missing) {
                memo.results.0[lane] = compute(&mut self.table, (operands.0[lane] >> bits.shift()) as u32);
            }
            simd.copy_lanes(&mut memo.operands, missing, &operands);
        }
        &memo.results
    }
}

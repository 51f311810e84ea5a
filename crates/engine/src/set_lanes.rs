//! Tests and changes of the interned sets in a word.
//!
//! Each takes a table lookup for each lane. The edges of a router repeat the same ones on the same sets, so each
//! operation keeps its last operand and result in every lane, and looks up only the lanes whose operand has changed.

use crate::IndexSet;
use crate::compile::{Bits, MemberFilter, SetRecipe, SetTable};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes};
use std::ops::{Deref, DerefMut};

/// The number of operations whose results are kept. It is prime, so that all bits of a key choose its entry.
const MEMO_COUNT: usize = 31;
/// A test of more members than this would take longer to compute its filter than to search the sets.
const MAX_FILTERED_MEMBER_COUNT: usize = 64;
/// Only a test of at most this many members can earn them filter bits of their own.
const MAX_COUNTED_MEMBER_COUNT: usize = 4;
const SIGN_BIT: u64 = 1 << 63;
/// No masked word has this value.
const NO_OPERANDS: Word = Word([u64::MAX; LANE_COUNT]);

#[derive(Clone, Copy)]
enum Operation {
    GetFilter,
    Insert,
    Remove,
}

#[derive(Clone, Copy)]
struct Memo {
    operands: Word,
    results: Word,
}

struct Memos {
    /// Identifies the operation, the member and the field of each of `items`.
    keys: [Option<u64>; MEMO_COUNT],
    items: Vec<Memo>,
}

pub(crate) struct SetLanes {
    table: SetTable,
    memos: Memos,
    /// The result of each [`SetRecipe`] that has been computed.
    recipe_sets: Vec<Option<u32>>,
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

impl Memos {
    /// Returns the results of an operation, and those of `lanes` in which the caller must compute them for `operands`.
    #[inline(always)]
    fn load_results(
        &mut self,
        simd: impl Simd,
        (operation, member): (Operation, u32),
        (operands, bits): (&Word, Bits),
        lanes: LaneMask,
    ) -> (&mut Word, LaneMask) {
        let first_bit = 64 * bits.word as u64 + u64::from(bits.shift());
        let key = u64::from(member) << 32 | first_bit << 2 | operation as u64;
        let index = (key % MEMO_COUNT as u64) as usize;
        let memo = &mut self.items[index];
        if self.keys[index].replace(key) != Some(key) {
            memo.operands = NO_OPERANDS;
        }
        let missing = lanes & !simd.compare_equal(&memo.operands, operands);
        if missing != 0 {
            simd.copy_lanes(&mut memo.operands, missing, operands);
        }
        (&mut memo.results, missing)
    }
}

impl SetLanes {
    pub(crate) fn new(table: SetTable) -> Self {
        let items = vec![Memo { operands: NO_OPERANDS, results: NO_OPERANDS }; MEMO_COUNT];
        Self { table, memos: Memos { keys: [None; MEMO_COUNT], items }, recipe_sets: Vec::new() }
    }

    /// Forgets the sets whose id exceeds `len`, and all results.
    pub(crate) fn truncate(&mut self, len: usize) {
        self.table.truncate(len);
        self.memos.keys.fill(None);
        self.recipe_sets.clear();
    }

    /// Returns the set that item `index` of `recipes` gives.
    #[inline(always)]
    pub(crate) fn load_recipe(&mut self, recipes: &IndexSet<SetRecipe>, index: usize) -> u32 {
        self.recipe_sets.get(index).copied().flatten().unwrap_or_else(|| self.compute_recipe(&recipes[index], index))
    }

    #[cold]
    fn compute_recipe(&mut self, (first_set, changes): &SetRecipe, index: usize) -> u32 {
        let change_set = |set, &(member, is_member): &(u32, bool)| self.table.set_membership(set, member, is_member);
        let set = changes.iter().fold(*first_set, change_set);
        self.recipe_sets.resize(self.recipe_sets.len().max(index + 1), None);
        *self.recipe_sets[index].insert(set)
    }

    /// Returns the filter of `members`. It has no bits for most tests, whose members no set of the block has.
    #[inline(always)]
    pub(crate) fn compute_test_filter(&self, members: &[u32]) -> MemberFilter {
        match members.len() > MAX_FILTERED_MEMBER_COUNT {
            true => MemberFilter { bits: u64::MAX, first_set: 1 },
            false => self.table.compute_filter(members),
        }
    }

    /// Returns those of `lanes` whose set in `bits` has any of the sorted `members`, which have `filter`.
    #[inline(always)]
    pub(crate) fn find_member_lanes(
        &mut self,
        simd: impl Simd,
        (word, bits): (&Word, Bits),
        (members, filter): (&[u32], MemberFilter),
        lanes: LaneMask,
    ) -> LaneMask {
        let operands = simd.mask_and_add(word, bits.mask, 0);
        // The comparison of lanes is signed, and an id may include the sign bit. Inverting that bit makes it unsigned.
        let first_operands = Word([(u64::from(filter.first_set) << bits.shift()) ^ SIGN_BIT; LANE_COUNT]);
        let lanes = lanes & !simd.compare_less(&simd.mask_and_add(word, bits.mask, SIGN_BIT), &first_operands);
        if lanes == 0 {
            return 0;
        }
        let (filters, missing) = self.memos.load_results(simd, (Operation::GetFilter, 0), (&operands, bits), lanes);
        if missing != 0 {
            simd.gather_lanes(filters, missing, self.table.filters(), (&operands, bits.shift()));
        }
        let exact_bits = if members.len() > MAX_FILTERED_MEMBER_COUNT { 0 } else { MemberFilter::EXACT_BITS };
        let mut passed = lanes & !simd.match_bits(filters, filter.bits & exact_bits, 0);
        let candidates = lanes & !passed & !simd.match_bits(filters, filter.bits & !exact_bits, 0);
        if candidates == 0 {
            return passed;
        }
        for lane in iterate_lanes(candidates) {
            let set = (operands.0[lane] >> bits.shift()) as u32;
            passed |= LaneMask::from(self.table.has_any_member(set, members, filter)) << lane;
        }
        for &member in members.iter().filter(|_| members.len() <= MAX_COUNTED_MEMBER_COUNT) {
            if self.table.count_search(member) {
                self.memos.keys.fill(None);
            }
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
        let (table, shift) = (&mut self.table, bits.shift());
        if !is_member && !table.is_used(member) {
            return;
        }
        let first_operand = word.0[lanes.trailing_zeros() as usize % LANE_COUNT] & bits.mask;
        if lanes & !simd.match_bits(word, bits.mask, first_operand) == 0 {
            let set = table.set_membership((first_operand >> shift) as u32, member, is_member);
            return simd.copy_lanes(word, lanes, &simd.mask_and_add(word, !bits.mask, u64::from(set) << shift));
        }
        let operands = simd.mask_and_add(word, bits.mask, 0);
        let operation = if is_member { Operation::Insert } else { Operation::Remove };
        let (results, mut missing) = self.memos.load_results(simd, (operation, member), (&operands, bits), lanes);
        if missing != 0 && is_member {
            let mut found_results = *results;
            for [parent, child] in table.list_children(member) {
                let found = missing & simd.match_bits(&operands, u64::MAX, u64::from(parent) << shift);
                simd.copy_lanes(&mut found_results, found, &Word([u64::from(child) << shift; LANE_COUNT]));
                missing &= !found;
            }
            *results = found_results;
        }
        let mut last = (u64::MAX, 0);
        for lane in iterate_lanes(missing) {
            if last.0 != operands.0[lane] {
                let set = table.set_membership((operands.0[lane] >> shift) as u32, member, is_member);
                last = (operands.0[lane], u64::from(set) << shift);
            }
            results.0[lane] = last.1;
        }
        for lane in S::list_first_lanes() {
            let old = simd.load(word, lane);
            let new = simd.or(simd.and(old, simd.broadcast(!bits.mask)), simd.load(results, lane));
            simd.store(word, lane, simd.blend(simd.unpack_mask(lanes >> lane), new, old));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::{InstructionSet, dispatch_simd};
    use itertools::Itertools;
    use rand::Rng;
    use std::collections::BTreeSet;

    /// The operations are numerous enough for members to outgrow their runs, and to get filter bits of their own.
    fn check_random_operations(simd: impl Simd) {
        let (rng, bits) = (&mut metaroute_testing::create_rng(1), Bits { word: 0, mask: 0xffff_ffff << 32 });
        let mut sets = SetLanes::new(SetTable::default());
        for _ in 0..3 {
            sets.truncate(0);
            let (mut word, mut expected) = (Word([7; LANE_COUNT]), vec![BTreeSet::new(); LANE_COUNT]);
            for _ in 0..20_000 {
                let (member, lanes) = (rng.random_range(0..100), rng.random::<LaneMask>() >> rng.random_range(0..24));
                let is_member = rng.random_bool(0.1);
                sets.set_membership(simd, (&mut word, bits), (member, is_member), lanes);
                for lane in iterate_lanes(lanes) {
                    if is_member {
                        expected[lane].insert(member)
                    } else {
                        expected[lane].remove(&member)
                    };
                }
                let (count, end) = [(1, 25), (1, 110), (3, 25), (200, 110)][rng.random_range(0..4)];
                let members = (0..count).map(|_| rng.random_range(0..end)).sorted().dedup().collect_vec();
                let has_member = |&lane: &usize| members.iter().any(|member| expected[lane].contains(member));
                let filter = sets.compute_test_filter(&members);
                let passed = sets.find_member_lanes(simd, (&word, bits), (&members, filter), lanes);
                assert_eq!(iterate_lanes(passed).collect_vec(), iterate_lanes(lanes).filter(has_member).collect_vec());
            }
            assert!(word.0.iter().all(|value| value & !bits.mask == 7));
        }
        let filter = sets.compute_filter(&(0..100).collect_vec());
        assert_ne!(filter.bits & MemberFilter::EXACT_BITS, 0);
    }

    /// The ids of five bits end at the highest bit of their word, which half of them set.
    fn check_highest_ids(simd: impl Simd) {
        let (bits, mut sets) = (Bits { word: 0, mask: 0x1f << 59 }, SetLanes::new(SetTable::default()));
        let mut word = Word([7; LANE_COUNT]);
        (1..32).for_each(|member| word.0[member as usize] |= u64::from(sets.intern_set([member])) << bits.shift());
        for members in (1..32).tuple_combinations().map(|(first, second)| [first, second]) {
            let filter = sets.compute_test_filter(&members);
            let passed = sets.find_member_lanes(simd, (&word, bits), (&members, filter), LaneMask::MAX);
            assert_eq!(passed, 1 << members[0] | 1 << members[1], "{members:?}");
        }
    }

    #[test]
    fn a_test_finds_members_in_sets_whose_id_has_the_highest_bit_of_the_word() {
        for &instruction_set in InstructionSet::list_supported() {
            dispatch_simd!(instruction_set, |simd| check_highest_ids(simd));
        }
    }

    #[test]
    fn operations_match_ordinary_sets() {
        for &instruction_set in InstructionSet::list_supported() {
            dispatch_simd!(instruction_set, |simd| check_random_operations(simd));
        }
    }
}

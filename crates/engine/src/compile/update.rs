//! Lowering of the statements that change one register.

use super::field::{Field, SetEncoding};
use super::{Bits, SetTable, Stage, Step, Test};
use itertools::Itertools;
use metaroute_policy::ir::{Member, Rank, Update};

impl Field {
    /// `sets` must be a copy of the layout's constant sets.
    pub(super) fn lower_assignment(&self, rank: Option<Rank>, members: &[Member], sets: &mut SetTable) -> Vec<Step> {
        let indexes = members.iter().filter_map(|member| self.find_member(member));
        let mut values = match self.set {
            SetEncoding::Interned(bits) => vec![(bits, u64::from(sets.intern_set(indexes)) << bits.shift())],
            SetEncoding::Bitset(first_bit) => {
                let indexes = indexes.collect_vec();
                let get_value = |index: usize| {
                    let bits = Bits::from_index(first_bit + index);
                    (bits, if indexes.contains(&(index as u32)) { bits.mask } else { 0 })
                };
                let merge_values = |left: (Bits, u64), right: (Bits, u64)| match left.0.word == right.0.word {
                    true => Ok((Bits { mask: left.0.mask | right.0.mask, ..left.0 }, left.1 | right.1)),
                    false => Err((left, right)),
                };
                (0..self.members.tracked.index_count()).map(get_value).coalesce(merge_values).collect()
            }
        };
        values.push((self.bits(), self.encode_optional_rank(rank)));
        values.into_iter().map(|(cleared, addend)| Step::Update { test: Test::ALWAYS, cleared, addend }).collect()
    }

    /// Returns the steps for a register that is not absent.
    pub(super) fn lower_update(&self, update: &Update) -> Vec<Step> {
        let bits = self.bits();
        match *update {
            Update::Map(ref pairs) => {
                let pairs = pairs.iter().map(|&(from, to)| (self.encode_rank(from), self.encode_rank(to))).collect();
                vec![Step::Map { bits, pairs }]
            }
            Update::Add { amount: 0, .. } => Vec::new(),
            Update::Add { amount, saturates } => {
                let on_overflow =
                    if saturates { self.assign_rank(Test::ALWAYS, self.max_rank) } else { Step::PROHIBIT };
                let Some(limit) = self.max_rank.checked_sub(amount) else { return vec![on_overflow] };
                let overflows = self.test_range(Stage::Offer, 0, limit).negate();
                Step::branch(overflows, vec![on_overflow], vec![self.add_to_rank(Test::ALWAYS, amount)])
            }
            Update::AtLeast(rank) => vec![Step::Raise { bits, minimum: self.encode_rank(rank) }],
            Update::AtMost(rank) => vec![self.assign_rank(self.test_range(Stage::Offer, rank, Rank::MAX), rank)],
            Update::Scale { factor, scale } if factor == scale => Vec::new(),
            Update::Scale { factor, scale } => {
                // Rounding the fraction up gives the exact floor, because a weight times `scale` is below 2^64.
                let fraction = (u128::from(factor) << 64).div_ceil(scale.into()) as u64;
                vec![Step::Multiply { bits, zero: self.encode_rank(self.max_rank), fraction }]
            }
            Update::Insert { ref member, cost } => self.set_membership(member, cost, true),
            Update::Remove { ref member, cost } => self.set_membership(member, cost, false),
            Update::RemoveMatching(ref pattern) => {
                let matches = self.members.tracked.iter().filter(|(_, member)| member.matches_pattern(pattern));
                matches.flat_map(|(_, member)| self.set_membership(member, 0, false)).collect()
            }
            Update::Exclude(ref member) => Step::prohibit_if(self.test_member(Stage::Offer, member)),
        }
    }

    fn set_membership(&self, member: &Member, cost: u64, is_member: bool) -> Vec<Step> {
        let Some(index) = self.find_member(member) else { return Vec::new() };
        let was_member = self.test_member(Stage::Offer, member);
        let cost_update = match is_member {
            true => self.add_to_rank(was_member.negate(), cost),
            false => self.add_to_rank(was_member, cost.wrapping_neg()),
        };
        let set_update = match self.set {
            SetEncoding::Interned(bits) => Step::ChangeSet { bits, member: index, is_member },
            SetEncoding::Bitset(first_bit) => {
                let cleared = Bits::from_index(first_bit + index as usize);
                Step::Update { test: Test::ALWAYS, cleared, addend: if is_member { cleared.mask } else { 0 } }
            }
        };
        (cost > 0).then_some(cost_update).into_iter().chain([set_update]).collect()
    }

    fn assign_rank(&self, test: Test, rank: Rank) -> Step {
        Step::Update { test, cleared: self.bits(), addend: self.encode_rank(rank) }
    }

    fn add_to_rank(&self, test: Test, amount: u64) -> Step {
        Step::Update { test, cleared: Bits { word: self.word, mask: 0 }, addend: amount << self.shift }
    }
}

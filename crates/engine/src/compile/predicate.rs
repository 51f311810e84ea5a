//! Lowering of predicates to tests of packed routes.

use super::field::{Field, SetEncoding};
use super::{Bits, Layout, Stage, Test, TestKind};
use crate::IndexSet;
use itertools::Itertools;
use metaroute_policy::PrefixIndex;
use metaroute_policy::ir::{Member, Predicate, PrefixSet, Rank, Shared};

/// The prefix lists that some tests refer to by index.
#[derive(Default)]
pub(crate) struct PrefixSets(pub(crate) IndexSet<Shared<PrefixSet>>);

impl PrefixSets {
    pub(crate) fn build_index(&self) -> PrefixIndex {
        PrefixIndex::new(&self.0.iter().map(|set| set.list.clone()).collect_vec())
    }
}

pub(crate) struct PredicateLowering<'a> {
    pub(crate) layout: &'a Layout,
    pub(crate) prefix_sets: PrefixSets,
}

impl PredicateLowering<'_> {
    pub(crate) fn lower_predicate(&mut self, predicate: &Predicate) -> Test {
        let (fields, stage) = (&self.layout.fields, Stage::Source);
        match *predicate {
            Predicate::Constant(value) => Test::from_bool(value),
            Predicate::Not(ref operand) => self.lower_predicate(operand).negate(),
            Predicate::All(ref operands) => Test::all(operands.iter().map(|operand| self.lower_predicate(operand))),
            Predicate::Any(ref operands) => Test::any(operands.iter().map(|operand| self.lower_predicate(operand))),
            Predicate::PrefixIn(ref set) => TestKind::PrefixIn(self.prefix_sets.0.insert_full(set.clone()).0).into(),
            Predicate::RankIn { register, min, max } => fields[register].test_range(stage, min, max),
            Predicate::IsAbsent(register) => fields[register].test_presence(stage).negate(),
            Predicate::Has { register, ref member } => fields[register].test_member(stage, member),
        }
    }

    /// Whether routes carry all that `predicate`, which may be from another policy, reads.
    pub(crate) fn can_evaluate(&self, predicate: &Predicate) -> bool {
        let mut is_complete = true;
        predicate.for_each_member(&mut |register, member| {
            let field = &self.layout.fields[register];
            is_complete &= field.find_member(member).is_some() || field.tested_members.binary_search(member).is_ok();
        });
        is_complete
    }
}

impl Field {
    /// Tests whether the rank is in `first..=last`.
    pub(super) fn test_range(&self, stage: Stage, first: Rank, last: Rank) -> Test {
        let Some((first, last)) = self.narrow_range(first, last) else { return Test::NEVER };
        self.test_codes(stage, self.encode_rank(first), self.encode_rank(last))
    }

    pub(super) fn test_presence(&self, stage: Stage) -> Test {
        let [min, max] = [self.best_code, self.worst_code].map(|code| code << self.shift);
        self.absent_code.map_or(Test::ALWAYS, |_| self.test_codes(stage, min, max))
    }

    fn test_codes(&self, stage: Stage, min: u64, max: u64) -> Test {
        TestKind::InRange { stage, bits: self.bits(), min, max }.into()
    }

    pub(super) fn test_member(&self, stage: Stage, member: &Member) -> Test {
        let Some(index) = self.find_member(member) else { return Test::NEVER };
        Test::from(match self.set {
            SetEncoding::Bitset(first_bit) => {
                TestKind::HasBit { stage, bits: Bits::from_index(first_bit + index as usize) }
            }
            SetEncoding::Interned(bits) => TestKind::HasMember { stage, bits, members: vec![index] },
        })
    }
}

//! Lowering of predicates to tests of packed routes.

use super::field::{Field, SetEncoding};
use super::{Bits, Functions, Layout, PrefixTests, Stage, Test, TestKind};
use metaroute_policy::ir::{Member, OriginAs, Predicate, Rank};
use metaroute_policy::{Fact, MemberPattern};

impl Layout {
    pub(crate) fn lower_predicate(&self, predicate: &Predicate, prefix_tests: &mut PrefixTests) -> Test {
        let (fields, stage) = (&self.fields, Stage::Source);
        match *predicate {
            Predicate::Constant(value) => Test::from_bool(value),
            Predicate::Not(ref operand) => self.lower_predicate(operand, prefix_tests).negate(),
            Predicate::All(ref operands) | Predicate::Any(ref operands) => {
                prefix_tests.load_junction(predicate, |prefix_tests| {
                    let tests = operands.iter().map(|operand| self.lower_predicate(operand, prefix_tests));
                    if matches!(predicate, Predicate::All(_)) { Test::all(tests) } else { Test::any(tests) }
                })
            }
            Predicate::PrefixIn(ref list) => prefix_tests.insert_fact(Fact { list: list.key(), origin: None }),
            Predicate::Authorizes(ref table, OriginAs::Constant(asn)) => {
                prefix_tests.insert_fact(Fact { list: table.key(), origin: Some(asn) })
            }
            Predicate::Authorizes(ref table, origin) => prefix_tests.insert_lookup(table.key(), origin),
            Predicate::RankIn { register, min, max } => fields[register].test_range(stage, min, max),
            Predicate::IsAbsent(register) => fields[register].test_presence(stage).negate(),
            Predicate::Has { register, ref member } => fields[register].test_member(stage, member),
            Predicate::HasMatch { register, ref pattern } => fields[register].test_pattern(stage, pattern),
        }
    }

    /// `predicate` may be from another policy, and name members that routes do not carry. Returns one without those, which
    /// evaluates to `result` wherever `predicate` does.
    pub(crate) fn weaken_predicate(&self, functions: &Functions, predicate: &Predicate, result: bool) -> Predicate {
        let weaken = |operand| self.weaken_predicate(functions, operand, result);
        let is_tested = |register, member: Option<&Member>| {
            let test = (register, member.cloned());
            functions.parts.iter().any(|part| part.usage.tested.contains(&test))
        };
        let can_test = |register: usize, member| {
            self.fields[register].find_member(member).is_some()
                || is_tested(register, None)
                || is_tested(register, Some(member))
        };
        match predicate {
            Predicate::Not(operand) => self.weaken_predicate(functions, operand, !result).negate(),
            Predicate::All(operands) => Predicate::all(operands.iter().map(weaken)),
            Predicate::Any(operands) => Predicate::any(operands.iter().map(weaken)),
            Predicate::Has { register, member } if !can_test(*register, member) => Predicate::Constant(result),
            Predicate::HasMatch { register, pattern }
                if !self.fields[*register].members.tested_patterns.contains(pattern) =>
            {
                Predicate::Constant(result)
            }
            Predicate::Authorizes(_, OriginAs::Member(register)) if !is_tested(*register, None) => {
                Predicate::Constant(result)
            }
            _ => predicate.clone(),
        }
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

    fn test_pattern(&self, stage: Stage, pattern: &MemberPattern) -> Test {
        let matches = self.members.tracked.iter().filter(|(_, member)| member.matches_pattern(pattern));
        match self.set {
            SetEncoding::Interned(bits) if matches.clone().next().is_some() => {
                TestKind::HasMember { stage, bits, members: matches.map(|(index, _)| index).collect() }.into()
            }
            _ => Test::any(matches.map(|(_, member)| self.test_member(stage, member))),
        }
    }

    pub(super) fn test_member(&self, stage: Stage, member: &Member) -> Test {
        let Some(index) = self.find_member(member) else { return Test::NEVER };
        Test::from(match self.set {
            SetEncoding::Bitset(first_bit) => {
                TestKind::HasBit { stage, bits: Bits::from_index(first_bit + index as usize) }
            }
            SetEncoding::Interned(bits) => TestKind::HasMember { stage, bits, members: smallvec::smallvec![index] },
        })
    }
}

//! The instructions that the kernel runs on packed routes.

use super::rule_lists::RuleListId;
use super::set_table::MemberIndex;
use crate::simd::Word;
use itertools::Itertools;
use smallvec::SmallVec;
use std::sync::Arc;

/// Which route a test reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Stage {
    /// The neighbor's route.
    Source,
    /// The result of the steps so far.
    Offer,
}

/// Some bits of one word of a packed route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Bits {
    pub(crate) word: usize,
    pub(crate) mask: u64,
}

/// Fewer than 64 contiguous [`Bits`], in a form that fits an instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ShortBits {
    word: u8,
    shift: u8,
    bit_count: u8,
}

/// A predicate on each lane.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Test {
    pub(crate) kind: TestKind,
    pub(crate) is_negated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum TestKind {
    Always,
    /// Whether a fact holds for the prefix. The index is into the [`super::PrefixTests`] that the test was lowered with.
    PrefixIn(usize),
    /// Whether one of the tests passes that the block has resolved for this lookup of [`super::PrefixTests`].
    Lookup(usize),
    /// Whether `min <= bits <= max` in a key word.
    InRange {
        stage: Stage,
        bits: Bits,
        min: u64,
        max: u64,
    },
    /// Whether some of the bits are set.
    HasBit {
        stage: Stage,
        bits: Bits,
    },
    /// Whether the interned set in `bits` has some of `members`, which are sorted.
    HasMember {
        stage: Stage,
        bits: Bits,
        members: SmallVec<[MemberIndex; 4]>,
    },
    Any(Vec<Test>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Step {
    Prohibit(Test),
    /// Clears the bits and adds `addend` to their word, where `test` passes. After the words of a route follows one for
    /// each key word, in which a cleared bit masks that bit of the operand.
    Update {
        test: Test,
        cleared: Bits,
        addend: u64,
    },
    /// Replaces the bits by `minimum` where they are smaller.
    Raise {
        bits: Bits,
        minimum: u64,
    },
    /// Replaces the bits by `(from, to)` pairs, and prohibits a value that is not listed.
    Map {
        bits: Bits,
        pairs: Arc<[(u64, u64)]>,
    },
    /// Multiplies the distance of the bits from `zero` by `fraction / 2^64`, rounding toward `zero`.
    Multiply {
        bits: Bits,
        zero: u64,
        fraction: u64,
    },
    /// Inserts `member` into the interned set in `bits`, or removes it.
    ChangeSet {
        bits: Bits,
        member: MemberIndex,
        is_member: bool,
    },
    If {
        test: Test,
        then: Vec<Step>,
        otherwise: Vec<Step>,
    },
    /// Runs the first rule that matches, or else `otherwise`. Without `otherwise`, runs every rule that matches.
    Rules {
        lists: Vec<RuleListId>,
        otherwise: Option<Vec<Step>>,
    },
}

impl Bits {
    /// Returns the bit with this index among all bits of a route.
    pub(super) fn from_index(index: usize) -> Self {
        Self { word: index / 64, mask: 1 << (index % 64) }
    }

    pub(crate) fn read_lane(self, row: &[Word], lane: usize) -> u64 {
        (row[self.word].0[lane] & self.mask) >> self.shift()
    }

    pub(crate) fn write_lane(self, row: &mut [Word], lane: usize, value: u64) {
        let word = &mut row[self.word].0[lane];
        *word = *word & !self.mask | value << self.shift();
    }

    /// The index of the lowest bit in its word.
    #[inline(always)]
    pub(crate) fn shift(self) -> u32 {
        self.mask.trailing_zeros() % 64
    }
}

impl ShortBits {
    pub(super) fn new(bits: Bits) -> Option<Self> {
        let (shift, bit_count) = (bits.shift() as u8, bits.mask.count_ones() as u8);
        let short = Self { word: bits.word.try_into().ok()?, shift, bit_count };
        (bit_count < 64 && short.expand() == bits).then_some(short)
    }

    /// Returns no bits, at the lowest set bit of `value` in `word`.
    pub(super) fn from_lowest_bit(word: usize, value: u64) -> Option<Self> {
        Some(Self { word: word.try_into().ok()?, shift: (value.trailing_zeros() % 64) as u8, bit_count: 0 })
    }

    #[inline(always)]
    pub(crate) fn expand(self) -> Bits {
        Bits { word: self.word.into(), mask: !(u64::MAX << self.bit_count) << self.shift }
    }

    #[inline(always)]
    pub(crate) fn shift_value(self, value: u32) -> u64 {
        u64::from(value) << self.shift
    }

    /// Inverts [`Self::shift_value`].
    pub(super) fn unshift_value(self, value: u64) -> Option<u32> {
        Some((value >> self.shift) as u32).filter(|&short| self.shift_value(short) == value)
    }

    /// Returns `bits`, and the largest value in them that is at most `max`, which is shifted like them.
    pub(crate) fn shorten_bound(bits: Bits, max: u64) -> Option<(Self, u32)> {
        // The comparison of lanes is signed.
        let short = Self::new(bits).filter(|_| bits.mask.leading_zeros() > 0)?;
        Some((short, (max >> short.shift).try_into().ok()?))
    }
}

impl From<TestKind> for Test {
    fn from(kind: TestKind) -> Self {
        Self { kind, is_negated: false }
    }
}

impl Test {
    pub(crate) const ALWAYS: Self = Self::from_bool(true);
    pub(crate) const NEVER: Self = Self::from_bool(false);

    pub(crate) const fn from_bool(passes: bool) -> Self {
        Self { kind: TestKind::Always, is_negated: !passes }
    }

    pub(crate) fn negate(self) -> Self {
        Self { is_negated: !self.is_negated, ..self }
    }

    /// The disjunction of `operands`, with constants folded and the membership tests of one word merged.
    pub(crate) fn any(operands: impl IntoIterator<Item = Self>) -> Self {
        let (mut tests, mut membership_tests) = (Vec::new(), Vec::<TestKind>::new());
        for operand in operands {
            match (operand.kind, operand.is_negated) {
                (TestKind::Always, false) => return Self::ALWAYS,
                (TestKind::Always, true) => {}
                (kind @ (TestKind::HasBit { .. } | TestKind::HasMember { .. }), false) => {
                    if !membership_tests.iter_mut().any(|other| other.try_merge(&kind)) {
                        membership_tests.push(kind);
                    }
                }
                (kind, is_negated) => tests.push(Self { kind, is_negated }),
            }
        }
        tests.splice(0..0, membership_tests.into_iter().map(Self::from));
        if tests.len() > 1 { TestKind::Any(tests).into() } else { tests.pop().unwrap_or(Self::NEVER) }
    }

    pub(crate) fn all(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::any(operands.into_iter().map(Self::negate)).negate()
    }

    pub(super) fn reads_offer(&self) -> bool {
        match self.kind {
            TestKind::Always | TestKind::PrefixIn(_) | TestKind::Lookup(_) => false,
            TestKind::InRange { stage, .. } | TestKind::HasBit { stage, .. } | TestKind::HasMember { stage, .. } => {
                stage == Stage::Offer
            }
            TestKind::Any(ref tests) => tests.iter().any(Self::reads_offer),
        }
    }

    /// Returns the tests that must pass for this one to pass.
    pub(super) fn list_required(&self) -> Vec<&TestKind> {
        match (&self.kind, self.is_negated) {
            (TestKind::Any(tests), true) => {
                tests.iter().filter(|test| test.is_negated).map(|test| &test.kind).collect()
            }
            (kind, false) => vec![kind],
            (_, true) => Vec::new(),
        }
    }
}

impl TestKind {
    /// Extends a membership test to the members of `other`, if both read the same word.
    fn try_merge(&mut self, other: &Self) -> bool {
        match (self, other) {
            (Self::HasBit { stage, bits }, Self::HasBit { stage: other_stage, bits: other })
                if stage == other_stage && bits.word == other.word =>
            {
                bits.mask |= other.mask
            }
            (
                Self::HasMember { stage, bits, members },
                Self::HasMember { stage: other_stage, bits: other, members: others },
            ) if stage == other_stage && bits == other => {
                *members = members.iter().merge(others).dedup().copied().collect()
            }
            _ => return false,
        }
        true
    }
}

impl Step {
    pub(super) const PROHIBIT: Self = Self::Prohibit(Test::ALWAYS);

    /// Returns the steps for `if test then .. else ..`, with a constant test folded.
    pub(crate) fn branch(test: Test, then: Vec<Self>, otherwise: Vec<Self>) -> Vec<Self> {
        match (then.as_slice(), otherwise.as_slice()) {
            _ if test == Test::ALWAYS || then == otherwise => then,
            _ if test == Test::NEVER => otherwise,
            ([], _) => Self::branch(test.negate(), otherwise, then),
            ([step], _) if *step == Self::PROHIBIT => {
                let tests = match test {
                    Test { kind: TestKind::Any(tests), is_negated: false } => tests,
                    test => vec![test],
                };
                tests.into_iter().map(Self::Prohibit).chain(otherwise).collect()
            }
            (&[Self::Update { test: ref inner, cleared, addend }], []) if *inner == Test::ALWAYS => {
                vec![Self::Update { test, cleared, addend }]
            }
            _ => vec![Self::If { test, then, otherwise }],
        }
    }

    pub(crate) fn prohibit_if(test: Test) -> Vec<Self> {
        Self::branch(test, vec![Self::PROHIBIT], Vec::new())
    }
}

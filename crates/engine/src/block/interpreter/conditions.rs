//! Evaluates the tests of steps in each lane.

use super::Interpreter;
use crate::compile::{Bits, MemberFilter, Stage, Test, TestKind};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};

impl<S: Simd> Interpreter<'_, S> {
    /// Returns those of `lanes` that pass `test`.
    #[inline(always)]
    pub(in crate::block) fn run_test(&self, test: &Test, offer: &[Word], lanes: LaneMask) -> LaneMask {
        let (simd, source) = (self.simd, self.source);
        let get_word = |stage, bits: Bits| if stage == Stage::Source { &source[bits.word] } else { &offer[bits.word] };
        let passed = match test.kind {
            TestKind::Always => lanes,
            TestKind::PrefixIn(fact) => self.prefixes.lanes[fact],
            TestKind::Lookup(lookup) => self.run_lookup_tests(&self.prefixes.lookup_tests[lookup], lanes),
            TestKind::InRange { stage, bits, min, max } if min == max => {
                simd.match_bits(get_word(stage, bits), bits.mask, min)
            }
            TestKind::InRange { stage, bits, min, max } => {
                let code = simd.mask_and_add(get_word(stage, bits), bits.mask, 0);
                let (min, max) = (Word([min; LANE_COUNT]), Word([max; LANE_COUNT]));
                !(simd.compare_less(&code, &min) | simd.compare_less(&max, &code))
            }
            TestKind::HasBit { stage, bits } => !simd.match_bits(get_word(stage, bits), bits.mask, 0),
            TestKind::HasMember { stage, bits, ref members } => {
                self.find_member_lanes(if stage == Stage::Source { source } else { offer }, bits, members, lanes)
            }
            TestKind::Any(ref tests) => self.run_alternatives(tests, offer, lanes),
        };
        lanes & if test.is_negated { !passed } else { passed }
    }

    /// Returns those of `lanes` that pass any of `tests`.
    #[inline(never)]
    fn run_alternatives(&self, tests: &[Test], offer: &[Word], lanes: LaneMask) -> LaneMask {
        self.simd.vectorize(
            #[inline(always)]
            || {
                let mut undecided = lanes;
                for test in tests {
                    undecided &= !self.run_test(test, offer, undecided);
                    if undecided == 0 {
                        break;
                    }
                }
                lanes & !undecided
            },
        )
    }

    /// Returns those of `lanes` that pass one of `tests` that applies to them.
    #[inline(never)]
    fn run_lookup_tests(&self, tests: &[(Test, LaneMask)], lanes: LaneMask) -> LaneMask {
        self.simd.vectorize(
            #[inline(always)]
            || {
                let mut passed = 0;
                for (test, test_lanes) in tests.iter().filter(|(_, test_lanes)| lanes & test_lanes != 0) {
                    passed |= self.run_test(test, self.source, lanes & test_lanes);
                }
                passed
            },
        )
    }

    /// Returns those of `lanes` whose interned set has any of `members`.
    #[inline(always)]
    pub(super) fn find_member_lanes(&self, row: &[Word], bits: Bits, members: &[u32], lanes: LaneMask) -> LaneMask {
        let filter = self.inputs.borrow_sets().compute_test_filter(members);
        if filter.bits == 0 { 0 } else { self.search_sets(row, bits, (members, filter), lanes) }
    }

    #[inline(never)]
    fn search_sets(&self, row: &[Word], bits: Bits, members: (&[u32], MemberFilter), lanes: LaneMask) -> LaneMask {
        self.simd.vectorize(
            #[inline(always)]
            || self.inputs.borrow_sets().find_member_lanes(self.simd, (&row[bits.word], bits), members, lanes),
        )
    }
}

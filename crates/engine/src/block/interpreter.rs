//! Runs the steps of an extension on a row of routes.

mod conditions;

use super::Inputs;
use crate::Model;
use crate::compile::{Bits, EntryAction, Instruction, PrefixInputs, RuleListId, Stage, Step, Test, TestKind};
use crate::simd::{LaneMask, Simd, Word};

/// What steps read, besides the offer that they build.
pub(super) struct Interpreter<'a, S> {
    pub(super) simd: S,
    pub(super) model: &'a Model,
    pub(super) inputs: &'a Inputs,
    pub(super) prefixes: &'a PrefixInputs,
    pub(super) source: &'a [Word],
}

/// The lanes of a chain of rules that are not prohibited.
struct RuleLanes {
    /// Those that later rules apply to.
    pending: LaneMask,
    finished: LaneMask,
    is_first_match: bool,
}

impl<S: Simd> Interpreter<'_, S> {
    /// Runs `instructions` on `lanes` of `offer`, and returns the lanes that are not prohibited. Like each method that is
    /// not inlined, it enables the instruction set again.
    #[inline(never)]
    pub(super) fn run_instructions(
        &self,
        instructions: &[Instruction],
        offer: &mut [Word],
        lanes: LaneMask,
    ) -> LaneMask {
        self.simd.vectorize(
            #[inline(always)]
            || {
                let mut lanes = lanes;
                for &instruction in instructions {
                    match instruction {
                        _ if lanes == 0 => break,
                        Instruction::Header { .. } => {}
                        Instruction::Run(index) => lanes = self.run_step(self.get_step(index), offer, lanes),
                        Instruction::ProhibitPrefixes { is_listed, step, fact } => {
                            lanes &= !self.test_prefixes((fact, is_listed), step, offer, lanes)
                        }
                        Instruction::ProhibitMember { set, stage, member } => {
                            let row = if stage == Stage::Source { self.source } else { &*offer };
                            lanes &= !self.find_member_lanes(row, self.get_set_bits(set), &[member], lanes);
                        }
                        Instruction::ChangeSet { set, is_member, member } => {
                            self.change_sets(offer, self.get_set_bits(set), (member, is_member), lanes)
                        }
                    }
                }
                lanes
            },
        )
    }

    #[inline(always)]
    fn get_step(&self, index: u32) -> &Step {
        &self.model.extensions.code.steps[index as usize]
    }

    /// Returns the lanes that an [`Instruction::ProhibitPrefixes`] prohibits.
    #[inline(always)]
    fn test_prefixes(&self, (fact, is_listed): (u32, bool), step: u16, offer: &[Word], lanes: LaneMask) -> LaneMask {
        let listed = self.prefixes.lanes[fact as usize];
        match lanes & if is_listed { listed } else { !listed } {
            0 => 0,
            lanes => self.run_prohibition(step, offer, lanes),
        }
    }

    #[inline(never)]
    fn run_prohibition(&self, step: u16, offer: &[Word], lanes: LaneMask) -> LaneMask {
        let Step::Prohibit(test) = self.get_step(step.into()) else {
            unreachable!("the step of a prefix filter prohibits")
        };
        self.simd.vectorize(
            #[inline(always)]
            || self.run_test(test, offer, lanes),
        )
    }

    #[inline(always)]
    fn get_set_bits(&self, set: u8) -> Bits {
        self.model.layout.dynamic_sets[usize::from(set)]
    }

    #[inline(never)]
    fn run_steps(&self, steps: &[Step], offer: &mut [Word], mut lanes: LaneMask) -> LaneMask {
        self.simd.vectorize(
            #[inline(always)]
            || {
                for step in steps {
                    if lanes == 0 {
                        break;
                    }
                    lanes = self.run_step(step, offer, lanes);
                }
                lanes
            },
        )
    }

    #[inline(always)]
    fn run_step(&self, step: &Step, offer: &mut [Word], lanes: LaneMask) -> LaneMask {
        let simd = self.simd;
        match *step {
            Step::Prohibit(ref test) => return lanes & !self.run_test(test, offer, lanes),
            Step::Update { ref test, cleared, addend } => {
                let passed = self.run_test(test, offer, lanes);
                self.update_lanes(offer, passed, cleared, addend);
            }
            Step::Raise { bits, minimum } => {
                let word = &mut offer[bits.word];
                simd.copy_lanes(word, lanes, &simd.raise_bits(word, bits.mask, minimum));
            }
            Step::Map { bits, ref pairs } => {
                let (word, mut unmapped) = (&mut offer[bits.word], lanes);
                for &(from, to) in &**pairs {
                    let matching = unmapped & simd.match_bits(word, bits.mask, from);
                    simd.copy_lanes(word, matching, &simd.mask_and_add(word, !bits.mask, to));
                    unmapped &= !matching;
                }
                return lanes & !unmapped;
            }
            Step::Multiply { bits, zero, fraction } => {
                let (shift, mut products) = (bits.shift(), offer[bits.word]);
                for word in &mut products.0 {
                    let code = *word & bits.mask;
                    let product = code.abs_diff(zero).carrying_mul(fraction, 0).1 >> shift << shift;
                    *word = *word & !bits.mask | if code < zero { zero - product } else { zero + product };
                }
                simd.copy_lanes(&mut offer[bits.word], lanes, &products);
            }
            Step::ChangeSet { bits, member, is_member } => self.change_sets(offer, bits, (member, is_member), lanes),
            Step::If { ref test, ref then, ref otherwise } => {
                let passed = self.run_test(test, offer, lanes);
                return self.run_branch(then, offer, passed) | self.run_branch(otherwise, offer, lanes & !passed);
            }
            Step::Rules { ref lists, ref otherwise } => {
                let mut rule_lanes = RuleLanes { pending: lanes, finished: 0, is_first_match: otherwise.is_some() };
                for &list in lists {
                    if rule_lanes.pending == 0 {
                        break;
                    }
                    let indexes = self.model.extensions.rule_lists.get_active_indexes(list, &self.inputs.active_rules);
                    if !indexes.is_empty() {
                        self.run_entries((list, indexes), offer, LaneMask::MAX, &mut rule_lanes);
                    }
                }
                let otherwise = otherwise.as_deref().unwrap_or_default();
                return rule_lanes.finished | self.run_branch(otherwise, offer, rule_lanes.pending);
            }
        }
        lanes
    }

    /// Runs some entries of a rule list, which can match only in `candidates`.
    #[inline(never)]
    fn run_entries(
        &self,
        (list, mut indexes): (RuleListId, &[u32]),
        offer: &mut [Word],
        candidates: LaneMask,
        lanes: &mut RuleLanes,
    ) {
        self.simd.vectorize(
            #[inline(always)]
            || {
                while let Some(&index) = indexes.split_off_first() {
                    let (test, action) = self.model.extensions.rule_lists.get_entry(list, index);
                    let passed = self.run_test(test, offer, lanes.pending & candidates);
                    match action {
                        EntryAction::SkipTo(end) => {
                            let nested;
                            (nested, indexes) = indexes.split_at(indexes.partition_point(|&next| next < end));
                            if passed != 0 {
                                self.run_entries((list, nested), offer, passed, lanes);
                            }
                        }
                        EntryAction::Run(steps) => {
                            let permitted = self.run_branch(steps, offer, passed);
                            lanes.pending &= !passed;
                            *(if lanes.is_first_match { &mut lanes.finished } else { &mut lanes.pending }) |= permitted;
                        }
                    }
                }
            },
        )
    }

    /// Runs the first of `instructions` until one may change a route, and removes them. Returns the lanes that are not
    /// prohibited. Most rules match no lane or only prohibit, and the offer then needs no copy of the route.
    #[inline(always)]
    pub(super) fn run_leading_filters(&self, instructions: &mut &[Instruction], mut lanes: LaneMask) -> LaneMask {
        let first_instructions = *instructions;
        while let [instruction, rest @ ..] = *instructions {
            lanes &= match *instruction {
                Instruction::ProhibitMember { .. } => lanes,
                Instruction::ProhibitPrefixes { is_listed, step, fact } => {
                    !self.test_prefixes((fact, is_listed), step, self.source, lanes)
                }
                Instruction::Run(index) => match self.get_step(index) {
                    Step::Prohibit(test) => !self.run_test(test, self.source, lanes),
                    Step::Rules { lists, otherwise }
                        if otherwise.as_ref().is_none_or(Vec::is_empty)
                            && let Some(permitted) = self.run_prohibitions(lists, lanes) =>
                    {
                        permitted
                    }
                    _ => break,
                },
                _ => break,
            };
            *instructions = if lanes == 0 { &[] } else { rest };
        }
        // A test for one member, such as the receiver's own AS, prohibits few lanes and costs a lookup for each.
        if lanes != 0 && !self.model.layout.dynamic_sets.is_empty() {
            for instruction in &first_instructions[..first_instructions.len() - instructions.len()] {
                if let Instruction::ProhibitMember { set, member, .. } = *instruction {
                    lanes &= !self.find_member_lanes(self.source, self.get_set_bits(set), &[member], lanes);
                }
            }
        }
        lanes
    }

    /// Returns those of `lanes` that match no rule, or `None` if a rule matches that does more than prohibit.
    #[inline(never)]
    fn run_prohibitions(&self, lists: &[RuleListId], mut lanes: LaneMask) -> Option<LaneMask> {
        self.simd.vectorize(
            #[inline(always)]
            || {
                for &list in lists {
                    let mut indexes =
                        self.model.extensions.rule_lists.get_active_indexes(list, &self.inputs.active_rules);
                    while let Some(&index) = indexes.split_off_first() {
                        let (test, action) = self.model.extensions.rule_lists.get_entry(list, index);
                        match (self.run_test(test, self.source, lanes), action) {
                            (0, EntryAction::SkipTo(end)) => {
                                indexes = &indexes[indexes.partition_point(|&next| next < end)..]
                            }
                            (0, _) | (_, EntryAction::SkipTo(_)) => {}
                            (
                                passed,
                                EntryAction::Run([Step::Prohibit(Test { kind: TestKind::Always, is_negated: false })]),
                            ) => {
                                lanes &= !passed;
                                if lanes == 0 {
                                    return Some(0);
                                }
                            }
                            _ => return None,
                        }
                    }
                }
                Some(lanes)
            },
        )
    }

    /// Most branches have no lanes or a single update, and need no call.
    #[inline(always)]
    fn run_branch(&self, steps: &[Step], offer: &mut [Word], lanes: LaneMask) -> LaneMask {
        match *steps {
            _ if lanes == 0 || steps.is_empty() => {}
            [Step::Update { test: Test { kind: TestKind::Always, is_negated: false }, cleared, addend }] => {
                self.update_lanes(offer, lanes, cleared, addend)
            }
            _ => return self.run_steps(steps, offer, lanes),
        }
        lanes
    }

    #[inline(always)]
    fn update_lanes(&self, offer: &mut [Word], lanes: LaneMask, cleared: Bits, addend: u64) {
        if lanes != 0 {
            let word = &mut offer[cleared.word];
            self.simd.copy_lanes(word, lanes, &self.simd.mask_and_add(word, !cleared.mask, addend));
        }
    }

    /// Inserts a member into the interned sets in `lanes`, or removes it.
    #[inline(never)]
    fn change_sets(&self, offer: &mut [Word], bits: Bits, membership: (u32, bool), lanes: LaneMask) {
        self.simd.vectorize(
            #[inline(always)]
            || self.inputs.borrow_sets().set_membership(self.simd, (&mut offer[bits.word], bits), membership, lanes),
        )
    }
}

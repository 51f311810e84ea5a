//! Runs the steps of an extension on a row of routes.

mod conditions;

use super::Inputs;
use crate::Model;
use crate::compile::{
    Bits, EntryAction, Instruction, PrefixInputs, RuleListId, ShortBits, Stage, Step, Test, TestKind,
};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word};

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
                let (mut instructions, mut lanes, mut passed, mut finished) = (instructions, lanes, LaneMask::MAX, 0);
                while lanes != 0
                    && let Some(&instruction) = instructions.split_off_first()
                {
                    match instruction {
                        Instruction::Header { .. } => {}
                        Instruction::Run(index) => lanes = self.run_step(self.get_step(index), offer, lanes),
                        Instruction::Call { length, start, .. } if instructions.is_empty() => {
                            instructions = self.get_routine(start, length)
                        }
                        Instruction::Call { length, start, .. } => {
                            lanes = self.run_instructions(self.get_routine(start, length), offer, lanes)
                        }
                        Instruction::ProhibitTest(index) => lanes &= !self.run_stored_test(index, offer, lanes),
                        Instruction::ProhibitAbove { bits, max } => lanes &= !self.find_lanes_above(bits, max),
                        Instruction::ProhibitFact { is_listed, fact } => {
                            lanes &= !self.find_fact_lanes(fact, is_listed)
                        }
                        Instruction::ProhibitMember { set, stage, member } => {
                            let row = if stage == Stage::Source { self.source } else { &*offer };
                            lanes &= !self.find_member_lanes(row, self.get_set_bits(set), &[member], lanes);
                        }
                        Instruction::Update { bits, addend } => {
                            self.update_lanes(offer, lanes, bits.expand(), bits.shift_value(addend))
                        }
                        Instruction::ChangeSet { set, is_member, member } => {
                            self.change_sets(offer, self.get_set_bits(set), (member, is_member), lanes)
                        }
                        Instruction::AssignSet { set, recipe } => {
                            let (recipes, bits) = (&self.model.extensions.code.set_recipes, self.get_set_bits(set));
                            let id = self.inputs.borrow_sets().load_recipe(recipes, recipe as usize);
                            self.update_lanes(offer, lanes, bits, u64::from(id) << bits.shift());
                        }
                        Instruction::IfTest(_) | Instruction::IfMember { .. } if passed & lanes == 0 => {}
                        Instruction::IfTest(index) => passed = self.run_stored_test(index, offer, passed & lanes),
                        Instruction::IfAbove { bits, max } => passed &= self.find_lanes_above(bits, max),
                        Instruction::IfAtMost { bits, max } => passed &= !self.find_lanes_above(bits, max),
                        Instruction::IfFact { is_listed, fact } => passed &= self.find_fact_lanes(fact, is_listed),
                        Instruction::IfMember { set, is_member, member } => {
                            let found =
                                self.find_member_lanes(self.source, self.get_set_bits(set), &[member], passed & lanes);
                            passed &= if is_member { found } else { !found };
                        }
                        Instruction::ProhibitPassed => lanes &= !std::mem::replace(&mut passed, LaneMask::MAX),
                        Instruction::AddDistance(router) => {
                            let overlay = self.model.bindings().overlay().expect("only an overlay has distances");
                            lanes = self.model.layout.add_distances(
                                (overlay, self.inputs.get_igp(overlay)),
                                router,
                                offer,
                                lanes,
                            );
                        }
                        Instruction::SelectHeard(router) => {
                            lanes = self.inputs.heard.replace_routes(self.simd, router, offer, lanes)
                        }
                        Instruction::ProhibitEliminated(arc) => lanes &= !self.inputs.find_eliminated_lanes(arc),
                        Instruction::Branch { is_final, length } => {
                            let (branch, taken) = (&instructions[..length as usize], passed & lanes);
                            (instructions, passed) = (&instructions[length as usize..], LaneMask::MAX);
                            if taken != 0 {
                                let permitted = match *branch {
                                    [Instruction::Update { bits, addend }] => {
                                        self.update_lanes(offer, taken, bits.expand(), bits.shift_value(addend));
                                        taken
                                    }
                                    _ => self.run_instructions(branch, offer, taken),
                                };
                                lanes &= !taken;
                                *(if is_final { &mut finished } else { &mut lanes }) |= permitted;
                            }
                        }
                    }
                }
                lanes | finished
            },
        )
    }

    /// Returns those of `lanes` that `filter` does not prohibit.
    #[inline(always)]
    pub(super) fn run_filter(&self, filter: Instruction, lanes: LaneMask) -> LaneMask {
        match filter {
            Instruction::ProhibitAbove { bits, max } => lanes & !self.find_lanes_above(bits, max),
            Instruction::ProhibitFact { is_listed, fact } => lanes & !self.find_fact_lanes(fact, is_listed),
            Instruction::ProhibitTest(index) => lanes & !self.run_stored_test(index, self.source, lanes),
            _ => self.run_instructions(&[filter], &mut [], lanes),
        }
    }

    #[inline(always)]
    fn get_step(&self, index: u32) -> &Step {
        &self.model.extensions.code.steps[index as usize]
    }

    #[inline(always)]
    fn get_routine(&self, start: u32, length: u16) -> &[Instruction] {
        &self.model.extensions.code.instructions[start as usize..][..length.into()]
    }

    #[inline(always)]
    fn find_fact_lanes(&self, fact: u32, is_listed: bool) -> LaneMask {
        let listed = self.prefixes.lanes[fact as usize];
        if is_listed { listed } else { !listed }
    }

    /// Returns the lanes in which `bits` of the source route have a value over `max`.
    #[inline(always)]
    fn find_lanes_above(&self, bits: ShortBits, max: u32) -> LaneMask {
        let Bits { word, mask } = bits.expand();
        let max = Word([bits.shift_value(max); LANE_COUNT]);
        self.simd.compare_less(&max, &self.simd.mask_and_add(&self.source[word], mask, 0))
    }

    /// Returns those of `lanes` that pass the test of the [`Step::Prohibit`] with `index`.
    #[inline(never)]
    fn run_stored_test(&self, index: u32, offer: &[Word], lanes: LaneMask) -> LaneMask {
        let Step::Prohibit(test) = self.get_step(index) else { unreachable!("a test is stored as a prohibition") };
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
                filter if filter.is_filter() => self.run_filter(filter, lanes),
                Instruction::Run(index) => match self.get_step(index) {
                    Step::Prohibit(_) => !self.run_stored_test(index, self.source, lanes),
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

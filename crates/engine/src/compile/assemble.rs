//! Translation of steps to the instructions of [`Code`].

use super::{Bits, Code, Instruction, Layout, RuleLists, ShortBits, Stage, Step, Test, TestKind};
use metaroute_policy::ir::compute_fingerprint;
use smallvec::SmallVec;

/// A step with more entries than this runs from its [`RuleLists`], which skip most of them.
const MAX_ROUTINE_ENTRY_COUNT: usize = 48;

pub(super) struct Assembler<'a> {
    pub(super) layout: &'a Layout,
    pub(super) rule_lists: &'a RuleLists,
    pub(super) code: &'a mut Code,
}

/// The instructions of a compound step.
#[derive(Default)]
struct Routine {
    instructions: Vec<Instruction>,
    /// Whether it changes the offer or reads it.
    uses_offer: bool,
}

impl Assembler<'_> {
    pub(super) fn assemble_steps(&mut self, mut steps: &[Step]) -> SmallVec<[Instruction; 4]> {
        let mut instructions = SmallVec::new();
        while let Some(step) = steps.split_off_first() {
            let instruction = self.fold_set_changes(step, &mut steps, &mut instructions);
            instructions.push(instruction.unwrap_or_else(|| self.assemble_step(step)));
        }
        instructions
    }

    /// If `step` assigns an interned set that the first of the `later` steps change, removes those and returns one instruction
    /// for all. It appends the updates of other words among them to `instructions`.
    fn fold_set_changes(
        &mut self,
        step: &Step,
        later: &mut &[Step],
        instructions: &mut SmallVec<[Instruction; 4]>,
    ) -> Option<Instruction> {
        let &Step::Update { ref test, cleared, addend } = step else { return None };
        let set = self.layout.dynamic_sets.iter().position(|&bits| bits == cleared && *test == Test::ALWAYS)? as u8;
        let mut changes = Vec::new();
        while let Some(step) = later.first() {
            match *step {
                Step::ChangeSet { bits, member, is_member } if bits == cleared => changes.push((member, is_member)),
                Step::Update { ref test, cleared: other, .. }
                    if *test == Test::ALWAYS && other.word != cleared.word =>
                {
                    instructions.push(self.assemble_step(step))
                }
                _ => break,
            }
            *later = &later[1..];
        }
        let recipe = Some(((addend >> cleared.shift()) as u32, changes)).filter(|(_, changes)| !changes.is_empty())?;
        Some(Instruction::AssignSet { set, recipe: self.code.set_recipes.insert_full(recipe).0 as u32 })
    }

    fn assemble_step(&mut self, step: &Step) -> Instruction {
        if let Some(instruction) = self.find_simple_instruction(step) {
            return instruction;
        }
        let key = compute_fingerprint(step);
        if let Some(call) = self.code.calls.get(key) {
            return call;
        }
        let call = self.build_routine(step).and_then(|routine| self.store_routine(routine));
        let call = call.unwrap_or_else(|| match step {
            Step::Prohibit(test) if !test.reads_offer() => Instruction::ProhibitTest(self.code.store_step(step)),
            _ => Instruction::Run(self.code.store_step(step)),
        });
        self.code.calls.insert(key, call)
    }

    fn find_simple_instruction(&self, step: &Step) -> Option<Instruction> {
        match *step {
            Step::Prohibit(ref test) => match (&test.kind, test.is_negated) {
                (TestKind::Always, false) => Some(Instruction::ProhibitPassed),
                (&TestKind::PrefixIn(fact), is_negated) => {
                    Some(Instruction::ProhibitFact { is_listed: !is_negated, fact: fact as u32 })
                }
                (&TestKind::HasMember { stage, bits, ref members }, false) if let [member] = members[..] => {
                    Some(Instruction::ProhibitMember { set: self.find_set(bits), stage, member })
                }
                _ => self
                    .find_bound(&test.kind, test.is_negated)
                    .map(|(bits, max)| Instruction::ProhibitAbove { bits, max }),
            },
            Step::Update { ref test, cleared, addend } if *test == Test::ALWAYS => {
                let bits = match cleared.mask {
                    0 => ShortBits::from_lowest_bit(cleared.word, addend),
                    _ => ShortBits::new(cleared),
                }?;
                Some(Instruction::Update { bits, addend: bits.unshift_value(addend)? })
            }
            Step::ChangeSet { bits, member, is_member } => {
                Some(Instruction::ChangeSet { set: self.find_set(bits), is_member, member })
            }
            _ => None,
        }
    }

    /// Returns `None` if running `step` itself is as fast.
    fn build_routine(&mut self, step: &Step) -> Option<Routine> {
        let mut routine = Routine::default();
        match *step {
            Step::Prohibit(Test { kind: TestKind::Any(ref tests), is_negated: false }) => {
                tests.iter().for_each(|test| self.append_step(&mut routine, &Step::Prohibit(test.clone())))
            }
            Step::Prohibit(ref test @ Test { kind: TestKind::Any(_), .. }) => {
                self.append_rule(&mut routine, test, &[Step::PROHIBIT], false)
            }
            Step::Update { ref test, cleared, addend } if *test != Test::ALWAYS => {
                self.append_rule(&mut routine, test, &[Step::Update { test: Test::ALWAYS, cleared, addend }], false)
            }
            Step::If { ref test, ref then, ref otherwise } => {
                self.append_rule(&mut routine, test, then, !otherwise.is_empty());
                otherwise.iter().for_each(|step| self.append_step(&mut routine, step));
            }
            Step::Rules { ref lists, ref otherwise } => {
                let rule_lists = self.rule_lists;
                if lists.iter().map(|&list| rule_lists.count_entries(list)).sum::<usize>() > MAX_ROUTINE_ENTRY_COUNT {
                    return None;
                }
                for (test, steps) in lists.iter().flat_map(|&list| rule_lists.list_rules(list)) {
                    self.append_rule(&mut routine, test, steps, otherwise.is_some());
                }
                otherwise.iter().flatten().for_each(|step| self.append_step(&mut routine, step));
            }
            _ => return None,
        }
        Some(routine)
    }

    fn store_routine(&mut self, routine: Routine) -> Option<Instruction> {
        let (start, length) = (self.code.instructions.len() as u32, routine.instructions.len().try_into().ok()?);
        self.code.instructions.extend(routine.instructions);
        Some(Instruction::Call { is_filter: !routine.uses_offer, length, start })
    }

    fn append_step(&mut self, routine: &mut Routine, step: &Step) {
        let instruction = self.assemble_step(step);
        routine.uses_offer |= !instruction.is_filter();
        routine.instructions.push(instruction);
    }

    /// Appends `if test then steps`. If `is_final`, the lanes that pass `test` skip the rest of `routine`.
    fn append_rule(&mut self, routine: &mut Routine, test: &Test, steps: &[Step], is_final: bool) {
        let conjuncts = match test {
            Test { kind: TestKind::Any(tests), is_negated: true } => tests.iter().cloned().map(Test::negate).collect(),
            _ if steps == [Step::PROHIBIT] => return self.append_step(routine, &Step::Prohibit(test.clone())),
            _ => vec![test.clone()],
        };
        let start = routine.instructions.len();
        routine.uses_offer |= test.reads_offer();
        routine.instructions.extend(conjuncts.into_iter().map(|test| self.assemble_condition(test)));
        // A fact is the cheapest test, and usually fails.
        routine.instructions[start..].sort_by_key(|condition| !matches!(condition, Instruction::IfFact { .. }));
        if steps == [Step::PROHIBIT] {
            return routine.instructions.push(Instruction::ProhibitPassed);
        }
        routine.instructions.push(Instruction::Branch { is_final, length: steps.len() as u32 });
        steps.iter().for_each(|step| self.append_step(routine, step));
    }

    fn assemble_condition(&mut self, test: Test) -> Instruction {
        match test.kind {
            TestKind::PrefixIn(fact) => Instruction::IfFact { is_listed: !test.is_negated, fact: fact as u32 },
            TestKind::HasMember { stage: Stage::Source, bits, ref members } if let [member] = members[..] => {
                Instruction::IfMember { set: self.find_set(bits), is_member: !test.is_negated, member }
            }
            _ if let Some((bits, max)) = self.find_bound(&test.kind, test.is_negated) => {
                Instruction::IfAbove { bits, max }
            }
            _ if let Some((bits, max)) = self.find_bound(&test.kind, !test.is_negated) => {
                Instruction::IfAtMost { bits, max }
            }
            _ => Instruction::IfTest(self.code.store_step(&Step::Prohibit(test))),
        }
    }

    fn find_set(&self, bits: Bits) -> u8 {
        self.layout.dynamic_sets.iter().position(|&other| other == bits).expect("every interned set is listed") as u8
    }

    /// Returns some bits and a value, if the test passes exactly where the source route has a larger one in them.
    fn find_bound(&self, kind: &TestKind, is_negated: bool) -> Option<(ShortBits, u32)> {
        match *kind {
            TestKind::InRange { stage: Stage::Source, bits, min, max } => {
                let field = self.layout.fields.iter().find(|field| field.bits() == bits)?;
                let [first, last] = [field.best_code, field.worst_code];
                let (first, last) = field.absent_code.map_or((first, last), |code| (first.min(code), last.max(code)));
                match is_negated {
                    true if min >> field.shift <= first => ShortBits::shorten_bound(bits, max),
                    false if max >> field.shift >= last => ShortBits::shorten_bound(bits, min.checked_sub(1)?),
                    _ => None,
                }
            }
            TestKind::HasBit { stage: Stage::Source, bits } if !is_negated => ShortBits::shorten_bound(bits, 0),
            _ => None,
        }
    }
}

//! The steps of all extensions, in one compact array.
//!
//! With AS paths, most arcs have steps of their own, which differ only in a member of a set. An instruction holds that
//! member, and any other step is stored once. So an arc costs one or two cache lines. See `journal/wide-routes.md`.

use super::set_table::MemberIndex;
use super::{Bits, Layout, Stage, Step, Test, TestKind};
use foldhash::HashMap;
use metaroute_policy::ir::{Fingerprint, compute_fingerprint};
use std::sync::Arc;

/// Identifies the steps of an arc: the index of their header in [`Code`].
pub(crate) type ExtensionId = u32;

/// A `set` is an index into [`Layout::dynamic_sets`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Instruction {
    /// Starts an extension of `length` further instructions.
    Header {
        has_insertion: bool,
        length: u32,
    },
    /// Runs the step with this index.
    Run(u32),
    /// Runs a [`Step::Prohibit`] in the lanes in which `fact` has the value `is_listed`. Filters that differ only in their
    /// prefix list share that step, which so stays in the cache.
    ProhibitPrefixes {
        is_listed: bool,
        step: u16,
        fact: u32,
    },
    ProhibitMember {
        set: u8,
        stage: Stage,
        member: MemberIndex,
    },
    ChangeSet {
        set: u8,
        is_member: bool,
        member: MemberIndex,
    },
}

/// It only grows, so a copy keeps every id valid.
#[derive(Clone, Default)]
pub(crate) struct Code {
    pub(crate) instructions: Vec<Instruction>,
    pub(crate) steps: Vec<Arc<Step>>,
    step_indexes: HashMap<Fingerprint, u32>,
    extension_ids: HashMap<Fingerprint, ExtensionId>,
}

impl Code {
    pub(super) fn intern_step(&mut self, layout: &Layout, step: Step) -> Instruction {
        let find_set = |bits: Bits| {
            layout.dynamic_sets.iter().position(|&other| other == bits).expect("every interned set is listed") as u8
        };
        if let Some((rest, fact, is_listed)) = split_prefix_filter(&step)
            && let Instruction::Run(index) = self.store_step(rest)
            && let Ok(step) = index.try_into()
        {
            return Instruction::ProhibitPrefixes { is_listed, step, fact };
        }
        match step {
            Step::Prohibit(Test { kind: TestKind::HasMember { stage, bits, ref members }, is_negated: false })
                if let [member] = members[..] =>
            {
                Instruction::ProhibitMember { set: find_set(bits), stage, member }
            }
            Step::ChangeSet { bits, member, is_member } => {
                Instruction::ChangeSet { set: find_set(bits), is_member, member }
            }
            _ => self.store_step(step),
        }
    }

    fn store_step(&mut self, step: Step) -> Instruction {
        Instruction::Run(*self.step_indexes.entry(compute_fingerprint(&step)).or_insert_with(|| {
            self.steps.push(Arc::new(step));
            self.steps.len() as u32 - 1
        }))
    }

    pub(super) fn intern_extension(&mut self, instructions: &[Instruction], has_insertion: bool) -> ExtensionId {
        *self.extension_ids.entry(compute_fingerprint(&(instructions, has_insertion))).or_insert_with(|| {
            let id = self.instructions.len() as ExtensionId;
            self.instructions.push(Instruction::Header { has_insertion, length: instructions.len() as u32 });
            self.instructions.extend(instructions);
            id
        })
    }

    /// Returns the instructions of `extension`, and whether its arcs have an insertion.
    #[inline(always)]
    pub(crate) fn get_extension(&self, extension: ExtensionId) -> (&[Instruction], bool) {
        match self.instructions[extension as usize..] {
            [Instruction::Header { has_insertion, length }, ref rest @ ..] => (&rest[..length as usize], has_insertion),
            _ => unreachable!("an extension starts with its header"),
        }
    }
}

/// If `step` prohibits only where a fact has one value, returns the step without that condition, the fact and the value.
fn split_prefix_filter(step: &Step) -> Option<(Step, u32, bool)> {
    let get_fact = |test: &Test| if let TestKind::PrefixIn(fact) = test.kind { Some(fact as u32) } else { None };
    match step {
        Step::Prohibit(Test { kind: TestKind::Any(tests), is_negated: true }) => {
            let (index, fact) = tests.iter().enumerate().find_map(|(index, test)| Some((index, get_fact(test)?)))?;
            let others = tests[..index].iter().chain(&tests[index + 1..]).cloned();
            Some((Step::Prohibit(Test::any(others).negate()), fact, tests[index].is_negated))
        }
        Step::Prohibit(test) => Some((Step::PROHIBIT, get_fact(test)?, !test.is_negated)),
        _ => None,
    }
}

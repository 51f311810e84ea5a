//! The extension of each arc: a shared list of steps, then an [`Insertion`] and one *operand* for each key word (see
//! `KeyMasks`).

use super::functions::{FunctionId, Functions};
use super::lower::{Lowering, Target};
use super::{Layout, PrefixSets, RuleLists, Step};
use crate::IndexSet;
use itertools::Itertools;
use metaroute_policy::ir::{Shared, Statement};
use smallvec::{SmallVec, smallvec};

/// Masking operands slows every arc, so it is used only if the statements of at least one arc in this many need it.
const MIN_MASKED_FRACTION: usize = 4;

/// Identifies the steps of an arc.
pub(crate) type ExtensionId = u32;

pub(crate) struct Extensions {
    /// The steps of each [`ExtensionId`], and whether its arcs have an insertion.
    pub(crate) steps: Vec<Vec<Step>>,
    pub(crate) has_insertion: Vec<bool>,
    /// The steps of each function of originations. They assign every register.
    pub(crate) origination_steps: Vec<Vec<Step>>,
    pub(crate) rule_lists: RuleLists,
    pub(crate) prefix_sets: PrefixSets,
    /// The extension of each function of arcs.
    ids: Vec<ExtensionId>,
    /// One operand for each function of arcs and key word.
    operands: Vec<u64>,
    /// One for each function of arcs.
    insertions: Vec<Insertion>,
    key_word_count: usize,
    /// For each key word, in each field at least the operand of any arc.
    pub(crate) operand_bounds: Vec<u64>,
    /// Whether every operand is an addend, and no step masks one.
    pub(crate) only_adds: bool,
}

/// Sets `bit` of the first payload word, and adds `cost` to the first key word where it was clear. Without it, a router
/// would run steps for each region that it has a neighbor in.
#[derive(Clone, Copy, Default)]
pub(crate) struct Insertion {
    pub(crate) bit: u64,
    pub(crate) cost: u64,
}

/// A lowered statement.
#[derive(Clone, Copy)]
struct Fragment {
    /// An index into the distinct lists of steps.
    steps: usize,
    operand: Option<u64>,
    insertion: Option<Insertion>,
    masks_operand: bool,
}

impl Extensions {
    /// No steps: the arc only adds.
    pub(crate) const ADDITIVE: ExtensionId = 0;
    /// Prohibits every route.
    pub(crate) const CLOSED: ExtensionId = 1;

    pub(crate) fn new(functions: &Functions, layout: &Layout) -> Self {
        let (arcs, key_word_count, mut lowering) = (&functions.arcs, layout.key_word_count, Lowering::new(layout));
        let mut arc_counts = vec![0; arcs.functions.len()];
        arcs.ids.iter().for_each(|&id| arc_counts[id as usize] += 1);
        let mut step_lists = IndexSet::from_iter([Vec::new(), vec![Step::PROHIBIT]]);
        let mut function_steps = vec![SmallVec::<[usize; 2]>::new(); arcs.functions.len()];
        let mut operands = vec![0; arcs.functions.len() * key_word_count];
        let (mut insertions, mut inserting_part) = (vec![Insertion::default(); arcs.functions.len()], None);
        let mut only_adds = layout.key_masks.iter().all(|masks| masks.raised == 0);
        // The `deny` rules run first. They change no register, so any serves as their target.
        let register_count = layout.registers.len();
        for (part, register) in [(register_count, 0)].into_iter().chain((0..register_count).enumerate()) {
            let mut statements = IndexSet::default();
            let indexes = arcs.functions.iter().map(|function| statements.insert_full(&function[part]).0).collect_vec();
            let mut lower = |statement: &Shared<Statement>, has_operand: bool| {
                let insertion = lowering.find_insertion(register, statement);
                if insertion.is_some() && *inserting_part.get_or_insert(part) == part {
                    return Fragment { steps: 0, operand: None, insertion, masks_operand: false };
                }
                let operand = lowering.find_operand(register, statement).filter(|_| has_operand);
                let steps = step_lists.insert_full(lowering.lower_statement(statement, Target { register, operand })).0;
                Fragment {
                    steps,
                    operand,
                    insertion: None,
                    masks_operand: std::mem::take(&mut lowering.has_masked_operand),
                }
            };
            let mut fragments = statements.iter().map(|statement| lower(statement, true)).collect_vec();
            let masked_counts = indexes.iter().zip(&arc_counts).filter(|&(&index, _)| fragments[index].masks_operand);
            if masked_counts.map(|(_, count)| count).sum::<usize>() * MIN_MASKED_FRACTION > arcs.ids.len() {
                only_adds = false;
            } else {
                let masked = fragments.iter_mut().zip(&statements).filter(|(fragment, _)| fragment.masks_operand);
                masked.for_each(|(fragment, statement)| *fragment = lower(statement, false));
            }
            for (function, &index) in indexes.iter().enumerate() {
                let Fragment { steps, operand, insertion, .. } = fragments[index];
                insertions[function] = insertion.unwrap_or(insertions[function]);
                function_steps[function].extend((steps != 0).then_some(steps));
                operands[function * key_word_count + layout.fields[register].word] |= operand.unwrap_or(0);
            }
        }

        let mut extensions = IndexSet::from_iter([(SmallVec::new(), false), (smallvec![Self::CLOSED as usize], false)]);
        let intern_extension =
            |(indexes, insertion): (SmallVec<_>, &Insertion)| match indexes.contains(&(Self::CLOSED as usize)) {
                true => Self::CLOSED,
                false => extensions.insert_full((indexes, insertion.bit != 0)).0 as ExtensionId,
            };
        let ids = function_steps.into_iter().zip(&insertions).map(intern_extension).collect();
        let join_steps = |indexes: &[usize]| indexes.iter().flat_map(|&index| &step_lists[index]).cloned().collect();
        let lower_origination = |function: &super::Function| {
            let lower = |(register, statement): (_, &Shared<_>)| {
                lowering.lower_statement(statement, Target { register, operand: None })
            };
            function.iter().enumerate().flat_map(lower).collect()
        };
        let combine_operands =
            |word| operands.iter().skip(word).step_by(key_word_count).fold(0, |bound, operand| bound | operand);
        Self {
            steps: extensions.iter().map(|(indexes, _)| join_steps(indexes)).collect(),
            has_insertion: extensions.iter().map(|&(_, has_insertion)| has_insertion).collect(),
            origination_steps: functions.originations.functions.iter().map(lower_origination).collect(),
            rule_lists: lowering.rule_lists,
            prefix_sets: lowering.predicates.prefix_sets,
            operand_bounds: (0..key_word_count).map(combine_operands).collect(),
            ids,
            operands,
            insertions,
            key_word_count,
            only_adds,
        }
    }

    pub(crate) fn get_extension(&self, function: FunctionId) -> ExtensionId {
        self.ids[function as usize]
    }

    pub(crate) fn get_insertion(&self, function: FunctionId) -> Insertion {
        self.insertions[function as usize]
    }

    pub(crate) fn get_operands(&self, function: FunctionId) -> &[u64] {
        &self.operands[function as usize * self.key_word_count..][..self.key_word_count]
    }
}

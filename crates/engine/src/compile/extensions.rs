//! The extension of each arc: a shared list of steps, then an [`Insertion`] and one *operand* for each key word (see
//! `KeyMasks`).

use super::functions::Functions;
use super::lower::{Lowering, Target};
use super::{Layout, PrefixTests, RuleLists, Step};
use crate::IndexSet;
use itertools::Itertools;
use metaroute_network::ArcId;
use metaroute_policy::ir::{Shared, Statement};
use metaroute_policy::poll_cancellation;
use smallvec::{SmallVec, smallvec};

/// Masking operands slows every arc, so it is used only if the statements of at least one arc in this many need it.
const MIN_MASKED_FRACTION: usize = 4;

/// Identifies the steps of an arc.
pub(crate) type ExtensionId = u32;

pub(crate) struct Extensions {
    /// The steps of each [`ExtensionId`], and whether its arcs have an insertion.
    pub(crate) steps: Vec<Vec<Step>>,
    pub(crate) has_insertion: Vec<bool>,
    pub(crate) rule_lists: RuleLists,
    pub(crate) prefix_tests: PrefixTests,
    /// The extension of each arc.
    ids: Vec<ExtensionId>,
    /// One operand for each arc and key word.
    operands: Vec<u64>,
    /// One for each arc.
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
        let (arc_count, key_word_count, mut lowering) =
            (functions.parts[0].ids.len(), layout.key_word_count, Lowering::new(layout));
        let mut step_lists = IndexSet::from_iter([Vec::new(), vec![Step::PROHIBIT]]);
        let mut arc_steps = vec![SmallVec::<[usize; 2]>::new(); arc_count];
        let mut operands = vec![0; arc_count * key_word_count];
        let (mut insertions, mut inserting_part) = (vec![Insertion::default(); arc_count], None);
        let mut only_adds = layout.key_masks.iter().all(|masks| masks.raised == 0);
        // The `deny` rules run first. They change no register, so any serves as their target.
        let register_count = layout.registers.len();
        for (part, register) in [(register_count, 0)].into_iter().chain((0..register_count).enumerate()) {
            let (statements, indexes) = (&functions.parts[part].statements, &functions.parts[part].ids);
            let mut lower = |statement: &Shared<Statement>, has_operand: bool| {
                poll_cancellation();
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
            if indexes.iter().filter(|&&index| fragments[index as usize].masks_operand).count() * MIN_MASKED_FRACTION
                > arc_count
            {
                only_adds = false;
            } else {
                let masked = fragments.iter_mut().zip(statements).filter(|(fragment, _)| fragment.masks_operand);
                masked.for_each(|(fragment, statement)| *fragment = lower(statement, false));
            }
            for (arc, &index) in indexes.iter().enumerate() {
                let Fragment { steps, operand, insertion, .. } = fragments[index as usize];
                insertions[arc] = insertion.unwrap_or(insertions[arc]);
                arc_steps[arc].extend((steps != 0).then_some(steps));
                operands[arc * key_word_count + layout.fields[register].word] |= operand.unwrap_or(0);
            }
        }

        let mut extensions = IndexSet::from_iter([(SmallVec::new(), false), (smallvec![Self::CLOSED as usize], false)]);
        let intern_extension =
            |(indexes, insertion): (SmallVec<_>, &Insertion)| match indexes.contains(&(Self::CLOSED as usize)) {
                true => Self::CLOSED,
                false => extensions.insert_full((indexes, insertion.bit != 0)).0 as ExtensionId,
            };
        let ids = arc_steps.into_iter().zip(&insertions).map(intern_extension).collect();
        let join_steps = |indexes: &[usize]| indexes.iter().flat_map(|&index| &step_lists[index]).cloned().collect();
        let combine_operands =
            |word| operands.iter().skip(word).step_by(key_word_count).fold(0, |bound, operand| bound | operand);
        Self {
            steps: extensions.iter().map(|(indexes, _)| join_steps(indexes)).collect(),
            has_insertion: extensions.iter().map(|&(_, has_insertion)| has_insertion).collect(),
            rule_lists: lowering.rule_lists,
            prefix_tests: lowering.prefix_tests,
            operand_bounds: (0..key_word_count).map(combine_operands).collect(),
            ids,
            operands,
            insertions,
            key_word_count,
            only_adds,
        }
    }

    pub(crate) fn get_extension(&self, arc: ArcId) -> ExtensionId {
        self.ids[arc as usize]
    }

    pub(crate) fn get_insertion(&self, arc: ArcId) -> Insertion {
        self.insertions[arc as usize]
    }

    pub(crate) fn get_operands(&self, arc: ArcId) -> &[u64] {
        &self.operands[arc as usize * self.key_word_count..][..self.key_word_count]
    }
}

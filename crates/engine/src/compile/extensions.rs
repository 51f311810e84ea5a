//! The extension of each arc: a shared list of steps, then an [`Insertion`] and one *operand* for each key word (see
//! `KeyMasks`).

use super::assemble::Assembler;
use super::functions::Functions;
use super::lower::{Lowering, RuleIds, Target};
use super::{Code, ExtensionId, Instruction, Layout, PrefixTests, RuleLists};
use crate::model::Change;
use crate::translation::Translation;
use itertools::Itertools;
use metaroute_network::ArcId;
use metaroute_policy::poll_cancellation;
use smallvec::SmallVec;
use std::sync::Arc;

/// Masking operands slows every arc, so it is used only if the statements of at least one arc in this many need it.
const MIN_MASKED_FRACTION: usize = 4;
const MASKING_SAMPLE_SIZE: usize = 1024;
/// A model is lowered from the start if more than one arc in this many has changed.
const MAX_REPLACED_FRACTION: usize = 4;

pub(crate) struct Extensions {
    pub(crate) code: Code,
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
    rule_ids: RuleIds,
    choices: PartChoices,
    /// The number of arcs that have been lowered again since the first model, whose earlier steps are still stored.
    replaced_count: usize,
}

/// How the parts are lowered. It affects only the speed of the kernel.
#[derive(Clone)]
struct PartChoices {
    /// By part: whether a statement may use an operand that some of its branches mask.
    may_mask: Vec<bool>,
    /// The one part whose statements may become insertions.
    inserting_part: Option<usize>,
}

/// Sets `bit` of the first payload word, and adds `cost` to the first key word where it was clear. Without it, a router
/// would run steps for each region that it has a neighbor in.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Insertion {
    pub(crate) bit: u64,
    pub(crate) cost: u64,
}

/// A lowered statement.
struct Fragment {
    instructions: SmallVec<[Instruction; 4]>,
    operand: Option<u64>,
    insertion: Option<Insertion>,
    masks_operand: bool,
}

/// Lowers each statement when the first arc needs it.
struct Fragments<'a> {
    functions: &'a Functions,
    layout: &'a Layout,
    lowering: Lowering<'a>,
    code: Code,
    choices: PartChoices,
    /// By part and statement, an index into `lowered`.
    indexes: Vec<Vec<Option<u32>>>,
    lowered: Vec<Fragment>,
}

impl Fragments<'_> {
    /// The `deny` rules change no register, so any serves as their target.
    fn get_register(&self, part: usize) -> usize {
        part % (self.functions.parts.len() - 1)
    }

    #[inline]
    fn load_fragment(&mut self, part: usize, arc: usize) -> usize {
        let id = self.functions.parts[part].ids[arc] as usize;
        let index = self.indexes[part][id].unwrap_or_else(|| {
            let fragment = self.lower_fragment(part, id, true);
            self.lowered.push(fragment);
            *self.indexes[part][id].insert(self.lowered.len() as u32 - 1)
        });
        index as usize
    }

    fn lower_fragment(&mut self, part: usize, id: usize, has_operand: bool) -> Fragment {
        poll_cancellation();
        let (register, statement) = (self.get_register(part), &self.functions.parts[part].statements[id]);
        let insertion = self.lowering.find_insertion(register, statement);
        if insertion.is_some() && *self.choices.inserting_part.get_or_insert(part) == part {
            return Fragment { instructions: SmallVec::new(), operand: None, insertion, masks_operand: false };
        }
        let operand = self.lowering.find_operand(register, statement).filter(|_| has_operand);
        let steps = self.lowering.lower_statement(statement, Target { register, operand });
        let masks_operand = std::mem::take(&mut self.lowering.has_masked_operand);
        if masks_operand && !self.choices.may_mask[part] {
            return self.lower_fragment(part, id, false);
        }
        let mut assembler =
            Assembler { layout: self.layout, rule_lists: &self.lowering.rule_lists, code: &mut self.code };
        let instructions = assembler.assemble_steps(&steps);
        Fragment { instructions, operand, insertion: None, masks_operand }
    }

    /// Decides from a sample of the arcs which parts may mask operands.
    fn choose_masking(&mut self, arc_count: usize) {
        // An odd step visits both directions of links.
        let sample = (0..arc_count).step_by((arc_count / MASKING_SAMPLE_SIZE) | 1);
        for part in 0..self.indexes.len() {
            let indexes = sample.clone().map(|arc| self.load_fragment(part, arc)).collect_vec();
            if indexes.iter().filter(|&&index| self.lowered[index].masks_operand).count() * MIN_MASKED_FRACTION
                <= indexes.len()
            {
                self.choices.may_mask[part] = false;
                self.indexes[part].fill(None);
            }
        }
    }
}

impl Extensions {
    /// No steps: the arc only adds.
    pub(crate) const ADDITIVE: ExtensionId = 0;
    /// Prohibits every route.
    pub(crate) const CLOSED: ExtensionId = 1;

    /// With a `change` that keeps the layout, lowers only the arcs whose statements differ.
    pub(crate) fn build(functions: &Functions, layout: &Layout, change: Option<&Change>) -> Arc<Self> {
        let arc_count = functions.parts[0].ids.len();
        if let Some(Change { old, translation, .. }) = change.filter(|change| change.old.layout == *layout) {
            let changed_arcs = functions.list_changed_arcs(&old.functions, translation);
            let replaced_count = old.extensions.replaced_count + changed_arcs.len();
            if changed_arcs.is_empty() && translation.is_identity() {
                return old.extensions.clone();
            } else if changed_arcs.len() <= arc_count / MAX_REPLACED_FRACTION && replaced_count <= arc_count {
                let extensions = Self::new(functions, layout, Some((&old.extensions, translation)), changed_arcs);
                return Arc::new(Self { replaced_count, ..extensions });
            }
        }
        Arc::new(Self::new(functions, layout, None, ArcId::list_first(arc_count)))
    }

    /// Lowers `arcs`, and takes the other arcs from `base`.
    fn new(
        functions: &Functions,
        layout: &Layout,
        base: Option<(&Self, &Translation)>,
        arcs: impl IntoIterator<Item = ArcId>,
    ) -> Self {
        let (arc_count, key_word_count, part_count) =
            (functions.parts[0].ids.len(), layout.key_word_count, functions.parts.len());
        let rules = base.map(|(old, _)| (old.prefix_tests.clone(), old.rule_lists.clone(), old.rule_ids.clone()));
        let mut code = base.map(|(old, _)| old.code.clone()).unwrap_or_default();
        let prohibition = Instruction::ProhibitPassed;
        assert_eq!(code.intern_extension(&[], false), Self::ADDITIVE);
        assert_eq!(code.intern_extension(&[prohibition], false), Self::CLOSED);
        let mut fragments = Fragments {
            layout,
            code,
            functions,
            lowering: Lowering::new(layout, rules.unwrap_or_default()),
            choices: PartChoices { may_mask: vec![true; part_count], inserting_part: None },
            indexes: functions.parts.iter().map(|part| vec![None; part.statements.len()]).collect(),
            lowered: Vec::new(),
        };
        match base {
            Some((old, _)) => fragments.choices = old.choices.clone(),
            None => fragments.choose_masking(arc_count),
        }
        let (mut ids, mut operands, mut insertions) = match base {
            Some((old, translation)) => (
                translation.translate_arc_values(&old.ids, 1),
                translation.translate_arc_values(&old.operands, key_word_count),
                translation.translate_arc_values(&old.insertions, 1),
            ),
            None => (vec![0; arc_count], vec![0; arc_count * key_word_count], vec![Insertion::default(); arc_count]),
        };
        let mut instructions = Vec::new();
        for arc in arcs.into_iter().map(|arc| arc.index()) {
            let (operands, insertion) = (&mut operands[arc * key_word_count..][..key_word_count], &mut insertions[arc]);
            operands.fill(0);
            *insertion = Insertion::default();
            // The `deny` rules run first.
            let parts = [part_count - 1].into_iter().chain(0..part_count - 1);
            let indexes: SmallVec<[_; 8]> = parts.map(|part| (part, fragments.load_fragment(part, arc))).collect();
            instructions.clear();
            for (part, index) in indexes {
                let fragment = &fragments.lowered[index];
                instructions.extend_from_slice(&fragment.instructions);
                *insertion = fragment.insertion.unwrap_or(*insertion);
                operands[layout.fields[fragments.get_register(part)].word] |= fragment.operand.unwrap_or(0);
            }
            ids[arc] = match instructions[..] {
                [] if insertion.bit == 0 => Self::ADDITIVE,
                _ if instructions.contains(&prohibition) => Self::CLOSED,
                _ => fragments.code.intern_extension(&instructions, insertion.bit != 0),
            };
        }
        let combine_operands =
            |word| operands.iter().skip(word).step_by(key_word_count).fold(0, |bound, operand| bound | operand);
        let Fragments { lowering: Lowering { prefix_tests, rule_lists, ids: rule_ids, .. }, choices, code, .. } =
            fragments;
        Self {
            operand_bounds: (0..key_word_count).map(combine_operands).collect(),
            only_adds: layout.key_masks.iter().all(|masks| masks.raised == 0) && !choices.may_mask.contains(&true),
            replaced_count: 0,
            code,
            rule_lists,
            prefix_tests,
            ids,
            operands,
            insertions,
            key_word_count,
            rule_ids,
            choices,
        }
    }

    pub(crate) fn get_extension(&self, arc: ArcId) -> ExtensionId {
        self.ids[arc.index()]
    }

    pub(crate) fn get_insertion(&self, arc: ArcId) -> Insertion {
        self.insertions[arc.index()]
    }

    pub(crate) fn get_operands(&self, arc: ArcId) -> &[u64] {
        &self.operands[arc.index() * self.key_word_count..][..self.key_word_count]
    }
}

//! The extension of each arc: a shared list of steps, then an [`Insertion`] and one *operand* for each key word (see
//! `KeyMasks`).

use super::Bits;
use super::assemble::Assembler;
use super::field::Field;
use super::functions::Functions;
use super::lower::{Lowering, RuleIds, Target};
use super::{Code, ExtensionId, Instruction, Layout, PrefixTests, RuleLists};
use crate::model::{BoundPolicy, Change};
use crate::translation::Translation;
use itertools::Itertools;
use metaroute_network::ArcId;
use metaroute_policy::ir::{Fingerprint, compute_fingerprint};
use metaroute_policy::poll_cancellation;
use smallvec::SmallVec;
use std::sync::{Arc, Weak};

/// Masking operands slows every arc, so it is used only if the statements of at least one arc in this many need it.
const MIN_MASKED_FRACTION: usize = 4;
const MASKING_SAMPLE_SIZE: usize = 1024;
/// A model is lowered from the start if more than one arc in this many has changed.
const MAX_REPLACED_FRACTION: usize = 4;
/// Replaced steps stay in the code. A model is lowered from the start once that has grown by its first size and this.
const MAX_EXTRA_ITEM_COUNT: usize = 4096;

pub(crate) struct Extensions {
    pub(crate) code: Code,
    pub(crate) rule_lists: RuleLists,
    pub(crate) prefix_tests: PrefixTests,
    /// The extension of each arc.
    ids: Arc<[ExtensionId]>,
    /// One operand for each arc and key word.
    operands: Arc<[u64]>,
    /// One for each arc.
    insertions: Arc<[Insertion]>,
    key_word_count: usize,
    /// For each key word, in each field at least the operand of any arc.
    pub(crate) operand_bounds: Vec<u64>,
    /// Whether every operand is an addend, and no step masks one.
    pub(crate) only_adds: bool,
    rule_ids: RuleIds,
    choices: PartChoices,
    /// The result of [`Self::count_items`] in the last model that was lowered from the start.
    initial_item_count: usize,
    /// The extensions that these were derived from for the same arcs, and the arcs that were lowered again.
    parent: Option<(Weak<Self>, Vec<ArcId>)>,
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
    /// Of `instructions`, or 0 if there are none.
    fingerprint: Fingerprint,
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
            return Fragment {
                instructions: SmallVec::new(),
                fingerprint: 0,
                operand: None,
                insertion,
                masks_operand: false,
            };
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
        let fingerprint = if instructions.is_empty() { 0 } else { compute_fingerprint(&instructions) };
        Fragment { instructions, fingerprint, operand, insertion: None, masks_operand }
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

    /// With a `change` that keeps the bits of the layout, lowers only the arcs whose statements or members differ.
    pub(crate) fn build(
        functions: &Functions,
        (layout, policy): (&Layout, &BoundPolicy),
        change: Option<&Change>,
    ) -> Arc<Self> {
        let derived =
            change.filter(|change| change.keeps_overlay()).and_then(|change| Self::derive(functions, layout, change));
        let arcs = || ArcId::list_first(functions.parts[0].ids.len());
        derived.unwrap_or_else(|| Arc::new(Self::new(functions, (layout, policy), None, arcs())))
    }

    /// Returns `None` if lowering from the start is necessary or cheaper.
    fn derive(
        functions: &Functions,
        layout: &Layout,
        &Change { old, new, translation, .. }: &Change,
    ) -> Option<Arc<Self>> {
        let members = layout.list_renumbered_members(&old.layout)?;
        let has_same_members = members.iter().all(|members| members.is_empty());
        let mut arcs = functions.list_changed_arcs(&old.functions, translation);
        // The instruction of a withdrawal names its arc.
        let [old_arcs, new_arcs] = [old.network(), &new.network].map(|network| network.collect_withdrawing_arcs());
        (translation.is_identity() || old_arcs.is_empty()).then_some(())?;
        arcs.extend(old_arcs.symmetric_difference(&new_arcs));
        if arcs.is_empty() && has_same_members && translation.is_identity() {
            return Some(old.extensions.clone());
        }
        arcs.extend(functions.list_member_arcs(&members));
        arcs.sort();
        arcs.dedup();
        let base = &old.extensions;
        let is_small = arcs.len() <= functions.parts[0].ids.len() / MAX_REPLACED_FRACTION
            && base.count_items() <= 2 * base.initial_item_count + MAX_EXTRA_ITEM_COUNT;
        is_small.then(|| {
            let extensions =
                Self::new(functions, (layout, new), Some((base, translation, has_same_members)), arcs.iter().copied());
            let parent = translation.is_identity().then(|| (Arc::downgrade(base), arcs));
            Arc::new(Self { initial_item_count: base.initial_item_count, parent, ..extensions })
        })
    }

    fn count_items(&self) -> usize {
        self.code.instructions.len() + self.rule_lists.count_items()
    }

    /// Returns the arcs that were lowered again, if these extensions were derived from `old`. All ids of `old` are then valid here.
    pub(crate) fn find_replaced_arcs(&self, old: &Arc<Self>) -> Option<&[ArcId]> {
        self.parent.as_ref().filter(|(parent, _)| parent.as_ptr() == Arc::as_ptr(old)).map(|(_, arcs)| &arcs[..])
    }

    /// Lowers `arcs`, and takes the other arcs from `base`, whose flag says whether each member has the same index there.
    fn new(
        functions: &Functions,
        (layout, policy): (&Layout, &BoundPolicy),
        base: Option<(&Self, &Translation, bool)>,
        arcs: impl IntoIterator<Item = ArcId>,
    ) -> Self {
        let (arc_count, key_word_count, part_count) =
            (functions.parts[0].ids.len(), layout.key_word_count, functions.parts.len());
        let rules = base.map(|(old, _, has_same_members)| {
            let mut rules = (old.prefix_tests.clone(), old.rule_lists.clone(), old.rule_ids.clone());
            if !has_same_members {
                rules.0.clear_junctions();
                rules.2 = RuleIds::default();
            }
            rules
        });
        let code = base.map(|(old, ..)| old.code.clone()).unwrap_or_else(|| {
            let mut code = Code::default();
            assert_eq!(code.push_extension(&[], false), Self::ADDITIVE);
            assert_eq!(code.push_extension(&[Instruction::ProhibitPassed], false), Self::CLOSED);
            code
        });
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
            Some((old, ..)) => fragments.choices = old.choices.clone(),
            None => fragments.choose_masking(arc_count),
        }
        let mut arrays = match base {
            Some((old, translation, _)) => (
                translation.translate_arc_values(&old.ids, 1),
                translation.translate_arc_values(&old.operands, key_word_count),
                translation.translate_arc_values(&old.insertions, 1),
            ),
            None => (create_array(arc_count), create_array(arc_count * key_word_count), create_array(arc_count)),
        };
        let (mut ids, mut operands, mut insertions) =
            (ArrayWriter::new(&mut arrays.0), ArrayWriter::new(&mut arrays.1), ArrayWriter::new(&mut arrays.2));
        let mut operand_bounds = base.map_or(vec![0; key_word_count], |(old, ..)| old.operand_bounds.clone());
        let (mut instructions, mut arc_operands) = (Vec::new(), vec![0; key_word_count]);
        let (mut indexes, withdrawing_arcs) =
            (Vec::with_capacity(part_count), policy.network.collect_withdrawing_arcs());
        for arc in arcs.into_iter().map(|arc| arc.index()) {
            arc_operands.fill(0);
            indexes.clear();
            let (mut insertion, mut key) = (Insertion::default(), 0);
            // The `deny` rules run first.
            for part in [part_count - 1].into_iter().chain(0..part_count - 1) {
                let index = fragments.load_fragment(part, arc);
                let fragment = &fragments.lowered[index];
                insertion = fragment.insertion.unwrap_or(insertion);
                if let Some(operand) = fragment.operand {
                    arc_operands[layout.fields[fragments.get_register(part)].word] |= operand;
                }
                if fragment.fingerprint != 0 {
                    key =
                        if key == 0 { fragment.fingerprint } else { compute_fingerprint(&[key, fragment.fingerprint]) };
                    indexes.push(index);
                }
            }
            let (code, has_insertion) = (&mut fragments.code, insertion.bit != 0);
            let withdrawal =
                withdrawing_arcs.get(&ArcId::from_index(arc)).copied().map(Instruction::ProhibitEliminated);
            let last = withdrawal.into_iter().chain(policy.find_overlay_instruction(ArcId::from_index(arc)));
            let key = last.clone().fold(key, |key, last| compute_fingerprint(&(key, last)))
                ^ Fingerprint::from(has_insertion);
            let id = if key == 0 { Some(Self::ADDITIVE) } else { code.extension_ids.get(key) }.unwrap_or_else(|| {
                instructions.clear();
                indexes
                    .iter()
                    .for_each(|&index| instructions.extend_from_slice(&fragments.lowered[index].instructions));
                instructions.extend(last);
                let is_closed =
                    instructions.iter().any(|instruction| matches!(instruction, Instruction::ProhibitPassed));
                let id = if is_closed { Self::CLOSED } else { code.push_extension(&instructions, has_insertion) };
                code.extension_ids.insert(key, id)
            });
            ids.write_items(arc, &[id]);
            operands.write_items(arc * key_word_count, &arc_operands);
            insertions.write_items(arc, &[insertion]);
            operand_bounds.iter_mut().zip(&arc_operands).for_each(|(bound, operand)| *bound |= operand);
        }
        let Fragments {
            lowering: Lowering { prefix_tests, rule_lists, ids: mut rule_ids, .. }, choices, mut code, ..
        } = fragments;
        let (ids, operands, insertions) = arrays;
        code.share_maps();
        rule_ids.share_maps();
        let extensions = Self {
            operand_bounds,
            only_adds: layout.key_masks.iter().all(|masks| masks.raised == 0) && !choices.may_mask.contains(&true),
            initial_item_count: 0,
            parent: None,
            code,
            rule_lists,
            prefix_tests,
            ids,
            operands,
            insertions,
            key_word_count,
            rule_ids,
            choices,
        };
        Self { initial_item_count: extensions.count_items(), ..extensions }
    }

    pub(crate) fn get_extension(&self, arc: ArcId) -> ExtensionId {
        self.ids[arc.index()]
    }

    /// Returns a value that `bits` of each route have at least after `arc`.
    pub(crate) fn get_lower_bound(&self, layout: &Layout, arc: ArcId, bits: Bits) -> u64 {
        let is_raised = layout.key_masks.get(bits.word).is_some_and(|masks| masks.raised == bits.mask);
        let is_unmasked = |(field, &may_mask): (&Field, &bool)| !may_mask && field.bits() == bits;
        match is_raised && layout.fields.iter().zip(&self.choices.may_mask).any(is_unmasked) {
            true => self.get_operands(arc)[bits.word] & bits.mask,
            false => 0,
        }
    }

    pub(crate) fn get_insertion(&self, arc: ArcId) -> Insertion {
        self.insertions[arc.index()]
    }

    pub(crate) fn get_operands(&self, arc: ArcId) -> &[u64] {
        &self.operands[arc.index() * self.key_word_count..][..self.key_word_count]
    }
}

fn create_array<T: Clone + Default>(length: usize) -> Arc<[T]> {
    std::iter::repeat_n(T::default(), length).collect()
}

/// Writes to an array that may be shared. It copies the array at the first write that changes it.
struct ArrayWriter<'a, T> {
    unchanged: Option<&'a mut Arc<[T]>>,
    changed: &'a mut [T],
}

impl<'a, T: Copy + PartialEq> ArrayWriter<'a, T> {
    fn new(array: &'a mut Arc<[T]>) -> Self {
        Self { unchanged: Some(array), changed: &mut [] }
    }

    #[inline]
    fn write_items(&mut self, start: usize, items: &[T]) {
        if let Some(array) = self.unchanged.take_if(|array| !array[start..].iter().take(items.len()).eq(items)) {
            self.changed = Arc::make_mut(array);
        }
        self.changed.iter_mut().skip(start).zip(items).for_each(|(entry, &item)| *entry = item);
    }
}

//! The conditions under which two versions of a policy can compute different results.
//!
//! Such a *guard* reads attributes, the prefix and the route, like any other condition. The links for which it is false keep
//! their results, and what remains of it for another link selects the routes to repair. It compares the two sets of rules on
//! the new content of each slot, so it ignores a list that has only been refreshed.

use foldhash::{HashMap, HashSet};
use itertools::{EitherOrBoth, Itertools};

use super::alignment::align_items;
use super::list::{List, Piece, list_middle_items};
use super::list_table::resolve_list;
use super::rule_changes::find_rule_changes;
use super::shared::{Fingerprint, compute_fingerprint};
use super::site::Site;
use super::term::{
    ActionKind, ActionTerm, ConditionKind, ConditionTerm, InputMask, RuleOrder, RuleTerm, UNKNOWN_ATTRIBUTE,
    UNKNOWN_INPUT, conjoin, create_constant, create_differs, create_keep, disjoin, get_input_bit, join_operands,
    list_prefix_lists, negate,
};
use super::{ListTable, Shared, Translator};
use crate::{Fact, Operand, PrefixList, Value, poll_cancellation};

/// The guard of a changed default excludes the rules before it, unless there are more than this.
const MAX_NEGATED_RULE_COUNT: usize = 4;

/// The difference of two programs that have the same registers.
pub struct ProgramDifference {
    /// For the `extend` action of each component, then for the `deny` rules.
    pub parts: Vec<Guard>,
    pub originations: Guard,
}

/// Holds wherever the two versions differ, and possibly elsewhere, provided that [`Self::has_same_inputs`].
pub struct Guard {
    pub(super) condition: ConditionTerm,
    /// The attributes that the old version reads, as an operand of each version.
    inputs: Vec<[Operand; 2]>,
}

impl ProgramDifference {
    /// Returns `None` if the registers differ.
    pub fn new(old: &Translator, new: &Translator) -> Option<Self> {
        let (results, table_changes) = Default::default();
        let mut differ = Differ { tables: [&old.lists, &new.lists], results, table_changes };
        Self::compare_programs(old, new, |old, new| differ.compare_actions(old, new))
    }

    /// As [`Self::new`], but a guard is false only for a link that has the same rules in both versions, and not just equivalent
    /// ones. Only [`Guard::select_sites`] may evaluate these guards.
    pub fn from_rules(old: &Translator, new: &Translator) -> Option<Self> {
        Self::compare_programs(old, new, find_rule_changes)
    }

    fn compare_programs(
        old: &Translator,
        new: &Translator,
        mut compare_actions: impl FnMut(&ActionTerm, &ActionTerm) -> ConditionTerm,
    ) -> Option<Self> {
        if old.list_registers() != new.list_registers() {
            return None;
        }
        let find_id =
            |attribute| new.attributes.iter().position(|other| other == attribute).unwrap_or(UNKNOWN_ATTRIBUTE);
        let ids = old.attributes.iter().map(find_id).collect_vec();
        let renumbered = (!new.attributes.starts_with(&old.attributes)).then(|| old.rules.terms.map_attributes(&ids));
        let old_terms = renumbered.as_ref().unwrap_or(&old.rules.terms);
        let has_same_kind = |id: usize| old.components.get(id).is_none_or(|old| old.kind == new.components[id].kind);
        let has_same_order = old.has_same_order(new);
        let create_guard = |condition: Option<ConditionTerm>, operands: &[Operand], inputs: InputMask| {
            let operands = operands.iter().filter(|&&operand| get_input_bit(operand) & inputs != 0);
            let inputs = operands.map(|&operand| [operand, operand.map_attribute(|id| ids[id])]).collect_vec();
            match condition
                .filter(|_| has_same_order && inputs.iter().all(|&[_, new]| get_input_bit(new) != UNKNOWN_INPUT))
            {
                Some(condition) => Guard { condition, inputs },
                None => Guard { condition: create_constant(true), inputs: Vec::new() },
            }
        };
        let compare_part = |part: usize| {
            let is_comparable = has_same_kind(part)
                && old.rules.known_members[part].map(|operand| operand.map_attribute(|id| ids[id]))
                    == new.rules.known_members[part];
            let condition =
                is_comparable.then(|| compare_actions(&old_terms.parts[part], &new.rules.terms.parts[part]));
            let inputs = old.rules.terms.parts[part].inputs | old.rules.known_members[part].map_or(0, get_input_bit);
            create_guard(condition, &old.link_operands, inputs)
        };
        let parts = (0..new.rules.terms.parts.len()).map(compare_part).collect_vec();
        let pairs = old_terms.originations.iter().zip(&new.rules.terms.originations);
        let condition = (0..new.components.len())
            .all(has_same_kind)
            .then(|| disjoin(pairs.map(|(old, new)| compare_actions(old, new))));
        let inputs = old.rules.terms.originations.iter().fold(0, |inputs, action| inputs | action.inputs);
        Some(Self { parts, originations: create_guard(condition, &old.origin_operands, inputs) })
    }
}

impl Guard {
    /// Whether the versions are equal wherever the inputs are.
    pub fn is_false(&self) -> bool {
        matches!(self.condition.kind, ConditionKind::Constant(false))
    }

    /// Whether the attributes that the old version reads have the same values for a site of each version.
    #[inline]
    pub fn has_same_inputs(
        &self,
        (old, read_old): (&Translator, &impl Fn(Operand) -> Value),
        (new, read_new): (&Translator, &impl Fn(Operand) -> Value),
    ) -> bool {
        let (old, new) = (Site::new(old, read_old, None), Site::new(new, read_new, None));
        self.inputs.iter().all(|operands| old.read_value(operands[0]) == new.read_value(operands[1]))
    }

    /// Whether it holds for an origination of the new version, whose prefix has the signature `facts`.
    #[inline]
    pub fn holds(&self, new: &Translator, read: &impl Fn(Operand) -> Value, facts: &[Fact]) -> bool {
        Site::new(new, read, Some(facts)).decide_condition(&self.condition) != Some(false)
    }

    /// Returns the attributes that the old version reads, as an operand of each version.
    pub fn inputs(&self) -> &[[Operand; 2]] {
        &self.inputs
    }

    /// Returns the prefix lists that it reads. `versions` are the old and the new one.
    pub fn list_prefix_lists<'a>(&'a self, versions: [&'a Translator; 2]) -> impl Iterator<Item = &'a PrefixList> {
        let tables = versions.map(|version| &*version.lists);
        list_prefix_lists(vec![&self.condition]).into_iter().map(move |list| resolve_list(tables, list))
    }
}

static NO_RULES: List<RuleTerm> = List::Short(Vec::new());

struct Differ<'a> {
    tables: [&'a ListTable; 2],
    results: HashMap<(&'static str, [Fingerprint; 2]), ConditionTerm>,
    table_changes: HashMap<[PrefixList; 2], ConditionTerm>,
}

impl Differ<'_> {
    fn compare_terms<T>(
        &mut self,
        old: &Shared<T>,
        new: &Shared<T>,
        compare: impl FnOnce(&mut Self) -> ConditionTerm,
    ) -> ConditionTerm {
        poll_cancellation();
        let key = (std::any::type_name::<T>(), [old.fingerprint(), new.fingerprint()]);
        self.results.get(&key).cloned().unwrap_or_else(|| {
            let result = if old == new { create_constant(false) } else { compare(self) };
            self.results.entry(key).or_insert(result).clone()
        })
    }

    fn compare_actions(&mut self, old: &ActionTerm, new: &ActionTerm) -> ConditionTerm {
        self.compare_terms(old, new, |differ| {
            let chains = [old, new].map(get_chain);
            let [old_steps, new_steps] = [old, new].map(list_steps);
            let is_sequence =
                |action: &ActionTerm| get_chain(action).is_none() && !matches!(action.kind, ActionKind::Apply(_));
            // A chain has become a step of a sequence, unless the sequence has become the default of the chain.
            let has_common_step = || {
                old_steps
                    .iter()
                    .flat_map(Piece::items)
                    .any(|step| new_steps.iter().flat_map(Piece::items).contains(step))
            };
            if (is_sequence(old) || is_sequence(new)) && (chains.iter().all(Option::is_none) || has_common_step()) {
                let keep = create_keep();
                return differ.compare_rules(&old_steps, &new_steps, Some(&keep));
            }
            if chains.iter().all(Option::is_none) {
                return create_constant(true);
            }
            let ((old_rules, old), (new_rules, new)) =
                (chains[0].unwrap_or((&NO_RULES, old)), chains[1].unwrap_or((&NO_RULES, new)));
            // A version that is one operation runs it in place of every rule.
            let replacement = [(old_rules, old), (new_rules, new)]
                .into_iter()
                .find(|(rules, action)| rules.iter().next().is_none() && matches!(action.kind, ActionKind::Apply(_)));
            // Where a rule of either version matches, the comparison of the rules decides.
            let rules = [old_rules.as_parts().0, new_rules.as_parts().0]
                .into_iter()
                .filter(|rules| rules.len() <= MAX_NEGATED_RULE_COUNT)
                .flatten();
            let negations = rules.map(|rule| negate(&rule.0));
            let defaults = conjoin([differ.compare_actions(old, new)].into_iter().chain(negations));
            disjoin([
                differ.compare_rules(
                    &old_rules.list_pieces(),
                    &new_rules.list_pieces(),
                    replacement.map(|(_, action)| action),
                ),
                defaults,
            ])
        })
    }

    /// `replacement` is the action that a version runs in place of a rule that it lacks, if that is known.
    fn compare_rules(
        &mut self,
        old: &[Piece<RuleTerm>],
        new: &[Piece<RuleTerm>],
        replacement: Option<&ActionTerm>,
    ) -> ConditionTerm {
        let [old, new] = list_middle_items(old, new);
        let changes = align_items(
            &old,
            &new,
            &[&compute_fingerprint, &|rule| rule.0.fingerprint(), &|rule| rule.0.shape.into(), &|rule| {
                rule.1.fingerprint()
            }],
        );
        disjoin(changes.into_iter().map(|change| match change {
            EitherOrBoth::Both(old, new) => {
                let actions = conjoin([new.0.clone(), self.compare_actions(&old.1, &new.1)]);
                disjoin([self.compare_conditions(&old.0, &new.0), actions])
            }
            EitherOrBoth::Left(rule) | EitherOrBoth::Right(rule) => conjoin(
                [rule.0.clone()].into_iter().chain(replacement.map(|other| self.compare_actions(&rule.1, other))),
            ),
        }))
    }

    fn compare_conditions(&mut self, old: &ConditionTerm, new: &ConditionTerm) -> ConditionTerm {
        use ConditionKind::{Authorizes, Not, PrefixIn};
        let tables = self.tables;
        let get_list = |reference| resolve_list(tables, reference);
        self.compare_terms(old, new, |differ| match (&old.kind, &new.kind) {
            (Not(old), Not(new)) => differ.compare_conditions(old, new),
            (Authorizes(old, old_source), Authorizes(new, source)) if old_source == source => {
                differ.compare_tables(get_list(old), get_list(new))
            }
            (PrefixIn(old), PrefixIn(new)) if get_list(new).is_vrp_table() => {
                differ.compare_tables(get_list(old), get_list(new))
            }
            // A changed range can be much larger than the set of prefixes that enter or leave the list.
            (PrefixIn(old_list), PrefixIn(list)) if have_similar_sizes(get_list(old_list), get_list(list)) => {
                conjoin([differ.compare_tables(get_list(old_list), get_list(list)), create_differs(old, new)])
            }
            _ => [true, false]
                .into_iter()
                .find_map(|is_conjunction| differ.compare_operands(old, new, is_conjunction))
                .unwrap_or_else(|| create_differs(old, new)),
        })
    }

    fn compare_tables(&mut self, old: &PrefixList, new: &PrefixList) -> ConditionTerm {
        if old == new {
            return create_constant(false);
        }
        let create_test = || Shared::new(ConditionKind::PrefixIn((&old.find_difference(new)).into()).into());
        self.table_changes.entry([old.clone(), new.clone()]).or_insert_with(create_test).clone()
    }

    /// Compares two conditions as conjunctions or disjunctions. Returns `None` if no operands correspond.
    fn compare_operands(
        &mut self,
        old: &ConditionTerm,
        new: &ConditionTerm,
        is_conjunction: bool,
    ) -> Option<ConditionTerm> {
        let [old, new] = [old, new].map(|term| term.list_operands(is_conjunction));
        if let ([Piece::Item(_)], [Piece::Item(_)]) = (&old[..], &new[..]) {
            return None;
        }
        let [old_rest, new_rest] = &list_middle_items(&old, &new);
        let [removed, added] =
            [(old_rest, new_rest), (new_rest, old_rest)].map(|(own, others)| subtract_terms(own, others));
        let (mut guards, mut rests) = (Vec::new(), [Vec::new(), Vec::new()]);
        for change in align_items(&removed, &added, &[&|term| term.shape.into()]) {
            match change {
                EitherOrBoth::Both(old, new) => guards.push(self.compare_conditions(old, new)),
                EitherOrBoth::Left(old) => rests[0].push(old.clone()),
                EitherOrBoth::Right(new) => rests[1].push(new.clone()),
            }
        }
        if added.len() == new.iter().map(|piece| piece.items().len()).sum::<usize>() && guards.is_empty() {
            return None;
        }
        let common =
            if is_conjunction { subtract_terms(new.iter().flat_map(Piece::items), &added) } else { Vec::new() };
        let is_replacement = rests.iter().all(|rest| rest.len() == 1);
        let [old, new] = rests.map(|rest| join_operands(rest, is_conjunction));
        guards.push(if is_replacement || old == new {
            self.compare_conditions(&old, &new)
        } else {
            create_differs(&old, &new)
        });
        Some(conjoin([disjoin(guards)].into_iter().chain(common)))
    }
}

fn subtract_terms<'a>(
    terms: impl IntoIterator<Item = &'a ConditionTerm>,
    others: &[ConditionTerm],
) -> Vec<ConditionTerm> {
    let others = HashSet::from_iter(others);
    terms.into_iter().filter(|term| !others.contains(term)).cloned().collect()
}

/// Listing the changes of other pairs would not narrow a guard, and one large list can be in many of them.
fn have_similar_sizes(old: &PrefixList, new: &PrefixList) -> bool {
    let [old, new] = [old, new].map(|list| list.ranges().len());
    old.abs_diff(new) < old.min(new)
}

/// Returns the rules and the default of a first-match chain.
fn get_chain(action: &ActionTerm) -> Option<(&List<RuleTerm>, &ActionTerm)> {
    match &action.kind {
        ActionKind::Rules { order, rules, otherwise } if order.stops_at_match() => Some((rules, otherwise)),
        _ => None,
    }
}

/// Returns `action` as steps, each with the condition under which it runs.
fn list_steps(action: &ActionTerm) -> Vec<Piece<'_, RuleTerm>> {
    match &action.kind {
        ActionKind::Rules { order: RuleOrder::Steps, rules, .. } => {
            rules.iter().flat_map(|rule| list_steps(&rule.1)).collect()
        }
        ActionKind::Rules { order, rules, otherwise }
            if otherwise.kind.is_keep() && (*order == RuleOrder::Every || rules.as_parts().0.len() == 1) =>
        {
            rules.list_pieces()
        }
        kind if kind.is_keep() => Vec::new(),
        _ => vec![Piece::Item((create_constant(true), action.clone()))],
    }
}

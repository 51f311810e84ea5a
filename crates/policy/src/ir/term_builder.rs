//! Converts a program to terms, in one pass over its rules and none over its prefix lists.

use std::hash::{Hash, Hasher};

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use smallvec::SmallVec;

use super::Shared;
use super::difference::compare_actions;
use super::shared::{Fingerprint, compute_fingerprint};
use super::term::{ActionKind, ActionTerm, ConditionKind, ConditionTerm, List, RuleOrder, Term};
use crate::rule_index::MIN_INDEXED_COUNT;
use crate::{
    ABSENT, Action, AttributeId, Comparison, ComponentKind, Condition, Domain, Operand, Operation, Program, Source,
    Value, poll_cancellation,
};

/// The terms of one program.
#[derive(Default)]
pub(super) struct Terms {
    /// The `extend` action of each component, then the `deny` rules.
    pub(super) parts: Vec<ActionTerm>,
    pub(super) originations: Vec<ActionTerm>,
    pub(super) rule_count: usize,
    conditions: HashSet<ConditionTerm>,
    actions: HashSet<ActionTerm>,
    /// By the fingerprint of a [`SourceCondition`].
    small_conditions: HashMap<Fingerprint, ConditionTerm>,
}

struct TermBuilder<'a> {
    program: &'a Program,
    symbol_keys: &'a [Value],
    attribute_ids: &'a [AttributeId],
    base: &'a Terms,
    terms: Terms,
    /// Whether the values of the current component are symbols.
    has_symbols: bool,
}

impl Terms {
    /// Replaces each symbol and attribute by its entry in `symbol_keys` or `attribute_ids`. Shares the terms of `base`.
    pub(super) fn new(program: &Program, symbol_keys: &[Value], attribute_ids: &[AttributeId], base: &Self) -> Self {
        let mut builder =
            TermBuilder { program, symbol_keys, attribute_ids, base, terms: Self::default(), has_symbols: false };
        builder.terms.small_conditions.reserve(base.small_conditions.len());
        builder.terms.actions.reserve(base.actions.len());
        for component in &program.components {
            builder.has_symbols = component.kind.has_symbols();
            let [part, origination] =
                [&component.extend, &component.originate].map(|action| builder.build_action(action));
            builder.terms.parts.push(part);
            builder.terms.originations.push(origination);
        }
        let ([prohibit, keep], mut rules) =
            ([Operation::Prohibit, Operation::Keep].map(|operation| builder.build_operation(&operation)), Vec::new());
        program.denials.iter().for_each(|denial| builder.append_rule(&mut rules, &denial.condition, prohibit.clone()));
        let denials = builder.intern_rules(RuleOrder::Any, rules, keep);
        builder.terms.parts.push(denials);
        builder.terms
    }
}

fn intern_term<K: Hash + Into<Term<K>>>(
    kind: K,
    terms: &mut HashSet<Shared<Term<K>>>,
    base: &HashSet<Shared<Term<K>>>,
) -> Shared<Term<K>> {
    let fingerprint = compute_fingerprint(&kind);
    terms.get(&fingerprint).cloned().unwrap_or_else(|| {
        let term =
            base.get(&fingerprint).cloned().unwrap_or_else(|| Shared::with_fingerprint(fingerprint, kind.into()));
        terms.insert(term.clone());
        term
    })
}

/// Hashes a condition by what its term would contain, so that an unchanged rule takes one lookup and no allocation.
struct SourceCondition<'a>(&'a TermBuilder<'a>, &'a Condition);

impl Hash for SourceCondition<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (&Self(builder, condition), operands) = (self, get_operands(self.1));
        (std::mem::discriminant(condition), operands.len()).hash(state);
        operands.iter().for_each(|operand| Self(builder, operand).hash(state));
        builder.build_atom(condition).hash(state);
    }
}

fn get_operands(condition: &Condition) -> &[Condition] {
    match condition {
        Condition::Not(operand) => std::slice::from_ref(operand),
        Condition::All(operands) | Condition::Any(operands) => operands,
        _ => &[],
    }
}

fn has_long_list(condition: &Condition) -> bool {
    let operands = get_operands(condition);
    operands.len() >= MIN_INDEXED_COUNT || operands.iter().any(has_long_list)
}

impl TermBuilder<'_> {
    fn intern_condition(&mut self, kind: ConditionKind) -> ConditionTerm {
        intern_term(kind, &mut self.terms.conditions, &self.base.conditions)
    }

    fn intern_action(&mut self, kind: ActionKind) -> ActionTerm {
        intern_term(kind, &mut self.terms.actions, &self.base.actions)
    }

    fn intern_rules(
        &mut self,
        order: RuleOrder,
        rules: Vec<(ConditionTerm, ActionTerm)>,
        otherwise: ActionTerm,
    ) -> ActionTerm {
        self.terms.rule_count += rules.len();
        self.intern_action(ActionKind::Rules { order, rules: List::new(rules), otherwise })
    }

    fn is_symbol_attribute(&self, operand: Operand) -> bool {
        operand.get_attribute().is_some_and(|id| !matches!(self.program.attributes[id].domain, Domain::Integer { .. }))
    }

    fn map_value(&self, value: Value, is_symbol: bool) -> Value {
        if is_symbol && value != ABSENT { self.symbol_keys[value as usize] } else { value }
    }

    fn map_operand(&self, operand: Operand, is_symbol: bool) -> Operand {
        match operand {
            Operand::Constant(value) => Operand::Constant(self.map_value(value, is_symbol)),
            _ => operand.map_attribute(|id| self.attribute_ids[id]),
        }
    }

    fn build_condition(&mut self, condition: &Condition) -> ConditionTerm {
        poll_cancellation();
        if has_long_list(condition) {
            return self.build_node(condition, Self::build_condition);
        }
        let key = compute_fingerprint(&SourceCondition(self, condition));
        let known = self.base.small_conditions.get(&key).or_else(|| self.terms.small_conditions.get(&key));
        let term = known.cloned().unwrap_or_else(|| self.build_tree(condition));
        self.terms.small_conditions.entry(key).or_insert_with(|| term.clone());
        term
    }

    fn build_tree(&mut self, condition: &Condition) -> ConditionTerm {
        poll_cancellation();
        self.build_node(condition, Self::build_tree)
    }

    fn build_node(
        &mut self,
        condition: &Condition,
        build_operand: fn(&mut Self, &Condition) -> ConditionTerm,
    ) -> ConditionTerm {
        let kind = match *condition {
            Condition::Not(ref operand) => ConditionKind::Not(build_operand(self, operand)),
            Condition::Compare(operand, Comparison::NotEqual, Operand::Constant(value)) => {
                ConditionKind::Not(self.intern_condition(self.build_membership(operand, &[value])))
            }
            _ => self.build_atom(condition).unwrap_or_else(|| ConditionKind::Junction {
                is_conjunction: matches!(condition, Condition::All(_)),
                operands: List::new(
                    get_operands(condition).iter().map(|operand| build_operand(self, operand)).collect(),
                ),
            }),
        };
        self.intern_condition(kind)
    }

    /// Returns `None` for `not`, `and` and `or`.
    #[inline]
    fn build_atom(&self, condition: &Condition) -> Option<ConditionKind> {
        let program = self.program;
        Some(match *condition {
            Condition::Not(_) | Condition::All(_) | Condition::Any(_) => return None,
            Condition::Constant(value) => ConditionKind::Constant(value),
            Condition::Compare(operand, Comparison::Equal, Operand::Constant(value)) => {
                self.build_membership(operand, &[value])
            }
            Condition::Compare(left, comparison, right) => {
                let is_symbol = self.is_symbol_attribute(left) || self.is_symbol_attribute(right);
                ConditionKind::Compare(
                    self.map_operand(left, is_symbol),
                    comparison,
                    self.map_operand(right, is_symbol),
                )
            }
            Condition::In(operand, ref values) => self.build_membership(operand, values),
            Condition::PrefixIn(list) => ConditionKind::PrefixIn(program.prefix_lists[list].clone()),
            Condition::Authorizes(list, source) => {
                let source = match source {
                    Source::Operand(operand) => Source::Operand(self.map_operand(operand, false)),
                    Source::Route(_) => source,
                };
                ConditionKind::Authorizes(program.prefix_lists[list].clone(), source)
            }
            Condition::RouteCompare(id, comparison, operand) => {
                let is_symbol = matches!(program.components[id].kind, ComponentKind::Ranked(_));
                ConditionKind::RouteCompare(id, comparison, self.map_operand(operand, is_symbol))
            }
            Condition::RouteHas(id, operand) => {
                ConditionKind::RouteHas(id, self.map_operand(operand, program.components[id].kind.has_symbols()))
            }
        })
    }

    fn build_membership(&self, operand: Operand, values: &[Value]) -> ConditionKind {
        let is_symbol = self.is_symbol_attribute(operand);
        let mut values: SmallVec<_> = values.iter().map(|&value| self.map_value(value, is_symbol)).collect();
        values.sort_unstable();
        ConditionKind::In(self.map_operand(operand, false), values)
    }

    fn build_action(&mut self, action: &Action) -> ActionTerm {
        match action {
            Action::If { branches, otherwise } => {
                let mut rules = Vec::with_capacity(branches.len());
                for (condition, action) in branches.iter() {
                    let action = self.build_action(action);
                    self.append_rule(&mut rules, condition, action);
                }
                let otherwise = self.build_action(otherwise);
                self.intern_rules(RuleOrder::First, rules, otherwise)
            }
            Action::Match { operand, arms, default } => {
                let build_arm = |(value, action): &(Value, Action)| {
                    (self.intern_condition(self.build_membership(*operand, &[*value])), self.build_action(action))
                };
                let rules = arms.iter().map(build_arm).collect();
                let otherwise = match default {
                    Some(default) => self.build_action(default),
                    None => self.build_operation(&Operation::Prohibit),
                };
                self.intern_rules(RuleOrder::First, rules, otherwise)
            }
            Action::Steps(_) => {
                let mut steps = Vec::new();
                flatten_steps(action, &mut steps);
                let runs =
                    steps.chunk_by(|left, right| get_optional_step(left).and(get_optional_step(right)).is_some());
                let (steps, keep) =
                    (runs.map(|run| self.build_steps(run)).collect_vec(), self.build_operation(&Operation::Keep));
                let always =
                    (steps.len() < MIN_INDEXED_COUNT).then(|| self.intern_condition(ConditionKind::Constant(true)));
                let create_rule = |step| (always.clone().unwrap_or_else(|| compare_actions(&keep, &step)), step);
                self.intern_rules(RuleOrder::Steps, steps.into_iter().map(create_rule).collect(), keep)
            }
            Action::Apply(operation, _) => self.build_operation(operation),
        }
    }

    /// Builds one step, or several of the form `if .. then .. else keep`.
    fn build_steps(&mut self, steps: &[&Action]) -> ActionTerm {
        if let [step] = steps {
            return self.build_action(step);
        }
        let branches = steps.iter().filter_map(|step| get_optional_step(step));
        let rules =
            branches.map(|(condition, action)| (self.build_condition(condition), self.build_action(action))).collect();
        let keep = self.build_operation(&Operation::Keep);
        self.intern_rules(RuleOrder::Every, rules, keep)
    }

    /// Appends a first-match rule for each operand of an `or`, unless that would copy a compound action.
    fn append_rule(&mut self, rules: &mut Vec<(ConditionTerm, ActionTerm)>, condition: &Condition, action: ActionTerm) {
        match (condition, &action.kind) {
            (Condition::Any(operands), ActionKind::Apply(_)) => {
                rules.extend(operands.iter().map(|operand| (self.build_condition(operand), action.clone())))
            }
            _ => rules.push((self.build_condition(condition), action)),
        }
    }

    fn build_operation(&mut self, operation: &Operation) -> ActionTerm {
        let mut operation = operation.clone();
        operation
            .for_each_operand(|operand, is_count| *operand = self.map_operand(*operand, self.has_symbols && !is_count));
        if let Operation::Map(pairs) = &mut operation {
            pairs.iter_mut().for_each(|pair| *pair = (self.map_value(pair.0, true), self.map_value(pair.1, true)));
        }
        self.intern_action(ActionKind::Apply(operation))
    }
}

/// Appends the steps of `action` and of the `do` blocks directly within it, except `keep`.
fn flatten_steps<'a>(action: &'a Action, steps: &mut Vec<&'a Action>) {
    match action {
        Action::Steps(nested) => nested.iter().for_each(|step| flatten_steps(step, steps)),
        Action::Apply(Operation::Keep, _) => {}
        _ => steps.push(action),
    }
}

/// Returns the branch of `if .. then .. else keep`.
fn get_optional_step(action: &Action) -> Option<&(Condition, Action)> {
    match action {
        Action::If { branches, otherwise } if matches!(**otherwise, Action::Apply(Operation::Keep, _)) => {
            branches.iter().exactly_one().ok()
        }
        _ => None,
    }
}

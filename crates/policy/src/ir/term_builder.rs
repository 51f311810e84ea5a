//! Converts a program to terms. It takes each run of rules that another version has from that version.

use std::hash::Hash;

use foldhash::HashSet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::Shared;
use super::list::{Chunk, Item, List};
use super::rule_changes::find_rule_changes;
use super::runs::{ListId, ListKind, Run, RunFinder, identify_list};
use super::shared::compute_fingerprint;
use super::source_rules::{SourceProgram, SourceRule, SourceStep, list_branch_rules, list_denial_rules, list_steps};
use super::term::{ActionKind, ActionTerm, ConditionKind, ConditionTerm, RuleOrder, Term};
use crate::renumbering::Renumbering;
use crate::rule_index::MIN_INDEXED_COUNT;
use crate::weak_cache::get_or_build;
use crate::{
    Action, Comparison, ComponentKind, Condition, Denial, NodeCache, Operand, Operation, Program, Value,
    poll_cancellation,
};

/// The terms of one program.
#[derive(Hash)]
pub(super) struct Terms {
    /// The `extend` action of each component, then the `deny` rules.
    pub(super) parts: Vec<ActionTerm>,
    pub(super) originations: Vec<ActionTerm>,
    /// Each prohibits the routes that pass it.
    pub(super) route_tests: Vec<ActionTerm>,
    pub(super) rule_count: usize,
    /// Keeps the hashes of the nodes for the next version.
    pub(super) node_cache: NodeCache,
}

struct TermBuilder<'a> {
    source: &'a SourceProgram<'a>,
    finder: RunFinder<'a>,
    conditions: HashSet<ConditionTerm>,
    actions: HashSet<ActionTerm>,
}

impl Terms {
    /// Replaces each symbol by its entry in `symbol_keys`.
    pub(super) fn new(program: &Program, symbol_keys: &[Value]) -> Self {
        let (source, node_cache) = (&SourceProgram { program, symbol_keys }, NodeCache::default());
        let mut builder = TermBuilder {
            source,
            finder: RunFinder::new(source, &node_cache),
            conditions: HashSet::default(),
            actions: HashSet::default(),
        };
        let (mut parts, mut originations) = (Vec::new(), Vec::new());
        for component in &program.components {
            builder.finder.has_symbols = component.kind.has_symbols();
            for (terms, action) in [(&mut parts, &component.extend), (&mut originations, &component.originate)] {
                builder.finder.visit_action(action);
                terms.push(builder.build_action(action));
            }
        }
        let keep = builder.build_operation(&Operation::Keep);
        let mut build_denials = |denials: &Vec<Denial>| {
            let rules = list_denial_rules(denials);
            builder.finder.visit_rules(identify_list(ListKind::Rules(RuleOrder::Any), denials), &rules);
            builder.build_rules(RuleOrder::Any, denials, &rules, keep.clone())
        };
        parts.push(build_denials(&program.denials));
        let route_tests = program.route_tests.iter().map(build_denials).collect();
        let rule_count = builder.finder.rule_count;
        Self { parts, originations, route_tests, rule_count, node_cache }
    }
}

pub(super) fn intern_term<K: Hash + Into<Term<K>>>(kind: K, terms: &mut HashSet<Shared<Term<K>>>) -> Shared<Term<K>> {
    let fingerprint = compute_fingerprint(&kind);
    terms.get(&fingerprint).cloned().unwrap_or_else(|| {
        let term = Shared::with_fingerprint(fingerprint, kind.into());
        terms.insert(term.clone());
        term
    })
}

impl TermBuilder<'_> {
    fn intern_condition(&mut self, kind: ConditionKind) -> ConditionTerm {
        intern_term(kind, &mut self.conditions)
    }

    fn intern_action(&mut self, kind: ActionKind) -> ActionTerm {
        intern_term(kind, &mut self.actions)
    }

    /// See [`RunFinder::load_runs`] for `visit`.
    fn build_list<S, T: Item>(
        &mut self,
        (id, visit): (ListId, impl FnOnce(&mut RunFinder)),
        items: &[S],
        build_item: impl Fn(&mut Self, &S) -> T,
    ) -> List<T> {
        let build_items =
            |builder: &mut Self, items: &[S]| items.iter().map(|item| build_item(builder, item)).collect_vec();
        if items.len() < MIN_INDEXED_COUNT {
            return List::Short(build_items(self, items));
        }
        let runs = self.finder.load_runs(id, visit);
        let load_chunk = |runs: &[Run]| {
            // The indexes of a chunk depend on the kind of its list.
            get_or_build(&(id.0, runs.iter().map(|run| run.fingerprint).collect_vec()), || {
                let load_run =
                    |run: &Run| get_or_build(&(id.0, run.fingerprint), || build_items(self, &items[run.items.clone()]));
                Chunk::from_runs(runs.iter().map(load_run).collect())
            })
        };
        List::Long(runs.split_inclusive(|run| run.ends_chunk).map(load_chunk).collect())
    }

    fn build_rules<T>(
        &mut self,
        order: RuleOrder,
        owner: &T,
        rules: &[SourceRule],
        otherwise: ActionTerm,
    ) -> ActionTerm {
        let id = identify_list(ListKind::Rules(order), owner);
        let rules =
            self.build_list((id, |finder| finder.visit_rules(id, rules)), rules, |builder, (condition, action)| {
                (builder.build_condition(condition), builder.build_action(action))
            });
        self.intern_action(ActionKind::Rules { order, rules, otherwise })
    }

    fn build_condition(&mut self, condition: &Condition) -> ConditionTerm {
        poll_cancellation();
        let (source, program) = (self.source, self.source.program);
        let kind = match *condition {
            Condition::Not(ref operand) => ConditionKind::Not(self.build_condition(operand)),
            Condition::All(ref operands) | Condition::Any(ref operands) => {
                let is_conjunction = matches!(condition, Condition::All(_));
                let id = identify_list(ListKind::Junction { is_conjunction }, condition);
                ConditionKind::Junction {
                    is_conjunction,
                    operands: self.build_list(
                        (id, |finder| finder.visit_condition(condition)),
                        operands,
                        Self::build_condition,
                    ),
                }
            }
            Condition::Compare(operand, Comparison::NotEqual, Operand::Constant(value)) => {
                ConditionKind::Not(self.intern_condition(self.build_membership(operand, &[value])))
            }
            Condition::Constant(value) => ConditionKind::Constant(value),
            Condition::Compare(operand, Comparison::Equal, Operand::Constant(value)) => {
                self.build_membership(operand, &[value])
            }
            Condition::Compare(left, comparison, right) => {
                let is_symbol = source.has_symbols(left) || source.has_symbols(right);
                ConditionKind::Compare(
                    source.map_operand(left, is_symbol),
                    comparison,
                    source.map_operand(right, is_symbol),
                )
            }
            Condition::In(operand, ref values) => self.build_membership(operand, values),
            Condition::PrefixIn(list) => ConditionKind::PrefixIn((&program.prefix_lists[list]).into()),
            Condition::Authorizes(list, origin) => {
                ConditionKind::Authorizes((&program.prefix_lists[list]).into(), origin)
            }
            Condition::RouteCompare(id, comparison, operand) => {
                let is_symbol = matches!(program.components[id].kind, ComponentKind::Ranked(_));
                ConditionKind::RouteCompare(id, comparison, source.map_operand(operand, is_symbol))
            }
            Condition::RouteMatches(id, ref pattern) => ConditionKind::RouteMatches(id, pattern.clone()),
            Condition::RouteHas(id, operand) => {
                ConditionKind::RouteHas(id, source.map_operand(operand, program.components[id].kind.has_symbols()))
            }
        };
        self.intern_condition(kind)
    }

    fn build_membership(&self, operand: Operand, values: &[Value]) -> ConditionKind {
        let (source, is_symbol) = (self.source, self.source.has_symbols(operand));
        let mut values: SmallVec<_> = values.iter().map(|&value| source.map_value(value, is_symbol)).collect();
        values.sort_unstable();
        ConditionKind::In(operand, values)
    }

    fn build_action(&mut self, action: &Action) -> ActionTerm {
        poll_cancellation();
        let identify_rules = |order| {
            (identify_list(ListKind::Rules(order), action), |finder: &mut RunFinder| finder.visit_action(action))
        };
        match action {
            Action::If { branches, otherwise } => {
                let otherwise = self.build_action(otherwise);
                self.build_rules(RuleOrder::First, action, &list_branch_rules(branches), otherwise)
            }
            Action::Match { operand, arms, default } => {
                let rules = self.build_list(identify_rules(RuleOrder::First), arms, |builder, (value, action)| {
                    (
                        builder.intern_condition(builder.build_membership(*operand, &[*value])),
                        builder.build_action(action),
                    )
                });
                let otherwise = match default {
                    Some(default) => self.build_action(default),
                    None => self.build_operation(&Operation::Prohibit),
                };
                self.intern_action(ActionKind::Rules { order: RuleOrder::First, rules, otherwise })
            }
            Action::Steps(_) => {
                let (steps, keep) = (list_steps(action), self.build_operation(&Operation::Keep));
                let always =
                    (steps.len() < MIN_INDEXED_COUNT).then(|| self.intern_condition(ConditionKind::Constant(true)));
                let rules = self.build_list(identify_rules(RuleOrder::Steps), &steps, |builder, step| {
                    let step = match step {
                        SourceStep::Single(action) => builder.build_action(action),
                        SourceStep::Optional(rules) => {
                            builder.build_rules(RuleOrder::Every, rules[0].1, rules, keep.clone())
                        }
                    };
                    (always.clone().unwrap_or_else(|| find_rule_changes(&keep, &step)), step)
                });
                self.intern_action(ActionKind::Rules { order: RuleOrder::Steps, rules, otherwise: keep })
            }
            Action::Apply(operation, _) => self.build_operation(operation),
        }
    }

    fn build_operation(&mut self, operation: &Operation) -> ActionTerm {
        self.intern_action(ActionKind::Apply(self.source.map_operation(operation, self.finder.has_symbols)))
    }
}

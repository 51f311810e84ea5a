//! An action or the `deny` rules, rearranged so that a link visits only its own rules.

use std::ops::Range;

use itertools::Itertools;
use smallvec::smallvec;

use super::StatementId;
use crate::ir::rule_index::{RuleId, RuleIndex, SplitCondition};
use crate::ir::{Predicate, RuleList, Shared, TupleSet};
use crate::{Action, Condition, Denial, Operand, Operation};

/// The most rules in one [`RuleList`].
const MAX_LIST_LENGTH: usize = 1024;

/// Everything that the result of a subtree depends on.
#[derive(Clone)]
pub(super) struct Inputs {
    /// The attributes that it reads outside keys. Sorted and distinct.
    pub(super) operands: Vec<Operand>,
    pub(super) rules: Range<RuleId>,
}

pub(super) enum Cache<T> {
    Disabled,
    /// The subtree has no inputs.
    Constant(Option<T>),
    /// By the values of the operands, then the buckets that have any of the rules.
    ByInputs(Box<(Inputs, TupleSet, Vec<T>)>),
}

pub(super) struct Node<'a> {
    pub(super) kind: NodeKind<'a>,
    pub(super) cache: Cache<StatementId>,
}

pub(super) enum NodeKind<'a> {
    Operation(&'a Operation),
    Sequence(Vec<Node<'a>>),
    /// Without `otherwise`, every rule that matches runs.
    Rules {
        lists: Vec<ListNode<'a>>,
        otherwise: Option<Box<Node<'a>>>,
    },
}

pub(super) struct ListNode<'a> {
    pub(super) rules: Vec<RuleNode<'a>>,
    /// The indexes of the rules that have no key.
    pub(super) unkeyed: Vec<usize>,
    /// The id and index of each other rule, in ascending order.
    pub(super) keyed: Vec<(RuleId, usize)>,
    pub(super) cache: Cache<SpecializedList>,
}

#[derive(Clone)]
pub(super) struct SpecializedList {
    pub(super) rules: Option<RuleList>,
    /// The statement of a rule that always matches, and so ends a first-match chain.
    pub(super) last: Option<StatementId>,
}

pub(super) struct RuleNode<'a> {
    pub(super) conjuncts: Vec<&'a Condition>,
    pub(super) predicate: Cache<Option<Shared<Predicate>>>,
    pub(super) action: Node<'a>,
}

/// A rule of the program. A `deny` rule has no action.
type SourceRule<'a> = (SplitCondition<'a>, Option<&'a Action>);

#[derive(Default)]
pub(super) struct TreeBuilder {
    pub(super) index: RuleIndex,
    pub(super) rule_count: usize,
    /// An operand that each `insert` reads too.
    pub(super) known_member: Option<Operand>,
    /// The attributes that the subtrees under construction read.
    operands: Vec<Operand>,
}

impl<'a> TreeBuilder {
    pub(super) fn build_action(&mut self, action: &'a Action) -> Node<'a> {
        let (kind, cache) = self.track_inputs(true, |builder| builder.build_kind(action));
        Node { kind, cache }
    }

    /// The order of `deny` rules is irrelevant, so those that read the same attributes get lists of their own.
    pub(super) fn build_denials(&mut self, denials: &'a [Denial]) -> Node<'a> {
        let list_operands = |(condition, _): &SourceRule| {
            let mut operands = Vec::new();
            condition.conjuncts.iter().for_each(|conjunct| collect_condition_operands(conjunct, &mut operands));
            normalize_operands(&mut operands);
            (condition.key.iter().map(|&(operand, _)| operand).collect_vec(), operands)
        };
        let rules = denials.iter().flat_map(|denial| split_alternatives(&denial.condition, None));
        let groups = rules.into_group_map_by(list_operands).into_iter().sorted_by(|left, right| left.0.cmp(&right.0));
        let (kind, cache) = self.track_inputs(true, |builder| NodeKind::Rules {
            lists: groups.flat_map(|(_, rules)| builder.build_lists(rules)).collect(),
            otherwise: Some(Box::new(Node::from_operation(&Operation::Keep))),
        });
        Node { kind, cache }
    }

    /// Returns the result of `build`, and a cache that suits the inputs that it added.
    fn track_inputs<R, T>(&mut self, is_expensive: bool, build: impl FnOnce(&mut Self) -> R) -> (R, Cache<T>) {
        let (first_operand, first_rule) = (self.operands.len(), self.index.rule_count);
        let result = build(self);
        let mut operands = self.operands.split_off(first_operand);
        normalize_operands(&mut operands);
        self.operands.extend(&operands);
        let rules = first_rule..self.index.rule_count;
        let cache = match is_expensive {
            _ if operands.is_empty() && rules.is_empty() => Cache::Constant(None),
            true => Cache::ByInputs(Box::new((Inputs { operands, rules }, TupleSet::default(), Vec::new()))),
            false => Cache::Disabled,
        };
        (result, cache)
    }

    fn build_node(&mut self, action: &'a Action) -> Node<'a> {
        let (kind, cache) = self.track_inputs(false, |builder| builder.build_kind(action));
        Node { kind, cache }
    }

    fn build_kind(&mut self, action: &'a Action) -> NodeKind<'a> {
        match action {
            Action::If { branches, otherwise } => {
                let rules = branches.iter().flat_map(|(condition, action)| split_alternatives(condition, Some(action)));
                NodeKind::Rules {
                    lists: self.build_lists(rules),
                    otherwise: Some(Box::new(self.build_node(otherwise))),
                }
            }
            Action::Match { operand, arms, default } => {
                let lists = self.build_lists(arms.iter().map(|(value, action)| {
                    let key = smallvec![(*operand, std::slice::from_ref(value))];
                    (SplitCondition { key, conjuncts: Vec::new() }, Some(action))
                }));
                let otherwise = default.as_ref().map(|default| self.build_node(default));
                NodeKind::Rules {
                    lists,
                    otherwise: Some(Box::new(otherwise.unwrap_or(Node::from_operation(&Operation::Prohibit)))),
                }
            }
            Action::Steps(steps) => {
                let runs =
                    steps.chunk_by(|left, right| get_optional_step(left).and(get_optional_step(right)).is_some());
                NodeKind::Sequence(runs.map(|run| self.build_steps(run)).collect())
            }
            Action::Apply(operation, _) => {
                operation.collect_operands(&mut self.operands);
                self.operands.extend(self.known_member.filter(|_| matches!(operation, Operation::Insert(_))));
                NodeKind::Operation(operation)
            }
        }
    }

    /// Builds one step, or several of the form `if .. then .. else keep`.
    fn build_steps(&mut self, steps: &'a [Action]) -> Node<'a> {
        if let [step] = steps {
            return self.build_node(step);
        }
        let rules = steps.iter().filter_map(get_optional_step);
        let lists = self.build_lists(rules.map(|(condition, action)| (SplitCondition::new(condition), Some(action))));
        Node { kind: NodeKind::Rules { lists, otherwise: None }, cache: Cache::Disabled }
    }

    fn build_lists(&mut self, rules: impl IntoIterator<Item = SourceRule<'a>>) -> Vec<ListNode<'a>> {
        rules.into_iter().chunks(MAX_LIST_LENGTH).into_iter().map(|rules| self.build_list(rules)).collect()
    }

    fn build_list(&mut self, source_rules: impl Iterator<Item = SourceRule<'a>>) -> ListNode<'a> {
        let (mut rules, mut unkeyed, mut keyed) = (Vec::new(), Vec::new(), Vec::new());
        let ((), cache) = self.track_inputs(true, |builder| {
            for (SplitCondition { key, conjuncts }, action) in source_rules {
                match key.is_empty() {
                    true => unkeyed.push(rules.len()),
                    false => keyed.push((builder.index.insert_rule(&key), rules.len())),
                }
                let ((), predicate) = builder.track_inputs(false, |builder| {
                    conjuncts.iter().for_each(|conjunct| collect_condition_operands(conjunct, &mut builder.operands))
                });
                let action =
                    action.map_or(Node::from_operation(&Operation::Prohibit), |action| builder.build_node(action));
                rules.push(RuleNode { conjuncts, predicate, action });
            }
        });
        self.rule_count += rules.len();
        ListNode { rules, unkeyed, keyed, cache }
    }
}

impl<'a> Node<'a> {
    /// `operation` must read no attribute.
    fn from_operation(operation: &'a Operation) -> Self {
        Self { kind: NodeKind::Operation(operation), cache: Cache::Constant(None) }
    }
}

/// Makes a first-match rule of each operand of an `or`, so that each has its own key. A compound action is not copied.
fn split_alternatives<'a>(
    condition: &'a Condition,
    action: Option<&'a Action>,
) -> impl Iterator<Item = SourceRule<'a>> {
    let alternatives = match (condition, action) {
        (Condition::Any(operands), None | Some(Action::Apply(..))) => operands,
        _ => std::slice::from_ref(condition),
    };
    alternatives.iter().map(move |condition| (SplitCondition::new(condition), action))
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

fn normalize_operands(operands: &mut Vec<Operand>) {
    operands.retain(|operand| operand.get_attribute().is_some());
    operands.sort_unstable();
    operands.dedup();
}

fn collect_condition_operands(condition: &Condition, operands: &mut Vec<Operand>) {
    match *condition {
        Condition::Not(ref negated) => collect_condition_operands(negated, operands),
        Condition::All(ref conditions) | Condition::Any(ref conditions) => {
            conditions.iter().for_each(|condition| collect_condition_operands(condition, operands))
        }
        Condition::Compare(left, _, right) => operands.extend([left, right]),
        Condition::In(operand, _) | Condition::RouteCompare(_, _, operand) | Condition::RouteHas(_, operand) => {
            operands.push(operand)
        }
        Condition::Constant(_) | Condition::PrefixIn(_) => {}
    }
}

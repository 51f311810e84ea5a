//! The part of a sub-expression that one solver query encodes.
//!
//! A relaxation has only some rules of each long list. The others are over-approximated: they may run on any link, and do
//! anything that their [`Effect`] allows. An omitted `deny` never applies. So a relaxation that is monotonic proves the
//! whole monotonic, and a violation in a relaxation is a candidate to replay on the whole.

use std::cmp::Reverse;
use std::ops::Range;

use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::{Action, ComponentId, Condition, Context, Operand, Operation, Program, Source, Value, Weight};

use crate::summary::{Effect, Guard, Summarizer, Summary, reads_components};
use crate::violation::Property;

/// The size of a condition that is omitted, as a multiple of the rule limit. One `rpki_invalid` tests every AS.
const CONDITION_SIZE_PER_RULE: usize = 128;

pub(crate) struct Relaxation<'a> {
    /// The `extend` of each component of the sub-expression.
    pub actions: Vec<RelaxedAction<'a>>,
    pub denials: Vec<&'a Condition>,
    /// Restricts the weights before extension.
    pub invariant: Option<&'a Condition>,
    /// If 0, the relaxation is the whole sub-expression.
    pub omitted_count: usize,
}

pub(crate) enum RelaxedAction<'a> {
    /// An `if` or a `match`: the action of the first test that holds, or the last action.
    FirstMatch(Vec<(Test<'a>, Self)>, Box<Self>),
    Steps(Vec<Self>),
    Apply(&'a Operation),
    Omitted(Effect),
}

#[derive(Clone, Copy)]
pub(crate) enum Test<'a> {
    Condition(&'a Condition),
    Equal(Operand, Value),
    Omitted,
}

/// Which rules a relaxation has.
pub(crate) struct Selection {
    property: Property,
    /// The number of rules of each list that are included because they are the most likely to violate `property`.
    rule_limit: usize,
    /// The rules that ran in a replay, which are included too. An action is identified by its address.
    executed_actions: HashSet<*const Action>,
    executed_denials: HashSet<usize>,
}

impl Selection {
    pub(crate) fn new(property: Property, rule_limit: usize) -> Self {
        Self { property, rule_limit, executed_actions: HashSet::default(), executed_denials: HashSet::default() }
    }

    /// `reduced` is `program` reduced to the sub-expression that has the components `scope`.
    pub(crate) fn build_relaxation<'a>(
        &self,
        program: &Program,
        reduced: &'a Program,
        scope: &Range<ComponentId>,
    ) -> Relaxation<'a> {
        let priorities = reduced.denials.iter().map(|denial| reads_components(&denial.condition, scope));
        let is_included = self.select_rules(priorities, |index| self.executed_denials.contains(&index));
        let denials = is_included
            .iter()
            .positions(|&is_included| is_included)
            .map(|index| &reduced.denials[index].condition)
            .filter(|condition| !self.is_oversized(program, condition))
            .collect_vec();
        let mut relaxation = Relaxation {
            actions: Vec::new(),
            invariant: None,
            omitted_count: reduced.denials.len() - denials.len(),
            denials,
        };
        for id in scope.clone() {
            let summarizer = Summarizer::new(program, id, scope.clone());
            let mut relaxer = Relaxer { selection: self, summarizer, omitted_count: &mut relaxation.omitted_count };
            relaxation.actions.push(relaxer.relax_action(&reduced.components[id].extend, Guard::UNBOUNDED));
        }
        relaxation
    }

    fn is_oversized(&self, program: &Program, condition: &Condition) -> bool {
        count_nodes(program, condition) > self.rule_limit.saturating_mul(CONDITION_SIZE_PER_RULE)
    }

    /// Whether each rule of a list is included.
    fn select_rules(
        &self,
        priorities: impl ExactSizeIterator<Item = impl Ord>,
        is_executed: impl Fn(usize) -> bool,
    ) -> Vec<bool> {
        let mut is_included = (0..priorities.len()).map(is_executed).collect_vec();
        let highest = priorities.map(Reverse).zip(0..).k_smallest(self.rule_limit.min(is_included.len()));
        highest.for_each(|(_, index): (_, usize)| is_included[index] = true);
        is_included
    }

    /// Includes the rules that run when `reduced` extends `weight`. Returns whether any of them is new.
    pub(crate) fn include_executed_rules(
        &mut self,
        reduced: &Program,
        weight: &Weight,
        context: &impl Context,
    ) -> bool {
        let count_rules = |selection: &Self| selection.executed_actions.len() + selection.executed_denials.len();
        let initial_count = count_rules(self);
        let holds = |condition: &Condition| reduced.evaluate_condition(condition, weight, context);
        self.executed_denials.extend(reduced.denials.iter().position(|denial| holds(&denial.condition)));
        for component in &reduced.components {
            self.trace_action(&component.extend, &holds, context);
        }
        count_rules(self) > initial_count
    }

    /// Returns whether `action` runs any operation but `keep`.
    fn trace_action(&mut self, action: &Action, holds: &impl Fn(&Condition) -> bool, context: &impl Context) -> bool {
        let selected = match action {
            Action::Apply(operation, _) => return *operation != Operation::Keep,
            Action::Steps(steps) => {
                let executed = steps.iter().filter(|step| self.trace_action(step, holds, context)).collect_vec();
                self.executed_actions.extend(executed.iter().map(|&step| std::ptr::from_ref(step)));
                return !executed.is_empty();
            }
            Action::If { branches, .. } => branches.iter().take_while(|(condition, _)| !holds(condition)).count(),
            Action::Match { operand, arms, .. } => {
                let subject = operand.evaluate(context);
                arms.iter().take_while(|(pattern, _)| *pattern != subject).count()
            }
        };
        let child = action.list_children().nth(selected).expect("an `if` or `match` is exhaustive");
        self.executed_actions.insert(child);
        self.trace_action(child, holds, context)
    }
}

/// Relaxes the actions of one component.
struct Relaxer<'s> {
    selection: &'s Selection,
    summarizer: Summarizer<'s>,
    omitted_count: &'s mut usize,
}

impl Relaxer<'_> {
    fn relax_action<'a>(&mut self, action: &'a Action, guard: Guard) -> RelaxedAction<'a> {
        let keep = || RelaxedAction::Apply(&Operation::Keep);
        let (rules, otherwise) = match action {
            Action::Apply(operation, _) => return RelaxedAction::Apply(operation),
            Action::Steps(steps) => {
                let rules = steps.iter().map(|step| (Test::Condition(&Condition::Constant(true)), step)).collect();
                let steps = self.relax_rules(rules, Guard::Modified).into_iter().map(|rule| match rule {
                    (Test::Omitted, _) => RelaxedAction::FirstMatch(vec![rule], Box::new(keep())),
                    (_, step) => step,
                });
                return RelaxedAction::Steps(steps.collect());
            }
            Action::If { branches, otherwise } => (
                branches.iter().map(|(condition, action)| (Test::Condition(condition), action)).collect(),
                Some(otherwise),
            ),
            Action::Match { operand, arms, default } => {
                (arms.iter().map(|(pattern, arm)| (Test::Equal(*operand, *pattern), arm)).collect(), default.as_ref())
            }
        };
        let otherwise = otherwise.map_or_else(keep, |otherwise| self.relax_action(otherwise, guard));
        RelaxedAction::FirstMatch(self.relax_rules(rules, guard), Box::new(otherwise))
    }

    fn relax_rule<'a>(&mut self, test: Test<'a>, action: &'a Action, guard: Guard) -> (Test<'a>, RelaxedAction<'a>) {
        let is_oversized = matches!(test, Test::Condition(condition) if self.selection.is_oversized(self.summarizer.program, condition));
        *self.omitted_count += usize::from(is_oversized);
        (if is_oversized { Test::Omitted } else { test }, self.relax_action(action, guard))
    }

    /// Replaces each run of omitted rules with one rule that has the weakest of their effects.
    fn relax_rules<'a>(
        &mut self,
        rules: Vec<(Test<'a>, &'a Action)>,
        guard: Guard,
    ) -> Vec<(Test<'a>, RelaxedAction<'a>)> {
        if rules.len() <= self.selection.rule_limit {
            return rules.into_iter().map(|(test, action)| self.relax_rule(test, action, guard)).collect();
        }
        let summarize_rule = |&(test, action): &(Test, &Action)| match test {
            Test::Condition(condition) => self.summarizer.summarize_branch(condition, action, guard),
            _ => self.summarizer.summarize_action(action, guard),
        };
        let summaries = rules.iter().map(summarize_rule).collect_vec();
        let get_priority = |summary: &Summary| {
            let reversals = [!summary.is_isotonic, !summary.is_cancellative];
            ((self.selection.property == Property::Isotonic).then_some(reversals), summary.effect)
        };
        let is_executed = |index: usize| self.selection.executed_actions.contains(&std::ptr::from_ref(rules[index].1));
        let is_included = self.selection.select_rules(summaries.iter().map(get_priority), is_executed);
        let mut relaxed = Vec::new();
        for ((test, action), summary, is_included) in itertools::izip!(rules, summaries, is_included) {
            *self.omitted_count += usize::from(!is_included);
            match relaxed.last_mut() {
                _ if is_included => relaxed.push(self.relax_rule(test, action, guard)),
                Some((_, RelaxedAction::Omitted(effect))) => *effect = summary.effect.max(*effect),
                _ => relaxed.push((Test::Omitted, RelaxedAction::Omitted(summary.effect))),
            }
        }
        relaxed
    }
}

fn count_nodes(program: &Program, condition: &Condition) -> usize {
    1 + match condition {
        Condition::Not(operand) => count_nodes(program, operand),
        Condition::All(operands) | Condition::Any(operands) => {
            operands.iter().map(|operand| count_nodes(program, operand)).sum()
        }
        &Condition::Authorizes(table, Source::Route(_)) => program.prefix_lists[table].ranges().len(),
        _ => 0,
    }
}

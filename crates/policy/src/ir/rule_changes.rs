//! The links whose statements an edit can change.
//!
//! A guard of `difference.rs` is false wherever two actions are *equivalent*. Their statements may still name other members
//! there, and the layout of a route depends on those. So a model that reused the old statement would depend on its history.
//! The conditions of this module are false only where both versions specialize to the *same rules*, which may be grouped
//! into other lists. They are decided from attributes alone: a test of the prefix or the route counts as unknown.

use foldhash::HashMap;
use itertools::EitherOrBoth;

use super::alignment::align_items;
use super::list::{List, Piece, list_middle_items};
use super::shared::{Fingerprint, compute_fingerprint};
use super::term::{
    ActionKind, ActionTerm, ConditionKind, ConditionTerm, RuleOrder, RuleTerm, conjoin, create_constant,
    create_differs, create_keep, disjoin, negate,
};
use crate::poll_cancellation;

/// With more changes in one list, specializing all of its links is about as fast as selecting them.
const MAX_CHANGE_COUNT: usize = 1024;

/// Returns a condition that is false only for links on which `old` and `new` specialize to the same rules.
pub(super) fn find_rule_changes(old: &ActionTerm, new: &ActionTerm) -> ConditionTerm {
    RuleComparer::default().compare_actions(old, new)
}

#[derive(Default)]
struct RuleComparer {
    results: HashMap<[Fingerprint; 2], ConditionTerm>,
}

impl RuleComparer {
    fn compare_actions(&mut self, old: &ActionTerm, new: &ActionTerm) -> ConditionTerm {
        let key = [old.fingerprint(), new.fingerprint()];
        if old == new {
            return create_constant(false);
        } else if let Some(result) = self.results.get(&key) {
            return result.clone();
        }
        poll_cancellation();
        let result = match [old, new].map(get_rules) {
            [None, None] => create_constant(true),
            [Some((RuleOrder::Steps, ..)), _] | [_, Some((RuleOrder::Steps, ..))] => self.compare_steps(old, new),
            [Some((_, rules, otherwise)), _] if otherwise == new => test_any_rule(rules),
            [_, Some((_, rules, otherwise))] if otherwise == old => test_any_rule(rules),
            [Some((order, old_rules, old_default)), Some((new_order, rules, default))] if order == new_order => {
                // A rule that always matches hides the default.
                let earlier = rules.as_parts().0.iter().filter(|_| order.stops_at_match());
                let defaults = self.compare_actions(old_default, default);
                disjoin([
                    self.compare_rules(old_rules, rules),
                    conjoin(earlier.map(|rule| negate(&rule.0)).chain([defaults])),
                ])
            }
            [old_rules, new_rules] => {
                let defaults = self.compare_actions(
                    old_rules.map_or(old, |(.., otherwise)| otherwise),
                    new_rules.map_or(new, |(.., otherwise)| otherwise),
                );
                let rules = old_rules.into_iter().chain(new_rules).map(|(_, rules, _)| test_any_rule(rules));
                disjoin(rules.chain([defaults]))
            }
        };
        self.results.entry(key).or_insert(result).clone()
    }

    /// The condition of a step is not compared: where it is false, the step specializes to `keep`.
    fn compare_steps(&mut self, old: &ActionTerm, new: &ActionTerm) -> ConditionTerm {
        let [old, new] = [old, new].map(|action| match get_rules(action) {
            Some((RuleOrder::Steps, rules, _)) => rules.list_pieces(),
            _ if action.kind.is_keep() => Vec::new(),
            _ => vec![Piece::Item((create_constant(true), action.clone()))],
        });
        let ([old, new], keep) = (list_middle_items(&old, &new), create_keep());
        let changes = align_items(&old, &new, &[&|step| step.1.fingerprint(), &|_| 0]);
        join_changes(changes, |change| match change {
            EitherOrBoth::Both(old, new) => self.compare_actions(&old.1, &new.1),
            EitherOrBoth::Left(step) | EitherOrBoth::Right(step) => self.compare_actions(&keep, &step.1),
        })
    }

    fn compare_rules(&mut self, old: &List<RuleTerm>, new: &List<RuleTerm>) -> ConditionTerm {
        let [old, new] = list_middle_items(&old.list_pieces(), &new.list_pieces());
        let changes = align_items(
            &old,
            &new,
            &[&compute_fingerprint, &|rule| rule.0.fingerprint(), &|rule| rule.0.shape.into(), &|rule| {
                rule.1.fingerprint()
            }],
        );
        join_changes(changes, |change| match change {
            EitherOrBoth::Both(old, new) => disjoin([
                compare_conditions(&old.0, &new.0),
                conjoin([new.0.clone(), self.compare_actions(&old.1, &new.1)]),
            ]),
            EitherOrBoth::Left(rule) | EitherOrBoth::Right(rule) => rule.0.clone(),
        })
    }
}

fn compare_conditions(old: &ConditionTerm, new: &ConditionTerm) -> ConditionTerm {
    let is_conjunction = match (&old.kind, &new.kind) {
        _ if old == new => return create_constant(false),
        (ConditionKind::Not(old), ConditionKind::Not(new)) => return compare_conditions(old, new),
        (ConditionKind::Junction { is_conjunction, .. }, _) | (_, ConditionKind::Junction { is_conjunction, .. }) => {
            *is_conjunction
        }
        _ => return create_differs(old, new),
    };
    let [old, new] = [old, new].map(|term| term.list_operands(is_conjunction));
    let common = new.iter().filter_map(|piece| match piece {
        Piece::Item(operand) if is_conjunction && old.contains(piece) => Some(operand.clone()),
        _ => None,
    });
    let [old_rest, new_rest] = list_middle_items(&old, &new);
    let changes = align_items(&old_rest, &new_rest, &[&|term| term.fingerprint(), &|term| term.shape.into(), &|_| 0]);
    let changes = join_changes(changes, |change| match change {
        EitherOrBoth::Both(old, new) => compare_conditions(old, new),
        EitherOrBoth::Left(operand) | EitherOrBoth::Right(operand) if is_conjunction => negate(operand),
        EitherOrBoth::Left(operand) | EitherOrBoth::Right(operand) => operand.clone(),
    });
    conjoin(common.chain([changes]))
}

fn join_changes<T>(changes: Vec<T>, find_condition: impl FnMut(T) -> ConditionTerm) -> ConditionTerm {
    if changes.len() > MAX_CHANGE_COUNT {
        create_constant(true)
    } else {
        disjoin(changes.into_iter().map(find_condition))
    }
}

fn test_any_rule(rules: &List<RuleTerm>) -> ConditionTerm {
    disjoin(rules.iter().map(|rule| rule.0.clone()))
}

fn get_rules(action: &ActionTerm) -> Option<(RuleOrder, &List<RuleTerm>, &ActionTerm)> {
    match &action.kind {
        ActionKind::Rules { order, rules, otherwise } => Some((*order, rules, otherwise)),
        ActionKind::Apply(_) => None,
    }
}

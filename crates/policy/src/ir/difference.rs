//! The condition under which two statements can have different results.

use std::hash::Hash;

use itertools::{EitherOrBoth, Itertools};

use super::{Predicate, Rule, Shared, Statement};

/// Returns a predicate that holds for every prefix and route on which `old` and `new` differ, and possibly for others.
/// Both must compute the same register.
pub fn find_difference(old: &Shared<Statement>, new: &Shared<Statement>) -> Predicate {
    use Statement::{EveryMatch, FirstMatch, Sequence};
    if old == new {
        return Predicate::Constant(false);
    }
    let [old_rules, new_rules] = [old, new].map(|statement| statement.list_rules().collect_vec());
    match (&**old, &**new) {
        (FirstMatch { otherwise: old, .. }, FirstMatch { otherwise: new, .. }) => {
            Predicate::any([find_difference(old, new), compare_rules(&old_rules, &new_rules, true)])
        }
        (FirstMatch { otherwise, .. }, _) => Predicate::any([find_difference(otherwise, new), match_any(old_rules)]),
        (_, FirstMatch { .. }) => find_difference(new, old),
        (EveryMatch { .. }, other) | (other, EveryMatch { .. })
            if other.is_keep() || matches!(other, EveryMatch { .. }) =>
        {
            compare_rules(&old_rules, &new_rules, false)
        }
        (Sequence(statements), _) | (_, Sequence(statements)) if !statements.is_empty() => {
            compare_sequences(list_statements(old), list_statements(new))
        }
        _ => Predicate::Constant(true),
    }
}

fn list_statements(statement: &Shared<Statement>) -> &[Shared<Statement>] {
    if let Statement::Sequence(statements) = &**statement { statements } else { std::slice::from_ref(statement) }
}

fn compare_sequences(old: &[Shared<Statement>], new: &[Shared<Statement>]) -> Predicate {
    let ((old, new), keep) = (trim_common_ends(old, new), Shared::new(Statement::Sequence(Vec::new())));
    let compare_pair = |pair: EitherOrBoth<_>| {
        let (old, new) = pair.or(&keep, &keep);
        find_difference(old, new)
    };
    Predicate::any(old.iter().zip_longest(new).map(compare_pair))
}

fn compare_rules(old: &[&Rule], new: &[&Rule], is_first_match: bool) -> Predicate {
    let (old, new) = trim_common_ends(old, new);
    if old.iter().map(|rule| &rule.predicate).eq(new.iter().map(|rule| &rule.predicate)) {
        return Predicate::any(old.iter().zip(new).map(|(old, new)| {
            Predicate::all([find_difference(&old.statement, &new.statement), Predicate::clone(&old.predicate)])
        }));
    }
    let (has_same_order, [removed, added]) = split_common_items(old, new);
    if is_first_match && old.iter().chain(new).map(|rule| &rule.statement).all_equal() {
        // All that matters is whether some rule matches, as when a prefix list of a `deny` rule is edited.
        build_exclusive_or(match_any(removed), match_any(added))
    } else if has_same_order {
        match_any(removed.into_iter().chain(added))
    } else {
        match_any(old.iter().chain(new).copied())
    }
}

/// Factors out the common conjuncts, so that the prefix alone can decide the rest.
fn build_exclusive_or(left: Predicate, right: Predicate) -> Predicate {
    let [left, right] = [&left, &right].map(|predicate| match predicate {
        Predicate::All(conjuncts) => conjuncts,
        _ => std::slice::from_ref(predicate),
    });
    let (left_rest, right_rest) = trim_common_ends(left, right);
    let common = left.iter().filter(|conjunct| !left_rest.contains(conjunct)).cloned();
    let [left, right] = [left_rest, right_rest].map(|conjuncts| Predicate::all(conjuncts.iter().cloned()));
    let only_left = Predicate::all([left.clone(), right.clone().negate()]);
    let either = Predicate::any([only_left, Predicate::all([right, left.negate()])]);
    Predicate::all(std::iter::once(either).chain(common))
}

fn match_any<'a>(rules: impl IntoIterator<Item = &'a Rule>) -> Predicate {
    Predicate::any(rules.into_iter().map(|rule| Predicate::clone(&rule.predicate)))
}

/// Returns whether the items that both sequences have are in the same order, and the other items of each.
pub(super) fn split_common_items<T: Copy + Eq + Hash>(old: &[T], new: &[T]) -> (bool, [Vec<T>; 2]) {
    let [(old_common, removed), (new_common, added)] = [(old, new), (new, old)].map(|(items, others)| {
        let others: foldhash::HashSet<_> = others.iter().collect();
        items.iter().copied().partition::<Vec<T>, _>(|item| others.contains(item))
    });
    (old_common == new_common, [removed, added])
}

pub(super) fn trim_common_ends<'a, T: PartialEq>(old: &'a [T], new: &'a [T]) -> (&'a [T], &'a [T]) {
    let prefix_length = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let (old, new) = (&old[prefix_length..], &new[prefix_length..]);
    let suffix_length = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
    (&old[..old.len() - suffix_length], &new[..new.len() - suffix_length])
}

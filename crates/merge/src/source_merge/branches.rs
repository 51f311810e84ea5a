//! The branches of `if` and the rows of `match`, and which of them get only the routes that others leave.

use super::policy_index::{Expression, PolicyIndex, list_code};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::syntax::ast::ExprKind;

/// A branch of an `if`, or a row of a `match` other than `_`.
#[derive(Clone, Copy)]
pub(super) struct Branch<'a> {
    /// The name of the definition that has the branch.
    pub(super) owner: &'a str,
    /// The `if` or the `match`.
    pub(super) parent: Expression<'a>,
    /// The condition or the pattern.
    pub(super) condition: Expression<'a>,
    pub(super) action: Expression<'a>,
}

impl<'a> Branch<'a> {
    /// Returns the attribute that a row tests, or `None` for a branch of an `if`.
    pub(super) fn get_subject(&self) -> Option<Expression<'a>> {
        let ExprKind::Match { subject, .. } = &self.parent.node.kind else { return None };
        Some(self.parent.with_node(subject))
    }

    /// Returns the condition without comments and layout.
    pub(super) fn format_key(&self) -> String {
        list_code(&self.format_condition()).join(" ")
    }

    pub(super) fn format_condition(&self) -> String {
        let text = self.condition.get_text();
        self.get_subject().map_or_else(|| text.to_owned(), |subject| format!("{} == {text}", subject.get_text()))
    }

    /// A row is compared only with a `condition` on its attribute. For any other, a `match` is one action.
    pub(super) fn is_comparable(&self, condition: &str) -> bool {
        self.get_subject().is_none_or(|subject| {
            let [code, subject] =
                [condition, subject.get_text()].map(|text| format!(" {} ", list_code(text).format(" ")));
            code.to_lowercase().contains(&subject.to_lowercase())
        })
    }
}

/// Yields the branches of `parent`, if it is an `if` or a `match`.
pub(super) fn list_branches<'a>(owner: &'a str, parent: Expression<'a>) -> impl Iterator<Item = Branch<'a>> {
    let rows = match &parent.node.kind {
        ExprKind::If { branches: rows, .. } | ExprKind::Match { arms: rows, .. } => &rows[..],
        _ => &[],
    };
    let branches = rows.iter().map(move |(condition, action)| Branch {
        owner,
        parent,
        condition: parent.with_node(condition),
        action: parent.with_node(action),
    });
    branches.filter(|branch| !branch.condition.is_wildcard())
}

/// Yields every branch in the definition `owner` of `policy`.
pub(super) fn list_owned_branches<'a>(policy: &'a PolicyIndex<'a>, owner: &'a str) -> impl Iterator<Item = Branch<'a>> {
    let expressions = policy.find_body(owner).into_iter().flat_map(Expression::list_descendants);
    expressions.flat_map(move |expression| list_branches(owner, expression))
}

/// Yields `action` and the actions that it runs unconditionally, through `do` and names.
pub(super) fn list_steps(action: Expression<'_>) -> impl Iterator<Item = Expression<'_>> {
    let (mut pending, mut visited_names) = (vec![action], HashSet::default());
    std::iter::from_fn(move || {
        let action = pending.pop()?;
        match &action.node.kind {
            ExprKind::Do(steps) => pending.extend(steps.iter().map(|step| action.with_node(step))),
            ExprKind::Name(name) if visited_names.insert(name) => pending.extend(action.policy.find_body(name)),
            _ => {}
        }
        Some(action)
    })
}

/// Returns the last `else` of an `if`, or the action of the row `_` of a `match`.
pub(super) fn find_default_action(parent: Expression) -> Option<Expression> {
    let action = match &parent.node.kind {
        ExprKind::If { otherwise, .. } => otherwise,
        ExprKind::Match { arms, .. } => &arms.iter().find(|(pattern, _)| parent.with_node(pattern).is_wildcard())?.1,
        _ => return None,
    };
    Some(parent.with_node(action))
}

/// Lists the branches in the default action of `parent`, each with the rows that lead to it. The search follows `do`,
/// `match` and the definitions for which `is_changed` holds.
pub(super) fn list_default_branches<'a>(
    owner: &'a str,
    parent: Expression<'a>,
    is_changed: impl Fn(&str) -> bool,
) -> Vec<(Branch<'a>, Vec<Branch<'a>>)> {
    let (mut branches, mut visit_counts) = (Vec::new(), HashMap::from_iter([(owner, 2)]));
    let mut pending = Vec::from_iter(find_default_action(parent).map(|action| (owner, action, Vec::new())));
    while let Some((owner, action, rows)) = pending.pop() {
        for branch in list_branches(owner, action) {
            branches.push((branch, rows.clone()));
            pending.extend(branch.get_subject().map(|_| (owner, branch.action, [&rows[..], &[branch]].concat())));
        }
        match &action.node.kind {
            ExprKind::Do(steps) => {
                pending.extend(steps.iter().map(|step| (owner, action.with_node(step), rows.clone())))
            }
            ExprKind::Name(name) if is_changed(name) => {
                // The second visit has no rows, so it covers all further uses.
                let visit_count = *visit_counts.entry(name).and_modify(|count| *count += 1).or_insert(1);
                let rows = if visit_count == 1 { rows } else { Vec::new() };
                let body = action.policy.find_body(name).filter(|_| visit_count <= 2);
                pending.extend(body.map(|body| (name.as_str(), body, rows)));
            }
            _ => pending.extend(find_default_action(action).map(|default| (owner, default, rows))),
        }
    }
    branches
}

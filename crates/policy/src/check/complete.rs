//! The second pass: checks the actions and conditions of an outline.

use super::outline::{Body, Outline, Rules};
use super::{Checker, Phase};
use crate::{Action, Algebra, AlgebraKind, Component, ComponentId, Condition, Diagnostic};

/// The size that checking charges for one value of an `in` list.
const CHECKED_VALUE_SIZE: usize = 2;
/// The number of values of an `in` list that take the memory of one expression.
const VALUES_PER_EXPRESSION: usize = 8;

impl<'a> Checker<'a> {
    pub(super) fn complete_algebra(&mut self, outline: Outline<'a>) -> Option<Algebra> {
        match outline.body {
            Body::RouteMap(terms) => return self.complete_route_map(outline, terms),
            Body::Hierarchy(_) => return self.complete_hierarchy(outline),
            Body::Overlay(arguments) => return self.complete_overlay(outline, arguments),
            _ => {}
        }
        let (initial_size, route_rule_count) = (self.expanded_size, self.route_rules.spans.len());
        let kind = self.check_body(&outline);
        let body_size = self.expanded_size - initial_size;
        let children = self.check_each(outline.children, |checker, child| checker.complete_algebra(child?))?;
        let span = outline.term.span();
        let algebra = Algebra { kind: kind?, name: outline.name, span, components: outline.components, children };
        if matches!(algebra.kind, AlgebraKind::Scoped { .. } | AlgebraKind::Union { .. }) {
            if let Some(&span) = self.route_rules.spans.get(route_rule_count) {
                let message = format!("this rule cannot be within `{}`", algebra.get_constructor());
                return self
                    .report_error(Diagnostic::error(span, message).with_help("move it to a `filter` around that"));
            }
            self.charge_copies(&algebra, body_size)?;
        }
        Some(algebra)
    }

    /// Fails if the policy has several calls of `constructor`, or one that an operator can reset.
    pub(super) fn check_unique_position(&mut self, root: &Algebra, constructor: &str) -> Option<()> {
        let nodes = root.list_nodes();
        let mut calls = nodes.iter().filter(|node| node.get_constructor() == constructor);
        let Some(first) = calls.next() else { return Some(()) };
        let can_reset = |node: &&Algebra| {
            matches!(node.kind, AlgebraKind::Scoped { .. } | AlgebraKind::Union { .. })
                && node.list_nodes().into_iter().any(|inner| std::ptr::eq(inner, *first))
        };
        let (culprit, message) = match (calls.next(), nodes.iter().any(can_reset)) {
            (Some(second), _) => (second, format!("a policy can have only one `{constructor}`")),
            (_, true) => (first, format!("a `{constructor}` cannot be within `scoped` or `union`")),
            _ => return Some(()),
        };
        // A generated operand has the span of the constructor's name.
        let span = culprit.children.first().filter(|child| child.is_generated()).unwrap_or(culprit).span;
        self.report_error(Diagnostic::error(span, message))
    }

    /// Flattening copies the condition of `scoped` or `union` into each component and denial below it.
    fn charge_copies(&mut self, algebra: &Algebra, body_size: usize) -> Option<()> {
        let value_count = count_operator_values(&algebra.kind).min(body_size / CHECKED_VALUE_SIZE);
        let copy_size = body_size - value_count * CHECKED_VALUE_SIZE + value_count.div_ceil(VALUES_PER_EXPRESSION);
        let copy_count = algebra.components.len() + count_denials(algebra);
        if self.expanded_size + copy_size * copy_count > self.max_expanded_size && !self.is_aborted {
            self.is_aborted = true;
            let message = format!(
                "the policy expands to more than {} expressions, because `{}` repeats its condition \
                 of {copy_size} expressions for each of {copy_count} components and `deny` rules",
                self.max_expanded_size,
                algebra.get_constructor()
            );
            let help = "test an inventory attribute instead, or move the `filter` outside this operator";
            self.diagnostics.push(Diagnostic::error(algebra.span, message).with_help(help));
        }
        self.charge_size(copy_size * copy_count, algebra.span)
    }

    fn check_body(&mut self, outline: &Outline<'a>) -> Option<AlgebraKind> {
        let first = outline.components.start;
        Some(match outline.body {
            Body::Base(rules) => {
                let (constructor, component) =
                    (self.signatures[first].constructor.name, self.check_component(first, rules)?);
                match component.absent {
                    Some(_) => AlgebraKind::Optional { constructor, component },
                    None => AlgebraKind::Base { constructor, component },
                }
            }
            Body::Lex => AlgebraKind::Lex,
            Body::Within => AlgebraKind::Within,
            Body::Multipath(multipath) => AlgebraKind::Multipath(multipath),
            Body::RouteMap(_) | Body::Hierarchy(_) | Body::Overlay(_) => unreachable!("the caller completes these"),
            Body::Scoped(condition) => {
                let condition = self.check_condition(condition);
                self.allow_lists.finish_scope();
                AlgebraKind::Scoped { condition: condition? }
            }
            Body::Union(rules) => {
                // The selector decides which arm's filters apply.
                self.allow_lists.tested_components |= 1 << first;
                AlgebraKind::Union { selector: self.check_component(first, rules)? }
            }
            Body::Filter(rules) => {
                let (denials, directed) = self.check_denials(outline.term, rules)?;
                directed.first().map_or(Some(()), |(_, denial)| self.require_external(denial.span))?;
                self.sessions.denials.extend(directed);
                AlgebraKind::Filter { denials: denials.into() }
            }
        })
    }

    fn check_component(&mut self, id: ComponentId, rules: Rules<'a>) -> Option<Component> {
        let signature = self.signatures[id].clone();
        (self.component, self.phase) = (Some(id), Phase::Originate);
        let originate = self.check_action(rules.originate, &signature);
        self.phase = Phase::Extend;
        let extend = self.check_action(rules.extend, &signature);
        let extend = extend.filter(|extend| self.require_session_rules(id, rules, extend).is_some());
        let extend = self.append_terms(extend, (id, None), &signature);
        let sessions = self.check_session_rules(id, rules.sessions, &signature);
        self.component = None;
        sessions.and(signature.to_component(originate?, extend?))
    }
}

/// Counts the values of the `in` lists in the condition of a `scoped`, or in the selector of a `union`.
fn count_operator_values(kind: &AlgebraKind) -> usize {
    let count_branch_values = |action: &Action| match action {
        Action::If { branches, .. } => branches.iter().map(|(condition, _)| count_listed_values(condition)).sum(),
        _ => 0,
    };
    match kind {
        AlgebraKind::Scoped { condition } => count_listed_values(condition),
        AlgebraKind::Union { selector } => selector
            .originate
            .list_descendants()
            .chain(selector.extend.list_descendants())
            .map(count_branch_values)
            .sum(),
        _ => 0,
    }
}

fn count_listed_values(condition: &Condition) -> usize {
    match condition {
        Condition::In(_, values) => values.len(),
        Condition::Not(operand) => count_listed_values(operand),
        Condition::All(parts) | Condition::Any(parts) => parts.iter().map(count_listed_values).sum(),
        _ => 0,
    }
}

fn count_denials(algebra: &Algebra) -> usize {
    let own_count = if let AlgebraKind::Filter { denials } = &algebra.kind { denials.len() } else { 0 };
    own_count + algebra.children.iter().map(count_denials).sum::<usize>()
}

//! The second pass: checks the actions and conditions of an outline.

use super::outline::{Body, Outline, Rules};
use super::{Checker, Phase};
use crate::{Algebra, AlgebraKind, Component, ComponentId, Denial};

impl<'a> Checker<'a> {
    pub(super) fn complete_algebra(&mut self, outline: Outline<'a>) -> Option<Algebra> {
        let initial_size = self.expanded_size;
        let kind = self.check_body(&outline);
        let body_size = self.expanded_size - initial_size;
        let children = self.check_each(outline.children, |checker, child| checker.complete_algebra(child?))?;
        let span = outline.term.span();
        let algebra = Algebra { kind: kind?, name: outline.name, span, components: outline.components, children };
        if matches!(algebra.kind, AlgebraKind::Scoped { .. } | AlgebraKind::Union { .. }) {
            // Flattening copies the operator's condition into each component and denial below it.
            self.charge_size(body_size * (algebra.components.len() + count_denials(&algebra)), span)?;
        }
        Some(algebra)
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
            Body::Scoped(condition) => {
                let condition = self.check_condition(condition);
                self.allow_lists.finish_scope();
                AlgebraKind::Scoped { condition: condition? }
            }
            Body::Union(rules) => AlgebraKind::Union { selector: self.check_component(first, rules)? },
            Body::Filter(rules) => {
                let denials = self.check_items(outline.term, rules, "deny", |checker, term, (condition, span)| {
                    let condition = checker.check_condition(term.with_expression(condition));
                    checker.allow_lists.finish_denial();
                    Some(Denial { condition: condition?, span: term.locate_span(*span) })
                })?;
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
        self.component = None;
        let kind = (*signature.kind).clone();
        Some(Component {
            name: signature.name?,
            span: signature.span,
            kind,
            absent: signature.absent,
            originate: originate?,
            extend: extend?,
        })
    }
}

fn count_denials(algebra: &Algebra) -> usize {
    let own_count = if let AlgebraKind::Filter { denials } = &algebra.kind { denials.len() } else { 0 };
    own_count + algebra.children.iter().map(count_denials).sum::<usize>()
}

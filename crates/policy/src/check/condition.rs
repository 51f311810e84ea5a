//! Conditions.

use std::rc::Rc;

use super::outline::BindingState;
use super::{Checker, Phase, Term, ValueType, format_list, suggest_name};
use crate::limits::MAX_INTEGER;
use crate::load::RPKI_CONDITIONS;
use crate::syntax::ast::{ExprKind, Name};
use crate::{ABSENT, Comparison, ComponentId, ComponentKind, Condition, Diagnostic, Domain, Operand, Source, Span};

/// The side of a comparison that determines the type of the other.
pub(super) struct Subject {
    pub source: Source,
    pub value_type: Rc<ValueType>,
    pub is_optional: bool,
    /// The `route.NAME` of a tag set or sequence, if it stands for the cost or length without saying so.
    pub implicit_measure: Option<Span>,
    /// It is an end of a sequence, and so the only member, if any, of the generated set `source`.
    pub is_end: bool,
}

impl Source {
    /// Returns the condition `self comparison right`.
    pub fn build_comparison(self, comparison: Comparison, right: Operand) -> Condition {
        match (self, right) {
            (Self::Route(component), _) => Condition::RouteCompare(component, comparison, right),
            (Self::Operand(Operand::Constant(left)), Operand::Constant(right)) => {
                Condition::Constant(comparison.evaluate(left, right))
            }
            (Self::Operand(left), _) => Condition::Compare(left, comparison, right),
        }
    }
}

/// The operator that gives the same result when the operands are swapped.
fn swap_comparison(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Equal | Comparison::NotEqual => comparison,
        Comparison::Less => Comparison::Greater,
        Comparison::LessOrEqual => Comparison::GreaterOrEqual,
        Comparison::Greater => Comparison::Less,
        Comparison::GreaterOrEqual => Comparison::LessOrEqual,
    }
}

fn is_route_subject(kind: &ExprKind) -> bool {
    matches!(kind, ExprKind::Property(..)) || matches!(kind, ExprKind::Field(field) if field.0.text == "route")
}

impl<'a> Checker<'a> {
    pub(super) fn check_condition(&mut self, term: Term<'a>) -> Option<Condition> {
        let term = self.expand_term(term)?;
        self.check_expanded(term, |checker| checker.check_expanded_condition(term))
    }

    fn check_expanded_condition(&mut self, term: Term<'a>) -> Option<Condition> {
        let check_operand =
            |checker: &mut Self, term: Term<'a>, operand| checker.check_condition(term.with_expression(operand));
        self.check_nested(1, term.span(), |checker| match term.kind() {
            ExprKind::Name(name) if name == "true" || name == "false" => Some(Condition::Constant(name == "true")),
            ExprKind::Not(operand) => {
                let start = checker.allow_lists.pending.len();
                let operand = check_operand(checker, term, operand)?;
                checker.allow_lists.negate_pending(start);
                Some(operand.negate())
            }
            ExprKind::And(operands) => {
                checker.check_items(term, operands, "operand", check_operand).map(Condition::conjoin)
            }
            ExprKind::Or(operands) => {
                checker.check_items(term, operands, "operand", check_operand).map(Condition::disjoin)
            }
            ExprKind::Compare(left, comparison, right) => {
                checker.check_comparison(term, term.with_expression(left), *comparison, term.with_expression(right))
            }
            ExprKind::In(item, list) => checker.check_in(term, term.with_expression(item), term.with_expression(list)),
            ExprKind::Has(collection, members) | ExprKind::HasAny(collection, members) => {
                checker.check_has(term, term.with_expression(collection), term.with_expression(members))
            }
            ExprKind::Call(call) if RPKI_CONDITIONS.contains(&call.callee.text.as_str()) => {
                checker.check_origin_validation(term, call)
            }
            ExprKind::Call(call) if checker.sessions.directed_call == Some(term.span()) => {
                check_operand(checker, term, &call.positional[0])
            }
            _ => checker.report_mismatch(term, "a condition", &RPKI_CONDITIONS),
        })
    }

    fn check_comparison(
        &mut self,
        term: Term<'a>,
        left: Term<'a>,
        comparison: Comparison,
        right: Term<'a>,
    ) -> Option<Condition> {
        let is_swapped = self.is_subject_on_right(left, right)?;
        let (left, comparison, right) =
            if is_swapped { (right, swap_comparison(comparison), left) } else { (left, comparison, right) };
        let subject = self.check_subject(left)?;
        let right = self.check_comparand(right, &subject.value_type, subject.is_optional)?;
        let is_ordering = !matches!(comparison, Comparison::Equal | Comparison::NotEqual);
        if is_ordering && !matches!(subject.value_type.domain, Domain::Integer { .. }) {
            let message = format!(
                "an ordering comparison needs integers, but this compares {}",
                subject.value_type.describe_kind()
            );
            return self
                .report_in(term, Diagnostic::error(term.span(), message).with_help("use `==`, `!=` or `in [...]`"));
        }
        if let (Source::Route(id), true) = (subject.source, subject.is_end) {
            return self.compare_end(term, id, comparison, right);
        }
        if right != Operand::Constant(ABSENT) {
            self.check_implicit_measure(term, &subject, is_ordering);
        }
        Some(subject.source.build_comparison(comparison, right))
    }

    /// The subject of a comparison is a route component if there is one, else an attribute, else a literal.
    fn is_subject_on_right(&mut self, left: Term<'a>, right: Term<'a>) -> Option<bool> {
        let left = self.expand_term(left)?;
        Some(match left.kind() {
            kind if is_route_subject(kind) => false,
            ExprKind::Field(field) => {
                let (_, value_type) = self.resolve_attribute(left, field)?;
                is_route_subject(self.expand_value(right, &value_type)?.kind())
            }
            _ => matches!(self.expand_term(right)?.kind(), ExprKind::Field(_) | ExprKind::Property(..)),
        })
    }

    pub(super) fn build_route_subject(&self, component: ComponentId, term: Term<'a>) -> Subject {
        let signature = &self.signatures[component];
        let is_collection = matches!(*signature.kind, ComponentKind::Tags { .. } | ComponentKind::Sequence { .. });
        let value_type = match is_collection {
            true => ValueType::from_max(MAX_INTEGER, signature.span),
            false => signature.value_type.clone(),
        };
        Subject {
            source: Source::Route(component),
            value_type,
            is_optional: signature.absent.is_some(),
            implicit_measure: is_collection.then(|| term.span()),
            is_end: false,
        }
    }

    pub(super) fn check_subject(&mut self, term: Term<'a>) -> Option<Subject> {
        let term = self.expand_term(term)?;
        let value_type = match term.kind() {
            ExprKind::Field(field) if field.0.text == "route" => {
                let component = self.resolve_component(term, &field.1)?;
                return Some(self.build_route_subject(component, term));
            }
            ExprKind::Property(collection, property) => {
                return self.check_property(term.with_expression(collection), *property);
            }
            ExprKind::Field(field) => self.resolve_attribute(term, field)?.1,
            ExprKind::Integer(_) => ValueType::from_max(MAX_INTEGER, term.span()),
            ExprKind::Symbol(_) => Rc::new(ValueType::new(Domain::Symbol { capacity: 1 }, term.span())),
            _ if term.as_name() == Some("prefix") => {
                let diagnostic = Diagnostic::error(term.span(), "`prefix` can only be tested with `in`");
                return self.report_in(
                    term,
                    diagnostic.with_help("to match one prefix, write `prefix in [10.0.0.0/8 exact]`"),
                );
            }
            _ => return self.report_mismatch(term, "an attribute or `route.NAME`", &["prefix"]),
        };
        let operand = self.check_operand(term, &value_type)?;
        Some(Subject {
            source: Source::Operand(operand),
            value_type,
            is_optional: self.is_optional(operand),
            implicit_measure: None,
            is_end: false,
        })
    }

    fn check_in(&mut self, term: Term<'a>, item: Term<'a>, list: Term<'a>) -> Option<Condition> {
        let item = self.expand_unless(item, |_, name| name == "prefix")?;
        if item.as_name() == Some("prefix") {
            return self.check_prefix_list(list).map(Condition::PrefixIn);
        }
        let subject = self.check_subject(item)?;
        self.check_implicit_measure(term, &subject, false);
        let members = self.check_list(list, &subject.value_type)?;
        match subject.source {
            Source::Route(id) if subject.is_end => self.test_any_member(id, members),
            source => self.test_any_subject(term, (&[source], &subject.value_type, subject.is_optional), members),
        }
    }

    /// Resolves `route.NAME`, where `NAME` is a `let`, or a parameter whose argument is the name of one.
    pub(super) fn resolve_component(&mut self, term: Term<'a>, field: &'a Name) -> Option<ComponentId> {
        self.require_phase(term, Phase::Extend)?;
        let component = self.find_component(term, &field.text, term.locate_span(field.span))?;
        self.allow_lists.tested_components |= 1 << component;
        Some(component)
    }

    /// Finds the component for the `name` at `span` within `term`.
    pub(super) fn find_component(&mut self, term: Term<'a>, mut name: &'a str, mut span: Span) -> Option<ComponentId> {
        let mut frame = term.frame;
        while let Some(argument) = self.find_argument(frame, name, span) {
            self.charge_size(1, span)?;
            name = argument.as_name().or_else(|| self.report_mismatch(argument, "the name of a component", &[]))?;
            (span, frame) = (argument.span(), argument.frame);
        }
        if let Some(id) = self.definitions.get_index_of(name) {
            self.record_reference(span, id);
        }
        let diagnostic = match self.bindings.get(name).map(|binding| binding.state) {
            Some(BindingState::Component(component)) => return Some(component),
            Some(BindingState::Product) => Diagnostic::error(span, format!("`{name}` has several components"))
                .with_help("bind the component to test with its own `let`"),
            None if !self.is_outside_policy && !self.is_incomplete => {
                let components =
                    self.bindings.iter().filter(|(_, binding)| matches!(binding.state, BindingState::Component(_)));
                let names = components.map(|(name, _)| *name);
                let help = suggest_name(name, names.clone());
                Diagnostic::error(span, format!("the policy has no component `{name}`"))
                    .with_note(format!(
                        "`route.NAME` needs a `let` that is part of the policy's algebra: [{}]",
                        format_list(names)
                    ))
                    .with_optional_help(help)
            }
            _ => return None,
        };
        self.report_in(term, diagnostic)
    }
}

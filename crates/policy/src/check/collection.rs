//! Conditions on tag sets and sequences.

use itertools::Itertools;

use super::condition::Subject;
use super::members::Members;
use super::trace::Event;
use super::{Checker, Term, ValueType};
use crate::ends::{End, EndTracker};
use crate::limits::{MAX_COMPONENT_COUNT, MAX_INTEGER};
use crate::syntax::ast::{ExprKind, Property};
use crate::{
    Action, Algebra, AlgebraKind, Comparison, ComponentId, ComponentKind, Condition, Diagnostic, Operand, Operation,
    Source,
};

impl<'a> Checker<'a> {
    /// Resolves the expanded `route.NAME` before `keyword`.
    pub(super) fn resolve_collection(&mut self, collection: Term<'a>, keyword: &str) -> Option<ComponentId> {
        let component = match collection.kind() {
            ExprKind::Field(field) if field.0.text == "route" => self.resolve_component(collection, &field.1)?,
            _ => return self.report_mismatch(collection, &format!("`route.NAME` before `{keyword}`"), &[]),
        };
        let signature = &self.signatures[component];
        let expected = match (keyword, &*signature.kind) {
            ("has" | "cost", ComponentKind::Tags { .. }) => return Some(component),
            ("cost", _) => "a tag set",
            (_, ComponentKind::Sequence { .. }) => return Some(component),
            ("has", _) => "a tag set or a sequence",
            _ => "a sequence",
        };
        let diagnostic = Diagnostic::error(collection.span(), format!("`{keyword}` needs {expected}"));
        self.report_in(collection, diagnostic.with_label(format!("this is a `{}`", signature.constructor.name)))
    }

    /// Checks `term`, which is a `has` or `has any`.
    pub(super) fn check_has(&mut self, term: Term<'a>, collection: Term<'a>, members: Term<'a>) -> Option<Condition> {
        let collection = self.expand_term(collection)?;
        if let Some(list) = self.find_list_attribute(collection)? {
            // The network need not have a quoted symbol at each position of the list.
            let value_type = ValueType::new(list.value_type.domain.clone(), list.value_type.span);
            self.check_attribute_use(collection, list.items[0], &value_type, &value_type)?;
            let members = self.check_has_operand(term, members, &value_type)?;
            let subjects = list.items.into_iter().map(Source::Operand).collect_vec();
            return self.test_any_subject(term, (&subjects, &value_type, true), members);
        }
        let component = self.resolve_collection(collection, "has")?;
        let members = self.check_has_operand(term, members, &self.signatures[component].value_type.clone())?;
        self.test_any_member(component, members)
    }

    fn check_has_operand(&mut self, term: Term<'a>, operand: Term<'a>, expected: &ValueType) -> Option<Members<'a>> {
        if matches!(term.kind(), ExprKind::HasAny(..)) {
            return self.check_list(operand, expected);
        }
        let (members, is_list) = self.check_members(operand, expected)?;
        if is_list {
            let diagnostic = Diagnostic::error(operand.span(), "`has` takes one value or range, but this is a list");
            return self.report_in(term, diagnostic.with_help("write `has any` to test for any of its items"));
        }
        Some(members)
    }

    pub(super) fn check_property(&mut self, collection: Term<'a>, property: Property) -> Option<Subject> {
        let collection = self.expand_term(collection)?;
        let id = self.resolve_collection(collection, property.as_str())?;
        let subject = Subject { implicit_measure: None, ..self.build_route_subject(id, collection) };
        let end = match property {
            Property::Length | Property::Cost => return Some(subject),
            Property::First => End::First,
            Property::Last => End::Last,
        };
        let set = self.signatures.iter().position(|signature| signature.end == Some((id, end)));
        let Some(set) = set.filter(|&set| set < MAX_COMPONENT_COUNT) else {
            let message =
                format!("with the ends of its sequences, the policy has more than {MAX_COMPONENT_COUNT} components");
            return self.report_in(collection, Diagnostic::error(collection.span(), message));
        };
        self.allow_lists.tested_components |= 1 << set;
        let value_type = self.signatures[id].value_type.clone();
        Some(Subject { source: Source::Route(set), value_type, is_optional: false, is_end: true, ..subject })
    }

    /// Returns the condition `END comparison right`, where the generated set `id` has the end. An empty sequence has none.
    pub(super) fn compare_end(
        &mut self,
        term: Term<'a>,
        id: ComponentId,
        comparison: Comparison,
        right: Operand,
    ) -> Option<Condition> {
        let range = match (comparison, right) {
            (Comparison::Equal, _) => return Some(Condition::RouteHas(id, right)),
            (Comparison::NotEqual, _) => return Some(Condition::RouteHas(id, right).negate()),
            (Comparison::Less, Operand::Constant(bound)) => bound.checked_sub(1).map(|last| [0, last]),
            (Comparison::LessOrEqual, Operand::Constant(bound)) => Some([0, bound]),
            (Comparison::Greater, Operand::Constant(bound)) => Some([bound + 1, MAX_INTEGER]),
            (Comparison::GreaterOrEqual, Operand::Constant(bound)) => Some([bound, MAX_INTEGER]),
            _ => {
                let message = "an ordering comparison of `first` or `last` needs an integer literal";
                return self.report_in(term, Diagnostic::error(term.span(), message));
            }
        };
        self.test_any_member(id, Members { integers: range.into_iter().collect(), ..Members::default() })
    }

    /// Reserves a component for each end of each sequence, so that its id does not depend on the rules.
    pub(super) fn declare_ends(&mut self) {
        let sequences = self.signatures.iter().enumerate();
        let ends =
            sequences.cartesian_product([End::First, End::Last]).filter_map(|((id, own), end)| own.to_end(id, end));
        self.signatures.extend(ends.collect_vec());
    }

    /// Appends to `algebra` the reserved components up to the last that a condition reads.
    pub(super) fn append_ends(&mut self, mut algebra: Algebra) -> Option<Algebra> {
        let tested = self.allow_lists.tested_components;
        let ids = algebra.components.end..self.signatures.len().min((u64::BITS - tested.leading_zeros()) as usize);
        if ids.is_empty() {
            return Some(algebra);
        }
        let (components, _) = algebra.flatten();
        if !matches!(algebra.kind, AlgebraKind::Lex | AlgebraKind::Filter { .. } | AlgebraKind::Boundary(_)) {
            algebra = Algebra { kind: AlgebraKind::Lex, children: vec![algebra.clone()], ..algebra };
        }
        for set in ids {
            let signature = self.signatures[set].clone();
            let (id, end) = signature.end?;
            let tracker = EndTracker { end, id, sequence: &components[id] };
            let [originate, extend] = match tracker.find_untracked_step() {
                _ if tested & 1 << set == 0 => [Operation::SetMembers(Vec::new()), Operation::Keep]
                    .map(|operation| Action::Apply(operation, signature.span)),
                None => {
                    [&components[id].originate, &components[id].extend].map(|action| tracker.convert_action(action))
                }
                Some(span) => {
                    let message = format!("`route.{}` cannot follow this action within several steps", signature.name?);
                    let help = "replace the sequence in a branch of its own, outside `do` and the terms of a route map";
                    return self.report_error(Diagnostic::error(span, message).with_help(help));
                }
            };
            algebra.children.push(Algebra::from_generated(set, signature.to_component(originate, extend)?));
            algebra.components.end += 1;
        }
        Some(algebra)
    }

    /// Refuses a new submission that compares a tag set or sequence with a value that may be meant as a member.
    pub(super) fn check_implicit_measure(&mut self, comparison: Term<'a>, subject: &Subject, is_ordering: bool) {
        let (Some(span), Source::Route(id)) = (subject.implicit_measure, subject.source) else { return };
        let (property, is_constant) = match &*self.signatures[id].kind {
            kind @ ComponentKind::Tags { .. } => ("cost", kind.is_unranked_set()),
            _ => ("length", false),
        };
        if is_ordering && !is_constant {
            return;
        }
        let text = self.files.get_text(span);
        let message = format!("this compares the {property} of `{text}`, not its members");
        let help = match is_constant {
            true => format!("write `{text} has X` to test a member; with `rank = none` the cost is always 0"),
            false => format!("write `{text} has X` to test a member, or `{text} {property}` to compare the {property}"),
        };
        self.tracer.log_event(Event::Untraceable);
        self.submission_errors.push(Diagnostic::error(comparison.span(), message).with_help(help));
    }
}

//! Conditions on tag sets and sequences.

use super::condition::Subject;
use super::trace::Event;
use super::{Checker, Term};
use crate::syntax::ast::{ExprKind, Property};
use crate::{ComponentId, ComponentKind, Condition, Diagnostic, Source};

impl<'a> Checker<'a> {
    /// Resolves the `route.NAME` before `keyword`.
    fn resolve_collection(&mut self, collection: Term<'a>, keyword: &str) -> Option<ComponentId> {
        let collection = self.expand_term(collection)?;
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

    pub(super) fn check_has(&mut self, collection: Term<'a>, member: Term<'a>) -> Option<Condition> {
        let component = self.resolve_collection(collection, "has")?;
        let value_type = self.signatures[component].value_type.clone();
        Some(Condition::RouteHas(component, self.check_comparand(member, &value_type, false)?))
    }

    pub(super) fn check_property(&mut self, collection: Term<'a>, property: Property) -> Option<Subject> {
        let component = self.resolve_collection(collection, property.as_str())?;
        Some(Subject { implicit_measure: None, ..self.build_route_subject(component, collection) })
    }

    /// Refuses a new submission that compares a tag set or sequence with a value that may be meant as a member.
    pub(super) fn check_implicit_measure(&mut self, comparison: Term<'a>, subject: &Subject, is_ordering: bool) {
        let (Some(span), Source::Route(id)) = (subject.implicit_measure, subject.source) else { return };
        let (property, is_constant) = match &*self.signatures[id].kind {
            ComponentKind::Tags { costs, default_cost, .. } => ("cost", costs.is_empty() && *default_cost == 0),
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

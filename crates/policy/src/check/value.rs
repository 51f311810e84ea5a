//! Operands: literals and attributes.

use super::{Checker, Phase, Term, ValueType, format_list, suggest_name};
use crate::syntax::ast::ExprKind;
use crate::{ABSENT, Diagnostic, Domain, Operand, Value};

/// Whether an operand may be absent.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Absence {
    Allowed,
    Forbidden,
}

impl<'a> Checker<'a> {
    /// Expands `term`. A value of the expected enum hides a `let` of the same name.
    pub(super) fn expand_value(&mut self, term: Term<'a>, expected: &ValueType) -> Option<Term<'a>> {
        self.expand_unless(term, |checker, name| name == "absent" || checker.find_enum_value(name, expected).is_some())
    }

    /// As [`Self::expand_value`], for a caller that goes on to check `term`. It counts only once toward the size.
    pub(super) fn peek_value(&mut self, term: Term<'a>, expected: &ValueType) -> Option<Term<'a>> {
        let initial_size = self.expanded_size;
        let expanded = self.expand_value(term, expected)?;
        self.expanded_size = initial_size;
        Some(expanded)
    }

    /// Checks an operand of the same kind as `expected`. It may be absent or outside the expected domain.
    pub(super) fn check_operand(&mut self, term: Term<'a>, expected: &ValueType) -> Option<Operand> {
        let term = self.expand_value(term, expected)?;
        let kind = expected.describe_kind();
        let build_mismatch =
            || Diagnostic::error(term.span(), format!("expected {kind}, found {}", term.kind().describe_syntax()));
        let value = match (term.kind(), &expected.domain) {
            (ExprKind::Field(field), _) => {
                let (operand, found) = self.resolve_attribute(term, field)?;
                return self.check_attribute_use(term, operand, &found, expected).map(|()| operand);
            }
            (ExprKind::Name(name), _) if name == "absent" => Some(ABSENT),
            (ExprKind::Integer(value), Domain::Integer { .. }) => Some(*value),
            (ExprKind::Community(range), domain) if domain.is_community() && range.is_single() => {
                Some(self.record_symbol(&range.to_string(), None, term.span()))
            }
            (_, domain) if domain.is_community() => self.report_mismatch(term, "a community such as `65535:666`", &[]),
            (ExprKind::Community(_), Domain::Integer { .. }) => {
                self.report_in(term, build_mismatch().with_help("communities have the domain `community`"))
            }
            (ExprKind::Symbol(text), Domain::Symbol { .. }) => {
                Some(self.record_symbol(text, expected.attribute, term.span()))
            }
            (ExprKind::Name(name), Domain::Enum(values)) => {
                self.find_enum_value(name, expected).or_else(|| self.report_unknown_value(term, name, values))
            }
            (ExprKind::Name(_), Domain::Symbol { .. }) if !self.is_incomplete => {
                let help = format!("a symbol is quoted: `\"{}\"`", self.files.get_text(term.span()));
                self.report_in(term, build_mismatch().with_help(help))
            }
            (ExprKind::Symbol(text), Domain::Enum(_)) => {
                self.report_in(term, build_mismatch().with_help(format!("an enum value is not quoted: `{text}`")))
            }
            _ => self.report_mismatch(term, kind, &[]),
        };
        value.map(Operand::Constant)
    }

    /// Fails unless the attribute `operand`, which `term` names, can be read here and has the kind of `expected`.
    pub(super) fn check_attribute_use(
        &mut self,
        term: Term<'a>,
        operand: Operand,
        found: &ValueType,
        expected: &ValueType,
    ) -> Option<()> {
        match operand {
            Operand::Link(_) | Operand::Neighbor(_) => self.require_phase(term, Phase::Extend)?,
            Operand::Origin(_) => self.require_phase(term, Phase::Originate)?,
            _ => {}
        }
        let [found, expected] = [found, expected].map(ValueType::describe_kind);
        if found == expected {
            return Some(());
        }
        let message = format!("expected {expected}, found {}", term.kind().describe_syntax());
        self.report_in(term, Diagnostic::error(term.span(), message).with_label(format!("this is {found}")))
    }

    fn report_unknown_value<T>(&mut self, term: Term<'a>, name: &str, values: &[Value]) -> Option<T> {
        let names = values.iter().map(|&value| self.program.symbols[value as usize].as_str());
        let diagnostic = Diagnostic::error(term.span(), format!("unknown enum value `{name}`"))
            .with_label(format!("expected one of {}", format_list(names.clone())))
            .with_optional_help(suggest_name(name, names));
        self.report_in(term, diagnostic)
    }

    pub(super) fn is_optional(&self, operand: Operand) -> bool {
        operand == Operand::Constant(ABSENT)
            || operand.get_attribute().is_some_and(|id| self.program.attributes[id].is_optional)
    }

    /// Checks an operand whose every possible value must lie in the domain of `expected`.
    pub(super) fn check_operand_within(
        &mut self,
        term: Term<'a>,
        expected: &ValueType,
        absence: Absence,
    ) -> Option<Operand> {
        let operand = self.check_operand(term, expected)?;
        if absence == Absence::Forbidden && self.is_optional(operand) && !self.present_operands.contains(&operand) {
            let text = self.files.get_text(term.span());
            let diagnostic = Diagnostic::error(
                term.span(),
                format!("`{text}` is an optional operand, but a value is required here"),
            );
            let note =
                "use it in a branch that excludes `absent`, or in the `originate` or `set` of an `optional(...)`";
            return self.report_in(term, diagnostic.with_note(note));
        }
        self.check_domain_inclusion(term, operand, expected)
    }

    /// Returns `operand`, which `term` names, if each value that it can have lies in the domain of `expected`.
    pub(super) fn check_domain_inclusion(
        &mut self,
        term: Term<'a>,
        operand: Operand,
        expected: &ValueType,
    ) -> Option<Operand> {
        let files = self.files;
        let text = std::fmt::from_fn(|formatter| formatter.write_str(&files.get_text(term.span())));
        if operand.get_attribute().is_some() {
            // The subset test below is linear in the size of an enum.
            self.charge_size(expected.enum_values.len() / 16, term.span())?;
        }
        let found = match operand {
            Operand::Constant(value) if value != ABSENT => &Domain::Integer { min: value, max: value },
            _ => match operand.get_attribute() {
                Some(id) if Some(id) != expected.attribute => &self.program.attributes[id].domain,
                _ => return Some(operand),
            },
        };
        let message = match (found, &expected.domain) {
            (&Domain::Integer { min: low, max: high }, &Domain::Integer { min, max }) if low < min || high > max => {
                let found = if low == high {
                    format!("the value {low}")
                } else {
                    format!("the range {low}..{high} of `{text}`")
                };
                Some(format!("{found} does not fit in {min}..{max}"))
            }
            (Domain::Enum(values), _) => {
                values.iter().find(|value| !expected.enum_values.contains(value)).map(|&value| {
                    format!(
                        "`{text}` can be `{}`, which is not a value of this algebra",
                        self.program.symbols[value as usize]
                    )
                })
            }
            (Domain::Symbol { .. }, _) if !found.is_community() => {
                Some(format!("`{text}` is not the attribute that this algebra takes its symbols from"))
            }
            _ => None,
        };
        match message {
            Some(message) => self.report_in(
                term,
                Diagnostic::error(term.span(), message).with_related(expected.span, "the domain is set here"),
            ),
            None => Some(operand),
        }
    }

    /// Checks a literal of the kind of `expected`. It may be `absent` only if `is_optional`.
    pub(super) fn check_literal(&mut self, term: Term<'a>, expected: &ValueType, is_optional: bool) -> Option<Value> {
        match self.check_comparand(term, expected, is_optional)? {
            Operand::Constant(value) => Some(value),
            _ => self.report_in(term, Diagnostic::error(term.span(), "expected a literal, found an attribute")),
        }
    }

    /// Checks the operand that a subject is compared with. It may be `absent` only if the subject `is_optional`.
    pub(super) fn check_comparand(
        &mut self,
        term: Term<'a>,
        expected: &ValueType,
        is_optional: bool,
    ) -> Option<Operand> {
        let operand = self.check_operand(term, expected)?;
        if operand == Operand::Constant(ABSENT) && !is_optional {
            let diagnostic = Diagnostic::error(term.span(), "`absent` is compared with a value that is not optional");
            return self.report_in(term, diagnostic.with_related(expected.span, "declared without `optional`"));
        }
        Some(operand)
    }
}

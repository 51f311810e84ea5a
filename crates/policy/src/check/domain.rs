//! Domains: the types of values.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};

use super::{Checker, Term};
use crate::limits::{MAX_ENUM_SIZE, MAX_INTEGER};
use crate::syntax::ast::{Call, ExprKind};
use crate::{AttributeId, Diagnostic, Domain, MemberDomain, Span, Value};

/// A domain, with what the checker needs to test membership quickly and to explain an error.
pub(super) struct ValueType {
    pub domain: Domain,
    /// The attribute that the domain was taken from.
    pub attribute: Option<AttributeId>,
    /// The values of `domain`, if it is an enum.
    pub enum_values: HashSet<Value>,
    /// Where the domain is declared.
    pub span: Span,
}

impl ValueType {
    pub(super) fn new(domain: Domain, span: Span) -> Self {
        let enum_values =
            if let Domain::Enum(values) = &domain { values.iter().copied().collect() } else { HashSet::default() };
        Self { domain, attribute: None, enum_values, span }
    }

    /// The type `0..max`.
    pub(super) fn from_max(max: Value, span: Span) -> Rc<Self> {
        Rc::new(Self::new(Domain::Integer { min: 0, max }, span))
    }

    pub(super) fn to_member_domain(&self) -> MemberDomain {
        MemberDomain { domain: self.domain.clone(), attribute: self.attribute.filter(|_| !self.domain.is_community()) }
    }

    pub(super) fn describe_kind(&self) -> &'static str {
        match self.domain {
            Domain::Integer { .. } => "an integer",
            Domain::Enum(_) => "an enum value",
            _ if self.domain.is_community() => "a community",
            Domain::Symbol { .. } => "a symbol",
        }
    }
}

impl<'a> Checker<'a> {
    /// Checks `MIN..MAX`, `enum(...)`, `symbol(N)` or `community`.
    pub(super) fn check_domain(&mut self, term: Term<'a>) -> Option<Domain> {
        let term = self.expand_term(term)?;
        match term.kind() {
            ExprKind::Range(min, max) => {
                let min = self.check_integer(term.with_expression(min), "the lower bound", 0..=MAX_INTEGER)?;
                let max = self.check_integer(term.with_expression(max), "the upper bound", 0..=MAX_INTEGER)?;
                if min > max {
                    return self
                        .report_in(term, Diagnostic::error(term.span(), format!("the range {min}..{max} is empty")));
                }
                Some(Domain::Integer { min, max })
            }
            ExprKind::Call(call) if call.callee.text == "enum" => {
                self.reject_block(term, call)?;
                self.check_enum_arguments(term, call).map(Domain::Enum)
            }
            ExprKind::Call(call) if call.callee.text == "symbol" => {
                self.reject_block(term, call)?;
                let ([capacity], _) = self.bind_arguments(term, call, ["capacity"], None)?;
                Some(Domain::Symbol { capacity: self.check_integer(capacity, "the capacity", 1..=u32::MAX.into())? })
            }
            ExprKind::Name(name) if name == "community" => Some(Domain::COMMUNITY),
            _ => self.report_mismatch(
                term,
                "a domain such as `0..100` or `enum(a, b)`",
                &["enum", "symbol", "community"],
            ),
        }
    }

    /// Checks the domain of a tag set or sequence: an attribute, a range or `enum(...)`.
    pub(super) fn check_member_type(&mut self, term: Term<'a>) -> Option<Rc<ValueType>> {
        let term = self.expand_term(term)?;
        if let ExprKind::Field(field) = term.kind() {
            return Some(self.resolve_attribute(term, field)?.1);
        }
        match self.check_domain(term)? {
            domain @ Domain::Symbol { .. } if !domain.is_community() => {
                let diagnostic = Diagnostic::error(term.span(), "a domain of symbols must be an attribute");
                self.report_in(
                    term,
                    diagnostic.with_help("name the attribute that supplies them, such as `router.region`"),
                )
            }
            domain => Some(Rc::new(ValueType::new(domain, term.span()))),
        }
    }

    /// Declares the values listed in `enum(...)` or `ranked(...)`.
    pub(super) fn check_enum_arguments(&mut self, term: Term<'a>, call: &'a Call) -> Option<Vec<Value>> {
        if !call.named.is_empty() || !(1..=MAX_ENUM_SIZE).contains(&call.positional.len()) {
            let message = format!("`{}` takes 1 to {MAX_ENUM_SIZE} values and no named argument", call.callee.text);
            return self.report_in(term, Diagnostic::error(term.locate_span(call.callee.span), message));
        }
        let names = self.check_each(&call.positional, |checker, argument| {
            let value = checker.expand_unless(term.with_expression(argument), |_, _| true)?;
            match value.as_name() {
                Some(name) => Some((name, value.span())),
                None => checker.report_mismatch(value, "a bare name", &[]),
            }
        })?;
        self.declare_enum_values(names)
    }

    pub(super) fn declare_enum_values(
        &mut self,
        names: impl IntoIterator<Item = (&'a str, Span)>,
    ) -> Option<Vec<Value>> {
        let mut spans = HashMap::default();
        self.check_each(names, |checker, (name, span)| match spans.insert(name, span) {
            Some(first) => checker.report_duplicate("value", span, first),
            None if matches!(name, "absent" | "_") => {
                checker.report_error(Diagnostic::error(span, format!("`{name}` cannot be an enum value")))
            }
            None => Some(checker.intern_symbol(name)),
        })
    }
}

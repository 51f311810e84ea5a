//! Tables of `PATTERN => RESULT` rows: `match` and `cost`.

use foldhash::HashMap;

use super::value::Absence;
use super::{Checker, Term, ValueType, format_list};
use crate::syntax::ast::{Expr, ExprKind};
use crate::{ABSENT, Diagnostic, Domain, Span, Value};

/// The rows with a literal pattern, and the result of the row `_`.
pub(super) type Table<T> = (Vec<(Value, T)>, Option<T>);

impl<'a> Checker<'a> {
    /// Checks that the patterns of `rows` are distinct and cover `subject`, and `absent` if `is_optional`.
    /// `check_result` is also told whether its row is the one for `absent`.
    pub(super) fn check_table<T>(
        &mut self,
        term: Term<'a>,
        rows: &'a [(Expr, Expr)],
        subject: &ValueType,
        is_optional: bool,
        mut check_result: impl FnMut(&mut Self, Term<'a>, bool) -> Option<T>,
    ) -> Option<Table<T>> {
        // The key `None` is the pattern `_`.
        let mut spans = HashMap::default();
        let patterns = self.check_each(rows, |checker, (pattern, _)| {
            if let Some(&default) = spans.get(&None) {
                let diagnostic = Diagnostic::error(pattern.span, "unreachable pattern");
                return checker.report_in(term, diagnostic.with_related(default, "this matches every value"));
            }
            let value = match term.with_expression(pattern).as_name() {
                Some("_") => None,
                _ => Some(checker.check_pattern(term.with_expression(pattern), subject, is_optional)?),
            };
            spans
                .insert(value, pattern.span)
                .map_or(Some(value), |first| checker.report_duplicate("pattern", pattern.span, first))
        });
        let patterns = patterns.filter(|_| self.check_coverage(term, &spans, subject, is_optional).is_some());
        let absent_pattern = spans.get(&Some(ABSENT)).or(spans.get(&None));
        let results = self.check_each(rows, |checker, (pattern, result)| {
            check_result(checker, term.with_expression(result), absent_pattern == Some(&pattern.span))
        });
        let (mut listed, mut default) = (Vec::new(), None);
        for (pattern, result) in patterns?.into_iter().zip(results?) {
            match pattern {
                Some(value) => listed.push((value, result)),
                None => default = Some(result),
            }
        }
        Some((listed, default))
    }

    fn check_pattern(&mut self, pattern: Term<'a>, subject: &ValueType, is_optional: bool) -> Option<Value> {
        let value = self.check_literal(pattern, subject, is_optional)?;
        self.check_operand_within(pattern, subject, Absence::Allowed).map(|_| value)
    }

    fn check_coverage(
        &mut self,
        term: Term<'a>,
        patterns: &HashMap<Option<Value>, Span>,
        subject: &ValueType,
        is_optional: bool,
    ) -> Option<()> {
        let values: Box<dyn Iterator<Item = Value>> = match &subject.domain {
            _ if patterns.contains_key(&None) => return Some(()),
            Domain::Integer { min, max } => Box::new(*min..=*max),
            Domain::Enum(values) => Box::new(values.iter().copied()),
            Domain::Symbol { .. } => return self.report_uncovered(term, "symbols that it does not list"),
        };
        let missing = values.chain(is_optional.then_some(ABSENT)).filter(|&value| !patterns.contains_key(&Some(value)));
        let missing = format_list(missing.map(|value| subject.domain.format_value(value, &self.program.symbols)));
        if missing.is_empty() { Some(()) } else { self.report_uncovered(term, &missing) }
    }

    fn report_uncovered(&mut self, term: Term<'a>, missing: &str) -> Option<()> {
        let keyword = if matches!(term.kind(), ExprKind::Cost(_)) { "cost" } else { "match" };
        let diagnostic = Diagnostic::error(term.span(), format!("the `{keyword}` is not exhaustive"))
            .with_label(format!("does not cover {missing}"))
            .with_help("add the missing patterns, or `_` as the last one");
        self.report_in(term, diagnostic)
    }
}

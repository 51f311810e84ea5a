//! Tables of `PATTERN => RESULT` rows: `match` and `cost`.

use foldhash::HashMap;

use super::trace::Relocate;
use super::value::Absence;
use super::{Checker, Term, ValueType, format_list};
use crate::renumbering::Renumbering;
use crate::syntax::Items;
use crate::syntax::ast::{Expr, ExprKind};
use crate::{ABSENT, Diagnostic, Domain, Operand, Span, Value};

/// The rows with a literal pattern, and the result of the row `_`.
pub(super) type Table<T> = (Vec<(Value, T)>, Option<T>);

#[derive(Clone)]
struct Pattern {
    /// `None` after an error. The inner `None` is the pattern `_`.
    value: Option<Option<Value>>,
    is_symbol: bool,
    span: Span,
}

impl Relocate for Pattern {
    fn relocate(&self, renumbering: &impl Renumbering, _: bool) -> Self {
        let value = self.value.map(|value| value.map(|value| renumbering.map_value(value, self.is_symbol)));
        Self { value, span: renumbering.map_span(self.span), ..*self }
    }
}

/// Returns a number of first `patterns` that are known to be distinct from all others, and that no check needs. The rows of a
/// generated table usually ascend, and end with `_`.
fn count_regular_patterns(patterns: &[Pattern]) -> usize {
    let [rows @ .., Pattern { value: Some(None), .. }] = patterns else { return 0 };
    let is_ascending = rows.is_sorted_by(|left, right| left.value > Some(None) && left.value < right.value);
    // The last row may be that for `absent`.
    if is_ascending { rows.len().saturating_sub(1) } else { 0 }
}

impl<'a> Checker<'a> {
    /// Checks that the patterns of `rows` are distinct and cover `subject`, and `absent` if the matched `operand` is optional.
    /// `check_result` is also told whether its row is the one for `absent`.
    pub(super) fn check_table<T: Relocate>(
        &mut self,
        term: Term<'a>,
        rows: &'a Items<(Expr, Expr)>,
        subject: &ValueType,
        operand: Option<Operand>,
        mut check_result: impl FnMut(&mut Self, Term<'a>, bool) -> Option<T>,
    ) -> Option<Table<T>> {
        let is_optional = operand.is_some_and(|operand| self.is_optional(operand));
        let is_symbol = !matches!(subject.domain, Domain::Integer { .. });
        let patterns = self.check_items(term, rows, operand, |checker, term, (pattern, _)| {
            let pattern = term.with_expression(pattern);
            let value = match pattern.as_name() {
                Some("_") => Some(None),
                _ => checker.check_pattern(pattern, subject, is_optional).map(Some),
            };
            Some(Pattern { value, is_symbol, span: pattern.span() })
        })?;
        let mut spans = HashMap::default();
        let is_valid =
            self.check_each(&patterns[count_regular_patterns(&patterns)..], |checker, &Pattern { value, span, .. }| {
                if let Some(&default) = spans.get(&None) {
                    let diagnostic = Diagnostic::error(span, "unreachable pattern");
                    return checker.report_in(term, diagnostic.with_related(default, "this matches every value"));
                }
                spans.insert(value?, span).map_or(Some(()), |first| checker.report_duplicate("pattern", span, first))
            });
        let is_valid = is_valid.and_then(|_| self.check_coverage(term, &spans, subject, is_optional));
        let absent_span = spans.get(&Some(ABSENT)).or(spans.get(&None)).filter(|_| is_optional);
        let absent_pattern = absent_span.map(|&span| self.files.get_text(span));
        let results = self.check_items(term, rows, (operand, &absent_pattern), |checker, term, (pattern, result)| {
            let is_for_absent = absent_pattern
                .as_ref()
                .is_some_and(|text| *text == checker.files.get_text(term.locate_span(pattern.span)));
            check_result(checker, term.with_expression(result), is_for_absent)
        });
        let (mut listed, mut default) = (Vec::with_capacity(patterns.len()), None);
        for (pattern, result) in patterns.iter().zip(is_valid.and(results)?) {
            match pattern.value? {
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

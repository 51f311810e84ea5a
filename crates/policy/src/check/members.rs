//! The lists after `in`, `has any`, `insert` and `remove`: literals, attributes, ranges and AS-set files.

use itertools::{Either, Itertools};

use super::{Checker, Term, ValueType};
use crate::load::{AS_SET_FUNCTION, FileKind};
use crate::member_pattern::merge_ranges;
use crate::parsed_files::FileContent;
use crate::syntax::ast::{Call, Expr, ExprKind};
use crate::{
    ABSENT, CommunityRange, Comparison, ComponentId, Condition, Diagnostic, Domain, MemberPattern, Operand, Source,
    Value,
};

/// Ranges with at most this many integers in all are listed, so that an invariant can name each.
const MAX_LISTED_COUNT: u64 = 8;

/// The content of a list.
#[derive(Default)]
pub(super) struct Members<'a> {
    /// Each literal and each attribute with one value, not yet checked.
    pub values: Vec<Term<'a>>,
    /// The items of the attributes that list several values. Each may be absent.
    pub items: Vec<(Term<'a>, Operand)>,
    pub integers: Vec<[Value; 2]>,
    pub communities: Vec<CommunityRange>,
}

impl Members<'_> {
    pub(super) fn has_ranges(&self) -> bool {
        !self.integers.is_empty() || !self.communities.is_empty()
    }

    /// Returns the ranges within `domain`: as constants if they are small, and otherwise as a pattern.
    pub(super) fn convert_ranges(&self, domain: &Domain) -> (Vec<Operand>, Option<MemberPattern>) {
        let &Domain::Integer { min, max } = domain else {
            let ranges = self.communities.iter().cloned().sorted_unstable().dedup();
            return (Vec::new(), self.has_ranges().then(|| MemberPattern::Communities(ranges.collect())));
        };
        let ranges = self.integers.iter().map(|&[first, last]| [first.max(min), last.min(max)]);
        let ranges = merge_ranges(ranges.filter(|[first, last]| first <= last));
        if ranges.iter().map(|[first, last]| last - first + 1).sum::<u64>() > MAX_LISTED_COUNT {
            return (Vec::new(), Some(MemberPattern::Integers(ranges.into())));
        }
        (ranges.into_iter().flat_map(|[first, last]| first..=last).map(Operand::Constant).collect(), None)
    }
}

/// Whether the expanded `term` is a range or a list, not one value.
fn is_range_or_list(term: Term) -> bool {
    match term.kind() {
        ExprKind::List(_) | ExprKind::Range(..) => true,
        ExprKind::Community(range) => !range.is_single(),
        ExprKind::Call(call) => call.callee.text == AS_SET_FUNCTION,
        _ => false,
    }
}

impl<'a> Checker<'a> {
    /// Checks `operand`, which may be one value, a range or a list. Also returns whether it is a list.
    pub(super) fn check_members(&mut self, operand: Term<'a>, expected: &ValueType) -> Option<(Members<'a>, bool)> {
        let expanded = self.peek_value(operand, expected)?;
        let members = self.collect_members(expanded, expected)?;
        if !is_range_or_list(expanded) && members.items.is_empty() {
            return Some((Members { values: vec![operand], ..members }, false));
        }
        Some((members, !matches!(expanded.kind(), ExprKind::Range(..) | ExprKind::Community(_))))
    }

    /// Checks the expanded `term` as a list of the kind of `expected`. A list within a list is spliced.
    fn collect_members(&mut self, term: Term<'a>, expected: &ValueType) -> Option<Members<'a>> {
        let mut members = Members::default();
        self.append_members(term, expected, &mut members).map(|()| members)
    }

    fn append_members(&mut self, term: Term<'a>, expected: &ValueType, members: &mut Members<'a>) -> Option<()> {
        match (term.kind(), &expected.domain) {
            (ExprKind::List(elements), _) => self.check_nested(1, term.span(), |checker| {
                elements.iter().try_for_each(|element| {
                    let element = checker.expand_value(term.with_expression(element), expected)?;
                    checker.append_members(element, expected, members)
                })
            })?,
            (ExprKind::Range(..), Domain::Integer { .. }) => {
                let Domain::Integer { min, max } = self.check_domain(term)? else { unreachable!("it is a range") };
                members.integers.push([min, max]);
            }
            (ExprKind::Community(range), domain) if domain.is_community() && !range.is_single() => {
                // The prover builds a witness from the symbols of the program.
                range.list_bounds().iter().for_each(|text| _ = self.record_symbol(text, None, term.span()));
                members.communities.push(range.clone());
            }
            (ExprKind::Call(call), Domain::Integer { .. }) if call.callee.text == AS_SET_FUNCTION => {
                self.append_as_set(term, call, members)?
            }
            _ => match self.find_list_attribute(term)? {
                Some(list) => {
                    self.check_attribute_use(term, list.items[0], &list.value_type, expected)?;
                    members.items.extend(list.items.into_iter().map(|item| (term, item)));
                }
                None => members.values.push(term),
            },
        }
        Some(())
    }

    fn append_as_set(&mut self, term: Term<'a>, call: &'a Call, members: &mut Members<'a>) -> Option<()> {
        self.reject_block(term, call)?;
        let ([file @ Expr { kind: ExprKind::Symbol(path), .. }], []) = (&call.positional[..], &call.named[..]) else {
            return self.report_in(term, Diagnostic::error(term.span(), "`asns` takes a quoted path"));
        };
        let (_, parsed) = self.load_data_file(term.with_expression(file), path, FileKind::AsSet)?;
        let Ok(FileContent::AsSet(set)) = &parsed.content else { unreachable!("the file was parsed as an AS-set") };
        self.charge_size(set.asns.len(), term.span())?;
        members.integers.extend(set.asns.iter().map(|&asn| [asn.into(); 2]));
        Some(())
    }

    /// Checks the right side of `in` or `has any`.
    pub(super) fn check_list(&mut self, list: Term<'a>, expected: &ValueType) -> Option<Members<'a>> {
        let list = self.expand_term(list)?;
        if !is_range_or_list(list) && self.find_list_attribute(list)?.is_none() {
            return self.report_mismatch(list, "a list such as `[a, b]`", &[]);
        }
        self.collect_members(list, expected)
    }

    /// Returns the condition that the tag set or sequence `id` has any of `members`.
    pub(super) fn test_any_member(&mut self, id: ComponentId, members: Members<'a>) -> Option<Condition> {
        let value_type = self.signatures[id].value_type.clone();
        let (constants, pattern) = members.convert_ranges(&value_type.domain);
        let values =
            self.check_each(members.values, |checker, value| checker.check_comparand(value, &value_type, false))?;
        let operands = values.into_iter().chain(constants).chain(members.items.into_iter().map(|(_, item)| item));
        let tests = operands.map(|operand| Condition::RouteHas(id, operand));
        Some(Condition::disjoin(tests.chain(pattern.map(|pattern| Condition::RouteMatches(id, pattern)))))
    }

    /// Returns the condition that any of `subjects` is among `members`. `term` is the whole condition.
    pub(super) fn test_any_subject(
        &mut self,
        term: Term<'a>,
        (subjects, value_type, is_optional): (&[Source], &ValueType, bool),
        members: Members<'a>,
    ) -> Option<Condition> {
        if !members.communities.is_empty() {
            let diagnostic = Diagnostic::error(term.span(), "a range of communities can only match those of a route");
            return self.report_in(term, diagnostic.with_help("carry the attribute in a tag set, and test that"));
        }
        let (values, ranges): (Vec<_>, Vec<_>) =
            members.integers.iter().partition_map(|&[first, last]| match first == last {
                true => Either::Left(Operand::Constant(first)),
                false => Either::Right([first, last].map(Operand::Constant)),
            });
        // An empty position of a list equals no absent value.
        let is_item = matches!(subjects[0], Source::Operand(operand) if self.is_item(operand));
        let mut operands = self.check_each(members.values, |checker, value| {
            checker.check_comparand(value, value_type, is_optional && !is_item)
        })?;
        operands.extend(values.into_iter().chain(members.items.into_iter().map(|(_, item)| item)));
        self.charge_size((subjects.len() - 1) * (operands.len() + ranges.len()), term.span())?;
        let test_subject = |&subject: &Source| {
            let (mut constants, mut tests) = (Vec::new(), Vec::new());
            for &operand in &operands {
                let is_equal = subject.build_comparison(Comparison::Equal, operand);
                match (subject, operand) {
                    (Source::Operand(_), Operand::Constant(value)) => constants.push(value),
                    _ if is_optional && self.is_optional(operand) && (is_item || self.is_item(operand)) => {
                        let is_present = subject.build_comparison(Comparison::NotEqual, Operand::Constant(ABSENT));
                        tests.push(Condition::conjoin([is_present, is_equal]));
                    }
                    _ => tests.push(is_equal),
                }
            }
            if let Source::Operand(operand) = subject {
                tests.extend((!constants.is_empty()).then(|| Condition::test_membership(operand, constants)));
            }
            tests.extend(ranges.iter().map(|&[first, last]| {
                let bounds = [(Comparison::GreaterOrEqual, first), (Comparison::LessOrEqual, last)];
                Condition::conjoin(bounds.map(|(comparison, bound)| subject.build_comparison(comparison, bound)))
            }));
            Condition::disjoin(tests)
        };
        Some(Condition::disjoin(subjects.iter().map(test_subject)))
    }

    fn is_item(&self, operand: Operand) -> bool {
        operand
            .get_attribute()
            .is_some_and(|id| matches!(self.program.attributes[id].source, crate::AttributeSource::Item { .. }))
    }
}

//! Finds allow lists whose match type is not stated.
//!
//! A bare prefix contains its more specific prefixes here, but only itself in the output of IRR tools and in router
//! configurations. Where a match can only prohibit a route, the difference fails closed. Elsewhere it fails open.

use itertools::Itertools;
use smallvec::SmallVec;

use super::Checker;
use super::narrowing::ends_with_guard;
use crate::renumbering::Renumbering;
use crate::{Action, ComponentId, Diagnostic, Operation, Span};

/// An item of a prefix list that has bare prefixes and no `exact` or `orlonger`. The more severe variant sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BareItem {
    File(Span),
    Literal(Span),
}

/// A `prefix in LIST` whose list has a [`BareItem`].
#[derive(Clone)]
pub(super) struct BareTest {
    item: BareItem,
    list_span: Span,
    is_negated: bool,
}

impl BareTest {
    pub(super) fn map_spans(&self, renumbering: &impl Renumbering) -> Self {
        let item = match self.item {
            BareItem::File(span) => BareItem::File(renumbering.map_span(span)),
            BareItem::Literal(span) => BareItem::Literal(renumbering.map_span(span)),
        };
        Self { item, list_span: renumbering.map_span(self.list_span), ..*self }
    }
}

pub(super) type BareTests = SmallVec<[BareTest; 1]>;

const _: () = assert!(crate::limits::MAX_COMPONENT_COUNT <= u64::BITS as usize);

#[derive(Default)]
pub(super) struct AllowLists {
    /// The tests in the condition that is being checked.
    pub pending: Vec<BareTest>,
    /// The tests that can admit a route: directly, or through the weight of the given component.
    pub candidates: Vec<(BareTest, Option<ComponentId>)>,
    /// One bit for each component whose weight a condition or a `map` reads.
    pub tested_components: u64,
}

impl AllowLists {
    pub(super) fn record_test(&mut self, item: BareItem, list_span: Span) {
        self.pending.push(BareTest { item, list_span, is_negated: false });
    }

    /// Applies a `not` to the pending tests from the index `start`.
    pub(super) fn negate_pending(&mut self, start: usize) {
        self.pending[start..].iter_mut().for_each(|test| test.is_negated = !test.is_negated);
    }

    pub(super) fn take_pending(&mut self) -> BareTests {
        self.pending.drain(..).collect()
    }

    /// Ends the condition of a `deny`.
    pub(super) fn finish_denial(&mut self) {
        self.candidates.extend(self.pending.drain(..).filter(|test| test.is_negated).map(|test| (test, None)));
    }

    /// Ends the condition of a `scoped`, which selects the filters that apply.
    pub(super) fn finish_scope(&mut self) {
        self.candidates.extend(self.pending.drain(..).map(|test| (test, None)));
    }

    /// Ends an `if` of `component`. Each branch is the tests of its condition, and its action.
    pub(super) fn finish_branches<'a>(
        &mut self,
        branches: impl DoubleEndedIterator<Item = (&'a BareTests, &'a Action)> + Clone,
        otherwise: &Action,
        component: Option<ComponentId>,
    ) {
        if branches.clone().all(|(tests, _)| tests.is_empty()) {
            return;
        }
        let mut is_filter = can_prohibit(otherwise);
        for (tests, action) in branches.rev() {
            is_filter = is_filter || can_prohibit(action);
            let is_denial = matches!(action, Action::Apply(Operation::Prohibit, _));
            let admitting = tests.iter().filter(|test| test.is_negated || !is_denial).cloned();
            self.candidates.extend(admitting.map(|test| (test, component.filter(|_| !is_filter))));
        }
    }
}

fn can_prohibit(action: &Action) -> bool {
    match action {
        Action::Apply(operation, _) => *operation == Operation::Prohibit,
        Action::If { branches, .. } if ends_with_guard(action) => branches.iter().any(|branch| can_prohibit(&branch.1)),
        _ => action.list_children().any(can_prohibit),
    }
}

impl Checker<'_> {
    /// Reports the errors of a new submission, and returns the warnings.
    pub(super) fn report_allow_lists(&mut self) -> Vec<Diagnostic> {
        let AllowLists { candidates, tested_components, .. } = std::mem::take(&mut self.allow_lists);
        let tests = candidates
            .into_iter()
            .filter(|(_, component)| component.is_none_or(|component| tested_components & 1 << component != 0));
        let (mut warning, mut literal_count) = (None, 0);
        let items = tests.map(|(test, _)| (test.item, test.list_span)).sorted_unstable();
        for (item, list_span) in items.dedup_by(|first, second| first.0 == second.0) {
            let add_use = |diagnostic: Diagnostic| match list_span.contains(diagnostic.span) {
                true => diagnostic,
                false => diagnostic.with_related(list_span, "it admits routes here"),
            };
            match item {
                BareItem::File(span) => {
                    self.submission_errors.push(add_use(describe_bare_file(span, &self.files.get_text(span))))
                }
                BareItem::Literal(span) => {
                    warning.get_or_insert_with(|| add_use(describe_bare_literal(span)));
                    literal_count += 1;
                }
            }
        }
        // A generated policy has one list for each customer, and every verdict repeats the warnings.
        if let Some(warning) = warning.as_mut().filter(|_| literal_count > 1) {
            warning.message += &format!(" (the first of {literal_count} such lists)");
        }
        warning.into_iter().collect()
    }
}

fn describe_bare_file(span: Span, text: &str) -> Diagnostic {
    Diagnostic::error(span, "a file of bare prefixes that admits routes needs `exact` or `orlonger`")
        .with_label("this would also admit every more specific prefix")
        .with_help(format!(
            "write `{text} exact` to admit only the listed prefixes, or `orlonger` to admit the more specific ones too"
        ))
}

fn describe_bare_literal(span: Span) -> Diagnostic {
    Diagnostic::warning(span, "a bare prefix that admits routes needs `exact` or `orlonger`")
        .with_label("this also admits every more specific prefix")
        .with_help("add `exact` to admit only the listed prefixes, or `orlonger` to admit the more specific ones too")
}

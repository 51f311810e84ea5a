//! Columns whose cells list several values. Each position in the list is an optional attribute.

use std::rc::Rc;

use itertools::Itertools;

use super::{Checker, Term, ValueType};
use crate::limits::MAX_ITEM_COUNT;
use crate::syntax::ast::ExprKind;
use crate::{ABSENT, Action, Attribute, AttributeSource, Comparison, Condition, Domain, Operand, Operation, Span};

/// The use of a `set_of` or `sequence_of` attribute.
pub(super) struct ListAttribute {
    /// Those that are absent come last.
    pub items: Vec<Operand>,
    pub value_type: Rc<ValueType>,
    pub is_set: bool,
}

/// Returns the attribute for each item of a column that lists several values, and any other attribute itself.
pub(super) fn expand_items(attribute: Attribute) -> Vec<Attribute> {
    let AttributeSource::Item { ref column, count, is_set, .. } = attribute.source else { return vec![attribute] };
    let build_item = |index| Attribute {
        name: Attribute::format_item_name(column, index, is_set),
        source: AttributeSource::Item { column: column.clone(), index, count, is_set },
        ..attribute.clone()
    };
    (0..count).map(build_item).collect()
}

fn test_absence(item: Operand) -> Condition {
    Condition::Compare(item, Comparison::Equal, Operand::Constant(ABSENT))
}

impl ListAttribute {
    /// Returns the action that is the result of `build_action` for the items that are present.
    pub(super) fn apply_to_all(&self, build_action: impl Fn(&[Operand]) -> Action) -> Action {
        let apply = |count| build_action(&self.items[..count]);
        let branches = self.items.iter().enumerate().map(|(index, &item)| (test_absence(item), apply(index)));
        Action::build_first_match(branches.collect_vec(), |branch| &branch.0, apply(self.items.len()))
    }
}

/// Returns the action that applies `operation` unless `item` is absent.
pub(super) fn apply_if_present(item: Operand, operation: Operation, span: Span) -> Action {
    Action::build_if(&test_absence(item).negate(), Action::Apply(operation, span), Action::Apply(Operation::Keep, span))
}

impl<'a> Checker<'a> {
    /// Checks what follows the `:` in the declaration of `column`.
    pub(super) fn check_column_type(&mut self, term: Term<'a>, column: &str) -> Option<(Domain, AttributeSource)> {
        let term = self.expand_term(term)?;
        let (call, is_set) = match term.kind() {
            ExprKind::Call(call) if call.callee.text == "set_of" => (call, true),
            ExprKind::Call(call) if call.callee.text == "sequence_of" => (call, false),
            _ => return Some((self.check_domain(term)?, AttributeSource::Cell)),
        };
        self.reject_block(term, call)?;
        let parameter = if is_set { "max_size" } else { "max_length" };
        let ([domain, count], _) = self.bind_arguments(term, call, ["domain", parameter], None)?;
        let count = self.check_integer(count, &format!("`{parameter}`"), 1..=MAX_ITEM_COUNT)? as usize;
        Some((self.check_domain(domain)?, AttributeSource::Item { column: column.to_owned(), index: 0, count, is_set }))
    }

    /// Returns `Some(None)` if the expanded `term` is no attribute that lists several values.
    pub(super) fn find_list_attribute(&mut self, term: Term<'a>) -> Option<Option<ListAttribute>> {
        let (first, value_type) = match term.kind() {
            ExprKind::Field(field) if field.0.text != "route" => self.resolve_column(term, field)?,
            _ => return Some(None),
        };
        let AttributeSource::Item { count, is_set, .. } = self.program.attributes[value_type.attribute?].source else {
            return Some(None);
        };
        self.charge_size(count, term.span())?;
        let items = (0..count).map(|index| first.map_attribute(|id| id + index)).collect();
        Some(Some(ListAttribute { items, value_type, is_set }))
    }
}

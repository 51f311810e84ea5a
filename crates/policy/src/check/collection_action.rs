//! The actions on tag sets and sequences whose operand can have several members.

use super::base::Signature;
use super::list_attribute::{ListAttribute, apply_if_present};
use super::value::Absence;
use super::{Checker, Term};
use crate::syntax::ast::Verb;
use crate::{Action, ComponentKind, Diagnostic, Operation, Span};

impl<'a> Checker<'a> {
    /// Returns the action at `span` that assigns `value`, which consists of `members`. One of them may list several.
    pub(super) fn check_collection_value(
        &mut self,
        value: Term<'a>,
        members: impl IntoIterator<Item = Term<'a>>,
        span: Span,
        signature: &Signature,
    ) -> Option<Action> {
        let (value_type, mut operands, mut list) = (&signature.value_type, Vec::new(), None::<(usize, ListAttribute)>);
        let is_sequence = matches!(*signature.kind, ComponentKind::Sequence { .. });
        self.check_each(members, |checker, member| {
            let expanded = checker.peek_value(member, value_type)?;
            let message = match checker.find_list_attribute(expanded)? {
                None => {
                    return checker
                        .check_operand_within(member, value_type, Absence::Forbidden)
                        .map(|own| operands.push(own));
                }
                Some(_) if list.is_some() => "a value can have only one attribute that lists several members",
                Some(found) if found.is_set && is_sequence => "a `set_of` attribute has no order, so it is no sequence",
                Some(found) => {
                    checker.check_attribute_use(expanded, found.items[0], &found.value_type, value_type)?;
                    checker.check_domain_inclusion(member, found.items[0], value_type)?;
                    list = Some((operands.len(), found));
                    return Some(());
                }
            };
            checker.report_in(member, Diagnostic::error(member.span(), message))
        })?;
        let count = operands.len() + list.as_ref().map_or(0, |(_, list)| list.items.len());
        if let ComponentKind::Sequence { max_length, .. } = *signature.kind
            && count as u64 > max_length
        {
            let message = format!("the sequence has {count} members, but `max_length` is {max_length}");
            return self.report_in(value, Diagnostic::error(value.span(), message));
        }
        let Some((index, list)) = list else {
            return Some(self.guard_operation(Operation::SetMembers(operands), span));
        };
        self.charge_size(count * list.items.len() / 2, span)?;
        let (before, after) = operands.split_at(index);
        Some(
            list.apply_to_all(|items| {
                self.guard_operation(Operation::SetMembers([before, items, after].concat()), span)
            }),
        )
    }

    /// Checks the `insert` or `remove` at `span`.
    pub(super) fn check_tag_changes(
        &mut self,
        verb: Verb,
        operand: Term<'a>,
        span: Span,
        signature: &Signature,
    ) -> Option<Action> {
        let value_type = &signature.value_type;
        let build_operation = if verb == Verb::Insert { Operation::Insert } else { Operation::Remove };
        let (members, _) = self.check_members(operand, value_type)?;
        if members.has_ranges() && (verb == Verb::Insert || !signature.kind.is_unranked_set()) {
            let message = "a range or an AS-set can only be removed, and only from tags with `rank = none`";
            return self.report_in(operand, Diagnostic::error(operand.span(), message));
        }
        let (constants, pattern) = members.convert_ranges(&value_type.domain);
        let values = self.check_each(members.values, |checker, value| {
            checker.check_operand_within(value, value_type, Absence::Forbidden)
        })?;
        let items = self.check_each(members.items, |checker, (term, item)| {
            checker.check_domain_inclusion(term, item, value_type)
        })?;
        let operations =
            values.into_iter().chain(constants).map(build_operation).chain(pattern.map(Operation::RemoveMatching));
        let steps = operations.map(|operation| self.guard_operation(operation, span));
        Some(Action::build_steps(
            steps.chain(items.into_iter().map(|item| apply_if_present(item, build_operation(item), span))),
            span,
        ))
    }
}

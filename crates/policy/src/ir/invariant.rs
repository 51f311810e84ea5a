//! Insertions that cannot change a tag set.

use crate::{Action, AttributeId, Component, ComponentKind, Operand, Operation};

/// Finds a router attribute whose value at any router is in the tag set of each route of that router. Inserting the
/// neighbor's value of it then changes nothing, as on a link inside a region.
pub(super) fn find_invariant_member(component: &Component) -> Option<AttributeId> {
    matches!(component.kind, ComponentKind::Tags { .. } | ComponentKind::Sequence { .. }).then_some(())?;
    let mut originations = list_operations(&component.originate, false);
    originations.retain(|operation| **operation != Operation::Prohibit);
    let can_remove = |operation| {
        matches!(operation, &Operation::Remove(_) | &Operation::RemoveMatching(_) | &Operation::SetMembers(_))
    };
    let Operation::SetMembers(candidates) = originations.first()? else { return None };
    candidates.iter().any(|member| matches!(member, Operand::Router(_))).then_some(())?;
    if component.absent.is_some() || list_operations(&component.extend, false).into_iter().any(can_remove) {
        return None;
    }
    let last_operations = [list_operations(&component.extend, true), originations.clone()].concat();
    let is_always_inserted = |member: &Operand| {
        last_operations.iter().all(|operation| match operation {
            Operation::Insert(operand) => operand == member,
            Operation::SetMembers(operands) => operands.contains(member),
            _ => **operation == Operation::Prohibit,
        })
    };
    candidates.iter().find(|member| matches!(member, Operand::Router(_)) && is_always_inserted(member))?.get_attribute()
}

/// Returns the operations of `action`; if `is_last_only`, those that can run last.
fn list_operations(action: &Action, is_last_only: bool) -> Vec<&Operation> {
    let (mut operations, mut stack) = (Vec::new(), vec![action]);
    while let Some(action) = stack.pop() {
        match action {
            Action::Steps(steps) if is_last_only => stack.extend(steps.last()),

            Action::Apply(operation, _) => operations.push(operation),
            _ => stack.extend(action.list_children()),
        }
    }
    operations
}

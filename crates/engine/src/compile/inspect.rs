//! Questions about a program's actions and conditions.

use metaroute_policy::{Action, AttributeId, Component, ComponentKind, Condition, Operand, Operation, Preference};

/// An operation or condition with no children, or the subject of a `match`.
#[derive(Clone, Copy)]
pub(super) enum Leaf<'a> {
    Operation(&'a Operation),
    Condition(&'a Condition),
    Subject(Operand),
}

pub(super) fn list_action_leaves(action: &Action) -> Vec<Leaf<'_>> {
    match action {
        Action::If { branches, .. } => {
            let conditions = branches.iter().flat_map(|(condition, _)| list_condition_leaves(condition));
            conditions.chain(action.list_children().flat_map(list_action_leaves)).collect()
        }
        Action::Match { operand, arms, default } => {
            let actions = arms.iter().map(|(_, arm)| arm).chain(default.as_deref());
            actions.flat_map(list_action_leaves).chain([Leaf::Subject(*operand)]).collect()
        }
        Action::Steps(steps) => steps.iter().flat_map(list_action_leaves).collect(),
        Action::Apply(operation, _) => vec![Leaf::Operation(operation)],
    }
}

pub(super) fn list_condition_leaves(condition: &Condition) -> Vec<Leaf<'_>> {
    match condition {
        Condition::Not(operand) => list_condition_leaves(operand),
        Condition::All(operands) | Condition::Any(operands) => {
            operands.iter().flat_map(list_condition_leaves).collect()
        }
        _ => vec![Leaf::Condition(condition)],
    }
}

impl<'a> Leaf<'a> {
    pub(super) fn list_operands(self) -> Vec<Operand> {
        use Operation::*;
        match self {
            Self::Subject(operand)
            | Self::Operation(
                &(Set(operand)
                | Add { operand, .. }
                | Minimum(operand)
                | Maximum(operand)
                | Multiply { operand, .. }
                | Insert(operand)
                | Remove(operand)),
            )
            | Self::Condition(
                &(Condition::In(operand, _) | Condition::RouteCompare(_, _, operand) | Condition::RouteHas(_, operand)),
            ) => vec![operand],
            Self::Operation(&Prepend { operand: left, count: right })
            | Self::Condition(&Condition::Compare(left, _, right)) => vec![left, right],
            Self::Operation(SetMembers(operands)) => operands.clone(),
            Self::Operation(Keep | Prohibit | Clear | Map(_)) | Self::Condition(_) => Vec::new(),
        }
    }

    /// Returns the operands that this leaf can make members of a tag set or sequence.
    pub(super) fn get_new_members(self) -> &'a [Operand] {
        match self {
            Self::Operation(Operation::SetMembers(operands)) => operands,
            Self::Operation(Operation::Insert(operand) | Operation::Prepend { operand, .. }) => {
                std::slice::from_ref(operand)
            }
            _ => &[],
        }
    }
}

/// Whether some link can add to the rank of `component`, and prohibit a sum over its maximum.
pub(super) fn has_addition(component: &Component) -> bool {
    list_action_leaves(&component.extend).iter().any(|leaf| {
        matches!(leaf, Leaf::Operation(Operation::Add { saturates: false, .. } | Operation::Prepend { .. }))
    })
}

/// Whether some link can replace the weight of `component` by the worse of it and a bound.
pub(super) fn has_worsening_bound(component: &Component) -> bool {
    let ComponentKind::Number { preference, .. } = component.kind else { return false };
    list_action_leaves(&component.extend).iter().any(|leaf| match preference {
        Preference::Larger => matches!(leaf, Leaf::Operation(Operation::Minimum(_))),
        Preference::Smaller => matches!(leaf, Leaf::Operation(Operation::Maximum(_))),
    })
}

/// Finds a router attribute whose value at any router is in the tag set of each route of that router, and is never
/// removed. Inserting the neighbor's value of it then changes nothing, as on a link inside a region.
pub(super) fn find_invariant_member(component: &Component) -> Option<AttributeId> {
    let leaves = list_action_leaves(&component.extend);
    let can_remove = |leaf: &Leaf| matches!(leaf, Leaf::Operation(Operation::Remove(_) | Operation::SetMembers(_)));
    if component.absent.is_some() || leaves.iter().any(can_remove) {
        return None;
    }
    leaves.iter().flat_map(|leaf| leaf.get_new_members()).find_map(|&member| match member {
        Operand::Router(attribute)
            if always_inserts(&component.originate, member) && always_inserts(&component.extend, member) =>
        {
            Some(attribute)
        }
        _ => None,
    })
}

/// Whether the last operation of `action` inserts `member` or prohibits the route.
fn always_inserts(action: &Action, member: Operand) -> bool {
    match action {
        Action::If { .. } | Action::Match { .. } => action.list_children().all(|child| always_inserts(child, member)),
        Action::Steps(steps) => steps.last().is_some_and(|step| always_inserts(step, member)),
        Action::Apply(Operation::Insert(operand), _) => *operand == member,
        Action::Apply(Operation::SetMembers(operands), _) => operands.contains(&member),
        Action::Apply(operation, _) => *operation == Operation::Prohibit,
    }
}

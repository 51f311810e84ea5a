//! Narrowing: an optional attribute is a required one in a branch that cannot run when it is absent.

use super::Checker;
use crate::{ABSENT, Action, Comparison, Condition, Operand, Operation, Span};

/// Appends the attributes that have a value whenever `condition` has the truth value `is_true`.
fn collect_present(condition: &Condition, is_true: bool, operands: &mut Vec<Operand>) {
    match *condition {
        Condition::Not(ref operand) => collect_present(operand, !is_true, operands),
        Condition::All(ref parts) | Condition::Any(ref parts) if matches!(condition, Condition::All(_)) == is_true => {
            parts.iter().for_each(|part| collect_present(part, is_true, operands))
        }
        Condition::Compare(left, comparison, Operand::Constant(right))
            if comparison.evaluate(ABSENT, right) != is_true =>
        {
            operands.push(left)
        }
        Condition::Compare(left, comparison, right)
            if is_true && !matches!(comparison, Comparison::Equal | Comparison::NotEqual) =>
        {
            operands.extend([left, right])
        }
        Condition::In(operand, ref values) if (values.last() == Some(&ABSENT)) != is_true => operands.push(operand),
        _ => {}
    }
}

/// Whether the last `else` of `action` is the unreachable one of [`Checker::guard_operation`], which has the span of
/// the operation before it.
pub(super) fn ends_with_guard(action: &Action) -> bool {
    let Action::If { branches, otherwise } = action else { return false };
    matches!(
        (branches.last(), &**otherwise),
        (Some((_, Action::Apply(_, span))), Action::Apply(Operation::Prohibit, guard_span)) if span == guard_span
    )
}

impl Checker<'_> {
    /// Appends to [`Self::present_operands`] the attributes that have a value if `condition` is `is_true`.
    pub(super) fn narrow_operands(&mut self, condition: &Condition, is_true: bool) {
        let mut operands = Vec::new();
        collect_present(condition, is_true, &mut operands);
        for operand in operands {
            if operand.get_attribute().is_some()
                && self.is_optional(operand)
                && !self.present_operands.contains(&operand)
            {
                self.present_operands.push(operand);
            }
        }
    }

    /// The action that applies `operation`. It has its own test of the narrowed operands, so that code
    /// that specializes the action for a link need not know the enclosing conditions.
    pub(super) fn guard_operation(&self, operation: Operation, span: Span) -> Action {
        if self.present_operands.is_empty() {
            return Action::Apply(operation, span);
        }
        let mut operands = Vec::new();
        operation.collect_operands(&mut operands);
        let narrowed = operands.into_iter().filter(|operand| self.present_operands.contains(operand));
        let is_absent =
            narrowed.map(|operand| Condition::Compare(operand, Comparison::Equal, Operand::Constant(ABSENT)));
        Action::build_if(
            &Condition::disjoin(is_absent).negate(),
            Action::Apply(operation, span),
            Action::Apply(Operation::Prohibit, span),
        )
    }
}

//! Branches and sequences of actions.

use metaroute_policy::{Action, Comparison, ComponentId, ComponentKind, Operand, Operation};

use super::{Encoder, SymbolicValue};
use crate::circuit::Bit;

/// The result of an action. `value` is arbitrary if it is prohibited.
pub(super) struct Outcome {
    pub value: SymbolicValue,
    pub is_prohibited: Bit,
    /// Whether the measure decreased, and whether it increased. Selecting these by branch lets the solver reason
    /// about one operation at a time.
    changes: [Bit; 2],
}

/// If `action` only ever adds to a number, whether it saturates.
fn find_addition_mode(action: &Action) -> Option<bool> {
    let combine = |saturates, action| Some(find_addition_mode(action)? || saturates);
    match action {
        Action::Apply(Operation::Add { saturates, .. }, _) => Some(*saturates),
        Action::Apply(Operation::Keep | Operation::Prohibit, _) => Some(false),
        Action::Apply(..) => None,
        _ => action.list_children().try_fold(false, combine),
    }
}

impl Encoder<'_> {
    /// Encodes the `extend` action of component `id`.
    pub(super) fn encode_component(&mut self, action: &Action, id: ComponentId, value: &SymbolicValue) -> Outcome {
        let outcome = self.encode_action(action, id, value);
        for (actual, selected) in self.compare_measures(&outcome.value, value).into_iter().zip(outcome.changes) {
            self.circuit.require_equal(actual, selected);
        }
        outcome
    }

    fn compare_measures(&mut self, after: &SymbolicValue, before: &SymbolicValue) -> [Bit; 2] {
        [self.circuit.is_less(&after.measure, &before.measure), self.circuit.is_less(&before.measure, &after.measure)]
    }

    fn encode_action(&mut self, action: &Action, id: ComponentId, value: &SymbolicValue) -> Outcome {
        let is_number = matches!(self.layout.program.components[id].kind, ComponentKind::Number { .. });
        let can_share_adder = is_number && !value.measure.is_empty() && !matches!(action, Action::Apply(..));
        let Some(saturates) = can_share_adder.then(|| find_addition_mode(action)).flatten() else {
            return self.encode_branches(action, id, value);
        };
        // One adder serves all the branches: their addend is the result of the action on 0.
        let addend = self.encode_branches(action, id, &SymbolicValue { measure: Vec::new(), ..value.clone() });
        let mut result = value.clone();
        let overflows = self.apply_addition(id, &mut result, &addend.value.measure, saturates);
        let outcome = self.build_outcome(value, result, overflows);
        Outcome { is_prohibited: self.circuit.or(addend.is_prohibited, outcome.is_prohibited), ..outcome }
    }

    fn encode_branches(&mut self, action: &Action, id: ComponentId, value: &SymbolicValue) -> Outcome {
        let false_bit = self.circuit.false_bit;
        let unchanged = Outcome { value: value.clone(), is_prohibited: false_bit, changes: [false_bit; 2] };
        match action {
            _ if self.circuit.is_aborted() => unchanged,
            Action::If { branches, otherwise } => {
                let otherwise = self.encode_action(otherwise, id, value);
                branches.iter().rfold(otherwise, |otherwise, (condition, then)| {
                    let (condition, then) = (self.encode_condition(condition), self.encode_action(then, id, value));
                    self.select_outcome(condition, &then, &otherwise)
                })
            }
            Action::Match { operand, arms, default } => {
                let default = default.as_ref().map_or(unchanged, |default| self.encode_action(default, id, value));
                arms.iter().fold(default, |otherwise, (pattern, arm)| {
                    let is_match = self.compare_operands(*operand, Comparison::Equal, Operand::Constant(*pattern));
                    let then = self.encode_action(arm, id, value);
                    self.select_outcome(is_match, &then, &otherwise)
                })
            }
            Action::Steps(steps) => self.encode_steps(steps, id, unchanged),
            Action::Apply(Operation::Prohibit, _) => Outcome { is_prohibited: self.circuit.true_bit, ..unchanged },
            Action::Apply(operation, _) => {
                let mut result = unchanged.value;
                let fails = self.apply_operation(operation, id, &mut result);
                self.build_outcome(value, result, fails)
            }
        }
    }

    fn build_outcome(&mut self, before: &SymbolicValue, after: SymbolicValue, fails_if_present: Bit) -> Outcome {
        let is_prohibited = self.circuit.and(fails_if_present, !before.is_absent);
        Outcome { changes: self.compare_measures(&after, before), value: after, is_prohibited }
    }

    fn encode_steps(&mut self, steps: &[Action], id: ComponentId, unchanged: Outcome) -> Outcome {
        let before = unchanged.value.clone();
        let total = steps.iter().fold(unchanged, |previous, step| {
            let next = self.encode_action(step, id, &previous.value);
            let changes = [0, 1].map(|direction| self.circuit.or(previous.changes[direction], next.changes[direction]));
            Outcome { is_prohibited: self.circuit.or(previous.is_prohibited, next.is_prohibited), changes, ..next }
        });
        let changes = self.compare_measures(&total.value, &before);
        // The measure moves in a direction only if a step does, and it must if no other step moves it back.
        for (direction, opposite) in [(0, 1), (1, 0)] {
            self.circuit.add_clause(&[!changes[direction], total.changes[direction]]);
            self.circuit.add_clause(&[!total.changes[direction], total.changes[opposite], changes[direction]]);
        }
        Outcome { changes, ..total }
    }

    fn select_outcome(&mut self, condition: Bit, then: &Outcome, otherwise: &Outcome) -> Outcome {
        Outcome {
            value: self.select_value(condition, &then.value, &otherwise.value),
            is_prohibited: self.circuit.select_bit(condition, then.is_prohibited, otherwise.is_prohibited),
            changes: [0, 1].map(|direction| {
                self.circuit.select_bit(condition, then.changes[direction], otherwise.changes[direction])
            }),
        }
    }
}

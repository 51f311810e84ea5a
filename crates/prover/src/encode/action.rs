//! Branches and sequences of actions.

use metaroute_policy::{Comparison, ComponentId, ComponentKind, Operand, Operation};

use super::{Encoder, SymbolicValue};
use crate::circuit::Bit;
use crate::relaxation::{RelaxedAction, Test};
use crate::summary::Effect;

/// The result of an action. `value` is arbitrary if it is prohibited.
pub(super) struct Outcome {
    pub value: SymbolicValue,
    pub is_prohibited: Bit,
    /// Whether the measure decreased, and whether it increased. Selecting these by branch lets the solver reason
    /// about one operation at a time.
    changes: [Bit; 2],
}

/// If `action` only ever adds to a number, whether it saturates.
fn find_addition_mode(action: &RelaxedAction) -> Option<bool> {
    let combine = |saturates, action| Some(find_addition_mode(action)? || saturates);
    match action {
        RelaxedAction::FirstMatch(rules, otherwise) => {
            rules.iter().map(|(_, action)| action).chain([&**otherwise]).try_fold(false, combine)
        }
        RelaxedAction::Steps(steps) => steps.iter().try_fold(false, combine),
        RelaxedAction::Apply(Operation::Add { saturates, .. }) => Some(*saturates),
        RelaxedAction::Apply(Operation::Keep | Operation::Prohibit) => Some(false),
        RelaxedAction::Apply(_) | RelaxedAction::Omitted(_) => None,
    }
}

impl Encoder<'_> {
    /// Encodes the `extend` action of component `id`.
    pub(super) fn encode_component(
        &mut self,
        action: &RelaxedAction,
        id: ComponentId,
        value: &SymbolicValue,
    ) -> Outcome {
        let outcome = self.encode_action(action, id, value);
        for (actual, selected) in self.compare_measures(&outcome.value, value).into_iter().zip(outcome.changes) {
            self.circuit.require_equal(actual, selected);
        }
        outcome
    }

    fn compare_measures(&mut self, after: &SymbolicValue, before: &SymbolicValue) -> [Bit; 2] {
        [self.circuit.is_less(&after.measure, &before.measure), self.circuit.is_less(&before.measure, &after.measure)]
    }

    fn encode_action(&mut self, action: &RelaxedAction, id: ComponentId, value: &SymbolicValue) -> Outcome {
        let is_number = matches!(self.layout.program.components[id].kind, ComponentKind::Number { .. });
        let can_share_adder = is_number && !value.measure.is_empty() && !matches!(action, RelaxedAction::Apply(_));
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

    fn encode_branches(&mut self, action: &RelaxedAction, id: ComponentId, value: &SymbolicValue) -> Outcome {
        let false_bit = self.circuit.false_bit;
        let unchanged = Outcome { value: value.clone(), is_prohibited: false_bit, changes: [false_bit; 2] };
        match action {
            _ if self.circuit.is_aborted() => unchanged,
            RelaxedAction::FirstMatch(rules, otherwise) => {
                let otherwise = self.encode_action(otherwise, id, value);
                rules.iter().rfold(otherwise, |otherwise, (test, then)| {
                    if self.circuit.is_aborted() {
                        return otherwise;
                    }
                    let (holds, then) = (self.encode_test(*test), self.encode_action(then, id, value));
                    self.select_outcome(holds, &then, &otherwise)
                })
            }
            RelaxedAction::Steps(steps) => self.encode_steps(steps, id, unchanged),
            RelaxedAction::Omitted(effect) => self.encode_omitted_action(*effect, id, value),
            RelaxedAction::Apply(Operation::Prohibit) => Outcome { is_prohibited: self.circuit.true_bit, ..unchanged },
            RelaxedAction::Apply(operation) => {
                let mut result = unchanged.value;
                let fails = self.apply_operation(operation, id, &mut result);
                self.build_outcome(value, result, fails)
            }
        }
    }

    fn encode_test(&mut self, test: Test) -> Bit {
        match test {
            Test::Condition(condition) => self.encode_condition(condition),
            Test::Equal(operand, value) => self.compare_operands(operand, Comparison::Equal, Operand::Constant(value)),
            Test::Omitted => {
                let holds = self.circuit.create_bit();
                self.runs_omitted_rule = self.circuit.or(self.runs_omitted_rule, holds);
                holds
            }
        }
    }

    /// An unconstrained weight, which is prohibited unless `effect` allows it.
    fn encode_omitted_action(&mut self, effect: Effect, id: ComponentId, before: &SymbolicValue) -> Outcome {
        // The input is wide enough for every weight of the component.
        let mut after = self.encode_input(id).clone();
        let is_absent = self.layout.program.components[id].absent.map(|_| &mut after.is_absent);
        for bit in after.measure.iter_mut().chain(&mut after.members).chain(is_absent) {
            *bit = self.circuit.create_bit();
        }
        let is_prohibited = match effect {
            Effect::Worsens => !self.is_component_better(id, before, &after),
            Effect::NeverImproves => self.is_component_better(id, &after, before),
            Effect::MayImprove => self.circuit.false_bit,
        };
        Outcome { changes: self.compare_measures(&after, before), value: after, is_prohibited }
    }

    fn build_outcome(&mut self, before: &SymbolicValue, after: SymbolicValue, fails_if_present: Bit) -> Outcome {
        let is_prohibited = self.circuit.and(fails_if_present, !before.is_absent);
        Outcome { changes: self.compare_measures(&after, before), value: after, is_prohibited }
    }

    fn encode_steps(&mut self, steps: &[RelaxedAction], id: ComponentId, unchanged: Outcome) -> Outcome {
        let before = unchanged.value.clone();
        let total = steps.iter().fold(unchanged, |previous, step| {
            if self.circuit.is_aborted() {
                return previous;
            }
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

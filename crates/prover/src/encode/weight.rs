//! Input weights, and the order of weights.

use metaroute_policy::{AbsentRank, ComponentId, ComponentKind, Operand, Preference};

use super::{Encoder, RouteIndex, SymbolicValue};
use crate::circuit::{Bit, Word};

/// The weight of one component before extension.
pub(super) struct Input {
    pub value: SymbolicValue,
    /// The number of members that equal no probe.
    pub other_count: Word,
}

impl Encoder<'_> {
    pub(super) fn get_input_key(&self, route: RouteIndex, id: ComponentId) -> (RouteIndex, ComponentId) {
        (if self.components.contains(&id) { route } else { 0 }, id)
    }

    /// The weight of component `id` of the current route, which ranges over all weights of the component.
    pub(super) fn encode_input(&mut self, id: ComponentId) -> &SymbolicValue {
        let key = self.get_input_key(self.route, id);
        if !self.inputs.contains_key(&key) {
            let mut input = self.create_input(id);
            for &(selector, arm) in &self.layout.activations[id] {
                let (selector, best) = (self.encode_input(selector).clone(), self.encode_best_value(id));
                let is_active = self.circuit.has_value(&selector.measure, arm);
                input.value = self.select_value(is_active, &input.value, &best);
                input.other_count = self.circuit.select_word(is_active, &input.other_count, &[]);
            }
            self.inputs.insert(key, input);
        }
        &self.inputs[&key].value
    }

    fn create_input(&mut self, id: ComponentId) -> Input {
        let component = &self.layout.program.components[id];
        let is_absent = if component.absent.is_some() { self.circuit.create_bit() } else { self.circuit.false_bit };
        let measure = match &component.kind {
            ComponentKind::Ranked(values) => {
                let word = self.circuit.create_word(self.layout.program.symbols.len() as u64 - 1);
                let is_valid = self.circuit.is_among(&word, values.iter().copied());
                self.circuit.add_clause(&[is_valid]);
                word
            }
            ComponentKind::Number { max, .. } => self.circuit.create_word(*max),
            ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } => {
                return self.create_collection(id, &members.domain, is_absent);
            }
        };
        self.prefer_small(&measure, 0);
        Input { value: SymbolicValue { is_absent, measure, members: Vec::new() }, other_count: Word::new() }
    }

    /// The scalar `value`, `ABSENT`, or for 0 the empty set or sequence.
    pub(super) fn encode_constant_weight(&mut self, id: ComponentId, value: u64) -> SymbolicValue {
        let members = vec![self.circuit.false_bit; self.layout.probes[id].len()];
        SymbolicValue { members, ..self.encode_operand(Operand::Constant(value)) }
    }

    fn encode_best_value(&mut self, id: ComponentId) -> SymbolicValue {
        let component = &self.layout.program.components[id];
        let best = component.get_best_value();
        self.encode_constant_weight(id, component.measure_value(&best))
    }

    pub(super) fn select_value(
        &mut self,
        condition: Bit,
        then: &SymbolicValue,
        otherwise: &SymbolicValue,
    ) -> SymbolicValue {
        SymbolicValue {
            is_absent: self.circuit.select_bit(condition, then.is_absent, otherwise.is_absent),
            measure: self.circuit.select_word(condition, &then.measure, &otherwise.measure),
            members: self.circuit.select_word(condition, &then.members, &otherwise.members),
        }
    }

    /// Whether the weight `left` of the sub-expression ranks strictly better than `right`.
    pub(crate) fn is_better(&mut self, left: &[SymbolicValue], right: &[SymbolicValue]) -> Bit {
        self.components.clone().zip(left.iter().zip(right)).rfold(
            self.circuit.false_bit,
            |is_rest_better, (id, (left, right))| {
                let (is_better, is_worse) =
                    (self.is_component_better(id, left, right), self.is_component_better(id, right, left));
                // Implied, but it saves the solver a proof over all the bits.
                self.circuit.add_clause(&[!is_better, !is_worse]);
                let wins_tie = self.circuit.and(!is_worse, is_rest_better);
                self.circuit.or(is_better, wins_tie)
            },
        )
    }

    pub(super) fn is_component_better(&mut self, id: ComponentId, left: &SymbolicValue, right: &SymbolicValue) -> Bit {
        let (component, circuit) = (&self.layout.program.components[id], &mut self.circuit);
        let if_present = match &component.kind {
            ComponentKind::Ranked(values) => {
                let [left, right] =
                    [left, right].map(|value| circuit.look_up(&value.measure, values.iter().copied().zip(0..), 0));
                circuit.is_less(&left, &right)
            }
            ComponentKind::Number { preference: Preference::Larger, .. } => {
                circuit.is_less(&right.measure, &left.measure)
            }
            _ => circuit.is_less(&left.measure, &right.measure),
        };
        let if_absent = if component.absent == Some(AbsentRank::Best) { !right.is_absent } else { !left.is_absent };
        let is_either_absent = circuit.or(left.is_absent, right.is_absent);
        circuit.select_bit(is_either_absent, if_absent, if_present)
    }
}

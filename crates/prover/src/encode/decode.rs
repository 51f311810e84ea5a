//! Reads a solution of the circuit as concrete values.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_policy::{ABSENT, ComponentId, ComponentKind, ComponentValue, Domain, Operand, Value, Weight};

use super::weight::Input;
use super::{Encoder, RouteIndex};
use crate::Violation;
use crate::prefix_classes::DEFAULT_PREFIX;

/// The size of the largest tag set that is built for a witness.
const MAX_MEMBER_COUNT: u64 = 1 << 17;

impl Encoder<'_> {
    /// The solution of the last query, or `None` if it has a tag set that is too large to build.
    pub(crate) fn decode_solution(&self) -> Option<Violation> {
        let program = self.layout.program;
        let decode_weight = |route| {
            (0..program.components.len()).map(|id| self.decode_component(route, id)).collect::<Option<_>>().map(Weight)
        };
        let weights = (0..=self.route).map(decode_weight).collect::<Option<_>>()?;
        let attributes: BTreeMap<_, _> =
            self.attributes.keys().map(|&operand| (operand, self.decode_operand(operand))).collect();
        let choice = self.prefix_choices.iter().find(|(is_selected, _)| self.circuit.read_bit(*is_selected));
        Some(Violation {
            weights,
            attributes,
            path: Vec::new(),
            prefix: choice.map_or(DEFAULT_PREFIX, |&(_, prefix)| prefix),
        })
    }

    fn decode_operand(&self, operand: Operand) -> Value {
        match operand {
            Operand::Constant(value) => value,
            _ if self.circuit.read_bit(self.attributes[&operand].is_absent) => ABSENT,
            _ => self.circuit.read_word(&self.attributes[&operand].measure),
        }
    }

    fn decode_component(&self, route: RouteIndex, id: ComponentId) -> Option<ComponentValue> {
        let component = &self.layout.program.components[id];
        let Some(input) = self.inputs.get(&self.get_input_key(route, id)) else {
            return Some(component.get_best_value());
        };
        let measure = self.circuit.read_word(&input.value.measure);
        Some(match &component.kind {
            _ if self.circuit.read_bit(input.value.is_absent) => ComponentValue::Absent,
            ComponentKind::Ranked(_) | ComponentKind::Number { .. } => ComponentValue::Scalar(measure),
            ComponentKind::Tags { members, .. } => {
                ComponentValue::Set(self.decode_members(id, input, &members.domain)?)
            }
            ComponentKind::Sequence { members, .. } => {
                let mut sequence = Vec::from_iter(self.decode_members(id, input, &members.domain)?);
                sequence.resize(measure as usize, sequence.last().copied().unwrap_or_default());
                ComponentValue::Sequence(sequence)
            }
        })
    }

    fn decode_members(&self, id: ComponentId, input: &Input, domain: &Domain) -> Option<BTreeSet<Value>> {
        let other_count =
            Some(self.circuit.read_word(&input.other_count)).filter(|&count| count <= MAX_MEMBER_COUNT)?;
        let probe_values = self.layout.probes[id].iter().map(|&probe| self.decode_operand(probe));
        let probes: BTreeMap<_, _> =
            probe_values.zip(input.value.members.iter().map(|&bit| self.circuit.read_bit(bit))).collect();
        let candidates: Box<dyn Iterator<Item = Value>> = match domain {
            Domain::Integer { min, max } => Box::new(*min..=*max),
            Domain::Enum(values) => Box::new(values.iter().copied()),
            Domain::Symbol { .. } => Box::new(self.layout.program.symbols.len() as Value..),
        };
        let others = candidates.filter(|candidate| !probes.contains_key(candidate)).take(other_count as usize);
        Some(probes.iter().filter_map(|(&value, is_member)| is_member.then_some(value)).chain(others).collect())
    }
}

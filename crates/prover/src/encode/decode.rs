//! Reads a solution of the circuit as concrete values.

use std::collections::{BTreeMap, BTreeSet};

use metaroute_policy::{ABSENT, ComponentId, ComponentKind, ComponentValue, Domain, Operand, Source, Value, Weight};

use super::weight::Input;
use super::{Encoder, RouteIndex};
use crate::Violation;
use crate::prefix_classes::DEFAULT_PREFIX;
use crate::violation::AssumedData;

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
            assumed_data: None,
            prefix: choice.map_or(DEFAULT_PREFIX, |&(_, prefix)| prefix),
        })
    }

    /// Makes `candidate`, the solution of the last query, assume that solution's results for the tests of the prefix.
    pub(crate) fn assume_data(&self, candidate: &mut Violation) {
        let lists = self.prefix_lists.iter().filter(|&(_, &is_member)| self.circuit.read_bit(is_member));
        let containing_lists: BTreeSet<_> = lists.map(|(&list, _)| list).collect();
        let mut authorized_origins = BTreeSet::new();
        for &(table, source, ref origin, result) in &self.origin_tests {
            if !containing_lists.contains(&table) || !self.circuit.read_bit(result) {
                continue;
            }
            let mut asn = Some(self.circuit.read_word(&origin.measure));
            if let Source::Route(id) = source
                && let ComponentValue::Set(tags) = &mut candidate.weights[0].0[id]
                && let ComponentKind::Tags { members, .. } = &self.layout.program.components[id].kind
            {
                asn = tags.first().copied().or_else(|| self.list_other_members((0, id), &members.domain).next());
                tags.extend(asn);
            }
            authorized_origins.extend(asn.map(|asn| (table, asn)));
        }
        candidate.assumed_data = Some(Box::new(AssumedData { containing_lists, authorized_origins }));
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
        let key = self.get_input_key(route, id);
        let Some(input) = self.inputs.get(&key) else {
            return Some(component.get_best_value());
        };
        let measure = self.circuit.read_word(&input.value.measure);
        Some(match &component.kind {
            _ if self.circuit.read_bit(input.value.is_absent) => ComponentValue::Absent,
            ComponentKind::Ranked(_) | ComponentKind::Number { .. } => ComponentValue::Scalar(measure),
            ComponentKind::Tags { members, .. } => {
                ComponentValue::Set(self.decode_members(key, input, &members.domain)?)
            }
            ComponentKind::Sequence { members, .. } => {
                let mut sequence = Vec::from_iter(self.decode_members(key, input, &members.domain)?);
                sequence.resize(measure as usize, sequence.last().copied().unwrap_or_default());
                ComponentValue::Sequence(sequence)
            }
        })
    }

    fn decode_members(
        &self,
        key @ (_, id): (RouteIndex, ComponentId),
        input: &Input,
        domain: &Domain,
    ) -> Option<BTreeSet<Value>> {
        let other_count =
            Some(self.circuit.read_word(&input.other_count)).filter(|&count| count <= MAX_MEMBER_COUNT)?;
        let probes = self.layout.probes[id].iter().zip(&input.value.members);
        let members =
            probes.filter(|&(_, &bit)| self.circuit.read_bit(bit)).map(|(&probe, _)| self.decode_operand(probe));
        Some(members.chain(self.list_other_members(key, domain).take(other_count as usize)).collect())
    }

    /// The values of `domain` that equal no probe of component `id`, and match no pattern that the solution excludes.
    fn list_other_members<'a>(
        &'a self,
        key @ (_, id): (RouteIndex, ComponentId),
        domain: &'a Domain,
    ) -> impl Iterator<Item = Value> + 'a {
        let probes: BTreeSet<_> = self.layout.probes[id].iter().map(|&probe| self.decode_operand(probe)).collect();
        let candidates: Box<dyn Iterator<Item = Value>> = match domain {
            &Domain::Integer { min, max } => {
                let first = self.skip_unmatched_ranges(key, min);
                let values =
                    std::iter::successors(Some(first), move |value| Some(self.skip_unmatched_ranges(key, value + 1)));
                Box::new(values.take_while(move |&value| value <= max))
            }
            Domain::Enum(values) => Box::new(values.iter().copied()),
            Domain::Symbol { .. } => Box::new(self.layout.program.symbols.len() as Value..),
        };
        candidates.filter(move |candidate| !probes.contains(candidate))
    }
}

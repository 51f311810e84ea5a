//! Patterns that match members of a tag set or sequence.
//!
//! A few values at the bounds of each pattern are probes, so that a solution can show a match. One more bit stands for a
//! match among all other members. That keeps the proof sound, and the solver avoids it if it can.

use metaroute_policy::{ComponentId, ComponentKind, Domain, MemberPattern, Operand, Program, Value};

use super::{Encoder, SymbolicValue};
use crate::circuit::Bit;

/// The number of ranges, or of matching symbols, at each end of a pattern that supply probes.
const MAX_SAMPLE_COUNT: usize = 4;

/// Returns values just inside and just outside `pattern`.
pub(super) fn list_pattern_probes(program: &Program, pattern: &MemberPattern) -> Vec<Operand> {
    let samples =
        |count: usize| (0..count).filter(move |&index| index < MAX_SAMPLE_COUNT || index + MAX_SAMPLE_COUNT >= count);
    let values: Vec<_> = match pattern {
        MemberPattern::Integers(ranges) => {
            let list_bounds = |[first, last]: [Value; 2]| [first.saturating_sub(1), first, last, last + 1];
            samples(ranges.len()).flat_map(|index| list_bounds(ranges[index])).collect()
        }
        MemberPattern::Communities(_) => {
            let matches = list_matching_symbols(program, pattern);
            samples(matches.len()).map(|index| matches[index]).collect()
        }
    };
    values.into_iter().map(Operand::Constant).collect()
}

fn list_matching_symbols(program: &Program, pattern: &MemberPattern) -> Vec<Value> {
    (0..program.symbols.len() as Value).filter(|&symbol| program.is_match(pattern, symbol)).collect()
}

impl Encoder<'_> {
    /// Whether the component `id` of the current route has a member that `pattern` matches.
    pub(super) fn encode_match(&mut self, id: ComponentId, pattern: &MemberPattern) -> Bit {
        let key = (self.get_input_key(self.route, id), pattern.clone());
        if let Some(&bit) = self.matches.get(&key) {
            return bit;
        }
        let (value, has_other_match) = (self.encode_input(id).clone(), self.circuit.create_bit());
        if !matches!(self.layout.program.components[id].kind, ComponentKind::Tags { default_cost: 0, .. }) {
            // Such a member is a symbol of the link that the policy does not name, or is among the counted others.
            let probes = self.layout.probes[id].iter().zip(&value.members);
            let mut reasons: Vec<_> =
                probes.filter(|(probe, _)| probe.get_attribute().is_some()).map(|(_, &bit)| bit).collect();
            reasons.extend([!has_other_match, self.circuit.is_above(&self.inputs[&key.0].other_count, 0)]);
            self.circuit.add_clause(&reasons);
        }
        self.preferences.push(!has_other_match);
        let mut reasons = vec![has_other_match];
        for (&probe, &is_member) in self.layout.probes[id].iter().zip(&value.members) {
            let is_match = self.match_operand(probe, pattern);
            reasons.push(self.circuit.and(is_member, is_match));
        }
        let has_match = self.circuit.any(reasons);
        *self.matches.entry(key).or_insert(self.circuit.and(!value.is_absent, has_match))
    }

    /// Requires that an input which matches a pattern also matches each pattern that includes it. The cost is quadratic.
    pub(crate) fn require_pattern_inclusions(&mut self) {
        for ((input, pattern), &bit) in &self.matches {
            for ((wider_input, wider), &wider_bit) in &self.matches {
                if input == wider_input && bit != wider_bit && wider.includes(pattern) {
                    self.circuit.add_clause(&[!bit, wider_bit]);
                }
            }
        }
    }

    pub(super) fn remove_matches(&mut self, id: ComponentId, value: &mut SymbolicValue, pattern: &MemberPattern) {
        for (&probe, is_member) in self.layout.probes[id].iter().zip(&mut value.members) {
            let is_match = self.match_operand(probe, pattern);
            *is_member = self.circuit.and(*is_member, !is_match);
        }
    }

    /// It is false for a symbol that the policy does not name.
    fn match_operand(&mut self, operand: Operand, pattern: &MemberPattern) -> Bit {
        let program = self.layout.program;
        if let Operand::Constant(value) = operand {
            return self.circuit.get_constant(program.is_match(pattern, value));
        }
        let measure = self.encode_operand(operand).measure;
        let MemberPattern::Integers(ranges) = pattern else {
            return self.circuit.is_among(&measure, list_matching_symbols(program, pattern));
        };
        let tests: Vec<_> =
            ranges.iter().map(|&[min, max]| self.is_in_domain(&measure, &Domain::Integer { min, max })).collect();
        self.circuit.any(tests)
    }

    /// Returns the first integer from `value` that no pattern matches for which the solution has no match in `route`.
    pub(super) fn skip_unmatched_ranges(&self, (route, id): (usize, ComponentId), mut value: Value) -> Value {
        let unmatched =
            self.matches.iter().filter(|((key, _), bit)| *key == (route, id) && !self.circuit.read_bit(**bit));
        while let Some([_, last]) = unmatched.clone().find_map(|((_, pattern), _)| pattern.find_integer_range(value)) {
            value = last + 1;
        }
        value
    }
}

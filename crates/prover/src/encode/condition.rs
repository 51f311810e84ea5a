//! Attributes, prefixes and conditions.

use metaroute_policy::{ABSENT, Comparison, Condition, Domain, Operand, Source};

use super::{Encoder, SymbolicValue};
use crate::circuit::Bit;
use crate::prefix_classes::{PrefixClass, list_prefix_classes};

impl Encoder<'_> {
    pub(super) fn encode_operand(&mut self, operand: Operand) -> SymbolicValue {
        match (operand, self.attributes.get(&operand)) {
            (_, Some(value)) => value.clone(),
            (Operand::Constant(value), _) => SymbolicValue {
                is_absent: self.circuit.get_constant(value == ABSENT),
                measure: self.circuit.build_constant(if value == ABSENT { 0 } else { value }),
                members: Vec::new(),
            },
            _ => self.create_attribute(operand),
        }
    }

    fn create_attribute(&mut self, operand: Operand) -> SymbolicValue {
        let (program, id) = (self.layout.program, operand.get_attribute().expect("the operand is not a constant"));
        let (attribute, named_count) = (&program.attributes[id], program.symbols.len() as u64);
        let measure = self.circuit.create_word(match &attribute.domain {
            Domain::Integer { max, .. } => *max,
            Domain::Enum(_) => named_count - 1,
            // Enough symbols that the policy does not name for every operand to have its own.
            Domain::Symbol { .. } => named_count + 2 * program.attributes.len() as u64,
        });
        let is_valid = self.is_in_domain(&measure, &attribute.domain);
        self.circuit.add_clause(&[is_valid]);
        let is_absent = if attribute.is_optional { self.circuit.create_bit() } else { self.circuit.false_bit };
        let value = SymbolicValue { is_absent, measure, members: Vec::new() };
        match attribute.domain {
            Domain::Integer { min, .. } => self.prefer_small(&value.measure, min),
            Domain::Symbol { .. } => {
                self.preferences.push(!self.circuit.is_less(&value.measure, &self.circuit.build_constant(named_count)))
            }
            Domain::Enum(_) => {}
        }
        // The two ends of a link never have the same name, and always have the same value of a `symbol(1)`.
        let is_name = attribute.name == "name";
        if matches!(operand, Operand::Neighbor(_)) && (is_name || attribute.domain == Domain::Symbol { capacity: 1 }) {
            let router_value = self.encode_operand(Operand::Router(id));
            let is_same = self.circuit.is_equal(&value.measure, &router_value.measure);
            self.circuit.add_clause(&[if is_name { !is_same } else { is_same }]);
        }
        self.attributes.insert(operand, value.clone());
        value
    }

    pub(super) fn prefer_small(&mut self, word: &[Bit], min: u64) {
        for margin in [0, 1, 7, 255, 65_535] {
            self.preferences.push(!self.circuit.is_above(word, min + margin));
        }
    }

    pub(super) fn is_in_domain(&mut self, word: &[Bit], domain: &Domain) -> Bit {
        match domain {
            Domain::Integer { min, max } => {
                let violations =
                    [self.circuit.is_less(word, &self.circuit.build_constant(*min)), self.circuit.is_above(word, *max)];
                !self.circuit.any(violations)
            }
            Domain::Enum(values) => self.circuit.is_among(word, values.iter().copied()),
            Domain::Symbol { .. } => self.circuit.true_bit,
        }
    }

    pub(super) fn encode_condition(&mut self, condition: &Condition) -> Bit {
        match condition {
            _ if self.circuit.is_aborted() => self.circuit.true_bit,
            Condition::Constant(value) => self.circuit.get_constant(*value),
            Condition::Not(operand) => !self.encode_condition(operand),
            Condition::All(operands) | Condition::Any(operands) => {
                let bits: Vec<_> = operands.iter().map(|operand| self.encode_condition(operand)).collect();
                if matches!(condition, Condition::All(_)) { self.circuit.all(bits) } else { self.circuit.any(bits) }
            }
            Condition::Compare(left, comparison, right) => self.compare_operands(*left, *comparison, *right),
            Condition::In(operand, values) => {
                let is_value = |&value| self.compare_operands(*operand, Comparison::Equal, Operand::Constant(value));
                let matches: Vec<_> = values.iter().map(is_value).collect();
                self.circuit.any(matches)
            }
            Condition::PrefixIn(list) => *self.prefix_lists.entry(*list).or_insert_with(|| self.circuit.create_bit()),
            &Condition::Authorizes(list, source) => {
                let origin = match source {
                    Source::Route(id) => self.encode_input(id).clone(),
                    Source::Operand(operand) => self.encode_operand(operand),
                };
                let (is_covered, result) =
                    (self.encode_condition(&Condition::PrefixIn(list)), self.circuit.create_bit());
                self.circuit.add_clause(&[!result, !origin.is_absent]);
                self.origin_tests.push((list, source, origin, result));
                self.circuit.and(is_covered, result)
            }
            Condition::RouteCompare(id, comparison, operand) => {
                let (left, right) = (self.encode_input(*id).clone(), self.encode_operand(*operand));
                self.compare_values(&left, *comparison, &right)
            }
            Condition::RouteMatches(id, pattern) => self.encode_match(*id, pattern),
            Condition::RouteHas(id, operand) => {
                let probe = self.layout.find_probe(*id, *operand);
                let value = self.encode_input(*id);
                let (is_absent, is_member) = (value.is_absent, value.members[probe]);
                self.circuit.and(!is_absent, is_member)
            }
        }
    }

    pub(super) fn compare_operands(&mut self, left: Operand, comparison: Comparison, right: Operand) -> Bit {
        if let (Operand::Constant(left), Operand::Constant(right)) = (left, right) {
            return self.circuit.get_constant(comparison.evaluate(left, right));
        }
        let (left, right) = (self.encode_operand(left), self.encode_operand(right));
        self.compare_values(&left, comparison, &right)
    }

    fn compare_values(&mut self, left: &SymbolicValue, comparison: Comparison, right: &SymbolicValue) -> Bit {
        let circuit = &mut self.circuit;
        let (if_present, if_absent) = match comparison {
            Comparison::Equal => {
                (circuit.is_equal(&left.measure, &right.measure), circuit.and(left.is_absent, right.is_absent))
            }
            Comparison::NotEqual => return !self.compare_values(left, Comparison::Equal, right),
            Comparison::Less => (circuit.is_less(&left.measure, &right.measure), circuit.false_bit),
            Comparison::LessOrEqual => (!circuit.is_less(&right.measure, &left.measure), circuit.false_bit),
            Comparison::Greater => return self.compare_values(right, Comparison::Less, left),
            Comparison::GreaterOrEqual => return self.compare_values(right, Comparison::LessOrEqual, left),
        };
        let is_either_absent = circuit.or(left.is_absent, right.is_absent);
        circuit.select_bit(is_either_absent, if_absent, if_present)
    }

    /// Restricts the prefix-list bits to the combinations that some prefix has.
    pub(super) fn refine_prefix(&mut self) -> bool {
        if self.prefix_lists.is_empty() || !self.prefix_choices.is_empty() {
            return false;
        }
        let mut lists: Vec<_> =
            self.prefix_lists.keys().map(|&id| self.layout.program.prefix_lists[id].clone()).collect();
        let mut member_bits: Vec<_> = self.prefix_lists.values().copied().collect();
        for (table, source, origin, result) in std::mem::take(&mut self.origin_tests) {
            let mut matches = Vec::new();
            for (asn, list) in self.layout.program.prefix_lists[table].split_by_origin() {
                let is_origin = match source {
                    Source::Route(id) if !origin.members.is_empty() => {
                        origin.members[self.layout.find_probe(id, Operand::Constant(asn.into()))]
                    }
                    _ => self.circuit.is_equal(&origin.measure, &self.circuit.build_constant(asn.into())),
                };
                let is_member = self.circuit.create_bit();
                matches.push(self.circuit.all([!origin.is_absent, is_origin, is_member]));
                member_bits.push(is_member);
                lists.push(list);
            }
            let is_authorized = self.circuit.any(matches);
            self.circuit.require_equal(result, is_authorized);
        }
        let charge_work = |work| {
            self.circuit.request_count += work;
            (!self.circuit.is_aborted()).then_some(())
        };
        let Some(classes) = list_prefix_classes(&lists, charge_work) else { return false };
        let class_index = self.circuit.create_word(classes.len() as u64 - 1);
        let mut selectors_by_list = vec![Vec::new(); lists.len()];
        for (index, PrefixClass { lists, prefix }) in (0..).zip(classes) {
            let is_selected = self.circuit.has_value(&class_index, index);
            lists.iter().for_each(|&list| selectors_by_list[list].push(is_selected));
            self.prefix_choices.push((is_selected, prefix));
        }
        for (&is_member, selectors) in member_bits.iter().zip(selectors_by_list) {
            let is_any_selected = self.circuit.any(selectors);
            self.circuit.require_equal(is_member, is_any_selected);
        }
        true
    }
}

//! Primitive actions. This mirrors the reference evaluator.

use metaroute_policy::{ABSENT, Comparison, ComponentId, ComponentKind, Operand, Operation};

use super::arithmetic::Function;
use super::{Encoder, SymbolicValue};
use crate::circuit::{Bit, Circuit};

impl Encoder<'_> {
    /// Updates `value`, and returns whether a weight that is not absent is prohibited.
    pub(super) fn apply_operation(&mut self, operation: &Operation, id: ComponentId, value: &mut SymbolicValue) -> Bit {
        match *operation {
            Operation::Keep | Operation::Prohibit => {}
            Operation::Clear => *value = self.encode_constant_weight(id, ABSENT),
            Operation::Set(operand) => *value = self.encode_operand(operand),
            Operation::SetMembers(ref members) => *value = self.encode_members(id, members),
            Operation::Map(ref pairs) => {
                let is_listed = self.circuit.is_among(&value.measure, pairs.iter().map(|&(from, _)| from));
                value.measure = self.circuit.look_up(&value.measure, pairs.iter().copied(), 0);
                return !is_listed;
            }
            Operation::Add { operand, saturates } => {
                let addend = self.encode_operand(operand).measure;
                return self.apply_addition(id, value, &addend, saturates);
            }
            Operation::Minimum(operand) | Operation::Maximum(operand) => {
                let function =
                    if matches!(operation, Operation::Minimum(_)) { Function::Minimum } else { Function::Maximum };
                let bound = self.encode_operand(operand).measure;
                value.measure = self.encode_extremum(id, function, &value.measure, &bound);
            }
            Operation::Multiply { operand, scale } => {
                let factor = self.encode_operand(operand).measure;
                value.measure = self.encode_product(id, &value.measure, &factor, scale);
            }
            Operation::Insert(tag) => self.change_tag(id, value, tag, true),
            Operation::Remove(tag) => self.change_tag(id, value, tag, false),
            Operation::RemoveMatching(ref pattern) => self.remove_matches(id, value, pattern),
            Operation::Prepend { operand, count, .. } => return self.apply_prepend(id, value, operand, count),
        }
        self.circuit.false_bit
    }

    fn encode_members(&mut self, id: ComponentId, members: &[Operand]) -> SymbolicValue {
        let mut value = self.encode_constant_weight(id, 0);
        members.iter().for_each(|&member| self.change_tag(id, &mut value, member, true));
        if matches!(self.layout.program.components[id].kind, ComponentKind::Sequence { .. }) {
            value.measure = self.circuit.build_constant(members.len() as u64);
        }
        value
    }

    /// Adds to a number, or to the length of a sequence.
    pub(super) fn apply_addition(
        &mut self,
        id: ComponentId,
        value: &mut SymbolicValue,
        addend: &[Bit],
        saturates: bool,
    ) -> Bit {
        let (ComponentKind::Number { max, .. } | ComponentKind::Sequence { max_length: max, .. }) =
            self.layout.program.components[id].kind
        else {
            unreachable!("only numbers and sequences have a maximum")
        };
        let mut sum = self.encode_sum(id, &value.measure, addend);
        let overflows = self.circuit.is_above(&sum, max);
        if saturates {
            sum = self.encode_extremum(id, Function::Minimum, &sum, &self.circuit.build_constant(max));
        }
        value.measure = Circuit::truncate_word(sum, max);
        if saturates { self.circuit.false_bit } else { overflows }
    }

    fn apply_prepend(&mut self, id: ComponentId, value: &mut SymbolicValue, member: Operand, count: Operand) -> Bit {
        let is_simple =
            matches!(self.layout.program.components[id].kind, ComponentKind::Sequence { is_simple: true, .. });
        let was_member = value.members[self.layout.find_probe(id, member)];
        let is_added = self.compare_operands(count, Comparison::Greater, Operand::Constant(0));
        let is_member = self.circuit.or(was_member, is_added);
        self.set_membership(id, value, member, is_member);
        let is_loop = self.circuit.all([self.circuit.get_constant(is_simple), was_member, is_added]);
        let count = self.encode_operand(count).measure;
        let is_too_long = self.apply_addition(id, value, &count, false);
        self.circuit.or(is_loop, is_too_long)
    }
}

//! The attribute values that some rules cannot tell apart.
//!
//! 64 rules of the form `link.delay_us > N` have 65 results, however many delays the links have.

use std::hash::Hasher;

use super::list::{Item, List};
use super::term::{ActionKind, ActionTerm, ConditionKind, ConditionTerm, InputMask, get_input_bit};
use crate::{ABSENT, Operand, Value};

#[derive(Debug, Default)]
pub(super) struct ValueClasses {
    /// The attributes of which every value may give another result.
    pub(super) exact_inputs: InputMask,
    others: Vec<Partition>,
}

/// Each of `members` is a class, and so are the other values between two of `bounds`. Both are sorted.
#[derive(Debug)]
struct Partition {
    operand: Operand,
    members: Vec<Value>,
    bounds: Vec<Value>,
}

impl ValueClasses {
    pub(super) fn new<'a>(items: impl Iterator<Item = &'a impl Item>) -> Self {
        let mut classes = Self::default();
        items.for_each(|item| classes.visit_item(item));
        classes.others.retain(|partition| get_input_bit(partition.operand) & classes.exact_inputs == 0);
        for values in classes.others.iter_mut().flat_map(|partition| [&mut partition.members, &mut partition.bounds]) {
            values.sort_unstable();
            values.dedup();
        }
        classes
    }

    /// Hashes the class of each attribute that is not among `exact_inputs`.
    #[inline]
    pub(super) fn hash_classes(&self, read: impl Fn(Operand) -> Value, state: &mut impl Hasher) {
        for Partition { operand, members, bounds } in &self.others {
            let value = read(*operand);
            let find_range = |_| members.len() + bounds.partition_point(|&bound| bound <= value);
            state.write_u32(members.binary_search(&value).unwrap_or_else(find_range) as u32);
        }
    }

    fn load_partition(&mut self, operand: Operand) -> &mut Partition {
        let index = self.others.iter().position(|partition| partition.operand == operand).unwrap_or_else(|| {
            self.others.push(Partition { operand, members: Vec::new(), bounds: Vec::new() });
            self.others.len() - 1
        });
        &mut self.others[index]
    }

    fn visit_item(&mut self, item: &impl Item) {
        self.visit_condition(item.condition());
        item.action().into_iter().for_each(|action| self.visit_action(action));
    }

    /// A long list has classes of its own.
    fn visit_list(&mut self, list: &List<impl Item>) {
        match list {
            List::Short(items) => items.iter().for_each(|item| self.visit_item(item)),
            List::Long(_) => self.exact_inputs |= list.summarize_items().0,
        }
    }

    fn visit_condition(&mut self, term: &ConditionTerm) {
        match term.kind {
            _ if term.inputs & !self.exact_inputs == 0 => {}
            ConditionKind::In(operand, ref values) => self.load_partition(operand).members.extend(values),
            ConditionKind::Compare(operand, _, Operand::Constant(bound)) => {
                self.load_partition(operand).bounds.extend([bound, bound.saturating_add(1), ABSENT])
            }
            ConditionKind::Not(ref operand) => self.visit_condition(operand),
            ConditionKind::Differs(ref operands) => operands.iter().for_each(|operand| self.visit_condition(operand)),
            ConditionKind::Junction { ref operands, .. } => self.visit_list(operands),
            _ => self.exact_inputs |= term.inputs,
        }
    }

    fn visit_action(&mut self, term: &ActionTerm) {
        match &term.kind {
            ActionKind::Rules { rules, otherwise, .. } if term.inputs & !self.exact_inputs != 0 => {
                self.visit_list(rules);
                self.visit_action(otherwise);
            }
            _ => self.exact_inputs |= term.inputs,
        }
    }
}

//! Lets the reference evaluator skip the rules of a long list that cannot apply to a link or origination.

use std::sync::Arc;

use foldhash::HashMap;

use crate::rule_index::{Form, Input, MIN_INDEXED_COUNT, RuleIndex};
use crate::{
    Action, Comparison, Condition, Context, Operand, Policy, PrefixListId, Prohibition, RuleIndexes, Value, Weight,
};

/// Gives the same results as [`crate::Program::originate`] and [`crate::Program::extend`].
pub struct GuardIndex {
    policy: Arc<Policy>,
    /// By the address of the list's first condition, which `policy` keeps valid.
    lists: HashMap<usize, RuleIndex>,
}

fn get_form(condition: &Condition) -> Form<'_, Condition> {
    match condition {
        Condition::Not(operand) => Form::Not(operand),
        Condition::All(operands) => Form::Junction(true, operands),
        Condition::Any(operands) => Form::Junction(false, operands),
        &Condition::Compare(operand, Comparison::Equal, Operand::Constant(value)) => {
            Form::Equals(Input::Attribute(operand), value)
        }
        Condition::In(operand, values) => Form::OneOf(Input::Attribute(*operand), values),
        _ => Form::Opaque,
    }
}

impl GuardIndex {
    pub fn new(policy: &Arc<Policy>) -> Self {
        let (program, mut index) = (&policy.program, Self { policy: policy.clone(), lists: HashMap::default() });
        index.add_list(program.denials.iter().map(|denial| &denial.condition));
        let actions = program.components.iter().flat_map(|component| [&component.originate, &component.extend]);
        for action in actions.flat_map(Action::list_descendants) {
            if let Action::If { branches, .. } = action {
                index.add_list(branches.iter().map(|(condition, _)| condition));
            }
        }
        index
    }

    fn add_list<'a>(&mut self, conditions: impl ExactSizeIterator<Item = &'a Condition> + Clone) {
        let Some(first) = conditions.clone().next().filter(|_| conditions.len() >= MIN_INDEXED_COUNT) else { return };
        self.lists.insert(std::ptr::from_ref(first).addr(), RuleIndex::new(conditions, true, get_form));
    }

    pub fn originate(&self, context: &impl Context) -> Result<Weight, Prohibition> {
        self.policy.program.originate(&(self, context))
    }

    pub fn extend(&self, weight: &Weight, context: &impl Context) -> Result<Weight, Prohibition> {
        self.policy.program.extend(weight, &(self, context))
    }
}

impl<C: Context> Context for (&GuardIndex, &C) {
    fn get_value(&self, operand: Operand) -> Value {
        self.1.get_value(operand)
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.1.is_prefix_in(list)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        self.1.is_origin_authorized(list, asn)
    }

    fn select_rules(&self, first_condition: &Condition) -> Option<RuleIndexes> {
        let list = self.0.lists.get(&std::ptr::from_ref(first_condition).addr())?;
        Some(list.list_candidates(|input| match input {
            Input::Attribute(operand) => Some(operand.evaluate(self.1)),
            Input::Prefix => None,
        }))
    }
}

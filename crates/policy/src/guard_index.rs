//! Lets the reference evaluator skip the rules of a long list that cannot apply to a link or origination.
//!
//! A rule's *guard* is its first conjunct that requires constant values of an attribute.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{Action, Comparison, Condition, Context, Operand, PrefixListId, Program, Prohibition, Value, Weight};

/// Testing each rule of a shorter list is as fast as a lookup.
const MIN_RULE_COUNT: usize = 8;

/// Indexes into a list of rules, in ascending order.
pub type RuleIndexes = SmallVec<[u32; 4]>;

/// Gives the same results as [`Program::originate`] and [`Program::extend`].
pub struct GuardIndex<'a> {
    program: &'a Program,
    /// By the address of the list's first condition, which the borrow of `program` keeps valid.
    lists: HashMap<usize, RuleList>,
}

#[derive(Default)]
struct RuleList {
    unguarded: RuleIndexes,
    guarded: HashMap<Operand, HashMap<Value, RuleIndexes>>,
}

fn find_guard(condition: &Condition) -> Option<(Operand, &[Value])> {
    match condition {
        Condition::All(conjuncts) => conjuncts.iter().find_map(find_guard),
        Condition::Compare(operand, Comparison::Equal, Operand::Constant(value)) => {
            Some((*operand, std::slice::from_ref(value)))
        }
        Condition::In(operand, values) => Some((*operand, values)),
        _ => None,
    }
}

impl<'a> GuardIndex<'a> {
    pub fn new(program: &'a Program) -> Self {
        let mut index = Self { program, lists: HashMap::default() };
        index.add_list(program.denials.iter().map(|denial| &denial.condition));
        let mut actions: Vec<_> =
            program.components.iter().flat_map(|component| [&component.originate, &component.extend]).collect();
        while let Some(action) = actions.pop() {
            match action {
                Action::If { branches, otherwise } => {
                    index.add_list(branches.iter().map(|(condition, _)| condition));
                    actions.extend(branches.iter().map(|(_, action)| action).chain([&**otherwise]));
                }
                Action::Match { arms, default, .. } => {
                    actions.extend(arms.iter().map(|(_, arm)| arm).chain(default.as_deref()))
                }
                Action::Steps(steps) => actions.extend(steps),
                Action::Apply(..) => {}
            }
        }
        index
    }

    fn add_list(&mut self, conditions: impl ExactSizeIterator<Item = &'a Condition> + Clone) {
        let Some(first) = conditions.clone().next().filter(|_| conditions.len() >= MIN_RULE_COUNT) else { return };
        let list = self.lists.entry(std::ptr::from_ref(first).addr()).or_default();
        for (index, condition) in (0..).zip(conditions) {
            match find_guard(condition) {
                Some((operand, values)) => {
                    let buckets = list.guarded.entry(operand).or_default();
                    values.iter().for_each(|&value| buckets.entry(value).or_default().push(index));
                }
                None => list.unguarded.push(index),
            }
        }
    }

    pub fn originate(&self, context: &impl Context) -> Result<Weight, Prohibition> {
        self.program.originate(&(self, context))
    }

    pub fn extend(&self, weight: &Weight, context: &impl Context) -> Result<Weight, Prohibition> {
        self.program.extend(weight, &(self, context))
    }
}

impl<C: Context> Context for (&GuardIndex<'_>, &C) {
    fn get_value(&self, operand: Operand) -> Value {
        self.1.get_value(operand)
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.1.is_prefix_in(list)
    }

    fn select_rules(&self, first_condition: &Condition) -> Option<RuleIndexes> {
        let list = self.0.lists.get(&std::ptr::from_ref(first_condition).addr())?;
        let mut indexes = RuleIndexes::from_slice(&list.unguarded);
        let buckets = list.guarded.iter().filter_map(|(operand, buckets)| buckets.get(&operand.evaluate(self.1)));
        buckets.for_each(|bucket| indexes.extend_from_slice(bucket));
        indexes.sort_unstable();
        Some(indexes)
    }
}

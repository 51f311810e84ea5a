//! Lets the reference evaluator skip the rules of a long list that cannot apply to a link or origination.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;

use crate::rule_index::{Form, Input, MIN_INDEXED_COUNT, RuleIndex};
use crate::{
    Action, Comparison, Condition, Context, NodeCache, Operand, Policy, PrefixListId, Prohibition, RuleIndexes, Value,
    Weight,
};

/// Gives the same results as [`crate::Program::originate`] and [`crate::Program::extend`].
pub struct GuardIndex {
    policy: Arc<Policy>,
    /// By the address of the list's first condition, which `policy` keeps valid.
    lists: HashMap<usize, IndexedList>,
    /// The index of the arm of each value, by the address of the arms of a long `match`.
    arm_indexes: HashMap<usize, OnceLock<HashMap<Value, usize>>>,
    _node_cache: NodeCache,
}

/// Indexing a list takes about as long as this many scans of it, and most verdicts need fewer.
const MAX_SCAN_COUNT: usize = 24;

#[derive(Default)]
struct IndexedList {
    /// `None` for the `deny` rules.
    branches: Option<Arc<[(Condition, Action)]>>,
    scan_count: AtomicUsize,
    index: OnceLock<RuleIndex>,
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

/// Appends each `if` and `match` within `action` whose rules need an index.
fn collect_long_actions(action: &Action, cache: &NodeCache, actions: &mut Vec<Action>) {
    struct LongActions(Vec<Action>);
    let length = match action {
        Action::If { branches, .. } => branches.len(),
        Action::Match { arms, .. } => arms.len(),
        Action::Steps(_) => 0,
        Action::Apply(..) => return,
    };
    actions.extend((length >= MIN_INDEXED_COUNT).then(|| action.clone()));
    let results = cache.load_results(action.list_children(), ((), |_| 0), |child| {
        let mut nested = Vec::new();
        collect_long_actions(child, cache, &mut nested);
        LongActions(nested)
    });
    for (index, child) in action.list_children().enumerate() {
        match results.get_result(index) {
            Some(LongActions(nested)) => actions.extend_from_slice(nested),
            None => collect_long_actions(child, cache, actions),
        }
    }
}

impl GuardIndex {
    pub fn new(policy: &Arc<Policy>) -> Self {
        let (program, cache, mut long_actions) = (&policy.program, NodeCache::default(), Vec::new());
        for action in program.components.iter().flat_map(|component| [&component.originate, &component.extend]) {
            collect_long_actions(action, &cache, &mut long_actions);
        }
        let (lists, arm_indexes) = Default::default();
        let mut index = Self { policy: policy.clone(), lists, arm_indexes, _node_cache: cache };
        if program.denials.len() >= MIN_INDEXED_COUNT {
            index.add_list(&program.denials[0].condition, None);
        }
        for action in long_actions {
            match action {
                Action::If { branches, .. } => index.add_list(&branches[0].0, Some(branches.clone())),
                Action::Match { arms, .. } => _ = index.arm_indexes.insert(arms.as_ptr().addr(), OnceLock::new()),
                _ => {}
            }
        }
        index
    }

    fn add_list(&mut self, first_condition: &Condition, branches: Option<Arc<[(Condition, Action)]>>) {
        self.lists
            .insert(std::ptr::from_ref(first_condition).addr(), IndexedList { branches, ..IndexedList::default() });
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

    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        self.1.get_symbol(symbol)
    }

    fn find_arm<'a>(&self, arms: &'a [(Value, Action)], value: Value) -> Option<&'a Action> {
        let Some(indexes) = self.0.arm_indexes.get(&arms.as_ptr().addr()) else { return self.1.find_arm(arms, value) };
        let indexes = indexes.get_or_init(|| arms.iter().map(|&(pattern, _)| pattern).zip(0..).collect());
        indexes.get(&value).map(|&index| &arms[index].1)
    }

    fn complete_extension(&self, weight: Weight) -> Result<Weight, Prohibition> {
        self.1.complete_extension(weight)
    }

    fn select_rules(&self, first_condition: &Condition) -> Option<RuleIndexes> {
        let list = self.0.lists.get(&std::ptr::from_ref(first_condition).addr())?;
        (list.index.get().is_some() || list.scan_count.fetch_add(1, Ordering::Relaxed) >= MAX_SCAN_COUNT)
            .then_some(())?;
        let index = list.index.get_or_init(|| match &list.branches {
            Some(branches) => RuleIndex::new(branches.iter().map(|(condition, _)| condition), true, get_form),
            None => {
                RuleIndex::new(self.0.policy.program.denials.iter().map(|denial| &denial.condition), true, get_form)
            }
        });
        Some(index.list_candidates(|input| match input {
            Input::Attribute(operand) => Some(operand.evaluate(self.1)),
            Input::Prefix => None,
        }))
    }
}

//! Originations. They read no route, so each is evaluated for its prefix instead of being specialized.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::site::Site;
use super::term::{ActionKind, ActionTerm, list_prefix_lists};
use super::{Member, Rank, Translator};
use crate::{ABSENT, ComponentId, Fact, Operand, Operation, PrefixList, Value, poll_cancellation};

/// A superset of what the originations of a network assign to one register.
#[derive(Debug, Default)]
pub struct OriginRange {
    /// Each member, with the index of the router if it comes from the attributes of only one.
    pub members: HashMap<Member, Option<u32>>,
    /// The ranks of a scalar. For a set, an upper bound of the rank of each assignment.
    pub ranks: HashSet<Rank>,
    /// The most members of one assignment.
    pub max_set_size: usize,
}

/// Returns `root` and the actions within it.
fn list_actions(root: &ActionTerm) -> HashSet<&ActionTerm> {
    let (mut actions, mut pending) = (HashSet::default(), vec![root]);
    while let Some(action) = pending.pop() {
        if actions.insert(action)
            && let ActionKind::Rules { rules, otherwise, .. } = &action.kind
        {
            pending.extend(rules.iter().map(|rule| &rule.1).dedup().chain([otherwise]));
        }
    }
    actions
}

impl Translator {
    /// Returns the rank of a register, which is `None` for `absent`, and replaces `members` by its set. Returns `None` if
    /// the origination is prohibited. `read` gives its attribute values, and `facts` is the signature of its prefix.
    #[inline]
    pub fn originate(
        &self,
        register: ComponentId,
        read: &impl Fn(Operand) -> Value,
        facts: &[Fact],
        members: &mut Vec<Member>,
    ) -> Option<Option<Rank>> {
        let site = Site::new(self, read, Some(facts));
        let operation = site.select_operation(&self.rules.terms.originations[register]);
        members.clear();
        self.translate_assignment(&self.components[register], operation, &|operand| site.read_value(operand), members)
    }

    /// Returns the prefix lists that the signature given to [`Self::originate`] must cover.
    pub fn list_origination_lists(&self) -> Vec<&PrefixList> {
        let mut conditions = Vec::new();
        for action in self.rules.terms.originations.iter().flat_map(list_actions) {
            if let ActionKind::Rules { rules, .. } = &action.kind {
                conditions.extend(rules.iter().map(|rule| &rule.0));
            }
        }
        list_prefix_lists(conditions)
            .into_iter()
            .map(|list| self.get_list(list))
            .unique_by(|list| list.fact_key())
            .collect()
    }

    /// Returns the distinct operations of the `originate` action of `register`.
    fn list_assignments(&self, register: ComponentId) -> HashSet<&Operation> {
        let actions = list_actions(&self.rules.terms.originations[register]).into_iter();
        actions
            .filter_map(|action| if let ActionKind::Apply(operation) = &action.kind { Some(operation) } else { None })
            .collect()
    }

    /// Whether [`Self::compute_origin_range`] has the same inputs in both programs. `get_columns` returns the values that an
    /// attribute has in the network of each.
    pub fn has_same_origin_range<'a>(
        &self,
        other: &Self,
        register: ComponentId,
        get_columns: impl Fn(usize) -> [&'a [Value]; 2],
    ) -> bool {
        let has_same_column = |operand: Operand| {
            let [own_column, other_column] = operand.get_attribute().map(&get_columns).unwrap_or_default();
            let is_integer = operand.get_attribute().is_some_and(|id| !self.attributes[id].is_symbol);
            if std::ptr::eq(own_column, other_column)
                && (is_integer || Arc::ptr_eq(&self.symbol_keys, &other.symbol_keys))
            {
                return true;
            }
            let convert_value = |translator, value| Site::new(translator, &|_| value, None).read_value(operand);
            let own_values = own_column.iter().map(|&value| convert_value(self, value));
            own_values.eq(other_column.iter().map(|&value| convert_value(other, value)))
        };
        let (assignments, mut operands) = (self.list_assignments(register), Vec::new());
        assignments.iter().for_each(|operation| operation.collect_operands(&mut operands));
        self.attributes == other.attributes
            && self.components[register].kind == other.components[register].kind
            && assignments == other.list_assignments(register)
            && operands.into_iter().unique().all(has_same_column)
    }

    /// `get_column` returns the values that an attribute has in the network.
    pub fn compute_origin_range<'a>(
        &self,
        register: ComponentId,
        get_column: impl Fn(usize) -> &'a [Value],
    ) -> OriginRange {
        let (component, mut range, mut max_ranks) =
            (&self.components[register], OriginRange::default(), HashMap::default());
        for operation in self.list_assignments(register) {
            let mut add_operand = |operand: Operand| {
                *max_ranks.entry(operand).or_insert_with(|| {
                    poll_cancellation();
                    let column = operand.get_attribute().map_or(&[0][..], &get_column);
                    let values = column.iter().map(|&value| Site::new(self, &|_| value, None).read_value(operand));
                    let values = (0..).zip(values).filter(|&(_, value)| value != ABSENT);
                    if matches!(operation, Operation::Set(_)) {
                        range
                            .ranks
                            .extend(values.clone().map(|(_, value)| super::translate::get_rank(component, value)));
                    } else {
                        for (index, value) in values.clone() {
                            let router = matches!(operand, Operand::Router(_)).then_some(index);
                            let common = range.members.entry(self.resolve_member(component, value)).or_insert(router);
                            *common = router.filter(|_| *common == router);
                        }
                    }
                    values.map(|(_, value)| component.kind.get_member_cost(value)).max().unwrap_or(0)
                })
            };
            match operation {
                Operation::Set(operand) => _ = add_operand(*operand),
                Operation::SetMembers(operands) => {
                    let max_cost = operands.iter().map(|&operand| add_operand(operand)).sum();
                    range.ranks.insert(max_cost);
                    range.max_set_size = range.max_set_size.max(operands.len());
                }
                _ => {}
            }
        }
        range
    }
}

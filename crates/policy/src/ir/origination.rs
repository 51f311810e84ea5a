//! Originations. They read no route, so each is evaluated for its prefix instead of being specialized.

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use super::site::Site;
use super::term::ActionKind;
use super::{Member, Rank, Translator};
use crate::{ABSENT, ComponentId, Fact, Operand, Operation, Value, poll_cancellation};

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
        let operation = site.select_operation(&self.terms.originations[register]);
        members.clear();
        self.translate_assignment(&self.components[register], operation, &|operand| site.read_value(operand), members)
    }

    /// Returns the distinct operations of the `originate` action of `register`. Equal results of two translators with the
    /// same declarations give the same [`OriginRange`].
    fn list_assignments(&self, register: ComponentId) -> HashSet<&Operation> {
        let (mut operations, mut visited, mut pending) =
            (HashSet::default(), HashSet::default(), vec![&self.terms.originations[register]]);
        while let Some(action) = pending.pop() {
            match &action.kind {
                ActionKind::Apply(operation) => _ = operations.insert(operation),
                ActionKind::Rules { rules, otherwise, .. } if visited.insert(action) => {
                    pending.extend(rules.iter().map(|rule| &rule.1).dedup().chain([otherwise]))
                }
                _ => {}
            }
        }
        operations
    }

    /// Whether `register` has the same [`OriginRange`] in both programs, on any one network.
    pub fn has_same_origin_range(&self, other: &Self, register: ComponentId) -> bool {
        self.attributes == other.attributes
            && self.components[register].kind == other.components[register].kind
            && (self.terms.originations[register] == other.terms.originations[register]
                || self.list_assignments(register) == other.list_assignments(register))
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

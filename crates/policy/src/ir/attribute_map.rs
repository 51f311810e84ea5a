//! Copies the terms of a policy for a version that numbers its attributes differently.

use foldhash::HashMap;

use super::list::{Chunk, Item, List};
use super::term::{ActionKind, ActionTerm, ConditionKind, ConditionTerm};
use super::term_builder::Terms;
use super::{Fingerprint, Shared};
use crate::{AttributeId, Operand, Source, poll_cancellation};

struct AttributeMap<'a> {
    ids: &'a [AttributeId],
    conditions: HashMap<Fingerprint, ConditionTerm>,
    actions: HashMap<Fingerprint, ActionTerm>,
}

impl Terms {
    /// Replaces each attribute by its entry in `ids`.
    pub(super) fn map_attributes(&self, ids: &[AttributeId]) -> Self {
        let mut map = AttributeMap { ids, conditions: HashMap::default(), actions: HashMap::default() };
        let [parts, originations, route_tests] = [&self.parts, &self.originations, &self.route_tests]
            .map(|actions| actions.iter().map(|action| map.map_action(action)).collect());
        Self { parts, originations, route_tests, node_cache: Default::default(), ..*self }
    }
}

impl AttributeMap<'_> {
    fn map_operand(&self, operand: Operand) -> Operand {
        operand.map_attribute(|id| self.ids[id])
    }

    fn map_list<T: Item>(&mut self, list: &List<T>) -> List<T> {
        poll_cancellation();
        let mut map_items = |items: &[T]| -> Vec<T> {
            let map_item = |item: &T| {
                T::from_terms(self.map_condition(item.condition()), item.action().map(|action| self.map_action(action)))
            };
            items.iter().filter_map(map_item).collect()
        };
        match list {
            List::Short(items) => List::Short(map_items(items)),
            List::Long(chunks) => List::Long(
                chunks.iter().map(|chunk| Chunk::from_runs(vec![map_items(&chunk.items).into()]).into()).collect(),
            ),
        }
    }

    fn map_condition(&mut self, term: &ConditionTerm) -> ConditionTerm {
        use ConditionKind::*;
        if let Some(known) = self.conditions.get(&term.fingerprint()) {
            return known.clone();
        }
        let kind = match term.kind {
            Constant(_) | PrefixIn(_) | RouteMatches(..) | Authorizes(_, Source::Route(_)) => return term.clone(),
            Not(ref operand) => Not(self.map_condition(operand)),
            Junction { is_conjunction, ref operands } => Junction { is_conjunction, operands: self.map_list(operands) },
            Differs(ref operands) => Differs(operands.each_ref().map(|operand| self.map_condition(operand))),
            In(operand, ref values) => In(self.map_operand(operand), values.clone()),
            Compare(left, comparison, right) => Compare(self.map_operand(left), comparison, self.map_operand(right)),
            Authorizes(ref table, Source::Operand(operand)) => {
                Authorizes(table.clone(), Source::Operand(self.map_operand(operand)))
            }
            RouteCompare(id, comparison, operand) => RouteCompare(id, comparison, self.map_operand(operand)),
            RouteHas(id, operand) => RouteHas(id, self.map_operand(operand)),
        };
        self.conditions.entry(term.fingerprint()).or_insert(Shared::new(kind.into())).clone()
    }

    fn map_action(&mut self, term: &ActionTerm) -> ActionTerm {
        if let Some(known) = self.actions.get(&term.fingerprint()) {
            return known.clone();
        }
        let kind = match &term.kind {
            ActionKind::Apply(operation) => {
                let mut operation = operation.clone();
                operation.for_each_operand(|operand, _| *operand = self.map_operand(*operand));
                ActionKind::Apply(operation)
            }
            ActionKind::Rules { order, rules, otherwise } => {
                ActionKind::Rules { order: *order, rules: self.map_list(rules), otherwise: self.map_action(otherwise) }
            }
        };
        self.actions.entry(term.fingerprint()).or_insert(Shared::new(kind.into())).clone()
    }
}

//! Copies actions and conditions for a program that numbers its symbols, attributes, lists or files differently.

use std::sync::Arc;

use crate::{
    ABSENT, Action, Attribute, AttributeId, ComponentId, ComponentKind, Condition, Denial, Domain, Operand, Operation,
    PrefixListId, Source, Span, Value,
};

pub(crate) trait Renumbering {
    /// Both take an id of the original.
    fn get_attribute(&self, id: AttributeId) -> &Attribute;
    fn get_kind(&self, id: ComponentId) -> &ComponentKind;

    fn map_symbol(&self, symbol: Value) -> Value;
    fn map_list(&self, id: PrefixListId) -> PrefixListId;
    fn map_span(&self, span: Span) -> Span;

    fn map_attribute_id(&self, id: AttributeId) -> AttributeId {
        id
    }

    /// Whether only spans change, so that the copy can share the conditions of the original.
    fn keeps_ids(&self) -> bool {
        false
    }

    fn has_symbols(&self, operand: Operand) -> bool {
        operand.get_attribute().is_some_and(|id| !matches!(self.get_attribute(id).domain, Domain::Integer { .. }))
    }

    #[inline]
    fn map_value(&self, value: Value, is_symbol: bool) -> Value {
        if is_symbol && value != ABSENT { self.map_symbol(value) } else { value }
    }

    #[inline]
    fn map_operand(&self, operand: Operand, is_symbol: bool) -> Operand {
        match operand {
            Operand::Constant(value) => Operand::Constant(self.map_value(value, is_symbol)),
            _ => operand.map_attribute(|id| self.map_attribute_id(id)),
        }
    }

    /// `has_symbols` says whether the weights of the action's component consist of symbols.
    fn map_action(&self, action: &Action, has_symbols: bool) -> Action {
        let map_child = |child: &Action| self.map_action(child, has_symbols);
        match action {
            Action::If { branches, otherwise } => Action::If {
                branches: branches
                    .iter()
                    .map(|(condition, action)| (self.map_condition(condition), map_child(action)))
                    .collect(),
                otherwise: map_child(otherwise).into(),
            },
            Action::Match { operand, arms, default } => {
                let is_symbol = self.has_symbols(*operand);
                Action::Match {
                    operand: self.map_operand(*operand, false),
                    arms: arms
                        .iter()
                        .map(|(value, action)| (self.map_value(*value, is_symbol), map_child(action)))
                        .collect(),
                    default: default.as_deref().map(map_child).map(Arc::new),
                }
            }
            Action::Steps(steps) => Action::Steps(steps.iter().map(map_child).collect()),
            Action::Apply(operation, span) => {
                Action::Apply(self.map_operation(operation, has_symbols), self.map_span(*span))
            }
        }
    }

    fn map_operation(&self, operation: &Operation, has_symbols: bool) -> Operation {
        let mut operation = operation.clone();
        operation.for_each_operand(|operand, is_count| *operand = self.map_operand(*operand, has_symbols && !is_count));
        if let Operation::Map(pairs) = &mut operation {
            pairs.iter_mut().for_each(|pair| *pair = (self.map_symbol(pair.0), self.map_symbol(pair.1)));
        }
        operation
    }

    fn map_denial(&self, denial: &Denial) -> Denial {
        Denial { condition: self.map_condition(&denial.condition), span: self.map_span(denial.span) }
    }

    fn map_condition(&self, condition: &Condition) -> Condition {
        let map_operands =
            |operands: &[Condition]| operands.iter().map(|operand| self.map_condition(operand)).collect();
        match *condition {
            _ if self.keeps_ids() => condition.clone(),
            Condition::Constant(_) | Condition::RouteMatches(..) => condition.clone(),
            Condition::Not(ref operand) => Condition::Not(self.map_condition(operand).into()),
            Condition::All(ref operands) => Condition::All(map_operands(operands)),
            Condition::Any(ref operands) => Condition::Any(map_operands(operands)),
            Condition::Compare(left, comparison, right) => {
                let is_symbol = self.has_symbols(left) || self.has_symbols(right);
                Condition::Compare(self.map_operand(left, is_symbol), comparison, self.map_operand(right, is_symbol))
            }
            Condition::In(operand, ref values) => {
                let is_symbol = self.has_symbols(operand);
                let mut values: Vec<_> = values.iter().map(|&value| self.map_value(value, is_symbol)).collect();
                values.sort_unstable();
                Condition::In(self.map_operand(operand, false), values)
            }
            Condition::PrefixIn(id) => Condition::PrefixIn(self.map_list(id)),
            Condition::Authorizes(id, Source::Operand(operand)) => {
                Condition::Authorizes(self.map_list(id), Source::Operand(self.map_operand(operand, false)))
            }
            Condition::Authorizes(id, source) => Condition::Authorizes(self.map_list(id), source),
            Condition::RouteCompare(id, comparison, operand) => {
                let is_symbol = matches!(self.get_kind(id), ComponentKind::Ranked(_));
                Condition::RouteCompare(id, comparison, self.map_operand(operand, is_symbol))
            }
            Condition::RouteHas(id, operand) => {
                Condition::RouteHas(id, self.map_operand(operand, self.get_kind(id).has_symbols()))
            }
        }
    }
}

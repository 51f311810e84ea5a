//! Hashes a part of a program by its meaning: symbols as text, prefix lists by content, and no spans.

use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use itertools::Itertools;

use super::Translator;
use crate::{ABSENT, Action, Component, ComponentKind, Condition, Domain, Operand, Operation, Value};

#[derive(Clone, Copy)]
pub(super) enum Node<'a> {
    /// Everything but the `extend` actions and the `deny` rules.
    Declarations,
    Condition(&'a Condition),
    Action(&'a Component, &'a Action),
}

pub(super) struct Canonical<'a>(pub(super) &'a Translator<'a>, pub(super) Node<'a>);

/// An operand that means the same in every program.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Term<'a> {
    Symbol(&'a str),
    Other(Operand),
}

impl Hash for Canonical<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        discriminant(&self.1).hash(state);
        match self.1 {
            Node::Declarations => self.hash_declarations(state),
            Node::Condition(condition) => self.hash_condition(condition, state),
            Node::Action(component, action) => self.hash_action(component, action, state),
        }
    }
}

impl Canonical<'_> {
    fn resolve_operand(&self, operand: Operand, is_symbol: bool) -> Term<'_> {
        match operand {
            Operand::Constant(value) if is_symbol && value != ABSENT => {
                Term::Symbol(&self.0.program.symbols[value as usize])
            }
            _ => Term::Other(operand),
        }
    }

    fn resolve_values(&self, values: &[Value], is_symbol: bool) -> Vec<Term<'_>> {
        values.iter().map(|&value| self.resolve_operand(Operand::Constant(value), is_symbol)).collect()
    }

    fn is_symbol_attribute(&self, operand: Operand) -> bool {
        operand
            .get_attribute()
            .is_some_and(|id| !matches!(self.0.program.attributes[id].domain, Domain::Integer { .. }))
    }

    fn hash_declarations(&self, state: &mut impl Hasher) {
        let program = self.0.program;
        (program.attributes.len(), program.components.len()).hash(state);
        for attribute in &program.attributes {
            (attribute.scope, &attribute.name, discriminant(&attribute.domain), attribute.is_optional).hash(state);
        }
        for component @ Component { kind, .. } in &program.components {
            (discriminant(kind), component.absent, has_symbols(kind)).hash(state);
            match kind {
                ComponentKind::Ranked(values) => self.resolve_values(values, true).hash(state),
                ComponentKind::Number { .. } => kind.hash(state),
                ComponentKind::Tags { costs, default_cost, .. } => {
                    let resolve_cost =
                        |&(member, cost)| (self.resolve_operand(Operand::Constant(member), has_symbols(kind)), cost);
                    (costs.iter().map(resolve_cost).sorted_unstable().as_slice(), default_cost).hash(state)
                }
                ComponentKind::Sequence { max_length, is_simple, .. } => (max_length, is_simple).hash(state),
            }
            self.hash_action(component, &component.originate, state);
        }
    }

    fn hash_condition(&self, condition: &Condition, state: &mut impl Hasher) {
        let get_kind = |id: usize| &self.0.program.components[id].kind;
        discriminant(condition).hash(state);
        match *condition {
            Condition::Constant(value) => value.hash(state),
            Condition::Not(ref operand) => self.hash_condition(operand, state),
            Condition::All(ref operands) | Condition::Any(ref operands) => {
                operands.len().hash(state);
                operands.iter().for_each(|operand| self.hash_condition(operand, state));
            }
            Condition::Compare(left, comparison, right) => {
                let is_symbol = self.is_symbol_attribute(left) || self.is_symbol_attribute(right);
                (self.resolve_operand(left, is_symbol), comparison, self.resolve_operand(right, is_symbol)).hash(state)
            }
            Condition::In(operand, ref values) => {
                let terms = self.resolve_values(values, self.is_symbol_attribute(operand));
                (operand, terms.into_iter().sorted_unstable().as_slice()).hash(state)
            }
            Condition::PrefixIn(list) => self.0.prefix_sets[list].hash(state),
            Condition::RouteCompare(id, comparison, operand) => {
                (id, comparison, self.resolve_operand(operand, matches!(get_kind(id), ComponentKind::Ranked(_))))
                    .hash(state)
            }
            Condition::RouteHas(id, operand) => {
                (id, self.resolve_operand(operand, has_symbols(get_kind(id)))).hash(state)
            }
        }
    }

    fn hash_action(&self, component: &Component, action: &Action, state: &mut impl Hasher) {
        (discriminant(action), action.list_children().count()).hash(state);
        match action {
            Action::If { branches, .. } => {
                branches.iter().for_each(|(condition, _)| self.hash_condition(condition, state))
            }
            Action::Match { operand, arms, .. } => {
                let values = arms.iter().map(|&(value, _)| value).collect_vec();
                (operand, self.resolve_values(&values, self.is_symbol_attribute(*operand))).hash(state)
            }
            Action::Steps(_) => {}
            Action::Apply(operation, _) => self.hash_operation(operation, has_symbols(&component.kind), state),
        }
        action.list_children().for_each(|child| self.hash_action(component, child, state));
    }

    fn hash_operation(&self, operation: &Operation, is_symbol: bool, state: &mut impl Hasher) {
        let resolve = |&operand| self.resolve_operand(operand, is_symbol);
        discriminant(operation).hash(state);
        match operation {
            Operation::Set(operand) | Operation::Insert(operand) | Operation::Remove(operand) => {
                resolve(operand).hash(state)
            }
            Operation::SetMembers(operands) => operands.iter().map(resolve).collect_vec().hash(state),
            Operation::Prepend { operand, count } => (resolve(operand), count).hash(state),
            Operation::Map(pairs) => {
                self.resolve_values(&pairs.iter().flat_map(|&(from, to)| [from, to]).collect_vec(), true).hash(state)
            }
            Operation::Keep
            | Operation::Prohibit
            | Operation::Clear
            | Operation::Add { .. }
            | Operation::Minimum(_)
            | Operation::Maximum(_)
            | Operation::Multiply { .. } => operation.hash(state),
        }
    }
}

/// Whether the values or members of a component are symbols.
pub(super) fn has_symbols(kind: &ComponentKind) -> bool {
    match kind {
        ComponentKind::Ranked(_) => true,
        ComponentKind::Number { .. } => false,
        ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } => {
            !matches!(members.domain, Domain::Integer { .. })
        }
    }
}

//! Renumbers the parts of one program for use in another.

use std::sync::Arc;

use crate::{
    ABSENT, Action, Attribute, AttributeId, Condition, Domain, MemberDomain, Operand, Operation, PrefixListId, Program,
    Span, Value,
};
use itertools::Itertools;

/// The new id of each symbol, attribute and prefix list of `source`.
pub(super) struct Mapping<'a> {
    pub(super) source: &'a Program,
    pub(super) symbols: Vec<Value>,
    pub(super) attributes: Vec<AttributeId>,
    pub(super) prefix_lists: Vec<PrefixListId>,
    pub(super) first_file: u32,
}

impl Mapping<'_> {
    pub(super) fn map_span(&self, span: Span) -> Span {
        Span { file: self.first_file + span.file, ..span }
    }

    pub(super) fn map_attribute(&self, attribute: &Attribute) -> Attribute {
        let (domain, span) = (self.map_domain(&attribute.domain), self.map_span(attribute.span));
        Attribute { domain, span, quoted_symbols: Vec::new(), ..attribute.clone() }
    }

    /// Returns the members that a set has if it has those of `own` and those of `added`, which is of `source`.
    pub(super) fn join_members(&self, own: &MemberDomain, added: &MemberDomain) -> Option<MemberDomain> {
        let has_same_attribute = own.attribute == added.attribute.map(|id| self.attributes[id]);
        let domain = match (own.domain.clone(), self.map_domain(&added.domain)) {
            (own_domain, domain) if has_same_attribute && own_domain == domain => return Some(own.clone()),
            (Domain::Symbol { .. }, Domain::Symbol { .. }) if has_same_attribute => return Some(own.clone()),
            (Domain::Enum(own), Domain::Enum(added)) => Domain::Enum(own.into_iter().chain(added).unique().collect()),
            (Domain::Integer { min, max }, Domain::Integer { min: added_min, max: added_max }) => {
                Domain::Integer { min: min.min(added_min), max: max.max(added_max) }
            }
            _ => return None,
        };
        Some(MemberDomain { domain, attribute: None })
    }

    fn map_domain(&self, domain: &Domain) -> Domain {
        match domain {
            Domain::Enum(values) => Domain::Enum(values.iter().map(|&value| self.symbols[value as usize]).collect()),
            _ => domain.clone(),
        }
    }

    fn has_symbols(&self, operand: Operand) -> bool {
        operand.get_attribute().is_some_and(|id| !matches!(self.source.attributes[id].domain, Domain::Integer { .. }))
    }

    fn map_value(&self, value: &mut Value, is_symbol: bool) {
        if is_symbol && *value != ABSENT {
            *value = self.symbols[*value as usize];
        }
    }

    fn map_operand(&self, operand: &mut Operand, is_symbol: bool) {
        match operand {
            Operand::Constant(value) => self.map_value(value, is_symbol),
            Operand::Link(id) | Operand::Router(id) | Operand::Neighbor(id) | Operand::Origin(id) => {
                *id = self.attributes[*id]
            }
        }
    }

    /// `has_symbols` says whether the weights of the action's component consist of symbols.
    pub(super) fn map_action(&self, action: &mut Action, has_symbols: bool) {
        match action {
            Action::If { branches, otherwise } => {
                for (condition, action) in Arc::make_mut(branches) {
                    self.map_condition(condition);
                    self.map_action(action, has_symbols);
                }
                self.map_action(Arc::make_mut(otherwise), has_symbols);
            }
            Action::Match { operand, arms, default } => {
                for (value, action) in Arc::make_mut(arms) {
                    self.map_value(value, self.has_symbols(*operand));
                    self.map_action(action, has_symbols);
                }
                default.iter_mut().for_each(|action| self.map_action(Arc::make_mut(action), has_symbols));
                self.map_operand(operand, false);
            }
            Action::Steps(steps) => Arc::make_mut(steps).iter_mut().for_each(|step| self.map_action(step, has_symbols)),
            Action::Apply(operation, span) => {
                *span = self.map_span(*span);
                self.map_operation(operation, has_symbols);
            }
        }
    }

    fn map_operation(&self, operation: &mut Operation, has_symbols: bool) {
        match operation {
            Operation::Keep | Operation::Prohibit | Operation::Clear => {}
            Operation::Set(operand)
            | Operation::Add { operand, .. }
            | Operation::Minimum(operand)
            | Operation::Maximum(operand)
            | Operation::Multiply { operand, .. }
            | Operation::Insert(operand)
            | Operation::Remove(operand) => self.map_operand(operand, has_symbols),
            Operation::SetMembers(operands) => {
                operands.iter_mut().for_each(|operand| self.map_operand(operand, has_symbols))
            }
            Operation::Map(pairs) => {
                pairs.iter_mut().flat_map(|(from, to)| [from, to]).for_each(|value| self.map_value(value, true))
            }
            Operation::Prepend { operand, count } => {
                self.map_operand(operand, has_symbols);
                self.map_operand(count, false);
            }
        }
    }

    pub(super) fn map_condition(&self, condition: &mut Condition) {
        match condition {
            Condition::Constant(_) => {}
            Condition::Not(condition) => self.map_condition(Arc::make_mut(condition)),
            Condition::All(conditions) | Condition::Any(conditions) => {
                Arc::make_mut(conditions).iter_mut().for_each(|condition| self.map_condition(condition))
            }
            Condition::Compare(left, _, right) => {
                let is_symbol = self.has_symbols(*left) || self.has_symbols(*right);
                [left, right].into_iter().for_each(|operand| self.map_operand(operand, is_symbol));
            }
            Condition::In(operand, values) => {
                values.iter_mut().for_each(|value| self.map_value(value, self.has_symbols(*operand)));
                values.sort_unstable();
                self.map_operand(operand, false);
            }
            Condition::PrefixIn(id) => *id = self.prefix_lists[*id],
            Condition::Authorizes(id, source) => {
                *id = self.prefix_lists[*id];
                if let crate::Source::Operand(operand) = source {
                    self.map_operand(operand, false);
                }
            }
            Condition::RouteCompare(id, _, operand) => {
                self.map_operand(operand, matches!(self.source.components[*id].kind, crate::ComponentKind::Ranked(_)));
            }
            Condition::RouteHas(id, operand) => {
                self.map_operand(operand, self.source.components[*id].kind.has_symbols())
            }
        }
    }
}

//! What remains of a policy once the prefix is known, in a form that can be compared between policies.
//!
//! Two policies with equal residuals for a prefix route it alike. The form has names in place of indexes, and no
//! spans, so that it survives edits elsewhere in the file.

use crate::{IndexSet, Model};
use metaroute_network::DestinationId;
use metaroute_policy::{
    ABSENT, AbsentRank, Action, Comparison, ComponentKind, Condition, Domain, Operand, Operation, Preference,
    PrefixListId, Program, Value,
};
use std::mem::{Discriminant, discriminant};

/// A node of the program, in prefix notation.
#[derive(PartialEq, Eq, Hash)]
enum Token<'a> {
    Kind(Discriminant<ComponentKind>, Option<AbsentRank>),
    Preference(Preference),
    Action(Discriminant<Action>),
    Operation(Discriminant<Operation>),
    Condition(Discriminant<Condition>),
    Comparison(Comparison),
    Attribute(Discriminant<Operand>, Discriminant<Domain>, &'a str),
    Symbol(&'a str),
    Number(u64),
    /// Ends a node that has a variable number of children.
    End,
}

/// Compares the residuals of two programs, and builds each only once.
pub(crate) struct Residuals<'a> {
    programs: [&'a Program; 2],
    /// For each program: the index in `residuals` for a set of prefix lists.
    indexes: [foldhash::HashMap<&'a [PrefixListId], usize>; 2],
    residuals: IndexSet<Vec<Token<'a>>>,
}

impl<'a> Residuals<'a> {
    pub(crate) fn new(models: [&'a Model; 2]) -> Self {
        let programs = models.map(|model| &model.policy().program);
        Self { programs, indexes: Default::default(), residuals: IndexSet::default() }
    }

    /// `prefix_lists` holds, for each program, the sorted lists that contain the prefix.
    pub(crate) fn are_equal(&mut self, prefix_lists: [&'a [PrefixListId]; 2]) -> bool {
        let [first, second] = [0, 1].map(|side| {
            let entry = self.indexes[side].entry(prefix_lists[side]);
            *entry.or_insert_with_key(|lists| self.residuals.insert_full(build_residual(self.programs[side], lists)).0)
        });
        first == second
    }
}

impl Model {
    /// Returns those of `destinations` that `other`, another policy on the same network, can route differently.
    pub fn list_affected_destinations(&self, other: &Self, destinations: &[DestinationId]) -> Vec<DestinationId> {
        let prefixes = destinations.iter().map(|&destination| self.network().get_prefix(destination));
        let lists: Vec<_> =
            prefixes.map(|prefix| [self, other].map(|model| model.prefix_index.find_lists(&prefix))).collect();
        let mut residuals = Residuals::new([self, other]);
        let affected = destinations.iter().zip(&lists).filter(|(_, [own, other])| !residuals.are_equal([own, other]));
        affected.map(|(&destination, _)| destination).collect()
    }
}

fn build_residual<'a>(program: &'a Program, prefix_lists: &'a [PrefixListId]) -> Vec<Token<'a>> {
    let mut writer = Writer { program, prefix_lists, tokens: Vec::new() };
    for component in &program.components {
        writer.tokens.push(Token::Kind(discriminant(&component.kind), component.absent));
        writer.write_kind(&component.kind);
        writer.write_action(&component.originate, has_symbols(&component.kind));
        writer.write_action(&component.extend, has_symbols(&component.kind));
    }
    for denial in &program.denials {
        if writer.write_condition(&denial.condition) == Some(true) {
            writer.tokens.push(Token::Condition(discriminant(&Condition::Constant(true))));
        }
    }
    writer.tokens
}

/// Whether the scalars or members of a component are symbols rather than integers.
fn has_symbols(kind: &ComponentKind) -> bool {
    match kind {
        ComponentKind::Ranked(_) => true,
        ComponentKind::Number { .. } => false,
        ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } => is_symbolic(&members.domain),
    }
}

fn is_symbolic(domain: &Domain) -> bool {
    !matches!(domain, Domain::Integer { .. })
}

struct Writer<'a> {
    program: &'a Program,
    prefix_lists: &'a [PrefixListId],
    tokens: Vec<Token<'a>>,
}

impl Writer<'_> {
    fn write_kind(&mut self, kind: &ComponentKind) {
        match *kind {
            ComponentKind::Ranked(ref values) => values.iter().for_each(|&value| self.write_value(value, true)),
            ComponentKind::Number { max, preference } => {
                self.tokens.extend([Token::Number(max), Token::Preference(preference)]);
            }
            ComponentKind::Tags { ref costs, default_cost, .. } => {
                self.write_value(default_cost, false);
                for &(member, cost) in costs {
                    self.write_value(member, has_symbols(kind));
                    self.write_value(cost, false);
                }
            }
            ComponentKind::Sequence { max_length, is_simple, .. } => {
                self.tokens.extend([max_length, is_simple.into()].map(Token::Number));
            }
        }
        self.tokens.push(Token::End);
    }

    fn write_action(&mut self, action: &Action, is_symbol: bool) {
        self.tokens.push(Token::Action(discriminant(action)));
        match action {
            Action::If { branches, otherwise } => {
                let (start, mut last) = (self.tokens.len(), &**otherwise);
                for (condition, action) in branches {
                    match self.write_condition(condition) {
                        Some(false) => {}
                        Some(true) => {
                            last = action;
                            break;
                        }
                        None => self.write_action(action, is_symbol),
                    }
                }
                if self.tokens.len() == start {
                    self.tokens.pop();
                    return self.write_action(last, is_symbol);
                }
                self.write_action(last, is_symbol);
            }
            Action::Match { operand, arms, default } => {
                self.write_operand(*operand, false);
                for (pattern, arm) in arms {
                    self.write_value(*pattern, self.is_symbol(*operand));
                    self.write_action(arm, is_symbol);
                }
                default.iter().for_each(|arm| self.write_action(arm, is_symbol));
            }
            Action::Steps(steps) => steps.iter().for_each(|step| self.write_action(step, is_symbol)),
            Action::Apply(operation, _) => self.write_operation(operation, is_symbol),
        }
        self.tokens.push(Token::End);
    }

    fn write_operation(&mut self, operation: &Operation, is_symbol: bool) {
        self.tokens.push(Token::Operation(discriminant(operation)));
        let (operand, parameter) = match *operation {
            Operation::Keep | Operation::Prohibit | Operation::Clear => return,
            Operation::SetMembers(ref members) => {
                return members.iter().for_each(|&member| self.write_operand(member, is_symbol));
            }
            Operation::Map(ref pairs) => {
                return pairs.iter().flat_map(|&(from, to)| [from, to]).for_each(|value| self.write_value(value, true));
            }
            Operation::Set(operand)
            | Operation::Minimum(operand)
            | Operation::Maximum(operand)
            | Operation::Insert(operand)
            | Operation::Remove(operand) => return self.write_operand(operand, is_symbol),
            Operation::Add { operand, saturates } => (operand, Operand::Constant(saturates.into())),
            Operation::Multiply { operand, scale } => (operand, Operand::Constant(scale)),
            Operation::Prepend { operand, count } => (operand, count),
        };
        self.write_operand(operand, is_symbol);
        self.write_operand(parameter, false);
    }

    /// Writes `condition`, or writes nothing and returns its value if the prefix decides it.
    fn write_condition(&mut self, condition: &Condition) -> Option<bool> {
        let start = self.tokens.len();
        self.tokens.push(Token::Condition(discriminant(condition)));
        let value = self.write_condition_children(condition);
        self.tokens.push(Token::End);
        value.inspect(|_| self.tokens.truncate(start))
    }

    fn write_condition_children(&mut self, condition: &Condition) -> Option<bool> {
        match *condition {
            Condition::Constant(value) => return Some(value),
            Condition::PrefixIn(list) => return Some(self.prefix_lists.binary_search(&list).is_ok()),
            Condition::Not(ref operand) => return self.write_condition(operand).map(|value| !value),
            Condition::All(ref operands) | Condition::Any(ref operands) => {
                let (deciding_value, start) = (matches!(condition, Condition::Any(_)), self.tokens.len());
                if operands.iter().any(|operand| self.write_condition(operand) == Some(deciding_value)) {
                    return Some(deciding_value);
                }
                return (self.tokens.len() == start).then_some(!deciding_value);
            }
            Condition::Compare(left, comparison, right) => {
                let is_symbol = self.is_symbol(left) || self.is_symbol(right);
                self.tokens.push(Token::Comparison(comparison));
                self.write_operand(left, is_symbol);
                self.write_operand(right, is_symbol);
            }
            Condition::In(operand, ref values) => {
                self.write_operand(operand, false);
                values.iter().for_each(|&value| self.write_value(value, self.is_symbol(operand)));
            }
            Condition::RouteCompare(id, comparison, operand) => {
                self.tokens.extend([Token::Number(id as u64), Token::Comparison(comparison)]);
                self.write_operand(operand, matches!(self.program.components[id].kind, ComponentKind::Ranked(_)));
            }
            Condition::RouteHas(id, operand) => {
                self.tokens.push(Token::Number(id as u64));
                self.write_operand(operand, has_symbols(&self.program.components[id].kind));
            }
        }
        None
    }

    fn is_symbol(&self, operand: Operand) -> bool {
        operand.get_attribute().is_some_and(|id| is_symbolic(&self.program.attributes[id].domain))
    }

    fn write_operand(&mut self, operand: Operand, is_symbol: bool) {
        match operand {
            Operand::Constant(value) => self.write_value(value, is_symbol),
            Operand::Link(id) | Operand::Router(id) | Operand::Neighbor(id) | Operand::Origin(id) => {
                let attribute = &self.program.attributes[id];
                self.tokens.push(Token::Attribute(
                    discriminant(&operand),
                    discriminant(&attribute.domain),
                    &attribute.name,
                ));
            }
        }
    }

    fn write_value(&mut self, value: Value, is_symbol: bool) {
        self.tokens.push(match is_symbol && value != ABSENT {
            true => Token::Symbol(&self.program.symbols[value as usize]),
            false => Token::Number(value),
        });
    }
}

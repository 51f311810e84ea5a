//! The meaning of each base algebra in the core IR.

use itertools::Itertools;

use super::canonical::has_symbols;
use super::{Member, Predicate, PrefixSet, Rank, Register, Shared, Statement, Update};
use crate::{
    ABSENT, Comparison, Component, ComponentId, ComponentKind, ComponentValue, Condition, Operand, Operation,
    Preference, Program, Value,
};

/// Translates the operations and conditions of one program.
pub struct Translator<'a> {
    pub(super) program: &'a Program,
    symbols: &'a [String],
    pub(super) prefix_sets: Vec<Shared<PrefixSet>>,
}

impl<'a> Translator<'a> {
    /// `symbols` extends [`Program::symbols`] with those of the network.
    pub fn new(program: &'a Program, symbols: &'a [String]) -> Self {
        let prefix_sets =
            program.prefix_lists.iter().map(|list| Shared::new(PrefixSet { list: list.clone() })).collect();
        Self { program, symbols, prefix_sets }
    }

    /// Returns the register of each component.
    pub fn list_registers(&self) -> Vec<Register> {
        let create_register = |component: &Component| Register {
            max_rank: match &component.kind {
                ComponentKind::Ranked(values) => Some(values.len() as u64 - 1),
                ComponentKind::Number { max, .. } | ComponentKind::Sequence { max_length: max, .. } => Some(*max),
                ComponentKind::Tags { .. } => None,
            },
            absent: component.absent,
        };
        self.program.components.iter().map(create_register).collect()
    }

    pub(super) fn translate_condition(&self, condition: &Condition, read: &impl Fn(Operand) -> Value) -> Predicate {
        let translate = |operand| self.translate_condition(operand, read);
        match *condition {
            Condition::Constant(value) => Predicate::Constant(value),
            Condition::Not(ref operand) => translate(operand).negate(),
            Condition::All(ref operands) => Predicate::all(operands.iter().map(translate)),
            Condition::Any(ref operands) => Predicate::any(operands.iter().map(translate)),
            Condition::Compare(left, comparison, right) => {
                Predicate::Constant(comparison.evaluate(read(left), read(right)))
            }
            Condition::In(operand, ref values) => Predicate::Constant(values.binary_search(&read(operand)).is_ok()),
            Condition::PrefixIn(list) => Predicate::PrefixIn(self.prefix_sets[list].clone()),
            Condition::RouteCompare(id, comparison, operand) => self.compare_measure(id, comparison, read(operand)),
            Condition::RouteHas(_, operand) if read(operand) == ABSENT => Predicate::Constant(false),
            Condition::RouteHas(register, operand) => {
                Predicate::Has { register, member: self.get_member(&self.program.components[register], read(operand)) }
            }
        }
    }

    fn compare_measure(&self, register: ComponentId, comparison: Comparison, value: Value) -> Predicate {
        let component = &self.program.components[register];
        let (first, last) = match (comparison, value) {
            (Comparison::NotEqual, _) => return self.compare_measure(register, Comparison::Equal, value).negate(),
            (Comparison::Equal, ABSENT) if component.absent.is_some() => return Predicate::IsAbsent(register),
            (_, ABSENT) | (Comparison::Less, 0) => return Predicate::Constant(false),
            (Comparison::Equal, _) => (value, value),
            (Comparison::Less, _) => (0, value - 1),
            (Comparison::LessOrEqual, _) => (0, value),
            (Comparison::Greater, _) => (value + 1, Rank::MAX),
            (Comparison::GreaterOrEqual, _) => (value, Rank::MAX),
        };
        let ranks = match component.kind {
            ComponentKind::Ranked(ref values) => {
                values.iter().position(|&ranked| ranked == value).map(|rank| (rank as Rank, rank as Rank))
            }
            ComponentKind::Number { max, preference: Preference::Larger } => {
                max.checked_sub(first).map(|worst| (max.saturating_sub(last), worst))
            }
            _ => Some((first, last)),
        };
        ranks.map_or(Predicate::Constant(false), |(min, max)| Predicate::RankIn { register, min, max })
    }

    /// Returns the statements to run in sequence.
    pub(super) fn translate_operation(
        &self,
        component: &Component,
        operation: &Operation,
        read: &impl Fn(Operand) -> Value,
    ) -> Vec<Statement> {
        let get_rank = |value| component.rank_value(&ComponentValue::Scalar(value)) - 1;
        let get_member = |operand| self.get_member(component, read(operand));
        let get_cost = |operand| component.kind.get_member_cost(read(operand));
        let assign = |rank, members| vec![Statement::Assign { rank, members }];
        let updates = match (operation, &component.kind) {
            (Operation::Keep, _) => Vec::new(),
            (Operation::Prohibit, _) => return vec![Statement::Prohibit],
            (Operation::Clear, _) => return assign(None, Vec::new()),
            (&Operation::Set(operand), _) => {
                return assign(Some(read(operand)).filter(|&value| value != ABSENT).map(get_rank), Vec::new());
            }
            (Operation::SetMembers(operands), kind) => {
                let distinct = operands.iter().copied().unique_by(|&operand| read(operand));
                let is_sequence = matches!(kind, ComponentKind::Sequence { .. });
                let rank = if is_sequence { operands.len() as Rank } else { distinct.clone().map(get_cost).sum() };
                return assign(Some(rank), distinct.map(get_member).sorted_unstable().collect());
            }
            (Operation::Map(pairs), ComponentKind::Ranked(values))
                if pairs.iter().filter(|(from, to)| from == to).count() == values.len() =>
            {
                Vec::new()
            }
            (Operation::Map(pairs), _) => {
                vec![Update::Map(pairs.iter().map(|&(from, to)| (get_rank(from), get_rank(to))).collect())]
            }
            (&Operation::Add { operand, saturates }, _) => vec![Update::Add { amount: read(operand), saturates }],
            (
                &(Operation::Minimum(operand) | Operation::Maximum(operand)),
                &ComponentKind::Number { max, preference },
            ) => {
                let worsens = matches!(operation, Operation::Maximum(_)) == (preference == Preference::Smaller);
                let bound = get_rank(read(operand).min(max));
                vec![if worsens { Update::AtLeast(bound) } else { Update::AtMost(bound) }]
            }
            (&Operation::Multiply { operand, scale }, _) => vec![Update::Scale { factor: read(operand), scale }],
            (&Operation::Insert(tag), _) => vec![Update::Insert { member: get_member(tag), cost: get_cost(tag) }],
            (&Operation::Remove(tag), _) => vec![Update::Remove { member: get_member(tag), cost: get_cost(tag) }],
            (&Operation::Prepend { count, .. }, _) if read(count) == 0 => Vec::new(),
            (&Operation::Prepend { operand, count }, kind) => {
                let is_simple = matches!(kind, ComponentKind::Sequence { is_simple: true, .. });
                let exclusion = is_simple.then(|| Update::Exclude(get_member(operand)));
                let insertion = Update::Insert { member: get_member(operand), cost: 0 };
                exclusion
                    .into_iter()
                    .chain([insertion, Update::Add { amount: read(count), saturates: false }])
                    .collect()
            }
            (_, kind) => unreachable!("the type checker rejects {operation:?} on {kind:?}"),
        };
        updates.into_iter().map(Statement::Update).collect()
    }

    /// Returns the member that `value` stands for in the set or sequence `component`.
    pub fn get_member(&self, component: &Component, value: Value) -> Member {
        match has_symbols(&component.kind) {
            true => Member::Symbol(self.symbols[value as usize].as_str().into()),
            false => Member::Integer(value),
        }
    }
}

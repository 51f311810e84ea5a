//! Inductive invariants: conditions that every origination satisfies and every extension preserves.
//!
//! An invariant reads only the weight. So it also holds for a stale route, whose links have since changed.

pub(crate) mod atoms;
mod inference;
mod verifier;

use itertools::Itertools;
use metaroute_policy::{
    ABSENT, Comparison, ComponentId, ComponentKind, Condition, Domain, INSIDE, Operand, Program, STAGE_NAME, Value,
    Weight,
};

pub(crate) use inference::infer_invariant;
pub(crate) use verifier::{Failure, Verifier};

/// A conjunction of clauses. The default has none, so every weight satisfies it.
#[derive(Clone, Debug, Default)]
pub struct Invariant {
    pub(crate) clauses: Vec<Clause>,
}

/// Holds if any of the literals does.
type Clause = Vec<Literal>;
/// Holds if the atom has the given truth value.
pub(crate) type Literal = (Atom, bool);

/// A test of one component against a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Atom {
    pub component: ComponentId,
    relation: Relation,
    pub value: Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Relation {
    AtLeast,
    AtMost,
    Equal,
    Has,
}

impl Atom {
    pub(crate) fn from_upper_bound(component: ComponentId, value: Value) -> Self {
        Self { component, relation: Relation::AtMost, value }
    }

    pub(crate) fn get_comparison(self) -> Option<Comparison> {
        match self.relation {
            Relation::AtLeast => Some(Comparison::GreaterOrEqual),
            Relation::AtMost => Some(Comparison::LessOrEqual),
            Relation::Equal => Some(Comparison::Equal),
            Relation::Has => None,
        }
    }

    fn evaluate(self, program: &Program, weight: &Weight) -> bool {
        let value = &weight.0[self.component];
        match self.get_comparison() {
            Some(comparison) => {
                comparison.evaluate(program.components[self.component].measure_value(value), self.value)
            }
            None => value.has_member(self.value),
        }
    }

    pub(crate) fn to_condition(self, is_true: bool) -> Condition {
        let condition = match self.get_comparison() {
            Some(comparison) => Condition::RouteCompare(self.component, comparison, Operand::Constant(self.value)),
            None => Condition::RouteHas(self.component, Operand::Constant(self.value)),
        };
        if is_true { condition } else { condition.negate() }
    }

    fn get_symbol(self, program: &Program) -> Option<&String> {
        program.symbols.get(self.value as usize).filter(|_| program.components[self.component].kind.has_symbols())
    }

    fn format_test(self, program: &Program) -> String {
        let operator = match self.relation {
            Relation::AtLeast => ">=",
            Relation::AtMost => "<=",
            Relation::Equal => "==",
            Relation::Has => "has",
        };
        match (self.get_symbol(program), &program.components[self.component].kind) {
            (Some(symbol), ComponentKind::Tags { members, .. }) if matches!(members.domain, Domain::Symbol { .. }) => {
                format!("{operator} {symbol:?}")
            }
            (Some(symbol), _) => format!("{operator} {symbol}"),
            _ if self.value == ABSENT => format!("{operator} absent"),
            _ => format!("{operator} {}", self.value),
        }
    }
}

impl Invariant {
    pub(crate) fn is_empty(&self) -> bool {
        self.clauses.is_empty()
    }

    /// Whether `weight` satisfies every clause.
    pub fn contains(&self, program: &Program, weight: &Weight) -> bool {
        self.clauses.iter().all(|clause| is_satisfied(clause, program, weight))
    }

    /// Each clause as a condition of the policy language, sorted. It omits those about the levels of a `hierarchy`, and with
    /// `external` it describes only the routes of internal routers.
    pub fn format_clauses(&self, program: &Program) -> Vec<String> {
        let is_written =
            |(atom, _): &Literal| !program.components[atom.component].is_generated || atom.relation == Relation::Has;
        let decide_stage = |&(atom, is_true): &Literal| {
            let comparison = atom.get_comparison().filter(|_| program.components[atom.component].name == STAGE_NAME)?;
            Some(comparison.evaluate(INSIDE, atom.value) == is_true)
        };
        let open =
            self.clauses.iter().filter(|clause| clause.iter().all(|literal| decide_stage(literal) != Some(true)));
        let clauses =
            open.map(|clause| clause.iter().copied().filter(|literal| decide_stage(literal).is_none()).collect_vec());
        let clauses = clauses.filter(|clause| clause.iter().all(is_written)).unique().collect();
        Self { clauses }.format_with_names(program, |id| program.components[id].name.clone())
    }

    pub(crate) fn format_with_names(&self, program: &Program, get_name: impl Fn(ComponentId) -> String) -> Vec<String> {
        let format_literal = |&(atom, is_true): &(Atom, bool)| {
            format!(
                "{}route.{} {}",
                if is_true { "" } else { "not " },
                get_name(atom.component),
                atom.format_test(program)
            )
        };
        self.clauses.iter().map(|clause| clause.iter().map(format_literal).sorted().join(" or ")).sorted().collect()
    }

    /// The invariant of `source` with the symbol indexes of `target`, which gains the symbols that it lacks.
    pub(crate) fn translate_symbols(&self, source: &Program, target: &mut Program) -> Self {
        let mut translated = self.clone();
        for (atom, _) in translated.clauses.iter_mut().flatten() {
            let Some(symbol) = atom.get_symbol(source) else { continue };
            atom.value = target.symbols.iter().take_while(|other| *other != symbol).count() as Value;
            if atom.value == target.symbols.len() as Value {
                target.symbols.push(symbol.clone());
            }
        }
        translated
    }

    pub(crate) fn to_condition(&self) -> Condition {
        let convert_clause = |clause: &Clause| {
            Condition::Any(clause.iter().map(|&(atom, is_true)| atom.to_condition(is_true)).collect())
        };
        Condition::All(self.clauses.iter().map(convert_clause).collect())
    }
}

fn is_satisfied(clause: &Clause, program: &Program, weight: &Weight) -> bool {
    clause.iter().any(|&(atom, is_true)| atom.evaluate(program, weight) == is_true)
}

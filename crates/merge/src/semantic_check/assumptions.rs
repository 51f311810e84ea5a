//! A set of inputs, given by the formulas that hold for them.

use super::formula::{Formula, FormulaKind, PrefixTest};
use super::intervals::Intervals;
use super::version::Variable;
use foldhash::HashMap;
use std::rc::Rc;

#[derive(Clone, Default)]
pub(super) struct Assumptions<'a> {
    /// The value of each assumed formula, by its hash.
    values: HashMap<u64, bool>,
    /// A variable that is missing can have any value.
    pub(super) domains: HashMap<Variable, Rc<Intervals>>,
    pub(super) prefix_tests: Vec<(PrefixTest<'a>, bool)>,
    /// Junctions that have the value because at least one of their operands has it.
    pub(super) clauses: Vec<(Formula<'a>, bool)>,
}

impl<'a> Assumptions<'a> {
    /// The cost of a clone.
    pub(super) fn count_entries(&self) -> usize {
        self.values.len() + self.domains.len()
    }

    /// Returns the value of `formula`, if that follows directly.
    pub(super) fn evaluate(&self, formula: &Formula<'a>) -> Option<bool> {
        if let Some(&value) = self.values.get(&formula.hash) {
            return Some(value);
        }
        match formula.load_kind() {
            FormulaKind::Not(operand) => self.evaluate(operand).map(|value| !value),
            FormulaKind::Junction { is_conjunction, operands } => {
                let mut result = Some(*is_conjunction);
                for operand in operands {
                    match self.evaluate(operand) {
                        Some(value) if value != *is_conjunction => return Some(value),
                        Some(_) => {}
                        None => result = None,
                    }
                }
                result
            }
            FormulaKind::In(variable, values) => {
                let domain = self.domains.get(variable)?;
                if domain.overlaps(values) { domain.is_subset(values).then_some(true) } else { Some(false) }
            }
            FormulaKind::Prefix(_) => None,
        }
    }

    /// Returns the subset in which `formula` has `value`, or `None` if that is evidently empty.
    pub(super) fn with_value(mut self, formula: &Formula<'a>, value: bool) -> Option<Self> {
        if let Some(known) = self.evaluate(formula) {
            return (known == value).then_some(self);
        }
        match formula.load_kind() {
            FormulaKind::Not(operand) => self = self.with_value(operand, !value)?,
            FormulaKind::Junction { is_conjunction, operands } if *is_conjunction == value => {
                self = operands.iter().try_fold(self, |assumptions, operand| assumptions.with_value(operand, value))?;
            }
            FormulaKind::Junction { .. } => self.clauses.push((formula.clone(), value)),
            FormulaKind::In(variable, values) => {
                let mut values = if value { values.clone() } else { values.complement() };
                if let Some(domain) = self.domains.get(variable) {
                    values = values.intersect(domain);
                }
                values.ranges().first()?;
                self.domains.insert(*variable, values.into());
            }
            FormulaKind::Prefix(test) => self.prefix_tests.push((*test, value)),
        }
        self.values.insert(formula.hash, value);
        Some(self)
    }
}

//! Conditions in a form that all versions share. The operands of a condition are converted on first use.

use super::intervals::Intervals;
use super::version::{Variable, Version, compute_hash};
use itertools::Itertools;
use metaroute_policy::{Condition, Operand, PrefixList, Source, Value};
use std::cell::OnceCell;
use std::rc::Rc;

/// Formulas with equal hashes are equivalent.
#[derive(Clone)]
pub(super) struct Formula<'a> {
    pub(super) hash: u64,
    content: Rc<Content<'a>>,
}

struct Content<'a> {
    source: Option<(&'a Condition, &'a Version)>,
    kind: OnceCell<FormulaKind<'a>>,
}

pub(super) enum FormulaKind<'a> {
    Not(Formula<'a>),
    /// Without operands, a conjunction is true and a disjunction is false.
    Junction {
        is_conjunction: bool,
        operands: Vec<Formula<'a>>,
    },
    In(Variable, Intervals),
    Prefix(PrefixTest<'a>),
}

/// Whether `list` contains the prefix, or authorizes the AS in `origin` for it.
#[derive(Clone, Copy, Hash)]
pub(super) struct PrefixTest<'a> {
    pub(super) list: &'a PrefixList,
    pub(super) origin: Option<Variable>,
}

impl<'a> Formula<'a> {
    fn from_condition(condition: &'a Condition, version: &'a Version) -> Self {
        Self::from_hashed_condition((condition, version.hash_condition(condition)), version)
    }

    fn from_hashed_condition((condition, hash): (&'a Condition, u64), version: &'a Version) -> Self {
        let content = Content { source: Some((condition, version)), kind: OnceCell::new() };
        Self { hash, content: content.into() }
    }

    fn from_kind(hash: u64, kind: FormulaKind<'a>) -> Self {
        Self { hash, content: Content { source: None, kind: kind.into() }.into() }
    }

    pub(super) fn from_values(variable: Variable, values: Intervals) -> Self {
        Self::from_kind(compute_hash((variable, &values)), FormulaKind::In(variable, values))
    }

    /// An uninterpreted condition, which is independent of all others.
    pub(super) fn from_hash(hash: u64) -> Self {
        Self::from_kind(hash, create_flag(hash))
    }

    pub(super) fn from_operands(operands: Vec<Self>, is_conjunction: bool) -> Self {
        let sum = operands.iter().map(|operand| operand.hash).fold(0, u64::wrapping_add);
        Self::from_kind(compute_hash((is_conjunction, sum)), FormulaKind::Junction { is_conjunction, operands })
    }

    /// Visits formulas whose disjunction is `condition`, so that an edit of one operand of `or` changes only one of them.
    pub(super) fn visit_alternatives(
        (condition, hash): (&'a Condition, u64),
        version: &'a Version,
        visit: &mut dyn FnMut(Self),
    ) {
        match condition {
            Condition::Any(operands) => operands
                .iter()
                .zip(version.hash_conditions(operands.iter()))
                .for_each(|operand| Self::visit_alternatives(operand, version, visit)),
            Condition::All(operands) if count_alternatives(condition) > 1 => {
                let index = operands.iter().position_max_by_key(|operand| count_alternatives(operand)).unwrap_or(0);
                let others = operands[..index].iter().chain(&operands[index + 1..]);
                let others =
                    Self::from_operands(others.map(|other| Self::from_condition(other, version)).collect(), true);
                let operand = (&operands[index], version.hash_condition(&operands[index]));
                Self::visit_alternatives(operand, version, &mut |alternative| {
                    visit(Self::from_operands(vec![others.clone(), alternative], true));
                });
            }
            _ => visit(Self::from_hashed_condition((condition, hash), version)),
        }
    }

    /// Returns the variable and the value, if it tests for one value.
    pub(super) fn get_equality(&self) -> Option<(Variable, Value)> {
        let FormulaKind::In(variable, values) = self.load_kind() else { return None };
        let &[(first, last)] = values.ranges() else { return None };
        (first == last).then_some((*variable, first))
    }

    pub(super) fn load_kind(&self) -> &FormulaKind<'a> {
        self.content.kind.get_or_init(|| {
            let (condition, version) = self.content.source.expect("a formula has a source or a kind");
            convert_condition(condition, version).unwrap_or_else(|| create_flag(self.hash))
        })
    }
}

fn count_alternatives(condition: &Condition) -> usize {
    match condition {
        Condition::Any(operands) => operands.iter().map(count_alternatives).sum(),
        Condition::All(operands) => operands.iter().map(count_alternatives).max().unwrap_or(1),
        _ => 1,
    }
}

fn create_flag<'a>(variable: Variable) -> FormulaKind<'a> {
    FormulaKind::In(variable, Intervals::from_values([0]))
}

/// Returns `None` for a condition that stays uninterpreted.
fn convert_condition<'a>(condition: &'a Condition, version: &'a Version) -> Option<FormulaKind<'a>> {
    let convert = |operand| Formula::from_condition(operand, version);
    let test_prefix =
        |list: usize, origin| FormulaKind::Prefix(PrefixTest { list: &version.program.prefix_lists[list], origin });
    Some(match *condition {
        Condition::Constant(is_conjunction) => FormulaKind::Junction { is_conjunction, operands: Vec::new() },
        Condition::Not(ref operand) => FormulaKind::Not(convert(operand)),
        Condition::All(ref operands) | Condition::Any(ref operands) => FormulaKind::Junction {
            is_conjunction: matches!(condition, Condition::All(_)),
            operands: operands.iter().map(convert).collect(),
        },
        Condition::Compare(operand, comparison, Operand::Constant(value)) => {
            let bound = version.convert_value(value, version.has_symbols(operand));
            FormulaKind::In(version.get_variable(operand), Intervals::from_comparison(comparison, bound))
        }
        Condition::In(operand, ref values) => {
            let values = values.iter().map(|&value| version.convert_value(value, version.has_symbols(operand)));
            FormulaKind::In(version.get_variable(operand), Intervals::from_values(values))
        }
        Condition::RouteCompare(id, comparison, Operand::Constant(value)) => {
            let bound = version.convert_value(value, version.is_ranked(id));
            FormulaKind::In(
                version.get_source_variable(Source::Route(id)),
                Intervals::from_comparison(comparison, bound),
            )
        }
        Condition::PrefixIn(list) => test_prefix(list, None),
        Condition::Authorizes(list, source) => test_prefix(list, Some(version.get_source_variable(source))),
        _ => return None,
    })
}

//! Learns an invariant from counterexamples. Each clause excludes a harmful weight, and no weight that must be included.

use std::collections::BTreeSet;

use metaroute_policy::{Algebra, Program, Weight};

use super::atoms::list_atoms;
use super::verifier::Failure;
use super::{Atom, Invariant, Verifier, is_satisfied};
use crate::Violation;
use crate::encode::Layout;

const MAX_ITERATION_COUNT: usize = 128;
const MAX_CLAUSE_LENGTH: usize = 3;
/// The number of atoms that are tried for one literal.
const MAX_BRANCH_COUNT: usize = 32;

/// Finds an invariant on which the policy is strictly monotonic. `reachable` are weights that routes can have.
/// The error is a violation that no clause excludes, if the search ended with one.
pub(crate) fn infer_invariant(
    layout: &Layout,
    algebra: &Algebra,
    reachable: &[Weight],
) -> Result<Invariant, Option<Violation>> {
    let (program, mut verifier) = (layout.program, Verifier::new(layout, algebra));
    let mut learner =
        Learner { program, atoms: list_atoms(program), included: BTreeSet::new(), invariant: Invariant::default() };
    reachable.iter().for_each(|weight| learner.include_weight(weight));
    for _ in 0..MAX_ITERATION_COUNT {
        match verifier.verify_invariant(&learner.invariant) {
            Ok(()) => return Ok(remove_redundant_clauses(learner.invariant, &mut verifier)),
            Err(Failure::Escape { before, .. }) if learner.exclude_weight(&before) => {}
            Err(Failure::Origination(weight) | Failure::Escape { after: weight, .. }) => {
                learner.include_weight(&weight)
            }
            Err(Failure::Violation(violation)) if learner.exclude_weight(&violation.weights[0]) => {}
            Err(Failure::Violation(violation)) => return Err(Some(violation)),
            Err(Failure::OverBudget) => break,
        }
    }
    Err(None)
}

/// A weaker invariant is easier to read, and more versions of a policy share it.
fn remove_redundant_clauses(mut invariant: Invariant, verifier: &mut Verifier) -> Invariant {
    for index in (0..invariant.clauses.len()).rev() {
        let clause = invariant.clauses.remove(index);
        if verifier.verify_invariant(&invariant).is_err() {
            invariant.clauses.insert(index, clause);
        }
    }
    invariant
}

struct Learner<'a> {
    program: &'a Program,
    atoms: Vec<Atom>,
    /// The truth values of `atoms` for each weight that the invariant must contain.
    included: BTreeSet<Vec<bool>>,
    invariant: Invariant,
}

impl Learner<'_> {
    fn evaluate_atoms(&self, weight: &Weight) -> Vec<bool> {
        self.atoms.iter().map(|atom| atom.evaluate(self.program, weight)).collect()
    }

    fn include_weight(&mut self, weight: &Weight) {
        self.included.insert(self.evaluate_atoms(weight));
        self.invariant.clauses.retain(|clause| is_satisfied(clause, self.program, weight));
    }

    /// Adds a shortest clause that `weight` violates. Returns `false` if there is none.
    fn exclude_weight(&mut self, weight: &Weight) -> bool {
        let excluded = self.evaluate_atoms(weight);
        let indexes =
            (1..=MAX_CLAUSE_LENGTH).find_map(|length| self.find_separating_atoms(&excluded, Vec::new(), length));
        let clause =
            indexes.map(|indexes| indexes.into_iter().map(|index| (self.atoms[index], !excluded[index])).collect());
        clause.map(|clause| self.invariant.clauses.push(clause)).is_some()
    }

    /// Extends `indexes` to 1 to `max_length` atoms, such that each included weight differs from `excluded` in one.
    fn find_separating_atoms(&self, excluded: &[bool], indexes: Vec<usize>, max_length: usize) -> Option<Vec<usize>> {
        let unseparated =
            self.included.iter().find(|values| indexes.iter().all(|&index| values[index] == excluded[index]));
        if unseparated.is_none() && !indexes.is_empty() {
            return Some(indexes);
        } else if indexes.len() == max_length {
            return None;
        }
        let differing =
            (0..excluded.len()).filter(|&index| unseparated.is_none_or(|values| values[index] != excluded[index]));
        differing
            .take(MAX_BRANCH_COUNT)
            .find_map(|index| self.find_separating_atoms(excluded, [&indexes[..], &[index]].concat(), max_length))
    }
}

//! Learns an invariant from counterexamples. Each clause excludes a harmful weight, and no weight that must be included.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use foldhash::HashMap;
use metaroute_policy::{ComponentValue, Weight, poll_cancellation};

use super::atoms::{UnusedConstants, list_atoms};
use super::verifier::Failure;
use super::{Atom, Invariant, Verifier, is_satisfied};
use crate::Violation;
use crate::encode::Layout;
use crate::violation::Property;

const MAX_ITERATION_COUNT: usize = 128;
const MAX_CLAUSE_LENGTH: usize = 3;
/// The number of atoms that are tried for one literal.
const MAX_BRANCH_COUNT: usize = 32;

/// Finds an invariant on which the goal of `verifier` holds. `reachable` are weights that routes can have.
/// The error is a violation that no clause excludes, if the search ended with one.
pub(crate) fn infer_invariant(
    layout: &Layout,
    verifier: &mut Verifier,
    reachable: &[Weight],
) -> Result<Invariant, Option<Violation>> {
    let program = layout.program;
    let (atoms, unused_constants) = list_atoms(program);
    let mut learner =
        Learner { layout, atoms, unused_constants, included: BTreeMap::new(), invariant: Invariant::default() };
    reachable.iter().for_each(|weight| learner.include_weight(weight));
    for _ in 0..MAX_ITERATION_COUNT {
        match verifier.verify_invariant(&learner.invariant) {
            Ok(()) => return Ok(remove_redundant_clauses(learner.invariant, verifier)),
            Err(Failure::Origination(weight)) => learner.include_weight(&weight),
            Err(Failure::Escape { violation, after }) => {
                let (invariant, context) = (learner.invariant.clone(), violation.to_context(program));
                let find_escape = |weight: &Weight| {
                    program.extend(weight, &context).ok().filter(|after| !invariant.contains(program, after))
                };
                match learner.included.values().find_map(find_escape) {
                    Some(reachable) => learner.include_weight(&reachable),
                    None if learner.exclude_weight(&violation.weights[0], &|weight| find_escape(weight).is_some()) => {}
                    None => learner.include_weight(&after),
                }
            }
            Err(Failure::Violation(violation)) => {
                let is_harmful = |weight: &Weight| {
                    let after = program.extend(weight, &violation.to_context(program));
                    let ordering = after.map_or(Ordering::Greater, |after| program.compare(&after, weight));
                    ordering.is_lt() || (ordering.is_eq() && verifier.goal == Property::StrictlyMonotonic)
                };
                if !learner.exclude_weight(&violation.weights[0], &is_harmful) {
                    return Err(Some(violation));
                }
            }
            Err(Failure::Undecided) => break,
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
    layout: &'a Layout<'a>,
    atoms: Vec<Atom>,
    unused_constants: UnusedConstants,
    /// Weights that the invariant must contain, by the truth values of `atoms`.
    included: BTreeMap<Vec<bool>, Weight>,
    invariant: Invariant,
}

impl Learner<'_> {
    /// First adds the atoms of the constants that no earlier weight had.
    fn evaluate_atoms(&mut self, weight: &Weight) -> Vec<bool> {
        poll_cancellation();
        let program = self.layout.program;
        let new_atoms = self.unused_constants.take_atoms(program, weight);
        if !new_atoms.is_empty() {
            for (mut values, included) in std::mem::take(&mut self.included) {
                values.extend(new_atoms.iter().map(|atom| atom.evaluate(program, &included)));
                self.included.insert(values, included);
            }
            self.atoms.extend(new_atoms);
        }
        self.atoms.iter().map(|atom| atom.evaluate(program, weight)).collect()
    }

    fn include_weight(&mut self, weight: &Weight) {
        let values = self.evaluate_atoms(weight);
        self.included.entry(values).or_insert_with(|| weight.clone());
        self.invariant.clauses.retain(|clause| is_satisfied(clause, self.layout.program, weight));
    }

    /// Adds a shortest clause that `weight` violates. Returns `false` if there is none. `is_harmful` tells whether
    /// another weight fails on the same link as `weight` does.
    fn exclude_weight(&mut self, weight: &Weight, is_harmful: &dyn Fn(&Weight) -> bool) -> bool {
        let values = self.evaluate_atoms(weight);
        let mut search =
            ClauseSearch { learner: self, weight, values: &values, is_harmful, candidates: HashMap::default() };
        let indexes = (1..=MAX_CLAUSE_LENGTH).find_map(|length| search.find_separating_atoms(Vec::new(), length));
        let clause =
            indexes.map(|indexes| indexes.into_iter().map(|index| (self.atoms[index], !values[index])).collect());
        clause.map(|clause| self.invariant.clauses.push(clause)).is_some()
    }
}

/// The search for a clause that excludes `weight`, whose atoms have the truth values `values`.
struct ClauseSearch<'a> {
    learner: &'a Learner<'a>,
    weight: &'a Weight,
    values: &'a [bool],
    is_harmful: &'a dyn Fn(&Weight) -> bool,
    /// The results of [`Self::list_relevant_atoms`].
    candidates: HashMap<&'a Weight, Vec<usize>>,
}

impl ClauseSearch<'_> {
    /// Extends `indexes` to 1 to `max_length` atoms, such that each included weight differs from the excluded in one.
    fn find_separating_atoms(&mut self, indexes: Vec<usize>, max_length: usize) -> Option<Vec<usize>> {
        poll_cancellation();
        let is_unseparated = |values: &[bool]| indexes.iter().all(|&index| values[index] == self.values[index]);
        let candidates = match self.learner.included.iter().find(|(values, _)| is_unseparated(values)) {
            None if indexes.is_empty() => return (!self.values.is_empty()).then(|| vec![0]),
            None => return Some(indexes),
            Some(_) if indexes.len() == max_length => return None,
            Some((values, included)) => match self.candidates.get(included) {
                Some(candidates) => candidates.clone(),
                None => {
                    let candidates = self.list_relevant_atoms(included, values);
                    self.candidates.entry(included).or_insert(candidates).clone()
                }
            },
        };
        candidates
            .into_iter()
            .find_map(|index| self.find_separating_atoms([&indexes[..], &[index]].concat(), max_length))
    }

    /// The atoms in which the excluded weight differs from `included`, except those of the components and tags that
    /// do not make it harmful. So unrelated parts of the weight never enter a clause.
    fn list_relevant_atoms(&self, included: &Weight, included_values: &[bool]) -> Vec<usize> {
        let mut nearest = self.weight.clone();
        for (id, (own, other)) in self.weight.0.iter().zip(&included.0).enumerate().filter(|(_, pair)| pair.0 != pair.1)
        {
            let mut try_change = |change: &dyn Fn(&ComponentValue) -> ComponentValue| {
                poll_cancellation();
                let mut changed = nearest.clone();
                changed.0[id] = change(&nearest.0[id]);
                (self.learner.layout.has_reset_inactive_arms(&changed) && (self.is_harmful)(&changed))
                    .then(|| nearest = changed)
                    .is_some()
            };
            if !try_change(&|_| other.clone())
                && let (ComponentValue::Set(own), ComponentValue::Set(other)) = (own, other)
            {
                for &tag in own.symmetric_difference(other).take(MAX_BRANCH_COUNT) {
                    try_change(&|value| match value {
                        ComponentValue::Set(tags) => ComponentValue::Set(tags ^ &[tag].into()),
                        _ => unreachable!("only tags have been changed"),
                    });
                }
            }
        }
        let Learner { layout: Layout { program, .. }, atoms, .. } = self.learner;
        let is_relevant = |&index: &usize| {
            [self.values[index], atoms[index].evaluate(program, &nearest)] == [!included_values[index]; 2]
        };
        (0..atoms.len()).filter(is_relevant).take(MAX_BRANCH_COUNT).collect()
    }
}

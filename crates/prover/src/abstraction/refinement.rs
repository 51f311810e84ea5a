//! Chooses the atoms that the solver must see, from a candidate that does not satisfy the whole formula.

use metaroute_policy::{Program, poll_cancellation};

use super::formula::{Cases, Formula, Formulas, Node, NodeTable};
use crate::Violation;

/// The truth values of formulas for one candidate.
pub(super) struct Valuation<'a> {
    pub candidate: Violation,
    program: &'a Program,
    values: NodeTable<bool>,
}

impl<'a> Valuation<'a> {
    pub(super) fn new(program: &'a Program, candidate: Violation) -> Self {
        Self { candidate, program, values: NodeTable::new() }
    }

    pub(super) fn evaluate_formula(&mut self, formulas: &Formulas, formula: Formula) -> bool {
        let value = self.values.get(formula).unwrap_or_else(|| {
            let value = match formulas.get_node(formula) {
                Node::Atom(condition) => {
                    let context = self.candidate.to_context(self.program);
                    self.program.evaluate_condition(condition, &self.candidate.weights[0], &context)
                }
                Node::DecisionList(cases) => {
                    cases.iter().find(|(test, _)| self.evaluate_formula(formulas, *test)).is_some_and(|case| case.1)
                }
            };
            self.values.insert(formula, value)
        });
        value != formula.is_negated()
    }
}

/// Removes the atoms that are not tracked from formulas.
pub(super) struct Projection<'p, 'a> {
    formulas: &'p mut Formulas<'a>,
    tracked_atoms: &'p NodeTable<()>,
    /// Gives the other atoms their values. Without it, each occurrence has the value that satisfies the formula, so
    /// that a formula implies its projection.
    valuation: Option<&'p mut Valuation<'a>>,
    /// For a node, and for its negation.
    results: [NodeTable<Formula>; 2],
}

impl<'p, 'a> Projection<'p, 'a> {
    pub(super) fn new(
        formulas: &'p mut Formulas<'a>,
        tracked_atoms: &'p NodeTable<()>,
        valuation: Option<&'p mut Valuation<'a>>,
    ) -> Self {
        Self { formulas, tracked_atoms, valuation, results: [NodeTable::new(), NodeTable::new()] }
    }

    pub(super) fn project_formula(&mut self, formula: Formula) -> Formula {
        let polarity = usize::from(formula.is_negated());
        if let Some(result) = self.results[polarity].get(formula) {
            return result;
        }
        let result = match (self.formulas.get_node(formula), &mut self.valuation) {
            (Node::Atom(_), _) if self.tracked_atoms.get(formula).is_some() => formula,
            (Node::Atom(_), Some(valuation)) => Formula::from_bool(valuation.evaluate_formula(self.formulas, formula)),
            (Node::Atom(_), None) => Formula::TRUE,
            (Node::DecisionList(_), _) => self.project_list(formula),
        };
        self.results[polarity].insert(formula, result)
    }

    /// A test whose result is true is weakened, and one whose result is false is strengthened.
    fn project_list(&mut self, list: Formula) -> Formula {
        poll_cancellation();
        let mut cases = Cases::new();
        for index in 0.. {
            let Some((test, result)) = self.formulas.get_case(list, index) else { break };
            match self.project_formula(test.negate_if(!result)).negate_if(!result) {
                Formula::TRUE => return self.formulas.build_list(cases, result),
                Formula::FALSE => {}
                projected => cases.push((projected, result)),
            }
        }
        self.formulas.build_list(cases, list.is_negated())
    }

    /// Returns untracked atoms that make `goal` false in `valuation`, where its projection is true.
    ///
    /// It follows every false conjunct, because any of them may be the one that a proof needs, but only `max_width`
    /// disjuncts, because a proof must refute them all. So if tracking some set of atoms would make the projection
    /// unsatisfiable, the result has one of that set, whatever else the formula contains.
    pub(super) fn list_falsifying_atoms(
        &mut self,
        goal: Formula,
        valuation: &mut Valuation,
        max_width: usize,
    ) -> Vec<Formula> {
        let (mut pending, mut visited, mut atoms) = (vec![goal], NodeTable::new(), Vec::new());
        // Tracked atoms already refute these for this candidate, but perhaps not for the next.
        let mut refuted = Vec::new();
        while let Some(formula) =
            pending.pop().or_else(|| refuted.pop().filter(|_| (1..max_width).contains(&atoms.len())))
        {
            if visited.get(formula).is_some() || self.tracked_atoms.get(formula).is_some() {
                continue;
            }
            visited.insert(formula, ());
            atoms.extend(matches!(self.formulas.get_node(formula), Node::Atom(_)).then_some(formula));
            let mut disjunct_count = 0;
            for index in 0.. {
                let Some((test, is_disjunct)) = self.formulas.get_case(formula, index) else { break };
                let operand = test.negate_if(!is_disjunct);
                match (valuation.evaluate_formula(self.formulas, operand), is_disjunct) {
                    (true, true) => break,
                    (true, false) => {}
                    (false, true) if disjunct_count == max_width => {}
                    (false, _) => {
                        let projected = self.project_formula(operand);
                        if valuation.evaluate_formula(self.formulas, projected) {
                            disjunct_count += usize::from(is_disjunct);
                            pending.push(operand);
                        } else {
                            refuted.push(operand);
                        }
                    }
                }
            }
        }
        atoms
    }
}

//! Divides the inputs of one comparison until the merge is right for all of them, or wrong for one.

use super::Scope;
use super::assumptions::Assumptions;
use super::comparison::{Comparison, Progress, select_condition};
use super::overrides::{ComponentActions, OverriddenEdit};
use super::solver::{BudgetExceeded, Input, Solver};
use super::step::Step;
use foldhash::HashMap;

/// An input, and by version the steps that run for it.
type Counterexample<'a> = (Input<'a>, [Vec<Step<'a>>; 4]);

/// Which of the inputs that a comparison finds wrong are counterexamples.
#[derive(Clone, Copy)]
pub(super) enum Goal<'s> {
    Violation(Scope),
    /// The edit has an effect for an input that is known to exist.
    Effect(&'s OverriddenEdit),
}

pub(super) struct Search<'a, 's> {
    solver: &'s mut Solver<'a>,
    subject: &'s Subject<'a>,
    goal: Goal<'s>,
    /// By [`Comparison::identify_steps`]: whether the merge is right for any input. It is `None` until those steps recur.
    proofs: HashMap<u64, Option<bool>>,
    /// The results of [`Self::is_allowed_override`].
    overrides: HashMap<OverriddenEdit, bool>,
}

/// What a search compares.
pub(super) struct Subject<'a> {
    pub(super) comparison: Comparison<'a>,
    pub(super) declarations: Assumptions<'a>,
    pub(super) is_extension: bool,
    /// `None` unless it compares the operations of a component that all versions have.
    pub(super) component: Option<ComponentActions<'a>>,
}

impl<'a, 's> Search<'a, 's> {
    pub(super) fn new(solver: &'s mut Solver<'a>, subject: &'s Subject<'a>, goal: Goal<'s>) -> Self {
        Self { solver, subject, goal, proofs: HashMap::default(), overrides: HashMap::default() }
    }

    pub(super) fn find_counterexample(
        &mut self,
        comparison: Comparison<'a>,
    ) -> Result<Option<Counterexample<'a>>, BudgetExceeded> {
        let mut pending = vec![(self.subject.declarations.clone(), comparison)];
        while let Some((assumptions, mut comparison)) = pending.pop() {
            match comparison.simplify(&assumptions, &mut self.solver.budget)? {
                Progress::Correct => {}
                Progress::Incorrect if !self.matches_goal(&comparison) => {}
                Progress::Incorrect => {
                    if let Some(input) = self.solver.find_input(assumptions, self.subject.is_extension)?
                        && !(matches!(self.goal, Goal::Effect(_)) && input.assumptions.is_approximate)
                        && !self.is_allowed_override(&comparison)?
                    {
                        return Ok(Some((input, comparison.steps)));
                    }
                }
                Progress::Undecided if self.is_always_correct(&comparison)? => {}
                Progress::Undecided => self.divide_inputs(assumptions, comparison, &mut pending)?,
            }
        }
        Ok(None)
    }

    fn matches_goal(&self, comparison: &Comparison) -> bool {
        match self.goal {
            Goal::Violation(scope) => scope == Scope::AllInputs || !comparison.has_deployed_edit(),
            Goal::Effect(edit) => {
                self.subject.component.iter().any(|component| edit.is_in_effect(&comparison.steps, component))
            }
        }
    }

    fn is_allowed_override(&mut self, comparison: &Comparison<'a>) -> Result<bool, BudgetExceeded> {
        let (Goal::Violation(_), Some(component), Some(edit)) =
            (self.goal, &self.subject.component, OverriddenEdit::find(&comparison.steps))
        else {
            return Ok(false);
        };
        if let Some(&is_allowed) = self.overrides.get(&edit) {
            return Ok(is_allowed);
        }
        let mut search = Search::new(self.solver, self.subject, Goal::Effect(&edit));
        let is_allowed = !component.has_prohibition()
            && edit.is_wider_than_winner(component)
            && search.find_counterexample(edit.compare_with_winner(&self.subject.comparison))?.is_some();
        self.overrides.insert(edit, is_allowed);
        Ok(is_allowed)
    }

    /// If both sides edit a definition that thousands of rules use, the same steps remain of each. One search without the
    /// assumptions then covers them all.
    fn is_always_correct(&mut self, comparison: &Comparison<'a>) -> Result<bool, BudgetExceeded> {
        let Some(key) = comparison.identify_steps() else { return Ok(false) };
        match self.proofs.get(&key) {
            Some(&Some(is_correct)) => return Ok(is_correct),
            Some(None) => self.proofs.insert(key, Some(false)),
            None => return Ok(self.proofs.insert(key, None).is_some()),
        };
        let is_correct = self.find_counterexample(comparison.clone())?.is_none();
        self.proofs.insert(key, Some(is_correct));
        Ok(is_correct)
    }

    fn divide_inputs(
        &mut self,
        assumptions: Assumptions<'a>,
        mut comparison: Comparison<'a>,
        pending: &mut Vec<(Assumptions<'a>, Comparison<'a>)>,
    ) -> Result<(), BudgetExceeded> {
        let Solver { budget, links, .. } = &mut *self.solver;
        // Most searches end sooner than the network could be read.
        if self.subject.is_extension && budget.is_long_search() && !links.has_link(&assumptions, budget)? {
            return Ok(());
        }
        budget.count_visits(assumptions.count_entries())?;
        if let Some(independent) = comparison.split_independent_steps(budget)? {
            pending.extend([(assumptions.clone(), comparison), (assumptions, independent)]);
            return Ok(());
        }
        let conditions = comparison.list_edited_conditions(&assumptions);
        if let Some(subsets) = comparison.split_rows(&conditions, &assumptions) {
            pending.extend(subsets);
            return Ok(());
        }
        let condition = select_condition(&conditions, &assumptions);
        let subsets = [false, true].into_iter().filter_map(|value| assumptions.clone().with_value(&condition, value));
        pending.extend(subsets.map(|subset| (subset, comparison.clone())));
        Ok(())
    }
}

//! Divides the inputs of one comparison until the merge is right for all of them, or wrong for one.

use super::Scope;
use super::assumptions::Assumptions;
use super::comparison::{Comparison, Progress, select_condition};
use super::solver::{BudgetExceeded, Input, Solver};
use super::step::Step;
use foldhash::HashMap;

/// An input, and by version the steps that run for it.
type Counterexample<'a> = (Input<'a>, [Vec<Step<'a>>; 4]);

pub(super) struct Search<'a, 's> {
    solver: &'s mut Solver<'a>,
    declarations: &'s Assumptions<'a>,
    is_extension: bool,
    scope: Scope,
    /// By [`Comparison::identify_steps`]: whether the merge is right for any input. It is `None` until those steps recur.
    proofs: HashMap<u64, Option<bool>>,
}

impl<'a, 's> Search<'a, 's> {
    pub(super) fn new(
        solver: &'s mut Solver<'a>,
        declarations: &'s Assumptions<'a>,
        is_extension: bool,
        scope: Scope,
    ) -> Self {
        Self { solver, declarations, is_extension, scope, proofs: HashMap::default() }
    }

    pub(super) fn find_counterexample(
        &mut self,
        comparison: Comparison<'a>,
    ) -> Result<Option<Counterexample<'a>>, BudgetExceeded> {
        let mut pending = vec![(self.declarations.clone(), comparison)];
        while let Some((assumptions, mut comparison)) = pending.pop() {
            match comparison.simplify(&assumptions, &mut self.solver.budget)? {
                Progress::Correct => {}
                Progress::Incorrect if self.scope == Scope::LocalEdit && comparison.has_deployed_edit() => {}
                Progress::Incorrect => {
                    if let Some(input) = self.solver.find_input(assumptions, self.is_extension)? {
                        return Ok(Some((input, comparison.steps)));
                    }
                }
                Progress::Undecided if self.is_always_correct(&comparison)? => {}
                Progress::Undecided => self.divide_inputs(assumptions, comparison, &mut pending)?,
            }
        }
        Ok(None)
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
        if self.is_extension && budget.is_long_search() && !links.has_link(&assumptions, budget)? {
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

//! Finds an input that satisfies some assumptions. It may report one that is impossible, but misses none.

use super::assumptions::Assumptions;
use super::formula::{Formula, FormulaKind};
use super::links::Links;
use super::prefixes::PrefixSolver;
use ipnet::IpNet;
use metaroute_policy::poll_cancellation;

/// The most rules, operands and prefixes that one check visits. That takes a few seconds.
const MAX_VISIT_COUNT: usize = 100_000_000;
const LONG_SEARCH_VISIT_COUNT: usize = 500_000;

pub(super) struct BudgetExceeded;

pub(super) struct Budget {
    visit_count: usize,
    max_visit_count: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self { visit_count: 0, max_visit_count: MAX_VISIT_COUNT }
    }
}

impl Budget {
    /// Ends a search once it is long.
    pub(super) const SHORT: Self = Self { visit_count: 0, max_visit_count: 8 * LONG_SEARCH_VISIT_COUNT };

    pub(super) fn is_long_search(&self) -> bool {
        self.visit_count > LONG_SEARCH_VISIT_COUNT
    }

    pub(super) fn count_visits(&mut self, count: usize) -> Result<(), BudgetExceeded> {
        poll_cancellation();
        self.visit_count += count;
        if self.visit_count > self.max_visit_count { Err(BudgetExceeded) } else { Ok(()) }
    }
}

pub(super) struct Input<'a> {
    /// They have no undecided clause.
    pub(super) assumptions: Assumptions<'a>,
    /// `None` if the prefix is irrelevant.
    pub(super) prefix: Option<IpNet>,
}

pub(super) struct Solver<'a> {
    pub(super) budget: Budget,
    pub(super) prefixes: PrefixSolver,
    pub(super) links: Links<'a>,
}

impl<'a> Solver<'a> {
    /// With `is_extension`, the attributes must be those of a link.
    pub(super) fn find_input(
        &mut self,
        assumptions: Assumptions<'a>,
        is_extension: bool,
    ) -> Result<Option<Input<'a>>, BudgetExceeded> {
        // Each entry has operands of which one must have the value. The last is tried first.
        let mut pending: Vec<(Assumptions<'a>, Vec<Formula<'a>>, bool)> = Vec::new();
        let mut next = Some(assumptions);
        loop {
            if let Some(mut assumptions) = next.take() {
                let clause = self.select_clause(&mut assumptions)?;
                // A clause with at most one operand is no choice, so the theories need not be consulted yet.
                if clause.as_ref().is_none_or(|(operands, _)| operands.len() > 1) {
                    let prefix = self.prefixes.find_prefix(&assumptions.prefix_tests, &mut self.budget)?;
                    if prefix.is_none() || (is_extension && !self.links.has_link(&assumptions, &mut self.budget)?) {
                        continue;
                    }
                    if clause.is_none() {
                        return Ok(Some(Input {
                            prefix: prefix.filter(|_| !assumptions.prefix_tests.is_empty()),
                            assumptions,
                        }));
                    }
                }
                pending.extend(clause.map(|(operands, value)| (assumptions, operands, value)));
            }
            let Some((assumptions, mut operands, value)) = pending.pop() else { return Ok(None) };
            let Some(operand) = operands.pop() else { continue };
            if !operands.is_empty() {
                self.budget.count_visits(assumptions.count_entries())?;
                pending.push((assumptions.clone(), operands, value));
            }
            next = assumptions.with_value(&operand, value);
        }
    }

    /// Removes the clauses that hold, and the one to decide next. Returns the undecided operands of that, and its value.
    fn select_clause(
        &mut self,
        assumptions: &mut Assumptions<'a>,
    ) -> Result<Option<(Vec<Formula<'a>>, bool)>, BudgetExceeded> {
        let mut undecided = Vec::new();
        for (clause, value) in std::mem::take(&mut assumptions.clauses) {
            let FormulaKind::Junction { operands, .. } = clause.load_kind() else {
                unreachable!("a clause is a junction")
            };
            self.budget.count_visits(operands.len())?;
            if !operands.iter().any(|operand| assumptions.evaluate(operand) == Some(value)) {
                let operands =
                    Vec::from_iter(operands.iter().filter(|operand| assumptions.evaluate(operand).is_none()).cloned());
                undecided.push((clause, value, operands));
            }
        }
        // A true operand of `or` fixes attributes, which decides most other clauses.
        let get_priority = |index: &usize| {
            let (_, value, operands) = &undecided[*index];
            (operands.len() > 1, !value, operands.len())
        };
        let selected = (0..undecided.len()).min_by_key(get_priority).map(|index| undecided.swap_remove(index));
        assumptions.clauses = undecided.into_iter().map(|(clause, value, _)| (clause, value)).collect();
        Ok(selected.map(|(_, value, operands)| (operands, value)))
    }
}

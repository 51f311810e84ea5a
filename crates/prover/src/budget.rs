//! Limits the solver's work. It is counted in steps, so that a verdict is the same on every machine.

use crate::circuit::{Bit, Circuit};
use crate::encode::Encoder;

/// The work allowed for the verdict, and again for the rest of the derivation, in unit propagations.
pub(crate) const WORK_LIMIT: u64 = 50_000_000;
/// The work charged for building a multiplexer.
const MULTIPLEXER_CONSTRUCTION_WORK: u64 = 5;
/// The number of folded multiplexers that cost as much as one propagation.
const REQUESTS_PER_WORK_UNIT: u64 = 4;
/// The number of conflicts within which an easy query is answered.
const QUICK_CONFLICT_COUNT: u64 = 100;
/// The number of conflicts between two checks of the budget.
const MAX_CONFLICT_COUNT: u64 = 2000;
/// The number of preferences that are dropped, one at a time, before simplification gives up.
const MAX_RELAXATION_COUNT: usize = 200;

/// The work that remains.
pub(crate) struct Budget(pub u64);

impl Budget {
    /// Runs `search` with a part of the budget, so that one hard question leaves work for the others.
    pub(crate) fn spend_share<T>(&mut self, search: impl FnOnce(&mut Self) -> T) -> T {
        let mut share = Self(self.0.min(WORK_LIMIT / 16));
        self.0 -= share.0;
        let result = search(&mut share);
        self.0 += share.0;
        result
    }

    /// A circuit that stops growing when building it would cost more than the budget.
    pub(crate) fn create_circuit(&self) -> Circuit {
        Circuit::new(self.0 / MULTIPLEXER_CONSTRUCTION_WORK, self.0 * REQUESTS_PER_WORK_UNIT)
    }

    pub(crate) fn charge_construction(&mut self, circuit: &Circuit) {
        let work = (circuit.multiplexer_count() * MULTIPLEXER_CONSTRUCTION_WORK)
            .max(circuit.request_count / REQUESTS_PER_WORK_UNIT);
        self.0 = self.0.saturating_sub(work);
    }

    /// Runs the solver for at most `conflict_count` conflicts, or fewer if the budget could run out first.
    fn run_solver(&mut self, circuit: &mut Circuit, assumptions: &[Bit], conflict_count: u64) -> Option<bool> {
        let initial_count = circuit.propagation_count();
        let result = circuit.solve(assumptions, conflict_count.min(self.0.div_ceil(circuit.multiplexer_count())));
        // The minimum guarantees progress toward the limit.
        self.0 = self.0.saturating_sub((circuit.propagation_count() - initial_count).max(circuit.multiplexer_count()));
        result
    }

    /// Whether `goal` has a solution, or `None` if the budget runs out first.
    pub(crate) fn solve_goal(&mut self, encoder: &mut Encoder, goal: Bit) -> Option<bool> {
        // A solution that is hard to find among all values is often easy to find among small ones.
        let mut result = self
            .run_solver(&mut encoder.circuit, &[goal], QUICK_CONFLICT_COUNT)
            .or_else(|| self.simplify_solution(encoder, goal).then_some(true));
        while result.is_none() && self.0 > 0 && !encoder.circuit.is_aborted() {
            result = self.run_solver(&mut encoder.circuit, &[goal], MAX_CONFLICT_COUNT);
        }
        result
    }

    /// As [`Self::solve_goal`], but a solution has small values and few members if possible.
    pub(crate) fn solve_simply(&mut self, encoder: &mut Encoder, goal: Bit) -> Option<bool> {
        if !self.solve_goal(encoder, goal)? {
            return Some(false);
        }
        if self.simplify_solution(encoder, goal) { Some(true) } else { self.solve_goal(encoder, goal) }
    }

    /// Solves `goal` with as many preferences as are compatible. Returns whether there is a solution to read.
    pub(crate) fn simplify_solution(&mut self, Encoder { circuit, preferences, .. }: &mut Encoder, goal: Bit) -> bool {
        let mut assumptions = [&[goal], preferences.as_slice()].concat();
        for _ in 0..MAX_RELAXATION_COUNT {
            match self.run_solver(circuit, &assumptions, QUICK_CONFLICT_COUNT) {
                Some(false) => {}
                result => return result.is_some(),
            }
            let Some(index) = (1..assumptions.len()).find(|&index| circuit.is_in_conflict(assumptions[index])) else {
                break;
            };
            assumptions.remove(index);
        }
        false
    }
}

//! Searches for a violation of one property of one sub-expression, within a budget.

use metaroute_policy::{Action, Algebra, Operation, Program};

use crate::Finding;
use crate::circuit::{Bit, Circuit};
use crate::encode::{Encoder, Extension, Layout};
use crate::sampling::sample_isotonicity;
use crate::violation::Property;

/// The work allowed for the verdict, and again for the rest of the derivation, in unit propagations.
pub(crate) const WORK_LIMIT: u64 = 50_000_000;
/// The work charged for building a gate.
const GATE_CONSTRUCTION_WORK: u64 = 5;
/// The number of folded gates that cost as much as one propagation.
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
    pub(crate) fn spend_share<T>(&mut self, search: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let mut share = Self(self.0.min(WORK_LIMIT / 16));
        self.0 -= share.0;
        let result = (share.0 > 0).then(|| search(&mut share));
        self.0 += share.0;
        result
    }

    /// Runs the solver for at most `conflict_count` conflicts, or fewer if the budget could run out first.
    fn run_solver(&mut self, circuit: &mut Circuit, assumptions: &[Bit], conflict_count: u64) -> Option<bool> {
        let initial_count = circuit.propagation_count();
        let result = circuit.solve(assumptions, conflict_count.min(self.0.div_ceil(circuit.gate_count())));
        // The minimum guarantees progress toward the limit.
        self.0 = self.0.saturating_sub((circuit.propagation_count() - initial_count).max(circuit.gate_count()));
        result
    }

    fn solve_goal(&mut self, encoder: &mut Encoder, goal: Bit) -> Option<bool> {
        // A solution that is hard to find among all values is often easy to find among small ones.
        let mut result = self
            .run_solver(&mut encoder.circuit, &[goal], QUICK_CONFLICT_COUNT)
            .or_else(|| self.simplify_solution(encoder, goal).then_some(true));
        while result.is_none() && self.0 > 0 && !encoder.circuit.is_aborted() {
            result = self.run_solver(&mut encoder.circuit, &[goal], MAX_CONFLICT_COUNT);
        }
        result
    }

    /// Solves `goal` with as many preferences as are compatible. Returns whether there is a solution to read.
    fn simplify_solution(&mut self, Encoder { circuit, preferences, .. }: &mut Encoder, goal: Bit) -> bool {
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

pub(crate) struct Search<'a> {
    layout: &'a Layout<'a>,
    algebra: &'a Algebra,
    /// The policy reduced to `algebra`: every other component is kept, and no other denial applies.
    program: Program,
}

impl<'a> Search<'a> {
    pub(crate) fn new(layout: &'a Layout<'a>, algebra: &'a Algebra) -> Self {
        let (own_components, denials) = algebra.flatten();
        let mut program = Program { denials, ..layout.program.clone() };
        program
            .components
            .iter_mut()
            .for_each(|component| component.extend = Action::Apply(Operation::Keep, algebra.span));
        program.components.splice(algebra.components.clone(), own_components);
        Self { layout, algebra, program }
    }

    /// Returns the findings for monotonicity and for strict monotonicity. With `is_displayed`, a violation has
    /// the smallest values that can be found quickly.
    pub(crate) fn decide_monotonicity(&self, budget: &mut Budget, is_displayed: bool) -> [Finding; 2] {
        let (mut encoder, [route]) = self.encode_routes(budget);
        let (is_better, is_worse) =
            (encoder.is_better(&route.after, &route.before), encoder.is_better(&route.before, &route.after));
        let mut decide = |property, is_violated| {
            let goal = encoder.circuit.and(is_violated, !route.is_prohibited);
            self.find_violation(&mut encoder, property, goal, budget, is_displayed)
        };
        match decide(Property::Monotonic, is_better) {
            improvement @ Finding::Fails(_) => [improvement.clone(), improvement],
            monotonic => match decide(Property::StrictlyMonotonic, !is_worse) {
                Finding::Holds => [Finding::Holds, Finding::Holds],
                strictly_monotonic => [monotonic, strictly_monotonic],
            },
        }
    }

    pub(crate) fn decide_isotonicity(&self, budget: &mut Budget) -> Finding {
        if let Some(violation) = sample_isotonicity(self.layout, &self.program, self.algebra.components.clone()) {
            return Finding::Fails(violation);
        }
        let (mut encoder, [first, second]) = self.encode_routes(budget);
        let (was_second_better, is_second_better) =
            (encoder.is_better(&second.before, &first.before), encoder.is_better(&second.after, &first.after));
        let first_loses = encoder.circuit.or(first.is_prohibited, is_second_better);
        let goal = encoder.circuit.all([!was_second_better, !second.is_prohibited, first_loses]);
        self.find_violation(&mut encoder, Property::Isotonic, goal, budget, false)
    }

    fn encode_routes<const COUNT: usize>(&self, budget: &mut Budget) -> (Encoder<'a>, [Extension; COUNT]) {
        let mut encoder = Encoder::new(self.layout, self.algebra.components.clone());
        let components = &self.program.components[self.algebra.components.clone()];
        let extensions =
            std::array::from_fn(|route| encoder.encode_extension(route, components, &self.program.denials));
        let construction_work = encoder.circuit.gate_count() * GATE_CONSTRUCTION_WORK;
        budget.0 =
            budget.0.saturating_sub(construction_work.max(encoder.circuit.request_count / REQUESTS_PER_WORK_UNIT));
        (encoder, extensions)
    }

    fn find_violation(
        &self,
        encoder: &mut Encoder,
        property: Property,
        goal: Bit,
        budget: &mut Budget,
        is_displayed: bool,
    ) -> Finding {
        let confirm = |encoder: &Encoder| {
            encoder.decode_solution().filter(|violation| violation.is_confirmed(&self.program, property))
        };
        loop {
            match budget.solve_goal(encoder, goal) {
                Some(true) => {}
                Some(false) => return Finding::Holds,
                None => return Finding::Unknown,
            }
            let mut violation = confirm(encoder);
            if (is_displayed || violation.is_none()) && budget.simplify_solution(encoder, goal) {
                violation = confirm(encoder).or(violation);
            }
            match violation {
                Some(violation) => return Finding::Fails(violation),
                None if encoder.refine_abstraction() => {}
                None => return Finding::Unknown,
            }
        }
    }
}

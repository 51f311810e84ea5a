//! Boolean circuits, built directly as the clauses of a SAT solver.

mod word;

use batsat::{Callbacks, ClauseKind, Lit, Solver, SolverInterface, SolverOpts, lbool};
use foldhash::HashMap;
use metaroute_policy::poll_cancellation;

pub(crate) use word::Word;

pub(crate) type Bit = Lit;

/// The size at which a circuit stops growing and every query on it becomes inconclusive.
const MAX_MULTIPLEXER_COUNT: u64 = 2_000_000;
/// The same for requests to build a multiplexer. Most fold to nothing, but their number can be quadratic in the policy.
const MAX_REQUEST_COUNT: u64 = 100_000_000;

/// Stops the solver after a number of conflicts. Unlike a timeout, it gives the same verdict on every machine.
struct ConflictLimit(u64);

impl Callbacks for ConflictLimit {
    fn on_new_clause(&mut self, _: &[Lit], kind: ClauseKind) {
        self.0 = self.0.saturating_sub(u64::from(matches!(kind, ClauseKind::Learnt)));
    }

    fn stop(&self) -> bool {
        poll_cancellation();
        self.0 == 0
    }
}

/// A circuit with constant folding and structural hashing.
pub(crate) struct Circuit {
    solver: Solver<ConflictLimit>,
    /// The output of each multiplexer `[condition, then, otherwise]`. The circuit has no other element.
    multiplexers: HashMap<[Bit; 3], Bit>,
    clause_buffer: Vec<Bit>,
    pub request_count: u64,
    max_multiplexer_count: u64,
    max_request_count: u64,
    pub true_bit: Bit,
    pub false_bit: Bit,
}

impl Circuit {
    pub(crate) fn new(max_multiplexer_count: u64, max_request_count: u64) -> Self {
        let mut solver = Solver::new(SolverOpts::default(), ConflictLimit(0));
        let true_bit = Lit::new(solver.new_var_default(), true);
        solver.add_clause_reuse(&mut vec![true_bit]);
        Self {
            solver,
            multiplexers: HashMap::default(),
            clause_buffer: Vec::new(),
            request_count: 0,
            max_multiplexer_count: max_multiplexer_count.min(MAX_MULTIPLEXER_COUNT),
            max_request_count: max_request_count.min(MAX_REQUEST_COUNT),
            true_bit,
            false_bit: !true_bit,
        }
    }

    pub(crate) fn multiplexer_count(&self) -> u64 {
        self.solver.num_vars().into()
    }

    pub(crate) fn propagation_count(&self) -> u64 {
        self.solver.num_propagations()
    }

    /// Whether the circuit has stopped growing, because of its size.
    pub(crate) fn is_aborted(&self) -> bool {
        poll_cancellation();
        self.multiplexer_count() >= self.max_multiplexer_count || self.request_count >= self.max_request_count
    }

    pub(crate) fn get_constant(&self, value: bool) -> Bit {
        if value { self.true_bit } else { self.false_bit }
    }

    pub(crate) fn create_bit(&mut self) -> Bit {
        if self.is_aborted() { self.true_bit } else { Lit::new(self.solver.new_var_default(), true) }
    }

    /// Requires at least one of `bits` to be true.
    pub(crate) fn add_clause(&mut self, bits: &[Bit]) {
        if !bits.contains(&self.true_bit) {
            bits.clone_into(&mut self.clause_buffer);
            self.solver.add_clause_reuse(&mut self.clause_buffer);
        }
    }

    pub(crate) fn require_equal(&mut self, left: Bit, right: Bit) {
        self.add_clause(&[left, !right]);
        self.add_clause(&[!left, right]);
    }

    /// `if condition { then } else { otherwise }`.
    pub(crate) fn select_bit(&mut self, condition: Bit, then: Bit, otherwise: Bit) -> Bit {
        self.request_count += 1;
        let substitute = |bit: Bit, value| {
            if bit.var() == condition.var() { self.get_constant((bit == condition) == value) } else { bit }
        };
        if condition.var() == self.true_bit.var() {
            return if condition == self.true_bit { then } else { otherwise };
        }
        let (then, otherwise) = (substitute(then, true), substitute(otherwise, false));
        if then == otherwise || self.is_aborted() {
            return then;
        } else if then == !otherwise && then.var() == self.true_bit.var() {
            return if then == self.true_bit { condition } else { !condition };
        } else if let Some(&output) = self.multiplexers.get(&[condition, then, otherwise]) {
            return output;
        }
        let output = self.create_bit();
        for (then, otherwise, output) in [(then, otherwise, !output), (!then, !otherwise, output)] {
            // A clause is omitted if a constant input makes the last clause subsume it.
            if otherwise != self.false_bit {
                self.add_clause(&[!condition, then, output]);
            }
            if then != self.false_bit {
                self.add_clause(&[condition, otherwise, output]);
            }
            self.add_clause(&[then, otherwise, output]);
        }
        self.multiplexers.insert([condition, then, otherwise], output);
        output
    }

    pub(crate) fn and(&mut self, left: Bit, right: Bit) -> Bit {
        self.select_bit(left.min(right), left.max(right), self.false_bit)
    }

    pub(crate) fn or(&mut self, left: Bit, right: Bit) -> Bit {
        !self.and(!left, !right)
    }

    pub(crate) fn xor(&mut self, left: Bit, right: Bit) -> Bit {
        self.select_bit(left.min(right), !left.max(right), left.max(right))
    }

    pub(crate) fn all(&mut self, bits: impl IntoIterator<Item = Bit>) -> Bit {
        bits.into_iter().fold(self.true_bit, |result, bit| self.and(result, bit))
    }

    pub(crate) fn any(&mut self, bits: impl IntoIterator<Item = Bit>) -> Bit {
        !self.all(bits.into_iter().map(|bit| !bit))
    }

    /// Whether all of `assumptions` can be true, or `None` if that is not known after `max_conflict_count`.
    pub(crate) fn solve(&mut self, assumptions: &[Bit], max_conflict_count: u64) -> Option<bool> {
        if self.is_aborted() {
            return None;
        }
        self.solver.cb_mut().0 = max_conflict_count;
        let result = self.solver.solve_limited(assumptions);
        assert!(self.solver.is_ok(), "contradictory constraints would prove every property");
        (result != lbool::UNDEF).then_some(result == lbool::TRUE)
    }

    /// After an unsatisfiable query: whether `assumption` is among those that conflict.
    pub(crate) fn is_in_conflict(&self, assumption: Bit) -> bool {
        self.solver.unsat_core_contains_var(assumption.var())
    }

    /// After a satisfiable query: the value of `bit`.
    pub(crate) fn read_bit(&self, bit: Bit) -> bool {
        self.solver.value_lit(bit) == lbool::TRUE
    }
}

//! Decides whether any route of some kind can cross a session with an external router.

use foldhash::HashMap;
use ipnet::IpNet;
use metaroute_policy::{ABSENT, ClaimQuery, Claims, Condition, Context, Program, Weight};

use crate::budget::{Budget, WORK_LIMIT};
use crate::encode::{Encoder, Layout};

/// What is known about one claim on one session.
#[derive(Clone, Debug, PartialEq)]
pub enum ClaimResult {
    Holds,
    /// This route, before extension, contradicts it on the reference evaluator.
    Fails(IpNet, Weight),
    Unknown,
}

/// Proves claims on the sessions of one network. Sessions that have the same rules share a proof.
pub struct ClaimProver<'a> {
    claims: &'a Claims,
    layout: Layout<'a>,
    results: HashMap<(usize, ClaimQuery), ClaimResult>,
}

impl<'a> ClaimProver<'a> {
    /// `program` is the result of [`Claims::build_query_program`].
    pub fn new(claims: &'a Claims, program: &'a Program) -> Self {
        Self { claims, layout: Layout::new(program, &claims.policy.algebra), results: HashMap::default() }
    }

    /// Decides the claim at `index` on the session whose context `create_context` returns for a prefix.
    pub fn decide_claim<C: Context>(&mut self, index: usize, create_context: impl Fn(IpNet) -> C) -> ClaimResult {
        let key = (index, self.claims.build_query(index, &create_context(IpNet::default())));
        if key.1.condition == Condition::Constant(false) {
            return ClaimResult::Holds;
        }
        if let Some(result) = self.results.get(&key) {
            return result.clone();
        }
        let is_confirmed = |prefix, route: &Weight| self.claims.is_contradicted(index, route, &create_context(prefix));
        let result = self.solve_query(&key.1, is_confirmed);
        self.results.entry(key).or_insert(result).clone()
    }

    fn solve_query(&self, query: &ClaimQuery, is_confirmed: impl Fn(IpNet, &Weight) -> bool) -> ClaimResult {
        let (layout, mut budget) = (self.layout.with_condition_probes([&query.condition]), Budget(WORK_LIMIT));
        let mut encoder = Encoder::new(&layout, 0..layout.program.components.len(), budget.create_circuit());
        let goal = encoder.encode_test_of_route(&query.condition);
        encoder.require_pattern_inclusions();
        loop {
            match budget.solve_simply(&mut encoder, goal) {
                Some(true) => {}
                Some(false) => return ClaimResult::Holds,
                None => return ClaimResult::Unknown,
            }
            if let Some(mut solution) = encoder.decode_solution() {
                let read_end = |operand| solution.attributes.get(&operand).copied().unwrap_or(ABSENT);
                let route = self.claims.complete_route(query, solution.weights.swap_remove(0), read_end);
                if is_confirmed(solution.prefix, &route) {
                    return ClaimResult::Fails(solution.prefix, route);
                }
            }
            if !encoder.refine_abstraction() {
                return ClaimResult::Unknown;
            }
        }
    }
}

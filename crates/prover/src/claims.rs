//! Decides whether any route of some kind can cross a session with an external router.

use std::hash::{DefaultHasher, Hasher};

use foldhash::HashMap;
use ipnet::IpNet;
use metaroute_policy::ir::{Fingerprint, compute_fingerprint};
use metaroute_policy::memo::{Memoized, get_or_try_compute};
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

/// Finding a core takes one proof for each prohibition, so a query with more gets none.
const MAX_CORE_SEARCH_LENGTH: usize = 64;
/// The number of cores that are searched for one claim.
const MAX_CORE_COUNT: usize = 16;

/// States that a query has no solution.
struct EmptyQuery;

impl Memoized for EmptyQuery {
    fn count_bytes(&self) -> usize {
        0
    }
}

/// Proves claims on the sessions of one network.
///
/// A *core* is some prohibitions that suffice for a claim. Sessions with different rules usually share one, such as a `deny` rule,
/// and then need no proof of their own. Versions share the other proofs.
pub struct ClaimProver<'a> {
    claims: &'a Claims,
    layout: Layout<'a>,
    /// Of all that a proof reads besides its condition.
    layout_key: Fingerprint,
    results: HashMap<(usize, ClaimQuery), ClaimResult>,
    /// For each claim.
    cores: HashMap<usize, Vec<ClaimQuery>>,
}

impl<'a> ClaimProver<'a> {
    /// `program` is the result of [`Claims::build_query_program`].
    pub fn new(claims: &'a Claims, program: &'a Program) -> Self {
        let layout = Layout::new(program, &claims.policy.algebra);
        let mut state = DefaultHasher::new();
        layout.hash_declarations(&mut state);
        let layout_key = compute_fingerprint(&(state.finish(), &program.symbols));
        Self { claims, layout, layout_key, results: HashMap::default(), cores: HashMap::default() }
    }

    /// Decides the claim at `index` on the session whose context `create_context` returns for a prefix.
    pub fn decide_claim<C: Context>(&mut self, index: usize, create_context: impl Fn(IpNet) -> C) -> ClaimResult {
        let build_query = |reads_actions| {
            let query = self.claims.build_query(index, &create_context(IpNet::default()), reads_actions);
            (!self.has_core(index, &query)).then_some(query)
        };
        let Some(query) = build_query(false).and_then(|_| build_query(true)) else { return ClaimResult::Holds };
        let key = (index, query);
        if let Some(result) = self.results.get(&key) {
            return result.clone();
        }
        let is_confirmed = |prefix, route: &Weight| self.claims.is_contradicted(index, route, &create_context(prefix));
        let result = self.decide_query(&key.1, is_confirmed);
        if result == ClaimResult::Holds
            && key.1.prohibitions.len() <= MAX_CORE_SEARCH_LENGTH
            && self.cores.get(&index).map_or(0, Vec::len) < MAX_CORE_COUNT
        {
            let core = self.find_core(key.1.clone());
            self.cores.entry(index).or_default().push(core);
        }
        self.results.entry(key).or_insert(result).clone()
    }

    /// Whether `query` prohibits what it claims, or has all prohibitions of a core.
    fn has_core(&self, index: usize, query: &ClaimQuery) -> bool {
        let is_subset = |core: &ClaimQuery| {
            core.claimed == query.claimed
                && core.prohibitions.iter().all(|prohibition| query.prohibitions.contains(prohibition))
                && core.list_known_components() == query.list_known_components()
        };
        query.prohibitions.contains(&query.claimed)
            || self.cores.get(&index).is_some_and(|cores| cores.iter().any(is_subset))
    }

    /// Removes each prohibition that the proof of `query` does not need. The last ones are the most specific to its session.
    fn find_core(&self, mut query: ClaimQuery) -> ClaimQuery {
        for index in (0..query.prohibitions.len()).rev() {
            let prohibition = query.prohibitions.remove(index);
            if self.decide_query(&query, |_, _| true) != ClaimResult::Holds {
                query.prohibitions.insert(index, prohibition);
            }
        }
        query
    }

    fn decide_query(&self, query: &ClaimQuery, is_confirmed: impl Fn(IpNet, &Weight) -> bool) -> ClaimResult {
        let (condition, mut result) = (self.claims.build_condition(query), ClaimResult::Holds);
        if condition != Condition::Constant(false) {
            get_or_try_compute(&(self.layout_key, condition.compute_content_key(self.layout.program)), || {
                result = self.solve_query((query, &condition), is_confirmed);
                (result == ClaimResult::Holds).then_some(EmptyQuery)
            });
        }
        result
    }

    fn solve_query(
        &self,
        (query, condition): (&ClaimQuery, &Condition),
        is_confirmed: impl Fn(IpNet, &Weight) -> bool,
    ) -> ClaimResult {
        let (layout, mut budget) = (self.layout.with_condition_probes([condition]), Budget(WORK_LIMIT));
        let mut encoder = Encoder::new(&layout, 0..layout.program.components.len(), budget.create_circuit());
        let goal = encoder.encode_test_of_route(condition);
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

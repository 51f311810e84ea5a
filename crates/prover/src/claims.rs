//! Decides whether any route of some kind can cross a session with an external router.
//!
//! The solver never sees a prefix list or a VRP table. The search fixes one prefix of each class that the lists can tell apart, and
//! solves what remains of the condition. See `journal/never.md`.

use std::hash::{DefaultHasher, Hasher};

use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::ir::{Fingerprint, compute_fingerprint};
use metaroute_policy::memo::{Memoized, get_or_compute};
use metaroute_policy::{ABSENT, ClaimQuery, Claims, Condition, Context, Program, Weight, poll_cancellation};

use crate::budget::{Budget, WORK_LIMIT};
use crate::circuit::Bit;
use crate::encode::{Encoder, Layout};
use crate::prefix_classes::{DEFAULT_PREFIX, list_class_members_within};

/// Finding a core takes one proof for each prohibition, so a query with more gets none.
const MAX_CORE_SEARCH_LENGTH: usize = 64;
/// The number of cores that are searched for one claim.
const MAX_CORE_COUNT: usize = 16;
/// A search that has not ended after this many prefixes gives no proof.
const MAX_PREFIX_COUNT: usize = 1 << 24;
/// The most cases that are solved as one disjunction.
const MAX_BATCH_SIZE: usize = 256;
/// The number of solutions that are tried on the reference evaluator.
const MAX_WITNESS_COUNT: usize = 16;

/// The entries of the VRP tables for which a proof holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimProof {
    ForAllVrps,
    ForTheseVrps,
}

/// The proof that a condition has no solution, if one was found.
struct EmptinessResult(Option<ClaimProof>);

impl Memoized for EmptinessResult {
    fn count_bytes(&self) -> usize {
        0
    }
}

/// Proves claims on the sessions of one network.
///
/// A *core* is some prohibitions that suffice for a claim. Sessions with different rules usually share one, such as a `deny` rule,
/// and then need no proof of their own. Versions share the other results, whether they are proofs or not.
pub struct ClaimProver<'a> {
    claims: &'a Claims,
    layout: Layout<'a>,
    /// Of all that a proof reads besides its condition.
    layout_key: Fingerprint,
    /// For each claim.
    cores: HashMap<usize, Vec<(ClaimQuery, ClaimProof)>>,
}

impl<'a> ClaimProver<'a> {
    /// `program` is the result of [`Claims::build_query_program`].
    pub fn new(claims: &'a Claims, program: &'a Program) -> Self {
        // The key of a condition has the texts of its symbols. Other communities cannot affect a proof, so an edit may add some.
        let mut state = DefaultHasher::new();
        let has_other_symbols =
            program.components.iter().any(|own| own.kind.has_symbols() && !own.kind.is_unranked_communities());
        let layout = if has_other_symbols {
            Layout::new(program, &claims.policy.algebra)
        } else {
            Layout::without_rules(program)
        };
        if has_other_symbols {
            layout.hash_declarations(&mut state);
        }
        let kinds = program.components.iter().map(|component| (&component.kind, component.absent)).collect_vec();
        let layout_key = compute_fingerprint(&(state.finish(), kinds, has_other_symbols.then_some(&program.symbols)));
        Self { claims, layout, layout_key, cores: HashMap::default() }
    }

    /// Tries to prove the claim at `index` on the session of `context`.
    pub fn find_proof(&mut self, index: usize, context: &impl Context) -> Option<ClaimProof> {
        let build_query = |reads_actions| {
            let query = self.claims.build_query(index, context, reads_actions);
            self.find_core_proof(index, &query).map_or(Ok(query), Err)
        };
        let query = match build_query(false).and_then(|_| build_query(true)) {
            Ok(query) => query,
            Err(proof) => return Some(proof),
        };
        let proof = self.prove_empty(&self.claims.build_condition(&query))?;
        if query.prohibitions.len() <= MAX_CORE_SEARCH_LENGTH
            && self.cores.get(&index).map_or(0, Vec::len) < MAX_CORE_COUNT
        {
            let core = self.find_core(query, proof);
            self.cores.entry(index).or_default().push((core, proof));
        }
        Some(proof)
    }

    /// Returns a route, before extension, that contradicts the claim at `index` on the reference evaluator. `create_context`
    /// returns the context of the session for a prefix.
    pub fn find_counterexample<C: Context>(
        &self,
        index: usize,
        create_context: impl Fn(IpNet) -> C,
    ) -> Option<(IpNet, Weight)> {
        let query = self.claims.build_query(index, &create_context(DEFAULT_PREFIX), true);
        let condition = self.claims.build_condition(&query);
        let open_cases = self
            .list_batches(&condition)
            .map_while(|batch| batch)
            .filter(|batch| !self.is_batch_empty(batch))
            .flatten();
        open_cases.filter(|(_, case)| self.prove_empty(case).is_none()).take(MAX_WITNESS_COUNT).find_map(
            |(prefix, case)| {
                let mut solution = self.solve_condition(&case, |budget, encoder, goal| {
                    budget
                        .solve_simply(encoder, goal)
                        .filter(|&is_solved| is_solved)
                        .and_then(|_| encoder.decode_solution())
                })?;
                let read_end = |operand| solution.attributes.get(&operand).copied().unwrap_or(ABSENT);
                let route = self.claims.complete_route(&query, solution.weights.swap_remove(0), read_end);
                self.claims.is_contradicted(index, &route, &create_context(prefix)).then_some((prefix, route))
            },
        )
    }

    /// Returns a proof if `query` prohibits what it claims, or has all prohibitions of a core.
    fn find_core_proof(&self, index: usize, query: &ClaimQuery) -> Option<ClaimProof> {
        let is_subset = |(core, _): &&(ClaimQuery, _)| {
            core.claimed == query.claimed
                && core.prohibitions.iter().all(|prohibition| query.prohibitions.contains(prohibition))
                && core.list_known_components() == query.list_known_components()
        };
        let is_prohibited = query.prohibitions.contains(&query.claimed);
        is_prohibited
            .then_some(ClaimProof::ForAllVrps)
            .or_else(|| Some(self.cores.get(&index)?.iter().find(is_subset)?.1))
    }

    /// Removes each prohibition that `proof` of `query` does not need. The last ones are the most specific to its session.
    fn find_core(&self, mut query: ClaimQuery, proof: ClaimProof) -> ClaimQuery {
        for index in (0..query.prohibitions.len()).rev() {
            let prohibition = query.prohibitions.remove(index);
            if self.prove_empty(&self.claims.build_condition(&query)) != Some(proof) {
                query.prohibitions.insert(index, prohibition);
            }
        }
        query
    }

    /// Tries to prove that no route satisfies `condition`.
    fn prove_empty(&self, condition: &Condition) -> Option<ClaimProof> {
        if let Condition::Constant(holds) = condition {
            return (!holds).then_some(ClaimProof::ForAllVrps);
        }
        let program = self.layout.program;
        let find_proof = || {
            let lists = condition.list_prefix_lists();
            if lists.is_empty() {
                let result = self.solve_condition(condition, |budget, encoder, goal| budget.solve_goal(encoder, goal));
                return (result == Some(false)).then_some(ClaimProof::ForAllVrps);
            }
            // A proof that needs no entry of a VRP table is faster, and survives its refresh.
            condition.relax_vrp_tests(program).and_then(|relaxed| self.prove_empty(&relaxed)).or_else(|| {
                let reads_vrps = lists.iter().any(|&id| program.prefix_lists[id].is_vrp_table());
                let is_empty =
                    self.list_batches(condition).all(|batch| batch.is_some_and(|batch| self.is_batch_empty(&batch)));
                is_empty.then_some(if reads_vrps { ClaimProof::ForTheseVrps } else { ClaimProof::ForAllVrps })
            })
        };
        get_or_compute(&(self.layout_key, condition.compute_content_key(program)), || EmptinessResult(find_proof())).0
    }

    fn is_batch_empty(&self, batch: &[(IpNet, Condition)]) -> bool {
        self.prove_empty(&Condition::disjoin(batch.iter().map(|(_, case)| case.clone()))).is_some()
    }

    /// Yields each distinct case of `condition` for a fixed prefix, with one such prefix, in batches of growing size. `None` means
    /// that there are too many prefixes.
    fn list_batches(&self, condition: &Condition) -> impl Iterator<Item = Option<Vec<(IpNet, Condition)>>> {
        let (program, ids) = (self.layout.program, condition.list_prefix_lists());
        let required_lists = ids.iter().filter(|&&id| condition.requires_list(id)).map(|&id| &program.prefix_lists[id]);
        let region = required_lists.min_by_key(|list| (list.is_vrp_table(), list.ranges().len()));
        let mut prefixes =
            list_class_members_within(ids.iter().map(|&id| &program.prefix_lists[id]).collect(), region).enumerate();
        let (mut known_cases, mut size) = (foldhash::HashSet::from_iter([Condition::Constant(false)]), 1);
        std::iter::from_fn(move || {
            let mut batch = Vec::new();
            while batch.len() < size
                && let Some((count, prefix)) = prefixes.next()
            {
                poll_cancellation();
                if count >= MAX_PREFIX_COUNT {
                    return Some(None);
                }
                let case = condition.fix_prefix(program, prefix);
                batch.extend(known_cases.insert(case.clone()).then_some((prefix, case)));
            }
            size = MAX_BATCH_SIZE.min(2 * size);
            (!batch.is_empty()).then_some(Some(batch))
        })
    }

    /// Encodes `condition`, which reads no list, and returns the result of `solve` for its bit.
    fn solve_condition<T>(&self, condition: &Condition, solve: impl FnOnce(&mut Budget, &mut Encoder, Bit) -> T) -> T {
        let (layout, mut budget) = (self.layout.with_condition_probes([condition]), Budget(WORK_LIMIT));
        let mut encoder = Encoder::new(&layout, 0..layout.program.components.len(), budget.create_circuit());
        let goal = encoder.encode_test_of_route(condition);
        encoder.require_pattern_inclusions();
        solve(&mut budget, &mut encoder, goal)
    }
}

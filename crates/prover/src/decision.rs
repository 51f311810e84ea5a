//! Whether a policy is accepted.

use metaroute_policy::ir::compute_fingerprint;
use metaroute_policy::memo::{Memoized, get_or_compute};
use metaroute_policy::{Algebra, Component, Policy};

use crate::abstraction::{Abstraction, DataMode};
use crate::budget::{Budget, WORK_LIMIT};
use crate::composition::derive_effect;
use crate::encode::Layout;
use crate::exploration::explore_routes;
use crate::hierarchy::{BandFailure, Bands};
use crate::invariant::{Failure, Verifier, infer_invariant};
use crate::multipath::FrozenPolicy;
use crate::search::Search;
use crate::summary::Effect;
use crate::violation::Property;
use crate::{Finding, Invariant, Violation};

/// An estimate of the memory of an invariant or a witness.
const PROOF_BYTES: usize = 16 << 10;
/// The limits of [`prove_without_long_lists`]: the actions of each component that it reads, and its share of the work.
const MAX_SHORT_PROOF_ACTION_COUNT: usize = 4096;
const SHORT_PROOF_BUDGET_DIVISOR: u64 = 16;

/// A policy with its verdict.
pub(crate) struct Version<'a> {
    pub policy: &'a Policy,
    pub layout: Layout<'a>,
    pub decision: Decision,
}

impl<'a> Version<'a> {
    pub(crate) fn new(policy: &'a Policy) -> Self {
        let layout = Layout::new(&policy.program, &policy.algebra);
        let mut decision = decide_verdict(&layout, &policy.algebra);
        if let Some(frozen) = decision.is_accepted().then(|| FrozenPolicy::new(policy)).flatten() {
            decision.loop_free_branches = frozen.decide_strict_monotonicity();
        }
        Self { policy, decision, layout }
    }
}

/// The verdict on a whole policy.
#[derive(Clone)]
pub(crate) struct Decision {
    /// For monotonicity and for strict monotonicity.
    pub findings: [Finding; 2],
    /// See [`crate::Proof::loop_free_branches`].
    pub loop_free_branches: Finding,
    /// Empty unless the findings need one.
    pub invariant: Invariant,
    /// The proof is known to assume nothing about the domains of sets and sequences.
    pub holds_for_any_members: bool,
}

impl Decision {
    fn from_findings(findings: [Finding; 2]) -> Self {
        Self {
            findings,
            loop_free_branches: Finding::Holds,
            invariant: Invariant::default(),
            holds_for_any_members: false,
        }
    }

    fn accept_on(invariant: Invariant, holds_for_any_members: bool) -> Self {
        Self { invariant, holds_for_any_members, ..Self::from_findings([Finding::Holds, Finding::Holds]) }
    }

    pub(crate) fn is_accepted(&self) -> bool {
        matches!((&self.findings[1], &self.loop_free_branches), (Finding::Holds, Finding::Holds))
    }
}

/// The result of [`prove_for_any_data`].
struct AnyDataProof(Option<Decision>);
/// The result of [`decide_with_data`].
struct ExactDecision(Decision);

impl Memoized for AnyDataProof {
    fn count_bytes(&self) -> usize {
        PROOF_BYTES
    }
}

impl Memoized for ExactDecision {
    fn count_bytes(&self) -> usize {
        PROOF_BYTES
    }
}

/// Proves nothing twice: not for the same policy, nor usually after an edit of its comments, names or lists.
pub(crate) fn decide_verdict(layout: &Layout, algebra: &Algebra) -> Decision {
    if let Some(bands) = Bands::find(algebra) {
        return decide_hierarchy(layout, algebra, &bands);
    }
    let effect = derive_effect(layout.program, algebra);
    if effect == Effect::Worsens {
        return Decision::accept_on(Invariant::default(), true);
    }
    let is_long =
        |component: &Component| component.extend.list_descendants().nth(MAX_SHORT_PROOF_ACTION_COUNT).is_some();
    if (layout.program.denials.len() > MAX_SHORT_PROOF_ACTION_COUNT || layout.program.components.iter().any(is_long))
        && let Some(decision) = prove_without_long_lists(layout, algebra, MAX_SHORT_PROOF_ACTION_COUNT)
    {
        return decision;
    }
    let rules = compute_fingerprint(&(layout, effect));
    get_or_compute(&rules, || AnyDataProof(prove_for_any_data(layout, algebra))).0.clone().unwrap_or_else(|| {
        let input = (rules, &layout.program.prefix_lists);
        get_or_compute(&input, || ExactDecision(decide_with_data(layout, algebra))).0.clone()
    })
}

fn decide_hierarchy(layout: &Layout, algebra: &Algebra, bands: &Bands) -> Decision {
    let rules = compute_fingerprint(&(layout, bands.level));
    let accept = |reads_members: bool| Decision::accept_on(bands.to_invariant(), !reads_members);
    let decide_exactly = || match bands.verify(layout, algebra, DataMode::Exact) {
        Ok(reads_members) => accept(reads_members),
        Err(BandFailure::Rejected(finding)) => Decision::from_findings([finding.clone(), finding]),
        Err(BandFailure::NotMonotonic(violation)) => {
            Some(decide_with_data(layout, algebra)).filter(Decision::is_accepted).unwrap_or_else(|| {
                let violation = bands.find_path(layout.program, violation);
                let improves = violation.is_confirmed(layout.program, layout.program, Property::Monotonic, None);
                let monotonic = if improves { Finding::Fails(violation.clone()) } else { Finding::Unknown };
                Decision::from_findings([monotonic, Finding::Fails(violation)])
            })
        }
    };
    let prove = || AnyDataProof(bands.verify(layout, algebra, DataMode::Unconstrained).ok().map(accept));
    get_or_compute(&rules, prove).0.clone().unwrap_or_else(|| {
        get_or_compute(&(rules, &layout.program.prefix_lists), || ExactDecision(decide_exactly())).0.clone()
    })
}

fn decide_with_data(layout: &Layout, algebra: &Algebra) -> Decision {
    let (monotonic, violation) = match Search::new(layout, algebra, true).decide_monotonicity(&mut Budget(WORK_LIMIT)) {
        [monotonic, Finding::Fails(violation)] => (monotonic, violation),
        findings => return Decision::from_findings(findings),
    };
    let explore = |seed: &Violation| explore_routes(layout.program, seed, matches!(monotonic, Finding::Fails(_)));
    let exploration = explore(&violation);
    let violation = match exploration.violation {
        Some(reachable) => reachable,
        None => {
            match infer_invariant(layout, &mut Verifier::new(layout, algebra, DataMode::Exact), &exploration.weights) {
                Ok(invariant) => return Decision::accept_on(invariant, false),
                Err(Some(remaining)) => explore(&remaining).violation.unwrap_or(remaining),
                Err(None) => violation,
            }
        }
    };
    // The exploration is bounded, so a tie replaces the improvement only if an invariant excludes every improvement.
    let is_improvement =
        |found: &Violation| found.is_confirmed(layout.program, layout.program, Property::Monotonic, None);
    let violation = match &monotonic {
        Finding::Fails(improvement) if !is_improvement(&violation) => {
            let mut verifier = Verifier::new(layout, algebra, DataMode::Exact);
            verifier.goal = Property::Monotonic;
            match infer_invariant(layout, &mut verifier, &exploration.weights) {
                Ok(_) => violation,
                Err(Some(remaining)) => explore(&remaining).violation.filter(is_improvement).unwrap_or(remaining),
                Err(None) => improvement.clone(),
            }
        }
        _ => violation,
    };
    Decision::from_findings([monotonic, Finding::Fails(violation)])
}

/// Proves the policy strictly monotonic whatever its long lists of rules do, in a time that does not depend on them. The rules of
/// BGP sessions usually may do anything, because a short, more significant component worsens on each session.
fn prove_without_long_lists(layout: &Layout, algebra: &Algebra, max_action_count: usize) -> Option<Decision> {
    let budget = Budget(WORK_LIMIT / SHORT_PROOF_BUDGET_DIVISOR);
    let mut abstraction = Abstraction::new(layout, layout.program, algebra.components.clone(), budget);
    abstraction.limit_actions(max_action_count);
    let invariant = Invariant::default();
    let finding = abstraction.decide_property(Property::StrictlyMonotonic, &invariant, DataMode::Unconstrained);
    matches!(finding, Finding::Holds).then(|| Decision::accept_on(invariant, !abstraction.reads_members()))
}

/// Proves the policy strictly monotonic without reading any list, so that no edit of a list can change the result.
fn prove_for_any_data(layout: &Layout, algebra: &Algebra) -> Option<Decision> {
    let mut verifier = Verifier::new(layout, algebra, DataMode::Unconstrained);
    let invariant = match verifier.verify_invariant(&Invariant::default()) {
        Ok(()) => Invariant::default(),
        Err(Failure::Violation(seed)) => {
            let exploration =
                Some(explore_routes(layout.program, &seed, false)).filter(|found| found.violation.is_none())?;
            infer_invariant(layout, &mut verifier, &exploration.weights).ok()?
        }
        Err(_) => return None,
    };
    Some(Decision::accept_on(invariant, !verifier.abstraction.reads_members()))
}

#[cfg(test)]
mod tests {
    use metaroute_testing::{Safety, Scale, compile_policy, for_each_seed, generate_policy};

    use super::*;

    #[test]
    fn proof_that_omits_rules_never_accepts_a_policy_that_has_a_violation() {
        let mut accepted_counts = [0; 3];
        for_each_seed(1500, |seed| {
            let safety = if seed % 2 == 0 { Safety::Arbitrary } else { Safety::UsuallyAccepted };
            let source = generate_policy(seed, Scale::Small, safety);
            let Policy { program, algebra, .. } = &compile_policy(&source);
            let layout = Layout::new(program, algebra);
            for (count, max_action_count) in accepted_counts.iter_mut().zip([1, 3, 8]) {
                if prove_without_long_lists(&layout, algebra, max_action_count).is_some() {
                    let findings = Search::new(&layout, algebra, true).decide_monotonicity(&mut Budget(WORK_LIMIT));
                    assert!(matches!(findings[1], Finding::Holds), "{max_action_count} actions of:\n{source}");
                    *count += 1;
                }
            }
        });
        assert!(0 < accepted_counts[0] && accepted_counts[0] < accepted_counts[2], "{accepted_counts:?}");
    }
}

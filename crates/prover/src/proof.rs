//! The properties of every sub-expression of a policy.

use metaroute_policy::ir::compute_fingerprint;
use metaroute_policy::memo::{Memoized, get_or_compute};
use metaroute_policy::{Algebra, Policy};

use crate::abstraction::DataMode;
use crate::budget::{Budget, WORK_LIMIT};
use crate::composition::derive_effect;
use crate::encode::Layout;
use crate::exploration::explore_routes;
use crate::invariant::{Failure, Verifier, infer_invariant};
use crate::search::Search;
use crate::summary::Effect;
use crate::{Invariant, Properties, Verdict, Violation};

/// An estimate of the memory of an invariant or a witness.
const PROOF_BYTES: usize = 16 << 10;

/// What is known about one property.
#[derive(Clone, Debug)]
pub enum Finding {
    Holds,
    Fails(Violation),
    /// The proof exceeded its budget.
    Unknown,
}

/// The properties of one sub-expression on its own. The tree has the shape of the policy's [`Algebra`].
#[derive(Clone, Debug)]
pub struct Proof {
    pub monotonic: Finding,
    /// If the route can improve, the violation is an improvement and not a tie.
    pub strictly_monotonic: Finding,
    pub isotonic: Finding,
    /// Only at the root: both kinds of monotonicity hold for the weights that satisfy this, and not for all weights.
    pub invariant: Option<Invariant>,
    pub children: Vec<Proof>,
}

/// Whether the policy is proved strictly monotonic: the verdict of [`crate::check`], without the explanation.
pub fn is_accepted(policy: &Policy) -> bool {
    let ([_, strictly_monotonic], _) = decide_verdict(&Layout::new(&policy.program, &policy.algebra), policy);
    matches!(strictly_monotonic, Finding::Holds)
}

/// Derives the properties of the policy and of each of its sub-expressions.
pub fn prove(policy: &Policy) -> Proof {
    prove_to_depth(policy, usize::MAX)
}

/// Omits the sub-expressions that are more than `max_depth` levels below the root.
pub(crate) fn prove_to_depth(policy: &Policy, max_depth: usize) -> Proof {
    let layout = Layout::new(&policy.program, &policy.algebra);
    let (verdict, invariant) = decide_verdict(&layout, policy);
    Proof { invariant, ..prove_algebra(&layout, &policy.algebra, Some(verdict), max_depth, &mut Budget(WORK_LIMIT)) }
}

/// The findings for monotonicity and strict monotonicity, and the invariant if they need one.
type Decision = ([Finding; 2], Option<Invariant>);

/// The result of [`prove_for_any_data`].
struct AnyDataProof(Option<Invariant>);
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
pub(crate) fn decide_verdict(layout: &Layout, policy: &Policy) -> Decision {
    let (algebra, holds) = (&policy.algebra, [Finding::Holds, Finding::Holds]);
    let effect = derive_effect(layout.program, algebra);
    if effect == Effect::Worsens {
        return (holds, None);
    }
    let rules = compute_fingerprint(&(layout, effect));
    if let Some(invariant) = &get_or_compute(&rules, || AnyDataProof(prove_for_any_data(layout, algebra))).0 {
        return (holds, (!invariant.is_empty()).then(|| invariant.clone()));
    }
    get_or_compute(&(rules, &policy.program.prefix_lists), || ExactDecision(decide_with_data(layout, policy))).0.clone()
}

fn decide_with_data(layout: &Layout, policy: &Policy) -> Decision {
    let (monotonic, violation) =
        match Search::new(layout, &policy.algebra, true).decide_monotonicity(&mut Budget(WORK_LIMIT)) {
            [monotonic, Finding::Fails(violation)] => (monotonic, violation),
            findings => return (findings, None),
        };
    let explore = |seed: &Violation| explore_routes(layout.program, seed, matches!(monotonic, Finding::Fails(_)));
    let exploration = explore(&violation);
    let violation = match exploration.violation {
        Some(reachable) => reachable,
        None => {
            match infer_invariant(layout, Verifier::new(layout, &policy.algebra, DataMode::Exact), &exploration.weights)
            {
                Ok(invariant) => return ([Finding::Holds, Finding::Holds], Some(invariant)),
                Err(Some(remaining)) => explore(&remaining).violation.unwrap_or(remaining),
                Err(None) => violation,
            }
        }
    };
    ([monotonic, Finding::Fails(violation)], None)
}

/// Proves the policy strictly monotonic without reading any list, so that no edit of a list can change the result.
/// Returns the invariant, which is empty if the proof holds for all weights.
fn prove_for_any_data(layout: &Layout, algebra: &Algebra) -> Option<Invariant> {
    let mut verifier = Verifier::new(layout, algebra, DataMode::Unconstrained);
    match verifier.verify_invariant(&Invariant::default()) {
        Ok(()) => Some(Invariant::default()),
        Err(Failure::Violation(seed)) => {
            let exploration = explore_routes(layout.program, &seed, false);
            exploration.violation.is_none().then(|| infer_invariant(layout, verifier, &exploration.weights).ok())?
        }
        Err(_) => None,
    }
}

fn prove_algebra(
    layout: &Layout,
    algebra: &Algebra,
    verdict: Option<[Finding; 2]>,
    max_depth: usize,
    budget: &mut Budget,
) -> Proof {
    let search = Search::new(layout, algebra, verdict.is_some());
    let [monotonic, strictly_monotonic] =
        verdict.unwrap_or_else(|| budget.spend_share(|share| search.decide_monotonicity(share)));
    let isotonic = budget.spend_share(|share| search.decide_isotonicity(share));
    drop(search);
    let children = algebra
        .children
        .iter()
        .filter(|_| max_depth > 0)
        .map(|child| prove_algebra(layout, child, None, max_depth - 1, budget));
    Proof { monotonic, strictly_monotonic, isotonic, invariant: None, children: children.collect() }
}

impl Finding {
    /// The finding without its evidence.
    pub fn to_verdict(&self) -> Verdict {
        match self {
            Self::Holds => Verdict::Holds,
            Self::Fails(_) => Verdict::Fails,
            Self::Unknown => Verdict::Unknown,
        }
    }
}

impl Proof {
    /// The findings of this node without their evidence.
    pub fn to_properties(&self) -> Properties {
        Properties {
            monotonic: self.monotonic.to_verdict(),
            strictly_monotonic: self.strictly_monotonic.to_verdict(),
            isotonic: self.isotonic.to_verdict(),
        }
    }
}

//! The properties of every sub-expression of a policy.

use metaroute_policy::{Algebra, Policy};

use crate::budget::{Budget, WORK_LIMIT};
use crate::encode::Layout;
use crate::exploration::explore_routes;
use crate::invariant::infer_invariant;
use crate::search::Search;
use crate::{Cancellation, Cancelled, Invariant, Properties, Verdict, Violation};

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
    is_accepted_cancellable(policy, &Cancellation::default()) == Ok(true)
}

/// As [`is_accepted`], but stops soon after `cancellation` is set.
pub fn is_accepted_cancellable(policy: &Policy, cancellation: &Cancellation) -> Result<bool, Cancelled> {
    let ([_, strictly_monotonic], _) =
        decide_verdict(&Layout::new(&policy.program, &policy.algebra, cancellation), policy);
    cancellation.validate_result(matches!(strictly_monotonic, Finding::Holds))
}

/// Derives the properties of the policy and of each of its sub-expressions.
pub fn prove(policy: &Policy) -> Proof {
    prove_cancellable(policy, &Cancellation::default()).expect("the flag is never set")
}

/// As [`prove`], but stops soon after `cancellation` is set.
pub fn prove_cancellable(policy: &Policy, cancellation: &Cancellation) -> Result<Proof, Cancelled> {
    let layout = Layout::new(&policy.program, &policy.algebra, cancellation);
    let (verdict, invariant) = decide_verdict(&layout, policy);
    Ok(Proof { invariant, ..prove_algebra(&layout, &policy.algebra, Some(verdict), &mut Budget(WORK_LIMIT))? })
}

/// Returns the findings for monotonicity and strict monotonicity, and the invariant if they need one.
pub(crate) fn decide_verdict(layout: &Layout, policy: &Policy) -> ([Finding; 2], Option<Invariant>) {
    let (monotonic, violation) =
        match Search::new(layout, &policy.algebra, true).decide_monotonicity(&mut Budget(WORK_LIMIT)) {
            [monotonic, Finding::Fails(violation)] => (monotonic, violation),
            findings => return (findings, None),
        };
    let explore = |seed: &Violation| explore_routes(&policy.program, seed, matches!(monotonic, Finding::Fails(_)));
    let exploration = explore(&violation);
    let violation = match exploration.violation {
        Some(reachable) => reachable,
        None => match infer_invariant(layout, &policy.algebra, &exploration.weights) {
            Ok(invariant) => return ([Finding::Holds, Finding::Holds], Some(invariant)),
            Err(Some(remaining)) => explore(&remaining).violation.unwrap_or(remaining),
            Err(None) => violation,
        },
    };
    ([monotonic, Finding::Fails(violation)], None)
}

fn prove_algebra(
    layout: &Layout,
    algebra: &Algebra,
    verdict: Option<[Finding; 2]>,
    budget: &mut Budget,
) -> Result<Proof, Cancelled> {
    let search = Search::new(layout, algebra, verdict.is_some());
    let findings = verdict.unwrap_or_else(|| budget.spend_share(|share| search.decide_monotonicity(share)));
    let [monotonic, strictly_monotonic] = layout.cancellation.validate_result(findings)?;
    let isotonic = layout.cancellation.validate_result(budget.spend_share(|share| search.decide_isotonicity(share)))?;
    drop(search);
    let children = algebra.children.iter().map(|child| prove_algebra(layout, child, None, budget));
    Ok(Proof {
        monotonic,
        strictly_monotonic,
        isotonic,
        invariant: None,
        children: children.collect::<Result<_, _>>()?,
    })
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

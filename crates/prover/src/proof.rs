//! The properties of every sub-expression of a policy.

use metaroute_policy::{Algebra, Policy};

use crate::budget::{Budget, WORK_LIMIT};
use crate::encode::Layout;
use crate::search::Search;
use crate::{Cancellation, Cancelled, Properties, Verdict, Violation};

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
    pub children: Vec<Proof>,
}

/// Whether the policy is proved strictly monotonic: the verdict of [`crate::check`], without the explanation.
pub fn is_accepted(policy: &Policy) -> bool {
    is_accepted_cancellable(policy, &Cancellation::default()) == Ok(true)
}

/// As [`is_accepted`], but stops soon after `cancellation` is set.
pub fn is_accepted_cancellable(policy: &Policy, cancellation: &Cancellation) -> Result<bool, Cancelled> {
    let [_, strictly_monotonic] = decide_verdict(&Layout::new(policy, cancellation), policy);
    cancellation.validate_result(matches!(strictly_monotonic, Finding::Holds))
}

/// Derives the properties of the policy and of each of its sub-expressions.
pub fn prove(policy: &Policy) -> Proof {
    prove_cancellable(policy, &Cancellation::default()).expect("the flag is never set")
}

/// As [`prove`], but stops soon after `cancellation` is set.
pub fn prove_cancellable(policy: &Policy, cancellation: &Cancellation) -> Result<Proof, Cancelled> {
    let layout = Layout::new(policy, cancellation);
    let verdict = decide_verdict(&layout, policy);
    prove_algebra(&layout, &policy.algebra, Some(verdict), &mut Budget(WORK_LIMIT))
}

fn decide_verdict(layout: &Layout, policy: &Policy) -> [Finding; 2] {
    Search::new(layout, &policy.algebra, true).decide_monotonicity(&mut Budget(WORK_LIMIT))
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
    Ok(Proof { monotonic, strictly_monotonic, isotonic, children: children.collect::<Result<_, _>>()? })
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

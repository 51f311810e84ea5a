//! The properties of every sub-expression of a policy.

use metaroute_policy::{Algebra, Policy};

use crate::budget::{Budget, WORK_LIMIT};
use crate::decision::{Decision, Version};
use crate::encode::Layout;
use crate::search::Search;
use crate::{Invariant, Properties, Verdict, Violation};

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
    /// Whether every extension is worse in the components that tie under `multipath`. It is decided only at the root of a
    /// strictly monotonic policy.
    pub loop_free_branches: Finding,
    /// Only at the root: both kinds of monotonicity hold for the weights that satisfy this, and not for all weights.
    pub invariant: Option<Invariant>,
    pub children: Vec<Proof>,
}

/// Whether the policy is proved strictly monotonic: the verdict of [`crate::check`], without the explanation.
pub fn is_accepted(policy: &Policy) -> bool {
    Version::new(policy).decision.is_accepted()
}

/// Derives the properties of the policy and of each of its sub-expressions.
pub fn prove(policy: &Policy) -> Proof {
    prove_to_depth(&Version::new(policy), usize::MAX)
}

/// Omits the sub-expressions that are more than `max_depth` levels below the root.
pub(crate) fn prove_to_depth(Version { policy, layout, decision }: &Version, max_depth: usize) -> Proof {
    let Decision { findings, invariant, loop_free_branches, .. } = decision.clone();
    let proof = prove_algebra(layout, &policy.algebra, Some(findings), max_depth, &mut Budget(WORK_LIMIT));
    Proof { invariant: (!invariant.is_empty()).then_some(invariant), loop_free_branches, ..proof }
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
    Proof {
        monotonic,
        strictly_monotonic,
        isotonic,
        loop_free_branches: Finding::Holds,
        invariant: None,
        children: children.collect(),
    }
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

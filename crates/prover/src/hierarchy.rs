//! The obligation of `hierarchy`: a preference is in the upper band exactly if the route is an own or a customer's.

use metaroute_policy::{
    ANNOUNCED, Algebra, AlgebraKind, ComponentId, Hierarchy, INSIDE, LEVEL_COUNT, Program, STAGE, Weight,
};

use crate::abstraction::DataMode;
use crate::encode::Layout;
use crate::exploration::explore_routes;
use crate::invariant::{Atom, Failure, Verifier};
use crate::{Finding, Invariant, Violation};

/// The `hierarchy` of a policy.
pub(crate) struct Bands<'a> {
    pub hierarchy: &'a Hierarchy,
    pub level: ComponentId,
    pub preference: ComponentId,
    class: ComponentId,
    has_boundary: bool,
}

/// Why the obligation and strict monotonicity were not both proved.
pub(crate) enum BandFailure {
    /// The bands hold, but a route does not get worse within an AS. A stronger invariant may exclude that.
    NotMonotonic(Violation),
    Rejected(Finding),
}

impl<'a> Bands<'a> {
    /// Returns `None` under an overlay, whose proof needs no bands.
    pub(crate) fn find(root: &'a Algebra) -> Option<Self> {
        root.list_nodes().into_iter().find_map(|node| {
            let AlgebraKind::Hierarchy { hierarchy, .. } = &node.kind else { return None };
            let (level, class) = (node.components.start, node.components.end - 1);
            let has_boundary = root.find_boundary().is_some();
            (!hierarchy.is_single_as).then_some(Self { hierarchy, level, preference: level + 1, class, has_boundary })
        })
    }

    /// The level, the preference and the class agree, unless the route has been sent to an external router. An announced route
    /// has those of an own one.
    pub(crate) fn to_invariant(&self) -> Invariant {
        let bounds =
            [(self.class, 0), (self.level, LEVEL_COUNT - 1), (self.preference, self.hierarchy.customers_above)];
        let [is_customer, has_upper_level, has_lower_preference] =
            bounds.map(|(id, max)| Atom::from_upper_bound(id, max));
        let is_sent = self.has_boundary.then(|| (Atom::from_upper_bound(STAGE, INSIDE), false));
        let list_clauses = |value: bool| {
            [(has_upper_level, !value), (has_lower_preference, value)]
                .map(|literal| is_sent.into_iter().chain([(is_customer, value), literal]).collect())
        };
        let is_announced = Atom::from_upper_bound(STAGE, ANNOUNCED);
        let announced_clause = self.has_boundary.then(|| vec![(is_announced, false), (is_customer, true)]);
        Invariant { clauses: [true, false].into_iter().flat_map(list_clauses).chain(announced_clause).collect() }
    }

    /// Whether `weight` has the preference of the wrong band.
    pub(crate) fn is_violated_by(&self, program: &Program, weight: &Weight) -> bool {
        !self.to_invariant().contains(program, weight)
    }

    /// Returns whether the proof has read the members of a set or sequence.
    pub(crate) fn verify(&self, layout: &Layout, root: &Algebra, mode: DataMode) -> Result<bool, BandFailure> {
        let mut verifier = Verifier::new(layout, root, mode);
        match verifier.verify_invariant(&self.to_invariant()) {
            Ok(()) => Ok(mode == DataMode::Exact || verifier.abstraction.reads_members()),
            Err(Failure::Violation(violation)) => Err(BandFailure::NotMonotonic(violation)),
            Err(Failure::Escape { violation, .. }) => Err(BandFailure::Rejected(Finding::Fails(*violation))),
            Err(Failure::Origination(_) | Failure::Undecided) => Err(BandFailure::Rejected(Finding::Unknown)),
        }
    }

    /// Returns a violation within an AS that has a path, or else `violation`.
    pub(crate) fn find_path(&self, program: &Program, violation: Violation) -> Violation {
        let keeps_level = |found: &Violation| {
            let after = program.extend(&found.weights[0], &found.to_context(program));
            after.is_ok_and(|after| after.0[self.level] == found.weights[0].0[self.level])
        };
        explore_routes(program, &violation, false).violation.filter(keeps_level).unwrap_or(violation)
    }
}

//! Proves that a condition is an invariant on which a policy is strictly monotonic.

use metaroute_policy::{Action, Algebra, Component, Operation, Program, Weight};

use super::Invariant;
use crate::budget::{Budget, WORK_LIMIT};
use crate::encode::Layout;
use crate::search::Search;
use crate::violation::Property;
use crate::{Finding, Violation};

/// A component that the invariant does not read matters only by what it prohibits. It is ignored if it has more
/// actions than this, which only adds extensions.
const MAX_UNREAD_ACTION_COUNT: usize = 32;

/// Why a condition was not proved.
pub(crate) enum Failure {
    /// An origination has this weight, which is outside the invariant.
    Origination(Weight),
    /// A weight inside the invariant extends to one outside.
    Escape {
        before: Weight,
        after: Weight,
    },
    /// A weight inside the invariant has an extension that does not rank worse.
    Violation(Violation),
    OverBudget,
}

/// All its proofs share one budget.
pub(crate) struct Verifier<'a> {
    layout: &'a Layout<'a>,
    algebra: &'a Algebra,
    budget: Budget,
}

impl<'a> Verifier<'a> {
    pub(crate) fn new(layout: &'a Layout<'a>, algebra: &'a Algebra) -> Self {
        Self { layout, algebra, budget: Budget(WORK_LIMIT) }
    }

    pub(crate) fn verify_invariant(&mut self, invariant: &Invariant) -> Result<(), Failure> {
        if let Some([_, weight]) = self.find_escape(invariant, Property::EstablishesInvariant)? {
            return Err(Failure::Origination(weight));
        }
        if let Some([before, after]) = self.find_escape(invariant, Property::PreservesInvariant)? {
            return Err(Failure::Escape { before, after });
        }
        self.find_violation(self.layout.program, invariant, Property::StrictlyMonotonic)?
            .map_or(Ok(()), |violation| Err(Failure::Violation(violation)))
    }

    /// The weights before and after a step whose result is outside `invariant`.
    fn find_escape(&mut self, invariant: &Invariant, property: Property) -> Result<Option<[Weight; 2]>, Failure> {
        if invariant.clauses.is_empty() {
            return Ok(None);
        }
        let (program, is_origination) = (self.layout.program, property == Property::EstablishesInvariant);
        let reduce_component = |(id, component): (usize, &Component)| {
            let keep = Action::Apply(Operation::Keep, component.span);
            let action = if is_origination { &component.originate } else { &component.extend };
            let is_read = invariant.clauses.iter().flatten().any(|(atom, _)| atom.component == id);
            let is_ignored = !is_read && action.list_descendants().nth(MAX_UNREAD_ACTION_COUNT).is_some();
            let extend = if is_ignored { &keep } else { action }.clone();
            Component { name: String::new(), kind: component.kind.clone(), originate: keep, extend, ..*component }
        };
        let reduced = Program {
            components: program.components.iter().enumerate().map(reduce_component).collect(),
            denials: if is_origination { Vec::new() } else { program.denials.clone() },
            ..Program::default()
        };
        Ok(self.find_violation(&reduced, invariant, property)?.map(|violation| {
            let after = reduced.extend(&violation.weights[0], &violation.to_context(program));
            [violation.weights[0].clone(), after.expect("a violation is not prohibited")]
        }))
    }

    fn find_violation(
        &mut self,
        reduced: &Program,
        invariant: &Invariant,
        property: Property,
    ) -> Result<Option<Violation>, Failure> {
        let condition = invariant.to_condition();
        let search = Search::with_invariant(self.layout, self.algebra, reduced, &condition);
        match search.solve_property(property, &mut self.budget) {
            Some(Finding::Holds) => Ok(None),
            Some(Finding::Fails(violation)) => Ok(Some(violation)),
            _ => Err(Failure::OverBudget),
        }
    }
}

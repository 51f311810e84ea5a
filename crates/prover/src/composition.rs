//! Sufficient conditions for the properties of a sub-expression, from the summaries of its components.

use std::ops::Range;

use itertools::Itertools;
use metaroute_policy::{Algebra, AlgebraKind, Comparison, ComponentId, ComponentKind, Condition, Preference, Program};

use crate::summary::{Effect, Guard, Summarizer, reads_components};

/// Applies the rules of metarouting for monotonicity to the tree of `algebra`.
pub(crate) fn derive_effect(program: &Program, algebra: &Algebra) -> Effect {
    let summarize = |action| {
        let summarizer = Summarizer::new(program, algebra.components.start, algebra.components.clone());
        summarizer.summarize_action(action, Guard::UNBOUNDED).effect
    };
    let mut operands = algebra.children.iter().map(|child| derive_effect(program, child));
    match &algebra.kind {
        AlgebraKind::Base { component, .. } | AlgebraKind::Optional { component, .. } => summarize(&component.extend),
        AlgebraKind::Lex
        | AlgebraKind::Within
        | AlgebraKind::Multipath(_)
        | AlgebraKind::Filter { .. }
        | AlgebraKind::Hierarchy { .. } => {
            operands.find(|&effect| effect != Effect::NeverImproves).unwrap_or(Effect::NeverImproves)
        }
        // The stage worsens on each session, and is kept on each other link.
        AlgebraKind::Boundary(_) => derive_effect(program, &algebra.children[1]),
        // Its operands keep a route, or lengthen it on a physical link. On a session, the route has crossed one more.
        AlgebraKind::Overlay(rules) if rules.ranks_reflections_first || program.forbids_reflectors() => Effect::Worsens,
        AlgebraKind::Overlay(_) => Effect::MayImprove,
        AlgebraKind::Scoped { .. } => match operands.next_tuple() {
            Some((Effect::Worsens, inner)) => inner,
            _ => Effect::MayImprove,
        },
        AlgebraKind::Union { selector } => match summarize(&selector.extend) {
            Effect::NeverImproves => operands.max().unwrap_or(Effect::NeverImproves),
            effect => effect,
        },
    }
}

/// Whether the summaries prove `algebra` isotonic. `reduced` is `program` reduced to `algebra`.
///
/// In a product, a tie in one component must not let a later one decide, and a later component, which may be worse
/// on the better route, must not prohibit only that route.
pub(crate) fn is_isotonic_by_composition(program: &Program, algebra: &Algebra, reduced: &Program) -> bool {
    let scope = &algebra.components;
    let (mut factors, mut first_factor) = (Vec::new(), None);
    for id in scope.clone() {
        let summarizer = Summarizer::new(program, id, scope.clone());
        let summary = summarizer.summarize_action(&reduced.components[id].extend, Guard::UNBOUNDED);
        if !summary.is_isotonic {
            return false;
        }
        if !summarizer.has_one_rank() {
            factors.push(summary);
            first_factor.get_or_insert(id);
        }
    }
    factors.iter().tuple_windows().all(|(earlier, later)| earlier.is_cancellative && later.prohibits_uniformly)
        && reduced
            .denials
            .iter()
            .all(|denial| persists_for_worse_routes(&denial.condition, true, (program, scope, first_factor)))
}

/// Whether `condition`, if it has the value `result` for a route, has it for each route that ranks no better. Such a route is
/// known to be no better only in the first component that ranks routes.
fn persists_for_worse_routes(
    condition: &Condition,
    result: bool,
    context @ (program, scope, first_factor): (&Program, &Range<ComponentId>, Option<ComponentId>),
) -> bool {
    match *condition {
        Condition::Not(ref operand) => persists_for_worse_routes(operand, !result, context),
        Condition::All(ref operands) | Condition::Any(ref operands) => {
            operands.iter().all(|operand| persists_for_worse_routes(operand, result, context))
        }
        Condition::RouteCompare(id, comparison, _)
            if Some(id) == first_factor && program.components[id].absent.is_none() =>
        {
            let prefers_larger =
                matches!(program.components[id].kind, ComponentKind::Number { preference: Preference::Larger, .. });
            match comparison {
                Comparison::Greater | Comparison::GreaterOrEqual => result != prefers_larger,
                Comparison::Less | Comparison::LessOrEqual => result == prefers_larger,
                Comparison::Equal | Comparison::NotEqual => false,
            }
        }
        _ => !reads_components(condition, scope),
    }
}

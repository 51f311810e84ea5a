//! Sufficient conditions for the properties of a sub-expression, from the summaries of its components.

use itertools::Itertools;
use metaroute_policy::{Algebra, AlgebraKind, Program};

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
        AlgebraKind::Lex | AlgebraKind::Filter { .. } => {
            operands.find(|&effect| effect != Effect::NeverImproves).unwrap_or(Effect::NeverImproves)
        }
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
    let mut factors = Vec::new();
    for id in scope.clone() {
        let summarizer = Summarizer::new(program, id, scope.clone());
        let summary = summarizer.summarize_action(&reduced.components[id].extend, Guard::UNBOUNDED);
        if !summary.is_isotonic {
            return false;
        }
        factors.extend((!summarizer.has_one_rank()).then_some(summary));
    }
    factors.iter().tuple_windows().all(|(earlier, later)| earlier.is_cancellative && later.prohibits_uniformly)
        && !reduced.denials.iter().any(|denial| reads_components(&denial.condition, scope))
}

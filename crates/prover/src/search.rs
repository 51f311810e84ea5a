//! Decides one property of one sub-expression: by composition, by abstraction, by sampling, or with a circuit.

use std::borrow::Cow;
use std::cell::OnceCell;

use metaroute_policy::{Action, Algebra, Component, Condition, Operation, Program};

use crate::abstraction::{Abstraction, DataMode};
use crate::budget::Budget;
use crate::circuit::Bit;
use crate::composition::{derive_effect, is_isotonic_by_composition};
use crate::encode::{Encoder, Layout};
use crate::relaxation::{Relaxation, Selection};
use crate::sampling::sample_violation;
use crate::summary::Effect;
use crate::violation::Property;
use crate::{Finding, Invariant, Violation};

/// The number of rules of each list in the relaxations that are tried before the whole sub-expression.
const RULE_LIMITS: [usize; 2] = [8, 128];
/// How often a relaxation is extended by the rules that refute its candidate.
const MAX_REFINEMENT_COUNT: usize = 16;

/// The result of the solver on one relaxation.
enum Answer {
    Decided(Finding),
    /// A violation of the relaxation that the whole sub-expression does not have.
    Spurious(Violation),
    Undecided,
}

pub(crate) struct Search<'a> {
    layout: &'a Layout<'a>,
    algebra: &'a Algebra,
    /// Whether `algebra` is the whole policy, whose witness is displayed.
    is_root: bool,
    reduced: OnceCell<Cow<'a, Program>>,
    invariant: Option<&'a Condition>,
}

impl<'a> Search<'a> {
    pub(crate) fn new(layout: &'a Layout<'a>, algebra: &'a Algebra, is_root: bool) -> Self {
        Self { layout, algebra, is_root, reduced: OnceCell::new(), invariant: None }
    }

    /// A search among the weights that satisfy `invariant`. `reduced` has the actions for the whole policy `algebra`.
    pub(crate) fn with_invariant(
        layout: &'a Layout<'a>,
        algebra: &'a Algebra,
        reduced: &'a Program,
        invariant: &'a Condition,
    ) -> Self {
        Self { layout, algebra, is_root: true, reduced: Cow::Borrowed(reduced).into(), invariant: Some(invariant) }
    }

    /// The components and denials of the policy reduced to `algebra`: every other component is kept, and no other
    /// denial applies.
    fn get_reduced(&self) -> &Program {
        self.reduced.get_or_init(|| {
            if self.is_root {
                return Cow::Borrowed(self.layout.program);
            }
            let keep = || Action::Apply(Operation::Keep, self.algebra.span);
            let remove_actions = |component: &Component| Component {
                name: String::new(),
                kind: component.kind.clone(),
                originate: keep(),
                extend: keep(),
                ..*component
            };
            let mut components: Vec<_> = self.layout.program.components.iter().map(remove_actions).collect();
            let (own_components, denials) = self.algebra.flatten();
            components.splice(self.algebra.components.clone(), own_components);
            Cow::Owned(Program { components, denials, ..Program::default() })
        })
    }

    /// Returns the findings for monotonicity and for strict monotonicity.
    pub(crate) fn decide_monotonicity(&self, budget: &mut Budget) -> [Finding; 2] {
        let effect = derive_effect(self.layout.program, self.algebra);
        if effect == Effect::Worsens {
            return [Finding::Holds, Finding::Holds];
        }
        let scope = self.algebra.components.clone();
        let mut abstraction = Abstraction::new(self.layout, self.get_reduced(), scope, Budget(budget.0));
        let mut decide = |property| match abstraction.decide_property(property, &Invariant::default(), DataMode::Exact)
        {
            Finding::Unknown => self.find_violation(property, budget),
            finding => finding,
        };
        let monotonic = if effect == Effect::MayImprove { decide(Property::Monotonic) } else { Finding::Holds };
        if let Finding::Fails(_) = monotonic {
            return [monotonic.clone(), monotonic];
        }
        match decide(Property::StrictlyMonotonic) {
            Finding::Holds => [Finding::Holds, Finding::Holds],
            strictly_monotonic => [monotonic, strictly_monotonic],
        }
    }

    pub(crate) fn decide_isotonicity(&self, budget: &mut Budget) -> Finding {
        if is_isotonic_by_composition(self.layout.program, self.algebra, self.get_reduced()) {
            return Finding::Holds;
        }
        self.find_violation(Property::Isotonic, budget)
    }

    /// Sampling is faster, but the solver finds the smallest values, so it runs first for a displayed witness.
    fn find_violation(&self, property: Property, budget: &mut Budget) -> Finding {
        let sample = || {
            sample_violation(self.layout, self.get_reduced(), self.algebra.components.clone(), property)
                .map(Finding::Fails)
        };
        let finding = if self.is_displayed(property) {
            self.solve_property(property, budget).or_else(sample)
        } else {
            sample().or_else(|| self.solve_property(property, budget))
        };
        finding.unwrap_or(Finding::Unknown)
    }

    fn is_displayed(&self, property: Property) -> bool {
        self.is_root && property != Property::Isotonic
    }

    /// Returns `None` if the budget runs out.
    pub(crate) fn solve_property(&self, property: Property, budget: &mut Budget) -> Option<Finding> {
        let solve_relaxations =
            |rule_limit| budget.spend_share(|share| self.solve_relaxations(property, rule_limit, share));
        RULE_LIMITS.into_iter().find_map(solve_relaxations).or_else(|| self.solve_whole(property, budget))
    }

    fn build_relaxation(&self, selection: &Selection) -> Relaxation<'_> {
        let relaxation = selection.build_relaxation(self.layout.program, self.get_reduced(), &self.algebra.components);
        Relaxation { invariant: self.invariant, ..relaxation }
    }

    fn solve_whole(&self, property: Property, budget: &mut Budget) -> Option<Finding> {
        match self.solve_relaxation(&self.build_relaxation(&Selection::new(property, usize::MAX)), property, budget) {
            Answer::Decided(finding) => Some(finding),
            _ => None,
        }
    }

    /// Tries growing relaxations, as long as they omit a rule.
    fn solve_relaxations(&self, property: Property, rule_limit: usize, budget: &mut Budget) -> Option<Finding> {
        let mut selection = Selection::new(property, rule_limit);
        for _ in 0..=MAX_REFINEMENT_COUNT {
            let relaxation =
                Some(self.build_relaxation(&selection)).filter(|relaxation| relaxation.omitted_count > 0)?;
            let candidate = match self.solve_relaxation(&relaxation, property, budget) {
                Answer::Decided(finding) => return Some(finding),
                Answer::Spurious(candidate) => candidate,
                Answer::Undecided => break,
            };
            if !selection.include_executed_rules(
                self.get_reduced(),
                &candidate.weights[0],
                &candidate.to_context(self.layout.program),
            ) {
                break;
            }
        }
        None
    }

    fn solve_relaxation(&self, relaxation: &Relaxation, property: Property, budget: &mut Budget) -> Answer {
        let layout = self.layout.with_probes(relaxation, self.algebra.components.start);
        let circuit = budget.create_circuit();
        let mut encoder = Encoder::new(&layout, self.algebra.components.clone(), circuit);
        let is_violated = encoder.encode_violation(relaxation, property);
        budget.charge_construction(&encoder.circuit);
        let goal = encoder.circuit.and(is_violated, !encoder.runs_omitted_rule);
        match self.find_confirmed_solution(&mut encoder, property, goal, budget) {
            // An omitted `deny` cannot violate monotonicity, but it can violate isotonicity.
            Answer::Decided(Finding::Holds)
                if relaxation.omitted_count > 0
                    && (property == Property::Isotonic
                        || budget.solve_goal(&mut encoder, is_violated) != Some(false)) =>
            {
                Answer::Undecided
            }
            answer => answer,
        }
    }

    fn find_confirmed_solution(
        &self,
        encoder: &mut Encoder,
        property: Property,
        goal: Bit,
        budget: &mut Budget,
    ) -> Answer {
        let is_confirmed = |candidate: &Violation| {
            candidate.is_confirmed(self.layout.program, self.get_reduced(), property, self.invariant)
        };
        loop {
            match budget.solve_goal(encoder, goal) {
                Some(true) => {}
                Some(false) => return Answer::Decided(Finding::Holds),
                None => return Answer::Undecided,
            }
            let mut candidate = encoder.decode_solution();
            let mut violation = candidate.clone().filter(is_confirmed);
            if (self.is_displayed(property) || violation.is_none()) && budget.simplify_solution(encoder, goal) {
                candidate = encoder.decode_solution();
                violation = candidate.clone().filter(is_confirmed).or(violation);
            }
            match violation {
                Some(violation) => return Answer::Decided(Finding::Fails(violation)),
                None if encoder.refine_abstraction() => {}
                None => return candidate.map_or(Answer::Undecided, Answer::Spurious),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use metaroute_testing::{Safety, Scale, compile_policy, for_each_seed, generate_policy};

    use super::*;
    use crate::Verdict;
    use crate::budget::WORK_LIMIT;

    /// Random policies are too small to be relaxed with [`RULE_LIMITS`], and few of them need the solver.
    #[test]
    fn composition_and_relaxations_agree_with_the_whole_circuit() {
        let mut relaxed_verdicts = Vec::new();
        for_each_seed(3000, |seed| {
            let safety = if seed % 2 == 0 { Safety::Arbitrary } else { Safety::UsuallyAccepted };
            let source = generate_policy(seed, Scale::Small, safety);
            let policy = compile_policy(&source);
            let (layout, budget) = (Layout::new(&policy.program, &policy.algebra), &mut Budget(WORK_LIMIT));
            let search = Search::new(&layout, &policy.algebra, true);
            let findings = search.decide_monotonicity(budget).into_iter().chain([search.decide_isotonicity(budget)]);
            for (finding, property) in
                findings.zip([Property::Monotonic, Property::StrictlyMonotonic, Property::Isotonic])
            {
                let expected = search.solve_whole(property, budget).unwrap().to_verdict();
                assert_eq!(finding.to_verdict(), expected, "{property:?} of:\n{source}");
                for relaxed in (0..2).filter_map(|rule_limit| search.solve_relaxations(property, rule_limit, budget)) {
                    assert_eq!(relaxed.to_verdict(), expected, "{property:?} of a relaxation of:\n{source}");
                    relaxed_verdicts.push(expected);
                }
            }
        });
        assert!(relaxed_verdicts.contains(&Verdict::Holds) && relaxed_verdicts.contains(&Verdict::Fails));
    }
}

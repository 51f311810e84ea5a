//! Proves that a condition is an invariant on which a policy is strictly monotonic.

use metaroute_policy::{Action, Algebra, Component, Operation, Program, Weight};

use super::Invariant;
use crate::abstraction::{Abstraction, DataMode};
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
        violation: Box<Violation>,
        after: Weight,
    },
    /// A weight inside the invariant has an extension that violates the goal.
    Violation(Violation),
    Undecided,
}

/// All its proofs share one budget for the abstraction, and one for circuits.
pub(crate) struct Verifier<'a> {
    layout: &'a Layout<'a>,
    algebra: &'a Algebra,
    pub abstraction: Abstraction<'a>,
    mode: DataMode,
    budget: Budget,
    /// What must hold on the invariant. Initially strict monotonicity.
    pub goal: Property,
}

impl<'a> Verifier<'a> {
    pub(crate) fn new(layout: &'a Layout<'a>, algebra: &'a Algebra, mode: DataMode) -> Self {
        let abstraction = Abstraction::new(layout, layout.program, algebra.components.clone(), Budget(WORK_LIMIT));
        Self { layout, algebra, abstraction, mode, budget: Budget(WORK_LIMIT), goal: Property::StrictlyMonotonic }
    }

    pub(crate) fn verify_invariant(&mut self, invariant: &Invariant) -> Result<(), Failure> {
        let program = self.layout.program;
        for property in [Property::EstablishesInvariant, Property::PreservesInvariant, self.goal] {
            let finding = match self.abstraction.decide_property(property, invariant, self.mode) {
                Finding::Unknown if self.mode == DataMode::Exact => self.solve_circuits(property, invariant),
                finding => finding,
            };
            let mut violation = match finding {
                Finding::Holds => continue,
                Finding::Fails(violation) => violation,
                Finding::Unknown => return Err(Failure::Undecided),
            };
            violation.fill_attributes(program, property == Property::EstablishesInvariant);
            let (before, context) = (violation.weights[0].clone(), violation.to_context(program));
            let replay = |program: &Program| match property {
                Property::EstablishesInvariant => program.originate(&context),
                _ => program.extend(&before, &context),
            };
            let after = replay(program).or_else(|_| replay(&self.reduce_program(property, invariant)));
            let after = after.expect("a violation is not prohibited");
            return Err(match property {
                Property::EstablishesInvariant => Failure::Origination(after),
                Property::PreservesInvariant => Failure::Escape { violation: violation.clone().into(), after },
                _ => Failure::Violation(violation.clone()),
            });
        }
        Ok(())
    }

    fn solve_circuits(&mut self, property: Property, invariant: &Invariant) -> Finding {
        let reduced = (property != self.goal).then(|| self.reduce_program(property, invariant));
        let (program, condition) = (reduced.as_ref().unwrap_or(self.layout.program), invariant.to_condition());
        let search = Search::with_invariant(self.layout, self.algebra, program, &condition);
        search.solve_property(property, &mut self.budget).unwrap_or(Finding::Unknown)
    }

    /// The actions that decide whether a result is outside `invariant`. A circuit encodes `extend`, so for an
    /// origination that is a copy of `originate`.
    fn reduce_program(&self, property: Property, invariant: &Invariant) -> Program {
        let (program, is_origination) = (self.layout.program, property == Property::EstablishesInvariant);
        let reduce_component = |(id, component): (usize, &Component)| {
            let action = if is_origination { &component.originate } else { &component.extend };
            let is_read = invariant.clauses.iter().flatten().any(|(atom, _)| atom.component == id);
            let extend = match action.list_descendants().nth(MAX_UNREAD_ACTION_COUNT) {
                Some(_) if !is_read && is_origination => component.build_reset(component.span),
                Some(_) if !is_read => Action::Apply(Operation::Keep, component.span),
                _ => action.clone(),
            };
            let originate =
                if is_origination { extend.clone() } else { Action::Apply(Operation::Keep, component.span) };
            Component { name: String::new(), kind: component.kind.clone(), originate, extend, ..*component }
        };
        Program {
            components: program.components.iter().enumerate().map(reduce_component).collect(),
            denials: if is_origination { Vec::new() } else { program.denials.clone() },
            ..Program::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use metaroute_testing::{Safety, Scale, compile_policy, create_rng, for_each_seed, generate_policy};
    use rand::Rng;
    use rand::seq::IndexedRandom;

    use super::*;
    use crate::Verdict;
    use crate::invariant::atoms::list_atoms;

    /// Inference proposes few of the possible invariants, so these are random.
    #[test]
    fn abstraction_agrees_with_circuits_on_random_invariants() {
        let mut verdicts = Vec::new();
        for_each_seed(3000, |seed| {
            let safety = if seed % 2 == 0 { Safety::Arbitrary } else { Safety::UsuallyAccepted };
            let source = generate_policy(seed, if seed % 7 == 0 { Scale::Medium } else { Scale::Small }, safety);
            let (policy, rng) = (compile_policy(&source), &mut create_rng(seed));
            let (layout, atoms) = (Layout::new(&policy.program, &policy.algebra), list_atoms(&policy.program).0);
            let clause_lengths = [&[1][..], &[2], &[3], &[1, 2], &[2, 2, 2]][rng.random_range(..5usize)];
            let build_clause = |&length| atoms.choose_multiple(rng, length).map(|&atom| (atom, rng.random())).collect();
            let invariant = Invariant { clauses: clause_lengths.iter().map(build_clause).collect() };
            let mut verifier = Verifier::new(&layout, &policy.algebra, DataMode::Exact);
            for property in [Property::EstablishesInvariant, Property::PreservesInvariant, Property::StrictlyMonotonic]
            {
                let verdict = verifier.abstraction.decide_property(property, &invariant, DataMode::Exact).to_verdict();
                let (program, condition) = (&policy.program, invariant.to_condition());
                match verifier.solve_circuits(property, &invariant) {
                    Finding::Holds => assert_ne!(verdict, Verdict::Fails, "{property:?}, {invariant:?}:\n{source}"),
                    Finding::Fails(found) if found.is_confirmed(program, program, property, Some(&condition)) => {
                        assert_ne!(verdict, Verdict::Holds, "{property:?}, {invariant:?}:\n{source}")
                    }
                    _ => {}
                }
                verdicts.push(verdict);
            }
        });
        let [holds_count, fails_count, unknown_count] = [Verdict::Holds, Verdict::Fails, Verdict::Unknown]
            .map(|expected| verdicts.iter().filter(|&&verdict| verdict == expected).count());
        println!("the abstraction proved {holds_count}, refuted {fails_count} and left {unknown_count} unknown");
        assert!(unknown_count * 5 < holds_count.min(fails_count));
    }
}

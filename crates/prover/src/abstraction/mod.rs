//! Decides a property of one route from the few conditions that matter to it: counterexample-guided abstraction
//! refinement.
//!
//! Every violation satisfies a formula over the policy's tests (`precondition`). The solver sees that formula's
//! projection on the *tracked* tests, in which all rules that differ only in other tests are one. If the projection has
//! no solution, the property holds. A solution either satisfies the whole formula, or shows which tests to track next
//! (`refinement`). So the solver's work does not grow with the rules that the answer does not depend on.

mod formula;
mod precondition;
mod prefix_sample;
mod refinement;
#[cfg(test)]
mod tests;
mod transfer;

use std::collections::BTreeMap;
use std::ops::Range;

use metaroute_policy::limits::MAX_INTEGER;
use metaroute_policy::{Comparison, ComponentId, ComponentKind, Condition, Operand, Program, Source, Value};

use crate::budget::Budget;
use crate::circuit::Bit;
use crate::encode::{Encoder, Layout};
use crate::summary::reads_components;
use crate::violation::Property;
use crate::{Finding, Invariant, Violation};
use formula::{Formula, Formulas, Node, NodeTable};
use precondition::Preconditions;
use prefix_sample::build_prefix_choices;
use refinement::{Projection, Valuation};

/// The number of refinements that follow one disjunct of each list. Each later one follows twice as many as the last.
const NARROW_REFINEMENT_COUNT: u32 = 40;
const MAX_REFINEMENT_COUNT: u32 = 100;
/// The number of thresholds of one component that are tracked together. Each costs a few multiplexers, and saves a refinement.
const MAX_RELATED_THRESHOLD_COUNT: usize = 256;

/// What a test of the prefix means in a violation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DataMode {
    /// It may have either result. No list is read, so whatever is proved holds for any content of the lists.
    Unconstrained,
    /// As `Exact`, but only a few prefixes are tried, so nothing is proved.
    Sampled,
    /// It has the result that the violation's prefix gives.
    Exact,
}

/// Its questions share their formulas, their tracked tests and one budget.
pub(crate) struct Abstraction<'a> {
    layout: &'a Layout<'a>,
    reduced: &'a Program,
    scope: Range<ComponentId>,
    preconditions: Preconditions<'a>,
    tracked_atoms: NodeTable<()>,
    /// For each number that has equaled a rule's constant in a candidate: a bound that later candidates exceed if they
    /// can. So they leave a dense range of constants, such as the AS numbers of all customers, in a few steps.
    preferred_bounds: BTreeMap<Source, Value>,
    budget: Budget,
}

impl<'a> Abstraction<'a> {
    /// `reduced` is the policy reduced to the sub-expression that has the components `scope`.
    pub(crate) fn new(layout: &'a Layout<'a>, reduced: &'a Program, scope: Range<ComponentId>, budget: Budget) -> Self {
        let preconditions = Preconditions::new(layout, reduced, scope.clone());
        Self {
            layout,
            reduced,
            scope,
            preconditions,
            tracked_atoms: NodeTable::new(),
            preferred_bounds: BTreeMap::new(),
            budget,
        }
    }

    /// Decides `property`, which is not isotonicity, for the weights that satisfy `invariant`. The finding is unknown
    /// if the budget runs out, or if the answer depends on arithmetic that the formula omits.
    pub(crate) fn decide_property(&mut self, property: Property, invariant: &Invariant, mode: DataMode) -> Finding {
        let mut goal = self.preconditions.build_violation(property, invariant);
        let mut finding = self.solve_formula(goal, property, DataMode::Unconstrained, None);
        // Denials, and then lists, are read only if the answer depends on them.
        if let Finding::Fails(candidate) = finding {
            let is_permitted = self.preconditions.build_permission(property);
            goal = self.preconditions.formulas.all([goal, is_permitted]);
            finding = self.solve_formula(goal, property, DataMode::Unconstrained, Some(candidate));
        }
        let finding = match finding {
            Finding::Fails(candidate) if mode == DataMode::Exact => {
                let guess = Violation { assumed_data: None, ..candidate };
                match self.solve_formula(goal, property, DataMode::Sampled, Some(guess.clone())) {
                    Finding::Fails(candidate) => Finding::Fails(candidate),
                    _ => self.solve_formula(goal, property, mode, Some(guess)),
                }
            }
            finding => finding,
        };
        let (program, condition) = (self.layout.program, invariant.to_condition());
        match finding {
            Finding::Fails(candidate) if !candidate.is_confirmed(program, self.reduced, property, Some(&condition)) => {
                Finding::Unknown
            }
            finding => finding,
        }
    }

    /// Omits the rules beyond `max_action_count` of each component. A property that holds then holds with any such rules.
    pub(crate) fn limit_actions(&mut self, max_action_count: usize) {
        self.preconditions.max_action_count = max_action_count;
    }

    /// Whether the solver may have seen a set or sequence. If not, all that it proved holds for any domain of members.
    pub(crate) fn reads_members(&self) -> bool {
        let is_collection = |&id: &ComponentId| {
            matches!(
                self.layout.program.components[id].kind,
                ComponentKind::Tags { .. } | ComponentKind::Sequence { .. }
            )
        };
        let atoms = list_atoms(&self.preconditions.formulas, self.tracked_atoms.list_formulas());
        self.scope
            .clone()
            .filter(is_collection)
            .any(|id| atoms.iter().any(|atom| reads_components(atom, &(id..id + 1))))
    }

    /// Returns `Fails` with a solution of `goal`, which is `guess` if possible, or `Holds` if there is none.
    fn solve_formula(
        &mut self,
        goal: Formula,
        property: Property,
        mode: DataMode,
        guess: Option<Violation>,
    ) -> Finding {
        let program = self.layout.program;
        let mut latest = guess.map(|candidate| Valuation::new(program, candidate));
        for refinement_count in 0..MAX_REFINEMENT_COUNT {
            let formulas = &mut self.preconditions.formulas;
            // A solution that needs no other value of an untracked atom is the more likely to satisfy `goal`.
            let mut preferred_goal = Formula::FALSE;
            if let Some(mut valuation) = latest {
                if valuation.evaluate_formula(formulas, goal) {
                    return Finding::Fails(valuation.candidate);
                }
                let max_width = 1 << refinement_count.saturating_sub(NARROW_REFINEMENT_COUNT);
                let mut projection = Projection::new(formulas, &self.tracked_atoms, None);
                let atoms = projection.list_falsifying_atoms(goal, &mut valuation, max_width);
                if atoms.is_empty() && refinement_count > 0 {
                    break;
                }
                for atom in atoms {
                    let related = formulas.list_related_thresholds(atom).iter().take(MAX_RELATED_THRESHOLD_COUNT);
                    related.chain([&atom]).for_each(|&atom| self.tracked_atoms.insert(atom, ()));
                    let equality = find_equality(formulas.get_node(atom)).filter(|_| atom.is_negated());
                    self.preferred_bounds.extend(equality.map(|(source, value)| (source, value.min(MAX_INTEGER) * 4)));
                }
                preferred_goal =
                    Projection::new(formulas, &self.tracked_atoms, Some(&mut valuation)).project_formula(goal);
            }
            let necessary_goal = Projection::new(formulas, &self.tracked_atoms, None).project_formula(goal);
            if necessary_goal == Formula::FALSE {
                return Finding::Holds;
            }
            match self.solve_projections([preferred_goal, necessary_goal], mode) {
                Finding::Fails(mut candidate) => {
                    candidate.fill_attributes(program, property == Property::EstablishesInvariant);
                    latest = Some(Valuation::new(program, candidate));
                }
                finding => return finding,
            }
        }
        Finding::Unknown
    }

    /// Returns `Fails` with a solution of the first of `goals` that has one, or `Holds` if the last has none.
    fn solve_projections(&mut self, mut goals: [Formula; 2], mode: DataMode) -> Finding {
        let (formulas, mut prefix_choices) = (&mut self.preconditions.formulas, Vec::new());
        if mode == DataMode::Sampled {
            let atoms: Vec<_> = list_atoms(formulas, goals).into_iter().cloned().collect();
            prefix_choices = build_prefix_choices(formulas, self.layout.program, &atoms);
            let has_prefix = formulas.any(prefix_choices.iter().map(|&(_, choice)| choice));
            goals = goals.map(|goal| formulas.all([goal, has_prefix]));
        }
        let mut atoms = list_atoms(formulas, prefix_choices.iter().map(|&(_, choice)| choice).chain(goals));
        // Only an exact lookup in a VRP table needs a probe for each AS.
        atoms.retain(|atom| mode == DataMode::Exact || !matches!(atom, Condition::Authorizes(..)));
        let layout = self.layout.with_condition_probes(atoms);
        let (mut encoder, mut bits) =
            (Encoder::new(&layout, self.scope.clone(), self.budget.create_circuit()), NodeTable::new());
        let mut encode = |formula| encode_formula(&mut encoder, formulas, formula, &mut bits);
        let [preferred, necessary] = goals.map(&mut encode);
        let prefix_bits: Vec<_> = prefix_choices.into_iter().map(|(prefix, choice)| (prefix, encode(choice))).collect();
        if mode == DataMode::Exact {
            encoder.refine_abstraction();
        }
        for (source, &bound) in &self.preferred_bounds {
            let exceeds =
                encoder.encode_test_of_route(&source.build_comparison(Comparison::Greater, Operand::Constant(bound)));
            encoder.preferences.push(exceeds);
        }
        self.budget.charge_construction(&encoder.circuit);
        if self.budget.solve_simply(&mut encoder, preferred) != Some(true) {
            match self.budget.solve_simply(&mut encoder, necessary) {
                Some(true) => {}
                Some(false) => return Finding::Holds,
                None => return Finding::Unknown,
            }
        }
        let Some(mut candidate) = encoder.decode_solution() else { return Finding::Unknown };
        if mode == DataMode::Unconstrained {
            encoder.assume_data(&mut candidate);
        } else if let Some(&(prefix, _)) = prefix_bits.iter().find(|&&(_, bit)| encoder.circuit.read_bit(bit)) {
            candidate.prefix = prefix;
        }
        Finding::Fails(candidate)
    }
}

/// What `node` compares with a constant for equality, and the largest such constant.
fn find_equality(node: &Node) -> Option<(Source, Value)> {
    let Node::Atom(condition) = node else { return None };
    match **condition {
        Condition::Compare(operand, Comparison::Equal, Operand::Constant(value)) => {
            Some((Source::Operand(operand), value))
        }
        Condition::RouteCompare(id, Comparison::Equal, Operand::Constant(value)) => Some((Source::Route(id), value)),
        Condition::In(operand, ref values) => Some((Source::Operand(operand), *values.last()?)),
        _ => None,
    }
}

fn list_atoms<'f>(formulas: &'f Formulas, roots: impl IntoIterator<Item = Formula>) -> Vec<&'f Condition> {
    let (mut pending, mut visited, mut atoms) = (Vec::from_iter(roots), foldhash::HashSet::default(), Vec::new());
    while let Some(formula) = pending.pop() {
        match formulas.get_node(formula) {
            _ if !visited.insert(formula.get_node_index()) => {}
            Node::Atom(condition) => atoms.push(&**condition),
            Node::DecisionList(cases) => pending.extend(cases.iter().map(|(test, _)| test)),
        }
    }
    atoms
}

fn encode_formula(encoder: &mut Encoder, formulas: &Formulas, formula: Formula, bits: &mut NodeTable<Bit>) -> Bit {
    let bit = bits.get(formula).unwrap_or_else(|| {
        let bit = match formulas.get_node(formula) {
            Node::Atom(condition) => encoder.encode_test_of_route(condition),
            Node::DecisionList(cases) => cases.iter().rfold(encoder.circuit.false_bit, |otherwise, &(test, result)| {
                let holds = encode_formula(encoder, formulas, test, bits);
                encoder.circuit.select_bit(holds, encoder.circuit.get_constant(result), otherwise)
            }),
        };
        bits.insert(formula, bit)
    });
    if formula.is_negated() { !bit } else { bit }
}

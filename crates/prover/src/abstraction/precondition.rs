//! Builds a formula that holds for every violation of a property, and for few other weights and links.
//!
//! Rules that agree on a fact contribute nothing to its formula, so their conditions are not read.

use std::borrow::Cow;
use std::ops::Range;

use foldhash::HashMap;
use itertools::Itertools;
use metaroute_policy::{
    Action, Comparison, ComponentId, ComponentKind, Condition, Operand, Operation, Program, poll_cancellation,
};
use smallvec::SmallVec;

use super::formula::{Cases, Formula, Formulas};
use super::transfer::{Fact, OperationSite, Transfer};
use crate::Invariant;
use crate::encode::Layout;
use crate::invariant::Literal;
use crate::summary::{Guard, Summarizer};
use crate::violation::Property;

/// Which action of a component runs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Phase {
    Originate,
    Extend,
}

impl From<Property> for Phase {
    fn from(property: Property) -> Self {
        if property == Property::EstablishesInvariant { Self::Originate } else { Self::Extend }
    }
}

pub(super) struct Preconditions<'a> {
    pub formulas: Formulas<'a>,
    layout: &'a Layout<'a>,
    /// Has the actions and denials of the sub-expression with the components `scope`.
    reduced: &'a Program,
    scope: Range<ComponentId>,
    facts: HashMap<(ComponentId, Phase, Fact), Formula>,
    /// The condition of each rule that has been read, by its address.
    rule_conditions: HashMap<*const Condition, Formula>,
    is_denied: Option<Formula>,
    /// The number of actions that one pass visits at most. A list that exceeds its share counts as an action that may do
    /// anything, and a longer list of denials as empty. Both only add violations.
    pub max_action_count: usize,
}

/// One pass over an action of one component.
struct Pass<'p, 'a> {
    id: ComponentId,
    fact: &'p Fact,
    summarizer: Summarizer<'a>,
    transfers: HashMap<(&'a Operation, Guard, bool), Transfer>,
}

impl<'a> Preconditions<'a> {
    pub(super) fn new(layout: &'a Layout<'a>, reduced: &'a Program, scope: Range<ComponentId>) -> Self {
        let (facts, rule_conditions) = Default::default();
        Self {
            formulas: Formulas::new(),
            layout,
            reduced,
            scope,
            facts,
            rule_conditions,
            is_denied: None,
            max_action_count: usize::MAX,
        }
    }

    /// Holds if the result violates `property`, provided that it is not prohibited.
    pub(super) fn build_violation(&mut self, property: Property, invariant: &Invariant) -> Formula {
        let violation = match property {
            Property::Monotonic | Property::StrictlyMonotonic => {
                let mut cases = Vec::new();
                for id in self.scope.clone() {
                    let [improves, ties] =
                        [Fact::Improves, Fact::Ties].map(|fact| self.build_fact(id, Phase::Extend, fact));
                    cases.extend([(improves, true), (!ties, false)]);
                    if ties == Formula::FALSE {
                        break;
                    }
                }
                self.formulas.build_list(cases, property == Property::StrictlyMonotonic)
            }
            Property::PreservesInvariant | Property::EstablishesInvariant => {
                let escapes = invariant.clauses.iter().map(|clause| self.build_escape(clause, property.into()));
                let escapes = escapes.collect_vec();
                self.formulas.any(escapes)
            }
            Property::Isotonic => unreachable!("a formula reads only one route"),
        };
        let mut requirements = vec![violation];
        for clause in invariant.clauses.iter().filter(|_| property != Property::EstablishesInvariant) {
            let literals = self.lower_literals(clause);
            requirements.push(self.formulas.any(literals));
        }
        self.formulas.all(requirements)
    }

    /// Holds if the origination or extension that `property` is about is not prohibited.
    pub(super) fn build_permission(&mut self, property: Property) -> Formula {
        let phase = property.into();
        let mut requirements = self.scope.clone().map(|id| self.build_fact(id, phase, Fact::IsPermitted)).collect_vec();
        if phase == Phase::Extend && self.reduced.denials.len() <= self.max_action_count {
            let is_denied = self.is_denied.unwrap_or_else(|| {
                self.lower_disjunction(self.reduced.denials.iter().map(|rule| &rule.condition), false)
            });
            requirements.push(!*self.is_denied.insert(is_denied));
        }
        self.formulas.all(requirements)
    }

    /// Holds if the result violates `clause`. The literals of one component are followed both singly, which is exact
    /// for tags, and together, which shows that no single rule violates all of them.
    fn build_escape(&mut self, clause: &[Literal], phase: Phase) -> Formula {
        let negations = clause.iter().map(|&(atom, is_true)| (atom, !is_true));
        let negations = negations.sorted_by_key(|(atom, _)| atom.component).collect_vec();
        let groups = negations.chunk_by(|left, right| left.0.component == right.0.component).chain(negations.chunks(1));
        let facts = groups.map(|group| self.build_fact(group[0].0.component, phase, Fact::Satisfies(group.to_vec())));
        let facts = facts.collect_vec();
        self.formulas.all(facts)
    }

    /// Holds if `fact` is true of the result of component `id`.
    pub(super) fn build_fact(&mut self, id: ComponentId, phase: Phase, fact: Fact) -> Formula {
        if let Some(&formula) = self.facts.get(&(id, phase, fact.clone())) {
            return formula;
        }
        let held_before = match &fact {
            Fact::Improves => Formula::FALSE,
            Fact::IsPermitted | Fact::Ties => Formula::TRUE,
            Fact::Satisfies(literals) => {
                let literals = self.lower_literals(literals);
                self.formulas.all(literals)
            }
        };
        let component = &self.reduced.components[id];
        let action = if phase == Phase::Originate { &component.originate } else { &component.extend };
        let summarizer = Summarizer::new(self.layout.program, id, self.scope.clone());
        if summarizer.has_one_rank() && matches!(fact, Fact::Improves | Fact::Ties) {
            return held_before;
        }
        let mut pass = Pass { id, fact: &fact, summarizer, transfers: HashMap::default() };
        let Transfer { generates, preserves } =
            self.lower_action(&mut pass, action, Guard::UNBOUNDED, true, self.max_action_count);
        let formula = self.formulas.build_list([(generates, true), (!preserves, false), (held_before, true)], false);
        self.facts.insert((id, phase, fact), formula);
        formula
    }

    fn lower_action(
        &mut self,
        pass: &mut Pass<'_, 'a>,
        action: &'a Action,
        guard: Guard,
        is_first: bool,
        max_count: usize,
    ) -> Transfer {
        poll_cancellation();
        let share = match max_count.checked_div(action.list_children().count()) {
            _ if max_count == usize::MAX => max_count,
            Some(0) => return Transfer { generates: Formula::TRUE, preserves: Formula::TRUE },
            share => share.unwrap_or(0),
        };
        let mut children = SmallVec::<[Transfer; 4]>::new();
        match action {
            Action::Apply(operation, _) => {
                let (id, summarizer, formulas) = (pass.id, &pass.summarizer, &mut self.formulas);
                let component = &self.layout.program.components[id];
                let mut site = OperationSite { formulas, summarizer, id, component, operation, guard, is_first };
                // The formulas of a ranked component have a test for each of its values.
                if !matches!(component.kind, ComponentKind::Ranked(_)) {
                    return site.build_transfer(pass.fact);
                }
                return *pass
                    .transfers
                    .entry((operation, guard, is_first))
                    .or_insert_with(|| site.build_transfer(pass.fact));
            }
            Action::Steps(steps) => {
                for (index, step) in steps.iter().enumerate() {
                    children.push(self.lower_action(pass, step, guard, is_first && index == 0, share));
                }
                let cases = children.iter().rev().flat_map(|step| [(step.generates, true), (!step.preserves, false)]);
                return Transfer {
                    generates: self.formulas.build_list(cases, false),
                    preserves: self.formulas.all(children.iter().map(|step| step.preserves)),
                };
            }
            Action::If { branches, otherwise } => {
                let mut guard = guard;
                for (condition, branch) in branches.iter() {
                    let branch_guard = pass.summarizer.narrow_guard(guard, condition, true);
                    children.push(self.lower_action(pass, branch, branch_guard, is_first, share));
                    guard = pass.summarizer.narrow_guard(guard, condition, false);
                }
                children.push(self.lower_action(pass, otherwise, guard, is_first, share));
            }
            Action::Match { .. } => {
                children.extend(action.list_children().map(|arm| self.lower_action(pass, arm, guard, is_first, share)))
            }
        }
        Transfer {
            generates: self.select_child(action, &children, |child| child.generates),
            preserves: self.select_child(action, &children, |child| child.preserves),
        }
    }

    /// The formula of the child that the `if` or `match` selects. The last child runs if no other does.
    fn select_child(
        &mut self,
        action: &'a Action,
        children: &[Transfer],
        get_formula: fn(&Transfer) -> Formula,
    ) -> Formula {
        let otherwise = get_formula(&children[children.len() - 1]);
        let Some(last) = children.iter().rposition(|child| get_formula(child) != otherwise) else { return otherwise };
        let mut cases = Cases::new();
        for (index, child) in children[..=last].iter().enumerate() {
            let test = match action {
                Action::If { branches, .. } => self.lower_rule_condition(&branches[index].0),
                Action::Match { operand, arms, .. } => {
                    let pattern = Operand::Constant(arms[index].0);
                    self.formulas.build_atom(Cow::Owned(Condition::Compare(*operand, Comparison::Equal, pattern)))
                }
                _ => unreachable!("only `if` and `match` select a child"),
            };
            cases.extend([(self.formulas.all([test, get_formula(child)]), true), (test, false)]);
        }
        self.formulas.build_list(cases.into_iter().chain([(otherwise, true)]), false)
    }

    fn lower_rule_condition(&mut self, condition: &'a Condition) -> Formula {
        let address = std::ptr::from_ref(condition);
        self.rule_conditions.get(&address).copied().unwrap_or_else(|| {
            let formula = self.lower_condition(condition);
            *self.rule_conditions.entry(address).or_insert(formula)
        })
    }

    fn lower_condition(&mut self, condition: &'a Condition) -> Formula {
        poll_cancellation();
        match condition {
            Condition::Not(operand) => !self.lower_condition(operand),
            Condition::Any(operands) => self.lower_disjunction(operands.iter(), false),
            Condition::All(operands) => !self.lower_disjunction(operands.iter(), true),
            _ => self.formulas.build_atom(Cow::Borrowed(condition)),
        }
    }

    fn lower_disjunction(&mut self, operands: impl Iterator<Item = &'a Condition>, negates_operands: bool) -> Formula {
        let cases: Cases =
            operands.map(|operand| (self.lower_condition(operand).negate_if(negates_operands), true)).collect();
        self.formulas.build_list(cases, false)
    }

    fn lower_literals(&mut self, literals: &[Literal]) -> Vec<Formula> {
        let lower_literal = |&(atom, is_true): &Literal| {
            self.formulas.build_atom(Cow::Owned(atom.to_condition(true))).negate_if(!is_true)
        };
        literals.iter().map(lower_literal).collect()
    }
}

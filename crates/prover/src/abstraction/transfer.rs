//! When a fact about the weight of one component can hold after one operation.

use std::borrow::Cow;

use itertools::Itertools;
use metaroute_policy::Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual};
use metaroute_policy::Operand::Constant;
use metaroute_policy::{
    ABSENT, AbsentRank, Comparison, Component, ComponentId, ComponentKind, Condition, Operand, Operation, Preference,
    Value,
};

use super::formula::{Formula, Formulas};
use crate::invariant::Literal;
use crate::summary::{Effect, Guard, Summarizer};

const TRUE: Formula = Formula::TRUE;
const FALSE: Formula = Formula::FALSE;

/// A statement about the weight of one component, during or after an extension.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Fact {
    /// It is not prohibited.
    IsPermitted,
    /// It ranks better than the route's weight.
    Improves,
    /// It ties with the route's weight. The formula may omit any case that the one for `Improves` includes.
    Ties,
    /// It satisfies all the literals.
    Satisfies(Vec<Literal>),
}

/// A fact holds after an action only if `generates` holds, or if `preserves` does and the fact held before the action.
/// Like every condition, both read the route before extension.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Transfer {
    pub generates: Formula,
    pub preserves: Formula,
}

impl Transfer {
    const IDENTITY: Self = Self::preserve_if(TRUE);

    const fn preserve_if(preserves: Formula) -> Self {
        Self { generates: FALSE, preserves }
    }

    /// For an action whose result does not depend on its input.
    const fn generate_if(generates: Formula) -> Self {
        Self { generates, preserves: FALSE }
    }
}

/// One operation of a component, and what is known where it runs.
pub(super) struct OperationSite<'s, 'a> {
    pub formulas: &'s mut Formulas<'a>,
    pub summarizer: &'s Summarizer<'a>,
    pub id: ComponentId,
    pub component: &'a Component,
    pub operation: &'a Operation,
    /// What the enclosing conditions say about the route's weight.
    pub guard: Guard,
    /// No step runs before the operation, so its input is the route's weight.
    pub is_first: bool,
}

impl OperationSite<'_, '_> {
    pub(super) fn build_transfer(&mut self, fact: &Fact) -> Transfer {
        match (self.operation, fact) {
            (Operation::Keep, _) => Transfer::IDENTITY,
            (Operation::Prohibit, _) => Transfer::preserve_if(FALSE),
            (_, Fact::IsPermitted) => Transfer::preserve_if(self.build_permission()),
            (_, Fact::Improves) => self.build_improvement(),
            (_, Fact::Ties) => self.build_tie(),
            (_, Fact::Satisfies(literals)) => {
                let transfers = literals.iter().map(|&literal| self.build_literal_transfer(literal)).collect_vec();
                let is_any_generated = self.formulas.any(transfers.iter().map(|transfer| transfer.generates));
                let can_hold = |transfer: &Transfer| self.formulas.any([transfer.generates, transfer.preserves]);
                let requirements = transfers.iter().map(can_hold).chain([is_any_generated]).collect_vec();
                Transfer {
                    generates: self.formulas.all(requirements),
                    preserves: self.formulas.all(transfers.iter().map(|transfer| transfer.preserves)),
                }
            }
        }
    }

    /// Ignores overflow, which only the circuit decides.
    fn build_permission(&mut self) -> Formula {
        match (self.operation, &self.component.kind) {
            _ if !self.is_first => TRUE,
            (Operation::Map(pairs), _) => {
                let reasons = [self.test_route_absence(), self.test_mapping(pairs, |_, _| true)];
                self.formulas.any(reasons)
            }
            (&Operation::Prepend { operand, count, .. }, ComponentKind::Sequence { is_simple: true, .. }) => {
                let reasons = [!self.test_membership(operand), self.compare_operand(count, Equal, 0)];
                self.formulas.any(reasons)
            }
            _ => TRUE,
        }
    }

    fn build_improvement(&mut self) -> Transfer {
        let (assigned, summarizer) = (self.find_assigned_measure(), self.summarizer);
        let generates = match (assigned, self.operation) {
            _ if summarizer.find_effect(self.operation, self.guard) != Effect::MayImprove => FALSE,
            (Some(measure), _) => self.test_better_than_route(measure),
            (_, Operation::Map(pairs)) if self.is_first => {
                self.test_mapping(pairs, |from, to| summarizer.rank_scalar(to) < summarizer.rank_scalar(from))
            }
            (_, &Operation::Remove(tag)) if self.is_first => self.test_membership(tag),
            _ => TRUE,
        };
        Transfer { generates, preserves: Formula::from_bool(assigned.is_none()) }
    }

    /// An input that ties with the route's weight has its measure, but need not have its members.
    fn build_tie(&mut self) -> Transfer {
        if self.summarizer.find_effect(self.operation, self.guard) == Effect::Worsens {
            return Transfer::preserve_if(FALSE);
        } else if self.summarizer.has_one_rank() {
            return Transfer::IDENTITY;
        } else if let Some(measure) = self.find_assigned_measure() {
            let is_lower_bound = matches!(self.operation, Operation::SetMembers(_));
            return Transfer::generate_if(
                self.compare_route(if is_lower_bound { GreaterOrEqual } else { Equal }, measure),
            );
        }
        let reasons = match (self.operation, &self.component.kind) {
            (&Operation::Add { operand, saturates }, &ComponentKind::Number { max, .. }) => [
                self.compare_operand(operand, Equal, 0),
                if saturates { self.compare_route(Equal, Constant(max)) } else { FALSE },
            ],
            (&Operation::Multiply { operand, scale }, _) => {
                [self.compare_operand(operand, Equal, scale), self.compare_route(Equal, Constant(0))]
            }
            (&Operation::Prepend { count, .. }, _) => [self.compare_operand(count, Equal, 0), FALSE],
            (&Operation::Minimum(bound), _) => [self.compare_route(LessOrEqual, bound), FALSE],
            (&Operation::Maximum(bound), _) => [self.compare_route(GreaterOrEqual, bound), FALSE],
            (Operation::Map(pairs), _) => [self.test_mapping(pairs, |from, to| from == to), FALSE],
            (&Operation::Insert(tag), _) if self.is_first && self.has_positive_cost(tag) => {
                [self.test_membership(tag), FALSE]
            }
            _ => [TRUE, FALSE],
        };
        let is_absent = self.test_route_absence();
        Transfer::preserve_if(self.formulas.any(reasons.into_iter().chain([is_absent])))
    }

    fn build_literal_transfer(&mut self, (atom, is_true): Literal) -> Transfer {
        let is_optional = self.component.absent.is_some();
        let Some(comparison) = atom.get_comparison() else {
            return match *self.operation {
                Operation::Clear => Transfer::generate_if(Formula::from_bool(!is_true)),
                Operation::SetMembers(ref members) => {
                    let matches = members.iter().map(|&tag| self.compare_operand(tag, Equal, atom.value)).collect_vec();
                    Transfer::generate_if(self.formulas.any(matches).negate_if(!is_true))
                }
                Operation::Insert(tag) | Operation::Remove(tag) => {
                    let is_same = self.compare_operand(tag, Equal, atom.value);
                    match matches!(self.operation, Operation::Insert(_)) == is_true {
                        true => Transfer { generates: is_same, preserves: TRUE },
                        false if is_optional => Transfer::IDENTITY,
                        false => Transfer::preserve_if(!is_same),
                    }
                }
                Operation::RemoveMatching(ref pattern) if self.summarizer.program.is_match(pattern, atom.value) => {
                    Transfer::generate_if(Formula::from_bool(!is_true))
                }
                Operation::RemoveMatching(_) => Transfer::IDENTITY,
                _ => Transfer::generate_if(TRUE),
            };
        };
        let holds_for = |value| comparison.evaluate(value, atom.value) == is_true;
        let test_operand =
            |site: &mut Self, operand| site.compare_operand(operand, comparison, atom.value).negate_if(!is_true);
        let is_lower_bound = (comparison == GreaterOrEqual) == is_true;
        match *self.operation {
            Operation::Clear => Transfer::generate_if(Formula::from_bool(holds_for(ABSENT))),
            Operation::Set(operand) => Transfer::generate_if(test_operand(self, operand)),
            Operation::SetMembers(_) => Transfer::generate_if(Formula::from_bool(atom.value != ABSENT || holds_for(0))),
            _ if atom.value == ABSENT => Transfer::IDENTITY,
            Operation::Map(ref pairs) if self.is_first => Transfer {
                generates: self.test_mapping(pairs, |_, to| holds_for(to)),
                preserves: self.test_route_absence(),
            },
            Operation::Map(ref pairs) => Transfer {
                generates: Formula::from_bool(pairs.iter().any(|&(from, to)| !holds_for(from) && holds_for(to))),
                preserves: TRUE,
            },
            _ if comparison == Equal => Transfer::generate_if(TRUE),
            Operation::Multiply { .. } if is_lower_bound => Transfer::IDENTITY,
            Operation::Add { .. } if is_lower_bound => Transfer::generate_if(TRUE),
            Operation::Add { saturates: true, .. } => Transfer::IDENTITY,
            Operation::Minimum(operand) | Operation::Maximum(operand) | Operation::Add { operand, .. } => {
                let holds_for_operand = test_operand(self, operand);
                // A bound on the side that the weight moves toward needs both the input and the operand.
                match matches!(self.operation, Operation::Minimum(_)) == is_lower_bound {
                    false => Transfer { generates: holds_for_operand, preserves: TRUE },
                    true if is_optional => Transfer::IDENTITY,
                    true => Transfer::preserve_if(holds_for_operand),
                }
            }
            _ => Transfer::generate_if(TRUE),
        }
    }

    /// The measure of the weight, if the operation assigns one. For a tag set it is a lower bound.
    fn find_assigned_measure(&self) -> Option<Operand> {
        Some(match (self.operation, &self.component.kind) {
            (Operation::Clear, _) => Constant(ABSENT),
            (&Operation::Set(operand), _) => operand,
            (Operation::SetMembers(members), kind @ ComponentKind::Tags { .. }) => {
                let get_cost = |&member| if let Constant(tag) = member { kind.get_member_cost(tag) } else { 0 };
                Constant(members.iter().unique().map(get_cost).sum())
            }
            (Operation::SetMembers(members), _) => Constant(members.len() as Value),
            _ => return None,
        })
    }

    fn has_positive_cost(&self, tag: Operand) -> bool {
        match (tag, &self.component.kind) {
            (Constant(tag), kind) => kind.get_member_cost(tag) > 0,
            (_, ComponentKind::Tags { costs, default_cost: 1.., .. }) => costs.iter().all(|&(_, cost)| cost > 0),
            _ => false,
        }
    }

    /// Whether a weight with `measure` ranks better than the route's.
    fn test_better_than_route(&mut self, measure: Operand) -> Formula {
        let if_present = match &self.component.kind {
            ComponentKind::Ranked(values) => {
                let list_cases = |&value| {
                    let is_route = self.compare_route(Equal, Constant(value));
                    [(is_route, false), (self.compare_operand(measure, Equal, value), true)]
                };
                let cases = values.iter().flat_map(list_cases).collect_vec();
                self.formulas.build_list(cases, false)
            }
            ComponentKind::Number { preference: Preference::Larger, .. } => self.compare_route(Less, measure),
            _ => self.compare_route(Greater, measure),
        };
        let Some(absent_rank) = self.component.absent else { return if_present };
        let (was_absent, is_absent) = (self.test_route_absence(), self.compare_operand(measure, Equal, ABSENT));
        let [loses, wins] =
            if absent_rank == AbsentRank::Best { [was_absent, is_absent] } else { [is_absent, was_absent] };
        self.formulas.build_list([(loses, false), (wins, true), (if_present, true)], false)
    }

    /// Whether the route's weight is the `from` of a pair that satisfies `is_selected`.
    fn test_mapping(&mut self, pairs: &[(Value, Value)], is_selected: impl Fn(Value, Value) -> bool) -> Formula {
        let selected = pairs.iter().filter(|&&(from, to)| is_selected(from, to));
        let matches = selected.map(|&(from, _)| self.compare_route(Equal, Constant(from))).collect_vec();
        self.formulas.any(matches)
    }

    fn test_route_absence(&mut self) -> Formula {
        if self.component.absent.is_some() { self.compare_route(Equal, Constant(ABSENT)) } else { FALSE }
    }

    fn test_membership(&mut self, member: Operand) -> Formula {
        self.formulas.build_atom(Cow::Owned(Condition::RouteHas(self.id, member)))
    }

    fn compare_route(&mut self, comparison: Comparison, operand: Operand) -> Formula {
        self.formulas.build_atom(Cow::Owned(Condition::RouteCompare(self.id, comparison, operand)))
    }

    fn compare_operand(&mut self, operand: Operand, comparison: Comparison, value: Value) -> Formula {
        self.formulas.build_atom(Cow::Owned(Condition::Compare(operand, comparison, Constant(value))))
    }
}

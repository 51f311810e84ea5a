//! A program as a graph of *terms*, each identified by its content.
//!
//! A term has no span, and a symbol in it is a hash of its text. So it means the same in every version of a policy that
//! declares the same attributes, and versions share the terms that they have in common, with their indexes.

use std::hash::{Hash, Hasher};

use foldhash::HashSet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::list::{List, Piece};
use super::{Fingerprint, ListReference, Shared, compute_fingerprint};
use crate::{Comparison, ComponentId, MemberPattern, Operand, Operation, Source, Value};

pub(super) type ConditionTerm = Shared<Term<ConditionKind>>;
pub(super) type ActionTerm = Shared<Term<ActionKind>>;
pub(super) type RuleTerm = (ConditionTerm, ActionTerm);

/// A superset of some operands, each of which has the bit of [`get_input_bit`].
pub(super) type InputMask = u64;
/// The id of an attribute that only an earlier version declares.
pub(super) const UNKNOWN_ATTRIBUTE: usize = usize::MAX;
pub(super) const UNKNOWN_INPUT: InputMask = 1 << 63;

pub(super) fn get_input_bit(operand: Operand) -> InputMask {
    match operand.get_attribute() {
        None => 0,
        Some(UNKNOWN_ATTRIBUTE) => UNKNOWN_INPUT,
        Some(id) => 1 << ((2 * id + usize::from(matches!(operand, Operand::Neighbor(_)))) % 63),
    }
}

#[derive(Debug)]
pub(super) struct Term<K> {
    pub(super) kind: K,
    /// The attributes that it reads.
    pub(super) inputs: InputMask,
    /// For a condition, a hash that ignores the contents of its prefix lists.
    pub(super) shape: u64,
}

impl<K: Hash> Hash for Term<K> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.kind.hash(state);
    }
}

#[derive(Debug, Hash)]
pub(super) enum ConditionKind {
    Constant(bool),
    Not(ConditionTerm),
    Junction {
        is_conjunction: bool,
        operands: List<ConditionTerm>,
    },
    /// Exactly one of the two holds.
    Differs([ConditionTerm; 2]),
    /// The values are sorted.
    In(Operand, SmallVec<[Value; 2]>),
    Compare(Operand, Comparison, Operand),
    PrefixIn(ListReference),
    Authorizes(ListReference, Source),
    RouteCompare(ComponentId, Comparison, Operand),
    RouteHas(ComponentId, Operand),
    RouteMatches(ComponentId, MemberPattern),
}

#[derive(Debug, Hash)]
pub(super) enum ActionKind {
    Apply(Operation),
    Rules { order: RuleOrder, rules: List<RuleTerm>, otherwise: ActionTerm },
}

/// Which of the matching rules run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum RuleOrder {
    First,
    /// `otherwise` is `keep`.
    Every,
    /// All rules have the same action.
    Any,
    /// Every action runs. A condition is false only where its action specializes to `keep`, which is `otherwise`.
    Steps,
}

impl RuleOrder {
    pub(super) fn stops_at_match(self) -> bool {
        matches!(self, Self::First | Self::Any)
    }
}

impl From<ConditionKind> for Term<ConditionKind> {
    fn from(kind: ConditionKind) -> Self {
        use ConditionKind::*;
        let inputs = match &kind {
            Constant(_) | PrefixIn(_) | RouteMatches(..) | Authorizes(_, Source::Route(_)) => 0,
            Not(operand) => operand.inputs,
            Junction { operands, .. } => operands.summarize_items().0,
            Differs([left, right]) => left.inputs | right.inputs,
            Compare(left, _, right) => get_input_bit(*left) | get_input_bit(*right),
            In(operand, _)
            | Authorizes(_, Source::Operand(operand))
            | RouteCompare(_, _, operand)
            | RouteHas(_, operand) => get_input_bit(*operand),
        };
        Self { shape: kind.compute_shape() as u64, kind, inputs }
    }
}

impl From<ActionKind> for Term<ActionKind> {
    fn from(kind: ActionKind) -> Self {
        let inputs = match &kind {
            ActionKind::Apply(operation) => {
                let mut operands = Vec::new();
                operation.collect_operands(&mut operands);
                operands.into_iter().fold(0, |inputs, operand| inputs | get_input_bit(operand))
            }
            ActionKind::Rules { rules, otherwise, .. } => rules.summarize_items().0 | otherwise.inputs,
        };
        Self { kind, inputs, shape: 0 }
    }
}

impl ConditionKind {
    fn compute_shape(&self) -> Fingerprint {
        let variant = std::mem::discriminant(self);
        match self {
            Self::PrefixIn(_) => compute_fingerprint(&variant),
            Self::Authorizes(_, source) => compute_fingerprint(&(variant, source)),
            Self::Not(operand) => compute_fingerprint(&(variant, operand.shape)),
            Self::Differs([left, right]) => compute_fingerprint(&(variant, left.shape, right.shape)),
            Self::Junction { is_conjunction, operands } => {
                compute_fingerprint(&(variant, is_conjunction, operands.summarize_items().1))
            }
            _ => compute_fingerprint(self),
        }
    }

    pub(super) fn list_children(&self) -> impl Iterator<Item = &ConditionTerm> {
        let (operands, list): (&[_], _) = match self {
            Self::Not(operand) => (std::slice::from_ref(operand), None),
            Self::Junction { operands, .. } => (&[], Some(operands)),
            Self::Differs(operands) => (operands, None),
            _ => (&[], None),
        };
        operands.iter().chain(list.into_iter().flat_map(List::iter))
    }
}

/// Returns the prefix lists and VRP tables that the conditions in `pending` read.
pub(super) fn list_prefix_lists(mut pending: Vec<&ConditionTerm>) -> Vec<&ListReference> {
    let (mut lists, mut visited) = (Vec::new(), HashSet::default());
    while let Some(term) = pending.pop() {
        match &term.kind {
            ConditionKind::PrefixIn(list) | ConditionKind::Authorizes(list, _) => lists.push(list),
            kind => pending.extend(kind.list_children().filter(|child| visited.insert(child.fingerprint()))),
        }
    }
    lists
}

impl ActionKind {
    pub(super) fn is_keep(&self) -> bool {
        matches!(self, Self::Apply(Operation::Keep))
    }
}

impl ConditionTerm {
    /// Returns the operands of this term as a conjunction or disjunction.
    pub(super) fn list_operands(&self, is_conjunction: bool) -> Vec<Piece<'_, Self>> {
        match &self.kind {
            ConditionKind::Junction { is_conjunction: own, operands } if *own == is_conjunction => {
                operands.list_pieces()
            }
            _ => vec![Piece::Item(self.clone())],
        }
    }
}

pub(super) fn create_keep() -> ActionTerm {
    Shared::new(ActionKind::Apply(Operation::Keep).into())
}

pub(super) fn negate(operand: &ConditionTerm) -> ConditionTerm {
    Shared::new(ConditionKind::Not(operand.clone()).into())
}

pub(super) fn create_constant(value: bool) -> ConditionTerm {
    Shared::new(ConditionKind::Constant(value).into())
}

pub(super) fn create_differs(left: &ConditionTerm, right: &ConditionTerm) -> ConditionTerm {
    match (&left.kind, &right.kind) {
        (ConditionKind::Constant(false), _) => right.clone(),
        (ConditionKind::Constant(true), _) => negate(right),
        (_, ConditionKind::Constant(_)) => create_differs(right, left),
        (ConditionKind::In(operand, values), ConditionKind::In(other, others)) if operand == other => {
            let pairs = values.iter().dedup().merge_join_by(others.iter().dedup(), Ord::cmp);
            let values = pairs.filter(|pair| !pair.is_both()).map(|pair| *pair.into_left()).collect();
            Shared::new(ConditionKind::In(*operand, values).into())
        }
        _ => Shared::new(ConditionKind::Differs([left.clone(), right.clone()]).into()),
    }
}

pub(super) fn conjoin(operands: impl IntoIterator<Item = ConditionTerm>) -> ConditionTerm {
    join_operands(operands, true)
}

pub(super) fn disjoin(operands: impl IntoIterator<Item = ConditionTerm>) -> ConditionTerm {
    join_operands(operands, false)
}

/// Folds constants, and drops repeated operands.
pub(super) fn join_operands(operands: impl IntoIterator<Item = ConditionTerm>, is_conjunction: bool) -> ConditionTerm {
    let (mut items, mut fingerprints) = (Vec::new(), HashSet::default());
    for operand in operands {
        match operand.kind {
            ConditionKind::Constant(value) if value == is_conjunction => {}
            ConditionKind::Constant(_) => return operand,
            _ => items.extend(fingerprints.insert(operand.fingerprint()).then_some(operand)),
        }
    }
    match items.len() {
        0 | 1 => items.pop().unwrap_or_else(|| create_constant(is_conjunction)),
        _ => Shared::new(ConditionKind::Junction { is_conjunction, operands: List::new(items) }.into()),
    }
}

//! Weights and their order.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ABSENT, AbsentRank, Component, ComponentId, ComponentKind, Preference, Program, Value};

/// The weight of a route: one value for each of [`Program::components`].
///
/// The derived `Ord` is structural; routes are ranked by [`Program::compare`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Weight(pub Vec<ComponentValue>);

/// The weight of one component.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ComponentValue {
    Absent,
    /// A number or a ranked enum value; never [`ABSENT`].
    Scalar(Value),
    Set(BTreeSet<Value>),
    /// The most recently prepended member comes first.
    Sequence(Vec<Value>),
}

impl ComponentValue {
    /// Whether this is a set or sequence that contains `member`.
    pub fn has_member(&self, member: Value) -> bool {
        match self {
            Self::Set(members) => members.contains(&member),
            Self::Sequence(members) => members.contains(&member),
            Self::Absent | Self::Scalar(_) => false,
        }
    }

    /// Yields the members of a set or sequence.
    pub fn list_members(&self) -> impl Iterator<Item = Value> {
        let (set, sequence) = match self {
            Self::Set(members) => (Some(members), None),
            Self::Sequence(members) => (None, Some(members)),
            Self::Absent | Self::Scalar(_) => (None, None),
        };
        set.into_iter().flatten().chain(sequence.into_iter().flatten()).copied()
    }
}

impl Component {
    /// The weight that `scoped` resets to, and that an inactive arm of a union holds.
    pub fn get_best_value(&self) -> ComponentValue {
        match &self.kind {
            _ if self.absent == Some(AbsentRank::Best) => ComponentValue::Absent,
            ComponentKind::Ranked(values) => ComponentValue::Scalar(values[0]),
            ComponentKind::Number { preference: Preference::Smaller, .. } => ComponentValue::Scalar(0),
            ComponentKind::Number { max, preference: Preference::Larger } => ComponentValue::Scalar(*max),
            ComponentKind::Tags { .. } => ComponentValue::Set(BTreeSet::new()),
            ComponentKind::Sequence { .. } => ComponentValue::Sequence(Vec::new()),
        }
    }

    /// What a condition compares: a scalar itself, a set's cost, a sequence's length, or [`ABSENT`].
    pub fn measure_value(&self, value: &ComponentValue) -> Value {
        match value {
            ComponentValue::Absent => ABSENT,
            ComponentValue::Scalar(scalar) => *scalar,
            ComponentValue::Set(members) => members.iter().map(|&member| self.kind.get_member_cost(member)).sum(),
            ComponentValue::Sequence(members) => members.len() as Value,
        }
    }

    /// A key that orders the component's weights, best first.
    pub fn rank_value(&self, value: &ComponentValue) -> u64 {
        let measure = self.measure_value(value);
        if measure == ABSENT {
            return if self.absent == Some(AbsentRank::Best) { 0 } else { u64::MAX };
        }
        1 + match &self.kind {
            ComponentKind::Ranked(values) => values.iter().take_while(|&&ranked| ranked != measure).count() as u64,
            ComponentKind::Number { max, preference: Preference::Larger } => max - measure,
            _ => measure,
        }
    }

    /// `Less` if `left` ranks better than `right`.
    pub fn compare_values(&self, left: &ComponentValue, right: &ComponentValue) -> Ordering {
        self.rank_value(left).cmp(&self.rank_value(right))
    }
}

impl Program {
    /// `Less` if `left` ranks better than `right`. Different weights can tie.
    pub fn compare(&self, left: &Weight, right: &Weight) -> Ordering {
        let mut orderings =
            self.components.iter().enumerate().map(|(id, own)| own.compare_values(&left.0[id], &right.0[id]));
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// Whether the weights tie in the components up to the end of `multipath`, or in all if the policy has none.
    pub fn is_forwarding_tie(&self, left: &Weight, right: &Weight) -> bool {
        let count = self.multipath.map_or(self.components.len(), |multipath| multipath.component_count);
        (0..count).all(|id| self.components[id].compare_values(&left.0[id], &right.0[id]).is_eq())
    }

    /// The first component on which the weights do not tie, other than a generated one that changes no selection.
    pub fn find_deciding_component(&self, left: &Weight, right: &Weight) -> Option<ComponentId> {
        let mut written = self.components.iter().enumerate().filter(|(_, component)| {
            !component.is_generated || [crate::STAGE_NAME, crate::EXIT_NAME].contains(&&*component.name)
        });
        written.find(|&(id, component)| component.compare_values(&left.0[id], &right.0[id]).is_ne()).map(|(id, _)| id)
    }
}

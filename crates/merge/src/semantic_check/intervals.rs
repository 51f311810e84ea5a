//! Sets of the values of one variable.

use itertools::Itertools;
use metaroute_policy::{ABSENT, Comparison, Value};

/// Sorted, disjoint and non-adjacent ranges, with both bounds included.
#[derive(Clone, Debug, Hash)]
pub(super) struct Intervals(Vec<(Value, Value)>);

impl FromIterator<(Value, Value)> for Intervals {
    fn from_iter<I: IntoIterator<Item = (Value, Value)>>(ranges: I) -> Self {
        let joined = ranges.into_iter().sorted_unstable().coalesce(|left, right| {
            if right.0 <= left.1.saturating_add(1) { Ok((left.0, left.1.max(right.1))) } else { Err((left, right)) }
        });
        Self(joined.collect())
    }
}

impl Intervals {
    pub(super) fn from_values(values: impl IntoIterator<Item = Value>) -> Self {
        values.into_iter().map(|value| (value, value)).collect()
    }

    /// The values `x` for which `comparison.evaluate(x, bound)` holds.
    pub(super) fn from_comparison(comparison: Comparison, bound: Value) -> Self {
        let range = match comparison {
            Comparison::Equal => Some((bound, bound)),
            Comparison::NotEqual => return Self::from_values([bound]).complement(),
            _ if bound == ABSENT => None,
            Comparison::Less => bound.checked_sub(1).map(|last| (0, last)),
            Comparison::LessOrEqual => Some((0, bound)),
            Comparison::Greater => Some((bound + 1, ABSENT - 1)),
            Comparison::GreaterOrEqual => Some((bound, ABSENT - 1)),
        };
        range.into_iter().collect()
    }

    pub(super) fn ranges(&self) -> &[(Value, Value)] {
        &self.0
    }

    pub(super) fn complement(&self) -> Self {
        let starts = [Some(0)].into_iter().chain(self.0.iter().map(|range| range.1.checked_add(1)));
        let ends = self.0.iter().map(|range| range.0.checked_sub(1)).chain([Some(Value::MAX)]);
        Self(starts.zip(ends).filter_map(|(start, end)| start.zip(end)).collect())
    }

    pub(super) fn intersect(&self, other: &Self) -> Self {
        Self::from_iter(self.complement().0.into_iter().chain(other.complement().0)).complement()
    }

    pub(super) fn contains(&self, value: Value) -> bool {
        self.find_range(value).is_some_and(|range| range.0 <= value)
    }

    pub(super) fn overlaps(&self, other: &Self) -> bool {
        other.0.iter().any(|&(first, last)| self.find_range(first).is_some_and(|range| range.0 <= last))
    }

    pub(super) fn is_subset(&self, other: &Self) -> bool {
        let is_covered = |&(first, last): &(Value, Value)| {
            other.find_range(first).is_some_and(|range| range.0 <= first && last <= range.1)
        };
        self.0.iter().all(is_covered)
    }

    /// Returns the first range that ends at or after `value`.
    fn find_range(&self, value: Value) -> Option<(Value, Value)> {
        self.0.get(self.0.partition_point(|range| range.1 < value)).copied()
    }
}

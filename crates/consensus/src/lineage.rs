//! Which log positions belong to this history, even after their entries were compacted.

use super::types::Record;
use metaroute_protocol::{LogPosition, encode_value};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The lineage is a record of the archive, so that it is part of every snapshot.
pub(crate) const LINEAGE_KEY: &str = "lineage";
const MAX_TERM_COUNT: usize = 4096;

/// The last position of each recent term that has ended, oldest first.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lineage(VecDeque<LogPosition>);

impl Lineage {
    pub(crate) fn end_term(&mut self, last_position: LogPosition) {
        if self.0.len() == MAX_TERM_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(last_position);
    }

    /// Appends the entry at `position`, whose term may continue.
    pub(crate) fn add_entry(&mut self, position: LogPosition) {
        match self.0.back_mut().filter(|last| last.term == position.term) {
            Some(last) => *last = position,
            None => self.end_term(position),
        }
    }

    /// Whether the entry at `position` was added.
    pub(crate) fn has_entry(&self, position: LogPosition) -> bool {
        self.0.iter().any(|last| last.term == position.term && position.index <= last.index)
    }

    pub(crate) fn to_record(&self) -> Record {
        (LINEAGE_KEY.to_owned(), encode_value(self))
    }

    /// Whether the history up to `applied` has the entry at `position`. A term before the first known one counts as
    /// contained, which is how a restore supersedes every earlier history.
    pub(crate) fn contains(&self, applied: LogPosition, position: LogPosition) -> bool {
        position.term < self.0.front().unwrap_or(&applied).term
            || self.0.iter().chain([&applied]).any(|last| last.term == position.term && position.index <= last.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_of_another_history_are_not_contained() {
        let create_position = |(term, index)| LogPosition { term, index };
        let mut lineage = Lineage::default();
        lineage.end_term(create_position((2, 10)));
        for (position, expected) in
            [((1, 50), true), ((2, 10), true), ((2, 11), false), ((3, 11), false), ((5, 20), true), ((6, 1), false)]
        {
            assert_eq!(lineage.contains(create_position((5, 20)), create_position(position)), expected, "{position:?}");
        }
    }
}

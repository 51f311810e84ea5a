//! The numbers that only grow, even across restores.

use super::startup::TERM_SKIP_RANGE;
use metaroute_protocol::{LogPosition, Timestamp};
use serde::{Deserialize, Serialize};

/// The year 2116. It leaves room for later terms, and keeps epochs below 2^53, so that JSON parsers read them exactly.
const MAX_CLOCK_NANOSECONDS: i128 = 1 << 62;
/// A new history starts above every term that this many restarts of controllers can reach meanwhile.
const MAX_RESTART_COUNT: u64 = 8;

/// The highest value of each number that is known to be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub term: u64,
    pub index: u64,
    pub version: u64,
    pub epoch: u64,
}

impl Counters {
    /// An estimate for nodes that cannot be asked: terms and indexes grow by less than one each nanosecond, and epochs
    /// by less than one each microsecond. If it is too low, the leader detects those nodes like any lost write.
    pub(crate) fn estimate_from_clock() -> Self {
        let nanoseconds = Timestamp::now().as_nanosecond().clamp(0, MAX_CLOCK_NANOSECONDS) as u64;
        Self { term: nanoseconds, index: nanoseconds, version: 0, epoch: nanoseconds / 1000 }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            term: self.term.max(other.term),
            index: self.index.max(other.index),
            version: self.version.max(other.version),
            epoch: self.epoch.max(other.epoch),
        }
    }

    /// Returns the values with which a history starts that supersedes `self`.
    pub(crate) fn plan_successor(self) -> Self {
        let gap = MAX_RESTART_COUNT * TERM_SKIP_RANGE.end() + rand::random_range(TERM_SKIP_RANGE);
        Self { term: self.term + gap, index: self.index + gap, version: self.version, epoch: self.epoch + 1 }
    }

    pub fn get_position(self) -> LogPosition {
        LogPosition { term: self.term, index: self.index }
    }
}

impl From<LogPosition> for Counters {
    fn from(LogPosition { term, index }: LogPosition) -> Self {
        Self { term, index, ..Self::default() }
    }
}

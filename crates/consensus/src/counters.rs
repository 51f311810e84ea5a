//! The numbers that only grow, even across restores.

use super::startup::TERM_SKIP_RANGE;
use metaroute_protocol::{LogPosition, Timestamp};
use serde::{Deserialize, Serialize};

/// The year 2116. It leaves room for later terms, and keeps epochs below 2^53, so that JSON parsers read them exactly.
const MAX_CLOCK_NANOSECONDS: i128 = 1 << 62;
/// A new history starts above every term that this many restarts of controllers can reach meanwhile.
const MAX_RESTART_COUNT: u64 = 8;
/// A new history skips this many versions and epochs above the known ones, in case the clock is behind.
const VERSION_GAP: u64 = 1000;

/// The highest value of each number that is known to be used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub term: u64,
    pub index: u64,
    pub version: u64,
    pub epoch: u64,
}

impl Counters {
    pub fn merge(self, other: Self) -> Self {
        Self {
            term: self.term.max(other.term),
            index: self.index.max(other.index),
            version: self.version.max(other.version),
            epoch: self.epoch.max(other.epoch),
        }
    }

    /// Returns the values with which a history starts at `time` that supersedes `self`.
    ///
    /// The clock covers histories of which no reachable disk knows: terms and indexes grow by less than one each
    /// nanosecond, epochs by less than one each microsecond, and versions by less than one each millisecond.
    pub fn plan_successor(self, time: Timestamp) -> Self {
        let gap = MAX_RESTART_COUNT * TERM_SKIP_RANGE.end() + rand::random_range(TERM_SKIP_RANGE);
        let nanoseconds = time.as_nanosecond().clamp(0, MAX_CLOCK_NANOSECONDS) as u64;
        Self {
            term: self.term.max(nanoseconds) + gap,
            index: self.index.max(nanoseconds) + gap,
            version: (self.version + VERSION_GAP).max(nanoseconds / 1_000_000),
            epoch: (self.epoch + VERSION_GAP).max(nanoseconds / 1000),
        }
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

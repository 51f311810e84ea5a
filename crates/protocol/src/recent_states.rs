//! The states that reads of routes have answered from, which later reads may continue in.

use std::collections::VecDeque;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A state is released this long after its last read.
const RETENTION_TIME: Duration = Duration::from_secs(30);
/// Each state holds the routes and the policy that have been replaced since.
const MAX_STATE_COUNT: usize = 4;

/// The version and the epoch of a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateKey {
    pub version: u64,
    pub epoch: u64,
}

/// A state ID is not `VERSION-EPOCH-HASH`.
#[derive(Debug, thiserror::Error)]
#[error("`state_id` must be the Metaroute-State-Id header of an earlier response, not `{0}`")]
pub struct StateIdError(String);

impl FromStr for StateKey {
    type Err = StateIdError;

    fn from_str(state_id: &str) -> Result<Self, Self::Err> {
        let mut numbers = state_id.split('-').map(|part| part.parse().ok());
        let key = numbers.next().flatten().zip(numbers.next().flatten());
        key.map(|(version, epoch)| Self { version, epoch }).ok_or_else(|| StateIdError(state_id.to_owned()))
    }
}

/// The last state of each key, for the keys that were read most recently.
#[derive(Clone)]
pub struct RecentStates<T> {
    /// With the time of the last read, the newest first.
    entries: VecDeque<(StateKey, Duration, T)>,
}

impl<T> Default for RecentStates<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new() }
    }
}

impl<T> RecentStates<T> {
    pub fn record_read(&mut self, now: Duration, key: StateKey, state: T) {
        self.entries.retain(|entry| entry.0 != key);
        self.entries.push_front((key, now, state));
        self.entries.truncate(MAX_STATE_COUNT);
    }

    pub fn release_expired(&mut self, now: Duration) {
        self.entries.retain(|&(_, time, _)| now < time + RETENTION_TIME);
    }

    pub fn get_state(&self, key: StateKey) -> Option<&T> {
        self.entries.iter().find(|entry| entry.0 == key).map(|(.., state)| state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_states_of_the_last_reads_are_kept_and_only_for_a_while() {
        let (mut states, to_key) = (RecentStates::default(), |epoch| StateKey { version: 1, epoch });
        for (second, epoch) in (0..).zip([1, 2, 3, 4, 1, 5]) {
            states.record_read(Duration::from_secs(second), to_key(epoch), second);
        }
        let list_states =
            |states: &RecentStates<u64>| [1, 2, 3, 4, 5].map(|epoch| states.get_state(to_key(epoch)).copied());
        assert_eq!(list_states(&states), [Some(4), None, Some(2), Some(3), Some(5)]);
        states.release_expired(RETENTION_TIME + Duration::from_secs(3));
        assert_eq!(list_states(&states), [Some(4), None, None, None, Some(5)]);
        assert_eq!("1-5-00ff".parse::<StateKey>().unwrap(), to_key(5));
        assert!("1".parse::<StateKey>().is_err());
    }
}

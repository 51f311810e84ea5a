//! Lists all events in force: now, or in the state that a recent verdict has judged.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{BlobStore, EventList, NetworkCache, NetworkReference};

use super::Intent;

/// Consecutive states share most of their blobs.
const MAX_STATE_COUNT: usize = 256;

/// Each with its `events_hash`, the newest first.
type JudgedStates = VecDeque<(String, NetworkReference, BlobStore)>;

fn lock_states() -> MutexGuard<'static, JudgedStates> {
    static STATES: Mutex<JudgedStates> = Mutex::new(VecDeque::new());
    STATES.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Intent {
    /// As [`Self::describe_events`], for a verdict. [`Self::list_events`] then finds the hash.
    pub(super) fn record_judged_events(&self) -> (Vec<String>, usize, String) {
        let (description, mut states) = (self.describe_events(), lock_states());
        if description.1 > 0 {
            let blobs = self.blobs.select_blobs(self.reference.list_blobs());
            states.retain(|(hash, ..)| *hash != description.2);
            states.push_front((description.2.clone(), self.reference.clone(), blobs));
            states.truncate(MAX_STATE_COUNT);
        }
        description
    }

    /// Lists the events of the state with `hash`, or else of this intent. The time grows with their number.
    pub(crate) fn list_events(&self, hash: Option<String>) -> ApiResult<EventList> {
        let (_, _, own_hash) = self.describe_events();
        let events_hash = hash.unwrap_or_else(|| own_hash.clone());
        let state = lock_states().iter().find(|(hash, ..)| *hash == events_hash).cloned();
        let network = match state {
            _ if events_hash == own_hash => self.network.clone(),
            _ if events_hash.is_empty() => self.network.without_events(),
            Some((_, reference, blobs)) => {
                NetworkCache::default().load_network(&reference, &blobs).map_err(ApiError::internal)?
            }
            None => {
                return Err(ApiError::bad_input(format!(
                    "the events with hash `{events_hash}` are unknown: the leader keeps the last {MAX_STATE_COUNT} states that it has judged"
                )));
            }
        };
        Ok(EventList { events: network.list_events_in_force().iter().map(ToString::to_string).collect(), events_hash })
    }
}

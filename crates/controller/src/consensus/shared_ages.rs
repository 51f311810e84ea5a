//! The ages of the rollouts in progress. Controllers copy them from each other, because one may have missed a submission.

use super::{Consensus, types::ReplicatedState};
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// Also the least difference for which the age of a peer is adopted.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RolloutAge {
    /// `Rollout::time`, which distinguishes two uses of a request ID across a restore.
    pub(crate) submission_time: Option<String>,
    pub(crate) age: Duration,
    /// Further time that only this machine's wall clock has measured.
    pub(crate) unconfirmed_age: Duration,
}

impl RolloutAge {
    pub(crate) fn add_time_since(&self, time: Instant) -> Self {
        Self { age: self.age.saturating_add(time.elapsed()), ..self.clone() }
    }

    /// Raises the age to that of `other`, or to what both wall clocks confirm. Returns true if it has changed.
    pub(crate) fn adopt_age(&mut self, other: &Self) -> bool {
        let [own_total, other_total] = [&*self, other].map(|entry| entry.age.saturating_add(entry.unconfirmed_age));
        let age = other.age.max(own_total.min(other_total));
        let is_outdated = self.submission_time == other.submission_time && age.saturating_sub(self.age) > POLL_INTERVAL;
        if is_outdated {
            (self.age, self.unconfirmed_age) = (age, own_total.saturating_sub(age));
        }
        is_outdated
    }
}

/// Each age and when it was measured, by request ID.
pub(crate) type AgeTable = BTreeMap<String, (RolloutAge, Instant)>;

impl<S: ReplicatedState> Consensus<S> {
    /// Returns the current ages, by request ID.
    pub(crate) fn measure_ages(&self) -> BTreeMap<String, RolloutAge> {
        let ages = self.rollout_ages.borrow().clone().into_iter();
        ages.map(|(id, (entry, time))| (id, entry.add_time_since(time))).collect()
    }

    /// Adopts the greater ages of `peer` until the future is dropped.
    pub(crate) async fn poll_ages(&self, peer: NodeId) {
        let (mut client, mut changes) = (self.network.create_client(peer), self.rollout_ages.subscribe());
        loop {
            _ = tokio::time::timeout(POLL_INTERVAL, changes.changed()).await;
            if self.rollout_ages.borrow().is_empty() {
                continue;
            }
            for (request_id, other) in client.fetch_ages().await.unwrap_or_default() {
                self.rollout_ages.send_if_modified(|ages| {
                    let Some(entry) = ages.get_mut(&request_id) else { return false };
                    *entry = (entry.0.add_time_since(entry.1), Instant::now());
                    entry.0.adopt_age(&other)
                });
            }
        }
    }
}

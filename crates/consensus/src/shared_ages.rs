//! The ages of the rollouts in progress. Controllers copy them from each other, because one may have missed a submission.

use super::{Consensus, types::ReplicatedState};
use futures_util::{StreamExt, stream::FuturesUnordered};
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// Also the least difference for which the age of a peer is adopted.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RolloutAge {
    /// `Rollout::time`, which distinguishes two uses of a request ID across a restore.
    pub submission_time: Option<String>,
    pub age: Duration,
    /// Further time that only this machine's wall clock has measured.
    pub unconfirmed_age: Duration,
}

impl RolloutAge {
    pub fn add_time_since(&self, time: Instant) -> Self {
        Self { age: self.age.saturating_add(time.elapsed()), ..self.clone() }
    }

    /// Raises the age to that of `other`, or to what both wall clocks confirm. Returns true if it has changed.
    pub fn adopt_age(&mut self, other: &Self) -> bool {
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
pub type AgeTable = BTreeMap<String, (RolloutAge, Instant)>;

impl<S: ReplicatedState> Consensus<S> {
    /// Returns the current ages, by request ID.
    pub fn measure_ages(&self) -> BTreeMap<String, RolloutAge> {
        let ages = self.rollout_ages.borrow().clone().into_iter();
        ages.map(|(id, (entry, time))| (id, entry.add_time_since(time))).collect()
    }

    /// Adopts the greater ages of `peer` until the future is dropped.
    pub async fn poll_ages(&self, peer: NodeId) {
        let (mut client, mut changes) = (self.network.create_client(peer), self.rollout_ages.subscribe());
        loop {
            _ = tokio::time::timeout(POLL_INTERVAL, changes.changed()).await;
            if self.rollout_ages.borrow().is_empty() {
                continue;
            }
            self.adopt_ages(&client.fetch_ages().await.unwrap_or_default());
        }
    }

    /// Adopts the ages of the first peer that answers, and of the others too while only one clock has measured some time.
    /// Returns false if no peer answers within the failure timeout.
    pub async fn confirm_ages(&self) -> bool {
        let timeout = self.network.config.settings.failure_timeout();
        let fetch_ages =
            async |peer| tokio::time::timeout(timeout, self.network.create_client(peer).fetch_ages()).await;
        let peers = self.list_controller_ids().filter(|&id| id != self.id);
        let mut responses = FuturesUnordered::from_iter(peers.map(fetch_ages));
        let (mut has_answer, mut previous_ages) = (responses.is_empty(), BTreeMap::new());
        while let Some(response) = responses.next().await {
            let Ok(Ok(mut ages)) = response else { continue };
            // This controller may have missed the submission, so the clocks of two peers must confirm each other here.
            for (request_id, entry) in &mut ages {
                previous_ages.get(request_id).inspect(|other| _ = entry.adopt_age(other));
            }
            self.adopt_ages(&ages);
            if ages.values().chain(self.measure_ages().values()).all(|entry| entry.unconfirmed_age <= POLL_INTERVAL) {
                return true;
            }
            (has_answer, previous_ages) = (true, ages);
        }
        has_answer
    }

    fn adopt_ages(&self, peer_ages: &BTreeMap<String, RolloutAge>) {
        for (request_id, other) in peer_ages {
            self.rollout_ages.send_if_modified(|ages| {
                let Some(entry) = ages.get_mut(request_id) else { return false };
                *entry = (entry.0.add_time_since(entry.1), Instant::now());
                entry.0.adopt_age(other)
            });
        }
    }
}

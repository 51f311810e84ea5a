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
    /// The time that monotonic clocks have measured.
    pub age: Duration,
    /// Further time in which none did, such as a reboot, as wall clocks estimate it. `None` if there is no such time.
    pub estimated_gap: Option<Duration>,
}

impl RolloutAge {
    pub fn add_time_since(&self, time: Instant) -> Self {
        Self { age: self.age.saturating_add(time.elapsed()), ..self.clone() }
    }

    pub fn get_total(&self) -> Duration {
        self.age.saturating_add(self.estimated_gap.unwrap_or_default())
    }

    /// Raises the age to that of `other`. A measurement replaces an estimate, and the greater of two estimates counts, so
    /// that a wrong clock refuses a rollout rather than deploy it late. Returns true if it has changed.
    pub fn adopt_age(&mut self, other: &Self) -> bool {
        let (age, total) = (self.age.max(other.age), self.get_total().max(other.get_total()));
        let estimated_gap = self.estimated_gap.and(other.estimated_gap).map(|_| total - age);
        let successor = Self { age, estimated_gap, ..self.clone() };
        let is_outdated = self.submission_time == other.submission_time
            && (estimated_gap.is_some() != self.estimated_gap.is_some()
                || successor.get_total() > self.get_total().saturating_add(POLL_INTERVAL));
        if is_outdated {
            *self = successor;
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

    /// Adopts the ages of the first peer that answers, and of the others too while one is only an estimate.
    /// Returns false if no peer answers within the failure timeout.
    pub async fn confirm_ages(&self) -> bool {
        let timeout = self.network.config.settings.failure_timeout();
        let fetch_ages =
            async |peer| tokio::time::timeout(timeout, self.network.create_client(peer).fetch_ages()).await;
        let peers = self.list_controller_ids().filter(|&id| id != self.id);
        let mut responses = FuturesUnordered::from_iter(peers.map(fetch_ages));
        let mut has_answer = responses.is_empty();
        while let Some(response) = responses.next().await {
            let Ok(Ok(ages)) = response else { continue };
            self.adopt_ages(&ages);
            if self.measure_ages().values().all(|entry| entry.estimated_gap.is_none()) {
                return true;
            }
            has_answer = true;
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

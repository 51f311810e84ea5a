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

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RolloutAge {
    /// `Rollout::time`, which distinguishes two uses of a request ID across a restore.
    pub(crate) submission_time: Option<String>,
    pub(crate) age: Duration,
}

/// Each age and when it was measured, by request ID.
pub(crate) type AgeTable = BTreeMap<String, (RolloutAge, Instant)>;

impl<S: ReplicatedState> Consensus<S> {
    /// Returns the current ages, by request ID.
    pub(crate) fn measure_ages(&self) -> BTreeMap<String, RolloutAge> {
        let ages = self.rollout_ages.borrow().clone().into_iter();
        ages.map(|(id, (entry, time))| (id, RolloutAge { age: entry.age.saturating_add(time.elapsed()), ..entry }))
            .collect()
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
                    let outdated = ages.get_mut(&request_id).filter(|(own, time)| {
                        own.submission_time == other.submission_time
                            && other.age.saturating_sub(own.age) > time.elapsed() + POLL_INTERVAL
                    });
                    outdated.map(|entry| *entry = (other, Instant::now())).is_some()
                });
            }
        }
    }
}

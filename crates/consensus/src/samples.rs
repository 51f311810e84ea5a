//! The convergence history. Controllers copy it from each other, so it outlives a leader without entries in the log.

use super::{Consensus, types::ReplicatedState};
use metaroute_protocol::ConvergenceSample;
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const SAMPLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Equal for two controllers that have no samples to exchange.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct SampleDigest(i128);

impl SampleDigest {
    fn compute(samples: &[ConvergenceSample]) -> Self {
        Self(samples.iter().map(|sample| sample.time.as_nanosecond()).sum())
    }
}

impl<S: ReplicatedState> Consensus<S> {
    /// Adds `new_samples` to the history, and returns it, oldest first.
    pub fn merge_samples(&self, new_samples: Vec<ConvergenceSample>) -> Vec<ConvergenceSample> {
        self.samples.send_modify(|samples| {
            samples.extend(new_samples);
            samples.sort_by_key(|sample| sample.time);
            samples.dedup_by_key(|sample| sample.time);
            samples.drain(..samples.len().saturating_sub(ConvergenceSample::MAX_COUNT));
        });
        self.samples.borrow().clone()
    }

    /// Returns the history, or nothing if its digest is `peer_digest`.
    pub(crate) fn list_samples_for_peer(&self, peer_digest: &SampleDigest) -> Vec<ConvergenceSample> {
        let samples = self.samples.borrow();
        if SampleDigest::compute(&samples) == *peer_digest { Vec::new() } else { samples.clone() }
    }

    /// Copies the samples of `peer` until the future is dropped.
    pub async fn poll_samples(&self, peer: NodeId) {
        let mut client = self.network.create_client(peer);
        loop {
            let digest = SampleDigest::compute(&self.samples.borrow());
            if let Ok(samples) = client.fetch_samples(digest).await {
                self.merge_samples(samples);
            }
            tokio::time::sleep(SAMPLE_POLL_INTERVAL).await;
        }
    }
}

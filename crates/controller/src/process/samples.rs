//! Keeps the convergence history up to date, from the leader and from the other controllers.

use super::{Controller, service::expect_variant};
use crate::leader::{Request, Response};
use futures_util::future::join_all;
use metaroute_api::{ApiError, ApiResult, Caller, ConvergenceSample};
use metaroute_consensus::SAMPLE_POLL_INTERVAL;
use metaroute_transport::Role;

impl Controller {
    /// Adds this leader's samples to the history, and returns it. Fails on a follower.
    pub(super) async fn collect_samples(&self) -> ApiResult<Vec<ConvergenceSample>> {
        let response = self.call_leader(&Caller::default(), Request::ListSamples).await?;
        Ok(self.consensus.merge_samples(expect_variant!(Response::Samples, response)?))
    }

    /// Runs until the future is dropped.
    pub(super) async fn replicate_samples(&self) {
        let peers = self.config.get_nodes(Role::Controller).filter(|node| node.id != self.id);
        tokio::join!(join_all(peers.map(|node| self.consensus.poll_samples(node.id))), self.poll_own_samples());
    }

    async fn poll_own_samples(&self) {
        loop {
            tokio::time::sleep(SAMPLE_POLL_INTERVAL).await;
            _ = self.collect_samples().await;
        }
    }
}

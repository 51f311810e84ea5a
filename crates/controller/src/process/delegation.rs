//! Followers check the leader's merges, so that the leader compiles each edit once.
//!
//! A follower only confirms that a merge is right. After any other outcome the leader does the check itself, so no result depends
//! on a follower.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use metaroute_api::{ApiError, run_computation};
use metaroute_protocol::{Bytes, NodeState};
use metaroute_transport::{Connection, NodeId};
use tokio::sync::Semaphore;

use super::Controller;
use crate::history::HistoryReader;
use crate::resolution::MergeInputs;
use crate::state::{decode_json, encode_json};

/// The checks that a follower runs at once.
const MAX_RUNNING_COUNT: usize = 4;
/// The leader waits this long for a follower, which may be paused or overloaded.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct Delegation {
    /// For each follower, a value with one clone for each of its checks.
    loads: Mutex<BTreeMap<NodeId, Arc<()>>>,
    running: Semaphore,
}

impl Default for Delegation {
    fn default() -> Self {
        Self { loads: Mutex::default(), running: Semaphore::new(MAX_RUNNING_COUNT) }
    }
}

impl Controller {
    /// Returns true if a follower has found the merge right. Dropping the future cancels its check.
    pub(super) async fn delegate_merge_check(&self, inputs: &MergeInputs) -> bool {
        let Some((follower, _load)) = self.select_follower() else { return false };
        let exchange = async {
            let mut connection = self.consensus.connect_to_peer(follower).await?;
            connection.sender.send(&encode_json(inputs)).await?;
            connection.receiver.receive::<Result<(), String>>().await
        };
        let result = tokio::time::timeout(FOLLOWER_TIMEOUT, exchange).await;
        tracing::debug!(%follower, ?result, "delegated the check of a merge");
        let is_confirmed = matches!(result, Ok(Ok(Ok(()))));
        super::metrics::count_delegated_check(is_confirmed);
        is_confirmed
    }

    /// Returns the follower with the fewest checks. It has one more until the second result is dropped.
    fn select_follower(&self) -> Option<(NodeId, Arc<()>)> {
        let followers = self.consensus.list_controllers().into_iter();
        let followers = followers.filter(|node| node.id != self.id && node.state == NodeState::Up);
        let mut loads = self.delegation.loads.lock().unwrap_or_else(PoisonError::into_inner);
        let followers = followers.map(|node| (node.id, loads.entry(node.id).or_default().clone()));
        followers.min_by_key(|(_, load)| Arc::strong_count(load))
    }

    /// Answers one [`Self::delegate_merge_check`].
    pub(super) async fn serve_merge_check(self: Arc<Self>, mut connection: Connection) -> anyhow::Result<()> {
        let (inputs, controller) = (connection.receiver.receive::<Bytes>().await?, self.clone());
        let check = async {
            let _permit = self.delegation.running.acquire().await.map_err(ApiError::internal)?;
            run_computation(move || {
                let history = HistoryReader { environment: &controller, state: &controller.get_state() };
                decode_json::<MergeInputs>(&inputs)?.check_merge(history)
            })
            .await
        };
        tokio::select! {
            result = check => Ok(connection.sender.send(&result.map_err(|error| error.message)).await?),
            _ = connection.receiver.receive_frame() => Ok(()),
        }
    }
}

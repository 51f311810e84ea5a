//! Evidence against old disks: other nodes store the position of each write before a client sees it confirmed.

use super::{Consensus, POLL_INTERVAL, ReplicatedState, database::write_value, types::to_position};
use futures_util::future::try_join_all;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{LogPosition, WorkerId};
use openraft::async_runtime::WatchReceiver;

pub(super) const WITNESSED_KEY: &str = "witnessed_position";

impl<S: ReplicatedState> Consensus<S> {
    /// Returns the applied position, which directives ask the workers to store from now on.
    pub(crate) fn request_witnesses(&self) -> LogPosition {
        let position = self.watch_state().borrow().position;
        self.requested_position.send_modify(|requested| *requested = position.max(*requested));
        position
    }

    /// Whether `worker` has yet to store a position that [`Self::request_witnesses`] returned.
    pub(crate) fn is_witness_required(&self, worker: WorkerId) -> bool {
        let stored_position = self.gate.borrow().workers.get(&worker).map(|report| report.stored_position);
        stored_position.unwrap_or_default() < *self.requested_position.borrow()
    }

    /// Waits until half of the workers have stored `position`. If they are slow or down, all controllers do instead.
    pub(crate) async fn wait_for_witnesses(&self, position: LogPosition) -> ApiResult<()> {
        let settings = self.network.config.settings;
        let wait_for_workers = async { drop(self.gate.subscribe().wait_for(|gate| gate.is_witnessed(position)).await) };
        let wait_for_controllers = async {
            tokio::time::sleep(settings.heartbeat_interval()).await;
            while !self.is_fully_replicated(position) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            while self.store_on_all_controllers(position).await.is_err() {
                tokio::time::sleep(settings.heartbeat_interval()).await;
            }
        };
        tokio::select! {
            () = wait_for_workers => Ok(()),
            () = wait_for_controllers => Ok(()),
            () = self.wait_for_leadership_loss() => Err(self.create_not_leader_error()),
            () = tokio::time::sleep(2 * settings.failure_timeout()) => {
                Err(ApiError::timeout("the outcome is not confirmed yet: a controller and most workers do not answer"))
            }
        }
    }

    /// From now on, this controller follows no leader that lacks the entry at `position`.
    pub(super) async fn store_witnessed_position(&self, position: LogPosition) -> std::io::Result<()> {
        self.witnessed_position.send_modify(|witnessed| *witnessed = position.max(*witnessed));
        let newest = self.witnessed_position.subscribe();
        self.database
            .commit_edit(move |transaction| write_value(transaction, WITNESSED_KEY, &{ *newest.borrow() }))
            .await
    }

    async fn store_on_all_controllers(&self, position: LogPosition) -> std::io::Result<()> {
        let peers = self.list_controller_ids().filter(|&id| id != self.id);
        let requests: Vec<_> =
            peers.map(|id| self.network.create_client(id).store_witnessed_position(position)).collect();
        tokio::try_join!(try_join_all(requests), self.store_witnessed_position(position)).map(drop)
    }

    /// Whether every controller has acknowledged the entry at `position` to this leader.
    fn is_fully_replicated(&self, position: LogPosition) -> bool {
        let replication = self.raft.get().and_then(|raft| raft.metrics().borrow_watched().replication.clone());
        replication.is_some_and(|matched| matched.values().all(|log_id| log_id.map(to_position) >= Some(position)))
    }
}

//! Checks the address of a worker before it is stored. The worker's own connection to the leader does not prove it.

use super::Controller;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{WorkerAction, WorkerId, WorkerRequest};
use metaroute_transport::Endpoint;
use std::io::ErrorKind;
use std::time::Duration;
use tokio::time::Instant;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Controller {
    /// Waits until the worker that `request` adds answers at its new address, and returns `request` with the remaining
    /// timeout.
    pub(super) async fn check_worker_address(&self, request: WorkerRequest) -> ApiResult<WorkerRequest> {
        let WorkerRequest { id, action: WorkerAction::Add { address, .. }, timeout } = &request else {
            return Ok(request);
        };
        let state = self.get_state();
        if state.evicted_workers.contains(&WorkerId(id.number))
            || state.workers.get(&WorkerId(id.number)).is_some_and(|record| record.address == *address)
        {
            return Ok(request);
        }
        let (endpoint, start) = (Endpoint::new(&self.config, self.id).map_err(ApiError::internal)?, Instant::now());
        loop {
            // A worker listens before it connects to the controllers.
            let was_running = self.is_worker_reachable(WorkerId(id.number));
            let Err(error) = endpoint.connect(*id, address).await else {
                return Ok(WorkerRequest { timeout: timeout.subtract(start.elapsed()), ..request });
            };
            tokio::time::sleep(RETRY_INTERVAL).await;
            let is_running = was_running && self.is_worker_reachable(WorkerId(id.number));
            let has_expired = start.elapsed() >= timeout.to_duration();
            if is_running && (has_expired || error.kind() != ErrorKind::TimedOut) {
                return Err(ApiError::bad_input(format!(
                    "{id} is running, but {} cannot reach it at the address `{address}`: {error}",
                    self.id
                )));
            } else if has_expired {
                return Err(ApiError::timeout(format!("{id} is unreachable: start it before adding it")));
            }
        }
    }
}

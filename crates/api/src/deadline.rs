//! The time limit of a request that runs jobs on the workers.

use crate::{ApiError, ApiResult};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// One limit for all the steps of a request.
#[derive(Clone, Copy)]
pub struct Deadline {
    start: Instant,
    timeout: Option<Duration>,
}

impl Deadline {
    /// Starts `timeout` now. `None` is no limit.
    pub fn start(timeout: Option<Duration>) -> Self {
        Self { start: Instant::now(), timeout }
    }

    /// Drops `job` at the deadline, which cancels it.
    pub async fn limit_job<T>(self, job: impl Future<Output = ApiResult<T>>) -> ApiResult<T> {
        let Some(timeout) = self.timeout else { return job.await };
        let result = timeout_at(self.start + timeout, job).await;
        result.map_err(|_| ApiError::timeout(format!("the workers gave no result within {timeout:?}; see `status`")))?
    }
}

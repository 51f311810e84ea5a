//! The time limits that a node enforces.

use crate::{ApiError, ApiResult};
use futures_util::{Stream, TryStreamExt, stream};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// How long after its timeout a request may take to end, such as a rollout whose refusal must be committed.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(7);

/// Stops waiting for `write` at the end of the grace period after `timeout`. A proposed write may still take effect.
pub async fn limit_write<T>(timeout: Duration, write: impl Future<Output = ApiResult<T>>) -> ApiResult<T> {
    tokio::time::timeout(timeout + GRACE_PERIOD, write).await.map_err(|_| create_expiry_error(timeout))?
}

pub(crate) fn create_expiry_error(timeout: Duration) -> ApiError {
    ApiError::timeout(format!(
        "the request did not finish within the timeout of {timeout:?}; a change may still take effect; see `status`"
    ))
}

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
        result.map_err(|_| ApiError::timeout(format!("no result within {timeout:?}, so the job was cancelled; if `status` shows no fault, use a longer timeout")))?
    }

    /// Limits the total time of waiting for `items`. The time that the consumer takes between them does not count.
    pub fn limit_stream<T>(self, items: impl Stream<Item = ApiResult<T>> + Unpin) -> impl Stream<Item = ApiResult<T>> {
        stream::try_unfold((items, self.start.elapsed()), move |(mut items, used_time)| async move {
            let deadline = Self { start: Instant::now() - used_time, ..self };
            let item = deadline.limit_job(items.try_next()).await?;
            Ok(item.map(|item| (item, (items, deadline.start.elapsed()))))
        })
    }
}

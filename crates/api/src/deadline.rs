//! The time limit of a request that runs jobs on the workers.

use crate::{ApiError, ApiResult};
use futures_util::{Stream, TryStreamExt, stream};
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

    /// Limits the total time of waiting for `items`. The time that the consumer takes between them does not count.
    pub fn limit_stream<T>(self, items: impl Stream<Item = ApiResult<T>> + Unpin) -> impl Stream<Item = ApiResult<T>> {
        stream::try_unfold((items, self.start.elapsed()), move |(mut items, used_time)| async move {
            let deadline = Self { start: Instant::now() - used_time, ..self };
            let item = deadline.limit_job(items.try_next()).await?;
            Ok(item.map(|item| (item, (items, deadline.start.elapsed()))))
        })
    }
}

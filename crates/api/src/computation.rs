//! Blocking work on behalf of requests: bounded for each endpoint, and cancelled with its request.

use crate::{ApiError, ApiResult};
use metaroute_policy::{CancelOnDrop, Cancellation, Cancelled, Panicked, catch_panic};
use metaroute_protocol::TimeSlicer;
use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};
use tokio::sync::{Semaphore, watch};

/// The computations of one endpoint that run at the same time, besides long ones. More than one for each core
/// would only add their memory.
static MAX_RUNNING_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from).min(4));
/// The computations of one endpoint that run or wait.
const MAX_ADMITTED_COUNT: usize = 128;
const COMPUTATION_TIMEOUT: Duration = Duration::from_secs(600);

tokio::task_local! {
    /// The queue of the endpoint whose request is being served.
    static QUEUE: ComputationQueue;
}

/// Each endpoint has its own queue, so that none can starve another.
#[derive(Clone)]
pub(crate) struct ComputationQueue {
    admitted: Arc<Semaphore>,
    running: Arc<Semaphore>,
    /// Has a receiver for each long computation.
    slicer: watch::Sender<TimeSlicer>,
}

impl Default for ComputationQueue {
    fn default() -> Self {
        Self {
            admitted: Semaphore::new(MAX_ADMITTED_COUNT).into(),
            running: Semaphore::new(*MAX_RUNNING_COUNT).into(),
            slicer: watch::Sender::default(),
        }
    }
}

impl ComputationQueue {
    /// Returns the queue of the request that is being served, or a new one outside a request.
    pub(crate) fn get_current() -> Self {
        QUEUE.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes the computations of `operation` use this queue.
    pub(crate) fn attach_to<F: Future>(self, operation: F) -> impl Future<Output = F::Output> {
        QUEUE.scope(self, operation)
    }
}

/// Runs `compute` off the threads that send heartbeats, or fails with `Busy` if the endpoint's queue is full.
/// Dropping the future stops `compute` at its next [`metaroute_policy::poll_cancellation`].
pub async fn run_computation<T: Send + 'static>(
    compute: impl FnOnce() -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    let queue = ComputationQueue::get_current();
    let _admission = queue.admitted.try_acquire().map_err(|_| {
        ApiError::busy(format!("the controller is busy with {MAX_ADMITTED_COUNT} requests to this endpoint"))
    })?;
    let permit = queue.running.acquire_owned().await.map_err(ApiError::internal)?;
    let cancellation = Cancellation::default();
    let _guard = CancelOnDrop(cancellation.clone());
    let (start, slicer) = (Instant::now(), queue.slicer.clone());
    let record_duration = move |_: &_| slicer.send_modify(|slicer| slicer.record_duration(start.elapsed()));
    let mut task =
        tokio::task::spawn_blocking(move || cancellation.run(|| catch_panic(compute)?).inspect(record_duration)?);
    let time_slice = queue.slicer.borrow().get_time_slice(queue.slicer.receiver_count());
    if let Ok(result) = tokio::time::timeout(time_slice, &mut task).await {
        return result.map_err(ApiError::internal)?;
    }
    let _long = queue.slicer.subscribe();
    drop(permit);
    let result = tokio::time::timeout(COMPUTATION_TIMEOUT, task).await.map_err(|_| {
        ApiError::timeout(format!("the request needs more than {COMPUTATION_TIMEOUT:?} of computation"))
    })?;
    result.map_err(ApiError::internal)?
}

impl From<Cancelled> for ApiError {
    fn from(error: Cancelled) -> Self {
        Self::unavailable(error)
    }
}

impl From<Panicked> for ApiError {
    fn from(error: Panicked) -> Self {
        Self::internal(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    fn wait_for_cancellation() -> ApiResult<()> {
        loop {
            metaroute_policy::poll_cancellation();
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[tokio::test]
    async fn panic_fails_only_its_computation() {
        let result = run_computation::<()>(|| panic!("caught: {}", metaroute_policy::is_panic_caught())).await;
        assert!(result.unwrap_err().message.contains("a bug in metaroute: caught: true"));
    }

    #[tokio::test]
    async fn long_computations_do_not_block_a_short_one() {
        let (queue, mut requests) = (ComputationQueue::default(), tokio::task::JoinSet::new());
        for _ in 0..2 * *MAX_RUNNING_COUNT {
            requests.spawn(queue.clone().attach_to(run_computation(wait_for_cancellation)));
        }
        tokio::task::yield_now().await;
        assert_eq!(queue.running.available_permits(), 0);
        assert_eq!(queue.attach_to(run_computation(|| Ok(1))).await, Ok(1));
    }

    #[tokio::test]
    async fn full_queue_delays_no_other_and_drains_when_its_requests_are_dropped() {
        let (queue, mut requests) = (ComputationQueue::default(), tokio::task::JoinSet::new());
        for _ in 0..=MAX_ADMITTED_COUNT {
            requests.spawn(queue.clone().attach_to(run_computation(wait_for_cancellation)));
        }
        assert_eq!(requests.join_next().await.unwrap().unwrap().unwrap_err().kind, ErrorKind::Busy);
        assert_eq!(ComputationQueue::default().attach_to(run_computation(|| Ok(1))).await, Ok(1));

        requests.shutdown().await;
        let all_permits = queue.running.acquire_many(*MAX_RUNNING_COUNT as u32);
        assert!(tokio::time::timeout(Duration::from_secs(60), all_permits).await.is_ok());
    }
}

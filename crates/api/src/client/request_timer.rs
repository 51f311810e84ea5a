//! The one timeout of a request, which covers the search for the leader, every attempt and the pauses between them.
//!
//! Each attempt gives the node the remaining time, and the node answers when that has passed: a rollout is refused, or an
//! audit reports no convergence. The client waits for that answer after its deadline only while the node answers probes.

use futures_util::{Stream, StreamExt};
use metaroute_protocol::types::*;
use std::{cell::OnceCell, time::Duration};
use tokio::time::{Instant, MissedTickBehavior, interval};

pub(super) const WATCH_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct RequestTimer {
    start: Instant,
    timeout: Duration,
    /// A request with no time limit has no deadline until its first failure.
    deadline: OnceCell<Instant>,
}

impl RequestTimer {
    pub(super) fn start(timeout: Duration, has_time_limit: bool) -> Self {
        let start = Instant::now();
        Self { start, timeout, deadline: if has_time_limit { (start + timeout).into() } else { OnceCell::new() } }
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// Returns the time after which no attempt starts.
    pub(super) fn get_deadline(&self) -> Instant {
        self.deadline.get().copied().unwrap_or_else(|| Instant::now() + self.timeout)
    }

    pub(super) fn record_failure(&self) {
        self.deadline.get_or_init(|| Instant::now() + self.timeout);
    }

    /// Completes when the deadline has passed and `answers` has had no item for `min_silence`. Returns the silence.
    pub(super) async fn wait_for_silence(&self, answers: impl Stream, min_silence: Duration) -> Duration {
        // Ticks count the silence, so that the time in which this process is blocked on its output is not part of it.
        let (mut answers, mut ticks, mut silence) = (std::pin::pin!(answers), interval(WATCH_INTERVAL), Duration::ZERO);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while silence <= min_silence || (silence <= self.timeout && Instant::now() < self.get_deadline()) {
            tokio::select! {
                _ = ticks.tick() => silence += WATCH_INTERVAL,
                Some(_) = answers.next() => silence = Duration::ZERO,
            }
        }
        silence
    }
}

/// A request whose `timeout` the node enforces.
pub(super) trait TimedRequest: Clone + serde::Serialize {
    fn get_timeout_mut(&mut self) -> Option<&mut Timeout>;
}

macro_rules! implement_timed_request {
    ($($request:ty),*) => {
        $(impl TimedRequest for $request {
            fn get_timeout_mut(&mut self) -> Option<&mut Timeout> {
                (&mut self.timeout).into()
            }
        })*
    };
}

implement_timed_request!(RoutesRequest, ExplainRequest, SweepRequest, DiffRequest);
implement_timed_request!(VerifyRequest, RolloutRequest, InjectRequest, WorkerRequest);

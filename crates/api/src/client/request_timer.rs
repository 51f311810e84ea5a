//! How a request uses the timeout of its command, which covers the search for the leader, every attempt and the pauses
//! between them.
//!
//! Each attempt gives the node the remaining time, and the node answers when that has passed: a rollout is refused, or an
//! audit reports no convergence. The client waits for that answer after its deadline only while the node answers probes,
//! and for at most [`GRACE_PERIOD`].

use super::CommandTimer;
use crate::ApiError;
use crate::deadline::{GRACE_PERIOD, create_expiry_error};
use futures_util::{Stream, StreamExt};
use metaroute_protocol::types::*;
use std::{cell::OnceCell, time::Duration};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

/// Each probe costs a controller a round with a quorum, to check the token.
pub(super) const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// The least time for the attempts of a request, since earlier requests may have used all of the timeout.
const MIN_ATTEMPT_TIME: Duration = Duration::from_secs(1);

pub(super) struct RequestTimer {
    command: CommandTimer,
    start: Instant,
    timeout: Duration,
    /// A request with no time limit has no deadline until its first failure.
    has_time_limit: bool,
    first_failure: OnceCell<Instant>,
}

impl RequestTimer {
    /// Each of `phase_count` phases has the timeout of `command`.
    pub(super) fn start(command: &CommandTimer, phase_count: u32, has_time_limit: bool) -> Self {
        let (command, timeout) = (command.clone(), command.timeout * phase_count);
        Self { command, start: Instant::now(), timeout, has_time_limit, first_failure: OnceCell::new() }
    }

    pub(super) fn elapsed(&self) -> Duration {
        self.command.get_start().elapsed()
    }

    /// Returns the time after which no attempt starts.
    pub(super) fn get_deadline(&self) -> Instant {
        let failure_time = self.first_failure.get().copied().unwrap_or_else(Instant::now);
        let start = if self.has_time_limit { failure_time.min(self.command.get_start()) } else { failure_time };
        (start + self.timeout).max(self.start + MIN_ATTEMPT_TIME.min(self.timeout))
    }

    pub(super) fn record_failure(&self) {
        self.first_failure.get_or_init(Instant::now);
    }

    /// Completes at the end of the grace period, whatever the node does.
    pub(super) async fn wait_for_expiry(&self) -> ApiError {
        if !self.has_time_limit {
            return std::future::pending().await;
        }
        let get_expiry_time = || self.command.get_start() + self.timeout + GRACE_PERIOD;
        while Instant::now() < get_expiry_time() {
            sleep_until(get_expiry_time()).await;
        }
        create_expiry_error(self.timeout)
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

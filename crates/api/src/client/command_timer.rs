//! The one timeout that all requests of a command share.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::Instant;

/// Times a command, or one phase of it. Clones share their start time.
#[derive(Clone)]
pub struct CommandTimer {
    start: Arc<Mutex<Instant>>,
    pub(super) timeout: Duration,
    restarts_on_progress: bool,
}

impl From<Duration> for CommandTimer {
    fn from(timeout: Duration) -> Self {
        Self::start(timeout, false)
    }
}

impl CommandTimer {
    /// Starts `timeout` now. With `restarts_on_progress`, it limits the wait for each part of a long result.
    pub fn start(timeout: Duration, restarts_on_progress: bool) -> Self {
        Self { start: Arc::new(Mutex::new(Instant::now())), timeout, restarts_on_progress }
    }

    /// Starts the timeout of the next phase.
    pub fn start_phase(&self) {
        *self.lock_start() = Instant::now();
    }

    /// Records that a part of a long result has arrived.
    pub fn record_progress(&self) {
        if self.restarts_on_progress {
            self.start_phase();
        }
    }

    /// Returns the time until the deadline, or zero after it.
    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.get_start().elapsed())
    }

    /// Moves the deadline by the duration of `write_output`, which may wait for a reader such as a pager.
    pub fn exclude_time<T>(&self, write_output: impl FnOnce() -> T) -> T {
        let (write_start, result) = (Instant::now(), write_output());
        *self.lock_start() += write_start.elapsed();
        result
    }

    pub(super) fn get_start(&self) -> Instant {
        *self.lock_start()
    }

    fn lock_start(&self) -> MutexGuard<'_, Instant> {
        self.start.lock().expect("no holder of the lock panics")
    }
}

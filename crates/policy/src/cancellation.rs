//! Cancellation of a computation from another thread.
//!
//! The flag belongs to the thread, and [`poll_cancellation`] unwinds to [`Cancellation::run`]. So the stages between
//! them need neither a parameter nor an error type, and a cancelled stage returns no partial result to a cache.
//! The same polls can *throttle* a computation, so that a shorter one gets its cores.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// A throttled thread runs for one interval, and then sleeps for this many.
const THROTTLE_FACTOR: usize = 16;
const THROTTLE_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    static CURRENT: RefCell<Cancellation> = RefCell::default();
    /// When this thread may be throttled again.
    static NEXT_SLEEP_TIME: Cell<u64> = const { Cell::new(0) };
}

/// A flag that stops a computation. Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct Cancellation {
    is_cancelled: Arc<AtomicBool>,
    /// 0 unless the computation is throttled.
    throttle_end_time: Arc<AtomicU64>,
}

/// The computation was cancelled, so it has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the computation was cancelled")]
pub struct Cancelled;

impl Cancellation {
    /// Returns the flag of this thread. Outside a cancellable computation it is never set.
    pub fn get_current() -> Self {
        CURRENT.with_borrow(Self::clone)
    }

    /// Makes this the flag of the calling thread, and returns the previous one. A thread pool that serves one
    /// computation calls this on each of its threads.
    pub fn set_current(&self) -> Self {
        CURRENT.replace(self.clone())
    }

    /// Calls `compute` with this as the flag of the thread.
    pub fn run<T>(&self, compute: impl FnOnce() -> T) -> Result<T, Cancelled> {
        let previous = self.set_current();
        let result = catch_unwind(AssertUnwindSafe(compute));
        previous.set_current();
        match result {
            Ok(value) => self.validate_result(value),
            Err(payload) if payload.is::<Cancelled>() => Err(Cancelled),
            Err(payload) => resume_unwind(payload),
        }
    }

    /// Sets the flag.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Clears the flag and ends the throttling, for the next computation. The last one must have ended on all threads.
    pub fn reset(&self) {
        self.is_cancelled.store(false, Ordering::Relaxed);
        self.throttle_end_time.store(0, Ordering::Relaxed);
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed)
    }

    /// Makes the computation mostly sleep for `duration` from now. This replaces an earlier call.
    pub fn throttle_for(&self, duration: Duration) {
        self.throttle_end_time.store(compute_end_time(duration), Ordering::Relaxed);
    }

    #[cold]
    fn sleep_if_throttled(&self) {
        if compute_end_time(Duration::ZERO) < NEXT_SLEEP_TIME.get() {
            return;
        }
        for _ in 0..THROTTLE_FACTOR {
            let clear_if_past = |end_time| (end_time <= compute_end_time(Duration::ZERO)).then_some(0);
            if self.throttle_end_time.fetch_update(Ordering::Relaxed, Ordering::Relaxed, clear_if_past).is_ok()
                || self.is_cancelled()
            {
                return;
            }
            std::thread::sleep(THROTTLE_INTERVAL);
        }
        NEXT_SLEEP_TIME.set(compute_end_time(THROTTLE_INTERVAL));
    }

    /// Discards `result` if the flag is set, because an interrupted search may have returned early.
    pub fn validate_result<T>(&self, result: T) -> Result<T, Cancelled> {
        if self.is_cancelled() { Err(Cancelled) } else { Ok(result) }
    }
}

/// Returns the time after `duration`, in microseconds since the first call.
fn compute_end_time(duration: Duration) -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    (START.elapsed() + duration).as_micros() as u64
}

impl From<Arc<AtomicBool>> for Cancellation {
    fn from(flag: Arc<AtomicBool>) -> Self {
        Self { is_cancelled: flag, ..Self::default() }
    }
}

/// Cancels a computation whose result is no longer needed.
pub struct CancelOnDrop(pub Cancellation);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// Unwinds to [`Cancellation::run`] if the flag of this thread is set. The panic hook is not called.
///
/// Call it in each loop that can run for 10 ms, but not while holding a lock that outlives the computation.
#[inline]
pub fn poll_cancellation() {
    let is_cancelled = CURRENT.with_borrow(|current| {
        if current.throttle_end_time.load(Ordering::Relaxed) != 0 {
            current.sleep_if_throttled();
        }
        current.is_cancelled()
    });
    if is_cancelled {
        resume_unwind(Box::new(Cancelled));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cancellation_ends_only_the_computation_that_has_the_flag() {
        let (outer, inner) = (Cancellation::default(), Cancellation::default());
        let result = outer.run(|| {
            let result = inner.run(|| {
                inner.cancel();
                poll_cancellation();
                unreachable!("poll_cancellation returned although the flag is set")
            });
            poll_cancellation();
            result
        });
        assert_eq!(result, Ok(Err::<(), _>(Cancelled)));
    }

    #[test]
    fn a_throttled_computation_sleeps_but_does_not_stop() {
        let (cancellation, start) = (Cancellation::default(), Instant::now());
        cancellation.throttle_for(Duration::from_secs(3600));
        assert_eq!(cancellation.run(poll_cancellation), Ok(()));
        assert!(start.elapsed() >= THROTTLE_INTERVAL * THROTTLE_FACTOR as u32);

        cancellation.throttle_for(Duration::ZERO);
        std::thread::sleep(THROTTLE_INTERVAL);
        assert_eq!(cancellation.run(poll_cancellation), Ok(()));
        assert_eq!(cancellation.throttle_end_time.load(Ordering::Relaxed), 0);
    }

    #[test]
    #[should_panic = "a bug"]
    fn another_panic_is_not_caught() {
        Cancellation::default().run(|| panic!("a bug")).ok();
    }
}

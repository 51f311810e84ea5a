//! Cancellation of a computation from another thread.
//!
//! The flag belongs to the thread, and [`poll_cancellation`] unwinds to [`Cancellation::run`]. So the stages between
//! them need neither a parameter nor an error type, and a cancelled stage returns no partial result to a cache.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

thread_local! {
    static CURRENT: RefCell<Cancellation> = RefCell::default();
}

/// A flag that stops a computation. Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<AtomicBool>);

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

    /// Sets the flag. It cannot be cleared.
    pub fn cancel(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Whether [`Self::cancel`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Discards `result` if the flag is set, because an interrupted search may have returned early.
    pub fn validate_result<T>(&self, result: T) -> Result<T, Cancelled> {
        if self.is_cancelled() { Err(Cancelled) } else { Ok(result) }
    }
}

impl From<Arc<AtomicBool>> for Cancellation {
    fn from(flag: Arc<AtomicBool>) -> Self {
        Self(flag)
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
    if CURRENT.with_borrow(Cancellation::is_cancelled) {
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
    #[should_panic = "a bug"]
    fn another_panic_is_not_caught() {
        Cancellation::default().run(|| panic!("a bug")).ok();
    }
}

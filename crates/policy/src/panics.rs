//! Confines a panic to the computation of one request.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::{Cancelled, memo};

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// A computation has panicked with this message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the computation failed because of a bug in metaroute: {0}; the node's log has the location")]
pub struct Panicked(String);

/// Turns a panic of `compute` into an error, and then clears the compiler's caches. The caller must discard any other state
/// that `compute` may have changed. A cancellation passes through.
pub fn catch_panic<T>(compute: impl FnOnce() -> T) -> Result<T, Panicked> {
    let previous = IS_PANIC_CAUGHT.replace(true);
    let result = catch_unwind(AssertUnwindSafe(compute));
    IS_PANIC_CAUGHT.set(previous);
    result.map_err(|payload| {
        if payload.is::<Cancelled>() {
            resume_unwind(payload);
        }
        memo::clear_cache();
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Panicked(message.unwrap_or("a panic without a message").to_owned())
    })
}

/// Whether a panic of this thread unwinds to [`catch_panic`]. A node aborts on any other.
pub fn is_panic_caught() -> bool {
    IS_PANIC_CAUGHT.get()
}

/// Sets [`is_panic_caught`] for a thread of a pool, which passes its panics to the thread that waits for its result.
pub fn set_panic_caught(is_caught: bool) {
    IS_PANIC_CAUGHT.set(is_caught);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parallel::run_in_pool;
    use crate::{Cancellation, poll_cancellation};

    #[test]
    fn threads_of_the_compiler_inherit_whether_a_panic_is_caught() {
        assert_eq!(catch_panic(|| run_in_pool(true, is_panic_caught)), Ok(true));
        assert!(!run_in_pool(true, is_panic_caught));
    }

    #[test]
    fn cancellation_is_not_a_panic() {
        let (cancellation, mut result) = (Cancellation::default(), None);
        cancellation.cancel();
        assert!(cancellation.run(|| result = Some(catch_panic(poll_cancellation))).is_err());
        assert_eq!(result, None);
    }
}

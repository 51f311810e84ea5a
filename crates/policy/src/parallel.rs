//! Threads for reading and parsing large sources.

use std::panic::resume_unwind;
use std::thread::available_parallelism;

use rayon::{ThreadPoolBuildError, ThreadPoolBuilder};

use crate::{Cancellation, is_panic_caught, set_panic_caught};

/// Less text than this is parsed faster than threads are started.
pub(crate) const MIN_PARALLEL_BYTES: usize = 256 << 10;
const MAX_THREAD_COUNT: usize = 8;

/// Starts rayon's global pool with threads whose panics count as caught. Such a panic continues on the thread that waits for
/// the result and calls no hook there, so each user of the pool must catch it or be supervised.
pub fn initialize_global_pool() -> Result<(), ThreadPoolBuildError> {
    ThreadPoolBuilder::new().start_handler(|_| set_panic_caught(true)).build_global()
}

/// Runs `operation` in a thread pool of its own, which has one thread unless `is_large`.
///
/// A shared pool could deadlock: a thread that waits in it takes other tasks, and one of those may wait for the entry of
/// [`crate::memo`] that the same thread is computing. For the same reason, the caller waits outside any pool.
pub(crate) fn run_in_pool<T: Send>(is_large: bool, operation: impl FnOnce() -> T + Send) -> T {
    let thread_count = if is_large { available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT) } else { 1 };
    let (cancellation, is_caught) = (Cancellation::get_current(), is_panic_caught());
    let run = move || {
        let builder = ThreadPoolBuilder::new().num_threads(thread_count);
        let initialize_thread = move |_| {
            cancellation.set_current();
            set_panic_caught(is_caught);
        };
        let pool = builder.start_handler(initialize_thread).build();
        pool.expect("threads can be started").install(operation)
    };
    std::thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|payload| resume_unwind(payload))
}

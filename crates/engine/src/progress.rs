//! Progress of a computation, shared between threads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Counts the destination classes of one or more computations.
#[derive(Debug, Default)]
pub struct Progress {
    done_count: AtomicU64,
    total_count: AtomicU64,
}

impl Progress {
    /// Returns the number of classes that are finished, and the number that have been scheduled.
    pub fn get_counts(&self) -> (u64, u64) {
        (self.done_count.load(Relaxed), self.total_count.load(Relaxed))
    }

    pub fn add_total(&self, class_count: usize) {
        self.total_count.fetch_add(class_count as u64, Relaxed);
    }

    /// Also polls the cancellation flag of this thread.
    pub fn add_done(&self, class_count: usize) {
        metaroute_policy::poll_cancellation();
        self.done_count.fetch_add(class_count as u64, Relaxed);
    }
}

//! Cache lookups that are safe on a rayon pool.

use crate::error::Result;
use metaroute_policy::{Cancellation, poll_cancellation};
use quick_cache::sync::Cache;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The job that computes each cache entry, by the hash of its key.
static OWNERS: Mutex<BTreeMap<u64, Cancellation>> = Mutex::new(BTreeMap::new());
static RELEASED: Condvar = Condvar::new();

thread_local! {
    static IS_BACKGROUND_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// States that the calling thread runs at idle priority, so that no other job waits for its results.
pub fn mark_background_thread() {
    IS_BACKGROUND_THREAD.set(true);
}

/// Waits until no other job computes the cache entry of `key`, and makes others wait until the result is dropped.
/// Jobs that may use the same key must run on separate rayon pools.
pub(crate) fn lock_computation(key: impl Hash) -> Option<impl Sized + 'static> {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(key);
    loop {
        let mut owners = lock_owners();
        let Some(owner) = owners.get(&hash) else {
            return (!IS_BACKGROUND_THREAD.get()).then(|| {
                owners.insert(hash, Cancellation::get_current());
                ComputationLock(hash)
            });
        };
        // The owner may have been throttled in favor of this job.
        owner.throttle_for(Duration::ZERO);
        drop(RELEASED.wait_timeout(owners, CANCELLATION_POLL_INTERVAL));
        poll_cancellation();
    }
}

struct ComputationLock(u64);

impl Drop for ComputationLock {
    fn drop(&mut self) {
        lock_owners().remove(&self.0);
        RELEASED.notify_all();
    }
}

fn lock_owners() -> MutexGuard<'static, BTreeMap<u64, Cancellation>> {
    OWNERS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the cached value of `key`, or computes and caches it.
///
/// Concurrent misses each compute the value. A thread that waits inside a rayon call runs other jobs, so it would
/// deadlock in `Cache::get_or_insert_with`, which makes them wait for the first.
pub(crate) fn get_or_compute<K: Eq + Hash, V: Clone>(
    cache: &Cache<K, V>,
    key: K,
    compute: impl FnOnce() -> Result<V>,
) -> Result<V> {
    cache.get(&key).map_or_else(|| compute().inspect(|value| cache.insert(key, value.clone())), Ok)
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_policy::Cancelled;

    #[test]
    fn a_job_waits_for_another_until_cancelled_but_not_for_a_background_job() {
        let cancellation = Cancellation::default();
        cancellation.cancel();
        let lock = lock_computation("key");
        assert_eq!(
            cancellation.run(|| lock_computation("key").map(|_| panic!("locked twice"))),
            Err::<Option<()>, _>(Cancelled)
        );
        drop(lock);
        mark_background_thread();
        assert!(lock_computation("key").is_none());
    }
}

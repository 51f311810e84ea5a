//! Finds the parts that a new version of a policy has in common with the versions in memory. All threads share it.
//!
//! It owns nothing: a part stays as long as some version has it. So it needs no capacity, and an edit leaves nothing behind.

use std::any::{Any, TypeId};
use std::cell::Cell;
use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Weak};
use std::time::Duration;

use foldhash::HashMap;

use crate::ir::{Fingerprint, compute_fingerprint};
use crate::poll_cancellation;

const SHARD_COUNT: usize = 16;
const WAIT_INTERVAL: Duration = Duration::from_micros(500);

/// Keeps a value in the cache.
pub(crate) type Retained = Arc<dyn Any + Send + Sync>;

#[derive(Default)]
struct Shard {
    values: HashMap<Fingerprint, Weak<dyn Any + Send + Sync>>,
    /// The number of entries after those of dropped values were last removed.
    live_count: usize,
}

/// Stands for a value that a thread is building.
struct Placeholder;

static SHARDS: LazyLock<[Mutex<Shard>; SHARD_COUNT]> = LazyLock::new(Default::default);

impl Shard {
    fn lock(key: Fingerprint) -> MutexGuard<'static, Self> {
        SHARDS[key as usize % SHARD_COUNT].lock().expect("no thread panics while it has the lock")
    }

    fn insert(&mut self, key: Fingerprint, value: &Arc<impl Any + Send + Sync>) {
        if self.values.len() > 2 * self.live_count {
            self.values.retain(|_, value| value.strong_count() > 0);
            self.live_count = self.values.len();
        }
        let value = Arc::downgrade(value);
        self.values.insert(key, value);
    }
}

thread_local! {
/// A part of each key that this thread computes.
static NAMESPACE: Cell<u64> = const { Cell::new(0) };
}

/// Calls `compute` with an empty cache of its own on this thread.
pub(crate) fn run_isolated<T>(compute: impl FnOnce() -> T) -> T {
    struct RestoreOnDrop(u64);
    impl Drop for RestoreOnDrop {
        fn drop(&mut self) {
            NAMESPACE.set(self.0);
        }
    }
    static LAST_NAMESPACE: AtomicU64 = AtomicU64::new(0);
    let _guard = RestoreOnDrop(NAMESPACE.replace(LAST_NAMESPACE.fetch_add(1, Ordering::Relaxed) + 1));
    compute()
}

pub(crate) fn compute_key<T: Any>(input: &impl Hash) -> Fingerprint {
    compute_fingerprint(&(NAMESPACE.get(), TypeId::of::<T>(), input))
}

/// Returns the value of this type that was last inserted for `input`, unless it has been dropped.
pub(crate) fn find_value<T: Any + Send + Sync>(input: &impl Hash) -> Option<Arc<T>> {
    let key = compute_key::<T>(input);
    let value = Shard::lock(key).values.get(&key)?.upgrade()?;
    value.downcast().ok()
}

pub(crate) fn insert_value<T: Any + Send + Sync>(input: &impl Hash, value: &Arc<T>) {
    let key = compute_key::<T>(input);
    Shard::lock(key).insert(key, value);
}

/// Returns the result of `build`, which must depend only on `input`. Concurrent callers wait for one of them to build it.
pub(crate) fn get_or_build<T: Any + Send + Sync>(input: &impl Hash, build: impl FnOnce() -> T) -> Arc<T> {
    let key = compute_key::<T>(input);
    let _placeholder = loop {
        let mut shard = Shard::lock(key);
        let Some(value) = shard.values.get(&key).and_then(Weak::upgrade) else {
            let placeholder = Arc::new(Placeholder);
            shard.insert(key, &placeholder);
            break placeholder;
        };
        drop(shard);
        if let Ok(value) = value.downcast() {
            return value;
        }
        poll_cancellation();
        std::thread::sleep(WAIT_INTERVAL);
    };
    let value = Arc::new(build());
    Shard::lock(key).insert(key, &value);
    value
}

pub(crate) fn clear_values() {
    (0..SHARD_COUNT).for_each(|index| *Shard::lock(index as Fingerprint) = Shard::default());
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cancellation;

    #[test]
    fn value_stays_while_it_has_an_owner() {
        let value = get_or_build(&"owned", || 1);
        assert_eq!(*get_or_build(&"owned", || 2), 1);
        assert_eq!(*run_isolated(|| get_or_build(&"owned", || 2)), 2);
        assert_eq!(find_value(&"owned"), Some(value.clone()));
        drop(value);
        assert_eq!(*get_or_build(&"owned", || 3), 3);
    }

    #[test]
    fn cancelled_build_blocks_no_later_one() {
        let cancellation = Cancellation::default();
        cancellation.cancel();
        assert!(cancellation.run(|| get_or_build(&"cancelled", || (poll_cancellation(), 1))).is_err());
        assert_eq!(get_or_build(&"cancelled", || ((), 2)).1, 2);
    }
}

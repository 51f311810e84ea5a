//! The cache of recent compilations and proofs. All threads of a process share it.
//!
//! An entry is the result of a pure function, and its key is a fingerprint of that function's whole input. So no entry
//! is ever stale, and an eviction costs only time.

use std::any::Any;
use std::hash::Hash;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use quick_cache::sync::{Cache, GuardResult};
use quick_cache::{OptionsBuilder, Weighter};

use crate::poll_cancellation;
use crate::weak_cache::{clear_values, compute_key};

/// Limits the sum of the entries' weights. Entries share memory, so less is in use.
const CAPACITY_BYTES: u64 = 384 << 20;
/// An entry weighs its size up to this, so that the cache holds a few versions of even the largest policy.
const MAX_ENTRY_WEIGHT: u64 = CAPACITY_BYTES / 4;
/// The memory of an entry besides its value.
const ENTRY_BYTES: u64 = 128;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// An entry of this size is evicted once compilations of `MAX_IDLE_RATIO` times its size have ended since its last use.
/// So about that many versions of a policy stay, whatever smaller policies are compiled meanwhile.
const LARGE_ENTRY_BYTES: usize = 32 << 10;
const MAX_IDLE_RATIO: u64 = 2;

/// The total size of the compilations that have ended.
static COMPILED_BYTES: AtomicU64 = AtomicU64::new(0);

static GENERATION: AtomicU64 = AtomicU64::new(0);

/// A value, its size, and [`COMPILED_BYTES`] at its last use.
type Entry = (Arc<dyn Any + Send + Sync>, usize, Arc<AtomicU64>);

#[derive(Clone)]
struct ByteWeighter;

impl Weighter<u128, Entry> for ByteWeighter {
    fn weight(&self, _: &u128, &(_, byte_count, _): &Entry) -> u64 {
        ENTRY_BYTES + MAX_ENTRY_WEIGHT.min(byte_count as u64)
    }
}

static CACHE: LazyLock<Cache<u128, Entry, ByteWeighter, foldhash::fast::RandomState>> = LazyLock::new(|| {
    // An entry must fit in one shard. Half of the capacity is for new entries, such as the versions of a burst.
    let mut options = OptionsBuilder::new();
    options.shards(1).hot_allocation(0.5).estimated_items_capacity(4096).weight_capacity(CAPACITY_BYTES);
    Cache::with_options(
        options.build().expect("the options are complete"),
        ByteWeighter,
        Default::default(),
        Default::default(),
    )
});

/// The result of exactly one memoized function.
pub trait Memoized: Any + Send + Sync {
    /// An estimate of the memory that the value keeps allocated.
    fn count_bytes(&self) -> usize;
}

/// Returns the result of `compute`, which must depend only on `input`. Concurrent callers wait for one computation.
pub fn get_or_compute<T: Memoized>(input: &impl Hash, compute: impl FnOnce() -> T) -> Arc<T> {
    get_or_try_compute(input, || Some(compute())).expect("the computation has a result")
}

/// As [`get_or_compute`], for a computation that can fail. A failure is not stored.
pub fn get_or_try_compute<T: Memoized>(input: &impl Hash, compute: impl FnOnce() -> Option<T>) -> Option<Arc<T>> {
    let key = compute_key::<T>(input);
    loop {
        match CACHE.get_value_or_guard(&key, Some(CANCELLATION_POLL_INTERVAL)) {
            GuardResult::Value((value, _, last_use)) => {
                last_use.store(COMPILED_BYTES.load(Relaxed), Relaxed);
                return Some(value.downcast().expect("the key includes the type"));
            }
            GuardResult::Guard(guard) => {
                let value = Arc::new(compute()?);
                // This fails only if the cache was cleared meanwhile.
                guard.insert((value.clone(), value.count_bytes(), Arc::new(COMPILED_BYTES.load(Relaxed).into()))).ok();
                return Some(value);
            }
            GuardResult::Timeout => poll_cancellation(),
        }
    }
}

/// Counts a compilation, and evicts the large entries that the last ones have not used.
pub(crate) fn count_compilation(byte_count: usize) {
    let total = COMPILED_BYTES.fetch_add(byte_count as u64, Relaxed);
    CACHE.retain(|_, (_, byte_count, last_use)| {
        *byte_count < LARGE_ENTRY_BYTES || last_use.load(Relaxed) + MAX_IDLE_RATIO * *byte_count as u64 > total
    });
}

/// Whether [`get_or_compute`] would return at once.
pub fn is_cached<T: Memoized>(input: &impl Hash) -> bool {
    CACHE.contains_key(&compute_key::<T>(input))
}

/// Counts the calls of [`clear_cache`]. Another cache of the compiler's results has it in its keys.
pub fn get_generation() -> u64 {
    GENERATION.load(Relaxed)
}

/// Evicts every entry, so that a test or a benchmark can start cold.
pub fn clear_cache() {
    GENERATION.fetch_add(1, Relaxed);
    CACHE.retain(|_, _| false);
    clear_values();
}

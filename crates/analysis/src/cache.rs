//! Cache lookups that are safe on a rayon pool.

use crate::error::Result;
use quick_cache::sync::Cache;
use std::hash::Hash;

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

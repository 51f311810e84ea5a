//! Where the command line keeps what it knows of unchanged files.

use metaroute_policy::{LoadError, Sources, StampCache};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

fn get_cache_path(name: &str) -> Option<PathBuf> {
    Some(dirs::cache_dir()?.join("metaroute").join(name))
}

/// Loads a policy for a request to a cluster, which needs the text of the changed files only.
pub(super) fn load_indexed_sources(path: &Path) -> Result<Sources, LoadError> {
    match get_cache_path("file-index") {
        Some(index_path) => Sources::load_indexed(path, &index_path),
        None => Sources::load(path),
    }
}

/// Opens the hashes that the cache `name` has. An empty path is never read or written.
pub(super) fn open_hash_cache(name: &str) -> StampCache<(), u64> {
    StampCache::open(&get_cache_path(name).unwrap_or_default(), SystemTime::now())
}

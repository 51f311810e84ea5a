//! Where the command line keeps its index of policy files.

use metaroute_policy::{LoadError, Sources};
use std::path::Path;

/// Loads a policy for a request to a cluster, which needs the text of the changed files only.
pub(super) fn load_indexed_sources(path: &Path) -> Result<Sources, LoadError> {
    match dirs::cache_dir() {
        Some(directory) => Sources::load_indexed(path, &directory.join("metaroute/file-index")),
        None => Sources::load(path),
    }
}

//! The committed versions in the archive, with their policies and inventories.

mod change_index;
mod content;
mod kept_edit;
mod records;

use std::sync::{Arc, LazyLock};

pub use change_index::ChangeIndex;
pub(crate) use change_index::LastChanges;
pub(crate) use kept_edit::KeptEdit;
use metaroute_api::{ApiError, ApiResult};
use metaroute_policy::Sources;
use metaroute_protocol::{Blob, Bytes, SharedValue, VersionRecord};
use quick_cache::sync::Cache;
pub use records::StoredVersion;
pub(crate) use records::VersionIdentity;
pub(crate) use records::{
    EditRecord, PartEdit, PartKind, VersionSummary, format_edit_key, format_inventory_key, format_superseded_key,
    format_unchanged_key,
};
use serde::de::DeserializeOwned;

use crate::leader::Environment;
use crate::state::{State, decode_json, format_version_key};

/// The number of bases that stay decoded. Each edit of a burst may have its own.
const CACHED_BASE_COUNT: usize = 24;

/// By their stored form. A record has the result of each assertion, and every verdict reads several records.
static RECENT_VERSIONS: LazyLock<Cache<Bytes, Arc<StoredVersion>>> = LazyLock::new(|| Cache::new(CACHED_BASE_COUNT));

/// Reads versions. Every method blocks on the disk.
#[derive(Clone, Copy)]
pub(crate) struct HistoryReader<'a> {
    pub(crate) environment: &'a dyn Environment,
    pub(crate) state: &'a State,
}

impl HistoryReader<'_> {
    fn read_bytes(&self, key: &str) -> ApiResult<Option<Bytes>> {
        self.environment.read_record(key).map_err(ApiError::unavailable)
    }

    pub(crate) fn read_json<T: DeserializeOwned>(&self, key: &str) -> ApiResult<Option<T>> {
        self.read_bytes(key)?.as_deref().map(decode_json).transpose()
    }

    pub(crate) fn find_version(&self, version: u64) -> ApiResult<Option<Arc<StoredVersion>>> {
        let decode = |bytes: Bytes| RECENT_VERSIONS.get_or_insert_with(&bytes, || decode_json(&bytes).map(Arc::new));
        self.read_bytes(&format_version_key(version))?.map(decode).transpose()
    }

    pub(crate) fn read_version(&self, version: u64) -> ApiResult<Arc<StoredVersion>> {
        let record = self.find_version(version)?;
        record.ok_or_else(|| ApiError::bad_input(format!("version {version} is not in the history")))
    }

    /// Database formats 1 and 2 have no such record.
    pub(crate) fn read_edit(&self, version: u64) -> ApiResult<Option<EditRecord>> {
        self.read_json(&format_edit_key(version))
    }

    /// Returns the `Sources` of a version.
    pub(crate) fn read_policy(&self, record: &StoredVersion) -> ApiResult<Blob> {
        match (record.source_id, &record.source) {
            (Some(id), _) => self.read_content(id),
            (None, Some(source)) => Ok(Blob::encode(source)),
            (None, None) => Err(ApiError::internal(format!("version {} has no source", record.version))),
        }
    }

    /// Returns the `Network` of `version`. Database formats 1 and 2 have only that of their last version, in the state.
    pub(crate) fn read_inventory(&self, version: u64) -> ApiResult<Option<Blob>> {
        let id = match self.state.get_active() {
            Some(active) if active.version == version => Some(active.network.inventory),
            _ => self.read_json(&format_inventory_key(version))?,
        };
        id.map(|id| self.read_content(id)).transpose()
    }

    /// Adds the source to `record`, or unless `has_files` only the name of its root.
    pub(crate) fn complete_record(&self, record: StoredVersion, has_files: bool) -> ApiResult<VersionRecord> {
        let root = if has_files { None } else { self.read_edit(record.version)?.and_then(|edit| edit.root) };
        let source = match root {
            Some(root) => Sources::new(root, Default::default()),
            None => match decode_blob::<Sources>(&self.read_policy(&record)?)? {
                source if has_files => source,
                source => Sources::new(source.root, Default::default()),
            },
        };
        let StoredVersion { version, author, message, time, source_hash, verdict, .. } = record;
        Ok(VersionRecord { version, author, message, time, source_hash, source, verdict })
    }
}

pub(crate) fn decode_blob<T: SharedValue>(blob: &Blob) -> ApiResult<T> {
    blob.decode_shared().map_err(ApiError::internal)
}

//! What the archive holds about each version. Every record is JSON.

use metaroute_merge::ChangeSet;
use metaroute_policy::Sources;
use metaroute_protocol::{BlobId, Timestamp, Verdict};
use serde::{Deserialize, Serialize};

/// The archive key of the [`EditRecord`] of a version.
pub(crate) fn format_edit_key(version: u64) -> String {
    format!("edit/{version:020}")
}

/// The archive key of the `BlobId` of a version's inventory.
pub(crate) fn format_inventory_key(version: u64) -> String {
    format!("inventory/{version:020}")
}

/// A committed version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredVersion {
    pub version: u64,
    pub author: String,
    pub message: String,
    pub time: Timestamp,
    pub source_hash: String,
    /// Database formats 1 and 2 have `source` instead.
    pub source_id: Option<BlobId>,
    pub source: Option<Sources>,
    /// Its `base_version` is the previous version.
    pub verdict: Verdict,
}

/// The fields of a [`StoredVersion`] that distinguish it from a version of another history with the same number.
#[derive(Clone, Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct VersionIdentity {
    pub(crate) version: u64,
    time: Timestamp,
    source_hash: String,
}

impl StoredVersion {
    /// Such as `version 2 by ada ("Drain ams-1")`.
    pub(crate) fn describe_version(&self) -> String {
        let subject = self.message.lines().next().map(|subject| format!(" (\"{subject}\")")).unwrap_or_default();
        format!("version {} by {}{subject}", self.version, self.author)
    }
}

/// How a version came from the previous one. Database formats 1 and 2 have no such record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct EditRecord {
    pub(crate) author: String,
    pub(crate) previous_version: u64,
    pub(crate) policy: PartEdit,
    pub(crate) inventory: PartEdit,
}

/// The edit of a version's policy, or of its inventory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct PartEdit {
    /// The ID of the checkout, or an empty one if the request had only a `submission_id`, and the submitted content.
    pub(crate) checkout: Option<(String, BlobId)>,
    pub(crate) pull_id: Option<String>,
    /// Releases up to 0.5.0 sent none.
    pub(crate) submission_id: Option<String>,
    /// Whether the request with `submission_id` had a `base_version`.
    pub(crate) has_base_version: bool,
    /// The earlier submissions of the checkout whose outcome was not known. They must not commit after this one.
    pub(crate) superseded_ids: Vec<String>,
    /// The difference from the previous version.
    pub(crate) changes: ChangeSet,
    /// The part of `changes` that the merge created, in lines that another version had also edited.
    pub(crate) merged_changes: ChangeSet,
    /// Whether `changes` moves an element to another file. Releases up to 0.5.0 did not store that.
    pub(crate) has_moves: Option<bool>,
}

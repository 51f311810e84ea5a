//! What the archive holds about each version. Every record is JSON.

use std::fmt;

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

/// The archive key of the [`EditRecord`] of a rollout from a pulled directory that made no version.
pub(crate) fn format_unchanged_key(submission_id: &str) -> String {
    format!("unchanged/{submission_id}")
}

/// The archive key that marks a submission that such a rollout has superseded. Its value is the newest version at the time.
pub(crate) fn format_superseded_key(submission_id: &str) -> String {
    format!("superseded/{submission_id}")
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
#[derive(Deserialize, PartialEq)]
pub(crate) struct VersionIdentity {
    pub(crate) version: u64,
    time: Timestamp,
    source_hash: String,
}

impl StoredVersion {
    pub(crate) fn to_identity(&self) -> VersionIdentity {
        VersionIdentity { version: self.version, time: self.time, source_hash: self.source_hash.clone() }
    }

    pub(crate) fn to_summary(&self) -> VersionSummary {
        let subject = self.message.lines().next().map(str::to_owned);
        VersionSummary { version: self.version, author: self.author.clone(), subject }
    }
}

/// How a message names a version.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct VersionSummary {
    pub(crate) version: u64,
    pub(crate) author: String,
    /// The first line of its message.
    subject: Option<String>,
}

/// Such as `version 2 by ada ("Drain ams-1")`.
impl fmt::Display for VersionSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "version {} by {}", self.version, self.author)?;
        self.subject.as_ref().map_or(Ok(()), |subject| write!(formatter, " (\"{subject}\")"))
    }
}

/// The two parts of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum PartKind {
    Policy,
    Inventory,
}

impl fmt::Display for PartKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Policy { "policy" } else { "inventory" })
    }
}

/// How a version came from the previous one. Database formats 1 and 2 have no such record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct EditRecord {
    pub(crate) author: String,
    pub(crate) previous_version: u64,
    /// The name of the policy's root file. Database formats 1 to 9 lack it.
    pub(crate) root: Option<String>,
    pub(crate) policy: PartEdit,
    pub(crate) inventory: PartEdit,
    /// The earlier versions whose attached assertions were in force after this one. Database formats 1 to 10 lack them.
    pub(crate) attached_versions: Vec<u64>,
}

/// The edit of a version's policy, or of its inventory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct PartEdit {
    /// For a rollout from a pulled directory: the ID of the directory in releases up to 0.6.0, and the submitted content.
    pub(crate) checkout: Option<(String, BlobId)>,
    /// Releases up to 0.5.0 sent none.
    pub(crate) submission_id: Option<String>,
    /// The earlier submissions of the directory whose outcome was not known. They must not commit after this one.
    pub(crate) superseded_ids: Vec<String>,
    /// The difference from the previous version. Releases up to 0.6.0 stored none.
    pub(crate) items: Option<ChangeSet>,
}

impl PartEdit {
    /// Returns the ID under which a pulled directory lists this rollout, and the submitted content.
    pub(crate) fn get_submission(&self) -> Option<(&str, BlobId)> {
        let (directory_id, content) = self.checkout.as_ref()?;
        Some((self.submission_id.as_ref().unwrap_or(directory_id), *content))
    }
}

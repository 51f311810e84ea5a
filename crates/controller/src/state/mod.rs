//! The replicated state: everything that cannot be recomputed.

mod archive;
mod attachments;
mod chunks;
mod command;
mod fleet;
mod json_field;
mod restore;
mod review;
mod rollout;

use std::collections::{BTreeMap, BTreeSet};

pub use archive::*;
pub(crate) use attachments::{keep_attachments, list_attached_versions, update_attachments};
pub(crate) use chunks::format_chunk_key;
pub use command::{Change, Command, Fingerprint, Reservation};
pub use fleet::{Fleet, count_tolerated_failures};
use metaroute_protocol::{Blob, BlobPatch, BlobStore, Configuration, Identity, LogPosition, Manifest, WorkerId};
pub use restore::RestoreSummary;
pub use review::Review;
pub(crate) use review::{REQUIRED_AUTHOR_COUNT, list_part_keys, summarize_line};
pub use rollout::Rollout;
use serde::{Deserialize, Serialize};

/// The result of applying the log. Finished rollouts are in the archive, so its size does not grow with their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The number of commands that changed the state.
    pub revision: u64,
    /// `None` before the first commit.
    pub manifest: Option<Manifest>,
    /// Increases with every change of the network or of the set of workers.
    pub epoch: u64,
    pub policy_name: String,
    /// The last version number that was reserved.
    pub last_version: u64,
    pub deployed_version: u64,
    /// The rollouts that are neither deployed nor refused, oldest first, except that those with a version come first.
    pub rollouts: Vec<Rollout>,
    pub workers: BTreeMap<WorkerId, WorkerRecord>,
    pub evicted_workers: BTreeSet<WorkerId>,
    /// By the hash of the secret.
    pub tokens: BTreeMap<String, Identity>,
    pub assertions: String,
    /// The blobs of the manifest and of the rollouts.
    pub blobs: BlobStore,
    #[serde(with = "json_field")]
    pub fleet: Fleet,
    /// A dry run adds its change request without a new `revision`.
    #[serde(with = "json_field")]
    pub review: Review,
}

/// A member of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerRecord {
    pub address: String,
    pub api_address: String,
    /// The registered process.
    pub boot_id: Option<u64>,
    pub is_stopped: bool,
    /// The entry that last set `boot_id` and `is_stopped`.
    pub position: LogPosition,
}

impl State {
    /// Returns the committed configuration.
    pub fn get_active(&self) -> Option<&Configuration> {
        self.manifest.as_ref().map(|manifest| &manifest.configuration)
    }

    /// Returns the `Sources` of the committed configuration.
    pub fn get_committed_policy(&self) -> Option<Blob> {
        self.blobs.get(self.get_active()?.sources)
    }

    /// Returns the `Network` of the committed configuration, without events.
    pub fn get_committed_inventory(&self) -> Option<Blob> {
        self.blobs.get(self.get_active()?.network.inventory)
    }

    /// Returns the change that adds `blob`, if possible as a patch of `committed`, unless the state has it.
    pub fn plan_insertion(&self, blob: &Blob, committed: Option<Blob>) -> Option<Change> {
        (!self.blobs.contains(blob.id())).then(|| match committed.and_then(|old| BlobPatch::compute(&old, blob)) {
            Some(BlobPatch { reference, blob }) => Change::PatchBlob { reference, patch: blob },
            None => Change::InsertBlob(blob.clone()),
        })
    }

    /// Returns the newest committed version, or 0.
    pub fn get_committed_version(&self) -> u64 {
        self.get_active().map_or(0, |active| active.version)
    }

    /// Returns the rollout in progress that has this ID.
    pub fn find_rollout(&self, request_id: &str) -> Option<&Rollout> {
        self.rollouts.iter().find(|rollout| rollout.request_id == request_id)
    }

    /// Returns the rollout whose version workers prepare or activate: the last of its batch.
    pub fn get_last_reserved(&self) -> Option<&Rollout> {
        self.rollouts.iter().rfind(|rollout| rollout.version.is_some())
    }
}

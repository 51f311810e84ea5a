//! The record of a pulled directory's base, which `pull` and `rollout` rewrite.

use super::checkout::Part;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::Checkout;
use metaroute_network::{NetworkFiles, hash_text};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) const RECORD_FILE: &str = ".metaroute-base";
pub(super) const NETWORK_DIRECTORY: &str = "network";
/// Releases 0.3.0 to 0.5.0 wrote format 1, which has no field `format`.
pub(super) const RECORD_FORMAT: u32 = 2;

/// The contents of [`RECORD_FILE`], in JSON. It alone determines the base, so a copy of the directory has the same base.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct BaseRecord {
    pub(super) format: u32,
    pub(super) cluster_id: String,
    /// The root file of the policy, relative to the record.
    pub(super) policy: PathBuf,
    pub(super) policy_checkout: Checkout,
    /// Refers to the last pulled version that had an inventory.
    pub(super) network_checkout: Option<Checkout>,
    /// The result of [`hash_inventory`] for that version. Format 1 has none.
    pub(super) network_hash: Option<u64>,
    /// The hash of each file other than the root when it was last pulled or deployed, by its name in the policy.
    pub(super) file_hashes: BTreeMap<String, u64>,
    /// The result of [`Self::hash_metadata`] for each [`Part`] when it was last pulled or deployed. It never selects a base:
    /// an equal hash only proves that no other files were copied over those.
    #[serde(default)]
    pub(super) metadata_hashes: [Option<u64>; 2],
    /// A retry of the last rollout must include the inventory if that did, even after a `pull`.
    pub(super) last_submission_id: Option<String>,
    /// What a `pull` has yet to write before the files have this base, by their path relative to the record.
    pub(super) pending_writes: BTreeMap<PathBuf, PendingWrite>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingWrite {
    /// The hash of the text that was merged, or `None` if there was no file.
    pub(super) old_hash: Option<u64>,
    /// `None` removes the file.
    pub(super) text: Option<String>,
}

#[derive(Deserialize)]
struct RecordHeader {
    format: Option<u32>,
}

/// Format 1.
#[derive(Deserialize)]
struct LegacyRecord {
    cluster_id: String,
    pull_id: Option<String>,
    policy: PathBuf,
    version: u64,
    network_version: Option<u64>,
    #[serde(default)]
    file_hashes: BTreeMap<String, u64>,
}

impl LegacyRecord {
    /// The history has the rollouts from such a directory under an ID that comes from the `metadata` of the record.
    fn into_record(self, metadata: &fs::Metadata) -> BaseRecord {
        let id = format!("{:x}-{:x}-{:x}", metadata.ino(), metadata.mtime(), metadata.mtime_nsec());
        let checkout = Checkout { version: self.version, id, pull_id: self.pull_id, ..Checkout::default() };
        BaseRecord {
            format: RECORD_FORMAT,
            cluster_id: self.cluster_id,
            policy: self.policy,
            network_checkout: self.network_version.map(|version| Checkout { version, ..checkout.clone() }),
            policy_checkout: checkout,
            network_hash: None,
            file_hashes: self.file_hashes,
            metadata_hashes: [None; 2],
            last_submission_id: None,
            pending_writes: BTreeMap::new(),
        }
    }
}

impl BaseRecord {
    pub(super) fn read(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = directory.join(RECORD_FILE);
        let read_record = || {
            let bytes = fs::read(&path)?;
            let Some(format) = serde_json::from_slice::<RecordHeader>(&bytes)?.format else {
                return Ok(serde_json::from_slice::<LegacyRecord>(&bytes)?.into_record(&path.metadata()?));
            };
            ensure!(
                format == RECORD_FORMAT,
                "it has format {format}, and this release reads formats 1 to {RECORD_FORMAT}"
            );
            Ok(serde_json::from_slice(&bytes)?)
        };
        path.exists().then(read_record).transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Hashes the inode and the change time of each file of `part`. Every write or replacement of a file changes them.
    pub(super) fn hash_metadata(&self, directory: &Path, part: Part) -> u64 {
        let (root, network) = (directory.join(&self.policy), directory.join(NETWORK_DIRECTORY));
        let paths = match part {
            Part::Policy => {
                self.file_hashes.keys().map(|name| root.with_file_name(name)).chain([root.clone()]).sorted()
            }
            Part::Inventory => {
                network.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()).chain([network]).sorted()
            }
        };
        let metadata = paths.flat_map(|path| [path.symlink_metadata(), path.metadata()]);
        let values = metadata.map(|result| result.ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec())));
        hash_text(&format!("{:?}", values.collect_vec()))
    }

    /// Whether a file of `part` may have been written since it was last pulled or deployed, even with the same text.
    pub(super) fn is_rewritten(&self, directory: &Path, part: Part) -> bool {
        self.metadata_hashes[part as usize] != Some(self.hash_metadata(directory, part))
    }

    /// Replaces the record atomically and durably. The caller holds the lock of `directory`.
    pub(super) fn write(&self, directory: &Path) -> anyhow::Result<()> {
        let path = directory.join(RECORD_FILE);
        (replace_file(&path, &serde_json::to_vec_pretty(self)?).and_then(|()| File::open(directory)?.sync_all()))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Replaces `path` atomically, and keeps its permissions. The caller holds the lock of the pulled directory, and syncs the
/// parent of `path`. The temporary file has a fixed name, so that a repetition removes what an interruption left.
pub(super) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let name_hash = hash_text(&path.file_name().unwrap_or_default().to_string_lossy());
    let temporary_path = path.with_file_name(format!("metaroute-{name_hash:016x}.tmp"));
    _ = fs::remove_file(&temporary_path);
    let write_file = || {
        let mut file = File::create_new(&temporary_path)?;
        if let Ok(metadata) = path.metadata()
            && metadata.permissions() != file.metadata()?.permissions()
        {
            file.set_permissions(metadata.permissions())?;
        }
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)
    };
    write_file().inspect_err(|_| _ = fs::remove_file(&temporary_path))
}

pub(super) fn hash_inventory(files: &NetworkFiles) -> u64 {
    hash_text(&format!("{:?}", Vec::from_iter(files.list_texts().map(|text| hash_text(text)))))
}

//! The record of a pulled directory's base, which `pull` and `rollout` rewrite.

use anyhow::{Context, bail};
use metaroute_api::{Checkout, CheckoutSubmission};
use metaroute_network::{NetworkFiles, hash_text};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) const RECORD_FILE: &str = ".metaroute-base";
pub(super) const NETWORK_DIRECTORY: &str = "network";
/// Releases 0.3.0 to 0.5.0 wrote format 1, which has no field `format`, and release 0.6.0 format 2.
pub(super) const RECORD_FORMAT: u32 = 3;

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
    /// The result of [`hash_inventory`] for the files that were last pulled or deployed, if it is known.
    pub(super) network_hash: Option<u64>,
    /// The hash of each file other than the root when it was last pulled or deployed, by its name in the policy.
    pub(super) file_hashes: BTreeMap<String, u64>,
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
    policy_checkout: Option<CheckoutHeader>,
}

#[derive(Deserialize)]
struct CheckoutHeader {
    /// In format 2: the ID that format 1 gave the directory, until its next pull.
    id: Option<String>,
}

/// Format 1.
#[derive(Deserialize)]
struct LegacyRecord {
    cluster_id: String,
    policy: PathBuf,
    version: u64,
    network_version: Option<u64>,
    #[serde(default)]
    file_hashes: BTreeMap<String, u64>,
}

impl LegacyRecord {
    fn into_record(self) -> BaseRecord {
        let create_checkout = |version| Checkout { version, ..Checkout::default() };
        BaseRecord {
            format: RECORD_FORMAT,
            cluster_id: self.cluster_id,
            policy: self.policy,
            policy_checkout: create_checkout(self.version),
            network_checkout: self.network_version.map(create_checkout),
            network_hash: None,
            file_hashes: self.file_hashes,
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
            let header: RecordHeader = serde_json::from_slice(&bytes)?;
            match header.format {
                Some(RECORD_FORMAT) => Ok(serde_json::from_slice(&bytes)?),
                Some(2) => Ok(serde_json::from_slice::<Self>(&bytes)?
                    .migrate(header.policy_checkout.and_then(|checkout| checkout.id))),
                Some(format) => bail!("it has format {format}, and this release reads formats 1 to {RECORD_FORMAT}"),
                None => {
                    let metadata = path.metadata()?;
                    let id = format!("{:x}-{:x}-{:x}", metadata.ino(), metadata.mtime(), metadata.mtime_nsec());
                    Ok(serde_json::from_slice::<LegacyRecord>(&bytes)?.into_record().migrate(Some(id)))
                }
            }
        };
        path.exists().then(read_record).transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Completes a record of an earlier format. The history has the rollouts of releases up to 0.5.0 under `directory_id`.
    fn migrate(mut self, directory_id: Option<String>) -> Self {
        // Format 2 kept the hash of the pulled inventory after a rollout.
        self.network_hash
            .take_if(|_| self.network_checkout.as_ref().is_some_and(|checkout| !checkout.submissions.is_empty()));
        for checkout in self
            .network_checkout
            .iter_mut()
            .chain([&mut self.policy_checkout])
            .filter(|checkout| checkout.content_hash.is_none())
        {
            checkout.submissions.splice(..0, directory_id.clone().map(|id| CheckoutSubmission { id, version: None }));
        }
        Self { format: RECORD_FORMAT, ..self }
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

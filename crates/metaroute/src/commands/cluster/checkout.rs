//! The record that `pull` leaves in a directory, and the base of a submission.

use super::ClusterArguments;
use anyhow::Context;
use metaroute_api::Checkout;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) const RECORD_FILE: &str = ".metaroute-base";
pub(super) const NETWORK_DIRECTORY: &str = "network";

/// The contents of [`RECORD_FILE`], in JSON.
#[derive(Serialize, Deserialize)]
pub(super) struct BaseRecord {
    pub(super) cluster_id: String,
    /// Random, and shared by the copies of the directory.
    pub(super) pull_id: String,
    /// The root file of the policy, relative to the record.
    pub(super) policy: PathBuf,
    pub(super) version: u64,
    /// The last pulled version that had an inventory.
    pub(super) network_version: Option<u64>,
    /// The result of [`read_network_stamp`] after the pull, unless the inventory had a local edit.
    pub(super) network_stamp: Option<String>,
    /// The hash of each pulled file other than the root, by its name in the policy.
    #[serde(default)]
    pub(super) file_hashes: BTreeMap<String, u64>,
    #[serde(skip)]
    pub(super) directory: PathBuf,
    /// Identifies the file itself, so that a copy of the directory is another checkout and a moved one is the same.
    #[serde(skip)]
    pub(super) id: String,
}

impl BaseRecord {
    pub(super) fn read(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = directory.join(RECORD_FILE);
        let read_record = || {
            let metadata = path.metadata()?;
            let id = format!("{:x}-{:x}-{:x}", metadata.ino(), metadata.mtime(), metadata.mtime_nsec());
            anyhow::Ok(Self { id, directory: directory.to_owned(), ..serde_json::from_slice(&fs::read(&path)?)? })
        };
        path.exists().then(read_record).transpose().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Finds the record of the `pull` that wrote `path` or a directory above it, which `select_path` returns relative
    /// to the record.
    fn find_for_path(path: &Path, select_path: fn(&Self) -> &Path) -> anyhow::Result<Option<Self>> {
        // A path that does not resolve, such as a pipe, is in no directory.
        let Ok(path) = path.canonicalize() else { return Ok(None) };
        for directory in path.ancestors().skip(1) {
            if let Some(record) =
                Self::read(directory)?.filter(|record| path.starts_with(directory.join(select_path(record))))
            {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    pub(super) fn to_policy_checkout(&self) -> Checkout {
        Checkout { version: self.version, id: self.id.clone(), pull_id: Some(self.pull_id.clone()) }
    }

    pub(super) fn to_network_checkout(&self) -> Option<Checkout> {
        Some(Checkout { version: self.network_version?, ..self.to_policy_checkout() })
    }
}

/// Returns a text that changes whenever a file of the inventory in `directory` is written, or `None` if there is no file.
/// A hash of the contents would miss the removal of an edit that has been deployed since the pull.
pub(super) fn read_network_stamp(directory: &Path) -> Option<String> {
    let files = directory.read_dir().ok()?.filter_map(|entry| entry.ok()?.path().metadata().ok());
    let stamps =
        files.map(|file| format!("{:x}-{:x}-{:x}-{:x}", file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
    stamps.reduce(|left, right| format!("{left} {right}"))
}

#[derive(clap::Args, Default)]
pub(super) struct BaseArguments {
    /// The version that you edited; the edit is merged into the newest [default: the version that `pull` recorded]
    #[arg(long, value_name = "N")]
    pub(super) base_version: Option<u64>,
}

impl ClusterArguments {
    /// As [`BaseRecord::find_for_path`], for a record of this cluster.
    pub(super) fn find_record(
        &self,
        path: Option<&Path>,
        select_path: fn(&BaseRecord) -> &Path,
    ) -> anyhow::Result<Option<BaseRecord>> {
        match path.map(|path| BaseRecord::find_for_path(path, select_path)).transpose()?.flatten() {
            Some(record) if record.cluster_id == self.load_config()?.cluster_id => Ok(Some(record)),
            _ => Ok(None),
        }
    }
}

//! `metaroute pull`.

mod inventory;
mod policy;

use super::ClusterArguments;
use super::checkout::{BaseRecord, NETWORK_DIRECTORY, RECORD_FILE, read_network_stamp};
use crate::output::{ExitStatus, Output, StatusError, replace_controls};
use crate::output_files::write_output_file;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{ErrorKind, PullRequest, generate_request_id};
use metaroute_merge::Conflict;
use metaroute_network::{NetworkFiles, hash_text};
use serde::Serialize;
use std::{collections::BTreeMap, fs, path::PathBuf};

#[derive(clap::Args)]
#[command(disable_version_flag = true)]
pub(crate) struct Arguments {
    /// The directory to create or update; local edits in it are merged
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The version to write [default: the newest]
    #[arg(long = "version", value_name = "N")]
    selected_version: Option<u64>,
    /// Where a local edit conflicts with the version, keep the local edit instead of stopping
    #[arg(long)]
    keep_local: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// What a pull will write.
#[derive(Default)]
struct Plan {
    /// The new text of each file that changes, or `None` to remove it.
    files: BTreeMap<PathBuf, Option<String>>,
    /// Files to copy before they are rewritten in another format.
    backups: Vec<PathBuf>,
    conflicts: Vec<Conflict>,
}

#[derive(Serialize)]
struct Report {
    version: u64,
    policy: PathBuf,
    /// `None` if the version has no stored inventory.
    network: Option<PathBuf>,
    changed_files: Vec<PathBuf>,
    backup_files: Vec<PathBuf>,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let (cluster_id, record) = (self.cluster.load_config()?.cluster_id, BaseRecord::read(&self.out)?);
        ensure!(
            record.as_ref().is_none_or(|record| record.cluster_id == cluster_id),
            "{} was pulled from another cluster; choose another --out",
            self.out.display()
        );
        let request = PullRequest {
            version: self.selected_version,
            policy_checkout: record.as_ref().map(BaseRecord::to_policy_checkout),
            network_checkout: record.as_ref().and_then(BaseRecord::to_network_checkout),
        };
        let files = self.cluster.connect("Pull")?.pull_version(&request).map_err(|mut error| {
            if error.kind == ErrorKind::BadInput && record.is_some() && self.selected_version.is_none() {
                error.message +=
                    "; if the cluster was restored from a backup, pull into a new directory and copy your edits there";
            }
            error
        })?;

        let root = record.as_ref().map_or_else(|| policy::choose_root(&files.policy), |record| record.policy.clone());
        let (mut plan, network_directory) = (Plan::default(), self.out.join(NETWORK_DIRECTORY));
        plan.add_policy(&self.out, &root, &files.base_policy.unwrap_or_default(), &files.policy)?;
        if let Some(network) = &files.network {
            plan.add_inventory(&network_directory, files.base_network.as_ref(), network)?;
        }
        if !plan.conflicts.is_empty() && !self.keep_local {
            let message = format!(
                "local edits conflict with version {}, so nothing was written:\n{}\n\
                 Undo these edits, or pass --keep-local to keep them in place of the deployed ones.",
                files.version,
                plan.conflicts.iter().join("\n")
            );
            return Err(StatusError { status: ExitStatus::NegativeVerdict, message }.into());
        }
        let backup_files = plan.write_files()?;
        let network_version =
            files.network.as_ref().map(|_| files.version).or(request.network_checkout.map(|checkout| checkout.version));
        let is_network_unedited =
            files.network.is_some() && NetworkFiles::read(&network_directory).ok() == files.network;
        // A file that the policy has stopped using stays in the record for as long as it exists.
        let mut file_hashes = record.map(|record| record.file_hashes).unwrap_or_default();
        file_hashes.retain(|name, _| self.out.join(&root).with_file_name(name).exists());
        let pulled_files = files.policy.files.iter().filter(|(name, _)| **name != files.policy.root);
        file_hashes.extend(pulled_files.map(|(name, text)| (name.clone(), hash_text(text))));
        let record = BaseRecord {
            cluster_id,
            pull_id: generate_request_id(),
            policy: root,
            version: files.version,
            network_version,
            network_stamp: read_network_stamp(&network_directory).filter(|_| is_network_unedited),
            file_hashes,
            directory: self.out.clone(),
            id: String::new(),
        };
        write_output_file(&self.out.join(RECORD_FILE), |file| Ok(serde_json::to_writer_pretty(file, &record)?))?;

        let report = Report {
            version: files.version,
            policy: self.out.join(record.policy),
            network: files.network.map(|_| network_directory),
            changed_files: plan.files.into_keys().collect(),
            backup_files,
        };
        output.print_report(&report, || replace_controls(&report.render_text()))?;
        Ok(ExitStatus::Success)
    }
}

impl Plan {
    /// Returns the paths of the backups.
    fn write_files(&self) -> anyhow::Result<Vec<PathBuf>> {
        let copy_file = |path: &PathBuf| {
            let mut backup = path.with_added_extension("orig");
            while backup.exists() {
                backup.add_extension("orig");
            }
            fs::copy(path, &backup).with_context(|| format!("cannot write {}", backup.display())).map(|_| backup)
        };
        let backups = self.backups.iter().map(copy_file).try_collect()?;
        for (path, text) in &self.files {
            let describe_error = || format!("cannot update {}", path.display());
            let Some(text) = text else {
                fs::remove_file(path).with_context(describe_error)?;
                continue;
            };
            fs::create_dir_all(path.parent().unwrap_or(path)).with_context(describe_error)?;
            write_output_file(path, |file| Ok(file.write_all(text.as_bytes())?))?;
        }
        Ok(backups)
    }
}

impl Report {
    fn render_text(&self) -> String {
        let network =
            self.network.as_ref().map_or("not stored for this version".to_owned(), |path| path.display().to_string());
        let backups = self.backup_files.iter().map(|path| format!("Your file before the merge: {}\n", path.display()));
        format!(
            "Pulled version {}; files changed: {}.\nPolicy:    {}\nInventory: {network}\n{}",
            self.version,
            self.changed_files.len(),
            self.policy.display(),
            backups.format("")
        )
    }
}

//! `metaroute pull`.

mod inventory;
mod plan;
mod policy;

use super::ClusterArguments;
use super::checkout::lock_directory;
use super::record::{BaseRecord, NETWORK_DIRECTORY, RECORD_FORMAT, hash_inventory};
use crate::output::{ExitStatus, Output, StatusError, replace_controls};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{Checkout, ErrorKind, PullRequest, VersionFiles};
use plan::{Plan, complete_writes};
use serde::Serialize;
use std::{fs, path::PathBuf};

#[derive(clap::Args)]
#[command(disable_version_flag = true)]
pub(crate) struct Arguments {
    /// The directory to create or update; local edits in it are merged
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The version to write [default: the newest]
    #[arg(long = "version", value_name = "N")]
    selected_version: Option<u64>,
    /// Write the files of this change request into a new directory, as an edit of its base
    #[arg(long, value_name = "ID", conflicts_with = "selected_version")]
    verdict: Option<String>,
    /// Where a local edit conflicts with the version, keep the local edit instead of stopping
    #[arg(long)]
    keep_local: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct Report {
    version: u64,
    /// The change request whose edit the files have.
    verdict: Option<String>,
    policy: PathBuf,
    /// `None` if the version has no stored inventory.
    network: Option<PathBuf>,
    changed_files: Vec<PathBuf>,
    backup_files: Vec<PathBuf>,
    /// With `--keep-local`: how the effects of the two edits that the files now have conflict.
    conflict: Option<String>,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let cluster_id = self.cluster.load_config()?.cluster_id;
        let (record, files, lock) = loop {
            let record = BaseRecord::read(&self.out)?;
            ensure!(
                record.as_ref().is_none_or(|record| record.cluster_id == cluster_id),
                "{} was pulled from another cluster; choose another --out",
                self.out.display()
            );
            ensure!(
                record.is_none() || self.verdict.is_none(),
                "{} was pulled before; --verdict needs a new directory",
                self.out.display()
            );
            let files = self.fetch_files(record.as_ref())?;
            fs::create_dir_all(&self.out).with_context(|| format!("cannot create {}", self.out.display()))?;
            let lock = lock_directory(&self.out, self.cluster.get_timer().get_remaining_time())?;
            // Otherwise another command has changed the base since the request.
            if BaseRecord::read(&self.out)? == record {
                break (record, files, lock);
            }
        };
        let report = self.update_directory(cluster_id, record, &files)?;
        drop(lock);
        output.print_report(&report, || replace_controls(&report.render_text()))?;
        Ok(ExitStatus::Success)
    }

    fn fetch_files(&self, record: Option<&BaseRecord>) -> anyhow::Result<VersionFiles> {
        let request = PullRequest {
            version: self.selected_version,
            verdict: self.verdict.clone(),
            policy_checkout: record.map(|record| record.policy_checkout.clone()),
            network_checkout: record.and_then(|record| record.network_checkout.clone()),
        };
        let files = self.cluster.connect("Pull")?.pull_version(&request).map_err(|mut error| {
            if error.kind == ErrorKind::BadInput && record.is_some() && self.selected_version.is_none() {
                error.message +=
                    "; if the cluster was restored from a backup, pull into a new directory and copy your edits there";
            }
            error
        })?;
        let Some(request_id) = &files.pending_request_id else { return Ok(files) };
        let message = format!(
            "rollout `{request_id}` from {} has no verdict yet, and the base of the merge depends on it, so nothing was \
             written; repeat the command once `verdict {request_id}` has one",
            self.out.display()
        );
        Err(StatusError { status: ExitStatus::Unavailable, message }.into())
    }

    fn update_directory(
        &self,
        cluster_id: String,
        mut old_record: Option<BaseRecord>,
        files: &VersionFiles,
    ) -> anyhow::Result<Report> {
        let resumed_files = old_record.as_mut().map(|record| complete_writes(&self.out, record)).transpose()?;
        let (old_record, policy) = (old_record.as_ref(), files.policy.select_used_files());
        let root = old_record
            .map_or_else(|| policy::choose_root(&policy), |record| policy::find_root(&self.out, record, &policy));
        let network_checkout = old_record.and_then(|record| record.network_checkout.as_ref());
        // A file that the policy has stopped using stays in the record for as long as it exists.
        let mut file_hashes = old_record.map(|record| record.file_hashes.clone()).unwrap_or_default();
        file_hashes.retain(|name, _| self.out.join(&root).with_file_name(name).exists());

        let mut plan = Plan::new(&self.out)?;
        plan.add_policy(&root, files.base_policy.as_ref(), &policy, files.network.as_ref(), &file_hashes)?;
        // With `--verdict`, `base_network` is the inventory of the pulled version, and `network` may have an edit.
        let (base_network, pulled_network) =
            if self.verdict.is_some() { (&None, &files.base_network) } else { (&files.base_network, &files.network) };
        if let Some(network) = &files.network {
            plan.add_inventory(base_network.as_ref(), network)?;
        }
        let conflicts = plan
            .conflicts
            .iter()
            .map(ToString::to_string)
            .chain(plan.semantic_conflict.iter().map(ToString::to_string));
        let (conflicts, advice) = match (plan.unresolved_conflicts.is_empty(), self.keep_local) {
            (false, _) => (
                plan.unresolved_conflicts
                    .iter()
                    .cloned()
                    .chain(conflicts.filter(|_| !self.keep_local))
                    .unique()
                    .join("\n"),
                "and repeat them after `pull`. --keep-local would lose one of them, or other deployed edits",
            ),
            (true, true) => (String::new(), ""),
            (true, false) if plan.semantic_conflict.is_some() => (
                conflicts.format("\n").to_string(),
                "or pass --keep-local to write both edits, and then correct the result",
            ),
            (true, false) => {
                (conflicts.format("\n").to_string(), "or pass --keep-local to keep them in place of the deployed ones")
            }
        };
        if !conflicts.is_empty() {
            let version = files.version;
            let message = format!(
                "local edits conflict with version {version}, so nothing was written:\n{conflicts}\nUndo these edits, {advice}."
            );
            return Err(StatusError { status: ExitStatus::NegativeVerdict, message }.into());
        }
        let backup_files = plan.write_backups()?;
        file_hashes.extend(plan.file_hashes);
        let create_checkout = |hash: &String| Checkout {
            version: files.version,
            content_hash: Some(hash.clone()),
            submissions: Vec::new(),
        };
        let mut record = BaseRecord {
            format: RECORD_FORMAT,
            cluster_id,
            policy: root,
            policy_checkout: create_checkout(&files.policy_hash),
            network_checkout: files.network_hash.as_ref().map(create_checkout).or(network_checkout.cloned()),
            network_hash: pulled_network
                .as_ref()
                .map(hash_inventory)
                .or(old_record.and_then(|record| record.network_hash)),
            file_hashes,
            last_submission_id: old_record.and_then(|record| record.last_submission_id.clone()),
            pending_writes: plan.writes,
        };
        // The pull takes effect here. After an interruption, the next one writes the remaining files.
        record.write(&self.out)?;
        let written_files = complete_writes(&self.out, &mut record)?;
        Ok(Report {
            version: files.version,
            verdict: self.verdict.clone(),
            policy: self.out.join(record.policy),
            network: files.network.as_ref().map(|_| self.out.join(NETWORK_DIRECTORY)),
            changed_files: resumed_files.into_iter().flatten().chain(written_files).sorted().dedup().collect(),
            backup_files,
            conflict: plan.semantic_conflict.map(|conflict| conflict.to_string()),
        })
    }
}

impl Report {
    fn render_text(&self) -> String {
        let network =
            self.network.as_ref().map_or("not stored for this version".to_owned(), |path| path.display().to_string());
        let backups = self.backup_files.iter().map(|path| format!("Your file before the merge: {}\n", path.display()));
        let conflict =
            self.conflict.iter().map(|conflict| format!("Correct this conflict before a rollout:\n{conflict}\n"));
        format!(
            "Pulled version {}{}; files changed: {}.\nPolicy:    {}\nInventory: {network}\n{}",
            self.version,
            self.verdict.as_ref().map(|id| format!(" with the edit of change request {id}")).unwrap_or_default(),
            self.changed_files.len(),
            self.policy.display(),
            backups.chain(conflict).format("")
        )
    }
}

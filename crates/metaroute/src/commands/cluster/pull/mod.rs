//! `metaroute pull`.

mod inventory;
mod plan;
mod policy;

use super::ClusterArguments;
use super::checkout::{Part, lock_directory};
use super::record::{BaseRecord, NETWORK_DIRECTORY, RECORD_FORMAT, hash_inventory};
use crate::output::{ExitStatus, Output, StatusError, replace_controls};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{Checkout, CheckoutSubmission, ErrorKind, PullRequest, VersionFiles, generate_request_id};
use metaroute_merge::find_common_addition;
use metaroute_policy::Sources;
use plan::{Plan, complete_writes};
use serde::Serialize;
use std::{collections::BTreeMap, fs, path::PathBuf};

/// How many submissions a pull keeps in the record, whose requests have not reached the leader.
const MAX_UNCOMMITTED_SUBMISSION_COUNT: usize = 64;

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
    /// If the base of the directory is ambiguous, the newest version whose edit the files had; repeat it if the policy and
    /// the inventory differ in that
    #[arg(long = "base-version", value_name = "N")]
    base_versions: Vec<u64>,
    #[command(flatten)]
    cluster: ClusterArguments,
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
        let cluster_id = self.cluster.load_config()?.cluster_id;
        let (record, files, lock) = loop {
            let record = BaseRecord::read(&self.out)?;
            ensure!(
                record.as_ref().is_none_or(|record| record.cluster_id == cluster_id),
                "{} was pulled from another cluster; choose another --out",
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
            policy_checkout: record.map(|record| record.policy_checkout.clone()),
            network_checkout: record.and_then(|record| record.network_checkout.clone()),
            base_version: self.base_versions.iter().copied().max(),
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
        let policy_checkout = old_record.map(|record| &record.policy_checkout);
        let network_checkout = old_record.and_then(|record| record.network_checkout.as_ref());
        // A file that the policy has stopped using stays in the record for as long as it exists.
        let mut file_hashes = old_record.map(|record| record.file_hashes.clone()).unwrap_or_default();
        file_hashes.retain(|name, _| self.out.join(&root).with_file_name(name).exists());

        let is_rewritten = |part| old_record.is_some_and(|record| record.is_rewritten(&self.out, part));
        let bases = (files.base_policy.as_ref(), &files.other_base_policies);
        let mut plan = self.plan_part(
            "policy",
            policy_checkout,
            bases,
            &policy,
            is_rewritten(Part::Policy),
            |plan, base, target| plan.add_policy(&root, base, target, &file_hashes),
        )?;
        if let Some(network) = &files.network {
            let bases = (files.base_network.as_ref(), &files.other_base_networks);
            let network_plan = self.plan_part(
                "inventory",
                network_checkout,
                bases,
                network,
                is_rewritten(Part::Inventory),
                Plan::add_inventory,
            )?;
            plan.add_plan(network_plan)?;
        }
        if !plan.unresolved_conflicts.is_empty() {
            let conflicts = if self.keep_local { &plan.unresolved_conflicts } else { &plan.conflicts };
            let message = format!(
                "local edits conflict with version {}, so nothing was written:\n{}\n\
                 Undo these edits, and repeat them after `pull`. --keep-local would lose one of them, or other deployed edits.",
                files.version,
                conflicts.iter().join("\n")
            );
            return Err(StatusError { status: ExitStatus::NegativeVerdict, message }.into());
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
        // A later base version answers only whether the files had the edit of a draft.
        if let Some((checkout, [local, merged])) = policy_checkout.zip(plan.replaced_policy.as_ref())
            && self.base_versions.iter().all(|version| *version > checkout.version)
            && files.version > checkout.version
        {
            let bases = files.base_policy.iter().chain(files.other_base_policies.values());
            let bases = bases.map(Sources::normalize_paths).collect_vec();
            if let Some(addition) = find_common_addition(&bases, [local, &policy.normalize_paths(), merged]) {
                let message = checkout.describe_possible_copy(&addition) + &self.format_base_version_hint();
                return Err(StatusError { status: ExitStatus::NegativeVerdict, message }.into());
            }
        }
        let backup_files = plan.write_backups()?;
        file_hashes.extend(plan.file_hashes);
        let new_network_checkout =
            files.network_hash.as_ref().map(|hash| create_checkout(network_checkout, files, hash));
        let mut record = BaseRecord {
            format: RECORD_FORMAT,
            cluster_id,
            policy: root,
            policy_checkout: create_checkout(policy_checkout, files, &files.policy_hash),
            network_checkout: new_network_checkout.or(network_checkout.cloned()),
            network_hash: files
                .network
                .as_ref()
                .map(hash_inventory)
                .or(old_record.and_then(|record| record.network_hash)),
            file_hashes,
            metadata_hashes: [None; 2],
            last_submission_id: old_record.and_then(|record| record.last_submission_id.clone()),
            pending_writes: plan.writes,
        };
        // The pull takes effect here. After an interruption, the next one writes the remaining files.
        record.write(&self.out)?;
        let written_files = complete_writes(&self.out, &mut record)?;
        let network_hash = files.network.as_ref().map(|_| record.hash_metadata(&self.out, Part::Inventory));
        record.metadata_hashes = [Some(record.hash_metadata(&self.out, Part::Policy)), network_hash];
        record.write(&self.out)?;
        Ok(Report {
            version: files.version,
            policy: self.out.join(record.policy),
            network: files.network.as_ref().map(|_| self.out.join(NETWORK_DIRECTORY)),
            changed_files: resumed_files.into_iter().flatten().chain(written_files).sorted().dedup().collect(),
            backup_files,
        })
    }

    /// Plans the update of the policy or the inventory to `target`. Fails if `other_bases` make the result ambiguous.
    fn plan_part<T>(
        &self,
        part_name: &str,
        checkout: Option<&Checkout>,
        (base, other_bases): (Option<&T>, &BTreeMap<u64, T>),
        target: &T,
        is_rewritten: bool,
        add_part: impl Fn(&mut Plan, Option<&T>, &T) -> anyhow::Result<()>,
    ) -> anyhow::Result<Plan> {
        let create_plan = |base, target| {
            let mut plan = Plan::new(&self.out)?;
            add_part(&mut plan, base, target).map(|()| plan)
        };
        let Some((checkout, recorded_base)) = checkout.zip(base) else { return create_plan(base, target) };
        // Files that equal their base and were not written since have had no other edit. Otherwise they may have undone one.
        let is_unedited = |plan: Plan| plan.writes.is_empty() && plan.conflicts.is_empty();
        if other_bases.is_empty() || (!is_rewritten && create_plan(None, recorded_base).is_ok_and(is_unedited)) {
            return create_plan(base, target);
        }
        if let Some((_, other)) = other_bases.iter().rfind(|(version, _)| self.base_versions.contains(version)) {
            return create_plan(Some(other), target);
        }
        let plan = create_plan(base, target)?;
        // A base version of the other part rules out only later rollouts.
        for (version, other) in other_bases.range(..=self.base_versions.iter().copied().min().unwrap_or(u64::MAX)) {
            if create_plan(Some(other), target)?.writes != plan.writes {
                let message = checkout.describe_ambiguous_base(part_name, *version) + &self.format_base_version_hint();
                return Err(StatusError { status: ExitStatus::NegativeVerdict, message }.into());
            }
        }
        Ok(plan)
    }

    fn format_base_version_hint(&self) -> String {
        self.base_versions.iter().map(|version| format!(" Also pass `--base-version {version}` again.")).join("")
    }
}

/// Returns the successor of `old_checkout` for the part of `files` that has `content_hash`.
fn create_checkout(old_checkout: Option<&Checkout>, files: &VersionFiles, content_hash: &str) -> Checkout {
    let submissions = (old_checkout.into_iter().flat_map(|checkout| &checkout.submissions))
        .filter(|submission| files.uncommitted_submission_ids.contains(&submission.id))
        .map(|submission| CheckoutSubmission { ambiguous_source: Some(submission.id.clone()), ..submission.clone() });
    Checkout {
        version: files.version,
        id: generate_request_id(),
        pull_id: None,
        content_hash: Some(content_hash.to_owned()),
        submissions: submissions.tail(MAX_UNCOMMITTED_SUBMISSION_COUNT).collect(),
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

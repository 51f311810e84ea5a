//! Reads what `verify`, `rollout` and `network update` submit. No edit in a pulled directory is left out.

use super::ClusterArguments;
use super::checkout::{BaseArguments, Part, PulledPath, add_submission, confirm_submission, lock_directory};
use super::record::{BaseRecord, NETWORK_DIRECTORY, hash_inventory};
use crate::commands::file_index::load_indexed_sources;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{
    ApiResult, Base, Checkout, Client, ErrorKind, PullRequest, RolloutRequest, Verdict, check_policy,
    generate_request_id,
};
use metaroute_merge::InventoryDiff;
use metaroute_network::{NetworkFiles, hash_text};
use metaroute_policy::{SourceText, Sources, read_source_file};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub(super) struct Submission {
    pub(super) policy: Option<Sources>,
    pub(super) network: Option<NetworkFiles<SourceText>>,
    pub(super) base: Base,
}

/// The files of a submission, and the records of their directories at the same moment.
struct LocalFiles {
    policy: Option<Sources>,
    network: Option<NetworkFiles>,
    base: Base,
    /// Whether `network` is the pulled inventory, and no argument named it.
    is_network_implied: bool,
    /// Those of `policy` and `network` that are in a pulled directory.
    paths: Vec<PulledPath>,
    /// By directory.
    records: BTreeMap<PathBuf, BaseRecord>,
    locks: Vec<File>,
}

/// A rollout that the records of its directories list, so that they have the right base whatever happens to this process.
pub(super) struct RecordedRollout {
    request_id: String,
    submission: Submission,
    paths: Vec<PulledPath>,
    /// The `file_hashes` of the submitted policy.
    file_hashes: BTreeMap<String, u64>,
    /// The keys of `file_hashes` that were new to the record.
    added_files: Vec<String>,
    /// The `metadata_hashes` of the submitted parts. A draft and a retry have none.
    metadata_hashes: [Option<u64>; 2],
    is_retry: bool,
}

impl BaseArguments {
    /// Reads the file `policy` and the directory `network`. The default of `network` is the inventory that was pulled
    /// into the directory of `policy`, if it may have been edited.
    pub(super) fn read_submission(
        &self,
        cluster: &ClusterArguments,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<Submission> {
        Ok(self.select_files(cluster, None, policy, network)?.into_submission())
    }

    /// As [`Self::read_submission`], for the rollout `request_id`.
    pub(super) fn record_rollout(
        &self,
        cluster: &ClusterArguments,
        request_id: &str,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<RecordedRollout> {
        self.select_files(cluster, Some(request_id), policy, network)?.record_rollout(request_id)
    }

    /// Reads the files, and omits an implied inventory that has no edit if the cluster would take it for a part of the change.
    fn select_files(
        &self,
        cluster: &ClusterArguments,
        request_id: Option<&str>,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<LocalFiles> {
        loop {
            let mut files = LocalFiles::read(cluster, request_id, policy, network)?;
            files.base.base_version = self.base_version;
            // The cluster compares the inventory with `--base-version`, not with the base of the directory.
            let needs_comparison =
                self.base_version.is_some() || files.records.values().any(|record| record.network_hash.is_none());
            if !(files.is_network_implied && needs_comparison) || request_id.is_some_and(|id| files.is_retry(id)) {
                return Ok(files);
            }
            files.locks.clear();
            let is_edited = files.has_inventory_edit(cluster)?;
            let records = std::mem::take(&mut files.records);
            files.lock_records(cluster)?;
            if files.records == records {
                if !is_edited {
                    files.network = None;
                    files.paths.retain(|path| path.part == Part::Policy);
                }
                return Ok(files);
            }
        }
    }
}

/// Reports a file that cannot be loaded as `check` does, because a request does not carry the cause.
fn load_policy(path: &Path) -> anyhow::Result<Sources> {
    let policy = load_indexed_sources(path)?;
    if policy.list_unreadable_files().next().is_some() {
        check_policy(&policy)?;
    }
    Ok(policy)
}

fn is_read_only(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem))
}

fn get_root_path(policy: &Sources) -> PathBuf {
    policy.get_file_name(policy.get_root_span()).into()
}

impl ClusterArguments {
    /// Returns the base that `pull` recorded for `policy`, for a request that cannot carry an inventory. Fails if the
    /// pulled inventory has an edit that is not deployed.
    pub(crate) fn find_recorded_base(&self, policy: &Sources) -> anyhow::Result<Base> {
        let Submission { network, base, .. } = self.complete_policy(policy.clone())?.into_submission();
        if let Some(network) = network {
            let request = PullRequest { network_checkout: base.network_checkout, ..PullRequest::default() };
            let submitted = self
                .connect("Pull")?
                .pull_version(&request)?
                .base_network
                .context("the pulled version has no inventory")?;
            let network = network.map_texts(|text| text.to_string());
            let network = network.quote_stored_notes(&submitted).unwrap_or(network);
            let diff = InventoryDiff::compute(&submitted.parse()?, &network.parse()?);
            ensure!(
                diff.is_empty(),
                "the pulled inventory has an edit ({diff}), but this command uses the cluster's inventory; judge both edits with \
                 `verify`, or pass --network to work on the files"
            );
        }
        Ok(Base { policy_checkout: base.policy_checkout, ..Base::default() })
    }

    /// As [`BaseArguments::record_rollout`], for the `policy` of an events file.
    pub(super) fn record_script_rollout(&self, policy: Sources) -> anyhow::Result<RecordedRollout> {
        self.complete_policy(policy)?.record_rollout(&generate_request_id())
    }

    /// Adds the base and the inventory to a `policy` that was loaded without the lock of its directory.
    fn complete_policy(&self, policy: Sources) -> anyhow::Result<LocalFiles> {
        let path = get_root_path(&policy);
        if self.find_pulled_path(&path, Part::Policy)?.is_none() {
            return Ok(LocalFiles { policy: Some(policy), ..LocalFiles::read(self, None, None, None)? });
        }
        let files = LocalFiles::read(self, None, Some(&path), None)?;
        ensure!(files.policy == Some(policy), "{} has changed since this command read it", path.display());
        Ok(files)
    }
}

impl LocalFiles {
    fn read(
        cluster: &ClusterArguments,
        request_id: Option<&str>,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let (base, paths, records, locks) = Default::default();
        let mut files = Self { policy: None, network: None, base, is_network_implied: false, paths, records, locks };
        for (path, part) in [(policy, Part::Policy), (network, Part::Inventory)] {
            files.paths.extend(path.map(|path| cluster.find_pulled_path(path, part)).transpose()?.flatten());
        }
        files.lock_records(cluster)?;
        files.policy = policy.map(load_policy).transpose()?;
        files.network = network.map(NetworkFiles::read).transpose()?;
        for PulledPath { part, directory, draft_name } in files.paths.clone() {
            let (record, is_draft) = (&files.records[&directory], draft_name.is_some());
            let Some(sources) = files.policy.as_ref().filter(|_| part == Part::Policy) else {
                files.base.network_checkout = record.network_checkout.clone().filter(|_| !is_draft);
                continue;
            };
            // Only a file that has replaced the pulled root file renames it.
            files.base.keeps_root_name = directory.join(&record.policy).exists();
            if !is_draft {
                record.check_unused_files(&directory, sources)?;
                files.base.policy_checkout = Some(record.policy_checkout.clone());
            }
            let network_directory = directory.join(NETWORK_DIRECTORY);
            if let (None, Some(checkout)) = (network, &record.network_checkout)
                && network_directory.read_dir().is_ok_and(|mut entries| entries.next().is_some())
            {
                let pulled = NetworkFiles::read(&network_directory)?;
                let is_modified =
                    !checkout.submissions.is_empty() || record.network_hash != Some(hash_inventory(&pulled));
                (files.network, files.base.network_checkout) = (Some(pulled), Some(checkout.clone()));
                files.base.is_network_rewritten = record.is_rewritten(&directory, Part::Inventory);
                files.is_network_implied = is_modified || request_id.is_some_and(|id| files.is_retry(id));
                if files.is_network_implied {
                    files.paths.push(PulledPath { part: Part::Inventory, directory, draft_name: None });
                } else {
                    files.network = None;
                }
            }
        }
        Ok(files)
    }

    /// Locks the directories of `paths` in a fixed order, and reads their records.
    fn lock_records(&mut self, cluster: &ClusterArguments) -> anyhow::Result<()> {
        for directory in BTreeSet::from_iter(self.paths.iter().map(|path| &path.directory)) {
            self.locks.push(lock_directory(directory, cluster.get_timer().get_remaining_time())?);
            self.records.insert(directory.clone(), BaseRecord::read_complete(directory)?);
        }
        Ok(())
    }

    /// Asks the cluster whether `network` may differ from its base or, without `base_version`, from the pulled version.
    /// The cluster refuses an omitted inventory if the result depends on another possible base. Adds to `network` the
    /// quotes that an earlier release did not write.
    fn has_inventory_edit(&mut self, cluster: &ClusterArguments) -> anyhow::Result<bool> {
        let Some((network, checkout)) = self.network.as_mut().zip(self.base.network_checkout.clone()) else {
            return Ok(false);
        };
        let version = self.base.base_version.is_none().then_some(checkout.version);
        let request = PullRequest { version, network_checkout: Some(checkout), ..PullRequest::default() };
        let files = match cluster.connect("Pull")?.pull_version(&request) {
            // A restore has discarded the base.
            Err(error) if error.kind == ErrorKind::BadInput => return Ok(true),
            result => result?,
        };
        if let Some(quoted) = files.base_network.as_ref().and_then(|base| network.quote_stored_notes(base)) {
            *network = quoted;
        }
        let (local, pulled) = (network.parse()?, version.and(files.network));
        for base in files.base_network.into_iter().chain(pulled).dedup() {
            if !InventoryDiff::compute(&base.parse()?, &local).is_empty() {
                return Ok(true);
            }
        }
        Ok(files.pending_request_id.is_some())
    }

    /// Identifies `request_id` together with the files, because the cluster refuses a used ID with other files.
    fn compute_submission_id(&self, request_id: &str) -> String {
        let hashes = (self.policy.as_ref().map(Sources::compute_hash), self.network.as_ref().map(hash_inventory));
        format!("{:016x}", hash_text(&serde_json::json!([request_id, hashes]).to_string()))
    }

    fn is_retry(&self, request_id: &str) -> bool {
        let id = self.compute_submission_id(request_id);
        let is_listed = |checkout: &Checkout| checkout.submissions.iter().any(|submission| submission.id == id);
        self.base.network_checkout.as_ref().is_some_and(is_listed)
            || self.records.values().any(|record| record.last_submission_id.as_ref() == Some(&id))
    }

    fn record_rollout(mut self, request_id: &str) -> anyhow::Result<RecordedRollout> {
        let (mut file_hashes, mut added_files, mut is_retry) = (BTreeMap::new(), Vec::new(), false);
        let mut metadata_hashes = [None; 2];
        self.base.submission_id = Some(self.compute_submission_id(request_id));
        for (directory, record) in &mut self.records {
            let paths = self.paths.iter().filter(|path| path.directory == *directory);
            for (path, id) in paths.cartesian_product(&self.base.submission_id) {
                if let Some(checkout) = record.get_checkout_mut(path.part) {
                    is_retry |= !add_submission(checkout, id, path.draft_name.clone());
                }
                // A draft beside the root file can use the same files.
                if let (Part::Policy, Some(sources)) = (path.part, &self.policy)
                    && path.draft_name.as_ref().is_none_or(|name| Path::new(name).parent() == record.policy.parent())
                {
                    file_hashes = record.hash_files(directory, sources)?;
                    file_hashes.retain(|name, _| path.draft_name.is_none() || record.file_hashes.contains_key(name));
                    // A known file keeps its hash until the rollout is confirmed.
                    added_files
                        .extend(file_hashes.keys().filter(|name| !record.file_hashes.contains_key(*name)).cloned());
                    record.file_hashes.extend(added_files.iter().map(|name| (name.clone(), file_hashes[name])));
                }
                metadata_hashes[path.part as usize] =
                    (path.draft_name.is_none() && !is_retry).then(|| record.hash_metadata(directory, path.part));
            }
            record.last_submission_id.clone_from(&self.base.submission_id);
            match record.write(directory) {
                // The cluster treats an unlisted rollout as a possible base, but cannot relate a draft to the record.
                Err(error) if is_read_only(&error) && self.paths.iter().all(|path| path.draft_name.is_none()) => {}
                result => result.context("a rollout from a pulled directory must update its record")?,
            }
        }
        let (request_id, paths) = (request_id.to_owned(), self.paths.clone());
        Ok(RecordedRollout {
            request_id,
            submission: self.into_submission(),
            paths,
            file_hashes,
            added_files,
            metadata_hashes,
            is_retry,
        })
    }

    /// Releases the locks.
    fn into_submission(mut self) -> Submission {
        // A draft has no base, so an unedited inventory beside it cannot be outdated.
        self.base.network_checkout.take_if(|_| self.network.is_none() && self.base.policy_checkout.is_none());
        Submission { policy: self.policy, network: self.network.map(NetworkFiles::into_shared), base: self.base }
    }
}

impl RecordedRollout {
    /// Sends `request`, completed with the ID, the files and their base.
    pub(super) fn send_request(self, client: &Client, request: RolloutRequest) -> ApiResult<Verdict> {
        let Submission { policy, network, base } = &self.submission;
        let (policy, network, base, request_id) =
            (policy.clone(), network.clone(), base.clone(), self.request_id.clone());
        let request = RolloutRequest { policy, network, base, request_id, ..request };
        crate::commands::warnings::print_inventory_warnings(&request);
        let result = client.roll_out(&request);
        let version = match &result {
            Ok(verdict) => verdict.version,
            Err(error) if error.kind == ErrorKind::BadInput && !self.is_retry => None,
            Err(_) => return result,
        };
        // The cluster resolves a submission that stays unconfirmed, so a failure must not hide the verdict.
        _ = self.record_outcome(version, request.timeout.to_duration());
        result
    }

    /// Records that the rollout created `version`, or that it will never create one.
    fn record_outcome(&self, version: Option<u64>, lock_timeout: Duration) -> anyhow::Result<()> {
        let Some(id) = &self.submission.base.submission_id else { return Ok(()) };
        for (directory, paths) in &self.paths.iter().chunk_by(|path| &path.directory) {
            let _lock = lock_directory(directory, lock_timeout)?;
            let mut record = BaseRecord::read_complete(directory)?;
            for path in paths {
                let Some(checkout) = record.get_checkout_mut(path.part) else { continue };
                let Some(version) = version else {
                    checkout.submissions.retain(|submission| submission.id != *id || submission.version.is_some());
                    if path.part == Part::Policy && record.last_submission_id.as_ref() == Some(id) {
                        record.file_hashes.retain(|name, _| !self.added_files.contains(name));
                    }
                    continue;
                };
                if !confirm_submission(checkout, id, version) {
                    continue;
                }
                let index = path.part as usize;
                record.metadata_hashes[index] = self.metadata_hashes[index].or(record.metadata_hashes[index]);
                if path.part == Part::Policy {
                    record.file_hashes.extend(self.file_hashes.clone());
                }
            }
            record.write(directory)?;
        }
        Ok(())
    }
}

impl BaseRecord {
    /// Returns the path of the policy file `name`, and the hash of its text if it exists.
    fn hash_file(&self, directory: &Path, name: &str) -> anyhow::Result<(PathBuf, Option<u64>)> {
        let path = directory.join(&self.policy).with_file_name(name);
        let text = path.exists().then(|| read_source_file(&path)).transpose();
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        Ok((path, text.as_deref().map(hash_text)))
    }

    /// Returns the `file_hashes` of `sources`. It reads the files, because `sources` has exports in another form.
    fn hash_files(&self, directory: &Path, sources: &Sources) -> anyhow::Result<BTreeMap<String, u64>> {
        let names = sources.files.keys().filter(|name| **name != sources.root);
        names.map(|name| Ok(self.hash_file(directory, name)?.1.map(|hash| (name.clone(), hash)))).flatten_ok().collect()
    }

    /// Fails if a file that was pulled or deployed has been edited, and is no part of `sources`.
    fn check_unused_files(&self, directory: &Path, sources: &Sources) -> anyhow::Result<()> {
        for (name, recorded_hash) in self.file_hashes.iter().filter(|(name, _)| !sources.files.contains_key(*name)) {
            let (path, hash) = self.hash_file(directory, name)?;
            ensure!(
                hash.is_none_or(|hash| hash == *recorded_hash),
                "{} was edited, but the policy no longer uses it, so the edit would have no effect; refer to the file \
                 again, or delete it",
                path.display()
            );
        }
        Ok(())
    }
}

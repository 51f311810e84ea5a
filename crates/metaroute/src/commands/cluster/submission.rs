//! Reads what `verify`, `rollout` and `network update` submit. No edit in a pulled directory is left out.

use super::ClusterArguments;
use super::checkout::{BaseArguments, Part, PulledPath, add_submission, finish_submission, lock_directory};
use super::record::{BaseRecord, NETWORK_DIRECTORY, hash_inventory};
use crate::commands::file_index::{load_indexed_sources, open_hash_cache};
use crate::commands::warnings::print_inventory_warnings;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{
    ApiResult, Base, Checkout, Client, ErrorKind, PullRequest, RolloutRequest, Verdict, check_policy,
    generate_request_id,
};
use metaroute_merge::InventoryDiff;
use metaroute_network::{
    DEMANDS_FILE, DESTINATIONS_FILE, LINKS_FILE, NetworkFiles, ROUTERS_FILE, SESSIONS_FILE, hash_text,
};
use metaroute_policy::{SourceText, Sources, read_source_file};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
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
    /// The `network_hash` of the submitted inventory.
    network_hash: Option<u64>,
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
        Ok(LocalFiles::read(cluster, self.base_version, None, policy, network)?.into_submission())
    }

    /// As [`Self::read_submission`], for the rollout `request_id`.
    pub(super) fn record_rollout(
        &self,
        cluster: &ClusterArguments,
        request_id: &str,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<RecordedRollout> {
        LocalFiles::read(cluster, self.base_version, Some(request_id), policy, network)?.record_rollout(request_id)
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

/// Returns the [`hash_inventory`] of the files in `directory`, which are read only if one has changed.
fn hash_inventory_files(directory: &Path) -> anyhow::Result<u64> {
    let cache = open_hash_cache("inventory-hashes");
    let paths = [".", ROUTERS_FILE, LINKS_FILE, DESTINATIONS_FILE, DEMANDS_FILE, SESSIONS_FILE]
        .map(|name| directory.join(name));
    let compute_hash = || NetworkFiles::read(directory).map(|files| hash_inventory(&files));
    let hash = cache.get_or_compute(&paths.each_ref().map(PathBuf::as_path), (), compute_hash)?;
    cache.save();
    Ok(hash)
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
            let submitted =
                self.fetch_base_inventory(base.network_checkout)?.context("the pulled version has no inventory")?;
            let network = network.map_texts(|text| text.to_string());
            let diff = InventoryDiff::compute(&submitted.parse()?, &network.parse()?);
            ensure!(
                diff.is_empty(),
                "the pulled inventory has an edit ({diff}), but this command uses the cluster's inventory; judge both edits with \
                 `verify`, or pass --network to work on the files"
            );
        }
        Ok(Base { policy_checkout: base.policy_checkout, ..Base::default() })
    }

    fn fetch_base_inventory(&self, network_checkout: Option<Checkout>) -> anyhow::Result<Option<NetworkFiles>> {
        let request = PullRequest { network_checkout, ..PullRequest::default() };
        Ok(self.connect("Pull")?.pull_version(&request)?.base_network)
    }

    /// As [`BaseArguments::record_rollout`], for the `policy` of an events file.
    pub(super) fn record_script_rollout(&self, policy: Sources) -> anyhow::Result<RecordedRollout> {
        self.complete_policy(policy)?.record_rollout(&generate_request_id())
    }

    /// Adds the base and the inventory to a `policy` that was loaded without the lock of its directory.
    fn complete_policy(&self, policy: Sources) -> anyhow::Result<LocalFiles> {
        let path = get_root_path(&policy);
        if self.find_pulled_path(&path, Part::Policy)?.is_none() {
            return Ok(LocalFiles { policy: Some(policy), ..LocalFiles::read(self, None, None, None, None)? });
        }
        let files = LocalFiles::read(self, None, None, Some(&path), None)?;
        ensure!(files.policy == Some(policy), "{} has changed since this command read it", path.display());
        Ok(files)
    }
}

impl LocalFiles {
    fn read(
        cluster: &ClusterArguments,
        base_version: Option<u64>,
        request_id: Option<&str>,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let (paths, records, locks) = Default::default();
        let mut files =
            Self { policy: None, network: None, base: Base { base_version, ..Base::default() }, paths, records, locks };
        for (path, part) in [(policy, Part::Policy), (network, Part::Inventory)] {
            files.paths.extend(path.map(|path| cluster.find_pulled_path(path, part)).transpose()?.flatten());
        }
        // The fixed order of the locks excludes a deadlock.
        for directory in BTreeSet::from_iter(files.paths.iter().map(|path| &path.directory)) {
            files.locks.push(lock_directory(directory, cluster.get_timer().get_remaining_time())?);
            files.records.insert(directory.clone(), BaseRecord::read_complete(directory)?);
        }
        let (sources, network_files) = match network {
            Some(network) => rayon::join(|| policy.map(load_policy), || Some(NetworkFiles::read(network))),
            None => (policy.map(load_policy), None),
        };
        (files.policy, files.network) = (sources.transpose()?, network_files.transpose()?);
        for PulledPath { part, directory } in files.paths.clone() {
            let record = &files.records[&directory];
            let Some(sources) = files.policy.as_ref().filter(|_| part == Part::Policy) else {
                // An inventory that an argument names is compared with `base_version`, even if it has no edit.
                files.base.network_checkout =
                    record.network_checkout.clone().filter(|_| base_version.is_none() || policy.is_none());
                continue;
            };
            // Only a file that has replaced the pulled root file renames it.
            files.base.keeps_root_name = directory.join(&record.policy).exists();
            files.base.policy_checkout = Some(record.policy_checkout.clone());
            if record.has_root_directory(&directory, sources) {
                record.check_unused_files(&directory, sources)?;
            }
            if network.is_none() {
                files.add_pulled_inventory(cluster, directory, request_id)?;
            }
        }
        Ok(files)
    }

    /// Adds the inventory of `directory`, if it may differ from its base.
    fn add_pulled_inventory(
        &mut self,
        cluster: &ClusterArguments,
        directory: PathBuf,
        request_id: Option<&str>,
    ) -> anyhow::Result<()> {
        let (record, network_directory) = (&self.records[&directory], directory.join(NETWORK_DIRECTORY));
        let has_files = network_directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
        let Some(checkout) = record.network_checkout.as_ref().filter(|_| has_files) else { return Ok(()) };
        let hash = hash_inventory_files(&network_directory)?;
        if checkout.list_unconfirmed_ids().next().is_none() && record.network_hash == Some(hash) {
            self.base.network_checkout = Some(checkout.clone());
            if !request_id.is_some_and(|id| self.is_retry(id, hash)) {
                return Ok(());
            }
        }
        let mut network = NetworkFiles::read(&network_directory)?;
        // Releases up to 0.5.0 wrote a note of several lines without quotes.
        if record.network_hash.is_none()
            && let Some(base) = cluster.fetch_base_inventory(Some(checkout.clone()))?
        {
            network = network.quote_stored_notes(&base).unwrap_or(network);
        }
        (self.network, self.base.network_checkout) = (Some(network), Some(checkout.clone()));
        self.paths.push(PulledPath { part: Part::Inventory, directory });
        Ok(())
    }

    /// Identifies `request_id` together with the files, because the cluster refuses a used ID with other files.
    fn compute_submission_id(&self, request_id: &str, network_hash: Option<u64>) -> String {
        let hashes = (self.policy.as_ref().map(|policy| policy.hash_chunks().to_string()), network_hash);
        format!("{:016x}", hash_text(&serde_json::json!([request_id, hashes]).to_string()))
    }

    /// Whether `request_id` was submitted with this policy and the inventory that has `network_hash`.
    fn is_retry(&self, request_id: &str, network_hash: u64) -> bool {
        let id = self.compute_submission_id(request_id, Some(network_hash));
        let is_listed = |checkout: &Checkout| checkout.submissions.iter().any(|submission| submission.id == id);
        self.base.network_checkout.as_ref().is_some_and(is_listed)
            || self.records.values().any(|record| record.last_submission_id.as_ref() == Some(&id))
    }

    fn record_rollout(mut self, request_id: &str) -> anyhow::Result<RecordedRollout> {
        let (mut file_hashes, mut is_retry) = (BTreeMap::new(), false);
        let network_hash = self.network.as_ref().filter(|_| !self.paths.is_empty()).map(hash_inventory);
        self.base.submission_id =
            (!self.paths.is_empty()).then(|| self.compute_submission_id(request_id, network_hash));
        for ((directory, record), id) in self.records.iter_mut().zip(self.base.submission_id.iter().cycle()) {
            for path in self.paths.iter().filter(|path| path.directory == *directory) {
                is_retry |= record.get_checkout_mut(path.part).is_some_and(|checkout| !add_submission(checkout, id));
                if let (Part::Policy, Some(sources)) = (path.part, &self.policy)
                    && record.has_root_directory(directory, sources)
                {
                    file_hashes = record.hash_files(directory, sources)?;
                }
            }
            record.last_submission_id = Some(id.clone());
            record.write(directory).context("a rollout from a pulled directory must update its record")?;
        }
        let (request_id, paths) = (request_id.to_owned(), self.paths.clone());
        Ok(RecordedRollout {
            request_id,
            submission: self.into_submission(),
            paths,
            file_hashes,
            network_hash,
            is_retry,
        })
    }

    /// Releases the locks.
    fn into_submission(self) -> Submission {
        Submission { policy: self.policy, network: self.network.map(NetworkFiles::into_shared), base: self.base }
    }
}

impl RecordedRollout {
    /// Sends `request`, completed with the ID, the files and their base.
    pub(super) fn send_request(self, client: &Client, request: RolloutRequest) -> ApiResult<Verdict> {
        let Submission { policy, network, base } = &self.submission;
        let (policy, network, base, request_id) =
            (policy.clone(), network.clone(), base.clone(), self.request_id.clone());
        let base = Base { allow_empty: request.base.allow_empty, ..base };
        let request = RolloutRequest { policy, network, base, request_id, ..request };
        let result = std::thread::scope(|scope| {
            request.network.iter().for_each(|files| _ = scope.spawn(|| print_inventory_warnings(files)));
            client.roll_out(&request)
        });
        let outcome = match &result {
            Ok(verdict) => (verdict.version, verdict.is_unchanged),
            Err(error) if error.kind == ErrorKind::BadInput && !self.is_retry => (None, false),
            Err(_) => return result,
        };
        // The cluster resolves a submission that stays unconfirmed, so a failure must not hide the verdict.
        _ = self.record_outcome(outcome, request.timeout.to_duration());
        result
    }

    /// See [`finish_submission`].
    fn record_outcome(&self, outcome: (Option<u64>, bool), lock_timeout: Duration) -> anyhow::Result<()> {
        let Some(id) = &self.submission.base.submission_id else { return Ok(()) };
        for (directory, paths) in &self.paths.iter().chunk_by(|path| &path.directory) {
            let _lock = lock_directory(directory, lock_timeout)?;
            let mut record = BaseRecord::read_complete(directory)?;
            for path in paths {
                if record.get_checkout_mut(path.part).is_some_and(|checkout| finish_submission(checkout, id, outcome)) {
                    match path.part {
                        Part::Policy => record.file_hashes.extend(self.file_hashes.clone()),
                        Part::Inventory => record.network_hash = record.network_hash.and(self.network_hash),
                    }
                }
            }
            record.write(directory)?;
        }
        Ok(())
    }
}

impl BaseRecord {
    /// Whether the root file of `sources` is beside the pulled one, so that equal names stand for the same files.
    fn has_root_directory(&self, directory: &Path, sources: &Sources) -> bool {
        let [own, other] = [directory.join(&self.policy), get_root_path(sources)]
            .map(|root| root.with_file_name(".").canonicalize().ok());
        own == other
    }

    /// Returns the path of the policy file `name`, and the hash of its text if it exists.
    fn hash_file(&self, directory: &Path, name: &str) -> anyhow::Result<(PathBuf, Option<u64>)> {
        let path = directory.join(&self.policy).with_file_name(name);
        let text = path.exists().then(|| read_source_file(&path)).transpose();
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        Ok((path, text.as_deref().map(hash_text)))
    }

    /// Returns the `file_hashes` of `sources`. It reads the files, because `sources` has exports in another form.
    fn hash_files(&self, directory: &Path, sources: &Sources) -> anyhow::Result<BTreeMap<String, u64>> {
        let cache = open_hash_cache("file-hashes");
        let hash_file = |name: &String| {
            let path = directory.join(&self.policy).with_file_name(name);
            let hash = cache.get_or_compute(&[&path], (), || read_source_file(&path).map(|text| hash_text(&text)));
            Ok((name.clone(), hash.with_context(|| format!("cannot read {}", path.display()))?))
        };
        let hashes = sources.files.keys().filter(|name| **name != sources.root).map(hash_file).collect();
        cache.save();
        hashes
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

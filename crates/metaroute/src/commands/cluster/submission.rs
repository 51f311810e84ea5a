//! Reads what `verify`, `rollout` and `network update` submit. No edit in a pulled directory is left out.

use super::ClusterArguments;
use super::checkout::{BaseArguments, BaseRecord, NETWORK_DIRECTORY, read_network_stamp};
use anyhow::{Context, ensure};
use metaroute_api::{Base, PullRequest};
use metaroute_merge::InventoryDiff;
use metaroute_network::{NetworkFiles, hash_text};
use metaroute_policy::{SourceText, Sources, read_source_file};
use std::path::{Path, PathBuf};

pub(super) struct Submission {
    pub(super) policy: Option<Sources>,
    pub(super) network: Option<NetworkFiles<SourceText>>,
    pub(super) base: Base,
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
        self.complete_submission(cluster, policy.map(Sources::load).transpose()?, network)
    }

    /// As [`Self::read_submission`], for a policy that has been loaded.
    pub(super) fn complete_submission(
        &self,
        cluster: &ClusterArguments,
        sources: Option<Sources>,
        network: Option<&Path>,
    ) -> anyhow::Result<Submission> {
        let policy = sources.as_ref().map(get_root_path);
        let policy = policy.as_deref();
        let policy_record = cluster.find_record(policy, |record| &record.policy)?;
        if let Some((record, sources)) = policy_record.as_ref().zip(sources.as_ref()) {
            record.check_unused_files(sources)?;
        }
        let pulled_network =
            cluster.find_record(policy, |_| Path::new(""))?.and_then(|record| record.find_modified_network());
        let network = network.or(pulled_network.as_deref());
        let network_record = cluster.find_record(network, |_| Path::new(NETWORK_DIRECTORY))?;
        let base = Base {
            base_version: self.base_version,
            policy_checkout: policy_record.map(|record| record.to_policy_checkout()),
            network_checkout: network_record.and_then(|record| record.to_network_checkout()),
        };
        Ok(Submission {
            policy: sources,
            network: network.map(NetworkFiles::read).transpose()?.map(NetworkFiles::into_shared),
            base,
        })
    }
}

fn get_root_path(policy: &Sources) -> PathBuf {
    policy.get_file_name(policy.get_root_span()).into()
}

impl ClusterArguments {
    /// Returns the base that `pull` recorded for `policy`, for a request that cannot carry an inventory. Fails if the
    /// pulled inventory has an edit that is not deployed.
    pub(crate) fn find_recorded_base(&self, policy: &Sources) -> anyhow::Result<Base> {
        let Submission { network, base, .. } =
            BaseArguments::default().complete_submission(self, Some(policy.clone()), None)?;
        if let Some(network) = network {
            let request = PullRequest { version: None, policy_checkout: None, network_checkout: base.network_checkout };
            let submitted = self
                .connect("Pull")?
                .pull_version(&request)?
                .base_network
                .context("the pulled version has no inventory")?;
            let diff = InventoryDiff::compute(&submitted.parse()?, &network.parse()?);
            ensure!(
                diff.is_empty(),
                "the pulled inventory has an edit ({diff}), but this command uses the cluster's inventory; judge both edits with \
                 `verify`, or pass --network to work on the files"
            );
        }
        Ok(Base { policy_checkout: base.policy_checkout, ..Base::default() })
    }
}

impl BaseRecord {
    fn find_modified_network(&self) -> Option<PathBuf> {
        let directory = self.network_version.map(|_| self.directory.join(NETWORK_DIRECTORY))?;
        (Some(read_network_stamp(&directory)?) != self.network_stamp).then_some(directory)
    }

    /// Fails if a file that was pulled has been edited, and is no part of `sources`.
    fn check_unused_files(&self, sources: &Sources) -> anyhow::Result<()> {
        for (name, hash) in self.file_hashes.iter().filter(|(name, _)| !sources.files.contains_key(*name)) {
            let path = self.directory.join(&self.policy).with_file_name(name);
            let read_file = || read_source_file(&path).with_context(|| format!("cannot read {}", path.display()));
            ensure!(
                !path.exists() || hash_text(&read_file()?) == *hash,
                "{} was edited, but the policy no longer uses it, so the edit would have no effect; refer to the file \
                 again, or delete it",
                path.display()
            );
        }
        Ok(())
    }
}

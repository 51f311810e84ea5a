//! Reads what `verify`, `rollout` and `network update` submit. No edit in a pulled directory is left out.

use super::ClusterArguments;
use super::checkout::{BaseArguments, BaseRecord, NETWORK_DIRECTORY, read_network_stamp};
use anyhow::{Context, ensure};
use metaroute_api::Base;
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
    /// with `policy`, if it may have been edited.
    pub(super) fn read_submission(
        &self,
        cluster: &ClusterArguments,
        policy: Option<&Path>,
        network: Option<&Path>,
    ) -> anyhow::Result<Submission> {
        let sources = policy.map(Sources::load).transpose()?;
        let policy_record = cluster.find_record(policy, |record| &record.policy)?;
        if let Some((record, sources)) = policy_record.as_ref().zip(sources.as_ref()) {
            record.check_unused_files(sources)?;
        }
        let pulled_network = policy_record.as_ref().and_then(BaseRecord::find_modified_network);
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

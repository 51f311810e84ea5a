//! Merges a version's inventory into a directory.

use super::plan::Plan;
use crate::commands::cluster::record::NETWORK_DIRECTORY;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_merge::{InventoryDiff, MergeVersions, merge_inventories};
use metaroute_network::NetworkFiles;

impl Plan {
    /// Updates the inventory from `base`, if it was pulled before, to `target`.
    pub(super) fn add_inventory(&mut self, base: Option<&NetworkFiles>, target: &NetworkFiles) -> anyhow::Result<()> {
        let directory = &self.directory.join(NETWORK_DIRECTORY);
        if !target.list_files().iter().any(|(name, _)| directory.join(name).exists()) {
            return target
                .list_files()
                .iter()
                .try_for_each(|(name, text)| self.add_write(&directory.join(name), Some(text)));
        }
        let local_files = NetworkFiles::read(directory);
        let quoted = local_files.as_ref().ok().and_then(|files| files.quote_stored_notes(base?));
        if base == Some(target) && quoted.is_none() {
            return Ok(());
        }
        let local_files = local_files?;
        let valid_files = quoted.as_ref().unwrap_or(&local_files);
        let local = valid_files.parse().with_context(|| format!("cannot merge into {}", directory.display()))?;
        let Some(base) = base else {
            let diff = InventoryDiff::compute(&target.parse()?, &local);
            ensure!(
                diff.is_empty(),
                "{} has another inventory ({diff}); move it, or choose another --out",
                directory.display()
            );
            return Ok(());
        };
        let merge =
            merge_inventories(MergeVersions { base: &base.parse()?, local: &local, deployed: &target.parse()? });
        self.conflicts.extend(merge.conflicts);
        let canonical = local.to_files();
        for (name, _) in
            [merge.result.files.list_files(), canonical.list_files()].concat().into_iter().unique_by(|&(name, _)| name)
        {
            let [merged, canonical, valid, written] = [&merge.result.files, &canonical, valid_files, &local_files]
                .map(|files| files.list_files().into_iter().find_map(|(other, text)| (other == name).then_some(text)));
            if merged != canonical {
                // The merged file has no comments, and its own order of rows.
                self.backups.extend((valid != canonical).then(|| directory.join(name)));
                self.add_write(&directory.join(name), merged)?;
            } else if valid != written {
                self.add_write(&directory.join(name), valid)?;
            }
        }
        Ok(())
    }
}

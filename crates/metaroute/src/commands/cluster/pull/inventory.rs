//! Merges a version's inventory into a directory.

use super::plan::Plan;
use crate::commands::cluster::record::NETWORK_DIRECTORY;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_merge::{InventoryDiff, merge_inventories};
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
        } else if base == Some(target) {
            return Ok(());
        }
        let local_files = NetworkFiles::read(directory)?;
        let local = local_files.parse().with_context(|| format!("cannot merge into {}", directory.display()))?;
        let Some(base) = base else {
            let diff = InventoryDiff::compute(&target.parse()?, &local);
            ensure!(
                diff.is_empty(),
                "{} has another inventory ({diff}); move it, or choose another --out",
                directory.display()
            );
            return Ok(());
        };
        let merge = merge_inventories(&base.parse()?, &local, &target.parse()?);
        self.conflicts.extend(merge.conflicts);
        let canonical = local.to_files();
        for (name, _) in
            [merge.result.files.list_files(), canonical.list_files()].concat().into_iter().unique_by(|&(name, _)| name)
        {
            let [merged, canonical, written] = [&merge.result.files, &canonical, &local_files]
                .map(|files| files.list_files().into_iter().find_map(|(other, text)| (other == name).then_some(text)));
            if merged != canonical {
                // The merged file has no comments, and its own order of rows.
                self.backups.extend((written != canonical).then(|| directory.join(name)));
                self.add_write(&directory.join(name), merged)?;
            }
        }
        Ok(())
    }
}

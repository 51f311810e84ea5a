//! Merges a version's inventory into a directory.

use super::Plan;
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_merge::{InventoryDiff, merge_inventories};
use metaroute_network::NetworkFiles;
use std::path::Path;

impl Plan {
    /// Updates the inventory in `directory` from `base`, if it was pulled before, to `target`.
    pub(super) fn add_inventory(
        &mut self,
        directory: &Path,
        base: Option<&NetworkFiles>,
        target: &NetworkFiles,
    ) -> anyhow::Result<()> {
        if !target.list_files().iter().any(|(name, _)| directory.join(name).exists()) {
            self.files
                .extend(target.list_files().iter().map(|&(name, text)| (directory.join(name), Some(text.to_owned()))));
            return Ok(());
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
                self.files.insert(directory.join(name), merged.map(str::to_owned));
            }
        }
        Ok(())
    }
}

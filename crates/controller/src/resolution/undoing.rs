//! Finds the versions with attached assertions that a change undoes, or that a rollback restores.

use std::collections::BTreeSet;

use metaroute_api::ApiResult;
use metaroute_merge::ChangeSet;
use metaroute_network::Network;
use metaroute_policy::Sources;
use metaroute_protocol::{AttachedAssertion, ReviewedRollback};

use super::Part;
use super::blame::find_item_changes;
use crate::history::{EditRecord, HistoryReader};
use crate::state::list_attached_versions;

/// How a change relates to the edit of an earlier version.
#[derive(Default)]
struct Undoing {
    /// It removes an item that the version added, or restores one that the version removed.
    reverses_item: bool,
    /// It adds an item that the version added, or removes one that the version removed.
    repeats_item: bool,
    /// It adds an item that the version did not remove.
    adds_other_item: bool,
    has_additions: bool,
    /// An item that the version added is in the result.
    keeps_addition: bool,
    /// An item that the version removed is not in the result.
    keeps_removal: bool,
}

impl Undoing {
    fn new(history: HistoryReader, earlier: &EditRecord, change: &EditRecord) -> ApiResult<Self> {
        let mut undoing = Self::default();
        undoing.add_part::<Sources>(history, earlier, change)?;
        undoing.add_part::<Network>(history, earlier, change)?;
        Ok(undoing)
    }

    fn add_part<P: Part>(
        &mut self,
        history: HistoryReader,
        earlier: &EditRecord,
        change: &EditRecord,
    ) -> ApiResult<()> {
        let [[added, removed], [new_added, new_removed]] =
            [earlier, change].map(|record| omit_moved_items(&P::select_edit(record.clone()).items.unwrap_or_default()));
        let hashes = Vec::from_iter(added.union(&removed).copied());
        let last_changes = find_item_changes::<P>(history, change.previous_version, &hashes)?;
        let is_present = |hash: &u64| {
            let was_present = last_changes.get(hash).is_some_and(|last| last.addition > last.removal);
            new_added.contains(hash) || (was_present && !new_removed.contains(hash))
        };
        self.reverses_item |= !added.is_disjoint(&new_removed) || !removed.is_disjoint(&new_added);
        self.repeats_item |= !added.is_disjoint(&new_added) || !removed.is_disjoint(&new_removed);
        self.adds_other_item |= !new_added.is_subset(&removed);
        self.has_additions |= !added.is_empty();
        self.keeps_addition |= added.iter().any(is_present);
        self.keeps_removal |= !removed.iter().all(is_present);
        Ok(())
    }

    /// A value that is replaced with a third one is not undone. The only entry of a list is, although the empty list, which is
    /// an item too, does not return while the list has later entries.
    fn is_complete(&self) -> bool {
        self.reverses_item
            && !self.keeps_addition
            && (!self.keeps_removal || (self.has_additions && !self.adds_other_item))
    }
}

fn omit_moved_items(ChangeSet { added, removed }: &ChangeSet) -> [BTreeSet<u64>; 2] {
    [added - removed, removed - added]
}

/// Sets the `attached_versions` of `change`. Returns the versions whose assertions it ends, and the assertions that it restores.
pub(super) fn update_attached_versions(
    history: HistoryReader,
    change: &mut EditRecord,
    rollback: Option<ReviewedRollback>,
) -> ApiResult<(Vec<u64>, Vec<AttachedAssertion>)> {
    let mut attached = list_attached_versions(&history.state.assertions);
    let (mut detached, mut restored) = (Vec::new(), Vec::new());
    for &version in &attached {
        let Some(earlier) = history.read_edit(version)? else { continue };
        let is_complete = Undoing::new(history, &earlier, change)?.is_complete();
        let has_only_policy = earlier.inventory.items.is_none_or(|items| items == ChangeSet::default());
        let is_rolled_back = rollback.is_some_and(|own| own.version < version && version <= own.base_version);
        detached.extend((is_complete || (has_only_policy && is_rolled_back)).then_some(version));
    }
    if let Some(target) = rollback.map(|rollback| rollback.version) {
        let in_force = history.read_edit(target)?.unwrap_or_default().attached_versions;
        for version in in_force.into_iter().chain([target]).filter(|version| !attached.contains(version)) {
            let texts = history.read_version(version)?.verdict.attached_assertions.clone();
            // An assertion that an admin has detached stays so, unless the rollback brings back the edit of its version.
            if let Some(earlier) = history.read_edit(version)?.filter(|_| !texts.is_empty())
                && Undoing::new(history, &earlier, change)?.repeats_item
            {
                restored.extend(texts.into_iter().map(|text| AttachedAssertion { version, text }));
            }
        }
    }
    attached.extend(restored.iter().map(|assertion| assertion.version));
    change.attached_versions = attached.into_iter().filter(|version| !detached.contains(version)).collect();
    Ok((detached, restored))
}

//! The two parts of a version that are edited and merged: the policy and the inventory.

use metaroute_api::{ApiError, ApiResult};
use metaroute_merge::{
    ChangeSet, Comparison, ElementFilter, InventoryDiff, Merge, find_common_addition, has_changed_files,
    merge_inventories, merge_policies,
};
use metaroute_network::{Network, NetworkError};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Blob, Checkout, SharedValue};

use crate::history::{EditRecord, HistoryReader, PartEdit, decode_blob};

pub(crate) trait Part: SharedValue {
    const NAME: &str;

    /// Returns `None` if `version` exists but this part of it was not stored.
    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>>;

    /// Identifies the content of this part of `version`.
    fn read_content_hash(history: HistoryReader, version: u64) -> ApiResult<String>;

    fn select_edit(record: EditRecord) -> PartEdit;

    fn select_checkout(base: &Base) -> Option<&Checkout>;

    fn has_edits(old: &Self, new: &Self) -> bool;

    /// Whether `new` is `old` without the unused files, as `pull` writes it.
    fn omits_only_unused_files(_old: &Self, _new: &Self) -> bool {
        false
    }

    fn compare_versions(old: &Self, new: &Self) -> Comparison;

    fn compare_filtered_versions(old: &Self, new: &Self, filter: ElementFilter) -> Comparison;

    /// See [`Comparison::from_renamed_sources`].
    fn compare_renamed_versions(_versions: [&Self; 2]) -> Option<Comparison> {
        None
    }

    /// Whether the change between `versions` moves an element to another file.
    fn has_moves(_versions: [&Self; 2]) -> bool {
        false
    }

    /// See [`Comparison::list_moved_removals`]. `changes` is the difference between the two `earlier_versions`.
    fn list_moved_removals(
        _history: HistoryReader,
        _contents: [&Self; 2],
        _changes: &ChangeSet,
        _earlier_versions: [u64; 2],
    ) -> ApiResult<Vec<Comparison>> {
        Ok(Vec::new())
    }

    /// See [`find_common_addition`]. Two authors often add the same row or set the same cell, so an inventory has none.
    fn find_common_addition(_bases: &[&Self], _contents: [&Self; 3]) -> Option<String> {
        None
    }

    fn merge_edits(base: &Self, local: &Self, deployed: &Self) -> Merge<Result<Self, NetworkError>>;

    fn require_blob(history: HistoryReader, version: u64) -> ApiResult<Blob> {
        Self::read_blob(history, version)?.ok_or_else(|| {
            ApiError::bad_input(format!(
                "the {} of version {version} was not stored: it predates release 0.3.0",
                Self::NAME
            ))
        })
    }
}

impl Part for Sources {
    const NAME: &str = "policy";

    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>> {
        history.read_policy(&history.read_version(version)?).map(Some)
    }

    fn read_content_hash(history: HistoryReader, version: u64) -> ApiResult<String> {
        Ok(history.read_version(version)?.source_hash)
    }

    fn select_edit(record: EditRecord) -> PartEdit {
        record.policy
    }

    fn select_checkout(base: &Base) -> Option<&Checkout> {
        base.policy_checkout.as_ref()
    }

    fn has_edits(old: &Self, new: &Self) -> bool {
        has_changed_files(&old.normalize_paths(), &new.normalize_paths())
    }

    fn omits_only_unused_files(old: &Self, new: &Self) -> bool {
        new.files.len() < old.files.len() && !Self::has_edits(&old.select_used_files(), new)
    }

    fn compare_versions(old: &Self, new: &Self) -> Comparison {
        Comparison::from_sources(&old.normalize_paths(), &new.normalize_paths())
    }

    fn compare_filtered_versions(old: &Self, new: &Self, filter: ElementFilter) -> Comparison {
        Comparison::from_filtered_sources(&old.normalize_paths(), &new.normalize_paths(), filter)
    }

    fn compare_renamed_versions([old, new]: [&Self; 2]) -> Option<Comparison> {
        Comparison::from_renamed_sources(&old.normalize_paths(), &new.normalize_paths())
    }

    fn has_moves([old, new]: [&Self; 2]) -> bool {
        !Comparison::list_move_origins([&old.normalize_paths(), &new.normalize_paths()]).is_empty()
    }

    fn list_moved_removals(
        history: HistoryReader,
        [old, new]: [&Self; 2],
        changes: &ChangeSet,
        earlier_versions: [u64; 2],
    ) -> ApiResult<Vec<Comparison>> {
        let [before, after] =
            earlier_versions.map(|version| decode_blob::<Self>(&Self::require_blob(history, version)?));
        let (before, after) = (before?, after?);
        let [old, new, before, after] = [old, new, &before, &after].map(Self::normalize_paths);
        Ok(Comparison::list_moved_removals([&old, &new], changes, [&before, &after]))
    }

    fn find_common_addition(bases: &[&Self], contents: [&Self; 3]) -> Option<String> {
        let bases = Vec::from_iter(bases.iter().map(|base| base.normalize_paths()));
        let [local, deployed, merged] = contents.map(Self::normalize_paths);
        find_common_addition(&bases, [&local, &deployed, &merged])
    }

    fn merge_edits(base: &Self, local: &Self, deployed: &Self) -> Merge<Result<Self, NetworkError>> {
        let [base, local, deployed] = [base, local, deployed].map(Self::normalize_paths);
        let Merge { result, conflicts } = merge_policies(&base, &local, &deployed);
        Merge { result: Ok(result), conflicts }
    }
}

impl Part for Network {
    const NAME: &str = "inventory";

    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>> {
        history.read_inventory(history.read_version(version)?.version)
    }

    fn read_content_hash(history: HistoryReader, version: u64) -> ApiResult<String> {
        Ok(format!("{:032x}", Self::require_blob(history, version)?.id().get_hash()))
    }

    fn select_edit(record: EditRecord) -> PartEdit {
        record.inventory
    }

    fn select_checkout(base: &Base) -> Option<&Checkout> {
        base.network_checkout.as_ref()
    }

    fn has_edits(old: &Self, new: &Self) -> bool {
        !InventoryDiff::compute(old, new).is_empty()
    }

    fn compare_versions(old: &Self, new: &Self) -> Comparison {
        Comparison::from_inventories(old, new)
    }

    fn compare_filtered_versions(old: &Self, new: &Self, filter: ElementFilter) -> Comparison {
        Comparison::from_filtered_inventories(old, new, filter)
    }

    fn merge_edits(base: &Self, local: &Self, deployed: &Self) -> Merge<Result<Self, NetworkError>> {
        let Merge { result, conflicts } = merge_inventories(base, local, deployed);
        Merge { result: result.network, conflicts }
    }
}

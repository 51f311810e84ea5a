//! The two parts of a version that are edited and merged: the policy and the inventory.

use metaroute_api::{ApiError, ApiResult};
use metaroute_merge::{
    InventoryDiff, ItemDiff, Merge, MergeVersions, has_changed_files, merge_inventories, merge_policies,
};
use metaroute_network::{Network, NetworkError};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Blob, Checkout, SharedValue};

use crate::history::{EditRecord, HistoryReader, PartEdit, PartKind};

pub(crate) trait Part: SharedValue {
    const KIND: PartKind;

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

    fn diff_items(old: &Self, new: &Self) -> ItemDiff;

    fn merge_edits(versions: MergeVersions<&Self>) -> Merge<Result<Self, NetworkError>>;

    fn require_blob(history: HistoryReader, version: u64) -> ApiResult<Blob> {
        Self::read_blob(history, version)?.ok_or_else(|| {
            ApiError::bad_input(format!(
                "the {} of version {version} was not stored: it predates release 0.3.0",
                Self::KIND
            ))
        })
    }
}

impl Part for Sources {
    const KIND: PartKind = PartKind::Policy;

    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>> {
        history.read_policy(&*history.read_version(version)?).map(Some)
    }

    fn read_content_hash(history: HistoryReader, version: u64) -> ApiResult<String> {
        Ok(history.read_version(version)?.source_hash.clone())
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

    fn diff_items(old: &Self, new: &Self) -> ItemDiff {
        ItemDiff::from_sources(&old.normalize_paths(), &new.normalize_paths())
    }

    fn merge_edits(versions: MergeVersions<&Self>) -> Merge<Result<Self, NetworkError>> {
        let Merge { result, conflicts } =
            merge_policies(versions.map(Self::normalize_paths).as_ref().map(AsRef::as_ref));
        Merge { result: Ok(result), conflicts }
    }
}

impl Part for Network {
    const KIND: PartKind = PartKind::Inventory;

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

    fn diff_items(old: &Self, new: &Self) -> ItemDiff {
        ItemDiff::from_inventories(old, new)
    }

    fn merge_edits(versions: MergeVersions<&Self>) -> Merge<Result<Self, NetworkError>> {
        let Merge { result, conflicts } = merge_inventories(versions);
        Merge { result: result.network, conflicts }
    }
}

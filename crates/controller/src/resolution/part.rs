//! The two parts of a version that are edited and merged: the policy and the inventory.

use std::ops::RangeInclusive;

use metaroute_api::{ApiError, ApiResult};
use metaroute_merge::{Comparison, InventoryDiff, Merge, has_changed_files, merge_inventories, merge_sources};
use metaroute_network::{Network, NetworkError};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Blob, Checkout, SharedValue};

use crate::history::{EditRecord, HistoryReader, PartEdit, format_edit_key};

pub(crate) trait Part: SharedValue {
    const NAME: &str;

    /// Returns `None` if `version` exists but this part of it was not stored.
    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>>;

    fn select_edit(record: EditRecord) -> PartEdit;

    fn select_checkout(base: &Base) -> Option<&Checkout>;

    fn has_edits(old: &Self, new: &Self) -> bool;

    fn compare_versions(old: &Self, new: &Self) -> Comparison;

    fn merge_edits(base: &Self, local: &Self, deployed: &Self) -> Merge<Result<Self, NetworkError>>;

    fn require_blob(history: HistoryReader, version: u64) -> ApiResult<Blob> {
        Self::read_blob(history, version)?.ok_or_else(|| {
            ApiError::bad_input(format!(
                "the {} of version {version} was not stored: it predates release 0.3.0",
                Self::NAME
            ))
        })
    }

    /// Returns what the files of `checkout` were when they were last pulled or deployed, and that version.
    fn read_checkout(history: HistoryReader, newest: u64, checkout: &Checkout) -> ApiResult<(u64, Blob)> {
        let is_own = |_: &str, edit: &PartEdit| edit.checkout.as_ref().is_some_and(|(id, _)| *id == checkout.id);
        match Self::find_submission(history, checkout.version..=newest, is_own)? {
            Some(submission) => Ok(submission),
            None => Ok((checkout.version, Self::require_blob(history, checkout.version)?)),
        }
    }

    /// Returns the last submission from a checkout, after the start of `versions`, whose author and edit satisfy `is_match`.
    fn find_submission(
        history: HistoryReader,
        versions: RangeInclusive<u64>,
        is_match: impl Fn(&str, &PartEdit) -> bool,
    ) -> ApiResult<Option<(u64, Blob)>> {
        let mut version = *versions.end();
        while version > *versions.start()
            && let Some(record) = history.read_json::<EditRecord>(&format_edit_key(version))?
        {
            let (author, previous_version, edit) =
                (record.author.clone(), record.previous_version, Self::select_edit(record));
            if let Some((_, submitted)) = edit.checkout.as_ref().filter(|_| is_match(&author, &edit)) {
                return Ok(Some((version, history.read_content(*submitted)?)));
            }
            version = previous_version;
        }
        Ok(None)
    }
}

impl Part for Sources {
    const NAME: &str = "policy";

    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>> {
        history.read_policy(&history.read_version(version)?).map(Some)
    }

    fn select_edit(record: EditRecord) -> PartEdit {
        record.policy
    }

    fn select_checkout(base: &Base) -> Option<&Checkout> {
        base.policy_checkout.as_ref()
    }

    fn has_edits(old: &Self, new: &Self) -> bool {
        has_changed_files(old, new)
    }

    fn compare_versions(old: &Self, new: &Self) -> Comparison {
        Comparison::from_sources(old, new)
    }

    fn merge_edits(base: &Self, local: &Self, deployed: &Self) -> Merge<Result<Self, NetworkError>> {
        let Merge { result, conflicts } = merge_sources(base, local, deployed);
        Merge { result: Ok(result), conflicts }
    }
}

impl Part for Network {
    const NAME: &str = "inventory";

    fn read_blob(history: HistoryReader, version: u64) -> ApiResult<Option<Blob>> {
        history.read_inventory(history.read_version(version)?.version)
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

    fn merge_edits(base: &Self, local: &Self, deployed: &Self) -> Merge<Result<Self, NetworkError>> {
        let Merge { result, conflicts } = merge_inventories(base, local, deployed);
        Merge { result: result.network, conflicts }
    }
}

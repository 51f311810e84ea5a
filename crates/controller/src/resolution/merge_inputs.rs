//! The check of a merge as a message, for a controller that has the same history.

use std::sync::Arc;

use metaroute_api::{ApiError, ApiResult};
use metaroute_merge::{MergeChecker, MergeVersions};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile_uncached};
use metaroute_protocol::{BlobId, PolicyEdit};
use serde::{Deserialize, Serialize};

use super::MergedEdit;
use super::proof::run_in_parallel;
use crate::history::{HistoryReader, decode_blob};

/// The four versions of a policy, as edits of stored ones. It is sent in JSON.
#[derive(Serialize, Deserialize)]
pub struct MergeInputs {
    base: BlobId,
    /// An edit of `base`.
    local: PolicyEdit,
    committed: BlobId,
    /// Both are edits of `committed`. A rollout is merged into those that are queued before it.
    deployed: PolicyEdit,
    merged: PolicyEdit,
    inventory: Option<BlobId>,
}

impl MergedEdit {
    /// Returns `None` if the merge needs no check, or if no version is committed.
    pub(crate) fn describe_merge(&self, history: HistoryReader) -> ApiResult<Option<MergeInputs>> {
        let (Some(merge), Some(committed)) = (&self.unchecked_merge, history.state.get_committed_policy()) else {
            return Ok(None);
        };
        let (base, committed_sources) = (&merge.base, decode_blob::<Sources>(&committed)?);
        let compute_edit = |new| PolicyEdit::compute(history.state.get_committed_version(), &committed_sources, new);
        Ok(Some(MergeInputs {
            base: base.content.load_blob().id(),
            local: PolicyEdit::compute(base.version, base.content.load_value()?, merge.submitted.load_value()?),
            committed: committed.id(),
            deployed: compute_edit(&self.old_policy),
            merged: compute_edit(self.policy.load_value()?),
            inventory: merge.inventory.as_ref().map(|inventory| inventory.load_blob().id()),
        }))
    }
}

impl MergeInputs {
    /// Fails unless the merge is right. It also fails if `history` lacks one of the blobs.
    pub(crate) fn check_merge(self, history: HistoryReader) -> ApiResult<()> {
        let [base, committed] =
            [self.base, self.committed].map(|id| decode_blob::<Sources>(&history.read_content(id)?));
        let (base, committed) = (base?, committed?);
        let apply_edit = |edit: PolicyEdit, old| edit.apply(old).map_err(ApiError::internal);
        let (local, deployed) = (apply_edit(self.local, &base)?, apply_edit(self.deployed, &committed)?);
        let merged = apply_edit(self.merged, &committed)?;
        let network: Option<Arc<Network>> =
            self.inventory.map(|id| history.read_content(id)?.decode_arc().map_err(ApiError::internal)).transpose()?;
        let (merged, checker) = run_in_parallel(
            || compile_uncached(&merged),
            || MergeChecker::compile(MergeVersions { base: &base, local: &local, deployed: &deployed }),
        )?;
        let (merged, checker) =
            (merged.map_err(ApiError::internal)?, checker.map_err(|_| ApiError::internal("a version has an error"))?);
        checker.map_or(Ok(()), |checker| checker.check_merge(&merged, network.as_deref()).map_err(ApiError::bad_input))
    }
}

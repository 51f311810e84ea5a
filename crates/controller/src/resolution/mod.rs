//! Turns a submitted edit into the policy and inventory that the gate judges against the newest version.

mod part;
mod rebase;
mod reversals;

use std::collections::BTreeMap;
use std::sync::Arc;

use metaroute_api::{ApiError, ApiResult, ErrorKind, check_policy, describe_incompatibility};
use metaroute_merge::{InventoryDiff, SourceDiff};
use metaroute_network::Network;
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Blob, BlobId, Bytes, Verdict, VerdictState};
pub(crate) use part::Part;
use rebase::Rebased;
use reversals::Reversal;

use crate::history::{EditRecord, HistoryReader, decode_blob, format_edit_key, format_inventory_key};
use crate::state::encode_json;

/// A change as it was submitted. Without a policy or an inventory, the newest is kept.
#[derive(Clone, Debug, Default)]
pub(crate) struct Edit {
    pub(crate) author: String,
    pub(crate) policy: Option<Blob>,
    /// The result of checking `policy`.
    pub(crate) check: Verdict,
    pub(crate) inventory: Option<Blob>,
    pub(crate) rollback_version: Option<u64>,
    pub(crate) rollback_inventory: bool,
    pub(crate) base: Base,
    /// The edit must need no merge. Without `base`, this is its base.
    pub(crate) expected_version: Option<u64>,
    /// The policy of a queued rollout, to merge into instead of the newest.
    pub(crate) queued_policy: Option<Blob>,
    pub(crate) is_dry_run: bool,
}

/// An edit, applied to the newest version.
#[derive(Debug)]
pub(crate) struct Resolution {
    pub(crate) policy: Arc<Sources>,
    pub(crate) policy_blob: Blob,
    /// Empty for a dry run.
    pub(crate) source_hash: String,
    /// `None` keeps the newest.
    pub(crate) inventory: Option<Blob>,
    /// `passed` if the dry run may start.
    pub(crate) verdict: Verdict,
    /// What a commit must archive besides the record of the version.
    records: BTreeMap<String, Bytes>,
    edit: EditRecord,
}

impl Resolution {
    /// Lists the archive records for a commit as `version`, which runs on `inventory`.
    pub(crate) fn list_records(
        &self,
        version: u64,
        previous_version: u64,
        inventory: BlobId,
    ) -> impl Iterator<Item = (String, Bytes)> {
        let edit = (format_edit_key(version), encode_json(&EditRecord { previous_version, ..self.edit.clone() }));
        self.records.clone().into_iter().chain([edit, (format_inventory_key(version), encode_json(&inventory))])
    }
}

impl Edit {
    /// Merges, proves and diffs, which may take seconds. `newest` is 0 before the first version.
    pub(crate) fn resolve_against(&self, history: HistoryReader, newest: u64) -> ApiResult<Resolution> {
        let (submitted_policy, submitted_inventory) = self.read_submitted(history)?;
        let read_newest = || (newest > 0).then(|| Sources::require_blob(history, newest));
        let old_policy = self.queued_policy.clone().map(Ok).or_else(read_newest).transpose()?;
        let old_inventory = history.read_inventory(newest)?;
        let mut policy =
            self.rebase_part::<Sources>(history, newest, submitted_policy.as_ref(), old_policy.as_ref())?;
        let mut inventory =
            self.rebase_part::<Network>(history, newest, submitted_inventory.as_ref(), old_inventory.as_ref())?;
        // A client sends a pulled inventory with its policy whenever the files may have changed.
        if self.policy.is_some()
            && inventory.edit.checkout.is_some()
            && !inventory.is_edited
            && inventory.refusal.is_none()
        {
            inventory = Rebased::default();
        }
        let merge_base_version = policy.merge_base_version.or(inventory.merge_base_version);
        if let Some(version) = merge_base_version
            && [&policy, &inventory].iter().all(|part| !part.is_edited && part.refusal.is_none())
        {
            *(if self.is_dry_run { &mut policy.warning } else { &mut policy.refusal }) = Some(format!(
                "the files have no edit since their base, version {version}, so a rollout would keep version {newest} as it is. \
                 To deploy them in its place, pass `--base-version {newest}`, or use `rollback`."
            ));
        }
        let policy_blob = policy.blob.clone().or(old_policy.clone()).ok_or_else(|| ApiError::internal("no policy"))?;
        let sources: Arc<Sources> = decode_blob(&policy_blob)?;
        let old_sources: Sources = old_policy.as_ref().map(decode_blob).transpose()?.unwrap_or_default();
        if self.policy.is_some() && policy.refusal.is_none() {
            policy.refusal = describe_unused_edit(&old_sources, &sources);
        }

        let mut verdict = Verdict {
            base_version: newest,
            merge_base_version,
            reversals: policy.reversals.iter().chain(&inventory.reversals).map(Reversal::format_summary).collect(),
            source_diff: Some(SourceDiff::compute(&old_sources, &sources)),
            inventory_diff: Some(diff_inventories(old_inventory.as_ref(), inventory.blob.as_ref())?),
            rollback_version: self.rollback_version,
            request_id: self.check.request_id.clone(),
            ..self.check_result(
                history,
                newest,
                Some(&*sources).filter(|_| policy.blob != submitted_policy),
                [&policy, &inventory],
            )?
        };
        if newest > 0 && verdict.state == VerdictState::Passed {
            verdict.incompatibility = describe_incompatibility(&sources, &old_sources)?;
            verdict.is_compatible = verdict.incompatibility.is_none();
        }
        verdict.report.warnings.extend([&policy, &inventory].iter().filter_map(|part| part.warning.clone()));
        if let Some(version) = self.rollback_version.filter(|_| inventory.blob.is_none()) {
            verdict.report.warnings.extend(describe_kept_inventory(history, version, old_inventory.as_ref())?);
        }

        let (mut records, mut source_hash) = (BTreeMap::new(), String::new());
        if !self.is_dry_run && verdict.state == VerdictState::Passed {
            source_hash = sources.compute_hash();
            let checked_out = [(&submitted_policy, &policy), (&submitted_inventory, &inventory)];
            let checked_out =
                checked_out.into_iter().filter(|(_, part)| part.edit.checkout.is_some()).map(|(blob, _)| blob);
            for blob in
                [&policy.blob, &inventory.blob, &old_policy, &old_inventory].into_iter().chain(checked_out).flatten()
            {
                history.add_content(blob, &mut records)?;
            }
            // Database formats 1 and 2 have this inventory only in the state, which the commit replaces.
            records.extend(old_inventory.map(|blob| (format_inventory_key(newest), encode_json(&blob.id()))));
        }
        let edit = EditRecord {
            author: self.author.clone(),
            previous_version: newest,
            policy: policy.edit,
            inventory: inventory.edit,
        };
        Ok(Resolution { policy: sources, policy_blob, source_hash, inventory: inventory.blob, verdict, records, edit })
    }

    /// Returns the policy and the inventory that were submitted, or that the rollback restores.
    fn read_submitted(&self, history: HistoryReader) -> ApiResult<(Option<Blob>, Option<Blob>)> {
        let policy = self.rollback_version.map(|version| Sources::require_blob(history, version)).transpose()?;
        let inventory_version = self.rollback_version.filter(|_| self.rollback_inventory);
        let inventory = inventory_version.map(|version| Network::require_blob(history, version)).transpose()?;
        Ok((policy.or(self.policy.clone()), inventory.or(self.inventory.clone())))
    }

    /// Returns the verdict before the dry run. `merged` is the policy, if it differs from the one that was proved.
    fn check_result(
        &self,
        history: HistoryReader,
        newest: u64,
        merged: Option<&Sources>,
        parts: [&Rebased; 2],
    ) -> ApiResult<Verdict> {
        let mut check = self.check.clone();
        if self.policy.is_none() {
            let Verdict { policy_name, properties, .. } =
                history.read_version(self.rollback_version.unwrap_or(newest))?.verdict;
            check = Verdict { state: VerdictState::Passed, policy_name, properties, ..check };
        }
        let reason = match (parts.iter().find_map(|part| part.refusal.clone()), merged) {
            _ if check.state != VerdictState::Passed => return Ok(check),
            (None, None) => return Ok(check),
            (Some(reason), _) => reason,
            (None, Some(sources)) => match check_policy(sources) {
                Err(error) if error.kind == ErrorKind::BadInput => {
                    let newest = history.read_version(newest)?.describe_version();
                    format!(
                        "merged into {newest}, the policy does not compile; `pull` writes the merged files\n{}",
                        error.message
                    )
                }
                result => return result.map(|(_, verdict)| verdict),
            },
        };
        Ok(Verdict { state: VerdictState::Refused, reason: Some(reason), ..check })
    }
}

/// Returns the reason to refuse `new` if it changes a file that it does not use.
fn describe_unused_edit(old: &Sources, new: &Sources) -> Option<String> {
    let changed = new.files.iter().filter(|&(name, text)| old.files.get(name).is_some_and(|old_text| old_text != text));
    let name = new.find_unused_file(changed.map(|(name, _)| name.as_str()).collect())?;
    Some(format!("the policy no longer uses {name}, so the edit of that file would have no effect"))
}

fn diff_inventories(old: Option<&Blob>, new: Option<&Blob>) -> ApiResult<InventoryDiff> {
    Ok(match (old, new) {
        (None, Some(new)) => InventoryDiff::from_initial(&decode_blob(new)?),
        (Some(old), Some(new)) if old.id() != new.id() => {
            InventoryDiff::compute(&decode_blob(old)?, &decode_blob(new)?)
        }
        _ => InventoryDiff::default(),
    })
}

/// Returns the warning for a rollback to `version` that keeps the `newest` inventory.
fn describe_kept_inventory(history: HistoryReader, version: u64, newest: Option<&Blob>) -> ApiResult<Option<String>> {
    let Some(inventory) = history.read_inventory(version)? else {
        return Ok(Some(format!("the inventory of version {version} was not stored, and may differ from the newest")));
    };
    let diff = Some(diff_inventories(Some(&inventory), newest)?).filter(|diff| !diff.is_empty());
    Ok(diff.map(|diff| {
        format!("the inventory differs from that of version {version} ({diff}); `--inventory` restores it too")
    }))
}

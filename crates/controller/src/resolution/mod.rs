//! Turns a submitted edit into the policy and inventory that the gate judges against the newest version.

mod checkout;
mod content;
mod part;
mod proof;
mod rebase;
mod reversals;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub(crate) use checkout::{CheckoutBases, is_personal_token};
pub(crate) use content::Content;
use metaroute_api::{ApiError, ApiResult};
use metaroute_merge::{InventoryDiff, rename_root};
use metaroute_network::Network;
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Blob, Verdict};
pub(crate) use part::Part;
pub(crate) use proof::{MergedEdit, Resolution};
use rebase::{Rebased, describe_unexpected_base};
use reversals::Reversal;

use crate::history::{EditRecord, HistoryReader};

/// A change as it was submitted. Without a policy or an inventory, the newest is kept.
#[derive(Clone, Debug, Default)]
pub(crate) struct Edit {
    pub(crate) author: String,
    pub(crate) message: String,
    pub(crate) time: Option<String>,
    pub(crate) request_id: Option<String>,
    pub(crate) policy: Option<Content<Sources>>,
    /// The result of checking `policy`, if that was done.
    pub(crate) check: Option<Verdict>,
    pub(crate) inventory: Option<Content<Network>>,
    pub(crate) rollback_version: Option<u64>,
    pub(crate) rollback_inventory: bool,
    /// The result must have the content of `rollback_version`.
    pub(crate) requires_exact_rollback: bool,
    pub(crate) base: Base,
    /// The edit must need no merge. Without `base`, this is its base.
    pub(crate) expected_version: Option<u64>,
    /// The policy of a queued rollout, to merge into instead of the newest.
    pub(crate) queued_policy: Option<Blob>,
    pub(crate) is_dry_run: bool,
}

impl Edit {
    /// The first step of a resolution. `newest` is 0 before the first version.
    pub(crate) fn merge_into(self, history: HistoryReader, newest: u64) -> ApiResult<MergedEdit> {
        let inventory_version = self.rollback_version.filter(|_| self.rollback_inventory);
        let submitted_policy = read_part(history, self.rollback_version)?.or(self.policy.clone());
        let submitted_inventory = read_part(history, inventory_version)?.or(self.inventory.clone());
        let old_policy = match &self.queued_policy {
            Some(queued) => Some(queued.clone().into()),
            None => read_part(history, (newest > 0).then_some(newest))?,
        };
        let old_inventory = history.read_inventory(newest)?.map(Content::from);
        let mut policy =
            self.rebase_part::<Sources>(history, newest, submitted_policy.as_ref(), old_policy.as_ref())?;
        let mut inventory =
            self.rebase_part::<Network>(history, newest, submitted_inventory.as_ref(), old_inventory.as_ref())?;
        if let (None, Some(deployed)) = (&submitted_inventory, &old_inventory) {
            inventory.refusal = self.check_omitted_inventory(history, newest, deployed)?;
        }
        if policy.refusal.is_none() && inventory.refusal.is_none() {
            let reason = self.check_unedited_parts(history, newest, &policy, &inventory, old_inventory.as_ref())?;
            let field = if self.is_dry_run { &mut policy.warning } else { &mut policy.refusal };
            *field = reason.or(field.take());
        }
        // A client sends a pulled inventory with its policy whenever the files may have changed.
        if self.policy.is_some()
            && self.base.network_checkout.is_some()
            && newest > 0
            && !inventory.is_edited
            && inventory.refusal.is_none()
        {
            inventory = Rebased { edit: inventory.edit, ..Rebased::default() };
        }
        let merge_base_version = policy.merge_base_version.or(inventory.merge_base_version);
        let old_sources = old_policy.as_ref().map(Content::load_value).transpose()?.cloned().unwrap_or_default();
        let merged_policy = policy.content.or(old_policy).ok_or_else(|| ApiError::internal("no policy"))?;
        let merged_policy = self.restore_root_name(&old_sources, &merged_policy)?.unwrap_or(merged_policy);
        let is_renamed = match &self.policy {
            Some(submitted) => submitted.load_value()?.root != merged_policy.load_value()?.root,
            None => false,
        };
        if self.policy.is_some() && policy.refusal.is_none() {
            policy.refusal = describe_unused_edit(&old_sources, merged_policy.load_value()?);
        }

        let mut summary = Verdict {
            base_version: newest,
            merge_base_version,
            reversals: policy
                .reversals
                .iter()
                .chain(&inventory.reversals)
                .filter_map(Reversal::format_summary)
                .collect(),
            inventory_diff: Some(diff_inventories(old_inventory.as_ref(), inventory.content.as_ref())?),
            rollback_version: self.rollback_version,
            request_id: self.request_id.clone(),
            author: self.author.clone(),
            message: self.message.clone(),
            time: self.time.clone(),
            ..Verdict::default()
        };
        summary.report.warnings.extend(policy.warning.into_iter().chain(inventory.warning));
        if self.policy.is_some() {
            summary.report.warnings.extend(describe_new_hidden_file(&old_sources, merged_policy.load_value()?));
        }
        if let Some(version) = self.rollback_version.filter(|_| inventory.content.is_none()) {
            summary.report.warnings.extend(describe_kept_inventory(history, version, old_inventory.as_ref())?);
        }
        let is_merged =
            is_renamed || !submitted_policy.map_or(Ok(true), |submitted| submitted.is_equal(&merged_policy))?;
        let mut refusal = policy.refusal.or(inventory.refusal);
        if let Some(version) = self.rollback_version.filter(|_| self.requires_exact_rollback && refusal.is_none()) {
            let result = inventory.content.as_ref().or(old_inventory.as_ref());
            refusal = describe_inexact_rollback(history, version, is_merged, result)?;
        }
        Ok(MergedEdit {
            is_merged,
            policy: merged_policy,
            old_policy: old_sources,
            inventory: inventory.content.map(|inventory| inventory.load_blob().clone()),
            refusal,
            summary,
            record: EditRecord {
                author: self.author.clone(),
                previous_version: newest,
                policy: policy.edit,
                inventory: inventory.edit,
            },
            edit: self,
        })
    }

    /// Returns `merged` with the name of the root file of `deployed`, if the request keeps that name and has another.
    fn restore_root_name(&self, deployed: &Sources, merged: &Content<Sources>) -> ApiResult<Option<Content<Sources>>> {
        let name = deployed.root.rsplit('/').next().unwrap_or_default();
        if !self.base.keeps_root_name || self.policy.is_none() || name.is_empty() {
            return Ok(None);
        }
        Ok(rename_root(&merged.load_value()?.normalize_paths(), name).map(|renamed| Arc::new(renamed).into()))
    }

    /// A client omits an inventory that equals its recorded base. Returns the reason for a refusal if it has another
    /// possible base, because that inventory may then be the reversal of a deployed edit.
    fn check_omitted_inventory(
        &self,
        history: HistoryReader,
        newest: u64,
        deployed: &Content<Network>,
    ) -> ApiResult<Option<String>> {
        let Some(checkout) = &self.base.network_checkout else { return Ok(None) };
        let author = self.base.is_network_rewritten.then_some(&*self.author);
        let bases = CheckoutBases::<Network>::find(history, newest, checkout, author)?;
        if bases.list_other_bases().next().is_none() {
            return Ok(None);
        }
        bases.describe_ambiguity(history, [&bases.read_base(history)?.1.into(), deployed, deployed])
    }

    /// Returns the reason for a refusal if a part has no edit and is older than version `newest`, and either the other part
    /// has no edit or the request must need no merge.
    fn check_unedited_parts(
        &self,
        history: HistoryReader,
        newest: u64,
        policy: &Rebased<Sources>,
        inventory: &Rebased<Network>,
        newest_inventory: Option<&Content<Network>>,
    ) -> ApiResult<Option<String>> {
        let is_edited = policy.is_edited || inventory.is_edited;
        if is_edited && self.expected_version.is_none() {
            return Ok(None);
        }
        let policy_version = policy.merge_base_version.filter(|_| !policy.is_edited);
        let inventory_version = match (&self.base.network_checkout, newest_inventory) {
            (Some(checkout), Some(deployed)) if inventory.content.is_none() && self.base.base_version.is_none() => {
                let (version, base) =
                    CheckoutBases::<Network>::find(history, newest, checkout, None)?.read_base(history)?;
                (!deployed.is_equal(&base.into())?).then_some(version)
            }
            _ => inventory.merge_base_version.filter(|_| !inventory.is_edited),
        };
        if is_edited {
            return Ok((policy_version.map(|version| describe_unexpected_base::<Sources>(version, newest)))
                .or(inventory_version.map(|version| describe_unexpected_base::<Network>(version, newest))));
        }
        let network_flag =
            if inventory_version.is_some() && self.policy.is_some() { " --network DIR/network" } else { "" };
        Ok(policy_version.or(inventory_version).map(|version| {
            if let Some(target) = self.rollback_version {
                let (parts, advice) = match self.rollback_inventory {
                    true => ("policy and inventory", ""),
                    false => ("policy", " To undo a change of the inventory, pass `--inventory`."),
                };
                return format!(
                    "versions {target} and {version} have the same {parts}, so the rollback would keep version {newest} \
                     as it is.{advice}"
                );
            }
            format!(
                "the files have no edit since their base, version {version}, so a rollout would keep version {newest} as it is. \
                 To deploy them in its place, pass `--base-version {newest}{network_flag}`, or use `rollback`."
            )
        }))
    }
}

fn read_part<P: Part>(history: HistoryReader, version: Option<u64>) -> ApiResult<Option<Content<P>>> {
    version.map(|version| Ok(P::require_blob(history, version)?.into())).transpose()
}

/// Returns the reason to refuse `new` if it changes a file that it does not use.
fn describe_unused_edit(old: &Sources, new: &Sources) -> Option<String> {
    let changed = new.files.iter().filter(|&(name, text)| old.files.get(name).is_some_and(|old_text| old_text != text));
    let name = new.list_unused_files(changed.map(|(name, _)| name.as_str()).collect()).pop_first()?;
    Some(format!("the policy no longer uses {name}, so the edit of that file would have no effect"))
}

fn diff_inventories(old: Option<&Content<Network>>, new: Option<&Content<Network>>) -> ApiResult<InventoryDiff> {
    Ok(match (old, new) {
        (None, Some(new)) => InventoryDiff::from_initial(new.load_value()?),
        (Some(old), Some(new)) if old.load_blob().id() != new.load_blob().id() => {
            InventoryDiff::compute(old.load_value()?, new.load_value()?)
        }
        _ => InventoryDiff::default(),
    })
}

/// Returns the reason to refuse a rollback whose result differs from `version`, and so may never have been deployed.
/// Demands do not count, because they are measurements.
fn describe_inexact_rollback(
    history: HistoryReader,
    version: u64,
    has_other_policy: bool,
    inventory: Option<&Content<Network>>,
) -> ApiResult<Option<String>> {
    let stored = history.read_inventory(version)?.map(Content::from);
    let diff = InventoryDiff { demands: Default::default(), ..diff_inventories(stored.as_ref(), inventory)? };
    let part = if has_other_policy { Sources::NAME } else { Network::NAME };
    Ok((has_other_policy || !diff.is_empty()).then(|| {
        format!(
            "`--allow assertion` needs `admin`, because the resulting {part} is not that of version {version}. \
             `rollback {version} --inventory`, with no `--base-version`, restores that version exactly."
        )
    }))
}

/// Returns the warning for a rollback to `version` that keeps the `newest` inventory.
fn describe_kept_inventory(
    history: HistoryReader,
    version: u64,
    newest: Option<&Content<Network>>,
) -> ApiResult<Option<String>> {
    let Some(inventory) = history.read_inventory(version)? else {
        return Ok(Some(format!("the inventory of version {version} was not stored, and may differ from the newest")));
    };
    let diff = Some(diff_inventories(Some(&inventory.into()), newest)?).filter(|diff| !diff.is_empty());
    Ok(diff.map(|diff| {
        format!("the inventory differs from that of version {version} ({diff}); `--inventory` restores it too")
    }))
}

/// Returns a warning if `policy` has a file with a hidden path that `old_policy` lacks.
fn describe_new_hidden_file(old_policy: &Sources, policy: &Sources) -> Option<String> {
    let is_hidden = |name: &str| name.split('/').any(|part| part.starts_with('.') && !matches!(part, "." | ".."));
    let name = policy.files.keys().find(|name| is_hidden(name) && !old_policy.files.contains_key(*name))?;
    Some(format!(
        "`pull` cannot write {name}, because its path is hidden. Use a path with no name that starts with `.`."
    ))
}

//! Turns a submitted edit into the policy and inventory that the gate judges against the newest version.

mod base;
mod blame;
mod content;
mod emergency;
mod merge_inputs;
mod part;
mod proof;
mod rebase;
mod refusal;
#[cfg(test)]
mod tests;
mod undoing;

use std::sync::Arc;

pub(crate) use base::{ResolvedBase, find_pending_request};
pub(crate) use content::Content;
use itertools::{EitherOrBoth, Itertools};
pub use merge_inputs::MergeInputs;
use metaroute_api::{ApiError, ApiResult};
use metaroute_merge::{InventoryDiff, rename_root};
use metaroute_network::Network;
use metaroute_policy::Sources;
use metaroute_protocol::{Authorization, Base, Blob, ReviewedRollback, Right, Verdict};
pub(crate) use part::Part;
use proof::UncheckedMerge;
pub(crate) use proof::{MergedEdit, Resolution, VersionRecords, run_in_parallel};
use rebase::Rebased;
pub(crate) use refusal::Refusal;

use crate::history::{EditRecord, HistoryReader, PartKind};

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
    pub(crate) authorization: Option<Authorization>,
    pub(crate) attached_assertions: Vec<String>,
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
        let mut policy = match submitted_policy.as_ref().zip(old_policy.as_ref()) {
            Some((submitted, deployed)) => {
                self.rebase_part(history, newest, self.find_base(history, newest)?, submitted, deployed)?
            }
            None => Rebased::new(submitted_policy.clone()),
        };
        let mut inventory = match &old_inventory {
            Some(deployed) => self.rebase_inventory(history, newest, submitted_inventory.as_ref(), deployed)?,
            None => Rebased::new(submitted_inventory),
        };
        self.record_submission(self.policy.as_ref(), &mut policy.edit);
        self.record_submission(self.inventory.as_ref(), &mut inventory.edit);

        let old_sources = old_policy.as_ref().map(Content::load_value).transpose()?.cloned().unwrap_or_default();
        let merged_policy = policy.content.take().or(old_policy).ok_or_else(|| ApiError::internal("no policy"))?;
        let merged_policy = self.restore_root_name(&old_sources, &merged_policy)?.unwrap_or(merged_policy);
        let is_renamed = match &self.policy {
            Some(submitted) => submitted.load_value()?.root != merged_policy.load_value()?.root,
            None => false,
        };
        let is_merged = is_renamed
            || !submitted_policy.as_ref().map_or(Ok(true), |submitted| submitted.is_equal(&merged_policy))?;
        let result_inventory = inventory.content.clone().or(old_inventory.clone());

        let mut refusals = Vec::from_iter(self.check_superseded::<Sources>(history, newest)?);
        refusals.extend(self.check_superseded::<Network>(history, newest)?);
        refusals.extend(policy.refusal.take().into_iter().chain(inventory.refusal.take()));
        refusals.extend(self.check_unedited_parts(newest, &policy, &inventory));
        refusals.extend(self.check_emergency(history, newest)?);
        let get_root_name = |sources: &Sources| sources.root.rsplit('/').next().map(str::to_owned);
        let has_parent_content = newest > 0
            && get_root_name(&old_sources) == get_root_name(merged_policy.load_value()?)
            && !Sources::has_edits(&old_sources, merged_policy.load_value()?);
        let mut warnings = [std::mem::take(&mut policy.warnings), std::mem::take(&mut inventory.warnings)].concat();
        if self.policy.is_some() {
            refusals.extend(check_unused_files(&old_sources, merged_policy.load_value()?));
            warnings.extend(describe_new_hidden_file(&old_sources, merged_policy.load_value()?));
        }
        if let Some(version) = self.rollback_version {
            if self.requires_exact_rollback {
                refusals.extend(check_exact_rollback(history, version, is_merged, result_inventory.as_ref())?);
            }
            if inventory.content.is_none() {
                warnings.extend(describe_kept_inventory(history, version, old_inventory.as_ref())?);
            }
        }
        if self.is_dry_run {
            // These concern only a rollout. A token that cannot deploy reviews files that another one will deploy.
            let is_review =
                history.state.tokens.values().any(|token| token.name == self.author && token.right < Right::Deploy);
            refusals.retain(|refusal| !(is_review && matches!(refusal, Refusal::NoBase { .. })));
            let deferred =
                refusals.extract_if(.., |refusal| matches!(refusal, Refusal::NoBase { .. } | Refusal::NoEdit { .. }));
            warnings.extend(deferred.collect::<Vec<_>>().first().map(Refusal::to_string));
        }

        let mut record = EditRecord {
            author: self.author.clone(),
            previous_version: newest,
            root: Some(merged_policy.load_value()?.root.clone()),
            policy: std::mem::take(&mut policy.edit),
            inventory: std::mem::take(&mut inventory.edit),
            attached_versions: Vec::new(),
        };
        let base_version = self.base.base_version.unwrap_or(newest);
        let rollback = self.rollback_version.map(|version| ReviewedRollback { version, base_version });
        let rollback = rollback.or_else(|| self.authorization.as_ref()?.rollback);
        let (detached_versions, restored_assertions) =
            undoing::update_attached_versions(history, &mut record, rollback)?;
        let mut summary = Verdict {
            detached_versions,
            restored_assertions,
            attached_assertions: self.attached_assertions.clone(),
            authorization: self.authorization.clone(),
            base_version: newest,
            merge_base_version: (policy.get_outdated_version())
                .or(inventory.get_outdated_version().filter(|_| inventory.content.is_some())),
            reversals: [policy.reversals, inventory.reversals].concat(),
            inventory_diff: Some(diff_inventories(old_inventory.as_ref(), inventory.content.as_ref())?),
            rollback_version: rollback.map(|rollback| rollback.version),
            request_id: self.request_id.clone(),
            author: self.author.clone(),
            message: self.message.clone(),
            time: self.time.clone(),
            ..Verdict::default()
        };
        summary.report.warnings = warnings;
        Ok(MergedEdit {
            is_merged,
            is_unchanged: has_parent_content
                && summary.inventory_diff.as_ref().is_some_and(InventoryDiff::is_empty)
                && !summary.changes_assertions()
                && !self.confirms_replacement(history, newest)?,
            policy: merged_policy,
            old_policy: old_sources,
            unchecked_merge: (policy.outdated_base.zip(submitted_policy)).map(|(base, submitted)| UncheckedMerge {
                base,
                submitted,
                inventory: result_inventory,
            }),
            inventory: inventory.content.map(|inventory| inventory.load_blob().clone()),
            refusal: refusals.into_iter().next(),
            summary,
            record,
            edit: self,
        })
    }

    /// As [`Self::rebase_part`]. A pulled inventory that accompanies a policy is no part of the change unless it has an edit.
    fn rebase_inventory(
        &self,
        history: HistoryReader,
        newest: u64,
        submitted: Option<&Content<Network>>,
        deployed: &Content<Network>,
    ) -> ApiResult<Rebased<Network>> {
        if let Some(checkout) = self.base.network_checkout.as_ref().filter(|_| self.policy.is_some())
            && (submitted.is_some() || self.base.base_version.is_none())
        {
            let base = ResolvedBase::from_checkout(history, newest, checkout)?;
            if submitted.map_or(Ok(true), |submitted| submitted.is_equal(&base.content))? {
                let is_outdated = self.base.base_version.is_none() && !base.content.is_equal(deployed)?;
                return Ok(Rebased { outdated_base: is_outdated.then_some(base), ..Rebased::new(None) });
            }
        }
        match submitted {
            Some(submitted) => self.rebase_part(history, newest, self.find_base(history, newest)?, submitted, deployed),
            None => Ok(Rebased::new(None)),
        }
    }

    /// Returns `merged` with the name of the root file of `deployed`, if the request keeps that name and has another.
    fn restore_root_name(&self, deployed: &Sources, merged: &Content<Sources>) -> ApiResult<Option<Content<Sources>>> {
        let name = deployed.root.rsplit('/').next().unwrap_or_default();
        if !self.base.keeps_root_name || self.policy.is_none() || name.is_empty() {
            return Ok(None);
        }
        Ok(rename_root(&merged.load_value()?.normalize_paths(), name).map(|renamed| Arc::new(renamed).into()))
    }

    /// Refuses an outdated part that has no edit, if the other part has none either or the request forbids a merge.
    fn check_unedited_parts(
        &self,
        newest: u64,
        policy: &Rebased<Sources>,
        inventory: &Rebased<Network>,
    ) -> Option<Refusal> {
        let policy_version = policy.get_outdated_version().filter(|_| !policy.is_edited);
        let inventory_version = inventory.get_outdated_version().filter(|_| !inventory.is_edited);
        let base_version = policy_version.or(inventory_version)?;
        if policy.is_edited || inventory.is_edited {
            let part = if policy_version.is_some() { PartKind::Policy } else { PartKind::Inventory };
            return self.expected_version.map(|_| Refusal::UnexpectedBase {
                part,
                base_version,
                expected_version: newest,
            });
        }
        Some(match self.rollback_version {
            Some(target_version) => {
                Refusal::EmptyRollback { target_version, base_version, newest, has_inventory: self.rollback_inventory }
            }
            None => Refusal::NoEdit {
                base_version,
                newest,
                needs_network_flag: inventory_version.is_some() && self.policy.is_some(),
            },
        })
    }
}

fn read_part<P: Part>(history: HistoryReader, version: Option<u64>) -> ApiResult<Option<Content<P>>> {
    version.map(|version| Ok(P::require_blob(history, version)?.into())).transpose()
}

/// Refuses `new` if it changes a file that it does not use.
fn check_unused_files(old: &Sources, new: &Sources) -> Option<Refusal> {
    let pairs = old.files.iter().merge_join_by(&new.files, |old, new| old.0.cmp(new.0)).filter_map(EitherOrBoth::both);
    let changed = pairs.filter(|(old, new)| old.1 != new.1).map(|(_, (name, _))| name.as_str());
    let name = new.list_unused_files(changed.collect()).pop_first()?;
    Some(Refusal::UnusedEdit { file: name.to_owned() })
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

/// Refuses a rollback whose result differs from `version`, and so may never have been deployed.
/// Demands do not count, because they are measurements.
fn check_exact_rollback(
    history: HistoryReader,
    version: u64,
    has_other_policy: bool,
    inventory: Option<&Content<Network>>,
) -> ApiResult<Option<Refusal>> {
    let stored = history.read_inventory(version)?.map(Content::from);
    let diff = InventoryDiff { demands: Default::default(), ..diff_inventories(stored.as_ref(), inventory)? };
    let part = if has_other_policy { PartKind::Policy } else { PartKind::Inventory };
    Ok((has_other_policy || !diff.is_empty()).then_some(Refusal::InexactRollback { part, version }))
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
    let may_be_hidden = |name: &str| name.starts_with('.') || name.contains("/.");
    let name = policy
        .files
        .keys()
        .find(|name| may_be_hidden(name) && is_hidden(name) && !old_policy.files.contains_key(*name))?;
    Some(format!(
        "`pull` cannot write {name}, because its path is hidden. Use a path with no name that starts with `.`."
    ))
}

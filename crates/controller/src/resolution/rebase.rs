//! Applies the edit of a policy or an inventory to the newest version.

use std::sync::Arc;

use metaroute_api::ApiResult;
use metaroute_merge::MergeVersions;

use super::base::ResolvedBase;
use super::blame::{blame_conflicts, describe_reversals};
use super::refusal::ConflictKind;
use super::{Content, Edit, Part, Refusal};
use crate::history::{HistoryReader, PartEdit};

/// A policy or an inventory, applied to the newest version.
pub(super) struct Rebased<P> {
    /// `None` keeps the newest.
    pub(super) content: Option<Content<P>>,
    /// The base, if it differs from the newest version.
    pub(super) outdated_base: Option<ResolvedBase<P>>,
    /// Whether the submission differs from its base, or from the newest version if it has none.
    pub(super) is_edited: bool,
    pub(super) refusal: Option<Refusal>,
    pub(super) reversals: Vec<String>,
    pub(super) warnings: Vec<String>,
    pub(super) edit: PartEdit,
}

impl<P> Rebased<P> {
    pub(super) fn new(content: Option<Content<P>>) -> Self {
        let (outdated_base, is_edited, refusal, reversals, warnings) = Default::default();
        let edit = PartEdit { items: Some(Default::default()), ..PartEdit::default() };
        Self { content, outdated_base, is_edited, refusal, reversals, warnings, edit }
    }

    pub(super) fn get_outdated_version(&self) -> Option<u64> {
        self.outdated_base.as_ref().map(|base| base.version)
    }
}

impl Edit {
    /// Applies the change from `base` to `submitted` to `deployed`, which is this part of version `newest`.
    pub(super) fn rebase_part<P: Part>(
        &self,
        history: HistoryReader,
        newest: u64,
        base: Option<ResolvedBase<P>>,
        submitted: &Content<P>,
        deployed: &Content<P>,
    ) -> ApiResult<Rebased<P>> {
        let mut rebased = Rebased::new(Some(submitted.clone()));
        match base {
            Some(base) if !base.content.is_equal(deployed)? => {
                let versions = MergeVersions {
                    base: base.content.load_value()?,
                    local: submitted.load_value()?,
                    deployed: deployed.load_value()?,
                };
                let versions = versions.map(Arc::as_ref);
                rebased.is_edited = P::has_edits(versions.base, versions.local)
                    && !P::omits_only_unused_files(versions.base, versions.local);
                match self.merge_part(history, newest, base.version, versions)? {
                    Ok(merged) => rebased.content = Some(Arc::new(merged).into()),
                    Err(refusal) => rebased.refusal = Some(refusal),
                }
                rebased.outdated_base = Some(base);
            }
            base => {
                rebased.is_edited = !submitted.is_equal(deployed)?;
                if base.is_none() && self.rollback_version.is_none() {
                    rebased.refusal = self.check_replacement(history, newest, P::KIND)?;
                }
            }
        }
        if let Some(result) =
            rebased.content.as_ref().filter(|_| rebased.refusal.is_none() || rebased.outdated_base.is_none())
        {
            let diff = P::diff_items(deployed.load_value()?, result.load_value()?);
            rebased.reversals = describe_reversals::<P>(history, newest, &diff, &self.author)?;
            rebased.edit.items = Some(diff.to_change_set());
            if diff.is_truncated() {
                rebased.warnings.push(format!(
                    "the change of the {} is too large to list every earlier change that it undoes",
                    P::KIND
                ));
            }
        }
        Ok(rebased)
    }

    fn merge_part<P: Part>(
        &self,
        history: HistoryReader,
        newest: u64,
        base_version: u64,
        versions: MergeVersions<&P>,
    ) -> ApiResult<Result<P, Refusal>> {
        let merge = P::merge_edits(versions);
        if !merge.conflicts.is_empty() {
            let deployed_edit = P::diff_items(versions.base, versions.deployed);
            let conflicts = merge.conflicts.into_iter().map(|conflict| {
                let line = deployed_edit.find_conflicting_line(&conflict).cloned();
                (ConflictKind::Textual(conflict), line)
            });
            let conflicts = blame_conflicts::<P>(history, newest, conflicts.collect())?;
            return Ok(Err(Refusal::Conflicts { base_version, newest, conflicts }));
        }
        Ok(match merge.result {
            Err(error) => Err(Refusal::InvalidMerge {
                part: P::KIND,
                target: history.read_version(newest)?.to_summary(),
                errors: error.to_string(),
            }),
            Ok(merged)
                if self.expected_version.is_some()
                    && P::has_edits(versions.base, versions.local)
                    && P::has_edits(versions.local, &merged) =>
            {
                Err(Refusal::UnexpectedBase { part: P::KIND, base_version, expected_version: newest })
            }
            Ok(merged) => Ok(merged),
        })
    }

    /// Stores `submitted` in `edit`, so that it can be the base of the next edit of its directory.
    pub(super) fn record_submission<P: Part>(&self, submitted: Option<&Content<P>>, edit: &mut PartEdit) {
        if let Some((id, submitted)) = self.base.submission_id.as_ref().zip(submitted) {
            let earlier_ids =
                P::select_checkout(&self.base).into_iter().flat_map(|checkout| checkout.list_unconfirmed_ids());
            edit.superseded_ids = earlier_ids.cloned().collect();
            edit.submission_id = Some(id.clone());
            edit.checkout = Some((String::new(), submitted.load_blob().id()));
        }
    }
}

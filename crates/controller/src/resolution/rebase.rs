//! Applies the edit of a policy or an inventory to the newest version.

use std::collections::{BTreeMap, btree_map::Entry};
use std::mem::take;
use std::sync::Arc;

use itertools::Itertools;
use metaroute_api::ApiResult;
use metaroute_merge::Conflict;
use metaroute_policy::poll_cancellation;
use metaroute_protocol::Base;

use super::checkout::has_other_result;
use super::reversals::{Reversal, describe_incomplete_search, describe_reversals, describe_rolled_back_edits};
use super::{CheckoutBases, Content, Edit, Part};
use crate::history::{HistoryReader, PartEdit, decode_blob};

/// Each version that is searched for a conflict costs one merge.
const LINEAR_SEARCH_VERSION_COUNT: usize = 16;

/// A policy or an inventory, ready for the gate.
pub(super) struct Rebased<P> {
    /// `None` keeps the newest.
    pub(super) content: Option<Content<P>>,
    pub(super) edit: PartEdit,
    pub(super) merge_base_version: Option<u64>,
    /// Whether the submission differs from its base, or from the newest version if it has none.
    pub(super) is_edited: bool,
    pub(super) reversals: Vec<Reversal>,
    pub(super) refusal: Option<String>,
    pub(super) warning: Option<String>,
}

impl<P> Default for Rebased<P> {
    fn default() -> Self {
        let (content, edit, merge_base_version, is_edited, reversals, refusal, warning) = Default::default();
        Self { content, edit, merge_base_version, is_edited, reversals, refusal, warning }
    }
}

impl Edit {
    pub(super) fn rebase_part<P: Part>(
        &self,
        history: HistoryReader,
        newest: u64,
        submitted: Option<&Content<P>>,
        deployed: Option<&Content<P>>,
    ) -> ApiResult<Rebased<P>> {
        let Some((submitted, parent)) = submitted.zip(deployed) else {
            return Ok(Rebased { content: submitted.cloned(), ..Rebased::default() });
        };
        let (checkout, submission_id) = (P::select_checkout(&self.base), self.base.submission_id.as_ref());
        let bases = checkout
            .map(|checkout| CheckoutBases::<P>::find(history, newest, checkout, Some(&self.author)))
            .transpose()?;
        let base = match self.base.base_version.or(self.expected_version.filter(|_| checkout.is_none())) {
            Some(version) => Some((version, P::require_blob(history, version)?)),
            None => bases.as_ref().map(|bases| bases.read_base(history)).transpose()?,
        };
        let base = base.map(|(version, blob)| (version, Content::from(blob)));
        let mut rebased = self.merge_part(history, newest, base.as_ref(), [submitted, parent])?;
        if let Some(bases) = &bases {
            if let Some(version) = submission_id.and_then(|id| bases.find_superseding_version(id)) {
                rebased.refusal = Some(format!(
                    "a later rollout from the same directory was committed first, as version {version}, and replaces this one"
                ));
            } else if let (None, None, Some(merged)) = (&rebased.refusal, self.base.base_version, &rebased.content) {
                rebased.refusal = bases.describe_ambiguity(history, [submitted, parent, merged])?;
                if let (None, Some((_, base))) = (&rebased.refusal, &base) {
                    rebased.refusal = bases.describe_possible_copy(history, base, [submitted, parent, merged])?;
                }
                if let (Some((version, base)), None) = (bases.concurrent_submission, &rebased.warning)
                    && rebased.is_edited
                    && has_other_result(history, base, [submitted, parent, merged])?
                {
                    rebased.warning = Some(format!(
                        "version {version} was deployed from other files with this token, `{}`, and its edit is kept. \
                         If this {} was copied from those files and undoes that edit, repeat the command with `--base-version {version}`.",
                        self.author,
                        P::NAME
                    ));
                }
            }
        }
        if let Some(merged) =
            rebased.content.as_ref().filter(|_| !self.is_dry_run && rebased.edit.changes.has_removals())
        {
            rebased.edit.has_moves = Some(P::has_moves([parent.load_value()?, merged.load_value()?]));
        }
        if !self.is_dry_run && (checkout.is_some() || submission_id.is_some()) {
            let checkout = checkout.cloned().unwrap_or_default();
            rebased.edit.submission_id = submission_id.cloned();
            rebased.edit.has_base_version = self.base.base_version.is_some();
            rebased.edit.superseded_ids = checkout.list_unconfirmed_ids().cloned().collect();
            rebased.edit.checkout = Some((checkout.id, submitted.load_blob().id()));
            rebased.edit.pull_id = checkout.pull_id;
        }
        Ok(rebased)
    }

    /// Applies the change from `base` to `submitted` to `parent`.
    fn merge_part<P: Part>(
        &self,
        history: HistoryReader,
        newest: u64,
        base: Option<&(u64, Content<P>)>,
        [submitted, parent]: [&Content<P>; 2],
    ) -> ApiResult<Rebased<P>> {
        let (local, deployed): (&P, &P) = (submitted.load_value()?, parent.load_value()?);
        if !self.is_dry_run && self.base != Base::default() {
            // The clone shares the blob, which a commit archives.
            submitted.load_blob();
        }
        let mut rebased = Rebased { content: Some(submitted.clone()), ..Rebased::default() };

        let needs_merge = !base.map_or(Ok(true), |(_, base)| base.is_equal(parent))?;
        let Some((base_version, base)) = base.filter(|_| needs_merge) else {
            let comparison = P::compare_versions(deployed, local);
            rebased.edit.changes = comparison.to_change_set();
            rebased.warning = describe_incomplete_search::<P>(&comparison);
            rebased.is_edited = !comparison.is_empty() || P::has_edits(deployed, local);
            rebased.reversals =
                self.find_reversals::<P>(history, newest, [deployed, local], comparison, base.is_some())?;
            match (&base, self.rollback_version, self.is_dry_run) {
                (None, None, true) => rebased.warning = describe_reversals::<P>(&rebased.reversals, newest),
                (None, None, false) => rebased.refusal = describe_reversals::<P>(&take(&mut rebased.reversals), newest),
                _ => {}
            }
            return Ok(rebased);
        };
        let base: &P = base.load_value()?;
        let merge = P::merge_edits(base, local, deployed);
        rebased.is_edited = P::has_edits(base, local) && !P::omits_only_unused_files(base, local);
        rebased.merge_base_version = Some(*base_version);
        let result = merge.result.map(Arc::new);
        rebased.content = result.as_ref().ok().cloned().map(Content::from).or(rebased.content);
        rebased.refusal = match result.as_deref() {
            _ if !merge.conflicts.is_empty() => {
                Some(describe_conflicts(history, [*base_version, newest], [base, local], &merge.conflicts)?)
            }
            Err(error) => Some(format!(
                "merged into {}, the {} is invalid; `pull` writes the merged files\n{error}",
                history.read_version(newest)?.describe_version(),
                P::NAME
            )),
            Ok(merged) if self.expected_version.is_some() && rebased.is_edited && P::has_edits(local, merged) => {
                Some(describe_unexpected_base::<P>(*base_version, newest))
            }
            Ok(merged) => {
                let comparison = P::compare_versions(deployed, merged);
                let own_changes = P::compare_versions(base, local).to_change_set();
                rebased.edit.changes = comparison.to_change_set();
                rebased.warning = describe_incomplete_search::<P>(&comparison);
                rebased.edit.merged_changes = rebased.edit.changes.subtract_changes(&own_changes);
                rebased.reversals = self.find_reversals::<P>(history, newest, [deployed, merged], comparison, true)?;
                match P::select_checkout(&self.base) {
                    Some(checkout) if self.base.base_version.is_none() && *base_version > checkout.version => {
                        let has_queued_parent = self.queued_policy.is_some();
                        describe_rolled_back_edits(history, newest, checkout, has_queued_parent, [local, merged])?
                    }
                    _ => None,
                }
            }
        };
        Ok(rebased)
    }
}

/// Returns the reason to refuse files that lack a change of the expected version, `newest`.
pub(super) fn describe_unexpected_base<P: Part>(base_version: u64, newest: u64) -> String {
    format!(
        "the {} is an edit of version {base_version}, not of the expected version {newest}. Run `pull --out DIR` first, or \
         omit `--expect-version` to merge the edit.",
        P::NAME
    )
}

/// Lists `conflicts`, each under a version that introduced it. A conflict can come and go, so the newest versions are
/// searched in order, and only older ones by bisection.
fn describe_conflicts<P: Part>(
    history: HistoryReader,
    [base_version, newest]: [u64; 2],
    [base, local]: [&P; 2],
    conflicts: &[Conflict],
) -> ApiResult<String> {
    // A checkout's base can be the submission behind a merged version, which lacks what was merged into it.
    let is_submission = P::has_edits(base, &decode_blob(&P::require_blob(history, base_version)?)?);
    let (mut versions, mut version, mut oldest_version) = (Vec::new(), newest, base_version);
    while version >= oldest_version.max(1) {
        let record = history.read_version(version)?;
        versions.push((version, record.describe_version()));
        if is_submission && version == oldest_version {
            oldest_version = record.verdict.merge_base_version.unwrap_or(version);
        }
        version = record.verdict.base_version;
    }
    let mut conflicts_by_index = BTreeMap::new();
    let mut find_index = |conflict: &Conflict| -> ApiResult<usize> {
        let (mut start, mut end) = (0, versions.len());
        while end - start > 1 {
            poll_cancellation();
            let index = if start < LINEAR_SEARCH_VERSION_COUNT { start + 1 } else { start.midpoint(end) };
            if let Entry::Vacant(entry) = conflicts_by_index.entry(index) {
                let deployed = P::read_blob(history, versions[index].0)?.as_ref().map(decode_blob).transpose()?;
                entry.insert(
                    deployed.map(|deployed| P::merge_edits(base, local, &deployed).conflicts).unwrap_or_default(),
                );
            }
            *(if conflicts_by_index[&index].iter().any(|other| other.has_same_texts(conflict)) {
                &mut start
            } else {
                &mut end
            }) = index;
        }
        Ok(start)
    };
    let indexes: Vec<_> = conflicts.iter().map(&mut find_index).try_collect()?;
    let mut text = format!("the edit of version {base_version} cannot be merged.\n");
    for (index, group) in &indexes.into_iter().zip(conflicts).sorted_by_key(|pair| pair.0).chunk_by(|pair| pair.0) {
        text += &format!("It conflicts with {}:\n{}\n", versions[index].1, group.map(|pair| pair.1).join("\n"));
    }
    Ok(text + &format!("Run `pull --out DIR` and repeat the edit on version {newest}."))
}

//! Applies the edit of a policy or an inventory to the newest version.

use std::collections::{BTreeMap, btree_map::Entry};
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use metaroute_api::ApiResult;
use metaroute_merge::Conflict;
use metaroute_policy::poll_cancellation;

use super::reversals::{Reversal, describe_incomplete_search, describe_reversals, describe_rolled_back_edits};
use super::{Content, Edit, Part};
use crate::history::{HistoryReader, PartEdit, decode_blob};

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
        let mut rebased = Rebased { content: submitted.cloned(), ..Rebased::default() };
        let Some((submitted, parent)) = submitted.zip(deployed) else { return Ok(rebased) };
        let checkout = P::select_checkout(&self.base);
        rebased.edit.checkout =
            checkout.filter(|_| !self.is_dry_run).map(|checkout| (checkout.id.clone(), submitted.load_blob().id()));
        let base = match self.base.base_version.or(self.expected_version.filter(|_| checkout.is_none())) {
            Some(version) => Some((version, P::require_blob(history, version)?)),
            None => checkout.map(|checkout| P::read_checkout(history, newest, checkout)).transpose()?,
        };
        rebased.edit.pull_id = checkout.and_then(|checkout| checkout.pull_id.clone());
        let base = base.map(|(version, blob)| (version, Content::<P>::from(blob)));
        let (local, deployed): (&P, &P) = (submitted.load_value()?, parent.load_value()?);
        rebased.content = Some(submitted.clone());

        let needs_merge = !base.as_ref().map_or(Ok(true), |(_, base)| base.is_equal(parent))?;
        let Some((base_version, base)) = base.as_ref().filter(|_| needs_merge) else {
            let comparison = P::compare_versions(deployed, local);
            rebased.edit.changes = comparison.to_change_set();
            rebased.warning = describe_incomplete_search::<P>(&comparison);
            rebased.is_edited = !comparison.is_empty() || P::has_edits(deployed, local);
            rebased.reversals = self.find_reversals::<P>(history, newest, comparison, base.is_some())?;
            match (&base, self.rollback_version, self.is_dry_run) {
                (None, None, true) => rebased.warning = describe_reversals::<P>(&rebased.reversals, newest),
                (None, None, false) => rebased.refusal = describe_reversals::<P>(&take(&mut rebased.reversals), newest),
                _ => {}
            }
            return Ok(rebased);
        };
        let base: &P = base.load_value()?;
        let merge = P::merge_edits(base, local, deployed);
        rebased.is_edited = P::has_edits(base, local);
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
                Some(format!(
                    "the {} is an edit of version {base_version}, not of the expected version {newest}. Run \
                     `pull --out DIR` first, or omit `--expect-version` to merge the edit.",
                    P::NAME
                ))
            }
            Ok(merged) => {
                let comparison = P::compare_versions(deployed, merged);
                let own_changes = P::compare_versions(base, local).to_change_set();
                rebased.edit.changes = comparison.to_change_set();
                rebased.warning = describe_incomplete_search::<P>(&comparison);
                rebased.edit.merged_changes = rebased.edit.changes.subtract_changes(&own_changes);
                rebased.reversals = self.find_reversals::<P>(history, newest, comparison, true)?;
                self.check_checkout(history, *base_version..=newest, [local, deployed, merged])?
            }
        };
        Ok(rebased)
    }

    /// Returns the reason for a refusal if the base that a checkout implies, the first of `versions`, loses an edit.
    fn check_checkout<P: Part>(
        &self,
        history: HistoryReader,
        versions: RangeInclusive<u64>,
        parts @ [local, _, merged]: [&P; 3],
    ) -> ApiResult<Option<String>> {
        let Some(checkout) = P::select_checkout(&self.base).filter(|_| self.base.base_version.is_none()) else {
            return Ok(None);
        };
        if *versions.start() > checkout.version
            && let Some(reason) = describe_rolled_back_edits::<P>(
                history,
                *versions.end(),
                checkout,
                self.queued_policy.is_some(),
                P::compare_versions(local, merged),
            )?
        {
            return Ok(Some(reason));
        }
        checkout.pull_id.as_ref().map_or(Ok(None), |pull_id| self.check_copies(history, versions, pull_id, parts))
    }

    /// A copy of a directory may have been made before or after its author deployed from another copy, so its base is
    /// one of two. Returns the reason for a refusal if that changes the result.
    fn check_copies<P: Part>(
        &self,
        history: HistoryReader,
        versions: RangeInclusive<u64>,
        pull_id: &str,
        [local, deployed, merged]: [&P; 3],
    ) -> ApiResult<Option<String>> {
        let is_copy = |author: &str, edit: &PartEdit| author == self.author && edit.pull_id.as_deref() == Some(pull_id);
        let Some((version, base)) = P::find_submission(history, versions.clone(), is_copy)? else { return Ok(None) };
        let other = P::merge_edits(&decode_blob(&base)?, local, deployed);
        let is_equal = other.conflicts.is_empty() && other.result.is_ok_and(|other| !P::has_edits(merged, &other));
        Ok((!is_equal).then(|| {
            format!(
                "the base of the {} is ambiguous: you deployed version {version} from another copy of this directory. Pass \
                 `--base-version {}` if these files never had that edit. Otherwise run `pull --out DIR`, and check your edit.",
                P::NAME,
                versions.start()
            )
        }))
    }
}

/// Lists `conflicts`, each under the version that introduced it, which a bisection finds.
fn describe_conflicts<P: Part>(
    history: HistoryReader,
    [base_version, newest]: [u64; 2],
    [base, local]: [&P; 2],
    conflicts: &[Conflict],
) -> ApiResult<String> {
    // A checkout's base can be the submission behind a merged version, which lacks what was merged into it.
    let (mut versions, mut version, mut oldest_version) = (Vec::new(), newest, base_version);
    while version >= oldest_version.max(1) {
        let record = history.read_version(version)?;
        versions.push((version, record.describe_version()));
        oldest_version =
            record.verdict.merge_base_version.filter(|_| version == oldest_version).unwrap_or(oldest_version);
        version = record.verdict.base_version;
    }
    let mut conflicts_by_index = BTreeMap::new();
    let mut find_index = |conflict: &Conflict| -> ApiResult<usize> {
        let (mut start, mut end) = (0, versions.len());
        while end - start > 1 {
            poll_cancellation();
            let index = start.midpoint(end);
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

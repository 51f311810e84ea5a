//! The one base of a submitted policy or inventory.

use metaroute_api::{ApiError, ApiResult};
use metaroute_policy::poll_cancellation;
use metaroute_protocol::Checkout;

use super::{Content, Edit, Part, PartKind, Refusal};
use crate::history::{EditRecord, HistoryReader, PartEdit, format_superseded_key, format_unchanged_key};

const MAX_LISTED_VERSION_COUNT: usize = 5;

/// What some files were before their edit.
#[derive(Clone, Debug)]
pub(crate) struct ResolvedBase<P> {
    pub(crate) version: u64,
    /// That of `version`, or what was submitted for it before a merge.
    pub(crate) content: Content<P>,
}

impl<P: Part> ResolvedBase<P> {
    pub(super) fn from_version(history: HistoryReader, version: u64) -> ApiResult<Self> {
        Ok(Self { version, content: P::require_blob(history, version)?.into() })
    }

    /// Returns the last rollout of `checkout` that has succeeded up to version `newest`, or else the pulled version.
    pub(crate) fn from_checkout(history: HistoryReader, newest: u64, checkout: &Checkout) -> ApiResult<Self> {
        let recorded_version = checkout.get_recorded_version();
        let read_submission = |version, edit: PartEdit| -> ApiResult<Option<Self>> {
            let is_listed = |(id, _): &(&str, _)| checkout.submissions.iter().any(|submission| submission.id == *id);
            let content = edit.get_submission().filter(is_listed).map(|(_, content)| history.read_content(content));
            Ok(content.transpose()?.map(|blob| Self { version, content: blob.into() }))
        };
        let mut unchanged = None;
        for submission in &checkout.submissions {
            let record: Option<EditRecord> = history.read_json(&format_unchanged_key(&submission.id))?;
            if let Some(record) = record.filter(|record| (recorded_version..=newest).contains(&record.previous_version))
            {
                unchanged = read_submission(record.previous_version, P::select_edit(record))?.or(unchanged);
            }
        }
        if checkout.list_unconfirmed_ids().next().is_some() {
            for edit in
                list_edits::<P>(history, newest, unchanged.as_ref().map_or(recorded_version, |base| base.version))
            {
                let (version, edit) = edit?;
                if let Some(base) = read_submission(version, edit)? {
                    return Ok(base);
                }
            }
        }
        if let Some(base) = unchanged {
            return Ok(base);
        }
        let create_error = |role| {
            ApiError::bad_input(format!(
                "the {role} version {recorded_version} is not in the history: the cluster's version {recorded_version} has another {}",
                P::KIND
            ))
        };
        let content_hash = P::read_content_hash(history, recorded_version)?;
        if recorded_version != checkout.version {
            let edit = history.read_edit(recorded_version)?.map(P::select_edit).unwrap_or_default();
            return read_submission(recorded_version, edit)?.ok_or_else(|| create_error("deployed"));
        }
        match &checkout.content_hash {
            Some(expected_hash) if *expected_hash != content_hash => Err(create_error("pulled")),
            _ => Self::from_version(history, recorded_version),
        }
    }
}

/// Yields the edit of the part `P` in each version from `newest` down to, and excluding, `base_version`.
fn list_edits<P: Part>(
    history: HistoryReader,
    newest: u64,
    base_version: u64,
) -> impl Iterator<Item = ApiResult<(u64, PartEdit)>> {
    let mut next_version = Some(newest);
    std::iter::from_fn(move || {
        poll_cancellation();
        let version = next_version.take().filter(|version| *version > base_version)?;
        history.read_edit(version).transpose().map(|record| {
            next_version = record.as_ref().ok().map(|record| record.previous_version);
            Ok((version, P::select_edit(record?)))
        })
    })
}

/// Returns the request ID of a queued rollout whose commit would become the base of `checkout`.
pub(crate) fn find_pending_request(history: HistoryReader, checkout: &Checkout) -> Option<String> {
    let mut queued = history.state.rollouts.iter().filter(|rollout| rollout.record.is_none());
    let rollout = queued
        .find(|rollout| checkout.list_unconfirmed_ids().any(|id| rollout.base.submission_id.as_ref() == Some(id)))?;
    Some(rollout.request_id.clone())
}

impl Edit {
    /// Returns the base of the part `P`: `base_version`, the checkout or `expected_version`, in that order.
    pub(super) fn find_base<P: Part>(&self, history: HistoryReader, newest: u64) -> ApiResult<Option<ResolvedBase<P>>> {
        match (self.base.base_version, P::select_checkout(&self.base)) {
            (None, Some(checkout)) => ResolvedBase::from_checkout(history, newest, checkout).map(Some),
            (version, _) => version
                .or(self.expected_version)
                .map(|version| ResolvedBase::from_version(history, version))
                .transpose(),
        }
    }

    /// Refuses a request that arrives after a later one from its directory was committed.
    pub(super) fn check_superseded<P: Part>(&self, history: HistoryReader, newest: u64) -> ApiResult<Option<Refusal>> {
        let Some((id, checkout)) = self.base.submission_id.as_ref().zip(P::select_checkout(&self.base)) else {
            return Ok(None);
        };
        for edit in list_edits::<P>(history, newest, checkout.get_recorded_version()) {
            let (version, edit) = edit?;
            // A request that lists the later rollout is a new attempt, which has read the files again.
            if checkout.list_unconfirmed_ids().any(|listed| edit.submission_id.as_ref() == Some(listed)) {
                break;
            }
            if edit.superseded_ids.contains(id) {
                return Ok(Some(Refusal::Superseded { version }));
            }
        }
        Ok(history.read_json(&format_superseded_key(id))?.map(|version| Refusal::Superseded { version }))
    }

    /// Whether only `expected_version` lets the files replace the versions of other authors. Such a rollout needs a version
    /// even if it changes nothing, because [`Self::check_replacement`] would refuse the author's next one otherwise.
    pub(super) fn confirms_replacement(&self, history: HistoryReader, newest: u64) -> ApiResult<bool> {
        let lacks_checkout = (self.policy.is_some() && self.base.policy_checkout.is_none())
            || (self.inventory.is_some() && self.base.network_checkout.is_none());
        Ok(lacks_checkout
            && self.expected_version.is_some()
            && self.base.base_version.is_none()
            && self.check_replacement(history, newest, PartKind::Policy)?.is_some())
    }

    /// Refuses files without a base if another author has deployed since this one did, or since the first version.
    /// A rollout that was merged does not count, because its files lacked the changes of others.
    pub(super) fn check_replacement(
        &self,
        history: HistoryReader,
        newest: u64,
        part: PartKind,
    ) -> ApiResult<Option<Refusal>> {
        let (mut versions, mut version) = (Vec::new(), newest);
        while versions.len() <= MAX_LISTED_VERSION_COUNT {
            let record = history.read_version(version)?;
            version = record.verdict.base_version;
            let is_own = record.author == self.author;
            if version == 0 || (is_own && record.verdict.merge_base_version.is_none()) {
                break;
            }
            versions.extend((!is_own).then(|| record.to_summary()));
        }
        let has_earlier_versions = versions.len() > MAX_LISTED_VERSION_COUNT;
        versions.truncate(MAX_LISTED_VERSION_COUNT);
        Ok((!versions.is_empty()).then_some(Refusal::NoBase { part, newest, versions, has_earlier_versions }))
    }
}

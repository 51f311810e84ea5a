//! Finds the base of a pulled directory, from the submissions that its record lists.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;

use metaroute_api::{ApiError, ApiResult};
use metaroute_policy::poll_cancellation;
use metaroute_protocol::{ADMIN_TOKEN_NAME, Blob, BlobId, Checkout};

use super::{Content, Part};
use crate::history::{EditRecord, HistoryReader, decode_blob, format_edit_key};

/// The key in `other_bases` of the files that were deployed without a base, and that the record does not list.
const EXTERNAL_SOURCE: &str = "";

/// Whether the token `name` stands for one author. Whoever has the cluster's directory uses the admin token by default.
pub(crate) fn is_personal_token(name: &str) -> bool {
    name != ADMIN_TOKEN_NAME
}

/// What the history says about one part of a checkout.
pub(crate) struct CheckoutBases<'a, P> {
    checkout: &'a Checkout,
    /// The version and the content of the newest committed submission that the files descend from.
    submission: Option<(u64, BlobId)>,
    /// The newest of the later, ambiguous submissions from each source.
    other_bases: BTreeMap<String, (u64, BlobId)>,
    /// The newest later submission that has the same token and counts as a concurrent edit.
    pub(super) concurrent_submission: Option<(u64, BlobId)>,
    committed_ids: BTreeSet<String>,
    /// The version that superseded each submission ID.
    superseding_versions: BTreeMap<String, u64>,
    part: PhantomData<P>,
}

/// How the files of a checkout relate to those of a rollout.
enum Relation<'a> {
    Descendant,
    /// The value identifies the source of the rollout's files.
    Ambiguous(&'a str),
}

/// Relates `checkout` to the rollout that had `submission_id`, and a checkout with `id` and `pull_id`.
fn find_relation<'a>(
    checkout: &'a Checkout,
    submission_id: Option<&String>,
    id: &'a str,
    pull_id: Option<&String>,
) -> Option<Relation<'a>> {
    match submission_id {
        Some(submission_id) => {
            let submission = checkout.submissions.iter().find(|submission| submission.id == *submission_id)?;
            Some(submission.ambiguous_source.as_deref().map_or(Relation::Descendant, Relation::Ambiguous))
        }
        None if id == checkout.id => Some(Relation::Descendant),
        None => (pull_id.is_some() && pull_id == checkout.pull_id.as_ref()).then_some(Relation::Ambiguous(id)),
    }
}

impl<'a, P: Part> CheckoutBases<'a, P> {
    /// Reads the edits from version `newest` back to the base of `checkout`. The files that `author` deployed without a
    /// base are ambiguous submissions, because they may have been copied into the directory.
    pub(crate) fn find(
        history: HistoryReader,
        newest: u64,
        checkout: &'a Checkout,
        author: Option<&str>,
    ) -> ApiResult<Self> {
        let (submission, other_bases, committed_ids, superseding_versions, part) = Default::default();
        let mut bases = Self {
            checkout,
            submission,
            other_bases,
            concurrent_submission: None,
            committed_ids,
            superseding_versions,
            part,
        };
        let mut version = newest;
        while version > checkout.version
            && bases.submission.is_none()
            && let Some(record) = history.read_json::<EditRecord>(&format_edit_key(version))?
        {
            poll_cancellation();
            let is_own = author == Some(record.author.as_str());
            let (previous_version, edit) = (record.previous_version, P::select_edit(record));
            if let Some((id, content)) = &edit.checkout {
                // The record may be older than its files, as in version control, or a restore may have discarded the
                // submission that replaced this one in the record.
                let unlisted = (*id == checkout.id).then_some(Relation::Ambiguous(id));
                let is_personal = is_personal_token(author.unwrap_or_default());
                let external = (is_own && is_personal && id.is_empty() && !edit.has_base_version)
                    .then_some(Relation::Ambiguous(EXTERNAL_SOURCE));
                let listed = find_relation(checkout, edit.submission_id.as_ref(), id, edit.pull_id.as_ref());
                match listed.or(unlisted).or(external) {
                    Some(Relation::Descendant) => bases.submission = Some((version, *content)),
                    Some(Relation::Ambiguous(source)) => {
                        bases.other_bases.entry(source.to_owned()).or_insert((version, *content));
                    }
                    None if is_own && (is_personal || id.is_empty()) => {
                        bases.concurrent_submission.get_or_insert((version, *content));
                    }
                    None => {}
                }
            }
            bases.committed_ids.extend(edit.submission_id);
            bases.superseding_versions.extend(edit.superseded_ids.into_iter().map(|id| (id, version)));
            version = previous_version;
        }
        Ok(bases)
    }

    /// Returns what the files were when they were last pulled or deployed, and that version.
    pub(crate) fn read_base(&self, history: HistoryReader) -> ApiResult<(u64, Blob)> {
        if let Some((version, content)) = self.submission {
            return Ok((version, history.read_content(content)?));
        }
        let version = self.checkout.version;
        if let Some(expected_hash) = &self.checkout.content_hash
            && *expected_hash != P::read_content_hash(history, version)?
        {
            return Err(ApiError::bad_input(format!(
                "the pulled version {version} is not in the history: the cluster's version {version} has another {}",
                P::NAME
            )));
        }
        Ok((version, P::require_blob(history, version)?))
    }

    /// Lists the version and the content of each submission that may be the base instead of [`Self::read_base`].
    pub(crate) fn list_other_bases(&self) -> impl Iterator<Item = &(u64, BlobId)> {
        self.other_bases.values()
    }

    /// Returns the version that came from later files of the directory than `submission_id` did.
    pub(super) fn find_superseding_version(&self, submission_id: &str) -> Option<u64> {
        // A request that lists the superseding submission is a new attempt, which read the files again.
        let base_version = self.submission.map(|(version, _)| version);
        self.superseding_versions.get(submission_id).copied().filter(|version| Some(*version) != base_version)
    }

    /// Lists the submissions that could still commit, if their requests arrived late.
    pub(crate) fn list_uncommitted_ids(&self) -> impl Iterator<Item = &String> {
        (self.checkout.list_unconfirmed_ids())
            .filter(|id| !self.committed_ids.contains(*id) && !self.superseding_versions.contains_key(*id))
    }

    /// Returns the request ID of a queued rollout whose commit would change the bases.
    pub(crate) fn find_pending_request(&self, history: HistoryReader) -> Option<String> {
        history.state.rollouts.iter().filter(|rollout| rollout.record.is_none()).find_map(|rollout| {
            let (id, pull_id) =
                P::select_checkout(&rollout.base).map_or(("", None), |other| (&other.id, other.pull_id.as_ref()));
            find_relation(self.checkout, rollout.base.submission_id.as_ref(), id, pull_id)?;
            Some(rollout.request_id.clone())
        })
    }

    /// Returns the reason for a refusal if another possible base gives another result than `merged`.
    pub(super) fn describe_ambiguity(
        &self,
        history: HistoryReader,
        contents: [&Content<P>; 3],
    ) -> ApiResult<Option<String>> {
        for &(version, base) in self.list_other_bases() {
            if has_other_result(history, base, contents)? {
                return Ok(Some(self.checkout.describe_ambiguous_base(P::NAME, version)));
            }
        }
        Ok(None)
    }

    /// Returns the reason for a refusal if `local` lacks a part of `merged`, and has a deployed addition that neither `base`
    /// nor another possible base explains. It may then descend from files that the record cannot know.
    pub(super) fn describe_possible_copy(
        &self,
        history: HistoryReader,
        base: &Content<P>,
        [local, deployed, merged]: [&Content<P>; 3],
    ) -> ApiResult<Option<String>> {
        if local.is_equal(merged)? {
            return Ok(None);
        }
        let other_bases = self.list_other_bases().map(|&(_, id)| decode_blob(&history.read_content(id)?));
        let other_bases = other_bases.collect::<ApiResult<Vec<P>>>()?;
        let bases = Vec::from_iter([&**base.load_value()?].into_iter().chain(&other_bases));
        let addition =
            P::find_common_addition(&bases, [local.load_value()?, deployed.load_value()?, merged.load_value()?]);
        Ok(addition.map(|addition| self.checkout.describe_possible_copy(&addition)))
    }
}

/// Whether the merge of `local` into `deployed` is not `merged` if its base is the content `base`.
pub(super) fn has_other_result<P: Part>(
    history: HistoryReader,
    base: BlobId,
    [local, deployed, merged]: [&Content<P>; 3],
) -> ApiResult<bool> {
    poll_cancellation();
    let (base, merged) = (decode_blob(&history.read_content(base)?)?, merged.load_value()?);
    let other = P::merge_edits(&base, local.load_value()?, deployed.load_value()?);
    Ok(!(other.conflicts.is_empty() && other.result.is_ok_and(|other| !P::has_edits(merged, &other))))
}

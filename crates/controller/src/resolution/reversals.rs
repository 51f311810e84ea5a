//! Finds the changes of other authors that a submission undoes, and its own earlier edits that others have undone.

use itertools::Itertools;
use metaroute_api::ApiResult;
use metaroute_merge::{ChangeSet, Comparison, ElementFilter};
use metaroute_policy::poll_cancellation;
use metaroute_protocol::{Checkout, Right};

use super::{Edit, Part};
use crate::history::{EditRecord, HistoryReader, PartEdit, StoredVersion, decode_blob, format_edit_key};
use crate::state::format_version_key;

const MAX_LISTED_VERSION_COUNT: usize = 3;

/// The lines or rows in which a submission undoes one version.
pub(super) struct Reversal {
    /// Such as `version 2 by ada`.
    name: String,
    lines: Vec<String>,
    /// The version's author, if a review cannot tell whether that token will deploy the submission too.
    required_token: Option<String>,
}

impl Reversal {
    /// Returns the line for the start of a verdict.
    pub(super) fn format_summary(&self) -> Option<String> {
        self.required_token.is_none().then(|| format!("It undoes {}: {}", self.name, self.lines.join("; ")))
    }

    fn format_section(&self, verb: &str) -> String {
        format!("It {verb} {}:\n  {}\n", self.name, self.lines.join("\n  "))
    }
}

impl Edit {
    /// Finds the versions of other authors that `comparison`, the change between `contents`, undoes in version `newest`.
    pub(super) fn find_reversals<P: Part>(
        &self,
        history: HistoryReader,
        newest: u64,
        contents: [&P; 2],
        comparison: Comparison,
        has_base: bool,
    ) -> ApiResult<Vec<Reversal>> {
        let comparison = P::compare_renamed_versions(contents).unwrap_or(comparison);
        if comparison.is_empty() {
            return Ok(Vec::new());
        }
        let is_replacement = !has_base && self.rollback_version.is_none();
        // A token that cannot deploy judges pull requests, which CI will deploy as the author of its earlier commits.
        let is_review =
            history.state.tokens.values().any(|token| token.name == self.author && token.right < Right::Deploy);
        let read_step = |version| read_edit::<P>(history, version).map(|(_, previous, edit)| (previous, edit));
        let read_identity = |version| history.read_json(&format_version_key(version));
        let index = history.environment.get_change_index();
        let versions = index.find_versions(P::NAME, newest, &comparison, &read_identity, &read_step)?;
        // A truncated comparison is refused or has a warning, whatever an earlier version omits.
        let (mut filter, is_complete) = (ElementFilter::default(), !comparison.is_truncated());
        filter.add_comparison(&comparison);
        let (mut reversals, mut comparisons) = (Vec::new(), vec![comparison]);
        // The index has only the last change of each element, so the search for an earlier one reads every version.
        let (mut next_version, mut is_indexed) = (versions.last().copied(), true);
        while let Some(version) = next_version.filter(|version| *version > self.rollback_version.unwrap_or(0))
            && comparisons.iter().any(|comparison| !comparison.is_empty())
            && reversals.len() < MAX_LISTED_VERSION_COUNT
        {
            poll_cancellation();
            let (author, previous_version, mut edit) = read_edit::<P>(history, version)?;
            if is_complete
                && author != self.author
                && edit.changes.can_omit_elements(&filter)
                && let Some([old, new]) = read_contents::<P>(history, [previous_version, version])?
            {
                edit.changes = P::compare_filtered_versions(&old, &new, filter.clone()).to_change_set();
            }
            let mut moved_comparisons = Vec::new();
            // What an author restores with a rollback, or moves to another file, stays the edit of whoever wrote it.
            if is_replacement
                && author == self.author
                && comparisons.iter().any(|comparison| comparison.has_element_of(&edit.changes))
            {
                if history.read_version(version)?.verdict.rollback_version.is_some() {
                    (edit, is_indexed) = (PartEdit::default(), false);
                } else if edit.has_moves.unwrap_or(edit.changes.has_removals()) {
                    moved_comparisons =
                        P::list_moved_removals(history, contents, &edit.changes, [previous_version, version])?;
                    is_indexed &= moved_comparisons.is_empty();
                }
            }
            let [merged_lines, lines] = [&edit.merged_changes, &edit.changes].map(|changes| {
                comparisons
                    .iter_mut()
                    .flat_map(|comparison| comparison.take_reversals(changes, is_replacement))
                    .collect_vec()
            });
            moved_comparisons.iter().for_each(|comparison| filter.add_comparison(comparison));
            comparisons.extend(moved_comparisons);
            next_version =
                if is_indexed { versions.range(..version).next_back().copied() } else { Some(previous_version) };
            if !merged_lines.is_empty() || !lines.is_empty() {
                let record = history.read_version(version)?;
                let name = record.describe_version();
                let lines = lines.into_iter().chain(merged_lines.clone()).unique().collect();
                let has_other_deployer =
                    history.state.tokens.values().any(|token| token.name != author && token.right >= Right::Deploy);
                let is_listed = reversals.iter().any(|other: &Reversal| other.required_token.as_ref() == Some(&author));
                if author != self.author && !(is_review && record.is_from_commit()) {
                    reversals.push(Reversal { name, lines, required_token: None });
                } else if is_replacement && !merged_lines.is_empty() {
                    reversals.push(Reversal {
                        name: format!("the merge in {name}"),
                        lines: merged_lines,
                        required_token: None,
                    });
                } else if is_replacement && author != self.author && has_other_deployer && !is_listed {
                    reversals.push(Reversal { name, lines, required_token: Some(author) });
                }
            }
        }
        Ok(reversals)
    }
}

impl StoredVersion {
    /// Whether the request ID is `COMMIT-ATTEMPT`, as `deploy/ci/roll-out` chooses it.
    fn is_from_commit(&self) -> bool {
        let commit = self.verdict.request_id.as_deref().and_then(|id| id.split_once('-')).unwrap_or_default().0;
        matches!(commit.len(), 40 | 64) && commit.bytes().all(|byte| byte.is_ascii_hexdigit())
    }
}

/// Returns the warning for a change of which only a part was searched for reversals.
pub(super) fn describe_incomplete_search<P: Part>(comparison: &Comparison) -> Option<String> {
    (comparison.is_truncated())
        .then(|| format!("the change of the {} is too large to list every earlier change that it undoes", P::NAME))
}

/// Returns the reason to refuse a submission with no base, if it has `reversals`.
pub(super) fn describe_reversals<P: Part>(reversals: &[Reversal], newest: u64) -> Option<String> {
    let conditions = reversals.iter().filter_map(|reversal| {
        let (token, section) = (reversal.required_token.as_ref()?, reversal.format_section("undoes"));
        Some(format!("CI can deploy this {} only with the token `{token}`.\n{}", P::NAME, section.trim_end()))
    });
    let reversals = reversals.iter().filter(|reversal| reversal.required_token.is_none()).collect_vec();
    let reason = (!reversals.is_empty()).then(|| {
        format!(
            "the {} has no base version, and a rollout would undo a change that another author deployed.\n{}\
             To keep that change, edit the files of `pull --out DIR`, or pass `--base-version N` with the version that \
             you edited. To undo it, pass `--expect-version {newest}`.",
            P::NAME,
            reversals.iter().map(|reversal| reversal.format_section("undoes")).format("")
        )
    });
    Some(reason.into_iter().chain(conditions).join("\n")).filter(|text| !text.is_empty())
}

/// Returns the reason to refuse files that still have an edit that was deployed from `checkout` and then rolled back.
/// `local` are the files, and `merged` is their merge into version `newest`.
pub(super) fn describe_rolled_back_edits<P: Part>(
    history: HistoryReader,
    newest: u64,
    checkout: &Checkout,
    has_queued_parent: bool,
    [local, merged]: [&P; 2],
) -> ApiResult<Option<String>> {
    let mut comparison = P::compare_versions(local, merged);
    let omitted_changes = comparison.to_change_set();
    let (mut version, mut later_edits) = (newest, Vec::<([u64; 2], PartEdit)>::new());
    while version > checkout.version && !comparison.is_empty() {
        poll_cancellation();
        let (_, previous_version, edit) = read_edit::<P>(history, version)?;
        let Some(&(_, submitted)) = edit.checkout.as_ref().filter(|(id, _)| *id == checkout.id) else {
            later_edits.push(([previous_version, std::mem::replace(&mut version, previous_version)], edit));
            continue;
        };
        // The author may have undone the edit since. An equal element is then part of another rule.
        let mut undone = ChangeSet::default();
        if omitted_changes.reverses_part(&edit.changes) {
            undone = P::compare_versions(local, &decode_blob(&history.read_content(submitted)?)?).to_change_set();
        }
        let lines = comparison.take_reversals(&edit.changes.subtract_changes(&undone.subtract_moves()), false);
        if has_queued_parent && !lines.is_empty() {
            // The history lacks a queued rollback. This refusal is not final: the merge is repeated after the commit.
            return Ok(Some(format!("a queued rollout may undo the edit of version {version}")));
        }
        // The versions between this one and a later rollback have no effect on the newest.
        let mut restored_version = newest;
        for (later_versions @ [_, later_version], later) in
            later_edits.iter().filter(|(_, later)| !lines.is_empty() && later.changes != ChangeSet::default())
        {
            let verdict = history.read_version(*later_version)?.verdict;
            let undone_versions =
                verdict.rollback_version.filter(|_| *later_version <= restored_version).map(|target| {
                    restored_version = if verdict.merge_base_version.is_none() { target } else { restored_version };
                    target + 1..=verdict.merge_base_version.unwrap_or(*later_version)
                });
            // Any other version that touches the edit develops it further, which is an ordinary merge.
            let is_rollback = later.changes.reverses_all(&edit.changes)
                || (later.changes.reverses_part(&edit.changes) && verdict.rollback_version.is_some())
                || undone_versions.is_some_and(|versions| versions.contains(&version))
                || (later.changes.reverses_part(&edit.changes)
                    && is_exact_undo::<P>(history, *later_versions, [previous_version, version])?);
            if is_rollback {
                let reversal = Reversal { name: format!("the edit of version {version}"), lines, required_token: None };
                return Ok(Some(format!(
                    "the {} still has an edit that {} undid, and a merge would not deploy it again.\n{}\
                     Run `pull --out DIR`, which removes that edit from the files. To deploy it again, repeat it afterwards.",
                    P::NAME,
                    history.read_version(*later_version)?.describe_version(),
                    reversal.format_section("omits")
                )));
            }
        }
        version = previous_version;
    }
    Ok(None)
}

/// Whether the change between `later_versions` reverses all of that between `earlier_versions`. It compares their contents,
/// because different releases store different hashes for one change.
fn is_exact_undo<P: Part>(
    history: HistoryReader,
    later_versions: [u64; 2],
    earlier_versions: [u64; 2],
) -> ApiResult<bool> {
    let compute_changes = |versions| {
        let contents = read_contents::<P>(history, versions)?;
        ApiResult::Ok(contents.map(|[old, new]| P::compare_versions(&old, &new).to_change_set()))
    };
    let changes = compute_changes(later_versions)?.zip(compute_changes(earlier_versions)?);
    Ok(changes.is_some_and(|(later, earlier)| later.reverses_all(&earlier)))
}

/// Returns the author of `version`, the previous version, and the edit between them. The first version has no edit.
fn read_edit<P: Part>(history: HistoryReader, version: u64) -> ApiResult<(String, u64, PartEdit)> {
    if let Some(record) = history.read_json::<EditRecord>(&format_edit_key(version))? {
        return Ok((record.author.clone(), record.previous_version, P::select_edit(record)));
    }
    let (record, mut edit) = (history.read_version(version)?, PartEdit::default());
    let previous_version = record.verdict.base_version;
    if let Some([old, new]) = read_contents::<P>(history, [previous_version, version])? {
        edit.changes = P::compare_versions(&old, &new).to_change_set();
    }
    Ok((record.author, previous_version, edit))
}

/// Returns `None` if `previous_version` is 0, or if this part of either version was not stored.
fn read_contents<P: Part>(history: HistoryReader, [previous_version, version]: [u64; 2]) -> ApiResult<Option<[P; 2]>> {
    if previous_version == 0 {
        return Ok(None);
    }
    let blobs = P::read_blob(history, previous_version)?.zip(P::read_blob(history, version)?);
    blobs.map(|(old, new)| Ok([decode_blob(&old)?, decode_blob(&new)?])).transpose()
}

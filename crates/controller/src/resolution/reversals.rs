//! Finds the changes of other authors that a submission with no base would undo.

use metaroute_api::{ApiResult, check_cancellation};
use metaroute_merge::Comparison;

use super::Part;
use crate::history::{EditRecord, HistoryReader, PartEdit, decode_blob, format_edit_key};

const MAX_LISTED_VERSION_COUNT: usize = 3;

/// Returns the reason to refuse `comparison`, the change by `author` from version `newest`, if there is one.
pub(super) fn describe_reversals<P: Part>(
    history: HistoryReader,
    newest: u64,
    author: &str,
    mut comparison: Comparison,
) -> ApiResult<Option<String>> {
    let (mut version, mut sections) = (newest, Vec::new());
    while version > 0 && !comparison.is_empty() && sections.len() < MAX_LISTED_VERSION_COUNT {
        check_cancellation()?;
        let (version_author, previous_version, edit) = read_edit::<P>(history, version)?;
        let is_own = version_author == author;
        let reversals = comparison.take_reversals(if is_own { &edit.merged_changes } else { &edit.changes });
        comparison.take_reversals(&edit.changes);
        if !reversals.is_empty() {
            let qualifier = if is_own { "the merge in " } else { "" };
            let name = history.read_version(version)?.describe_version();
            sections.push(format!("It undoes {qualifier}{name}:\n  {}\n", reversals.join("\n  ")));
        }
        version = previous_version;
    }
    Ok((!sections.is_empty()).then(|| {
        format!(
            "the {} has no base version, and a rollout would undo a change that another author deployed.\n{}\
             To keep that change, edit the files of `pull --out DIR`, or pass `--base-version N` with the version that \
             you edited. To undo it, pass `--expect-version {newest}`.",
            P::NAME,
            sections.concat()
        )
    }))
}

/// Returns the author of `version`, the previous version, and the edit between them. The first version has no edit.
fn read_edit<P: Part>(history: HistoryReader, version: u64) -> ApiResult<(String, u64, PartEdit)> {
    if let Some(record) = history.read_json::<EditRecord>(&format_edit_key(version))? {
        return Ok((record.author.clone(), record.previous_version, P::select_edit(record)));
    }
    let (record, mut edit) = (history.read_version(version)?, PartEdit::default());
    let previous_version = record.verdict.base_version;
    if previous_version > 0
        && let Some((old, new)) = P::read_blob(history, previous_version)?.zip(P::read_blob(history, version)?)
    {
        edit.changes = P::compare_versions(&decode_blob(&old)?, &decode_blob(&new)?).to_change_set();
    }
    Ok((record.author, previous_version, edit))
}

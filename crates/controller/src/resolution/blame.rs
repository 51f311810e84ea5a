//! Attributes lines to the versions that last changed them, from the hashes that the history stores.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use metaroute_api::ApiResult;
use metaroute_merge::{ChangeSet, ChangedLine, ItemDiff};

use super::Part;
use super::refusal::{BlamedConflict, ConflictKind};
use crate::history::{HistoryReader, LastChanges, decode_blob};

const MAX_LISTED_VERSION_COUNT: usize = 3;
const MAX_LISTED_LINE_COUNT: usize = 5;
/// Releases up to 0.6.0 stored no such hashes. They are computed for this many of the newest versions.
const MAX_RECOMPUTED_VERSION_COUNT: u64 = 200;

/// Returns a line for each of the newest versions of other authors than `author` whose items `diff` removes or restores.
pub(super) fn describe_reversals<P: Part>(
    history: HistoryReader,
    newest: u64,
    diff: &ItemDiff,
    author: &str,
) -> ApiResult<Vec<String>> {
    let (changes, own) =
        (find_last_changes::<P>(history, newest, &diff.lines.iter().collect_vec())?, diff.to_change_set());
    let mut lines_by_version = BTreeMap::<_, Vec<&ChangedLine>>::new();
    for line in &diff.lines {
        let items = line.items.iter().filter(|item| own.added.contains(&item.hash) != own.removed.contains(&item.hash));
        let versions = items.filter_map(|item| {
            let LastChanges { addition, removal, .. } = *changes.get(&item.hash)?;
            (line.is_added == (removal > addition)).then_some(addition.max(removal)).filter(|version| *version > 0)
        });
        versions.unique().for_each(|version| lines_by_version.entry(Reverse(version)).or_default().push(line));
    }
    let records = lines_by_version.into_iter().map(|(version, lines)| Ok((history.read_version(version.0)?, lines)));
    let reversals = records.filter_ok(|(record, _)| record.author != author).map_ok(|(record, lines)| {
        let describe_line =
            |line: &ChangedLine| format!("{} {line}", if line.is_added { "restores" } else { "removes" });
        format!(
            "It undoes {}: {}",
            record.to_summary(),
            lines.into_iter().take(MAX_LISTED_LINE_COUNT).map(describe_line).format("; ")
        )
    });
    reversals.take(MAX_LISTED_VERSION_COUNT).collect()
}

/// Pairs each conflict with the version that last changed its deployed line, newest first.
pub(super) fn blame_conflicts<P: Part>(
    history: HistoryReader,
    newest: u64,
    conflicts: Vec<(ConflictKind, Option<ChangedLine>)>,
) -> ApiResult<Vec<BlamedConflict>> {
    let changes = find_last_changes::<P>(history, newest, &conflicts.iter().flat_map(|(_, line)| line).collect_vec())?;
    let conflicts = conflicts.into_iter().map(|(kind, line)| {
        let items = line.iter().flat_map(|line| &line.items);
        (items.filter_map(|item| Some(changes.get(&item.hash)?.get_newest_version())).max(), kind)
    });
    let read_summary = |version| history.read_version(version).map(|record| record.to_summary());
    let conflicts = conflicts.sorted_by_key(|(version, _)| Reverse(*version));
    conflicts
        .map(|(version, kind)| Ok(BlamedConflict { version: version.map(read_summary).transpose()?, kind }))
        .collect()
}

fn find_last_changes<P: Part>(
    history: HistoryReader,
    newest: u64,
    lines: &[&ChangedLine],
) -> ApiResult<HashMap<u64, LastChanges>> {
    let hashes = lines.iter().flat_map(|line| &line.items).map(|item| item.hash).collect_vec();
    find_item_changes::<P>(history, newest, &hashes)
}

/// Returns the last versions up to `newest` that changed each of the items that have `hashes`.
pub(super) fn find_item_changes<P: Part>(
    history: HistoryReader,
    newest: u64,
    hashes: &[u64],
) -> ApiResult<HashMap<u64, LastChanges>> {
    if hashes.is_empty() {
        return Ok(HashMap::new());
    }
    let read_identity = |version| Ok(history.find_version(version)?.map(|record| record.to_identity()));
    let read_changes = |version| read_changes::<P>(history, version, version + MAX_RECOMPUTED_VERSION_COUNT > newest);
    history.environment.get_change_index().find_last_changes(P::KIND, newest, hashes, &read_identity, &read_changes)
}

/// Returns the version before `version`, and the change between them. The first version has no change.
fn read_changes<P: Part>(history: HistoryReader, version: u64, may_recompute: bool) -> ApiResult<(u64, ChangeSet)> {
    let (previous_version, items) = match history.read_edit(version)? {
        Some(record) => (record.previous_version, P::select_edit(record).items),
        None => (history.read_version(version)?.verdict.base_version, None),
    };
    if items.is_none()
        && may_recompute
        && previous_version > 0
        && let Some((old, new)) = P::read_blob(history, previous_version)?.zip(P::read_blob(history, version)?)
        && old != new
    {
        return Ok((previous_version, P::diff_items(&decode_blob(&old)?, &decode_blob(&new)?).to_change_set()));
    }
    Ok((previous_version, items.unwrap_or_default()))
}

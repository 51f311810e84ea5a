//! Finds the versions that last changed a line or a row, without reading the history again.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Mutex, PoisonError};

use metaroute_api::ApiResult;
use metaroute_merge::{Comparison, ElementIndex};
use metaroute_policy::poll_cancellation;

use super::{PartEdit, VersionIdentity};

/// An index of one history, in memory. It reads each version once, when a search first needs it. It starts again
/// if a restore has discarded a version that it has.
#[derive(Default)]
pub struct ChangeIndex {
    /// By the name of the part: the policy or the inventory.
    parts: Mutex<HashMap<&'static str, PartIndex>>,
}

#[derive(Default)]
struct PartIndex {
    elements: ElementIndex,
    /// The newest version that a search has covered. All others are its predecessors.
    head: Option<VersionIdentity>,
    /// The versions to read next, with those before them. A cancelled search leaves them for the next.
    unread_versions: Vec<u64>,
}

impl ChangeIndex {
    /// Returns a superset of the versions up to `newest` that `comparison` undoes. `read_edit` returns the number of
    /// the previous version, and the edit of `part` since then.
    pub(crate) fn find_versions(
        &self,
        part: &'static str,
        newest: u64,
        comparison: &Comparison,
        read_identity: &dyn Fn(u64) -> ApiResult<Option<VersionIdentity>>,
        read_edit: &dyn Fn(u64) -> ApiResult<(u64, PartEdit)>,
    ) -> ApiResult<BTreeSet<u64>> {
        let mut parts = self.parts.lock().unwrap_or_else(PoisonError::into_inner);
        let index = parts.entry(part).or_default();
        let head_version = index.head.as_ref().map_or(0, |head| head.version);
        if index.head.is_none() || read_identity(head_version)? != index.head {
            *index = PartIndex::default();
        }
        let PartIndex { elements, head, unread_versions } = index;
        if head.is_none() || newest > head_version {
            *head = read_identity(newest)?;
        }
        unread_versions.push(newest);
        while let Some(version) = unread_versions.last_mut() {
            if *version == 0 || elements.has_version(*version) {
                unread_versions.pop();
                continue;
            }
            poll_cancellation();
            // A search that began before a restore may have added a discarded version, which no later one can read.
            let (previous_version, edit) = read_edit(*version).inspect_err(|_| *head = None)?;
            elements.add_version(*version, [&edit.merged_changes, &edit.changes]);
            *version = previous_version;
        }
        let versions = elements.find_versions(comparison);
        drop(parts);
        // A commit after the caller's snapshot has changed the same element, and hides the change before it.
        if versions.last() > Some(&newest) {
            return Self::default().find_versions(part, newest, comparison, read_identity, read_edit);
        }
        Ok(versions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_policy::Sources;
    use std::cell::Cell;

    fn compare_texts(old: &str, new: &str) -> Comparison {
        Comparison::from_sources(&Sources::from_text("a.mr", old), &Sources::from_text("a.mr", new))
    }

    #[test]
    fn a_search_covers_the_whole_history_and_reads_each_version_once() {
        let (index, read_count) = (ChangeIndex::default(), Cell::new(0));
        let read_edit = |version: u64| {
            read_count.set(read_count.get() + 1);
            let changes = compare_texts("", &format!("deny rule_{}", version % 1000)).to_change_set();
            Ok((version - 1, PartEdit { changes, ..PartEdit::default() }))
        };
        let read_identity = |version: u64| {
            let record = serde_json::json!({ "version": version, "time": "2026-01-01T00:00:00Z", "source_hash": "" });
            Ok(serde_json::from_value(record).unwrap())
        };
        let find_versions = |newest, removed| {
            Vec::from_iter(
                index.find_versions("policy", newest, &compare_texts(removed, ""), &read_identity, &read_edit).unwrap(),
            )
        };
        assert_eq!(find_versions(900, "deny rule_2\ndeny rule_700"), [2, 700]);
        assert_eq!(find_versions(1002, "deny rule_2"), [1002]);
        assert_eq!(find_versions(1001, "deny rule_3"), [3]);
        assert_eq!(read_count.get(), 1002);
        assert_eq!(find_versions(1001, "deny rule_2"), [2]);
    }
}

//! Finds the versions that last changed a line or a row, without reading the history again.

use std::collections::{HashMap, HashSet};
use std::sync::{Mutex, PoisonError};

use metaroute_api::ApiResult;
use metaroute_merge::ChangeSet;
use metaroute_policy::poll_cancellation;

use super::{PartKind, VersionIdentity};

/// An index of one history, in memory. It reads each version once, when a search first needs it. It starts again
/// if a restore has discarded a version that it has.
#[derive(Default)]
pub struct ChangeIndex {
    parts: Mutex<HashMap<PartKind, PartIndex>>,
}

/// The last version that changed one item in each way, or 0.
#[derive(Clone, Copy, Default)]
pub(crate) struct LastChanges {
    pub(crate) addition: u64,
    pub(crate) removal: u64,
    pub(crate) relocation: u64,
}

impl LastChanges {
    pub(crate) fn get_newest_version(self) -> u64 {
        self.addition.max(self.removal).max(self.relocation)
    }
}

#[derive(Default)]
struct PartIndex {
    /// By the hash of the item.
    items: HashMap<u64, LastChanges>,
    versions: HashSet<u64>,
    /// The newest version that a search has covered. All others are its predecessors.
    head: Option<VersionIdentity>,
    /// The versions to read next, with those before them. A cancelled search leaves them for the next.
    unread_versions: Vec<u64>,
}

impl ChangeIndex {
    /// Looks up `hashes` in the versions up to `newest`. `read_changes` returns the number of the previous version, and the
    /// change of `part` since then.
    pub(crate) fn find_last_changes(
        &self,
        part: PartKind,
        newest: u64,
        hashes: &[u64],
        read_identity: &dyn Fn(u64) -> ApiResult<Option<VersionIdentity>>,
        read_changes: &dyn Fn(u64) -> ApiResult<(u64, ChangeSet)>,
    ) -> ApiResult<HashMap<u64, LastChanges>> {
        let mut parts = self.parts.lock().unwrap_or_else(PoisonError::into_inner);
        let index = parts.entry(part).or_default();
        let head_version = index.head.as_ref().map_or(0, |head| head.version);
        if index.head.is_none() || read_identity(head_version)? != index.head {
            *index = PartIndex::default();
        }
        let PartIndex { items, versions, head, unread_versions } = index;
        if head.is_none() || newest > head_version {
            *head = read_identity(newest)?;
        }
        unread_versions.push(newest);
        while let Some(version) = unread_versions.last_mut() {
            if *version == 0 || versions.contains(version) {
                unread_versions.pop();
                continue;
            }
            poll_cancellation();
            // A search that began before a restore may have added a discarded version, which no later one can read.
            let (previous_version, ChangeSet { added, removed }) =
                read_changes(*version).inspect_err(|_| *head = None)?;
            for hash in added.union(&removed) {
                let changes = items.entry(*hash).or_default();
                let last_version = match (added.contains(hash), removed.contains(hash)) {
                    (true, true) => &mut changes.relocation,
                    (true, false) => &mut changes.addition,
                    (false, _) => &mut changes.removal,
                };
                *last_version = (*version).max(*last_version);
            }
            versions.insert(std::mem::replace(version, previous_version));
        }
        let found: HashMap<_, _> = hashes.iter().filter_map(|hash| Some((*hash, *items.get(hash)?))).collect();
        drop(parts);
        // A commit after the caller's snapshot has changed the same item, and hides the change before it.
        if found.values().any(|changes| changes.get_newest_version() > newest) {
            return Self::default().find_last_changes(part, newest, hashes, read_identity, read_changes);
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn a_search_covers_the_whole_history_and_reads_each_version_once() {
        let (index, read_count) = (ChangeIndex::default(), Cell::new(0));
        let read_changes = |version: u64| {
            read_count.set(read_count.get() + 1);
            Ok((version - 1, ChangeSet { added: [version % 1000].into(), ..ChangeSet::default() }))
        };
        let read_identity = |version: u64| {
            let record = serde_json::json!({ "version": version, "time": "2026-01-01T00:00:00Z", "source_hash": "" });
            Ok(serde_json::from_value(record).unwrap())
        };
        let find_addition = |newest, hash| {
            index.find_last_changes(PartKind::Policy, newest, &[hash], &read_identity, &read_changes).unwrap()[&hash]
                .addition
        };
        assert_eq!([find_addition(900, 2), find_addition(900, 700)], [2, 700]);
        assert_eq!(find_addition(1002, 2), 1002);
        assert_eq!(find_addition(1001, 3), 3);
        assert_eq!(read_count.get(), 1002);
        assert_eq!(find_addition(1001, 2), 2);
    }
}

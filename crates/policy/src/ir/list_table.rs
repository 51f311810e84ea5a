//! The prefix lists of a policy, and how terms refer to them.
//!
//! A list from a file or a `let` has a *slot*, which is a hash of that path or name. A term refers to such a list by its slot, so
//! a refresh of the list changes no term, no statement and no instruction.

use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use foldhash::HashMap;

use super::alignment::trim_common_ends_by;
use crate::{ListKey, PrefixList};

/// A prefix list in a term or a predicate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ListReference {
    Slot(ListKey),
    /// It has no slot.
    Content(PrefixList),
}

impl ListReference {
    /// The [`PrefixList::fact_key`] of the list.
    #[inline]
    pub fn key(&self) -> ListKey {
        match self {
            Self::Slot(slot) => *slot,
            Self::Content(list) => list.key(),
        }
    }
}

impl From<&PrefixList> for ListReference {
    fn from(list: &PrefixList) -> Self {
        list.slot().map_or_else(|| Self::Content(list.clone()), Self::Slot)
    }
}

/// Lists with distinct [`PrefixList::fact_key`]s.
pub struct ListTable {
    lists: Vec<PrefixList>,
    slot_indexes: OnceLock<HashMap<ListKey, usize>>,
    /// The last result of [`Self::load_changes`], with its old table.
    last_changes: Mutex<(Weak<Self>, Arc<[ListChange]>)>,
}

/// A [`PrefixList::fact_key`] that only one of two tables has, or whose list differs.
pub struct ListChange {
    pub key: ListKey,
    /// The index of the list in the old table, and in the new one.
    pub indexes: [Option<usize>; 2],
    /// Contains each prefix whose facts may differ. It has no slot.
    pub difference: PrefixList,
}

impl ListTable {
    pub(super) fn new(lists: Vec<PrefixList>) -> Arc<Self> {
        Arc::new(Self { lists, slot_indexes: OnceLock::new(), last_changes: Mutex::default() })
    }

    pub fn lists(&self) -> &[PrefixList] {
        &self.lists
    }

    /// Returns the list of `reference`, unless this table lacks its slot.
    pub fn find_list<'a>(&'a self, reference: &'a ListReference) -> Option<&'a PrefixList> {
        let index_slots =
            || self.lists.iter().zip(0..).filter_map(|(list, index)| Some((list.slot()?, index))).collect();
        match reference {
            ListReference::Slot(slot) => Some(&self.lists[*self.slot_indexes.get_or_init(index_slots).get(slot)?]),
            ListReference::Content(list) => Some(list),
        }
    }

    /// Returns how this table differs from `old`.
    pub fn load_changes(&self, old: &Arc<Self>) -> Arc<[ListChange]> {
        if std::ptr::eq(self, &**old) {
            return Arc::default();
        }
        let lock_last = || self.last_changes.lock().unwrap_or_else(PoisonError::into_inner);
        let (last_old, last_changes) = lock_last().clone();
        if last_old.as_ptr() == Arc::as_ptr(old) {
            return last_changes;
        }
        let changes: Arc<[_]> = self.list_changes(old).into();
        *lock_last() = (Arc::downgrade(old), changes.clone());
        changes
    }

    fn list_changes(&self, old: &Self) -> Vec<ListChange> {
        let (start, (old_rest, new_rest)) =
            trim_common_ends_by(&old.lists, &self.lists, |old, new| old == new && old.slot() == new.slot());
        let mut old_indexes: HashMap<_, _> = old_rest.iter().map(PrefixList::fact_key).zip(start..).collect();
        let mut changes = Vec::new();
        for (index, list) in (start..).zip(new_rest) {
            let old_index = old_indexes.remove(&list.fact_key());
            let difference = match old_index.map(|index| &old.lists[index]) {
                Some(old_list) if old_list == list => continue,
                Some(old_list) => old_list.find_difference(list),
                None => list.with_slot(None),
            };
            changes.push(ListChange { key: list.fact_key(), indexes: [old_index, Some(index)], difference });
        }
        changes.extend(old_indexes.into_iter().map(|(key, index)| ListChange {
            key,
            indexes: [Some(index), None],
            difference: old.lists[index].with_slot(None),
        }));
        changes
    }
}

/// Returns the list of `reference` in a guard: that of the new table, or else that of the old one.
pub(super) fn resolve_list<'a>([old, new]: [&'a ListTable; 2], reference: &'a ListReference) -> &'a PrefixList {
    new.find_list(reference).or_else(|| old.find_list(reference)).expect("a guard reads the lists of its two versions")
}

//! Interned sets, for registers that have too many members for one bit each.

use crate::IndexSet;
use itertools::Itertools;

/// Identifies a set within one [`SetTable`]. The empty set is 0.
pub(crate) type SetId = u32;
/// An index into the tracked members of a register.
pub(crate) type MemberIndex = u32;

/// A trie in which each set is an earlier one plus a member. Equal sequences of insertions give equal ids.
#[derive(Clone, Debug, Default)]
pub(crate) struct SetTable(IndexSet<(SetId, MemberIndex)>);

impl SetTable {
    /// The largest id.
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// Forgets the sets whose id exceeds `len`.
    pub(crate) fn truncate(&mut self, len: usize) {
        self.0.truncate(len);
    }

    /// Returns the set of `members`, which must be distinct.
    pub(crate) fn intern_set(&mut self, members: impl IntoIterator<Item = MemberIndex>) -> SetId {
        members.into_iter().fold(0, |set, member| self.append_member(set, member))
    }

    /// Returns the members of `set`, the last inserted first.
    #[inline]
    pub(crate) fn list_members(&self, mut set: SetId) -> impl Iterator<Item = MemberIndex> {
        std::iter::from_fn(move || {
            let member;
            (set, member) = self.0[set.checked_sub(1)? as usize];
            Some(member)
        })
    }

    /// Returns the members of `set` in the order in which `intern_set` takes them.
    pub(crate) fn export_set(&self, set: SetId) -> Vec<MemberIndex> {
        let mut members = self.list_members(set).collect_vec();
        members.reverse();
        members
    }

    /// Returns `set` with or without `member`.
    pub(crate) fn set_membership(&mut self, set: SetId, member: MemberIndex, is_member: bool) -> SetId {
        let was_member = self.list_members(set).contains(&member);
        match (was_member, is_member) {
            (false, true) => self.append_member(set, member),
            (true, false) => self.intern_set(self.export_set(set).into_iter().filter(|&other| other != member)),
            _ => set,
        }
    }

    fn append_member(&mut self, set: SetId, member: MemberIndex) -> SetId {
        self.0.insert_full((set, member)).0 as SetId + 1
    }
}

/// Unlike that of an `IndexSet`, this equality depends on the order.
impl PartialEq for SetTable {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_slice() == other.0.as_slice()
    }
}

//! Interned sets, for registers that have too many members for one bit each.

use foldhash::HashMap;
use itertools::Itertools;
use std::hash::{Hash, Hasher};

/// Identifies a set within one [`SetTable`]. The empty set is 0.
pub(crate) type SetId = u32;
/// An index into the tracked members of a register.
pub(crate) type MemberIndex = u32;

/// A trie in which each set is an earlier one plus a member. Equal sequences of insertions give equal ids.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SetTable {
    sets: Vec<Set>,
    /// By last member, then by parent. A router inserts one member into many sets, so its lookups stay in one small map.
    ids: Vec<HashMap<SetId, SetId>>,
    /// By member: [`get_filter_bit`] if some set has it, and otherwise 0.
    member_filters: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Set {
    parent: SetId,
    last_member: MemberIndex,
    /// A Bloom filter: the union of [`get_filter_bit`] of all members.
    filter: u64,
}

#[inline(always)]
fn get_filter_bit(member: MemberIndex) -> u64 {
    1 << (member % u64::BITS)
}

impl Default for SetTable {
    fn default() -> Self {
        Self { sets: vec![Set::default()], ids: Vec::new(), member_filters: Vec::new() }
    }
}

/// The other fields follow from `sets`.
impl Hash for SetTable {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.sets.hash(state);
    }
}

impl SetTable {
    /// The largest id.
    pub(crate) fn len(&self) -> usize {
        self.sets.len() - 1
    }

    /// Forgets the sets whose id exceeds `len`.
    pub(crate) fn truncate(&mut self, len: usize) {
        let kept_sets = self.sets.drain(1..).take(len).collect_vec();
        for (ids, filter) in self.ids.iter_mut().zip(&mut self.member_filters) {
            if std::mem::take(filter) != 0 {
                ids.clear();
            }
        }
        kept_sets.into_iter().for_each(|set| _ = self.append_member(set.parent, set.last_member));
    }

    /// Returns the set of `members`, which must be distinct.
    pub(crate) fn intern_set(&mut self, members: impl IntoIterator<Item = MemberIndex>) -> SetId {
        members.into_iter().fold(0, |set, member| self.append_member(set, member))
    }

    /// As [`Self::intern_set`], but without a lookup, so the id differs from that of any equal set.
    #[inline]
    pub(crate) fn copy_set(&mut self, members: impl Iterator<Item = MemberIndex>) -> SetId {
        members.fold(0, |set, member| self.push_set(set, member))
    }

    /// Returns the members of `set`, the last inserted first.
    #[inline]
    pub(crate) fn list_members(&self, mut id: SetId) -> impl Iterator<Item = MemberIndex> {
        std::iter::from_fn(move || {
            let set = (id != 0).then(|| self.sets[id as usize])?;
            id = set.parent;
            Some(set.last_member)
        })
    }

    /// Returns the members of `set` in the order in which `intern_set` takes them.
    fn export_set(&self, set: SetId) -> Vec<MemberIndex> {
        let mut members = self.list_members(set).collect_vec();
        members.reverse();
        members
    }

    /// Returns a hash of the members of `set` in their order, which is the same in every table.
    pub(crate) fn hash_set(&self, set: SetId) -> u64 {
        self.list_members(set).fold(0, |hash, member| crate::lane_hashes::mix_bits(hash ^ u64::from(member)))
    }

    /// Returns the Bloom filter of those of `members` that are in some set.
    #[inline(always)]
    pub(crate) fn compute_filter(&self, members: &[MemberIndex]) -> u64 {
        members.iter().filter_map(|&member| self.member_filters.get(member as usize)).fold(0, |union, bit| union | bit)
    }

    /// Returns the Bloom filter of `set`.
    #[inline(always)]
    pub(crate) fn get_filter(&self, set: SetId) -> u64 {
        self.sets[set as usize].filter
    }

    /// Whether `set` has any of the sorted `members`, whose Bloom filter is `filter`.
    #[inline(always)]
    pub(crate) fn has_any_member(&self, set: SetId, members: &[MemberIndex], filter: u64) -> bool {
        let mut set = &self.sets[set as usize];
        while set.filter & filter != 0 {
            if get_filter_bit(set.last_member) & filter != 0 && members.binary_search(&set.last_member).is_ok() {
                return true;
            }
            set = &self.sets[set.parent as usize];
        }
        false
    }

    /// Returns `set` with or without `member`.
    #[inline(always)]
    pub(crate) fn set_membership(&mut self, set: SetId, member: MemberIndex, is_member: bool) -> SetId {
        match (self.has_any_member(set, &[member], get_filter_bit(member)), is_member) {
            (false, true) => self.append_member(set, member),
            (true, false) => self.remove_member(set, member),
            _ => set,
        }
    }

    #[inline(never)]
    fn remove_member(&mut self, set: SetId, member: MemberIndex) -> SetId {
        self.intern_set(self.export_set(set).into_iter().filter(|&other| other != member))
    }

    #[inline]
    fn append_member(&mut self, parent: SetId, last_member: MemberIndex) -> SetId {
        if let Some(&id) = self.ids.get(last_member as usize).and_then(|ids| ids.get(&parent)) {
            return id;
        }
        let id = self.push_set(parent, last_member);
        self.ids[last_member as usize].insert(parent, id);
        id
    }

    #[inline]
    fn push_set(&mut self, parent: SetId, last_member: MemberIndex) -> SetId {
        if self.ids.len() <= last_member as usize {
            self.ids.resize_with(last_member as usize + 1, HashMap::default);
            self.member_filters.resize(self.ids.len(), 0);
        }
        let (id, filter) = (self.sets.len() as SetId, self.sets[parent as usize].filter | get_filter_bit(last_member));
        self.sets.push(Set { parent, last_member, filter });
        self.member_filters[last_member as usize] = get_filter_bit(last_member);
        id
    }
}

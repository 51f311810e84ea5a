//! Interned sets, for registers that have too many members for one bit each.

use foldhash::HashMap;
use itertools::Itertools;
use std::hash::{Hash, Hasher};

/// Identifies a set within one [`SetTable`]. The empty set is 0.
pub(crate) type SetId = u32;
/// An index into the tracked members of a register.
pub(crate) type MemberIndex = u32;

/// A longer run would be slower to search than the map.
const MAX_RUN_LENGTH: u8 = 32;
/// The most tested members each have one of the lowest bits of a filter.
const EXACT_BIT_COUNT: u8 = 20;

/// A trie in which each set is an earlier one plus a member. Equal sequences of insertions give equal ids.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SetTable {
    sets: Vec<Set>,
    /// By set: the union of the filter bits of its members. Most members share a bit, as in a Bloom filter.
    filters: Vec<u64>,
    /// One bit for each member that some set has. It stays in the cache, and decides most tests.
    used_members: Vec<u64>,
    members: Vec<MemberState>,
    /// The number of members that have a filter bit of their own.
    exact_count: u8,
    /// By last member and parent, the sets of the members that have more than their run.
    ids: HashMap<(MemberIndex, SetId), SetId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct MemberState {
    /// The *run* of a used member: the first sets that end with it. A router inserts one member into all its sets at once,
    /// so they are adjacent. No earlier set has the member.
    run_start: SetId,
    run_length: u8,
    /// Whether later sets end with the member too.
    is_continued: bool,
    /// The index of its bit in the filters.
    filter_index: u8,
    /// The number of tests in which the filters have not decided all lanes.
    search_count: u8,
}

/// What decides most sets in a test for some members.
#[derive(Clone, Copy)]
pub(crate) struct MemberFilter {
    /// The filter bits of those members that some set has.
    pub(crate) bits: u64,
    /// No earlier set has any of them.
    pub(crate) first_set: SetId,
}

impl MemberFilter {
    /// The bits that each belong to one member.
    pub(crate) const EXACT_BITS: u64 = (1 << EXACT_BIT_COUNT) - 1;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Set {
    parent: SetId,
    last_member: MemberIndex,
}

impl Default for SetTable {
    fn default() -> Self {
        let (sets, filters) = (vec![Set::default()], vec![0]);
        Self { sets, filters, used_members: Vec::new(), members: Vec::new(), exact_count: 0, ids: HashMap::default() }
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
        self.used_members.fill(0);
        self.filters.truncate(1);
        self.ids.clear();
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

    #[inline(always)]
    pub(crate) fn compute_filter(&self, members: &[MemberIndex]) -> MemberFilter {
        let mut filter = MemberFilter { bits: 0, first_set: SetId::MAX };
        for &member in members.iter().filter(|&&member| self.is_used(member)) {
            let state = &self.members[member as usize];
            filter.bits |= 1 << state.filter_index;
            filter.first_set = filter.first_set.min(state.run_start);
        }
        filter
    }

    /// Records that a test for `member` had to search sets. Returns true if that has changed the filters, because the
    /// member now has a bit of its own.
    pub(crate) fn count_search(&mut self, member: MemberIndex) -> bool {
        let (is_used, bit) = (self.is_used(member), 1 << self.exact_count);
        let Some(state) = self.members.get_mut(member as usize).filter(|_| is_used) else { return false };
        state.search_count = state.search_count.saturating_add(1);
        if state.search_count < u8::MAX || state.filter_index < EXACT_BIT_COUNT || self.exact_count == EXACT_BIT_COUNT {
            return false;
        }
        (state.filter_index, self.exact_count) = (self.exact_count, self.exact_count + 1);
        for (id, set) in self.sets.iter().enumerate().skip(state.run_start as usize) {
            self.filters[id] |= if set.last_member == member { bit } else { self.filters[set.parent as usize] & bit };
        }
        true
    }

    /// Whether some set has `member`.
    #[inline(always)]
    pub(crate) fn is_used(&self, member: MemberIndex) -> bool {
        self.used_members.get(member as usize / 64).is_some_and(|bits| bits >> (member % 64) & 1 == 1)
    }

    /// Returns the filter of each set.
    #[inline(always)]
    pub(crate) fn filters(&self) -> &[u64] {
        &self.filters
    }

    /// Whether the set `id` has any of the sorted `members`, which have `filter`.
    #[inline(always)]
    pub(crate) fn has_any_member(&self, mut id: SetId, members: &[MemberIndex], filter: MemberFilter) -> bool {
        while id >= filter.first_set && self.filters[id as usize] & filter.bits != 0 {
            let set = self.sets[id as usize];
            if members.binary_search(&set.last_member).is_ok() {
                return true;
            }
            id = set.parent;
        }
        false
    }

    /// Returns the sets that end with `member`, each after its parent. It returns none if they are not one run.
    #[inline(always)]
    pub(crate) fn list_children(&self, member: MemberIndex) -> impl Iterator<Item = [SetId; 2]> {
        let state = self.get_used_state(member).filter(|state| !state.is_continued).unwrap_or_default();
        self.get_run(state).iter().zip(state.run_start..).map(|(set, id)| [set.parent, id])
    }

    #[inline(always)]
    fn get_used_state(&self, member: MemberIndex) -> Option<MemberState> {
        self.is_used(member).then(|| self.members[member as usize])
    }

    #[inline(always)]
    fn get_run(&self, state: MemberState) -> &[Set] {
        &self.sets[state.run_start as usize..][..state.run_length.into()]
    }

    /// Returns `set` with or without `member`.
    #[inline(always)]
    pub(crate) fn set_membership(&mut self, set: SetId, member: MemberIndex, is_member: bool) -> SetId {
        if is_member && let Some(id) = self.find_child(set, member) {
            return id;
        }
        match (self.has_any_member(set, &[member], self.compute_filter(&[member])), is_member) {
            (false, true) => self.create_child(set, member),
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
        self.find_child(parent, last_member).unwrap_or_else(|| self.create_child(parent, last_member))
    }

    #[inline(always)]
    fn find_child(&self, parent: SetId, last_member: MemberIndex) -> Option<SetId> {
        let state = self.get_used_state(last_member)?;
        if state.is_continued {
            return self.ids.get(&(last_member, parent)).copied();
        }
        self.get_run(state).iter().position(|set| set.parent == parent).map(|offset| state.run_start + offset as SetId)
    }

    #[inline]
    fn create_child(&mut self, parent: SetId, last_member: MemberIndex) -> SetId {
        let id = self.push_set(parent, last_member);
        let state = &mut self.members[last_member as usize];
        let run = state.run_start..state.run_start + SetId::from(state.run_length);
        if run.end == id && state.run_length < MAX_RUN_LENGTH {
            state.run_length += 1;
        } else {
            if !std::mem::replace(&mut state.is_continued, true) {
                self.ids.extend(run.map(|id| ((last_member, self.sets[id as usize].parent), id)));
            }
            self.ids.insert((last_member, parent), id);
        }
        id
    }

    /// Appends a set that `find_child` does not find.
    #[inline]
    fn push_set(&mut self, parent: SetId, last_member: MemberIndex) -> SetId {
        let (id, index) = (self.sets.len() as SetId, last_member as usize);
        if self.members.len() <= index {
            let get_filter_index = |member| EXACT_BIT_COUNT + (member % usize::from(64 - EXACT_BIT_COUNT)) as u8;
            let create_state = |member| MemberState { filter_index: get_filter_index(member), ..Default::default() };
            self.members.extend((self.members.len()..=index).map(create_state));
            self.used_members.resize(index / 64 + 1, 0);
        }
        let filter_index = self.members[index].filter_index;
        if !self.is_used(last_member) {
            self.used_members[index / 64] |= 1 << (index % 64);
            self.members[index] = MemberState { run_start: id, filter_index, ..Default::default() };
        }
        self.sets.push(Set { parent, last_member });
        self.filters.push(self.filters[parent as usize] | 1 << filter_index);
        id
    }
}

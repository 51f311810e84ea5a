//! The encoding of one register of a weight.

use super::members::Members;
use super::set_table::MemberIndex;
use super::steps::Bits;
use super::usage::Usage;
use itertools::Itertools;
use metaroute_policy::AbsentRank;
use metaroute_policy::ir::{Member, OriginRange, Rank, Register};
use std::sync::Arc;

/// Where one register is stored, and its codes, of which a smaller one is better.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Field {
    pub(super) word: usize,
    pub(super) shift: u32,
    pub(super) bit_count: u32,
    pub(super) max_rank: Rank,
    /// The first and last code of a weight that is not absent.
    pub(super) best_code: u64,
    pub(super) worst_code: u64,
    pub(super) absent_code: Option<u64>,
    /// The code after `worst_code`, which is a bit that no valid code has. It is 0 in a field without additions.
    pub(super) carry: u64,
    /// Whether some link replaces the rank by the worse of it and a bound.
    pub(super) has_lower_bound: bool,
    /// Unless it is empty, only these ranks have a code. It is sorted.
    pub(super) dictionary: Vec<Rank>,
    pub(super) members: Arc<Members>,
    pub(super) set: SetEncoding,
}

/// Where a route stores the members of a register.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum SetEncoding {
    /// One bit for each member, from this index among all bits of the route.
    Bitset(usize),
    /// An id in a [`super::SetTable`].
    Interned(Bits),
}

impl Default for SetEncoding {
    fn default() -> Self {
        Self::Bitset(0)
    }
}

impl Field {
    /// Returns the field of `register`, without its position.
    pub(super) fn new(register: Register, usage: &Usage, members: &Arc<Members>, dictionary: Vec<Rank>) -> Self {
        let max_rank = register.max_rank.unwrap_or(members.max_cost);
        let code_span = (dictionary.len() as u64).checked_sub(1).unwrap_or(max_rank);
        let min_worst_code = code_span + u64::from(register.absent == Some(AbsentRank::Best));
        let carry = u64::from(usage.has_addition) << count_bits(min_worst_code);
        let worst_code = carry.checked_sub(1).unwrap_or(min_worst_code);
        let absent_code =
            register.absent.map(|rank| if rank == AbsentRank::Worst { worst_code + carry + 1 } else { 0 });
        Self {
            bit_count: count_bits(worst_code | carry | absent_code.unwrap_or(0)),
            max_rank,
            best_code: worst_code - code_span,
            worst_code,
            absent_code,
            carry,
            has_lower_bound: usage.has_lower_bound,
            dictionary,
            members: members.clone(),
            ..Self::default()
        }
    }

    pub(super) fn bits(&self) -> Bits {
        Bits { word: self.word, mask: ((1 << self.bit_count) - 1) << self.shift }
    }

    /// Returns the field's bits for `rank`, which must have a code.
    pub(super) fn encode_rank(&self, rank: Rank) -> u64 {
        let index = self.dictionary.partition_point(|&other| other < rank) as u64;
        (self.best_code + if self.dictionary.is_empty() { rank } else { index }) << self.shift
    }

    /// As [`Self::encode_rank`], with `None` for `absent`.
    pub(super) fn encode_optional_rank(&self, rank: Option<Rank>) -> u64 {
        rank.map_or(self.absent_code.unwrap_or(0) << self.shift, |rank| self.encode_rank(rank))
    }

    /// Returns the first and last rank in `first..=last` that have a code.
    pub(super) fn narrow_range(&self, first: Rank, last: Rank) -> Option<(Rank, Rank)> {
        if self.dictionary.is_empty() {
            return Some((first, last.min(self.max_rank))).filter(|(first, last)| first <= last);
        }
        let ranks = &self.dictionary[self.dictionary.partition_point(|&rank| rank < first)..];
        let ranks = &ranks[..ranks.partition_point(|&rank| rank <= last)];
        Some((*ranks.first()?, *ranks.last()?))
    }

    /// Returns the index of `member`, unless no route carries it.
    pub(super) fn find_member(&self, member: &Member) -> Option<MemberIndex> {
        self.members.tracked.find_member(member)
    }

    /// Whether both differ at most in the members of an interned set.
    pub(super) fn has_same_bits(&self, other: &Self) -> bool {
        (matches!(self.set, SetEncoding::Interned(_)) || self.members.tracked == other.members.tracked)
            && Self { members: other.members.clone(), ..self.clone() } == *other
    }
}

/// Returns the sorted ranks of a register that only selects among constants, and otherwise none. Originations with
/// several ranks also give none: announcements change them often, and a new layout discards a shard's routes.
pub(super) fn list_selected_ranks(originated: &OriginRange, usage: &Usage) -> Vec<Rank> {
    if usage.computes_ranks || originated.ranks.len() > 1 || !originated.members.is_empty() {
        return Vec::new();
    }
    let assigned = usage.assignments.iter().filter_map(|(rank, _)| rank.as_ref());
    originated.ranks.iter().chain(&usage.bounds).chain(assigned).copied().sorted_unstable().dedup().collect()
}

pub(super) fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

//! The numbering of the members that a route carries. It depends on those members alone.

use super::set_table::MemberIndex;
use foldhash::quality::FixedState;
use itertools::Itertools;
use metaroute_policy::ir::Member;
use std::hash::BuildHasher;

/// The entries of an ordered hash table with linear probing, so that adding or removing a member renumbers only the few after it.
/// With one bucket, the members are sorted and have no gaps.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct MemberTable {
    entries: Vec<Option<Member>>,
    bucket_count: usize,
}

impl MemberTable {
    /// `members` must be distinct. Unless the table `is_dense`, about a third of its indexes are unused.
    pub(super) fn new(members: Vec<&Member>, is_dense: bool) -> Self {
        // The number of buckets changes in steps of up to a quarter.
        let round_up = |count: usize| count.next_multiple_of(count.next_power_of_two().div_ceil(8));
        let bucket_count = if is_dense { 1 } else { round_up(members.len() + members.len() / 3) };
        let mut table = Self { entries: Vec::with_capacity(bucket_count), bucket_count };
        let sorted = members.into_iter().map(|member| (table.get_bucket(member), member)).sorted_unstable();
        for (bucket, member) in sorted {
            table.entries.resize(table.entries.len().max(bucket), None);
            table.entries.push(Some(member.clone()));
        }
        table
    }

    #[inline]
    fn get_bucket(&self, member: &Member) -> usize {
        ((u128::from(FixedState::default().hash_one(member)) * self.bucket_count as u128) >> 64) as usize
    }

    /// An exclusive upper bound of the indexes.
    pub(super) fn index_count(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub(super) fn find_member(&self, member: &Member) -> Option<MemberIndex> {
        let index = if self.bucket_count <= 1 {
            self.entries.binary_search_by(|entry| entry.as_ref().cmp(&Some(member))).ok()?
        } else {
            let bucket = self.get_bucket(member);
            bucket + self.entries.get(bucket..)?.iter().map_while(Option::as_ref).position(|other| other == member)?
        };
        Some(index as MemberIndex)
    }

    /// Returns the members in the order of their indexes.
    pub(super) fn iter(&self) -> impl Iterator<Item = (MemberIndex, &Member)> + Clone {
        (0..).zip(&self.entries).filter_map(|(index, entry)| Some((index, entry.as_ref()?)))
    }

    /// Returns the members that only one table has, or that have another index in `other`. One may be listed twice.
    pub(super) fn list_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Member> {
        let pairs = self.entries.iter().zip_longest(&other.entries).map(|pair| pair.or(&None, &None));
        pairs.filter(|(own, other)| own != other).flat_map(|(own, other)| own.iter().chain(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_member_renumbers_few_others() {
        let members = (0..3200).map(|index| Member::Integer(7 * index)).collect_vec();
        let create_table = |count| MemberTable::new(members[..count].iter().collect(), false);
        let count_differences = |count| create_table(count).list_differences(&create_table(count + 1)).unique().count();
        assert!((3100..3199).map(count_differences).sum::<usize>() < 500);
        let table = create_table(3000);
        assert!(table.iter().all(|(index, member)| table.find_member(member) == Some(index)));
        assert_eq!(members.iter().filter_map(|member| table.find_member(member)).count(), 3000);
    }
}

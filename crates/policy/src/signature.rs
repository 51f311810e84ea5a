//! What the prefix lists of a policy say about some prefixes, found by one join of the two.

use indexmap::IndexSet;
use ipnet::IpNet;
use itertools::Itertools;
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::ir::Shared;
use crate::prefix_list::{sort_by_leading_bits, split_prefix};
use crate::{ListKey, PrefixList, PrefixRange, poll_cancellation};

/// A list with this many ranges for each prefix is searched instead of scanned.
const MIN_SEARCH_RATIO: usize = 64;
/// With this many prefixes for each range, only those near a range are sorted. Finding them costs as much as some more ranges.
const MIN_FILTER_RATIO: usize = 8;
const MIN_FILTERED_COUNT: usize = 64;
const BUCKET_BITS: u32 = 16;

/// The prefixes are joined in segments of this length, which fit the cache and run in parallel.
const SEGMENT_LENGTH: usize = 1 << 17;

/// The list contains the prefix, or the VRP table lets an AS originate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fact {
    /// The [`PrefixList::fact_key`].
    pub list: ListKey,
    pub origin: Option<u32>,
}

/// The facts that hold for a prefix, sorted and distinct.
pub type Signature = Shared<Vec<Fact>>;

/// The signatures of some prefixes.
pub struct Signatures {
    /// An index into `distinct` for each prefix.
    pub ids: Vec<u32>,
    /// The first is empty.
    pub distinct: IndexSet<Signature, foldhash::fast::RandomState>,
}

impl Signatures {
    /// The time is linear in the ranges of `lists` and in the prefixes that their blocks cover. It uses the current rayon pool.
    pub fn new<'a>(lists: impl IntoIterator<Item = &'a PrefixList>, prefixes: &[IpNet]) -> Self {
        Self::join_segments(&lists.into_iter().collect_vec(), prefixes, SEGMENT_LENGTH)
    }

    fn join_segments(lists: &[&PrefixList], prefixes: &[IpNet], segment_length: usize) -> Self {
        let mut signatures = Self::new_empty(prefixes.len());
        let prefixes = if lists.is_empty() { &[] } else { prefixes };
        let families = sort_prefixes(prefixes, find_covered_buckets(lists, prefixes.len()).as_deref());
        let list_segments =
            |family: usize| families[family].chunks(segment_length).map(move |sorted| Segment { family, sorted });
        let segments = (0..families.len()).flat_map(list_segments).collect_vec();
        let join_segment = |segment: &Segment| segment.join_lists(lists, prefixes);
        let parts: Vec<_> = match prefixes.len() > segment_length {
            true => segments.par_iter().map(join_segment).collect(),
            false => segments.iter().map(join_segment).collect(),
        };
        for (segment, part) in segments.iter().zip(parts) {
            let ids =
                part.distinct.into_iter().map(|signature| signatures.distinct.insert_full(signature).0).collect_vec();
            for (prefix, id) in segment.sorted.iter().zip(part.ids) {
                signatures.ids[prefix.index as usize] = ids[id as usize] as u32;
            }
        }
        signatures
    }

    fn new_empty(prefix_count: usize) -> Self {
        Self { ids: vec![0; prefix_count], distinct: IndexSet::from_iter([Signature::new(Vec::new())]) }
    }

    /// Returns the signature of the prefix with `index`.
    pub fn get_signature(&self, index: usize) -> &Signature {
        &self.distinct[self.ids[index] as usize]
    }
}

/// The number of binary searches that take their steps together, so that their cache misses overlap.
const SEARCH_BATCH_SIZE: usize = 16;

/// All that a join reads of a prefix, in one cache line.
#[derive(Clone, Copy)]
struct SortedPrefix {
    address: [u64; 2],
    length: u8,
    index: u32,
}

impl SortedPrefix {
    /// Left-aligned.
    fn address(&self) -> u128 {
        u128::from(self.address[0]) << 64 | u128::from(self.address[1])
    }
}

/// Returns the bucket of an address, which is its family and its leading bits.
fn get_bucket((family, address): (usize, u128)) -> usize {
    family << BUCKET_BITS | (address >> (u128::BITS - BUCKET_BITS)) as usize
}

/// Returns for each bucket whether a range of `lists` overlaps it, unless that costs more than sorting `prefix_count` prefixes.
fn find_covered_buckets(lists: &[&PrefixList], prefix_count: usize) -> Option<Vec<bool>> {
    let range_count: usize = lists.iter().map(|list| list.ranges().len()).sum();
    ((range_count + MIN_FILTERED_COUNT) * MIN_FILTER_RATIO < prefix_count).then_some(())?;
    let mut is_covered = vec![false; 2 << BUCKET_BITS];
    for PrefixRange { prefix, .. } in lists.iter().flat_map(|list| list.ranges()) {
        let bucket_count = 1 << BUCKET_BITS.saturating_sub(prefix.prefix_len().into());
        is_covered[get_bucket(split_prefix(&prefix.trunc()))..][..bucket_count].fill(true);
    }
    Some(is_covered)
}

/// Returns those of IPv4, then those of IPv6. With `is_covered`, it omits the prefixes of the other buckets.
fn sort_prefixes(prefixes: &[IpNet], is_covered: Option<&[bool]>) -> [Vec<SortedPrefix>; 2] {
    let mut families = [Vec::new(), Vec::new()];
    for (index, prefix) in (0..).zip(prefixes) {
        let (family, address) = split_prefix(prefix);
        if is_covered.is_some_and(|is_covered| !is_covered[get_bucket((family, address))]) {
            continue;
        }
        families[family].push(SortedPrefix {
            address: [(address >> 64) as u64, address as u64],
            length: prefix.prefix_len(),
            index,
        });
    }
    families.map(|entries| {
        sort_by_leading_bits(entries, |entry| entry.address[0], |left, right| left.address().cmp(&right.address()))
    })
}

/// At least one prefix, all of one family and adjacent in the order of their addresses.
struct Segment<'a> {
    family: usize,
    sorted: &'a [SortedPrefix],
}

impl Segment<'_> {
    /// Returns the signatures of the sorted prefixes, which index `prefixes`.
    fn join_lists(&self, lists: &[&PrefixList], prefixes: &[IpNet]) -> Signatures {
        // A trie in which each node adds one fact to its parent. Node 0 has no fact.
        let mut nodes = IndexSet::<(u32, Fact), foldhash::fast::RandomState>::default();
        let Signatures { mut ids, mut distinct } = Signatures::new_empty(self.sorted.len());
        for list in lists {
            poll_cancellation();
            // Most prefixes of a list take the same step in the trie.
            let mut last_step = (u32::MAX, None, 0);
            let mut add_entry = |position: usize, entry: usize| {
                for origin in [None].into_iter().chain(list.get_origin(entry, self.sorted[position].length).map(Some)) {
                    if (last_step.0, last_step.1) != (ids[position], origin) {
                        let (node, _) = nodes.insert_full((ids[position], Fact { list: list.fact_key(), origin }));
                        last_step = (ids[position], origin, node as u32 + 1);
                    }
                    ids[position] = last_step.2;
                }
            };
            if list.ranges().len() >= MIN_SEARCH_RATIO * self.sorted.len() {
                for (position, prefix) in self.sorted.iter().enumerate() {
                    list.find_entries(prefixes[prefix.index as usize]).for_each(|entry| add_entry(position, entry));
                }
            } else {
                self.for_each_match(list, add_entry);
            }
        }
        let mut node_ids = vec![0; nodes.len() + 1];
        for id in ids.iter_mut().filter(|id| **id != 0) {
            if node_ids[*id as usize] == 0 {
                poll_cancellation();
                let get_node = |id: u32| Some(nodes[id.checked_sub(1)? as usize]);
                let path = std::iter::successors(get_node(*id), |&(parent, _)| get_node(parent));
                let facts = path.map(|(_, fact)| fact).sorted_unstable().dedup().collect();
                node_ids[*id as usize] = distinct.insert_full(Signature::new(facts)).0 as u32;
            }
            *id = node_ids[*id as usize];
        }
        Signatures { ids, distinct }
    }

    /// Calls `visit` with the position of each prefix, and the index of each range of `list` that contains it.
    fn for_each_match(&self, list: &PrefixList, mut visit: impl FnMut(usize, usize)) {
        let [min, max] = [0, self.sorted.len() - 1].map(|position| self.sorted[position].address());
        let overlaps = |range: &PrefixRange| {
            let (family, first) = split_prefix(&range.prefix);
            let last = first | u128::MAX.unbounded_shr(range.prefix.prefix_len().into());
            (family == self.family) & (first <= max) & (last >= min)
        };
        let mut entries = list.ranges().iter().positions(overlaps).peekable();
        while entries.peek().is_some() {
            poll_cancellation();
            let batch: SmallVec<[_; SEARCH_BATCH_SIZE]> = entries.by_ref().take(SEARCH_BATCH_SIZE).collect();
            let starts = find_starts(self.sorted, batch.iter().map(|&entry| &list.ranges()[entry]));
            for (&entry, (first, start)) in batch.iter().zip(starts) {
                let range = &list.ranges()[entry];
                let is_covered = |(_, prefix): &(usize, &SortedPrefix)| {
                    (prefix.address() ^ first).leading_zeros() >= range.prefix.prefix_len().into()
                };
                let later = (start..).zip(&self.sorted[start..]).skip_while(|(_, prefix)| prefix.address() < first);
                for (position, prefix) in later.take_while(is_covered) {
                    if (range.min_length..=range.max_length).contains(&prefix.length) {
                        visit(position, entry);
                    }
                }
            }
        }
    }
}

/// Returns the first address of each range, with the index of the last prefix before that, or else 0.
fn find_starts<'a>(
    prefixes: &[SortedPrefix],
    ranges: impl Iterator<Item = &'a PrefixRange>,
) -> SmallVec<[(u128, usize); SEARCH_BATCH_SIZE]> {
    let mut searches: SmallVec<[_; SEARCH_BATCH_SIZE]> =
        ranges.map(|range| (split_prefix(&range.prefix).1, 0)).collect();
    let mut length = prefixes.len();
    while length > 1 {
        for (address, start) in searches.iter_mut() {
            let middle: usize = *start + length / 2;
            *start = std::hint::select_unpredictable(prefixes[middle].address() < *address, middle, *start);
        }
        length -= length / 2;
    }
    searches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_span_several_segments_match_in_each() {
        let format_prefixes =
            |index| [format!("10.{index}.0.0/16"), format!("10.{index}.0.0/24"), format!("2001:{index}::/32")];
        let prefixes = (0..250).rev().flat_map(format_prefixes).map(|text| text.parse().unwrap()).collect_vec();
        let lists = [("10.0.0.0/8", 16), ("10.16.0.0/12", 24), ("10.7.0.0/16", 16), ("::/0", 32), ("2001:10::/28", 32)];
        let lists = lists.map(|(text, length)| {
            let range = PrefixRange { prefix: text.parse().unwrap(), min_length: length, max_length: length };
            PrefixList::new(text.into(), vec![range])
        });
        for segment_length in [1, 7, SEGMENT_LENGTH] {
            let signatures = Signatures::join_segments(&lists.each_ref(), &prefixes, segment_length);
            for (index, &prefix) in prefixes.iter().enumerate() {
                let containing = lists.iter().filter(|list| list.find_entries(prefix).next().is_some());
                let expected = containing.map(|list| Fact { list: list.key(), origin: None }).sorted().collect_vec();
                assert_eq!(**signatures.get_signature(index), expected, "{prefix} in segments of {segment_length}");
            }
            assert_eq!(signatures.distinct.len(), 6);
        }
    }
}

//! What the prefix lists of a policy say about some prefixes, found by one join of the two.

use foldhash::HashMap;
use indexmap::IndexSet;
use ipnet::IpNet;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::ir::Shared;
use crate::prefix_list::{sort_by_leading_bits, split_prefix};
use crate::{ListKey, PrefixList, PrefixRange, poll_cancellation};

/// A list with this many ranges for each prefix is searched instead of scanned.
const MIN_SEARCH_RATIO: usize = 64;

/// The list contains the prefix, or the VRP table lets an AS originate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fact {
    pub list: ListKey,
    pub origin: Option<u32>,
}

/// The facts that hold for a prefix, sorted and distinct. It means the same in every version of a policy.
pub type Signature = Shared<Vec<Fact>>;

/// The signatures of some prefixes.
pub struct Signatures {
    /// An index into `distinct` for each prefix.
    pub ids: Vec<u32>,
    /// The first is empty.
    pub distinct: IndexSet<Signature, foldhash::fast::RandomState>,
}

impl Signatures {
    /// The time is linear in the ranges of `lists` and in the prefixes that their blocks cover.
    pub fn new<'a>(lists: impl IntoIterator<Item = &'a PrefixList>, prefixes: &[IpNet]) -> Self {
        // A trie in which each node adds one fact to its parent. Node 0 has no fact.
        let (mut nodes, mut ids) =
            (IndexSet::<(u32, Fact), foldhash::fast::RandomState>::default(), vec![0; prefixes.len()]);
        let mut sorted = None;
        for list in lists {
            poll_cancellation();
            // Most prefixes of a list take the same step in the trie.
            let mut last_step = (u32::MAX, None, 0);
            let mut add_entry = |index: usize, length: u8, entry: usize| {
                for origin in [None].into_iter().chain(list.get_origin(entry, length).map(Some)) {
                    if (last_step.0, last_step.1) != (ids[index], origin) {
                        let (node, _) = nodes.insert_full((ids[index], Fact { list: list.key(), origin }));
                        last_step = (ids[index], origin, node as u32 + 1);
                    }
                    ids[index] = last_step.2;
                }
            };
            if list.ranges().len() >= MIN_SEARCH_RATIO * prefixes.len() {
                for (index, &prefix) in prefixes.iter().enumerate() {
                    list.find_entries(prefix).for_each(|entry| add_entry(index, prefix.prefix_len(), entry));
                }
            } else {
                sorted.get_or_insert_with(|| SortedPrefixes::new(prefixes)).for_each_match(list, add_entry);
            }
        }
        let (mut distinct, mut node_ids) = (IndexSet::from_iter([Signature::new(Vec::new())]), HashMap::default());
        for id in ids.iter_mut().filter(|id| **id != 0) {
            *id = *node_ids.entry(*id).or_insert_with(|| {
                poll_cancellation();
                let get_node = |id: u32| Some(nodes[id.checked_sub(1)? as usize]);
                let path = std::iter::successors(get_node(*id), |&(parent, _)| get_node(parent));
                let facts = path.map(|(_, fact)| fact).sorted_unstable().dedup().collect();
                distinct.insert_full(Signature::new(facts)).0 as u32
            });
        }
        Self { ids, distinct }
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

/// Those of IPv4, then those of IPv6.
struct SortedPrefixes([Vec<SortedPrefix>; 2]);

impl SortedPrefixes {
    fn new(prefixes: &[IpNet]) -> Self {
        let mut families = [Vec::new(), Vec::new()];
        for (index, prefix) in (0..).zip(prefixes) {
            let (family, address) = split_prefix(prefix);
            families[family].push(SortedPrefix {
                address: [(address >> 64) as u64, address as u64],
                length: prefix.prefix_len(),
                index,
            });
        }
        Self(families.map(|entries| {
            sort_by_leading_bits(entries, |entry| entry.address[0], |left, right| left.address().cmp(&right.address()))
        }))
    }

    /// Calls `visit` with the index and length of each prefix, and the index of each range of `list` that contains it.
    fn for_each_match(&self, list: &PrefixList, mut visit: impl FnMut(usize, u8, usize)) {
        let mut entry = 0;
        for family in
            list.ranges().chunk_by(|left, right| split_prefix(&left.prefix).0 == split_prefix(&right.prefix).0)
        {
            let prefixes = &self.0[split_prefix(&family[0].prefix).0];
            for ranges in family.chunks(SEARCH_BATCH_SIZE) {
                for (range, (first, start)) in ranges.iter().zip(find_starts(prefixes, ranges)) {
                    poll_cancellation();
                    let is_covered = |prefix: &&SortedPrefix| {
                        (prefix.address() ^ first).leading_zeros() >= range.prefix.prefix_len().into()
                    };
                    for prefix in
                        prefixes[start..].iter().skip_while(|prefix| prefix.address() < first).take_while(is_covered)
                    {
                        if (range.min_length..=range.max_length).contains(&prefix.length) {
                            visit(prefix.index as usize, prefix.length, entry);
                        }
                    }
                    entry += 1;
                }
            }
        }
    }
}

/// Returns the first address of each range, with the index of the last prefix before that, or else 0.
fn find_starts(prefixes: &[SortedPrefix], ranges: &[PrefixRange]) -> SmallVec<[(u128, usize); SEARCH_BATCH_SIZE]> {
    let mut searches: SmallVec<[_; SEARCH_BATCH_SIZE]> =
        ranges.iter().map(|range| (split_prefix(&range.prefix).1, 0)).collect();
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

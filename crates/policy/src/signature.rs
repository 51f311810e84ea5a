//! What the prefix lists of a policy say about some prefixes, found by one join of the two.

use foldhash::HashMap;
use indexmap::IndexSet;
use ipnet::IpNet;
use itertools::Itertools;

use crate::ir::Shared;
use crate::prefix_list::split_prefix;
use crate::{ListKey, PrefixList, poll_cancellation};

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
            let mut add_entry = |index: usize, entry: usize| {
                for origin in [None].into_iter().chain(list.get_origin(entry, prefixes[index].prefix_len()).map(Some)) {
                    ids[index] = nodes.insert_full((ids[index], Fact { list: list.key(), origin })).0 as u32 + 1;
                }
            };
            if list.ranges().len() >= MIN_SEARCH_RATIO * prefixes.len() {
                for (index, &prefix) in prefixes.iter().enumerate() {
                    list.find_entries(prefix).for_each(|entry| add_entry(index, entry));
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

/// The left-aligned addresses in ascending order, and the length and index of each prefix.
type Family = (Vec<u128>, Vec<(u8, u32)>);

/// Those of IPv4, then those of IPv6.
struct SortedPrefixes([Family; 2]);

impl SortedPrefixes {
    fn new(prefixes: &[IpNet]) -> Self {
        let mut families = [Vec::new(), Vec::new()];
        for (index, prefix) in (0..).zip(prefixes) {
            let (family, address) = split_prefix(prefix);
            families[family].push((address, (prefix.prefix_len(), index)));
        }
        Self(families.map(|entries| entries.into_iter().sorted_by_key(|&(address, _)| address).unzip()))
    }

    /// Calls `visit` with the index of each prefix and that of each range of `list` that contains it.
    fn for_each_match(&self, list: &PrefixList, mut visit: impl FnMut(usize, usize)) {
        let mut starts = [0; 2];
        for (entry, range) in list.ranges().iter().enumerate() {
            let (family, first) = split_prefix(&range.prefix);
            let ((addresses, prefixes), start) = (&self.0[family], &mut starts[family]);
            let mut step = 1;
            while addresses.get(*start + step - 1).is_some_and(|&address| address < first) {
                (*start, step) = (*start + step, 2 * step);
            }
            *start +=
                addresses[*start..addresses.len().min(*start + step - 1)].partition_point(|&address| address < first);
            let is_covered = |address: u128| (address ^ first).leading_zeros() >= range.prefix.prefix_len().into();
            let covered = addresses[*start..].iter().take_while(|&&address| is_covered(address));
            for (_, &(length, index)) in covered.zip(&prefixes[*start..]) {
                if (range.min_length..=range.max_length).contains(&length) {
                    poll_cancellation();
                    visit(index as usize, entry);
                }
            }
        }
    }
}

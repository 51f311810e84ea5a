//! Prefix lists and tables of validated ROA payloads (VRPs).

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU64;
use std::sync::Arc;

use compact_str::CompactString;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use itertools::Itertools;

use crate::ir::compute_fingerprint;
use crate::{PrefixListId, Value, poll_cancellation};

/// The prefixes within `prefix` whose length is in `min_length..=max_length`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrefixRange {
    pub prefix: IpNet,
    /// At least the length of `prefix`.
    pub min_length: u8,
    pub max_length: u8,
}

/// One or two writes where the derived implementation has six. Compilation hashes every range of a policy.
impl Hash for PrefixRange {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let lengths = u64::from(u32::from_le_bytes([self.prefix.prefix_len(), self.min_length, self.max_length, 0]));
        match self.prefix {
            IpNet::V4(prefix) => state.write_u64(u64::from(prefix.addr().to_bits()) << 32 | lengths),
            IpNet::V6(prefix) => (!lengths, prefix.addr().to_bits()).hash(state),
        }
    }
}

impl PrefixRange {
    /// Whether `prefix` is within the block and has one of the lengths.
    pub fn contains(&self, prefix: &IpNet) -> bool {
        self.prefix.contains(prefix) && (self.min_length..=self.max_length).contains(&prefix.prefix_len())
    }

    /// The derived order, several times faster.
    #[inline]
    pub(crate) fn compare(&self, other: &Self) -> Ordering {
        let get_key =
            |range: &Self| (split_prefix(&range.prefix), range.prefix.prefix_len(), range.min_length, range.max_length);
        get_key(self).cmp(&get_key(other))
    }
}

/// Identifies the content of a [`PrefixList`] within one process.
pub type ListKey = u64;

/// A set of prefixes. That of a *VRP table* is the set that its entries cover, and each entry also authorizes an origin
/// AS. Cloning, hashing and comparing take constant time, and the last two ignore the name and the slot.
#[derive(Clone, Debug)]
pub struct PrefixList {
    key: ListKey,
    /// See [`crate::ir::ListReference`]. It is the same in every process.
    slot: Option<NonZeroU64>,
    content: Arc<NamedEntries>,
}

/// The content of a [`PrefixList`].
#[derive(Debug)]
pub struct NamedEntries {
    /// The name of its `let`, or an abbreviation of its source text.
    pub name: CompactString,
    entries: Arc<Entries>,
}

impl std::ops::Deref for PrefixList {
    type Target = NamedEntries;

    fn deref(&self) -> &NamedEntries {
        &self.content
    }
}

#[derive(Debug, Hash)]
struct Entries {
    ranges: Vec<PrefixRange>,
    /// One for each range in a VRP table, and otherwise none.
    authorizations: Vec<Authorization>,
    /// The distinct lengths of the blocks of IPv4, then of IPv6, in ascending order.
    block_lengths: [Vec<u8>; 2],
}

/// The AS `asn` may originate the prefixes of a range up to `max_length`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Authorization {
    asn: u32,
    max_length: u8,
}

impl PartialEq for PrefixList {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for PrefixList {}

impl Hash for PrefixList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key.hash(state);
    }
}

/// An entry of a VRP table.
type Vrp = (PrefixRange, Authorization);

fn compare_vrps(left: &Vrp, right: &Vrp) -> Ordering {
    left.0.compare(&right.0).then(left.1.cmp(&right.1))
}

fn sort_vrps(vrps: impl IntoIterator<Item = (u32, PrefixRange)>) -> Vec<Vrp> {
    let create_entry = |(asn, range): (u32, PrefixRange)| {
        let covered = PrefixRange { max_length: range.prefix.max_prefix_len(), ..range };
        (covered, Authorization { asn, max_length: range.max_length })
    };
    sort_by_leading_bits(
        vrps.into_iter().map(create_entry).collect(),
        |(range, _)| get_leading_bits(&range.prefix),
        compare_vrps,
    )
}

/// The family, then the first bits of the address.
#[inline]
pub(crate) fn get_leading_bits(prefix: &IpNet) -> u64 {
    let (family, address) = split_prefix(prefix);
    (family as u64) << 63 | (address >> 65) as u64
}

/// Sorts by `compare`, which must agree with `get_bits`. Sorting words that hold some of those bits and an index is several
/// times faster than sorting the entries.
pub(crate) fn sort_by_leading_bits<T: Copy>(
    entries: Vec<T>,
    get_bits: impl Fn(&T) -> u64,
    compare: impl Fn(&T, &T) -> Ordering,
) -> Vec<T> {
    if entries.is_sorted_by(|left, right| compare(left, right).is_le()) {
        return entries;
    }
    let index_mask = entries.len().next_power_of_two() as u64 - 1;
    let mut keys = entries.iter().zip(0..).map(|(entry, index)| get_bits(entry) & !index_mask | index).collect_vec();
    poll_cancellation();
    keys.sort_unstable();
    poll_cancellation();
    let (mut sorted, mut start) = (keys.iter().map(|key| entries[(key & index_mask) as usize]).collect_vec(), 0);
    for group in keys.chunk_by(|left, right| left ^ right <= index_mask) {
        sorted[start..start + group.len()].sort_unstable_by(&compare);
        start += group.len();
        if group.len() > 1 {
            poll_cancellation();
        }
    }
    poll_cancellation();
    sorted
}

impl PrefixList {
    /// The union of `ranges`, whose prefixes must have no host bits set.
    pub fn new(name: String, ranges: Vec<PrefixRange>) -> Self {
        let mut ranges = sort_by_leading_bits(ranges, |range| get_leading_bits(&range.prefix), PrefixRange::compare);
        ranges.dedup_by(|left, right| left.compare(right).is_eq());
        Self::from_sorted(name, ranges, Vec::new())
    }

    /// The VRP table in which each AS of `vrps` may originate the prefixes of its range.
    pub fn from_vrps(name: String, vrps: impl IntoIterator<Item = (u32, PrefixRange)>) -> Self {
        let mut entries = sort_vrps(vrps);
        entries.dedup_by(|left, right| compare_vrps(left, right).is_eq());
        let (ranges, authorizations) = entries.into_iter().unzip();
        Self::from_sorted(name, ranges, authorizations)
    }

    /// This VRP table without `removed` and with `added`. Fails if it would lack a removed entry or have an added one twice.
    pub(crate) fn replace_vrps(&self, changes: [Vec<(u32, PrefixRange)>; 2]) -> Option<Self> {
        self.replace_entries(changes.map(sort_vrps))
    }

    /// As [`Self::replace_vrps`], for a list that is no VRP table.
    pub(crate) fn replace_ranges(&self, changes: [Vec<PrefixRange>; 2]) -> Option<Self> {
        let create_entry = |range| (range, Authorization { asn: 0, max_length: 0 });
        self.replace_entries(
            changes.map(|ranges| ranges.into_iter().map(create_entry).sorted_by(compare_vrps).collect()),
        )
    }

    fn replace_entries(&self, [removed, added]: [Vec<Vrp>; 2]) -> Option<Self> {
        let is_table = self.is_vrp_table();
        let (old, capacity) = (&*self.entries, self.ranges().len() + added.len().saturating_sub(removed.len()));
        let (mut ranges, mut authorizations, mut start) =
            (Vec::with_capacity(capacity), Vec::with_capacity(if is_table { capacity } else { 0 }), 0);
        let changes = removed.into_iter().merge_join_by(added, compare_vrps);
        for change in changes.filter(|change| !change.is_both()) {
            let (is_removed, vrp) = (change.is_left(), change.into_left());
            let first = start + old.ranges[start..].partition_point(|range| range.compare(&vrp.0).is_lt());
            let count = old.ranges[first..].partition_point(|range| *range == vrp.0);
            let position = match is_table {
                true => old.authorizations[first..first + count].binary_search(&vrp.1),
                false => (count > 0).then_some(0).ok_or(0),
            };
            let end = first + position.unwrap_or_else(|index| index);
            ranges.extend_from_slice(&old.ranges[start..end]);
            authorizations.extend_from_slice(old.authorizations.get(start..end).unwrap_or_default());
            let is_repeated = ranges.last() == Some(&vrp.0) && authorizations.last().is_none_or(|last| *last == vrp.1);
            (position.is_ok() == is_removed && !is_repeated).then_some(())?;
            ranges.extend((!is_removed).then_some(vrp.0));
            authorizations.extend((is_table && !is_removed).then_some(vrp.1));
            start = end + usize::from(is_removed);
        }
        ranges.extend_from_slice(&old.ranges[start..]);
        authorizations.extend_from_slice(old.authorizations.get(start..).unwrap_or_default());
        Some(Self::from_sorted(self.name.to_string(), ranges, authorizations))
    }

    pub(crate) fn with_name(&self, name: &str) -> Self {
        Self { content: NamedEntries { name: name.into(), entries: self.entries.clone() }.into(), ..*self }
    }

    /// A `slot` of 0 counts as none.
    pub(crate) fn with_slot(&self, slot: Option<ListKey>) -> Self {
        Self { slot: slot.and_then(NonZeroU64::new), ..self.clone() }
    }

    fn from_sorted(name: String, ranges: Vec<PrefixRange>, authorizations: Vec<Authorization>) -> Self {
        let mut is_used = [[false; 129]; 2];
        for range in &ranges {
            is_used[split_prefix(&range.prefix).0][usize::from(range.prefix.prefix_len())] = true;
        }
        let block_lengths = is_used.map(|is_used| (0..=128).filter(|&length| is_used[usize::from(length)]).collect());
        let entries = Arc::new(Entries { ranges, authorizations, block_lengths });
        Self {
            key: compute_fingerprint(&entries) as ListKey,
            slot: None,
            content: NamedEntries { name: name.as_str().into(), entries }.into(),
        }
    }

    /// Returns the slot, a flag for a VRP table, then for each entry its family, its lengths, its address and its authorization.
    pub(crate) fn encode_entries(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(9 + 8 * self.ranges().len() + 5 * self.entries.authorizations.len());
        bytes.extend(self.slot().unwrap_or(0).to_le_bytes());
        bytes.push(self.is_vrp_table().into());
        for (index, &PrefixRange { prefix, min_length, max_length }) in self.ranges().iter().enumerate() {
            bytes.extend([matches!(prefix, IpNet::V6(_)).into(), prefix.prefix_len(), min_length, max_length]);
            match prefix {
                IpNet::V4(prefix) => bytes.extend(prefix.addr().octets()),
                IpNet::V6(prefix) => bytes.extend(prefix.addr().octets()),
            }
            if let Some(&Authorization { asn, max_length }) = self.entries.authorizations.get(index) {
                bytes.extend(asn.to_le_bytes());
                bytes.push(max_length);
            }
        }
        bytes
    }

    /// The inverse of [`Self::encode_entries`]. The result has no name.
    pub(crate) fn decode_entries(bytes: &[u8]) -> Option<Self> {
        fn take_bytes<const COUNT: usize>(bytes: &mut &[u8]) -> Option<[u8; COUNT]> {
            bytes.split_off(..COUNT)?.try_into().ok()
        }
        let (&[slot @ .., is_vrp_table], mut rest) = bytes.split_first_chunk::<9>()?;
        let (mut ranges, mut authorizations) = (Vec::with_capacity(rest.len() / 8), Vec::new());
        while let Some([is_ipv6, length, min_length, max_length]) = take_bytes(&mut rest) {
            let prefix = match is_ipv6 {
                0 => IpNet::V4(Ipv4Net::new(take_bytes(&mut rest)?.into(), length).ok()?),
                _ => IpNet::V6(Ipv6Net::new(take_bytes::<16>(&mut rest)?.into(), length).ok()?),
            };
            ranges.push(PrefixRange { prefix, min_length, max_length });
            if is_vrp_table != 0 {
                let [asn @ .., max_length] = take_bytes::<5>(&mut rest)?;
                authorizations.push(Authorization { asn: u32::from_le_bytes(asn), max_length });
            }
        }
        ranges.shrink_to_fit();
        authorizations.shrink_to_fit();
        Some(Self::from_sorted(String::new(), ranges, authorizations).with_slot(Some(u64::from_le_bytes(slot))))
    }

    #[inline]
    pub fn key(&self) -> ListKey {
        self.key
    }

    /// Identifies a list from a file or a `let` across versions. No two lists of a program have the same.
    pub fn slot(&self) -> Option<ListKey> {
        self.slot.map(NonZeroU64::get)
    }

    /// Identifies the list in a [`crate::Fact`]: its slot, or else its content.
    #[inline]
    pub fn fact_key(&self) -> ListKey {
        self.slot().unwrap_or(self.key)
    }

    /// Returns bits that are the same in every process, and that a refresh of a list with a slot keeps.
    pub(crate) fn get_stable_bits(&self) -> u64 {
        let get_first_bits = || self.ranges().first().map_or(0, |range| (split_prefix(&range.prefix).1 >> 64) as u64);
        self.slot().unwrap_or_else(get_first_bits)
    }

    /// The ranges, sorted. They are distinct unless this is a VRP table.
    pub fn ranges(&self) -> &[PrefixRange] {
        &self.entries.ranges
    }

    pub fn is_vrp_table(&self) -> bool {
        !self.entries.authorizations.is_empty()
    }

    /// Whether any range contains `prefix`.
    pub fn contains(&self, prefix: &IpNet) -> bool {
        self.find_entries(*prefix).next().is_some()
    }

    /// The ASes that may originate `prefix`, possibly with repeats.
    pub fn list_origins(&self, prefix: &IpNet) -> impl Iterator<Item = u32> {
        let length = prefix.prefix_len();
        self.find_entries(*prefix).filter_map(move |index| self.get_origin(index, length))
    }

    /// Whether the AS `asn` may originate `prefix`.
    pub fn authorizes(&self, prefix: &IpNet, asn: Value) -> bool {
        self.list_origins(prefix).any(|origin| Value::from(origin) == asn)
    }

    /// The AS that entry `index` authorizes for the prefixes of `length` in its range. AS 0 is never authorized.
    #[inline]
    pub(crate) fn get_origin(&self, index: usize, length: u8) -> Option<u32> {
        let &Authorization { asn, max_length } = self.entries.authorizations.get(index)?;
        (asn != 0 && length <= max_length).then_some(asn)
    }

    /// The indexes of the ranges that contain `prefix`. It takes one binary search for each length of a block.
    pub(crate) fn find_entries(&self, prefix: IpNet) -> impl Iterator<Item = usize> {
        let (ranges, lengths) = (self.ranges(), &self.entries.block_lengths[split_prefix(&prefix).0]);
        lengths.iter().take_while(move |&&length| length <= prefix.prefix_len()).flat_map(move |&length| {
            let block = IpNet::new_assert(prefix.addr(), length).trunc();
            let first = PrefixRange { prefix: block, min_length: 0, max_length: 0 };
            (ranges.partition_point(|range| range.compare(&first).is_lt())..ranges.len())
                .take_while(move |&index| ranges[index].prefix == block)
                .filter(move |&index| ranges[index].contains(&prefix))
        })
    }

    /// Yields the ranges that have an address of `block`. Of a VRP table, it also yields the range that each entry authorizes.
    pub fn list_overlapping_ranges(&self, block: IpNet) -> impl Iterator<Item = PrefixRange> {
        let (ranges, lengths) = (self.ranges(), &self.entries.block_lengths[split_prefix(&block).0]);
        let list_following = move |prefix| {
            let first = PrefixRange { prefix, min_length: 0, max_length: 0 };
            ranges.partition_point(|range| range.compare(&first).is_lt())..ranges.len()
        };
        let outer = lengths.iter().take_while(move |&&length| length < block.prefix_len()).flat_map(move |&length| {
            let prefix = IpNet::new_assert(block.addr(), length).trunc();
            list_following(prefix).take_while(move |&index| ranges[index].prefix == prefix)
        });
        let inner = list_following(block).take_while(move |&index| block.contains(&ranges[index].prefix));
        outer.chain(inner).flat_map(move |index| {
            let authorized = self.entries.authorizations.get(index).map(|entry| entry.max_length);
            [ranges[index]].into_iter().chain(authorized.map(|max_length| PrefixRange { max_length, ..ranges[index] }))
        })
    }

    /// The prefixes that each AS may originate, sorted by AS number.
    pub fn split_by_origin(&self) -> Vec<(u32, Self)> {
        let entries = self.entries.authorizations.iter().zip(self.ranges()).filter(|(entry, _)| entry.asn != 0);
        let ranges =
            entries.map(|(&Authorization { asn, max_length }, &range)| (asn, PrefixRange { max_length, ..range }));
        let groups = ranges
            .inspect(|_| poll_cancellation())
            .into_group_map()
            .into_iter()
            .sorted_unstable_by_key(|&(asn, _)| asn);
        groups
            .inspect(|_| poll_cancellation())
            .map(|(asn, ranges)| (asn, Self::new(format!("rpki_as{asn}"), ranges)))
            .collect()
    }

    /// The ranges of the entries that only one of the lists has. Both give the same answers for any other prefix.
    pub fn find_difference(&self, other: &Self) -> Self {
        self.find_short_difference(other, usize::MAX).expect("no list is that long")
    }

    /// As [`Self::find_difference`]. Fails once the result has over `max_length` ranges.
    pub fn find_short_difference(&self, other: &Self, max_length: usize) -> Option<Self> {
        let (lists, mut indexes, mut changed) = ([&*self.entries, &*other.entries], [0, 0], Vec::new());
        while changed.len() <= max_length {
            let [own, others] = [0, 1].map(|side| {
                Some((lists[side].ranges.get(indexes[side])?, lists[side].authorizations.get(indexes[side])))
            });
            let (side, range) = match (own, others) {
                (None, None) => {
                    return Some(Self::from_sorted(format!("changes of {}", other.name), changed, Vec::new()));
                }
                (Some(own), Some(others)) if own == others => {
                    indexes = indexes.map(|index| index + 1);
                    continue;
                }
                (Some(own), Some(others)) if others < own => (1, others.0),
                (Some(own), _) => (0, own.0),
                (None, Some(others)) => (1, others.0),
            };
            changed.extend((changed.last() != Some(range)).then_some(*range));
            indexes[side] += 1;
        }
        None
    }
}

/// A trie of the ranges of several lists, stored in pre-order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PrefixIndex {
    /// The nodes of IPv4, then those of IPv6.
    families: [Vec<Node>; 2],
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Node {
    address: u128,
    length: u8,
    min_length: u8,
    max_length: u8,
    list: u32,
    /// The nearest earlier node whose prefix covers or equals this one's.
    parent: Option<u32>,
}

impl Node {
    fn covers_address(&self, address: u128) -> bool {
        (self.address ^ address).leading_zeros() >= u32::from(self.length)
    }
}

/// The family index and the left-aligned address of `prefix`.
#[inline]
pub(crate) fn split_prefix(prefix: &IpNet) -> (usize, u128) {
    match prefix {
        IpNet::V4(prefix) => (0, u128::from(prefix.addr().to_bits()) << 96),
        IpNet::V6(prefix) => (1, prefix.addr().to_bits()),
    }
}

#[inline]
pub(crate) fn has_host_bits(prefix: &IpNet) -> bool {
    split_prefix(prefix).1.unbounded_shl(prefix.prefix_len().into()) != 0
}

/// The indexes of the last node of `nodes` and of its ancestors.
fn walk_ancestors(nodes: &[Node]) -> impl Iterator<Item = usize> {
    std::iter::successors(nodes.len().checked_sub(1), |&index| nodes[index].parent.map(|parent| parent as usize))
}

impl PrefixIndex {
    /// Indexes `lists`, usually [`crate::Program::prefix_lists`].
    pub fn new(lists: &[PrefixList]) -> Self {
        let ranges = lists.iter().zip(0..).flat_map(|(list, id)| list.ranges().iter().map(move |range| (id, range)));
        let mut families = [Vec::new(), Vec::new()];
        for (list, &PrefixRange { prefix, min_length, max_length }) in ranges {
            let (family, address) = split_prefix(&prefix);
            families[family].push(Node {
                address,
                length: prefix.prefix_len(),
                min_length,
                max_length,
                list,
                parent: None,
            });
        }
        for nodes in &mut families {
            nodes.sort_by_key(|node| (node.address, node.length));
            for index in 0..nodes.len() {
                let address = nodes[index].address;
                let parent = walk_ancestors(&nodes[..index]).find(|&ancestor| nodes[ancestor].covers_address(address));
                nodes[index].parent = parent.map(|parent| parent as u32);
            }
        }
        Self { families }
    }

    /// The lists that contain `prefix`, sorted and distinct. Does not allocate if there are none.
    pub fn find_lists(&self, prefix: &IpNet) -> Vec<PrefixListId> {
        let mut lists: Vec<_> = self.find_matches(prefix).collect();
        lists.sort_unstable();
        lists.dedup();
        lists
    }

    fn find_matches(&self, prefix: &IpNet) -> impl Iterator<Item = PrefixListId> {
        let (family, address) = split_prefix(prefix);
        let (nodes, length) = (&self.families[family], prefix.prefix_len());
        let end = nodes.partition_point(|node| node.address <= address);
        walk_ancestors(&nodes[..end])
            .map(|index| &nodes[index])
            .filter(move |node| node.covers_address(address) && (node.min_length..=node.max_length).contains(&length))
            .map(|node| node.list as PrefixListId)
    }
}

//! Prefix lists, and an index that finds every list that contains a prefix in one search.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use ipnet::IpNet;

use crate::PrefixListId;

/// The prefixes within `prefix` whose length is in `min_length..=max_length`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrefixRange {
    pub prefix: IpNet,
    /// At least the length of `prefix`.
    pub min_length: u8,
    pub max_length: u8,
}

/// Two writes where the derived implementation has six. Compilation hashes every range of a policy.
impl Hash for PrefixRange {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (family, address) = split_prefix(&self.prefix);
        state.write_u128(address);
        state.write_u32(u32::from_le_bytes([self.prefix.prefix_len(), self.min_length, self.max_length, family as u8]));
    }
}

/// A set of prefixes. Cloning is cheap.
#[derive(Clone, Debug, Eq)]
pub struct PrefixList {
    /// The name of its `let`, or an abbreviation of its source text.
    pub name: String,
    pub(crate) ranges: Arc<[PrefixRange]>,
    /// Built on the first call of [`Self::contains`]. Most lists are only read through an index of all of them.
    index: Arc<OnceLock<PrefixIndex>>,
}

impl PartialEq for PrefixList {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name && self.ranges == other.ranges
    }
}

impl PrefixList {
    /// The union of `ranges`, whose prefixes must have no host bits set.
    pub fn new(name: String, mut ranges: Vec<PrefixRange>) -> Self {
        ranges.sort_unstable();
        ranges.dedup();
        Self { name, ranges: ranges.into(), index: Arc::default() }
    }

    /// The ranges, sorted and distinct.
    pub fn ranges(&self) -> &[PrefixRange] {
        &self.ranges
    }

    /// Whether any range contains `prefix`, in logarithmic time.
    pub fn contains(&self, prefix: &IpNet) -> bool {
        let index = self.index.get_or_init(|| PrefixIndex::from_ranges(self.ranges.iter().map(|range| (0, range))));
        index.find_matches(prefix).next().is_some()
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
fn split_prefix(prefix: &IpNet) -> (usize, u128) {
    match prefix {
        IpNet::V4(prefix) => (0, u128::from(prefix.addr().to_bits()) << 96),
        IpNet::V6(prefix) => (1, prefix.addr().to_bits()),
    }
}

/// The indexes of the last node of `nodes` and of its ancestors.
fn walk_ancestors(nodes: &[Node]) -> impl Iterator<Item = usize> {
    std::iter::successors(nodes.len().checked_sub(1), |&index| nodes[index].parent.map(|parent| parent as usize))
}

impl PrefixIndex {
    /// Indexes `lists`, usually [`crate::Program::prefix_lists`].
    pub fn new(lists: &[PrefixList]) -> Self {
        Self::from_ranges(lists.iter().zip(0..).flat_map(|(list, id)| list.ranges.iter().map(move |range| (id, range))))
    }

    fn from_ranges<'a>(ranges: impl Iterator<Item = (u32, &'a PrefixRange)>) -> Self {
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

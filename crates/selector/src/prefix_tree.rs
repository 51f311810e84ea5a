//! How prefixes nest.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network};
use metaroute_policy::PrefixRange;

/// The nesting of distinct prefixes. `parents` and `has_packets` are in the order of the input, and a
/// [`DestinationId`] is an index of the input.
#[derive(Debug, PartialEq)]
pub struct PrefixTree {
    pub sorted_prefixes: Vec<IpNet>,
    /// The index of each of `sorted_prefixes`.
    order: Vec<usize>,
    /// The index of the longest prefix that covers each one.
    pub parents: Vec<Option<DestinationId>>,
    /// Whether each prefix has an address that no longer one contains.
    pub has_packets: Vec<bool>,
}

impl PrefixTree {
    pub fn new(prefixes: &[IpNet]) -> Self {
        // The stable sort takes linear time here, because only the prefixes that events added are out of order.
        let order = (0..prefixes.len()).sorted_by_key(|&index| &prefixes[index]).collect_vec();
        let (mut parents, mut has_packets) = (vec![None; prefixes.len()], vec![true; prefixes.len()]);
        // Each ancestor, with one less than the number of its addresses that no visited child contains.
        let mut ancestors: Vec<(usize, u128)> = Vec::new();
        for &index in &order {
            let prefix = prefixes[index];
            let host_bit_count = u32::from(prefix.max_prefix_len() - prefix.prefix_len());
            let host_mask = u128::MAX.unbounded_shr(u128::BITS - host_bit_count);
            while ancestors.pop_if(|(ancestor, _)| !prefixes[*ancestor].contains(&prefix)).is_some() {}
            if let Some((parent, remainder)) = ancestors.last_mut() {
                parents[index] = Some(DestinationId::from_index(*parent));
                has_packets[*parent] = *remainder > host_mask;
                *remainder = remainder.saturating_sub(host_mask + 1);
            }
            ancestors.push((index, host_mask));
        }
        Self { sorted_prefixes: order.iter().map(|&index| prefixes[index]).collect(), order, parents, has_packets }
    }

    /// Returns the tree of `prefixes`, which start with those of this one. Besides a copy, it visits only the further ones and
    /// those within them.
    pub fn append_prefixes(&self, prefixes: &[IpNet]) -> Self {
        let added = (self.order.len()..prefixes.len()).sorted_by_key(|&index| &prefixes[index]).collect_vec();
        let (mut sorted_prefixes, mut order) = (Vec::with_capacity(prefixes.len()), Vec::with_capacity(prefixes.len()));
        let mut start = 0;
        for index in added.iter().copied().map(Some).chain([None]) {
            let find_end = |index: usize| self.sorted_prefixes.partition_point(|prefix| *prefix < prefixes[index]);
            let range = start..index.map_or(self.order.len(), find_end);
            start = range.end;
            sorted_prefixes.extend_from_slice(&self.sorted_prefixes[range.clone()]);
            order.extend_from_slice(&self.order[range]);
            sorted_prefixes.extend(index.map(|index| prefixes[index]));
            order.extend(index);
        }
        let parents = [&self.parents[..], &vec![None; added.len()]].concat();
        let has_packets = [&self.has_packets[..], &vec![true; added.len()]].concat();
        let mut tree = Self { sorted_prefixes, order, parents, has_packets };
        let nested = added.iter().flat_map(|&index| tree.list_prefixes_within(prefixes[index])).collect_vec();
        for (index, prefix) in nested {
            let parent = prefix.supernet().and_then(|block| tree.find_longest_match(block));
            tree.parents[index] = parent.map(DestinationId::from_index);
        }
        for index in added {
            for index in tree.parents[index].map(DestinationId::index).into_iter().chain([index]) {
                tree.has_packets[index] = tree.has_uncovered_address(prefixes[index]);
            }
        }
        tree
    }

    /// Whether each index that both trees have has the same parent in both, and has packets in both or in neither.
    pub fn has_same_nesting(&self, other: &Self) -> bool {
        let count = self.parents.len().min(other.parents.len());
        std::ptr::eq(self, other)
            || (self.parents[..count] == other.parents[..count]
                && self.has_packets[..count] == other.has_packets[..count])
    }

    /// Whether `block` has an address that no longer prefix contains.
    fn has_uncovered_address(&self, block: IpNet) -> bool {
        let is_uncovered = |half: IpNet| match self.list_prefixes_within(half).next() {
            Some((_, prefix)) => prefix != half && self.has_uncovered_address(half),
            None => true,
        };
        block.subnets(block.prefix_len() + 1).map_or(true, |mut halves| halves.any(is_uncovered))
    }

    /// Returns `index`, then the indexes of the prefixes that cover it, longest first.
    #[inline]
    pub fn list_matches(&self, index: DestinationId) -> impl Iterator<Item = DestinationId> + Clone {
        std::iter::successors(Some(index), |&index| self.parents[index.index()])
    }

    /// Returns the index of each prefix that is equal to `block` or more specific, with that prefix, in ascending order.
    pub fn list_prefixes_within(&self, block: IpNet) -> impl Iterator<Item = (usize, IpNet)> {
        let start = self.sorted_prefixes.partition_point(|prefix| *prefix < block);
        let tail = self.order[start..].iter().copied().zip(self.sorted_prefixes[start..].iter().copied());
        tail.take_while(move |(_, prefix)| block.contains(prefix))
    }

    /// Returns the indexes of the prefixes in `range`.
    pub fn list_range(&self, range: PrefixRange) -> impl Iterator<Item = usize> {
        let lengths = range.min_length..=range.max_length;
        self.list_prefixes_within(range.prefix)
            .filter(move |(_, prefix)| lengths.contains(&prefix.prefix_len()))
            .map(|(index, _)| index)
    }

    /// Returns the indexes of the prefixes that have the packets of `block`: the longer ones that contain all of its
    /// addresses, or else its longest match.
    pub fn list_forwarding_prefixes(&self, block: IpNet) -> Vec<usize> {
        let (indexes, mut prefixes): (Vec<_>, Vec<_>) =
            self.list_prefixes_within(block).filter(|&(_, prefix)| prefix != block).unzip();
        prefixes.push(block);
        let subtree = Self::new(&prefixes);
        if subtree.has_packets[indexes.len()] {
            return self.find_longest_match(block).into_iter().collect();
        }
        let is_outermost = |id| subtree.list_matches(id).filter(|&id| subtree.has_packets[id.index()]).eq([id]);
        indexes
            .into_iter()
            .zip((0..).map(DestinationId))
            .filter_map(|(index, id)| is_outermost(id).then_some(index))
            .collect()
    }

    /// Returns the index of the longest prefix that is equal to `target` or covers it.
    pub fn find_longest_match(&self, target: IpNet) -> Option<usize> {
        // Every match precedes `target`, and covers the prefixes between them.
        let mut block = target;
        loop {
            let position = self.sorted_prefixes.partition_point(|prefix| *prefix <= block).checked_sub(1)?;
            let previous = self.sorted_prefixes[position];
            if previous.contains(&target) {
                return Some(self.order[position]);
            }
            block = std::iter::successors(block.supernet(), IpNet::supernet).find(|block| block.contains(&previous))?;
        }
    }
}

/// Returns the destinations that are equal to `prefix` or cover it, longest first.
pub fn find_covering_destinations(network: &Network, prefix: IpNet) -> impl Iterator<Item = DestinationId> {
    std::iter::successors(Some(prefix), IpNet::supernet).filter_map(|prefix| network.find_destination(&prefix))
}

/// Returns those of `sorted_prefixes` that are equal to `block` or more specific.
pub fn find_prefixes_within(sorted_prefixes: &[IpNet], block: IpNet) -> &[IpNet] {
    let tail = &sorted_prefixes[sorted_prefixes.partition_point(|prefix| *prefix < block)..];
    &tail[..tail.partition_point(|prefix| block.contains(prefix))]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appending_prefixes_gives_the_tree_of_all() {
        let blocks = ["10.0.0.0/29", "::/126"].map(|text| text.parse::<IpNet>().unwrap());
        let list_subnets = |block: IpNet| {
            (block.prefix_len()..=block.max_prefix_len()).flat_map(move |length| block.subnets(length).unwrap())
        };
        let all = blocks.into_iter().flat_map(list_subnets).collect_vec();
        for (step, count) in itertools::iproduct!([3, 5, 7, 9, 13, 21], 1..=all.len()) {
            let prefixes = (0..count).map(|index| all[(index * step + count) % all.len()]).collect_vec();
            for old_count in 0..count {
                let actual = PrefixTree::new(&prefixes[..old_count]).append_prefixes(&prefixes);
                assert_eq!(actual, PrefixTree::new(&prefixes), "old_count is {old_count}");
            }
        }
    }

    #[test]
    fn prefix_has_packets_unless_longer_ones_contain_every_address() {
        let prefixes =
            ["::/0", "::/1", "8000::/1", "::/128", "10.0.0.2/31", "10.0.0.0/30", "10.0.0.0/32", "10.0.0.1/32"];
        let tree = PrefixTree::new(&prefixes.map(|prefix| prefix.parse().unwrap()));
        assert_eq!(tree.has_packets, [false, true, true, true, true, false, true, true]);
        assert_eq!(
            tree.parents,
            [None, Some(0), Some(0), Some(1), Some(5), None, Some(5), Some(5)].map(|id| id.map(DestinationId))
        );
    }
}

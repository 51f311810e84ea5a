//! How prefixes nest.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network};
use metaroute_policy::PrefixRange;

/// The nesting of distinct prefixes. `parents` and `has_packets` are in the order of the input, and a
/// [`DestinationId`] is an index of the input.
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

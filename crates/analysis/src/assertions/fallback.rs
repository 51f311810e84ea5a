//! The destinations that have the packets of a block of a `to` clause that is no destination.

use super::{Assertion, Rule};
use ipnet::IpNet;
use itertools::{Itertools, chain};
use metaroute_network::{DestinationId, Network};
use metaroute_selector::PrefixTree;

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Fallback {
    /// The blocks that match no destination. For `unreachable`, also those whose matches lack some of their packets.
    /// The prefixes that events announced within each one follow it.
    pub(crate) blocks: Vec<IpNet>,
    /// The destinations that have their packets, other than default routes. Sorted.
    pub(crate) prefixes: Vec<IpNet>,
}

impl Assertion {
    /// Returns the fallback, which is empty for an assertion about routes, and a warning if packets that the assertion
    /// seems to forbid are not checked.
    pub(super) fn resolve_fallback(&self, network: &Network, tree: &PrefixTree) -> (Fallback, Option<String>) {
        let items = self.prefixes.iter().flat_map(|selector| selector.list_unmatched_items(network, tree));
        // Only `unreachable` forbids a whole block. The other rules describe the destinations within it, if there are any.
        let forbidden = self.prefixes.iter().filter(|_| self.rule == Rule::Unreachable);
        let incomplete_blocks = forbidden.flat_map(|selector| selector.list_incomplete_blocks(network, tree));
        let blocks = items.filter_map(|item| item.get_block()).chain(incomplete_blocks).unique();
        let blocks =
            blocks.flat_map(|block| chain([block], list_announced_prefixes(network, tree, block))).collect_vec();
        let matches = blocks.iter().flat_map(|&block| {
            tree.list_forwarding_prefixes(block).into_iter().map(move |index| (block, network.prefixes()[index]))
        });
        let (matches, default_matches): (Vec<_>, Vec<_>) = matches.partition(|(_, prefix)| prefix.prefix_len() > 0);
        let warning = match self.rule {
            Rule::Prohibited => matches.first().map(|(block, prefix)| {
                format!("{block} is no destination, and its packets follow {prefix}; `unreachable` judges packets")
            }),
            Rule::Unreachable => default_matches.first().map(|(block, prefix)| {
                format!("{block} is no destination, and its packets follow {prefix}, which is not checked")
            }),
            _ => None,
        };
        let prefixes = matches.into_iter().map(|(_, prefix)| prefix).sorted_unstable().dedup().collect();
        (if self.judges_packets() { Fallback { blocks, prefixes } } else { Fallback::default() }, warning)
    }
}

/// Returns the prefixes that events announced within `block`, and that take its packets from a destination of the
/// inventory other than a default route.
fn list_announced_prefixes(network: &Network, tree: &PrefixTree, block: IpNet) -> impl Iterator<Item = IpNet> {
    let (inventory_count, forwarding_indexes) =
        (network.without_events().destination_count(), tree.list_forwarding_prefixes(block));
    tree.list_prefixes_within(block).filter_map(move |(index, prefix)| {
        let id = tree.list_matches(DestinationId::from_index(index)).find(|id| id.index() < inventory_count)?;
        let assignment = network.get_prefix(id);
        let has_packets = || assignment.contains(&block) || forwarding_indexes.contains(&id.index());
        (assignment != prefix && assignment.prefix_len() > 0 && has_packets()).then_some(prefix)
    })
}

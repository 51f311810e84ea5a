//! The destinations that have the packets of a block of a `to` clause that matches no destination.

use super::{Assertion, Rule};
use crate::prefix_tree::PrefixTree;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::Network;

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Fallback {
    /// The blocks that match no destination.
    pub(crate) blocks: Vec<IpNet>,
    /// The destinations that have their packets, other than default routes. Sorted.
    pub(crate) prefixes: Vec<IpNet>,
}

impl Assertion {
    /// Returns the fallback, which is empty for an assertion about routes, and a warning if packets that the assertion
    /// seems to forbid are not checked.
    pub(super) fn resolve_fallback(&self, network: &Network, tree: &PrefixTree) -> (Fallback, Option<String>) {
        let items = self.prefixes.iter().flat_map(|selector| selector.list_unmatched_items(network, tree));
        let blocks = items.filter_map(|item| item.get_block()).collect_vec();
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

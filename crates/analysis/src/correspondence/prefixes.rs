//! Which destination of each version forwards the packets of a prefix, and which checks judge them.
//!
//! The prefixes of both versions together divide the addresses. A prefix has the packets that no longer one contains.

use crate::assertions::{Check, Checks};
use crate::diff::{NEW, OLD, PrefixPair};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network};
use metaroute_selector::{PrefixTree, find_covering_destinations};

pub(crate) struct PrefixCorrespondence<'a> {
    pub(crate) networks: [&'a Network; 2],
    checks: [&'a Checks; 2],
    /// The prefixes of both versions, if they differ.
    pub(crate) merged_tree: Option<PrefixTree>,
    /// By side and check, if there is a `merged_tree`: its prefixes that have the packets of the fallback blocks, sorted.
    merged_fallbacks: [Vec<Vec<IpNet>>; 2],
}

impl<'a> PrefixCorrespondence<'a> {
    /// Each array has the base, then the change. Without a base, it has the change twice.
    pub(crate) fn new(networks: [&'a Network; 2], checks @ [old, new]: [&'a Checks; 2]) -> Self {
        let [old_prefixes, new_prefixes] = checks.map(|checks| &checks.tree.sorted_prefixes);
        let merge_trees = || PrefixTree::new(&old_prefixes.iter().merge(new_prefixes).dedup().copied().collect_vec());
        let merged_tree = (!std::ptr::eq(old, new) && old_prefixes != new_prefixes).then(merge_trees);
        let merge_fallback = |(tree, check): (&PrefixTree, &Check)| {
            let indexes = check.fallback.blocks.iter().flat_map(|&block| tree.list_forwarding_prefixes(block));
            indexes.sorted_unstable().dedup().map(|index| tree.sorted_prefixes[index]).collect()
        };
        let merged_fallbacks =
            checks.map(|checks| merged_tree.iter().cartesian_product(&checks.items).map(merge_fallback).collect());
        Self { networks, checks, merged_fallbacks, merged_tree }
    }

    /// Returns the tree of the prefixes of both versions.
    pub(crate) fn get_tree(&self) -> &PrefixTree {
        self.merged_tree.as_ref().unwrap_or(&self.checks[NEW].tree)
    }

    /// Returns the index of `prefix` in [`Self::get_tree`].
    pub(crate) fn find_tree_index(&self, prefix: &PrefixPair) -> Option<usize> {
        match &self.merged_tree {
            Some(tree) => tree.sorted_prefixes.binary_search(&prefix.prefix).ok(),
            None => prefix.destinations[NEW].map(|destination| destination.index()),
        }
    }

    /// Returns whether `prefix` has an address that no longer destination of either side contains.
    pub(crate) fn has_packets(&self, prefix: &PrefixPair) -> bool {
        self.find_tree_index(prefix).is_some_and(|index| self.get_tree().has_packets[index])
    }

    /// Returns the longest destination of `side` that is equal to `prefix` or covers it.
    pub(crate) fn find_match(&self, side: usize, prefix: &PrefixPair) -> Option<DestinationId> {
        prefix.destinations[side].or_else(|| find_covering_destinations(self.networks[side], prefix.prefix).next())
    }

    /// Returns at least the checks that apply to one of `prefixes`.
    pub(crate) fn select_checks(&self, prefixes: &[PrefixPair]) -> fixedbitset::FixedBitSet {
        let select_side = |side: usize| {
            self.checks[side].select_checks(prefixes.iter().filter_map(|prefix| self.find_match(side, prefix)))
        };
        if self.merged_tree.is_some() { &select_side(OLD) | &select_side(NEW) } else { select_side(NEW) }
    }

    /// Returns whether the check at `index` applies to `prefix` after the change. A removed prefix is judged by the paths of
    /// its longest match.
    pub(crate) fn is_checked(&self, index: usize, prefix: &PrefixPair) -> bool {
        let ([old, new], check) = (self.checks, &self.checks[NEW].items[index]);
        if check.judges_packets {
            // An assertion that forbids a prefix does not forbid a default route that it does not select.
            let is_followed = || match self.find_match(NEW, prefix) {
                Some(id) => {
                    !check.forbids_delivery()
                        || self.networks[NEW].get_prefix(id).prefix_len() > 0
                        || new.selects_packets(index, id)
                }
                None => !check.selects_all_prefixes(),
            };
            return (self.selects_packets(NEW, index, prefix)
                || self.selects_packets(OLD, index, prefix)
                || self.is_fallback(NEW, index, prefix)
                || self.was_fallback(index, prefix))
                && self.has_packets(prefix)
                && (prefix.destinations[NEW].is_some() || is_followed());
        }
        let Some(destination) = self.find_match(NEW, prefix).filter(|&id| new.applies_to(index, id)) else {
            return false;
        };
        // A removed route has a successor only for an address that now selects the covering destination.
        prefix.destinations[NEW].is_some()
            || (old.items[index].contains_prefix(prefix.prefix) && !self.was_listed(index, destination))
    }

    /// Returns whether a violation of the check at `index` is preexisting for `prefix` if the paths of the base have it too.
    pub(crate) fn was_checked(&self, index: usize, prefix: &PrefixPair) -> bool {
        // A new destination that the assertion selects does not inherit the violations of an aggregate that it does not.
        let is_new_selection = || prefix.destinations[OLD].is_none() && self.selects_packets(NEW, index, prefix);
        match prefix.destinations {
            [Some(_), Some(_)] => true,
            _ if self.is_fallback(OLD, index, prefix) => true,
            _ if self.was_fallback(index, prefix) && !is_new_selection() => true,
            [None, _] => self.checks[NEW].items[index].judges_packets && self.selects_packets(OLD, index, prefix),
            [_, None] => {
                self.selects_packets(OLD, index, prefix)
                    || self.find_match(NEW, prefix).is_some_and(|id| self.was_listed(index, id))
            }
        }
    }

    /// Returns whether `prefix` has the packets of a fallback block of the change, and the check at `index` of `side`
    /// follows them.
    fn is_fallback(&self, side: usize, index: usize, prefix: &PrefixPair) -> bool {
        let prefixes =
            self.merged_fallbacks[NEW].get(index).unwrap_or(&self.checks[NEW].items[index].fallback.prefixes);
        prefixes.binary_search(&prefix.prefix).is_ok()
            && self.find_match(side, prefix).is_some_and(|id| self.checks[side].is_fallback(index, id))
    }

    /// Returns whether the prefixes of the versions differ, and the check at `index` of the base judges the packets of
    /// `prefix` as part of a fallback block.
    fn was_fallback(&self, index: usize, prefix: &PrefixPair) -> bool {
        let old = self.checks[OLD];
        self.merged_fallbacks[OLD].get(index).filter(|prefixes| !prefixes.is_empty()).is_some_and(|prefixes| {
            self.find_match(OLD, prefix).is_some_and(|id| old.is_fallback(index, id))
                && (prefixes.binary_search(&prefix.prefix).is_ok()
                    || old.items[index].fallback.blocks.iter().any(|block| block.contains(&prefix.prefix)))
        })
    }

    /// Returns whether the check at `index` of the base lists the prefix of `destination` of the change.
    fn was_listed(&self, index: usize, destination: DestinationId) -> bool {
        self.checks[OLD].items[index].contains_prefix(self.networks[NEW].get_prefix(destination))
    }

    /// Selecting a default route does not select the destinations that a change adds or removes.
    fn selects_packets(&self, side: usize, index: usize, prefix: &PrefixPair) -> bool {
        let is_assigned = |&id: &DestinationId| {
            prefix.destinations[side].is_some() || self.networks[side].get_prefix(id).prefix_len() > 0
        };
        self.find_match(side, prefix).filter(is_assigned).is_some_and(|id| {
            self.checks[side].selects_packets(index, id) && (side == NEW || self.keeps_selection(index, prefix, id))
        })
    }

    /// Returns false if the check at `index` selects `destination` of the base, the match of `prefix`, only for addresses that
    /// are in another prefix of the two versions.
    fn keeps_selection(&self, index: usize, prefix: &PrefixPair, destination: DestinationId) -> bool {
        let old = self.checks[OLD];
        let (Some(tree), Some((addresses, others))) = (&self.merged_tree, old.items[index].addresses.as_deref()) else {
            return true;
        };
        let is_in_prefix = |&address: &std::net::IpAddr| {
            tree.find_longest_match(address.into()).is_some_and(|index| tree.sorted_prefixes[index] == prefix.prefix)
        };
        addresses.iter().any(is_in_prefix)
            || old
                .list_represented_destinations(destination)
                .any(|id| others.contains(&self.networks[OLD].get_prefix(id)))
    }
}

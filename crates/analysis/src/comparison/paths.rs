//! Compares everything that depends on whole paths, one group of prefixes at a time.

use super::group::GroupComparison;
use super::latency::LatencyCounts;
use super::side::Side;
use super::traffic::DemandChanges;
use crate::assertions::AssertionOutputs;
use crate::diff::{NEW, OLD, PrefixPair, SimulationPair};
use crate::forwarding::{PacketClassId, PathForest};
use crate::groups::Groups;
use crate::prefix_tree::{PrefixTree, find_covering_destinations};
use crate::route_counter::RouteCounter;
use crate::selector::build_block_list;
use crate::traffic::DemandIndex;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::PrefixList;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// Sums over (prefix, router) pairs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PathCounts {
    pub(super) violations: AssertionOutputs,
    pub(super) lost: RouteCounter,
    pub(super) base_leak_count: u64,
    pub(super) origin_changed_count: u64,
    pub(super) unreachable_count: u64,
    pub(super) latency: LatencyCounts,
}

impl PathCounts {
    pub(super) fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.lost.merge(other.lost);
        self.base_leak_count += other.base_leak_count;
        self.origin_changed_count += other.origin_changed_count;
        self.unreachable_count += other.unreachable_count;
        self.latency.merge(other.latency);
    }
}

/// The state of one task of the thread pool.
pub(super) struct Accumulator {
    pub(super) forests: [PathForest; 2],
    pub(super) counts: PathCounts,
    pub(super) demand_changes: DemandChanges,
}

/// What the comparisons of all groups share.
pub(super) struct PathComparison<'a> {
    pub(super) pair: &'a SimulationPair<'a>,
    pub(super) sides: [&'a Side; 2],
    pub(super) allowed_loss: PrefixList,
    has_same_tests: bool,
    /// The indexes of the checks of `only-change`.
    pub(super) only_change_indexes: Vec<usize>,
    /// The prefixes of both sides, if they differ.
    merged_tree: Option<PrefixTree>,
    /// The demands of the changed network, by the prefixes of `merged_tree`.
    merged_demand_index: Option<DemandIndex>,
    pub(super) has_comparable_flows: bool,
    /// The index of the measure of delay, if both sides have delays.
    pub(super) delay_index: Option<usize>,
}

impl<'a> PathComparison<'a> {
    pub(super) fn new(pair: &'a SimulationPair<'a>, sides: [&'a Side; 2], allowed_loss: &[IpNet]) -> Self {
        let [old, new] = sides.map(|side| &side.state.checks);
        let [old_prefixes, new_prefixes] = [old, new].map(|checks| &checks.tree.sorted_prefixes);
        let merge_trees = || PrefixTree::new(&old_prefixes.iter().merge(new_prefixes).dedup().copied().collect_vec());
        let merged_tree = (!std::ptr::eq(old, new) && old_prefixes != new_prefixes).then(merge_trees);
        let merged_demands = pair.networks[NEW].demands().zip(merged_tree.as_ref());
        Self {
            pair,
            sides,
            allowed_loss: build_block_list(allowed_loss),
            has_same_tests: pair.has_same_ids && old.has_same_tests(new),
            only_change_indexes: new.items.iter().positions(|check| check.get_exempt_prefixes().is_some()).collect(),
            merged_demand_index: merged_demands.map(|(demands, tree)| DemandIndex::new(demands, tree)),
            merged_tree,
            has_comparable_flows: sides[NEW].has_comparable_flows(sides[OLD]),
            delay_index: old.delay_index.and(new.delay_index),
        }
    }

    pub(super) fn compare_prefixes(&self, prefixes: &[PrefixPair]) -> (PathCounts, DemandChanges) {
        let groups = Groups::new(prefixes, |prefix| [NEW, OLD].map(|side| self.classify_prefix(side, prefix)));
        let create_accumulator = || {
            let (counts, demand_changes) = Default::default();
            Box::new(Accumulator { forests: self.pair.networks.map(PathForest::new), counts, demand_changes })
        };
        let accumulators = groups.par_iter().fold(create_accumulator, |mut accumulator, members| {
            GroupComparison::new(self, members).compare_paths(&mut accumulator);
            accumulator
        });
        let results = accumulators.map(|accumulator| (accumulator.counts, accumulator.demand_changes));
        let total = results.reduce_with(|(mut counts, mut demand_changes), other| {
            counts.merge(other.0);
            demand_changes.merge(other.1);
            (counts, demand_changes)
        });
        total.unwrap_or_default()
    }

    /// Returns the packet class of the longest match of `prefix` on `side`, and whether that is `prefix` itself.
    pub(super) fn classify_prefix(&self, side: usize, prefix: &PrefixPair) -> (Option<PacketClassId>, bool) {
        let destination = prefix.destinations[side];
        let longest_match =
            destination.or_else(|| find_covering_destinations(self.pair.networks[side], prefix.prefix).next());
        (longest_match.and_then(|destination| self.sides[side].classes.get_class(destination)), destination.is_some())
    }

    /// Returns whether an unchanged path to `prefix` keeps its violations, so that only changed paths need a visit.
    pub(super) fn has_same_checks(&self, prefix: &PrefixPair) -> bool {
        let has_packets =
            |side: usize| Some(self.sides[side].state.checks.tree.has_packets[prefix.destinations[side]? as usize]);
        self.has_same_tests && has_packets(OLD) == has_packets(NEW)
    }

    /// Returns whether `prefix` has an address that no longer destination of either side contains.
    pub(super) fn has_packets(&self, prefix: &PrefixPair) -> bool {
        let tree = self.merged_tree.as_ref().unwrap_or(&self.sides[NEW].state.checks.tree);
        self.find_tree_index(prefix).is_some_and(|index| tree.has_packets[index])
    }

    /// Returns the index of `prefix` among the prefixes of both sides.
    pub(super) fn find_tree_index(&self, prefix: &PrefixPair) -> Option<usize> {
        match &self.merged_tree {
            Some(tree) => tree.sorted_prefixes.binary_search(&prefix.prefix).ok(),
            None => prefix.destinations[NEW].map(|destination| destination as usize),
        }
    }

    /// Returns the demands of the changed network by [`Self::find_tree_index`].
    pub(super) fn get_demand_index(&self) -> Option<&DemandIndex> {
        self.merged_demand_index.as_ref().or(self.sides[NEW].state.demand_index.as_ref())
    }
}

//! The demands that two inventories divide differently among their prefixes, because one adds or removes a prefix.
//!
//! Such a demand has no parts that correspond, and they may be in different slices. So each version sums what it delivers
//! over each path, and the merged sums are compared.

use super::counts::RateChanges;
use super::side::Side;
use crate::diff::{NEW, OLD};
use crate::forwarding::Branches;
use crate::traffic::{DemandIndex, Division};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_network::{Network, Rate};
use metaroute_selector::PrefixTree;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Returns the indexes of the targets of the changed network that a side divides otherwise than `merged_tree` does.
pub(super) fn list_redivided_targets(sides: [&Side; 2], merged_tree: &PrefixTree) -> FixedBitSet {
    let networks = sides.map(|side| side.classes.network());
    let (inventories, targets) =
        (networks.map(Network::without_events), networks[NEW].demands().map(|demands| demands.targets()));
    let is_redivided = |&target| {
        let merged = Division::new(target, &inventories[NEW], merged_tree);
        merged != Division::Undivided
            && (OLD..=NEW).any(|side| {
                ![merged, Division::Undivided].contains(&Division::new(
                    target,
                    &inventories[side],
                    &sides[side].index.checks.tree,
                ))
            })
    };
    targets.unwrap_or_default().iter().positions(is_redivided).collect()
}

/// By the index of a target, the hash of the sender and the hash of all its paths: the rate that each side delivers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RedividedDemands(BTreeMap<(u32, u64, u64), [Rate; 2]>);

impl RedividedDemands {
    pub(super) fn new(sides: [&Side; 2], targets: &FixedBitSet) -> Self {
        let (mut rates, source) = (Self::default(), sides[NEW].classes.network());
        for (side_index, side) in sides.into_iter().enumerate().filter(|_| !targets.is_clear()) {
            let network = side.classes.network();
            let Some(index) = DemandIndex::new(source, network, &side.index.checks.tree) else { continue };
            for &destination in side.classes.simulations[0].classes().iter().flatten() {
                for (target, demand) in
                    index.list_demands(destination.index()).filter(|&(target, _)| targets.contains(target as usize))
                {
                    let forwarding = side.classes.get_forwarding(side.classes.get_class(destination), true);
                    let branches = Branches::new(&forwarding, demand.router);
                    // Parallel links have one hash.
                    let hashes = branches.list_arcs().map(|arc| network.get_arc_hash(arc)).sorted_unstable().dedup();
                    let key = (target, network.get_origin_hash(demand.router), hashes.fold(0, u64::wrapping_add));
                    rates.0.entry(key).or_default()[side_index] += branches.divide_rate(demand.rate, |_, _| ());
                }
            }
        }
        rates
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (key, rates) in other.0 {
            self.0.entry(key).or_default().iter_mut().zip(rates).for_each(|(sum, rate)| *sum += rate);
        }
    }

    pub(super) fn sum_changes(&self) -> RateChanges {
        let mut changes = RateChanges::default();
        for (_, paths) in &self.0.iter().chunk_by(|&(&(target, sender, _), _)| (target, sender)) {
            let [old, new, kept] =
                paths.fold([0; 3], |sums, (_, &[old, new])| [sums[0] + old, sums[1] + new, sums[2] + old.min(new)]);
            let shared = old.min(new);
            changes.merge(RateChanges {
                moved: shared - kept,
                newly_dropped: old - shared,
                newly_delivered: new - shared,
            });
        }
        changes
    }
}

//! Assigns each demand to the destination whose packets it consists of.

use crate::prefix_tree::PrefixTree;
use itertools::Itertools;
use metaroute_network::{Demand, Demands, Rate};

/// The targets of the demands, by their index in the input of a [`PrefixTree`].
pub(crate) struct DemandIndex {
    /// The start of each prefix in `targets`, then the end of the last.
    offsets: Vec<u32>,
    targets: Vec<u32>,
    /// The sum of all demands, including those that no prefix matches.
    pub(crate) total_rate: Rate,
}

impl DemandIndex {
    pub(crate) fn new(demands: &Demands, tree: &PrefixTree) -> Self {
        let matches = demands.targets().iter().zip(0..).filter_map(|(&target, target_index)| {
            let index = tree.find_longest_match(target)?;
            // The traffic to a prefix that has no packets of its own goes to its first address.
            let index = if tree.has_packets[index] { index } else { tree.find_longest_match(target.addr().into())? };
            Some((index, target_index))
        });
        let (indexes, targets): (Vec<_>, _) = matches.sorted().unzip();
        let offsets = (0..=tree.parents.len()).map(|index| indexes.partition_point(|&other| other < index) as u32);
        let rows = (0..demands.targets().len()).flat_map(|index| demands.get_demands(index));
        Self { offsets: offsets.collect(), targets, total_rate: rows.map(|demand| demand.rate).sum() }
    }

    /// Returns the demands for the packets of the prefix at `index`, each with the index of its target.
    #[inline]
    pub(crate) fn list_demands(&self, demands: &Demands, index: usize) -> impl Iterator<Item = (u32, Demand)> {
        let targets = &self.targets[self.offsets[index] as usize..self.offsets[index + 1] as usize];
        targets
            .iter()
            .flat_map(|&target| demands.get_demands(target as usize).iter().map(move |&demand| (target, demand)))
    }
}

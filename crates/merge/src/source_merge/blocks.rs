//! Sets of addresses.

use ipnet::IpNet;
use itertools::Itertools;

/// Sorted, disjoint blocks.
pub(crate) struct Blocks(Vec<IpNet>);

impl FromIterator<IpNet> for Blocks {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        let mut blocks = prefixes.into_iter().sorted_unstable().collect_vec();
        blocks.dedup_by(|next, previous| previous.contains(&*next));
        Self(blocks)
    }
}

impl Blocks {
    pub(crate) fn overlaps(&self, prefix: &IpNet) -> bool {
        let (before, after) = self.0.split_at(self.0.partition_point(|block| block < prefix));
        before.last().is_some_and(|block| block.contains(prefix))
            || after.first().is_some_and(|block| prefix.contains(block))
    }
}

//! The routers and prefixes of some findings, as selectors that are short enough to print.

use super::FindingKind;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use metaroute_selector::{PrefixItem, REGION_COLUMN, quote_value};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

/// The most values that a printed selector lists.
const VALUE_LIMIT: usize = 8;

/// A set that is `None` once it has more than [`VALUE_LIMIT`] values, or one that a line cannot hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct BoundedSet<T: Ord>(Option<BTreeSet<T>>);

impl<T: Ord> Default for BoundedSet<T> {
    fn default() -> Self {
        Self(Some(BTreeSet::new()))
    }
}

impl<T: Ord> BoundedSet<T> {
    fn add_values<'a, V: ?Sized + Ord + ToOwned<Owned = T> + 'a>(
        &mut self,
        values: impl IntoIterator<Item = Option<&'a V>>,
    ) where
        T: Borrow<V>,
    {
        self.0 = self.0.take().and_then(|mut set| {
            for value in values {
                if !set.contains(value?) && set.insert(value?.to_owned()) && set.len() > VALUE_LIMIT {
                    return None;
                }
            }
            Some(set)
        });
    }

    fn merge(&mut self, other: Self) {
        let union =
            self.0.take().zip(other.0).map(|(own, other)| own.into_iter().chain(other).collect::<BTreeSet<_>>());
        self.0 = union.filter(|set| set.len() <= VALUE_LIMIT);
    }
}

/// The longest block that covers some prefixes, and the range of their lengths.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Hull {
    prefix: IpNet,
    min_length: u8,
    max_length: u8,
}

impl Hull {
    fn new(prefix: IpNet) -> Self {
        Self { prefix, min_length: prefix.prefix_len(), max_length: prefix.prefix_len() }
    }

    fn merge(&mut self, other: Self) {
        while !self.prefix.contains(&other.prefix)
            && let Some(supernet) = self.prefix.supernet()
        {
            self.prefix = supernet;
        }
        (self.min_length, self.max_length) =
            (self.min_length.min(other.min_length), self.max_length.max(other.max_length));
    }
}

/// The prefixes of one family, grouped into the longest blocks of which at most [`VALUE_LIMIT`] are needed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct HullSet {
    host_bit_count: u8,
    /// By block.
    hulls: BTreeMap<IpNet, Hull>,
}

impl HullSet {
    fn compute_block(&self, prefix: IpNet) -> IpNet {
        IpNet::new_assert(prefix.addr(), prefix.prefix_len().min(prefix.max_prefix_len() - self.host_bit_count)).trunc()
    }

    /// `prefixes` must be in ascending order, so that a hull of the first and the last of a block covers all of them.
    fn add_prefixes(&mut self, mut prefixes: &[IpNet]) {
        while let Some(&prefix) = prefixes.first() {
            let (block, mut hull, mut count) = (self.compute_block(prefix), Hull::new(prefix), 0);
            for member in prefixes.iter().take_while(|&&member| self.compute_block(member) == block) {
                let length = member.prefix_len();
                (hull.min_length, hull.max_length) = (hull.min_length.min(length), hull.max_length.max(length));
                count += 1;
            }
            hull.merge(Hull::new(prefixes[count - 1]));
            self.add_hulls(vec![hull]);
            prefixes = &prefixes[count..];
        }
    }

    fn add_hulls(&mut self, hulls: Vec<Hull>) {
        for hull in hulls {
            self.hulls.entry(self.compute_block(hull.prefix)).or_insert(hull).merge(hull);
        }
        if self.hulls.len() > VALUE_LIMIT {
            self.merge(Self { host_bit_count: self.host_bit_count + 1, ..Self::default() });
        }
    }

    fn merge(&mut self, other: Self) {
        self.host_bit_count = self.host_bit_count.max(other.host_bit_count);
        let hulls = std::mem::take(&mut self.hulls).into_values().chain(other.hulls.into_values());
        self.add_hulls(hulls.collect());
    }
}

/// It merges to the same value in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    names: BoundedSet<String>,
    regions: BoundedSet<String>,
    prefixes: BoundedSet<IpNet>,
    /// For IPv4 and IPv6.
    hulls: [HullSet; 2],
}

impl Extent {
    pub(crate) fn add_routers<'a>(&mut self, routers: impl Iterator<Item = (&'a Network, RouterId)> + Clone) {
        for (values, column) in [(&mut self.names, "name"), (&mut self.regions, REGION_COLUMN)] {
            let cells = routers.clone().map(|(network, router)| network.get_router_attribute(router, column));
            values.add_values(cells.dedup().map(|cell| cell.filter(|value| !value.contains('\n'))));
        }
    }

    /// Returns false once further routers cannot change the extent.
    pub(super) fn can_select_routers(&self) -> bool {
        self.names.0.is_some() || self.regions.0.is_some()
    }

    /// `prefixes` must be in ascending order.
    pub(super) fn add_prefixes(&mut self, prefixes: &[IpNet]) {
        self.prefixes.add_values(prefixes.iter().map(Some));
        for family in prefixes.chunk_by(|left, right| left.max_prefix_len() == right.max_prefix_len()) {
            self.hulls[usize::from(family[0].addr().is_ipv6())].add_prefixes(family);
        }
    }

    fn list_prefix_items(&self) -> Vec<PrefixItem> {
        let hulls = match &self.prefixes.0 {
            Some(prefixes) => prefixes.iter().copied().map(Hull::new).collect_vec(),
            None => self.hulls.iter().flat_map(|set| set.hulls.values().copied()).collect(),
        };
        let to_item = |Hull { prefix, min_length, max_length }| PrefixItem::Range { prefix, min_length, max_length };
        hulls.into_iter().map(to_item).collect()
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.names.merge(other.names);
        self.regions.merge(other.regions);
        self.prefixes.merge(other.prefixes);
        self.hulls.iter_mut().zip(other.hulls).for_each(|(own, other)| own.merge(other));
    }
}

/// Returns an allowance of `kind` that covers all `extents`. One with no routers or no prefixes needs all of them.
pub(super) fn format_allowance<'a>(kind: FindingKind, extents: impl Iterator<Item = &'a Extent>) -> String {
    let (mut union, mut has_routers, mut has_prefixes) = (Extent::default(), true, true);
    for extent in extents {
        has_routers &= extent.names != BoundedSet::default();
        has_prefixes &= extent.prefixes != BoundedSet::default();
        union.merge(extent.clone());
    }
    let prefixes = has_prefixes.then(|| format!("to {}", union.list_prefix_items().iter().join(",")));
    let columns = [("name", union.names.0), (REGION_COLUMN, union.regions.0)];
    let routers = columns.into_iter().find_map(|(column, values)| {
        Some(format!("from {column}={}", values?.iter().map(|value| quote_value(value)).join(",")))
    });
    [Some(kind.to_string()), routers.filter(|_| has_routers), prefixes].into_iter().flatten().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_for_distant_prefixes_is_narrow_in_any_order() {
        let texts = (0..16).map(|index| format!("10.0.{index}.0/24")).chain(["192.0.2.0/25".into()]);
        let prefixes = texts.map(|text| text.parse().unwrap()).collect_vec();
        let create_extent = |prefixes| {
            let mut extent = Extent::default();
            extent.add_prefixes(prefixes);
            extent
        };
        let blocks = [0, 4, 8, 12].map(|index| format!("10.0.{index}.0/22 ge 24 le 24")).join(",");
        for chunk_size in 1..=prefixes.len() {
            let extents = prefixes.rchunks(chunk_size).map(create_extent).collect_vec();
            assert_eq!(
                format_allowance(FindingKind::Loss, extents.iter()),
                format!("loss to {blocks},192.0.2.0/25 exact")
            );
        }
    }
}

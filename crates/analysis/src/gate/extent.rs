//! The routers and prefixes of some findings, as selectors that are short enough to print.

use super::FindingKind;
use crate::selector::{PrefixItem, REGION_COLUMN};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::collections::BTreeSet;

/// The most values that a printed selector lists.
const VALUE_LIMIT: usize = 8;

/// A set that is `None` once it has more than [`VALUE_LIMIT`] values, or one that no selector can name.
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
}

/// It merges to the same value in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    names: BoundedSet<String>,
    regions: BoundedSet<String>,
    prefixes: BoundedSet<IpNet>,
    /// For IPv4 and IPv6.
    hulls: [Option<Hull>; 2],
}

impl Extent {
    pub(crate) fn add_routers<'a>(&mut self, routers: impl Iterator<Item = (&'a Network, RouterId)> + Clone) {
        let is_selectable =
            |value: &&str| !value.contains(|character: char| character.is_whitespace() || ",=#".contains(character));
        for (values, column) in [(&mut self.names, "name"), (&mut self.regions, REGION_COLUMN)] {
            let cells = routers.clone().map(|(network, router)| network.get_router_attribute(router, column));
            values.add_values(cells.dedup().map(|cell| cell.filter(is_selectable)));
        }
    }

    /// Returns false once further routers cannot change the extent.
    pub(super) fn can_select_routers(&self) -> bool {
        self.names.0.is_some() || self.regions.0.is_some()
    }

    /// `prefixes` must be in ascending order, so that a block that covers the first and the last of a family covers all.
    pub(super) fn add_prefixes(&mut self, prefixes: &[IpNet]) {
        self.prefixes.add_values(prefixes.iter().map(Some));
        for family in prefixes.chunk_by(|left, right| left.max_prefix_len() == right.max_prefix_len()) {
            let lengths = family.iter().map(IpNet::prefix_len);
            let (min_length, max_length) =
                lengths.fold((u8::MAX, 0), |(min, max), length| (length.min(min), length.max(max)));
            [family[0], family[family.len() - 1]]
                .into_iter()
                .for_each(|prefix| self.add_hull(Hull { prefix, min_length, max_length }));
        }
    }

    fn add_hull(&mut self, other: Hull) {
        let hull = self.hulls[usize::from(other.prefix.addr().is_ipv6())].get_or_insert(other);
        while !hull.prefix.contains(&other.prefix)
            && let Some(supernet) = hull.prefix.supernet()
        {
            hull.prefix = supernet;
        }
        (hull.min_length, hull.max_length) =
            (hull.min_length.min(other.min_length), hull.max_length.max(other.max_length));
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.names.merge(other.names);
        self.regions.merge(other.regions);
        self.prefixes.merge(other.prefixes);
        other.hulls.into_iter().flatten().for_each(|hull| self.add_hull(hull));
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
    let columns = [("name", union.names.0), (REGION_COLUMN, union.regions.0)];
    let routers =
        columns.into_iter().find_map(|(column, values)| Some(format!("from {column}={}", values?.iter().join(","))));
    let hulls = union
        .prefixes
        .0
        .map_or(union.hulls.into_iter().flatten().collect_vec(), |set| set.into_iter().map(Hull::new).collect());
    let mut items = hulls.into_iter().map(|Hull { prefix, min_length, max_length }| PrefixItem::Range {
        prefix,
        min_length,
        max_length,
    });
    let prefixes = has_prefixes.then(|| format!("to {}", items.join(",")));
    [Some(kind.to_string()), routers.filter(|_| has_routers), prefixes].into_iter().flatten().join(" ")
}

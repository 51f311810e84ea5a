//! The division of destinations into slices.

use crate::diff::match_destination;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network, OriginSetId, RouterId};
use serde::{Deserialize, Serialize};

/// Part `index` of `count` disjoint parts of the destinations. It depends on the network, not on the policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slice {
    pub index: u32,
    pub count: u32,
}

impl Slice {
    /// All destinations.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn list_all(count: u32) -> Vec<Self> {
        (0..count).map(|index| Self { index, count }).collect()
    }

    /// Returns the approximate fraction of all destinations that are in both slices. It is negative if none is.
    pub(crate) fn measure_overlap(self, other: Self) -> f64 {
        let [own, other] =
            [self, other].map(|slice| [0, 1].map(|end| f64::from(slice.index + end) / f64::from(slice.count)));
        own[1].min(other[1]) - own[0].max(other[0])
    }
}

/// Destinations sorted by their origin routers, so that a slice is a range whose origins are near each other.
///
/// Destinations with the same origin routers are never divided, because a policy may compute them as one class.
pub(crate) struct SliceLayout {
    destinations: Vec<DestinationId>,
    /// For each distinct list of originations, which is the unit of work: the index in `destinations` of the first
    /// destination that has the same origin routers.
    boundaries: Vec<usize>,
}

impl SliceLayout {
    pub(crate) fn new(network: &Network, destinations: impl Iterator<Item = DestinationId>) -> Self {
        let mut origin_sets = vec![Vec::new(); network.origin_set_count()];
        destinations
            .for_each(|destination| origin_sets[network.get_origin_set(destination) as usize].push(destination));
        origin_sets.retain(|members| !members.is_empty());
        let list_origins = |members: &[DestinationId]| list_origin_routers(network, members[0]);
        origin_sets.sort_by(|left, right| list_origins(left).cmp(list_origins(right)));

        let mut layout = Self { destinations: Vec::new(), boundaries: Vec::new() };
        for group in origin_sets.chunk_by(|left, right| list_origins(left).eq(list_origins(right))) {
            layout.boundaries.extend(std::iter::repeat_n(layout.destinations.len(), group.len()));
            layout.destinations.extend(group.iter().flatten());
        }
        layout
    }

    /// Returns the destinations of `slice` in ascending order.
    pub(crate) fn list_destinations(&self, slice: Slice) -> Vec<DestinationId> {
        let find_start = |index: u32| {
            let boundary = self.boundaries.get(self.boundaries.len() * index as usize / slice.count as usize);
            boundary.copied().unwrap_or(self.destinations.len())
        };
        self.destinations[find_start(slice.index)..find_start(slice.index + 1)]
            .iter()
            .copied()
            .sorted_unstable()
            .collect()
    }
}

/// Returns, in ascending order, the destinations of `base_network` that `slice` compares: those with the prefixes of
/// `destinations`, which are the slice's in `network`, and the slice's share of those that `network` lacks.
pub fn list_base_destinations(
    base_network: &Network,
    network: &Network,
    destinations: &[DestinationId],
    slice: Slice,
) -> Vec<DestinationId> {
    if std::ptr::eq(base_network.prefixes(), network.prefixes()) {
        return destinations.iter().copied().sorted().collect();
    }
    let kept = destinations.iter().filter_map(|&destination| match_destination(network, destination, base_network));
    let removed = base_network.list_destinations().filter(|&destination| {
        match_destination(base_network, destination, network).is_none()
            && list_origin_routers(base_network, destination).next().unwrap_or(0) % slice.count == slice.index
    });
    kept.chain(removed).sorted().collect()
}

/// Returns a key that is equal for two destinations of one class only if they are in one slice. A class ignores
/// crashed origins, so it can span slices. A group of a diff must not, or its samples and rows would depend on them.
pub(crate) fn get_slice_key(network: &Network, destination: DestinationId) -> Option<OriginSetId> {
    let has_crashed_origin = list_origin_routers(network, destination).any(|origin| !network.is_router_live(origin));
    has_crashed_origin.then(|| network.get_origin_set(destination))
}

pub(crate) fn list_origin_routers(network: &Network, destination: DestinationId) -> impl Iterator<Item = RouterId> {
    network.get_originations(destination).iter().map(|origination| origination.router)
}

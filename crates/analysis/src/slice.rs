//! The division of destinations into slices.

use crate::diff::match_destination;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network, RouterId};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::sync::{Arc, Mutex, PoisonError};

/// Origin sets with the same routers are in one slice if there are at most this many.
const MAX_UNDIVIDED_SET_COUNT: usize = 16;

/// The slices of a dry run that a worker usually runs as one task.
pub const SLICES_PER_SHARE: u32 = 8;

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
}

/// Slices that are computed as one, so that they share a model, blocks and an output.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SliceSet {
    count: u32,
    /// In ascending order.
    indexes: Arc<[u32]>,
}

impl From<Slice> for SliceSet {
    fn from(Slice { index, count }: Slice) -> Self {
        Self::new([index], count)
    }
}

impl SliceSet {
    /// Returns the slices with `indexes` among `count`.
    pub fn new(indexes: impl IntoIterator<Item = u32>, count: u32) -> Self {
        Self { count, indexes: indexes.into_iter().sorted_unstable().dedup().collect() }
    }

    /// The number of slices into which the destinations are divided.
    pub fn total_count(&self) -> u32 {
        self.count
    }

    pub fn indexes(&self) -> &[u32] {
        &self.indexes
    }

    pub fn iter(&self) -> impl Iterator<Item = Slice> {
        self.indexes.iter().map(|&index| Slice { index, count: self.count })
    }

    /// Divides the slices of a dry run by their share. Slice `i` is in share `i % share_count`, so each share has ranges from
    /// all over the destinations.
    pub fn list_shares(&self) -> Vec<Self> {
        let share_count = self.count.div_ceil(SLICES_PER_SHARE);
        let shares = self.indexes.iter().copied().into_group_map_by(|index| index % share_count);
        shares.into_values().map(|indexes| Self::new(indexes, self.count)).sorted().collect()
    }

    pub fn includes(&self, other: &Self) -> bool {
        self.count == other.count && other.indexes.iter().all(|index| self.indexes.contains(index))
    }

    /// Returns whether this set is responsible for item `id` of those that are in no layout.
    pub(crate) fn owns_item(&self, id: u32) -> bool {
        self.indexes.contains(&(id % self.count))
    }
}

/// Destinations sorted by their origin routers, so that a slice is a range whose origins are near each other.
///
/// The unit of work is an *origin set*: the destinations with equal originations. It is never divided. Origin sets with the
/// same routers may be one class, so they stay together too, unless there are many, as in a neighbor's full table.
pub(crate) struct SliceLayout {
    destinations: Vec<DestinationId>,
    /// For each origin set: the index in `destinations` at which a slice starts in its place.
    boundaries: Vec<usize>,
}

impl SliceLayout {
    pub(crate) fn new(network: &Network, destinations: impl Iterator<Item = DestinationId>) -> Self {
        let mut origin_sets = vec![Vec::new(); network.origin_set_count()];
        destinations
            .for_each(|destination| origin_sets[network.get_origin_set(destination) as usize].push(destination));
        origin_sets.retain(|members| !members.is_empty());
        let order = OriginSetOrder::new(network);
        origin_sets.sort_unstable_by(|left, right| order.compare_destinations(left[0], right[0]));

        let list_origins = |members: &[DestinationId]| list_origin_routers(network, members[0]);
        let groups = origin_sets.chunk_by(|left, right| list_origins(left).eq(list_origins(right)));
        let mut layout = Self { destinations: Vec::new(), boundaries: Vec::new() };
        for chunk in groups.flat_map(|group| group.chunks(MAX_UNDIVIDED_SET_COUNT)) {
            layout.boundaries.extend(std::iter::repeat_n(layout.destinations.len(), chunk.len()));
            layout.destinations.extend(chunk.iter().flatten());
        }
        layout
    }

    /// Returns the destinations of `slices` in ascending order.
    pub(crate) fn list_destinations(&self, slices: &SliceSet) -> Vec<DestinationId> {
        let find_start = |index: u32| {
            let boundary = self.boundaries.get(self.boundaries.len() * index as usize / slices.count as usize);
            boundary.copied().unwrap_or(self.destinations.len())
        };
        let ranges = slices.indexes.iter().map(|&index| &self.destinations[find_start(index)..find_start(index + 1)]);
        ranges.flatten().copied().sorted_unstable().collect()
    }
}

/// The order of origin sets in a layout: by their routers, then by their first destinations. Their ids can differ between nodes.
pub(crate) struct OriginSetOrder<'a> {
    network: &'a Network,
    /// By origin set.
    first_destinations: Vec<DestinationId>,
}

impl<'a> OriginSetOrder<'a> {
    pub(crate) fn new(network: &'a Network) -> Self {
        let mut first_destinations = vec![DestinationId(0); network.origin_set_count()];
        network.list_destinations().rev().for_each(|id| first_destinations[network.get_origin_set(id) as usize] = id);
        Self { network, first_destinations }
    }

    /// Compares the origin sets of two destinations.
    pub(crate) fn compare_destinations(&self, left: DestinationId, right: DestinationId) -> Ordering {
        let get_first = |destination| self.first_destinations[self.network.get_origin_set(destination) as usize];
        let routers = list_origin_routers(self.network, left).cmp(list_origin_routers(self.network, right));
        routers.then_with(|| get_first(left).cmp(&get_first(right)))
    }
}

/// The layout of the slices whose bases are cached. It is that of the inventory, so that no event moves a destination to
/// another worker.
#[derive(Default)]
pub(crate) struct InventoryLayout(Mutex<Option<(Network, Arc<SliceLayout>)>>);

impl InventoryLayout {
    /// Returns the destinations of `slices` in ascending order, with their share of those that events have added.
    pub(crate) fn list_destinations(&self, network: &Network, slices: &SliceSet) -> Vec<DestinationId> {
        let (inventory, lock_entry) =
            (network.without_events(), || self.0.lock().unwrap_or_else(PoisonError::into_inner));
        let cached = lock_entry().clone().filter(|(cached, _)| cached.shares_originations_with(&inventory));
        let (_, layout) = cached.unwrap_or_else(|| {
            let layout = Arc::new(SliceLayout::new(&inventory, inventory.list_destinations()));
            lock_entry().insert((inventory.clone(), layout)).clone()
        });
        let mut destinations = layout.list_destinations(slices);
        let added = (inventory.destination_count()..network.destination_count()).map(DestinationId::from_index);
        destinations.extend(added.filter(|&destination| slices.owns_item(destination.0)));
        destinations
    }
}

/// Returns, in ascending order, the destinations of `base_network` that `slices` compare: those with the prefixes of
/// `destinations`, which are theirs in `network`, and their share of those that `network` lacks.
pub fn list_base_destinations(
    base_network: &Network,
    network: &Network,
    destinations: &[DestinationId],
    slices: impl Into<SliceSet>,
) -> Vec<DestinationId> {
    if std::ptr::eq(base_network.prefixes(), network.prefixes()) {
        return destinations.iter().copied().sorted().collect();
    }
    let slices = slices.into();
    let kept = destinations.iter().filter_map(|&destination| match_destination(network, destination, base_network));
    let removed = base_network.list_destinations().filter(|&destination| {
        match_destination(base_network, destination, network).is_none()
            && slices.owns_item(list_origin_routers(base_network, destination).next().map_or(0, |router| router.0))
    });
    kept.chain(removed).sorted().collect()
}

/// Returns `destinations` without those that events have added to `network`.
pub(crate) fn list_destinations_in(network: &Network, destinations: &[DestinationId]) -> Vec<DestinationId> {
    destinations.iter().copied().filter(|id| id.index() < network.destination_count()).collect()
}

/// Returns a key that is equal for two destinations only if they are in one slice, in the layout of `network` and in that of its
/// inventory. A class can span slices. A group of a diff must not, or its samples and rows would depend on them.
pub(crate) fn get_slice_key(network: &Network, destination: DestinationId) -> impl Ord + use<> {
    (network.get_origin_set(destination), network.get_inventory_origin_set(destination).ok_or(destination))
}

pub(crate) fn list_origin_routers(network: &Network, destination: DestinationId) -> impl Iterator<Item = RouterId> {
    network.get_originations(destination).iter().map(|origination| origination.router)
}

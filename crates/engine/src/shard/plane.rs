//! The division of the destinations among independent sets of shards. See `journal/planes.md`.

use crate::lane_hashes::mix_bits;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network};
use serde::{Deserialize, Serialize};

/// Destinations with the same origin routers stay in one plane if they are at most one in this many of a plane's share.
const MIN_GROUPS_PER_PLANE: usize = 4;

/// Part `index` of `count` disjoint parts of the destinations. Shards exchange routes only within their plane.
///
/// The plane of a destination depends on the inventory alone, so neither a policy nor an event moves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Plane {
    pub index: u32,
    pub count: u32,
}

impl Default for Plane {
    fn default() -> Self {
        Self::WHOLE
    }
}

impl Plane {
    /// All destinations.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns the destinations of this plane, in ascending order.
    pub fn list_destinations(self, network: &Network) -> Vec<DestinationId> {
        self.append_announced(&self.list_inventory_destinations(&network.without_events()), network)
    }

    /// Returns `inventory_destinations` and this plane's share of the destinations that events have added to `network`.
    pub(super) fn append_announced(
        self,
        inventory_destinations: &[DestinationId],
        network: &Network,
    ) -> Vec<DestinationId> {
        let announced =
            network.list_destinations().rev().take_while(|&id| network.get_inventory_origin_set(id).is_none());
        let announced = announced.filter(|&id| self.contains_hash(network.get_prefix_hash(id))).sorted_unstable();
        inventory_destinations.iter().copied().chain(announced).collect()
    }

    /// Destinations with the same origin routers may form one class, so they stay together unless they are many.
    pub(super) fn list_inventory_destinations(self, inventory: &Network) -> Vec<DestinationId> {
        if self.count == 1 {
            return inventory.list_destinations().collect();
        }
        let hash_origins = |destination| {
            let origins = inventory.get_originations(destination).iter();
            origins.fold(0, |sum: u64, entry| sum.wrapping_add(inventory.get_origin_hash(entry.router)))
        };
        // By origin set: the hash of its routers, and the number of its destinations.
        let mut sets = vec![(0, 0); inventory.origin_set_count()];
        for destination in inventory.list_destinations() {
            let (hash, count) = &mut sets[inventory.get_origin_set(destination) as usize];
            (*hash, *count) = (if *count == 0 { hash_origins(destination) } else { *hash }, *count + 1);
        }
        let mut group_sizes = HashMap::<u64, usize>::default();
        sets.iter().for_each(|&(hash, count)| *group_sizes.entry(hash).or_default() += count);
        let max_size = inventory.destination_count() / (MIN_GROUPS_PER_PLANE * self.count as usize);
        let find_membership =
            |(hash, _): &(u64, usize)| (group_sizes[hash] <= max_size).then(|| self.contains_hash(*hash));
        let memberships = sets.iter().map(find_membership).collect_vec();
        let contains = |&destination: &DestinationId| {
            memberships[inventory.get_origin_set(destination) as usize]
                .unwrap_or_else(|| self.contains_hash(inventory.get_prefix_hash(destination)))
        };
        inventory.list_destinations().filter(contains).collect()
    }

    fn contains_hash(self, hash: u64) -> bool {
        mix_bits(hash) % u64::from(self.count) == u64::from(self.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_network::{Event, GeneratorOptions, generate_network};

    fn list_planes(network: &Network, count: u32) -> Vec<Vec<DestinationId>> {
        let planes = (0..count).map(|index| Plane { index, count }.list_destinations(network)).collect_vec();
        assert!(planes.iter().flatten().copied().sorted().eq(network.list_destinations()));
        planes
    }

    #[test]
    fn events_move_no_destination() {
        let mut network = generate_network(GeneratorOptions::SMALL).unwrap().files.parse().unwrap();
        let (before, inventory_count) = (list_planes(&network, 3), network.destination_count());
        let router = network.get_router_name(network.list_routers().next().unwrap()).to_owned();
        network.apply(&Event::Withdraw { prefix: network.get_prefix(DestinationId(0)), router: None }).unwrap();
        for prefix in [network.get_prefix(DestinationId(1)).to_string(), "203.0.113.0/24".into()] {
            network.apply(&format!("announce {prefix} {router}").parse().unwrap()).unwrap();
        }
        let mut after = list_planes(&network, 3);
        assert_eq!(network.destination_count(), inventory_count + 1);
        after.iter_mut().for_each(|plane| plane.retain(|destination| destination.index() < inventory_count));
        assert_eq!(after, before);
    }

    #[test]
    fn the_destinations_of_one_origin_are_divided_only_if_they_are_many() {
        let rows = (0..2000)
            .map(|index| format!("10.{}.{}.0/24,{}\n", index / 256, index % 256, ["a", "b"][usize::from(index >= 20)]));
        let destinations = format!("prefix,router\n{}", rows.collect::<String>());
        let network = Network::from_csv("name\na\nb", "router,neighbor\na,b", &destinations).unwrap();
        let planes = list_planes(&network, 4);
        assert!(planes.iter().all(|plane| (400..600).contains(&plane.len())));
        assert_eq!(planes.iter().filter(|plane| plane[0].index() < 20).count(), 1);
    }
}

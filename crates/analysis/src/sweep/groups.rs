//! Groups of destinations that every failure affects alike, and batches of them that fit in memory.

use super::side::{BASE, CHANGE, Side, Version};
use crate::diff::match_destination;
use crate::forwarding::PacketClassId;
use foldhash::HashSet;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::LANE_COUNT;
use metaroute_network::{DestinationId, Network};

/// The most tables of a batch, with those of covering destinations and of the base.
const MAX_BATCH_TABLE_COUNT: usize = 4 * LANE_COUNT;

/// The prefixes that a count is about.
#[derive(Clone, Copy)]
pub(super) struct Prefixes {
    pub(super) count: usize,
    pub(super) lowest: IpNet,
}

impl Prefixes {
    fn new(network: &Network, destinations: impl Iterator<Item = DestinationId> + Clone) -> Option<Self> {
        let lowest = destinations.clone().map(|destination| network.get_prefix(destination)).min()?;
        Some(Self { count: destinations.count(), lowest })
    }
}

/// Destinations of the change that have one packet class on each side.
pub(super) struct Group {
    pub(super) class: PacketClassId,
    pub(super) base_class: Option<PacketClassId>,
    pub(super) destinations: Vec<DestinationId>,
    pub(super) prefixes: Prefixes,
    /// By check index: the prefixes that it applies to.
    pub(super) checked_prefixes: Vec<Option<Prefixes>>,
}

impl Group {
    pub(super) fn get_class(&self, side: usize) -> Option<PacketClassId> {
        if side == CHANGE { Some(self.class) } else { self.base_class }
    }
}

/// Keeps the `destinations` of the change whose packets may, under some failure, be forwarded otherwise than in the base.
pub(super) fn retain_affected_destinations(versions: &[Version], destinations: &mut Vec<DestinationId>) {
    let (model, tree) = (versions[CHANGE].0.model(), &versions[CHANGE].1.tree);
    let base = versions.get(BASE).map(|(base, _)| base.model()).filter(|_| !destinations.is_empty());
    if let Some(base) = base.filter(|base| base.network().shares_state_with(model.network())) {
        let matches = destinations.iter().flat_map(|&id| tree.list_matches(id)).sorted_unstable().dedup().collect_vec();
        let affected = base.list_affected_destinations(model, &matches);
        destinations
            .retain(|&destination| tree.list_matches(destination).any(|id| affected.binary_search(&id).is_ok()));
    }
}

pub(super) fn list_destinations(versions: &[Version]) -> Vec<DestinationId> {
    versions[CHANGE].0.classes().iter().flatten().copied().collect()
}

/// Groups `destinations`. The change's own tables of a batch fill at most one block.
pub(super) fn build_batches(
    sides: &[Side],
    destinations: Vec<DestinationId>,
    check_indexes: &[usize],
) -> Vec<Vec<Group>> {
    let (side, network) = (&sides[CHANGE], sides[CHANGE].network());
    let classify_destination = |&destination: &DestinationId| {
        let class = side.classes.get_class(destination).expect("the simulation holds the destination");
        let find_base_class =
            |base: &Side| base.classes.get_class(match_destination(network, destination, base.network())?);
        (side.get_table_index(class), class, sides.get(BASE).and_then(find_base_class))
    };
    let (mut batches, mut tables, mut own_tables) = (Vec::<Vec<_>>::new(), HashSet::default(), HashSet::default());
    for ((table_index, class, base_class), destinations) in
        destinations.into_iter().into_group_map_by(classify_destination).into_iter().sorted()
    {
        let mut checked_prefixes = vec![None; side.checks.items.len()];
        for &index in check_indexes {
            let checked =
                destinations.iter().copied().filter(|&destination| side.checks.applies_to(index, destination));
            let exempt = side.checks.items[index].get_exempt_prefixes();
            let is_exempt = |destination| exempt.is_some_and(|list| list.contains(&network.get_prefix(destination)));
            checked_prefixes[index] = Prefixes::new(network, checked.filter(|&destination| !is_exempt(destination)));
        }
        let prefixes = Prefixes::new(network, destinations.iter().copied()).expect("a group is not empty");
        let group = Group { class, base_class, destinations, prefixes, checked_prefixes };
        own_tables.insert(table_index);
        if batches.is_empty() || own_tables.len() > LANE_COUNT || tables.len() >= MAX_BATCH_TABLE_COUNT {
            (tables, own_tables) = (HashSet::default(), HashSet::from_iter([table_index]));
            batches.push(Vec::new());
        }
        for (index, side) in sides.iter().enumerate() {
            tables.extend(side.classes.list_table_indexes(group.get_class(index)).map(|table| (index, table)));
        }
        batches.last_mut().expect("a batch is open").push(group);
    }
    batches
}

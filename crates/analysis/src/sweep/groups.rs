//! Groups of destinations that every failure affects alike, and batches of them that fit in memory.

use super::members::Member;
use super::side::{BASE, CHANGE, Side, Version};
use crate::correspondence::PrefixCorrespondence;
use crate::forwarding::PacketClassId;
use fixedbitset::FixedBitSet;
use foldhash::HashSet;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::LANE_COUNT;
use metaroute_network::DestinationId;

/// The most tables of a batch, with those of covering destinations and of the base.
const MAX_BATCH_TABLE_COUNT: usize = 4 * LANE_COUNT;

/// The prefixes that a count is about.
#[derive(Clone, Copy)]
pub(super) struct Prefixes {
    pub(super) count: usize,
    pub(super) lowest: IpNet,
}

impl Prefixes {
    fn new<'a>(members: impl Iterator<Item = &'a Member> + Clone) -> Option<Self> {
        Some(Self { lowest: members.clone().map(|member| member.pair.prefix).min()?, count: members.count() })
    }
}

/// Prefixes that have one packet class on each side.
pub(super) struct Group {
    pub(super) class: PacketClassId,
    /// That of the longest match, if `is_added`.
    pub(super) base_class: Option<PacketClassId>,
    is_added: bool,
    pub(super) members: Vec<Member>,
    pub(super) prefixes: Prefixes,
    /// By check index: the prefixes that it applies to.
    pub(super) checked_prefixes: Vec<Option<Prefixes>>,
    /// The checks for which no violation of the base counts as preexisting.
    pub(super) new_checks: FixedBitSet,
}

impl Group {
    /// Returns `base_class` if the prefixes have their own routes in the base.
    pub(super) fn get_base_route_class(&self) -> Option<PacketClassId> {
        self.base_class.filter(|_| !self.is_added)
    }

    pub(super) fn get_class(&self, side: usize) -> Option<PacketClassId> {
        if side == CHANGE { Some(self.class) } else { self.base_class }
    }
}

/// Keeps the `destinations` of the change whose packets may, under some failure, be forwarded otherwise than in the base.
pub(super) fn retain_affected_destinations(versions: &[Version], destinations: &mut Vec<DestinationId>) {
    let (model, tree) = (versions[CHANGE].0.model(), &versions[CHANGE].1.checks.tree);
    // A declaration of a column can change which routers a check selects, and which fail as one region.
    let base =
        versions.get(BASE).filter(|(_, index)| index.checks.column_types == versions[CHANGE].1.checks.column_types);
    let base = base.map(|(base, _)| base.model()).filter(|_| !destinations.is_empty());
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

/// Groups `members`. The change's own tables of a batch fill at most one block.
pub(super) fn build_batches(
    sides: &[Side],
    correspondence: &PrefixCorrespondence,
    members: Vec<Member>,
    check_indexes: &[usize],
) -> Vec<Vec<Group>> {
    let side = &sides[CHANGE];
    let classify_member = |member: &Member| {
        let class = side.classes.get_class(member.destination).expect("the simulation holds the destination");
        let base_class = sides.get(BASE).and_then(|base| base.classes.get_class(member.base_destination?));
        (side.get_table_index(class), class, base_class, member.pair.destinations.map(|id| id.is_none()))
    };
    let (mut batches, mut tables, mut own_tables) = (Vec::<Vec<_>>::new(), HashSet::default(), HashSet::default());
    let groups = members.into_iter().into_group_map_by(classify_member).into_iter().sorted_by_key(|&(key, _)| key);
    for ((table_index, class, base_class, [is_added, _]), members) in groups {
        let (mut checked_prefixes, mut new_checks) = (vec![None; side.index.checks.items.len()], FixedBitSet::new());
        let selected = correspondence.select_checks(&members.iter().map(|member| member.pair).collect_vec());
        for &index in check_indexes.iter().filter(|&&index| selected.contains(index)) {
            let checked = members.iter().filter(|member| correspondence.is_checked(index, &member.pair));
            new_checks.extend(
                checked.clone().any(|member| !correspondence.was_checked(index, &member.pair)).then_some(index),
            );
            let exempt = side.index.checks.items[index].get_exempt_prefixes();
            checked_prefixes[index] =
                Prefixes::new(checked.filter(|member| exempt.is_none_or(|list| !list.contains(&member.pair.prefix))));
        }
        let prefixes = Prefixes::new(members.iter()).expect("a group is not empty");
        let group = Group { class, base_class, is_added, members, prefixes, checked_prefixes, new_checks };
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

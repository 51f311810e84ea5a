//! The correspondence between the routers and arcs of two inventories.

use crate::block::OutdatedTable;
use crate::table::{FIRST_ARC_SLOT, PROHIBITED_SLOT, TableFormat};
use crate::ties::Ties;
use crate::{Selection, Table};
use itertools::Itertools;
use metaroute_network::{ArcId, DestinationId, Network, RouterId, match_bundles};
use std::{ops::Range, sync::Arc};

/// A schedule is learned again if more than one router in this many is new.
const MAX_ADDED_FRACTION: usize = 16;

/// Matches routers by name, destinations by prefix, and arcs by their ends.
///
/// Any match of parallel links that keeps their order is correct, because a repair compares what the matched arcs do. They
/// match by position, and by [`match_bundles`] if their number changes, so that removing one repairs no route of the others.
pub(crate) struct Translation<'a> {
    old: &'a Network,
    new: &'a Network,
    /// `None` if both networks have the same topology.
    maps: Option<Maps>,
}

struct Maps {
    /// The new router for each old one.
    routers: Vec<Option<RouterId>>,
    /// The old arc for each new one.
    arcs: Vec<Option<ArcId>>,
    /// The new slot of each old arc, or [`PROHIBITED_SLOT`] if it has been removed.
    slots: Vec<u32>,
    /// Consecutive old routers, with the new id of the first.
    runs: Vec<(Range<usize>, usize)>,
    /// The old routers that have been removed, have other slots, or have more than one byte in a table.
    irregular_routers: Vec<RouterId>,
}

impl<'a> Translation<'a> {
    pub(crate) fn new(old: &'a Network, new: &'a Network) -> Self {
        Self { old, new, maps: (!old.has_same_topology(new)).then(|| Maps::new(old, new)) }
    }

    pub(crate) fn is_identity(&self) -> bool {
        self.maps.is_none()
    }

    pub(crate) fn find_new_router(&self, old_router: RouterId) -> Option<RouterId> {
        self.maps.as_ref().map_or(Some(old_router), |maps| maps.routers[old_router.index()])
    }

    pub(crate) fn find_old_arc(&self, arc: ArcId) -> Option<ArcId> {
        self.maps.as_ref().map_or(Some(arc), |maps| maps.arcs[arc.index()])
    }

    /// Converts `values`, which has `width` entries for each old arc, to the new arcs. An added arc gets the default.
    pub(crate) fn translate_arc_values<T: Copy + Default>(&self, values: &Arc<[T]>, width: usize) -> Arc<[T]> {
        let Some(maps) = &self.maps else { return values.clone() };
        let mut result = vec![T::default(); maps.arcs.len() * width];
        for (entries, old_arc) in result.chunks_mut(width).zip(&maps.arcs) {
            if let Some(old_arc) = *old_arc {
                entries.copy_from_slice(&values[old_arc.index() * width..][..width]);
            }
        }
        result.into()
    }

    /// Returns the slot of `old_arc` in the new network, unless it has been removed or the topology is the same.
    pub(crate) fn find_new_slot(&self, old_arc: ArcId) -> Option<u32> {
        Some(self.maps.as_ref()?.slots[old_arc.index()]).filter(|&slot| slot != PROHIBITED_SLOT)
    }

    #[inline]
    pub(crate) fn find_old_destination(&self, destination: DestinationId) -> Option<DestinationId> {
        let (old, new) = (self.old.prefixes(), self.new.prefixes());
        let is_same = std::ptr::eq(old, new) || old.get(destination.index()) == Some(&new[destination.index()]);
        if is_same { Some(destination) } else { self.old.find_destination(&new[destination.index()]) }
    }

    /// Returns the groups of an old schedule in the new network. A new router joins the group of a neighbor.
    pub(crate) fn translate_groups<'g>(
        &self,
        old_groups: impl Iterator<Item = &'g [RouterId]>,
    ) -> Option<Vec<Vec<RouterId>>> {
        let translate_group =
            |group: &[RouterId]| group.iter().filter_map(|&router| self.find_new_router(router)).collect_vec();
        let (mut groups, mut indexes) =
            (old_groups.map(translate_group).collect_vec(), vec![None; self.new.router_count()]);
        for (index, group) in groups.iter().enumerate() {
            group.iter().for_each(|&router| indexes[router.index()] = Some(index));
        }
        let added = indexes.iter().positions(Option::is_none).map(RouterId::from_index).collect_vec();
        for &router in &added {
            let index =
                self.new.get_incoming_arcs(router).iter().find_map(|&arc| indexes[self.new.get_sender(arc).index()]);
            groups.get_mut(index.unwrap_or(0))?.push(router);
        }
        (added.len() <= indexes.len().div_ceil(MAX_ADDED_FRACTION)).then_some(groups)
    }

    /// Returns `table` in `format`, which is that of the new network. A route over a removed link becomes prohibited.
    pub(crate) fn translate_table(&self, table: &Arc<Table>, format: &Arc<TableFormat>) -> OutdatedTable {
        let Some(maps) = &self.maps else { return OutdatedTable { table: table.clone(), changed_slots: Vec::new() } };
        metaroute_policy::poll_cancellation();
        let (mut findings, mut patch, mut changed_slots) = (table.findings.clone(), Vec::new(), Vec::new());
        for &old_router in &maps.irregular_routers {
            let (router, old_slot) = (maps.routers[old_router.index()], table.get_slot(old_router.index()));
            let slot = match Selection::from_slot(self.old, old_router, old_slot) {
                Selection::Learned(arc) => maps.slots[arc.index()],
                _ => router.map_or(PROHIBITED_SLOT, |_| old_slot),
            };
            if slot == PROHIBITED_SLOT && old_slot != PROHIBITED_SLOT {
                findings.replace_slot(self.old, old_router, [old_slot, slot]);
                changed_slots.extend(router.map(|router| (router, slot)));
            }
            patch.extend(router.map(|router| (router.0, slot)));
        }
        let find_bit = |old_arc: ArcId| {
            let router = maps.routers[self.old.get_receiver(old_arc).index()]?;
            let index = maps.slots[old_arc.index()].checked_sub(FIRST_ARC_SLOT)?;
            format.bundles.find_bit(self.new.get_incoming_arcs(router)[index as usize])
        };
        let ties = Ties::from_bits(table.list_ties().filter_map(find_bit));
        OutdatedTable { table: Arc::new(table.move_routers(format, &maps.runs, patch, findings, ties)), changed_slots }
    }
}

impl Maps {
    fn new(old: &Network, new: &Network) -> Self {
        let old_routers = old.list_routers();
        let routers = old_routers.clone().map(|router| new.find_router(old.get_router_name(router))).collect_vec();
        let (mut arcs, mut slots) = (vec![None; new.arc_count()], vec![PROHIBITED_SLOT; old.arc_count()]);
        let mut new_slots = vec![PROHIBITED_SLOT; new.arc_count()];
        for (slot, arc) in new.list_routers().flat_map(|router| (FIRST_ARC_SLOT..).zip(new.get_incoming_arcs(router))) {
            new_slots[arc.index()] = slot;
        }
        for (old_router, router) in old_routers.clone().zip(&routers) {
            let Some(router) = *router else { continue };
            for bundle in old.get_incoming_arcs(old_router).chunk_by(|&a, &b| old.get_sender(a) == old.get_sender(b)) {
                let Some(sender) = routers[old.get_sender(bundle[0]).index()] else { continue };
                let new_bundle = new.find_arcs(router, sender);
                let mut add_pair = |[old_arc, arc]: [ArcId; 2]| {
                    (arcs[arc.index()], slots[old_arc.index()]) = (Some(old_arc), new_slots[arc.index()]);
                };
                let pairs =
                    (bundle.len() != new_bundle.len()).then(|| match_bundles([old, new], [bundle, new_bundle]).pairs);
                match pairs.filter(|pairs| pairs.iter().sorted().map(|pair| pair[1]).is_sorted()) {
                    Some(pairs) => pairs.into_iter().for_each(add_pair),
                    None => bundle.iter().zip(new_bundle).for_each(|(&old_arc, &arc)| add_pair([old_arc, arc])),
                }
            }
        }
        let is_regular = |router: RouterId| {
            let mut old_slots = (FIRST_ARC_SLOT..).zip(old.get_incoming_arcs(router));
            routers[router.index()].is_some()
                && old_slots.all(|(slot, &arc)| slots[arc.index()] == slot && slot <= 0xff)
        };
        let single_runs = routers.iter().enumerate().filter_map(|(old, &new)| Some((old..old + 1, new?.index())));
        let runs =
            single_runs.coalesce(|left, right| match (left.0.end, left.1 + left.0.len()) == (right.0.start, right.1) {
                true => Ok((left.0.start..right.0.end, left.1)),
                false => Err((left, right)),
            });
        let irregular_routers = old_routers.filter(|&router| !is_regular(router)).collect();
        Self { runs: runs.collect(), irregular_routers, routers, arcs, slots }
    }
}

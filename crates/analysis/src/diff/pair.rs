//! Matches two simulations, whose inventories may differ: routers by name, and destinations by prefix.

use super::sides::{NEW, OLD};
use super::translation::Translation;
use super::{TablePair, classify_next_hops};
use crate::ChangeKind;
use crate::correspondence::has_same_links;
use crate::forwarding::{Members, TableView};
use crate::groups::get_table;
use crate::path::get_next_hop;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{Selection, Simulation, Table};
use metaroute_network::{ArcId, DestinationId, Network, RouterId};

/// The id of a router on each side that has it.
pub(crate) type RouterPair = [Option<RouterId>; 2];

/// A prefix, with its id on each side on which it is a destination.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PrefixPair {
    pub(crate) prefix: IpNet,
    pub(crate) destinations: [Option<DestinationId>; 2],
}

impl PrefixPair {
    /// Returns the prefix of `destination` of `side`.
    pub(crate) fn new(networks: [&Network; 2], side: usize, destination: DestinationId) -> Self {
        let mut destinations = [Some(destination); 2];
        destinations[1 - side] = match_destination(networks[side], destination, networks[1 - side]);
        Self { prefix: networks[side].get_prefix(destination), destinations }
    }
}

pub(crate) struct SimulationPair<'a> {
    pub(crate) simulations: [&'a Simulation; 2],
    pub(crate) networks: [&'a Network; 2],
    /// Whether the ids of routers and arcs mean the same on both sides, and the same routers are live.
    pub(crate) has_same_ids: bool,
    pub(crate) has_same_multipath: bool,
    /// The routers of either side, in name order.
    pub(crate) routers: Vec<RouterPair>,
    /// For each side and each of its routers: the id on the other side.
    counterparts: [Vec<Option<RouterId>>; 2],
    /// `None` if `has_same_ids`.
    translation: Option<Translation>,
}

impl<'a> SimulationPair<'a> {
    pub(crate) fn new(base: &'a Simulation, changed: &'a Simulation) -> Self {
        let networks @ [old, new] = [base, changed].map(|simulation| simulation.model().network());
        let [old_routers, new_routers] = networks.map(|network| network.list_routers());
        let has_same_ids = has_same_links(networks)
            && new_routers.clone().all(|router| old.is_router_live(router) == new.is_router_live(router));
        let routers = old_routers
            .merge_join_by(new_routers, |&left, &right| match has_same_ids {
                true => left.cmp(&right),
                false => old.get_router_name(left).cmp(new.get_router_name(right)),
            })
            .map(|ids| RouterPair::from(ids.left_and_right()))
            .collect_vec();
        let counterparts =
            [OLD, NEW].map(|side| routers.iter().filter(|ids| ids[side].is_some()).map(|ids| ids[1 - side]).collect());
        let translation = (!has_same_ids).then(|| Translation::new(networks, &counterparts));
        let has_same_multipath = base.model().declarations().has_same_multipath(changed.model().declarations());
        Self {
            simulations: [base, changed],
            networks,
            has_same_ids,
            has_same_multipath,
            routers,
            counterparts,
            translation,
        }
    }

    /// Appends at least the routers of the changed network whose selections differ between `tables`, each once.
    pub(crate) fn append_changed_routers(&self, tables: [&Table; 2], routers: &mut Vec<RouterId>) {
        match &self.translation {
            Some(translation) => translation.append_candidates(tables, routers),
            None if std::ptr::eq(tables[OLD], tables[NEW]) => {}
            None => tables[OLD].for_each_differing_router(tables[NEW], |router| routers.push(router)),
        }
    }

    /// Appends the routers of the changed network whose ties or discards differ between `tables`. One may repeat.
    pub(crate) fn append_rebalanced_routers(&self, tables: [&Table; 2], routers: &mut Vec<RouterId>) {
        self.append_discard_changes(tables, routers);
        if self.has_same_ids {
            return routers
                .extend(tables[OLD].list_tie_differences(tables[NEW]).map(|arc| self.networks[NEW].get_receiver(arc)));
        }
        let [old_routers, new_routers] = [OLD, NEW].map(|side| {
            let is_shared = move |arc| self.match_link(side, arc).is_some_and(|other| tables[1 - side].is_tie(other));
            tables[side]
                .list_ties()
                .filter(move |&arc| !is_shared(arc))
                .map(move |arc| self.networks[side].get_receiver(arc))
        });
        routers.extend(old_routers.filter_map(|router| self.match_router(OLD, router)).chain(new_routers));
    }

    /// Appends the routers of the changed network that discard in only one of `tables`.
    fn append_discard_changes(&self, tables: [&Table; 2], routers: &mut Vec<RouterId>) {
        if self.has_same_ids {
            return routers.extend(tables[OLD].list_discard_differences(tables[NEW]));
        }
        let old_routers = tables[OLD].list_discarding_routers().filter_map(|router| self.match_router(OLD, router));
        let was_discarding =
            |&router: &RouterId| self.match_router(NEW, router).is_some_and(|old| tables[OLD].is_discarding(old));
        routers.extend(old_routers.filter(|&router| !tables[NEW].is_discarding(router)));
        routers.extend(tables[NEW].list_discarding_routers().filter(|router| !was_discarding(router)));
    }

    /// Returns [`TableView::list_branch_arcs`] of one router on each side.
    pub(super) fn list_branch_arcs(&self, tables: [&Table; 2], routers: RouterPair) -> [Members; 2] {
        [OLD, NEW].map(|side| {
            let list_arcs =
                |id| TableView::from_table(tables[side]).list_branch_arcs(self.simulations[side].model(), id);
            routers[side].map(list_arcs).unwrap_or_default()
        })
    }

    /// Returns a side, and one of its `branch_arcs` to a next hop that those of the other side lack.
    pub(crate) fn find_changed_branch(&self, branch_arcs: &[Members; 2]) -> Option<(usize, ArcId)> {
        [NEW, OLD].into_iter().find_map(|side| {
            let is_missing = |&arc: &ArcId| {
                let next_hop = self.match_router(side, self.networks[side].get_sender(arc));
                branch_arcs[1 - side].iter().all(|&other| Some(self.networks[1 - side].get_sender(other)) != next_hop)
            };
            Some((side, branch_arcs[side].iter().copied().find(is_missing)?))
        })
    }

    /// Returns the routers of the changed network that select the same neighbor in both `tables`, but have other next hops
    /// or discard in only one.
    pub(super) fn list_rebranched_routers(&self, tables: [&Table; 2]) -> Vec<RouterId> {
        let mut routers = Vec::new();
        if self.simulations.iter().all(|simulation| simulation.model().multipath().is_none()) {
            self.append_discard_changes(tables, &mut routers);
        } else if self.has_same_multipath {
            self.append_rebalanced_routers(tables, &mut routers);
        } else {
            self.append_discard_changes(tables, &mut routers);
            let list_receivers =
                |side: usize| tables[side].list_ties().map(move |arc| self.networks[side].get_receiver(arc));
            routers.extend(list_receivers(OLD).filter_map(|id| self.match_router(OLD, id)).chain(list_receivers(NEW)));
        }
        routers.sort_unstable();
        routers.dedup();
        routers.retain(|&router| {
            self.match_router(NEW, router).is_some_and(|old| {
                let (ids, selections) =
                    ([Some(old), Some(router)], [tables[OLD].get_selection(old), tables[NEW].get_selection(router)]);
                self.classify_change(ids, selections).is_none()
                    && (tables[OLD].is_discarding(old) != tables[NEW].is_discarding(router)
                        || self.find_changed_branch(&self.list_branch_arcs(tables, ids)).is_some())
            })
        });
        routers
    }

    /// Returns the destinations that the changed simulation holds, and the removed ones that the base holds.
    pub(crate) fn list_prefixes(&self) -> Vec<PrefixPair> {
        let list_side = |side: usize| {
            self.simulations[side]
                .classes()
                .iter()
                .flatten()
                .map(move |&destination| PrefixPair::new(self.networks, side, destination))
        };
        list_side(NEW).chain(list_side(OLD).filter(|pair| pair.destinations[NEW].is_none())).collect()
    }

    /// Returns the routers that only the base has.
    pub(crate) fn list_removed_routers(&self) -> impl Iterator<Item = RouterId> {
        self.routers.iter().filter_map(|ids| ids[OLD].filter(|_| ids[NEW].is_none()))
    }

    /// Returns the tables of `destinations`, if both exist and their slots mean the same.
    pub(super) fn find_comparable_tables(&self, destinations: [Option<DestinationId>; 2]) -> Option<TablePair<'a>> {
        let [old, new] = [OLD, NEW].map(|side| Some(get_table(self.simulations[side], destinations[side]?)));
        self.has_same_ids.then_some(TablePair { network: self.networks[NEW], old: old?, new: new? })
    }

    /// Returns the id on the other side of `router` of `side`.
    #[inline]
    pub(crate) fn match_router(&self, side: usize, router: RouterId) -> Option<RouterId> {
        self.counterparts[side][router.index()]
    }

    /// Returns the id on the other side of `arc` of `side`, or of a parallel arc if that side lacks its link.
    #[inline]
    pub(crate) fn match_arc(&self, side: usize, arc: ArcId) -> Option<ArcId> {
        self.translation.as_ref().map_or(Some(arc), |translation| translation.arcs[side][arc.index()])
    }

    /// Returns the id on the other side of `arc` of `side`.
    #[inline]
    pub(crate) fn match_link(&self, side: usize, arc: ArcId) -> Option<ArcId> {
        let is_same_link =
            self.translation.as_ref().is_none_or(|translation| translation.is_same_link[side][arc.index()]);
        self.match_arc(side, arc).filter(|_| is_same_link)
    }

    /// Returns how the selections of one router differ.
    pub(crate) fn classify_change(&self, routers: RouterPair, selections: [Selection; 2]) -> Option<ChangeKind> {
        let [old, new] = [OLD, NEW].map(|side| get_next_hop(self.networks[side], routers[side]?, selections[side]));
        // A next hop that was removed differs from every router.
        classify_next_hops(old.map(|next_hop| self.match_router(OLD, next_hop).unwrap_or(RouterId(u32::MAX))), new)
    }
}

/// Returns the destination of `other` that has the prefix of `destination` of `network`.
pub(crate) fn match_destination(
    network: &Network,
    destination: DestinationId,
    other: &Network,
) -> Option<DestinationId> {
    let prefix = network.get_prefix(destination);
    match other.prefixes().get(destination.index()) == Some(&prefix) {
        true => Some(destination),
        false => other.find_destination(&prefix),
    }
}

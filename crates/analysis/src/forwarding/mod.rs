//! Forwarding by longest match, and the outcome of each packet: where it ends, and whether that is its owner.
//!
//! A router that has no route to a destination forwards its packets by the longest covering route. The next hop has
//! that route too, so the match never gets shorter along a path. Hence packets cannot loop, only the first router
//! can lack a match, and from a router that has the destination's own route they follow that route's path.

mod classes;
mod forest;
mod owners;

use crate::groups::has_many_differences;
use crate::path::Path;
pub(crate) use classes::{PacketClassId, PacketClasses};
pub(crate) use forest::PathForest;
use itertools::Itertools;
use metaroute_engine::{Selection, Table};
use metaroute_network::{Network, RouterId};
pub(crate) use owners::{CLASS_COLUMN, Origin, Owners};
use smallvec::SmallVec;

/// The routes to one destination.
#[derive(Clone, Copy)]
pub(crate) struct TableView<'a> {
    table: &'a Table,
    pub(crate) origins: &'a [Origin],
    pub(crate) is_default_route: bool,
    /// Selections that replace those of `table`, sorted by router.
    pub(crate) overrides: &'a [(RouterId, Selection)],
}

impl TableView<'_> {
    #[inline]
    fn get_selection(&self, router: RouterId) -> Selection {
        match self.overrides.binary_search_by_key(&router, |&(router, _)| router) {
            Ok(index) => self.overrides[index].1,
            Err(_) => self.table.get_selection(router),
        }
    }

    #[inline]
    pub(crate) fn find_origin(&self, router: RouterId) -> Option<Origin> {
        self.origins.binary_search_by_key(&router, |origin| origin.router).ok().map(|index| self.origins[index])
    }
}

/// How every router forwards the packets of one prefix.
#[derive(Clone)]
pub(crate) struct Forwarding<'a> {
    pub(crate) network: &'a Network,
    /// The tables that match, longest first.
    pub(crate) tables: SmallVec<[TableView<'a>; 2]>,
    /// Whether the prefix is a destination, so that the first table is its own.
    pub(crate) is_destination: bool,
    pub(crate) owner: &'a [Origin],
    /// The origins at which some policy could make the packets end.
    pub(crate) candidates: &'a [Origin],
    /// Whether a destination of the inventory other than a default route contains the addresses.
    pub(crate) is_assigned: bool,
}

impl Forwarding<'_> {
    /// Returns the selection by which `router` forwards, and whether that is a route to the prefix itself.
    #[inline]
    fn find_match(&self, router: RouterId) -> (Selection, bool) {
        let mut selections = self.tables.iter().map(|table| table.get_selection(router));
        let found = selections.find_position(|&selection| selection != Selection::Prohibited);
        found
            .map_or((Selection::Prohibited, false), |(index, selection)| (selection, index == 0 && self.is_destination))
    }

    /// Returns the selection of `router` for the prefix itself.
    pub(crate) fn get_route(&self, router: RouterId) -> Selection {
        if self.is_destination { self.tables[0].get_selection(router) } else { Selection::Prohibited }
    }

    /// Returns the path of the packets if `follows_packets`, and otherwise that of the route.
    pub(crate) fn trace_path(&self, router: RouterId, follows_packets: bool) -> Option<Path> {
        Path::trace(self.network, router, |router| match follows_packets {
            true => self.find_match(router).0,
            false => self.get_route(router),
        })
    }

    /// Returns the index of the table that matches at `endpoint`, where packets end, and the origination there.
    #[inline]
    pub(crate) fn find_origination(&self, endpoint: RouterId) -> Option<(usize, Origin)> {
        let index = self.tables.iter().position(|view| view.get_selection(endpoint) != Selection::Prohibited)?;
        Some((index, self.tables[index].find_origin(endpoint)?))
    }

    /// Returns whether the packets that end at `endpoint` are delivered.
    #[inline]
    pub(crate) fn delivers_at(&self, endpoint: RouterId) -> bool {
        self.find_origination(endpoint).is_some_and(|(_, origin)| origin.belongs_to(self.owner))
    }

    /// Follows the packets from one router. A [`PathForest`] is faster for many.
    pub(crate) fn delivers_from(&self, mut router: RouterId) -> bool {
        // The limit ends a loop, which only a table that fails the audit has.
        for _ in 0..self.network.router_count() {
            match self.find_match(router).0 {
                Selection::Learned(arc) => router = self.network.get_sender(arc),
                selection => return selection == Selection::Originated && self.delivers_at(router),
            }
        }
        false
    }

    /// Returns, in ascending order, the routers from which the path of the packets or of the route differs from that
    /// in `old`, which has the same topology and live routers.
    /// Returns `None` if they exceed `limit` or if the origins or the owners differ.
    pub(crate) fn list_affected_routers(&self, old: &Self, limit: usize) -> Option<Vec<RouterId>> {
        if (self.owner, self.candidates) != (old.owner, old.candidates) {
            return None;
        }
        let mut routers = Vec::new();
        for tables in old.tables.iter().zip_longest(&self.tables) {
            let (old_view, view) = tables.both()?;
            if view.origins != old_view.origins || has_many_differences(old_view.table, view.table, limit) {
                return None;
            }
            old_view.table.for_each_difference(view.table, |router, _, _| routers.push(router));
            routers.extend(old_view.overrides.iter().chain(view.overrides).map(|&(router, _)| router));
        }
        if routers.len() > limit {
            return None;
        }
        routers.sort_unstable();
        routers.dedup();
        routers.retain(|&router| old.find_match(router) != self.find_match(router));

        let (changed_count, mut index) = (routers.len(), 0);
        while let Some(&router) = routers.get(index) {
            index += 1;
            for &arc in self.network.get_incoming_arcs(router) {
                let neighbor = self.network.get_sender(arc);
                if self.find_match(neighbor).0 == Selection::Learned(arc ^ 1)
                    && routers[..changed_count].binary_search(&neighbor).is_err()
                {
                    routers.push(neighbor);
                }
            }
            if routers.len() > limit {
                return None;
            }
        }
        routers.sort_unstable();
        Some(routers)
    }
}

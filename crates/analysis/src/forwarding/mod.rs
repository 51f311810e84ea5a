//! Forwarding by longest match.
//!
//! A router that has no route to a destination forwards its packets by the longest covering route. The next hop has
//! that route too, so the match never gets shorter along a path. Hence packets cannot loop, only the first router
//! can drop them, and from a router that has the destination's own route they follow that route's path.

mod classes;
mod forest;

use crate::groups::has_many_differences;
use crate::path::Path;
pub(crate) use classes::{PacketClassId, PacketClasses};
pub(crate) use forest::PathForest;
use itertools::Itertools;
use metaroute_engine::{Selection, Table};
use metaroute_network::{Network, Origination, RouterId};
use smallvec::SmallVec;

/// The routes to one destination.
#[derive(Clone, Copy)]
pub(crate) struct TableView<'a> {
    table: &'a Table,
    originations: &'a [Origination],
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

    fn has_same_origins(&self, other: &Self, network: &Network) -> bool {
        std::ptr::eq(self.originations, other.originations)
            || self.list_live_origins(network).eq(other.list_live_origins(network))
    }

    fn list_live_origins(&self, network: &Network) -> impl Iterator<Item = RouterId> {
        self.originations.iter().map(|origination| origination.router).filter(|&router| network.is_router_live(router))
    }
}

/// How every router forwards the packets of one prefix.
#[derive(Clone)]
pub(crate) struct Forwarding<'a> {
    pub(crate) network: &'a Network,
    /// The tables that match, longest first.
    pub(crate) tables: SmallVec<[TableView<'a>; 2]>,
    /// Whether the prefix is a destination, so that the first table is its own.
    is_destination: bool,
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

    pub(crate) fn is_origin(&self, router: RouterId) -> bool {
        self.is_destination
            && self.tables[0].originations.binary_search_by_key(&router, |origination| origination.router).is_ok()
    }

    /// Returns whether the prefix is a destination with the same live origins in `other`, whose router ids are equal.
    pub(crate) fn has_same_origins(&self, other: &Self) -> bool {
        self.is_destination && other.is_destination && self.tables[0].has_same_origins(&other.tables[0], self.network)
    }

    /// Returns the live origins of the longest match that has any.
    pub(crate) fn list_effective_origins(&self) -> Vec<RouterId> {
        let mut origin_lists = self.tables.iter().map(|table| table.list_live_origins(self.network).collect_vec());
        origin_lists.find(|origins| !origins.is_empty()).unwrap_or_default()
    }

    /// Returns, in ascending order, the routers from which the path of the packets or of the route differs from that
    /// in `old`, which has the same topology and live routers.
    /// Returns `None` if they exceed `limit` or if the origins differ.
    pub(crate) fn list_affected_routers(&self, old: &Self, limit: usize) -> Option<Vec<RouterId>> {
        let mut routers = Vec::new();
        for tables in old.tables.iter().zip_longest(&self.tables) {
            let (old_view, view) = tables.both()?;
            if !view.has_same_origins(old_view, self.network) {
                return None;
            }
            if has_many_differences(old_view.table, view.table, limit) {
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

//! The forwarding of one prefix: each router's next hops, and the outcome at the end of a path.

use super::owners::Origin;
use crate::PacketOutcome;
use crate::path::{Path, follow_selections};
use metaroute_engine::{ClassId, FailureSweeper, Selection, Table};
use metaroute_network::{ArcId, LinkId, Network, RouterId};
use smallvec::{SmallVec, smallvec};

/// The arcs among which a router divides some packets equally, in row order.
pub(crate) type Members = SmallVec<[ArcId; 4]>;

/// The routes to one destination.
#[derive(Clone, Copy)]
pub(crate) struct TableView<'a> {
    pub(crate) table: &'a Table,

    pub(crate) origins: &'a [Origin],
    pub(crate) is_default_route: bool,
    /// Selections that replace those of `table`, sorted by router.
    pub(crate) overrides: &'a [(RouterId, Selection)],
    /// Under a failure: the sweeper that has the ties, the index of the failure, and the class of `table`.
    pub(crate) failure: Option<(&'a FailureSweeper<'a>, usize, ClassId)>,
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
    fn is_tie(&self, arc: ArcId) -> bool {
        self.failure.map_or_else(|| self.table.is_tie(arc), |(sweeper, index, class)| sweeper.is_tie(index, class, arc))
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

    /// The links that a sweep has failed.
    pub(crate) failed_links: &'a [LinkId],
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
    pub(crate) fn find_match(&self, router: RouterId) -> (Selection, bool) {
        let mut has_route = self.is_destination;
        for view in &self.tables {
            match view.get_selection(router) {
                Selection::Prohibited => has_route = false,
                selection => return (selection, has_route),
            }
        }
        (Selection::Prohibited, false)
    }

    /// Returns the arcs that carry the packets where a router selects `arc` for them: that one and its ties.
    #[inline]
    pub(crate) fn list_members(&self, arc: ArcId) -> Members {
        if !self.tables[0].table.has_parallel_arc(arc) {
            return smallvec![arc];
        }
        let (receiver, (last, longer)) =
            (self.network.get_receiver(arc), self.tables.split_last().expect("a table matches"));
        let view = longer.iter().find(|view| view.get_selection(receiver) != Selection::Prohibited).unwrap_or(last);
        let is_member =
            |&other: &ArcId| other == arc || (view.is_tie(other) && !self.failed_links.contains(&other.link()));
        self.network.find_arcs(receiver, self.network.get_sender(arc)).iter().copied().filter(is_member).collect()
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

    /// Returns the outcome of the packets that end at `endpoint`.
    #[inline]
    pub(crate) fn find_outcome(&self, endpoint: RouterId) -> PacketOutcome {
        self.find_origination(endpoint)
            .map_or(PacketOutcome::Dropped, |(index, origin)| origin.find_outcome(index > 0, self.owner))
    }

    #[inline]
    pub(crate) fn delivers_at(&self, endpoint: RouterId) -> bool {
        self.find_outcome(endpoint) == PacketOutcome::Delivered
    }

    /// Returns whether the prefix is a destination, and no router learns its route.
    pub(crate) fn is_filtered_everywhere(&self) -> bool {
        self.is_destination && {
            let is_selected = |origin: &&Origin| self.get_route(origin.router) == Selection::Originated;
            self.tables[0].origins.iter().filter(is_selected).count() as u64 == self.tables[0].table.routed_count()
        }
    }

    /// Follows the packets from one router, and visits the selected arc of each hop. A [`super::PathForest`] is faster for many.
    #[inline]
    pub(crate) fn follow_packets(&self, router: RouterId, mut visit: impl FnMut(ArcId)) -> PacketOutcome {
        let last = follow_selections(self.network, router, |router| self.find_match(router).0)
            .inspect(|&arc| visit(arc))
            .last();
        self.find_outcome(last.map_or(router, |arc| self.network.get_sender(arc)))
    }

    pub(crate) fn delivers_from(&self, router: RouterId) -> bool {
        self.follow_packets(router, drop) == PacketOutcome::Delivered
    }

    /// Visits each arc that carries the packets from `router`, with the number of arcs among which its hop divides them.
    #[inline]
    pub(crate) fn visit_loaded_arcs(&self, router: RouterId, mut visit: impl FnMut(ArcId, u32)) -> PacketOutcome {
        self.follow_packets(router, |arc| {
            let members = self.list_members(arc);
            members.iter().for_each(|&arc| visit(arc, members.len() as u32));
        })
    }
}

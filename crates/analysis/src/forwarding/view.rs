//! The forwarding of one prefix: each router's next hops, and the outcome at the end of a path.

use super::owners::Origin;
use crate::PacketOutcome;
use crate::path::get_arc;
use itertools::Itertools;
use metaroute_engine::{Model, Selection, Table};
use metaroute_network::{ArcId, Network, RouterId};
use smallvec::SmallVec;

/// Arcs among which a router divides some packets: the selected one, then the others in tie-break order.
pub(crate) type Members = SmallVec<[ArcId; 4]>;

/// A router whose packets can return to it, or that receives packets and has no match.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DeadEnd {
    pub(crate) router: RouterId,
    /// The arc to the next router of a loop.
    pub(crate) loop_arc: Option<ArcId>,
}

/// The routes to one destination.
#[derive(Clone, Copy)]
pub(crate) struct TableView<'a> {
    pub(crate) table: &'a Table,

    pub(crate) origins: &'a [Origin],
    pub(crate) is_default_route: bool,
    /// Selections that replace those of `table`, sorted by router.
    pub(crate) overrides: &'a [(RouterId, Selection)],
    /// The arcs that are a tie either here or in `table`, sorted by receiver.
    pub(crate) changed_ties: &'a [ArcId],
    /// The routers that discard either here or in `table`, sorted.
    pub(crate) changed_discards: &'a [RouterId],
}

impl<'a> TableView<'a> {
    /// Returns a view that has only routes, and no origins.
    pub(crate) fn from_table(table: &'a Table) -> Self {
        Self { table, origins: &[], is_default_route: false, overrides: &[], changed_ties: &[], changed_discards: &[] }
    }

    #[inline]
    fn get_selection(&self, router: RouterId) -> Selection {
        match self.overrides.binary_search_by_key(&router, |&(router, _)| router) {
            Ok(index) => self.overrides[index].1,
            Err(_) => self.table.get_selection(router),
        }
    }

    /// Returns whether `router` ends the packets that match its route.
    #[inline]
    pub(crate) fn is_discarding(&self, router: RouterId) -> bool {
        self.table.is_discarding(router) != self.changed_discards.binary_search(&router).is_ok()
    }

    /// Returns the `selected` arc of a router, and those of its ties that the router uses.
    #[inline]
    pub(crate) fn list_hop_arcs(&self, model: &Model, selected: ArcId) -> Members {
        let (network, mut arcs) = (model.network(), Members::from_buf_and_len([selected; _], 1));
        let receiver = network.get_receiver(selected);
        self.table.list_ties_at(receiver).for_each(|arc| arcs.push(arc));
        if !self.changed_ties.is_empty() {
            let start = self.changed_ties.partition_point(|&arc| network.get_receiver(arc) < receiver);
            let changed = self.changed_ties[start..].iter().take_while(|&&arc| network.get_receiver(arc) == receiver);
            for &arc in changed {
                match arcs[1..].iter().position(|&other| other == arc) {
                    Some(index) => _ = arcs.remove(index + 1),
                    None => arcs.extend((!self.table.is_tie(arc)).then_some(arc)),
                }
            }
            arcs[1..].sort_unstable_by_key(|&arc| (network.get_sender(arc), arc));
        }
        arcs.truncate(model.multipath().map_or(usize::MAX, |multipath| multipath.max_link_count));
        arcs
    }

    /// Returns one arc to each next hop of `router` other than the neighbor whose route it selects, in name order.
    pub(crate) fn list_branch_arcs(&self, model: &Model, router: RouterId) -> Members {
        let (Some(_), Selection::Learned(selected)) = (model.multipath(), self.get_selection(router)) else {
            return Members::new();
        };
        if self.is_discarding(router) {
            return Members::new();
        }
        let get_sender = |arc: &ArcId| model.network().get_sender(*arc);
        let arcs =
            self.list_hop_arcs(model, selected).into_iter().filter(|arc| get_sender(arc) != get_sender(&selected));
        arcs.dedup_by(|left, right| get_sender(left) == get_sender(right)).collect()
    }

    #[inline]
    pub(crate) fn find_origin(&self, router: RouterId) -> Option<Origin> {
        self.origins.binary_search_by_key(&router, |origin| origin.router).ok().map(|index| self.origins[index])
    }
}

/// How every router forwards the packets of one prefix.
#[derive(Clone)]
pub(crate) struct Forwarding<'a> {
    pub(crate) model: &'a Model,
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
    /// Sorted by router.
    pub(crate) dead_ends: &'a [DeadEnd],
}

impl<'a> Forwarding<'a> {
    /// Returns the forwarding by `tables`, longest first, with no owner and no dead ends.
    pub(crate) fn from_tables(model: &'a Model, tables: impl IntoIterator<Item = TableView<'a>>) -> Self {
        Self {
            model,
            network: model.network(),
            tables: tables.into_iter().collect(),
            is_destination: true,
            owner: &[],
            candidates: &[],
            is_assigned: false,
            dead_ends: &[],
        }
    }

    /// Returns the selection by which `router` forwards, and whether that is a route to the prefix itself. Packets end at a
    /// router that discards them and at a dead end, as at an origination.
    #[inline]
    pub(crate) fn find_match(&self, router: RouterId) -> (Selection, bool) {
        if self.is_dead_end(router) {
            return (Selection::Originated, self.get_route(router) != Selection::Prohibited);
        }
        let mut has_route = self.is_destination;
        for view in &self.tables {
            match view.get_selection(router) {
                Selection::Prohibited => has_route = false,
                _ if view.is_discarding(router) => return (Selection::Originated, has_route),
                selection => return (selection, has_route),
            }
        }
        (Selection::Prohibited, false)
    }

    #[inline]
    pub(crate) fn is_multipath(&self) -> bool {
        self.model.multipath().is_some()
    }

    /// Returns the arcs that carry the packets where a router has `selected` an arc for them: that one and its ties.
    #[inline]
    pub(crate) fn list_hop_arcs(&self, selected: ArcId) -> Members {
        let receiver = self.network.get_receiver(selected);
        match self.may_have_ties_at(receiver) {
            true => self.list_tied_arcs(receiver, selected),
            false => Members::from_buf_and_len([selected; _], 1),
        }
    }

    /// Returns false only if `router` forwards over at most one arc.
    #[inline]
    pub(crate) fn may_have_ties_at(&self, router: RouterId) -> bool {
        self.tables.iter().any(|view| !view.changed_ties.is_empty() || view.table.has_ties_at(router))
    }

    /// Returns at least the dead ends and the routers that discard the packets by a rule. One may repeat.
    pub(crate) fn list_discarding_routers(&self) -> impl Iterator<Item = RouterId> {
        self.tables
            .iter()
            .flat_map(|view| view.table.list_discarding_routers().chain(view.changed_discards.iter().copied()))
            .chain(self.dead_ends.iter().map(|end| end.router))
    }

    /// Returns whether a `discard` or `aggregate` rule ends the packets at `router`.
    #[inline]
    pub(crate) fn discards_by_rule(&self, router: RouterId) -> bool {
        let is_match = |view: &&TableView| view.get_selection(router) != Selection::Prohibited;
        self.tables.iter().any(|view| view.is_discarding(router))
            && self.tables.iter().find(is_match).is_some_and(|view| view.is_discarding(router))
    }

    fn list_tied_arcs(&self, receiver: RouterId, selected: ArcId) -> Members {
        let (last, longer) = self.tables.split_last().expect("a table matches");
        let view = longer.iter().find(|view| view.get_selection(receiver) != Selection::Prohibited).unwrap_or(last);
        view.list_hop_arcs(self.model, selected)
    }

    /// Returns the arcs over which `router` forwards the packets.
    #[inline]
    pub(crate) fn list_next_arcs(&self, router: RouterId) -> Members {
        get_arc(self.find_match(router).0).map(|selected| self.list_hop_arcs(selected)).unwrap_or_default()
    }

    /// Returns the arcs that carry the packets between the routers of `arc`, which is one of them.
    #[inline]
    pub(crate) fn list_members(&self, arc: ArcId) -> Members {
        if !self.is_multipath() {
            return self.list_hop_arcs(arc);
        }
        let receiver = self.network.get_receiver(arc);
        if !self.may_have_ties_at(receiver) {
            return Members::from_buf_and_len([arc; _], 1);
        }
        let mut arcs = self.list_next_arcs(receiver);
        arcs.retain(|other| self.network.get_sender(*other) == self.network.get_sender(arc));
        arcs
    }

    /// Returns [`TableView::list_branch_arcs`] for the routes to the prefix itself.
    pub(crate) fn list_branch_arcs(&self, router: RouterId) -> Members {
        if self.is_destination { self.tables[0].list_branch_arcs(self.model, router) } else { Members::new() }
    }

    /// Returns whether `router` has a route to the prefix itself, and discards its packets.
    pub(crate) fn discards_route(&self, router: RouterId) -> bool {
        self.is_destination && self.tables[0].is_discarding(router)
    }

    /// Returns the selection of `router` for the prefix itself.
    pub(crate) fn get_route(&self, router: RouterId) -> Selection {
        if self.is_destination { self.tables[0].get_selection(router) } else { Selection::Prohibited }
    }

    /// Returns the index of the table that matches at `endpoint`, where packets end, and the origination there.
    #[inline]
    pub(crate) fn find_origination(&self, endpoint: RouterId) -> Option<(usize, Origin)> {
        let index = self.find_match_index(endpoint).filter(|_| !self.is_dead_end(endpoint))?;
        Some((index, self.tables[index].find_origin(endpoint)?))
    }

    /// Returns the index of the longest table that has a route at `router`.
    #[inline]
    pub(crate) fn find_match_index(&self, router: RouterId) -> Option<usize> {
        self.tables.iter().position(|view| view.get_selection(router) != Selection::Prohibited)
    }

    #[inline]
    pub(crate) fn is_dead_end(&self, router: RouterId) -> bool {
        !self.dead_ends.is_empty() && self.find_dead_end(router).is_some()
    }

    /// Returns the outcome of the packets that end at `endpoint`.
    #[inline]
    pub(crate) fn find_outcome(&self, endpoint: RouterId) -> PacketOutcome {
        if self.discards_by_rule(endpoint) {
            return PacketOutcome::Discarded;
        }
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
}

//! The state of a network, and its queries.

use crate::destinations::{OriginTable, Origination, PrefixTable};
use crate::links::{ArcAttributes, Graph};
use crate::overlay::Overlay;
use crate::routers::Routers;
use crate::session_withdrawals::SessionWithdrawal;
use crate::{ArcId, Demands, DestinationId, Event, LinkId, OriginSetId, RouterId};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, net::IpAddr, sync::Arc};

/// The CSV files plus the events applied to them. A clone shares all parts until an event changes one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    pub(crate) routers: Arc<Routers>,
    pub(crate) graph: Arc<Graph>,
    pub(crate) arcs: Overlay<ArcAttributes>,
    pub(crate) prefixes: Overlay<PrefixTable>,
    pub(crate) origins: Overlay<OriginTable>,
    pub(crate) faults: Overlay<Faults>,
    #[serde(with = "crate::demands::trailer", skip_serializing_if = "Option::is_none")]
    pub(crate) demands: Option<Arc<Demands>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Faults {
    pub(crate) is_router_crashed: Vec<bool>,
    pub(crate) is_link_down: Vec<bool>,
    pub(crate) is_link_cut: Vec<bool>,
    /// The first isolate since the last heal, and each later one that cut another link.
    pub(crate) isolates: Vec<Event>,
    /// Only networks without events are stored.
    #[serde(skip)]
    pub(crate) session_withdrawals: BTreeSet<SessionWithdrawal>,
}

/// Routers.
impl Network {
    /// Returns the number of routers, live or not.
    #[inline]
    pub fn router_count(&self) -> usize {
        self.routers.names.len()
    }

    /// Lists all routers, live or not, in ascending order.
    #[inline]
    pub fn list_routers(&self) -> impl DoubleEndedIterator<Item = RouterId> + ExactSizeIterator + Clone + use<> {
        RouterId::list_first(self.router_count())
    }

    /// Returns the name of `router`.
    #[inline]
    pub fn get_router_name(&self, router: RouterId) -> &str {
        self.routers.names.get_text(router.0)
    }

    /// Finds a router by its case-sensitive name.
    pub fn find_router(&self, name: &str) -> Option<RouterId> {
        self.routers.find_router(name)
    }

    /// Returns false between `router-crash` and `router-restart`.
    #[inline]
    pub fn is_router_live(&self, router: RouterId) -> bool {
        !self.faults.is_router_crashed[router.index()]
    }

    /// Returns a cell of `routers.csv`, such as `region`; `None` if it is empty or there is no such column.
    pub fn get_router_attribute(&self, router: RouterId, column: &str) -> Option<&str> {
        self.routers.attributes.find_text(self.routers.profiles[router.index()], column)
    }

    /// Returns `h("router router")`, the digest factor of a route that `router` originates.
    #[inline]
    pub fn get_origin_hash(&self, router: RouterId) -> u64 {
        self.graph.origin_hashes[router.index()]
    }
}

/// Links.
impl Network {
    /// Returns the number of links, up or not.
    #[inline]
    pub fn link_count(&self) -> usize {
        self.arc_count() / 2
    }

    /// Returns twice the number of links.
    #[inline]
    pub fn arc_count(&self) -> usize {
        self.graph.receivers.len()
    }

    /// Lists all links, up or not.
    #[inline]
    pub fn list_links(&self) -> impl DoubleEndedIterator<Item = LinkId> + ExactSizeIterator + Clone + use<> {
        LinkId::list_first(self.link_count())
    }

    /// Lists both arcs of all links, in ascending order.
    #[inline]
    pub fn list_arcs(&self) -> impl DoubleEndedIterator<Item = ArcId> + ExactSizeIterator + Clone + use<> {
        ArcId::list_first(self.arc_count())
    }

    /// Lists the forward arc of each link.
    #[inline]
    pub fn list_forward_arcs(&self) -> impl DoubleEndedIterator<Item = ArcId> + ExactSizeIterator + Clone + use<> {
        self.list_links().map(LinkId::forward_arc)
    }

    /// Returns the router that learns over `arc`.
    #[inline]
    pub fn get_receiver(&self, arc: ArcId) -> RouterId {
        self.graph.receivers[arc.index()]
    }

    /// Returns the router that offers over `arc`.
    #[inline]
    pub fn get_sender(&self, arc: ArcId) -> RouterId {
        self.get_receiver(arc.reverse())
    }

    /// Returns the arcs over which `router` learns, up or not, in tie-break order: by sender, then by row.
    #[inline]
    pub fn get_incoming_arcs(&self, router: RouterId) -> &[ArcId] {
        self.graph.get_incoming_arcs(router)
    }

    /// Returns the parallel arcs over which `receiver` learns from `sender`, in row order.
    pub fn find_arcs(&self, receiver: RouterId, sender: RouterId) -> &[ArcId] {
        let arcs = self.get_incoming_arcs(receiver);
        let arcs = &arcs[arcs.partition_point(|&arc| self.get_sender(arc) < sender)..];
        &arcs[..arcs.partition_point(|&arc| self.get_sender(arc) == sender)]
    }

    /// Returns true if the link is neither down nor cut, and both of its routers are live.
    #[inline]
    pub fn is_arc_up(&self, arc: ArcId) -> bool {
        let link = arc.link().index();
        !(self.faults.is_link_down[link] || self.faults.is_link_cut[link])
            && self.is_router_live(self.get_receiver(arc))
            && self.is_router_live(self.get_sender(arc))
    }

    /// Returns true between `isolate` and `heal`.
    pub fn is_isolated(&self) -> bool {
        !self.faults.isolates.is_empty()
    }

    /// Returns a cell of `links.csv` as it applies to `arc`; `None` if it is empty or there is no such column.
    pub fn get_link_attribute(&self, arc: ArcId, column: &str) -> Option<&str> {
        self.arcs.attributes.find_text(self.arcs.profiles[arc.index()], column)
    }

    /// Returns `h("receiver sender")`, the digest factor of a route learned over `arc`.
    #[inline]
    pub fn get_arc_hash(&self, arc: ArcId) -> u64 {
        self.graph.arc_hashes[arc.index()]
    }

    /// Returns true if every [`RouterId`] and [`ArcId`] means the same in `other`. Attributes and faults may differ.
    pub fn has_same_topology(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.graph, &other.graph)
            || (self.graph.receivers == other.graph.receivers
                && self.routers.names.iter().eq(other.routers.names.iter()))
    }
}

/// Destinations.
impl Network {
    /// Returns the number of prefixes, including withdrawn ones.
    #[inline]
    pub fn destination_count(&self) -> usize {
        self.prefixes().len()
    }

    /// Returns every destination, including withdrawn ones.
    pub fn list_destinations(
        &self,
    ) -> impl DoubleEndedIterator<Item = DestinationId> + ExactSizeIterator + Clone + use<> {
        DestinationId::list_first(self.destination_count())
    }

    /// Returns the prefix of each destination.
    #[inline]
    pub fn prefixes(&self) -> &[IpNet] {
        &self.prefixes.prefixes
    }

    /// Returns the prefix of `destination`.
    #[inline]
    pub fn get_prefix(&self, destination: DestinationId) -> IpNet {
        self.prefixes()[destination.index()]
    }

    /// Finds the destination that has exactly this prefix.
    pub fn find_destination(&self, prefix: &IpNet) -> Option<DestinationId> {
        self.prefixes.find_destination(prefix)
    }

    /// Returns the destinations that contain `address`, longest prefix first, routed or not.
    pub fn find_matching_destinations(&self, address: IpAddr) -> impl Iterator<Item = DestinationId> {
        std::iter::successors(Some(IpNet::from(address)), IpNet::supernet)
            .filter_map(|prefix| self.find_destination(&prefix))
    }

    /// Returns `h(prefix) | 1`, the digest factor of `destination`.
    #[inline]
    pub fn get_prefix_hash(&self, destination: DestinationId) -> u64 {
        self.prefixes.hashes[destination.index()]
    }

    /// Returns the originations of `destination`, sorted by router, including those of crashed routers.
    #[inline]
    pub fn get_originations(&self, destination: DestinationId) -> &[Origination] {
        self.origins.get_originations(destination)
    }

    /// Returns a cell of `destinations.csv`; `None` if it is empty or there is no such column.
    pub fn get_origination_attribute(&self, origination: Origination, column: &str) -> Option<&str> {
        self.origins.attributes.find_text(origination.profile, column)
    }

    /// Returns the columns of `destinations.csv` other than `prefix` and `router`.
    pub fn list_origin_columns(&self) -> &[String] {
        self.origins.attributes.columns()
    }

    /// Returns an id that is equal for two destinations if and only if their originations are.
    #[inline]
    pub fn get_origin_set(&self, destination: DestinationId) -> OriginSetId {
        self.origins.set_ids[destination.index()]
    }

    /// Whether `destination` has the same originations in `other`, which [`Self::shares_origin_ids_with`] this network.
    #[inline]
    pub fn has_same_origin_set(&self, other: &Self, destination: DestinationId) -> bool {
        other.origins.set_ids.get(destination.index()) == Some(&self.get_origin_set(destination))
    }

    /// As [`Self::get_origin_set`] with no events. Returns `None` if an event has added `destination`.
    #[inline]
    pub fn get_inventory_origin_set(&self, destination: DestinationId) -> Option<OriginSetId> {
        self.origins.original().set_ids.get(destination.index()).copied()
    }

    /// Returns an exclusive upper bound of [`Self::get_origin_set`]. Not every id below it is in use.
    pub fn origin_set_count(&self) -> usize {
        self.origins.sets.len()
    }
}

impl Network {
    /// Returns true if `other` is a clone of this network and no event has changed either since. It compares no data.
    pub fn shares_state_with(&self, other: &Self) -> bool {
        self.shares_attributes_with(other)
            && self.demands.as_ref().map(Arc::as_ptr) == other.demands.as_ref().map(Arc::as_ptr)
            && self.faults.shares_value_with(&other.faults)
    }

    /// Whether both are states of one inventory, apart from demands.
    pub fn shares_inventory_with(&self, other: &Self) -> bool {
        self.without_events().shares_attributes_with(&other.without_events())
    }

    /// Whether both have the same routers and links, and the same of those are up.
    pub fn has_same_live_topology(&self, other: &Self) -> bool {
        self.shares_links_with(other)
            || (self.has_same_topology(other)
                && self.list_routers().all(|router| self.is_router_live(router) == other.is_router_live(router))
                && self.list_forward_arcs().all(|arc| self.is_arc_up(arc) == other.is_arc_up(arc)))
    }

    /// As [`Self::shares_state_with`], but announcements and withdrawals may differ.
    pub fn shares_links_with(&self, other: &Self) -> bool {
        let Self { prefixes, origins, .. } = other.clone();
        self.shares_inventory_with(other) && Self { prefixes, origins, ..self.clone() }.shares_state_with(other)
    }

    /// Returns the number of announcements and withdrawals that have led from `old` to this state, unless anything else differs.
    pub fn count_route_events_since(&self, old: &Self) -> Option<usize> {
        let count = self.origins.edits.event_hashes.len().checked_sub(old.origins.edits.event_hashes.len())?;
        (self.shares_origin_ids_with(old) && self.shares_links_with(old)).then_some(count)
    }

    /// Lists the destinations whose originations may differ in `old`, or that it lacks, in ascending order. Returns `None` unless
    /// this state has followed from `old` by announcements and withdrawals alone.
    pub fn list_changed_destinations(&self, old: &Self) -> Option<Vec<DestinationId>> {
        let old_count = old.destination_count();
        let is_successor = self.count_route_events_since(old).is_some();
        let ids = self.origins.set_ids.iter().zip(&old.origins.set_ids).positions(|(id, old_id)| id != old_id);
        is_successor.then(|| ids.chain(old_count..self.destination_count()).map(DestinationId::from_index).collect())
    }

    /// Whether each id of a destination, an origin set or a profile that both have means the same. That holds for an inventory
    /// and the states of one sequence of events.
    pub fn shares_origin_ids_with(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|network| &network.origins.edits.event_hashes);
        Arc::ptr_eq(&self.routers, &other.routers)
            && std::ptr::eq(self.prefixes.original(), other.prefixes.original())
            && std::ptr::eq(self.origins.original(), other.origins.original())
            && own.iter().zip(others).next_back().is_none_or(|(own, other)| own == other)
    }

    /// As [`Self::shares_state_with`], but failures and demands may differ.
    pub fn shares_attributes_with(&self, other: &Self) -> bool {
        self.shares_link_attributes_with(other)
            && self.prefixes.shares_value_with(&other.prefixes)
            && self.origins.shares_value_with(&other.origins)
    }

    /// As [`Self::shares_attributes_with`], but destinations and originations may differ too.
    pub fn shares_link_attributes_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.routers, &other.routers)
            && Arc::ptr_eq(&self.graph, &other.graph)
            && self.arcs.shares_value_with(&other.arcs)
    }

    /// Returns true if both networks are from one inventory, apart from demands, and no event has changed a live origination or a
    /// withdrawal on a session between them.
    pub fn shares_originations_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.routers, &other.routers)
            && Arc::ptr_eq(&self.graph, &other.graph)
            && std::ptr::eq(self.arcs.original(), other.arcs.original())
            && self.prefixes.shares_value_with(&other.prefixes)
            && self.origins.shares_value_with(&other.origins)
            && self.faults.is_router_crashed == other.faults.is_router_crashed
            && self.faults.session_withdrawals == other.faults.session_withdrawals
    }
}

//! The candidates of a router for one destination, and their order.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::rc::Rc;

use metaroute_engine::{Model, Selection};
use metaroute_network::{ArcContext, ArcId, Bindings, DestinationId, Network, OriginContext, RouterId};
use metaroute_policy::{Program, Within};

use crate::route::{Route, RouteEntry};
use crate::versions::{Upgrade, Version};

/// A policy applied to one destination of a network.
#[derive(Clone, Copy)]
pub(crate) struct Rules<'a> {
    pub(crate) program: &'a Program,
    pub(crate) network: &'a Network,
    pub(crate) bindings: &'a Bindings,
    pub(crate) destination: DestinationId,
    /// The routers that run another version than `program`.
    pub(crate) upgrade: Option<&'a Upgrade<'a>>,
}

impl<'a> Rules<'a> {
    pub(crate) fn new(
        program: &'a Program,
        network: &'a Network,
        bindings: &'a Bindings,
        destination: DestinationId,
    ) -> Self {
        Self { program, network, bindings, destination, upgrade: None }
    }

    pub(crate) fn from_model(model: &'a Model, destination: DestinationId) -> Self {
        Self::new(&model.policy().program, model.network(), model.bindings(), destination)
    }

    fn get_version(&self, router: RouterId) -> Version<'a> {
        let upgrade = self.upgrade.filter(|upgrade| upgrade.routers.contains(&router));
        upgrade.map_or(Version { program: self.program, bindings: self.bindings }, |upgrade| upgrade.version)
    }

    pub(crate) fn originate_route(&self, router: RouterId) -> Option<Route> {
        let Self { network, destination, .. } = *self;
        let Version { program, bindings } = self.get_version(router);
        let originations = network.get_originations(destination);
        let index = originations.binary_search_by_key(&router, |origination| origination.router).ok();
        let origination = originations[index.filter(|_| network.is_router_live(router))?];
        let context = OriginContext { program, bindings, origination, prefix: network.get_prefix(destination) };
        Some(Route { router, weight: program.originate(&context).ok()?, source: None })
    }

    /// Extends `advertisement` over `arc`. The result may have a loop.
    pub(crate) fn extend_route(&self, arc: ArcId, advertisement: &RouteEntry) -> Option<Route> {
        let Self { network, destination, .. } = *self;
        let version @ Version { program, bindings } = self.get_version(network.get_receiver(arc));
        let tail =
            advertisement.as_ref().filter(|tail| tail.get_arc() != Some(arc.reverse()) && network.is_arc_up(arc))?;
        let context = ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) };
        let received = version.import_weight(&tail.weight, self.get_version(tail.router))?;
        let weight = program.extend(&received, &context).ok()?;
        Some(Route { router: network.get_receiver(arc), weight, source: Some((arc, tail.clone())) })
    }

    /// Orders two routes of one router, best first.
    pub(crate) fn compare_routes(&self, left: &Route, right: &Route) -> Ordering {
        let (program, mut right_weight) = (self.get_version(left.router).program, Cow::Borrowed(&right.weight));
        if let Some(Within { med, .. }) = self.find_partial_order() {
            right_weight.to_mut().0[med].clone_from(&left.weight.0[med]);
        }
        program.compare(&left.weight, &right_weight).then_with(|| left.get_tie_break().cmp(&right.get_tie_break()))
    }

    /// Returns the `within` that each router applies to its own candidates, which only a rejected policy has.
    pub(crate) fn find_partial_order(&self) -> Option<Within> {
        self.bindings.find_session_overlay().filter(|bound| !bound.overlay.has_add_path)?.overlay.within
    }

    /// Returns the best candidate of `router`, given the advertisement on each of its incoming arcs.
    pub(crate) fn select_route<'b>(
        &self,
        router: RouterId,
        get_advertisement: impl Fn(ArcId) -> &'b RouteEntry,
    ) -> Option<Route> {
        let arcs = self.network.get_incoming_arcs(router).iter();
        let offers = arcs.filter_map(|&arc| self.extend_route(arc, get_advertisement(arc)));
        let candidates = self.originate_route(router).into_iter().chain(offers);
        let Some(within) = self.find_partial_order() else { return self.find_best_route(None, candidates) };
        let candidates: Vec<_> = candidates.filter(|route| !route.has_loop()).collect();
        let is_minimal = |route: &&Route| {
            !candidates.iter().any(|other| within.eliminates(self.program, &other.weight, &route.weight))
        };
        self.find_best_route(None, candidates.iter().filter(is_minimal).cloned())
    }

    /// Returns the best of the loop-free `candidates` that are not worse than `incumbent`.
    pub(crate) fn find_best_route(
        &self,
        incumbent: Option<&Route>,
        candidates: impl Iterator<Item = Route>,
    ) -> Option<Route> {
        candidates.fold(None, |best, candidate| {
            let is_better =
                best.as_ref().or(incumbent).is_none_or(|best| self.compare_routes(&candidate, best).is_le());
            if is_better && !candidate.has_loop() { Some(candidate) } else { best }
        })
    }

    /// Rebuilds the weights and paths of a stable state from the selection of each router.
    pub(crate) fn restore_routes(&self, selections: &[Selection]) -> Vec<RouteEntry> {
        let mut routes = vec![None; selections.len()];
        let origins = (0..).map(RouterId).zip(selections).filter(|&(_, &selection)| selection == Selection::Originated);
        let mut stack: Vec<_> = origins.filter_map(|(router, _)| self.originate_route(router)).collect();
        while let Some(route) = stack.pop() {
            let router = route.router;
            routes[router.index()] = Some(Rc::new(route));
            for arc in self.network.get_incoming_arcs(router).iter().map(|arc| arc.reverse()) {
                if selections[self.network.get_receiver(arc).index()] == Selection::Learned(arc) {
                    stack.extend(self.extend_route(arc, &routes[router.index()]));
                }
            }
        }
        routes
    }

    pub(crate) fn format_weight(&self, route: &Route) -> String {
        let Version { program, bindings } = self.get_version(route.router);
        program.format_weight(&route.weight, bindings.symbols())
    }
}

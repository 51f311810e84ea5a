//! Paths, traced through the selections of routers.

use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::{ArcId, Network, RouterId};

/// The path of a route: `arcs[0]` is the link over which `router` learns it, and the last arc's sender is the origin.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Path {
    pub(crate) router: RouterId,
    pub(crate) arcs: Vec<ArcId>,
}

impl Path {
    /// Follows the selections from `router`; `None` if it has no route. A loop ends at the first router that repeats.
    pub(crate) fn trace(
        network: &Network,
        router: RouterId,
        get_selection: impl Fn(RouterId) -> Selection,
    ) -> Option<Self> {
        (get_selection(router) != Selection::Prohibited).then_some(())?;
        let mut arcs = Vec::from_iter(follow_selections(network, router, get_selection));
        if arcs.len() == network.router_count() {
            arcs = arcs.into_iter().unique().collect();
        }
        Some(Self { router, arcs })
    }

    /// Returns the routers from `router` to the origin.
    pub(crate) fn list_routers(&self, network: &Network) -> impl DoubleEndedIterator<Item = RouterId> {
        std::iter::once(self.router).chain(self.arcs.iter().map(|&arc| network.get_sender(arc)))
    }
}

/// Returns the arcs that the routers select, from `router` on. It ends on a loop too, which only a packet table has, or
/// one that fails the audit.
#[inline]
pub(crate) fn follow_selections(
    network: &Network,
    router: RouterId,
    get_selection: impl Fn(RouterId) -> Selection,
) -> impl Iterator<Item = ArcId> {
    let first = get_arc(get_selection(router));
    std::iter::successors(first, move |&arc| get_arc(get_selection(network.get_sender(arc))))
        .take(network.router_count())
}

/// Returns the router names of `path`; none if there is no route.
pub(crate) fn list_names(path: Option<&Path>, network: &Network) -> Vec<String> {
    let routers = path.into_iter().flat_map(|path| path.list_routers(network));
    routers.map(|router| network.get_router_name(router).to_owned()).collect()
}

/// Returns the next hop of a selection, which for an origination is `router` itself.
#[inline]
pub(crate) fn get_next_hop(network: &Network, router: RouterId, selection: Selection) -> Option<RouterId> {
    match selection {
        Selection::Prohibited => None,
        Selection::Originated => Some(router),
        Selection::Learned(arc) => Some(network.get_sender(arc)),
    }
}

/// Returns the arc over which a selection is learned.
pub(crate) fn get_arc(selection: Selection) -> Option<ArcId> {
    if let Selection::Learned(arc) = selection { Some(arc) } else { None }
}

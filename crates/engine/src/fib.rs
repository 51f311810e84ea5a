//! What a router does with the packets that match one destination.

use crate::{Model, Selection};
use metaroute_network::{ArcId, DestinationId, RouterId};
use serde::{Deserialize, Serialize};

/// One entry of a router's forwarding information base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FibEntry {
    pub selection: Selection,
    /// If the selected arc is an iBGP session: the physical arc that carries the packets in its place.
    pub igp_arc: Option<ArcId>,
    /// With `multipath`: the other arcs that carry packets, in tie-break order.
    pub branches: Box<[ArcId]>,
    /// Whether the router advertises the route, but ends its packets. It then has no branches.
    pub is_discard: bool,
}

impl FibEntry {
    /// `ties` are those of the selected arc, in tie-break order. `get_exit` returns the exit of the route that a session offers.
    pub(crate) fn new(
        model: &Model,
        (destination, selection): (DestinationId, Selection),
        (ties, get_exit): (impl Iterator<Item = ArcId>, impl Fn(ArcId) -> RouterId),
        is_discard: bool,
    ) -> Self {
        let max_branch_count =
            model.multipath().filter(|_| !is_discard).map_or(0, |multipath| multipath.max_link_count - 1);
        if let (Selection::Learned(arc), Some(overlay)) = (selection, model.bindings().find_session_overlay())
            && model.network().is_session(arc)
        {
            let router = model.network().get_receiver(arc);
            let heard = model.find_heard_routes(destination).map(|mut heard| Vec::from_iter(heard.list_best(router)));
            let exits: Vec<_> = match heard.filter(|routes| !routes.is_empty()) {
                Some(routes) => routes.into_iter().map(|(_, exit, _)| exit).collect(),
                None => [arc].into_iter().chain(ties).map(get_exit).collect(),
            };
            let (igp_arc, ties) = overlay.igp.find_next_arcs(router, (exits[0], &exits[1..]), true);
            return Self {
                selection,
                igp_arc: Some(igp_arc),
                branches: ties.take(max_branch_count).collect(),
                is_discard,
            };
        }
        Self { selection, igp_arc: None, branches: ties.take(max_branch_count).collect(), is_discard }
    }
}

impl From<Selection> for FibEntry {
    fn from(selection: Selection) -> Self {
        Self { selection, igp_arc: None, branches: Box::default(), is_discard: false }
    }
}

impl FibEntry {
    /// Returns the arcs that carry the packets, the selected one first.
    pub fn list_arcs(&self) -> impl Iterator<Item = ArcId> {
        let selected = if let (Selection::Learned(arc), false) = (self.selection, self.is_discard) {
            self.igp_arc.or(Some(arc))
        } else {
            None
        };
        selected.into_iter().chain(self.branches.iter().copied())
    }
}

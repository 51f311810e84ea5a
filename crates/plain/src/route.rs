//! Routes with explicit paths that share their tails.

use std::rc::Rc;

use metaroute_engine::Selection;
use metaroute_network::{ArcId, RouterId};
use metaroute_policy::Weight;

/// A selection or an advertisement. `None` is a prohibited destination, or a withdrawal.
pub(crate) type RouteEntry = Option<Rc<Route>>;

#[derive(Clone, Debug)]
pub(crate) struct Route {
    pub(crate) router: RouterId,
    pub(crate) weight: Weight,
    /// The arc and the neighbor's route that this one extends; `None` for an origination.
    pub(crate) source: Option<(ArcId, Rc<Route>)>,
}

impl Route {
    pub(crate) fn get_arc(&self) -> Option<ArcId> {
        self.source.as_ref().map(|&(arc, _)| arc)
    }

    pub(crate) fn get_selection(&self) -> Selection {
        self.get_arc().map_or(Selection::Originated, Selection::Learned)
    }

    /// Orders routes that tie in rank: an origination first, then by the neighbor's name, then by row.
    pub(crate) fn get_tie_break(&self) -> Option<(RouterId, ArcId)> {
        self.source.as_ref().map(|(arc, tail)| (tail.router, *arc))
    }

    /// Returns this route, then each of its tails down to the origination.
    pub(crate) fn iterate_path(&self) -> impl Iterator<Item = &Route> {
        std::iter::successors(Some(self), |route| route.source.as_ref().map(|(_, tail)| &**tail))
    }

    pub(crate) fn has_loop(&self) -> bool {
        self.iterate_path().skip(1).any(|tail| tail.router == self.router)
    }
}

/// Compares two routes of one router, up to the first tail that they share.
impl PartialEq for Route {
    fn eq(&self, other: &Self) -> bool {
        (self.iterate_path().zip(other.iterate_path()))
            .take_while(|&(left, right)| !std::ptr::eq(left, right))
            .all(|(left, right)| left.get_arc() == right.get_arc() && left.weight == right.weight)
    }
}

/// Iterative, because the default would recurse once for each hop and overflow the stack on a long path.
impl Drop for Route {
    fn drop(&mut self) {
        let mut source = self.source.take();
        while let Some(mut tail) = source.and_then(|(_, tail)| Rc::into_inner(tail)) {
            source = tail.source.take();
        }
    }
}

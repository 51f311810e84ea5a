//! What a router does with the packets that match one destination.

use crate::{Model, Selection};
use metaroute_network::ArcId;
use serde::{Deserialize, Serialize};

/// One entry of a router's forwarding information base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FibEntry {
    pub selection: Selection,
    /// With `multipath`: the other arcs that carry packets, in tie-break order.
    pub branches: Box<[ArcId]>,
    /// Whether the router advertises the route, but ends its packets. It then has no branches.
    pub is_discard: bool,
}

impl FibEntry {
    /// `ties` are those of the selected arc, in tie-break order.
    pub(crate) fn new(
        model: &Model,
        selection: Selection,
        ties: impl Iterator<Item = ArcId>,
        is_discard: bool,
    ) -> Self {
        let max_branch_count =
            model.multipath().filter(|_| !is_discard).map_or(0, |multipath| multipath.max_link_count - 1);
        Self { selection, branches: ties.take(max_branch_count).collect(), is_discard }
    }
}

impl From<Selection> for FibEntry {
    fn from(selection: Selection) -> Self {
        Self { selection, branches: Box::default(), is_discard: false }
    }
}

impl FibEntry {
    /// Returns the arcs that carry the packets, the selected one first.
    pub fn list_arcs(&self) -> impl Iterator<Item = ArcId> {
        let selected =
            if let (Selection::Learned(arc), false) = (self.selection, self.is_discard) { Some(arc) } else { None };
        selected.into_iter().chain(self.branches.iter().copied())
    }
}

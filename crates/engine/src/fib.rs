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
}

impl FibEntry {
    /// `ties` are those of the selected arc, in tie-break order.
    pub(crate) fn new(model: &Model, selection: Selection, ties: impl Iterator<Item = ArcId>) -> Self {
        let max_branch_count = model.multipath().map_or(0, |multipath| multipath.max_link_count - 1);
        Self { selection, branches: ties.take(max_branch_count).collect() }
    }
}

impl From<Selection> for FibEntry {
    fn from(selection: Selection) -> Self {
        Self { selection, branches: Box::default() }
    }
}

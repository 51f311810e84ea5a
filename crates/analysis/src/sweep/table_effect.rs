//! What a failure changes in one table.

use crate::forwarding::TableView;
use itertools::{EitherOrBoth, Itertools};
use metaroute_engine::{LaneEffect, LaneMask, Selection, iterate_lanes};
use metaroute_network::{ArcId, Network, RouterId};

#[derive(Clone, Default, PartialEq)]
pub(super) struct TableEffect {
    /// Sorted by router.
    pub(super) selections: Vec<(RouterId, Selection)>,
    /// The arcs that become a tie, or cease to be one. Sorted by receiver.
    pub(super) ties: Vec<ArcId>,
    /// The routers that start or cease to discard, sorted.
    pub(super) discards: Vec<RouterId>,
}

impl TableEffect {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.selections.is_empty() && self.ties.is_empty() && self.discards.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.selections.clear();
        self.ties.clear();
        self.discards.clear();
    }

    /// Replaces those of `effects`, which is by lane, that are in `lanes`.
    pub(super) fn load_lanes(effects: &mut [Self], source: &LaneEffect, lanes: LaneMask) {
        iterate_lanes(lanes).for_each(|lane| effects[lane].clear());
        for &(router, selection, own_lanes) in &source.selections {
            iterate_lanes(lanes & own_lanes).for_each(|lane| effects[lane].selections.push((router, selection)));
        }
        for &(arc, own_lanes) in &source.ties {
            iterate_lanes(lanes & own_lanes).for_each(|lane| effects[lane].ties.push(arc));
        }
        for &(router, own_lanes) in &source.discards {
            iterate_lanes(lanes & own_lanes).for_each(|lane| effects[lane].discards.push(router));
        }
    }

    /// Makes this the effect of `first` followed by `second`. Both must come from [`Self::load_lanes`].
    pub(super) fn compose_effects(&mut self, [first, second]: [&Self; 2], network: &Network) {
        self.clear();
        let mut remaining = &first.selections[..];
        for &change @ (router, _) in &second.selections {
            let (earlier, later) = remaining.split_at(remaining.partition_point(|other| other.0 < router));
            self.selections.extend_from_slice(earlier);
            self.selections.push(change);
            remaining = &later[usize::from(later.first().is_some_and(|other| other.0 == router))..];
        }
        self.selections.extend_from_slice(remaining);
        let get_key = |&arc: &ArcId| (network.get_receiver(arc), network.get_sender(arc), arc);
        self.ties.extend(list_symmetric_difference([&first.ties, &second.ties], get_key));
        self.discards.extend(list_symmetric_difference([&first.discards, &second.discards], |&router| router));
    }

    /// Returns the routers, failed ones included, that may forward otherwise. One may repeat.
    #[inline]
    pub(super) fn list_routers(&self, network: &Network) -> impl Iterator<Item = RouterId> + Clone {
        let routers = self.selections.iter().map(|&(router, _)| router).chain(self.discards.iter().copied());
        routers.chain(self.ties.iter().map(|&arc| network.get_receiver(arc)))
    }

    #[inline]
    pub(super) fn apply_to<'a>(&'a self, view: &mut TableView<'a>) {
        (view.overrides, view.changed_ties, view.changed_discards) = (&self.selections, &self.ties, &self.discards);
    }
}

/// Returns the items that only one of two lists has. Both must be sorted by `get_key`.
fn list_symmetric_difference<T: Copy, K: Ord>(
    [left, right]: [&[T]; 2],
    get_key: impl Fn(&T) -> K,
) -> impl Iterator<Item = T> {
    let pairs = left.iter().merge_join_by(right, move |left, right| get_key(left).cmp(&get_key(right)));
    pairs.filter(|pair| !pair.is_both()).map(EitherOrBoth::into_left).copied()
}

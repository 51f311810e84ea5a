//! The paths that a failure changes, found in lanes.

use super::failed_side::FailedSide;
use super::side::Side;
use crate::forwarding::{LaneMatch, LanePaths, PacketClassId, RouterLanes};

use itertools::Itertools;
use metaroute_engine::LaneMask;
use metaroute_network::RouterId;

/// The paths of a packet class in each lane, under the failure of the last `apply_failure`.
pub(super) struct FailedPaths<'a> {
    pub(super) classes: Vec<PacketClassId>,
    pub(super) paths: LanePaths<'a>,
    /// The routers, failed ones included, from which the packets or the route may take another path.
    pub(super) affected_routers: Vec<RouterLanes>,
    /// The router, the lane and the previous match of each changed selection. A router repeats if several tables change at it.
    undo_log: Vec<(RouterId, usize, LaneMatch)>,
}

impl<'a> FailedPaths<'a> {
    pub(super) fn new(side: &'a Side, classes: Vec<PacketClassId>) -> Self {
        let mut paths = LanePaths::new(side.index.load_arcs());
        paths.load_paths(&classes.iter().map(|&class| side.get_forwarding(class)).collect_vec());
        Self { classes, paths, affected_routers: Vec::new(), undo_log: Vec::new() }
    }

    pub(super) fn apply_failure(&mut self, side: &FailedSide) {
        self.undo_log.drain(..).rev().for_each(|(router, lane, old)| self.paths.set_match(router, lane, &old));
        self.affected_routers.clear();
        for (lane, &class) in self.classes.iter().enumerate().filter(|&(_, &class)| side.affects_class(Some(class))) {
            let forwarding = side.get_forwarding(class);
            for router in side.list_changed_routers(class) {
                let (old, new) = (self.paths.get_match(router, lane), LaneMatch::new(&forwarding, router));
                // Packets that end at a router on both sides may still have another outcome.
                if old != new || new.is_originated {
                    self.paths.set_match(router, lane, &new);
                    self.undo_log.push((router, lane, old));
                    self.affected_routers.push((router, 1 << lane));
                }
            }
            let mixed_arcs =
                side.list_changed_ties(class).filter(|&arc| side.intact.index.checks.mixed_arcs.contains(arc.index()));
            self.affected_routers.extend(mixed_arcs.map(|arc| (forwarding.network.get_receiver(arc), 1 << lane)));
        }
        self.paths.add_subtrees(&mut self.affected_routers, None);
    }
}

/// Returns the routers that have `lane`.
pub(super) fn list_lane_routers(routers: &[(RouterId, LaneMask)], lane: usize) -> impl Iterator<Item = RouterId> {
    routers.iter().filter(move |(_, lanes)| lanes >> lane & 1 != 0).map(|&(router, _)| router)
}

/// [`FailedPaths`] for any number of classes.
pub(super) struct PathTracker<'a>(pub(super) Vec<FailedPaths<'a>>);

impl<'a> PathTracker<'a> {
    pub(super) fn new(side: &'a Side, classes: impl Iterator<Item = PacketClassId>) -> Self {
        let chunks = classes.unique().chunks(metaroute_engine::LANE_COUNT);
        Self(chunks.into_iter().map(|classes| FailedPaths::new(side, classes.collect())).collect())
    }

    pub(super) fn apply_failure(&mut self, side: &FailedSide) {
        self.0.iter_mut().for_each(|paths| paths.apply_failure(side));
    }

    /// Returns the index of the [`FailedPaths`] that has `class`, and its lane there.
    #[inline]
    pub(super) fn locate_class(&self, class: PacketClassId) -> Option<(usize, usize)> {
        let mut chunks = self.0.iter().enumerate();
        chunks.find_map(|(index, paths)| Some((index, paths.classes.iter().position(|&other| other == class)?)))
    }

    /// Returns the affected routers of `class`, in no particular order, if it is tracked.
    pub(super) fn list_affected_routers(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> {
        self.locate_class(class)
            .into_iter()
            .flat_map(|(index, lane)| list_lane_routers(&self.0[index].affected_routers, lane))
    }
}

//! `avoid`: the paths that enter a set of routers and leave it again.

use super::alternatives::AlternativeGraph;
use super::measure::Triggers;
use crate::forwarding::PathForest;
use fixedbitset::FixedBitSet;
use metaroute_network::{ArcId, Network, RouterId};
use std::sync::{Arc, OnceLock};

/// Following one path costs as much as testing about this many exits.
const EXITS_PER_PATH: usize = 4;

pub(super) struct AvoidedSet {
    pub(super) is_inside: Arc<[bool]>,
    /// The arcs over which a router outside learns from one inside, each with that receiver.
    exits: Vec<(ArcId, RouterId)>,
    valley_triggers: Arc<[Triggers]>,
    alternatives: OnceLock<AlternativeGraph>,
}

impl AvoidedSet {
    pub(super) fn new(
        network: &Network,
        is_inside: Arc<[bool]>,
        members: &[RouterId],
        valley_triggers: Arc<[Triggers]>,
    ) -> Self {
        let arcs = members.iter().flat_map(|&router| network.get_incoming_arcs(router));
        let exits =
            arcs.map(|&arc| (arc ^ 1, network.get_sender(arc))).filter(|&(_, receiver)| !is_inside[receiver as usize]);
        Self { exits: exits.collect(), is_inside, valley_triggers, alternatives: OnceLock::new() }
    }

    pub(super) fn load_alternatives(&self, network: &Network) -> &AlternativeGraph {
        self.alternatives.get_or_init(|| AlternativeGraph::new(network, &self.is_inside, &self.valley_triggers))
    }

    /// Returns 1 if the path of a loaded router enters the set after its origin, and 2 if it also leaves it again.
    #[inline]
    pub(super) fn measure_path(&self, forest: &PathForest, router: RouterId) -> u8 {
        let (mut was_inside, mut has_left) = (self.is_inside[router as usize], false);
        for sender in forest.list_senders(router) {
            let is_inside = self.is_inside[sender as usize];
            if was_inside && !is_inside {
                // A path that ends inside the set can still have crossed it nearer to the origin.
                return if has_left { 2 } else { self.measure_path(forest, sender).max(1) };
            }
            (has_left, was_inside) = (has_left || (is_inside && !was_inside), is_inside);
        }
        0
    }

    /// Returns those of `routers`, which are loaded and sorted, whose path crosses the set. It may add other routers.
    pub(super) fn list_crossing_routers(&self, forest: &mut PathForest, routers: &[RouterId]) -> Vec<RouterId> {
        if routers.len() * EXITS_PER_PATH < self.exits.len() {
            return routers.iter().copied().filter(|&router| self.measure_path(forest, router) == 2).collect();
        }
        let mut crossing = FixedBitSet::new();
        for &(arc, receiver) in &self.exits {
            // The first exit after an entry has all later violations in its subtree.
            if forest.find_sender(receiver, arc).is_some_and(|sender| self.measure_path(forest, sender) == 1) {
                crossing.grow(self.is_inside.len());
                forest.visit_subtree(receiver, |router| crossing.insert(router as usize));
            }
        }
        crossing.ones().map(|router| router as RouterId).collect()
    }
}

//! `avoid`: the paths that enter a set of routers and leave it again.

use super::alternatives::AlternativeGraph;

use super::measure::{SEQUENCE_LIMIT, Triggers, advance_sequence};
use crate::forwarding::{Branches, Forwarding, LanePaths, PathForest, RouterLanes};
use crate::path::Path;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_engine::LaneMask;
use metaroute_network::{ArcId, Network, RouterId};
use std::sync::{Arc, OnceLock};

/// Following one path costs as much as testing about this many exits.
const EXITS_PER_PATH: usize = 4;

/// A longer list of routers is sorted through a bit set.
const MAX_COMPARISON_SORT_LENGTH: usize = 32;

/// Whether each router is in a set, and those that are.
pub(super) type RouterSet = (Arc<[bool]>, Arc<[RouterId]>);

/// The routers that the selector matches in the change, then those that it matches in the base if they differ. A path must
/// cross neither set. Their union would exempt paths, because a path may start or end inside a set.
pub(super) struct Avoidance(Vec<AvoidedSet>);

impl Avoidance {
    pub(super) fn new(network: &Network, sets: [RouterSet; 2], valley_triggers: &Arc<[Triggers]>) -> Self {
        let create_set =
            |(is_inside, members): RouterSet| AvoidedSet::new(network, is_inside, &members, valley_triggers.clone());
        Self(sets.into_iter().dedup().map(create_set).collect())
    }

    /// Returns, for each set, whether each router is in it.
    pub(super) fn list_sets(&self) -> impl Iterator<Item = &Arc<[bool]>> + Clone {
        self.0.iter().map(|set| &set.is_inside)
    }

    /// Returns the result of [`AvoidedSet::measure_path`] for each set.
    pub(super) fn measure_path(
        &self,
        forwarding: &Forwarding,
        forest: &PathForest,
        router: RouterId,
    ) -> impl Iterator<Item = u8> {
        self.0.iter().map(move |set| match forest.has_branches() {
            true => set.find_worst_path(forwarding, router).0 as u8,
            false => set.measure_path(forest, router),
        })
    }

    /// Returns a path from `router` that crosses a set, if any does.
    pub(super) fn trace_crossing_path(&self, forwarding: &Forwarding, router: RouterId) -> Option<Path> {
        self.0.iter().rev().map(|set| set.find_worst_path(forwarding, router)).max_by_key(|&(value, _)| value)?.1
    }

    /// Sets `routers` to those whose path crosses a set.
    pub(super) fn find_crossing_lanes(&self, paths: &mut LanePaths, routers: &mut Vec<RouterLanes>) {
        self.merge_lanes(routers, |set, routers| set.find_crossing_lanes(paths, routers));
    }

    /// Removes from `routers` the lanes in which they have, for each set, a path around it to one of `origins`.
    pub(super) fn remove_avoidable(
        &self,
        network: &Network,
        origins: impl Iterator<Item = ((RouterId, bool), LaneMask)> + Clone,
        routers: &mut Vec<RouterLanes>,
    ) {
        self.merge_lanes(routers, |set, routers| {
            set.load_alternatives(network).remove_avoidable(origins.clone(), routers)
        });
    }

    /// Sets `routers` to the union of the results of `update_routers` for each set.
    fn merge_lanes(
        &self,
        routers: &mut Vec<RouterLanes>,
        mut update_routers: impl FnMut(&AvoidedSet, &mut Vec<RouterLanes>),
    ) {
        let Some(base_set) = self.0.get(1) else { return update_routers(&self.0[0], routers) };
        let mut base_routers = routers.clone();
        update_routers(&self.0[0], routers);
        update_routers(base_set, &mut base_routers);
        let lanes = routers.drain(..).chain(base_routers).into_grouping_map().reduce(|lanes, _, other| lanes | other);
        routers.extend(lanes.into_iter().sorted_unstable());
    }

    /// Returns the union of the results of [`AvoidedSet::list_crossing_routers`].
    pub(super) fn list_crossing_routers(
        &self,
        network: &Network,
        forest: &mut PathForest,
        routers: &[RouterId],
    ) -> Vec<RouterId> {
        let lists = self.0.iter().map(|set| set.list_crossing_routers(network, forest, routers));
        lists.reduce(|left, right| left.into_iter().merge(right).dedup().collect()).unwrap_or_default()
    }
}

struct AvoidedSet {
    is_inside: Arc<[bool]>,
    members: Vec<RouterId>,
    /// The arcs over which a router outside learns from one inside, each with its receiver and sender.
    exits: Vec<(ArcId, RouterId, RouterId)>,
    valley_triggers: Arc<[Triggers]>,
    alternatives: OnceLock<AlternativeGraph>,
}

impl AvoidedSet {
    fn new(network: &Network, is_inside: Arc<[bool]>, members: &[RouterId], valley_triggers: Arc<[Triggers]>) -> Self {
        let arcs = members.iter().flat_map(|&router| network.get_incoming_arcs(router));
        let exits = arcs
            .map(|&arc| (arc.reverse(), network.get_sender(arc), network.get_receiver(arc)))
            .filter(|&(_, receiver, _)| !is_inside[receiver.index()]);
        Self {
            exits: exits.collect(),
            is_inside,
            members: members.to_vec(),
            valley_triggers,
            alternatives: OnceLock::new(),
        }
    }

    fn load_alternatives(&self, network: &Network) -> &AlternativeGraph {
        self.alternatives.get_or_init(|| AlternativeGraph::new(network, &self.is_inside, &self.valley_triggers))
    }

    /// Returns 1 if the path of a loaded router enters the set after its origin, and 2 if it also leaves it again.
    #[inline]
    fn measure_path(&self, forest: &PathForest, router: RouterId) -> u8 {
        let (mut was_inside, mut has_left, mut has_entered) = (self.is_inside[router.index()], false, false);
        let mut visited_count = usize::from(was_inside);
        for sender in forest.list_senders(router) {
            let is_inside = self.is_inside[sender.index()];
            if was_inside && !is_inside {
                if has_left || visited_count == self.members.len() {
                    return 1 + u8::from(has_left);
                }
                has_entered = true;
            }
            visited_count += usize::from(is_inside);
            (has_left, was_inside) = (has_left || (is_inside && !was_inside), is_inside);
        }
        has_entered.into()
    }

    /// Extends a result of [`Self::measure_path`] from the sender of `arc` to its receiver.
    #[inline]
    fn extend_measure(&self, network: &Network, value: u64, arc: ArcId) -> u64 {
        let [is_inside, was_inside] = [arc, arc.reverse()].map(|arc| self.is_inside[network.get_receiver(arc).index()]);
        advance_sequence(value, [is_inside && !was_inside, !is_inside])
    }

    fn find_worst_path(&self, forwarding: &Forwarding, router: RouterId) -> (u64, Option<Path>) {
        Branches::new(forwarding, router)
            .find_worst_path(|_| 0, |value, arc| self.extend_measure(forwarding.network, value, arc))
    }

    /// Sets `routers` to those whose path crosses the set.
    fn find_crossing_lanes(&self, paths: &mut LanePaths, routers: &mut Vec<RouterLanes>) {
        // The paths that are entirely inside have not entered the set.
        let origins = self.members.iter().map(|&router| (router, paths.routers[router.index()].originated));
        let mut inner: Vec<_> = origins.filter(|&(_, lanes)| lanes != 0).collect();
        if !inner.is_empty() {
            paths.add_subtrees(&mut inner, Some(&self.is_inside));
            inner.sort_unstable();
        }
        if paths.has_branches && !inner.is_empty() {
            // Another branch of such a router may have entered it.
            routers.splice(.., self.exits.iter().map(|&(arc, _, sender)| (sender, paths.get_arc_lanes(arc.reverse()))));
            paths.add_subtrees(routers, Some(&self.is_inside));
            for &(router, lanes) in &*routers {
                _ = inner.binary_search_by_key(&router, |&(router, _)| router).map(|index| inner[index].1 &= !lanes);
            }
        }
        routers.clear();
        routers.extend(self.exits.iter().map(|&(arc, receiver, sender)| {
            let inner_lanes =
                inner.binary_search_by_key(&sender, |&(router, _)| router).map_or(0, |index| inner[index].1);
            (receiver, paths.get_arc_lanes(arc) & !inner_lanes)
        }));
        paths.add_subtrees(routers, None);
    }

    /// Returns those of `routers`, which are loaded and sorted, whose path crosses the set. It may add other routers.
    fn list_crossing_routers(&self, network: &Network, forest: &mut PathForest, routers: &[RouterId]) -> Vec<RouterId> {
        if forest.has_branches() {
            let extend_value = |value, arc, ()| self.extend_measure(network, value, arc);
            forest.fold_paths(&vec![(); network.arc_count()], |_| 0, extend_value);
            return routers.iter().copied().filter(|&router| forest.get_value(router) > SEQUENCE_LIMIT).collect();
        } else if routers.len() * EXITS_PER_PATH < self.exits.len() {
            return routers.iter().copied().filter(|&router| self.measure_path(forest, router) == 2).collect();
        }
        let mut crossing = Vec::new();
        for &(arc, receiver, _) in &self.exits {
            // The first exit after an entry has all later violations in its subtree.
            if forest.find_sender(receiver, arc).is_some_and(|sender| self.measure_path(forest, sender) == 1) {
                forest.visit_subtree(receiver, |router| crossing.push(router));
            }
        }
        if crossing.len() <= MAX_COMPARISON_SORT_LENGTH {
            crossing.sort_unstable();
        } else {
            let mut set = FixedBitSet::with_capacity(self.is_inside.len());
            crossing.iter().for_each(|&router| set.insert(router.index()));
            crossing.iter_mut().zip(set.ones()).for_each(|(entry, router)| *entry = RouterId::from_index(router));
        }
        crossing
    }
}

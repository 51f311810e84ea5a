//! An IGP in which one set of arcs fails at a time. Each costs what it changes in the trees of some exits.

use super::{ExitTree, INFINITE_COST, Igp};
use crate::{ArcId, RouterId};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, OnceLock};

/// A router whose distance or next hops toward an exit a failure may change.
#[derive(Clone, Copy)]
pub struct TreeChange {
    /// An index into the exits of the [`MutableIgp`].
    pub exit_index: usize,
    pub router: RouterId,
    old_distance: u32,
    old_arc_index: u32,
}

pub struct MutableIgp {
    igp: Igp,
    exits: Vec<RouterId>,
    /// With their costs.
    failed_arcs: Vec<(ArcId, u32)>,
    /// A router may repeat. Its first entry has the intact values.
    changes: Vec<TreeChange>,
    queue: BinaryHeap<Reverse<(u32, RouterId)>>,
}

impl MutableIgp {
    /// Only the trees of the distinct `exits` may be read.
    pub fn new(base: &Igp, exits: Vec<RouterId>) -> Self {
        let igp = Self::with_max_distance(base, exits, base.max_distance);
        for &exit in &igp.exits {
            igp.igp.trees[exit.index()].get_or_init(|| Arc::new(ExitTree::clone(base.load_tree(exit))));
        }
        igp
    }

    /// Returns an IGP whose exits are the first routers of the partitions of `base`, and which has no limit on distances.
    pub fn from_partitions(base: &Igp) -> Self {
        let has_link =
            |router| base.graph.get_incoming_arcs(router).iter().any(|arc| base.costs[arc.index()] != INFINITE_COST);
        let roots = RouterId::list_first(base.trees.len())
            .filter(|&router| base.get_partition(router) == router && has_link(router));
        let mut igp = Self::with_max_distance(base, roots.collect(), INFINITE_COST - 1);
        igp.igp.costs.iter_mut().filter(|cost| **cost != INFINITE_COST).for_each(|cost| *cost = 1);
        igp.exits.iter().for_each(|&exit| _ = igp.igp.load_tree(exit));
        igp
    }

    fn with_max_distance(base: &Igp, exits: Vec<RouterId>, max_distance: u32) -> Self {
        let (graph, costs, trees) = (base.graph.clone(), base.costs.clone(), vec![OnceLock::new(); base.trees.len()]);
        let igp = Igp { graph, costs, max_distance, trees, partitions: OnceLock::new() };
        Self { igp, exits, failed_arcs: Vec::new(), changes: Vec::new(), queue: BinaryHeap::new() }
    }

    #[inline]
    pub fn igp(&self) -> &Igp {
        &self.igp
    }

    /// Returns the changes of the last failure, each with its old and its new distance.
    pub fn list_changes(&self) -> impl Iterator<Item = (TreeChange, [Option<u32>; 2])> {
        self.changes.iter().map(|&change| {
            let old = Some(change.old_distance).filter(|&distance| distance != INFINITE_COST);
            (change, [old, self.igp.load_tree(self.exits[change.exit_index]).get_distance(change.router)])
        })
    }

    /// Restores the arcs of the last call, and fails `arcs`.
    pub fn fail_arcs(&mut self, arcs: impl Iterator<Item = ArcId>) {
        let Igp { costs, trees, .. } = &mut self.igp;
        self.failed_arcs.drain(..).for_each(|(arc, cost)| costs[arc.index()] = cost);
        for changes in self.changes.chunk_by(|left, right| left.exit_index == right.exit_index) {
            let tree = get_tree_mut(&mut trees[self.exits[changes[0].exit_index].index()]);
            for &TreeChange { router, old_distance, old_arc_index, .. } in changes.iter().rev() {
                (tree.distances[router.index()], tree.arc_indexes[router.index()]) = (old_distance, old_arc_index);
            }
        }
        self.changes.clear();
        let old_costs = arcs.map(|arc| (arc, std::mem::replace(&mut costs[arc.index()], INFINITE_COST)));
        self.failed_arcs.extend(old_costs.filter(|&(_, cost)| cost != INFINITE_COST));
        if !self.failed_arcs.is_empty() {
            (0..self.exits.len()).for_each(|exit_index| self.repair_tree(exit_index));
        }
    }

    fn repair_tree(&mut self, exit_index: usize) {
        let Self { igp: Igp { graph, costs, max_distance, trees, .. }, changes, queue, .. } = self;
        let (slot, start) = (&mut trees[self.exits[exit_index].index()], changes.len());
        let get_ends = |arc: ArcId| [arc, arc.reverse()].map(|arc| graph.receivers[arc.index()]);
        let record_router = |tree: &ExitTree, router: RouterId| TreeChange {
            exit_index,
            router,
            old_distance: tree.distances[router.index()],
            old_arc_index: tree.arc_indexes[router.index()],
        };
        // Records the receiver of `arc`, if the path over it was a shortest one. Removes its distance if it was selected.
        let cut_arc = |tree: &mut ExitTree, changes: &mut Vec<_>, arc: ArcId, distance: u32| {
            let [router, _] = get_ends(arc);
            if distance != INFINITE_COST && distance == tree.distances[router.index()] {
                changes.push(record_router(tree, router));
                if graph.get_incoming_arcs(router)[tree.get_arc_index(router)] == arc {
                    tree.distances[router.index()] = INFINITE_COST;
                    return Some((router, distance));
                }
            }
            None
        };
        let tree = slot.get().expect("each exit has a tree");
        let offers = self.failed_arcs.iter().filter_map(|&(arc, cost)| {
            let [own, next] = get_ends(arc).map(|router| tree.distances[router.index()]);
            (next.saturating_add(cost) == own).then_some((arc, own))
        });
        let offers: smallvec::SmallVec<[_; 8]> = offers.collect();
        if offers.is_empty() {
            return;
        }
        let tree = get_tree_mut(slot);
        let mut stack: smallvec::SmallVec<[_; 32]> =
            offers.into_iter().filter_map(|(arc, distance)| cut_arc(tree, changes, arc, distance)).collect();
        while let Some((router, distance)) = stack.pop() {
            let arcs = graph.get_incoming_arcs(router).iter().map(|arc| arc.reverse());
            stack.extend(
                arcs.filter_map(|arc| cut_arc(tree, changes, arc, distance.saturating_add(costs[arc.index()]))),
            );
        }

        // Returns the shortest distance that a neighbor offers to `router`, with the index of the first such arc.
        let find_best_offer = |tree: &ExitTree, router| {
            let arcs =
                graph.get_incoming_arcs(router).iter().zip(0..).filter(|(arc, _)| costs[arc.index()] != INFINITE_COST);
            let offers = arcs.map(|(&arc, index)| {
                (tree.distances[get_ends(arc)[1].index()].saturating_add(costs[arc.index()]), index)
            });
            offers.min().filter(|&(distance, _)| distance <= *max_distance)
        };
        let cut_routers =
            changes[start..].iter().map(|change| change.router).filter(|&router| tree.get_distance(router).is_none());
        queue.extend(cut_routers.filter_map(|router| Some(Reverse((find_best_offer(tree, router)?.0, router)))));
        while let Some(Reverse((distance, router))) = queue.pop() {
            if tree.get_distance(router).is_some() {
                continue;
            }
            // Costs are positive, so every neighbor on a shortest path already has its distance.
            let (_, arc_index) = find_best_offer(tree, router).expect("a queued router has an offer");
            (tree.distances[router.index()], tree.arc_indexes[router.index()]) = (distance, arc_index);
            for arc in graph.get_incoming_arcs(router).iter().map(|arc| arc.reverse()) {
                let ([neighbor, _], offered) = (get_ends(arc), distance.saturating_add(costs[arc.index()]));
                if offered <= *max_distance && offered != INFINITE_COST && tree.get_distance(neighbor).is_none() {
                    queue.push(Reverse((offered, neighbor)));
                }
            }
        }
    }
}

fn get_tree_mut(slot: &mut OnceLock<Arc<ExitTree>>) -> &mut ExitTree {
    Arc::make_mut(slot.get_mut().expect("each exit has a tree"))
}

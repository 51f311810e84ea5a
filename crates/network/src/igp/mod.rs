//! The IGP of an overlay: the shortest paths from each internal router to each exit, as a link-state protocol computes them.

mod failures;

use crate::links::Graph;
use crate::{ArcId, Network, RouterId};
pub use failures::MutableIgp;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, OnceLock};

/// The cost of an arc that is down or outside the IGP, and the distance of a router that cannot reach the exit.
pub(crate) const INFINITE_COST: u32 = u32::MAX;

/// The IGP in one state of a network.
pub struct Igp {
    graph: Arc<Graph>,
    /// By arc: what its receiver pays to forward to its sender.
    costs: Vec<u32>,
    max_distance: u32,
    /// By exit. Each is computed on first use.
    trees: Vec<OnceLock<Arc<ExitTree>>>,
    /// By router: the first router that the IGP connects it to.
    partitions: OnceLock<Vec<RouterId>>,
}

/// The shortest paths to one exit.
#[derive(Clone)]
pub struct ExitTree {
    distances: Vec<u32>,
    /// By router: the index of its next hop among its incoming arcs. Of several, it is the first.
    arc_indexes: Vec<u32>,
}

impl ExitTree {
    /// Returns `None` if `router` cannot reach the exit.
    #[inline]
    pub fn get_distance(&self, router: RouterId) -> Option<u32> {
        Some(self.distances[router.index()]).filter(|&distance| distance != INFINITE_COST)
    }

    /// Returns the index in [`Network::get_incoming_arcs`] of the arc over which `router`, which is not the exit, reaches it.
    #[inline]
    pub fn get_arc_index(&self, router: RouterId) -> usize {
        self.arc_indexes[router.index()] as usize
    }

    /// Yields the routers that have another distance in `other`, which has the same routers.
    pub fn list_distance_differences(&self, other: &Self) -> impl Iterator<Item = RouterId> {
        let count = if std::ptr::eq(self, other) { 0 } else { self.distances.len() };
        RouterId::list_first(count).filter(|router| self.distances[router.index()] != other.distances[router.index()])
    }
}

impl Igp {
    /// Takes each tree from `base` that the arcs with other costs cannot affect.
    pub(crate) fn derive(network: &Network, costs: Vec<u32>, max_distance: u32, base: Option<&Arc<Self>>) -> Arc<Self> {
        let graph = network.graph.clone();
        let base = base.filter(|base| Arc::ptr_eq(&base.graph, &graph) && base.max_distance == max_distance);
        let mut igp = Self {
            graph,
            costs,
            max_distance,
            trees: vec![OnceLock::new(); network.router_count()],
            partitions: OnceLock::new(),
        };
        if let Some(base) = base {
            let changed: Vec<_> =
                network.list_arcs().filter(|arc| base.costs[arc.index()] != igp.costs[arc.index()]).collect();
            if changed.is_empty() {
                return base.clone();
            }
            let is_unaffected = |tree: &&Arc<ExitTree>| {
                !changed.iter().any(|&arc| base.is_competitive(tree, arc) || igp.is_competitive(tree, arc))
            };
            let reuse = |tree: &OnceLock<_>| {
                tree.get().filter(is_unaffected).cloned().map_or_else(OnceLock::new, OnceLock::from)
            };
            igp.trees = base.trees.iter().map(reuse).collect();
        }
        Arc::new(igp)
    }

    #[inline]
    pub fn load_tree(&self, exit: RouterId) -> &Arc<ExitTree> {
        self.trees[exit.index()].get_or_init(|| Arc::new(self.compute_tree(exit)))
    }

    /// Returns a value that is equal for two routers exactly if the IGP connects them.
    pub fn get_partition(&self, router: RouterId) -> RouterId {
        self.partitions.get_or_init(|| self.compute_partitions())[router.index()]
    }

    /// `other` must have the same routers.
    pub fn has_same_partitions(&self, other: &Self) -> bool {
        RouterId::list_first(self.trees.len()).all(|router| self.get_partition(router) == other.get_partition(router))
    }

    fn compute_partitions(&self) -> Vec<RouterId> {
        let mut partitions = vec![None; self.trees.len()];
        for first in RouterId::list_first(partitions.len()) {
            let mut stack = vec![first];
            while let Some(router) = stack.pop() {
                if partitions[router.index()].is_none() {
                    partitions[router.index()] = Some(first);
                    let arcs = self
                        .graph
                        .get_incoming_arcs(router)
                        .iter()
                        .filter(|arc| self.costs[arc.index()] != INFINITE_COST);
                    stack.extend(arcs.map(|arc| self.graph.receivers[arc.reverse().index()]));
                }
            }
        }
        partitions.into_iter().flatten().collect()
    }

    pub fn has_same_costs(&self, other: &Self) -> bool {
        (&self.costs, self.max_distance) == (&other.costs, other.max_distance)
    }

    /// Whether the path over `arc` is no longer than that of its receiver in `tree`.
    fn is_competitive(&self, tree: &ExitTree, arc: ArcId) -> bool {
        let [own, next] = [arc, arc.reverse()].map(|arc| tree.distances[self.graph.receivers[arc.index()].index()]);
        next.saturating_add(self.costs[arc.index()]) <= own.min(self.max_distance)
    }

    /// Returns the arc over which `router` forwards to `exit`, then its other arcs on a shortest path to that or to one of
    /// `tied_exits`, in tie-break order. Unless `is_multipath`, those are only the parallel ones.
    #[inline]
    pub fn find_next_arcs(
        &self,
        router: RouterId,
        (exit, tied_exits): (RouterId, &[RouterId]),
        is_multipath: bool,
    ) -> (ArcId, impl Iterator<Item = ArcId>) {
        let (arcs, index) = (self.graph.get_incoming_arcs(router), self.load_tree(exit).get_arc_index(router));
        let get_sender = |arc: ArcId| self.graph.receivers[arc.reverse().index()];
        let (selected, first_index) = (arcs[index], if is_multipath { 0 } else { index + 1 });
        let others = arcs[first_index..].iter().copied();
        let others = others.take_while(move |&arc| is_multipath || get_sender(arc) == get_sender(selected));
        let is_shortest = move |&arc: &ArcId| {
            arc != selected
                && tied_exits.iter().chain([&exit]).any(|&exit| self.is_competitive(self.load_tree(exit), arc))
        };
        (selected, others.filter(is_shortest))
    }

    #[cold]
    fn compute_tree(&self, exit: RouterId) -> ExitTree {
        let router_count = self.trees.len();
        let mut tree = ExitTree { distances: vec![INFINITE_COST; router_count], arc_indexes: vec![0; router_count] };
        tree.distances[exit.index()] = 0;
        let mut queue = BinaryHeap::from([Reverse((0u32, exit))]);
        while let Some(Reverse((distance, router))) = queue.pop() {
            if distance > tree.distances[router.index()] {
                continue;
            }
            for (index, &arc) in self.graph.get_incoming_arcs(router).iter().enumerate().rev() {
                let neighbor = self.graph.receivers[arc.reverse().index()];
                let (known, offered) =
                    (tree.distances[neighbor.index()], distance.saturating_add(self.costs[arc.reverse().index()]));
                if known.saturating_add(self.costs[arc.index()]) == distance {
                    tree.arc_indexes[router.index()] = index as u32;
                } else if offered < known && offered <= self.max_distance {
                    tree.distances[neighbor.index()] = offered;
                    queue.push(Reverse((offered, neighbor)));
                }
            }
        }
        tree
    }
}

impl std::fmt::Debug for Igp {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Igp").finish_non_exhaustive()
    }
}

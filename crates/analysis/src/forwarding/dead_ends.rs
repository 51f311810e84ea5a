//! Where packets stop although no router originates or discards them. Only routes that cross iBGP sessions allow that.
//!
//! A router can then forward to one that has a shorter match, or none. So a loop can combine several tables, and a longer match
//! can break the loop of a shorter one. Every other function of paths ends them at these routers, and so meets no cycle.

use super::{DeadEnd, Forwarding, Members};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::{ArcId, RouterId};

impl Forwarding<'_> {
    /// Returns the value for `dead_ends`, which must be empty. `changed_routers` are those at which a view differs from its table.
    pub(crate) fn compute_dead_ends(&self, changed_routers: impl Iterator<Item = RouterId>) -> Vec<DeadEnd> {
        let mut pending = self.tables.iter().flat_map(|view| view.table.deflections()).copied().collect_vec();
        pending.extend(changed_routers);
        let (mut hops, mut dead_ends) = (IndexMap::<_, Members, RandomState>::default(), Vec::new());
        while let Some(router) = pending.pop() {
            hops.entry(router).or_insert_with(|| {
                if self.find_match(router).0 == Selection::Prohibited && self.list_senders_to(router).next().is_some() {
                    dead_ends.push(DeadEnd { router, loop_arc: None });
                }
                let arcs = self.list_next_arcs(router);
                pending.extend(arcs.iter().map(|&arc| self.network.get_sender(arc)));
                arcs
            });
        }
        let get_index = |arc| hops.get_index_of(&self.network.get_sender(arc)).expect("each next hop is visited");
        let edges = hops.values().enumerate().flat_map(|(index, arcs)| arcs.iter().map(move |&arc| (index, arc)));
        let mut edges = edges.map(|(index, arc)| ([index, get_index(arc)], arc)).collect_vec();
        (0..2).for_each(|end| remove_acyclic_edges(&mut edges, end, hops.len()));
        let loops =
            edges.into_iter().map(|(_, arc)| DeadEnd { router: self.network.get_receiver(arc), loop_arc: Some(arc) });
        dead_ends.extend(loops);
        dead_ends.sort_by_key(|end| end.router);
        dead_ends.dedup_by_key(|end| end.router);
        dead_ends
    }

    pub(crate) fn with_dead_ends<'a>(&'a self, dead_ends: &'a [DeadEnd]) -> Forwarding<'a> {
        let Self { model, network, is_destination, owner, candidates, is_assigned, .. } = *self;
        let tables = self.tables.iter().copied().collect();
        Forwarding { model, network, tables, is_destination, owner, candidates, is_assigned, dead_ends }
    }

    /// Yields each arc over which a neighbor forwards to `router`.
    pub(crate) fn list_senders_to(&self, router: RouterId) -> impl Iterator<Item = ArcId> {
        let arcs = self.network.get_incoming_arcs(router).iter().map(|arc| arc.reverse());
        arcs.filter(|arc| self.list_next_arcs(self.network.get_receiver(*arc)).contains(arc))
    }

    #[inline]
    pub(crate) fn find_dead_end(&self, router: RouterId) -> Option<DeadEnd> {
        self.dead_ends.binary_search_by_key(&router, |end| end.router).ok().map(|index| self.dead_ends[index])
    }

    /// Returns whether the packets that reach `endpoint` can return to it.
    pub(crate) fn loops_at(&self, endpoint: RouterId) -> bool {
        self.find_dead_end(endpoint).is_some_and(|end| end.loop_arc.is_some())
    }

    /// Returns the arcs from `endpoint` to the first router that its packets visit twice, if they loop.
    pub(crate) fn follow_loop(&self, endpoint: RouterId) -> Vec<ArcId> {
        let find_arc = |router| self.find_dead_end(router)?.loop_arc;
        let arcs = std::iter::successors(find_arc(endpoint), |&arc| find_arc(self.network.get_sender(arc)));
        let mut visited = foldhash::HashSet::default();
        arcs.take_while(|&arc| visited.insert(arc)).collect()
    }
}

/// Yields the routers that are not the same dead end in both lists, which have the same ids. One may repeat.
pub(crate) fn list_dead_end_differences<'a>([own, others]: [&'a [DeadEnd]; 2]) -> impl Iterator<Item = RouterId> + 'a {
    let pairs = own.iter().merge_join_by(others, |left, right| left.router.cmp(&right.router));
    pairs.filter(|pair| pair.as_ref().left() != pair.as_ref().right()).map(|pair| pair.into_left().router)
}

/// Removes the `edges` whose node at the index `end` no cycle reaches (for 0), or reaches no cycle (for 1).
fn remove_acyclic_edges(edges: &mut Vec<([usize; 2], ArcId)>, end: usize, node_count: usize) {
    edges.sort_by_key(|(nodes, _)| nodes[end]);
    let mut degrees = vec![0u32; node_count];
    edges.iter().for_each(|(nodes, _)| degrees[nodes[1 - end]] += 1);
    let mut pending = degrees.iter().positions(|&degree| degree == 0).collect_vec();
    while let Some(node) = pending.pop() {
        let start = edges.partition_point(|(nodes, _)| nodes[end] < node);
        for (nodes, _) in edges[start..].iter().take_while(|(nodes, _)| nodes[end] == node) {
            degrees[nodes[1 - end]] -= 1;
            pending.extend((degrees[nodes[1 - end]] == 0).then_some(nodes[1 - end]));
        }
    }
    edges.retain(|(nodes, _)| degrees[nodes[end]] > 0);
}

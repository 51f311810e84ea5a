//! Decides whether any policy could satisfy an `avoid` without losing the route or creating a valley.

use super::measure::{SEQUENCE_LIMIT, Triggers, advance_sequence};
use crate::forwarding::Origin;
use itertools::Itertools;
use metaroute_network::{ArcId, Network, RouterId};

/// The links that are up, with each link that has no trigger contracted. A node is typically a region.
#[derive(PartialEq)]
pub(super) struct AlternativeGraph {
    /// The node of each router.
    nodes: Vec<usize>,
    /// For each node: the nodes that learn from it, with the transit triggers and the valley triggers.
    edges: Vec<Vec<(usize, [Triggers; 2])>>,
}

impl AlternativeGraph {
    pub(super) fn new(network: &Network, transit_triggers: &[Triggers], valley_triggers: &[Triggers]) -> Self {
        const UNASSIGNED: usize = usize::MAX;
        let get_triggers = |arc: ArcId| [transit_triggers[arc as usize], valley_triggers[arc as usize]];
        let is_contracted = |&&arc: &&ArcId| network.is_arc_up(arc) && get_triggers(arc) == [[false; 2]; 2];
        let (mut nodes, mut node_count) = (vec![UNASSIGNED; network.router_count()], 0);
        for start in 0..network.router_count() {
            if nodes[start] != UNASSIGNED {
                continue;
            }
            let mut stack = vec![start as RouterId];
            while let Some(router) = stack.pop() {
                if std::mem::replace(&mut nodes[router as usize], node_count) == UNASSIGNED {
                    let arcs = network.get_incoming_arcs(router).iter().filter(is_contracted);
                    stack.extend(arcs.map(|&arc| network.get_sender(arc)));
                }
            }
            node_count += 1;
        }
        let get_node = |arc| nodes[network.get_receiver(arc) as usize];
        let arcs = (0..network.arc_count() as ArcId).filter(|&arc| network.is_arc_up(arc));
        let arcs = arcs.map(|arc| (get_node(arc ^ 1), get_node(arc), get_triggers(arc)));
        let mut edges = vec![Vec::new(); node_count];
        for (sender, receiver, triggers) in arcs.filter(|(sender, receiver, _)| sender != receiver).unique() {
            edges[sender].push((receiver, triggers));
        }
        Self { nodes, edges }
    }

    /// Returns a predicate: whether a router has a path to one of `origins` with neither forbidden sequence.
    pub(super) fn find_alternatives(&self, origins: &[Origin]) -> impl Fn(RouterId) -> bool {
        // By node, then by the values of the two sequences.
        let mut is_visited = vec![[[false; 2]; 2]; self.edges.len()];
        let mut stack = origins
            .iter()
            .map(|origin| (self.nodes[origin.router as usize], 0_u64, u64::from(origin.is_upstream)))
            .collect_vec();
        while let Some((node, transit, valley)) = stack.pop() {
            if transit.max(valley) <= SEQUENCE_LIMIT
                && !std::mem::replace(&mut is_visited[node][transit as usize][valley as usize], true)
            {
                stack.extend(self.edges[node].iter().map(|&(receiver, triggers)| {
                    (receiver, advance_sequence(transit, triggers[0]), advance_sequence(valley, triggers[1]))
                }));
            }
        }
        move |router| is_visited[self.nodes[router as usize]] != [[false; 2]; 2]
    }
}

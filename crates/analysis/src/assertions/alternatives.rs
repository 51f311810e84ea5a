//! Decides whether any policy could satisfy an `avoid` without losing the route or creating a valley.

use super::measure::{SEQUENCE_LIMIT, Triggers, advance_sequence};
use crate::forwarding::RouterLanes;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_engine::LaneMask;
use metaroute_network::{Network, RouterId};
use smallvec::SmallVec;
use std::{borrow::Cow, cell::Cell, sync::OnceLock};

/// The number of nodes for which the results of searches are kept. It bounds their memory.
const HUB_COUNT: usize = 64;

/// A node, and the values of the transit and the valley sequence on a path to it.
type State = (usize, u64, u64);

/// The links that are up, with each link that has no trigger contracted. A node is typically a region.
pub(super) struct AlternativeGraph {
    /// The node of each router.
    nodes: Vec<u32>,
    /// For each node: the nodes that learn from it, with the transit triggers and the valley triggers.
    edges: Vec<Vec<(usize, [Triggers; 2])>>,
    /// For the nodes with the most edges, by the values of the two sequences: the nodes that paths from there reach.
    hubs: foldhash::HashMap<usize, [[OnceLock<FixedBitSet>; 2]; 2]>,
}

impl AlternativeGraph {
    pub(super) fn new(network: &Network, is_inside: &[bool], valley_triggers: &[Triggers]) -> Self {
        const UNASSIGNED: usize = usize::MAX;
        let (mut nodes, mut edges) = (vec![UNASSIGNED; network.router_count()], Vec::new());
        for start in 0..network.router_count() {
            if nodes[start] != UNASSIGNED {
                continue;
            }
            // Until all nodes are assigned, an edge has the id of a router.
            let (mut stack, mut node_edges) = (vec![start], Vec::new());
            nodes[start] = edges.len();
            while let Some(sender) = stack.pop() {
                for &arc in network
                    .get_incoming_arcs(RouterId::from_index(sender))
                    .iter()
                    .filter(|&&arc| network.is_arc_up(arc) && !network.is_session(arc))
                {
                    let receiver = network.get_sender(arc).index();
                    let transit_triggers =
                        [is_inside[receiver] & !is_inside[sender], is_inside[sender] & !is_inside[receiver]];
                    let triggers = [transit_triggers, valley_triggers[arc.reverse().index()]];
                    if triggers != [[false; 2]; 2] {
                        node_edges.push((receiver, triggers));
                    } else if nodes[receiver] == UNASSIGNED {
                        nodes[receiver] = edges.len();
                        stack.push(receiver);
                    }
                }
            }
            edges.push(node_edges);
        }
        for (node, edges) in edges.iter_mut().enumerate() {
            edges.iter_mut().for_each(|(receiver, _)| *receiver = nodes[*receiver]);
            edges.retain(|&(receiver, _)| receiver != node);
            edges.sort_unstable();
            edges.dedup();
        }
        let hubs = (0..edges.len()).k_largest_by_key(HUB_COUNT, |&node| edges[node].len());
        Self {
            hubs: hubs.map(|node| (node, Default::default())).collect(),
            nodes: nodes.iter().map(|&node| node as u32).collect(),
            edges,
        }
    }

    /// Removes from `routers` the lanes in which they have a path to one of `origins` with neither forbidden sequence. An
    /// origin is a router, whether its route counts as one from upstream, and its lanes.
    pub(super) fn remove_avoidable(
        &self,
        origins: impl Iterator<Item = ((RouterId, bool), LaneMask)>,
        routers: &mut Vec<RouterLanes>,
    ) {
        let (mut nodes, mut node_lanes) = (SmallVec::<[_; HUB_COUNT]>::new(), vec![0; self.edges.len()]);
        for &(router, lanes) in routers.iter() {
            let node = self.nodes[router.index()] as usize;
            if node_lanes[node] == 0 {
                nodes.push(node);
            }
            node_lanes[node] |= lanes;
        }
        let undecided = Cell::new(nodes.iter().fold(0, |lanes, &node| lanes | node_lanes[node]));
        let starts = origins.filter(|(_, lanes)| lanes & undecided.get() != 0).map(|((router, is_upstream), lanes)| {
            ((self.nodes[router.index()] as usize, 0, u64::from(is_upstream)), lanes)
        });
        let starts =
            starts.coalesce(
                |left, right| if left.0 == right.0 { Ok((left.0, left.1 | right.1)) } else { Err((left, right)) },
            );
        for (state, lanes) in starts {
            let reached =
                self.load_hub(state).map_or_else(|| Cow::Owned(self.find_reachable_nodes(state, true)), Cow::Borrowed);
            let mut remaining = 0;
            for &node in &nodes {
                node_lanes[node] &= !(lanes * LaneMask::from(reached.contains(node)));
                remaining |= node_lanes[node];
            }
            undecided.set(remaining);
            if remaining == 0 {
                return routers.clear();
            }
        }
        routers.retain_mut(|(router, lanes)| {
            *lanes &= node_lanes[self.nodes[router.index()] as usize];
            *lanes != 0
        });
    }

    /// Returns the nodes that paths from `state` reach, if its node is a hub.
    fn load_hub(&self, state @ (node, transit, valley): State) -> Option<&FixedBitSet> {
        Some(
            self.hubs.get(&node)?[transit as usize][valley as usize]
                .get_or_init(|| self.find_reachable_nodes(state, false)),
        )
    }

    fn find_reachable_nodes(&self, start: State, uses_hubs: bool) -> FixedBitSet {
        let mut stack = vec![start];
        let (mut reached, mut visited) = (FixedBitSet::with_capacity(self.edges.len()), FixedBitSet::new());
        while let Some(state @ (node, transit, valley)) = stack.pop() {
            if uses_hubs && let Some(nodes) = self.load_hub(state) {
                reached.union_with(nodes);
                continue;
            }
            visited.grow(4 * self.edges.len());
            if !visited.put(4 * node + (2 * transit + valley) as usize) {
                reached.insert(node);
                let states = self.edges[node].iter().map(|&(receiver, triggers)| {
                    (receiver, advance_sequence(transit, triggers[0]), advance_sequence(valley, triggers[1]))
                });
                stack.extend(states.filter(|&(_, transit, valley)| transit.max(valley) <= SEQUENCE_LIMIT));
            }
        }
        reached
    }
}

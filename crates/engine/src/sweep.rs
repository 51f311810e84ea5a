//! Many independent failures of one stable state. Each touches only the routes that depend on it, and is undone.

use crate::block::Block;
use crate::compile::Extensions;
use crate::graph::Graph;
use crate::simd::iterate_lanes;
use crate::{ClassId, FIRST_ARC_SLOT, LANE_COUNT, Selection, Simulation};
use itertools::Itertools;
use metaroute_network::{ArcId, LinkId, Network, RouterId};

/// Links and routers that fail together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Failure {
    pub links: Vec<LinkId>,
    pub routers: Vec<RouterId>,
}

impl Failure {
    fn list_arcs(&self, network: &Network) -> impl Iterator<Item = ArcId> {
        let router_arcs = self.routers.iter().flat_map(|&router| network.get_incoming_arcs(router)).copied();
        self.links.iter().map(|link| 2 * link).chain(router_arcs).flat_map(|arc| [arc, arc ^ 1])
    }
}

/// The stable state of some classes of a simulation under one failure at a time. It runs on the calling thread.
pub struct FailureSweeper<'a> {
    simulation: &'a Simulation,
    /// The arcs of `failure` are closed.
    graph: Graph,
    blocks: Vec<Block>,
    /// By class: its index in the lanes of all blocks.
    lane_indexes: Vec<usize>,
    failure: Failure,
}

impl<'a> FailureSweeper<'a> {
    /// Starts with no failure. The weights of all `class_ids` stay in memory.
    pub fn new(simulation: &'a Simulation, class_ids: &[ClassId]) -> Self {
        let (model, graph) = (simulation.model(), Graph::clone(&simulation.graph));
        let load_block = |class_ids: &[ClassId]| {
            let mut block = Block::new(model, &graph);
            block.load_classes(model, &graph, simulation.classes(), class_ids);
            let tables = class_ids.iter().map(|&class| Some(simulation.get_table(class).clone())).collect_vec();
            block.restore_tables(model, &graph, &tables);
            block.converge(model, &graph);
            block.take_snapshot();
            block
        };
        let blocks = class_ids.chunks(LANE_COUNT).map(load_block).collect();
        let mut lane_indexes = vec![usize::MAX; simulation.classes().len()];
        class_ids.iter().enumerate().for_each(|(index, &class)| lane_indexes[class as usize] = index);
        Self { simulation, graph, blocks, lane_indexes, failure: Failure::default() }
    }

    /// Undoes the previous failure, and converges under `failure`.
    pub fn set_failure(&mut self, failure: &Failure) {
        let (model, graph) = (&**self.simulation.model(), &mut self.graph);
        let network = model.network();
        if self.blocks.is_empty() {
            return;
        }
        self.blocks.iter_mut().for_each(|block| block.revert_changes(model));
        for arc in std::mem::replace(&mut self.failure, failure.clone()).list_arcs(network) {
            graph.set_extension(graph.get_node(network.get_receiver(arc)), arc, model.get_extension(arc));
        }
        for arc in failure.list_arcs(network) {
            let receiver = graph.get_node(network.get_receiver(arc));
            if let Some(edge) = graph.set_extension(receiver, arc, Extensions::CLOSED) {
                let slot = edge.get_slot(model.layout.slot_mask);
                self.blocks.iter_mut().for_each(|block| block.withdraw_slot(model, graph, receiver, slot));
            }
        }
        for block in &mut self.blocks {
            failure.routers.iter().for_each(|&router| block.crash_node(graph.get_node(router)));
            block.converge(model, graph);
        }
    }

    /// Returns the selection of `router` for one of the sweeper's classes.
    #[inline]
    pub fn get_selection(&self, router: RouterId, class: ClassId) -> Selection {
        let (model, index) = (self.simulation.model(), self.lane_indexes[class as usize]);
        let slot = self.blocks[index / LANE_COUNT].get_slot(model, self.graph.get_node(router), index % LANE_COUNT);
        Selection::from_slot(model.network(), router, slot)
    }

    /// Visits the selections that differ from the simulation's. Failed routers have lost all their routes.
    pub fn for_each_change(&self, mut visit: impl FnMut(RouterId, ClassId)) {
        for block in &self.blocks {
            for (node, lanes) in block.list_slot_changes(self.simulation.model()) {
                iterate_lanes(lanes).for_each(|lane| visit(self.graph.routers[node as usize], block.classes()[lane]));
            }
        }
    }

    /// Visits the routes whose path differs from the simulation's, or runs parallel to a failed link.
    pub fn for_each_path_change(&mut self, mut visit: impl FnMut(RouterId, ClassId)) {
        let (model, graph) = (self.simulation.model(), &self.graph);
        let network = model.network();
        let arcs = self.failure.links.iter().flat_map(|link| [2 * link, 2 * link + 1]);
        let parallel_slots = arcs.flat_map(|arc| {
            let (receiver, sender) = (network.get_receiver(arc), network.get_sender(arc));
            let slots = (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(receiver));
            slots
                .filter(move |&(_, &other)| other != arc && network.get_sender(other) == sender)
                .map(move |(slot, _)| (graph.get_node(receiver), slot))
        });
        let parallel_slots = parallel_slots.collect_vec();
        for block in &mut self.blocks {
            for (node, lanes) in block.list_path_changes(model, graph, &parallel_slots) {
                iterate_lanes(lanes).for_each(|lane| visit(graph.routers[node as usize], block.classes()[lane]));
            }
        }
    }

    /// Returns whether `arc` offers a route that ranks equal to the one that its receiver has selected.
    pub fn offers_equal_route(&mut self, arc: ArcId, class: ClassId) -> bool {
        let (model, graph, index) = (self.simulation.model(), &self.graph, self.lane_indexes[class as usize]);
        let node = graph.get_node(model.network().get_receiver(arc));
        graph.incoming.get_range(node).find(|&edge| graph.incoming.arcs[edge] == arc).is_some_and(|edge| {
            self.blocks[index / LANE_COUNT].find_equal_offers(model, graph, (node, edge), 1 << (index % LANE_COUNT))
                != 0
        })
    }
}

//! Many independent failures of one stable state. Each touches only the routes that depend on it, and is undone.

use crate::block::Block;
use crate::compile::Extensions;
use crate::graph::Graph;
use crate::simd::iterate_lanes;
use crate::{ClassId, LANE_COUNT, Selection, Simulation};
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteChange {
    pub router: RouterId,
    pub class: ClassId,
    pub old: Selection,
    pub new: Selection,
}

/// The stable state of one block of classes under one failure.
pub struct FailureOutcome<'a> {
    simulation: &'a Simulation,
    block: &'a Block,
}

impl FailureOutcome<'_> {
    /// The classes of the block, which are consecutive.
    pub fn classes(&self) -> &[ClassId] {
        self.block.classes()
    }

    /// Returns the selections that differ from the simulation's. Failed routers have lost all their routes.
    pub fn changes(&self) -> impl Iterator<Item = RouteChange> {
        self.block.list_slot_changes(self.simulation.model()).flat_map(move |(node, lanes)| {
            let router = self.simulation.graph.routers[node as usize];
            iterate_lanes(lanes).map(move |lane| {
                let class = self.classes()[lane];
                let old = self.simulation.get_table(class).get_selection(router);
                RouteChange { router, class, old, new: self.get_selection(router, class) }
            })
        })
    }

    /// Returns the selection of any router for one of [`Self::classes`].
    pub fn get_selection(&self, router: RouterId, class: ClassId) -> Selection {
        let model = self.simulation.model();
        let slot =
            self.block.get_slot(model, self.simulation.graph.get_node(router), (class - self.classes()[0]) as usize);
        Selection::from_slot(model.network(), router, slot)
    }
}

impl Simulation {
    /// Converges each of `failures` alone, on the calling thread. Calls `visit(failure_index, outcome)` once for each
    /// failure and block of classes in which it removes a route.
    pub fn sweep_failures(&self, failures: &[Failure], mut visit: impl FnMut(usize, &FailureOutcome)) {
        let (model, network) = (&**self.model(), self.model().network());
        let mut graph = Graph::clone(&self.graph);
        let mut block = Block::new(model, &graph);
        for class_ids in (0..self.classes().len() as ClassId).collect_vec().chunks(LANE_COUNT) {
            block.load_classes(model, &graph, self.classes(), class_ids);
            let tables = class_ids.iter().map(|&class| Some(self.get_table(class).clone())).collect_vec();
            block.restore_tables(model, &graph, &tables);
            block.converge(model, &graph);
            block.take_snapshot();
            for (index, failure) in failures.iter().enumerate() {
                for arc in failure.list_arcs(network) {
                    let receiver = graph.get_node(network.get_receiver(arc));
                    if let Some(edge) = graph.set_extension(receiver, arc, Extensions::CLOSED) {
                        block.withdraw_slot(model, &graph, receiver, edge.get_slot(model.layout.slot_mask));
                    }
                }
                failure.routers.iter().for_each(|&router| block.crash_node(graph.get_node(router)));
                block.converge(model, &graph);
                if block.has_changes() {
                    visit(index, &FailureOutcome { simulation: self, block: &block });
                    block.revert_changes(model);
                }
                for arc in failure.list_arcs(network) {
                    graph.set_extension(graph.get_node(network.get_receiver(arc)), arc, model.get_extension(arc));
                }
            }
        }
    }
}

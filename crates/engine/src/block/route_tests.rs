//! Runs the tests of selected routes on a block that has converged.

use super::Block;
use super::interpreter::Interpreter;
use crate::compile::{PredicateIndex, PrefixInputs};
use crate::graph::Graph;
use crate::simd::{LaneMask, with_simd};
use crate::table::ORIGINATED_SLOT;
use crate::{Classes, Model};
use foldhash::HashMap;
use metaroute_network::RouterId;
use metaroute_policy::DISCARD_TEST;

/// What the classes of one block determine of the tests.
pub(crate) struct RouteTester<'a> {
    model: &'a Model,
    prefixes: PrefixInputs,
    /// For each router, the lanes in which its origination is an aggregate.
    aggregate_lanes: HashMap<RouterId, LaneMask>,
}

impl<'a> RouteTester<'a> {
    pub(crate) fn new(model: &'a Model, classes: &Classes, block: &Block) -> Self {
        let (mut prefixes, mut aggregate_lanes) = (PrefixInputs::default(), HashMap::<_, LaneMask>::default());
        let signatures = block.classes().iter().map(|&class| classes.get_signature(class));
        prefixes.load_signatures(&model.route_tests.prefix_tests, &model.layout, signatures);
        for (lane, &class) in block.classes().iter().enumerate() {
            for router in model.list_aggregating_routers(classes.get_destinations(class)[0]) {
                *aggregate_lanes.entry(router).or_default() |= 1 << lane;
            }
        }
        Self { model, prefixes, aggregate_lanes }
    }

    /// Returns those of `lanes` in which the hosted `router` has a route that satisfies `predicate`.
    pub(crate) fn run_test(
        &self,
        (block, graph): (&mut Block, &Graph),
        predicate: PredicateIndex,
        (router, lanes): (RouterId, LaneMask),
    ) -> LaneMask {
        let (model, node) = (self.model, graph.get_node(router));
        let lanes = block.restore_node(model, graph, node, lanes);
        let (row, test) = (block.get_routes(model, node), &model.route_tests.tests[predicate as usize]);
        with_simd!(|simd| {
            let interpreter =
                Interpreter { prefixes: &self.prefixes, ..block.inputs.create_interpreter(simd, model, row) };
            interpreter.run_test(test, row, lanes)
        })
    }

    /// Returns those of `lanes` in which the hosted `router` discards the packets that match its route.
    pub(crate) fn find_discards(
        &self,
        (block, graph): (&mut Block, &Graph),
        router: RouterId,
        lanes: LaneMask,
    ) -> LaneMask {
        let predicate = self.model.functions.route_tests.find_predicate(DISCARD_TEST, router);
        let discarded = predicate.map_or(0, |predicate| self.run_test((block, graph), predicate, (router, lanes)));
        let Some(aggregates) = self.aggregate_lanes.get(&router) else { return discarded };
        let (node, model) = (graph.get_node(router), self.model);
        let routed = block.restore_node(model, graph, node, lanes & aggregates);
        discarded | routed & block.find_slot_lanes(model, node, ORIGINATED_SLOT)
    }

    /// Returns each router that can discard by a rule in `lanes`, with those lanes, or as the origin of an aggregate.
    pub(crate) fn list_candidates(&self, lanes: LaneMask) -> impl Iterator<Item = (RouterId, LaneMask)> {
        let routers = if lanes == 0 { &[] } else { self.model.functions.route_tests.list_routers(DISCARD_TEST) };
        routers.iter().map(move |&(router, _)| (router, lanes)).chain(self.aggregate_lanes.clone())
    }
}

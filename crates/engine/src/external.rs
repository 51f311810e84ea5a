//! Routes that another protocol has converged.

use crate::graph::Graph;
use crate::recheck::{evaluate_discards, evaluate_ties};
use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use crate::{Classes, Findings, Model, Selection, Simulation, Table};
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};
use std::sync::Arc;

impl Simulation {
    /// Holds the given routes to all destinations, without running or auditing the policy, which may be a rejected one.
    /// Nothing may then be derived from the result. `get_selection` is called for the first destination of each class.
    pub fn from_selections(model: Arc<Model>, get_selection: impl Fn(RouterId, DestinationId) -> Selection) -> Self {
        let (network, graph) =
            (model.network(), model.full_graph.get_or_init(|| Arc::new(Graph::new_unscheduled(&model))));
        let classes = Classes::new(&model, &network.list_destinations().collect_vec());
        let empty =
            Table::new(graph.format.clone(), vec![0; graph.format.bytes.len().div_ceil(8)], Findings::default());
        let build_table = |destinations: &[DestinationId]| {
            let slots = network.list_routers().filter_map(|router| match get_selection(router, destinations[0]) {
                Selection::Prohibited => None,
                Selection::Originated => Some((router, ORIGINATED_SLOT)),
                Selection::Learned(arc) => Some((
                    router,
                    FIRST_ARC_SLOT + network.get_incoming_arcs(router).iter().position(|&other| other == arc)? as u32,
                )),
            });
            let mut table = empty.apply_patch(slots.map(|(router, slot)| (router.0, slot)).collect(), Vec::new());
            table.ties = evaluate_ties(&model, destinations[0], &table);
            table.discards = evaluate_discards(&model, destinations[0], &table);
            (Arc::new(table), 0)
        };
        let results = classes.iter().map(build_table).collect();
        Self::from_results(model.clone(), graph.clone(), classes.into(), results)
    }
}

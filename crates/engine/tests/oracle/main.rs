//! Compares the engine with Dijkstra's algorithm on the reference evaluator, through its public API.
//!
//! `METAROUTE_SEED_COUNT` and `METAROUTE_FIRST_SEED` select the seeds of the property tests.

mod edit_cost;
mod edits;
mod history;
mod multipath;
mod overlay;
mod overwritten_registers;
mod pairs;
mod regressions;
mod route_changes;
mod route_rules;
mod rule_changes;
mod sessions;
mod shard_driver;
mod shards;
mod simulation;
mod sweep;

use std::sync::Arc;

use metaroute_engine::{Model, Progress, Selection, Simulation, Table};
use metaroute_network::{ArcId, DestinationId, Network, RouterId};
use metaroute_policy::Policy;
use metaroute_testing::Oracle;

const RASMARK: &str = include_str!("../../../../examples/policies/accepted/rasmark.mr");

fn create_model(policy: &Arc<Policy>, network: &Network) -> Arc<Model> {
    Arc::new(Model::new(policy.clone(), network.clone()).unwrap())
}

fn derive_model(simulation: &Simulation, policy: &Arc<Policy>, network: &Network) -> Arc<Model> {
    Arc::new(simulation.model().derive(policy.clone(), network.clone()).unwrap())
}

fn list_destinations(network: &Network) -> Vec<DestinationId> {
    network.list_destinations().collect()
}

fn converge_simulation(policy: &Arc<Policy>, network: &Network) -> Simulation {
    Simulation::converge(create_model(policy, network), &list_destinations(network), &Progress::default())
}

fn apply_network(simulation: &Simulation, network: &Network) -> Simulation {
    apply_model(simulation, create_model(simulation.model().policy(), network))
}

fn apply_model(simulation: &Simulation, model: Arc<Model>) -> Simulation {
    let destinations = list_destinations(model.network());
    simulation.apply_model(model, &destinations, &Progress::default())
}

/// Returns the arcs from `router` to the origin: none if it originates the route or has no route.
fn trace_path(network: &Network, table: &Table, router: RouterId) -> Vec<ArcId> {
    let get_arc = |router| if let Selection::Learned(arc) = table.get_selection(router) { Some(arc) } else { None };
    let arcs = std::iter::successors(get_arc(router), |&arc| get_arc(network.get_sender(arc)));
    arcs.take(network.router_count()).collect()
}

#[track_caller]
fn assert_stable_state(simulation: &Simulation) -> Oracle {
    let oracle = Oracle::solve(&simulation.model().policy().program, simulation.model().network());
    oracle.assert_selections(|router, destination| simulation.get_selection(router, destination));
    oracle.assert_totals(simulation.totals());
    let (model, network) = (simulation.model(), simulation.model().network());
    let has_parallel_arc = |arc| network.find_arcs(network.get_receiver(arc), network.get_sender(arc)).len() > 1;
    if model.multipath().is_some() || network.list_arcs().any(has_parallel_arc) {
        for (destination, ties) in network.list_destinations().zip(oracle.list_ties(&model.policy().program)) {
            assert_eq!(Vec::from_iter(simulation.find_table(destination).unwrap().list_ties()), ties);
        }
        for destinations in simulation.classes().iter() {
            assert_eq!(simulation.recheck_routes(destinations[0], 1), []);
        }
    }
    for (router, destination) in metaroute_testing::list_pairs(network) {
        let is_discarding = simulation.find_table(destination).unwrap().is_discarding(router);
        assert_eq!(
            is_discarding,
            oracle.is_discarding(&model.policy().program, router, destination),
            "{router} {destination}"
        );
    }
    assert_eq!(model.bindings().suppressions(), oracle.suppressions());
    oracle
}

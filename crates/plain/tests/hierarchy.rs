//! `hierarchy` selects the routes that ordinary path-vector reaches with its operand alone.

use std::sync::Arc;

use metaroute_engine::{Model, Progress};
use metaroute_network::{ArcId, Network};
use metaroute_plain::Options;
use metaroute_testing::{
    Oracle, TestRng, compile_policy, create_rng, for_each_seed, generate_hierarchy_network, generate_hierarchy_policies,
};
use rand::Rng;

/// Takes a link down, or turns a customer into a peer, which can change the levels of many ASes.
fn apply_random_event(rng: &mut TestRng, network: &mut Network) {
    let arc = ArcId(rng.random_range(0..network.arc_count() as u32));
    let [router, neighbor] = [network.get_receiver(arc), network.get_sender(arc)].map(|id| network.get_router_name(id));
    let event = match network.get_link_attribute(arc, "relation") != Some("internal") && rng.random() {
        true => format!("link-set {router} {neighbor} relation=peer preference=90"),
        false => format!("link-down {router} {neighbor}"),
    };
    network.apply(&event.parse().unwrap()).unwrap();
}

#[test]
fn hierarchy_changes_no_selection() {
    let (progress, mut routed_count) = (Progress::default(), 0);
    for_each_seed(150, |seed| {
        let rng = &mut create_rng(seed);
        let sources = generate_hierarchy_policies(rng, seed % 3 == 0);
        let [policy, written_out] = sources.each_ref().map(|source| Arc::new(compile_policy(source)));
        assert!(metaroute_prover::is_accepted(&policy), "{}", sources[0]);
        let router_count = rng.random_range(6..40);
        let mut network = generate_hierarchy_network(rng, router_count).parse().unwrap();
        let (model, destinations) =
            (Model::new(policy.clone(), network.clone()).unwrap(), Vec::from_iter(network.list_destinations()));
        let mut simulation = metaroute_engine::Simulation::converge(model.into(), &destinations, &progress);
        for _ in 0..4 {
            let oracle = Oracle::solve(&policy.program, &network);
            oracle.assert_ranks_rise(&policy.program);
            oracle.assert_selections(|router, destination| simulation.get_selection(router, destination));
            let model = Model::new(written_out.clone(), network.clone()).unwrap();
            let plain = metaroute_plain::Simulation::converge(model.into(), Options { seed, timeout: None }, &progress);
            oracle.assert_selections(|router, destination| plain.get_selection(router, destination));
            routed_count += oracle.compute_totals().routed_count;
            apply_random_event(rng, &mut network);
            let model = simulation.model().derive(policy.clone(), network.clone()).unwrap();
            simulation = simulation.apply_model(model.into(), &destinations, &progress);
        }
    });
    assert!(routed_count > 50_000, "{routed_count}");
}

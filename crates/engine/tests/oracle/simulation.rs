//! `Simulation` and `Table` on random policies, networks and events.

use std::sync::Arc;

use metaroute_engine::{Progress, Simulation, Totals};
use metaroute_policy::{Sources, compile};
use metaroute_testing::{
    NetworkShape, Oracle, RandomCase, Scale, Schema, create_rng, for_each_seed, generate_event, generate_network,
    list_pairs,
};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::{
    apply_model, apply_network, assert_stable_state, converge_simulation, create_model, derive_model,
    list_destinations, trace_path,
};

#[test]
fn convergence_matches_the_oracle() {
    for_each_seed(600, |seed| {
        let case = RandomCase::new(seed);
        let simulation = converge_simulation(&case.policy, &case.network);
        let oracle = assert_stable_state(&simulation);
        let totals =
            Simulation::compute_totals(simulation.model(), &list_destinations(&case.network), &Progress::default());
        assert_eq!(&totals, simulation.totals());
        for (router, destination) in list_pairs(&case.network) {
            let path = trace_path(&case.network, simulation.find_table(destination).unwrap(), router);
            assert_eq!(path, oracle.get_path(router, destination).unwrap_or_default());
        }
    });
}

#[test]
fn example_policies_match_the_oracle() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/policies/accepted");
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let policies: Vec<_> = (paths.filter(|path| path.extension().is_some_and(|extension| extension == "mr")))
        .map(|path| Arc::new(compile(&Sources::load(&path).unwrap()).unwrap()))
        .collect();
    assert!(policies.len() >= 7);
    for_each_seed(15, |seed| {
        for policy in &policies {
            let (rng, schema) = (&mut create_rng(seed), Schema::from_program(&policy.program));
            let shape = NetworkShape::generate(rng);
            let mut network = generate_network(rng, &schema, shape).parse().unwrap();
            let mut simulation = converge_simulation(policy, &network);
            for _ in 0..4 {
                assert_stable_state(&simulation);
                network.apply(&generate_event(rng, &schema, &network)).unwrap();
                simulation = apply_network(&simulation, &network);
            }
        }
    });
}

#[test]
fn totals_depend_on_neither_threads_nor_the_split_of_destinations() {
    let pools =
        [1, 2, 5].map(|thread_count| rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap());
    for_each_seed(150, |seed| {
        let mut case = RandomCase::new(seed);
        let (model, oracle) = (create_model(&case.policy, &case.network), case.solve_oracle());
        let mut destinations = list_destinations(&case.network);
        for pool in &pools {
            destinations.shuffle(&mut case.rng);
            let (first, second) = destinations.split_at(case.rng.random_range(0..destinations.len()));
            let mut totals = Totals::default();
            for slice in [first, second] {
                totals += pool.install(|| Simulation::converge(model.clone(), slice, &Progress::default())).totals();
            }
            oracle.assert_totals(&totals);
        }
    });
}

#[test]
fn reconvergence_after_events_matches_the_oracle() {
    for_each_seed(300, |seed| {
        check_transitions(seed, 8, |case, simulation| {
            if case.rng.random_bool(0.15) {
                case.reset_events();
            }
            case.apply_random_events();
            apply_network(simulation, &case.network)
        })
    });
}

#[test]
fn reconvergence_under_another_policy_matches_the_oracle() {
    for_each_seed(300, |seed| {
        check_transitions(seed, 4, |case, simulation| {
            change_policy(case);
            apply_model(simulation, derive_model(simulation, &case.policy, &case.network))
        })
    });
}

/// Each version lacks a few rules of the base.
#[test]
fn edits_of_a_route_map_match_the_oracle() {
    for_each_seed(150, |seed| {
        let mut case = RandomCase::from_scale(create_rng(seed), Scale::Bgp);
        let base = case.policy.sources.get_file_text(case.policy.body_span).to_owned();
        let mut simulation = converge_simulation(&case.policy, &case.network);
        for step in 0..4 {
            let is_kept = |line: &&str| !line.starts_with("  ") || case.rng.random_bool(0.9);
            let source = base.split_inclusive('\n').filter(is_kept).collect();
            case.edit_policy(|_| source);
            if step == 2 {
                case.apply_random_events();
            }
            simulation = apply_model(&simulation, derive_model(&simulation, &case.policy, &case.network));
            assert_ends_of_paths(&case, &assert_stable_state(&simulation));
        }
    });
}

/// The generated sets have the ends of the sequence itself, unless the policy does not read them.
fn assert_ends_of_paths(case: &RandomCase, oracle: &Oracle) {
    let (components, source) =
        (&case.policy.program.components, case.policy.sources.get_file_text(case.policy.body_span));
    let find_component = |name: &str| components.iter().position(|component| component.name == name).unwrap();
    for route in list_pairs(&case.network).filter_map(|(router, destination)| oracle.get_route(router, destination)) {
        let list_members = |name: &str| Vec::from_iter(route.weight.0[find_component(name)].list_members());
        let path = list_members("as_path");
        for (name, expected) in [("as_path first", path.first()), ("as_path last", path.last())] {
            assert!(!source.contains(name) || list_members(name).iter().eq(expected), "{name} of {route:?}");
        }
    }
}

/// Mostly makes a small edit that keeps the policy strictly monotonic, after which some classes can keep their tables.
fn change_policy(case: &mut RandomCase) {
    const REPLACEMENTS: [(&str, &str); 7] = [
        ("10.0.0.0/9", "10.128.0.0/9"),
        ("10.0.0.0/8", "10.0.0.0/9"),
        (" == ", " != "),
        (" and ", " or "),
        ("= \"s0\"", "= \"s1\""),
        ("rank = count", "rank = none"),
        ("neighbor.", "router."),
    ];
    let (pattern, replacement) = REPLACEMENTS[case.rng.random_range(0..REPLACEMENTS.len())];
    let rule = format!("deny prefix in [10.{}.0.0/10] and router.name == \"n1\"", 64 * case.rng.random_range(0..4));
    match case.rng.random_range(0..5) {
        0 => case.replace_policy(),
        1 => case.edit_policy(|source| {
            format!("{}) {{ {rule} }}", source.replace("policy random = ", "policy random = filter("))
        }),
        _ => case.edit_policy(|source| source.replacen(pattern, replacement, 1)),
    }
}

/// Checks each state that `transition` leads to, and its differences from the state before.
fn check_transitions(
    seed: u64,
    transition_count: usize,
    transition: impl Fn(&mut RandomCase, &Simulation) -> Simulation,
) {
    let mut case = RandomCase::new(seed);
    case.apply_random_events();
    let mut old = (converge_simulation(&case.policy, &case.network), case.solve_oracle());
    for _ in 0..transition_count {
        let simulation = transition(&mut case, &old.0);
        let oracle = assert_stable_state(&simulation);
        assert_differences([&old.0, &simulation], [&old.1, &oracle]);
        old = (simulation, oracle);
    }
}

fn assert_differences(simulations: [&Simulation; 2], oracles: [&Oracle; 2]) {
    let network = simulations[0].model().network();
    for destination in list_destinations(network) {
        let [Some(old_table), Some(new_table)] = simulations.map(|simulation| simulation.find_table(destination))
        else {
            continue;
        };
        let mut differences = Vec::new();
        old_table.for_each_difference(new_table, |router, old, new| differences.push((router, [old, new])));
        differences.sort_by_key(|&(router, _)| router);
        let expected = network
            .list_routers()
            .map(|router| (router, oracles.map(|oracle| oracle.get_selection(router, destination))))
            .filter(|(_, [old, new])| old != new);
        assert_eq!(differences, expected.collect::<Vec<_>>());
    }
}

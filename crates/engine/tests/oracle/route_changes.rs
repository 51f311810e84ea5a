//! No path exploration: the number of route changes for each route whose path a fault changes.
//!
//! With `METAROUTE_NETWORK=DIR` and `--nocapture`, the tests measure that generated network on 8 shards.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{ShardId, Simulation};
use metaroute_network::{Event, GeneratorOptions, Network, generate_network};
use metaroute_testing::{compile_policy, create_rng};

use crate::shard_driver::ShardDriver;
use crate::{RASMARK, apply_network, converge_simulation, list_destinations, trace_path};

/// A regression bound for generated networks. No constant holds for every network: see the last test.
const MAX_CHANGES_PER_ROUTE: f64 = 4.5;

fn count_affected_routes(simulations: [&Simulation; 2]) -> usize {
    let network = simulations[0].model().network();
    let class_pairs = list_destinations(network)
        .into_iter()
        .counts_by(|destination| simulations.map(|simulation| simulation.get_class(destination).unwrap()));
    let count_routers = |classes: [_; 2]| {
        let [old, new] = [0, 1].map(|index| simulations[index].get_table(classes[index]));
        network
            .list_routers()
            .filter(|&router| {
                old.get_selection(router) != new.get_selection(router)
                    || trace_path(network, old, router) != trace_path(network, new, router)
            })
            .count()
    };
    class_pairs.into_iter().map(|(classes, destination_count)| destination_count * count_routers(classes)).sum()
}

/// `regression_bounds` are just above the measured ratios on the default network: in one process, on 4 shards of
/// whole regions, and on 4 shards with most links between them.
#[track_caller]
fn assert_changes_per_route(max_ratio: f64, regression_bounds: [f64; 3], list_events: impl Fn(&Network) -> Vec<Event>) {
    let (network, placements, bounds) = match std::env::var_os("METAROUTE_NETWORK") {
        Some(directory) => {
            let network = Network::load(directory).unwrap();
            let placement = Placement { worker_count: 8, run_length: network.router_count().div_ceil(8) };
            (network, vec![placement], [max_ratio; 3])
        }
        None => {
            let options = GeneratorOptions { destination_count: 300, ..GeneratorOptions::SMALL };
            let placements = [options.router_count / 4, 1].map(|run_length| Placement { worker_count: 4, run_length });
            (generate_network(options).unwrap().files.parse().unwrap(), placements.to_vec(), regression_bounds)
        }
    };
    // With a factor of 0, no class restarts.
    for cost_factor in [0, 1] {
        let ratios =
            measure_changes_per_route(RASMARK, &list_events(&network), network.clone(), &placements, cost_factor);
        println!("route changes for each affected route: {ratios:.2?}");
        assert!(ratios.iter().zip(bounds).all(|(ratio, bound)| (1.0..=bound.min(max_ratio)).contains(ratio)));
    }
}

/// Assigns runs of consecutive routers to the workers in turn.
#[derive(Clone, Copy)]
struct Placement {
    worker_count: u32,
    run_length: usize,
}

/// Returns the ratio in one process, then under each of `placements`.
fn measure_changes_per_route(
    policy: &str,
    events: &[Event],
    mut network: Network,
    placements: &[Placement],
    cost_factor: usize,
) -> Vec<f64> {
    let before = converge_simulation(&Arc::new(compile_policy(policy)), &network);
    events.iter().for_each(|event| network.apply(event).unwrap());
    let after = apply_network(&before, &network);
    let count_sharded_changes = |&Placement { worker_count, run_length }| {
        let owners =
            (0..network.router_count()).map(|router| ShardId((router / run_length) as u32 % worker_count)).collect();
        let (mut driver, rng) = (ShardDriver::new(before.model().clone(), owners, worker_count), &mut create_rng(0));
        driver.cost_factors = vec![cost_factor];
        driver.converge_shards(rng);
        driver.model = after.model().clone();
        let totals = driver.converge_shards(rng);
        assert_eq!((totals.digest, totals.violation_count), (after.totals().digest, 0));
        totals.route_change_count
    };
    let affected_count = count_affected_routes([&before, &after]);
    let change_counts =
        std::iter::once(after.totals().route_change_count).chain(placements.iter().map(count_sharded_changes));
    change_counts.map(|change_count| change_count as f64 / affected_count as f64).collect()
}

#[test]
fn full_withdrawal_changes_each_route_once() {
    assert_changes_per_route(1.0, [1.0; 3], |network| {
        network.prefixes().iter().step_by(4).map(|&prefix| Event::Withdraw { prefix, router: None }).collect()
    });
}

#[test]
fn loss_of_one_origin_explores_no_paths() {
    assert_changes_per_route(MAX_CHANGES_PER_ROUTE, [2.9, 3.0, 3.4], |network| {
        let withdraw_second_origin = |destination| {
            let router = network.get_router_name(network.get_originations(destination).get(1)?.router).to_owned();
            Some(Event::Withdraw { prefix: network.get_prefix(destination), router: Some(router) })
        };
        list_destinations(network).into_iter().filter_map(withdraw_second_origin).collect()
    });
}

#[test]
fn loss_of_links_explores_no_paths() {
    assert_changes_per_route(MAX_CHANGES_PER_ROUTE, [3.1, 3.2, 3.3], |network| {
        let get_name = |router| network.get_router_name(router).to_owned();
        network
            .list_arcs()
            .step_by(50)
            .map(|arc| Event::LinkDown {
                router: get_name(network.get_receiver(arc)),
                neighbor: get_name(network.get_sender(arc)),
            })
            .collect()
    });
}

#[test]
fn loss_of_a_router_explores_no_paths() {
    let crash = Event::RouterCrash { router: "r00-core0".to_owned() };
    assert_changes_per_route(MAX_CHANGES_PER_ROUTE, [2.9, 3.0, 3.0], |_| vec![crash.clone()]);
}

/// Returns the changes for each route when `fork` loses its best link to the origin. `path_count` disjoint
/// paths lead from `fork` to `join`, each with one hop more and less delay than the last. Most routers are behind `join`.
fn measure_parallel_paths(path_count: usize) -> Vec<f64> {
    let mut links = ["origin,fork,1", "origin,backup,5", "backup,fork,5"].map(str::to_owned).to_vec();
    for hop_count in 1..=path_count {
        let routers = (0..hop_count).map(|index| format!("path{hop_count:02}-{index:02}")).collect_vec();
        links.push(format!("fork,{},{}", routers[0], 100 - 2 * hop_count));
        links.extend(routers.iter().tuple_windows().map(|(router, neighbor)| format!("{router},{neighbor},1")));
        links.push(format!("{},join,1", routers[hop_count - 1]));
    }
    links.push("join,tail0,1".to_owned());
    links.extend((0..400).map(|index| format!("tail{index},tail{},1", index + 1)));
    let routers = links.iter().flat_map(|link| link.split(',').take(2)).unique().join("\n");
    let links = format!("router,neighbor,delay_us\n{}", links.join("\n"));
    let network = Network::from_csv(&format!("name\n{routers}"), &links, "prefix,router\n10.0.0.0/8,origin").unwrap();
    let policy = "attribute link.delay_us: 1..100
        policy delay = distance(max = 10_000) { originate 0  extend add link.delay_us }";
    let event = Event::LinkDown { router: "origin".to_owned(), neighbor: "fork".to_owned() };
    measure_changes_per_route(policy, &[event], network, &[Placement { worker_count: 4, run_length: 1 }], 0)
}

/// One withdrawal, and then at most one change for each path that still exists. One process comes close to it.
#[test]
fn changes_for_each_route_are_bounded_by_its_remaining_paths() {
    for path_count in 1..=6 {
        let ratios = measure_parallel_paths(path_count);
        println!("route changes for each affected route with {path_count} paths: {ratios:.2?}");
        assert!(ratios.iter().all(|ratio| (1.0..=1.0 + path_count as f64).contains(ratio)));
    }
}

//! A cluster whose destinations are divided into planes.

use crate::{common::*, fixture::*};
use itertools::Itertools;
use std::{collections::HashSet, fs};

#[test]
fn planes_have_the_routes_of_simulate_and_a_dead_worker_affects_only_its_own() {
    let arguments: Arguments = &[&"--workers=4", &"--planes=2"];
    let cluster = TestCluster::start_with_arguments(generate_small_network(), &get_policy("rasmark"), arguments);
    let [events, prefixes, routes] =
        ["events.txt", "prefixes.txt", "routes.csv"].map(|name| cluster.network.path().join(name));
    let simulation =
        cluster.simulate_policy("rasmark", &[&"--events", &events, &"--prefixes", &prefixes, &"--routes-out", &routes]);
    assert_eq!(summarize_phases(&cluster.run_json(0, &[&"inject", &events])), summarize_phases(&simulation)[1..]);
    let read_routes = || cluster.run_command(&[&"routes", &"--prefixes", &prefixes]).stdout;
    let expected_routes = fs::read_to_string(routes).unwrap();
    itertools::assert_equal(read_routes().lines(), expected_routes.lines());

    let worker = cluster.get_node("worker-1");
    let (nodes, counterpart) = (cluster.list_nodes(), cluster.get_node("worker-3"));
    assert_eq!((&worker["plane"], &counterpart["plane"]), (&0.into(), &1.into()));
    assert_eq!(worker["router_count"], counterpart["router_count"]);
    let names = Vec::from_iter(nodes.iter().flat_map(|node| node["routers"].as_array().unwrap()));
    assert!(names.iter().all_unique() && cluster.run_json(0, &[&"status"])["router_count"] == names.len());
    kill_nodes(std::slice::from_ref(&worker));
    wait_until(|| cluster.run_command(&[&"audit", &"--json"]).parse_json()["outage"]["workers"][0] == "worker-1");
    let audit = cluster.run_json(0, &[&"audit", &"--partial"]);
    assert_eq!((&audit["is_complete"], &audit["violation_count"]), (&false.into(), &0.into()));
    let remaining_routes = read_routes();
    let remaining_rows = HashSet::<_>::from_iter(remaining_routes.lines());
    let (missing_rows, prefix_text) =
        (expected_routes.lines().filter(|row| !remaining_rows.contains(row)), fs::read_to_string(&prefixes).unwrap());
    let affected_prefixes = HashSet::<_>::from_iter(missing_rows.map(|row| row.split(',').next()));
    assert!((1..prefix_text.lines().count() * 3 / 4).contains(&affected_prefixes.len()), "{affected_prefixes:?}");

    let _worker = cluster.start_nodes(&["worker-1"]);
    wait_until(|| cluster.run_command(&[&"audit", &"--json"]).parse_json()["is_complete"] == true);
    cluster.run_json(0, &[&"inject", &"--reset"]);
    cluster.wait_for_routes("rasmark", 1);
}

//! The outcome of a rollout follows from its whole request and from the events in force.

use crate::{common::*, fixture::*};
use metaroute_network::GeneratorOptions;

fn start_small_cluster() -> TestCluster {
    let options =
        GeneratorOptions { router_count: 36, region_count: 4, destination_count: 64, ..GeneratorOptions::SMALL };
    TestCluster::start_with(generate_network_directory(options), 1)
}

#[test]
fn request_id_covers_the_base_and_the_overrides() {
    let cluster = start_small_cluster();
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    let roll_back = |options: Arguments| {
        let command: Arguments = &[&"rollback", &"1", &"--request-id=ticket", &"--allow-loss"];
        cluster.run_command(&[command, options].concat())
    };
    for _ in 0..2 {
        roll_back(&[&"--base-version=2"]).assert_status(0);
    }
    let other_options: [Arguments; 3] = [&[], &[&"--base-version=1"], &[&"--base-version=2", &"--allow=leak"]];
    for options in other_options {
        assert_contains(roll_back(options).assert_status(2).stderr, "already used for a different change");
    }
}

#[test]
fn unsafe_edit_is_rejected_even_if_its_rollout_would_be_refused() {
    let cluster = start_small_cluster();
    let policy = cluster.write_file("tie.mr", "policy tie = distance(max = 9) { originate 0 extend keep }");
    cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", "isolate region=r01")]);
    let verdict = cluster.run_json(1, &[&"rollout", &policy, &"--base-version=1"]);
    assert_eq!([&verdict["state"], &verdict["policy_name"]], ["rejected", "tie"]);
    assert!(verdict["culprit"].is_object());
    let verdict = cluster.run_json(1, &[&"rollout", &get_policy("delay-first"), &"--base-version=1"]);
    assert_eq!([&verdict["state"], &verdict["policy_name"]], ["refused", "delay_first"]);
    assert_contains(&verdict["reason"], "inject `heal` first");
}

#[test]
fn removal_of_a_column_keeps_the_other_values_that_events_set() {
    let cluster = start_small_cluster();
    let path = cluster.network.path().join("links.csv");
    let links = std::fs::read_to_string(&path).unwrap();
    let update_links = |text: &str| {
        std::fs::write(&path, text).unwrap();
        cluster.run_json(0, &[&"network", &"update", &cluster.network.path()]);
    };
    update_links(&links.replacen('\n', ",ticket\n", 1));
    let ends = links.lines().nth(1).unwrap().split(',').take(2).collect::<Vec<_>>().join(" ");
    let event = format!("link-set {ends} delay_us=4321");
    cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", &format!("{event} ticket=T42"))]);
    update_links(&links);
    assert_eq!(cluster.run_json(0, &[&"status"])["events"], serde_json::json!([event]));
}

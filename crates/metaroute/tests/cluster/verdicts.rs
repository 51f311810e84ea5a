//! Stored verdicts.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use std::fs;

#[test]
fn confirmed_verdicts_survive_a_crash_of_all_nodes_and_the_loss_of_the_leaders_disk() {
    let cluster = TestCluster::start();
    let (policy, nodes) = (get_policy("delay-first"), cluster.list_nodes());
    let assertions = cluster.write_file("intent.txt", "only-change 10.0.0.0/24");
    let commands: [(i32, Arguments); 5] = [
        (0, &[&"rollout", &policy, &"--request-id=../change 1&2?"]),
        (1, &[&"rollout", &policy, &"--expect-version=7"]),
        (1, &[&"verify", &get_policy("no-hop-count")]),
        (1, &[&"verify", &get_policy("rasmark"), &"--assertions", &assertions]),
        (0, &[&"verify", &get_policy("rasmark")]),
    ];
    let verdicts = commands.map(|(status, arguments)| (status, cluster.run_json(status, arguments)));

    kill_nodes(&nodes);
    let leader = nodes.iter().find(|node| node["is_leader"] == true).unwrap();
    fs::remove_dir_all(leader["data_dir"].as_str().unwrap()).unwrap();
    cluster.run_lifecycle("up", &[]).assert_status(0);
    for (status, expected) in verdicts {
        assert_eq!(cluster.run_json(status, &[&"verdict", &expected["request_id"].as_str().unwrap()]), expected);
    }
    assert_contains(cluster.run_json(2, &[&"verdict", &"missing"]), "no verdict has the request ID `missing`");
}

#[test]
fn verdict_is_stored_while_a_controller_is_down() {
    let cluster = TestCluster::start();
    let nodes = cluster.list_nodes();
    let follower = nodes.iter().find(|node| node["role"] == "controller" && node["is_leader"] == false).unwrap();
    signal_node(follower, Signal::KILL);
    let expected = cluster.run_command(&[&"verify", &get_policy("delay-first")]).assert_status(0).stdout;
    let request_id = expected.lines().find_map(|line| line.strip_prefix("Request ID: ")).unwrap();
    assert_eq!(cluster.run_command(&[&"verdict", &request_id]).assert_status(0).stdout, expected);
}

#[test]
fn rollout_cannot_reuse_the_request_id_of_a_dry_run() {
    let (cluster, policy) = (TestCluster::start(), get_policy("delay-first"));
    let verdict = cluster.run_json(0, &[&"verify", &policy]);
    let request_id = verdict["request_id"].as_str().unwrap();
    assert_contains(cluster.run_json(2, &[&"rollout", &policy, &"--request-id", &request_id]), "belongs to a dry run");
    assert_eq!(cluster.run_json(0, &[&"status"])["committed_version"], 1);
    assert_eq!(cluster.run_json(0, &[&"verdict", &request_id]), verdict);
}

#[test]
fn edits_of_a_large_policy_arrive_intact_and_timings_are_not_stored() {
    let cluster = TestCluster::start();
    let comments: String = (0..50_000).map(|index| format!("# comment {index}\n")).collect();
    for (version, name) in [(1, "delay-first"), (2, "rasmark")] {
        let text = format!("{comments}{}", std::fs::read_to_string(get_policy(name)).unwrap());
        let path = cluster.write_file("large.mr", &text);
        let verdict = cluster.run_json(0, &[&"verify", &path, &"--timings"]);
        assert_contains(&verdict["timings"], "worker: compare");
        assert_contains(&verdict["slice_timings"]["last_worker"], "worker-");
        let stored = cluster.run_json(0, &[&"verdict", &verdict["request_id"].as_str().unwrap()]);
        assert_eq!(stored.get("timings").or(stored.get("slice_timings")), None);
        cluster.run_json(0, &[&"rollout", &path, &"--expect-version", &version.to_string()]);
        assert!(cluster.run_json(0, &[&"history"])["versions"][0]["source"]["files"]["large.mr"] == text);
    }
}

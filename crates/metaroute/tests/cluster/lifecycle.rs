//! `cluster up` and `cluster down`.

use crate::{common::*, fixture::*};
use rustix::process::{Pid, Signal, kill_process};
use std::{fs, process::Stdio};
use tempfile::TempDir;

#[test]
fn versions_and_events_survive_a_restart() {
    let cluster = TestCluster::start();
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    let injected = cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", "isolate region=r01")]);
    let nodes = cluster.list_nodes();
    assert_eq!(nodes.iter().filter(|node| is_process_running(&node["pid"])).count(), 6);

    cluster.run_lifecycle("down", &[]).assert_status(0);
    wait_until(|| !nodes.iter().any(|node| is_process_running(&node["pid"])));
    assert_contains(&cluster.run_json(3, &[&"status"])["error"], "the cluster is unreachable");

    cluster.run_lifecycle("up", &[]).assert_status(0);
    let audit = cluster.run_json(0, &[&"audit"]);
    assert_eq!(summarize_phases(&injected), [summarize_phase(&audit)]);
    assert_eq!(audit["version"], 2);

    let output =
        cluster.run_lifecycle("up", &[&"--network", &cluster.network.path(), &"--policy", &get_policy("widest")]);
    assert_contains(output.assert_status(2).stderr, "already holds a cluster at version 2");
    assert_eq!(cluster.run_json(0, &[&"status"])["deployed_version"], 2);
}

#[test]
fn bad_input_creates_nothing() {
    let network = generate_small_network();
    let data_directory = network.path().join("cluster");
    let start_cluster = |expected_status, policy| {
        let command: Arguments = &[&"cluster", &"up", &"--data-dir", &data_directory, &"--network", &network.path()];
        run_json(expected_status, &[command, &[&"--policy", &get_policy(policy)]].concat())
    };
    assert_eq!(start_cluster(1, "no-hop-count")["state"], "rejected");
    fs::write(network.path().join("links.csv"), "router,neighbor\nmissing-1,missing-2\n").unwrap();
    assert_contains(start_cluster(2, "rasmark"), "missing-1");
    assert_contains(run_json(2, &[&"cluster", &"up", &"--data-dir", &data_directory]), "needs --network and --policy");
    assert_contains(run_json(2, &[&"status"]), "METAROUTE_CLUSTER");
    assert!(!data_directory.exists());
}

#[test]
fn output_on_a_full_disk_is_an_error_and_no_panic() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let (nodes, policy) = (cluster.list_nodes(), cluster.write_file("invalid.mr", "policy"));
    let open_full_device = || fs::File::options().write(true).open("/dev/full").unwrap();
    let commands: [Arguments; 3] = [
        &[&"cluster", &"down", &"--data-dir", &cluster.directory.path()],
        &[&"cluster", &"down", &"--data-dir", &cluster.directory.path(), &"--json"],
        &[&"check", &policy],
    ];
    for arguments in commands {
        let status = create_command(arguments).stdout(open_full_device()).stderr(open_full_device()).status().unwrap();
        assert_eq!(status.code(), Some(2));
    }
    wait_until(|| !nodes.iter().any(|node| is_process_running(&node["pid"])));
}

/// A partitioning library once replaced the handler of SIGTERM while it ran.
#[test]
fn sigterm_during_the_first_placement_stops_the_leader_cleanly() {
    let options = metaroute_network::GeneratorOptions { destination_count: 10, ..Default::default() };
    let cluster = TestCluster { network: generate_network_directory(options), directory: TempDir::new().unwrap() };
    let root = cluster.directory.path();
    metaroute_transport::create_local_cluster(root, 2, Default::default()).unwrap();
    let _workers = cluster.start_nodes(&["worker-1", "worker-2"]);
    let mut controllers = ["controller-1", "controller-2", "controller-3"].map(|id| {
        let (data_directory, log_path) = (root.join("nodes").join(id), root.join(id));
        let mut command = create_command(&[&"node", &"--id", &id, &"--config", &root, &"--data-dir", &data_directory]);
        let child = command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap();
        (log_path, scopeguard::guard(child, |mut child| _ = child.kill().and_then(|()| child.wait())))
    });
    let arguments: Arguments =
        &[&"rollout", &get_policy("rasmark"), &"--network", &cluster.network.path(), &"--cluster", &root];
    let mut rollout = create_command(arguments).stdout(Stdio::null()).spawn().unwrap();

    let is_placing = |log_path: &std::path::Path| fs::read_to_string(log_path).unwrap().contains("placing routers");
    let leader_index = loop {
        assert_eq!(rollout.try_wait().unwrap(), None, "no controller has logged the placement");
        match controllers.iter().position(|(log_path, _)| is_placing(log_path)) {
            Some(index) => break index,
            None => std::thread::sleep(std::time::Duration::from_millis(1)),
        }
    };
    let leader = &mut controllers[leader_index].1;
    kill_process(Pid::from_child(leader), Signal::TERM).unwrap();
    assert_eq!(leader.wait().unwrap().code(), Some(0));
    // In a cluster this new, the workers may not be attesters yet, so a confirmation can need all controllers.
    let _restarted = cluster.start_nodes(&[&format!("controller-{}", leader_index + 1)]);
    assert_eq!(rollout.wait().unwrap().code(), Some(0));
    cluster.wait_for_routes("rasmark", cluster.run_json(0, &[&"status"])["deployed_version"].as_u64().unwrap());
}

#[test]
fn start_after_a_restore_returns_once_the_network_has_converged() {
    let cluster = TestCluster::start();
    let backup = cluster.directory.path().join("backup");
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    assert_eq!(cluster.run_lifecycle("up", &[&"--json"]).assert_status(0).parse_json()["converged"], true);
}

#[test]
fn repeated_start_waits_for_the_workers_of_the_first() {
    let cluster = TestCluster::start();
    for _ in 0..3 {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        cluster.run_lifecycle("up", &[&"--timeout=0.001"]);
        let status = cluster.run_lifecycle("up", &[&"--json"]).assert_status(0).parse_json();
        let has_unreachable_worker = status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|node| node["role"] == "worker" && node["state"] == "unreachable");
        assert!(status["converged"] == true || has_unreachable_worker, "{status}");
    }
}

//! The runbook: failed nodes, changes of the set of workers, and clusters on several hosts.

use crate::{common::*, fixture::*};
use metaroute_transport::{NodeId, allocate_local_nodes};
use rustix::process::Signal;
use std::fs;

#[test]
fn added_and_evicted_workers_keep_the_routes() {
    let cluster = TestCluster::start();
    let report = cluster.run_json(0, &[&"cluster", &"add-worker"]);
    assert_eq!(report["id"], "worker-4");
    assert!(report["router_count"].as_u64().unwrap() > 0);
    cluster.wait_for_routes("rasmark", 1);

    let evicted = cluster.get_node("worker-4");
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-4"]);
    wait_until(|| !is_process_running(&evicted["pid"]));
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_eq!(cluster.list_nodes().len(), 6);
    cluster.wait_for_routes("rasmark", 1);
    assert_eq!(cluster.run_json(0, &[&"cluster", &"add-worker"])["id"], "worker-5");
    assert_contains(cluster.run_json(2, &[&"cluster", &"evict", &"worker-77"]), "worker-77");
}

#[test]
fn unreachable_worker_blocks_rollouts_until_it_is_marked_stopped() {
    let cluster = TestCluster::start();
    let (worker, policy) = (cluster.get_node("worker-2"), get_policy("delay-first"));
    signal_node(&worker, Signal::STOP);
    wait_until(|| cluster.get_node("worker-2")["state"] == "unreachable");
    let verdict = cluster.run_json(1, &[&"rollout", &policy, &"--timeout=5"]);
    assert_contains(&verdict["reason"], "worker-2");
    assert_contains(&verdict["reason"], "mark-stopped");
    let events = cluster.write_file("events.txt", "isolate region=r01\nwait\nheal\n");
    assert_eq!(cluster.run_json(3, &[&"inject", &events])["pending_workers"][0], "worker-2");

    cluster.run_json(0, &[&"cluster", &"mark-stopped", &"worker-2"]);
    let version = cluster.run_json(0, &[&"rollout", &policy])["version"].as_u64().unwrap();
    signal_node(&worker, Signal::CONT);
    cluster.wait_for_routes("delay-first", version);
}

#[test]
fn killed_leader_and_worker_return_with_empty_disks() {
    let cluster = TestCluster::start();
    let mut killed_nodes = cluster.list_nodes();
    killed_nodes.retain(|node| node["is_leader"] == true || node["id"] == "worker-1");
    kill_nodes(&killed_nodes);
    let version = cluster.run_json(0, &[&"rollout", &get_policy("delay-first")])["version"].as_u64().unwrap();
    killed_nodes.iter().for_each(|node| fs::remove_dir_all(node["data_dir"].as_str().unwrap()).unwrap());
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert!(cluster.list_nodes().iter().all(|node| node["state"] == "up"));
    cluster.wait_for_routes("delay-first", version);
}

/// The pause exceeds both `--timeout` and the TCP timeout between nodes.
fn assert_diff_survives_a_paused_reader(cluster: &TestCluster) {
    let policy = cluster.write_file("one-hop.mr", "policy one_hop = distance(max = 1) { originate 0  extend add 1 }");
    let expected = cluster.run_command(&[&"diff", &policy]).assert_status(0).stdout;
    assert!(expected.len() > 1 << 20, "a diff of {} bytes fits in the socket's receive buffer", expected.len());
    let mut command = create_command(&[&"diff", &policy, &"--timeout=5", &"--cluster", &cluster.directory.path()]);
    let process = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(15));
    let output = process.wait_with_output().unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(0), expected.len()));
}

/// `localhost` and `127.0.0.1` stand for two hosts; the API of the first is HTTPS.
#[test]
fn nodes_run_from_their_bundles_and_a_controller_moves() {
    let cluster = TestCluster { network: generate_small_network(), directory: tempfile::tempdir().unwrap() };
    let root = cluster.directory.path();
    let free_nodes = allocate_local_nodes(std::net::Ipv4Addr::LOCALHOST, &[NodeId::worker(1); 6], &[]).unwrap();
    let [first_port, second_port] = [0, 4].map(|index| free_nodes[index].address.replace("127.0.0.1:", "--port="));
    let start_node = |id: &str, host: &str| {
        let bundle = root.join("hosts").join(host);
        start_node(id, &bundle, &bundle.join(id))
    };
    let hosts: Arguments = &[&"--controllers=localhost,localhost,localhost", &"--workers=localhost", &first_port];
    cluster.run_lifecycle("init", hosts).assert_status(0);
    let mut layout = ["controller-1", "controller-2", "controller-3", "worker-1"].map(|id| (id, "localhost")).to_vec();
    let mut processes: Vec<_> = layout.iter().map(|(id, host)| start_node(id, host)).collect();
    let wait_for_nodes = |count| {
        wait_until(|| cluster.run_command(&[&"status"]).stdout.contains(&format!("Nodes: {count} up\n")));
    };
    wait_for_nodes(4);
    cluster.run_json(0, &[&"rollout", &get_policy("rasmark"), &"--network", &cluster.network.path()]);
    assert_contains(run_json(2, &[&"status", &"--cluster", &root.join("client")]), "no token given");
    assert_diff_survives_a_paused_reader(&cluster);

    cluster.run_lifecycle("set-host", &[&"worker-2", &"127.0.0.1", &second_port]).assert_status(0);
    assert_eq!(fs::read_dir(root.join("hosts/127.0.0.1/credentials")).unwrap().count(), 2);
    layout.push(("worker-2", "127.0.0.1"));
    processes.push(start_node("worker-2", "127.0.0.1"));
    assert!(cluster.run_json(0, &[&"cluster", &"add-worker", &"worker-2"])["router_count"].as_u64().unwrap() > 0);

    cluster.run_lifecycle("set-host", &[&"controller-1", &"127.0.0.1", &second_port]).assert_status(0);
    layout[0].1 = "127.0.0.1";
    for (id, host) in layout {
        processes.remove(0);
        processes.push(start_node(id, host));
    }
    wait_for_nodes(5);
    cluster.wait_for_routes("rasmark", 1);
}

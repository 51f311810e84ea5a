//! What reads say while workers are down.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use serde_json::json;
use std::{
    io,
    net::{Shutdown, TcpListener, TcpStream},
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

#[test]
fn reads_name_what_is_missing() {
    let cluster = TestCluster::start();
    let [first, second, third] = ["worker-1", "worker-2", "worker-3"].map(|id| cluster.get_node(id));
    let prefixes = cluster.network.path().join("prefixes.txt");
    let routes = cluster.run_json(0, &[&"routes", &"--prefixes", &prefixes]);
    let mut rows = routes["routes"].as_array().unwrap().iter();
    let row = rows.find(|row| row["router"] == first["routers"][0] && row["status"] == "routed").unwrap();
    let [router, prefix] = ["router", "prefix"].map(|field| row[field].as_str().unwrap());
    let assertions = cluster.write_file("intent.txt", &format!("reachable from name={router} to {prefix}"));
    cluster.run_json(0, &[&"assertions", &"set", &assertions]);
    assert_eq!(cluster.run_json(0, &[&"audit"])["assertions"][0]["holds"], true);
    assert_eq!(cluster.run_json(0, &[&"explain", &router, &prefix])["status"], "routed");

    kill_nodes(std::slice::from_ref(&first));
    let audit = cluster.run_json(1, &[&"audit"]);
    // An assertion is about live routers only.
    assert_eq!([&audit["is_complete"], &audit["assertions"][0]["holds"]], [false, true]);
    assert_eq!([&audit["outage"]["workers"], &audit["outage"]["routers"]], [&json!(["worker-1"]), &first["routers"]]);
    for flag in ["--partial", "--node=worker-2"] {
        let text = cluster.run_command(&[&"audit", &flag]).assert_status(0).stdout;
        assert!(text.contains(router) && !text.contains("passed"), "{text}");
    }
    assert_eq!(cluster.run_json(0, &[&"explain", &router, &prefix])["status"], "prohibited");
    wait_until(|| cluster.run_json(0, &[&"status"])["routed_count"] == audit["routed_count"]);
    let text = cluster.run_command(&[&"status"]).stdout;
    assert!(text.contains(router) && !text.contains("converged"), "{text}");

    kill_nodes(&[second, third]);
    assert_contains(cluster.run_command(&[&"audit"]).assert_status(1).stdout, "no worker hosts routes");
    assert_contains(cluster.run_json(3, &[&"routes", &"--prefixes", &prefixes]), "no worker hosts routes");
    assert_contains(cluster.run_json(3, &[&"explain", &router, &prefix]), "no worker hosts routes");
}

#[test]
fn an_event_that_violates_an_assertion_fails_the_audit() {
    let cluster = TestCluster::start();
    let router = cluster.get_node("worker-1")["routers"][0].as_str().unwrap().to_owned();
    let events = cluster.write_file("events.txt", &format!("announce 203.0.113.0/24 {router} class=customer"));
    cluster.run_json(0, &[&"inject", &events]);
    let assertions = cluster.write_file("intent.txt", &format!("reachable from name={router} to 203.0.113.0/24"));
    cluster.run_json(0, &[&"assertions", &"set", &assertions]);
    cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", "withdraw 203.0.113.0/24")]);
    assert_contains(cluster.run_command(&[&"audit"]).assert_status(1).stdout, "a stored assertion does not hold");
}

/// A paused worker delays every command. Then all nodes go silent, with their connections open, as in a power loss.
#[test]
fn commands_end_at_their_timeout_if_the_nodes_go_silent_meanwhile() {
    let cluster = &TestCluster::start();
    let (nodes, policy, prefixes) =
        (cluster.list_nodes(), get_policy("delay-first"), cluster.network.path().join("prefixes.txt"));
    let (policy, prefixes) = (policy.to_str().unwrap(), prefixes.to_str().unwrap());
    let commands: [&[&str]; 4] =
        [&["audit", "--node=worker-1"], &["audit"], &["routes", "--prefixes", prefixes], &["rollout", policy]];
    signal_node(&nodes[5], Signal::STOP);
    let results = thread::scope(|scope| {
        let threads = commands.map(|words| {
            scope.spawn(move || {
                let (start, words) = (Instant::now(), words.iter().chain(&["--timeout=8"]));
                (cluster.run_command(&Vec::from_iter(words.map(|word| word as _))), start.elapsed())
            })
        });
        thread::sleep(Duration::from_millis(2_500));
        nodes.iter().for_each(|node| signal_node(node, Signal::STOP));
        threads.map(|thread| thread.join().unwrap())
    });
    nodes.iter().for_each(|node| signal_node(node, Signal::CONT));
    for (output, duration) in results {
        assert!((7..10).contains(&duration.as_secs()), "{duration:?}: {output:?}");
        output.assert_status(3);
    }
}

/// Forwards connections from the returned address to `target`, until the returned guard is dropped.
fn start_proxy(target: String) -> (String, impl Sized) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, streams) = (listener.local_addr().unwrap().to_string(), Arc::new(Mutex::new(Some(Vec::new()))));
    let open_streams = streams.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten().map(Arc::new) {
            let mut open_streams = open_streams.lock().unwrap();
            let Some(open_streams) = open_streams.as_mut() else { continue };
            let Ok(server) = TcpStream::connect(&target).map(Arc::new) else { continue };
            for (source, destination) in [(client.clone(), server.clone()), (server, client)] {
                open_streams.push(source.clone());
                thread::spawn(move || {
                    io::copy(&mut &*source, &mut &*destination).ok();
                    destination.shutdown(Shutdown::Both).ok();
                });
            }
        }
    });
    let guard = scopeguard::guard(streams, |streams| {
        streams.lock().unwrap().take().unwrap().iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
    });
    (address, guard)
}

/// Returns the path of a configuration that reaches each controller through a proxy, and the guards of the proxies.
fn start_controller_proxies(cluster: &TestCluster) -> (PathBuf, Vec<impl Sized + use<>>) {
    let (root, controllers) = (cluster.directory.path(), cluster.list_nodes().into_iter().take(3));
    let (mut config, mut proxies) = (std::fs::read_to_string(root.join("cluster.toml")).unwrap(), Vec::new());
    for controller in controllers {
        let (address, guard) = start_proxy(controller["address"].as_str().unwrap().to_owned());
        config = config.replace(&controller["address"].to_string(), &format!("{address:?}"));
        proxies.push(guard);
    }
    (cluster.write_file("proxied.toml", &config), proxies)
}

#[test]
fn routes_are_read_through_the_next_leader_once_the_workers_lose_this_one() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let old_worker = cluster.get_node("worker-1");
    kill_nodes(std::slice::from_ref(&old_worker));
    assert_routes_are_read_after_connection_loss(&cluster, &old_worker);
}

/// With this heartbeat interval, the last periodic reports of the followers predate the worker's connections.
#[test]
fn routes_are_read_through_the_next_leader_if_the_worker_has_just_connected() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let nodes = cluster.list_nodes();
    kill_nodes(&nodes);
    let mut config = metaroute_transport::ClusterConfig::load(cluster.directory.path()).unwrap();
    config.settings.heartbeat_interval_ms = 1_000;
    config.save().unwrap();
    let _controllers = cluster.start_nodes(&["controller-1", "controller-2", "controller-3"]);
    wait_until(|| cluster.list_nodes()[..3].iter().all(|node| node["state"] == "up"));
    assert_routes_are_read_after_connection_loss(&cluster, &nodes[3]);
}

/// Starts worker-1 in place of the stopped `old_worker`, and cuts its connection to the leader between two reads.
fn assert_routes_are_read_after_connection_loss(cluster: &TestCluster, old_worker: &serde_json::Value) {
    let (config_path, mut proxies) = start_controller_proxies(cluster);
    let _worker = start_node("worker-1", &config_path, &cluster.directory.path().join("nodes/worker-1"));
    wait_until(|| {
        let worker = cluster.get_node("worker-1");
        worker["state"] == "up" && worker["pid"] != old_worker["pid"]
    });
    let read_routes = || cluster.run_json(0, &[&"routes", &"--prefixes", &cluster.network.path().join("prefixes.txt")]);
    let expected = read_routes();
    drop(proxies.remove(cluster.list_nodes().iter().position(|node| node["is_leader"] == true).unwrap()));
    assert!(read_routes() == expected);
}

#[test]
fn worker_that_shuts_down_without_a_leader_counts_as_stopped() {
    assert_shutdown_without_leader_is_recorded(2, |_| {});
}

#[test]
fn shutdown_counts_after_a_later_process_of_the_worker_has_connected() {
    assert_shutdown_without_leader_is_recorded(2, |cluster| {
        let _worker = cluster.start_nodes(&["worker-3"]);
        let audit: Arguments = &[&"audit", &"--node=worker-3", &"--json"];
        wait_until(|| cluster.run_command(audit).parse_json()["is_version_confirmed"] == true);
    });
}

#[test]
fn shutdown_of_a_worker_survives_a_restart_of_all_controllers() {
    assert_shutdown_without_leader_is_recorded(3, |cluster| {
        let paths = [1, 2, 3]
            .map(|number| cluster.directory.path().join(format!("nodes/controller-{number}/worker-shutdowns.json")));
        wait_until(|| paths.iter().any(|path| path.exists()));
    });
}

/// Two controllers, with the leader, are down during the shutdown. With a `restart_count` of 3, the third stops after it.
fn assert_shutdown_without_leader_is_recorded(restart_count: usize, after_shutdown: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::start();
    let (mut nodes, worker) = (cluster.list_nodes(), cluster.get_node("worker-3"));
    nodes[..3].sort_by_key(|node| node["is_leader"] != true);
    kill_nodes(&nodes[..2]);
    signal_node(&worker, Signal::TERM);
    wait_until(|| !is_process_running(&worker["pid"]));
    after_shutdown(&cluster);
    kill_nodes(&nodes[2..restart_count]);
    // A leader can inspect the data directory only of a worker on its own machine.
    let root = cluster.directory.path();
    std::fs::rename(root.join("nodes/worker-3"), root.join("remote-worker")).unwrap();
    let _controllers =
        cluster.start_nodes(&Vec::from_iter(nodes[..restart_count].iter().map(|node| node["id"].as_str().unwrap())));
    let get_state = || cluster.get_node("worker-3")["state"].clone();
    wait_until(|| ["stopped", "unreachable"].contains(&get_state().as_str().unwrap()));
    assert_eq!(get_state(), "stopped");
    assert_eq!(cluster.run_json(0, &[&"rollout", &get_policy("delay-first")])["state"], "deployed");
}

#[test]
fn follower_tells_the_leader_of_a_shutdown_that_it_missed() {
    let cluster = TestCluster::start();
    let (root, old_worker) = (cluster.directory.path(), cluster.get_node("worker-3"));
    let (config_path, mut proxies) = start_controller_proxies(&cluster);
    kill_nodes(std::slice::from_ref(&old_worker));
    wait_until(|| cluster.get_node("worker-3")["state"] == "stopped");
    std::fs::rename(root.join("nodes/worker-3"), root.join("remote-worker")).unwrap();
    let _worker = start_node("worker-3", &config_path, &root.join("remote-worker"));
    wait_until(|| cluster.get_node("worker-3")["state"] == "up");
    let worker = cluster.get_node("worker-3");
    drop(proxies.remove(cluster.list_nodes().iter().position(|node| node["is_leader"] == true).unwrap()));
    signal_node(&worker, Signal::TERM);
    wait_until(|| cluster.get_node("worker-3")["state"] == "stopped");
}

#[test]
fn worker_that_starts_without_a_quorum_is_confirmed_only_while_its_peer_runs() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let nodes = cluster.list_nodes();
    // The controllers go first, so that they cannot mark the directory of worker-1.
    nodes[..4].chunks(3).for_each(kill_nodes);
    let _worker = cluster.start_nodes(&["worker-1"]);
    let audit: Arguments = &[&"audit", &"--node=worker-1", &"--json"];
    wait_until(|| cluster.run_command(audit).parse_json()["is_version_confirmed"] == true);
    kill_nodes(&nodes[4..]);
    wait_until(|| cluster.run_command(audit).parse_json()["is_version_confirmed"] == false);
    cluster.run_command(audit).assert_status(1);
}

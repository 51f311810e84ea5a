//! Workers that are added, evicted, moved or standing by.

use crate::{common::*, fixture::*};
use std::{fs, process::Stdio};
use tempfile::TempDir;

#[test]
fn add_worker_skips_an_id_that_was_evicted_through_the_api() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let (controller, token) =
        (cluster.get_node("controller-1"), cluster.directory.path().join("credentials/admin.token"));
    assert_eq!(send_request(&controller, &token, "POST /v1/workers", r#"{"id": "worker-1", "action": "evict"}"#), 200);
    assert_eq!(cluster.run_json(0, &[&"cluster", &"add-worker"])["id"], "worker-3");
}

#[test]
fn reads_fail_while_only_standby_workers_are_up() {
    let cluster = TestCluster { network: TempDir::new().unwrap(), directory: TempDir::new().unwrap() };
    write_file(&cluster.network, "routers.csv", "name\na\nb\n");
    write_file(&cluster.network, "links.csv", "router,neighbor\na,b\n");
    write_file(&cluster.network, "destinations.csv", "prefix,router\n10.0.0.0/24,a\n");
    let policy = cluster.write_file("hops.mr", "policy hops = distance(max = 9) { originate 0  extend add 1 }");
    let arguments: Arguments = &[&"--network", &cluster.network.path(), &"--policy", &policy, &"--workers=3"];
    cluster.run_lifecycle("up", arguments).assert_status(0);
    let list_hosts = || Vec::from_iter(cluster.list_nodes().into_iter().filter(|node| node["routers"][0].is_string()));
    kill_nodes(&list_hosts());
    wait_until(|| list_hosts().iter().all(|node| node["state"] == "stopped"));
    let standby = cluster.list_nodes().into_iter().rfind(|node| node["state"] == "up").unwrap();
    let (prefixes, standby_id) = (cluster.write_file("prefixes.txt", "10.0.0.0/24\n"), standby["id"].as_str().unwrap());
    assert_contains(cluster.run_json(3, &[&"routes", &"--prefixes", &prefixes]), "no worker hosts routes");
    assert_contains(
        cluster.run_json(2, &[&"routes", &"--prefixes", &prefixes, &"--node", &standby_id]),
        "hosts no routers: it is a standby",
    );
    assert_contains(cluster.run_command(&[&"audit", &"--partial"]).assert_status(1).stdout, "no worker hosts routes");
}

#[test]
fn set_host_removes_the_key_from_the_bundle_of_the_old_host() {
    let directory = TempDir::new().unwrap();
    let (root, hosts) = (directory.path(), ["--controllers=127.0.0.1,127.0.0.2,127.0.0.3", "--workers=127.0.0.2"]);
    run_json(0, &[&"cluster", &"init", &"--data-dir", &root, &hosts[0], &hosts[1]]);
    for (id, expected) in [("controller-2", &["ca.pem", "worker-1.pem"][..]), ("worker-1", &["ca.pem"])] {
        run_json(0, &[&"cluster", &"set-host", &id, &"127.0.0.4", &"--data-dir", &root]);
        let entries = fs::read_dir(root.join("hosts/127.0.0.2/credentials")).unwrap();
        let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
        names.sort();
        assert_eq!(names, expected);
    }
}

#[test]
fn init_keeps_the_credentials_of_a_cluster_whose_configuration_is_missing() {
    let directory = TempDir::new().unwrap();
    let (root, hosts) = (directory.path(), ["--controllers=127.0.0.1,127.0.0.2,127.0.0.3", "--workers=127.0.0.2"]);
    let command: Arguments = &[&"cluster", &"init", &"--data-dir", &root, &hosts[0], &hosts[1]];
    run_json(0, command);
    let read_secrets = || ["ca.key", "admin.token"].map(|name| fs::read(root.join("credentials").join(name)).unwrap());
    let expected = read_secrets();
    fs::remove_file(root.join("cluster.toml")).unwrap();
    assert_contains(run_json(2, command), "has the keys of a cluster");
    assert_eq!(read_secrets(), expected);
}

#[test]
fn up_waits_for_the_cluster_directory_only_until_its_timeout() {
    let directory = TempDir::new().unwrap();
    metaroute_transport::create_local_cluster(directory.path(), 1, Default::default()).unwrap();
    let lock = fs::File::open(&directory).unwrap();
    lock.lock().unwrap();
    let mut command = create_command(&[&"cluster", &"up", &"--timeout=1", &"--data-dir", &directory.path()]);
    let mut client = scopeguard::guard(command.stderr(Stdio::piped()).spawn().unwrap(), |mut child| _ = child.kill());
    wait_until(|| client.try_wait().unwrap().is_some());
    assert_eq!(client.wait().unwrap().code(), Some(3));
    assert_contains(std::io::read_to_string(client.stderr.take().unwrap()).unwrap(), "another command held its lock");
}

#[test]
fn evict_moves_no_router_to_a_stopped_worker() {
    let cluster = TestCluster::start();
    let worker = cluster.get_node("worker-2");
    signal_node(&worker, rustix::process::Signal::TERM);
    wait_until(|| cluster.get_node("worker-2")["state"] == "stopped");
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-3"]);
    assert_eq!(cluster.get_node("worker-2")["routers"], worker["routers"]);
}

#[test]
fn add_worker_waits_for_a_leader_before_it_locks_the_cluster_directory() {
    let directory = TempDir::new().unwrap();
    metaroute_transport::create_local_cluster(directory.path(), 1, Default::default()).unwrap();
    let lock = fs::File::open(&directory).unwrap();
    lock.lock().unwrap();
    let report = run_json(3, &[&"cluster", &"add-worker", &"--timeout=1", &"--cluster", &directory.path()]);
    assert_contains(report, "no controller is the leader");
}

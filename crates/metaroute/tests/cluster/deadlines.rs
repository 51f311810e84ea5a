//! A command has one deadline, however many requests it sends and whichever nodes restart.

use crate::{common::*, fixture::*};
use metaroute_network::GeneratorOptions;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{
    fs::{self, File},
    net::TcpStream,
    path::PathBuf,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];

/// Starts a cluster and stops its only worker, so that no dry run ends.
fn start_without_workers() -> TestCluster {
    let options =
        GeneratorOptions { router_count: 20, region_count: 2, destination_count: 20, ..GeneratorOptions::SMALL };
    let cluster = TestCluster::start_with(generate_network_directory(options), 1);
    signal_node(&cluster.get_node("worker-1"), Signal::TERM);
    wait_until(|| cluster.get_node("worker-1")["state"] == "stopped");
    cluster
}

fn submit_rollout(cluster: &TestCluster, timeout: &str) {
    submit_change(cluster, &[&"rollout", &get_policy("delay-first"), &timeout]);
}

/// Submits the rollout `job-1` with the command `arguments`, and kills its client.
fn submit_change(cluster: &TestCluster, arguments: Arguments) {
    let mut command = create_command(arguments);
    command.args(["--request-id=job-1", "--cluster"]).arg(cluster.directory.path());
    let mut client = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| cluster.run_json(0, &[&"status"])["rollouts"][0].is_object());
    client.kill().unwrap();
    client.wait().unwrap();
}

#[test]
fn a_joined_rollout_ends_at_its_own_timeout() {
    let cluster = start_without_workers();
    submit_rollout(&cluster, "--timeout=60");
    let report = cluster.run_json(3, &[&"rollout", &get_policy("delay-first"), &"--request-id=job-1", &"--timeout=2"]);
    assert_contains(report, "The outcome is not known");
    assert_eq!(cluster.run_json(0, &[&"status"])["rollouts"][0]["request_id"], "job-1");
}

#[test]
fn the_timeout_of_a_rollout_continues_while_all_controllers_restart() {
    let (cluster, timeout) = (start_without_workers(), Duration::from_secs(15));
    submit_rollout(&cluster, "--timeout=15");
    let start = Instant::now();
    // The followers apply the submission with the next heartbeat.
    thread::sleep(timeout / 3);
    kill_nodes(&cluster.list_nodes()[..3]);
    thread::sleep(timeout.saturating_sub(start.elapsed()));
    let (restart_time, _controllers) = (Instant::now(), cluster.start_nodes(&CONTROLLERS));
    wait_until(|| cluster.run_command(&[&"verdict", &"job-1"]).status == 1);
    assert!(restart_time.elapsed() < timeout, "refused {:?} after the restart", restart_time.elapsed());
}

/// Sends `request`, such as `GET /v1/status`, without the deadline of a command. Returns the status and the body.
fn fetch_response(cluster: &TestCluster, node: &Value, request: &str, body: &str) -> (u16, String) {
    let (method, path) = request.split_once(' ').unwrap();
    let token = fs::read_to_string(cluster.directory.path().join("credentials/admin.token")).unwrap();
    let request = ureq::request(method, &(node["api_url"].as_str().unwrap().to_owned() + path))
        .set("Authorization", &format!("Bearer {}", token.trim()))
        .timeout(Duration::from_secs(120));
    let response = ureq::OrAnyStatus::or_any_status(request.send_string(body)).unwrap();
    (response.status(), response.into_string().unwrap())
}

#[test]
fn the_server_ends_a_joined_rollout_at_the_timeout_of_the_request() {
    let cluster = start_without_workers();
    let controller = cluster.get_node("controller-1");
    submit_change(&cluster, &[&"rollback", &"1", &"--timeout=600"]);
    let request = json!({"rollback_version": 1, "request_id": "job-1", "timeout": 1});
    wait_until(|| {
        let (status, body) = fetch_response(&cluster, &controller, "POST /v1/rollouts", &request.to_string());
        assert!([503, 504].contains(&status), "{status}: {body}");
        status == 504 && body.contains("a change may still take effect")
    });
}

#[test]
fn the_server_ends_a_write_without_a_timeout_if_the_disks_stall() {
    let cluster = start_without_workers();
    let (root, nodes) = (cluster.directory.path(), cluster.list_nodes());
    let (library, delay_path) = (root.join("slow_fsync.so"), root.join("fsync-delay"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(get_repository_path("faults/slow_fsync.c"));
    assert!(compiler.status().unwrap().success());
    kill_nodes(&nodes[..3]);
    let config = fs::read_to_string(root.join("cluster.toml")).unwrap();
    let config = config.replace("failure_timeout_ms = 4000", "failure_timeout_ms = 500");
    let config_path = cluster.write_file("short-timeout.toml", &config);
    let _controllers = CONTROLLERS.map(|id| {
        let mut command = create_command(&[&"node", &"--id", &id, &"--config", &config_path, &"--data-dir"]);
        command.arg(root.join("nodes").join(id)).env("LD_PRELOAD", &library).env("FSYNC_DELAY_PATH", &delay_path);
        let child = command.stderr(Stdio::null()).spawn().unwrap();
        scopeguard::guard(child, |mut child| _ = child.kill().and_then(|()| child.wait()))
    });
    // An election ends an attempt with another error.
    wait_until(|| {
        cluster.run_json(0, &[&"status"]);
        File::create(&delay_path).unwrap().set_len(20_000).unwrap();
        let (status, body) = fetch_response(&cluster, &nodes[0], "DELETE /v1/assertions", "");
        fs::remove_file(&delay_path).unwrap();
        eprintln!("{status}: {body}");
        status == 503 && body.contains("the leader did not finish within 10s")
    });
}

#[test]
fn the_file_of_the_ages_gets_its_name_only_after_its_fsync() {
    let cluster = start_without_workers();
    let root = cluster.directory.path();
    let [library, link, directory] = ["stall_fsync.so", "stall", "nodes/controller-1"].map(|name| root.join(name));
    let source = get_repository_path("crates/metaroute/tests/cluster/stall_fsync.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).status().unwrap().success());
    kill_nodes(&[cluster.get_node("controller-1")]);
    let mut command = create_command(&[&"node", &"--id=controller-1", &"--config", &root, &"--data-dir", &directory]);
    command.env("LD_PRELOAD", &library).env("FSYNC_STALL_LINK", &link).stderr(Stdio::null());
    let child = scopeguard::guard(command.spawn().unwrap(), |mut child| _ = child.kill().and_then(|()| child.wait()));
    wait_until(|| cluster.list_nodes().iter().any(|node| node["pid"] == child.id() && node["state"] == "up"));

    std::os::unix::fs::symlink("controller-1/.tmp", &link).unwrap();
    submit_change(&cluster, &[&"rollback", &"1", &"--timeout=600"]);
    let has_age = |path: PathBuf| fs::read_to_string(path).is_ok_and(|text| text.contains("job-1"));
    wait_until(|| fs::read_dir(&directory).unwrap().any(|entry| has_age(entry.unwrap().path())));
    // Without the fsync, the rename follows within this time.
    thread::sleep(Duration::from_millis(500));
    assert!(!has_age(directory.join("rollout-ages.json")), "the file was renamed before its fsync");
    fs::remove_file(link).unwrap();
    wait_until(|| has_age(directory.join("rollout-ages.json")));
}

/// Submits a rollout with a timeout of 600 s and kills the controllers. Returns the nodes and the files of the ages.
fn simulate_long_reboot(cluster: &TestCluster) -> (Vec<Value>, [PathBuf; 3]) {
    submit_change(cluster, &[&"rollback", &"1", &"--timeout=600"]);
    let paths = CONTROLLERS.map(|id| cluster.directory.path().join(format!("nodes/{id}/rollout-ages.json")));
    wait_until(|| paths.iter().all(|path| fs::read_to_string(path).is_ok_and(|text| text.contains("job-1"))));
    let nodes = cluster.list_nodes();
    kill_nodes(&nodes[..3]);
    // Each file now says that it was written an hour ago, before a reboot.
    for path in &paths {
        let mut ages: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        ages["clocks"]["uptime"][0] = "previous boot".into();
        let seconds = &mut ages["clocks"]["wall_time"]["secs_since_epoch"];
        *seconds = (seconds.as_u64().unwrap() - 3600).into();
        fs::write(path, ages.to_string()).unwrap();
    }
    (nodes, paths)
}

#[test]
fn a_rollout_is_refused_if_only_one_clock_measured_its_expiry_during_a_reboot() {
    let cluster = start_without_workers();
    let (_, paths) = simulate_long_reboot(&cluster);
    paths[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    let _nodes = cluster.start_nodes(&["worker-1", "controller-1", "controller-2", "controller-3"]);
    wait_until(|| cluster.run_json(0, &[&"status"])["rollouts"] == json!([]));
    let verdict = cluster.run_command(&[&"verdict", &"job-1", &"--json"]).parse_json();
    assert_contains(&verdict["reason"], "passed before this leader took the rollout");
}

#[test]
fn a_rollout_that_expired_during_a_reboot_of_all_controllers_is_refused() {
    let cluster = start_without_workers();
    let (nodes, paths) = simulate_long_reboot(&cluster);
    // Two clocks remain. One is that of a controller that finds the rollout in its log only after the election.
    fs::remove_file(&paths[1]).and_then(|()| fs::remove_file(cluster.get_database_path("controller-3"))).unwrap();
    let _first_nodes = cluster.start_nodes(&["worker-1", "controller-1", "controller-3"]);
    wait_until(|| [0, 2].iter().all(|&index| TcpStream::connect(nodes[index]["address"].as_str().unwrap()).is_ok()));
    let _last_node = cluster.start_nodes(&["controller-2"]);
    wait_until(|| cluster.run_json(0, &[&"status"])["rollouts"] == json!([]));
    let verdict = cluster.run_json(1, &[&"verdict", &"job-1"]);
    assert_contains(&verdict["reason"], "the timeout of");
    assert_contains(&verdict["reason"], "passed before this leader took the rollout");
}

#[test]
fn a_controller_that_missed_a_submission_adopts_its_age() {
    // With a controller down, a write needs a running worker as its attester. The paused one delays the rollout.
    let cluster = TestCluster::start();
    signal_node(&cluster.get_node("worker-3"), Signal::STOP);
    kill_nodes(&[cluster.get_node("controller-3")]);
    submit_rollout(&cluster, "--timeout=600");
    thread::sleep(Duration::from_secs(4));
    let _controller = cluster.start_nodes(&["controller-3"]);
    let read_age = || {
        let bytes = fs::read(cluster.directory.path().join("nodes/controller-3/rollout-ages.json")).ok()?;
        serde_json::from_slice::<serde_json::Value>(&bytes).ok()?["ages"]["job-1"]["age"]["secs"].as_u64()
    };
    wait_until(|| read_age() >= Some(3));
}

#[test]
fn the_requests_of_a_command_share_its_timeout() {
    let cluster = start_without_workers();
    let assertions = cluster.write_file("intent.txt", "max hops 99\n");
    kill_nodes(&cluster.list_nodes()[..2]);
    let start = Instant::now();
    thread::scope(|scope| {
        let client = scope.spawn(|| cluster.run_command(&[&"assertions", &"set", &assertions, &"--timeout=20"]));
        thread::sleep(Duration::from_secs(10));
        let _controllers = cluster.start_nodes(&CONTROLLERS[..2]);
        let output = client.join().unwrap();
        assert!((15..30).contains(&start.elapsed().as_secs()), "{:?}: {output:?}", start.elapsed());
    });
}

#[test]
fn a_phase_converges_after_its_rollout_times_out() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let router = cluster.get_node("worker-1")["routers"][0].as_str().unwrap().to_owned();
    let events = format!("rollout {}\nrouter-crash {router}\n", get_policy("delay-first").display());
    signal_node(&cluster.get_node("worker-2"), Signal::STOP);
    wait_until(|| cluster.get_node("worker-2")["state"] == "unreachable");
    let report = cluster.run_json(3, &[&"inject", &cluster.write_file("events.txt", &events), &"--timeout=5"]);
    assert_eq!(report["rollouts"][0]["state"], "refused");
    assert_eq!(report["phases"][0]["converged"], true);
    assert_eq!(report["pending_workers"], serde_json::json!(["worker-2"]));
}

#[test]
fn the_timeout_covers_the_wait_for_the_cluster_directory() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let commands: [Arguments; 2] = [&[&"cluster", &"add-worker"], &[&"cluster", &"evict", &"worker-2"]];
    let lock = File::open(cluster.directory.path()).unwrap();
    lock.lock().unwrap();
    for command in commands {
        let mut command = create_command(command);
        command.args(["--timeout=5", "--cluster"]).arg(cluster.directory.path());
        let mut client = command.stderr(Stdio::piped()).spawn().unwrap();
        let start = Instant::now();
        wait_until(|| client.try_wait().unwrap().is_some() || start.elapsed() > Duration::from_secs(15));
        client.kill().unwrap();
        let output = client.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(3));
        assert_contains(String::from_utf8_lossy(&output.stderr), "another command held its lock");
    }
}

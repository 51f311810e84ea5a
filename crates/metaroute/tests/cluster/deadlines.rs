//! A command has one deadline, however many requests it sends and whichever nodes restart.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use std::{
    fs::File,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];

/// Starts a cluster and stops its only worker, so that no dry run ends.
fn start_without_workers() -> TestCluster {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    signal_node(&cluster.get_node("worker-1"), Signal::TERM);
    wait_until(|| cluster.get_node("worker-1")["state"] == "stopped");
    cluster
}

/// Submits the rollout `job-1`, and kills its client.
fn submit_rollout(cluster: &TestCluster, timeout: &str) {
    let mut command = create_command(&[&"rollout", &get_policy("delay-first"), &"--request-id=job-1", &timeout]);
    let mut client = command.arg("--cluster").arg(cluster.directory.path()).stdout(Stdio::null()).spawn().unwrap();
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

#[test]
fn a_controller_that_missed_a_submission_adopts_its_age() {
    // With a controller down, a write needs a running worker as its witness. The paused one delays the rollout.
    let cluster = TestCluster::start();
    signal_node(&cluster.get_node("worker-3"), Signal::STOP);
    kill_nodes(&[cluster.get_node("controller-3")]);
    submit_rollout(&cluster, "--timeout=600");
    thread::sleep(Duration::from_secs(4));
    let _controller = cluster.start_nodes(&["controller-3"]);
    let read_age = || {
        let bytes = std::fs::read(cluster.directory.path().join("nodes/controller-3/rollout-ages.json")).ok()?;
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

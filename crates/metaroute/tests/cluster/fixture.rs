//! A cluster on the small generated network, stopped on drop.

use crate::common::{
    Arguments, CommandOutput, create_command, generate_small_network, get_policy, run_command, run_json, write_file,
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};
use tempfile::TempDir;

pub(crate) struct TestCluster {
    pub(crate) network: TempDir,
    pub(crate) directory: TempDir,
}

impl TestCluster {
    /// Starts three workers, with `rasmark` as version 1.
    pub(crate) fn start() -> Self {
        Self::start_with(generate_small_network(), 3)
    }

    pub(crate) fn start_with(network: TempDir, worker_count: u32) -> Self {
        Self::start_with_policy(network, &get_policy("rasmark"), worker_count)
    }

    pub(crate) fn start_with_policy(network: TempDir, policy: &Path, worker_count: u32) -> Self {
        Self::start_with_arguments(network, policy, &[&format!("--workers={worker_count}")])
    }

    pub(crate) fn start_with_arguments(network: TempDir, policy: &Path, arguments: Arguments) -> Self {
        let cluster = Self { network, directory: TempDir::new().unwrap() };
        let inputs: Arguments = &[&"--network", &cluster.network.path(), &"--policy", &policy];
        cluster.run_lifecycle("up", &[inputs, arguments].concat()).assert_status(0);
        cluster
    }

    /// Runs `cluster ACTION --data-dir DIR`.
    pub(crate) fn run_lifecycle(&self, action: &str, arguments: Arguments) -> CommandOutput {
        run_command(
            &[&[&"cluster" as _, &action as _, &"--data-dir" as _, &self.directory.path() as _], arguments].concat(),
        )
    }

    pub(crate) fn run_command(&self, arguments: Arguments) -> CommandOutput {
        run_command(&[arguments, &[&"--cluster", &self.directory.path().join("cluster.toml")]].concat())
    }

    #[track_caller]
    pub(crate) fn run_json(&self, expected_status: i32, arguments: Arguments) -> Value {
        self.run_command(&[arguments, &[&"--json"]].concat()).assert_status(expected_status).parse_json()
    }

    pub(crate) fn write_file(&self, name: &str, content: &str) -> PathBuf {
        write_file(&self.directory, name, content)
    }

    /// Creates a token with the right `read`, and returns the path of its file.
    pub(crate) fn create_read_token(&self, name: &str) -> PathBuf {
        self.write_file(name, &self.run_command(&[&"token", &"create", &name]).assert_status(0).stdout)
    }

    pub(crate) fn get_database_path(&self, id: &str) -> PathBuf {
        self.directory.path().join(format!("nodes/{id}/{}.redb", id.split_once('-').unwrap().0))
    }

    /// Runs the nodes `ids` until the result is dropped.
    pub(crate) fn start_nodes(&self, ids: &[&str]) -> impl Sized + use<> {
        let root = self.directory.path();
        Vec::from_iter(ids.iter().map(|id| start_node(id, root, &root.join("nodes").join(id))))
    }

    pub(crate) fn list_nodes(&self) -> Vec<Value> {
        self.run_json(0, &[&"status"])["nodes"].as_array().unwrap().clone()
    }

    pub(crate) fn get_node(&self, id: &str) -> Value {
        self.list_nodes().into_iter().find(|node| node["id"] == id).unwrap()
    }

    /// Returns the report of `simulate` for an example policy on this cluster's network.
    pub(crate) fn simulate_policy(&self, name: &str, arguments: Arguments) -> Value {
        let command: Arguments = &[&"simulate", &get_policy(name), &"--network", &self.network.path()];
        run_json(0, &[command, arguments].concat())
    }

    /// Waits until the running network has the routes that `simulate` gives for the policy `name`.
    #[track_caller]
    pub(crate) fn wait_for_routes(&self, name: &str, version: u64) {
        let expected = summarize_phase(&self.simulate_policy(name, &[])["phases"][0]);
        wait_until(|| {
            let audit = self.run_command(&[&"audit", &"--json"]).parse_json();
            audit["is_complete"] == true && summarize_phase(&audit) == expected && audit["version"] == version
        });
    }

    fn print_diagnostics(&self) {
        for command in ["status", "audit"] {
            let CommandOutput { stdout, stderr, .. } = self.run_command(&[&command, &"--timeout=10"]);
            eprintln!("{stdout}{stderr}");
        }
        for log in std::fs::read_dir(self.directory.path().join("logs")).into_iter().flatten().flatten() {
            eprintln!("{}:\n{}", log.file_name().display(), std::fs::read_to_string(log.path()).unwrap_or_default());
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_diagnostics();
        }
        self.run_lifecycle("down", &[]);
    }
}

/// The fields of a phase report that are the same however the routes were computed.
pub(crate) fn summarize_phase(phase: &Value) -> [Value; 5] {
    let fields = ["converged", "violation_count", "routed_count", "prohibited_count", "forwarding_digest"];
    fields.map(|field| phase.get(field).unwrap().clone())
}

pub(crate) fn summarize_phases(report: &Value) -> Vec<[Value; 5]> {
    report["phases"].as_array().unwrap().iter().map(summarize_phase).collect()
}

/// Runs `metaroute node` until the result is dropped.
pub(crate) fn start_node(id: &str, config: &Path, data_directory: &Path) -> impl Sized + use<> {
    let mut command = create_command(&[&"node", &"--id", &id, &"--config", &config, &"--data-dir", &data_directory]);
    scopeguard::guard(command.stderr(Stdio::null()).spawn().unwrap(), |mut child| {
        child.kill().and_then(|()| child.wait()).unwrap();
    })
}

/// Sends `request`, such as `GET /v1/status`, to `node` alone and returns the HTTP status.
pub(crate) fn send_request(node: &Value, token_path: &Path, request: &str, body: &str) -> u16 {
    let (method, path) = request.split_once(' ').unwrap();
    let (url, token) =
        (node["api_url"].as_str().unwrap().to_owned() + path, std::fs::read_to_string(token_path).unwrap());
    let request = ureq::request(method, &url).set("Authorization", &format!("Bearer {}", token.trim()));
    ureq::OrAnyStatus::or_any_status(request.send_string(body)).unwrap().status()
}

pub(crate) fn signal_node(node: &Value, signal: Signal) {
    kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
}

/// Kills `nodes` and waits for the end of their processes.
pub(crate) fn kill_nodes(nodes: &[Value]) {
    nodes.iter().for_each(|node| signal_node(node, Signal::KILL));
    wait_until(|| !nodes.iter().any(|node| is_process_running(&node["pid"])));
}

/// A process has ended once only its main thread is left, as a zombie.
pub(crate) fn is_process_running(pid: impl std::fmt::Display) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

#[track_caller]
pub(crate) fn assert_contains(text: impl std::fmt::Display, expected: &str) {
    assert!(text.to_string().contains(expected), "expected {expected:?} in: {text}");
}

#[track_caller]
pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) {
    let (start, timeout) = (Instant::now(), Duration::from_secs(90));
    while !condition() {
        assert!(start.elapsed() < timeout, "the condition is still false after {timeout:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

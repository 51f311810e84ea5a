//! The record of a pulled directory, and the files that `pull` writes.

mod bases;
mod earlier_releases;
mod model;
mod pulls;

use crate::common::{Arguments, create_command, write_file};
use crate::fixture::{TestCluster, assert_contains, send_request};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use tempfile::TempDir;

const RECORD_FILE: &str = ".metaroute-base";
const POLICY: &str = "attribute link.metric: 1..100
policy p = filter(distance(max = 10000) { originate 0  extend add link.metric }) {
  deny prefix in prefixes(\"list.txt\")
}
";
const LINKS: [&str; 3] = ["a,b", "a,c", "b,c"];

/// Starts a cluster with three routers, and [`POLICY`] as version 1.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster { network: TempDir::new().unwrap(), directory: TempDir::new().unwrap() };
    let network = cluster.network.path();
    write_file(network, "routers.csv", "name\na\nb\nc\n");
    write_file(network, "links.csv", format!("router,neighbor,metric\n{},10\n", LINKS.join(",10\n")));
    write_file(network, "destinations.csv", "prefix,router\n10.0.0.0/24,a\n");
    write_file(network, "list.txt", "ffff::/16\n");
    let policy = write_file(network, "p.mr", POLICY);
    cluster.run_lifecycle("up", &[&"--network", &network, &"--policy", &policy, &"--workers=2"]).assert_status(0);
    cluster
}

/// Deploys the request `body` through the API.
#[track_caller]
fn post_rollout(cluster: &TestCluster, request_id: &str, mut body: Value) -> Value {
    body["request_id"] = request_id.into();
    let token = cluster.directory.path().join("credentials/admin.token");
    assert_eq!(send_request(&cluster.get_node("controller-1"), &token, "POST /v1/rollouts", &body.to_string()), 200);
    cluster.run_command(&[&"verdict", &request_id, &"--json"]).parse_json()
}

struct PulledDirectory<'a> {
    cluster: &'a TestCluster,
    path: PathBuf,
    token: PathBuf,
}

impl<'a> PulledDirectory<'a> {
    /// Pulls the newest version, for a new token `name`.
    fn new(cluster: &'a TestCluster, name: &str) -> Self {
        let token = cluster.run_command(&[&"token", &"create", &name, &"--right=deploy"]).assert_status(0).stdout;
        let token = cluster.write_file(&format!("{name}.token"), &token);
        let directory = Self { cluster, path: cluster.directory.path().join(name), token };
        directory.run_pull(0, &[]);
        directory
    }

    #[track_caller]
    fn run_json(&self, expected_status: i32, command: Arguments, flags: Arguments) -> Value {
        self.cluster.run_json(expected_status, &[command, flags, &[&"--token-file", &self.token]].concat())
    }

    #[track_caller]
    fn run_pull(&self, expected_status: i32, flags: Arguments) -> Value {
        self.run_json(expected_status, &[&"pull", &"--out", &self.path], flags)
    }

    #[track_caller]
    fn roll_out(&self, expected_status: i32, flags: Arguments) -> Value {
        self.run_json(expected_status, &[&"rollout", &self.path.join("p.mr")], flags)
    }

    fn start_rollout(&self, request_id: &str) -> Child {
        let mut command = create_command(&[&"rollout", &self.path.join("p.mr"), &"--request-id", &request_id]);
        command.arg("--cluster").arg(self.cluster.directory.path().join("cluster.toml"));
        command.arg("--token-file").arg(&self.token).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    /// Runs the shell `script` in the directory.
    #[track_caller]
    fn run_shell(&self, script: &str) {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(&self.path).status().unwrap().success());
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.path.join(name)).unwrap()
    }

    fn read_record(&self) -> Value {
        serde_json::from_str(&self.read_file(RECORD_FILE)).unwrap()
    }

    #[track_caller]
    fn edit_file(&self, name: &str, old: &str, new: &str) -> &Self {
        assert_contains(self.read_file(name), old);
        write_file(&self.path, name, self.read_file(name).replacen(old, new, 1));
        self
    }

    /// Copies the policy to the relative path `copy_directory`, adds a rule for `prefix` there, and deploys that copy.
    #[track_caller]
    fn deploy_policy_copy(&self, copy_directory: &str, prefix: &str, flags: Arguments) {
        self.run_shell(&format!("mkdir -p {copy_directory}; cp p.mr list.txt {copy_directory}"));
        let name = format!("{copy_directory}/p.mr");
        self.edit_file(&name, "\n}", &format!("\n  deny prefix in [{prefix}]\n}}"));
        self.run_json(0, &[&"rollout", &self.path.join(name).canonicalize().unwrap()], flags);
    }

    fn add_rule(&self, prefix: &str) -> &Self {
        self.edit_file("p.mr", "\n}", &format!("\n  deny prefix in [{prefix}]\n}}"))
    }
}

/// Lists the prefixes that were added to `p.mr` and `list.txt` in `directory`, and the links with the metric 99, sorted.
fn list_edits(directory: &Path) -> Vec<String> {
    let text = ["p.mr", "list.txt", "network/links.csv"]
        .map(|name| fs::read_to_string(directory.join(name)).unwrap())
        .concat();
    let prefixes = text.split(['[', ']', '\n']).filter(|word| word.ends_with("::/16") && *word != "ffff::/16");
    let mut edits =
        Vec::from_iter(prefixes.chain(text.lines().filter_map(|line| line.strip_suffix(",99"))).map(String::from));
    edits.sort();
    edits
}

/// As [`list_edits`], for the newest version.
fn list_deployed_edits(cluster: &TestCluster) -> Vec<String> {
    let directory = TempDir::new().unwrap();
    cluster.run_json(0, &[&"pull", &"--out", &directory.path()]);
    list_edits(directory.path())
}

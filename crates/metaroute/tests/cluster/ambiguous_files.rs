//! Files that have two readings, or two paths.

use crate::{common::*, fixture::*};
use std::fs;
use tempfile::TempDir;

const HOPS: &str = "distance(max = 9) { originate 0  extend add 1 }";
const WARNING: &str = "links.csv:3: 1,500 is read as two cells";

/// Starts a cluster whose policy `edge/main.mr` imports `hops.mr` by two paths. Also returns the stderr of `cluster up`.
fn start_cluster() -> (TestCluster, String) {
    let cluster = TestCluster { network: TempDir::new().unwrap(), directory: TempDir::new().unwrap() };
    let network = cluster.network.path();
    for (name, text) in [
        ("routers.csv", "name\na\nb\nc\n"),
        ("links.csv", "router,neighbor,delay_us,metric\na,b,400,\na,c,1,500\n"),
        ("destinations.csv", "prefix,router\n10.0.0.0/24,a\n"),
        ("edge/main.mr", "import \"hops.mr\"\nimport \"../library/all.mr\"\npolicy p = hops\n"),
        ("edge/hops.mr", &format!("let hops = {HOPS}\n")),
        ("library/all.mr", "import \"../edge/hops.mr\"\n"),
    ] {
        fs::create_dir_all(network.join(name).parent().unwrap()).unwrap();
        write_file(network, name, text);
    }
    let arguments: Arguments = &[&"--network", &network, &"--policy", &network.join("edge/main.mr"), &"--workers=1"];
    let stderr = cluster.run_lifecycle("up", arguments).assert_status(0).stderr;
    (cluster, stderr)
}

#[test]
fn each_command_warns_of_a_possible_split_number() {
    let (cluster, up_stderr) = start_cluster();
    let (network, pulled) = (cluster.network.path(), cluster.directory.path().join("pulled"));
    let policy = network.join("edge/main.mr");
    assert_contains(up_stderr, WARNING);
    assert_contains(run_json(0, &[&"simulate", &policy, &"--network", &network]), WARNING);
    let explain: Arguments = &[&"explain", &"b", &"10.0.0.0/24", &"--policy", &policy, &"--network", &network];
    assert_contains(run_command(explain).assert_status(0).stderr, WARNING);
    assert_contains(cluster.run_json(0, &[&"verify", &policy, &"--network", &network]), WARNING);
    assert_contains(cluster.run_command(&[&"network", &"update", &network]).assert_status(0).stderr, WARNING);
    cluster.run_json(0, &[&"pull", &"--out", &pulled]);
    let report = run_json(0, &[&"simulate", &policy, &"--network", &pulled.join("network")]);
    assert_eq!(report["warnings"], serde_json::json!([]));
}

#[test]
fn edit_of_a_file_with_two_paths_is_merged() {
    let (cluster, _) = start_cluster();
    let directory = cluster.network.path();
    let roll_out = || cluster.run_json(0, &[&"rollout", &directory.join("edge/main.mr"), &"--base-version=1"]);
    write_file(directory, "edge/hops.mr", format!("let hops = {HOPS}\nlet limit = 5\n"));
    roll_out();
    write_file(directory, "edge/hops.mr", format!("let hops = {}\n", HOPS.replace('9', "8")));
    roll_out();
    let pulled = cluster.directory.path().join("pulled");
    cluster.run_json(0, &[&"pull", &"--out", &pulled]);
    let text = fs::read_to_string(pulled.join("edge/hops.mr")).unwrap();
    assert!(text.contains("max = 8") && text.contains("let limit"), "{text}");
}

#[test]
fn pull_refuses_a_path_that_a_symbolic_link_redirects() {
    let (cluster, _) = start_cluster();
    let pulled = cluster.directory.path().join("pulled");
    cluster.run_json(0, &[&"pull", &"--out", &pulled]);
    fs::remove_dir_all(pulled.join("library")).unwrap();
    std::os::unix::fs::symlink(cluster.network.path().join("library"), pulled.join("library")).unwrap();
    assert_contains(cluster.run_command(&[&"pull", &"--out", &pulled]).assert_status(2).stderr, "symbolic link");
}

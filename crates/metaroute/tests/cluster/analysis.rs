//! `explain`, `sweep` and `diff` on a cluster.

use crate::common::{Arguments, generate_network_directory, get_policy, run_command};
use crate::fixture::{TestCluster, signal_node, wait_until};
use metaroute_network::GeneratorOptions;
use rustix::process::Signal;
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::{net::TcpStream, time::Duration};

#[test]
fn cluster_gives_the_same_output_as_files() {
    let cluster = TestCluster::start();
    let (deployed, proposed) = (get_policy("rasmark"), get_policy("widest"));
    let events = cluster.write_file("events.txt", "router-crash r01-core0");
    cluster.run_json(0, &[&"inject", &events]);
    let prefixes = std::fs::read_to_string(cluster.network.path().join("prefixes.txt")).unwrap();
    let cases: [(Arguments, Arguments); 4] = [
        (&[&"explain", &"r03-core0", &prefixes.lines().next().unwrap()], &[&"--policy", &deployed]),
        (&[&"sweep", &"--json"], &[&deployed]),
        (&[&"sweep", &"--pairs=any", &"--worst=5", &"--json"], &[&deployed]),
        (&[&"diff", &proposed, &"--routers=region=r01"], &[&"--base", &deployed]),
    ];
    for (command, policy_arguments) in cases {
        let arguments = [command, policy_arguments, &[&"--network", &cluster.network.path(), &"--events", &events]];
        let expected = run_command(&arguments.concat()).assert_status(0).stdout;
        // A cluster knows a policy's file name, but not its directory.
        let expected = expected.replace(deployed.to_str().unwrap(), "rasmark.mr");
        assert!(expected.len() > 500, "{expected}");
        assert_eq!(cluster.run_command(command).assert_status(0).stdout, expected);
    }
    let files: Arguments =
        &[&"sweep", &proposed, &"--base", &deployed, &"--network", &cluster.network.path(), &"--events", &events];
    let expected = crate::common::run_json(0, files);
    assert!(!expected["failures"].as_array().unwrap().is_empty());
    let verdict: Value =
        serde_json::from_str(&cluster.run_command(&[&"verify", &proposed, &"--sweep", &"--json"]).stdout).unwrap();
    assert_eq!(verdict["sweep"], expected);
}

#[test]
fn closing_the_connection_cancels_a_sweep() {
    // A sweep must have many more slices than the workers hold at once.
    let options = GeneratorOptions { router_count: 600, destination_count: 3_000, ..GeneratorOptions::SMALL };
    let cluster = TestCluster::start_with(generate_network_directory(options), 2);
    let nodes = cluster.list_nodes();
    let leader = nodes.iter().find(|node| node["is_leader"] == true).unwrap();
    let list_workers = || nodes.iter().filter(|node| node["role"] == "worker");
    let count_tasks = || {
        list_workers().map(|worker| read_counter(&cluster, worker, "metaroute_worker_task_seconds_count")).sum::<u64>()
    };
    // The tasks of the first rollout.
    let initial_count = count_tasks();

    // With the workers paused, the sweep is queued and cannot finish before its connection closes.
    list_workers().for_each(|worker| signal_node(worker, Signal::STOP));
    let slice_count = send_request(&cluster, leader, "POST /v1/sweep", r#"{"query": {}}"#)
        .map(|line| serde_json::from_str::<Value>(&line).unwrap())
        .find_map(|line| line["progress"]["total_count"].as_u64().filter(|&count| count > 0))
        .unwrap();
    let metric = r#"metaroute_http_request_duration_seconds_count{path="/v1/sweep",status="200"}"#;
    wait_until(|| read_counter(&cluster, leader, metric) == 1);
    // The leader removes closed requests before it answers the next one.
    cluster.run_command(&[&"status"]);
    list_workers().for_each(|worker| signal_node(worker, Signal::CONT));

    // One author's sweeps are dispatched in order, so this one would follow every slice of the first.
    cluster.run_json(0, &[&"sweep"]);
    let task_count = count_tasks() - initial_count;
    assert!((slice_count..2 * slice_count).contains(&task_count), "{task_count} tasks, {slice_count} in one sweep");
}

/// Returns the lines of the response's body. Dropping the iterator closes the connection.
fn send_request(cluster: &TestCluster, node: &Value, endpoint: &str, body: &str) -> impl Iterator<Item = String> {
    let token = std::fs::read_to_string(cluster.directory.path().join("credentials/admin.token")).unwrap();
    let mut stream = TcpStream::connect(node["api_url"].as_str().unwrap().trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
    let (token, length) = (token.trim(), body.len());
    // HTTP/1.0 has no chunked encoding.
    write!(
        stream,
        "{endpoint} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nAccept: application/x-ndjson\r\n\
         Content-Length: {length}\r\n\r\n{body}"
    )
    .unwrap();
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "HTTP/1.0 200 OK", "{endpoint}");
    lines.skip_while(|line| !line.is_empty()).skip(1)
}

/// Returns the value of a Prometheus counter, which is 0 until `node` has registered it.
pub(crate) fn read_counter(cluster: &TestCluster, node: &Value, name: &str) -> u64 {
    let mut lines = send_request(cluster, node, "GET /metrics", "");
    lines.find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0)
}

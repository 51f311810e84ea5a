//! Expensive requests delay no rollout, and end with their clients.

use crate::{common::*, fixture::*};
use itertools::Itertools;
use metaroute_network::GeneratorOptions;
use std::{fs, io::Write, net::TcpStream, thread::sleep, time::Duration};

/// The policy is safe only by the pigeonhole principle, so the prover uses its whole budget.
fn create_slow_policy() -> String {
    let attributes = (0..17).map(|index| format!("attribute link.x{index}: 0..15")).join("\n");
    let rules =
        (0..17).tuple_combinations().map(|(left, right)| format!("deny link.x{left} == link.x{right}")).join("\n");
    format!("{attributes}\npolicy slow = filter(distance(max = 1) {{ originate 0 extend keep }}) {{ {rules} }}")
}

/// Returns the user and system time of a process, in hundredths of a second.
fn read_cpu_ticks(pid: impl std::fmt::Display) -> u64 {
    let statistics = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    statistics.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
}

#[test]
fn slow_proofs_of_a_read_token_block_no_rollout_and_stop_when_their_clients_leave() {
    let cluster = TestCluster::start();
    let token = fs::read_to_string(cluster.create_read_token("ci")).unwrap();
    let leader = cluster.list_nodes().into_iter().find(|node| node["is_leader"] == true).unwrap();
    let body = serde_json::json!({ "root": "slow.mr", "files": { "slow.mr": create_slow_policy() } }).to_string();
    let headers =
        format!("Host: localhost\r\nAuthorization: Bearer {}\r\nContent-Length: {}", token.trim(), body.len());
    let start_check = |_| {
        let mut stream = TcpStream::connect(leader["api_url"].as_str().unwrap().trim_start_matches("http://")).unwrap();
        write!(stream, "POST /v1/check HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
        stream
    };
    let connections = (0..200).map(start_check).collect_vec();
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);

    drop(connections);
    sleep(Duration::from_secs(3));
    let start_ticks = read_cpu_ticks(&leader["pid"]);
    sleep(Duration::from_secs(3));
    let tick_count = read_cpu_ticks(&leader["pid"]) - start_ticks;
    assert!(tick_count < 100, "the idle leader used {tick_count} of 300 ticks");
}

#[test]
fn a_long_dry_run_blocks_no_verdict_and_stops_when_its_client_leaves() {
    let options = GeneratorOptions { router_count: 600, destination_count: 3_000, ..GeneratorOptions::SMALL };
    let cluster = TestCluster::start_with(generate_network_directory(options), 1);
    let routers = fs::read_to_string(cluster.network.path().join("routers.csv")).unwrap();
    let region = routers.lines().nth(1).unwrap().split(',').nth(1).unwrap();
    let events =
        cluster.write_file("events.txt", &format!("isolate region={region}\nwait\nheal\nwait\n").repeat(5_000));
    let (policy, config) = (get_policy("delay-first"), cluster.directory.path().join("cluster.toml"));
    let mut client =
        create_command(&[&"verify", &policy, &"--events", &events, &"--cluster", &config]).spawn().unwrap();
    let pid = &cluster.get_node("worker-1")["pid"];
    let start_ticks = read_cpu_ticks(pid);
    wait_until(|| read_cpu_ticks(pid) > start_ticks + 200);

    cluster.run_json(0, &[&"verify", &policy]);
    assert_eq!(client.try_wait().unwrap(), None, "the long dry run has ended");
    client.kill().and_then(|()| client.wait()).unwrap();
    sleep(Duration::from_secs(1));
    let start_ticks = read_cpu_ticks(pid);
    sleep(Duration::from_secs(2));
    let tick_count = read_cpu_ticks(pid) - start_ticks;
    assert!(tick_count < 20, "the idle worker used {tick_count} of 200 ticks");
}

#[test]
fn a_page_of_compressed_versions_ends_at_64_mib() {
    let options =
        GeneratorOptions { router_count: 20, region_count: 2, destination_count: 20, ..GeneratorOptions::SMALL };
    let cluster = TestCluster::start_with(generate_network_directory(options), 1);
    // A version records its overrides, so the leading zeros give each about 3.5 MiB of JSON.
    let prefixes = format!("10.0.0.0/8 le {}24", "0".repeat(3_640_000));
    let (controller, token_path) =
        (cluster.get_node("controller-1"), cluster.directory.path().join("credentials/admin.token"));
    for index in 0..20 {
        let body = format!(
            r#"{{"rollback_version": 1, "allow_empty": true, "request_id": "{index}", "allow": ["loss to {prefixes}"]}}"#
        );
        wait_until(|| send_request(&controller, &token_path, "POST /v1/rollouts", &body) == 200);
    }
    let (url, token) = (controller["api_url"].as_str().unwrap(), fs::read_to_string(token_path).unwrap());
    let list_versions = |query: &str| {
        let request = ureq::get(&format!("{url}/v1/history?limit=100{query}"))
            .set("Authorization", &format!("Bearer {}", token.trim()));
        let mut body = None;
        wait_until(|| {
            body =
                request.clone().call().ok().and_then(|response| std::io::read_to_string(response.into_reader()).ok());
            body.is_some()
        });
        let page: serde_json::Value = body.unwrap().parse().unwrap();
        Vec::from_iter(page["versions"].as_array().unwrap().iter().map(|entry| entry["version"].as_u64().unwrap()))
    };
    assert_eq!(list_versions(""), Vec::from_iter((3..=21).rev()));
    assert_eq!(list_versions("&max_version=2"), [2, 1]);
}

#[test]
fn a_rollout_behind_a_stalled_queue_is_told_that_the_cluster_is_busy() {
    const RUNNING_COUNT: usize = 32;
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let write_policy = |cost: usize| {
        let text = format!("policy cost = distance(max = 9999) {{ originate 0  extend add {} }}", cost + 1);
        cluster.write_file(&format!("cost-{cost}.mr"), &text)
    };
    let worker = cluster.get_node("worker-1");
    signal_node(&worker, rustix::process::Signal::STOP);
    let start_rollout = |cost| {
        let arguments: Arguments =
            &[&"rollout", &write_policy(cost), &"--timeout=600", &"--cluster", &cluster.directory.path()];
        create_command(arguments).stdout(std::process::Stdio::null()).spawn().unwrap()
    };
    let mut clients = (0..RUNNING_COUNT).map(start_rollout).collect_vec();
    let count_rollouts = || cluster.run_json(0, &[&"status"])["rollouts"].as_array().unwrap().len();
    wait_until(|| count_rollouts() == RUNNING_COUNT);

    let error = cluster.run_json(3, &[&"rollout", &write_policy(RUNNING_COUNT), &"--timeout=8"])["error"].clone();
    assert_contains(&error, "the cluster is busy");
    assert_contains(&error, "rollouts");
    assert_eq!(count_rollouts(), RUNNING_COUNT);
    signal_node(&worker, rustix::process::Signal::CONT);
    clients.iter_mut().for_each(|client| client.kill().and_then(|()| client.wait()).map(drop).unwrap());
}

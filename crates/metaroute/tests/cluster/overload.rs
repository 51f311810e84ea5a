//! Expensive requests delay no rollout, and end with their clients.

use crate::{common::*, fixture::*};
use itertools::Itertools;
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

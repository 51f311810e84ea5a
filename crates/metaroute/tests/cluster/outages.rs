//! What reads say while workers are down.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use serde_json::json;
use std::{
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

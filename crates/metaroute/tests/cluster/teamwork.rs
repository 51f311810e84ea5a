//! Tokens, history, rollback, assertions and network updates.

use crate::{common::*, fixture::*};
use serde_json::json;
use std::fs;

#[test]
fn history_records_each_token_and_rollback_restores_the_routes() {
    let cluster = TestCluster::start();
    let [deploy_token, verify_token] = [("ada", "deploy"), ("ci", "verify")].map(|(name, right)| {
        let output = cluster.run_command(&[&"token", &"create", &name, &"--right", &right]).assert_status(0);
        cluster.write_file(name, &output.stdout)
    });
    cluster.run_json(2, &[&"token", &"create", &"ada"]);
    let (policy, report) = (get_policy("delay-first"), cluster.directory.path().join("report.md"));
    cluster.run_json(0, &[&"verify", &policy, &"--token-file", &verify_token, &"--markdown", &report]);
    assert_contains(fs::read_to_string(report).unwrap(), r"### Policy delay\_first: passed");
    assert_contains(cluster.run_json(2, &[&"rollout", &policy, &"--token-file", &verify_token]), "needs `deploy`");
    cluster.run_json(0, &[&"rollout", &policy, &"--token-file", &deploy_token, &"--message", &"Lower\u{1b}[2J delay"]);
    cluster.run_json(0, &[&"audit", &"--node=worker-1", &"--token-file", &deploy_token]);

    assert_eq!(cluster.run_json(0, &[&"rollback", &"1"])["version"], 3);
    cluster.wait_for_routes("rasmark", 3);
    assert_contains(cluster.run_json(2, &[&"rollback", &"99"]), "99");
    let versions = &cluster.run_json(0, &[&"history"])["versions"];
    assert_eq!([0, 1, 2].map(|index| &versions[index]["author"]), ["admin", "ada", "admin"]);
    assert_eq!(versions[0]["source"], versions[2]["source"]);
    assert_eq!(versions[1]["verdict"]["state"], "deployed");
    assert_contains(cluster.run_command(&[&"history"]).stdout, "Lower [2J delay");
    assert_contains(cluster.run_command(&[&"history", &"2"]).stdout, "policy delay_first");

    assert_contains(cluster.run_json(2, &[&"token", &"revoke", &"adda"]), "no token is named");
    cluster.run_json(0, &[&"token", &"revoke", &"ada"]);
    assert_contains(cluster.run_json(2, &[&"status", &"--token-file", &deploy_token]), "revoked");
    assert_eq!(cluster.run_json(0, &[&"token", &"list"])["tokens"], json!([{ "name": "ci", "right": "verify" }]));
}

#[test]
fn stored_assertions_refuse_a_rollout() {
    let cluster = TestCluster::start();
    let (policy, text) = (get_policy("delay-first"), "only-change 10.0.0.0/24\n");
    cluster.run_json(0, &[&"assertions", &"set", &cluster.write_file("intent.txt", text)]);
    assert_contains(cluster.run_json(2, &[&"assertions", &"set", &cluster.write_file("bad.txt", "fly")]), "bad.txt:1");
    assert_eq!(cluster.run_json(0, &[&"assertions", &"show"])["text"], text);
    let verdict = cluster.run_json(1, &[&"rollout", &policy]);
    assert_eq!((&verdict["state"], &verdict["assertions"][0]["holds"]), (&json!("refused"), &json!(false)));
    let verdict = cluster.run_json(1, &[&"rollout", &policy, &"--network", &cluster.network.path()]);
    assert_eq!(verdict["assertions"][0]["holds"], false);
    assert_eq!(cluster.run_json(0, &[&"network", &"update", &cluster.network.path()])["assertions"][0]["holds"], true);
    let report = cluster.simulate_policy("rasmark", &[&"--assertions", &cluster.write_file("intent.txt", text)]);
    assert_eq!(report["assertions"], json!([]));
    cluster.run_json(0, &[&"assertions", &"clear"]);
    assert_eq!(cluster.run_json(0, &[&"rollout", &policy])["state"], "deployed");
}

#[test]
fn network_update_passes_the_gate() {
    let cluster = TestCluster::start();
    let path = cluster.network.path().join("destinations.csv");
    let original = fs::read_to_string(&path).unwrap();
    fs::write(&path, original.lines().take(500).collect::<Vec<_>>().join("\n")).unwrap();
    let verdict = cluster.run_json(1, &[&"network", &"update", &cluster.network.path()]);
    assert!(verdict["diff"]["lost_count"].as_u64().unwrap() > 0, "{verdict}");
    let verdict = cluster.run_json(0, &[&"network", &"update", &cluster.network.path(), &"--allow-loss"]);
    cluster.wait_for_routes("rasmark", verdict["version"].as_u64().unwrap());
}

#[test]
fn network_update_that_expects_the_next_version_keeps_its_policy() {
    let cluster = TestCluster::start();
    for (version, name) in (2..20).step_by(2).zip(["delay-first", "rasmark"].into_iter().cycle()) {
        let flag = format!("--expect-version={version}");
        let update_network = || {
            let network = cluster.network.path();
            let output = cluster.run_command(&[&"network", &"update", &network, &flag, &"--allow-empty", &"--json"]);
            output.parse_json()["base_version"].as_u64() >= Some(version)
        };
        std::thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| wait_until(update_network));
            }
            cluster.run_json(0, &[&"rollout", &get_policy(name), &"--allow-loss"]);
        });
        cluster.wait_for_routes(name, version + 1);
    }
}

#[test]
fn restarted_controllers_do_not_judge_tokens_by_their_last_snapshot() {
    let cluster = TestCluster::start();
    let token = cluster.write_file("token", &cluster.run_command(&[&"token", &"create", &"ada"]).stdout);
    let nodes = cluster.list_nodes();
    kill_nodes(&nodes);

    // Two controllers without workers cannot pass the restart barrier.
    let _processes = [&nodes[0], &nodes[1]].map(|node| {
        let [id, data_directory, url] = ["id", "data_dir", "api_url"].map(|field| node[field].as_str().unwrap());
        let process = start_node(id, cluster.directory.path(), data_directory.as_ref());
        wait_until(|| std::net::TcpStream::connect(url.trim_start_matches("http://")).is_ok());
        process
    });
    wait_until(|| {
        let report = cluster.run_json(3, &[&"status", &"--token-file", &token, &"--timeout=1"]);
        report["error"].as_str().unwrap().contains("controller-1: recovering")
    });
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.run_json(0, &[&"status", &"--token-file", &token]);
}

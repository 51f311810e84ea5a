//! A repeated write never undoes a later one.

use crate::{common::*, fixture::*};
use metaroute_network::GeneratorOptions;
use rustix::process::Signal;

#[test]
fn clients_whose_leader_is_killed_between_commit_and_reply_undo_nothing() {
    let cluster = TestCluster::start();
    cluster.create_read_token("ci");
    cluster.run_json(0, &[&"assertions", &"set", &cluster.write_file("intent.txt", "max hops 99\n")]);
    let (leaders, mut paused_nodes): (Vec<_>, Vec<_>) =
        cluster.list_nodes().into_iter().partition(|node| node["is_leader"] == true);
    // With one follower and no worker, the leader can commit but cannot confirm.
    paused_nodes.remove(0);
    paused_nodes.iter().for_each(|node| signal_node(node, Signal::STOP));
    let commands: [Arguments; 2] = [&[&"assertions", &"clear"], &[&"token", &"revoke", &"ci"]];
    let clients =
        commands.map(|command| create_command(command).arg("--cluster").arg(cluster.directory.path()).spawn().unwrap());
    wait_until(|| cluster.run_json(0, &[&"assertions", &"show"])["text"] == "");
    wait_until(|| cluster.run_json(0, &[&"token", &"list"])["tokens"][0].is_null());
    let signal_clients =
        |signal| clients.iter().for_each(|client| signal_node(&serde_json::json!({ "pid": client.id() }), signal));
    signal_clients(Signal::STOP);
    kill_nodes(&leaders);
    paused_nodes.iter().for_each(|node| signal_node(node, Signal::CONT));

    cluster.run_json(0, &[&"assertions", &"set", &cluster.write_file("intent.txt", "max hops 64\n")]);
    let token = cluster.create_read_token("ci");
    signal_clients(Signal::CONT);
    assert_eq!(clients.map(|mut client| client.wait().unwrap().code()), [Some(0); 2]);
    assert_eq!(cluster.run_json(0, &[&"assertions", &"show", &"--token-file", &token])["text"], "max hops 64\n");
}

#[test]
fn repeated_creation_does_not_revive_a_revoked_token() {
    let cluster = TestCluster::start();
    let follower = cluster.list_nodes().into_iter().find(|node| node["is_leader"] == false).unwrap();
    let admin_token = cluster.directory.path().join("credentials/admin.token");
    let create_token = |name: &str| {
        let body =
            serde_json::json!({ "name": name, "right": "read", "sha256": metaroute_transport::hash_token(name) });
        send_request(&follower, &admin_token, "POST /v1/tokens?request_id=first", &body.to_string())
    };
    assert_eq!(create_token("ci"), 200);
    cluster.run_json(0, &[&"token", &"revoke", &"ci"]);
    assert_eq!([create_token("ci"), create_token("other")], [200, 400]);
    assert_eq!(cluster.run_json(0, &[&"token", &"list"])["tokens"], serde_json::json!([]));
}

fn start_small_cluster() -> TestCluster {
    let options =
        GeneratorOptions { router_count: 36, region_count: 4, destination_count: 64, ..GeneratorOptions::SMALL };
    TestCluster::start_with(generate_network_directory(options), 1)
}

#[test]
fn request_id_covers_the_base_and_the_overrides() {
    let cluster = start_small_cluster();
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    let roll_back = |options: Arguments| {
        let command: Arguments = &[&"rollback", &"1", &"--request-id=ticket", &"--allow-loss"];
        cluster.run_command(&[command, options].concat())
    };
    for _ in 0..2 {
        roll_back(&[&"--base-version=2"]).assert_status(0);
    }
    let other_options: [Arguments; 3] = [&[], &[&"--base-version=1"], &[&"--base-version=2", &"--allow=leak"]];
    for options in other_options {
        assert_contains(roll_back(options).assert_status(2).stderr, "already used for a different change");
    }
}

#[test]
fn unsafe_edit_is_rejected_even_if_its_rollout_would_be_refused() {
    let cluster = start_small_cluster();
    let policy = cluster.write_file("tie.mr", "policy tie = distance(max = 9) { originate 0 extend keep }");
    cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", "isolate region=r01")]);
    let verdict = cluster.run_json(1, &[&"rollout", &policy, &"--base-version=1"]);
    assert_eq!([&verdict["state"], &verdict["policy_name"]], ["rejected", "tie"]);
    assert!(verdict["culprit"].is_object());
    let verdict = cluster.run_json(1, &[&"rollout", &get_policy("delay-first"), &"--base-version=1"]);
    assert_eq!([&verdict["state"], &verdict["policy_name"]], ["refused", "delay_first"]);
    assert_contains(&verdict["reason"], "inject `heal` first");
}

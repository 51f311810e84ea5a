//! A repeated write never undoes a later one.

use crate::{common::*, fixture::*};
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

//! Tokens on nodes that have no quorum.

use crate::fixture::*;
use rustix::process::Signal;
use std::fs;

#[test]
fn controller_judges_a_token_only_by_the_current_state() {
    let cluster = TestCluster::start();
    let mut controllers = cluster.list_nodes()[..3].to_vec();
    let follower = controllers.remove(controllers.iter().position(|node| node["is_leader"] == false).unwrap());
    let get_status = |token: &std::path::Path| send_request(&follower, token, "GET /v1/identity", "");
    for _ in 0..5 {
        let token = cluster.create_read_token("ci");
        assert_eq!(get_status(&token), 200);
        cluster.run_json(0, &[&"token", &"revoke", &"ci"]);
        assert_eq!(get_status(&token), 401);
    }

    let revoked_token = cluster.create_read_token("ada");
    signal_node(&follower, Signal::STOP);
    cluster.run_json(0, &[&"token", &"revoke", &"ada"]);
    let valid_token = cluster.create_read_token("bob");
    kill_nodes(&controllers);
    signal_node(&follower, Signal::CONT);
    assert_eq!([get_status(&revoked_token), get_status(&valid_token)], [503, 503]);
    assert_eq!(get_status(&cluster.directory.path().join("credentials/admin.token")), 200);
}

#[test]
fn worker_on_an_old_disk_gets_the_tokens_from_its_peers() {
    let cluster = TestCluster::start();
    let (revoked_token, path) = (cluster.create_read_token("ada"), cluster.get_database_path("worker-1"));
    let worker = cluster.get_node("worker-1");
    wait_until(|| send_request(&worker, &revoked_token, "GET /v1/identity", "") == 200);
    signal_node(&worker, Signal::STOP);
    let old_disk = fs::read(&path).unwrap();
    signal_node(&worker, Signal::CONT);
    cluster.run_json(0, &[&"token", &"revoke", &"ada"]);
    let valid_token = cluster.create_read_token("bob");
    kill_nodes(&cluster.list_nodes()[..4]);

    fs::write(&path, old_disk).unwrap();
    let _process = cluster.start_nodes(&["worker-1"]);
    cluster.run_json(0, &[&"status", &"--node=worker-1", &"--token-file", &valid_token]);
    assert_contains(cluster.run_json(2, &[&"status", &"--node=worker-1", &"--token-file", &revoked_token]), "revoked");
}

//! Checks of the API requests that change tokens, assertions and workers.

use crate::fixture::{TestCluster, send_request};
use metaroute_transport::{ClusterConfig, NodeId};
use serde_json::{Value, json};
use std::fs;

fn send_admin_request(cluster: &TestCluster, request: &str, body: &Value) -> u16 {
    let token = cluster.directory.path().join("credentials/admin.token");
    send_request(&cluster.get_node("controller-1"), &token, request, &body.to_string())
}

fn load_config(cluster: &TestCluster) -> ClusterConfig {
    ClusterConfig::load(&cluster.directory.path().join("cluster.toml")).unwrap()
}

#[test]
fn an_unknown_token_is_not_revoked_and_the_admin_secret_is_not_registered() {
    let cluster = TestCluster::start();
    cluster.create_read_token("ada");
    for (target, expected_status) in [("adda", 400), ("ada?request_id=1", 200), ("ada?request_id=1", 200), ("ada", 400)]
    {
        assert_eq!(
            send_admin_request(&cluster, &format!("DELETE /v1/tokens/{target}"), &json!({})),
            expected_status,
            "{target}"
        );
    }
    let body = json!({ "name": "bob", "right": "read", "sha256": load_config(&cluster).admin_token_sha256 });
    assert_eq!(send_admin_request(&cluster, "POST /v1/tokens", &body), 400);
}

#[test]
fn a_worker_is_added_only_at_an_address_at_which_it_answers() {
    let cluster = TestCluster::start();
    let config = load_config(&cluster);
    let [worker, other] = [1, 2].map(|number| config.get_node(NodeId::worker(number)).unwrap());
    let host = worker.address.rsplit_once(':').unwrap().0;
    for (address, expected_status) in [(host, 400), ("", 400), (&other.address, 400), (&worker.address, 200)] {
        let body =
            json!({ "id": "worker-1", "action": { "add": { "address": address, "api_address": worker.api_address } } });
        assert_eq!(send_admin_request(&cluster, "POST /v1/workers", &body), expected_status, "{address}");
    }
    let api_address = format!("{host}:1");
    let body =
        json!({ "id": "worker-1", "action": { "add": { "address": worker.address, "api_address": api_address } } });
    assert_eq!(send_admin_request(&cluster, "POST /v1/workers", &body), 200);
    assert_eq!(cluster.get_node("worker-1")["api_url"], format!("http://{api_address}"));
}

#[test]
fn a_retry_of_stored_assertions_succeeds_after_they_became_invalid() {
    let cluster = TestCluster::start();
    let path = cluster.network.path().join("routers.csv");
    let routers = fs::read_to_string(&path).unwrap();
    let (_, cells) = routers.lines().nth(1).unwrap().split_once(',').unwrap();
    let body = json!({ "text": "max hops 99 from name=temporary" });
    for text in [&format!("{routers}temporary,{cells}\n"), &routers] {
        fs::write(&path, text).unwrap();
        cluster.run_json(0, &[&"network", &"update", &cluster.network.path(), &"--allow-loss"]);
        assert_eq!(send_admin_request(&cluster, "PUT /v1/assertions?request_id=1", &body), 200);
        cluster.run_json(0, &[&"assertions", &"clear"]);
    }
    assert_eq!(send_admin_request(&cluster, "PUT /v1/assertions?request_id=2", &body), 400);
}

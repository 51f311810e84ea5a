//! Standbys, and the replacement of a worker without an operator.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use serde_json::json;

#[test]
fn standby_replaces_a_paused_host_which_returns_as_a_standby() {
    let cluster = TestCluster::start();
    let report = cluster.run_json(0, &[&"cluster", &"add-worker", &"--standby"]);
    assert_eq!(report, json!({ "id": "worker-4", "router_count": 0 }));
    let (host, standby) = (cluster.get_node("worker-2"), cluster.get_node("worker-4"));

    signal_node(&standby, Signal::STOP);
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    signal_node(&standby, Signal::CONT);

    signal_node(&host, Signal::STOP);
    let version = cluster.run_json(0, &[&"rollout", &get_policy("rasmark")])["version"].as_u64().unwrap();
    assert_eq!(cluster.get_node("worker-4")["routers"], host["routers"]);
    let summary = cluster.run_command(&[&"status"]).stdout;
    for line in
        ["Standbys: 0 of 1 available", "worker-2 (silent; no routers)", "Replaced worker-2 (silent) with worker-4"]
    {
        assert_contains(&summary, line);
    }

    signal_node(&host, Signal::CONT);
    assert_eq!(cluster.run_json(1, &[&"status", &"--node=worker-2"])["is_version_confirmed"], false);
    wait_until(|| cluster.run_json(0, &[&"status"])["fleet"]["available_standby_count"] == 1);
    assert_contains(cluster.run_json(2, &[&"audit", &"--node=worker-2"]), "worker-2 hosts no routers");
    cluster.wait_for_routes("rasmark", version);

    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_eq!(cluster.get_node("worker-4")["routers"], host["routers"]);
    cluster.wait_for_routes("rasmark", version);
}

//! Demands on a cluster: the gate, the audit and `pull`.

use crate::common::generate_network_directory;
use crate::fixture::{TestCluster, assert_contains};
use metaroute_network::{GeneratorOptions, Network};
use std::fs;

#[test]
fn thin_shortcut_is_refused_as_an_overload() {
    let options = GeneratorOptions { demand_count: 2_000, ..GeneratorOptions::SMALL };
    let cluster = TestCluster::start_with(generate_network_directory(options), 2);
    let (directory, loads) = (cluster.network.path(), cluster.write_file("loads.csv", ""));
    let links = fs::read_to_string(directory.join("links.csv")).unwrap();
    fs::write(directory.join("links.csv"), links + "r00-core0,r07-core0,internal,100,10,999990,1,0\n").unwrap();

    let output = cluster.run_command(&[&"network", &"update", &directory]).assert_status(1).stdout;
    let summary = output.lines().take(10).collect::<String>();
    for expected in ["Reason: the change overloads 2 links", "Traffic: ", "Latency: higher for"] {
        assert_contains(&summary, expected);
    }
    let verdict = cluster.run_json(0, &[&"network", &"update", &directory, &"--allow=overload"]);
    let expected = &cluster.simulate_policy("rasmark", &[&"--loads-out", &loads])["phases"][0]["traffic"];
    assert!(expected["max_utilization"].as_f64().unwrap() > 1.0);
    assert_eq!([&verdict["phases"][0]["traffic"], &cluster.run_json(0, &[&"audit"])["traffic"]], [expected; 2]);
    assert_contains(fs::read_to_string(&loads).unwrap(), "\nr00-core0,r07-core0,");

    let pulled = loads.with_file_name("pulled");
    cluster.run_json(0, &[&"pull", &"--out", &pulled]);
    let [original, copy] =
        [directory, &pulled.join("network")].map(|path| Network::load(path).unwrap().format_demands());
    assert_eq!(original, copy);
}

//! BGP policies, through the binary.

mod common;

use std::path::Path;

use common::{get_policy, run_json, write_file};
use serde_json::Value;
use tempfile::TempDir;

fn write_network(routers: &str, links: &str, destinations: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, text) in [("routers.csv", routers), ("links.csv", links), ("destinations.csv", destinations)] {
        write_file(&directory, name, text);
    }
    directory
}

fn explain_route(policy: &Path, network: &TempDir, router: &str) -> Value {
    run_json(0, &[&"explain", &router, &"192.0.2.0/24", &"--policy", &policy, &"--network", &network.path()])
}

/// Returns the routers of the selected route, separated by spaces.
fn get_path(explanation: &Value) -> String {
    let routers = explanation["path"].as_array().into_iter().flatten().map(|router| router.as_str().unwrap());
    routers.collect::<Vec<_>>().join(" ")
}

#[test]
fn bgp_example_refuses_a_route_with_the_own_as() {
    let network = write_network(
        "name,asn\nsite1,65001\npe,64500\nsite2,65001",
        "router,neighbor,relation,metric,delay_us\npe,site1,customer,1,1\npe,site2,customer,1,1",
        "prefix,router,class,origin_type,med\n192.0.2.0/24,site1,customer,igp,",
    );
    let paths = ["pe", "site2"].map(|router| get_path(&explain_route(&get_policy("bgp-decision"), &network, router)));
    assert_eq!(paths, ["pe site1", ""]);
}

#[test]
fn bgp_example_shows_a_med_only_to_the_neighboring_as() {
    let network = write_network(
        "name,asn\no1,64501\no2,64501\nta,64502\ntb,64503\nv,64504\nw,64505",
        "router,neighbor,relation,metric,delay_us\nta,o1,customer,1,1\ntb,o2,customer,1,1\nv,ta,customer,1,1\n\
         v,tb,customer,1,1\nw,o1,peer,1,1\nw,o2,peer,1,1",
        "prefix,router,class,origin_type,med\n192.0.2.0/24,o1,customer,igp,100\n192.0.2.0/24,o2,customer,igp,10",
    );
    let paths = ["v", "w"].map(|router| get_path(&explain_route(&get_policy("bgp-decision"), &network, router)));
    assert_eq!(paths, ["v ta o1", "w o2"]);
}

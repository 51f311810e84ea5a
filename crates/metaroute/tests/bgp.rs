//! BGP policies, through the binary.

mod common;

use std::path::Path;

use common::{get_policy, run_command, run_json, write_file};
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

const NOTATION: &str = r#"
attribute router.asn: 1..4_294_967_295
attribute link.allowed: set_of(1..4_294_967_295, max_size = 2)
attribute origin.communities: set_of(community, max_size = 4)
attribute origin.as_path: sequence_of(1..4_294_967_295, max_length = 4)

let as_path = sequence(router.asn, max_length = 63) { originate origin.as_path  extend prepend neighbor.asn }
let preference = local_preference(max = 200) { originate 100  extend set 100 }
let communities = tags(community, rank = none) { originate origin.communities  extend keep }

policy edge = route_map(lex(as_path, preference, communities),
  if route.as_path has any [64512..65534, asns("transit.txt")] then prohibit
  else if not route.as_path last in link.allowed then prohibit
  else if route.communities has any [65535:666, 64500:1..9:*] then { preference: set 50, as_path: prepend 1 times 2 }
  else { communities: do { remove 64500:*, insert 4200000000:1:2 } })
"#;

#[test]
fn route_map_applies_the_notation_of_bgp() {
    for (origination, expected) in [
        ("7 8,64500:1 064501:2", Some("as_path=[64501, 7, 8] preference=100 communities={4200000000:1:2, 64501:2}")),
        ("9,64500:5:77 64500:1", Some("as_path=[1, 1, 64501, 9] preference=50 communities={64500:1, 64500:5:77}")),
        ("8 7,", None),
        (",", None),
        ("65000 8,", None),
        ("3356 8,", None),
    ] {
        let network = write_network(
            "name,asn\nedge,64500\nbirch,64501",
            "router,neighbor,allowed\nedge,birch,9 8",
            &format!("prefix,router,as_path,communities\n192.0.2.0/24,birch,{origination}"),
        );
        write_file(&network, "transit.txt", "AS174\nAS3356\n");
        let explanation = explain_route(&write_file(&network, "edge.mr", NOTATION), &network, "edge");
        assert_eq!(explanation["candidates"][0]["weight"].as_str(), expected, "{origination}: {explanation}");
    }
}

#[test]
fn cell_outside_a_list_declaration_is_refused() {
    for (cells, expected) in
        [("1 2 3 4 5,", "of at most 4 items"), (",64500:65536", "such as 65535:666"), ("x,", "origin.as_path is \"x\"")]
    {
        let destinations = format!("prefix,router,as_path,communities\n192.0.2.0/24,a,{cells}");
        let network = write_network("name,asn\na,1\nb,2", "router,neighbor,allowed\na,b,", &destinations);
        write_file(&network, "transit.txt", "AS174");
        let policy = write_file(&network, "edge.mr", NOTATION);
        let output = run_command(&[&"simulate", &policy, &"--network", &network.path()]).assert_status(2);
        assert!(output.stderr.contains(expected) && output.stderr.contains("destinations.csv:2"), "{output:?}");
    }
}

#[test]
fn rejection_blames_a_term_and_its_counterexample_runs() {
    let directory = TempDir::new().unwrap();
    let policy = write_file(
        &directory,
        "raise.mr",
        "attribute origin.communities: set_of(community, max_size = 2)
        attribute link.groups: set_of(enum(ring, spoke), max_size = 2)
        let preference = local_preference(max = 200) { originate 100  extend keep }
        let hops = distance(max = 255) { originate 0  extend add 1 }
        let communities = tags(community, rank = none) { originate origin.communities  extend keep }
        policy raise = route_map(lex(preference, hops, communities),
          if link.groups has ring and route.communities has 64500:* and route.hops == 1 then { preference: set 200 }
          else { preference: set 100 })",
    );
    let network = directory.path().join("network");
    let report = run_json(1, &[&"check", &policy, &"--counterexample", &network]);
    assert_eq!(report["culprit"]["text"], "set 200");
    assert!(
        ["oscillation", "two_stable_states"].contains(&report["counterexample"]["kind"].as_str().unwrap()),
        "{report}"
    );
}

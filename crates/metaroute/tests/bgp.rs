//! BGP policies, through the binary.

mod common;

use std::path::Path;

use common::{get_policy, get_repository_path, run_command, run_json, write_file};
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

/// Returns a copy of the example `backup-session` in which `edit` has changed the file `name`.
fn copy_backup_example(name: &str, edit: impl Fn(&str) -> String) -> TempDir {
    let directory = TempDir::new().unwrap();
    for entry in get_repository_path("examples/backup-session").read_dir().unwrap().map(Result::unwrap) {
        let (own_name, text) =
            (entry.file_name().into_string().unwrap(), std::fs::read_to_string(entry.path()).unwrap());
        write_file(&directory, &own_name, if own_name == name { edit(&text) } else { text });
    }
    directory
}

#[test]
fn hierarchy_prefers_a_longer_path_to_a_backup_session() {
    for (removed_row, expected) in [
        ("none", ["north south cedar birch", "south cedar birch", "cedar birch", "larch cedar birch"]),
        (
            "cedar,birch,customer,1,120,80\n",
            ["north birch", "south north birch", "cedar south north birch", "larch south north birch"],
        ),
    ] {
        let network = copy_backup_example("links.csv", |text| text.replace(removed_row, ""));
        let explain = |router| explain_route(&network.path().join("policy.mr"), &network, router);
        assert_eq!(["north", "south", "cedar", "larch"].map(|router| get_path(&explain(router))), expected);
        let text = explain("south").to_string();
        assert!(!text.contains("hierarchy level") && !text.contains("hierarchy class"), "{text}");
    }
}

#[test]
fn network_that_breaks_the_hierarchy_is_refused() {
    for ([old, new], expected) in [
        (
            ["north,birch,customer,1,110", "north,birch,customer,1,90"],
            "is 90 for the link of \"north\" to its customer \"birch\"",
        ),
        (["peer,1,100,100", "peer,1,100,101"], "is 101 for the link of \"larch\" to its peer \"south\""),
        (["north,birch,customer", "birch,north,customer"], "cedar has the customer birch"),
        (["south,larch,peer", "south,larch,internal"], "internal exactly if its routers have the same asn"),
    ] {
        let network = copy_backup_example("links.csv", |text| text.replace(old, new));
        let output = run_command(&[&"simulate", &network.path().join("policy.mr"), &"--network", &network.path()]);
        assert!(output.stderr.contains(expected) && output.status == 2, "{output:?}");
    }
}

#[test]
fn preference_outside_its_band_is_rejected_with_a_counterexample() {
    for (action, culprit, is_unstable) in [
        ("if link.relation == customer and link.metric == 1 then set 120 else set 90", "set 90", false),
        (
            "match link.relation { customer => if link.metric > 1 then set 120 else set 70, _ => set 100 }",
            "set 70",
            true,
        ),
        ("match link.relation { provider => set 80, peer => set 130, _ => set 120 }", "set 130", true),
        ("keep # everywhere", "keep", false),
    ] {
        let directory = copy_backup_example("policy.mr", |text| text.replace("set link.preference", action));
        let [policy, network] = ["policy.mr", "counterexample"].map(|name| directory.path().join(name));
        let report = run_json(1, &[&"check", &policy, &"--counterexample", &network]);
        assert!(report["reason"].as_str().unwrap().contains("breaks its hierarchy"), "{report}");
        assert_eq!(report["culprit"]["text"], culprit);
        let kind = report["counterexample"]["kind"].as_str().unwrap();
        assert!(!is_unstable || ["oscillation", "two_stable_states"].contains(&kind), "{action}: {kind}");
        let output = run_command(&[&"simulate", &policy, &"--network", &network, &"--allow-unsafe"]);
        assert!(output.status < 2, "{output:?}");
    }
}

#[test]
fn hierarchy_needs_each_internal_link_to_worsen_a_route() {
    for ([old, new], status, expected) in [
        (["add link.metric", "keep"], 1, "can keep its rank"),
        (["then keep", "then if route.preference > 100 then set 900 else keep"], 1, "`preference` improves"),
        (
            ["then keep", "then if route.preference > 110 then set 110 else keep"],
            0,
            "exactly for an own or a customer's route",
        ),
        (["if link.relation == internal", "if router.asn == neighbor.asn"], 0, "accepted"),
        (["originate 1000", "originate 100"], 2, "an own route has the preference 100"),
        (
            ["lex(preference, scoped", "lex(distance(max = 1) { originate 0  extend keep }, preference, scoped"],
            2,
            "must be a `local_preference`",
        ),
    ] {
        let directory = copy_backup_example("policy.mr", |text| text.replace(old, new));
        let output = run_command(&[&"check", &directory.path().join("policy.mr")]).assert_status(status);
        assert!([&output.stdout, &output.stderr].iter().any(|text| text.contains(expected)), "{output:?}");
    }
}

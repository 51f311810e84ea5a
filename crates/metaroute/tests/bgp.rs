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

/// Returns a copy of the directory `example` in which `edit` has changed the file `name`.
fn copy_example(example: &str, name: &str, edit: impl Fn(&str) -> String) -> TempDir {
    let directory = TempDir::new().unwrap();
    for entry in get_repository_path("examples").join(example).read_dir().unwrap().map(Result::unwrap) {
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
        let network = copy_example("backup-session", "links.csv", |text| text.replace(removed_row, ""));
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
        let network = copy_example("backup-session", "links.csv", |text| text.replace(old, new));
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
        let directory = copy_example("backup-session", "policy.mr", |text| text.replace("set link.preference", action));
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
        let directory = copy_example("backup-session", "policy.mr", |text| text.replace(old, new));
        let output = run_command(&[&"check", &directory.path().join("policy.mr")]).assert_status(status);
        assert!([&output.stdout, &output.stderr].iter().any(|text| text.contains(expected)), "{output:?}");
    }
}

/// Returns the next hop and the weight of the route of `router`, or an empty text.
fn describe_route(directory: &TempDir, router: &str, prefix: &str) -> String {
    let policy = directory.path().join("policy.mr");
    let explanation =
        run_json(0, &[&"explain", &router, &prefix, &"--policy", &policy, &"--network", &directory.path()]);
    let selected =
        explanation["candidates"].as_array().unwrap().iter().find(|candidate| candidate["outcome"] == "selected");
    selected.map_or(String::new(), |route| format!("{}: {}", get_path(&explanation), route["weight"].as_str().unwrap()))
}

#[test]
fn external_routers_announce_their_rows_and_hear_what_is_sent() {
    let directory = copy_example("external-neighbors", "", str::to_owned);
    for (prefix, selected, heard) in [
        (
            "198.51.100.0/24",
            "south north birch: preference=120",
            "larch south north birch: preference=0 path=[64500, 64501]",
        ),
        ("198.18.1.0/24", "south north birch: preference=120", ""),
        ("198.18.2.0/24", "", ""),
        (
            "198.18.3.0/24",
            "south north birch: preference=120",
            "larch south north birch: preference=0 path=[64500, 64500, 64500, 64501]",
        ),
        ("198.18.5.0/24", "south larch: preference=100", "larch: preference=100 path=[64510, 64501]"),
        ("203.0.113.0/24", "south: preference=100", "larch south: preference=0 path=[64500]"),
    ] {
        for (router, expected) in [("south", selected), ("larch", heard)] {
            let route = describe_route(&directory, router, prefix);
            assert!(
                route.starts_with(expected) && route.is_empty() == expected.is_empty(),
                "{router} {prefix}: {route}"
            );
        }
    }
    assert!(describe_route(&directory, "north", "198.18.5.0/24").starts_with("north south larch:"));
}

#[test]
fn external_router_passes_no_route_on() {
    let add_links =
        |text: &str| text.replace("north,south,internal,10", "north,larch,peer,1") + "larch,birch,customer,1,,\n";
    let directory = copy_example("external-neighbors", "links.csv", add_links);
    let routes =
        ["larch", "north", "birch"].map(|router| describe_route(&directory, router, "203.0.113.0/24").is_empty());
    assert_eq!(routes, [false, true, true]);
}

#[test]
fn session_over_its_prefix_limit_carries_no_route() {
    let directory = copy_example("external-neighbors", "links.csv", |text| text.replace("1,4,", "1,3,"));
    assert_eq!(describe_route(&directory, "north", "198.51.100.0/24"), "");
    assert_eq!(describe_route(&directory, "birch", "203.0.113.0/24"), "");
    let output = run_command(&[&"simulate", &directory.path().join("policy.mr"), &"--network", &directory.path()]);
    let expected = "north closes its session with birch: it accepts 4 prefixes, and max_prefixes is 3";
    assert_eq!([output.stdout, output.stderr].concat().matches(expected).count(), 1);
}

#[test]
fn withdrawal_on_a_session_counts_toward_its_prefix_limit_at_once() {
    let directory = copy_example("external-neighbors", "links.csv", |text| text.replace("1,4,", "1,3,"));
    let events = "withdraw 198.18.1.0/24 birch north\nwait\nannounce 198.18.1.0/24 birch north";
    let (policy, events) = (directory.path().join("policy.mr"), write_file(&directory, "events.txt", events));
    let report = run_json(0, &[&"simulate", &policy, &"--network", &directory.path(), &"--events", &events]);
    let [closed, opened, closed_again] =
        [0, 1, 2].map(|index| report["phases"][index]["routed_count"].as_u64().unwrap());
    assert!(opened > closed && closed_again == closed, "{closed} {opened} {closed_again}");
}

#[test]
fn never_fails_with_an_announcement_that_no_neighbor_makes() {
    let base = get_repository_path("examples/external-neighbors/policy.mr");
    for (marker, expected) in [
        ("no such rule", [""; 3]),
        ("deny receive link.relation", ["birch sends ", "", ""]),
        (
            "deny receive link.relation|deny receive prefix",
            ["path=[64501, 64510", "birch sends 10.0.0.0/8 path=[64501]", ""],
        ),
        ("deny send", ["", "", "communities={64500:420}, and sends it to larch"]),
    ] {
        let remove_rules = |text: &str| {
            let lines = text.lines().filter(|line| !marker.split('|').any(|start| line.trim().starts_with(start)));
            lines.collect::<Vec<_>>().join("\n")
        };
        let directory = copy_example("external-neighbors", "policy.mr", remove_rules);
        write_file(&directory, "destinations.csv", "prefix,router,as_path,communities\n203.0.113.0/24,south,,");
        let [policy, intent] = ["policy.mr", "intent.txt"].map(|name| directory.path().join(name));
        let status = i32::from(expected != [""; 3]);
        let report =
            run_json(status, &[&"simulate", &policy, &"--network", &directory.path(), &"--assertions", &intent]);
        for (result, expected) in report["assertions"].as_array().unwrap().iter().zip(expected) {
            assert_eq!(result["holds"], expected.is_empty(), "{result}");
            assert!(result["announcement"].as_str().unwrap_or_default().contains(expected), "{result}");
        }
        for (base, status) in [(&base, status), (&policy, 0)] {
            run_json(
                status,
                &[&"simulate", &policy, &"--base", base, &"--network", &directory.path(), &"--assertions", &intent],
            );
        }
    }
}

/// Returns the results of the assertions in `intent`, for the example with the further rule `rule`.
fn check_never_lines(rule: &str, intent: &str, status: i32) -> Value {
    let add_rule = |text: &str| text.replace("  deny send", &format!("{rule}\n  deny send"));
    let directory = copy_example("external-neighbors", "policy.mr", add_rule);
    let (policy, intent) = (directory.path().join("policy.mr"), write_file(&directory, "intent.txt", intent));
    run_json(status, &[&"simulate", &policy, &"--network", &directory.path(), &"--assertions", &intent])["assertions"]
        .take()
}

#[test]
fn never_holds_for_a_range_within_a_denied_one() {
    let rule = "deny receive route.path has any [23456, 64512..65534] or route.communities has 1:*";
    for (condition, status) in [
        ("route.path has 65000..65534", 0),
        ("route.path has 65000..65535", 1),
        ("route.communities has 1:100..199", 0),
        ("route.communities has 1..2:100..199", 1),
    ] {
        let results = check_never_lines(rule, &format!("never receive {condition}"), status);
        assert_eq!(results[0]["holds"], status == 0, "{results}");
        assert!(!results.to_string().contains("no proof"), "{results}");
    }
}

#[test]
fn never_send_fails_for_a_prefix_that_a_rule_withholds_for_the_time_being() {
    let rule = "advertise 203.0.113.0/24 at true unless 198.51.100.0/24";
    let results = check_never_lines(rule, "never send prefix in [203.0.113.0/24 exact]", 1);
    assert_eq!(results[0]["violation_count"], 2, "{results}");
}

#[test]
fn never_is_proved_again_after_an_edit_of_a_prefix_list() {
    let directory = copy_example("external-neighbors", "", str::to_owned);
    let base = directory.path().join("policy.mr");
    let edited = std::fs::read_to_string(&base).unwrap().replace("[198.51.100.0/24,", "[203.0.113.0/24,");
    let edited = write_file(&directory, "edited.mr", edited);
    for (prefix, policies) in [("203.0.113.0/24", [&base, &edited]), ("198.51.100.0/24", [&edited, &base])] {
        let intent = format!("never receive link.relation == customer and prefix in [{prefix}]");
        let (intent, [base, policy]) = (write_file(&directory, "intent.txt", intent), policies);
        let report = run_json(
            1,
            &[&"simulate", policy, &"--base", base, &"--network", &directory.path(), &"--assertions", &intent],
        );
        assert!(report["assertions"][0]["announcement"].as_str().unwrap().contains(prefix), "{report}");
    }
}

#[test]
fn never_that_tests_no_rule_has_a_warning() {
    let intent = "never receive route.preference > 100\nnever send neighbor.name == \"lrach\"\nnever receive neighbor.name == \"larch\"";
    let results = check_never_lines("deny receive link.relation == peer", intent, 0);
    let has_warning = |index: usize| results[index].to_string().contains("false on every session");
    assert_eq!([0, 1, 2].map(has_warning), [true, true, false], "{results}");
}

/// Simulates the example with a canary at `router`, in which `new` replaces `old`.
fn simulate_canary([old, new]: [&str; 2], router: &str, status: i32) -> Value {
    let directory = copy_example("external-neighbors", "", str::to_owned);
    let [policy, intent] = ["policy.mr", "intent.txt"].map(|name| directory.path().join(name));
    write_file(&directory, "new.mr", std::fs::read_to_string(&policy).unwrap().replace(old, new));
    let events = write_file(&directory, "events.txt", format!("canary new.mr at name={router}"));
    run_json(
        status,
        &[&"simulate", &policy, &"--network", &directory.path(), &"--events", &events, &"--assertions", &intent],
    )
}

#[test]
fn canary_runs_the_send_rules_of_its_routers() {
    // South sends three prefixes to larch.
    for edit in [
        ["deny send link", "deny send neighbor.asn == 64510 or link"],
        ["send if", "send if neighbor.asn == 64510 then prohibit else if"],
    ] {
        for (router, expected) in [("south", 3), ("north", 0), ("larch", 0)] {
            let phases = &simulate_canary(edit, router, 0)["phases"];
            let [before, after] = [0, 1].map(|index| phases[index]["routed_count"].as_u64().unwrap());
            assert_eq!(before - after, expected, "{edit:?} at {router}");
        }
    }
}

#[test]
fn never_judges_each_router_by_its_version_in_a_canary() {
    for (router, status) in [("south", 1), ("north", 0)] {
        let report = simulate_canary(["[64500:420, 64500:429]", "[64500:429]"], router, status);
        assert_eq!(report["assertions"][2]["holds"], status == 0, "{report}");
    }
}

#[test]
fn invalid_never_is_refused() {
    for (line, expected) in [
        ("never route.path has 1", "expected `never receive CONDITION`"),
        ("never send route.pth has 1", "no component `pth`"),
        ("never send route.path == 1", "compares the length"),
        ("never receive true from name=nowhere", "nowhere"),
    ] {
        let directory = copy_example("external-neighbors", "intent.txt", |text| format!("{text}{line}"));
        let [policy, intent] = ["policy.mr", "intent.txt"].map(|name| directory.path().join(name));
        let output = run_command(&[&"simulate", &policy, &"--network", &directory.path(), &"--assertions", &intent]);
        assert!(
            output.status == 2 && output.stderr.contains(expected) && output.stderr.contains("intent.txt:4"),
            "{output:?}"
        );
    }
}

#[test]
fn preference_that_rises_inside_is_rejected_with_a_counterexample() {
    let raise = |text: &str| text.replace("set 100\n  extend keep", "set 100\n  extend set 200");
    let directory = copy_example("external-neighbors", "policy.mr", raise);
    let [policy, network] = ["policy.mr", "counterexample"].map(|name| directory.path().join(name));
    let report = run_json(1, &[&"check", &policy, &"--counterexample", &network]);
    assert_eq!(report["culprit"]["text"], "set 200");
    assert!(report["witness"]["path"][0]["attributes"].as_object().unwrap().len() < 9, "{report}");
    assert!(
        ["oscillation", "two_stable_states"].contains(&report["counterexample"]["kind"].as_str().unwrap()),
        "{report}"
    );
}

#[test]
fn policy_with_external_routers_has_clear_errors() {
    for ([old, new], expected) in [
        (["external router.asn != 64500", ""], "the policy has none"),
        (["external router.asn != 64500", "external link.metric == 1"], "only the attributes of `router`"),
        (["bgp.as_path", "bgp.med"], "a number that prefers smaller values"),
        (["bgp.as_path", "bgp.path"], "expected one of"),
        (["communities)) {", "communities) as bgp.med) {"], "only a base algebra"),
        (["let big", "attribute origin.as_path: 0..9\nlet big"], "must be a `sequence_of`"),
    ] {
        let directory = copy_example("external-neighbors", "policy.mr", |text| text.replace(old, new));
        let output = run_command(&[&"check", &directory.path().join("policy.mr")]).assert_status(2);
        assert!(output.stderr.contains(expected), "{output:?}");
    }
    let directory = copy_example("external-neighbors", "", str::to_owned);
    let [policy, out] = ["policy.mr", "out"].map(|name| directory.path().join(name));
    let output = run_command(&[&"export", &"bird", &policy, &"--network", &directory.path(), &"--out", &out]);
    assert!(output.status != 0 && output.stderr.contains("`external` routers cannot be exported"), "{output:?}");
}

#[test]
fn rule_of_a_policy_with_external_routers_must_state_its_links() {
    let create_hops = |rules: &str| format!("distance(max = 9) {{ originate 0  {rules} }}");
    let (hops, condition) = (create_hops("extend add 1"), "prefix in [198.51.100.0/24 exact]");
    let terms = format!("if {condition} then prohibit else keep");
    let extend = format!("extend if {condition} then prohibit else add 1");
    // Whether north and south have a route, or `None` for an error.
    for (algebra, expected) in [
        (format!("filter({hops}) {{ deny {condition} }}"), None),
        (format!("filter({hops}) {{ deny extend {condition} }}"), Some([true, false])),
        (format!("filter({hops}) {{ deny receive {condition} }}"), Some([false, false])),
        (format!("route_map({hops}, {terms})"), None),
        (format!("route_map({hops}, extend = {terms})"), Some([true, false])),
        (format!("route_map({hops}, receive = {terms})"), Some([false, false])),
        (create_hops(&extend), None),
        (create_hops(&format!("receive keep  {extend}")), Some([true, false])),
    ] {
        let directory = copy_example("external-neighbors", "links.csv", |text| text.replace("1,4,", "1,,"));
        let text = format!("attribute router.asn: 1..65535\nexternal router.asn != 64500\npolicy edge = {algebra}");
        let output = run_command(&[&"check", &write_file(&directory, "policy.mr", text)]);
        assert_eq!(
            output.stderr.contains("must state whether it applies"),
            expected.is_none(),
            "{algebra}: {output:?}"
        );
        let has_route = |router| !describe_route(&directory, router, "198.51.100.0/24").is_empty();
        assert_eq!((output.status == 0).then(|| ["north", "south"].map(has_route)), expected, "{algebra}");
    }
}

#[test]
fn words_of_sessions_remain_usable_as_names() {
    let directory = TempDir::new().unwrap();
    let text = "attribute link.kind: enum(external, send, as)
        let receive = external
        let external = link.kind == as
        let send(kind) = link.kind == kind
        policy old = filter(distance(max = 9) { originate 0  extend add 1 }) { deny receive  deny send (send) or receive }";
    run_command(&[&"check", &write_file(&directory, "old.mr", text)]).assert_status(0);
}

/// Returns an MRT TABLE_DUMP_V2 record.
fn create_mrt_record(subtype: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[0, 0, 0, 1, 0, 13, 0, subtype, 0, 0, 0, body.len() as u8], &body[..]].concat()
}

#[test]
fn import_replaces_the_rows_of_each_neighbor_in_a_file() {
    let describe_peer = |address: [u8; 4], asn: u32| [&[2, 0, 0, 0, 1], &address[..], &asn.to_be_bytes()].concat();
    let peers = [describe_peer([172, 31, 1, 2], 64501), describe_peer([192, 0, 2, 1], 64999)];
    // AS_PATH 64501 65536, MED 7, COMMUNITIES 64500:422 and NO_EXPORT, LARGE_COMMUNITY 1:2:3.
    let attributes: [&[u8]; 4] = [
        &[0x40, 2, 10, 2, 2, 0, 0, 0xfb, 0xf5, 0, 1, 0, 0],
        &[0x80, 4, 4, 0, 0, 0, 7],
        &[0xc0, 8, 8, 0xfb, 0xf4, 1, 0xa6, 255, 255, 255, 1],
        &[0xc0, 32, 12, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3],
    ];
    let attributes = attributes.concat();
    let describe_route = |peer| [&[0, peer, 0, 0, 0, 1, 0, attributes.len() as u8], &attributes[..]].concat();
    let dump = [
        create_mrt_record(1, &[&[0, 0, 0, 1, 0, 0, 0, 2], &peers.concat()]),
        create_mrt_record(2, &[&[0, 0, 0, 0, 24, 198, 18, 7, 0, 2], &describe_route(0), &describe_route(1)]),
    ];
    let row = "64501 65536,64500:422 65535:65281 1:2:3,7";
    let table = format!("prefix,router,neighbor,as_path,communities,med\n198.18.7.0/24,north,birch,{row}");
    let (example, directory) = (get_repository_path("examples/external-neighbors"), TempDir::new().unwrap());
    for (name, content, omission) in
        [("rib", dump.concat(), "peer 192.0.2.1 in AS64999"), ("table", table.into_bytes(), "")]
    {
        let [input, out] = [name, &format!("{name}-out")].map(|name| directory.path().join(name));
        std::fs::write(&input, content).unwrap();
        let output = run_command(&[&"import", &example, &"--announcements", &input, &"--out", &out]).assert_status(0);
        assert!(output.stdout.contains(omission), "{output:?}");
        let expected = format!(
            "prefix,router,as_path,communities,med\n198.18.5.0/24,larch,64510 64501,,\n203.0.113.0/24,south,,,\n\
             198.18.7.0/24,birch,{row}\n"
        );
        assert_eq!(std::fs::read_to_string(out.join("destinations.csv")).unwrap(), expected);
    }
}

#[test]
fn extend_is_proved_on_the_weights_that_receive_yields() {
    // Graceful shutdown gives the preference 0, and a sent route has it too.
    for (shutdown_preference, status) in [("then set 0", 1), ("then set 60", 0)] {
        let edit = |text: &str| {
            let extend = "set 100\n  extend if route.preference > 50 then keep else set 900";
            text.replace("set 100\n  extend keep", extend).replace("then set 0", shutdown_preference)
        };
        let directory = copy_example("external-neighbors", "policy.mr", edit);
        let report = run_json(status, &[&"check", &directory.path().join("policy.mr")]);
        assert_eq!(report["invariant"].as_array().unwrap().is_empty(), status == 1, "{report}");
    }
}

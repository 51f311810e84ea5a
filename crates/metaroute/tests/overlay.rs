//! iBGP over an IGP, through the binary.

mod common;

use std::path::{Path, PathBuf};

use common::{get_repository_path, run_command, run_json, write_file};
use serde_json::Value;
use tempfile::TempDir;

const DECLARATIONS: &str = "attribute router.asn: 1..4_294_967_295
attribute link.metric: 1..65_535
external router.asn != 64500
let path = sequence(router.asn, max_length = 63) as bgp.as_path { originate []  extend keep }
let med = optional(origin_preference(max = 99) as bgp.med { originate absent  extend keep }, absent = best)
let igp = distance(max = 16_777_215) { originate 0  extend add link.metric }";
const NEAREST: &str = "overlay(lex(path, med), over = igp, advertise = best, forward = hop_by_hop)";
const FEWEST: &str = "overlay(lex(path, med), over = igp, prefer = fewest_reflections)";
const MINIMAL: &str = "overlay(lex(path, within(route.path first, med)), over = igp, advertise = minimal)";

const ALIGNED: &str = "fjord,isle,peer\nfjord,glen,client\nisle,heath,client";
const REMOTE: &str = "fjord,isle,peer\nfjord,glen,client\nfjord,heath,client";
const CROSSED: &str = "fjord,isle,peer\nfjord,heath,client\nglen,isle,reflector";

fn write_policy(directory: &TempDir, body: &str) -> PathBuf {
    write_file(directory, "policy.mr", format!("{DECLARATIONS}\npolicy carrier = {body}\n"))
}

fn write_network(routers: &str, links: &str, destinations: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "routers.csv", format!("name,asn\n{routers}"));
    write_file(&directory, "links.csv", format!("router,neighbor,metric\n{links}"));
    write_file(&directory, "destinations.csv", format!("prefix,router,as_path,med\n{destinations}"));
    directory
}

/// The line larch, fjord, glen, heath, isle, larch.
fn write_line(sessions: &str) -> TempDir {
    let directory = write_network(
        "fjord,64500\nglen,64500\nheath,64500\nisle,64500\nlarch,64510",
        "fjord,glen,10\nglen,heath,15\nheath,isle,10\nfjord,larch,1\nisle,larch,1",
        "198.51.100.0/24,larch,64510,",
    );
    write_file(&directory, "sessions.csv", format!("router,neighbor,role\n{sessions}"));
    directory
}

/// A star whose three exits have the MEDs 50 and 10 from one AS, and 90 from another.
fn write_star() -> TempDir {
    write_network(
        "hub,64500\nnear,64500\nmiddle,64500\nfar,64500\nlarch1,64510\nlarch2,64510\nrowan,64511",
        "hub,near,10\nhub,middle,20\nhub,far,30\nnear,larch1,1\nmiddle,rowan,1\nfar,larch2,1",
        "198.51.100.0/24,larch1,64510,50\n198.51.100.0/24,rowan,64511,90\n198.51.100.0/24,larch2,64510,10",
    )
}

fn join_names(names: &Value) -> String {
    names.as_array().unwrap().iter().map(|name| name.as_str().unwrap()).collect::<Vec<_>>().join(" ")
}

fn explain_route(policy: &Path, network: &TempDir, router: &str) -> Value {
    run_json(0, &[&"explain", &router, &"198.51.100.0/24", &"--policy", &policy, &"--network", &network.path()])
}

fn describe_packets(policy: &Path, network: &TempDir, router: &str) -> String {
    let explanation = explain_route(policy, network, router);
    format!("{} {}", join_names(&explanation["forwarding_path"]), explanation["forwarding_outcome"].as_str().unwrap())
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

#[test]
fn client_exits_at_its_reflector_and_packets_follow_the_igp() {
    for (sessions, expected) in [
        (ALIGNED, ["glen fjord larch delivered", "heath isle larch delivered"]),
        (REMOTE, ["glen fjord larch delivered", "heath glen fjord larch delivered"]),
        (CROSSED, ["glen heath glen looping", "heath glen heath looping"]),
        ("fjord,isle,peer\nfjord,heath,client", ["glen dropped", "heath glen dropped"]),
    ] {
        let network = write_line(sessions);
        let policy = write_policy(&network, FEWEST);
        assert_eq!(["glen", "heath"].map(|router| describe_packets(&policy, &network, router)), expected);
    }
    let network = write_line(CROSSED);
    assert_eq!(
        join_names(&explain_route(&write_policy(&network, FEWEST), &network, "glen")["path"]),
        "glen isle larch"
    );
}

#[test]
fn client_selects_the_nearest_exit_that_it_hears_with_add_path() {
    for (sessions, expected) in [
        (CROSSED, ["glen fjord larch delivered", "heath isle larch delivered"]),
        ("fjord,glen,client\nfjord,heath,client", ["glen fjord larch delivered", "heath glen fjord larch delivered"]),
        ("fjord,isle,peer\nfjord,heath,client", ["glen dropped", "heath isle larch delivered"]),
    ] {
        let network = write_line(sessions);
        let policy = write_policy(&network, &NEAREST.replace("best", "all"));
        assert_eq!(["glen", "heath"].map(|router| describe_packets(&policy, &network, router)), expected);
    }
}

#[test]
fn loop_fails_reachable_and_is_a_finding_of_the_gate() {
    let [aligned, crossed] = [ALIGNED, CROSSED].map(write_line);
    let (policy, intent) =
        (write_policy(&crossed, FEWEST), write_file(&crossed, "intent.txt", "reachable to 198.51.100.0/24"));
    run_json(0, &[&"simulate", &policy, &"--network", &aligned.path(), &"--assertions", &intent]);
    let report = run_json(1, &[&"simulate", &policy, &"--network", &crossed.path(), &"--assertions", &intent]);
    assert_contains(&report["warnings"].to_string(), "2 (prefix, router) pairs are on a forwarding loop");
    assert_eq!(join_names(&report["assertions"][0]["example"]["path"]), "glen heath glen");

    let gate: common::Arguments =
        &[&"simulate", &policy, &"--network", &crossed.path(), &"--base-network", &aligned.path(), &"--gate"];
    let report = run_json(1, &[gate, &[&"--allow=loss"]].concat());
    assert_eq!(report["diff"]["origin_changed_count"], 0);
    assert_contains(&report["diff"]["samples"].to_string(), "on the old path is removed");
    let findings = &report["findings"];
    assert_eq!(
        (findings.as_array().unwrap().len(), &findings[0]["kind"], &findings[0]["count"]),
        (1, &"loop".into(), &2.into())
    );
    assert_contains(findings[0]["description"].as_str().unwrap(), "198.51.100.0/24 along glen heath glen");
    run_json(0, &[gate, &[&"--allow=loop"]].concat());
}

#[test]
fn router_without_the_route_forwards_by_a_covering_one() {
    // Only fjord and heath have the /24. Glen is between them, and hears only isle.
    let network = write_network(
        "fjord,64500\nglen,64500\nheath,64500\nisle,64500\nlarch,1\nrowan,2",
        "",
        "198.51.100.0/24,rowan,2,\n198.51.0.0/16,larch,1,",
    );
    write_file(&network, "sessions.csv", "router,neighbor,role\nfjord,heath,client\nisle,glen,client");
    let policy = write_policy(&network, FEWEST);
    let intent = write_file(&network, "intent.txt", "avoid name=isle from name=heath to 198.51.100.0/24");
    let (prefixes, routes) = (write_file(&network, "prefixes.txt", "198.51.100.1"), network.path().join("routes.csv"));
    for (isle_link, status, path, outcome) in
        [("glen,isle", 1, "heath glen isle larch", "discarded"), ("heath,isle", 0, "heath glen heath", "looping")]
    {
        let links = format!(
            "router,neighbor,metric\nfjord,glen,10\nglen,heath,10\n{isle_link},10\nfjord,rowan,1\nisle,larch,1"
        );
        write_file(&network, "links.csv", links);
        assert_eq!(describe_packets(&policy, &network, "heath"), format!("{path} {outcome}"));
        let simulate: common::Arguments =
            &[&"simulate", &policy, &"--network", &network.path(), &"--assertions", &intent];
        let report = run_json(status, &[simulate, &[&"--prefixes", &prefixes, &"--routes-out", &routes]].concat());
        assert_eq!(report["warnings"].to_string().contains("forwarding loop"), outcome == "looping", "{report}");
        assert_contains(&std::fs::read_to_string(&routes).unwrap(), &format!("198.51.100.1,,{path},"));
    }
}

#[test]
fn removed_session_is_the_cause_although_its_routers_share_a_link() {
    let [old, new] = [ALIGNED, "fjord,isle,peer\nisle,glen,client\nisle,heath,client"].map(write_line);
    let policy = write_policy(&new, FEWEST);
    let report = run_json(0, &[&"simulate", &policy, &"--network", &new.path(), &"--base-network", &old.path()]);
    assert_eq!(report["diff"]["samples"][0]["cause"], "an iBGP session on the old path is removed");
}

#[test]
fn sessions_are_the_cause_if_a_router_no_longer_hears_an_exit_with_add_path() {
    let [old, new] = [ALIGNED, "fjord,isle,peer\nfjord,glen,client"].map(write_line);
    let policy = write_policy(&new, &NEAREST.replace("best", "all"));
    let report = run_json(0, &[&"simulate", &policy, &"--network", &new.path(), &"--base-network", &old.path()]);
    assert_contains(&report["diff"]["samples"][0]["cause"].to_string(), "the iBGP sessions no longer carry the route");
}

#[test]
fn missing_announcement_column_is_an_error_beside_a_column_that_the_policy_does_not_read() {
    let network = write_line(ALIGNED);
    let policy = write_policy(&network, &format!("filter({FEWEST}) {{ deny receive route.path has 64510 }}"));
    for (columns, status, message) in [
        ("med\n7", 0, "origin.as_path is always absent"),
        ("as_path\n7", 0, "origin.med is always absent"),
        ("path\n7", 2, "no column \"as_path\""),
        ("as_path,metric\n7,7", 2, "no column \"med\""),
    ] {
        write_file(
            &network,
            "destinations.csv",
            format!("prefix,router,{}", columns.replace('\n', "\n198.51.100.0/24,larch,")),
        );
        let output = run_command(&[&"simulate", &policy, &"--network", &network.path()]).assert_status(status);
        assert_contains(&(output.stdout + &output.stderr), message);
    }
}

#[test]
fn sweep_finds_the_clients_of_a_lost_reflector() {
    let network = write_line(REMOTE);
    let policy = write_policy(&network, FEWEST);
    let report = run_json(0, &[&"sweep", &policy, &"--network", &network.path(), &"--failures", &"link,router"]);
    let count_lost = |name: &str| {
        let mut failures = report["failures"].as_array().unwrap().iter();
        failures.find(|failure| failure["name"] == name).map_or(0, |failure| failure["lost_count"].as_u64().unwrap())
    };
    assert_eq!(
        ["fjord", "isle", "fjord glen", "glen heath", "fjord larch"].map(count_lost),
        [2, 0, 2, 1, 0],
        "{report}"
    );
    assert_eq!(report["failure_count"], 10);
}

#[test]
fn link_failure_leaves_the_session_of_its_routers_up() {
    let network = write_line(ALIGNED);
    write_file(
        &network,
        "links.csv",
        "router,neighbor,metric\nfjord,glen,10\nglen,heath,15\nheath,fjord,99\nheath,isle,10\nfjord,larch,1",
    );
    let (policy, events) = (write_policy(&network, FEWEST), write_file(&network, "events.txt", "link-down fjord glen"));
    let intent = write_file(&network, "intent.txt", "reachable");
    let report = run_json(
        0,
        &[&"simulate", &policy, &"--network", &network.path(), &"--events", &events, &"--assertions", &intent],
    );
    assert_eq!(report["phases"][0]["forwarding_digest"], report["phases"][1]["forwarding_digest"]);
}

#[test]
fn prefix_is_withdrawn_only_on_a_session_with_an_external_router() {
    let network = write_line(ALIGNED);
    let policy = write_policy(&network, FEWEST);
    for (routers, status, message) in
        [("larch fjord", 0, "passed"), ("fjord glen", 2, "events.txt:1: under an `overlay`")]
    {
        let events = write_file(&network, "events.txt", format!("withdraw 198.51.100.0/24 {routers}"));
        let output = run_command(&[&"simulate", &policy, &"--network", &network.path(), &"--events", &events]);
        let output = output.assert_status(status);
        assert_contains(&(output.stdout + &output.stderr), message);
    }
}

#[test]
fn origin_behind_an_external_router_has_a_warning() {
    let network = write_network("hub,64500\nlarch,1\nseed,2", "hub,larch,1\nlarch,seed,1", "198.51.100.0/24,seed,2,");
    let report = run_json(0, &[&"simulate", &write_policy(&network, MINIMAL), &"--network", &network.path()]);
    assert_contains(&report["warnings"].to_string(), "no internal router hears 198.51.100.0/24 from seed");
}

#[test]
fn med_eliminates_only_a_route_of_the_same_as() {
    let network = write_star();
    let policy = write_policy(&network, MINIMAL);
    let expected = ["hub middle rowan", "near hub middle rowan", "middle rowan", "far larch2"]
        .map(|path| format!("{path} delivered"));
    assert_eq!(["hub", "near", "middle", "far"].map(|router| describe_packets(&policy, &network, router)), expected);
    assert_contains(&explain_route(&policy, &network, "near")["candidates"].to_string(), "eliminated by a better MED");
    assert_eq!(
        describe_packets(&write_policy(&network, NEAREST), &network, "middle"),
        "middle hub far larch2 delivered"
    );
}

#[test]
fn unsafe_overlay_is_rejected_with_a_network_that_oscillates() {
    let best_med = MINIMAL.replace("minimal", "best");
    for (body, status, culprit, repair, routers) in [
        (NEAREST, 0, NEAREST, "prefer = fewest_reflections", "reflector1 reflector2 reflector3"),
        (&best_med, 1, "within(route.path first, med)", "advertise = minimal", "annex hub"),
    ] {
        let directory = TempDir::new().unwrap();
        let (policy, wheel) = (write_policy(&directory, body), directory.path().join("wheel"));
        run_json(status, &[&"check", &policy, &"--counterexample", &wheel]);
        let rejection = run_json(1, &[&"simulate", &policy, &"--network", &wheel]);
        assert_eq!(rejection["culprit"]["text"], culprit);
        assert_contains(&rejection["diagnostics"].to_string(), repair);
        let report = run_json(1, &[&"simulate", &policy, &"--network", &wheel, &"--allow-unsafe"]);
        assert_eq!(join_names(&report["phases"][0]["dispute_wheel"]["routers"]), routers);
        for repaired in [FEWEST, &body.replace("best", "all")] {
            run_json(0, &[&"simulate", &write_policy(&directory, repaired), &"--network", &wheel]);
        }
    }
}

#[test]
fn overlays_that_select_differently_are_not_compatible() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let add_path = NEAREST.replace("best", "all");
    let base = write_policy(&directories[0], &add_path);
    for (body, is_compatible) in [(add_path.as_str(), true), (MINIMAL, false), (FEWEST, false)] {
        let report = run_json(0, &[&"check", &write_policy(&directories[1], body), &"--base", &base]);
        assert_eq!(report["is_compatible"], is_compatible, "{body}");
    }
}

#[test]
fn sessions_that_do_not_fit_the_policy_are_refused() {
    for (body, sessions, message) in [
        (NEAREST, ALIGNED, "\"fjord\" reflects for \"glen\", but reflectors that rank by IGP distance can oscillate"),
        (&MINIMAL.replace("minimal", "all, prefer = fewest_reflections"), ALIGNED, "add-path needs a full mesh"),
        ("lex(path, med, igp)", ALIGNED, "the policy has no `overlay`"),
        (FEWEST, "fjord,larch,peer", "\"larch\" is an external router"),
        (
            FEWEST,
            "fjord,isle,peer\nisle,fjord,client",
            "sessions.csv:3: these routers already have a session, on line 2",
        ),
        (FEWEST, "fjord,isle,server", "sessions.csv:2: role \"server\" is not"),
        (FEWEST, "fjord,oak,peer", "sessions.csv:2: unknown router \"oak\""),
    ] {
        let network = write_line(sessions);
        let output = run_command(&[&"sweep", &write_policy(&network, body), &"--network", &network.path()]);
        assert_contains(&output.assert_status(2).stderr, message);
    }
}

#[test]
fn overlay_that_the_proof_does_not_cover_is_a_type_error() {
    let directory = TempDir::new().unwrap();
    for (body, message) in [
        (
            "overlay(lex(path, distance(max = 9) { originate 0  extend add 1 }), over = igp)",
            "can change or drop a route",
        ),
        ("filter(overlay(path, over = igp)) { deny extend route.path length > 3 }", "can change or drop a route"),
        ("route_map(overlay(path, over = igp), extend = prohibit)", "can change or drop a route"),
        ("route_map(overlay(path, over = igp), receive = { igp: add 1 })", "the IGP of an `overlay` must be"),
        ("overlay(path, over = lex(igp, med))", "the IGP of an `overlay` must be"),
        ("overlay(path, over = distance(max = 9) { originate 0  extend add 0 })", "the IGP of an `overlay` must be"),
        ("lex(med, overlay(path, over = igp))", "cannot be within `lex`"),
        ("overlay(path, over = multipath(igp, max = 2))", "write `multipath(overlay(...), max = N)`"),
        ("overlay(path, over = igp, forward = tunnel)", "tunnels are not supported"),
        ("lex(path, within(route.path first, med), igp)", "must be in the first operand of an `overlay`"),
        ("overlay(lex(path, within(route.path last, med)), over = igp, advertise = all)", "such as `route.path first`"),
        (
            "overlay(lex(path, within(route.path first, med)), over = igp, prefer = fewest_reflections)",
            "does not make `within` safe",
        ),
    ] {
        assert_contains(&run_command(&[&"check", &write_policy(&directory, body)]).assert_status(2).stderr, message);
    }
}

#[test]
fn extend_that_stops_at_sessions_has_a_warning() {
    let directory = TempDir::new().unwrap();
    for (body, has_warning) in [
        ("lex(path, med, igp)", true),
        ("lex(path, med, distance(max = 99) { originate 0  receive keep  extend add link.metric })", false),
        ("lex(path, med, distance(max = 99) { originate 0  extend add 1 })", false),
        (NEAREST, false),
    ] {
        let diagnostics = run_json(0, &[&"check", &write_policy(&directory, body)])["diagnostics"].to_string();
        assert_eq!(diagnostics.contains("does not run on sessions"), has_warning, "{body}");
    }
}

#[test]
fn carrier_example_meets_its_intent_with_reflectors_and_in_a_full_mesh() {
    let (example, mesh) = (get_repository_path("examples/carrier"), TempDir::new().unwrap());
    for name in ["routers.csv", "links.csv", "destinations.csv"] {
        std::fs::copy(example.join(name), mesh.path().join(name)).unwrap();
    }
    for (policy, network) in [("complete.mr", &*example), ("reflectors.mr", &*example), ("full-mesh.mr", mesh.path())] {
        let report = run_json(
            0,
            &[&"simulate", &example.join(policy), &"--network", &network, &"--assertions", &example.join("intent.txt")],
        );
        assert_eq!(report["warnings"], Value::Array(Vec::new()));
    }
}

#[test]
fn complete_carrier_discards_a_blackhole_and_withdraws_an_unused_aggregate() {
    let (example, directory) = (get_repository_path("examples/carrier"), TempDir::new().unwrap());
    let (policy, routes) = (example.join("complete.mr"), directory.path().join("routes.csv"));
    let prefixes = write_file(&directory, "prefixes.txt", "198.18.0.1\n198.18.0.9\n192.0.2.1");
    let trace_packets = |events: &str| {
        let events = write_file(&directory, "events.txt", events);
        let outputs: common::Arguments = &[&"--events", &events, &"--prefixes", &prefixes, &"--routes-out", &routes];
        run_json(0, &[&[&"simulate" as _, &policy as _, &"--network" as _, &example as _], outputs].concat());
        let rows = metaroute_analysis::parse_routes_csv(&std::fs::read(&routes).unwrap()).unwrap();
        Vec::from_iter(rows.into_iter().filter(|row| row.router == "larch-east").map(|row| row.forwarding_path))
    };
    // The provider hears only the aggregate, and not the peer's route.
    assert_eq!(trace_packets(""), ["larch-east east-core2 east-edge cedar", "larch-east east-core2", "larch-east"]);
    assert_eq!(trace_packets("link-down east-edge cedar"), ["larch-east"; 3]);
}

#[test]
fn rejected_carrier_has_a_counterexample_that_runs() {
    let (example, directory) = (get_repository_path("examples/carrier"), TempDir::new().unwrap());
    for name in ["edge.mr", "transit-networks.txt"] {
        std::fs::copy(example.join(name), directory.path().join(name)).unwrap();
    }
    let source = std::fs::read_to_string(example.join("complete.mr")).unwrap();
    let decision = source.lines().find(|line| line.starts_with("let decision")).unwrap();
    for (outer, status) in [("path", 0), ("path, within(route.path first, med)", 1)] {
        let unsafe_decision = format!("let decision = overlay(lex(preference, {outer}, communities), over = igp)");
        let policy = write_file(&directory, "policy.mr", source.replace(decision, &unsafe_decision));
        let wheel = directory.path().join("wheel");
        run_json(status, &[&"check", &policy, &"--counterexample", &wheel]);
        let report = run_json(1, &[&"simulate", &policy, &"--network", &wheel, &"--allow-unsafe"]);
        assert!(report["phases"][0]["dispute_wheel"].is_object(), "{report}");
    }
}

#[test]
fn preference_outside_its_band_is_a_warning_in_one_as_and_rejected_in_several() {
    let directory = TempDir::new().unwrap();
    let declarations = "attribute link.relation: enum(customer, peer, provider, internal)
        let preference = local_preference(max = 200) {
          originate 200
          receive if link.relation == customer then set 90 else set 80
          extend EXTEND
        }";
    let several = "if link.relation == internal then keep else if link.relation == customer then set 120 else set 100";
    for (extend, operand, status, message) in [
        ("keep", "overlay(lex(preference, path), over = igp)", 0, "customer a preference that is at most 100"),
        (several, "lex(preference, path, igp)", 1, "a customer's route can have the preference 90"),
    ] {
        let body = format!("hierarchy(link.relation, by = router.asn, customers_above = 100, {operand})");
        let policy = write_policy(&directory, &format!("{body}\n{}", declarations.replace("EXTEND", extend)));
        assert_contains(&run_json(status, &[&"check", &policy])["diagnostics"].to_string(), message);
    }
}

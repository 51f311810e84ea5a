//! `multipath`, through the binary.

mod common;

use common::{run_command, run_json, write_file};
use serde_json::{Value, json};
use std::path::PathBuf;
use tempfile::TempDir;

/// `inlet` sends 60 Gb/s to `outlet`, over `moor` with 100G links or over `tarn` with 10G links.
fn write_network(tarn_metric: u32) -> TempDir {
    let directory = TempDir::new().unwrap();
    let links = format!(
        "router,neighbor,metric,bandwidth_mbps\ninlet,moor,10,100000\nmoor,outlet,10,100000\n\
         inlet,tarn,{tarn_metric},10000\ntarn,outlet,10,10000\n"
    );
    write_file(&directory, "links.csv", links);
    write_file(&directory, "routers.csv", "name\ninlet\nmoor\ntarn\noutlet\n");
    write_file(&directory, "destinations.csv", "prefix,router\n198.51.100.1/32,outlet\n");
    write_file(&directory, "demands.csv", "router,destination,mbps\ninlet,198.51.100.1,60000\n");
    directory
}

fn write_policy(directory: &TempDir, name: &str, body: &str) -> PathBuf {
    let text = format!(
        "attribute link.metric: 1..65_535
        attribute link.bandwidth_mbps: 1..400_000
        let igp = distance(max = 16_777_215) {{ originate 0  extend add link.metric }}
        policy backbone = {body}"
    );
    write_file(directory, name, text)
}

fn judge_new_tie(body: &str, exit_status: i32) -> Value {
    let (before, after, directory) = (write_network(30), write_network(10), TempDir::new().unwrap());
    let policy = write_policy(&directory, "backbone.mr", body);
    let intent = write_file(&directory, "intent.txt", "max utilization 80%\navoid name=tarn from name=inlet\n");
    run_json(
        exit_status,
        &[
            &"simulate",
            &policy,
            &"--network",
            &after.path(),
            &"--base-network",
            &before.path(),
            &"--gate",
            &"--assertions",
            &intent,
        ],
    )
}

#[test]
fn new_tie_overloads_a_link_and_breaks_assertions() {
    let report = judge_new_tie("multipath(igp, max = 16)", 1);
    assert_eq!(report["phases"][0]["traffic"]["max_utilization"], 3.0);
    assert_eq!([&report["assertions"][0]["holds"], &report["assertions"][1]["holds"]], [false, false]);
    assert_eq!(report["assertions"][1]["example"]["path"], json!(["inlet", "tarn", "outlet"]));
    assert_eq!(report["diff"]["traffic"]["moved_mbps"], 30_000.0);
    assert_eq!(judge_new_tie("multipath(igp, max = 1)", 0)["diff"]["traffic"]["moved_mbps"], 0.0);
}

#[test]
fn weights_divide_traffic_by_capacity() {
    let report = judge_new_tie("multipath(igp, max = 16, weight = link.bandwidth_mbps)", 1);
    assert!((report["phases"][0]["traffic"]["max_utilization"].as_f64().unwrap() - 60.0 / 110.0).abs() < 1e-6);
    assert_eq!([&report["assertions"][0]["holds"], &report["assertions"][1]["holds"]], [true, false]);
}

#[test]
fn full_diff_lists_all_next_hops() {
    let (network, directory) = (write_network(10), TempDir::new().unwrap());
    let [base, policy] = [("base.mr", "igp"), ("new.mr", "multipath(igp, max = 2)")]
        .map(|(name, body)| write_policy(&directory, name, body));
    let output = directory.path().join("diff.csv");
    run_json(0, &[&"diff", &policy, &"--base", &base, &"--network", &network.path(), &"--out", &output]);
    let diff = &run_json(0, &[&"simulate", &policy, &"--base", &base, &"--network", &network.path()])["diff"];
    assert_eq!(diff["samples"][0]["new_path"], json!(["inlet", "tarn", "outlet"]));
    assert_eq!(
        diff["samples"][0]["cause"],
        "the new path ties, and is now a branch of `multipath`; new.mr:4 adds `policy backbone = multipath(igp, max = 2)`"
    );
    let rows = std::fs::read_to_string(output).unwrap();
    assert_eq!(Vec::from_iter(rows.lines().skip(1)), ["198.51.100.1/32,inlet,changed,moor,moor tarn"]);
}

#[test]
fn misuse_is_a_type_error_and_a_definition_may_have_the_name() {
    let directory = TempDir::new().unwrap();
    let other = "distance(max = 9) { originate 0  extend add 1 }";
    for (body, message) in [
        ("multipath(igp)".to_owned(), "`multipath` needs the argument `max`"),
        ("multipath(igp, max = 0)".into(), "`max` must be in 1..1024"),
        ("multipath(igp, max = 2, weight = link.cost) attribute link.cost: 0..9".into(), "minimum is at least 1"),
        (format!("lex(multipath(igp, max = 2), multipath({other}, max = 2))"), "only one `multipath`"),
        (format!("scoped(link.metric > 5, {other}, multipath(igp, max = 2))"), "cannot be within `scoped` or `union`"),
    ] {
        let output = run_command(&[&"check", &write_policy(&directory, "wrong.mr", &body), &"--json"]);
        assert!(output.parse_json().to_string().contains(message), "{body}: {}", output.parse_json());
    }
    for body in ["multipath(igp) let multipath(a) = lex(a)", "multipath let multipath = igp"] {
        assert_eq!(run_json(0, &[&"check", &write_policy(&directory, "old.mr", body)])["accepted"], true);
    }
}

#[test]
fn new_branch_violates_only_change() {
    let (network, directory) = (write_network(10), TempDir::new().unwrap());
    write_file(&network, "destinations.csv", "prefix,router\n198.51.100.1/32,outlet\n192.0.2.0/24,outlet\n");
    let [base, policy] = [("base.mr", "igp"), ("new.mr", "multipath(igp, max = 2)")]
        .map(|(name, body)| write_policy(&directory, name, body));
    let intent = write_file(&directory, "intent.txt", "only-change 192.0.2.0/24\n");
    let report =
        run_json(1, &[&"simulate", &policy, &"--base", &base, &"--network", &network.path(), &"--assertions", &intent]);
    assert_eq!(report["assertions"][0]["violation_count"], 1);
}

#[test]
fn bird_export_names_what_it_cannot_express() {
    let (network, directory) = (write_network(10), TempDir::new().unwrap());
    let export = |body| {
        let (policy, output) = (write_policy(&directory, "p.mr", body), TempDir::new().unwrap());
        run_command(&[&"export", &"bird", &policy, &"--network", &network.path(), &"--out", &output.path()]).stderr
    };
    assert_eq!(export("multipath(igp, max = 2, weight = link.bandwidth_mbps)"), "");
    let links = "inlet,moor,1,257\ninlet,tarn,1,1\ninlet,outlet,1,1\n";
    write_file(&network, "links.csv", format!("router,neighbor,metric,bandwidth_mbps\n{links}"));
    assert!(export("multipath(igp, max = 2)").contains("1 of the routers, such as inlet, have more links than"));
    assert!(export("multipath(igp, max = 3, weight = link.bandwidth_mbps)").contains("257 times"));
    write_file(&network, "destinations.csv", "prefix,router,cost\n::/0,inlet,0\n::/0,moor,1\n");
    let body = "lex(multipath(distance(max = 9) { originate origin.cost  extend add 1 }, max = 3), igp)";
    assert!(export(&format!("{body} attribute origin.cost: 0..9")).contains("originations differ in rank"));
}

#[test]
fn single_path_verdict_warns_of_a_tie_that_it_makes_or_breaks() {
    let directory = TempDir::new().unwrap();
    let list_warnings = |body, metrics: [u32; 2]| {
        let (policy, [base, network]) = (write_policy(&directory, "p.mr", body), metrics.map(write_network));
        let report =
            run_json(0, &[&"simulate", &policy, &"--base-network", &base.path(), &"--network", &network.path()]);
        report["warnings"].to_string()
    };
    let tie =
        "a tie on the path of 1 large demand (60 Gb/s), such as at inlet to 198.51.100.1/32 between moor and tarn";
    for (metrics, verb) in [([30, 10], "makes"), ([5, 10], "makes"), ([10, 30], "breaks"), ([10, 5], "breaks")] {
        let warnings = list_warnings("igp", metrics);
        assert!(warnings.contains(&format!("{verb} {tie}")) && warnings.matches("a tie").count() == 1, "{warnings}");
    }
    for (body, metrics) in [("igp", [10, 10]), ("igp", [30, 5]), ("multipath(igp, max = 2)", [30, 10])] {
        assert_eq!(list_warnings(body, metrics), "[]");
    }
}

#[test]
fn a_discard_on_one_branch_is_explained_as_partial_and_is_no_warning() {
    let (network, directory) = (write_network(10), TempDir::new().unwrap());
    let base = write_policy(&directory, "base.mr", "multipath(igp, max = 2)");
    let body = r#"multipath(filter(igp) { discard router.name == "tarn" }, max = 2)"#;
    let (policy, network) = (write_policy(&directory, "new.mr", body), network.path());
    for (router, expected) in [("inlet", true), ("tarn", false)] {
        let report = run_json(0, &[&"explain", &router, &"198.51.100.1", &"--policy", &policy, &"--network", &network]);
        assert_eq!(
            [&report["forwarding_outcome"], &report["has_delivering_branch"]],
            [&json!("discarded"), &json!(expected)]
        );
    }
    let report = run_json(1, &[&"simulate", &policy, &"--network", &network, &"--base", &base, &"--gate"]);
    assert_eq!([&report["findings"][0]["kind"], &report["warnings"]], [&json!("discard"), &json!([])]);
}

#[test]
fn the_load_of_a_new_parallel_link_has_that_link_as_its_cause() {
    let (before, after) = (write_network(30), write_network(30));
    let links = std::fs::read_to_string(after.path().join("links.csv")).unwrap();
    write_file(&after, "links.csv", links + "moor,outlet,10,40000\n");
    let policy = write_policy(&after, "backbone.mr", "multipath(igp, max = 4)");
    let report = run_json(0, &[&"simulate", &policy, &"--network", &after.path(), &"--base-network", &before.path()]);
    assert_eq!(report["diff"]["traffic"]["links"][0]["demands"][0]["cause"], "the link is new");
}

#[test]
fn counterexample_of_a_tie_over_one_link_loops_packets() {
    let directory = tempfile::TempDir::new().unwrap();
    let policy = "attribute link.delay_us: 0..500_000
        let delay = distance(max = 16_000_000) { originate 0  extend add link.delay_us }
        policy loops = lex(multipath(delay, max = 16), distance(max = 255) { originate 0  extend add 1 })";
    let (policy, network) = (write_file(&directory, "policy.mr", policy), directory.path().join("loop"));
    let report = run_json(1, &[&"check", &policy, &"--counterexample", &network]);
    let routers = [0, 1].map(|index| report["counterexample"]["routers"][index].as_str().unwrap());
    let (prefixes, routes) =
        (write_file(&directory, "prefixes.txt", "192.0.2.0/24"), directory.path().join("routes.csv"));
    run_json(
        0,
        &[
            &"simulate",
            &policy,
            &"--network",
            &network,
            &"--allow-unsafe",
            &"--prefixes",
            &prefixes,
            &"--routes-out",
            &routes,
        ],
    );
    let rows = metaroute_analysis::parse_routes_csv(&std::fs::read(&routes).unwrap()).unwrap();
    for [router, other] in [routers, [routers[1], routers[0]]] {
        let row = rows.iter().find(|row| row.router == router).unwrap();
        assert!(row.other_next_hops.split(' ').chain([&*row.next_hop]).any(|name| name == other), "{row:?}");
    }
}

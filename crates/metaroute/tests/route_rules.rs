//! `discard`, `aggregate` and `advertise`, through the binary.

mod common;

use common::{run_command, run_json, write_file};
use serde_json::{Value, json};
use std::path::PathBuf;
use tempfile::TempDir;

const DEFINITIONS: &str = r#"
    attribute router.asn: 1..4_294_967_295
    attribute origin.blackhole: optional enum(yes)
    let communities = tags(community, rank = none) {
      originate if origin.blackhole == yes then {65535:666} else {}
      extend keep
    }
    let hops = distance(max = 255) { originate 0  extend add 1 }"#;
const DENIAL: &str = "deny router.asn == 64510 and prefix in [198.18.0.0/16 ge 17]";
const AGGREGATE: &str = r#"aggregate 198.18.0.0/16 at router.name == "gate" from not route.communities has 65535:666"#;
const DISCARD: &str = "discard router.asn == 64500 and route.communities has 65535:666";

/// The peer `larch` hears only the aggregate of `gate`, and attacks an address of the customer `birch`.
struct Fixture(TempDir);

impl Fixture {
    fn new(has_blackhole: bool) -> Self {
        let directory = TempDir::new().unwrap();
        write_file(&directory, "routers.csv", "name,asn\ngate,64500\nedge,64500\nbirch,64501\nlarch,64510\n");
        let links = "gate,edge,100000\nedge,birch,10000\ngate,larch,100000\n";
        write_file(&directory, "links.csv", format!("router,neighbor,bandwidth_mbps\n{links}"));
        let blackhole = if has_blackhole { "198.18.4.9/32,birch,64501,yes\n" } else { "" };
        let rows = format!("198.18.0.0/16,gate,64500,\n198.18.4.0/24,birch,64501,\n{blackhole}");
        write_file(&directory, "destinations.csv", format!("prefix,router,origin_as,blackhole\n{rows}"));
        write_file(
            &directory,
            "demands.csv",
            "router,destination,mbps\nlarch,198.18.4.9,40000\nlarch,198.18.4.1,2000\n",
        );
        Self(directory)
    }

    fn write_policy(&self, name: &str, rules: &[&str]) -> PathBuf {
        let text =
            format!("{DEFINITIONS}\npolicy carrier = filter(lex(hops, communities)) {{\n{}\n}}", rules.join("\n"));
        write_file(&self.0, name, text)
    }

    fn explain_packet(&self, events: &str, address: &str) -> Value {
        let (policy, events) =
            (self.write_policy("p.mr", &[DENIAL, AGGREGATE, DISCARD]), write_file(&self.0, "events.txt", events));
        run_json(
            0,
            &[&"explain", &"larch", &address, &"--policy", &policy, &"--network", &self.0.path(), &"--events", &events],
        )
    }
}

#[test]
fn packets_end_at_the_blackhole_and_at_the_aggregate() {
    for (has_blackhole, events, expected) in [
        (false, "", ["delivered birch", "delivered birch", "discarded gate"]),
        (true, "", ["delivered birch", "discarded gate", "discarded gate"]),
        (true, "withdraw 198.18.4.0/24", ["dropped larch"; 3]),
        (false, "link-down edge birch", ["dropped larch"; 3]),
    ] {
        let fixture = Fixture::new(has_blackhole);
        let outcomes = ["198.18.4.1", "198.18.4.9", "198.18.200.1"].map(|address| {
            let explanation = fixture.explain_packet(events, address);
            let endpoint = explanation["forwarding_path"].as_array().unwrap().last().unwrap().as_str().unwrap();
            format!("{} {endpoint}", explanation["forwarding_outcome"].as_str().unwrap())
        });
        assert_eq!(outcomes, expected, "{events}");
    }
    let fixture = Fixture::new(true);
    assert_eq!(fixture.explain_packet("", "198.18.4.9")["discarding_rule"]["text"], DISCARD);
    assert_eq!(
        fixture.explain_packet("link-down edge birch", "198.18.0.0/16")["stops"][0]["source"]["text"],
        AGGREGATE
    );
}

#[test]
fn new_discard_needs_an_allowance_and_relieves_the_link() {
    let fixture = Fixture::new(true);
    let [base, policy] = [("base.mr", 2), ("new.mr", 3)]
        .map(|(name, count)| fixture.write_policy(name, &[DENIAL, AGGREGATE, DISCARD][..count]));
    let intent = write_file(&fixture.0, "intent.txt", "discarded from name=larch to 198.18.4.9, 198.18.200.1\n");
    let judge_change = |exit_status, allowance: &str| {
        let (network, gate) = (fixture.0.path(), ["--gate", "--allow"]);
        run_json(
            exit_status,
            &[
                &"simulate",
                &policy,
                &"--base",
                &base,
                &"--network",
                &network,
                &"--assertions",
                &intent,
                &gate[0],
                &gate[1],
                &allowance,
            ],
        )
    };
    let reason = judge_change(1, "loss")["gate_reason"].to_string();
    assert!(reason.contains("the change discards the packets of 3 "), "{reason}");
    let report = judge_change(0, "discard to 198.18.4.9/32");
    assert_eq!(report["phases"][0]["traffic"]["max_utilization"], 0.42);
    assert_eq!([&report["assertions"][0]["holds"], &report["diff"]["changed_count"]], [&json!(true), &json!(2)]);
    assert_eq!([&report["diff"]["unreachable_count"], &report["diff"]["origin_changed_count"]], [3, 0]);
    assert!(report["diff"]["samples"][0]["cause"].as_str().unwrap().ends_with(DISCARD));

    let output = fixture.0.path().join("diff.csv");
    run_json(0, &[&"diff", &policy, &"--base", &base, &"--network", &fixture.0.path(), &"--out", &output]);
    assert!(std::fs::read_to_string(output).unwrap().ends_with("198.18.4.9/32,gate,changed,edge,(discard)\n"));
}

#[test]
fn diff_names_the_aggregate_that_loses_its_contributors() {
    let fixture = Fixture::new(false);
    let base = fixture.write_policy("base.mr", &[AGGREGATE]);
    let policy = fixture.write_policy("new.mr", &[AGGREGATE, r#"deny neighbor.name == "birch""#]);
    let diff = &run_json(0, &[&"simulate", &policy, &"--base", &base, &"--network", &fixture.0.path()])["diff"];
    let sample = diff["samples"].as_array().unwrap().iter().find(|sample| sample["prefix"] == "198.18.0.0/16").unwrap();
    assert!(sample["cause"].as_str().unwrap().contains(AGGREGATE), "{sample}");
}

#[test]
fn backup_that_waits_for_a_probe_does_not_survive_a_failure_behind_it() {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "routers.csv", "name\nbranch\nwan\nlte\nhub\n");
    write_file(&directory, "links.csv", "router,neighbor\nbranch,wan\nbranch,lte\nwan,hub\nlte,hub\n");
    let intent = write_file(&directory, "intent.txt", "survives link from name=hub to 192.0.2.0/24\n");
    let policy = r#"policy backup = filter(distance(max = 9) { originate 0  extend add 1 }) {
        deny router.name == "lte" and prefix in [203.0.113.1/32]
        advertise 192.0.2.0/24 at router.name == "branch" to router.name == "lte" unless 203.0.113.1/32
    }"#;
    let policy = write_file(&directory, "backup.mr", policy);
    for (probe_origin, exit_status) in [("wan", 1), ("hub", 0)] {
        write_file(
            &directory,
            "destinations.csv",
            format!("prefix,router\n192.0.2.0/24,branch\n203.0.113.1/32,{probe_origin}\n"),
        );
        let report =
            run_json(exit_status, &[&"simulate", &policy, &"--network", &directory.path(), &"--assertions", &intent]);
        assert_eq!(report["assertions"][0]["violation_count"], exit_status);
    }
}

#[test]
fn cycles_and_misuse_are_errors() {
    let fixture = Fixture::new(false);
    for (rule, message) in [
        (
            "advertise 198.18.4.0/24 at true unless 198.18.0.0/16",
            "198.18.4.0/24 has a route, so 198.18.0.0/16 is originated, so 198.18.4.0/24 is withdrawn. Each step then reverses",
        ),
        ("advertise 198.18.4.0/24 at true while 198.18.0.0/16", "there are two stable states"),
        ("advertise ::/0 at true unless [::/0, ::/1]", "::/0 has a route, so ::/0 is withdrawn"),
        ("advertise ::/0 at true", "`while` or `unless`"),
        ("aggregate [10.0.0.0/8 le 9] at true", "single prefixes"),
        ("aggregate 10.0.0.0/8 at route.hops > 1", "reads only `router`"),
        ("discard neighbor.asn == 1", "reads only `router`, `prefix` and `route`"),
    ] {
        let output =
            run_command(&[&"check", &fixture.write_policy("wrong.mr", &[AGGREGATE, rule]), &"--json"]).parse_json();
        assert!(output.to_string().contains(message), "{rule}: {output}");
    }
    let old = "let discard = true  policy p = filter(distance(max = 9) { originate 0  extend add 1 }) { deny discard }";
    assert_eq!(run_json(0, &[&"check", &write_file(&fixture.0, "old.mr", old)])["accepted"], true);
}

#[test]
fn assertion_on_an_address_judges_only_its_longest_prefix_in_both_versions() {
    let [base, changed] = ["", "10.0.0.9/32,c\n10.0.0.128/25,a"].map(|rows| {
        let directory = tempfile::TempDir::new().unwrap();
        write_file(&directory, "routers.csv", "name\na\nb\nc");
        write_file(&directory, "links.csv", "router,neighbor\na,b\nb,c");
        write_file(&directory, "destinations.csv", format!("prefix,router\n10.0.0.0/24,b\n{rows}"));
        directory
    });
    let policy = write_file(&base, "policy.mr", "policy hops = distance(max = 9) { originate 0  extend add 1 }");
    let intent = write_file(&base, "intent.txt", "origin name=c to 10.0.0.9\norigin name=b to 10.0.0.8");
    let networks: common::Arguments = &[&"--network", &changed.path(), &"--base-network", &base.path()];
    let report =
        run_json(0, &[&[&"simulate" as _, &policy as _, &"--assertions" as _, &intent as _], networks].concat());
    assert_eq!([0, 1].map(|index| &report["assertions"][index]["violation_count"]), [0, 0], "{report}");
}

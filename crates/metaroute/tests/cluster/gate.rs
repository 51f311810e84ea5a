//! What the gate refuses, and what it must not.

use crate::{common::*, fixture::*};
use itertools::Itertools;
use serde_json::{Value, json};
use std::path::PathBuf;
use tempfile::TempDir;

const LINKS: [&str; 5] = ["a,b", "b,c", "b,x", "x,d", "c,d"];
const BLACKHOLE: &str = r#"deny router.name == "a""#;
const DETOUR: &str = r#"deny router.name == "c" and neighbor.name == "d""#;
/// Loses routes only while the link between `b` and `c` is down.
const NO_BACKUP: &str = r#"deny router.name == "b" and neighbor.name == "x" and prefix in [10.0.0.0/8 exact]"#;

fn write_inventory(links: &[&str]) -> TempDir {
    let directory = TempDir::new().unwrap();
    let routers =
        links.iter().flat_map(|link| link.split(',')).unique().map(|name| format!("{name},{name}")).join("\n");
    write_file(&directory, "routers.csv", format!("name,region\n{routers}"));
    write_file(&directory, "links.csv", format!("router,neighbor\n{}", links.join("\n")));
    write_file(&directory, "destinations.csv", "prefix,router\n10.0.0.0/8,c\n10.1.0.0/16,d\n192.0.2.0/24,x");
    directory
}

fn start_cluster() -> TestCluster {
    let cluster = TestCluster { network: write_inventory(&LINKS), directory: TempDir::new().unwrap() };
    let (network, policy) = (cluster.network.path(), cluster.write_rule("deny prefix in [172.16.0.0/12]"));
    cluster.run_lifecycle("up", &[&"--network", &network, &"--policy", &policy, &"--workers=2"]).assert_status(0);
    cluster
}

impl TestCluster {
    fn write_rule(&self, rule: &str) -> PathBuf {
        let hops = "distance(max = 255) { originate 0  extend add 1 }";
        self.write_file("hops.mr", &format!("policy hops = filter({hops}) {{\n{rule}\n}}\n"))
    }

    fn inject_text(&self, events: &str) {
        self.run_json(0, &[&"inject", &self.write_file("events.txt", events)]);
    }

    fn set_assertions(&self, expected_status: i32, text: &str) -> Value {
        self.run_json(expected_status, &[&"assertions", &"set", &self.write_file("intent.txt", text)])
    }

    #[track_caller]
    fn assert_refusal(&self, arguments: Arguments, expected_reason: &str) -> Value {
        let verdict = self.run_json(1, arguments);
        assert_eq!(verdict["state"], "refused");
        assert_contains(verdict["reason"].as_str().unwrap(), expected_reason);
        verdict
    }
}

#[test]
fn removing_the_relation_of_a_link_needs_the_override_for_leaks() {
    let (cluster, inventory) = (start_cluster(), write_inventory(&LINKS));
    let links = format!("router,neighbor,relation\n{},internal", LINKS.join(",internal\n"));
    write_file(&inventory, "links.csv", &links);
    cluster.run_json(0, &[&"network", &"update", &inventory.path()]);
    for edited_links in [links.replace("relation", "kind"), links.replacen("internal", "", 1)] {
        write_file(&inventory, "links.csv", edited_links);
        cluster.assert_refusal(&[&"network", &"update", &inventory.path()], "without a `relation`");
        cluster.run_json(0, &[&"network", &"update", &inventory.path(), &"--dry-run", &"--allow=leak"]);
    }
}

#[test]
fn rollout_event_is_judged_as_part_of_the_change() {
    let cluster = start_cluster();
    let policy = cluster.write_file("first.mr", &std::fs::read_to_string(cluster.write_rule(DETOUR)).unwrap());
    let events = cluster.write_file("events.txt", "rollout hops.mr\nlink-down b c");
    for (rule, reason) in
        [(NO_BACKUP, "loses 2 routes in phase 1"), (r#"deny neighbor.name == "xx""#, "the network lacks")]
    {
        cluster.write_rule(rule);
        cluster.assert_refusal(&[&"verify", &policy, &"--events", &events], reason);
    }
}

#[test]
fn hijack_fails_the_audit_and_its_repair_deploys() {
    let cluster = start_cluster();
    cluster.set_assertions(0, "reachable from name=b to 10.1.0.0/16 exact");
    cluster.inject_text("announce 10.1.1.0/24 a");
    assert_eq!(cluster.run_json(1, &[&"audit"])["assertions"][0]["example"]["path"], json!(["b", "a"]));
    let policy = cluster.write_rule(r#"deny neighbor.name == "a""#);
    let verdict = cluster.run_json(0, &[&"rollout", &policy, &"--allow=loss to 10.1.1.0/24"]);
    assert_eq!(
        (&verdict["diff"]["unreachable_count"], &verdict["overrides"]["allow"]),
        (&json!(0), &json!(["loss to 10.1.1.0/24"]))
    );
    cluster.run_json(0, &[&"audit"]);
}

#[test]
fn events_in_force_hide_no_loss() {
    let cluster = start_cluster();
    for (event, rule, lost_count) in [
        ("router-crash a", BLACKHOLE, 3),
        ("link-down a b", BLACKHOLE, 3),
        ("withdraw 192.0.2.0/24", r#"deny neighbor.name == "x" and prefix in [192.0.2.0/24]"#, 4),
    ] {
        cluster.inject_text(event);
        let (policy, reason) =
            (cluster.write_rule(rule), format!("loses {lost_count} routes once the events in force end"));
        assert_eq!(cluster.assert_refusal(&[&"rollout", &policy], &reason)["diff"]["lost_count"], 0);
        cluster.run_json(0, &[&"verify", &policy, &"--allow-loss"]);
        cluster.run_json(0, &[&"inject", &"--reset"]);
    }
}

#[test]
fn each_phase_separates_the_loss_of_the_change_from_that_of_the_events() {
    let cluster = start_cluster();
    let policy = cluster.write_rule(NO_BACKUP);
    let events = cluster.write_file("events.txt", "withdraw 192.0.2.0/24");
    cluster.run_json(0, &[&"verify", &policy, &"--events", &events]);

    let events = cluster.write_file("events.txt", "withdraw 192.0.2.0/24\nwait\nlink-down b c");
    let verdict = cluster.assert_refusal(&[&"verify", &policy, &"--events", &events], "loses 2 routes in phase 2");
    let states = verdict["comparisons"].as_array().unwrap().iter();
    let losses: Value = states.map(|state| json!([state["phase_lost_count"], state["lost_count"]])).collect();
    assert_eq!(losses, json!([[0, 0], [5, 0], [7, 2]]));
    assert_contains(&verdict["warnings"], "the base too: it loses 5 routes in phase 1, 5 routes in phase 2.");
}

#[test]
fn override_covers_only_what_it_names_and_is_recorded() {
    let cluster = start_cluster();
    let policy = cluster.write_rule(&format!("{BLACKHOLE}\ndeny neighbor.name == \"xx\""));
    let reason = "loses 1 route, such as 192.0.2.0/24 at a";
    cluster.assert_refusal(&[&"verify", &policy, &"--allow-loss-to=10.0.0.0/8", &"--allow=unknown-name"], reason);
    cluster.assert_refusal(&[&"verify", &policy, &"--allow-loss"], "\"xx\"");
    cluster.run_json(0, &[&"rollout", &policy, &"--allow-loss-to=10.0.0.0/8,192.0.2.0/24", &"--allow=unknown-name"]);
    let overrides = &cluster.run_json(0, &[&"history"])["versions"][0]["verdict"]["overrides"];
    assert_eq!(overrides["allow"], json!(["unknown-name"]));
    assert_eq!(overrides["allow_loss_to"], json!(["10.0.0.0/8", "192.0.2.0/24"]));

    let text = cluster.run_command(&[&"verify", &policy]).assert_status(0).stdout;
    assert!(text.starts_with("Policy hops: passed against version 2.\n") && !text.contains("isotonic"), "{text}");
}

#[test]
fn only_a_new_violation_refuses_and_only_an_admin_or_an_undo_can_accept_it() {
    let cluster = start_cluster();
    cluster.run_json(0, &[&"rollout", &cluster.write_rule(BLACKHOLE), &"--allow-loss"]);
    assert_eq!(cluster.set_assertions(0, "reachable")["assertions"][0]["violation_count"], 3);
    cluster.inject_text("withdraw 192.0.2.0/24");
    let result = &cluster.run_json(0, &[&"rollback", &"1"])["assertions"][0];
    assert_eq!([&result["violation_count"], &result["preexisting_count"]], [5, 5]);

    cluster.assert_refusal(&[&"rollback", &"2", &"--allow-loss"], "assertion `reachable` failed");
    let token = cluster.run_command(&[&"token", &"create", &"ada", &"--right=deploy"]).assert_status(0).stdout;
    let flags: Arguments =
        &[&"--allow-loss", &"--allow=assertion", &"--token-file", &cluster.write_file("ada.token", &token)];
    let policy = cluster.write_rule(BLACKHOLE);
    let commands: [Arguments; 3] =
        [&[&"verify", &policy], &[&"rollout", &policy], &[&"rollback", &"2", &"--base-version=1"]];
    for command in commands {
        assert_contains(cluster.run_json(2, &[command, flags].concat()), "`--allow assertion` needs `admin`");
    }
    cluster.run_json(0, &[&"verify", &policy, &"--allow=loss,assertion"]);
    cluster.run_json(0, &[&commands[2][..2], flags].concat());
}

#[test]
fn rollback_accepts_a_violation_without_admin_only_if_it_restores_a_version_exactly() {
    let cluster = start_cluster();
    cluster.set_assertions(0, "reachable");
    let allowance = "--allow=loss,assertion";
    for (marker, rule) in [(0, BLACKHOLE), (0, ""), (1, "")] {
        let policy = std::fs::read_to_string(cluster.write_rule(&format!("{DETOUR}\n{rule}"))).unwrap();
        let policy = cluster.write_file("hops.mr", &format!("let marker = {marker}\n{policy}"));
        cluster.run_json(0, &[&"rollout", &policy, &allowance]);
    }
    let token = cluster.run_command(&[&"token", &"create", &"ada", &"--right=deploy"]).assert_status(0).stdout;
    let token = format!("--token-file={}", cluster.write_file("ada.token", &token).display());
    cluster.assert_refusal(
        &[&"rollback", &"2", &"--base-version=3", &allowance, &token],
        "policy is not that of version 2",
    );
    cluster.run_json(0, &[&"rollback", &"2", &"--base-version=3", &allowance]);
    cluster.run_json(0, &[&"rollback", &"4", &"--base-version=5", &allowance, &token]);

    let inventory = write_inventory(&[&LINKS[..], &["a,c"]].concat());
    cluster.run_json(0, &[&"network", &"update", &inventory.path(), &"--expect-version=6"]);
    cluster.assert_refusal(&[&"rollback", &"5", &allowance, &token], "inventory is not that of version 5");
    cluster.run_json(0, &[&"rollback", &"5", &"--inventory", &allowance, &token]);
}

#[test]
fn stored_assertions_survive_an_empty_file_and_a_removed_prefix() {
    let (cluster, text) = (start_cluster(), "reachable to 198.51.100.0/24");
    cluster.inject_text("announce 198.51.100.0/24 a");
    cluster.set_assertions(0, text);
    for empty in ["", "\u{feff}\r\n", "# reachable\n"] {
        assert_contains(cluster.set_assertions(2, empty), "assertions clear");
    }
    assert_eq!(cluster.run_json(0, &[&"assertions", &"show"])["text"], text);
    cluster.run_json(0, &[&"verify", &cluster.write_rule(DETOUR)]);

    cluster.run_json(0, &[&"inject", &"--reset"]);
    let verdict = cluster.run_json(0, &[&"rollout", &cluster.write_rule(DETOUR)]);
    assert_contains(&verdict["assertions"][0]["warning"], "198.51.100.0/24");
    cluster.run_json(0, &[&"sweep"]);
    cluster.run_json(0, &[&"assertions", &"clear"]);
    assert_eq!(cluster.run_json(0, &[&"assertions", &"show"])["text"], "");
}

#[test]
fn inventory_passes_the_same_gate_on_a_cluster_and_on_files() {
    let (cluster, directory) = (start_cluster(), write_inventory(&LINKS[1..]));
    let (smaller, reason) = (directory.path(), "removes 1 router: a");
    cluster.assert_refusal(&[&"network", &"update", &smaller], reason);
    assert_eq!(
        cluster.run_json(0, &[&"network", &"update", &smaller, &"--dry-run", &"--allow-loss"])["state"],
        "passed"
    );
    assert_eq!(cluster.run_json(0, &[&"status"])["committed_version"], 1);

    let base =
        cluster.write_file("base.mr", &std::fs::read_to_string(cluster.directory.path().join("hops.mr")).unwrap());
    let policy = cluster.write_rule(r#"deny router.name == "b""#);
    let verdict = cluster.assert_refusal(&[&"verify", &policy, &"--network", &smaller], reason);
    assert_contains(&verdict["diff"]["causes"][0]["description"], "deny router.name");
    let simulate: Arguments =
        &[&"simulate", &policy, &"--network", &smaller, &"--base", &base, &"--base-network", &cluster.network.path()];
    assert_eq!(run_json(0, simulate)["gate_reason"], verdict["reason"]);
    assert_eq!(run_json(1, &[simulate, &[&"--gate"]].concat())["comparisons"], verdict["comparisons"]);
}

#[test]
fn renamed_column_does_not_bypass_only_change() {
    let cluster = start_cluster();
    let roll_out = |expected_status, column: &str, rule: &str| {
        let directory = write_inventory(&LINKS);
        write_file(&directory, "links.csv", format!("router,neighbor,{column}\n{},1", LINKS.join(",1\n")));
        let cost = format!("distance(max = 255) {{ originate 0  extend add link.{column} }}");
        let text = format!("attribute link.{column}: 1..9\npolicy hops = filter({cost}) {{ {rule} }}");
        cluster.run_json(
            expected_status,
            &[&"rollout", &cluster.write_file("cost.mr", &text), &"--network", &directory.path()],
        )
    };
    roll_out(0, "cost", NO_BACKUP);
    cluster.set_assertions(0, "only-change 10.0.0.0/8 exact");
    assert_contains(&roll_out(1, "metric", DETOUR)["reason"], "assertion `only-change");
    roll_out(0, "metric", NO_BACKUP);

    let (policy, events) = (cluster.write_rule(NO_BACKUP), cluster.write_file("events.txt", "link-set a b metric=50"));
    cluster.assert_refusal(&[&"verify", &policy, &"--events", &events, &"--allow-loss"], "cannot be judged in phase 1");
}

#[test]
fn sweep_checks_only_change_under_each_failure() {
    let cluster = start_cluster();
    cluster.set_assertions(0, "only-change 192.0.2.0/24");
    cluster.run_json(0, &[&"sweep"]);
    let report = cluster.run_json(1, &[&"sweep", &cluster.write_rule(NO_BACKUP), &"--failures=link"]);
    assert_eq!(report["assertions"][0]["holds"], true);
    assert_eq!(report["failures"][0]["name"], "b c");
    assert_eq!(report["failures"][0]["broken_assertions"][0]["violation_count"], 2);
    assert_eq!(report["failures"][1]["broken_assertions"], json!([]));
    assert_eq!(cluster.run_json(1, &[&"sweep", &cluster.write_rule(DETOUR)])["assertions"][0]["holds"], false);
}

#[test]
fn first_leak_needs_an_override() {
    let cluster = TestCluster::start();
    let policy = cluster.write_rule("deny prefix in [198.18.0.0/15]");
    cluster.assert_refusal(&[&"rollout", &policy, &"--allow-loss"], "--allow 'leak ");
    cluster.run_json(0, &[&"rollout", &policy, &"--allow-loss", &"--allow=leak"]);
    cluster.run_json(0, &[&"verify", &cluster.write_rule("deny prefix in [198.18.0.0/16]")]);
}

#[test]
fn outdated_stored_assertion_does_not_disable_audit_or_sweep() {
    let (cluster, inventory) = (start_cluster(), write_inventory(&LINKS[1..]));
    cluster.set_assertions(0, "max hops 9 from name=a,b\nmax hops 8");
    cluster.run_json(0, &[&"network", &"update", &inventory.path(), &"--allow-loss", &"--allow=assertion"]);
    let audit = cluster.run_json(0, &[&"audit"]);
    assert_eq!(audit["undecided_assertions"][0]["reason"], "no router has name `a`");
    assert_eq!(audit["assertions"][0]["text"], "max hops 8");
    assert_eq!(cluster.run_json(0, &[&"sweep"])["assertions"][0]["warning"], "no router has name `a`");
}

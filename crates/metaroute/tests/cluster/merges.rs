//! Concurrent edits: `pull`, bases, merges, conflicts, and stored inventories.

use crate::analysis::read_counter;
use crate::common::Arguments;
use crate::fixture::{TestCluster, assert_contains, kill_nodes, send_request, wait_until};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};

const POLICY: &str = "policy p = filter(distance(max = 255) { originate 0  extend add 1 }) {\n  deny false\n}\n";

/// An author with a token and a pulled directory.
struct Engineer<'a> {
    cluster: &'a TestCluster,
    token: PathBuf,
    directory: PathBuf,
    policy: PathBuf,
}

impl<'a> Engineer<'a> {
    fn new(cluster: &'a TestCluster, name: &str) -> Self {
        let token = cluster.run_command(&[&"token", &"create", &name, &"--right=deploy"]).assert_status(0).stdout;
        let directory = cluster.directory.path().join(format!("{name}-checkout"));
        let policy = cluster.run_json(0, &[&"pull", &"--out", &directory])["policy"].as_str().unwrap().into();
        Self { cluster, token: cluster.write_file(name, &token), directory, policy }
    }

    #[track_caller]
    fn run_json(&self, expected_status: i32, arguments: Arguments) -> Value {
        self.cluster.run_json(expected_status, &[arguments, &[&"--token-file", &self.token]].concat())
    }

    #[track_caller]
    fn roll_out_edit(&self, expected_status: i32, old: &str, new: &str) -> Value {
        edit_file(&self.policy, old, new);
        self.run_json(expected_status, &[&"rollout", &self.policy])
    }
}

#[track_caller]
fn edit_file(path: &Path, old: &str, new: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert_contains(&text, old);
    fs::write(path, text.replacen(old, new, 1)).unwrap();
}

/// Starts a cluster with [`POLICY`] as version 2.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.run_json(0, &[&"assertions", &"set", &cluster.write_file("intent.txt", "allow leak")]);
    cluster.run_json(0, &[&"rollout", &cluster.write_file("p.mr", POLICY)]);
    cluster
}

fn read_newest(cluster: &TestCluster) -> String {
    cluster.run_json(0, &[&"history"])["versions"][0]["source"]["files"]["p.mr"].as_str().unwrap().to_owned()
}

#[test]
fn edits_of_one_version_merge_and_none_is_undone() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    ada.roll_out_edit(0, "false\n", "false\n  deny prefix in [a::/16]\n");
    let stale = bob.run_json(1, &[&"rollout", &cluster.write_file("stale.mr", POLICY)]);
    assert_contains(stale["reason"].as_str().unwrap(), "other authors have deployed:\n  version 3 by ada\n");
    assert_contains(&stale["reversals"], "It undoes version 3 by ada: removes p.mr:3: deny prefix in [a::/16]");

    let merged = bob.roll_out_edit(0, "false\n", "false\n  deny prefix in [b::/16]\n");
    assert_eq!(
        [&merged["merge_base_version"], &merged["base_version"], &merged["source_diff"]["added_line_count"]],
        [2, 3, 1]
    );
    assert_eq!(read_newest(&cluster).matches("::/16").count(), 2);
    let rescaled = cluster.write_file("rescaled.mr", &read_newest(&cluster).replace("max = ", "max = 1"));
    let incompatible = bob.run_json(0, &[&"verify", &rescaled, &"--base-version", &"4"]);
    assert_eq!([&merged["is_compatible"], &incompatible["is_compatible"]], [true, false]);
    assert_contains(incompatible["incompatibility"].as_str().unwrap(), "has other weights than in the base");
    // A further edit, with no pull, can remove the first one.
    bob.roll_out_edit(0, "  deny prefix in [b::/16]\n", "");
    assert_eq!(read_newest(&cluster), fs::read_to_string(&ada.policy).unwrap());

    ada.roll_out_edit(0, "add 1", "add 2");
    ada.roll_out_edit(0, "a::/16", "a::/16, c::/16");
    let conflict = bob.roll_out_edit(1, "add 1", "add 3");
    assert_contains(conflict["reason"].as_str().unwrap(), "conflicts with version 6 by ada:\n  yours:  p.mr:1: ");
    assert_eq!(bob.run_json(1, &[&"verify", &bob.policy])["reason"], conflict["reason"]);
    assert_contains(cluster.run_command(&[&"diff", &bob.policy]).assert_status(2).stderr, "conflicts with version 6");
    let events = cluster.write_file("events.txt", "rollout bob-checkout/p.mr");
    assert_contains(bob.run_json(1, &[&"inject", &events]), "conflicts with version 6");
    bob.run_json(1, &[&"pull", &"--out", &bob.directory]);
    assert_eq!(fs::read_to_string(&bob.policy).unwrap(), POLICY.replace("add 1", "add 3"));
    bob.run_json(0, &[&"pull", &"--out", &bob.directory, &"--keep-local"]);
    assert_eq!(fs::read_to_string(&bob.policy).unwrap(), read_newest(&cluster).replace("add 2", "add 3"));
    bob.run_json(1, &[&"rollout", &bob.policy, &"--expect-version=6"]);
    bob.run_json(2, &[&"rollout", &bob.policy, &"--base-version=99"]);
    assert_eq!(bob.run_json(0, &[&"rollout", &bob.policy])["version"], 8);
    cluster.run_json(0, &[&"rollback", &"6", &"--base-version=7"]);
    assert_eq!(read_newest(&cluster), fs::read_to_string(&bob.policy).unwrap().replace(", c::/16", ""));
}

#[test]
fn an_unedited_pull_of_a_version_with_an_unused_file_and_an_empty_rollback_are_refused() {
    let cluster = start_cluster();
    let policy = json!({ "root": "p.mr", "files": { "p.mr": POLICY, "unused.txt": "a::/16" } });
    let body = json!({ "policy": policy, "request_id": "unused" }).to_string();
    let token = cluster.directory.path().join("credentials/admin.token");
    assert_eq!(send_request(&cluster.get_node("controller-1"), &token, "POST /v1/rollouts", &body), 200);
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    bob.roll_out_edit(0, "add 1", "add 2");
    assert_contains(&ada.run_json(1, &[&"rollout", &ada.policy])["reason"], "no edit since their base, version 3");
    let rollback = ada.run_json(1, &[&"rollback", &"2", &"--base-version=3"]);
    assert_contains(&rollback["reason"], "versions 2 and 3 have the same policy");
}

#[test]
fn a_bad_edit_in_a_burst_refuses_only_itself() {
    let cluster = &start_cluster();
    let prefixes = ["1::/16", "2::/16", "0.0.0.0/0", "3::/16", "4::/16", "5::/16"];
    std::thread::scope(|scope| {
        for (index, prefix) in prefixes.into_iter().enumerate() {
            let policy = cluster.write_file(
                &format!("{index}.mr"),
                &POLICY.replace("false\n", &format!("false\n  deny prefix in [{prefix}]\n")),
            );
            scope.spawn(move || {
                let verdict = cluster.run_json(i32::from(index == 2), &[&"rollout", &policy, &"--base-version=2"]);
                assert_eq!(verdict["source_diff"]["added_line_count"], 1);
                assert_eq!(verdict["diff"]["lost_count"] != 0, index == 2);
            });
        }
    });
    let history = cluster.run_json(0, &[&"history"]);
    let rule_counts = history["versions"]
        .as_array()
        .unwrap()
        .iter()
        .map(|version| version["source"].to_string().matches("::/16").count());
    assert_eq!(Vec::from_iter(rule_counts), [5, 4, 3, 2, 1, 0, 0]);
}

#[test]
fn two_safe_edits_whose_merge_is_unsafe_are_rejected() {
    let cluster = start_cluster();
    let component = |name| format!("let {name} = distance(max = 255) {{ originate 0  extend add 1 }} # {name}\n");
    cluster.run_json(
        0,
        &[&"rollout", &cluster.write_file("p.mr", &(component("a") + &component("b") + "policy p = lex(a, b)\n"))],
    );
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    ada.roll_out_edit(0, "add 1 } # a", "keep } # a");
    assert_eq!(bob.roll_out_edit(1, "add 1 } # b", "keep } # b")["state"], "rejected");
}

#[test]
fn a_wrong_merge_refuses_a_verdict_although_its_dry_run_has_started() {
    let cluster = start_cluster();
    let policy = "let drained = [9::/16]\nlet preferred = [8::/16]\npolicy p = distance(max = 999) { originate 0\n\
                  extend if prefix in drained then add 9 else if prefix in preferred then add 1 else add 2 }\n";
    cluster.run_json(0, &[&"rollout", &cluster.write_file("p.mr", policy)]);
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    ada.roll_out_edit(0, "9::/16", "9::/16, 2::/16");
    edit_file(&bob.policy, "8::/16", "8::/16, 3::/16");
    assert_eq!(bob.run_json(0, &[&"verify", &bob.policy])["merge_base_version"], 3);

    edit_file(&bob.policy, "3::/16", "2:5::/32");
    let invalid_assertions = cluster.write_file("invalid.txt", "reachable from name=no-such-router");
    let commands: [Arguments; 2] =
        [&[&"verify", &bob.policy], &[&"verify", &bob.policy, &"--assertions", &invalid_assertions]];
    for command in commands {
        let verdict = bob.run_json(1, command);
        assert_eq!((&verdict["state"], &verdict["diff"]), (&json!("refused"), &Value::Null));
        assert_contains(verdict["reason"].as_str().unwrap(), "version 4 by ada");
    }
}

#[test]
fn inventories_merge_and_roll_back() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    let read_destinations =
        |engineer: &Engineer| fs::read_to_string(engineer.directory.join("network/destinations.csv")).unwrap();
    let original = read_destinations(&ada);
    let add_prefix = |engineer: &Engineer, prefix: &str| {
        let (_, cells) = original.lines().nth(1).unwrap().split_once(',').unwrap();
        edit_file(&engineer.directory.join("network/destinations.csv"), "\n", &format!("\n{prefix},{cells}\n"));
        engineer.run_json(0, &[&"network", &"update", &engineer.directory.join("network")])
    };
    add_prefix(&ada, "a::/16");
    assert_contains(&bob.run_json(1, &[&"network", &"update", &cluster.network.path()])["reason"], "version 3 by ada");
    let diff = &add_prefix(&bob, "b::/16")["inventory_diff"]["destinations"];
    assert_eq!([&diff["added_count"], &diff["removed_count"]], [1, 0]);
    ada.run_json(0, &[&"pull", &"--out", &ada.directory]);
    assert_eq!(read_destinations(&ada).lines().count(), original.lines().count() + 2);

    assert_contains(
        &ada.run_json(0, &[&"rollback", &"2"])["warnings"],
        "differs from that of version 2 (destinations: 2 added)",
    );
    ada.run_json(0, &[&"rollback", &"2", &"--inventory", &"--allow-loss"]);
    assert_contains(cluster.run_command(&[&"history"]).stdout, "+0 -0, inventory, rollback to 2, --allow-loss");
    ada.run_json(0, &[&"pull", &"--out", &ada.directory]);
    assert_eq!(read_destinations(&ada), original);
    ada.run_json(0, &[&"pull", &"--out", &ada.directory, &"--version=3"]);
    assert_eq!(read_destinations(&ada).lines().count(), original.lines().count() + 1);
}

#[test]
fn a_copy_of_a_directory_never_ignores_an_edit() {
    let cluster = start_cluster();
    let ada = Engineer::new(&cluster, "ada");
    let replace_record_with_copy = || {
        let [record, copy] = [".metaroute-base", "copy"].map(|name| ada.directory.join(name));
        fs::copy(&record, &copy).and_then(|_| fs::rename(&copy, &record)).unwrap();
    };
    ada.roll_out_edit(0, "false\n", "false\n  deny prefix in [a::/16]\n");
    replace_record_with_copy();
    ada.roll_out_edit(0, "{\n", "{\n  deny prefix in [b::/16]\n");
    replace_record_with_copy();
    ada.roll_out_edit(0, "  deny prefix in [a::/16]\n", "");
    assert_eq!(read_newest(&cluster), fs::read_to_string(&ada.policy).unwrap());
    replace_record_with_copy();
    ada.roll_out_edit(0, "  deny prefix in [b::/16]\n", "");
    assert_eq!(read_newest(&cluster), POLICY);
}

#[test]
fn an_expected_version_never_overrides_the_pull_record() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    bob.roll_out_edit(0, "false\n", "false\n  deny prefix in [b::/16]\n");
    assert_contains(&ada.run_json(1, &[&"rollout", &ada.policy, &"--expect-version=3"])["reason"], "no edit since");
    edit_file(&ada.policy, "add 1", "add 2");
    let refusal = ada.run_json(1, &[&"rollout", &ada.policy, &"--expect-version=3"]);
    assert_contains(&refusal["reason"], "an edit of version 2, not of the expected version 3");
    ada.run_json(0, &[&"pull", &"--out", &ada.directory]);
    ada.run_json(0, &[&"rollout", &ada.policy, &"--expect-version=3"]);
    assert_eq!(read_newest(&cluster), fs::read_to_string(&bob.policy).unwrap().replace("add 1", "add 2"));
}

#[test]
fn a_rollback_names_what_it_undoes_and_a_later_edit_keeps_it() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    let rule = "  deny prefix in [a::/16]\n";
    ada.roll_out_edit(0, "false\n", &format!("false\n{rule}"));
    let text = cluster.run_command(&[&"rollback", &"2"]).assert_status(0).stdout;
    assert_contains(text.lines().take(4).collect::<String>(), "It undoes version 3 by ada: removes p.mr:3: deny");
    assert_eq!(ada.roll_out_edit(0, "add 1", "add 2")["merge_base_version"], 3);
    assert_eq!(read_newest(&cluster), POLICY.replace("add 1", "add 2"));

    ada.run_json(0, &[&"pull", &"--out", &ada.directory]);
    ada.roll_out_edit(0, "false\n", &format!("false\n{rule}"));
    bob.run_json(0, &[&"pull", &"--out", &bob.directory]);
    assert_contains(&bob.roll_out_edit(0, "a::/16", "b::/16")["reversals"], "version 6 by ada");
    assert_eq!(ada.roll_out_edit(0, "add 2", "add 3")["reversals"], json!([]));
    assert_eq!(read_newest(&cluster), fs::read_to_string(&bob.policy).unwrap().replace("add 2", "add 3"));
}

#[test]
fn no_edit_in_a_pulled_directory_is_left_out() {
    let cluster = start_cluster();
    cluster.write_file("list.txt", "a::/16\n");
    let rule = "prefix in prefixes(\"list.txt\")";
    cluster.run_json(0, &[&"rollout", &cluster.write_file("p.mr", &POLICY.replace("false", rule))]);
    let ada = Engineer::new(&cluster, "ada");
    let path = ada.directory.join("network/destinations.csv");
    let original = fs::read_to_string(&path).unwrap();
    let (_, cells) = original.lines().nth(1).unwrap().split_once(',').unwrap();
    for (text, field) in [(&format!("{original}b::/16,{cells}\n"), "added_count"), (&original, "removed_count")] {
        fs::write(&path, text).unwrap();
        for command in ["verify", "rollout"] {
            assert_eq!(
                ada.run_json(0, &[&command, &ada.policy, &"--allow-loss"])["inventory_diff"]["destinations"][field],
                1
            );
        }
    }

    ada.roll_out_edit(0, rule, "false");
    ada.run_json(0, &[&"pull", &"--out", &ada.directory]);
    edit_file(&ada.directory.join("list.txt"), "a::", "c::");
    assert_contains(
        ada.run_json(2, &[&"rollout", &ada.policy]),
        "list.txt was edited, but the policy no longer uses it",
    );
}

#[test]
fn the_api_normalizes_line_ends_and_refuses_an_edit_of_an_unused_file() {
    let cluster = start_cluster();
    let roll_out = |request_id: &str, unused_text: &str| {
        let files = json!({ "p.mr": format!("\u{feff}{}", POLICY.replace('\n', "\r\n")), "unused.txt": unused_text });
        let body = json!({ "policy": { "root": "p.mr", "files": files }, "request_id": request_id });
        let token = cluster.directory.path().join("credentials/admin.token");
        send_request(&cluster.get_node("controller-1"), &token, "POST /v1/rollouts", &body.to_string());
        cluster.run_command(&[&"verdict", &request_id, &"--json"]).parse_json()
    };
    assert_eq!(roll_out("first", "a::/16")["state"], "deployed");
    assert_eq!(read_newest(&cluster), POLICY);
    assert_contains(&roll_out("second", "b::/16")["reason"], "no longer uses unused.txt");
}

#[test]
fn edits_of_a_large_policy_keep_their_errors_and_survive_a_restart() {
    let cluster = start_cluster();
    let padding: String = (0..8000).map(|index| format!("let constant_{index} = {index}\n")).collect();
    cluster.run_json(0, &[&"rollout", &cluster.write_file("p.mr", &format!("{POLICY}{padding}"))]);
    let [ada, bob] = ["ada", "bob"].map(|name| Engineer::new(&cluster, name));
    ada.roll_out_edit(0, "policy p", "let first = 1\npolicy p");
    // The position is that in the author's file, not in the merged one.
    assert_contains(bob.roll_out_edit(2, "add 1", "add missing"), "p.mr:1:");
    assert_eq!(bob.roll_out_edit(1, "add missing", "keep")["culprit"]["line"], 1);
    bob.roll_out_edit(0, "keep", "add 2");

    kill_nodes(&cluster.list_nodes());
    cluster.run_lifecycle("up", &[]).assert_status(0);
    ada.roll_out_edit(0, "= 4000", "= 1");
    assert_eq!(read_newest(&cluster), fs::read_to_string(&ada.policy).unwrap().replace("add 1", "add 2"));
}

#[test]
fn every_policy_of_a_pulled_directory_includes_its_inventory_edit_or_fails() {
    let cluster = start_cluster();
    let ada = Engineer::new(&cluster, "ada");
    let add_router = |name: &str| {
        let path = ada.directory.join("network/routers.csv");
        let text = fs::read_to_string(&path).unwrap();
        let (_, cells) = text.lines().nth(1).unwrap().split_once(',').unwrap();
        fs::write(path, format!("{text}{name},{cells}\n")).unwrap();
    };
    add_router("first");
    let diff = cluster.run_command(&[&"diff", &ada.policy]).assert_status(2);
    assert_contains(&diff.stderr, "the pulled inventory has an edit (routers: 1 added)");
    let events = cluster.write_file("events.txt", &format!("rollout {}", ada.policy.display()));
    assert_eq!(ada.run_json(0, &[&"inject", &events])["rollouts"][0]["inventory_diff"]["routers"]["added_count"], 1);
    cluster.run_command(&[&"diff", &ada.policy]).assert_status(0);

    add_router("second");
    let renamed = ada.directory.join("renamed.mr");
    fs::rename(&ada.policy, &renamed).unwrap();
    assert_eq!(ada.run_json(0, &[&"rollout", &renamed])["inventory_diff"]["routers"]["added_count"], 1);
}

#[test]
fn a_merge_needs_valid_syntax_and_keeps_the_new_name_of_the_root() {
    let cluster = start_cluster();
    let ada = Engineer::new(&cluster, "ada");
    cluster.run_json(0, &[&"rollout", &cluster.write_file("q.mr", &POLICY.replace("add 1", "add 2"))]);
    edit_file(&ada.policy, "false\n", "false\n  deny prefix in [a::/16\n");
    assert_contains(ada.run_json(1, &[&"pull", &"--out", &ada.directory, &"--keep-local"]), "p.mr has a syntax error");
    let policy = json!({ "root": "p.mr", "files": { "p.mr": fs::read_to_string(&ada.policy).unwrap() } });
    let body = json!({ "policy": policy, "base_version": 2, "target_version": 3 }).to_string();
    assert_eq!(send_request(&cluster.get_node("controller-1"), &ada.token, "POST /v1/merge", &body), 400);
    ada.roll_out_edit(0, "/16", "/16]");
    assert_eq!(cluster.run_json(0, &[&"history"])["versions"][0]["source"]["root"], "q.mr");
}

#[test]
fn a_follower_confirms_a_right_merge_and_the_leader_refuses_a_wrong_one() {
    let cluster = start_cluster();
    let [ada, ben, eve] = ["ada", "ben", "eve"].map(|name| Engineer::new(&cluster, name));
    let count_confirmed = || {
        let controllers = cluster.list_nodes().into_iter().filter(|node| node["role"] == "controller");
        let metric = "metaroute_controller_delegated_checks_total{is_confirmed=\"true\"}";
        controllers.map(|node| read_counter(&cluster, &node, metric)).sum::<u64>()
    };
    ada.roll_out_edit(0, "add 1", "if prefix in [1::/16] then add 2 else add 1");
    edit_file(&ben.policy, "deny false", "deny false deny prefix in [2::/16]");
    // The leader does the check itself if a follower is late.
    wait_until(|| ben.run_json(0, &[&"verify", &ben.policy])["merge_base_version"] == 2 && count_confirmed() > 0);

    edit_file(&eve.policy, "add 1", "if prefix in [1:5::/32] then add 3 else add 1");
    for command in ["verify", "rollout"] {
        assert_contains(&eve.run_json(1, &[&command, &eve.policy])["reason"], "of a route with prefix 1:5::/32");
    }
}

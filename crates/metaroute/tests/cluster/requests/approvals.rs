//! The approval rule, and the history of actions.

use super::*;
use rustix::process::Signal;

fn get_pending_id(report: &Value) -> String {
    get_text(&report["pending_request"]["id"])
}

#[test]
fn the_rule_for_overrides_leaves_other_changes_free() {
    let team = Team::start();
    team.run_json(0, "admin", &["approval", "require", "overrides"]);
    team.run_json(0, "ada", &["rollout", &team.block_prefix("198.51.100.0/24")]);
    let harmful = team.block_prefix("10.1.0.0/16");
    for name in ["ada", "admin"] {
        assert_contains(
            &team.run_json(1, name, &["rollout", &harmful, "--allow-loss"])["reason"],
            "an override needs a second",
        );
    }
    team.cluster.write_file("events.txt", &format!("rollout {harmful}\n"));
    team.run_json(1, "ada", &["inject", "events.txt", "--allow-loss"]);
    assert_contains(team.run_json(2, "ada", &["rollout", &harmful, "--assert", "allow loss"]), "cannot be attached");

    // Whoever has the shared token may also have one of the named ones.
    let id = team.request_change("admin", &harmful, &["--allow-loss"]);
    assert_eq!(team.run_json(0, "ada", &["request", "approve", &id])["missing_approval_count"], 1);
    assert_eq!(team.run_json(0, "bob", &["request", "approve", &id])["missing_approval_count"], 0);
    team.run_json(0, "admin", &["token", "revoke", "bob"]);
    assert_contains(&team.run_json(1, "ada", &["rollout", "--verdict", &id])["reason"], "lacks 1 approval");
    assert_eq!(team.run_json(0, "ada", &["status"])["committed_version"], 2);
}

#[test]
fn a_queued_rollout_is_refused_when_the_rule_tightens_or_its_approver_is_revoked() {
    let team = Team::start();
    let edit = team.block_prefix("198.51.100.0/24");
    let id = team.request_change("ada", &edit, &[]);
    team.run_json(0, "bob", &["request", "approve", &id]);
    let worker = team.cluster.get_node("worker-1");
    let cases: [(&[&str], &[&str], &str); 2] = [
        (&["rollout", &edit], &["approval", "require", "all"], "every change needs a second author"),
        (&["rollout", "--verdict", &id], &["token", "revoke", "bob"], "lacks 1 approval"),
    ];
    for (rollout_arguments, admin_arguments, expected_reason) in cases {
        signal_node(&worker, Signal::STOP);
        std::thread::scope(|scope| {
            let rollout = scope.spawn(|| team.run_json(1, "ada", rollout_arguments));
            wait_until(|| team.run_json(0, "admin", &["status"])["rollouts"] != json!([]));
            team.run_json(0, "admin", admin_arguments);
            signal_node(&worker, Signal::CONT);
            assert_contains(&rollout.join().unwrap()["reason"], expected_reason);
        });
    }
    assert_eq!(team.run_json(0, "ada", &["status"])["committed_version"], 1);
}

#[test]
fn no_admin_alone_can_weaken_the_assertions_or_the_rule_or_create_a_second_author() {
    let team = Team::start();
    team.create_token(0, "root", "admin");
    team.create_token(0, "ci", "verify");
    team.run_json(0, "root", &["approval", "require", "overrides"]);
    team.cluster.write_file("intent.txt", "allow loss\n");
    let assertions = get_pending_id(&team.run_json(1, "root", &["assertions", "set", "intent.txt"]));
    let rule = get_pending_id(&team.run_json(1, "root", &["approval", "require", "none"]));
    let token = get_pending_id(&team.create_token(1, "eve", "deploy"));
    team.create_token(0, "viewer", "read");
    assert_eq!(team.run_json(0, "viewer", &["assertions", "show"])["text"], "");
    assert_eq!(team.run_json(0, "viewer", &["approval", "show"])["rule"], "overrides");
    team.run_json(2, "eve", &["status"]);
    for name in ["root", "admin", "ci", "viewer"] {
        team.run_json(2, name, &["request", "approve", &assertions]);
    }
    team.run_json(2, "ci", &["request", "close", &assertions]);

    assert_contains(&team.run_json(0, "ada", &["request", "show", &assertions])["diff"], "+allow loss");
    assert_eq!(team.run_json(0, "ada", &["request", "approve", &assertions])["state"], "applied");
    assert_eq!(team.run_json(0, "viewer", &["assertions", "show"])["text"], "allow loss\n");
    assert_eq!(team.run_json(0, "ada", &["request", "approve", &token])["state"], "open");
    team.run_json(0, "bob", &["request", "approve", &token]);
    team.run_json(0, "eve", &["request", "approve", &rule]);
    assert_eq!(team.run_json(0, "viewer", &["approval", "show"])["rule"], "none");
    let record = &team.run_json(0, "viewer", &["history", "--actions=assertions"])["actions"][0];
    assert_eq!([&record["author"], &record["approvers"]], [&json!("root"), &json!(["ada"])]);
}

#[test]
fn the_history_has_the_author_and_time_of_each_action() {
    let team = Team::start();
    team.cluster.write_file("intent.txt", "max hops 9\n");
    team.cluster.write_file("events.txt", "link-down source a\nrouter-crash b\n");
    team.create_token(0, "root", "admin");
    team.run_json(0, "root", &["assertions", "set", "intent.txt"]);
    team.run_json(0, "ada", &["inject", "events.txt"]);
    team.run_json(0, "bob", &["inject", "--reset"]);
    team.run_json(0, "admin", &["cluster", "add-worker"]);
    team.run_json(0, "root", &["token", "revoke", "bob"]);
    team.run_json(0, "root", &["token", "revoke", "ada"]);
    assert_contains(team.run_json(2, "root", &["approval", "require", "all"]), "the cluster has 1");
    team.replace_leader();

    let history = team.run_json(0, "root", &["history", "--actions", "--limit=7"]);
    let actions = history["actions"].as_array().unwrap();
    let expected = [
        ("root", "revoke token ada"),
        ("root", "revoke token bob"),
        ("admin", "add worker-2 at "),
        ("bob", "reset"),
        ("ada", "link-down source a, and 1 other event"),
        ("root", "set the assertions: +1 -0 lines"),
        ("admin", "create token root with the right admin"),
    ];
    assert_eq!(actions.len(), expected.len());
    for (action, (author, summary)) in actions.iter().zip(expected) {
        assert_eq!(action["author"], author);
        assert_contains(&action["summary"], summary);
    }
    assert!(
        actions
            .iter()
            .rev()
            .is_sorted_by_key(|action| get_text(&action["time"]).parse::<metaroute_api::Timestamp>().unwrap())
    );
    assert_eq!(actions[4]["detail"], "link-down source a\nrouter-crash b");
}

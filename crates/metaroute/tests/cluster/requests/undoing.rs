//! Emergency rollbacks, and assertions that last until their change is undone.

use super::*;

#[test]
fn an_emergency_rollback_accepts_only_what_the_undoing_implies() {
    let team = Team::start();
    team.run_json(0, "ada", &["rollout", &team.block_prefix("10.1.0.0/16 orlonger"), "--allow-loss"]);
    team.run_json(0, "ada", &["rollout", &team.edit_file("main.mr", ", 10.1.0.0/16 orlonger", "")]);
    team.run_json(0, "bob", &["rollout", &team.edit_file("main.mr", "\"sink\"", "\"sink\", \"a\"")]);
    team.cluster.write_file("intent.txt", "reachable to 10.1.0.0/16\n");
    team.run_json(0, "admin", &["assertions", "set", "intent.txt"]);
    team.run_json(1, "ada", &["rollback", "2", "--base-version=3"]);
    team.run_json(2, "ada", &["rollback", "3", "--base-version=2", "--emergency"]);

    // It keeps version 4.
    let verdict = team.run_json(0, "ada", &["rollback", "2", "--base-version=3", "--emergency", "--request-id=undo"]);
    assert_eq!(verdict["overrides"]["allow"], json!(["assertion", "loss"]));
    assert_eq!(
        team.run_json(0, "ada", &["rollback", "2", "--base-version=3", "--emergency", "--request-id=undo"]),
        verdict
    );
    assert!(["\"a\"", "orlonger"].iter().all(|text| team.read_policy().contains(text)));

    // Version 7 adds a prefix whose loss undoing version 6 does not imply.
    team.run_json(0, "ada", &["rollback", "4"]);
    let add_prefix = team.edit_file("network/destinations.csv", "10.1.0.0/16", "10.1.5.0/24,sink\n10.1.0.0/16");
    team.run_json(0, "bob", &["rollout", &add_prefix]);
    let refusal = team.run_json(1, "ada", &["rollback", "5", "--base-version=6", "--emergency"]);
    assert_contains(&refusal["reason"], "do not imply these findings");
    team.run_json(0, "ada", &["rollback", "5", "--inventory", "--emergency"]);
    assert_contains(team.run_command("bob", &["history", "--limit=1"]).stdout, "EMERGENCY");

    team.run_json(0, "admin", &["approval", "require", "all"]);
    assert_contains(&team.run_json(1, "ada", &["rollback", "1"])["reason"], "needs a second author");
    let id = get_text(&team.run_json(0, "ada", &["rollback", "1", "--dry-run", "-m", "Start again"])["request_id"]);
    team.run_json(0, "bob", &["request", "approve", &id]);
    team.run_json(0, "ada", &["rollout", "--verdict", &id]);
    assert_eq!(team.read_policy(), POLICY);
    assert_contains(team.run_command("bob", &["history", "--limit=1"]).stdout, "rollback to 1");
}

#[test]
fn an_emergency_rollback_cannot_redeploy_what_was_rolled_back() {
    let team = Team::start();
    team.run_json(0, "ada", &["rollout", &team.block_prefix("10.1.0.0/16"), "--allow-loss"]);
    team.run_json(0, "bob", &["rollout", &team.edit_file("main.mr", "\"sink\"", "\"sink\", \"a\"")]);
    team.run_json(0, "admin", &["approval", "require", "overrides"]);
    team.run_json(0, "bob", &["rollback", "1", "--base-version=2", "--emergency"]);
    for arguments in [["2", "--inventory"], ["3", "--inventory"], ["3", "--base-version=4"]] {
        let refusal = team.run_json(1, "ada", &[&["rollback", "--emergency"][..], &arguments].concat());
        assert_contains(&refusal["reason"], "would restore what was rolled back by version 4 by bob");
    }
    team.run_json(0, "ada", &["rollback", "1", "--inventory", "--emergency"]);
    assert_eq!(team.read_policy(), POLICY);
}

#[test]
fn an_emergency_rollback_refuses_a_loss_that_the_old_version_did_not_have_on_its_inventory() {
    let team = Team::start();
    team.run_json(
        0,
        "ada",
        &["rollout", &team.edit_file("main.mr", "  deny prefix", "  deny link.cost > 50\n  deny prefix")],
    );
    team.run_json(0, "ada", &["rollback", "1"]);
    team.run_json(
        0,
        "bob",
        &["rollout", &team.edit_file("network/links.csv", "source,c,3\nc,sink,3", "source,c,60\nc,sink,60")],
    );
    assert_contains(
        &team.run_json(1, "ada", &["rollback", "2", "--emergency"])["reason"],
        "do not imply these findings",
    );
    assert_eq!(
        team.run_json(0, "ada", &["rollback", "2", "--emergency", "--inventory"])["overrides"]["allow"],
        json!([])
    );
}

#[test]
fn a_second_drain_cannot_return_traffic_to_the_first_until_that_is_undone() {
    let team = Team::start();
    let drain_router = |name: &str| team.edit_file("main.mr", "\"sink\"", &format!("\"sink\", \"{name}\""));
    let read_assertions = || get_text(&team.run_json(0, "bob", &["assertions", "show"])["text"]);
    let refusal = team.run_json(1, "ada", &["rollout", &drain_router("a"), "--assert=avoid name=z"]);
    assert_contains(&refusal["reason"], "no router has name `z`");
    let id = team.request_change("ada", &drain_router("a"), &["--assert=avoid name=a"]);
    let version = team.run_json(0, "bob", &["rollout", "--verdict", &id])["version"].clone();
    team.run_json(0, "bob", &["rollout", &drain_router("b"), "--assert=avoid name=b"]);
    team.run_json(0, "admin", &["assertions", "clear"]);
    team.replace_leader();
    assert_contains(&team.run_json(1, "bob", &["rollout", &drain_router("c")])["reason"], "`avoid name=a` failed");

    let verdict = team.run_json(0, "ada", &["rollout", &team.edit_file("main.mr", ", \"a\"", "")]);
    assert_eq!(verdict["detached_versions"], json!([version]));
    assert_eq!(read_assertions(), "avoid name=b # until version 3 is undone\n");
    team.run_json(0, "ada", &["rollback", "1"]);
    assert_eq!(read_assertions(), "");

    let verdict = team.run_json(0, "ada", &["rollback", "4", "--emergency"]);
    assert_eq!(verdict["restored_assertions"], json!([{"version": 3, "text": "avoid name=b"}]));
    let id = get_text(&team.run_json(0, "ada", &["rollback", "3", "--dry-run"])["request_id"]);
    team.run_json(0, "bob", &["rollout", "--verdict", &id]);
    assert_eq!(
        read_assertions(),
        "avoid name=b # until version 3 is undone\navoid name=a # until version 2 is undone\n"
    );
    team.run_json(0, "ada", &["rollback", "4"]);
    assert_eq!(read_assertions(), "avoid name=b # until version 3 is undone\n");
}

#[test]
fn a_drain_by_a_cell_is_undone_by_its_old_value_and_not_by_a_third() {
    let team = Team::start();
    let set_cost =
        |old, new| team.edit_file("network/links.csv", &format!("source,a,{old}"), &format!("source,a,{new}"));
    let read_assertions = || get_text(&team.run_json(0, "bob", &["assertions", "show"])["text"]);
    team.run_json(0, "ada", &["rollout", &set_cost(1, 50), "--assert=avoid name=a"]);
    team.run_json(0, "bob", &["rollout", &set_cost(50, 60)]);
    assert_contains(read_assertions(), "avoid name=a");
    team.run_json(0, "bob", &["rollout", &set_cost(60, 1)]);
    assert_eq!(read_assertions(), "");

    team.run_json(0, "ada", &["rollout", &set_cost(1, 70), "--assert=avoid name=a"]);
    assert_contains(team.run_json(2, "admin", &["assertions", "detach", "2"]), "no assertion is attached");
    team.run_json(0, "admin", &["assertions", "detach", "5"]);
    team.run_json(0, "bob", &["rollout", &team.block_prefix("198.51.100.0/24")]);
    team.run_json(0, "bob", &["rollback", "5", "--inventory"]);
    assert_eq!(read_assertions(), "");
}

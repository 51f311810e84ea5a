//! A rollout has the base that its files descend from.

use super::*;
use crate::fixture::{signal_node, wait_until};
use rustix::process::Signal;
use serde_json::json;

#[test]
fn a_copy_has_the_base_of_its_original() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.add_rule("1::/16").roll_out(0, &[]);
    ada.run_shell("rm -r ../bob; cp -a . ../bob");
    bob.edit_file("p.mr", "1::", "2::").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
}

#[test]
fn a_rewritten_record_revives_no_rolled_back_edit() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.add_rule("1::/16").roll_out(0, &[]);
    cluster.run_json(0, &[&"rollback", &"1"]);
    ada.run_shell("cp .metaroute-base copy; mv copy .metaroute-base");
    assert_contains(&ada.roll_out(1, &[])["reason"], "no edit since their base, version 2");
    ada.add_rule("2::/16").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["2::/16"]);
}

#[test]
fn any_policy_file_of_the_directory_becomes_its_base() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("9::/16").roll_out(0, &[]);
    ada.deploy_policy_copy("copy", "1::/16", &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "9::/16"]);
    ada.run_shell("sed s/1::/2::/ copy/p.mr > p.mr");
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16", "9::/16"]);
}

#[test]
fn a_rollout_from_elsewhere_is_a_concurrent_edit_whatever_its_token() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.deploy_policy_copy("../outside", "1::/16", &[]);
    ada.run_shell("cp -r network ../outside; sed s/1::/2::/ ../outside/p.mr > p.mr");
    ada.edit_file("../outside/network/links.csv", "a,b,10", "a,b,99");
    ada.run_json(0, &[&"network", &"update", &cluster.directory.path().join("outside/network")], &[]);
    let verdict = ada.roll_out(0, &[]);
    assert_eq!([&verdict["merge_base_version"], &verdict["base_version"]], [1, 3]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16", "a,b"]);
}

#[test]
fn an_interrupted_rollout_becomes_the_base_when_it_commits() {
    let cluster = start_cluster();
    let (ada, worker) = (PulledDirectory::new(&cluster, "ada"), cluster.get_node("worker-1"));
    signal_node(&worker, Signal::STOP);
    let pause = scopeguard::guard((), |()| signal_node(&worker, Signal::CONT));
    let mut rollout = ada.add_rule("1::/16").start_rollout("first");
    wait_until(|| cluster.run_command(&[&"verdict", &"first"]).stderr.contains("no verdict yet"));
    rollout.kill().and_then(|()| rollout.wait()).unwrap();
    assert_contains(ada.run_pull(3, &[]), "rollout `first`");
    drop(pause);
    ada.edit_file("p.mr", "1::", "2::").roll_out(0, &[]);
    assert_eq!(cluster.run_json(0, &[&"verdict", &"first"])["version"], 2);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
}

#[test]
fn a_delayed_rollout_cannot_follow_a_later_one() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let mut first = scopeguard::guard(ada.add_rule("1::/16").start_rollout("first"), |mut child| _ = child.kill());
    wait_until(|| ada.read_record()["policy_checkout"]["submissions"][0].is_object());
    // The command has released the lock, and waits for a leader.
    fs::File::open(&ada.path).unwrap().lock().unwrap();
    signal_node(&json!({ "pid": first.id() }), Signal::STOP);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    ada.edit_file("p.mr", "1::", "2::").roll_out(0, &[]);
    signal_node(&json!({ "pid": first.id() }), Signal::CONT);
    assert_eq!(first.wait().unwrap().code(), Some(1));
    assert_contains(&cluster.run_json(1, &[&"verdict", &"first"])["reason"], "a later rollout from the same directory");
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
}

#[test]
fn a_restored_inventory_is_an_edit() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("mv network saved; cp -r saved network");
    ada.edit_file("network/links.csv", "a,b,10", "a,b,99").roll_out(0, &[]);
    ada.run_shell("rm -r network; mv saved network");
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), [""; 0]);
}

#[test]
fn a_linked_policy_has_the_base_and_the_inventory_of_its_directory() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("1::/16").roll_out(0, &[]);
    ada.run_shell("mv p.mr ../linked.mr; ln -s ../linked.mr p.mr");
    ada.edit_file("network/links.csv", "a,b,10", "a,b,99").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "a,b"]);
}

#[test]
fn a_base_version_does_not_deploy_an_unedited_inventory() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.edit_file("network/links.csv", "a,c,10", "a,c,99").roll_out(0, &[]);
    bob.edit_file("network/links.csv", "a,b,10", "a,b,99").roll_out(0, &[]);
    ada.edit_file("network/links.csv", "\n", "\r\n").add_rule("1::/16").roll_out(0, &[&"--base-version=3"]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "a,b", "a,c"]);
}

#[test]
fn an_unedited_pull_with_an_outdated_inventory_is_refused() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("network/links.csv", "a,b,10", "a,b,99").roll_out(0, &[]);
    assert_contains(&ada.roll_out(1, &[])["reason"], "`--base-version 2 --network DIR/network`");
    ada.roll_out(0, &[&"--base-version=2", &"--network", &ada.path.join("network")]);
    assert_eq!(list_deployed_edits(&cluster), [""; 0]);
}

#[test]
fn an_expected_version_covers_the_part_without_an_edit() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("1::/16").roll_out(0, &[]);
    let refusal = ada.edit_file("network/links.csv", "a,b,10", "a,b,99").roll_out(1, &[&"--expect-version=2"]);
    assert_contains(&refusal["reason"], "the policy is an edit of version 1");
    ada.run_pull(0, &[]);
    ada.roll_out(0, &[&"--expect-version=2"]);
    let refusal = bob.add_rule("2::/16").roll_out(1, &[&"--expect-version=3"]);
    assert_contains(&refusal["reason"], "the inventory is an edit of version 1");
    ada.add_rule("3::/16").roll_out(0, &[&"--expect-version=3"]);
}

#[test]
fn an_edit_of_an_unused_file_that_a_rollout_added_fails() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("cp list.txt new.txt");
    ada.edit_file("p.mr", "list.txt", "new.txt").roll_out(0, &[]);
    ada.edit_file("p.mr", "new.txt", "list.txt").roll_out(0, &[]);
    assert_contains(ada.edit_file("new.txt", "ffff", "1").roll_out(2, &[]), "new.txt was edited");
}

#[test]
fn a_retry_joins_its_rollout_and_a_reused_request_id_changes_no_base() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    let flags: Arguments = &[&"--request-id=first", &"--base-version=1"];
    ada.edit_file("network/links.csv", "a,b,10", "a,b,99").add_rule("1::/16").roll_out(0, flags);
    assert_eq!(ada.roll_out(0, flags)["version"], 2);
    ada.run_pull(0, &[]);
    assert_eq!(ada.roll_out(0, flags)["version"], 2);
    ada.add_rule("2::/16").roll_out(0, &[&"--request-id=second"]);
    ada.run_shell("touch network/*");
    assert_eq!(ada.roll_out(0, &[&"--request-id=second"])["version"], 3);

    bob.add_rule("3::/16").roll_out(2, &[&"--request-id=second"]);
    bob.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16", "3::/16", "a,b"]);
}

#[test]
fn a_version_of_another_history_is_no_base() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("1::/16").roll_out(0, &[]);
    // The record now names a version 2 with other content, as it does if a restore lets the cluster use that number again.
    ada.edit_file(RECORD_FILE, "\"version\": 1", "\"version\": 2");
    assert_contains(ada.add_rule("2::/16").run_pull(2, &[]), "version 2 is not in the history");
    let output = cluster.run_command(&[&"rollout", &ada.path.join("p.mr"), &"--json"]);
    assert_contains(output.stdout, "version 2 is not in the history");
    assert_eq!(list_deployed_edits(&cluster), ["1::/16"]);
}

#[test]
fn a_file_that_cannot_be_loaded_has_the_error_of_check() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("rm list.txt; mkdir list.txt");
    for command in ["verify", "rollout"] {
        assert_contains(ada.run_json(2, &[&command, &ada.path.join("p.mr")], &[]), "`list.txt`: Is a directory");
    }
    let (events, valid_policy) =
        (cluster.write_file("events.txt", "rollout ada/p.mr"), cluster.network.path().join("p.mr"));
    assert_contains(ada.run_json(2, &[&"inject", &events], &[]), "`list.txt`: Is a directory");
    assert_contains(
        ada.run_json(2, &[&"verify", &valid_policy, &"--events", &events], &[]),
        "`list.txt`: Is a directory",
    );
}

#[test]
fn a_directory_that_cannot_record_a_rollout_deploys_nothing() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    // File modes apply to root only without this capability.
    let prefix = if rustix::process::geteuid().is_root() { "setpriv --bounding-set=-dac_override" } else { "" };
    let command = format!("{prefix} '{}' rollout p.mr --cluster ../cluster.toml", env!("CARGO_BIN_EXE_metaroute"));
    ada.add_rule("1::/16")
        .run_shell(&format!("chmod a-w .; trap 'chmod u+w .' EXIT; {command} 2>&1 | grep -q 'must update its record'"));
    assert_eq!(list_deployed_edits(&cluster), [""; 0]);
}

#[test]
fn pull_checks_the_effects_of_its_merge() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.add_rule("1::/16").roll_out(0, &[]);
    let bob = PulledDirectory::new(&cluster, "bob");
    let rule = "  deny prefix in [1::/16]\n";
    ada.edit_file("p.mr", rule, "").edit_file("list.txt", "\n", "\n1::/16\n").roll_out(0, &[]);
    let expected = "yours:  p.mr:4: deny prefix in [1::/16] (removed)";
    let reason = bob.edit_file("p.mr", rule, "").roll_out(1, &[])["reason"].clone();
    assert_contains(
        &reason,
        &format!("conflicts with version 3 by ada:\\n  {expected}\\n  theirs: list.txt:2: 1::/16"),
    );
    assert_contains(bob.run_pull(1, &[]), expected);
    assert_eq!(list_edits(&bob.path), [""; 0]);
}

#[test]
fn keep_local_writes_both_edits_if_their_effects_overlap() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.edit_file("p.mr", "extend ", "extend if prefix in [1::/16] then add 5 else ").roll_out(0, &[]);
    bob.edit_file("p.mr", "add link.metric", "add 7");
    assert_contains(bob.run_pull(1, &[]), "yours runs `add 7`, theirs runs `add 5`, the merge runs `add 5`");
    assert_contains(&bob.run_pull(0, &[&"--keep-local"])["conflict"], "prefix 1::/16");
    assert_contains(bob.read_file("p.mr"), "then add 5 else add 7");
}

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
    assert_contains(&ada.add_rule("2::/16").roll_out(1, &[])["reason"], "an edit that version 3 by admin undid");
    ada.run_pull(0, &[]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
}

#[test]
fn a_deployed_draft_is_a_possible_base() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    let deploy_draft = |prefix: &str| {
        ada.run_shell("cp p.mr draft.mr");
        ada.edit_file("draft.mr", "\n}", &format!("\n  deny prefix in [{prefix}]\n}}"));
        ada.run_json(0, &[&"rollout", &ada.path.join("draft.mr")], &[]);
    };
    deploy_draft("1::/16");
    ada.run_shell("mv draft.mr p.mr");
    assert_contains(&ada.edit_file("p.mr", "1::", "2::").roll_out(1, &[])["reason"], "--base-version 2` if they had");
    assert_contains(ada.run_pull(1, &[]), "ambiguous");
    ada.run_pull(0, &[&"--base-version=2"]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);

    // The root file never has the edit of these drafts.
    deploy_draft("3::/16");
    assert_contains(&ada.add_rule("4::/16").roll_out(1, &[])["reason"], "--base-version 2` if they never");
    ada.run_pull(0, &[&"--base-version=2"]);
    ada.roll_out(0, &[]);
    deploy_draft("5::/16");
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["2::/16", "3::/16", "4::/16", "5::/16"]);

    // Both bases give the same result.
    deploy_draft("6::/16");
    ada.run_shell("mv draft.mr p.mr");
    ada.add_rule("7::/16").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), list_edits(&ada.path));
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
fn a_conflict_names_the_newest_version_that_introduced_it() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.edit_file("p.mr", "originate 0", "originate 5");
    for prefix in ["1::/16", "2::/16", "3::/16"] {
        ada.add_rule(prefix).roll_out(0, &[]);
    }
    ada.edit_file("p.mr", "originate 5", "originate 0").roll_out(0, &[]);
    bob.add_rule("4::/16").roll_out(0, &[]);
    bob.run_pull(0, &[]);
    ada.edit_file("p.mr", "originate 0", "originate 5").roll_out(0, &[]);
    let refusal = bob.edit_file("p.mr", "originate 0", "originate 9").roll_out(1, &[]);
    assert_contains(&refusal["reason"], "conflicts with version 7 by ada");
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
fn a_record_that_is_older_than_its_files_drops_no_removal() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("cp .metaroute-base saved");
    ada.add_rule("1::/16").roll_out(0, &[]);
    ada.run_shell("mv saved .metaroute-base");
    assert_contains(&ada.edit_file("p.mr", "1::", "2::").roll_out(1, &[])["reason"], "version 2 from another copy");
    ada.run_pull(0, &[&"--base-version=2"]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
}

#[test]
fn a_record_that_is_older_than_its_files_drops_no_reversal_in_the_inventory() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("cp .metaroute-base saved");
    ada.edit_file("network/links.csv", "a,b,10", "a,b,99").roll_out(0, &[]);
    ada.run_shell("mv saved .metaroute-base");
    let refusal = ada.edit_file("network/links.csv", "a,b,99", "a,b,10").add_rule("1::/16").roll_out(1, &[]);
    assert_contains(&refusal["reason"], "the base of the inventory is ambiguous");
    ada.run_pull(0, &[&"--base-version=2"]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16"]);
}

#[test]
fn a_read_only_directory_deploys_and_drops_no_later_removal() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("1::/16").roll_out(0, &[]);
    // File modes apply to root only without this capability.
    let prefix = if rustix::process::geteuid().is_root() { "setpriv --bounding-set=-dac_override" } else { "" };
    let (binary, record) = (env!("CARGO_BIN_EXE_metaroute"), ada.read_record());
    ada.add_rule("2::/16").run_shell(&format!(
        "chmod a-w .; trap 'chmod u+w .' EXIT; {prefix} '{binary}' rollout p.mr --cluster ../cluster.toml >/dev/null"
    ));
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16"]);
    assert_eq!(ada.read_record(), record);
    assert_contains(&ada.edit_file("p.mr", "2::", "3::").roll_out(1, &[])["reason"], "is ambiguous");
}

#[test]
fn a_file_that_was_deployed_from_outside_and_copied_in_drops_no_removal() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.deploy_policy_copy("../outside", "1::/16", &[]);
    ada.run_shell("sed s/1::/2::/ ../outside/p.mr > p.mr");
    assert_contains(&ada.roll_out(1, &[])["reason"], "--base-version 2` if they had");
    // For a colleague, it is an ordinary version.
    bob.edit_file("list.txt", "\n", "\n3::/16\n").roll_out(0, &[]);
    assert_contains(ada.run_pull(1, &[]), "--base-version 1` if they never");
    ada.run_pull(0, &[&"--base-version=2"]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16", "3::/16"]);

    // Nothing was copied over files that were not written since their last rollout.
    ada.deploy_policy_copy("../outside", "4::/16", &[]);
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["2::/16", "3::/16", "4::/16"]);
}

#[test]
fn an_inventory_that_was_deployed_from_outside_is_a_possible_base_only_of_rewritten_files() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("cp -r network ../outside");
    ada.edit_file("../outside/links.csv", "a,b,10", "a,b,99");
    ada.run_json(0, &[&"network", &"update", &cluster.directory.path().join("outside")], &[]);
    ada.add_rule("1::/16").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "a,b"]);

    ada.run_shell("sed s/99/10/ ../outside/links.csv > network/links.csv");
    assert_contains(&ada.add_rule("2::/16").roll_out(1, &[])["reason"], "the base of the inventory is ambiguous");
    ada.run_pull(0, &[&"--base-version=2"]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16"]);
}

#[test]
fn files_that_were_deployed_with_their_own_base_are_a_concurrent_edit() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.deploy_policy_copy("../outside", "1::/16", &[&"--base-version=1"]);
    assert_contains(&ada.add_rule("2::/16").roll_out(0, &[])["warnings"], "`--base-version 2`");
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16"]);
}

/// Deploys a rule from outside a directory with the admin token, and then its correction from within. Returns that verdict.
fn correct_external_rule(cluster: &TestCluster) -> (PulledDirectory<'_>, Value) {
    let token = cluster.directory.path().join("credentials/admin.token");
    let directory = PulledDirectory { token, ..PulledDirectory::new(cluster, "ada") };
    directory.deploy_policy_copy("../outside", "1::/16", &[]);
    directory.run_shell("sed s/1::/2::/ ../outside/p.mr > p.mr");
    let verdict = directory.roll_out(0, &[]);
    (directory, verdict)
}

#[test]
fn a_verdict_names_a_version_that_the_admin_token_deployed_from_outside() {
    let cluster = start_cluster();
    let (directory, verdict) = correct_external_rule(&cluster);
    assert_contains(&verdict["warnings"], "repeat the command with `--base-version 2`");
    directory.roll_out(0, &[&"--base-version=2"]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_file_that_a_shared_token_deployed_and_that_was_copied_in_drops_no_removal() {
    let cluster = start_cluster();
    correct_external_rule(&cluster);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16"], "known issue: the copied edit counts as a colleague's");
}

#[test]
fn a_copy_of_the_files_of_a_colleague_that_keeps_one_of_their_additions_drops_no_removal() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("1::/16").roll_out(0, &[]);
    bob.edit_file("list.txt", "\n", "\n2::/16\n").roll_out(0, &[]);
    ada.run_shell("cp ../bob/p.mr ../bob/list.txt .");
    let refusal = ada.edit_file("list.txt", "2::", "3::").roll_out(1, &[]);
    assert_contains(&refusal["reason"], "p.mr: deny prefix in [1::/16]");
    assert_contains(ada.run_pull(1, &[]), "`pull --out DIR --base-version 1`");
    ada.run_pull(0, &[&"--base-version=1"]);
    ada.edit_file("list.txt", "2::/16\n", "").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "3::/16"]);

    // A copy that lacks nothing has one result for every base.
    bob.run_shell("cp ../ada/list.txt .");
    bob.add_rule("4::/16").roll_out(0, &[]);
    ada.run_shell("cp ../bob/p.mr .");
    ada.run_pull(0, &[]);

    // An addition that a draft explains is no sign of another copy.
    ada.deploy_policy_copy("draft", "5::/16", &[]);
    bob.edit_file("list.txt", "\n", "\n6::/16\n").roll_out(0, &[]);
    ada.run_shell("cp draft/p.mr .");
    ada.run_json(0, &[&"verify", &ada.add_rule("7::/16").path.join("p.mr")], &[]);
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["1::/16", "3::/16", "4::/16", "5::/16", "6::/16", "7::/16"]);
}

#[test]
fn a_copied_list_with_one_replaced_prefix_drops_no_removal() {
    let cluster = start_cluster();
    let bob = PulledDirectory::new(&cluster, "bob");
    bob.add_rule("1::/16").roll_out(0, &[]);
    let ada = PulledDirectory::new(&cluster, "ada");
    bob.edit_file("p.mr", "1::/16", "1::/16, 2::/16, 3::/16").roll_out(0, &[]);
    ada.run_shell("cp ../bob/p.mr .");
    assert_contains(&ada.edit_file("p.mr", "3::", "4::").roll_out(1, &[])["reason"], "may be a copy");
    assert_contains(ada.run_pull(1, &[]), "may be a copy");
    ada.edit_file("p.mr", "2::/16, ", "").roll_out(0, &[]);
}

#[test]
fn a_new_list_entry_with_a_qualifier_undoes_no_change() {
    let cluster = start_cluster();
    PulledDirectory::new(&cluster, "bob").add_rule("1::/16 le 48").roll_out(0, &[]);
    let ada = PulledDirectory::new(&cluster, "ada");
    let verdict = ada.edit_file("p.mr", "le 48", "le 48, 2::/16 le 48").roll_out(0, &[]);
    assert!(!verdict.to_string().contains("undoes"), "{verdict}");
}

#[test]
fn a_common_addition_merges_if_only_its_position_or_a_comment_differs() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.add_rule("1::/16").edit_file("list.txt", "ffff::/16\n", "# Monday\nffff::/16\n2::/16\n").roll_out(0, &[]);
    ada.edit_file("p.mr", "  deny", "  deny prefix in [1::/16]\n  deny");
    ada.edit_file("list.txt", "ffff::/16\n", "# Tuesday\n2::/16\n3::/16\nffff::/16\n");
    ada.run_json(0, &[&"verify", &ada.path.join("p.mr")], &[]);
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["1::/16", "2::/16", "3::/16"]);

    bob.edit_file("p.mr", "1::/16", "1::/16, 4::/16 le 24").roll_out(0, &[]);
    ada.edit_file("p.mr", "1::/16", "4::/16 le 24, 1::/16").roll_out(0, &[]);
    ada.run_pull(0, &[]);

    // Ada may have copied the file and reverted the maximum.
    bob.add_rule("5::/16").edit_file("p.mr", "10000", "20000").roll_out(0, &[]);
    assert_contains(&ada.add_rule("5::/16").roll_out(1, &[])["reason"], "may be a copy");
}

#[test]
fn a_base_version_does_not_undo_a_draft_inventory() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.run_shell("cp -r network draft");
    ada.edit_file("draft/links.csv", "a,b,10", "a,b,99");
    ada.run_json(0, &[&"network", &"update", &ada.path.join("draft")], &[]);
    let refusal = ada.add_rule("1::/16").roll_out(1, &[&"--base-version=2"]);
    assert_contains(&refusal["reason"], "the base of the inventory is ambiguous");
    ada.run_pull(0, &[]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "a,b"]);
}

#[test]
fn the_base_version_of_a_draft_does_not_confirm_a_copied_policy() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.deploy_policy_copy("draft", "1::/16", &[]);
    bob.run_pull(0, &[]);
    bob.add_rule("2::/16").edit_file("list.txt", "\n", "\n3::/16\n").roll_out(0, &[]);
    ada.run_shell("cp ../bob/p.mr ../bob/list.txt .");
    ada.edit_file("list.txt", "3::/16\n", "");
    assert_contains(
        ada.run_pull(1, &[&"--base-version=2"]),
        "repeat any such removal. Also pass `--base-version 2` again",
    );
    ada.run_pull(0, &[&"--base-version=1", &"--base-version=2"]);
    ada.edit_file("list.txt", "3::/16\n", "").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16"]);
}

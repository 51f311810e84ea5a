//! Whose edit a rollout undoes, after moves and rollbacks.

use super::*;

#[test]
fn an_outdated_file_undoes_no_entry_that_its_author_only_restored_or_moved() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("list.txt", "\n", "\n1::/16\n").roll_out(0, &[]);
    let assert_refusal = || {
        let verdict = ada.run_json(1, &[&"rollout", &cluster.network.path().join("p.mr")], &[]);
        assert_contains(&verdict["reason"], "It undoes version 2 by bob");
    };
    for version in ["1", "2"] {
        ada.run_json(0, &[&"rollback", &version], &[]);
    }
    assert_refusal();
    ada.run_pull(0, &[]);
    ada.edit_file("p.mr", "list.txt", "new.txt").run_shell("mv list.txt new.txt");
    assert_eq!(ada.roll_out(0, &[])["reversals"].to_string(), "[]");
    assert_refusal();
    ada.edit_file("new.txt", "1::/16", "2::/16").add_rule("1::/16").roll_out(0, &[]);
    assert_refusal();

    // Her own entry needs no base.
    ada.edit_file("new.txt", "2::/16\n", "").run_shell("rm .metaroute-base");
    ada.roll_out(0, &[]);
}

#[test]
fn a_rolled_back_edit_is_refused_after_a_colleague_changed_it() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.add_rule("1::/16").roll_out(0, &[]);
    PulledDirectory::new(&cluster, "bob").edit_file("p.mr", "1::", "2::").roll_out(0, &[]);
    cluster.run_json(0, &[&"rollback", &"1"]);
    ada.edit_file("list.txt", "\n", "\n3::/16\n");
    assert_contains(&ada.roll_out(1, &[])["reason"], "an edit that version 4 by admin undid");
    cluster.run_json(0, &[&"rollback", &"3"]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["2::/16", "3::/16"]);
}

#[test]
fn an_outdated_file_undoes_no_part_of_a_change_that_was_too_large_to_store() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    let flags: Arguments = &[&"--timeout=280"];
    let long_list = "\n".repeat(2_200_000) + "1::/16\n";
    bob.edit_file("list.txt", "\n", &long_list).add_rule("2::/16").roll_out(0, flags);
    ada.run_pull(0, &[]);
    ada.edit_file("list.txt", "1::/16\n", "").run_shell("rm .metaroute-base");
    assert_contains(&ada.roll_out(1, flags)["reason"], "removes list.txt:2200001: 1::/16");
    ada.run_shell("echo 1::/16 >> list.txt; echo 3::/16 >> list.txt");
    ada.roll_out(0, flags);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16", "3::/16"]);
}

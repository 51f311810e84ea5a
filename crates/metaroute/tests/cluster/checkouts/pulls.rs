//! `pull` loses no edit, and writes only the files of the version, inside its directory.

use super::*;
use metaroute_network::hash_text;
use serde_json::json;
use std::os::unix::fs::PermissionsExt;

#[test]
fn the_next_pull_completes_an_interrupted_one() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("list.txt", "\n", "\n1::/16\n").add_rule("2::/16").roll_out(0, &[]);
    // A directory at the path of its temporary file makes the write of `p.mr` fail.
    let temporary_path = ada.path.join(format!("metaroute-{:016x}.tmp", hash_text("p.mr")));
    fs::create_dir(&temporary_path).unwrap();
    assert_contains(ada.add_rule("3::/16").run_pull(2, &[]), "cannot update");
    fs::remove_dir(temporary_path).unwrap();
    assert_contains(ada.roll_out(2, &[]), "a `pull` did not finish");

    cluster.run_json(0, &[&"rollback", &"1"]);
    assert_contains(ada.add_rule("4::/16").run_pull(2, &[]), "p.mr was edited during a `pull`");
    assert_contains(ada.read_file("p.mr"), "4::/16");
    ada.run_shell("mv p.mr saved.mr");
    ada.run_pull(0, &[]);
    ada.roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["3::/16"]);
}

#[test]
fn a_change_of_a_file_that_was_renamed_locally_is_a_conflict() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("list.txt", "\n", "\n1::/16\n").roll_out(0, &[]);
    ada.run_shell("mv list.txt renamed.txt");
    assert_contains(ada.edit_file("p.mr", "list.txt", "renamed.txt").run_pull(1, &[]), "list.txt: removed");

    // A missing file that the policy uses is restored.
    ada.run_shell("rm p.mr");
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["1::/16"]);
}

#[test]
fn a_new_file_does_not_replace_an_unused_one() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.run_shell("mv list.txt new.txt; echo 1::/16 > ../ada/new.txt");
    bob.edit_file("p.mr", "list.txt", "new.txt").roll_out(0, &[]);
    assert_contains(ada.run_pull(1, &[]), "new.txt");
    assert_eq!(ada.read_file("new.txt"), "1::/16\n");
}

#[test]
fn two_files_never_get_one_path() {
    let cluster = start_cluster();
    let text = POLICY.replace("\n}", "\n  deny prefix in prefixes(\"../policy/list.txt\")\n}");
    let files = json!({ "p.mr": text, "list.txt": "1::/16\n", "../policy/list.txt": "2::/16\n" });
    post_rollout(&cluster, "first", json!({ "policy": { "root": "p.mr", "files": files } }));
    let root = PathBuf::from(PulledDirectory::new(&cluster, "ada").run_pull(0, &[])["policy"].as_str().unwrap());
    for (name, text) in files.as_object().unwrap() {
        assert_eq!(fs::read_to_string(root.with_file_name(name)).unwrap(), *text);
    }
}

#[test]
fn the_keys_of_an_api_request_may_have_a_directory() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    for (index, parent) in ["policies/", "./"].into_iter().enumerate() {
        let [root, list, unused] = ["p.mr", "list.txt", "Makefile"].map(|name| format!("{parent}{name}"));
        let files = json!({ &root: POLICY, list: format!("ffff::/16\n{index}::/16\n"), unused: "" });
        post_rollout(&cluster, &index.to_string(), json!({ "policy": { "root": root, "files": files } }));
        let new = PulledDirectory::new(&cluster, &format!("new{index}"));
        assert_eq!(list_edits(&new.path), [format!("{index}::/16")]);
        assert!(!new.path.join("Makefile").exists());
        if index == 0 {
            ada.run_pull(0, &[]);
        }
    }
    ada.edit_file("list.txt", "ffff", "2::/16\nffff").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16"]);
}

#[test]
fn a_hidden_file_gets_a_warning_and_a_pull_accepts_a_copy_of_it() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    ada.run_shell(r#"mkdir .cache; printf %s "$(cat list.txt)" > .cache/list.txt; rm list.txt"#);
    ada.edit_file("p.mr", "list.txt", ".cache/list.txt").roll_out(0, &[]);
    let history = cluster.run_json(0, &[&"history", &"2"]);
    assert_contains(&history, "`pull` cannot write .cache/list.txt");
    assert_contains(bob.run_pull(2, &[]), "save the text that `history VERSION --json` has");
    assert!(!bob.path.join(".cache").exists());
    bob.run_shell("mkdir .cache; echo 1::/16 > .cache/list.txt");
    bob.run_pull(2, &[]);
    let text = history["versions"][0]["source"]["files"][".cache/list.txt"].as_str().unwrap();
    fs::write(bob.path.join(".cache/list.txt"), text).unwrap();
    bob.run_pull(0, &[]);
    assert_contains(fs::read_to_string(bob.path.join("p.mr")).unwrap(), ".cache/list.txt");
}

#[test]
fn a_pull_keeps_modes_and_follows_no_link_out_of_its_directory() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("network/links.csv", "a,b,10", "a,b,99").edit_file("list.txt", "\n", "\n1::/16\n");
    bob.add_rule("2::/16").roll_out(0, &[]);
    for name in ["list.txt", "network"] {
        ada.run_shell(&format!("mv {name} ../outside; ln -s ../outside {name}"));
        assert_contains(ada.run_pull(2, &[]), "outside --out");
        assert_eq!(list_edits(&ada.path), [""; 0]);
        ada.run_shell(&format!("rm {name}; mv ../outside {name}"));
    }
    ada.run_shell("mv list.txt inside.txt; ln -s inside.txt list.txt; chmod 600 p.mr");
    ada.run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), ["1::/16", "2::/16", "a,b"]);
    assert!(ada.path.join("list.txt").is_symlink());
    assert_eq!(ada.path.join("p.mr").metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn a_pull_revives_no_entry_that_another_root_file_deployed() {
    let cluster = start_cluster();
    let ada = PulledDirectory::new(&cluster, "ada");
    ada.edit_file("list.txt", "\n", "\n1::/16\n").run_shell("cp p.mr draft.mr");
    ada.run_json(0, &[&"rollout", &ada.path.join("draft.mr")], &[]);
    ada.edit_file("list.txt", "1::/16\n", "").run_pull(0, &[]);
    assert_eq!(list_edits(&ada.path), [""; 0]);
}

#[test]
fn a_pull_keeps_a_file_whose_rollout_never_committed() {
    let cluster = start_cluster();
    let [ada, bob, cleo] = ["ada", "bob", "cleo"].map(|name| PulledDirectory::new(&cluster, name));
    for directory in [&ada, &bob, &cleo] {
        directory.edit_file("p.mr", "list.txt", "new.txt").run_shell("echo 10.0.0.0/24 > new.txt");
    }
    ada.roll_out(1, &[]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    bob.roll_out(3, &[&"--timeout=1"]);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cleo.edit_file("new.txt", "10.0.0.0/24", "1::/16").roll_out(0, &[]);

    for directory in [&ada, &bob] {
        assert_contains(directory.edit_file("p.mr", "new.txt", "list.txt").run_pull(1, &[]), "new.txt");
        assert_eq!(directory.read_file("new.txt"), "10.0.0.0/24\n");
    }
}

#[test]
fn a_syntax_error_in_the_use_of_a_file_is_no_removal_of_it() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("list.txt", "\n", "\n1::/16\n").roll_out(0, &[]);
    ada.edit_file("p.mr", "prefixes(", "prefixes ");
    assert_contains(ada.run_pull(1, &[&"--keep-local"]), "p.mr has a syntax error");
    ada.edit_file("p.mr", "prefixes ", "prefixes(").add_rule("2::/16").roll_out(0, &[]);
    assert_eq!(list_deployed_edits(&cluster), ["1::/16", "2::/16"]);
}

#[test]
fn a_rollout_after_a_pull_keeps_the_new_name_of_the_root() {
    let cluster = start_cluster();
    let [ada, bob] = ["ada", "bob"].map(|name| PulledDirectory::new(&cluster, name));
    let read_root_name = || cluster.run_json(0, &[&"history"])["versions"][0]["source"]["root"].clone();
    bob.add_rule("1::/16").run_shell("mv p.mr q.mr");
    bob.run_json(0, &[&"rollout", &bob.path.join("q.mr")], &[]);
    ada.add_rule("2::/16").run_pull(0, &[]);
    ada.roll_out(0, &[]);
    assert_eq!(read_root_name(), "q.mr");
    // A second root file is no renaming, and an error names the author's file.
    ada.add_rule("3::/16").run_shell("cp p.mr draft.mr");
    ada.run_json(0, &[&"rollout", &ada.path.join("draft.mr")], &[]);
    assert_eq!(read_root_name(), "q.mr");
    assert_contains(ada.edit_file("p.mr", "add link.metric", "add missing").roll_out(2, &[]), "p.mr:2:");

    assert_contains(&bob.run_pull(0, &[])["policy"], "q.mr");
    assert_eq!(bob.read_file("q.mr").matches("::/16").count(), 3);
    assert!(!bob.path.join("p.mr").exists());
}

#[test]
fn keep_local_loses_no_local_edit_and_no_unrelated_deployed_one() {
    let cluster = start_cluster();
    let branches = ["a", "b"].map(|name| format!("if neighbor.name == \"{name}\" then add 20 else "));
    let bob = PulledDirectory::new(&cluster, "bob");
    bob.edit_file("p.mr", "extend ", &format!("extend {}", branches.concat())).add_rule("1::/16").add_rule("named");
    bob.edit_file("p.mr", "policy", "let named = [2::/16]\npolicy").roll_out(0, &[]);
    let directories @ [ada, cleo, dan, eve] =
        &["ada", "cleo", "dan", "eve"].map(|name| PulledDirectory::new(&cluster, name));
    bob.edit_file("p.mr", "deny prefix in [1::/16]", "").edit_file("list.txt", "\n", "\n1::/16\n");
    bob.edit_file("p.mr", "[named]", "[2::/16]").edit_file("p.mr", "add 20", "add 30").roll_out(0, &[]);

    ada.edit_file("p.mr", "deny prefix in [1::/16]", "");
    cleo.edit_file("p.mr", &branches.concat(), &format!("{}{}", branches[1], branches[0]));
    dan.edit_file("p.mr", "2::/16", "2::/16, 3::/16");
    eve.edit_file("p.mr", "add 20", "add 40");
    let outputs = directories
        .each_ref()
        .map(|directory| cluster.run_command(&[&"pull", &"--keep-local", &"--out", &directory.path]));
    assert_eq!(outputs.each_ref().map(|output| output.status), [1, 1, 1, 0]);
    outputs[..3].iter().for_each(|output| assert_contains(&output.stderr, "--keep-local would lose"));
    assert_eq!(eve.read_file("p.mr"), bob.read_file("p.mr").replace("add 30", "add 40"));
}

//! What must survive the loss of most disks: the last backup, and the uniqueness of version numbers.

use crate::{common::*, fixture::*};
use std::{fs, path::PathBuf};

const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];

impl TestCluster {
    fn write_backup(&self, name: &str) -> PathBuf {
        let path = self.directory.path().join(name);
        self.run_json(0, &[&"cluster", &"backup", &"--out", &path]);
        path
    }

    fn deploy_policy(&self, name: &str) -> u64 {
        self.run_json(0, &[&"rollout", &get_policy(name)])["version"].as_u64().unwrap()
    }

    /// Restores version 1 while only the disk of worker-2 has version 2. Runs the other nodes until the result is dropped.
    fn restore_without_second_worker(&self) -> impl Sized + use<> {
        let backup = self.write_backup("backup");
        assert_eq!(self.deploy_policy("delay-first"), 2);
        self.run_lifecycle("down", &[]).assert_status(0);
        let ids = [&CONTROLLERS[..], &["worker-1"]].concat();
        ids.iter().for_each(|id| fs::remove_file(self.get_database_path(id)).unwrap());
        // As on another machine, the controllers cannot see whether it runs.
        let root = self.directory.path();
        fs::rename(root.join("nodes/worker-2"), root.join("remote-worker")).unwrap();
        self.run_lifecycle("restore", &[&backup]).assert_status(0);
        let processes = self.start_nodes(&ids);
        wait_until(|| self.get_node("worker-1")["state"] == "up");
        processes
    }

    fn start_second_worker(&self) -> impl Sized + use<> {
        start_node("worker-2", self.directory.path(), &self.directory.path().join("remote-worker"))
    }
}

#[test]
fn backup_of_an_empty_or_unrelated_history_does_not_replace_the_last_backup() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let backup = cluster.write_backup("backup");
    let expected = fs::read(&backup).unwrap();
    cluster.run_lifecycle("down", &[]).assert_status(0);
    fs::remove_dir_all(cluster.directory.path().join("nodes")).unwrap();
    let _processes = cluster.start_nodes(&[&CONTROLLERS[..], &["worker-1"]].concat());
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), "has no version");

    cluster.run_json(0, &[&"rollout", &get_policy("rasmark"), &"--network", &cluster.network.path()]);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), "has a version 1 that");
    assert!(fs::read(&backup).unwrap() == expected);
}

#[test]
fn backup_with_a_discarded_version_is_never_replaced() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let older_backup = cluster.write_backup("older");
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let paths = CONTROLLERS.into_iter().chain(["worker-1"]).map(|id| cluster.get_database_path(id));
    let copies = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.write_backup("newer");
    cluster.deploy_policy("delay-first");
    let newer_backup = cluster.write_backup("newer");

    cluster.run_lifecycle("down", &[]).assert_status(0);
    copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &newer_backup]), "has a version 2 that");

    let restore_backup = |arguments: Arguments| {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        cluster.run_lifecycle("restore", arguments).assert_status(0);
        cluster.run_lifecycle("up", &[]).assert_status(0);
    };
    // No disk has version 2, as in a trial restore.
    restore_backup(&[&older_backup]);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &newer_backup]), "has a version 2 that");
    fs::remove_file(&newer_backup).unwrap();

    let version = cluster.deploy_version_above(2);
    cluster.write_backup("newer");
    restore_backup(&[&older_backup]);
    let refusal = cluster.run_json(2, &[&"cluster", &"backup", &"--out", &newer_backup]);
    assert_contains(refusal, &format!("has a version {version} that"));
    cluster.write_backup("older");
}

#[test]
fn old_disks_with_an_earlier_restore_do_not_replace_the_last_backup() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let older_backup = cluster.write_backup("older");
    let restore_backup = || {
        cluster.run_lifecycle("restore", &[&older_backup]).assert_status(0);
        cluster.run_lifecycle("up", &[]).assert_status(0);
    };
    cluster.run_lifecycle("down", &[]).assert_status(0);
    restore_backup();
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let [nodes, old_nodes] = ["nodes", "old-nodes"].map(|name| cluster.directory.path().join(name));
    fs::rename(&nodes, &old_nodes).unwrap();
    restore_backup();
    let expected = format!("has a version {} that", cluster.deploy_policy("delay-first"));
    let newer_backup = cluster.write_backup("newer");

    cluster.run_lifecycle("down", &[]).assert_status(0);
    fs::remove_dir_all(&nodes).unwrap();
    fs::rename(&old_nodes, &nodes).unwrap();
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &newer_backup]), &expected);
}

#[test]
fn disks_of_a_trial_restore_do_not_replace_the_last_backup() {
    check_backup_from_trial_disks(false);
}

#[test]
fn disks_of_a_trial_restore_do_not_replace_the_last_backup_of_a_restored_cluster() {
    check_backup_from_trial_disks(true);
}

fn check_backup_from_trial_disks(has_earlier_restore: bool) {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let run_shell = |script| {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        let status = std::process::Command::new("sh").args(["-c", script]).current_dir(&cluster.directory).status();
        assert!(status.unwrap().success());
    };
    let (backup, older_backup) = (cluster.write_backup("backup"), cluster.write_backup("older"));
    if has_earlier_restore {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
        cluster.run_lifecycle("up", &[]).assert_status(0);
    }
    run_shell("cp -a nodes original-nodes");
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    run_shell("mv nodes trial-nodes && mv original-nodes nodes");
    cluster.run_lifecycle("up", &[]).assert_status(0);
    let expected = format!("has a version {} that", cluster.deploy_policy("delay-first"));
    cluster.write_backup("backup");
    run_shell("rm -r nodes && mv trial-nodes nodes");
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), &expected);
    cluster.deploy_policy("delay-first");
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), &expected);
    // A second trial discards another version.
    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("restore", &[&older_backup]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), &expected);
}

#[test]
fn abandoned_restore_discards_no_version_that_only_a_worker_has() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let (backup, path) = (cluster.write_backup("backup"), cluster.get_database_path("controller-1"));
    cluster.run_lifecycle("down", &[]).assert_status(0);
    fs::remove_file(&path).unwrap();
    let root = cluster.directory.path();
    cluster.restore_controller(&backup, "controller-1");
    fs::rename(&path, root.join("abandoned")).unwrap();
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    CONTROLLERS.iter().for_each(|id| fs::remove_file(cluster.get_database_path(id)).unwrap());
    fs::rename(root.join("abandoned"), &path).unwrap();
    let _worker = cluster.start_nodes(&["worker-1"]);
    let controllers = cluster.start_nodes(&CONTROLLERS);
    wait_until(|| cluster.run_command(&[&"status", &"--timeout=1"]).stderr.contains("worker-1 has a write that"));
    assert_eq!(cluster.run_command(&[&"status", &"--node=worker-1", &"--json"]).parse_json()["committed_version"], 2);

    drop(controllers);
    CONTROLLERS.into_iter().for_each(|id| drop(cluster.restore_controller(&backup, id)));
    let _controllers = cluster.start_nodes(&CONTROLLERS);
    cluster.wait_for_routes("rasmark", 1);
}

#[test]
fn cluster_serves_beside_the_disk_of_an_abandoned_restore() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let backup = cluster.write_backup("backup");
    kill_nodes(&[cluster.get_node("controller-1")]);
    cluster.restore_controller(&backup, "controller-1");
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    let _controller = cluster.start_nodes(&["controller-1"]);
    let has_error = |text: &str| text.contains("has a write that the replaced database lacked");
    wait_until(|| cluster.get_node("controller-1")["error"].as_str().is_some_and(has_error));
    assert_eq!(cluster.deploy_policy("rasmark"), 3);
}

#[test]
fn version_number_of_a_worker_that_no_other_disk_lists_is_not_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let backup = cluster.write_backup("backup");
    cluster.run_json(0, &[&"cluster", &"add-worker"]);
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let ids = [&CONTROLLERS[..], &["worker-1"]].concat();
    ids.iter().for_each(|id| fs::remove_file(cluster.get_database_path(id)).unwrap());
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    let _processes = cluster.start_nodes(&ids);
    cluster.deploy_version_above(2);
}

#[test]
fn version_number_of_a_worker_whose_eviction_a_restore_reverted_is_not_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let backup = cluster.write_backup("backup");
    let config = fs::read_to_string(cluster.directory.path().join("cluster.toml")).unwrap();
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-2"]);
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    // With its entry, `cluster up` starts worker-2 again.
    cluster.write_file("cluster.toml", &config);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let copies = CONTROLLERS.map(|id| cluster.get_database_path(id)).map(|path| (fs::read(&path).unwrap(), path));
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    wait_until(|| cluster.get_node("worker-2")["state"] == "up");
    let last_version = cluster.deploy_version_above(2);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::remove_file(cluster.get_database_path("worker-1")).unwrap();
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    let _processes = cluster.start_nodes(&[&CONTROLLERS[..], &["worker-1"]].concat());
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-2"]);
    cluster.deploy_version_above(last_version);
}

#[test]
fn version_number_of_a_worker_that_replaced_all_others_is_not_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let backup = cluster.write_backup("backup");
    cluster.run_json(0, &[&"cluster", &"add-worker"]);
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-1"]);
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let copies = CONTROLLERS.map(|id| cluster.get_database_path(id)).map(|path| (fs::read(&path).unwrap(), path));
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_eq!(cluster.deploy_policy("rasmark"), 3);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    _ = fs::remove_dir_all(cluster.directory.path().join("nodes/worker-1"));
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    let _processes = cluster.start_nodes(&[&CONTROLLERS[..], &["worker-1"]].concat());
    cluster.deploy_version_above(3);
}

#[test]
fn version_number_of_a_marked_worker_is_not_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let _processes = cluster.restore_without_second_worker();
    // The rollout is submitted before the worker is marked.
    let version = std::thread::scope(|scope| {
        let rollout = scope.spawn(|| cluster.run_json(0, &[&"rollout", &get_policy("delay-first"), &"--timeout=280"]));
        wait_until(|| cluster.run_json(0, &[&"status"])["rollouts"][0]["pending_workers"][0] == "worker-2");
        cluster.run_json(0, &[&"cluster", &"mark-stopped", &"worker-2"]);
        rollout.join().unwrap()["version"].as_u64().unwrap()
    });
    assert!(version > 2, "version {version} is reused");
    let _worker = cluster.start_second_worker();
    cluster.wait_for_routes("delay-first", version);
    assert_eq!(cluster.run_json(0, &[&"rollback", &"1"])["version"], version + 1);
    assert_contains(cluster.run_json(0, &[&"history"]), &version.to_string());
}

#[test]
fn version_number_of_an_evicted_worker_is_not_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let _processes = cluster.restore_without_second_worker();
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-2"]);
    let version = cluster.deploy_policy("delay-first");
    assert!(version > 2, "version {version} is reused");
}

#[test]
fn pull_into_a_directory_of_a_discarded_version_advises_a_new_directory() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let (backup, directory) = (cluster.write_backup("backup"), cluster.directory.path().join("pulled"));
    cluster.deploy_policy("delay-first");
    cluster.run_json(0, &[&"pull", &"--out", &directory]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    let expected = "version 2 is not in the history; if the cluster was restored from a backup, pull into a new";
    assert_contains(cluster.run_json(2, &[&"pull", &"--out", &directory]), expected);
}

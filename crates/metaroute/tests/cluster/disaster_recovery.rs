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
    fn restore_without_second_worker(&self, options: Arguments) -> impl Sized + use<> {
        let backup = self.write_backup("backup");
        assert_eq!(self.deploy_policy("delay-first"), 2);
        self.run_lifecycle("down", &[]).assert_status(0);
        let ids = [&CONTROLLERS[..], &["worker-1"]].concat();
        ids.iter().for_each(|id| fs::remove_file(self.get_database_path(id)).unwrap());
        // As on another machine, the controllers cannot see whether it runs.
        let root = self.directory.path();
        fs::rename(root.join("nodes/worker-2"), root.join("remote-worker")).unwrap();
        self.run_lifecycle("restore", &[&[&backup as _], options].concat()).assert_status(0);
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
fn backup_with_a_discarded_version_is_replaced_only_after_a_restore() {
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
    restore_backup(&[&older_backup, &"--last-version=2"]);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &newer_backup]), "has a version 2 that");
    fs::remove_file(&newer_backup).unwrap();

    assert_eq!(cluster.deploy_policy("delay-first"), 3);
    cluster.write_backup("newer");
    assert_eq!(cluster.deploy_policy("rasmark"), 4);
    // The second restore replaces databases that no longer have version 3.
    restore_backup(&[&older_backup]);
    restore_backup(&[&older_backup]);
    cluster.write_backup("newer");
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
    cluster.deploy_policy("delay-first");
    let newer_backup = cluster.write_backup("newer");

    cluster.run_lifecycle("down", &[]).assert_status(0);
    fs::remove_dir_all(&nodes).unwrap();
    fs::rename(&old_nodes, &nodes).unwrap();
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &newer_backup]), "has a version 2 that");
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
    cluster.deploy_policy("delay-first");
    cluster.write_backup("backup");
    run_shell("rm -r nodes && mv trial-nodes nodes");
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), "has a version 2 that");
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), "has a version 2 that");
    // A second trial discards another version 2.
    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("restore", &[&older_backup]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), "has a version 2 that");
}

/// The disks are the same after a rollout, the loss of all controllers' disks, and a deliberate restore.
#[test]
#[should_panic(expected = "known issue")]
fn abandoned_restore_discards_no_version_that_only_a_worker_has() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let (backup, path) = (cluster.write_backup("backup"), cluster.get_database_path("controller-1"));
    cluster.run_lifecycle("down", &[]).assert_status(0);
    fs::remove_file(&path).unwrap();
    let (root, directory) = (cluster.directory.path(), path.parent().unwrap());
    run_json(
        0,
        &[&"cluster", &"restore", &backup, &"--id=controller-1", &"--config", &root, &"--data-dir", &directory],
    );
    fs::rename(&path, root.join("abandoned")).unwrap();
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_eq!(cluster.deploy_policy("delay-first"), 2);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    CONTROLLERS.iter().for_each(|id| fs::remove_file(cluster.get_database_path(id)).unwrap());
    fs::rename(root.join("abandoned"), &path).unwrap();
    cluster.run_lifecycle("up", &[]);
    let status = cluster.run_command(&[&"status", &"--json"]).parse_json();
    assert_ne!(status["committed_version"], 1, "known issue: only a controller's write blocks a restore");
}

#[test]
#[should_panic(expected = "known issue")]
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
    assert_ne!(cluster.deploy_policy("delay-first"), 2, "known issue: no running node knows of worker-2");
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
    assert_eq!(cluster.deploy_policy("delay-first"), 3);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::remove_file(cluster.get_database_path("worker-1")).unwrap();
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    let _processes = cluster.start_nodes(&[&CONTROLLERS[..], &["worker-1"]].concat());
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-2"]);
    let version = cluster.deploy_policy("delay-first");
    assert!(version > 3, "version {version} is reused");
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
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-2"]);
    let version = cluster.deploy_policy("delay-first");
    assert!(version > 3, "version {version} is reused");
}

#[test]
fn version_number_of_a_marked_worker_is_not_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let _processes = cluster.restore_without_second_worker(&[]);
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
    let _processes = cluster.restore_without_second_worker(&[]);
    cluster.run_json(0, &[&"cluster", &"evict", &"worker-2"]);
    let version = cluster.deploy_policy("delay-first");
    assert!(version > 2, "version {version} is reused");
}

#[test]
fn worker_replaces_a_version_whose_number_a_wrong_last_version_has_reused() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    let _processes = cluster.restore_without_second_worker(&[&"--last-version=1"]);
    cluster.run_json(0, &[&"cluster", &"mark-stopped", &"worker-2"]);
    let policy = cluster.write_file("edited.mr", &(fs::read_to_string(get_policy("rasmark")).unwrap() + "# edited\n"));
    assert_eq!(cluster.run_json(0, &[&"rollout", &policy])["version"], 2);
    let _worker = cluster.start_second_worker();
    cluster.wait_for_routes("rasmark", 2);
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

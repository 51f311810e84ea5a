//! Backups, restores, and nodes that start on old or damaged disks.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];
const WORKERS: [&str; 3] = ["worker-1", "worker-2", "worker-3"];
const ASSERTIONS: &str = "max hops 64\n";

impl TestCluster {
    /// Copies the databases of the nodes `ids`, and returns a function that puts the copies back.
    fn copy_disks(&self, ids: &[&str]) -> impl FnOnce() + use<> {
        let paths = ids.iter().map(|id| self.get_database_path(id));
        let copies = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        || copies.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
    }

    /// Deploys `delay-first`, and returns its number.
    #[track_caller]
    pub(crate) fn deploy_version_above(&self, last_version: u64) -> u64 {
        let version = self.run_json(0, &[&"rollout", &get_policy("delay-first")])["version"].as_u64().unwrap();
        assert!(version > last_version, "version {version} is not above {last_version}");
        version
    }

    /// Restores `backup` on controller `id`, as on one of several machines.
    pub(crate) fn restore_controller(&self, backup: &Path, id: &str) -> Value {
        let (root, directory) = (self.directory.path(), self.directory.path().join("nodes").join(id));
        run_json(0, &[&"cluster", &"restore", &backup, &"--id", &id, &"--config", &root, &"--data-dir", &directory])
    }

    fn store_assertions(&self) {
        self.run_json(0, &[&"assertions", &"set", &self.write_file("intent.txt", ASSERTIONS)]);
    }

    fn wait_for_lost_write_error(&self) {
        wait_until(|| self.run_command(&[&"status", &"--timeout=1"]).stderr.contains("has seen a write that"));
    }
}

#[test]
fn restore_returns_to_the_backup_and_reuses_no_version_number() {
    let cluster = TestCluster::start();
    let (token, backup) = (cluster.create_read_token("ada"), cluster.directory.path().join("backup"));
    cluster.store_assertions();
    let verdict = cluster.run_json(0, &[&"verify", &get_policy("delay-first")]);
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    assert_contains(cluster.run_lifecycle("restore", &[&backup]).assert_status(2).stderr, "controller-1 is running");
    assert_eq!(cluster.run_json(0, &[&"rollout", &get_policy("delay-first")])["version"], 2);

    // The second restore is that of several machines, in which the other controllers keep their newer disks.
    let (root, controller_directory) = (cluster.directory.path(), cluster.directory.path().join("nodes/controller-2"));
    let targets: [Arguments; 2] = [&[&root], &[&controller_directory, &"--id=controller-2", &"--config", &root]];
    let mut last_version = 2;
    for target in targets {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        let command: Arguments = &[&"cluster", &"restore", &backup, &"--data-dir"];
        assert_eq!(run_json(0, &[command, target].concat())["version"], 1);
        cluster.run_lifecycle("up", &[]).assert_status(0);
        cluster.wait_for_routes("rasmark", 1);
        assert_eq!(cluster.run_json(0, &[&"status", &"--node=worker-1"])["deployed_version"], 1);
        assert!(cluster.run_json(0, &[&"audit"])["epoch"].as_u64().unwrap() < 1 << 53);
        cluster.run_json(0, &[&"token", &"confirm", &"ada"]);
        assert_eq!(cluster.run_json(0, &[&"assertions", &"show", &"--token-file", &token])["text"], ASSERTIONS);
        assert_eq!(cluster.run_json(0, &[&"verdict", &verdict["request_id"].as_str().unwrap()]), verdict);
        last_version = cluster.deploy_version_above(last_version);
        cluster.wait_for_routes("delay-first", last_version);
    }

    // No disk has the numbers. The second restore is as on a machine whose clock is behind.
    for minimum in [0, 1 << 50] {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        fs::remove_dir_all(root.join("nodes")).unwrap();
        cluster.run_lifecycle("restore", &[&backup, &format!("--last-version={minimum}")]).assert_status(0);
        cluster.run_lifecycle("up", &[]).assert_status(0);
        last_version = cluster.deploy_version_above(last_version.max(minimum));
    }
}

#[test]
fn three_old_controllers_serve_nothing_until_a_restore() {
    let cluster = TestCluster::start();
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let revert_disks = cluster.copy_disks(&CONTROLLERS);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    revert_disks();
    let controllers = cluster.start_nodes(&CONTROLLERS);
    cluster.run_json(0, &[&"token", &"list"]);
    let _workers = cluster.start_nodes(&WORKERS);
    cluster.wait_for_lost_write_error();
    assert_contains(cluster.run_json(3, &[&"rollback", &"1", &"--timeout=2"]), "cluster restore");

    drop(controllers);
    cluster.run_lifecycle("restore", &[&cluster.get_database_path("controller-3")]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.wait_for_routes("rasmark", 1);
    cluster.deploy_version_above(2);
}

#[test]
fn two_old_controllers_wait_for_the_intact_one() {
    let cluster = TestCluster::start();
    // The copies are of the same term as the write, so only the write itself distinguishes them.
    let nodes = cluster.list_nodes();
    nodes.iter().for_each(|node| signal_node(node, Signal::STOP));
    let revert_disks = cluster.copy_disks(&CONTROLLERS[..2]);
    nodes.iter().for_each(|node| signal_node(node, Signal::CONT));
    cluster.store_assertions();
    kill_nodes(&nodes);
    revert_disks();

    let _processes = cluster.start_nodes(&[&CONTROLLERS[..2], &WORKERS].concat());
    cluster.wait_for_lost_write_error();
    cluster.run_json(3, &[&"status", &"--timeout=5"]);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    assert_eq!(cluster.run_json(0, &[&"assertions", &"show"])["text"], ASSERTIONS);
}

#[test]
fn intact_controller_keeps_a_write_that_no_worker_has_seen() {
    let cluster = TestCluster::start();
    let nodes = cluster.list_nodes();
    kill_nodes(&nodes[3..]);
    kill_nodes(&nodes[..3]);
    let revert_disks = cluster.copy_disks(&CONTROLLERS[..2]);
    let controllers = cluster.start_nodes(&CONTROLLERS);
    let token = cluster.create_read_token("ada");
    drop(controllers);
    revert_disks();

    let processes = cluster.start_nodes(&[&CONTROLLERS[..2], &WORKERS].concat());
    cluster.run_json(0, &[&"status"]);
    let intact_controller = cluster.start_nodes(&CONTROLLERS[2..]);
    cluster.wait_for_lost_write_error();
    drop((processes, intact_controller));
    cluster.run_lifecycle("restore", &[&cluster.get_database_path("controller-3")]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.run_json(0, &[&"token", &"confirm", &"ada"]);
    cluster.run_json(0, &[&"status", &"--token-file", &token]);
}

#[test]
fn old_disk_loses_no_version_after_a_change_of_workers() {
    let cluster = TestCluster::start();
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let revert_disk = cluster.copy_disks(&["controller-2"]);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    kill_nodes(&["controller-3", "worker-1"].map(|id| cluster.get_node(id)));
    cluster.run_json(0, &[&"cluster", &"add-worker"]);
    kill_nodes(&[cluster.get_node("worker-2")]);

    // Half of the four workers are up, but controller-3 knows of three, and would trust the two that are down.
    let rollout: Arguments = &[&"rollout", &get_policy("delay-first"), &"--timeout=3"];
    assert_contains(cluster.run_json(3, rollout), "when all controllers were last up");
    assert_eq!(cluster.run_json(0, &[&"status"])["committed_version"], 1);

    let worker = cluster.start_nodes(&["worker-2"]);
    let version = cluster.run_json(0, &rollout[..2])["version"].as_u64().unwrap();
    kill_nodes(&["controller-1", "controller-2", "worker-3", "worker-4"].map(|id| cluster.get_node(id)));
    drop(worker);
    revert_disk();
    let _processes = cluster.start_nodes(&["controller-2", "controller-3", "worker-1", "worker-2"]);
    cluster.wait_for_lost_write_error();
    cluster.run_json(3, &[&"history", &"--timeout=5"]);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.wait_for_routes("delay-first", version);
}

#[test]
fn restore_revives_no_refused_rollout_and_no_revoked_token() {
    let cluster = TestCluster::start();
    let [ada, ben] = ["ada", "ben"].map(|name| cluster.create_read_token(name));
    let (worker, backup) = (cluster.get_node("worker-1"), cluster.directory.path().join("backup"));
    let create_backup = || cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    let restore_backup = || {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        let report = cluster.run_lifecycle("restore", &[&backup, &"--json"]).assert_status(0).parse_json();
        cluster.run_lifecycle("up", &[]).assert_status(0);
        report
    };
    signal_node(&worker, Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            cluster.run_json(1, &[&"rollout", &get_policy("delay-first"), &"--request-id=edit", &"--timeout=8"])
        });
        wait_until(|| cluster.run_json(0, &[&"status"])["rollouts"][0].is_object());
        create_backup();
    });
    signal_node(&worker, Signal::CONT);
    cluster.run_json(0, &[&"token", &"revoke", &"ben"]);

    assert_eq!(restore_backup()["refused_rollouts"], json!(["edit"]));
    assert_eq!(cluster.run_json(1, &[&"verdict", &"edit"])["state"], "refused");
    assert_eq!(cluster.run_json(0, &[&"status"])["rollouts"], json!([]));
    cluster.wait_for_routes("rasmark", 1);
    cluster.run_json(2, &[&"status", &"--token-file", &ben]);
    cluster.run_json(2, &[&"status", &"--token-file", &ben, &"--node=worker-1"]);

    create_backup();
    assert_eq!(restore_backup()["tokens"], json!(["ada", "ben"]), "unconfirmed tokens survive another restore");
    cluster.run_json(0, &[&"token", &"confirm", &"ada"]);
    cluster.run_json(0, &[&"status", &"--token-file", &ada]);
    assert_eq!(cluster.run_json(0, &[&"token", &"list"])["unconfirmed_tokens"][0]["name"], "ben");
    assert_contains(cluster.run_json(2, &[&"token", &"create", &"ben"]), "revoke it first");
    cluster.run_json(2, &[&"token", &"confirm", &"ben", &"--token-file", &ada]);
    cluster.run_json(0, &[&"token", &"revoke", &"ben"]);
    assert_contains(cluster.run_json(2, &[&"token", &"confirm", &"ben"]), "no token is named `ben`");
}

#[test]
fn database_with_a_damaged_last_commit_is_not_restored() {
    let cluster = TestCluster::start();
    let nodes = cluster.list_nodes();
    cluster.create_read_token("last-write");
    let path = cluster.get_database_path("controller-1");
    let find_name = |bytes: &[u8]| bytes.windows(10).position(|window| window == b"last-write");
    wait_until(|| find_name(&fs::read(&path).unwrap()).is_some());
    kill_nodes(&nodes);
    let mut bytes = fs::read(&path).unwrap();
    while let Some(offset) = find_name(&bytes) {
        bytes[offset] ^= 1;
    }
    let damaged = write_file(&cluster.directory, "damaged.redb", bytes);
    assert_contains(cluster.run_lifecycle("restore", &[&damaged]).assert_status(2).stderr, "the file is damaged");
}

#[test]
fn truncated_file_is_named_and_replaces_nothing() {
    let cluster = TestCluster::start();
    let (root, backup) = (cluster.directory.path(), cluster.directory.path().join("backup"));
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let truncate_file = |path: &Path| fs::File::options().write(true).open(path).unwrap().set_len(8192).unwrap();

    truncate_file(&backup);
    let expected = fs::read(cluster.get_database_path("controller-1")).unwrap();
    assert_contains(cluster.run_lifecycle("restore", &[&backup]).assert_status(2).stderr, "truncated or damaged");
    assert!(fs::read(cluster.get_database_path("controller-1")).unwrap() == expected);

    for id in ["controller-1", "worker-1"] {
        let path = cluster.get_database_path(id);
        truncate_file(&path);
        let output = run_command(&[&"node", &"--id", &id, &"--config", &root, &"--data-dir", &path.parent().unwrap()]);
        assert_contains(output.assert_status(2).stderr, &format!("{} (if it is damaged, move it away", path.display()));
        fs::remove_file(path).unwrap();
    }
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.wait_for_routes("rasmark", 1);
}

#[test]
fn skipped_worker_with_no_quorum_says_that_its_version_is_not_confirmed() {
    let cluster = TestCluster::start();
    // The controllers go first, so that they cannot mark the worker's directory, as on separate machines.
    let nodes = cluster.list_nodes();
    nodes.chunks(3).for_each(kill_nodes);
    let moved_directory = cluster.directory.path().join("elsewhere");
    fs::rename(cluster.directory.path().join("nodes/worker-3"), &moved_directory).unwrap();
    let processes = cluster.start_nodes(&[&CONTROLLERS, &WORKERS[..2]].concat());
    cluster.run_json(0, &[&"cluster", &"mark-stopped", &"worker-3"]);
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    drop(processes);

    let _worker = start_node("worker-3", cluster.directory.path(), &moved_directory);
    let prefixes = cluster.write_file("prefixes.txt", "10.0.0.0/24");
    let reads: [Arguments; 3] = [&[&"audit"], &[&"status"], &[&"routes", &"--prefixes", &prefixes]];
    let run_read = |read: Arguments| cluster.run_command(&[read, &[&"--node=worker-3", &"--json"]].concat());
    for read in reads {
        assert_eq!(run_read(read).assert_status(1).parse_json()["is_version_confirmed"], false);
    }
    let _processes = cluster.start_nodes(&[&CONTROLLERS, &WORKERS[..2]].concat());
    cluster.wait_for_routes("delay-first", 2);
    for read in reads {
        assert_eq!(run_read(read).assert_status(0).parse_json()["is_version_confirmed"], true);
    }
}

#[test]
fn three_old_controllers_serve_nothing_if_one_worker_has_seen_a_later_write() {
    let cluster = TestCluster::start();
    let nodes = cluster.list_nodes();
    kill_nodes(&nodes[4..]);
    nodes[..3].iter().for_each(|node| signal_node(node, Signal::STOP));
    let revert_disks = cluster.copy_disks(&CONTROLLERS);
    nodes[..3].iter().for_each(|node| signal_node(node, Signal::CONT));
    let token = cluster.create_read_token("ada");
    wait_until(|| {
        cluster.run_command(&[&"status", &"--node=worker-1", &"--json", &"--token-file", &token]).parse_json()["error"]
            .is_null()
    });
    signal_node(&nodes[3], Signal::STOP);
    kill_nodes(&nodes[..3]);
    revert_disks();

    let _processes = cluster.start_nodes(&[&CONTROLLERS, &WORKERS[1..]].concat());
    wait_until(|| cluster.list_nodes()[4..].iter().all(|node| node["state"] == "up"));
    signal_node(&nodes[3], Signal::CONT);
    cluster.wait_for_lost_write_error();
}

#[test]
fn leader_with_a_damaged_record_hands_over_and_replaces_its_database() {
    check_recovery_from_damage(change_byte);
}

#[test]
fn verdict_that_is_damaged_on_the_leader_is_read_from_its_successor() {
    check_read_of_damaged_verdicts(change_byte);
}

#[test]
fn leader_with_a_zeroed_page_hands_over_and_replaces_its_database() {
    check_recovery_from_damage(zero_page);
}

#[test]
fn verdict_in_a_zeroed_page_of_the_leader_is_read_from_its_successor() {
    check_read_of_damaged_verdicts(zero_page);
}

fn change_byte(file: &fs::File, offset: u64) {
    file.write_all_at(b"A", offset).unwrap();
}

fn zero_page(file: &fs::File, offset: u64) {
    file.write_all_at(&[0; 4096], offset / 4096 * 4096).unwrap();
}

const MESSAGE: &str = "approved in ticket 1111";

/// Damages each copy of [`MESSAGE`] in the leader's database, calls `read_records`, and waits until the database is replaced.
fn damage_leader_database(cluster: &TestCluster, damage_file: fn(&fs::File, u64), read_records: impl FnOnce()) {
    // After a restore, every record is on disk only.
    let backup = cluster.directory.path().join("backup");
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);

    let leader = cluster.list_nodes().into_iter().find(|node| node["is_leader"] == true).unwrap();
    let leader = leader["id"].as_str().unwrap();
    let path = cluster.get_database_path(leader);
    let (file, bytes) = (fs::File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
    for (offset, _) in bytes.windows(MESSAGE.len()).enumerate().filter(|(_, window)| *window == MESSAGE.as_bytes()) {
        damage_file(&file, offset as u64);
    }
    read_records();
    let old_inode = file.metadata().unwrap().ino();
    wait_until(|| path.metadata().is_ok_and(|metadata| metadata.ino() != old_inode));
    wait_until(|| cluster.get_node(leader)["state"] == "up");
}

fn check_recovery_from_damage(damage_file: fn(&fs::File, u64)) {
    let cluster = TestCluster::start();
    let backup = cluster.directory.path().join("backup");
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first"), &"--request-id=edit", &"--message", &MESSAGE]);
    // The cache of the database may still hold the intact verdict, but not all damaged pages of this larger policy.
    let get_text = |index| if index % 1000 == 0 { MESSAGE } else { "line" };
    let comments = String::from_iter((0..60_000).map(|index| format!("# {} {index}\n", get_text(index))));
    let policy = cluster.write_file("large.mr", &(fs::read_to_string(get_policy("rasmark")).unwrap() + &comments));
    cluster.run_json(0, &[&"rollout", &policy]);
    damage_leader_database(&cluster, damage_file, || {
        cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
        assert!(!fs::read(&backup).unwrap().windows(11).any(|window| window == b"Approved in"));
        assert_eq!(cluster.run_json(0, &[&"verdict", &"edit"])["message"], MESSAGE);
    });
}

/// The verdicts are too small to be compressed, and together exceed the cache of 256 KiB. So reading all reads a damaged one.
fn check_read_of_damaged_verdicts(damage_file: fn(&fs::File, u64)) {
    let (cluster, message) = (TestCluster::start(), "-".repeat(5_000) + MESSAGE);
    let ids = Vec::from_iter((0..56).map(|index| format!("refused-{index}")));
    for id in &ids {
        let message = format!("--message={message}");
        cluster.run_json(1, &[&"rollback", &"1", &"--expect-version=9", &"--request-id", id, &message]);
    }
    damage_leader_database(&cluster, damage_file, || {
        ids.iter().for_each(|id| assert!(cluster.run_json(1, &[&"verdict", id])["message"] == *message, "{id}"));
    });
}

#[test]
fn any_surviving_disk_keeps_a_version_number_from_reuse_if_the_clock_is_behind() {
    let cluster = TestCluster::start();
    let backup = cluster.directory.path().join("backup");
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    cluster.run_lifecycle("restore", &[&backup, &format!("--last-version={}", 1_u64 << 50)]).assert_status(0);
    cluster.run_lifecycle("up", &[]).assert_status(0);
    let last_version = cluster.deploy_version_above(1 << 50);
    let restore_backup = |surviving_id: &str| {
        cluster.run_lifecycle("down", &[]).assert_status(0);
        let lost_ids = CONTROLLERS.into_iter().chain(WORKERS).filter(|&id| id != surviving_id);
        lost_ids.for_each(|id| fs::remove_file(cluster.get_database_path(id)).unwrap());
        CONTROLLERS.into_iter().for_each(|id| drop(cluster.restore_controller(&backup, id)));
        cluster.run_lifecycle("up", &[]).assert_status(0);
        cluster.wait_for_routes("rasmark", 1);
    };
    ["worker-1", "worker-1", "controller-1", "controller-2"].into_iter().for_each(restore_backup);
    cluster.deploy_version_above(last_version);
}

#[test]
fn database_of_another_cluster_is_not_restored() {
    let clusters = [(); 2].map(|()| TestCluster::start_with(generate_small_network(), 1));
    clusters.iter().for_each(|cluster| _ = cluster.run_lifecycle("down", &[]).assert_status(0));
    let copy =
        write_file(&clusters[1].directory, "copy", fs::read(clusters[0].get_database_path("controller-1")).unwrap());
    assert_contains(clusters[1].run_lifecycle("restore", &[&copy]).assert_status(2).stderr, "of cluster_id");
}

#[test]
fn worker_that_was_stopped_at_the_backup_is_not_skipped_after_the_restore() {
    let cluster = TestCluster::start();
    let (root, backup) = (cluster.directory.path(), cluster.directory.path().join("backup"));
    kill_nodes(&[cluster.get_node("worker-3")]);
    wait_until(|| cluster.get_node("worker-3")["state"] == "stopped");
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    // As on another machine, the controllers cannot see whether it runs.
    fs::rename(root.join("nodes/worker-3"), root.join("elsewhere")).unwrap();
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    let _processes = cluster.start_nodes(&[&CONTROLLERS, &WORKERS[..2]].concat());
    assert_eq!(cluster.get_node("worker-3")["state"], "unreachable");
}

#[test]
fn cluster_without_a_version_is_neither_backed_up_nor_restored() {
    let cluster = TestCluster { network: generate_small_network(), directory: tempfile::tempdir().unwrap() };
    metaroute_transport::create_local_cluster(cluster.directory.path(), 1, Default::default()).unwrap();
    let (controllers, backup) = (cluster.start_nodes(&CONTROLLERS), cluster.directory.path().join("backup"));
    assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &backup]), "has no version");
    assert!(!backup.exists());
    drop(controllers);
    let database = cluster.get_database_path("controller-1");
    assert_contains(cluster.run_lifecycle("restore", &[&database]).assert_status(2).stderr, "has no version");
}

#[test]
fn worker_with_a_full_disk_refuses_a_revoked_token() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let (root, token) = (cluster.directory.path(), cluster.create_read_token("ada"));
    let node = cluster.get_node("worker-1");
    kill_nodes(std::slice::from_ref(&node));
    let script =
        r#"trap '' XFSZ; exec "$0" node --id worker-1 --config "$1" --data-dir "$1/nodes/worker-1" 2>/dev/null"#;
    let child =
        std::process::Command::new("sh").args(["-c", script, env!("CARGO_BIN_EXE_metaroute")]).arg(root).spawn();
    let child = scopeguard::guard(child.unwrap(), |mut child| _ = child.kill().and_then(|()| child.wait()).unwrap());
    wait_until(|| cluster.list_nodes().iter().any(|node| node["pid"] == child.id() && node["state"] == "up"));
    wait_until(|| send_request(&node, &token, "GET /v1/status", "") == 200);
    prlimit(Some(Pid::from_child(&child)), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    cluster.run_json(0, &[&"token", &"revoke", &"ada"]);
    wait_until(|| cluster.get_node("worker-1")["error"].is_string());
    wait_until(|| send_request(&node, &token, "GET /v1/status", "") == 401);
}

#[test]
fn backup_replaces_only_an_earlier_backup() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let (root, backup) = (cluster.directory.path(), cluster.write_file("backup", ""));
    for _ in 0..2 {
        cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    }
    cluster.run_lifecycle("down", &[]).assert_status(0);
    fs::copy(cluster.get_database_path("controller-1"), root.join("stopped-copy")).unwrap();
    cluster.run_lifecycle("restore", &[&backup]).assert_status(0);
    fs::copy(cluster.get_database_path("controller-1"), root.join("restored-copy")).unwrap();
    cluster.run_lifecycle("up", &[]).assert_status(0);
    let names = ["credentials/admin.token", "cluster.toml", "stopped-copy", "restored-copy"];
    let databases = ["controller-1", "worker-1"].map(|id| cluster.get_database_path(id));
    for path in names.map(|name| root.join(name)).into_iter().chain(databases) {
        let inode = path.metadata().unwrap().ino();
        assert_contains(cluster.run_json(2, &[&"cluster", &"backup", &"--out", &path]), "is not a readable backup");
        assert_eq!(path.metadata().unwrap().ino(), inode, "{path:?}");
    }
}

#[test]
fn worker_that_was_added_after_the_backup_is_named_and_can_be_added_again() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let backup = cluster.directory.path().join("backup");
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &backup]);
    cluster.run_json(0, &[&"cluster", &"add-worker"]);
    let last_version = cluster.deploy_version_above(1);
    cluster.run_lifecycle("down", &[]).assert_status(0);
    let report = cluster.run_lifecycle("restore", &[&backup, &"--json"]).assert_status(0).parse_json();
    assert_eq!(report["missing_workers"], json!(["worker-2"]));
    cluster.run_lifecycle("up", &[]).assert_status(0);
    cluster.wait_for_routes("rasmark", 1);
    // It has dropped the routes of the discarded version.
    wait_until(|| cluster.run_command(&[&"audit", &"--node=worker-2"]).status == 2);
    assert_ne!(cluster.run_json(0, &[&"cluster", &"add-worker", &"worker-2"])["router_count"], 0);
    cluster.wait_for_routes("delay-first", cluster.deploy_version_above(last_version));
}

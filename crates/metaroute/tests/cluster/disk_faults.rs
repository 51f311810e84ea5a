//! Disks that stall, fill up or lose their content.

use crate::{common::*, fixture::*};
use serde_json::Value;
use std::{
    fs::{self, File},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    path::PathBuf,
    process::{Command, Stdio},
};

const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];

impl TestCluster {
    /// Restarts the controllers, and runs them until the result is dropped. `create_command` gets the ID of each, and returns
    /// a command that runs the binary with further arguments.
    fn restart_controllers_with(&self, create_command: &dyn Fn(&str) -> Command) -> impl Sized + use<> {
        kill_nodes(&self.list_nodes()[..3]);
        let root = self.directory.path();
        let processes = CONTROLLERS.map(|id| {
            let mut command = create_command(id);
            command.args(["node", "--id", id, "--config"]).arg(root).arg("--data-dir").arg(root.join("nodes").join(id));
            let child = command.stderr(Stdio::null()).spawn().unwrap();
            scopeguard::guard(child, |mut child| _ = child.kill().and_then(|()| child.wait()).unwrap())
        });
        wait_until(|| self.list_nodes().iter().all(|node| node["state"] == "up"));
        processes
    }

    /// Restarts the controllers with the library that [`Self::stall_files`] needs.
    fn preload_fsync_stall(&self) -> impl Sized + use<> {
        let (source, library) = (
            get_repository_path("crates/metaroute/tests/cluster/stall_fsync.c"),
            self.directory.path().join("fsync.so"),
        );
        assert!(
            Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).status().unwrap().success()
        );
        self.restart_controllers_with(&|id| {
            let mut command = create_command(&[]);
            command.env("LD_PRELOAD", &library).env("FSYNC_STALL_LINK", self.get_stall_link(id));
            command
        })
    }

    fn get_stall_link(&self, id: &str) -> PathBuf {
        self.directory.path().join(format!("{id}.stall"))
    }

    /// Blocks each fsync of controller `id` on a file whose path in `/proc/self/fd` contains `pattern`.
    fn stall_files(&self, id: &str, pattern: &str) {
        std::os::unix::fs::symlink(pattern, self.get_stall_link(id)).unwrap();
    }

    fn get_leader_node(&self) -> Value {
        self.list_nodes().into_iter().find(|node| node["is_leader"] == true).unwrap()
    }
}

#[test]
fn leader_with_a_stalled_disk_hands_over() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let _processes = cluster.preload_fsync_stall();
    let leader = cluster.get_leader_node();
    cluster.stall_files(leader["id"].as_str().unwrap(), "/");
    let token = cluster.create_read_token("ada");
    wait_until(|| cluster.get_leader_node()["id"] != leader["id"]);
    cluster.run_json(0, &[&"status", &"--token-file", &token]);
    assert_eq!(cluster.run_json(0, &[&"rollout", &get_policy("delay-first")])["state"], "deployed");
}

#[test]
fn status_shows_the_stalled_disk_of_a_controller() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let _processes = cluster.preload_fsync_stall();
    wait_until(|| cluster.list_nodes().iter().all(|node| node["state"] == "up"));
    let leader = cluster.get_leader_node();
    let id = CONTROLLERS.into_iter().find(|&id| leader["id"] != id).unwrap();
    cluster.stall_files(id, "/");
    cluster.create_read_token("ada");
    wait_until(|| {
        let node = cluster.get_node(id);
        node["state"] == "recovering" && node["error"].as_str().is_some_and(|error| error.contains("disk is stalled"))
    });
    std::fs::remove_file(cluster.get_stall_link(id)).unwrap();
    wait_until(|| {
        let node = cluster.get_node(id);
        node["state"] == "up" && node["error"].is_null()
    });
}

#[test]
fn write_needs_no_fsync_of_the_leader() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    // No transfer of the leadership can then complete a write that waits for the stalled disk.
    let mut config = metaroute_transport::ClusterConfig::load(cluster.directory.path()).unwrap();
    config.settings.failure_timeout_ms = 120_000;
    config.save().unwrap();
    let _processes = cluster.preload_fsync_stall();
    cluster.create_read_token("ada");
    cluster.stall_files(cluster.get_leader_node()["id"].as_str().unwrap(), "/");
    cluster.run_json(0, &[&"token", &"revoke", &"ada", &"--timeout=60"]);
}

#[test]
fn backup_needs_no_fsync_of_its_temporary_file() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let _processes = cluster.preload_fsync_stall();
    // The databases keep working, so that neither a transfer of the leadership nor an election affects the result.
    CONTROLLERS.iter().for_each(|id| cluster.stall_files(id, "(deleted)"));
    cluster.run_json(0, &[&"cluster", &"backup", &"--out", &cluster.directory.path().join("backup"), &"--timeout=60"]);
}

#[test]
fn backup_that_exceeds_the_free_space_of_the_leader_succeeds() {
    const FREE_BYTES: u64 = 1 << 20;
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    // Each process has a mount namespace in which a small tmpfs replaces its data directory.
    let create_command = |id: &str| {
        let script = r#"cd "$0" && mount -t tmpfs -o size=64m tmpfs "$0" && cp controller.redb "$0" && exec "$@""#;
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]);
        command.arg(cluster.directory.path().join("nodes").join(id)).arg(env!("CARGO_BIN_EXE_metaroute"));
        command
    };
    if !create_command(CONTROLLERS[0]).arg("--version").output().is_ok_and(|output| output.status.success()) {
        return metaroute_testing::report_missing_tool("an `unshare` that can mount a tmpfs");
    }
    let _processes = cluster.restart_controllers_with(&create_command);
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let comments = String::from_iter((0..FREE_BYTES / 6).map(|index| format!("# {:x}\n", hasher.hash_one(index))));
    let policy = cluster.write_file("large.mr", &(fs::read_to_string(get_policy("rasmark")).unwrap() + &comments));
    cluster.run_json(0, &[&"rollout", &policy]);

    let leader = cluster.get_leader_node();
    let path = cluster.get_database_path(leader["id"].as_str().unwrap()).with_file_name("filler");
    let filler = File::create(format!("/proc/{}/root{}", leader["pid"], path.display())).unwrap();
    let statistics = rustix::fs::fstatvfs(&filler).unwrap();
    let available_bytes = statistics.f_bavail * statistics.f_frsize;
    assert!(available_bytes <= 64 << 20, "the file is not on the tmpfs");
    rustix::fs::fallocate(&filler, rustix::fs::FallocateFlags::empty(), 0, available_bytes - FREE_BYTES).unwrap();
    let report = cluster.run_json(0, &[&"cluster", &"backup", &"--out", &cluster.directory.path().join("backup")]);
    assert!(report["byte_count"].as_u64().unwrap() > FREE_BYTES);
    assert!(is_process_running(&leader["pid"]));
}

#[test]
fn node_with_an_empty_or_zeroed_database_catches_up() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    for length in [0, 1 << 20] {
        let ids = ["controller-1", "worker-1"];
        kill_nodes(&ids.map(|id| cluster.get_node(id)));
        for id in ids {
            File::create(cluster.get_database_path(id)).unwrap().set_len(length).unwrap();
        }
        cluster.run_lifecycle("up", &[]).assert_status(0);
        cluster.wait_for_routes("rasmark", 1);
    }
}

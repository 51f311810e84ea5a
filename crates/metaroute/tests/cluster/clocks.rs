//! Jumps of the wall clock, with libfaketime.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use std::{fs, process::Command};

/// Returns the value of `LD_PRELOAD` that `faketime` uses for programs with threads, if it is installed.
fn find_library() -> Option<String> {
    let output = Command::new("faketime").args(["-m", "now", "printenv", "LD_PRELOAD"]).output().ok()?;
    Some(String::from_utf8(output.stdout).unwrap().trim().to_owned())
}

#[test]
fn nodes_connect_and_deploy_whatever_their_wall_clocks_say() {
    let Some(library) = find_library() else {
        return metaroute_testing::report_missing_tool("faketime");
    };
    let cluster = TestCluster::start();
    let get_clock_path = |clock: &str| cluster.directory.path().join(clock);
    let set_year = |clock, year: u32| {
        let path = cluster.write_file("clock.new", &format!("{year}-01-02 00:00:00"));
        fs::rename(path, get_clock_path(clock)).unwrap();
    };
    let restart_nodes = |clock, ids: &[&str]| {
        let nodes = Vec::from_iter(ids.iter().map(|id| cluster.get_node(id)));
        nodes.iter().for_each(|node| signal_node(node, Signal::KILL));
        let mut command = create_command(&[&"cluster", &"up", &"--data-dir", &cluster.directory.path()]);
        command.env("LD_PRELOAD", &library).env("FAKETIME_TIMESTAMP_FILE", get_clock_path(clock));
        command.envs(
            ["FAKETIME_NO_CACHE", "FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM"].map(|name| (name, "1")),
        );
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    set_year("controllers", 1970);
    set_year("workers", 2200);
    restart_nodes("controllers", &["controller-1", "controller-2", "controller-3"]);
    restart_nodes("workers", &["worker-1", "worker-2"]);
    for (controller_year, worker_year, policy) in [(2200, 1970, "delay-first"), (1971, 2100, "rasmark")] {
        set_year("controllers", controller_year);
        set_year("workers", worker_year);
        restart_nodes("workers", &["worker-1"]);
        let version = cluster.run_json(0, &[&"rollout", &get_policy(policy)])["version"].as_u64().unwrap();
        cluster.wait_for_routes(policy, version);
        assert_contains(&cluster.run_json(0, &[&"history"])["versions"][0]["time"], &format!("{controller_year}-01-"));
    }
}

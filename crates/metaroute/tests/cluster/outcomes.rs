//! The exit status and the message of a command give its real outcome.

use crate::{common::*, fixture::*};
use std::fs::File;

#[test]
fn a_change_whose_report_cannot_be_written_is_not_bad_input() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let commands: [(Arguments, i32, &str); 5] = [
        (&[&"rollout", &get_policy("delay-first"), &"--markdown=/dev/full"], 0, "version 2 is deployed"),
        (&[&"inject", &"--reset"], 0, "the events are stored"),
        (&[&"assertions", &"clear"], 0, "the assertions are removed"),
        (&[&"token", &"create", &"ada"], 3, "the token ada is created"),
        (&[&"token", &"revoke", &"ada"], 0, "the token is revoked"),
    ];
    for (arguments, expected_status, expected) in commands {
        let mut command = create_command(arguments);
        command.arg("--cluster").arg(cluster.directory.path());
        let output = command.stdout(File::options().write(true).open("/dev/full").unwrap()).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        assert_contains(String::from_utf8_lossy(&output.stderr), expected);
    }
}

#[test]
fn verdict_repeats_the_error_of_a_rollout_that_does_not_compile() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let policy = cluster.write_file("invalid.mr", "policy example = undefined_name\n");
    let report = cluster.run_json(2, &[&"rollout", &policy, &"--base-version=1", &"--request-id=job-1"]);
    assert_eq!(cluster.run_json(2, &[&"verdict", &"job-1"]), report);
}

#[test]
fn a_skipped_worker_learns_the_deployed_version_from_its_peers() {
    let cluster = TestCluster::start_with(generate_small_network(), 2);
    signal_node(&cluster.get_node("worker-1"), rustix::process::Signal::TERM);
    cluster.run_json(0, &[&"rollout", &get_policy("delay-first")]);
    let get_status = |id: &str| cluster.run_command(&[&"status", &"--json", &"--node", &id]).parse_json();
    wait_until(|| get_status("worker-2")["deployed_version"] == 2);
    kill_nodes(&cluster.list_nodes()[..3]);
    let _worker = cluster.start_nodes(&["worker-1"]);
    wait_until(|| get_status("worker-1")["converged"] == true);
    assert_eq!(get_status("worker-1")["deployed_version"], 2);
}

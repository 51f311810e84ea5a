//! Each answer describes the one version that it names, and arrives by its timeout.

use crate::fixture::*;
use rustix::process::Signal;
use serde_json::json;
use std::{fs, path::PathBuf, thread};

/// `PREFIX` is replaced. Denying [`UNUSED_PREFIX`] changes no route, and denying `10.0.0.0/8` changes most.
const POLICY: &str = "let blocked = [PREFIX]

let hops = distance(max = 255) { originate 0  extend add 1 }

policy p = filter(hops) {
  deny prefix in blocked
}
";
const UNUSED_PREFIX: &str = "203.0.113.0/24";

impl TestCluster {
    fn write_blocking_policy(&self, prefix: &str) -> PathBuf {
        self.write_file("p.mr", &POLICY.replace("PREFIX", prefix))
    }

    fn deploy_blocking_policy(&self, prefix: &str) {
        let policy = self.write_blocking_policy(prefix);
        self.run_json(0, &[&"rollout", &policy, &"--allow=leak", &"--allow-loss", &"--allow=overload"]);
    }

    /// Deploys [`POLICY`] as version 2, pulls it, and makes an edit that changes no route of any version.
    fn pull_neutral_edit(&self) -> PathBuf {
        self.deploy_blocking_policy(UNUSED_PREFIX);
        let path = self.directory.path().join("checkout/p.mr");
        self.run_json(0, &[&"pull", &"--out", &path.parent().unwrap()]);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("in blocked\n", "in blocked\n  deny prefix in [198.51.100.0/24]\n")).unwrap();
        path
    }
}

#[test]
fn concurrent_rollouts_are_not_attributed_to_a_diff_or_a_verdict() {
    let cluster = TestCluster::start();
    let policy = cluster.pull_neutral_edit();
    let network = policy.with_file_name("network");
    let mut verdicts = Vec::new();
    thread::scope(|scope| {
        let prefixes = ["10.0.0.0/8", UNUSED_PREFIX].into_iter().cycle().take(20);
        let rollouts = scope.spawn(|| prefixes.for_each(|prefix| cluster.deploy_blocking_policy(prefix)));
        thread::scope(|scope| {
            scope.spawn(|| {
                while !rollouts.is_finished() {
                    let diff = cluster.run_command(&[&"diff", &policy]).assert_status(0).stdout;
                    assert_eq!(diff.lines().count(), 1, "expected only the header");
                }
            });
            while !rollouts.is_finished() {
                verdicts.push(cluster.run_json(0, &[&"verify", &policy, &"--network", &network]));
            }
        });
    });
    let history = cluster.run_json(0, &[&"history", &"--limit=100"]);
    assert!(!verdicts.is_empty());
    for verdict in verdicts {
        let mut versions = history["versions"].as_array().unwrap().iter();
        let base = versions.find(|record| record["version"] == verdict["base_version"]).unwrap();
        assert_eq!(summarize_phases(&verdict), summarize_phases(&base["verdict"]));
    }
}

#[test]
fn timed_out_rollout_reports_no_result_of_an_uncommitted_parent() {
    let cluster = TestCluster::start();
    let (policy, worker) = (cluster.pull_neutral_edit(), cluster.get_node("worker-1"));
    let parent = cluster.write_blocking_policy("10.0.0.0/8");
    signal_node(&worker, Signal::STOP);
    wait_until(|| cluster.get_node("worker-1")["state"] == "unreachable");
    thread::scope(|scope| {
        scope.spawn(|| cluster.run_json(0, &[&"rollout", &parent, &"--base-version=2", &"--allow-loss"]));
        wait_until(|| cluster.run_json(0, &[&"status"])["rollouts"][0]["pending_workers"] == json!(["worker-1"]));
        let verdict = cluster.run_json(1, &[&"rollout", &policy, &"--timeout=3"]);
        signal_node(&worker, Signal::CONT);
        assert_eq!((&verdict["base_version"], &verdict["phases"]), (&json!(2), &json!([])));
    });
}

#[test]
fn sweep_and_diff_end_at_their_timeout() {
    let cluster = TestCluster::start();
    let (policy, workers) = (cluster.write_blocking_policy("10.0.0.0/8"), cluster.list_nodes().split_off(3));
    workers.iter().for_each(|worker| signal_node(worker, Signal::STOP));
    let outputs = ["sweep", "diff"].map(|command| cluster.run_command(&[&command, &policy, &"--timeout=1"]));
    let token = cluster.directory.path().join("credentials/admin.token");
    let status = send_request(&cluster.get_node("controller-1"), &token, "POST /v1/sweep", r#"{"timeout": 0.5}"#);
    workers.iter().for_each(|worker| signal_node(worker, Signal::CONT));
    for output in outputs {
        assert_contains(
            output.assert_status(3).stderr,
            "no result within 1s, so the job was cancelled; if `status` shows no fault, use a longer timeout",
        );
    }
    assert_eq!(status, 504);
}

//! Which workers run dry runs and background jobs.

use std::collections::BTreeSet;
use std::time::Duration;

use metaroute_controller::leader::{Input, Request, Response};
use metaroute_protocol::{JobError, JobPriority, VerdictState, WorkerMessage};

use crate::controllers::Cluster;
use crate::fixtures::{create_network, load_policy};

fn start_idle_cluster() -> Cluster {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 4);
    cluster.run_seconds(3);
    cluster
}

/// Runs `count` dry runs at once, checks their routes, and returns the index and the worker of each slice.
fn run_dry_runs(cluster: &mut Cluster, count: usize) -> BTreeSet<(u32, u32)> {
    let expected_digest = cluster.leader.history.verdicts[0].1.report.phases[0].forwarding_digest.clone();
    cluster.leader.sent_jobs.clear();
    cluster.start_client(
        || Request::GetIntent,
        move |cluster, response| {
            let Ok(Response::Intent(intent, _)) = response else { panic!("expected the intent: {response:?}") };
            let (events, assertions) = Default::default();
            let plan = intent.plan_dry_run(intent.policy.clone(), events, assertions, &Default::default(), None);
            for (plan, expected_digest) in std::iter::repeat_n((plan, expected_digest), count) {
                let request = Request::RunJob { author: "ada".to_owned(), plan: plan.clone().into() };
                cluster.start_client(
                    move || request.clone(),
                    move |_, response| {
                        let Ok(Response::Job(output)) = response else { panic!("expected an output: {response:?}") };
                        let verdict = plan.build_verdict(Default::default(), output).unwrap();
                        assert_eq!(verdict.state, VerdictState::Passed);
                        assert_eq!(verdict.report.phases[0].forwarding_digest, expected_digest);
                    },
                );
            }
        },
    );
    cluster.wait_for_clients();
    let jobs = cluster.leader.sent_jobs.iter().filter(|(_, request)| request.priority == JobPriority::Verdict);
    jobs.map(|(worker, request)| (request.slice_index, *worker)).collect()
}

#[test]
fn each_slice_always_runs_on_the_same_worker() {
    let mut cluster = start_idle_cluster();
    for count in [1, 10] {
        assert_eq!(run_dry_runs(&mut cluster, count), [(0, 1), (1, 2), (2, 3), (3, 4)].into());
    }
}

#[test]
fn one_substitute_takes_the_slices_of_a_paused_worker() {
    let mut cluster = start_idle_cluster();
    cluster.pause_worker(2);
    assert_eq!(run_dry_runs(&mut cluster, 10), [(0, 1), (1, 2), (1, 3), (2, 3), (3, 4)].into());
}

#[test]
fn background_jobs_wait_a_minute_for_a_queued_rollout() {
    let mut cluster = start_idle_cluster();
    // The rollout waits for the paused worker, and a new leader has every base to recheck.
    cluster.pause_worker(2);
    cluster.start_rollout(&load_policy("delay-first"), None, 300.0);
    cluster.run_seconds(1);
    cluster.depose_leader(Duration::ZERO);
    cluster.elect_leader();
    cluster.leader.sent_jobs.clear();
    for (second_count, is_expected) in [(50, false), (20, true)] {
        cluster.run_seconds(second_count);
        let mut priorities = cluster.leader.sent_jobs.iter().map(|(_, request)| request.priority);
        assert_eq!(priorities.any(|priority| priority == JobPriority::Background), is_expected);
    }
}

#[test]
fn status_shows_a_failed_recheck() {
    let mut cluster = start_idle_cluster();
    cluster.leader.sent_jobs.clear();
    cluster.depose_leader(Duration::ZERO);
    cluster.elect_leader();
    let find_recheck = |cluster: &Cluster| {
        let jobs = cluster.leader.sent_jobs.iter();
        let mut jobs = jobs.filter(|(worker, request)| (*worker, request.priority) == (1, JobPriority::Background));
        jobs.nth(1).map(|(_, request)| request.id)
    };
    for _ in 0..500 {
        if find_recheck(&cluster).is_none() {
            cluster.run_for(Duration::from_millis(10));
        }
    }
    let result = Err(JobError::Mismatch("a route differs".to_owned()));
    let message = WorkerMessage::JobResult { id: find_recheck(&cluster).unwrap(), result };
    cluster.drive_leader(cluster.leader.term, Some(Input::Worker(1, message)));
    cluster.start_client(
        || Request::GetStatus,
        |_, response| {
            let Ok(Response::Status(status)) = response else { panic!("expected a status: {response:?}") };
            let errors = status.nodes.into_iter().filter_map(|node| node.error).collect::<Vec<_>>();
            assert_eq!(errors, ["the recheck of version 1 failed: a route differs"]);
        },
    );
    cluster.wait_for_clients();
}

//! Which workers run dry runs and background jobs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use metaroute_analysis::{RECHECK_PART_COUNT, Retention, SliceTimings};
use metaroute_controller::leader::{Input, Request, Response};
use metaroute_protocol::{JobError, JobPriority, VerdictState, WorkerId, WorkerMessage};

use crate::controllers::Cluster;
use crate::fixtures::{create_network, load_policy};

fn start_cluster(worker_count: u32) -> Cluster {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), worker_count);
    cluster.run_seconds(3);
    cluster
}

fn start_idle_cluster() -> Cluster {
    start_cluster(4)
}

fn fetch_intent(cluster: &mut Cluster) -> Response {
    let (sender, responses) = std::sync::mpsc::channel();
    cluster.start_client(|| Request::GetIntent, move |_, response| sender.send(response).unwrap());
    cluster.run_for(Duration::from_millis(200));
    responses.try_recv().unwrap().unwrap()
}

/// Runs `count` dry runs of different authors at once, checks their routes, and returns the timings of the slowest.
fn run_dry_runs(cluster: &mut Cluster, count: usize) -> SliceTimings {
    let expected_digest = cluster.leader.history.verdicts.last().unwrap().1.report.phases[0].forwarding_digest.clone();
    cluster.leader.sent_jobs.clear();
    let Response::Intent(intent, _) = fetch_intent(cluster) else { panic!("expected the intent") };
    let (events, assertions) = Default::default();
    let plan = intent.plan_dry_run(intent.policy.clone(), events, assertions, &Default::default(), None);
    let timings = Rc::new(RefCell::new(Vec::new()));
    for (index, (plan, expected_digest)) in std::iter::repeat_n((plan, expected_digest), count).enumerate() {
        let request = Request::RunJob { author: index.to_string(), plan: plan.clone().into() };
        let timings = timings.clone();
        cluster.start_client(
            move || request.clone(),
            move |_, response| {
                let Ok(Response::Job(output)) = response else { panic!("expected an output: {response:?}") };
                timings.borrow_mut().extend(output.slice_timings().cloned());
                let verdict = plan.build_verdict(Default::default(), output).unwrap();
                assert_eq!(verdict.state, VerdictState::Passed);
                assert_eq!(verdict.report.phases[0].forwarding_digest, expected_digest);
            },
        );
    }
    cluster.wait_for_clients();
    timings.take().into_iter().max_by(|left, right| left.all_seconds.total_cmp(&right.all_seconds)).unwrap()
}

/// Returns the slices that each worker was sent with `priority`.
fn list_sent_slices(cluster: &Cluster, priority: JobPriority) -> BTreeMap<WorkerId, BTreeSet<u32>> {
    let mut slices = BTreeMap::<_, BTreeSet<_>>::new();
    for (worker, request) in cluster.leader.sent_jobs.iter().filter(|(_, request)| request.priority == priority) {
        slices.entry(*worker).or_default().extend(request.slices.indexes());
    }
    slices
}

fn count_sent_slices(cluster: &Cluster) -> Vec<(WorkerId, usize)> {
    let slices = list_sent_slices(cluster, JobPriority::Verdict);
    slices.into_iter().map(|(worker, slices)| (worker, slices.len())).collect()
}

#[test]
fn each_worker_runs_the_same_interleaved_slices_under_any_leader() {
    let mut cluster = start_idle_cluster();
    let expected = BTreeMap::from_iter((1..=4).map(|worker| (WorkerId(worker), (worker - 1..32).step_by(4).collect())));
    for count in [1, 10] {
        assert_eq!(run_dry_runs(&mut cluster, count).repeated_count, 0);
        assert_eq!(list_sent_slices(&cluster, JobPriority::Verdict), expected);
        cluster.depose_leader(Duration::ZERO);
        cluster.elect_leader();
        cluster.run_seconds(2);
    }
}

#[test]
fn the_slices_of_a_lost_worker_go_to_those_that_cache_them() {
    for fail_worker in [Cluster::pause_worker, Cluster::kill_worker] {
        let mut cluster = start_cluster(8);
        let cached = list_sent_slices(&cluster, JobPriority::Background);
        fail_worker(&mut cluster, WorkerId(2));
        // Without the fault, the burst takes 2 s.
        assert!(run_dry_runs(&mut cluster, 20).all_seconds < 3.0);
        let sent = list_sent_slices(&cluster, JobPriority::Verdict);
        assert!(sent.iter().all(|(worker, slices)| slices.is_subset(&cached[worker])), "{sent:?}");
        // The two other holders of the lost share, whose first slice is 1, each get half of its 20 tasks.
        let mut task_counts = BTreeMap::<_, usize>::new();
        for (worker, request) in cluster.leader.sent_jobs.iter().filter(|(worker, _)| *worker != WorkerId(2)) {
            if request.priority == JobPriority::Verdict && request.slices.indexes().contains(&1) {
                *task_counts.entry(worker).or_default() += 1;
            }
        }
        let is_even = task_counts.values().all(|count| (9..=11).contains(count));
        assert!(task_counts.len() == 2 && is_even, "{task_counts:?}");
    }
}

#[test]
fn a_very_slow_worker_delays_no_burst_and_a_verdict_by_one_task() {
    let mut cluster = start_cluster(8);
    cluster.slowdowns.insert(WorkerId(3), 6.0);
    // That worker alone would need 12 s, and 0.6 s.
    assert!(run_dry_runs(&mut cluster, 20).all_seconds < 3.0);
    // Its share is late after 0.14 s, and the repetition takes 0.1 s.
    let timings = run_dry_runs(&mut cluster, 1);
    assert!(timings.all_seconds < 0.25 && timings.repeated_count == 1, "{timings:?}");
    cluster.slowdowns.clear();
    assert_eq!(run_dry_runs(&mut cluster, 1).repeated_count, 0);
}

#[test]
fn no_slow_worker_sets_the_pace_beside_a_lost_one() {
    for slow_worker in (1..=8).filter(|&number| number != 2).map(WorkerId) {
        let mut cluster = start_cluster(8);
        cluster.pause_worker(WorkerId(2));
        cluster.slowdowns.insert(slow_worker, 3.0);
        // Without the faults, the burst takes 2 s. The slow worker would need 6 s for its own share. If it is one of the
        // two holders of the lost share, the other one would need 4 s for that share and its own.
        let timings = run_dry_runs(&mut cluster, 20);
        assert!(timings.all_seconds < 4.0, "{slow_worker:?}: {timings:?}");
    }
}

#[test]
fn idle_workers_take_the_queued_tasks_of_a_slower_one() {
    let mut cluster = start_cluster(8);
    cluster.slowdowns.insert(WorkerId(3), 1.7);
    let single = run_dry_runs(&mut cluster, 1);
    assert_eq!(single.last_worker, "worker-3");
    assert!(single.half_seconds < 0.11 && (0.16..0.18).contains(&single.all_seconds), "{single:?}");
    // That worker alone would need 3.4 s, and the others need 2 s.
    let timings = run_dry_runs(&mut cluster, 20);
    assert!(timings.all_seconds < 2.6, "{timings:?}");
}

#[test]
fn a_copy_of_an_earlier_version_takes_no_share_that_is_on_time() {
    let mut cluster = start_cluster(8);
    cluster.slowdowns.insert(WorkerId(3), 1.22);
    cluster.start_rollout(&load_policy("delay-first"), None, 60.0);
    cluster.wait_for_clients();
    for (second_count, has_help) in [(0, false), (10, true)] {
        cluster.run_seconds(second_count);
        run_dry_runs(&mut cluster, 7);
        assert_eq!(count_sent_slices(&cluster).iter().any(|&(_, count)| count > 8), has_help);
    }
}

#[test]
fn an_optional_repetition_delays_no_other_verdict() {
    let mut cluster = start_idle_cluster();
    cluster.stalled_workers.insert(WorkerId(2));
    cluster.slice_milliseconds = 500;
    let Response::Intent(intent, _) = fetch_intent(&mut cluster) else { panic!("expected the intent") };
    let plan =
        intent.plan_dry_run(intent.policy.clone(), Default::default(), Default::default(), &Default::default(), None);
    cluster.start_client(move || Request::RunJob { author: "ada".to_owned(), plan: plan.clone().into() }, |_, _| ());
    // The shares take 4 s, and the repetitions run from 5.1 s until at least 6.1 s.
    cluster.run_for(Duration::from_millis(5_300));
    assert!(cluster.started_jobs.iter().any(|(_, job)| job.priority == JobPriority::Verdict && job.is_idle));
    cluster.slice_milliseconds = 10;
    assert!(run_dry_runs(&mut cluster, 1).half_seconds < 0.11);
}

#[test]
fn a_restarted_worker_gets_no_slices_until_it_has_converged_its_bases() {
    let mut cluster = start_idle_cluster();
    cluster.slowdowns.insert(WorkerId(2), 50.0);
    cluster.start_worker(WorkerId(2));
    cluster.run_seconds(3);
    run_dry_runs(&mut cluster, 1);
    assert!(count_sent_slices(&cluster).iter().all(|&(worker, _)| worker != WorkerId(2)));
    cluster.slowdowns.clear();
    cluster.run_seconds(10);
    run_dry_runs(&mut cluster, 1);
    assert!(count_sent_slices(&cluster).contains(&(WorkerId(2), 8)));
}

#[test]
fn a_verdict_survives_a_stalled_worker_whose_substitute_stalls_too() {
    let mut cluster = start_idle_cluster();
    cluster.stalled_workers.extend([2, 3].map(WorkerId));
    assert!(run_dry_runs(&mut cluster, 1).all_seconds < 5.0);
}

#[test]
fn several_owners_of_a_share_divide_a_burst_and_a_wide_edit() {
    // The network is too small for more than 8 shares.
    let mut cluster = start_cluster(40);
    let timings = run_dry_runs(&mut cluster, 20);
    assert!(timings.worker_count == 8 && timings.all_seconds < 0.5, "{timings:?}");
    cluster.slice_milliseconds = 500;
    // One owner would need 4 s.
    assert!(run_dry_runs(&mut cluster, 1).all_seconds < 1.5);
}

#[test]
fn a_share_goes_to_an_owner_that_is_not_slow() {
    let mut cluster = start_cluster(40);
    cluster.slowdowns.insert(WorkerId(1), 6.0);
    cluster.core_percents.insert(WorkerId(1), 16);
    cluster.run_seconds(2);
    let timings = run_dry_runs(&mut cluster, 1);
    assert!(timings.all_seconds < 0.11 && timings.repeated_count == 0, "{timings:?}");
}

#[test]
fn rechecks_follow_each_other_until_they_have_covered_every_route() {
    let mut cluster = start_idle_cluster();
    cluster.run_seconds(20 * 60);
    let jobs = cluster.leader.sent_jobs.iter().filter(|(worker, request)| *worker == WorkerId(1) && request.is_idle);
    let rechecks = jobs.filter(|(_, request)| request.retention != Retention::Exclusive);
    assert_eq!(rechecks.count(), RECHECK_PART_COUNT as usize);
}

#[test]
fn background_jobs_wait_a_minute_for_a_queued_rollout() {
    let mut cluster = start_idle_cluster();
    // The rollout waits for the paused worker, and a new leader has every base to recheck.
    cluster.pause_worker(WorkerId(2));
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
        let mut jobs =
            jobs.filter(|(worker, request)| (*worker, request.priority) == (WorkerId(1), JobPriority::Background));
        jobs.nth(2).map(|(_, request)| request.id)
    };
    for _ in 0..500 {
        if find_recheck(&cluster).is_none() {
            cluster.run_for(Duration::from_millis(10));
        }
    }
    let result = Err(JobError::Mismatch("a route differs".to_owned()));
    let message = WorkerMessage::JobResult { id: find_recheck(&cluster).unwrap(), result };
    cluster.drive_leader(cluster.leader.term, Some(Input::Worker(WorkerId(1), message)));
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

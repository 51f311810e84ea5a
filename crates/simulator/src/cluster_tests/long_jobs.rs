//! Verdicts beside dry runs that take an hour.

use std::collections::BTreeSet;
use std::time::Duration;

use metaroute_analysis::Overrides;
use metaroute_controller::leader::{Request, Response};
use metaroute_protocol::{JobPriority, WorkerId};

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

fn start_busy_cluster(long_job_count: usize) -> Cluster {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 4);
    cluster.run_seconds(3);
    cluster.started_jobs.clear();
    (0..long_job_count).for_each(|_| start_dry_run(&mut cluster, "ada", &[1, 2, 3, 4]));
    cluster.run_seconds(5);
    cluster
}

fn start_dry_run(cluster: &mut Cluster, author: &'static str, slow_workers: &'static [u32]) {
    let start_job = move |cluster: &mut Cluster, response| {
        let Ok(Response::Intent(intent, _)) = response else { panic!("expected the intent: {response:?}") };
        let overrides = Overrides::from_allow_loss(!slow_workers.is_empty());
        let plan = intent.plan_dry_run(intent.policy.clone(), Default::default(), Default::default(), &overrides, None);
        cluster.long_jobs.extend(slow_workers.iter().map(|&worker| (WorkerId(worker), plan.encoded_job.clone())));
        let request = Request::RunJob { author: author.to_owned(), plan: plan.into() };
        cluster.start_client(move || request.clone(), |_, response| _ = response.unwrap());
    };
    cluster.start_client(|| Request::GetIntent, start_job);
}

#[test]
fn a_small_verdict_overtakes_long_ones() {
    for (long_job_count, author) in [(3, "ada"), (20, "grace")] {
        let mut cluster = start_busy_cluster(long_job_count);
        start_dry_run(&mut cluster, author, &[]);
        cluster.run_for(Duration::from_millis(300));
        assert_eq!(cluster.leader.count_clients(), long_job_count);
    }
}

#[test]
fn jobs_stop_with_their_clients_even_if_the_cancellation_is_lost() {
    let mut cluster = start_busy_cluster(1);
    assert_eq!(cluster.count_running_tasks(), 4);
    cluster.partition_nodes(Controllers::CONTROLLER_NUMBERS, &[2]);
    cluster.cancel_requests();
    cluster.run_for(Duration::from_millis(10));
    assert_eq!(cluster.count_running_tasks(), 1);
    cluster.cuts.clear();
    cluster.run_seconds(2);
    assert_eq!(cluster.count_running_tasks(), 0);
}

#[test]
fn a_silence_of_all_workers_restarts_no_job() {
    let mut cluster = start_busy_cluster(1);
    cluster.partition_nodes(Controllers::CONTROLLER_NUMBERS, &[1, 2, 3, 4]);
    cluster.run_seconds(10);
    cluster.cuts.clear();
    cluster.run_seconds(5);
    let mut starts = BTreeSet::new();
    assert!(cluster.started_jobs.iter().all(|(worker, job)| starts.insert((worker, &job.slices))));
    assert_eq!(cluster.count_running_tasks(), starts.len());
}

#[test]
fn other_workers_finish_a_share_that_takes_an_hour_on_its_owner() {
    let mut cluster = start_busy_cluster(0);
    start_dry_run(&mut cluster, "ada", &[2]);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!((cluster.leader.count_clients(), cluster.count_running_tasks()), (0, 0));
    // Only the 8 slices of worker 2 run twice.
    let jobs = cluster.started_jobs.iter().filter(|(_, job)| job.priority == JobPriority::Verdict);
    assert_eq!(jobs.map(|(_, job)| job.slices.indexes().len()).sum::<usize>(), 4 * 8 + 8);
}

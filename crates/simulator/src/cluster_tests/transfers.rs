//! Large policies on links of limited bandwidth.

use std::time::Duration;

use metaroute_policy::{Policy, Sources, compile};
use metaroute_protocol::{JobPriority, VerdictState, WorkerId};
use rand::Rng;

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::fixtures::create_network;

const WORKER_COUNT: u32 = 15;
const POLICY_LENGTH: usize = 6_000_000;

/// Starts the first rollout. Each node needs 6 s to send one copy of the policy, which exceeds every failure timeout.
fn start_first_rollout(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, Controllers::new(WORKER_COUNT, Default::default()), WORKER_COUNT);
    for node in (1..=WORKER_COUNT).chain(Controllers::CONTROLLER_NUMBERS.iter().copied()) {
        cluster.get_uplink(node).bytes_per_second = Some(1e6);
    }
    cluster.elect_leader();
    cluster.run_seconds(3);
    cluster.start_rollout(&create_large_policy(0), Some(&create_network(80, 60)), 85.0);
    cluster
}

/// The policies differ in their first `changed_length` bytes. They declare external routers, so workers need their sources.
fn create_large_policy(changed_length: usize) -> Policy {
    let format_line =
        |offset| if offset < changed_length { format!("#{offset:x<98}\n") } else { format!("#{offset:y<98}\n") };
    let rules = "external router.name == \"outside\"
        policy hops = distance(max = 99) { originate 0  receive keep  extend add 1 }";
    let text = (0..POLICY_LENGTH).step_by(100).map(format_line).collect::<String>() + rules;
    compile(&Sources::from_text("large.mr", text)).unwrap()
}

/// Waits for the deployment, and returns the bytes that the controllers sent since the last call, in policies.
fn finish_rollout(cluster: &mut Cluster) -> f64 {
    cluster.wait_for_clients();
    let verdict = &cluster.leader.history.verdicts.last().unwrap().1;
    assert_eq!(verdict.state, VerdictState::Deployed, "{:?}", verdict.reason);
    let take_count = |&controller| std::mem::take(&mut cluster.get_uplink(controller).sent_byte_count);
    Controllers::CONTROLLER_NUMBERS.iter().map(take_count).sum::<u64>() as f64 / POLICY_LENGTH as f64
}

#[test]
fn the_leader_sends_a_policy_or_a_large_edit_once_and_no_slice_runs_twice() {
    let mut cluster = start_first_rollout(0);
    let copy_count = finish_rollout(&mut cluster);
    // A relay sends two copies: for the dry run, or for the prepare of the workers that have no slice.
    assert!(copy_count < 1.1 && cluster.now < Duration::from_secs(40), "{copy_count} copies in {:?}", cluster.now);
    assert_eq!(cluster.started_jobs.iter().filter(|(_, job)| job.priority == JobPriority::Verdict).count(), 8);
    assert!(cluster.uplinks.values().all(|uplink| uplink.sent_byte_count < 2 * POLICY_LENGTH as u64 + 500_000));

    // The dry run and the prepare share a patch.
    cluster.start_rollout(&create_large_policy(POLICY_LENGTH / 10), None, 30.0);
    let copy_count = finish_rollout(&mut cluster);
    assert!(copy_count < 0.25, "{copy_count} copies");

    // No worker fetches anything for a small edit of both parts.
    let (mut files, chunk_bytes) = (create_network(80, 60).to_files(), cluster.leader.chunk_byte_count);
    files.links += &format!("{}\n", files.links.lines().last().unwrap());
    cluster.start_rollout(&create_large_policy(POLICY_LENGTH / 10 + 100), Some(&files.parse().unwrap()), 30.0);
    finish_rollout(&mut cluster);
    assert_eq!(cluster.leader.chunk_byte_count, chunk_bytes);
}

#[test]
fn a_transfer_continues_at_a_new_leader() {
    let mut cluster = start_first_rollout(0);
    cluster.run_seconds(4);
    cluster.depose_leader(Duration::ZERO);
    cluster.elect_leader();
    let copy_count = finish_rollout(&mut cluster);
    assert!(copy_count < 1.5, "{copy_count} copies");
}

#[test]
fn only_the_children_of_a_paused_root_ask_the_leader() {
    let mut cluster = start_first_rollout(0);
    cluster.run_seconds(2);
    cluster.pause_worker(WorkerId(1));
    cluster.run_seconds(20);
    cluster.resume_worker(WorkerId(1));
    let copy_count = finish_rollout(&mut cluster);
    assert!(copy_count < 3.1, "{copy_count} copies");
}

#[test]
fn transfers_survive_lost_messages_and_restarts_of_relays() {
    for seed in 0..2 {
        let mut cluster = start_first_rollout(seed);
        cluster.fault_probability = 0.02;
        for _ in 0..4 {
            cluster.run_seconds(3);
            let worker = cluster.rng.random_range(1..=WORKER_COUNT / 2);
            cluster.start_worker(WorkerId(worker));
        }
        cluster.fault_probability = 0.0;
        finish_rollout(&mut cluster);
    }
}

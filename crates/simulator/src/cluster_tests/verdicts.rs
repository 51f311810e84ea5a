//! The outcome of a rollout in specific situations.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use metaroute_controller::leader::{Request, Response};
use metaroute_network::{DestinationId, Event, Network};
use metaroute_protocol::{NodeState, Verdict, VerdictState, WorkerId, encode_value};
use metaroute_testing::compile_policy;

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

fn start_cluster() -> Cluster {
    Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 4)
}

fn run_rollout(cluster: &mut Cluster) -> Verdict {
    cluster.start_rollout(&load_policy("delay-first"), None, 10.0);
    cluster.wait_for_clients();
    cluster.leader.history.verdicts.pop().unwrap().1
}

#[test]
fn a_dry_run_survives_a_paused_worker_and_the_refusal_names_it() {
    let mut cluster = start_cluster();
    cluster.pause_worker(WorkerId(2));
    let verdict = run_rollout(&mut cluster);
    assert_eq!((verdict.state, verdict.report.phases.len()), (VerdictState::Refused, 1));
    assert!(verdict.reason.as_ref().unwrap().contains("cannot reach worker-2"), "{verdict:?}");
}

#[test]
fn a_worker_that_sends_heartbeats_but_finishes_no_job_does_not_block_a_verdict() {
    let mut cluster = start_cluster();
    cluster.stalled_workers.insert(WorkerId(2));
    assert_eq!(run_rollout(&mut cluster).state, VerdictState::Deployed);
}

#[test]
fn a_partition_between_reachable_workers_refuses_a_rollout() {
    let mut cluster = start_cluster();
    cluster.partition_nodes(&[1, 2], &[3, 4]);
    assert!(run_rollout(&mut cluster).reason.unwrap().contains("a partition separates"));
    cluster.check_convergence();
    cluster.cuts.clear();
    assert_eq!(run_rollout(&mut cluster).version, Some(3), "the aborted version's number is not reused");
}

#[test]
fn a_full_disk_refuses_a_rollout_and_keeps_the_old_version_forwarding() {
    let mut cluster = start_cluster();
    cluster.get_disk(WorkerId(3)).is_full = true;
    assert!(run_rollout(&mut cluster).reason.unwrap().contains("worker-3 reports: the disk is full"));
    cluster.check_convergence();
}

#[test]
fn a_skipped_worker_never_forwards_by_the_old_version() {
    let mut cluster = start_cluster();
    cluster.kill_worker(WorkerId(1));
    assert_eq!(run_rollout(&mut cluster).state, VerdictState::Deployed);
    cluster.partition_nodes(&[1], &[Controllers::CONTROLLER_NUMBERS, &[2, 3, 4]].concat());
    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(30);
    cluster.check_active_versions();
    cluster.cuts.clear();
    cluster.check_convergence();
}

#[test]
fn a_partition_after_the_commit_gives_committed_and_completes_by_itself() {
    let mut cluster = start_cluster();
    cluster.start_rollout(&load_policy("delay-first"), None, 10.0);
    while !cluster.stored_versions.iter().any(|&(worker, version, _)| (worker, version) == (WorkerId(4), 2))
        || cluster.get_status(WorkerId(4)).prepared.as_ref().is_none_or(|table| table.convergence.is_none())
    {
        cluster.run_for(Duration::from_micros(100));
    }
    cluster.cuts.extend([Controllers::CONTROLLER_NUMBERS, &[1, 2, 3]].concat().into_iter().map(|sender| (sender, 4)));
    cluster.run_seconds(12);
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Committed);
    assert_eq!(cluster.get_status(WorkerId(4)).active.as_ref().unwrap().version, 1);
    cluster.cuts.clear();
    cluster.check_convergence();
    assert_eq!(cluster.leader.state.deployed_version, 2);
}

#[test]
fn the_state_does_not_grow_with_rollouts_and_injections() {
    let mut cluster = start_cluster();
    let mut network = cluster.leader.get_intent().network;
    let initial_length = encode_value(&cluster.leader.state).len();
    for index in 0..50 {
        let event = Event::Withdraw { prefix: network.get_prefix(DestinationId(index % 20)), router: None };
        network.apply(&event).unwrap();
        cluster.start_injection(false, vec![event]);
        assert_eq!(run_rollout(&mut cluster).state, VerdictState::Deployed);
    }
    assert!(encode_value(&cluster.leader.state).len() < initial_length + 1500);
    assert!(cluster.get_disk(WorkerId(1)).snapshot.blobs.iter().count() <= 20);
    cluster.check_final_audit(&network);
}

#[test]
fn a_burst_does_not_delay_the_dry_run_of_another_author() {
    let (mut cluster, order) = (start_cluster(), Rc::new(RefCell::new(Vec::new())));
    let finished_authors = order.clone();
    cluster.start_client(
        || Request::GetIntent,
        move |cluster, response| {
            let Ok(Response::Intent(intent, _)) = response else { panic!("expected the intent: {response:?}") };
            for author in ["burst"; 20].into_iter().chain(["single"]) {
                let plan = Box::new(intent.plan_dry_run(
                    intent.policy.clone(),
                    Default::default(),
                    Default::default(),
                    &Default::default(),
                    None,
                ));
                let order = order.clone();
                cluster.start_client(
                    move || Request::RunJob { author: author.to_owned(), plan: plan.clone() },
                    move |_, response| order.borrow_mut().push(response.map(|_| author).unwrap()),
                );
            }
        },
    );
    cluster.run_seconds(10);
    let authors = finished_authors.borrow();
    assert!(authors.len() == 21 && authors[..4].contains(&"single"), "{authors:?}");
}

#[test]
fn a_stream_of_events_does_not_starve_a_rollout() {
    let mut cluster = start_cluster();
    for index in 0..240 {
        cluster.schedule_callback(Duration::from_millis(50 * index), |cluster| {
            if cluster.leader.state.deployed_version == 1 {
                cluster.start_injection(false, Vec::new());
            }
        });
    }
    assert_eq!(run_rollout(&mut cluster).state, VerdictState::Deployed);
}

#[test]
fn a_new_leader_suspects_no_healthy_worker() {
    let mut cluster = start_cluster();
    cluster.depose_leader(Duration::ZERO);
    cluster.elect_leader();
    cluster.start_client(
        || Request::GetStatus,
        |_, response| {
            let Ok(Response::Status(status)) = response else { panic!("expected a status: {response:?}") };
            assert_eq!(Vec::from_iter(status.nodes.iter().map(|node| node.state)), [NodeState::Up; 4]);
        },
    );
    cluster.wait_for_clients();
}

#[test]
fn changes_of_leader_do_not_extend_the_timeout_of_a_rollout() {
    let mut cluster = start_cluster();
    cluster.pause_worker(WorkerId(2));
    cluster.start_rollout(&load_policy("delay-first"), None, 20.0);
    for _ in 0..2 {
        cluster.run_seconds(6);
        cluster.depose_leader(Duration::ZERO);
        cluster.elect_leader();
    }
    cluster.run_seconds(7);
    assert_eq!(cluster.leader.state.rollouts.len(), 1);
    cluster.run_seconds(2);
    assert!(cluster.leader.history.verdicts[1].1.reason.as_ref().unwrap().contains("cannot reach worker-2"));
}

#[test]
fn workers_relay_the_first_inventory() {
    // A ring whose unused column makes the inventory large.
    let routers: String = (0..40).map(|index| format!("n{index},{index}{}\n", "x".repeat(10_000))).collect();
    let links: String = (0..40).map(|index| format!("n{index},n{}\n", (index + 1) % 40)).collect();
    let (routers, links) = (format!("name,note\n{routers}"), format!("router,neighbor\n{links}"));
    let network = Network::from_csv(&routers, &links, "prefix,router\n10.0.0.0/8,n0\n").unwrap();
    let policy = compile_policy("policy hops = distance(max = 99) { originate 0  extend add 1 }");
    let cluster = Cluster::deploy_first_version(0, &policy, &network, 20);
    let copy_count = cluster.leader.chunk_byte_count / cluster.leader.get_active().network.inventory.length;
    assert!((1..=10).contains(&copy_count), "the leader sent {copy_count} copies to 20 workers");
}

#[test]
fn a_rollout_is_refused_if_its_last_acknowledgment_is_the_first_input_after_its_timeout() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 1);
    cluster.run_seconds(20);
    cluster.start_rollout(&load_policy("delay-first"), None, 20.0);
    // No message arrives within one step.
    while cluster.get_status(WorkerId(1)).prepared.as_ref().is_none_or(|table| table.convergence.is_none()) {
        cluster.run_for(Duration::from_micros(1));
    }
    // As if another controller had reported a greater age.
    cluster.leader.submission_times.values_mut().for_each(|time| *time = Duration::ZERO);
    cluster.wait_for_clients();
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Refused);
}

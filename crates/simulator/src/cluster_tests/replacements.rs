//! Standbys, and the automatic replacement of hosts.

use std::time::Duration;

use metaroute_controller::leader::{AdminAction, Request, Response};
use metaroute_protocol::{
    FleetStatus, Query, ReadError, VerdictState, WorkerAction, WorkerFault, WorkerId, WorkerRequest,
};
use metaroute_transport::{NodeId, Settings};

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

/// Workers 1 to 5 host routers, and 6 and 7 stand by.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::deploy_with_standbys(0, &load_policy("rasmark"), &create_network(80, 60), (7, 2));
    cluster.run_seconds(2);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
    cluster
}

fn list_hosts(cluster: &Cluster) -> Vec<u32> {
    cluster.leader.state.fleet.hosts.values().map(|host| host.worker.0).collect()
}

fn get_fleet_status(cluster: &mut Cluster) -> FleetStatus {
    let Response::Status(status) = cluster.wait_for_read(Request::GetStatus) else { panic!("expected a status") };
    status.fleet.unwrap()
}

fn isolate_workers(cluster: &mut Cluster, workers: &[u32]) {
    let others = Vec::from_iter((1..=7).filter(|id| !workers.contains(id)));
    cluster.partition_nodes(workers, &[&others, Controllers::CONTROLLER_NUMBERS].concat());
}

/// Returns how long the rollout took.
fn deploy_next_version(cluster: &mut Cluster) -> Duration {
    let start_time = cluster.now;
    cluster.start_rollout(&load_policy("delay-first"), None, 60.0);
    cluster.wait_for_clients();
    let (_, verdict) = cluster.leader.history.verdicts.last().unwrap();
    assert_eq!(verdict.state, VerdictState::Deployed, "{:?}", verdict.reason);
    cluster.now - start_time
}

#[test]
fn a_silent_or_failing_standby_delays_no_rollout() {
    let mut cluster = start_cluster();
    cluster.pause_worker(WorkerId(6));
    cluster.get_disk(WorkerId(7)).is_full = true;
    cluster.run_seconds(6);
    assert!(deploy_next_version(&mut cluster) < Duration::from_secs(2));
    let fleet = get_fleet_status(&mut cluster);
    let faults = Vec::from_iter(fleet.faulty_workers.iter().map(|worker| (worker.id.number, worker.fault)));
    assert_eq!(faults, [(6, WorkerFault::Silent), (7, WorkerFault::Failing)]);
    assert_eq!((fleet.standby_count, fleet.available_standby_count, fleet.rollout_blocker), (2, 0, None));
}

#[test]
fn a_dead_host_is_replaced_after_the_timeout_and_its_queued_dry_run_is_kept() {
    let mut cluster = start_cluster();
    let before = cluster.leader.get_active().clone();
    cluster.kill_worker(WorkerId(2));
    cluster.run_seconds(6);
    cluster.start_rollout(&load_policy("delay-first"), None, 60.0);
    cluster.run_seconds(12);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
    assert!(cluster.get_status(WorkerId(6)).active.is_some(), "the successor has not built its table");
    let blocker = get_fleet_status(&mut cluster).rollout_blocker;
    assert_eq!(blocker.as_deref(), Some("cannot reach worker-2: a standby is taking over"));

    cluster.leader.sent_jobs.clear();
    cluster.run_seconds(4);
    assert_eq!((list_hosts(&cluster), cluster.leader.state.deployed_version), (vec![1, 6, 3, 4, 5], 2));
    assert!(cluster.leader.sent_jobs.iter().all(|(_, job)| job.priority != metaroute_protocol::JobPriority::Verdict));
    let after = cluster.leader.get_active();
    assert_eq!(
        (after.epoch, after.placement),
        (before.epoch, before.placement),
        "other shards would lose their tables"
    );
    cluster.assert_converged();
}

#[test]
fn a_replaced_host_that_returns_during_a_rollout_confirms_nothing_and_stands_by() {
    for (is_suspended, reaches_controllers) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = start_cluster();
        isolate_workers(&mut cluster, &[2]);
        if is_suspended {
            cluster.pause_worker(WorkerId(2));
        }
        deploy_next_version(&mut cluster);
        cluster.resume_worker(WorkerId(2));
        cluster.run_seconds(9);
        let report = cluster.read_component(WorkerId(2), Query::Audit).unwrap();
        assert_eq!((report.version, report.is_version_unconfirmed), (1, true));

        cluster.start_rollout(&load_policy("rasmark"), None, 5.0);
        while cluster.leader.state.get_last_reserved().is_none() {
            cluster.run_for(Duration::from_millis(1));
        }
        cluster.cuts.retain(|(sender, receiver)| !reaches_controllers && sender.max(receiver) > &7);
        cluster.wait_for_clients();
        cluster.run_seconds(2);
        assert_eq!((list_hosts(&cluster), cluster.leader.state.deployed_version), (vec![1, 6, 3, 4, 5], 3));
        assert_eq!(cluster.read_component(WorkerId(2), Query::Audit), Err(ReadError::NotMember(WorkerId(2))));
        assert_eq!(get_fleet_status(&mut cluster).available_standby_count, 1 + usize::from(reaches_controllers));
        cluster.assert_converged();
    }
}

#[test]
fn a_host_that_returns_before_the_move_keeps_its_shard() {
    let mut cluster = start_cluster();
    isolate_workers(&mut cluster, &[2]);
    cluster.run_seconds(17);
    assert!(!cluster.get_status(WorkerId(2)).is_version_confirmed);
    cluster.cuts.clear();
    cluster.run_seconds(30);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
    assert!(cluster.get_status(WorkerId(2)).is_version_confirmed && cluster.get_status(WorkerId(6)).active.is_none());
}

#[test]
fn a_host_that_its_peers_hear_is_not_replaced_and_has_their_lease() {
    let mut cluster = start_cluster();
    cluster.partition_nodes(&[2], Controllers::CONTROLLER_NUMBERS);
    for _ in 0..600 {
        cluster.run_for(Duration::from_millis(100));
        assert!(cluster.get_status(WorkerId(2)).is_version_confirmed);
    }
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
}

#[test]
fn a_partition_moves_nothing_even_while_it_heals() {
    let mut cluster = start_cluster();
    isolate_workers(&mut cluster, &[2, 3, 4]);
    cluster.run_seconds(60);
    assert!(get_fleet_status(&mut cluster).is_partitioned);
    cluster.assert_converged();
    for workers in [&[2, 3][..], &[2], &[]] {
        cluster.cuts.clear();
        isolate_workers(&mut cluster, workers);
        cluster.run_seconds(4);
    }
    cluster.run_seconds(30);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
}

#[test]
fn a_new_leader_waits_for_a_whole_lease_and_a_dead_successor_is_replaced() {
    let mut cluster = start_cluster();
    cluster.kill_worker(WorkerId(2));
    cluster.run_seconds(15);
    cluster.kill_worker(WorkerId(6));
    cluster.depose_leader(Duration::from_secs(10));
    cluster.elect_leader();
    cluster.run_seconds(19);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
    cluster.run_seconds(3);
    assert_eq!(list_hosts(&cluster), [1, 7, 3, 4, 5]);
    cluster.assert_converged();
}

#[test]
fn a_new_leader_prefers_a_standby_that_has_never_been_replaced() {
    let mut cluster = start_cluster();
    cluster.kill_worker(WorkerId(2));
    cluster.run_seconds(25);
    cluster.start_worker(WorkerId(2));
    cluster.depose_leader(Duration::ZERO);
    cluster.elect_leader();
    cluster.run_seconds(5);
    cluster.kill_worker(WorkerId(3));
    cluster.run_seconds(25);
    assert_eq!(list_hosts(&cluster), [1, 6, 7, 4, 5]);
}

#[test]
fn a_host_that_keeps_restarting_is_replaced_unless_most_hosts_do() {
    for (workers, expected) in [(&[2][..], [1, 6, 3, 4, 5]), (&[2, 3, 4], [1, 2, 3, 4, 5])] {
        let mut cluster = start_cluster();
        for _ in 0..10 {
            workers.iter().for_each(|&id| cluster.start_worker(WorkerId(id)));
            cluster.run_seconds(20);
        }
        assert_eq!(list_hosts(&cluster), expected);
        cluster.assert_converged();
    }
}

#[test]
fn slow_hosts_are_replaced_one_at_a_time_by_warm_standbys_and_never_in_a_cycle() {
    let mut cluster = start_cluster();
    cluster.core_percents.extend([(WorkerId(2), 15), (WorkerId(3), 15)]);
    cluster.run_seconds(14);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
    assert!(cluster.get_status(WorkerId(6)).active.is_some() && cluster.get_status(WorkerId(7)).active.is_none());
    cluster.assert_converged();
    cluster.run_seconds(50);
    // The one whose status arrives first goes first.
    let expected = match list_hosts(&cluster)[..] {
        [1, 6, 3, 4, 5] => [1, 6, 7, 4, 5],
        [1, 2, 6, 4, 5] => [1, 7, 6, 4, 5],
        ref hosts => panic!("the hosts are {hosts:?}"),
    };
    cluster.run_seconds(30);
    assert_eq!(list_hosts(&cluster), expected);

    // The fault follows a shard. Only replaced workers stand by.
    cluster.core_percents = [(WorkerId(6), 15)].into();
    cluster.run_seconds(300);
    assert_eq!(list_hosts(&cluster), expected);
    assert_eq!(get_fleet_status(&mut cluster).faulty_workers[0].fault, WorkerFault::Slow);
    cluster.assert_converged();
}

#[test]
fn a_large_cluster_replaces_several_faulty_hosts_in_a_minute() {
    let mut cluster = Cluster::deploy_with_standbys(0, &load_policy("rasmark"), &create_network(80, 60), (36, 4));
    cluster.run_seconds(2);
    let hosts = list_hosts(&cluster);
    assert_eq!(hosts.len(), 32);
    cluster.kill_worker(WorkerId(hosts[0]));
    cluster.run_seconds(25);
    cluster.core_percents.extend(hosts[1..3].iter().map(|&id| (WorkerId(id), 30)));
    // The rate is two a minute, and the dead host counts.
    for (second_count, expected_count) in [(20, 2), (55, 3)] {
        cluster.run_seconds(second_count);
        assert_eq!(get_fleet_status(&mut cluster).replacements.len(), expected_count);
    }
    cluster.assert_converged();
}

#[test]
fn an_overload_of_all_hosts_moves_nothing() {
    let mut cluster = start_cluster();
    cluster.core_percents.extend((1..=5).map(|id| (WorkerId(id), 5 + id as u8)));
    cluster.run_seconds(120);
    assert_eq!(list_hosts(&cluster), [1, 2, 3, 4, 5]);
}

#[test]
fn a_rolling_restart_refuses_no_change_and_moves_nothing() {
    let mut cluster = start_cluster();
    for id in (1..=7).map(WorkerId) {
        cluster.kill_worker(id);
        cluster.start_rollout(&load_policy(["delay-first", "rasmark"][id.index() % 2]), None, 10.0);
        cluster.run_seconds(2);
        cluster.start_worker(id);
        cluster.run_for(Duration::from_millis(20));
    }
    cluster.wait_for_clients();
    assert_eq!((list_hosts(&cluster), cluster.leader.state.deployed_version), (vec![1, 2, 3, 4, 5], 8));
}

#[test]
fn restarts_that_follow_each_convergence_starve_no_rollout() {
    // The leader learns of the end of worker 1 from its lock file, and of that of worker 2 only from the next process.
    for id in [1, 2].map(WorkerId) {
        let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
        let channels = (1..=3).flat_map(|sender| (1..=3).map(move |receiver| (sender, receiver)));
        let peer_channels = channels.filter(|(sender, receiver)| sender != receiver);
        cluster.message_durations.extend(peer_channels.map(|channel| (channel, Duration::from_millis(20))));
        cluster.start_rollout(&load_policy("delay-first"), None, 30.0);
        while cluster.leader.count_clients() > 0 {
            cluster.start_worker(id);
            while cluster.get_status(id).active.as_ref().is_none_or(|table| table.convergence.is_none()) {
                cluster.run_for(Duration::from_millis(1));
            }
        }
        cluster.wait_for_clients();
        assert_eq!(cluster.leader.state.deployed_version, 2, "{:?}", cluster.leader.history.verdicts[1].1.reason);
        cluster.check_convergence();
        assert!(!cluster.leader.state.workers[&id].is_stopped);
    }
}

#[test]
fn a_host_with_a_full_disk_is_replaced() {
    let mut cluster = start_cluster();
    cluster.get_disk(WorkerId(2)).is_full = true;
    deploy_next_version(&mut cluster);
    assert_eq!(get_fleet_status(&mut cluster).replacements[0].fault, WorkerFault::Failing);
    assert_eq!(list_hosts(&cluster), [1, 6, 3, 4, 5]);
}

#[test]
fn an_eviction_moves_the_shard_to_a_standby_and_an_added_worker_takes_its_place() {
    let mut cluster = start_cluster();
    let placement = cluster.leader.get_active().placement;
    cluster.start_worker(WorkerId(8));
    for (id, action) in [
        (2, WorkerAction::Evict),
        (8, WorkerAction::Add { address: "8".to_owned(), api_address: String::new(), is_standby: false }),
    ] {
        let request = WorkerRequest { id: NodeId::worker(id), action, timeout: Default::default() };
        cluster.start_admin_write(AdminAction::ChangeWorker(request));
        cluster.wait_for_clients();
    }
    cluster.run_seconds(2);
    assert_eq!((list_hosts(&cluster), cluster.leader.get_active().placement), (vec![1, 6, 3, 4, 5], placement));
    assert_eq!(get_fleet_status(&mut cluster).available_standby_count, 2);
    cluster.assert_converged();
}

#[test]
fn the_first_rollout_places_no_router_on_a_dead_worker() {
    let mut cluster = Cluster::start(0, Controllers::new(4, Settings { standby_count: 1, ..Settings::default() }), 4);
    cluster.kill_worker(WorkerId(2));
    cluster.elect_leader();
    cluster.run_seconds(2);
    cluster.start_rollout(&load_policy("rasmark"), Some(&create_network(80, 60)), 10.0);
    cluster.wait_for_clients();
    assert_eq!((list_hosts(&cluster), cluster.leader.state.deployed_version), (vec![1, 4, 3], 1));
}

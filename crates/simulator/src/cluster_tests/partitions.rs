//! Rollouts and events while some nodes cannot reach each other.

use metaroute_controller::leader::AdminAction;
use metaroute_network::{Event, RouterId};
use metaroute_protocol::{VerdictState, WorkerAction, WorkerId, WorkerRequest};
use metaroute_transport::NodeId;

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

#[test]
fn a_rollout_that_waits_for_a_partition_delays_no_event() {
    let network = create_network(80, 60);
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &network, 2);
    cluster.partition_nodes(&[1], &[2]);
    cluster.run_seconds(10);
    cluster.start_rollout(&load_policy("delay-first"), None, 600.0);
    for router in (0..3).map(RouterId) {
        cluster.run_seconds(2);
        cluster.start_injection(false, vec![Event::RouterCrash { router: network.get_router_name(router).to_owned() }]);
        cluster.run_seconds(6);
        assert!(!cluster.leader.history.is_injecting, "the crash of router {router} is not stored");
    }
    assert_eq!(cluster.leader.state.rollouts.len(), 1);
}

#[test]
fn a_rollout_skips_a_marked_worker_that_reaches_only_its_peers() {
    for restarts in [false, true] {
        let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
        cluster.partition_nodes(&[3], Controllers::CONTROLLER_NUMBERS);
        cluster.run_seconds(8);
        cluster.leader.history.exempt_workers.insert(WorkerId(3));
        let (action, timeout) = (WorkerAction::MarkStopped, Default::default());
        cluster.start_admin_write(AdminAction::ChangeWorker(WorkerRequest { id: NodeId::worker(3), action, timeout }));
        cluster.wait_for_clients();
        if restarts {
            cluster.start_worker(WorkerId(3));
        }
        cluster.run_seconds(8);
        assert!(!cluster.get_status(WorkerId(3)).is_recovering, "it has the manifest of its peers");
        cluster.start_rollout(&load_policy("delay-first"), None, 20.0);
        cluster.wait_for_clients();
        let verdict = &cluster.leader.history.verdicts[1].1;
        assert_eq!(verdict.state, VerdictState::Deployed, "{:?}", verdict.reason);
        cluster.run_seconds(8);
        assert_eq!(cluster.get_status(WorkerId(3)).active.as_ref().map(|table| table.version), Some(2));
    }
}

#[test]
fn a_stopped_worker_that_started_alone_blocks_no_rollout_when_it_reaches_its_peers() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
    cluster.kill_worker(WorkerId(3));
    cluster.run_seconds(8);
    cluster.partition_nodes(&[3], &[&[1, 2], Controllers::CONTROLLER_NUMBERS].concat());
    // The cut between the other workers keeps the rollout in its prepare.
    cluster.partition_nodes(&[1], &[2]);
    cluster.start_rollout(&load_policy("delay-first"), None, 60.0);
    cluster.start_worker(WorkerId(3));
    cluster.run_seconds(9);
    assert!(cluster.leader.state.workers[&WorkerId(3)].is_stopped && !cluster.get_status(WorkerId(3)).is_recovering);
    cluster.cuts.retain(|&(sender, receiver)| !matches!((sender, receiver), (3, 1 | 2) | (1 | 2, 3)));
    cluster.run_seconds(9);
    let peers = cluster
        .get_status(WorkerId(3))
        .active
        .as_ref()
        .and_then(|table| Some(table.convergence.as_ref()?.peers.clone()));
    assert_eq!((peers, cluster.get_status(WorkerId(3)).is_version_confirmed), (Some(Vec::new()), false));
    cluster.cuts.clear();
    cluster.partition_nodes(&[3], Controllers::CONTROLLER_NUMBERS);
    cluster.wait_for_clients();
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Deployed);
    cluster.run_seconds(9);
    cluster.assert_converged();
}

/// Kills worker 2, whose lock file the controllers cannot inspect, and marks it as stopped.
fn kill_and_mark_worker(cluster: &mut Cluster) {
    cluster.kill_worker(WorkerId(2));
    mark_worker(cluster);
}

/// Waits until worker 2 is unreachable, and marks it as stopped.
fn mark_worker(cluster: &mut Cluster) {
    cluster.run_seconds(8);
    cluster.leader.history.exempt_workers.insert(WorkerId(2));
    let (action, timeout) = (WorkerAction::MarkStopped, Default::default());
    cluster.start_admin_write(AdminAction::ChangeWorker(WorkerRequest { id: NodeId::worker(2), action, timeout }));
    cluster.wait_for_clients();
    cluster.run_seconds(2);
}

/// Starts worker 2 while no worker has a quorum, isolates it, and deploys version 2 without it.
fn start_and_skip_worker(cluster: &mut Cluster) {
    cluster.partition_nodes(&[1, 2, 3], Controllers::CONTROLLER_NUMBERS);
    cluster.run_seconds(8);
    cluster.start_worker(WorkerId(2));
    skip_worker(cluster);
}

/// Waits until its peers have confirmed the version of worker 2, isolates it, and deploys version 2 without it.
fn skip_worker(cluster: &mut Cluster) {
    cluster.run_seconds(9);
    assert!(cluster.get_status(WorkerId(2)).is_version_confirmed, "its peers have heard from a quorum");
    cluster.cuts.clear();
    cluster.partition_nodes(&[2], &[&[1, 3], Controllers::CONTROLLER_NUMBERS].concat());
    cluster.start_rollout(&load_policy("delay-first"), None, 60.0);
    cluster.wait_for_clients();
    assert_eq!(cluster.leader.state.deployed_version, 2);
}

#[test]
fn peers_without_a_quorum_tell_a_worker_of_its_mark() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
    kill_and_mark_worker(&mut cluster);
    start_and_skip_worker(&mut cluster);
    assert!(!cluster.get_status(WorkerId(2)).is_version_confirmed, "worker 2 confirms version 1");
    cluster.run_seconds(9);
    assert!(!cluster.get_status(WorkerId(2)).is_version_confirmed && !cluster.get_status(WorkerId(2)).is_recovering);
}

#[test]
fn a_worker_whose_peers_missed_its_mark_confirms_no_old_version() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
    cluster.partition_nodes(&[1, 3], Controllers::CONTROLLER_NUMBERS);
    kill_and_mark_worker(&mut cluster);
    start_and_skip_worker(&mut cluster);
    assert!(!cluster.get_status(WorkerId(2)).is_version_confirmed, "worker 2 confirms version 1");
}

#[test]
fn a_paused_worker_whose_peers_missed_its_mark_confirms_no_old_version() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
    cluster.partition_nodes(&[1, 2, 3], Controllers::CONTROLLER_NUMBERS);
    cluster.pause_worker(WorkerId(2));
    mark_worker(&mut cluster);
    cluster.resume_worker(WorkerId(2));
    skip_worker(&mut cluster);
    assert!(!cluster.get_status(WorkerId(2)).is_version_confirmed, "worker 2 confirms version 1");
}

#[test]
fn a_peer_without_a_quorum_forgets_the_mark_of_an_admitted_worker() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 3);
    kill_and_mark_worker(&mut cluster);
    cluster.partition_nodes(&[1, 3], Controllers::CONTROLLER_NUMBERS);
    cluster.start_worker(WorkerId(2));
    cluster.run_seconds(9);
    assert!(cluster.get_status(WorkerId(2)).has_quorum);
    cluster.partition_nodes(&[2], Controllers::CONTROLLER_NUMBERS);
    for _ in 0..15 {
        cluster.run_seconds(1);
        assert!(cluster.get_status(WorkerId(2)).is_version_confirmed && !cluster.get_status(WorkerId(2)).is_recovering);
    }
}

#[test]
#[should_panic(expected = "P4: worker 2 forwards by version 1")]
fn the_check_of_active_versions_rejects_a_worker_that_lost_an_acknowledged_version() {
    let mut cluster = Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 2);
    let old_disk = cluster.get_disk(WorkerId(2)).clone();
    cluster.start_rollout(&load_policy("delay-first"), None, 60.0);
    cluster.wait_for_clients();
    cluster.partition_nodes(&[2], &[&[1], Controllers::CONTROLLER_NUMBERS].concat());
    *cluster.get_disk(WorkerId(2)) = old_disk;
    cluster.start_worker(WorkerId(2));
    cluster.run_seconds(9);
    cluster.check_active_versions();
}

//! When a worker may host routes after a restart, a pause or a disk fault.

use std::time::Duration;

use metaroute_protocol::*;
use metaroute_worker::*;

use super::*;

#[test]
fn an_old_disk_without_a_quorum_resumes_the_newest_manifest_of_its_peers() {
    let mut cluster = Cluster::start_converged();
    let old_disk = cluster.get_disk(WorkerId(1)).clone();
    cluster.withdraw_prefix(0);
    cluster.run_seconds(2);
    cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
    *cluster.get_disk(WorkerId(1)) = old_disk;
    cluster.start_worker(WorkerId(1));
    assert_eq!(cluster.read_component(WorkerId(1), Query::Audit), Err(ReadError::Recovering));
    cluster.run_seconds(4);
    cluster.assert_converged();
    let report = cluster.read_component(WorkerId(1), Query::Audit).unwrap();
    assert!(!report.has_quorum && !report.is_version_unconfirmed, "its peers have heard from a quorum");
}

#[test]
fn an_empty_or_outdated_disk_without_a_quorum_is_confirmed_only_while_it_reaches_an_admitted_worker() {
    for is_empty in [true, false] {
        let mut cluster = Cluster::start_converged();
        cluster.kill_worker(WorkerId(1));
        cluster.withdraw_prefix(0);
        cluster.run_seconds(2);
        cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
        (1..=3).map(WorkerId).filter(|_| is_empty).for_each(|worker| *cluster.get_disk(worker) = Disk::default());
        (1..=3).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
        cluster.run_seconds(6);
        cluster.assert_converged();
        assert!((1..=3).map(WorkerId).all(|worker| cluster.get_status(worker).is_version_confirmed));
        // The three must not confirm each other, nor trust the manifest from a peer after a restart.
        cluster.partition_nodes(&[1, 2, 3], &[4]);
        for _ in 0..2 {
            cluster.run_seconds(3);
            for _ in 0..100 {
                assert!(!(1..=3).map(WorkerId).any(|worker| cluster.get_status(worker).is_version_confirmed));
                cluster.run_for(FAILURE_TIMEOUT / 20);
            }
            cluster.assert_converged();
            assert!(cluster.read_component(WorkerId(1), Query::Audit).unwrap().is_version_unconfirmed);
            (1..=3).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
        }
        cluster.cuts.clear();
        cluster.run_seconds(2);
        cluster.assert_converged();
        assert!(cluster.get_status(WorkerId(1)).has_quorum && cluster.get_status(WorkerId(1)).is_version_confirmed);
    }
}

#[test]
fn restarted_workers_are_confirmed_only_while_they_reach_an_admitted_worker() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
    (1..=3).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
    for _ in 0..2 {
        cluster.run_seconds(6);
        assert!((1..=4).map(WorkerId).all(|worker| cluster.get_status(worker).is_version_confirmed));
        // The three keep their routes, but must not confirm each other.
        cluster.partition_nodes(&[1, 2, 3], &[4]);
        cluster.run_for(FAILURE_TIMEOUT * 3 / 4);
        for _ in 0..100 {
            for worker in (1..=4).map(WorkerId) {
                let status = cluster.get_status(worker);
                assert_eq!(
                    (status.is_version_confirmed, status.is_recovering),
                    (worker == WorkerId(4), false),
                    "{worker}"
                );
            }
            cluster.run_for(FAILURE_TIMEOUT / 20);
        }
        cluster.cuts.retain(|&(sender, receiver)| sender == LEADER.0 || receiver == LEADER.0);
    }
}

#[test]
fn workers_that_have_all_restarted_converge_without_a_quorum() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
    (1..=4).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
    cluster.run_seconds(90);
    let report = cluster.read_component(WorkerId(1), Query::Audit).unwrap();
    assert_eq!((report.is_version_unconfirmed, report.has_quorum), (true, false));
    cluster.assert_converged();

    // No routes are dropped when the quorum admits one worker, and then the others.
    for isolated_workers in [&[2, 3, 4][..], &[]] {
        cluster.cuts.clear();
        cluster.partition_nodes(isolated_workers, &[LEADER.0]);
        for _ in 0..300 {
            cluster.run_for(Duration::from_millis(10));
            assert!(!(1..=4).map(WorkerId).any(|worker| cluster.get_status(worker).is_recovering));
        }
        assert!((1..=4).map(WorkerId).all(|worker| cluster.get_status(worker).is_version_confirmed));
        cluster.assert_converged();
    }
}

#[test]
fn stopped_workers_without_a_quorum_converge_on_their_newest_manifest() {
    let mut cluster = Cluster::start_converged();
    cluster.kill_worker(WorkerId(1));
    cluster.withdraw_prefix(0);
    cluster.run_seconds(2);
    cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
    *cluster.get_disk(WorkerId(4)) = Disk::default();
    (2..=4).map(WorkerId).for_each(|worker| cluster.kill_worker(worker));
    for worker in (1..=4).map(WorkerId) {
        cluster.start_worker(worker);
        cluster.run_seconds(9);
    }
    cluster.assert_converged();
    assert!(!(1..=4).map(WorkerId).any(|worker| cluster.get_status(worker).is_version_confirmed));
}

#[test]
fn a_directive_from_before_a_pause_does_not_end_the_recovery() {
    let mut cluster = Cluster::start_converged();
    let directive = cluster.leader.admit_worker(WorkerId(1), cluster.get_status(WorkerId(1)));
    cluster.pause_worker(WorkerId(1));
    cluster.send_input(WorkerId(1), Input::Controller(LEADER, ControllerMessage::Directive(Box::new(directive))));
    cluster.withdraw_prefix(0);
    cluster.run_seconds(10);
    cluster.partition_nodes(&[1], &[LEADER.0, 2, 3, 4]);
    cluster.resume_worker(WorkerId(1));
    assert_eq!(cluster.read_component(WorkerId(1), Query::Audit), Err(ReadError::Recovering));
    cluster.cuts.clear();
    cluster.run_seconds(2);
    cluster.assert_converged();
}

#[test]
fn a_pause_ends_the_confirmation_of_the_version_until_a_peer_renews_it() {
    let mut cluster = Cluster::start_converged();
    cluster.pause_worker(WorkerId(1));
    cluster.run_seconds(10);
    cluster.partition_nodes(&[1], &[LEADER.0, 2, 3, 4]);
    cluster.withdraw_prefix(0);
    cluster.resume_worker(WorkerId(1));
    cluster.run_seconds(10);
    assert!(cluster.read_component(WorkerId(1), Query::Audit).unwrap().is_version_unconfirmed);
    cluster.cuts.clear();
    cluster.partition_nodes(&[1], &[LEADER.0]);
    cluster.run_seconds(10);
    assert!(!cluster.read_component(WorkerId(1), Query::Audit).unwrap().is_version_unconfirmed);
}

#[test]
fn a_worker_without_a_quorum_is_confirmed_once_it_has_converged_with_admitted_peers() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1], &[LEADER.0, 2, 3, 4]);
    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(9);
    cluster.cuts.retain(|&(sender, receiver)| sender == LEADER.0 || receiver == LEADER.0);
    let has_peers = |table: &TableStatus| table.convergence.as_ref().is_some_and(|state| !state.peers.is_empty());
    while !cluster.get_status(WorkerId(1)).active.as_ref().is_some_and(has_peers) {
        cluster.run_for(Duration::from_millis(1));
    }
    assert!(cluster.get_status(WorkerId(1)).is_version_confirmed);
}

#[test]
fn a_worker_whose_compiled_policy_is_of_another_release_recovers_once_it_reaches_the_leader() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1], &[LEADER.0]);
    cluster.kill_worker(WorkerId(1));
    cluster.get_disk(WorkerId(1)).snapshot.state.compiled.clear();
    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(10);
    cluster.assert_serving(&[WorkerId(2), WorkerId(3), WorkerId(4)]);
    cluster.cuts.clear();
    cluster.run_seconds(3);
    cluster.assert_converged();
}

#[test]
fn a_clock_jump_on_every_worker_costs_only_a_recovery() {
    let mut cluster = Cluster::start_converged();
    (1..=4).map(WorkerId).for_each(|worker| cluster.pause_worker(worker));
    cluster.run_seconds(86_400);
    (1..=4).map(WorkerId).for_each(|worker| cluster.resume_worker(worker));
    cluster.run_seconds(1);
    cluster.assert_converged();
    assert_eq!(cluster.get_status(WorkerId(1)).incarnation.wake_count, 1);
}

#[test]
fn a_worker_with_a_full_disk_applies_nothing_and_does_not_block_its_peers() {
    let mut cluster = Cluster::start_converged();
    let stored = cluster.get_status(WorkerId(1)).stored;
    cluster.get_disk(WorkerId(1)).is_full = true;
    cluster.withdraw_prefix(0);
    cluster.run_seconds(2);
    cluster.assert_serving(&[WorkerId(2), WorkerId(3), WorkerId(4)]);
    let status = cluster.get_status(WorkerId(1));
    assert_eq!(
        (status.is_recovering, status.stored, status.error.as_deref()),
        (true, stored, Some("the disk is full"))
    );
    cluster.get_disk(WorkerId(1)).is_full = false;
    cluster.run_seconds(2);
    cluster.assert_converged();
    assert_eq!(cluster.get_status(WorkerId(1)).error, None);
}

#[test]
fn a_download_skips_the_peers_that_a_partition_has_silenced() {
    let mut cluster = Cluster::new(0, load_policy("rasmark"), create_network(80, 60), 5);
    cluster.leader.commit_epoch(|Intent { network, placement, .. }| {
        let owners = Vec::from_iter((0..80).map(|index| metaroute_protocol::ShardId(1 + index % 5)));
        *placement = place_routers(network, 1..=5, &metaroute_protocol::Placement::from_owners(vec![owners]));
    });
    cluster.run_seconds(2);
    assert_eq!(cluster.get_status(WorkerId(5)).connected_peers.len(), 4);
    // Worker 5 learns that every peer has the new version, but none gets its requests.
    cluster.cuts.extend((LEADER.0..=4).map(|receiver| (5, receiver)));
    cluster.leader.propose_version(Intent { policy: load_policy("delay-first"), ..cluster.leader.get_intent() });
    cluster.leader.commit_proposal();
    cluster.run_for(std::time::Duration::from_millis(600));
    assert_eq!(cluster.get_status(WorkerId(5)).stored_version, 1);
    cluster.cuts.clear();
    cluster.partition_nodes(&[LEADER.0, 1, 2, 3], &[4, 5]);
    cluster.run_seconds(3);
    assert_eq!(cluster.get_status(WorkerId(5)).stored_version, 2);
    cluster.run_seconds(3);
    cluster.assert_serving(&[WorkerId(4), WorkerId(5)]);
}

#[test]
fn a_side_that_has_a_manifest_but_not_its_blobs_continues_on_the_stored_one() {
    let mut cluster = Cluster::start_converged();
    let stored = cluster.leader.directive.manifest.clone();
    cluster.partition_nodes(&[LEADER.0, 1], &[2, 3, 4]);
    (3..=4).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
    cluster.withdraw_prefix(0);
    for worker in (2..=4).map(WorkerId) {
        let directive = cluster.leader.admit_worker(worker, cluster.get_status(worker));
        cluster.send_input(worker, Input::Controller(LEADER, ControllerMessage::Directive(Box::new(directive))));
    }
    cluster.run_seconds(6);
    let newest = std::mem::replace(&mut cluster.leader.directive.manifest, stored);
    for _ in 0..2 {
        cluster.assert_serving(&[WorkerId(2), WorkerId(3), WorkerId(4)]);
        cluster.run_seconds(30);
    }
    assert!(!cluster.get_status(WorkerId(4)).has_quorum);
    cluster.leader.directive.manifest = newest;
    cluster.cuts.clear();
    cluster.run_seconds(3);
    cluster.assert_converged();
}

#[test]
fn a_disk_that_was_full_before_a_manifest_arrived_costs_no_routes() {
    let mut cluster = Cluster::start_converged();
    cluster.get_disk(WorkerId(1)).is_full = true;
    cluster.leader.propose_version(cluster.leader.get_intent());
    cluster.send_directive(WorkerId(1));
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.get_status(WorkerId(1)).error.is_some());
    cluster.get_disk(WorkerId(1)).is_full = false;
    cluster.withdraw_prefix(0);
    cluster.send_directive(WorkerId(1));
    for _ in 0..200 {
        cluster.run_for(Duration::from_millis(10));
        assert!(!cluster.get_status(WorkerId(1)).is_recovering);
    }
    cluster.assert_converged();
}

#[test]
fn a_read_waits_until_the_admitted_worker_has_caught_up() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
    (1..=4).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
    cluster.run_seconds(5);
    cluster.withdraw_prefix(0);
    let directive = cluster.leader.admit_worker(WorkerId(1), cluster.get_status(WorkerId(1)));
    cluster.send_input(WorkerId(1), Input::Controller(LEADER, ControllerMessage::Directive(Box::new(directive))));
    assert!(matches!(cluster.read_component(WorkerId(1), Query::Audit), Err(ReadError::NotConverged { .. })));
    assert!(cluster.get_status(WorkerId(1)).has_quorum);

    let request = ReadRequest { query: Query::Audit, min_version: 0, min_epoch: 0, timeout: Duration::from_secs(60) };
    cluster.send_input(WorkerId(1), Input::LocalRead(0, request));
    cluster.run_seconds(1);
    cluster.cuts.clear();
    cluster.run_seconds(30);
    let report = cluster.read_result.take().unwrap().unwrap().report;
    assert_eq!((report.is_version_unconfirmed, report.has_quorum), (false, true));
    assert_eq!(report.epoch, cluster.get_status(WorkerId(1)).active.as_ref().unwrap().epoch);
}

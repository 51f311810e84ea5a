//! A worker continues from the routes that it had before a pause or a restart.

use metaroute_protocol::WorkerId;

use super::*;

const WORKER: WorkerId = WorkerId(2);

/// Returns a cluster whose logs of routes have several updates.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start_converged();
    for index in 0..3 {
        cluster.withdraw_prefix(index);
        cluster.run_seconds(2);
    }
    cluster
}

/// Returns the bytes of advertisements until the cluster has converged after `fault`.
fn count_update_bytes(cluster: &mut Cluster, fault: impl FnOnce(&mut Cluster)) -> usize {
    cluster.update_byte_count = 0;
    fault(cluster);
    cluster.run_seconds(3);
    cluster.assert_converged();
    cluster.update_byte_count
}

#[test]
fn the_return_of_a_paused_or_restarted_worker_sends_no_advertisement() {
    let mut cluster = start_cluster();
    for (start_outage, end_outage) in [
        (Cluster::pause_worker as fn(&mut Cluster, WorkerId), Cluster::resume_worker as fn(&mut Cluster, WorkerId)),
        (Cluster::kill_worker, Cluster::start_worker),
    ] {
        start_outage(&mut cluster, WORKER);
        cluster.run_seconds(10);
        assert_eq!(count_update_bytes(&mut cluster, |cluster| end_outage(cluster, WORKER)), 0);
    }
}

#[test]
fn a_worker_that_has_converged_alone_restarts_with_the_routes_from_before() {
    let mut cluster = start_cluster();
    cluster.partition_nodes(&[WORKER.0], &[1, 3, 4]);
    cluster.run_seconds(10);
    cluster.kill_worker(WORKER);
    cluster.cuts.clear();
    assert_eq!(count_update_bytes(&mut cluster, |cluster| cluster.start_worker(WORKER)), 0);
}

#[test]
fn a_restart_of_all_workers_sends_no_advertisement() {
    let restart_all = |cluster: &mut Cluster| (1..=4).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
    assert_eq!(count_update_bytes(&mut start_cluster(), restart_all), 0);
}

#[test]
fn a_return_costs_only_the_versions_and_events_of_the_outage() {
    let [with_routes, without_routes] = [true, false].map(|has_log| {
        let mut cluster = start_cluster();
        cluster.kill_worker(WORKER);
        cluster.get_disk(WORKER).route_log.retain(|_| has_log);
        cluster.run_seconds(10);
        cluster.leader.propose_version(cluster.leader.get_intent());
        cluster.run_seconds(2);
        cluster.leader.commit_proposal();
        cluster.withdraw_prefix(3);
        cluster.run_seconds(2);
        count_update_bytes(&mut cluster, |cluster| cluster.start_worker(WORKER))
    });
    assert!(10 * with_routes < without_routes, "{with_routes} and {without_routes} bytes");
}

#[test]
fn a_damaged_or_outdated_log_is_ignored() {
    let old_log = Cluster::start_converged().get_disk(WORKER).route_log.clone();
    let mut damaged_log = start_cluster().get_disk(WORKER).route_log.clone();
    damaged_log[100] ^= 1;
    for log in [old_log, damaged_log] {
        let mut cluster = start_cluster();
        cluster.get_disk(WORKER).route_log = log;
        assert!(count_update_bytes(&mut cluster, |cluster| cluster.start_worker(WORKER)) > 0);
    }
}

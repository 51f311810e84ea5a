//! What reads through the leader say about a network with faults.

use std::time::Duration;

use metaroute_api::to_audit_report;
use metaroute_controller::leader::{AdminAction, Request, Response};
use metaroute_network::{DestinationId, Event};
use metaroute_protocol::{
    AuditReport, ConvergenceCause, Query, RETURN_TIMEOUT, Status, VerdictState, WorkerAction, WorkerId, WorkerRequest,
};
use metaroute_transport::NodeId;

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::fixtures::{create_network, load_policy};

fn start_cluster() -> Cluster {
    Cluster::deploy_first_version(0, &load_policy("rasmark"), &create_network(80, 60), 4)
}

fn run_audit(cluster: &mut Cluster) -> AuditReport {
    let response = cluster.wait_for_read(Request::Read { query: Query::Audit, timeout: Duration::from_secs(60) });
    let Response::Read(result) = response else { panic!("expected a report: {response:?}") };
    to_audit_report(result.map(|state| state.local), true).unwrap()
}

fn fetch_status(cluster: &mut Cluster) -> Status {
    let Response::Status(status) = cluster.wait_for_read(Request::GetStatus) else { panic!("expected a status") };
    status
}

/// Lets the network settle, and returns the cause and the route changes of each sample.
fn list_samples(cluster: &mut Cluster) -> Vec<(ConvergenceCause, u64)> {
    cluster.run_seconds(8);
    let Response::Samples(samples) = cluster.wait_for_read(Request::ListSamples) else { panic!("expected samples") };
    samples.iter().map(|sample| (sample.cause, sample.route_change_count)).collect()
}

#[test]
fn audit_and_status_name_dead_workers_and_partitions() {
    let mut cluster = start_cluster();
    assert!(run_audit(&mut cluster).is_complete && fetch_status(&mut cluster).converged);
    cluster.kill_worker(WorkerId(4));
    cluster.partition_nodes(&[1], &[2, 3]);
    cluster.run_seconds(8);
    let (audit, status) = (run_audit(&mut cluster), fetch_status(&mut cluster));
    assert_eq!((audit.is_complete, status.converged, status.is_quiescent), (false, false, true));
    assert_eq!((&audit.outage, Some(audit.phase.routed_count)), (&status.outage, status.routed_count));
    assert_eq!(audit.outage.routers, status.nodes[3].routers);
    assert_eq!(
        (&*audit.outage.workers, &*audit.outage.partitions[0]),
        (&[NodeId::worker(4)][..], &[NodeId::worker(1)][..])
    );
    let is_cut = |ends: &[String; 2]| ends.iter().filter(|end| status.nodes[0].routers.contains(end)).count() == 1;
    assert!(!audit.outage.links.is_empty() && audit.outage.links.iter().all(is_cut));
}

#[test]
fn a_read_does_not_wait_when_every_worker_is_dead() {
    let mut cluster = start_cluster();
    (1..=4).map(WorkerId).for_each(|worker| cluster.kill_worker(worker));
    let (start_time, audit) = (cluster.now, run_audit(&mut cluster));
    assert!(cluster.now < start_time + Duration::from_secs(6));
    assert_eq!((audit.phase.converged, audit.is_complete, audit.outage.routers.len()), (false, false, 80));
    // The leader cannot tell an unreachable worker from a dead one.
    for id in (1..=4).map(NodeId::worker) {
        assert_eq!(fetch_status(&mut cluster).routed_count, None);
        let request = WorkerRequest { id, action: WorkerAction::MarkStopped, timeout: Default::default() };
        cluster.start_admin_write(AdminAction::ChangeWorker(request));
        cluster.wait_for_clients();
    }
    assert_eq!(fetch_status(&mut cluster).routed_count, Some(0));
}

#[test]
fn a_leader_that_is_cut_off_from_all_workers_reports_no_route_counts() {
    let mut cluster = start_cluster();
    cluster.partition_nodes(&[1, 2, 3, 4], Controllers::CONTROLLER_NUMBERS);
    cluster.run_seconds(8);
    let status = fetch_status(&mut cluster);
    assert_eq!((status.routed_count, status.prohibited_count, status.outage.workers.len()), (None, None, 4));
}

#[test]
fn each_convergence_has_one_sample_with_its_cause() {
    use ConvergenceCause::{Events, Failure, Recovery, Rollout};
    let mut cluster = start_cluster();
    cluster.start_rollout(&load_policy("delay-first"), None, 90.0);
    assert!(matches!(list_samples(&mut cluster)[..], [(Rollout, _), (Rollout, _)]));
    cluster.depose_leader(Duration::ZERO);
    cluster.elect_leader();
    assert_eq!(list_samples(&mut cluster), []);
    let (routed_count, prefix) =
        (run_audit(&mut cluster).phase.routed_count, cluster.leader.get_intent().network.get_prefix(DestinationId(0)));
    cluster.start_injection(false, vec![Event::Withdraw { prefix, router: None }]);
    assert_eq!(list_samples(&mut cluster), [(Events, routed_count - run_audit(&mut cluster).phase.routed_count)]);
    cluster.kill_worker(WorkerId(2));
    cluster.run_seconds(8);
    cluster.start_worker(WorkerId(2));
    assert!(matches!(list_samples(&mut cluster)[..], [(Events, _), (Failure, 1..), (Recovery, 1..)]));
}

#[test]
fn a_stopped_worker_that_reaches_only_its_peers_hosts_routes_and_delays_no_rollout() {
    let mut cluster = start_cluster();
    cluster.kill_worker(WorkerId(1));
    cluster.run_seconds(8);
    assert!(cluster.leader.state.workers[&WorkerId(1)].is_stopped);
    cluster.partition_nodes(&[1], Controllers::CONTROLLER_NUMBERS);
    cluster.start_worker(WorkerId(1));
    cluster.check_convergence();
    cluster.start_rollout(&load_policy("delay-first"), None, 3.0);
    cluster.check_convergence();
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Deployed);
    assert!(run_audit(&mut cluster).is_complete);
}

#[test]
fn only_an_audit_waits_for_the_convergence_with_a_returning_worker() {
    let mut cluster = start_cluster();
    cluster.kill_worker(WorkerId(1));
    cluster.run_seconds(8);
    let expected = run_audit(&mut cluster).phase.routed_count;
    // The convergence then takes about 9 s, so it outlasts `RETURN_TIMEOUT`.
    cluster.get_uplink(1).bytes_per_second = Some(1_500.0);
    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(2);
    let start_time = cluster.now;
    let response = cluster.wait_for_read(Request::Read { query: Query::Totals, timeout: Duration::from_secs(60) });
    assert!(cluster.now - start_time < RETURN_TIMEOUT + Duration::from_millis(500));
    let Response::Read(Ok(state)) = response else { panic!("expected a report: {response:?}") };
    assert_eq!(state.local.report.audit.totals.routed_count, expected);
    assert_eq!(state.local.describe_outage().workers, [NodeId::worker(1)]);
    assert!(!cluster.get_status(WorkerId(1)).is_recovering && !fetch_status(&mut cluster).is_quiescent);
    assert!(run_audit(&mut cluster).is_complete);
}

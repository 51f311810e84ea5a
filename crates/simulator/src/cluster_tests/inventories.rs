//! The placement of the routers that a new inventory adds.

use metaroute_controller::leader::AdminAction;
use metaroute_network::Network;
use metaroute_protocol::{VerdictState, WorkerAction, WorkerId, WorkerRequest};
use metaroute_testing::compile_policy;
use metaroute_transport::NodeId;

use crate::cluster::ControlModel;
use crate::controllers::Cluster;

const POLICY: &str = "policy hops = distance(max = 99) { originate 0  extend add 1 }";

fn create_ring(router_count: usize) -> Network {
    let routers = String::from_iter((0..router_count).map(|index| format!("\nr{index}")));
    let links = String::from_iter((0..router_count).map(|index| format!("\nr{index},r{}", (index + 1) % router_count)));
    let destinations = "prefix,router\n10.0.0.0/24,r0";
    Network::from_csv(&format!("name{routers}"), &format!("router,neighbor{links}"), destinations).unwrap()
}

fn count_routers(cluster: &Cluster, worker: WorkerId) -> usize {
    cluster.leader.get_intent().placement.list_routers(worker.to_shard()).count()
}

#[test]
fn a_worker_that_is_marked_as_stopped_while_an_inventory_waits_for_it_gets_no_routers() {
    let mut cluster = Cluster::deploy_first_version(0, &compile_policy(POLICY), &create_ring(12), 3);
    let expected_count = count_routers(&cluster, WorkerId(2));
    cluster.kill_worker(WorkerId(2));
    cluster.run_seconds(8);
    cluster.start_rollout(&compile_policy(POLICY), Some(&create_ring(48)), 60.0);
    cluster.run_seconds(8);
    let (action, timeout) = (WorkerAction::MarkStopped, Default::default());
    cluster.start_admin_write(AdminAction::ChangeWorker(WorkerRequest { id: NodeId::worker(2), action, timeout }));
    cluster.wait_for_clients();
    assert_eq!((cluster.leader.state.deployed_version, count_routers(&cluster, WorkerId(2))), (2, expected_count));
}

#[test]
fn a_new_leader_commits_only_its_own_placement_of_a_reserved_version() {
    let mut cluster = Cluster::deploy_first_version(0, &compile_policy(POLICY), &create_ring(12), 3);
    let old_count = count_routers(&cluster, WorkerId(3));
    cluster.kill_worker(WorkerId(3));
    // The cut keeps the rollout in its prepare.
    cluster.partition_nodes(&[1], &[2]);
    cluster.run_seconds(8);
    cluster.start_rollout(&compile_policy(POLICY), Some(&create_ring(48)), 60.0);
    cluster.run_seconds(8);
    let proposal = cluster.get_disk(WorkerId(1)).snapshot.state.proposal.clone().unwrap();
    cluster.start_worker(WorkerId(3));
    cluster.run_seconds(8);
    assert_eq!(cluster.get_disk(WorkerId(1)).snapshot.state.proposal.as_ref(), Some(&proposal));
    cluster.depose_leader(Default::default());
    cluster.elect_leader();
    cluster.cuts.clear();
    cluster.check_convergence();
    assert_eq!(cluster.leader.history.verdicts[1].1.state, VerdictState::Deployed);
    let active = cluster.leader.get_active();
    assert_eq!((active.version, active.epoch), (proposal.version, proposal.epoch));
    assert!(
        count_routers(&cluster, WorkerId(3)) > old_count,
        "worker 3 was running when the new leader placed routers"
    );
    assert!(cluster.proposal_ids.values().any(|&id| id == active.compute_id()), "the placement was never prepared");
}

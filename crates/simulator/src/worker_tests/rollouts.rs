//! Prepare, abort and activation, and changes of the inventory and the placement.

use metaroute_protocol::*;

use super::*;

/// Proposes `intent`, and asserts that all workers acknowledge it with the right totals.
fn prepare_intent(cluster: &mut Cluster, intent: Intent) {
    let oracle = intent.solve_component(&(1..=4).map(ShardId).collect(), |_, _| true);
    let (version, epoch) = cluster.leader.propose_version(intent);
    cluster.run_seconds(3);
    let tables = (1..=4)
        .map(WorkerId)
        .map(|worker| (worker.to_shard(), cluster.get_status(worker).prepared.as_ref().unwrap()))
        .collect();
    oracle.assert_totals(&merge_tables(&tables, version, epoch).unwrap());
    assert!(cluster.disks.values().all(|disk| disk.snapshot.state.proposal == cluster.leader.directive.proposal));
}

fn prepare_policy(cluster: &mut Cluster, name: &str) {
    prepare_intent(cluster, Intent { policy: load_policy(name), ..cluster.leader.get_intent() });
}

#[test]
fn the_old_version_forwards_until_an_activation_that_recomputes_nothing() {
    let mut cluster = Cluster::start_converged();
    prepare_policy(&mut cluster, "avoid-region");
    cluster.assert_converged();
    let (prepared, message_count) = (cluster.get_status(WorkerId(1)).prepared.clone(), cluster.table_message_count);
    cluster.leader.commit_proposal();
    cluster.run_seconds(2);
    assert_eq!(
        (&cluster.get_status(WorkerId(1)).active, &cluster.get_status(WorkerId(1)).prepared),
        (&prepared, &None)
    );
    assert!(cluster.table_message_count - message_count <= 4 * 3, "one message for each peer");
    cluster.assert_converged();
}

#[test]
fn an_abort_releases_the_table_and_its_blobs() {
    let mut cluster = Cluster::start_converged();
    let mut expected = cluster.get_disk(WorkerId(1)).snapshot.clone();
    expected.state.discarded_version = 2;
    prepare_policy(&mut cluster, "delay-first");
    cluster.leader.directive.proposal = None;
    cluster.run_seconds(2);
    assert_eq!(cluster.get_status(WorkerId(1)).prepared, None);
    assert_eq!(cluster.get_disk(WorkerId(1)).snapshot, expected);
}

#[test]
fn each_side_of_a_partition_after_the_commit_has_one_version() {
    let mut cluster = Cluster::start_converged();
    prepare_policy(&mut cluster, "delay-first");
    cluster.partition_nodes(&[LEADER.0, 1], &[2, 3, 4]);
    cluster.leader.commit_proposal();
    cluster.run_seconds(6);
    cluster.assert_serving(&[WorkerId(1)]);
    assert_eq!(cluster.read_component(WorkerId(3), Query::Audit).unwrap().version, 1);
    // The commit reaches the far side from peer to peer, even a worker that has lost the prepared table.
    cluster.start_worker(WorkerId(3));
    cluster.cuts.retain(|&(sender, receiver)| sender == LEADER.0 || receiver == LEADER.0);
    cluster.run_seconds(5);
    cluster.assert_converged();
}

#[test]
fn a_new_inventory_is_relayed_between_peers() {
    let mut cluster = Cluster::start_converged();
    let network = create_network(60, 30_000);
    let placement = place_routers(&network, 1..=4, &Placement::default());
    prepare_intent(&mut cluster, Intent { policy: load_policy("rasmark"), network, placement });
    cluster.leader.commit_proposal();
    cluster.run_seconds(2);
    assert_eq!(cluster.read_component(WorkerId(1), Query::Totals).unwrap().version, 2);
    let first_chunk = (cluster.leader.get_active().network.inventory, 0);
    let is_request = |message: &&WorkerMessage| matches!(message, WorkerMessage::FetchChunk(request) if (request.blob, request.offset) == first_chunk);
    assert_eq!(cluster.leader.messages.iter().filter(is_request).count(), 1, "{first_chunk:?}");
}

#[test]
fn an_evicted_worker_that_returns_hosts_nothing() {
    let mut cluster = Cluster::start_converged();
    cluster.kill_worker(WorkerId(1));
    cluster.start_worker(WorkerId(5));
    cluster
        .leader
        .commit_epoch(|Intent { network, placement, .. }| *placement = place_routers(network, 2..=5, placement));
    cluster.run_seconds(2);
    cluster.assert_converged();
    cluster.partition_nodes(&[1], &[LEADER.0]);
    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(5);
    cluster.assert_converged();
    assert_eq!(cluster.read_component(WorkerId(1), Query::Audit), Err(ReadError::NotMember(WorkerId(1))));
}

//! Faults between peers, among them those that other routing software has shipped.

use std::time::Duration;

use metaroute_analysis::{Lookup, RouteStatus};
use metaroute_network::DestinationId;
use metaroute_protocol::*;
use metaroute_worker::*;
use rand::Rng;

use super::*;

fn get_view(cluster: &Cluster, worker: WorkerId) -> Option<ViewId> {
    Some(cluster.get_status(worker).active.as_ref()?.convergence.as_ref()?.view)
}

#[test]
fn an_idle_cluster_keeps_its_view_and_sends_only_heartbeats() {
    let mut cluster = Cluster::start_converged();
    let expected = (get_view(&cluster, WorkerId(1)), cluster.table_message_count);
    cluster.run_seconds(120);
    assert_eq!((get_view(&cluster, WorkerId(1)), cluster.table_message_count), expected);
}

#[test]
fn workers_with_many_peers_keep_their_sessions_and_detect_a_pause() {
    let mut cluster = Cluster::new(0, load_policy("rasmark"), create_network(600, 4), 36);
    cluster.leader.commit_epoch(|Intent { network, placement, .. }| {
        let rng = &mut metaroute_testing::create_rng(0);
        *placement = place_routers(
            network,
            1..=36,
            &Placement::from_owners(vec![Vec::from_iter((0..600).map(|_| ShardId(rng.random_range(1..=36))))]),
        );
        assert!(placement.members.values().any(|member| member.neighbors.len() > 32));
    });
    cluster.run_seconds(2);
    let view = get_view(&cluster, WorkerId(1)).unwrap();
    cluster.run_seconds(6);
    assert_eq!(get_view(&cluster, WorkerId(1)), Some(view));
    cluster.pause_worker(WorkerId(2));
    cluster.run_seconds(5);
    cluster.assert_converged();
}

#[test]
fn a_neighbor_that_never_returns_does_not_block_convergence() {
    let mut cluster = Cluster::start_converged();
    cluster.pause_worker(WorkerId(1));
    cluster.withdraw_prefix(0);
    cluster.run_for(FAILURE_TIMEOUT);
    cluster.assert_converged();
}

#[test]
fn a_refused_connection_saves_the_failure_timeout() {
    let mut cluster = Cluster::start_converged();
    cluster.kill_worker(WorkerId(1));
    (2..=4).map(WorkerId).for_each(|worker| cluster.send_input(worker, Input::PeerUnreachable(WorkerId(1))));
    cluster.assert_converged();
}

#[test]
fn a_fast_restart_leaves_no_route_of_the_previous_process() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1], &[LEADER.0]);
    cluster.start_worker(WorkerId(1));
    cluster.run_seconds(1);
    cluster.assert_serving(&[WorkerId(2), WorkerId(3), WorkerId(4)]);
}

#[test]
fn neighbors_that_restart_together_do_not_wait_for_each_other() {
    let mut cluster = Cluster::start_converged();
    cluster.partition_nodes(&[1, 2, 3, 4], &[LEADER.0]);
    (1..=4).map(WorkerId).for_each(|worker| cluster.start_worker(worker));
    cluster.run_seconds(5);
    cluster.assert_converged();
}

#[test]
fn a_fast_flap_leaves_no_orphan_and_changes_no_route() {
    let mut cluster = Cluster::start_converged();
    let expected = cluster.read_component(WorkerId(1), Query::Audit).unwrap().audit.totals;
    for delay in 0..40 {
        cluster.send_input(WorkerId(1), Input::PeerDisconnected(cluster.find_neighbor(WorkerId(1))));
        cluster.run_for(Duration::from_micros(delay * 300));
    }
    assert_eq!(cluster.read_component(WorkerId(1), Query::Audit).unwrap().audit.totals, expected);
    for delay in 0..40 {
        cluster.send_input(WorkerId(1), Input::PeerUnreachable(cluster.find_neighbor(WorkerId(1))));
        cluster.run_for(Duration::from_micros(delay * 300));
    }
    cluster.assert_converged();
}

#[test]
fn a_worker_that_keeps_crashing_does_not_keep_the_others_from_converging() {
    let mut cluster = Cluster::start_converged();
    for channel in (2..=4).flat_map(|sender| (2..=4).map(move |receiver| (sender, receiver))) {
        cluster.message_durations.extend((channel.0 != channel.1).then_some((channel, Duration::from_millis(100))));
    }
    cluster.withdraw_prefix(0);
    (1..=4).map(WorkerId).for_each(|worker| cluster.send_directive(worker));
    let epoch = cluster.leader.get_active().epoch;
    let has_converged = |cluster: &Cluster| {
        cluster.convergences.values().flat_map(|tables| tables.values()).any(|table| table.epoch == epoch)
    };
    for crash_count in 1..=10 {
        cluster.kill_worker(WorkerId(1));
        (2..=4).map(WorkerId).for_each(|worker| cluster.send_input(worker, Input::PeerUnreachable(WorkerId(1))));
        cluster.run_for(Duration::from_millis(1_200));
        assert!(crash_count > 1 || !has_converged(&cluster), "a convergence must outlast the time between restarts");
        cluster.start_worker(WorkerId(1));
        cluster.run_for(Duration::from_millis(300));
    }
    assert!(has_converged(&cluster));
    cluster.message_durations.clear();
    cluster.run_seconds(5);
    cluster.assert_converged();
}

#[test]
fn a_plane_repeats_no_update_when_a_session_between_planes_fails() {
    let count_update_bytes = |failure_count| {
        let mut cluster = Cluster::with_planes(0, (load_policy("rasmark"), create_network(80, 60)), 8, 2);
        cluster.run_seconds(2);
        for channel in (1..=4).flat_map(|sender| (1..=4).map(move |receiver| (sender, receiver))) {
            cluster.message_durations.insert(channel, Duration::from_millis(100));
        }
        let (network, initial_count) = (cluster.leader.get_intent().network, cluster.update_byte_count);
        cluster.withdraw_prefix(Plane { index: 0, count: 2 }.list_destinations(&network)[0].0);
        (1..=8).map(WorkerId).for_each(|worker| cluster.send_directive(worker));
        while cluster.update_byte_count == initial_count {
            cluster.run_for(Duration::from_millis(10));
        }
        for _ in 0..failure_count {
            cluster.send_input(WorkerId(1), Input::PeerUnreachable(WorkerId(5)));
            cluster.run_for(Duration::from_millis(1_200));
        }
        cluster.run_seconds(30);
        cluster.message_durations.clear();
        cluster.assert_converged();
        cluster.update_byte_count - initial_count
    };
    assert_eq!(count_update_bytes(5), count_update_bytes(0));
}

#[test]
fn a_one_way_cut_takes_the_links_down_on_both_ends() {
    let mut cluster = Cluster::start_converged();
    let neighbor = cluster.find_neighbor(WorkerId(1));
    cluster.cuts.insert((1, neighbor.0));
    cluster.run_seconds(5);
    cluster.assert_converged();
    for (worker, peer) in [(WorkerId(1), neighbor), (neighbor, WorkerId(1))] {
        assert_eq!(
            cluster.get_status(worker).active.clone().unwrap().convergence.unwrap().missing_peers,
            [peer.to_shard()]
        );
    }
    let view = get_view(&cluster, WorkerId(1));
    cluster.run_seconds(60);
    assert_eq!(get_view(&cluster, WorkerId(1)), view);
}

#[test]
fn convergence_is_not_reported_while_updates_are_queued() {
    let mut cluster = Cluster::start_converged();
    let routed_count = cluster.read_component(WorkerId(1), Query::Totals).unwrap().audit.totals.routed_count;
    cluster.message_durations.insert((1, cluster.find_neighbor(WorkerId(1)).0), Duration::from_millis(200));
    cluster.withdraw_prefix(0);
    cluster.run_seconds(1);
    assert_eq!(cluster.read_component(WorkerId(4), Query::Audit), Err(ReadError::NotConverged { version: 1 }));
    cluster.run_seconds(60);
    cluster.message_durations.clear();
    cluster.assert_converged();
    let totals = cluster.read_component(WorkerId(1), Query::Totals).unwrap().audit.totals;
    assert_eq!(totals.route_change_count, routed_count - totals.routed_count, "each lost route changes once");
}

#[test]
fn a_peer_that_reads_too_slowly_loses_its_session() {
    let mut cluster = Cluster::start_converged();
    let view = get_view(&cluster, WorkerId(1));
    cluster.message_durations.insert((1, cluster.find_neighbor(WorkerId(1)).0), Duration::from_secs(2));
    cluster.run_seconds(120);
    assert_ne!(get_view(&cluster, WorkerId(1)), view);
    cluster.message_durations.clear();
    cluster.run_seconds(300);
    cluster.assert_converged();
}

#[test]
fn routes_have_the_paths_of_the_oracle() {
    let mut cluster = Cluster::start_converged();
    let intent = cluster.leader.get_intent();
    let lookups = [Lookup::Prefix(intent.network.get_prefix(DestinationId(7))), "203.0.113.0/24".parse().unwrap()];
    let query = Query::Routes(lookups[..1].to_vec(), None);
    intent.assert_report(&cluster.read_component(WorkerId(2), query.clone()).unwrap(), &query);
    let report = cluster.read_component(WorkerId(2), Query::Routes(lookups[1..].to_vec(), None)).unwrap();
    let statuses: Vec<_> = report.list_routes(&intent.network, &lookups[1..]).map(|row| row.status).collect();
    assert_eq!(statuses, vec![RouteStatus::Prohibited; intent.network.router_count()]);
    let result = cluster.read_component(WorkerId(2), Query::Routes(vec![lookups[0]; 60_000], None));
    assert_eq!(result, Err(ReadError::TooLarge { route_count: 4_800_000 }));
}

#[test]
fn hundreds_of_workers_converge_on_both_sides_of_a_partition() {
    let mut cluster = Cluster::new(0, load_policy("rasmark"), create_network(400, 20), 200);
    cluster.run_seconds(1);
    cluster.assert_converged();
    let workers = Vec::from_iter(cluster.list_running().into_iter().map(|id| id.0));
    cluster.partition_nodes(&workers[..70], &workers[70..]);
    cluster.run_seconds(5);
    cluster.assert_converged();
}

#[test]
fn a_healed_partition_goes_back_to_the_earlier_routes_unless_events_have_changed_them() {
    let count_bytes_of_heal = |has_event: bool| {
        let mut cluster = Cluster::start_converged();
        cluster.partition_nodes(&[1, 2], &[3, 4]);
        cluster.run_seconds(5);
        if has_event {
            cluster.withdraw_prefix(0);
        }
        cluster.run_seconds(2);
        cluster.assert_converged();
        cluster.update_byte_count = 0;
        // The sessions do not return at the same time.
        cluster.cuts.retain(|&(sender, receiver)| sender == 4 || receiver == 4);
        cluster.run_seconds(2);
        cluster.cuts.clear();
        cluster.run_seconds(2);
        cluster.assert_converged();
        cluster.update_byte_count
    };
    assert_eq!(count_bytes_of_heal(false), 0);
    assert_ne!(count_bytes_of_heal(true), 0);
}

#[test]
fn updates_that_occupy_an_uplink_for_longer_than_the_failure_timeout_end_no_session() {
    let mut cluster = Cluster::new(0, load_policy("rasmark"), create_network(200, 2_000), 2);
    cluster.run_seconds(2);
    let first_view = get_view(&cluster, WorkerId(1)).unwrap();
    cluster.get_uplink(1).bytes_per_second = Some(30e3);
    cluster.leader.commit_epoch(|Intent { network, placement, .. }| {
        *placement = place_routers(
            network,
            1..=2,
            &Placement::from_owners(vec![Vec::from_iter((0..200).map(|router| ShardId(1 + router % 2)))]),
        );
    });
    cluster.run_for(2 * FAILURE_TIMEOUT);
    assert_eq!(get_view(&cluster, WorkerId(1)), None, "the uplink must be too slow to finish");
    cluster.run_seconds(300);
    cluster.assert_converged();
    assert_eq!(get_view(&cluster, WorkerId(1)).unwrap().counter, first_view.counter + 1);
}

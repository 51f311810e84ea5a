//! Random policies, networks and faults. `METAROUTE_SEED_COUNT` sets the number of runs.

use metaroute_protocol::{ControllerMessage, Query, ReadRequest, WorkerId, WorkerMessage};
use metaroute_testing::{RandomCase, for_each_seed};
use rand::Rng;

use super::*;

fn inject_fault(cluster: &mut Cluster, case: &mut RandomCase, worker_count: u32) {
    let (worker, other) =
        (WorkerId(cluster.rng.random_range(1..=worker_count)), cluster.rng.random_range(0..=worker_count));
    match cluster.rng.random_range(0..18) {
        0 => cluster.kill_worker(worker),
        1 => cluster.start_worker(worker),
        2 => {
            // The routes are not synchronized, so any end of their log may be lost.
            let length = cluster.get_disk(worker).route_log.len();
            let length = cluster.rng.random_range(0..=length);
            cluster.get_disk(worker).route_log.truncate(length);
            cluster.start_worker(worker);
        }
        3 => {
            *cluster.get_disk(worker) = Disk::default();
            cluster.start_worker(worker);
        }
        4 => cluster.pause_worker(worker),
        5 => cluster.resume_worker(worker),
        6 => _ = cluster.cuts.insert((other, worker.0)),
        7 => cluster.cuts.clear(),
        8 => cluster.get_disk(worker).is_full ^= true,
        9 => {
            case.replace_policy();
            cluster.leader.propose_version(Intent { policy: case.policy.clone(), ..cluster.leader.get_intent() });
            run_random_duration(cluster);
            cluster.leader.commit_proposal();
        }
        10 => cluster.leader.commit_epoch(|Intent { network, placement, .. }| {
            let workers = (1..=worker_count).filter(|&id| id != other || id == worker.0);
            *placement = place_routers(network, workers, placement);
        }),
        14 => {
            let (first, second): (Vec<_>, Vec<_>) = (LEADER.0..=worker_count).partition(|_| cluster.rng.random());
            cluster.partition_nodes(&first, &second);
        }
        15 => {
            // The worker learns of new events, and loses the leader before it can fetch them.
            case.apply_random_events();
            cluster.leader.commit_epoch(|intent| intent.network = case.network.clone());
            cluster.send_directive(worker);
            cluster.partition_nodes(&[LEADER.0], &[worker.0]);
        }
        16 | 17 => read_during_events(cluster, case, worker, worker_count),
        choice => {
            if choice == 11 {
                case.reset_events()
            } else {
                case.apply_random_events()
            }
            cluster.leader.commit_epoch(|intent| intent.network = case.network.clone());
        }
    }
}

/// Sends reads to `reader`, and further events, in the middle of the rounds. A view that finishes while events are
/// deferred is in no status, so only the results of these reads show its routes.
fn read_during_events(cluster: &mut Cluster, case: &mut RandomCase, reader: WorkerId, worker_count: u32) {
    for _ in 0..5 {
        case.apply_random_events();
        cluster.leader.commit_epoch(|intent| intent.network = case.network.clone());
        (1..=worker_count).map(WorkerId).for_each(|worker| cluster.send_directive(worker));
        let duration = cluster.draw_duration(0.02);
        cluster.run_for(duration);
        let request = ReadRequest { query: Query::Audit, min_version: 0, min_epoch: 0, timeout: FAILURE_TIMEOUT };
        cluster.send_to_worker(LEADER, reader, &ControllerMessage::Read { id: 0, request });
    }
    for message in std::mem::take(&mut cluster.leader.messages) {
        if let WorkerMessage::ReadResult { result: Ok(report), .. } = message {
            cluster.intents[&(report.version, report.epoch)].assert_report(&report, &Query::Audit);
        }
    }
}

fn run_random_duration(cluster: &mut Cluster) {
    let duration = cluster.draw_duration(10.0);
    cluster.run_for(duration);
}

/// Asserts that each side has converged by itself: on the committed configuration if it reaches the leader, and
/// otherwise on one that all its workers have stored.
fn assert_sides_converged(cluster: &mut Cluster) {
    let mut serving = cluster.list_running();
    serving.retain(|&worker| {
        let stored = &cluster.disks[&worker].snapshot.state;
        let has_leader = !cluster.cuts.contains(&(LEADER.0, worker.0)) && !cluster.cuts.contains(&(worker.0, LEADER.0));
        assert!(!has_leader || stored.manifest == cluster.leader.directive.manifest, "worker {worker} lags");
        has_leader || stored.manifest.is_some()
    });
    cluster.assert_components(&serving, |cluster, worker| {
        let state = &cluster.disks[&worker].snapshot.state;
        let (active, roster) = (state.get_active().unwrap(), state.roster.as_deref().unwrap());
        (active.clone(), cluster.intents[&(active.version, active.epoch)].clone(), roster.clone())
    });
}

#[test]
fn every_component_converges_to_the_oracle_after_random_faults() {
    run_random_faults(|case| (case.rng.random_range(1..=7), 1));
}

#[test]
fn every_plane_converges_to_the_oracle_after_random_faults() {
    run_random_faults(|case| (case.rng.random_range(3..=10), case.rng.random_range(2..=3)));
}

/// `draw_counts` returns the number of workers and the number of planes.
fn run_random_faults(draw_counts: fn(&mut RandomCase) -> (u32, u32)) {
    for_each_seed(150, |seed| {
        let mut case = RandomCase::new(seed);
        let (worker_count, plane_count) = draw_counts(&mut case);
        let mut cluster =
            Cluster::with_planes(seed, (case.policy.clone(), case.network.clone()), worker_count, plane_count);
        for _ in 0..3 {
            cluster.fault_probability = [0.0, 0.003, 0.05][cluster.rng.random_range(0..3)];
            for _ in 0..cluster.rng.random_range(1..10) {
                run_random_duration(&mut cluster);
                inject_fault(&mut cluster, &mut case, worker_count);
            }
            // Crashes, pauses and cuts stay.
            cluster.fault_probability = 0.0;
            cluster.disks.values_mut().for_each(|disk| disk.is_full = false);
            cluster.run_seconds(8);
            assert_sides_converged(&mut cluster);
            cluster.cuts.retain(|&(sender, receiver)| sender != LEADER.0 && receiver != LEADER.0);
            cluster.run_seconds(8);
            cluster.assert_converged();
        }
    });
}

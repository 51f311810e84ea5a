//! Random requests under random faults. `METAROUTE_SEED_COUNT` sets the number of runs.

use std::num::NonZeroU32;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use metaroute_controller::leader::AdminAction;
use metaroute_protocol::{WorkerAction, WorkerId, WorkerRequest};
use metaroute_testing::{RandomCase, compile_policy, for_each_seed};
use metaroute_transport::{NodeId, Settings};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::cluster::{ControlModel, Disk, FAILURE_TIMEOUT};
use crate::controllers::{Cluster, Controllers};

const UNSAFE_POLICY: &str = include_str!("../../../../examples/policies/rejected/no-hop-count.mr");

pub(super) struct Scenario {
    pub(super) cluster: Cluster,
    case: RandomCase,
    /// The last one is not a member at first.
    pub(super) workers: Vec<WorkerId>,
    /// A copy of a disk at version 1.
    old_disk: Disk,
}

impl Scenario {
    pub(super) fn new(seed: u64, standby_count: u32) -> Self {
        Self::with_settings(seed, Settings { standby_count, ..Settings::default() })
    }

    fn with_settings(seed: u64, settings: Settings) -> Self {
        let mut case = RandomCase::new(seed);
        let worker_count =
            case.rng.random_range(1..=5) + settings.standby_count + settings.plane_count.map_or(0, u32::from);
        let mut cluster = Cluster::deploy_with_settings(seed, &case.policy, &case.network, (worker_count, settings));
        cluster.start_worker(WorkerId(worker_count + 1));
        let old_disk = cluster.get_disk(WorkerId(1)).clone();
        Self { cluster, case, workers: (1..=worker_count + 1).map(WorkerId).collect(), old_disk }
    }

    fn draw_worker(&mut self) -> WorkerId {
        *self.workers.choose(&mut self.cluster.rng).unwrap()
    }

    pub(super) fn start_request(&mut self) {
        let (worker, Self { cluster, case, .. }) = (self.draw_worker(), &mut *self);
        cluster.leader.kills_leader_after_commit = cluster.rng.random_bool(0.2);
        for _ in 0..cluster.rng.random_range(0..3) {
            cluster.start_random_admin_write();
        }
        match cluster.rng.random_range(0..12) {
            0..4 => {
                case.replace_policy();
                let mut inventory = cluster.rng.random_bool(0.2).then(|| case.network.clone());
                inventory.iter_mut().for_each(|network| network.reset_events());
                let timeout_seconds = *[0.2, 5.0, 20.0].choose(&mut cluster.rng).unwrap();
                cluster.start_rollout(&case.policy, inventory.as_ref(), timeout_seconds);
            }
            4 => cluster.start_rollout(&compile_policy(UNSAFE_POLICY), None, 5.0),
            5..8 if !cluster.leader.history.is_injecting => {
                case.apply_random_events();
                cluster.start_injection(true, case.network.list_events_in_force());
            }
            8 => self.change_worker(
                worker,
                WorkerAction::Add { address: worker.to_string(), api_address: String::new(), is_standby: false },
            ),
            9 if cluster.rng.random() => self.change_worker(worker, WorkerAction::Evict),
            10 => self.change_worker(worker, WorkerAction::MarkStopped),
            _ => cluster.start_read(),
        }
    }

    fn change_worker(&mut self, worker: WorkerId, action: WorkerAction) {
        if !matches!(action, WorkerAction::Add { .. }) {
            self.cluster.leader.history.exempt_workers.insert(worker);
        }
        let request = WorkerRequest { id: NodeId::from(worker), action, timeout: 2.0.try_into().unwrap() };
        self.cluster.start_admin_write(AdminAction::ChangeWorker(request));
    }

    pub(super) fn inject_fault(&mut self) {
        let (worker, Self { cluster, case, workers, old_disk }) = (self.draw_worker(), &mut *self);
        let mut nodes =
            Vec::from_iter(workers.iter().map(|id| id.0).chain(Controllers::CONTROLLER_NUMBERS.iter().copied()));
        nodes.shuffle(&mut cluster.rng);
        match cluster.rng.random_range(0..19) {
            0 | 1 => cluster.kill_worker(worker),
            2 | 3 => cluster.start_worker(worker),
            4 => {
                let is_old = cluster.rng.random();
                cluster.leader.history.exempt_workers.extend(Some(worker).filter(|_| is_old));
                cluster.leader.history.emptied_workers.extend(Some(worker).filter(|_| !is_old));
                *cluster.get_disk(worker) = if is_old { old_disk.clone() } else { Disk::default() };
                cluster.start_worker(worker);
            }
            5 => cluster.pause_worker(worker),
            6 => cluster.get_disk(worker).is_full = true,
            7 => _ = cluster.cuts.insert((nodes[0], nodes[1])),
            8 => {
                let (first, second) = nodes.split_at(cluster.rng.random_range(1..nodes.len()));
                cluster.partition_nodes(first, second);
            }
            9 | 10 => {
                let (notice_delay, election_delay) = (cluster.draw_duration(10.0), cluster.draw_duration(10.0));
                cluster.depose_leader(notice_delay);
                cluster.schedule_callback(election_delay, Cluster::elect_leader);
            }
            11 => cluster.fault_probability = *[0.003, 0.05].choose(&mut cluster.rng).unwrap(),
            choice @ 12..16 => {
                let worker = workers.iter().copied().find(|&id| !cluster.has_process(id)).unwrap_or(worker);
                if choice == 15 {
                    // A rollout skips the worker before it restarts. Independent draws rarely give this sequence.
                    cluster.kill_worker(worker);
                    cluster.start_rollout(&case.policy, None, 5.0);
                    cluster.run_seconds(1);
                }
                nodes.retain(|&node| node != worker.0);
                cluster.partition_nodes(&[worker.0], &nodes);
                cluster.start_worker(worker);
                cluster.run_for(FAILURE_TIMEOUT);
            }
            _ => self.repair_faults(),
        }
    }

    pub(super) fn repair_faults(&mut self) {
        self.cluster.fault_probability = 0.0;
        self.cluster.cuts.clear();
        for &worker in &self.workers {
            self.cluster.get_disk(worker).is_full = false;
            self.cluster.resume_worker(worker);
            if !self.cluster.has_process(worker) {
                self.cluster.start_worker(worker);
            }
        }
    }

    fn run_random_duration(&mut self, max_seconds: f64) {
        let duration = self.cluster.draw_duration(max_seconds);
        self.cluster.run_for(duration);
        self.cluster.check_active_versions();
    }
}

/// Runs one scenario, and returns its number of replacements.
fn check_promises(seed: u64, standby_count: u32, plane_count: Option<NonZeroU32>) -> usize {
    let mut scenario = Scenario::with_settings(seed, Settings { standby_count, plane_count, ..Settings::default() });
    for _ in 0..scenario.cluster.rng.random_range(1..16) {
        scenario.start_request();
        scenario.run_random_duration(1.0);
        scenario.inject_fault();
        scenario.cluster.start_read();
        scenario.run_random_duration(20.0);
        // The next request and fault then overlap a replacement.
        if standby_count > 0 && scenario.cluster.rng.random() {
            for _ in 0..scenario.cluster.rng.random_range(30..50) {
                scenario.cluster.run_for(Duration::from_millis(500));
                scenario.cluster.check_active_versions();
            }
        }
    }
    scenario.repair_faults();
    let Scenario { mut cluster, case, .. } = scenario;
    cluster.elect_leader();
    cluster.check_convergence();
    cluster.check_verdicts();
    cluster.check_convergence();
    cluster.check_active_versions();
    cluster.check_admin_retries();
    cluster.check_final_audit(&case.network);
    cluster.leader.history.move_count
}

#[test]
fn every_promise_holds_under_random_requests_and_faults() {
    for_each_seed(200, |seed| _ = check_promises(seed, 0, None));
}

#[test]
fn every_promise_holds_in_several_planes() {
    for_each_seed(100, |seed| _ = check_promises(seed, seed as u32 % 2, NonZeroU32::new(2 + seed as u32 / 2 % 2)));
}

#[test]
fn every_promise_holds_while_hosts_are_replaced() {
    let move_count = AtomicUsize::new(0);
    for_each_seed(100, |seed| {
        _ = move_count.fetch_add(check_promises(seed, 1 + seed as u32 % 2, None), Ordering::Relaxed)
    });
    assert!(move_count.into_inner() > 0, "no host was replaced");
}

#[test]
fn no_confirmed_edit_is_lost_under_random_faults() {
    let batch_count = AtomicUsize::new(0);
    for_each_seed(60, |seed| {
        let mut scenario = Scenario::new(seed, 0);
        for _ in 0..8 {
            scenario.cluster.leader.kills_leader_after_commit = scenario.cluster.rng.random_bool(0.2);
            for _ in 0..scenario.cluster.rng.random_range(1..6) {
                scenario.cluster.start_edit();
            }
            scenario.run_random_duration(1.0);
            scenario.inject_fault();
            scenario.run_random_duration(20.0);
        }
        scenario.repair_faults();
        scenario.cluster.elect_leader();
        scenario.cluster.check_convergence();
        scenario.cluster.check_active_versions();
        scenario.cluster.leader.history.edits.check_markers();
        batch_count.fetch_add(scenario.cluster.leader.history.edits.batch_count, Ordering::Relaxed);
    });
    assert!(batch_count.into_inner() > 0, "no edits were committed together");
}

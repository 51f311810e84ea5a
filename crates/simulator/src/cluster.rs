//! Workers on a virtual clock, with random delays on every channel.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use metaroute_engine::Progress;
use metaroute_protocol::*;
use metaroute_testing::{TestRng, create_rng};
use metaroute_worker::*;
use rand::Rng;

use crate::route_checks::Intent;
use crate::uplink::Uplink;

pub(crate) const FAILURE_TIMEOUT: Duration = Duration::from_secs(4);

/// What stands for the controllers.
pub(crate) trait ControlModel: Sized {
    /// Their identifiers in channels. Workers are numbered from 1.
    const CONTROLLER_NUMBERS: &[u32];

    fn get_active(&self) -> &Configuration;
    fn get_intent(&self) -> Intent;
    fn get_roster(&self) -> Roster;
    /// Returns the blobs of the directive of `controller`.
    fn get_blobs(&self, controller: ControllerId) -> &BlobStore;
    fn handle_message(cluster: &mut Cluster<Self>, controller: ControllerId, worker: WorkerId, message: WorkerMessage);
}

type Callback<L> = Box<dyn FnOnce(&mut Cluster<L>)>;

enum Delivery<L> {
    Worker(Box<Input>),
    Routing(RoutingInput),
    RoutingStep,
    /// A write reaches the disk. A kill before that loses it.
    Write(Box<Snapshot>),
    Callback(Callback<L>),
}

impl<L> Delivery<L> {
    fn get_finished_task(&self) -> Option<TaskId> {
        let Self::Worker(input) = self else { return None };
        if let Input::TaskFinished(id, _) = **input { Some(id) } else { None }
    }
}

struct Process<L> {
    worker: Worker,
    routing: Routing,
    route_log: RouteLog,
    runner: TaskRunner,
    is_step_scheduled: bool,
    /// `Some` while the process is paused.
    backlog: Option<Vec<Delivery<L>>>,
}

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub(crate) snapshot: Snapshot,
    pub(crate) route_log: Vec<u8>,
    pub(crate) is_full: bool,
    /// The contents of the lock file.
    pub(crate) boot_id: u64,
}

pub(crate) struct Cluster<L> {
    pub(crate) now: Duration,
    pub(crate) rng: TestRng,
    pub(crate) leader: L,
    /// Every committed configuration that a worker has stored, by version and epoch.
    pub(crate) intents: BTreeMap<(u64, u64), Intent>,
    /// Every proposal that a worker has stored, by its ID.
    pub(crate) proposed_intents: BTreeMap<BlobId, Intent>,
    /// The sources of every configuration that a leader has named, which most workers never get.
    pub(crate) sources: BlobStore,
    /// The proposal of each view that was reported for a prepared table.
    pub(crate) proposal_ids: BTreeMap<ViewId, BlobId>,
    /// Each (worker, version, epoch) that was ever on that worker's disk.
    pub(crate) stored_versions: BTreeSet<(WorkerId, u64, u64)>,
    /// Each (worker, version, sources) that was ever on that worker's disk.
    pub(crate) stored_sources: BTreeSet<(WorkerId, u64, BlobId)>,
    /// Each (worker, version) by which that worker has ever forwarded.
    pub(crate) active_versions: BTreeSet<(WorkerId, u64)>,
    pub(crate) disks: BTreeMap<WorkerId, Disk>,
    /// The (sender, receiver) pairs that lose everything.
    pub(crate) cuts: BTreeSet<(u32, u32)>,
    /// The time that a (sender, receiver) channel needs for each message.
    pub(crate) message_durations: BTreeMap<(u32, u32), Duration>,
    pub(crate) uplinks: BTreeMap<u32, Uplink>,
    /// The jobs that take an hour, and on which worker.
    pub(crate) long_jobs: Vec<(WorkerId, EncodedJob)>,
    /// Every job that a worker has started.
    pub(crate) started_jobs: Vec<(WorkerId, JobRequest)>,
    /// The workers whose jobs take an hour.
    pub(crate) stalled_workers: BTreeSet<WorkerId>,
    /// The time that each slice adds to the 20 ms of a dry run's task.
    pub(crate) slice_milliseconds: u64,
    /// The factor by which the jobs of a worker take longer.
    pub(crate) slowdowns: BTreeMap<WorkerId, f64>,
    /// What workers report as their share of a core.
    pub(crate) core_percents: BTreeMap<WorkerId, u8>,
    /// A fault that leaves consistent but wrong routes, like a repair that misses a change.
    pub(crate) routing_ignores_events: bool,
    /// The probability of each of loss, duplication and reordering.
    pub(crate) fault_probability: f64,
    /// Every table that was ever reported as converged.
    pub(crate) convergences: BTreeMap<ViewId, BTreeMap<ShardId, TableStatus>>,
    pub(crate) table_message_count: usize,
    pub(crate) update_byte_count: usize,
    pub(crate) read_result: Option<Result<Box<LocalReport>, ReadError>>,
    processes: BTreeMap<WorkerId, Process<L>>,
    queue: BTreeMap<(Duration, u64), (WorkerId, Delivery<L>)>,
    delivery_count: u64,
    /// When each channel delivers its last message: of the control lane, and of either lane.
    channel_times: BTreeMap<(u32, u32), (Duration, Duration)>,
}

impl<L: ControlModel> Cluster<L> {
    /// Starts `worker_count` workers with empty disks.
    pub(crate) fn start(seed: u64, leader: L, worker_count: u32) -> Self {
        let mut cluster = Self {
            now: Duration::ZERO,
            rng: create_rng(seed),
            leader,
            intents: BTreeMap::new(),
            proposed_intents: BTreeMap::new(),
            sources: BlobStore::default(),
            proposal_ids: BTreeMap::new(),
            stored_versions: BTreeSet::new(),
            stored_sources: BTreeSet::new(),
            active_versions: BTreeSet::new(),
            disks: BTreeMap::new(),
            cuts: BTreeSet::new(),
            message_durations: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            long_jobs: Vec::new(),
            started_jobs: Vec::new(),
            stalled_workers: BTreeSet::new(),
            slice_milliseconds: 10,
            slowdowns: BTreeMap::new(),
            core_percents: BTreeMap::new(),
            routing_ignores_events: false,
            fault_probability: 0.0,
            convergences: BTreeMap::new(),
            table_message_count: 0,
            update_byte_count: 0,
            read_result: None,
            processes: BTreeMap::new(),
            queue: BTreeMap::new(),
            delivery_count: 0,
            channel_times: BTreeMap::new(),
        };
        (1..=worker_count).map(WorkerId).for_each(|id| cluster.start_worker(id));
        cluster
    }

    pub(crate) fn start_worker(&mut self, id: WorkerId) {
        self.kill_worker(id);
        let snapshot = self.get_disk(id).snapshot.clone();
        let (boot_id, caches) = (self.rng.random(), Arc::new(Caches::default()));
        self.get_disk(id).boot_id = boot_id;
        let options = WorkerOptions {
            id,
            address: id.to_string(),
            boot_id,
            pid: id.0,
            controllers: L::CONTROLLER_NUMBERS.iter().copied().map(ControllerId).collect(),
            heartbeat_interval: Duration::from_millis(250),
            failure_timeout: FAILURE_TIMEOUT,
        };
        let mut routing = Routing::new(id.to_shard(), boot_id, caches.clone());
        routing.restore_routes(id, &self.get_disk(id).route_log, &snapshot);
        let (worker, runner, route_log) =
            (Worker::new(self.now, options, snapshot), TaskRunner::new(caches), RouteLog::default());
        self.processes
            .insert(id, Process { worker, routing, route_log, runner, is_step_scheduled: false, backlog: None });
        self.send_input(id, Input::Timeout);
    }

    pub(crate) fn kill_worker(&mut self, id: WorkerId) {
        self.processes.remove(&id);
        // Messages in the network may reach the next process.
        self.queue.retain(|_, (owner, delivery)| match delivery {
            Delivery::Worker(input) if matches!(**input, Input::Peer(..) | Input::Controller(..)) => true,
            Delivery::Callback(_) => true,
            _ => *owner != id,
        });
    }

    pub(crate) fn pause_worker(&mut self, id: WorkerId) {
        self.processes.entry(id).and_modify(|process| _ = process.backlog.get_or_insert_default());
    }

    pub(crate) fn resume_worker(&mut self, id: WorkerId) {
        let backlog = self.processes.get_mut(&id).and_then(|process| process.backlog.take());
        backlog.into_iter().flatten().for_each(|delivery| self.deliver(id, delivery));
    }

    /// Cuts both directions between each of `first` and each of `second`.
    pub(crate) fn partition_nodes(&mut self, first: &[u32], second: &[u32]) {
        for &node in first {
            self.cuts.extend(second.iter().flat_map(|&other| [(node, other), (other, node)]));
        }
    }

    pub(crate) fn get_disk(&mut self, id: WorkerId) -> &mut Disk {
        self.disks.entry(id).or_default()
    }

    pub(crate) fn get_uplink(&mut self, node: u32) -> &mut Uplink {
        self.uplinks.entry(node).or_default()
    }

    pub(crate) fn count_running_tasks(&self) -> usize {
        self.queue.values().filter_map(|(_, delivery)| delivery.get_finished_task()).count()
    }

    pub(crate) fn get_status(&self, id: WorkerId) -> &WorkerStatus {
        self.processes[&id].worker.status()
    }

    /// Returns true if the worker's process exists, even if it is paused.
    pub(crate) fn has_process(&self, id: WorkerId) -> bool {
        self.processes.contains_key(&id)
    }

    /// Lists the workers that are neither killed nor paused.
    pub(crate) fn list_running(&self) -> Vec<WorkerId> {
        self.processes.iter().filter(|(_, process)| process.backlog.is_none()).map(|(&id, _)| id).collect()
    }

    pub(crate) fn send_input(&mut self, id: WorkerId, input: Input) {
        self.send_ordered((id.0, id.0), id, Delivery::Worker(Box::new(input)));
    }

    pub(crate) fn send_to_worker(&mut self, controller: ControllerId, id: WorkerId, message: &ControllerMessage) {
        if let ControllerMessage::Directive(directive) = message {
            for configuration in directive.manifest.iter().map(|of| &of.configuration).chain(&directive.proposal) {
                let sources = self.leader.get_blobs(controller).get(configuration.sources);
                self.sources.insert(sources.expect("a leader has the blobs of its directive"));
            }
        }
        self.send_lossy((controller.0, id.0), (message.get_lane(), encode_value(message)), id, || {
            Delivery::Worker(Box::new(Input::Controller(controller, message.clone())))
        });
    }

    pub(crate) fn schedule_callback(&mut self, delay: Duration, callback: impl FnOnce(&mut Self) + 'static) {
        self.schedule_delivery(self.now + delay, WorkerId(0), Delivery::Callback(Box::new(callback)));
    }

    /// Returns a duration between 1 ms and `max_seconds`, uniform in its logarithm.
    pub(crate) fn draw_duration(&mut self, max_seconds: f64) -> Duration {
        Duration::from_secs_f64(10f64.powf(self.rng.random_range(-3.0..max_seconds.log10())))
    }

    pub(crate) fn run_seconds(&mut self, second_count: u64) {
        self.run_for(Duration::from_secs(second_count));
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= end_time) {
            let ((time, _), (id, delivery)) = entry.remove_entry();
            self.now = time;
            self.deliver(id, delivery);
        }
        self.now = end_time;
    }

    /// Reads at worker `id` with a timeout of one second.
    pub(crate) fn read_component(&mut self, id: WorkerId, query: Query) -> Result<ViewReport, ReadError> {
        let request = ReadRequest { query, min_version: 0, min_epoch: 0, timeout: Duration::from_secs(1) };
        self.send_input(id, Input::LocalRead(0, request));
        for _ in 0..2000 {
            self.run_for(Duration::from_millis(1));
            if let Some(result) = self.read_result.take() {
                return result.map(|local| local.report);
            }
        }
        panic!("worker {id} did not answer a read within twice its timeout");
    }

    fn deliver(&mut self, id: WorkerId, delivery: Delivery<L>) {
        if let Delivery::Callback(callback) = delivery {
            return callback(self);
        }
        let Some(process) = self.processes.get_mut(&id) else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push(delivery);
        }
        let was_step_scheduled = process.is_step_scheduled && !matches!(delivery, Delivery::RoutingStep);
        let previous_timeout = process.worker.poll_timeout();
        match delivery {
            Delivery::Worker(input) => process.worker.handle_input(self.now, *input),
            Delivery::Write(snapshot) => return self.write_disk(id, *snapshot),
            Delivery::Routing(input) => {
                process.routing.handle_input(input);
                process.is_step_scheduled = true;
            }
            _ => process.is_step_scheduled = process.routing.run_step(self.now),
        }
        if let Some(routes) = process.routing.take_new_routes() {
            let Disk { route_log, is_full, .. } = self.disks.entry(id).or_default();
            drop(process.route_log.write_routes(routes, |is_new| {
                route_log.truncate(if is_new { 0 } else { route_log.len() });
                if *is_full { Err(std::io::ErrorKind::StorageFull.into()) } else { Ok(route_log) }
            }));
        }
        let status = process.worker.status();
        self.active_versions.extend(status.active.as_ref().map(|table| (id, table.version)));
        let prepared = status.prepared.as_ref().and_then(|table| table.convergence.as_ref());
        self.proposal_ids.extend(prepared.map(|convergence| convergence.view).zip(status.proposal_id));
        for table in status.active.iter().chain(&status.prepared) {
            if let Some((convergence, assignment)) = table.convergence.as_ref().zip(status.assignment) {
                self.convergences
                    .entry(convergence.view)
                    .or_default()
                    .entry(assignment.shard)
                    .or_insert_with(|| table.clone());
            }
        }
        let outputs: Vec<_> = std::iter::from_fn(|| process.worker.poll_output()).collect();
        let routing_outputs: Vec<_> = std::iter::from_fn(|| process.routing.poll_output()).collect();
        for output in &routing_outputs {
            if let RoutingOutput::Message { message, .. } = output {
                self.update_byte_count += message.count_update_bytes();
            }
        }
        let timeout = process.worker.poll_timeout();
        if process.is_step_scheduled && !was_step_scheduled {
            self.send_ordered((id.0, id.0), id, Delivery::RoutingStep);
        }
        if timeout != previous_timeout {
            self.schedule_delivery(timeout, id, Delivery::Worker(Box::new(Input::Timeout)));
        }
        routing_outputs.into_iter().for_each(|output| self.send_input(id, Input::Routing(output)));
        outputs.into_iter().for_each(|output| self.handle_output(id, output));
    }

    fn handle_output(&mut self, id: WorkerId, mut output: Output) {
        if let Output::Controller(_, WorkerMessage::Status(status)) = &mut output {
            status.core_percent = self.core_percents.get(&id).copied();
        }
        match output {
            Output::Controller(controller, message) => {
                self.send_lossy((id.0, controller.0), (message.get_lane(), encode_value(&message)), id, || {
                    let message = message.clone();
                    Delivery::Callback(Box::new(move |cluster| L::handle_message(cluster, controller, id, message)))
                })
            }
            Output::Peer { peer, message, .. } => {
                self.table_message_count +=
                    usize::from(!matches!(&message, PeerMessage::Session(envelope) if envelope.is_heartbeat()));
                self.send_lossy((id.0, peer.0), (message.get_lane(), encode_value(&message)), peer, || {
                    Delivery::Worker(Box::new(Input::Peer(id, message.clone())))
                });
            }
            Output::DisconnectPeer(peer) => _ = self.channel_times.remove(&(id.0, peer.0)),
            Output::Store(snapshot) => self.send_ordered((id.0, id.0), id, Delivery::Write(snapshot)),
            Output::Routing(mut input) => {
                if let RoutingInput::Configure(tables) | RoutingInput::Rebuild(tables) = &mut input
                    && self.routing_ignores_events
                {
                    tables.active.iter_mut().for_each(|active| active.network.event_batches.clear());
                }
                self.send_ordered((id.0, id.0), id, Delivery::Routing(input));
            }
            Output::StartTask(task_id, task) => {
                let input =
                    Input::TaskFinished(task_id, self.processes[&id].runner.run_task(&task, &Progress::default()));
                let is_long =
                    self.stalled_workers.contains(&id) || self.long_jobs.contains(&(id, task.request.job.clone()));
                let milliseconds = match task.request.priority {
                    _ if is_long => 3_600_000,
                    JobPriority::Verdict => 20 + self.slice_milliseconds * task.request.slices.indexes().len() as u64,
                    _ => 100,
                };
                self.started_jobs.push((id, task.request));
                let duration = Duration::from_millis(milliseconds).mul_f64(*self.slowdowns.get(&id).unwrap_or(&1.0));
                self.schedule_delivery(self.now + duration, id, Delivery::Worker(Box::new(input)));
            }
            Output::CancelTask(task_id) => {
                let is_task = |_: &_, (owner, delivery): &mut (_, Delivery<L>)| {
                    *owner == id && delivery.get_finished_task() == Some(task_id)
                };
                if self.queue.extract_if(.., is_task).count() > 0 {
                    self.send_input(id, Input::TaskFinished(task_id, Err(JobError::Busy)));
                }
            }
            Output::LocalRead(_, result) => self.read_result = Some(result),
        }
    }

    fn write_disk(&mut self, id: WorkerId, snapshot: Snapshot) {
        if self.get_disk(id).is_full {
            return self.send_input(id, Input::Stored(Err("the disk is full".to_owned())));
        }
        for configuration in snapshot.state.get_active().into_iter().chain(&snapshot.state.proposal) {
            self.stored_versions.insert((id, configuration.version, configuration.epoch));
            self.stored_sources.insert((id, configuration.version, configuration.sources));
        }
        let blobs = snapshot.blobs.iter().chain(self.sources.iter()).collect();
        if let Some(active @ &Configuration { version, epoch, .. }) = snapshot.state.get_active() {
            self.intents.entry((version, epoch)).or_insert_with(|| Intent::load(active, &blobs));
        }
        if let Some(proposal) = &snapshot.state.proposal {
            self.proposed_intents.entry(proposal.compute_id()).or_insert_with(|| Intent::load(proposal, &blobs));
        }
        self.get_disk(id).snapshot = snapshot;
        self.send_input(id, Input::Stored(Ok(())));
    }

    fn send_lossy(
        &mut self,
        channel: (u32, u32),
        (lane, bytes): (Lane, Bytes),
        id: WorkerId,
        create_delivery: impl Fn() -> Delivery<L>,
    ) {
        if self.cuts.contains(&channel) {
            return;
        }
        let send_time =
            self.uplinks.entry(channel.0).or_default().transmit_message(self.now, channel.1, lane, bytes.len());
        if self.rng.random_bool(self.fault_probability) {
            let delay = Duration::from_millis(1 << self.rng.random_range(0..12));
            self.schedule_delivery(send_time + delay, id, create_delivery());
        }
        if !self.rng.random_bool(self.fault_probability) {
            self.send_in_lane(channel, (lane, send_time), id, create_delivery());
        }
    }

    fn send_ordered(&mut self, channel: (u32, u32), id: WorkerId, delivery: Delivery<L>) {
        self.send_in_lane(channel, (Lane::Control, self.now), id, delivery);
    }

    fn send_in_lane(
        &mut self,
        channel: (u32, u32),
        (lane, send_time): (Lane, Duration),
        id: WorkerId,
        delivery: Delivery<L>,
    ) {
        let arrival_time = send_time + Duration::from_micros(self.rng.random_range(1..500));
        let (control_time, last_time) = self.channel_times.entry(channel).or_default();
        let lane_time = if lane == Lane::Control { control_time } else { &mut *last_time };
        let time = arrival_time.max(*lane_time) + self.message_durations.get(&channel).copied().unwrap_or_default();
        *lane_time = time;
        *last_time = time.max(*last_time);
        self.schedule_delivery(time, id, delivery);
    }

    fn schedule_delivery(&mut self, time: Duration, id: WorkerId, delivery: Delivery<L>) {
        self.delivery_count += 1;
        self.queue.insert((time, self.delivery_count), (id, delivery));
    }
}

//! The production leader and replicated state, over a model of Raft.
//!
//! The model has what the leader relies on and nothing more: one log, in which an entry of a deposed leader may or may
//! not commit, and confirmations that only the current leader gets. A deposed leader keeps running for a while.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use metaroute_api::{ApiError, ApiResult, ErrorKind};
use metaroute_controller::Counters;
use metaroute_controller::leader::{
    Environment, Input, Leader, LeaderOptions, Output, Request, RequestId, Response, Write,
};
use metaroute_controller::state::{Change, Command, RESTORED_TOKENS_KEY, Rollout, State};
use metaroute_protocol::{
    Bytes, Configuration, ControllerId, ControllerMessage, JobRequest, LogPosition, Roster, Timestamp, WorkerId,
    WorkerMessage,
};
use metaroute_transport::{ClusterConfig, NodeConfig, NodeId, Settings};
use rand::Rng;

use crate::admin_writes::AdminHistory;
use crate::cluster::ControlModel;
use crate::promises::History;
use crate::route_checks::Intent;

pub(crate) type Cluster = crate::cluster::Cluster<Controllers>;

/// The longest delay of a step that the leader's thread waits for.
const MAX_STEP_SECONDS: f64 = 0.05;

#[derive(Clone, Default)]
struct Archive {
    records: Arc<Mutex<BTreeMap<String, Bytes>>>,
    /// The age of each rollout at the current step of a leader, by request ID.
    rollout_ages: Arc<Mutex<BTreeMap<String, Duration>>>,
}

impl Environment for Archive {
    fn read_record(&self, key: &str) -> std::io::Result<Option<Bytes>> {
        Ok(self.records.lock().unwrap().get(key).cloned())
    }

    fn get_rollout_age(&self, rollout: &Rollout) -> Duration {
        self.rollout_ages.lock().unwrap().get(&rollout.request_id).copied().unwrap_or_default()
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp::UNIX_EPOCH
    }
}

/// The state and the archive at one position of the log.
pub(crate) struct Backup(Arc<State>, BTreeMap<String, Bytes>);

type ResponseHandler = Box<dyn FnOnce(&mut Cluster, ApiResult<Response>)>;

/// A client that repeats its request to each new leader.
struct Client {
    create_request: Box<dyn Fn() -> Request>,
    handle_response: ResponseHandler,
}

#[derive(Default)]
pub(crate) struct Controllers {
    pub(crate) state: Arc<State>,
    pub(crate) history: History,
    pub(crate) admin_history: AdminHistory,
    /// Whether the leader is killed between the next commit of a client's write and its reply.
    pub(crate) kills_leader_after_commit: bool,
    /// The size of all chunks of blobs that leaders have sent.
    pub(crate) chunk_byte_count: u64,
    /// Every job that leaders have sent.
    pub(crate) sent_jobs: Vec<(WorkerId, JobRequest)>,
    /// The additional duration of each merge, proof and merge check.
    pub(crate) resolve_delay: Duration,
    initial_worker_count: u32,
    settings: Settings,
    position: LogPosition,
    pub(crate) term: u64,
    election_count: u64,
    archive: Archive,
    /// When each rollout entered the log, by request ID.
    pub(crate) submission_times: BTreeMap<String, Duration>,
    /// The term and state machine of each controller that believes that it leads.
    leaders: BTreeMap<ControllerId, (u64, Leader)>,
    clients: BTreeMap<RequestId, Client>,
    request_count: u64,
}

impl Controllers {
    pub(crate) fn new(initial_worker_count: u32, settings: Settings) -> Self {
        Self { initial_worker_count, settings, ..Self::default() }
    }

    pub(crate) fn count_clients(&self) -> usize {
        self.clients.len()
    }

    fn create_config(&self) -> ClusterConfig {
        let create_node = |id: WorkerId| NodeConfig {
            id: NodeId::from(id),
            address: id.to_string(),
            api_address: String::new(),
            listen_address: None,
            api_listen_address: None,
            data_directory: None,
        };
        ClusterConfig {
            format_version: 1,
            cluster_id: String::new(),
            admin_token_sha256: String::new(),
            settings: self.settings,
            nodes: (1..=self.initial_worker_count).map(WorkerId).map(create_node).collect(),
            path: Default::default(),
        }
    }
}

impl ControlModel for Controllers {
    const CONTROLLER_NUMBERS: &[u32] = &[1001, 1002, 1003];

    fn get_active(&self) -> &Configuration {
        self.state.get_active().unwrap()
    }

    fn get_intent(&self) -> Intent {
        Intent::load(self.get_active(), &self.state.blobs)
    }

    fn get_blobs(&self, controller: ControllerId) -> &metaroute_protocol::BlobStore {
        self.leaders[&controller].1.get_directive_blobs()
    }

    fn get_roster(&self) -> Roster {
        self.state.create_roster()
    }

    fn handle_message(cluster: &mut Cluster, controller: ControllerId, worker: WorkerId, message: WorkerMessage) {
        if let Some(&(term, _)) = cluster.leader.leaders.get(&controller) {
            cluster.drive_leader(term, Some(Input::Worker(worker, message)));
        }
    }
}

impl Cluster {
    /// Ends the current term. Its leader learns of that, or crashes, after `notice_delay`.
    pub(crate) fn depose_leader(&mut self, notice_delay: Duration) {
        let term = self.leader.term;
        self.leader.term += 1;
        self.schedule_callback(notice_delay, move |cluster| {
            cluster.leader.leaders.retain(|_, leader| leader.0 != term)
        });
    }

    /// Starts a leader, unless the current term has one.
    pub(crate) fn elect_leader(&mut self) {
        let (term, controller) =
            (self.leader.term, ControllerId(Controllers::CONTROLLER_NUMBERS[self.rng.random_range(0..3)]));
        if self.leader.leaders.values().any(|leader| leader.0 == term) {
            return;
        }
        self.leader.position = LogPosition { term, index: self.leader.position.index + 1 };
        self.leader.election_count += 1;
        let config = Arc::new(self.leader.create_config());
        let environment = Arc::new(self.leader.archive.clone());
        let options = LeaderOptions { config, term, first_number: self.leader.election_count << 32, environment };
        let leader = Leader::new(self.now, options, self.leader.position, self.leader.state.clone());
        self.leader.leaders.insert(controller, (term, leader));
        self.drive_leader(term, None);
        self.leader.clients.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.send_request(id));
    }

    pub(crate) fn create_backup(&self) -> Backup {
        Backup(self.leader.state.clone(), self.leader.archive.records.lock().unwrap().clone())
    }

    /// Replaces all controllers with a new history that starts from `backup`, and knows no number of the discarded one.
    pub(crate) fn restore_backup(&mut self, Backup(state, records): &Backup) {
        self.leader.leaders.clear();
        self.leader.clients.clear();
        let (mut state, mut records) = (State::clone(state), records.clone());
        let (summary, new_records) =
            state.prepare_restore(records.get(RESTORED_TOKENS_KEY).map(AsRef::as_ref)).unwrap();
        records.extend(new_records);
        self.leader.admin_history.suspended_tokens = summary.tokens;
        let known = Counters { version: state.last_version, epoch: state.epoch, ..Counters::default() };
        let time = Timestamp::UNIX_EPOCH + self.now;
        // The random gap between terms would differ between two runs with one seed.
        let term = time.as_nanosecond() as u64;
        let counters = Counters { term, index: term, ..known.plan_successor(time) };
        state.start_history(counters);
        *self.leader.archive.records.lock().unwrap() = records;
        (self.leader.state, self.leader.position, self.leader.term) = (state.into(), counters.get_position(), term + 1);
        self.elect_leader();
    }

    pub(crate) fn start_client(
        &mut self,
        create_request: impl Fn() -> Request + 'static,
        handle_response: impl FnOnce(&mut Self, ApiResult<Response>) + 'static,
    ) {
        self.leader.request_count += 1;
        let client = Client { create_request: Box::new(create_request), handle_response: Box::new(handle_response) };
        self.leader.clients.insert(self.leader.request_count, client);
        self.send_request(self.leader.request_count);
    }

    /// Disconnects every client.
    pub(crate) fn cancel_requests(&mut self) {
        for id in std::mem::take(&mut self.leader.clients).into_keys() {
            self.drive_leader(self.leader.term, Some(Input::CancelRequest(id)));
        }
    }

    fn is_injection(&self, id: RequestId) -> bool {
        self.leader
            .clients
            .get(&id)
            .is_some_and(|client| matches!((client.create_request)(), Request::Write(Write::Inject(_))))
    }

    fn send_request(&mut self, id: RequestId) {
        let request = (self.leader.clients[&id].create_request)();
        self.drive_leader(self.leader.term, Some(Input::Request(id, request)));
    }

    /// Gives `input` to the leader of `term`, if it still runs, and returns its next timeout.
    pub(crate) fn drive_leader(&mut self, term: u64, input: Option<Input>) -> Option<Duration> {
        let (&controller, (_, leader)) = self.leader.leaders.iter_mut().find(|(_, leader)| leader.0 == term)?;
        let rollout_ids = self.leader.state.rollouts.iter().map(|rollout| &rollout.request_id);
        *self.leader.archive.rollout_ages.lock().unwrap() =
            rollout_ids.map(|id| (id.clone(), self.now - self.leader.submission_times[id])).collect();
        let previous_timeout = leader.poll_timeout();
        input.into_iter().for_each(|input| leader.handle_input(self.now, input));
        let (outputs, timeout) = (leader.poll_outputs(self.now), leader.poll_timeout());
        outputs.into_iter().for_each(|output| self.handle_leader_output(controller, term, output));
        if timeout != previous_timeout {
            self.schedule_callback(timeout - self.now, move |cluster| _ = cluster.drive_leader(term, None));
        }
        Some(timeout)
    }

    fn handle_leader_output(&mut self, controller: ControllerId, term: u64, output: Output) {
        match output {
            Output::Append(command) => {
                self.check_commit_deadlines(term, &command);
                self.schedule_step(move |cluster| cluster.append_command(term, command));
            }
            Output::ConfirmLeadership if self.leader.term == term => {
                self.schedule_step(move |cluster| _ = cluster.drive_leader(term, Some(Input::LeadershipConfirmed)));
            }
            Output::Worker(worker, message) => {
                match &message {
                    ControllerMessage::Chunk(chunk) => self.leader.chunk_byte_count += chunk.bytes.len() as u64,
                    ControllerMessage::RunJob(request) => self.leader.sent_jobs.push((worker, *request.clone())),
                    _ => {}
                }
                self.send_to_worker(controller, worker, &message);
            }
            Output::Resolve(task) => {
                let input = task.resolve_edit(&self.leader.archive);
                let delay = self.draw_duration(MAX_STEP_SECONDS) + self.leader.resolve_delay;
                self.schedule_callback(delay, move |cluster| _ = cluster.drive_leader(term, Some(input)));
            }
            Output::Merge(task) => {
                let input = task.merge_results();
                self.schedule_step(move |cluster| _ = cluster.drive_leader(term, Some(input)));
            }
            Output::Fold(task) => {
                let input = task.fold_events();
                self.schedule_step(move |cluster| _ = cluster.drive_leader(term, Some(input)));
            }
            Output::Compile(task) => {
                let (input, delay) = (task.compile_policy(), self.draw_duration(MAX_STEP_SECONDS));
                self.schedule_callback(delay, move |cluster| _ = cluster.drive_leader(term, Some(input)));
            }
            Output::ProbeProcess { id, boot_id } => self.probe_process(term, id, boot_id),
            Output::Response(id, result)
                if matches!(*result, Err(ApiError { kind: ErrorKind::Busy, .. })) && self.is_injection(id) =>
            {
                self.schedule_step(move |cluster| {
                    if cluster.is_injection(id) {
                        cluster.send_request(id);
                    }
                });
            }
            Output::Response(id, result) => {
                if let Some(client) = self.leader.clients.remove(&id) {
                    self.schedule_step(move |cluster| (client.handle_response)(cluster, *result));
                }
            }
            Output::ConfirmLeadership | Output::Progress(..) => {}
        }
    }

    /// The current leader decides no commit after the timeout of its rollout.
    fn check_commit_deadlines(&self, term: u64, command: &Command) {
        let is_commit = command.changes.iter().any(|change| matches!(change, Change::CommitVersion { .. }));
        let batch = self.leader.state.rollouts.iter().filter(|rollout| rollout.version.is_some());
        for rollout in batch.filter(|_| is_commit && term == self.leader.term) {
            let age = self.now - self.leader.submission_times[&rollout.request_id];
            assert!(age < rollout.timeout, "a commit after {age:?}, with a timeout of {:?}", rollout.timeout);
        }
    }

    fn schedule_step(&mut self, callback: impl FnOnce(&mut Self) + 'static) {
        let delay = self.draw_duration(MAX_STEP_SECONDS);
        self.schedule_callback(delay, callback);
    }

    /// Workers with odd numbers share the controllers' machine, so their lock files can be inspected.
    fn probe_process(&mut self, term: u64, id: WorkerId, boot_id: u64) {
        if id.0 % 2 == 1 && !self.has_process(id) && self.get_disk(id).boot_id == boot_id {
            let input = Input::Worker(id, WorkerMessage::Stopped { boot_id });
            self.schedule_step(move |cluster| _ = cluster.drive_leader(term, Some(input)));
        }
    }

    fn append_command(&mut self, term: u64, command: Command) {
        if self.leader.position.term != term || (self.leader.term != term && self.rng.random()) {
            return;
        }
        self.leader.position.index += 1;
        let (position, previous) = (self.leader.position, self.leader.state.clone());
        let is_client_write = command.changes.iter().any(|change| matches!(change, Change::RecordRequest(_)));
        if command.revision == previous.revision {
            self.leader.admin_history.record_command(&command);
        }
        let records = Arc::make_mut(&mut self.leader.state).apply(position, command);
        self.leader.archive.records.lock().unwrap().extend(records);
        for rollout in &self.leader.state.rollouts {
            self.leader.submission_times.entry(rollout.request_id.clone()).or_insert(self.now);
        }
        self.check_transition(&previous);
        if is_client_write && std::mem::take(&mut self.leader.kills_leader_after_commit) {
            self.kill_leader_before_reply();
        }
        if self.leader.term == term {
            self.drive_leader(term, Some(Input::Applied(position, self.leader.state.clone())));
        }
    }
}

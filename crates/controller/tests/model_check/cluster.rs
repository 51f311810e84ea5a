//! One state of the model: the production leader and replicated state, the workers, and the messages between them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use metaroute_api::ApiResult;
use metaroute_controller::leader::{Environment, Input, Leader, LeaderOptions, Output, Request, RequestId, Response};
use metaroute_controller::state::{Command, State};
use metaroute_protocol::{
    Blob, BlobId, BlobStore, Bytes, ChunkRequest, Configuration, ControllerMessage, JobRequest, LogPosition, Status,
    Timestamp, VerdictState, WorkerId, WorkerMessage,
};

use crate::fixture::{Client, WORKER_IDS, compute_digest, create_config};
use crate::history::History;
use crate::worker::{Process, Report, Summary, Table, Target};

type Archive = Arc<BTreeMap<String, Bytes>>;

thread_local! {
    /// The archive of the state that this thread expands. Clones of a leader share their `Environment`.
    static ARCHIVE: RefCell<Archive> = RefCell::default();
}

struct ThreadEnvironment;

impl Environment for ThreadEnvironment {
    fn read_record(&self, key: &str) -> std::io::Result<Option<Bytes>> {
        Ok(ARCHIVE.with_borrow(|archive| archive.get(key).cloned()))
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp::UNIX_EPOCH
    }
}

/// A worker's machine and its connection to the leader.
#[derive(Clone, Debug, Default)]
pub(crate) struct Machine {
    pub(crate) process: Option<Process>,
    /// The last process that crashed. Its final status can arrive at any later time.
    pub(crate) crashed_process: Option<Process>,
    /// The newest directive that was sent.
    pub(crate) target: Target,
    /// The newest directive since the worker was isolated, which the leader repeats afterwards.
    pub(crate) held_target: Option<Target>,
    pub(crate) jobs: Vec<JobRequest>,
    /// The last status of each boot ID that the current leader received.
    pub(crate) reports: BTreeMap<u64, Report>,
    /// Whether the leader has received a status since it last noticed silence.
    pub(crate) is_connected: bool,
    /// Whether the current leader has the evidence that `crashed_process` ended.
    pub(crate) is_fenced: bool,
    /// When the current leader received the last status.
    pub(crate) status_time: Duration,
}

/// What a client has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Outcome {
    Pending,
    Verdict(&'static str, Option<u64>),
    Finished,
}

#[derive(Clone)]
pub(crate) struct Cluster {
    leader: Leader,
    pub(crate) now: Duration,
    pub(crate) position: LogPosition,
    pub(crate) state: Arc<State>,
    pub(crate) archive: Archive,
    /// The leader's own description of its volatile state.
    pub(crate) status: Arc<Status>,
    /// The command that the leader waits for.
    pub(crate) command: Option<Command>,
    /// Commands whose outcome no leader waits for. Each can reach the log at any time, or never.
    pub(crate) abandoned_commands: Vec<Command>,
    pub(crate) machines: BTreeMap<WorkerId, Machine>,
    /// The worker that is cut off from its peers.
    pub(crate) partitioned_worker: Option<WorkerId>,
    /// The worker that is cut off from all other nodes, or suspended. One directive and any jobs may still be on their way to it.
    pub(crate) isolated_worker: Option<WorkerId>,
    pub(crate) standby_count: u32,
    pub(crate) election_time: Duration,
    /// When the state last got a successor.
    pub(crate) revocation_time: Duration,
    /// Indexed by request ID.
    pub(crate) clients: Vec<(Client, Outcome)>,
    pub(crate) status_count: u64,
    pub(crate) fault_count: usize,
    pub(crate) history: History,
}

fn create_leader(now: Duration, position: LogPosition, state: Arc<State>, standby_count: u32) -> Leader {
    let (config, environment) = (Arc::new(create_config(standby_count)), Arc::new(ThreadEnvironment));
    let options = LeaderOptions { config, term: position.term, first_number: position.term << 32, environment };
    Leader::new(now, options, position, state)
}

impl Cluster {
    /// Creates running nodes with an empty log.
    pub(crate) fn new(standby_count: u32) -> Self {
        let machine = Machine { process: Some(Process::default()), ..Machine::default() };
        Self {
            leader: create_leader(Duration::ZERO, LogPosition::default(), Arc::default(), standby_count),
            now: Duration::ZERO,
            position: LogPosition::default(),
            state: Arc::default(),
            archive: Arc::default(),
            status: Arc::default(),
            command: None,
            abandoned_commands: Vec::new(),
            machines: WORKER_IDS.map(|id| (id, machine.clone())).into(),
            partitioned_worker: None,
            isolated_worker: None,
            standby_count,
            election_time: Duration::ZERO,
            revocation_time: Duration::ZERO,
            clients: Vec::new(),
            status_count: 0,
            fault_count: 0,
            history: History::default(),
        }
    }

    pub(crate) fn get_machine(&mut self, id: WorkerId) -> &mut Machine {
        self.machines.get_mut(&id).unwrap()
    }

    pub(crate) fn summarize_process(&self, id: WorkerId, process: Process) -> Summary {
        process.to_summary(self.state.workers.get(&id).map(|record| record.position).unwrap_or_default())
    }

    /// Replaces the leader. Pending requests are sent again, and finished rollouts too, as after a lost response.
    pub(crate) fn replace_leader(&mut self) {
        self.position = LogPosition { term: self.position.term + 1, index: self.position.index + 1 };
        self.leader = create_leader(self.now, self.position, self.state.clone(), self.standby_count);
        self.election_time = self.now;
        self.abandoned_commands.extend(self.command.take());
        for machine in self.machines.values_mut() {
            (machine.jobs, machine.reports, machine.is_connected, machine.is_fenced) = Default::default();
        }
        for index in 0..self.clients.len() {
            if self.clients[index].1 != Outcome::Finished {
                self.send_request(index);
            }
        }
    }

    pub(crate) fn start_client(&mut self, client: Client) {
        self.clients.push((client, Outcome::Pending));
        self.send_request(self.clients.len() - 1);
    }

    fn send_request(&mut self, index: usize) {
        self.send_input(Input::Request(index as RequestId, Request::Write(self.clients[index].0.create_write())));
    }

    pub(crate) fn send_input(&mut self, input: Input) {
        self.leader.handle_input(self.now, input);
    }

    /// Lets the leader act on its inputs, then reads its status.
    pub(crate) fn run_leader(&mut self) {
        ARCHIVE.set(self.archive.clone());
        self.poll_leader();
        self.send_input(Input::Request(RequestId::MAX, Request::GetStatus));
        self.poll_leader();
    }

    fn poll_leader(&mut self) {
        let mut inputs = Vec::new();
        for output in self.leader.poll_outputs(self.now) {
            match output {
                Output::Append(command) => {
                    self.check_appended_command(&command);
                    self.abandoned_commands.extend(self.command.replace(command));
                }
                Output::ConfirmLeadership => inputs.push(Input::LeadershipConfirmed),
                Output::Resolve(task) => inputs.push(task.resolve_edit(&ThreadEnvironment)),
                Output::Merge(task) => inputs.push(task.merge_results()),
                Output::Fold(task) => inputs.push(task.fold_events()),
                Output::Compile(task) => inputs.push(task.compile_policy()),
                Output::Worker(id, message) => self.handle_message(id, message),
                Output::Response(id, result) => self.handle_response(id, *result),
                Output::ProbeProcess { .. } | Output::Progress(..) => {}
            }
        }
        if !inputs.is_empty() {
            inputs.into_iter().for_each(|input| self.send_input(input));
            self.poll_leader();
        }
    }

    fn handle_message(&mut self, id: WorkerId, message: ControllerMessage) {
        match message {
            ControllerMessage::Directive(directive) => {
                let roster = directive.roster.unwrap_or_default();
                let target = Target {
                    admitted_boot_id: directive.admitted.map(|incarnation| incarnation.boot_id),
                    confirmed: directive.confirmed,
                    assignment: roster.find_assignment(id).or(roster.find_next_assignment(id)),
                    // Without standbys, the end of a lease does not matter.
                    lease: directive.lease.filter(|_| self.standby_count > 0),
                    active: directive.manifest.map(|manifest| self.converge_table(&manifest.configuration)),
                    prepared: directive.proposal.map(|configuration| self.converge_table(&configuration)),
                };
                match self.isolated_worker == Some(id) {
                    true => self.get_machine(id).held_target = Some(target),
                    false => self.get_machine(id).target = target,
                }
            }
            // No rollout waits for a background job, so these never finish.
            ControllerMessage::RunJob(request) if request.priority == metaroute_protocol::JobPriority::Background => {}
            ControllerMessage::RunJob(request) => self.get_machine(id).jobs.push(*request),
            ControllerMessage::CancelJob(job_id) => self.get_machine(id).jobs.retain(|job| job.id != job_id),
            message => panic!("unexpected message {message:?}"),
        }
    }

    fn converge_table(&mut self, configuration: &Configuration) -> Table {
        let digest = compute_digest(configuration, || self.fetch_blobs(configuration.list_blobs()));
        let &Configuration { version, epoch, sources, .. } = configuration;
        Table { version, epoch, digest, sources, configuration_id: configuration.compute_id() }
    }

    /// Fetches blobs from a copy of the leader. Each fits in one chunk.
    pub(crate) fn fetch_blobs(&self, ids: impl Iterator<Item = BlobId>) -> BlobStore {
        let mut leader = self.leader.clone();
        for blob in ids {
            let message = WorkerMessage::FetchChunk(ChunkRequest { blob, offset: 0, length: blob.length, attempt: 0 });
            leader.handle_input(self.now, Input::Worker(WORKER_IDS[0], message));
        }
        let blobs = leader.poll_outputs(self.now).into_iter().filter_map(|output| match output {
            Output::Worker(_, ControllerMessage::Chunk(chunk)) => Some(Blob::from(chunk.bytes)),
            _ => None,
        });
        blobs.collect()
    }

    fn handle_response(&mut self, id: RequestId, result: ApiResult<Response>) {
        match result {
            Ok(Response::Status(status)) => self.status = Arc::new(status),
            Ok(Response::Verdict(verdict)) => {
                self.history.record_verdict(&verdict, &self.state);
                let state = match verdict.state {
                    VerdictState::Deployed => "deployed",
                    VerdictState::Committed => "committed",
                    _ => "refused",
                };
                self.clients[id as usize].1 = Outcome::Verdict(state, verdict.version);
            }
            _ => self.clients[id as usize].1 = Outcome::Finished,
        }
    }
}

//! The control state machine of a worker: registration, catch-up, peer sessions, jobs and reads.
//!
//! It does no I/O and no long computation, so its heartbeats never wait for either.

mod fetch;
mod interface;
mod jobs;
mod leases;
mod peers;
mod reads;
mod replica;
mod serving;
mod session;
mod transfer;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub use interface::{Input, Output, PeerMessage, WorkerOptions};
pub use jobs::TaskId;
pub use replica::{DurableState, Snapshot};
pub use session::Envelope;

use self::{
    fetch::Source, jobs::JobQueue, leases::Leases, peers::Peers, reads::PendingRead, replica::Replica,
    session::Payload, transfer::Transfers,
};
use crate::{RoutingInput, RoutingOutput, RoutingStatus, TableSet};
use metaroute_protocol::{
    Assignment, CompiledReference, Configuration, ControllerId, ControllerMessage, Directive, HeldJobs, JobError,
    JobId, LogPosition, Relay, SILENCE_TIMEOUT, STATUS_INTERVAL, ShardId, WorkerId, WorkerMessage, WorkerStatus,
};

/// The sender of the newest directive.
#[derive(Debug)]
struct Leader {
    id: ControllerId,
    term_and_sequence: (u64, u64),
    directive_time: Duration,
    last_job_id: JobId,
}

/// A quorum's permission for the current incarnation to host routes.
#[derive(Debug)]
struct Admission {
    /// The newest manifest at the time of the admission, which must be stored first.
    required_position: Option<LogPosition>,
    quorum_deadline: Duration,
}

/// The control state machine. Times are durations since any fixed instant of a clock that also counts a suspend.
#[derive(Debug)]
pub struct Worker {
    options: WorkerOptions,
    now: Duration,
    next_tick_time: Duration,
    next_status_time: Duration,
    /// When a recovering worker stops waiting for a quorum.
    recovery_deadline: Duration,
    /// False while the worker is recovering.
    is_serving: bool,
    /// What the newest roster assigns to this worker, and what it will once this worker has replaced a host.
    assignment: Option<Assignment>,
    next_assignment: Option<Assignment>,
    leases: Leases,
    leader: Option<Leader>,
    admission: Option<Admission>,
    replica: Replica,
    peers: Peers,
    transfers: Transfers,
    jobs: JobQueue,
    reads: BTreeMap<u64, PendingRead>,
    read_count: u64,
    /// The shard that routing has. At first, it has the number of the worker.
    routing_shard: ShardId,
    /// The last tables sent to routing, and the number of `Configure` inputs sent.
    tables: TableSet,
    configure_count: u64,
    /// The [`RoutingStatus::change_count`] from which routing reports on the current assignment.
    assignment_change_count: u64,
    /// The last [`Directive::rebuild_id`] received, and the last one passed to routing.
    requested_rebuild_id: Option<u64>,
    applied_rebuild_id: Option<u64>,
    routing_status: RoutingStatus,
    status: WorkerStatus,
    outputs: VecDeque<Output>,
}

impl Worker {
    /// Starts a recovering worker from the contents of its database.
    pub fn new(now: Duration, options: WorkerOptions, snapshot: Snapshot) -> Self {
        let mut status = WorkerStatus { pid: options.pid, ..WorkerStatus::default() };
        status.incarnation.boot_id = options.boot_id;
        let mut worker = Self {
            now,
            next_tick_time: now,
            next_status_time: now,
            recovery_deadline: now + options.failure_timeout,
            is_serving: false,
            assignment: None,
            next_assignment: None,
            leases: Leases::default(),
            leader: None,
            admission: None,
            replica: Replica::new(snapshot),
            peers: Peers::new(&options),
            transfers: Transfers::default(),
            jobs: JobQueue::default(),
            reads: BTreeMap::new(),
            read_count: 0,
            routing_shard: options.id.to_shard(),
            tables: TableSet::default(),
            configure_count: 0,
            assignment_change_count: 0,
            requested_rebuild_id: None,
            applied_rebuild_id: None,
            routing_status: RoutingStatus::default(),
            status,
            outputs: VecDeque::new(),
            options,
        };
        worker.configure_peers();
        worker.reconcile_state();
        worker
    }

    /// The status as last computed.
    pub fn status(&self) -> &WorkerStatus {
        &self.status
    }

    /// Returns the stored state.
    pub fn get_snapshot(&self) -> Snapshot {
        let state = self.replica.stored.clone();
        Snapshot { blobs: self.replica.blobs.select_blobs(state.list_blobs()), state }
    }

    /// Returns the newest list of API tokens once it has arrived, even if it cannot be stored.
    pub fn get_api_tokens(&self) -> Option<metaroute_protocol::Blob> {
        self.replica.get_api_tokens().map(|(_, tokens)| tokens)
    }

    /// Returns when [`Input::Timeout`] is due.
    pub fn poll_timeout(&self) -> Duration {
        self.next_tick_time.min(self.jobs.poll_timeout())
    }

    /// Returns the next action. Call it until `None` after each input.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.peers.outputs.pop_front().or_else(|| self.outputs.pop_front())
    }

    /// Handles one input. A long gap since the previous one is a pause, which starts a recovery.
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        self.advance_clock(now);
        let change_count = self.peers.change_count;
        if self.dispatch_input(input) || self.peers.change_count != change_count {
            self.reconcile_state();
        }
    }

    fn advance_clock(&mut self, now: Duration) {
        let gap = now.saturating_sub(self.now);
        self.now += gap;
        // The shortest silence after which a peer may have marked this worker unreachable, with a margin.
        if gap >= self.options.failure_timeout * 3 / 4 {
            tracing::warn!(?gap, "the process was paused");
            self.status.incarnation.wake_count += 1;
            self.next_status_time = self.now;
            self.start_recovery();
            self.reconcile_state();
        }
    }

    /// Returns false for the frequent inputs that cannot change anything but the state of a session.
    fn dispatch_input(&mut self, input: Input) -> bool {
        match input {
            Input::Timeout => self.handle_tick(),
            Input::Controller(controller, message) => self.handle_controller_message(controller, message),
            Input::ControllerConnected(controller) => self.send_status(controller),
            Input::Peer(id, PeerMessage::FetchChunk { address, request }) => {
                self.handle_chunk_request(Relay { id, address }, request)
            }
            Input::Peer(_, PeerMessage::Chunk(chunk)) => self.handle_chunk(chunk),
            Input::Peer(peer, PeerMessage::Session(envelope)) => {
                let payload = self.peers.handle_envelope(self.now, peer, envelope);
                return payload.is_some_and(|payload| self.handle_payload(peer, payload));
            }
            Input::PeerDisconnected(peer) => self.peers.handle_disconnection(self.now, peer),
            Input::PeerUnreachable(peer) => {
                self.peers.handle_unreachable(self.now, peer);
                self.transfers
                    .fetcher
                    .expire_sources(|source| matches!(source, Source::Peer(relay) if relay.id == peer));
            }
            Input::Stored(result) => {
                self.replica.handle_write_result(self.now, result);
                self.configure_peers();
            }
            Input::Routing(RoutingOutput::Message { peer, session, message }) => {
                self.peers.send_table_message(peer, session, message);
                return false;
            }
            Input::Routing(RoutingOutput::Status(status)) => self.routing_status = *status,
            Input::Routing(RoutingOutput::Read(number, result)) => self.finish_read(number, result),
            Input::TaskFinished(task, Err(JobError::MissingSources)) if self.jobs.retry_with_sources(task) => {
                self.transfers.keeps_sources = true
            }
            Input::TaskFinished(task @ TaskId(controller, id), result) => {
                self.jobs.finish_task(self.now, task);
                self.outputs.push_back(Output::Controller(controller, WorkerMessage::JobResult { id, result }));
            }
            Input::LocalRead(id, request) => self.start_read(None, id, request),
        }
        true
    }

    fn handle_payload(&mut self, peer: WorkerId, payload: Payload) -> bool {
        match payload {
            Payload::Heartbeat(heartbeat) => {
                if !self.has_quorum() {
                    self.replica.handle_deployment(heartbeat.deployment);
                }
                heartbeat.stop_position.into_iter().for_each(|position| self.leases.handle_stop(position));
                heartbeat
                    .lease
                    .into_iter()
                    .for_each(|lease| self.leases.handle_peer_lease(self.now, lease, heartbeat.stored));
                self.relay_api_tokens(peer, heartbeat.api_tokens);
                let has_manifest = heartbeat.manifest.is_some_and(|(manifest, reference)| {
                    self.replica.handle_manifest(self.now, manifest) | self.replica.handle_peer_reference(reference)
                });
                let has_roster = heartbeat.roster.is_some_and(|roster| self.replica.handle_roster(roster));
                if has_roster {
                    self.configure_peers();
                }
                return has_manifest || has_roster || self.status.is_version_confirmed != self.is_version_confirmed();
            }
            Payload::Table(message) => {
                // The same queue as the session's state changes, to keep their order.
                let input = self.peers.get_shard(peer).map(|shard| RoutingInput::Message(shard, message));
                self.peers.outputs.extend(input.map(Output::Routing));
                return false;
            }
            Payload::ApiTokens(position, tokens) => self.replica.handle_api_tokens(position, tokens),
            Payload::Keepalive => return false,
        }
        true
    }

    fn handle_tick(&mut self) {
        if self.now < self.next_tick_time {
            return;
        }
        self.next_tick_time = self.now + self.options.heartbeat_interval.min(STATUS_INTERVAL);
        self.peers.handle_tick(self.now);
        self.expire_reads();
        if self.now >= self.next_status_time {
            self.next_status_time = self.now + STATUS_INTERVAL;
            self.options.controllers.clone().into_iter().for_each(|controller| self.send_status(controller));
            self.send_held_jobs();
        }
    }

    fn handle_controller_message(&mut self, controller: ControllerId, message: ControllerMessage) {
        match message {
            ControllerMessage::Directive(directive) => self.handle_directive(controller, *directive),
            ControllerMessage::Chunk(chunk) => self.handle_chunk(chunk),
            ControllerMessage::RunJob(request) => {
                request.job.inline_blobs.iter().for_each(|blob| _ = self.replica.blobs.insert(blob.clone()));
                let refusal = WorkerMessage::JobResult { id: request.id, result: Err(JobError::Busy) };
                if !self.jobs.push_job(controller, *request) {
                    self.outputs.push_back(Output::Controller(controller, refusal));
                }
            }
            ControllerMessage::CancelJob(id) => self.cancel_jobs(|owner, job| (owner, job) == (controller, id)),
            ControllerMessage::Read { id, request } => self.start_read(Some(controller), id, request),
        }
    }

    fn handle_directive(&mut self, controller: ControllerId, directive: Directive) {
        let term_and_sequence = (directive.term, directive.sequence);
        if self.leader.as_ref().is_some_and(|leader| leader.term_and_sequence > term_and_sequence) {
            return;
        }
        let leader =
            Leader { id: controller, term_and_sequence, directive_time: self.now, last_job_id: directive.last_job_id };
        if self.leader.replace(leader).is_none_or(|previous| previous.term_and_sequence.0 != directive.term) {
            self.cancel_jobs(|owner, _| owner != controller);
            self.transfers
                .fetcher
                .expire_sources(|source| matches!(source, &Source::Controller(id) if id != controller));
            self.send_status(controller);
        }
        for blob in directive.blobs {
            self.replica.blobs.insert(blob);
        }
        (self.transfers.patches, self.transfers.relays) = (directive.patches, directive.relays);
        if let Some(manifest) = directive.manifest {
            self.replica.handle_manifest(self.now, manifest);
        }
        self.replica.set_proposal(directive.proposal);
        self.replica.desired.select_references(&directive.compiled);
        directive.compiled.into_iter().for_each(|reference| self.jobs.retain_compiled_policy(reference));
        self.requested_rebuild_id = directive.rebuild_id.or(self.requested_rebuild_id);
        self.replica.must_store_confirmed = directive.must_store_confirmed;
        self.peers.stopped_hosts = directive.stopped_hosts;
        let desired = &mut self.replica.desired;
        if directive.confirmed >= desired.confirmed {
            // Only an admission proves that the leader was not deposed, so an empty disk is no attester before one.
            let is_admitted = directive.admitted == Some(self.status.incarnation);
            let replaced_confirmed = Some(desired.replaced_confirmed.unwrap_or(desired.confirmed))
                .filter(|&position| position == LogPosition::default() && !is_admitted);
            self.replica.deployment_position = directive.confirmed;
            (desired.confirmed, desired.tokens) = (directive.confirmed, directive.tokens);
            desired.deployed_version = directive.deployed_version;
            (desired.history_id, desired.replaced_confirmed) = (directive.history_id, replaced_confirmed);
        }
        desired.term = desired.term.max(directive.term);
        if directive.admitted == Some(self.status.incarnation) {
            if let Some(lease) = directive.lease {
                self.leases.handle_leader_lease(self.now, lease, desired.get_position(), directive.confirmed);
            }
            let required_position =
                self.admission.take().map_or(desired.get_position(), |first| first.required_position);
            self.admission = Some(Admission {
                required_position,
                quorum_deadline: self.now + SILENCE_TIMEOUT.max(self.options.failure_timeout),
            });
        }
        if directive.roster.is_some_and(|roster| self.replica.handle_roster(roster)) {
            self.configure_peers();
        }
    }

    fn cancel_jobs(&mut self, is_match: impl Fn(ControllerId, JobId) -> bool) {
        self.outputs.extend(self.jobs.cancel_jobs(is_match).into_iter().map(Output::CancelTask));
    }

    /// Takes every step toward the desired state that is possible now.
    fn reconcile_state(&mut self) {
        self.discard_unobtainable_manifest();
        self.transfer_blobs();
        self.outputs.extend(self.replica.poll_write(self.now).map(|snapshot| Output::Store(Box::new(snapshot))));
        self.peers.deployment = self.replica.get_deployment();
        self.update_serving();
        self.configure_routing();
        self.update_status();
        self.start_tasks();
    }

    fn configure_routing(&mut self) {
        let shard = self.peers.get_assignment().map(|assignment| assignment.shard);
        if let Some(shard) = shard.filter(|&shard| shard != self.routing_shard) {
            (self.routing_shard, self.tables) = (shard, TableSet::default());
            self.outputs.push_back(Output::Routing(RoutingInput::ChangeShard(shard)));
        }
        let stored = shard.and(Some(&self.replica.stored));
        let active = stored.and_then(DurableState::get_active);
        let (prepared, compiled) = (stored.and_then(|stored| stored.proposal.as_ref()), &self.replica.stored.compiled);
        let is_recompiled =
            |old: &CompiledReference| CompiledReference::find(compiled, old.sources).is_some_and(|new| new != *old);
        let must_rebuild =
            self.applied_rebuild_id != self.requested_rebuild_id || self.tables.compiled.iter().any(is_recompiled);
        self.applied_rebuild_id = self.requested_rebuild_id;
        let (is_recovering, old) = (!self.is_serving && self.assignment.is_some(), &self.tables);
        if must_rebuild
            || (active, prepared, is_recovering) != (old.active.as_ref(), old.prepared.as_ref(), old.is_recovering)
        {
            let (compiled, blobs) =
                (compiled.clone(), self.replica.blobs.select_blobs(self.replica.stored.list_blobs()));
            self.tables =
                TableSet { active: active.cloned(), prepared: prepared.cloned(), compiled, blobs, is_recovering };
            self.configure_count += 1;
            let create_input = if must_rebuild { RoutingInput::Rebuild } else { RoutingInput::Configure };
            self.outputs.push_back(Output::Routing(create_input(Box::new(self.tables.clone()))));
        }
    }

    fn start_tasks(&mut self) {
        if self.jobs.mark_long_jobs(self.now) {
            self.send_held_jobs();
        }
        // A job would build the same model beside routing, and all workers wait for the slowest table.
        let has_table = self.status.active.is_some() || self.status.prepared.is_some() || self.status.error.is_some();
        let has_configuration = self.replica.desired.list_configurations().next().is_some();
        if self.is_serving && self.assignment.is_some() && has_configuration && !has_table {
            return;
        }
        let is_converging = self.assignment.is_some()
            && self.tables.active.is_some()
            && self.status.active.as_ref().is_none_or(|table| table.convergence.is_none());
        while let Some((id, task)) = self.jobs.poll_task(self.now, &self.replica.blobs, is_converging) {
            self.outputs.push_back(Output::StartTask(id, Box::new(task)));
        }
    }

    fn update_status(&mut self) {
        let RoutingStatus { change_count, mut active, mut prepared, error } = self.routing_status.clone();
        let assignment = self.peers.get_assignment();
        if assignment != self.status.assignment {
            self.assignment_change_count = self.configure_count + self.peers.change_count;
        }
        // Routing may still report the tables of an earlier assignment.
        let has_tables = assignment.is_some() && change_count >= self.assignment_change_count;
        // A convergence stands only if routing had seen every change of its configuration and its peers.
        if change_count != self.configure_count + self.peers.change_count {
            active.iter_mut().chain(&mut prepared).for_each(|table| table.convergence = None);
        }
        // `confirmed` changes with every entry, and only a registration waits for it.
        if self.has_quorum() {
            self.status.confirmed = self.replica.desired.confirmed;
        }
        let status = WorkerStatus {
            assignment,
            roster_position: self.replica.desired.roster.as_ref().map(|roster| roster.position),
            connected_peers: self.peers.list_connected().map(|(id, _)| id).collect(),
            is_recovering: !self.is_serving,
            is_admitted: self.admission.is_some(),
            has_quorum: self.has_quorum(),
            is_version_confirmed: self.is_version_confirmed(),
            stored: self.replica.stored.get_position(),
            stored_version: self.replica.get_stored_version(),
            committed_version: self.replica.stored.get_active().map_or(0, |active| active.version),
            stored_epoch: self.replica.stored.get_active().map_or(0, |active| active.epoch),
            history_id: self.replica.desired.history_id,
            confirmed: self.replica.desired.confirmed,
            replaced_confirmed: self.replica.desired.replaced_confirmed,
            stored_confirmed: self.replica.stored.confirmed,
            term: self.replica.desired.term,
            active: active.filter(|_| has_tables),
            prepared: prepared.filter(|_| has_tables),
            proposal_id: self.tables.prepared.as_ref().map(Configuration::compute_id),
            error: self.replica.get_error().or(error),
            ..self.status
        };
        // The next periodic status is soon enough for the sessions, which change in bursts.
        self.status.connected_peers.clone_from(&status.connected_peers);
        if status != self.status {
            self.status = status;
            if let Some(leader) = &self.leader {
                self.send_status(leader.id);
            }
        }
    }

    fn send_status(&mut self, controller: ControllerId) {
        (self.status.sequence, self.status.send_time) = (self.status.sequence + 1, self.now);
        self.outputs.push_back(Output::Controller(controller, WorkerMessage::Status(Box::new(self.status.clone()))));
    }

    fn send_held_jobs(&mut self) {
        let Some(Leader { id, term_and_sequence: (term, _), last_job_id, .. }) = self.leader else { return };
        let (ids, long_ids) = self.jobs.list_job_ids(id);
        let message = WorkerMessage::HeldJobs(HeldJobs { term, last_job_id, ids, long_ids });
        self.outputs.push_back(Output::Controller(id, message));
    }
}

//! The leader's state machine. It does no I/O, and time is passed in.
//!
//! It has at most one command outstanding, and that command names the revision of the state that it was decided on.
//! So every decision is atomic with the state that justified it, even across a change of leader.

mod acknowledgments;
mod action_records;
mod approvals;
mod change_assertions;
mod compilation;
mod convergence;
mod directives;
mod event_list;
mod event_validation;
mod folding;
mod injection;
mod intent;
mod interface;
mod membership;
mod publication;
mod reads;
mod registry;
mod replacement;
mod rollouts;
mod scheduler;
mod status;
mod submission;
mod tokens;
mod undo;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use approvals::derive_request_id;
pub use compilation::{CompileTask, CompiledSources};
pub use folding::{FoldTask, FoldedEvents};
pub use intent::{Intent, JobPlan};
pub use interface::*;
use metaroute_analysis::JobOutput;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{
    LogPosition, NetworkCache, RecentStates, Roster, SILENCE_TIMEOUT, STATUS_INTERVAL, WorkerId, WorkerMessage,
    WorkerStatus,
};
pub use reads::RunningState;
pub use rollouts::{ResolveTask, Resolved};
pub use scheduler::{MergeTask, MergedOutput};
use serde::de::DeserializeOwned;
pub(crate) use submission::MAX_ROLLOUT_COUNT;
pub use submission::Submission;

use self::scheduler::{Owner, Scheduler};
use self::{
    compilation::Compilation,
    convergence::Monitor,
    directives::Directives,
    folding::Folding,
    publication::Publication,
    reads::PendingRead,
    registry::{Registry, StatusKind},
    replacement::Replacements,
    rollouts::{Action, Context, RolloutQueue},
    writes::PendingWrite,
};
use crate::history::HistoryReader;
use crate::state::{Change, Command, State};

/// The resolution of deadlines and of progress reports.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The most jobs of one priority, and the most of those from one author.
const MAX_JOB_COUNT: usize = 256;
const MAX_AUTHOR_JOB_COUNT: usize = 64;

/// The leader of one term. Times are durations since any fixed instant of a monotonic clock.
#[derive(Clone)]
pub struct Leader {
    options: LeaderOptions,
    start_time: Duration,
    now: Duration,
    next_tick_time: Duration,
    position: LogPosition,
    state: Arc<State>,
    /// `None` before the first commit.
    intent: Option<Arc<Intent>>,
    published: Publication,
    folding: Folding,
    compilation: Compilation,
    networks: Arc<NetworkCache>,
    declaration_checker: event_validation::DeclarationChecker,
    is_appending: bool,
    /// False while only repeated statuses and messages about jobs have arrived since the last poll.
    has_changes: bool,
    /// The requests that wait for the next confirmation of the leadership, and those that wait for the outstanding one.
    unconfirmed: Vec<(RequestId, Request)>,
    confirming: Option<Vec<(RequestId, Request)>>,
    /// When the leadership is confirmed at the latest, to admit workers and renew their leases.
    next_confirmation_time: Duration,
    registry: Registry,
    /// Of `state`.
    roster: Arc<Roster>,
    /// The hosts and their successors.
    busy_workers: BTreeSet<WorkerId>,
    replacements: Replacements,
    directives: Directives,
    scheduler: Scheduler,
    monitor: Monitor,
    rollouts: RolloutQueue,
    writes: Vec<PendingWrite>,
    reads: BTreeMap<RequestId, PendingRead>,
    read_intents: RecentStates<Arc<Intent>>,
    status_requests: Vec<RequestId>,
    last_read_id: u64,
    outputs: Vec<Output>,
}

impl Leader {
    /// Starts from a state that includes every entry of earlier terms.
    pub fn new(now: Duration, options: LeaderOptions, position: LogPosition, state: Arc<State>) -> Self {
        let mut leader = Self {
            start_time: now,
            now,
            next_tick_time: now,
            position,
            state: Arc::default(),
            intent: None,
            published: Publication::default(),
            folding: Folding::default(),
            compilation: Compilation::default(),
            networks: options.environment.get_network_cache(),
            declaration_checker: Default::default(),
            is_appending: false,
            unconfirmed: Vec::new(),
            confirming: None,
            has_changes: true,
            next_confirmation_time: now + STATUS_INTERVAL,
            roster: Arc::default(),
            busy_workers: BTreeSet::new(),
            replacements: Replacements::default(),
            registry: Registry::new(SILENCE_TIMEOUT.max(options.config.settings.failure_timeout())),
            directives: Directives::default(),
            scheduler: Scheduler::new(options.first_number),
            monitor: Monitor::new(state.get_active().cloned()),
            rollouts: RolloutQueue::default(),
            writes: Vec::new(),
            reads: BTreeMap::new(),
            read_intents: RecentStates::default(),
            status_requests: Vec::new(),
            last_read_id: options.first_number,
            outputs: Vec::new(),
            options,
        };
        leader.directives.recipients.extend(state.workers.keys());
        leader.handle_state(position, state);
        leader.load_mismatch();
        leader
    }

    /// Returns the latest time for the next call of [`Self::poll_outputs`].
    pub fn poll_timeout(&self) -> Duration {
        self.next_tick_time.min(self.scheduler.poll_timeout())
    }

    /// Records one input. Handle all pending inputs before polling, which may cost time for each host.
    pub fn handle_input(&mut self, now: Duration, input: Input) {
        self.now = self.now.max(now);
        self.has_changes |= !matches!(
            input,
            Input::Applied(..)
                | Input::Merged(_)
                | Input::Worker(
                    _,
                    WorkerMessage::Status(_)
                        | WorkerMessage::HeldJobs(_)
                        | WorkerMessage::FetchChunk(_)
                        | WorkerMessage::JobResult { .. }
                )
        );
        match input {
            Input::Applied(position, state) => self.handle_state(position, state),
            Input::Resolved(resolved) => self.rollouts.handle_resolution(resolved),
            Input::Merged(merged) => {
                let result = self.scheduler.handle_merge(merged);
                self.finish_job(result);
            }
            Input::Folded(folded) => self.folding.result = Some(folded),
            Input::Compiled(compiled) => self.compilation.handle_result(compiled),
            Input::AppendFailed => self.is_appending = false,
            Input::LeadershipConfirmed => self.handle_confirmation(),
            Input::Worker(id, message) => self.handle_worker_message(id, message),
            Input::WorkerDisconnected(id) => {
                self.registry.handle_disconnection(id);
                self.probe_if_unreachable(id);
            }
            Input::AttestersRequired(workers) => self.directives.recipients.extend(workers),
            // The plan of a job is of a confirmed snapshot, and its result is right under any leader.
            Input::Request(id, request @ Request::RunJob { .. }) => self.answer_request(id, request),
            Input::Request(id, request) => self.unconfirmed.push((id, request)),
            Input::CancelRequest(id) => self.cancel_request(id),
        }
    }

    /// Takes every step that is possible now, and returns what the driver must do.
    pub fn poll_outputs(&mut self, now: Duration) -> Vec<Output> {
        self.now = self.now.max(now);
        let is_tick = self.now >= self.next_tick_time;
        if is_tick {
            self.next_tick_time = self.now + TICK_INTERVAL;
            self.registry.expire_responsive(self.now);
            self.replacements.median_core_percent = self.registry.compute_median_core_percent();
        }
        if std::mem::take(&mut self.has_changes) || is_tick {
            self.advance_state();
        }
        self.send_directives();
        self.dispatch_slices(is_tick);
        if is_tick {
            self.send_progress();
            self.observe_running_digest();
        }
        std::mem::take(&mut self.outputs)
    }

    fn advance_state(&mut self) {
        if self.confirming.is_none() && (!self.unconfirmed.is_empty() || self.now >= self.next_confirmation_time) {
            self.confirming = Some(std::mem::take(&mut self.unconfirmed));
            self.next_confirmation_time = self.now + STATUS_INTERVAL;
            self.registry.start_confirmation();
            self.outputs.push(Output::ConfirmLeadership);
        }
        self.observe_convergence();
        self.store_mismatch();
        self.append_changes(self.plan_initial_workers());
        let registrations = self.plan_registrations();
        self.append_changes([registrations, self.plan_hosts()].concat());
        self.append_changes(self.plan_replacements());
        self.advance_rollouts();
        // A new proposal may have new shards.
        self.append_changes(self.plan_hosts());
        self.advance_writes();
        self.advance_reads();
        self.publish_events();
        self.answer_status_requests();
        self.update_compilation();
        self.update_directive();
    }

    fn handle_state(&mut self, position: LogPosition, state: Arc<State>) {
        let is_newer = position > self.position;
        self.position = self.position.max(position);
        if state.revision <= self.state.revision {
            // A dry run has added its change request.
            if is_newer && state.revision == self.state.revision {
                self.state = state;
            }
            return;
        }
        if self.intent.as_ref().is_none_or(|intent| !intent.is_current(&state)) {
            let mut intent = Intent::load(&state, &self.networks).expect("a leader validated every committed blob");
            intent.iter_mut().zip(&self.folding.patch).for_each(|(intent, patch)| intent.add_snapshot_patch(patch));
            self.intent = intent.map(Arc::new);
            self.start_folding();
        }
        self.replacements.handle_state(self.now, &self.state, &state);
        if state.fleet.position != self.roster.position || self.state.revision == 0 {
            self.roster = Arc::new(state.create_roster());
            self.busy_workers =
                state.fleet.hosts.values().flat_map(|host| host.successor.into_iter().chain([host.worker])).collect();
            self.registry.handle_members(self.now, &state);
            self.scheduler.set_members(state.workers.keys().copied());
            self.directives.recipients.extend(self.registry.list_ids());
        }
        (self.state, self.is_appending, self.has_changes) = (state, false, true);
        self.directives.recipients.extend(&self.directives.waiting_workers);
        self.publish_state(false);
    }

    fn handle_confirmation(&mut self) {
        self.directives.recipients.extend(self.registry.finish_confirmation());
        self.confirming.take().into_iter().flatten().for_each(|(id, request)| self.answer_request(id, request));
    }

    fn answer_request(&mut self, id: RequestId, request: Request) {
        if let Some(result) = self.start_request(id, request).transpose() {
            self.send_response(id, result);
        }
    }

    /// Returns the response, if the request needs no waiting.
    fn start_request(&mut self, id: RequestId, request: Request) -> ApiResult<Option<Response>> {
        match request {
            Request::GetStatus => self.status_requests.push(id),
            Request::GetIntent => return Ok(Some(Response::Intent(self.get_intent()?, self.state.clone()))),
            Request::ListSamples => return Ok(Some(Response::Samples(self.monitor.samples.clone().into()))),
            Request::RunJob { author, plan } => {
                let (job_count, author_job_count) = self.scheduler.count_jobs(&plan, &author);
                if job_count >= MAX_JOB_COUNT || author_job_count >= MAX_AUTHOR_JOB_COUNT {
                    return Err(ApiError::busy(format!(
                        "the cluster is busy: {job_count} jobs are pending, {author_job_count} from {author}"
                    )));
                }
                self.scheduler.submit_job(self.now, Owner::Request(id), author, *plan);
            }
            Request::Read { query, timeout } => {
                _ = self.reads.insert(id, PendingRead::new(query, self.state.epoch, self.now + timeout))
            }
            Request::Write(write) => self.writes.push(PendingWrite::new(id, write, self.now)),
        }
        Ok(None)
    }

    fn cancel_request(&mut self, id: RequestId) {
        for items in self.confirming.iter_mut().chain([&mut self.unconfirmed]) {
            items.retain(|&(other, _)| other != id);
        }
        self.scheduler.cancel_job(&Owner::Request(id));
        self.reads.remove(&id);
        self.status_requests.retain(|&other| other != id);
        self.writes.retain(|pending| pending.id != id);
    }

    fn handle_worker_message(&mut self, worker: WorkerId, message: WorkerMessage) {
        match message {
            WorkerMessage::Status(status) => self.handle_status(worker, *status),
            WorkerMessage::HeldJobs(held) if held.term != self.options.term => {}
            WorkerMessage::HeldJobs(held) => self.scheduler.handle_held_jobs(self.now, worker, &held),
            WorkerMessage::FetchChunk(request) => self.send_chunk(worker, request),
            WorkerMessage::JobResult { id, result } => {
                let failure = self.scheduler.handle_result(self.now, worker, id, result);
                self.finish_job(failure);
            }
            WorkerMessage::ReadResult { id, result } => self.handle_read_result(id, result),
            WorkerMessage::Stopped { boot_id } => self.registry.handle_stop(&self.state, worker, boot_id),
        }
    }

    fn handle_status(&mut self, worker: WorkerId, status: WorkerStatus) {
        let has_quorum = status.has_quorum;
        if !has_quorum && status.confirmed < self.position {
            self.directives.recipients.insert(worker);
        }
        let kind = self.registry.handle_status(self.now, &self.state, worker, status);
        if kind == StatusKind::Outdated {
            return;
        }
        if let Some(status) = self.registry.get_status(worker) {
            self.scheduler.handle_status(worker, status, self.replacements.is_slow(status));
        }
        self.directives.set_waiting(worker, !has_quorum);
        // The next tick is soon enough for a standby.
        self.has_changes |=
            kind == StatusKind::First || (kind == StatusKind::Changed && self.busy_workers.contains(&worker));
        if kind == StatusKind::First {
            self.next_confirmation_time = self.now;
        }
    }

    fn advance_rollouts(&mut self) {
        if self.rollouts.is_idle(&self.state) {
            return;
        }
        let mut rollouts = std::mem::take(&mut self.rollouts);
        let actions = rollouts.poll_actions(&Context {
            now: self.now,
            options: &self.options,
            position: self.position,
            state: &self.state,
            intent: self.intent.as_ref(),
            published: self.published.state.get_active(),
            workers: &self.list_hosts(),
            mismatch: self.scheduler.get_running_mismatch().map(|mismatch| &*mismatch.message),
            can_append: !self.is_appending,
        });
        self.rollouts = rollouts;
        for action in actions {
            match action {
                Action::Resolve(task) => self.outputs.push(Output::Resolve(task)),
                Action::StartDryRun { request_id, author, plan } => {
                    self.scheduler.submit_job(self.now, Owner::Rollout(request_id), author, *plan)
                }
                Action::CancelDryRun { request_id } => self.scheduler.cancel_job(&Owner::Rollout(request_id)),
                Action::Append(changes) => self.append_changes(changes),
                Action::Repeat => self.advance_rollouts(),
            }
        }
    }

    fn dispatch_slices(&mut self, is_tick: bool) {
        self.scheduler.set_responsive(self.registry.list_responsive());
        // A plan names the compiled policy, and this thread must not wait for it.
        if let Some(intent) = self.published.intent.as_ref().filter(|_| is_tick && !self.compilation.is_running) {
            self.scheduler.start_background_jobs(self.now, intent, !self.state.rollouts.is_empty());
        }
        self.outputs.extend(self.scheduler.poll_outputs(self.now));
    }

    fn finish_job(&mut self, result: Option<(Owner, ApiResult<JobOutput>)>) {
        match result {
            Some((Owner::Request(id), output)) => self.send_response(id, output.map(Response::Job)),
            Some((Owner::Rollout(request_id), output)) => {
                self.has_changes = true;
                self.rollouts.handle_dry_run(&request_id, output)
            }
            None => {}
        }
    }

    /// Appends `changes` unless a command is outstanding. They are then planned again on the state that results.
    fn append_changes(&mut self, changes: Vec<Change>) {
        if !changes.is_empty() && !std::mem::replace(&mut self.is_appending, true) {
            self.outputs.push(Output::Append(Command { revision: self.state.revision, changes }));
        }
    }

    fn send_response(&mut self, id: RequestId, result: ApiResult<Response>) {
        self.outputs.push(Output::Response(id, Box::new(result)));
    }

    fn get_intent(&self) -> ApiResult<Arc<Intent>> {
        self.intent
            .clone()
            .ok_or_else(|| ApiError::bad_input("the cluster has no version yet: run `rollout POLICY --network DIR`"))
    }

    fn read_record<T: DeserializeOwned>(&self, key: &str) -> ApiResult<Option<T>> {
        self.get_history().read_json(key)
    }

    fn get_history(&self) -> HistoryReader<'_> {
        HistoryReader { environment: &*self.options.environment, state: &self.state }
    }
}

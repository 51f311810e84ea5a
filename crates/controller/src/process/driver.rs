//! Drives a [`Leader`] while this controller leads a quorum.

use super::Controller;
use crate::{
    history::ChangeIndex,
    leader::{Environment, Input, Leader, LeaderOptions, Output, Request, RequestId, Response},
    resolution::MergeInputs,
    state::Rollout,
};
use metaroute_api::{ApiResult, Caller};
use metaroute_consensus::Applied;
use metaroute_policy::{CancelOnDrop, Cancellation, poll_cancellation};
use metaroute_protocol::{Bytes, ControllerMessage, Leadership, LogPosition, NetworkCache, Timestamp, WorkerMessage};
use std::{collections::HashMap, io, sync::Arc, time::Duration};
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc, oneshot},
    task::JoinSet,
    time::Instant,
};

/// When the queue is full, connections are no longer read.
const QUEUE_CAPACITY: usize = 4096;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) enum Message {
    Input(Input),
    Request(Request, Client),
}

/// The queue of a [`Driver`].
#[derive(Clone)]
pub(super) struct Queue {
    messages: mpsc::Sender<Message>,
    wakeup: Arc<Notify>,
}

/// Where the progress and the response of a request go.
pub(super) struct Client {
    caller: Caller,
    reply: oneshot::Sender<ApiResult<Response>>,
}

impl Controller {
    /// Drops `message` unless this controller leads.
    pub(super) async fn send_to_driver(&self, message: Message) {
        self.queue_for_driver(message, true).await;
    }

    /// Unless it `is_urgent`, the message may wait for the next one that is, or for the leader's next tick. Waking the
    /// leader's thread costs more than handling a heartbeat.
    pub(super) async fn queue_for_driver(&self, message: Message, is_urgent: bool) {
        let Some(Queue { messages, wakeup }) = self.driver.borrow().clone() else { return };
        drop(messages.send(message).await);
        if is_urgent || messages.capacity() < QUEUE_CAPACITY / 2 {
            wakeup.notify_one();
        }
    }

    /// Passes `request` to the leader. Dropping the future cancels it.
    pub(super) async fn call_leader(&self, caller: &Caller, request: Request) -> ApiResult<Response> {
        let (reply, response) = oneshot::channel();
        self.send_to_driver(Message::Request(request, Client { caller: caller.clone(), reply })).await;
        response.await.map_err(|_| self.consensus.create_not_leader_error())?
    }

    /// Waits until the applied entries may be confirmed to a client.
    pub(super) async fn confirm_durability(&self) -> ApiResult<()> {
        let position = self.consensus.watch_state().borrow().position;
        if !self.consensus.request_attesters(position) {
            self.send_to_driver(Message::Input(Input::AttestersRequired(self.consensus.list_attesters()))).await;
        }
        self.consensus.wait_for_attesters(position).await
    }
}

impl Environment for Arc<Controller> {
    fn read_record(&self, key: &str) -> io::Result<Option<Bytes>> {
        self.consensus.read_record(key).map_err(io::Error::other)
    }

    fn request_attesters(&self, position: LogPosition) -> bool {
        self.consensus.request_attesters(position)
    }

    fn get_change_index(&self) -> Arc<ChangeIndex> {
        self.change_index.clone()
    }

    fn get_network_cache(&self) -> Arc<NetworkCache> {
        self.networks.clone()
    }

    fn get_rollout_age(&self, rollout: &Rollout) -> Duration {
        self.find_rollout_age(rollout).unwrap_or_default()
    }

    fn delegate_merge_check(&self, inputs: &MergeInputs) -> bool {
        let (runtime, mut check) = (Handle::current(), std::pin::pin!(Controller::delegate_merge_check(self, inputs)));
        loop {
            poll_cancellation();
            if let Ok(is_confirmed) =
                runtime.block_on(async { tokio::time::timeout(CANCELLATION_POLL_INTERVAL, &mut check).await })
            {
                return is_confirmed;
            }
        }
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp::now()
    }
}

/// Runs a new [`Leader`] each time that this controller wins an election or regains its quorum.
pub(super) async fn lead_when_elected(controller: Arc<Controller>) {
    let (start, process_number) = (Instant::now(), rand::random::<u64>() >> 1);
    loop {
        if controller.consensus.get_leadership().leader == Some(controller.id)
            && let Ok(term) = controller.consensus.confirm_leadership().await
            && controller.confirm_rollout_ages().await
        {
            tracing::info!(term, "started to lead");
            let mut driver = Driver {
                controller: controller.clone(),
                term,
                clients: HashMap::new(),
                next_request_id: 0,
                resolutions: HashMap::new(),
                tasks: JoinSet::new(),
            };
            // A leader uses fewer than one number each nanosecond.
            driver.run_leader(process_number + start.elapsed().as_nanos() as u64).await;
            tracing::warn!(term, "stopped leading");
        }
        tokio::time::sleep(ELECTION_POLL_INTERVAL).await;
    }
}

struct Driver {
    controller: Arc<Controller>,
    term: u64,
    clients: HashMap<RequestId, Client>,
    next_request_id: RequestId,
    /// The newest [`Output::Resolve`] of each rollout, by request ID.
    resolutions: HashMap<String, CancelOnDrop>,
    /// Each yields the leader's next input, if any.
    tasks: JoinSet<Option<Input>>,
}

impl Driver {
    async fn run_leader(&mut self, first_number: u64) {
        let (controller, term, start) = (self.controller.clone(), self.term, Instant::now());
        let mut applied = controller.consensus.watch_state();
        let Applied { position, state } = applied.borrow_and_update().clone();
        let options = LeaderOptions {
            config: controller.config.clone(),
            term,
            first_number,
            environment: Arc::new(controller.clone()),
        };
        let mut leader = Leader::new(Duration::ZERO, options, position, state);
        let ((sender, mut receiver), wakeup) = (mpsc::channel(QUEUE_CAPACITY), Arc::new(Notify::new()));
        controller.driver.send_replace(Some(Queue { messages: sender, wakeup: wakeup.clone() }));
        controller.list_recent_statuses().into_iter().for_each(|input| leader.handle_input(start.elapsed(), input));
        let mut messages = Vec::new();
        while controller.consensus.get_leadership() == (Leadership { leader: Some(controller.id), term }) {
            leader.poll_outputs(start.elapsed()).into_iter().for_each(|output| self.handle_output(output));
            tokio::select! {
                () = wakeup.notified() => {}
                Some(Ok(input)) = self.tasks.join_next() => messages.extend(input.map(Message::Input)),
                _ = applied.changed() => {}
                () = tokio::time::sleep_until(start + leader.poll_timeout()) => {}
            }
            messages.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(QUEUE_CAPACITY));
            let Applied { position, state } = applied.borrow_and_update().clone();
            self.resolutions.retain(|request_id, _| state.find_rollout(request_id).is_some());
            leader.handle_input(start.elapsed(), Input::Applied(position, state));
            messages.drain(..).for_each(|message| leader.handle_input(start.elapsed(), self.convert_message(message)));
            for (id, _) in self.clients.extract_if(|_, client| client.reply.is_closed()) {
                leader.handle_input(start.elapsed(), Input::CancelRequest(id));
            }
        }
    }

    fn convert_message(&mut self, message: Message) -> Input {
        match message {
            Message::Input(input) => input,
            Message::Request(request, client) => {
                self.next_request_id += 1;
                self.clients.insert(self.next_request_id, client);
                Input::Request(self.next_request_id, request)
            }
        }
    }

    fn handle_output(&mut self, output: Output) {
        let (controller, term) = (self.controller.clone(), self.term);
        match output {
            Output::Append(mut command) => {
                super::command_log::log_command(&command);
                self.tasks.spawn(async move {
                    super::refusals::index_refusals(&mut command);
                    controller.consensus.append_command(term, &command).await.err()?;
                    // The leader appends again at once.
                    tokio::time::sleep(ELECTION_POLL_INTERVAL).await;
                    Some(Input::AppendFailed)
                });
            }
            Output::ConfirmLeadership => {
                self.tasks.spawn(async move {
                    // One slow round of heartbeats must not abandon the running jobs. Losing the quorum ends the retries.
                    while controller.consensus.confirm_leadership().await != Ok(term) {
                        tokio::time::sleep(ELECTION_POLL_INTERVAL).await;
                    }
                    Some(Input::LeadershipConfirmed)
                });
            }
            Output::Resolve(task) => {
                let cancellation = Cancellation::default();
                self.resolutions.insert(task.request_id.clone(), CancelOnDrop(cancellation.clone()));
                self.tasks.spawn_blocking(move || cancellation.run(|| task.resolve_edit(&controller)).ok());
            }
            Output::Merge(task) => _ = self.tasks.spawn_blocking(move || Some(task.merge_results())),
            Output::Fold(task) => _ = self.tasks.spawn_blocking(move || Some(task.fold_events())),
            Output::Compile(task) => _ = self.tasks.spawn_blocking(move || Some(task.compile_policy())),
            Output::ProbeProcess { id, boot_id } => {
                let input = Input::Worker(id, WorkerMessage::Stopped { boot_id });
                self.tasks.spawn_blocking(move || controller.has_worker_ended(id, boot_id).then_some(input));
            }
            Output::Worker(worker, mut message) => {
                if let ControllerMessage::Directive(directive) = &mut message {
                    directive.must_store_confirmed = controller.consensus.is_attester_required(worker);
                }
                controller.send_to_worker(worker, message);
            }
            Output::Progress(id, update) => {
                if let Some(client) = self.clients.get(&id) {
                    client.caller.report_progress(&update.stage, update.completed_count, update.total_count);
                }
            }
            Output::Response(id, result) => {
                if let Some(client) = self.clients.remove(&id) {
                    drop(client.reply.send(*result));
                }
            }
        }
    }
}

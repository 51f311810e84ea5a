//! The connections that workers open to this controller.

use super::{Controller, driver::Message};
use crate::leader::Input;
use futures_util::{StreamExt, stream};
use metaroute_protocol::{ControllerMessage, SILENCE_TIMEOUT, STATUS_INTERVAL, WorkerId, WorkerMessage, encode_value};
use metaroute_transport::{Connection, FrameReceiver, FrameSender, NodeId, has_process_ended};
use std::{collections::BTreeMap, io, time::Instant};
use tokio::sync::{mpsc, watch};

/// The messages queued for one worker. Further ones are dropped, which the protocol tolerates.
const QUEUE_CAPACITY: usize = 128;

pub(super) type WorkerLinks = watch::Sender<BTreeMap<WorkerId, Link>>;

/// A worker's newest connection.
pub(super) struct Link {
    queue: mpsc::Sender<ControllerMessage>,
    /// `None` until a status is consistent with the log. Until then, no directive overwrites what the worker knows.
    last_status: Option<(Instant, WorkerMessage)>,
    /// Since when the next message is awaited. `None` while one is handled, which takes long on a busy leader.
    idle_since: watch::Receiver<Option<Instant>>,
}

impl Controller {
    /// Serves a connection until it fails or the worker opens a newer one.
    pub(super) async fn serve_worker(&self, connection: Connection) -> anyhow::Result<()> {
        let worker = WorkerId(connection.peer.number);
        let (queue, messages) = mpsc::channel(QUEUE_CAPACITY);
        let (idle_sender, idle_since) = watch::channel(None);
        self.workers.send_modify(|links| _ = links.insert(worker, Link { queue, last_status: None, idle_since }));
        self.update_reachable_worker_count();
        let result = tokio::select! {
            result = self.receive_messages(worker, connection.receiver, idle_sender) => result,
            result = send_messages(messages, connection.sender) => result,
        };
        let is_newest = self.workers.borrow().get(&worker).is_some_and(|link| link.queue.is_closed());
        if is_newest {
            self.send_to_driver(Message::Input(Input::WorkerDisconnected(worker))).await;
        }
        Ok(result?)
    }

    /// Lists the current statuses, for which a new leader would otherwise wait up to [`STATUS_INTERVAL`].
    pub(super) fn list_recent_statuses(&self) -> Vec<Input> {
        let links = self.workers.borrow();
        let statuses = links.iter().filter(|(_, link)| !link.queue.is_closed()).filter_map(|(&worker, link)| {
            let (time, status) = link.last_status.as_ref()?;
            (time.elapsed() < STATUS_INTERVAL).then(|| Input::Worker(worker, status.clone()))
        });
        statuses.collect()
    }

    pub(super) fn is_worker_reachable(&self, worker: WorkerId) -> bool {
        let is_recent =
            |(time, _): &(Instant, _)| time.elapsed() < SILENCE_TIMEOUT.max(self.config.settings.failure_timeout());
        let is_live = |link: &Link| !link.queue.is_closed() && link.last_status.as_ref().is_some_and(is_recent);
        self.workers.borrow().get(&worker).is_some_and(is_live)
    }

    /// Keeps telling the other controllers how many members this one hears, so that one that hears them leads.
    pub(super) async fn report_reachable_workers(&self) {
        loop {
            tokio::time::sleep(self.config.settings.heartbeat_interval()).await;
            self.update_reachable_worker_count();
        }
    }

    fn update_reachable_worker_count(&self) {
        let timeout = SILENCE_TIMEOUT.max(self.config.settings.failure_timeout());
        let is_live = |link: &Link| {
            !link.queue.is_closed() && link.idle_since.borrow().is_none_or(|time| time.elapsed() < timeout)
        };
        let (state, links) = (self.get_state(), self.workers.borrow());
        let reachable_workers = state.workers.keys().filter(|worker| links.get(worker).is_some_and(is_live));
        self.consensus.set_reachable_worker_count(reachable_workers.count());
    }

    pub(super) fn send_to_worker(&self, worker: WorkerId, mut message: ControllerMessage) {
        if let ControllerMessage::Directive(directive) = &mut message {
            directive.history_id = self.consensus.get_history_id();
        }
        if self
            .workers
            .borrow()
            .get(&worker)
            .is_none_or(|link| link.last_status.is_none() || link.queue.try_send(message).is_err())
        {
            tracing::trace!(worker = worker.0, "dropped a message");
        }
    }

    /// Returns true on evidence that process `boot_id` of a worker on this machine has ended. It blocks on the disk.
    pub(super) fn has_worker_ended(&self, worker: WorkerId, boot_id: u64) -> bool {
        let node = self.config.get_node(NodeId::from(worker)).ok();
        // A worker that is not in this process's configuration, or that systemd runs, has its directory beside ours.
        let path = node.and_then(|node| self.config.get_data_directory(node));
        let path = path.unwrap_or_else(|| self.data_directory.with_file_name(NodeId::from(worker).to_string()));
        has_process_ended(&path, boot_id)
    }

    async fn receive_messages(
        &self,
        worker: WorkerId,
        mut receiver: FrameReceiver,
        idle_since: watch::Sender<Option<Instant>>,
    ) -> io::Result<()> {
        let mut previous_status = None;
        loop {
            idle_since.send_replace(Some(Instant::now()));
            let message = receiver.receive().await?;
            idle_since.send_replace(None);
            if let WorkerMessage::Stopped { boot_id } = message {
                self.record_shutdown(worker, boot_id);
            }
            let mut is_urgent = !matches!(&message, WorkerMessage::HeldJobs(held) if held.ids.is_empty());
            if let WorkerMessage::Status(status) = &message {
                is_urgent = !status.has_quorum || !previous_status.as_deref().is_some_and(|old| status.repeats(old));
                previous_status = Some(status.clone());
                self.consensus.observe_worker(worker, status);
                let is_consistent = !self.consensus.has_seen_lost_entry(worker);
                let last_status = is_consistent.then(|| (Instant::now(), message.clone()));
                self.workers
                    .send_modify(|links| _ = links.entry(worker).and_modify(|link| link.last_status = last_status));
                if !is_consistent {
                    continue;
                }
            }
            self.queue_for_driver(Message::Input(Input::Worker(worker, message)), is_urgent).await;
        }
    }
}

async fn send_messages(mut messages: mpsc::Receiver<ControllerMessage>, mut sender: FrameSender) -> io::Result<()> {
    let messages = stream::poll_fn(|context| messages.poll_recv(context));
    sender.send_stream(messages.map(|message| (message.get_lane(), encode_value(&message)))).await
}

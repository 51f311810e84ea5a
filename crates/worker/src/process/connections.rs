//! The sockets of a worker: one connection to each controller, and one in each direction to each peer.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use metaroute_protocol::{ControllerId, WorkerId, WorkerMessage};
use metaroute_transport::{ClusterConfig, Connection, Endpoint, Listener, NodeId, Role, encode_message};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::metrics::METRICS;
use crate::{Envelope, Input};

/// Further messages to a controller that does not read are dropped, which the protocol tolerates.
const CONTROLLER_QUEUE_LENGTH: usize = 512;

/// The queue is bounded by the session, which ends when the peer stops acknowledging.
struct PeerConnection {
    address: Arc<str>,
    queue: mpsc::UnboundedSender<Envelope>,
    _task: AbortOnDropHandle<()>,
}

pub(super) struct Connections {
    endpoint: Endpoint,
    inputs: mpsc::Sender<Input>,
    controllers: BTreeMap<ControllerId, mpsc::Sender<WorkerMessage>>,
    peers: BTreeMap<WorkerId, PeerConnection>,
}

impl Connections {
    /// Binds the node's address and starts dialing the controllers.
    pub(super) async fn start(config: &ClusterConfig, id: NodeId, inputs: mpsc::Sender<Input>) -> anyhow::Result<Self> {
        let endpoint = Endpoint::new(config, id)?;
        tokio::spawn(accept_peers(endpoint.listen().await?, inputs.clone()));
        let controllers = config.get_nodes(Role::Controller).map(|node| {
            let (sender, queue) = mpsc::channel(CONTROLLER_QUEUE_LENGTH);
            let link = ControllerLink { id: node.id, queue, inputs: inputs.clone() };
            tokio::spawn(link.run(endpoint.clone(), node.address.clone(), config.settings.heartbeat_interval()));
            (node.id.number, sender)
        });
        Ok(Self { controllers: controllers.collect(), endpoint, inputs, peers: BTreeMap::new() })
    }

    pub(super) fn send_to_controller(&self, controller: ControllerId, message: WorkerMessage) {
        if self.controllers.get(&controller).is_none_or(|queue| queue.try_send(message).is_err()) {
            tracing::debug!(controller, "dropped a message to a controller");
        }
    }

    /// Queues `envelope`, and dials `address` unless a connection to it is open.
    pub(super) fn send_to_peer(&mut self, peer: WorkerId, address: Arc<str>, envelope: Envelope) {
        if self.peers.get(&peer).is_none_or(|connection| connection.queue.is_closed() || connection.address != address)
        {
            let (queue, receiver) = mpsc::unbounded_channel();
            let task =
                tokio::spawn(dial_peer(self.endpoint.clone(), peer, address.clone(), receiver, self.inputs.clone()));
            self.peers.insert(peer, PeerConnection { address, queue, _task: AbortOnDropHandle::new(task) });
        }
        // The session detects a lost envelope.
        self.peers[&peer].queue.send(envelope).ok();
    }

    pub(super) fn disconnect_peer(&mut self, peer: WorkerId) {
        self.peers.remove(&peer);
    }

    /// Sends a last message to every connected controller, and returns once all are written.
    pub(super) async fn announce_stop(&self, boot_id: u64) {
        for &controller in self.controllers.keys() {
            self.send_to_controller(controller, WorkerMessage::Stopped { boot_id });
        }
        for queue in self.controllers.values() {
            queue.closed().await;
        }
    }
}

struct ControllerLink {
    id: NodeId,
    queue: mpsc::Receiver<WorkerMessage>,
    inputs: mpsc::Sender<Input>,
}

impl ControllerLink {
    /// Keeps a connection open until the worker stops.
    async fn run(mut self, endpoint: Endpoint, address: String, retry_delay: Duration) {
        loop {
            let connection = endpoint.connect(self.id, &address).await;
            // An old status is no evidence of the worker's current state.
            while let Ok(message) = self.queue.try_recv() {
                if matches!(message, WorkerMessage::Stopped { .. }) {
                    return;
                }
            }
            let Err(error) = async { self.exchange_messages(connection?).await }.await else { return };
            tracing::debug!(controller = %self.id, %error, "no connection");
            sleep(retry_delay).await;
        }
    }

    async fn exchange_messages(&mut self, Connection { mut sender, mut receiver, .. }: Connection) -> io::Result<()> {
        let receive_messages = async {
            let mut input = Input::ControllerConnected(self.id.number);
            loop {
                self.inputs.send(input).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
                input = Input::Controller(self.id.number, receiver.receive().await?);
            }
        };
        let send_messages = async {
            while let Some(message) = self.queue.recv().await {
                sender.send(&message).await?;
                if matches!(message, WorkerMessage::Stopped { .. }) {
                    break;
                }
            }
            Ok(())
        };
        tokio::select! {
            result = receive_messages => result,
            result = send_messages => result,
        }
    }
}

async fn dial_peer(
    endpoint: Endpoint,
    peer: WorkerId,
    address: Arc<str>,
    queue: mpsc::UnboundedReceiver<Envelope>,
    inputs: mpsc::Sender<Input>,
) {
    let input = match endpoint.connect(NodeId::worker(peer), &address).await {
        Ok(connection) => {
            let Err(error) = send_envelopes(connection, queue).await;
            tracing::debug!(peer, %error, "lost the connection");
            Input::PeerDisconnected(peer)
        }
        Err(error) => {
            tracing::debug!(peer, %error, "no connection");
            Input::PeerUnreachable(peer)
        }
    };
    inputs.send(input).await.ok();
}

async fn send_envelopes(
    connection: Connection,
    mut queue: mpsc::UnboundedReceiver<Envelope>,
) -> io::Result<Infallible> {
    let Connection { mut sender, mut receiver, .. } = connection;
    loop {
        tokio::select! {
            Some(envelope) = queue.recv() => {
                let frame = encode_message(&envelope)?;
                METRICS.sent_bytes.inc_by(frame.len() as u64);
                sender.send_frame(frame).await?;
            }
            // The peer never writes, so this completes when it closes the connection.
            result = receiver.receive_frame() => drop(result?),
        }
    }
}

/// Reads the newest connection of each peer. An older one may be half open, and would never end by itself.
async fn accept_peers(mut listener: Listener, inputs: mpsc::Sender<Input>) {
    let mut readers = BTreeMap::new();
    loop {
        let (mut connection, inputs) = (listener.accept().await, inputs.clone());
        let NodeId { role: Role::Worker, number: peer } = connection.peer else { continue };
        let reader = tokio::spawn(async move {
            while let Ok(envelope) = connection.receiver.receive().await
                && inputs.send(Input::Peer(peer, envelope)).await.is_ok()
            {}
        });
        readers.insert(peer, AbortOnDropHandle::new(reader));
    }
}

//! The sockets of a worker: one connection to each controller, and one in each direction to each peer.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use metaroute_protocol::{ControllerId, WorkerId, WorkerMessage, encode_value};
use metaroute_transport::{ClusterConfig, Connection, Endpoint, Listener, NodeId, Role};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::metrics::METRICS;
use crate::{Input, PeerMessage};

/// Further messages to a controller that does not read are dropped, which the protocol tolerates.
const CONTROLLER_QUEUE_LENGTH: usize = 512;

/// The queue is bounded by the session, which ends when the peer stops acknowledging, and by the peer's chunk requests.
struct PeerConnection {
    address: Arc<str>,
    queue: mpsc::UnboundedSender<PeerMessage>,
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
            (ControllerId(node.id.number), sender)
        });
        Ok(Self { controllers: controllers.collect(), endpoint, inputs, peers: BTreeMap::new() })
    }

    pub(super) fn send_to_controller(&self, controller: ControllerId, message: WorkerMessage) {
        if self.controllers.get(&controller).is_none_or(|queue| queue.try_send(message).is_err()) {
            tracing::debug!(controller = controller.0, "dropped a message to a controller");
        }
    }

    /// Queues `message`, and dials `address` unless a connection to it is open.
    pub(super) fn send_to_peer(&mut self, peer: WorkerId, address: Arc<str>, message: PeerMessage) {
        if self.peers.get(&peer).is_none_or(|connection| connection.queue.is_closed() || connection.address != address)
        {
            let (queue, receiver) = mpsc::unbounded_channel();
            let task =
                tokio::spawn(dial_peer(self.endpoint.clone(), peer, address.clone(), receiver, self.inputs.clone()));
            self.peers.insert(peer, PeerConnection { address, queue, _task: AbortOnDropHandle::new(task) });
        }
        // The receiver detects a lost message.
        self.peers[&peer].queue.send(message).ok();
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
            let mut input = Input::ControllerConnected(ControllerId(self.id.number));
            loop {
                self.inputs.send(input).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
                input = Input::Controller(ControllerId(self.id.number), receiver.receive().await?);
            }
        };
        let messages = stream::unfold(Some(&mut self.queue), async |mut queue| {
            let message = queue.as_mut()?.recv().await?;
            let is_last = matches!(message, WorkerMessage::Stopped { .. });
            Some(((message.get_lane(), encode_value(&message)), queue.filter(|_| !is_last)))
        });
        tokio::select! {
            result = receive_messages => result,
            result = sender.send_stream(messages) => result,
        }
    }
}

async fn dial_peer(
    endpoint: Endpoint,
    peer: WorkerId,
    address: Arc<str>,
    queue: mpsc::UnboundedReceiver<PeerMessage>,
    inputs: mpsc::Sender<Input>,
) {
    let input = match endpoint.connect(NodeId::from(peer), &address).await {
        Ok(connection) => {
            let result = send_peer_messages(connection, queue).await;
            tracing::debug!(peer = peer.0, ?result, "lost the connection");
            Input::PeerDisconnected(peer)
        }
        Err(error) => {
            tracing::debug!(peer = peer.0, %error, "no connection");
            Input::PeerUnreachable(peer)
        }
    };
    inputs.send(input).await.ok();
}

async fn send_peer_messages(
    Connection { mut sender, mut receiver, .. }: Connection,
    mut queue: mpsc::UnboundedReceiver<PeerMessage>,
) -> io::Result<()> {
    let messages = stream::poll_fn(|context| queue.poll_recv(context))
        .map(|message| (message.get_lane(), encode_value(&message)))
        .inspect(|(_, bytes)| METRICS.sent_bytes.inc_by(bytes.len() as u64));
    tokio::select! {
        result = sender.send_stream(messages) => result,
        // The peer never writes, so this completes when it closes the connection.
        result = receiver.receive_frame() => result.map(drop),
    }
}

/// Reads the newest connection of each peer. An older one may be half open, and would never end by itself.
async fn accept_peers(mut listener: Listener, inputs: mpsc::Sender<Input>) {
    let mut readers = BTreeMap::new();
    loop {
        let (mut connection, inputs) = (listener.accept().await, inputs.clone());
        let NodeId { role: Role::Worker, number: peer } = connection.peer else { continue };
        let reader = tokio::spawn(async move {
            while let Ok(message) = connection.receiver.receive().await
                && inputs.send(Input::Peer(WorkerId(peer), message)).await.is_ok()
            {}
        });
        readers.insert(peer, AbortOnDropHandle::new(reader));
    }
}

//! Dialing and accepting connections, with mutual TLS.

use crate::{
    ClusterConfig, Connection, NodeId, Role, Settings,
    protocol_version::{check_protocol_version, explain_handshake_error},
};
use anyhow::Context;
use rustls::{ServerConfig, pki_types::ServerName};
use std::{
    io,
    net::{Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, server::TlsStream};

/// Further connections wait in the kernel's backlog.
const MAX_PENDING_HANDSHAKES: usize = 2048;
/// The delay after a failed `accept`, whose usual cause is the limit of open files.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// In a larger cluster, the default send buffers of a worker's connections could together fill the queue of its network
/// interface for seconds. No keepalive overtakes that queue.
const MAX_SMALL_WORKER_COUNT: usize = 32;
const LARGE_CLUSTER_SEND_BUFFER_BYTES: usize = 192 << 10;

/// One node's means to reach the others. Clones are cheap.
#[derive(Clone)]
pub struct Endpoint {
    connector: TlsConnector,
    server_config: Arc<ServerConfig>,
    listen_address: Arc<str>,
    /// For connections from this worker to others.
    send_buffer_bytes: Option<usize>,
    settings: Settings,
}

impl Endpoint {
    /// Loads the credentials of node `id`.
    pub fn new(config: &ClusterConfig, id: NodeId) -> anyhow::Result<Self> {
        let listen_address = config.get_node(id)?.get_listen_address().into();
        let (client_config, server_config) = config.credentials().load_peer_configs(id)?;
        let has_many_peers = id.role == Role::Worker && config.get_nodes(Role::Worker).count() > MAX_SMALL_WORKER_COUNT;
        Ok(Self {
            send_buffer_bytes: has_many_peers.then_some(LARGE_CLUSTER_SEND_BUFFER_BYTES),
            connector: Arc::new(client_config).into(),
            server_config: Arc::new(server_config),
            listen_address,
            settings: config.settings,
        })
    }

    /// Binds this node's listen address.
    pub async fn listen(&self) -> anyhow::Result<Listener> {
        TlsListener::bind(&self.listen_address, self.server_config.clone(), self.settings).await.map(Listener)
    }

    /// Dials `address`, and fails unless the node there proves within `connect_timeout_ms` that it is `peer`.
    pub async fn connect(&self, peer: NodeId, address: &str) -> io::Result<Connection> {
        let server_name = ServerName::try_from(peer.to_string()).map_err(io::Error::other)?;
        let handshake = async {
            let stream = TcpStream::connect(address).await?;
            configure_socket(&stream, &self.settings)?;
            configure_node_socket(&stream, &self.settings)?;
            if let Some(size) = self.send_buffer_bytes.filter(|_| peer.role == Role::Worker) {
                socket2::SockRef::from(&stream).set_send_buffer_size(size)?;
            }
            self.connector.connect(server_name, stream).await.map_err(|error| explain_handshake_error(peer, error))
        };
        let stream = timeout(self.settings.connect_timeout(), handshake).await??;
        check_protocol_version(peer, stream.get_ref().1)?;
        Ok(Connection::new(peer, stream.into()))
    }
}

/// Accepts connections from nodes of the same cluster.
pub struct Listener(TlsListener);

impl Listener {
    /// Returns the next authenticated connection. It is cancellation safe.
    pub async fn accept(&mut self) -> Connection {
        loop {
            let (stream, address) = self.0.accept().await;
            match read_peer_id(&stream) {
                Some(peer) if check_protocol_version(peer, stream.get_ref().1).is_err() => {}
                Some(peer) => match configure_node_socket(stream.get_ref().0, &self.0.settings) {
                    Ok(()) => return Connection::new(peer, stream.into()),
                    Err(error) => tracing::warn!(%peer, %error, "cannot set the socket's options"),
                },
                None => tracing::warn!(%address, "the peer's certificate has no node ID"),
            }
        }
    }
}

fn read_peer_id(stream: &TlsStream<TcpStream>) -> Option<NodeId> {
    let certificate = webpki::EndEntityCert::try_from(stream.get_ref().1.peer_certificates()?.first()?).ok()?;
    certificate.valid_dns_names().next()?.parse().ok()
}

/// A TLS listener whose handshakes run concurrently, so that a silent client delays no other.
pub struct TlsListener {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    settings: Settings,
    handshakes: JoinSet<(io::Result<TlsStream<TcpStream>>, SocketAddr)>,
}

impl TlsListener {
    /// Binds `address`.
    pub async fn bind(address: &str, config: Arc<ServerConfig>, settings: Settings) -> anyhow::Result<Self> {
        let socket = bind_socket(address).await.with_context(|| format!("cannot listen on {address}"))?;
        // The default backlog of 128 drops connections when 1,000 workers dial a new leader at once.
        socket2::SockRef::from(&socket).listen(MAX_PENDING_HANDSHAKES as i32)?;
        Ok(Self { socket, acceptor: config.into(), settings, handshakes: JoinSet::new() })
    }

    /// Returns the next stream whose handshake succeeded, with the client's address. It is cancellation safe.
    pub async fn accept(&mut self) -> (TlsStream<TcpStream>, SocketAddr) {
        loop {
            tokio::select! {
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_PENDING_HANDSHAKES => match accepted {
                    Ok((stream, address)) => self.start_handshake(stream, address),
                    Err(error) => {
                        tracing::warn!(%error, "accept failed");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                Some(Ok((result, address))) = self.handshakes.join_next() => match result {
                    Ok(stream) => return (stream, address),
                    Err(error) => tracing::info!(%address, %error, "TLS handshake failed"),
                },
            }
        }
    }

    fn start_handshake(&mut self, stream: TcpStream, address: SocketAddr) {
        let (acceptor, settings) = (self.acceptor.clone(), self.settings);
        let handshake = async move {
            configure_socket(&stream, &settings)?;
            timeout(settings.connect_timeout(), acceptor.accept(stream)).await?
        };
        self.handshakes.spawn(async move { (handshake.await, address) });
    }
}

/// `0.0.0.0` stands for every address of the machine, because a host name may resolve to either IP version.
async fn bind_socket(address: &str) -> io::Result<TcpListener> {
    match address.parse::<SocketAddr>() {
        Ok(wildcard) if wildcard.ip().is_unspecified() => {
            TcpListener::bind([(Ipv6Addr::UNSPECIFIED, wildcard.port()).into(), wildcard].as_slice()).await
        }
        _ => TcpListener::bind(address).await,
    }
}

/// Makes an idle connection fail soon after its other end has vanished.
fn configure_socket(stream: &TcpStream, settings: &Settings) -> io::Result<()> {
    let keepalive = socket2::TcpKeepalive::new().with_time(get_idle_time(settings)).with_interval(KEEPALIVE_INTERVAL);
    socket2::SockRef::from(stream).set_tcp_keepalive(&keepalive)?;
    stream.set_nodelay(true)
}

/// Makes a connection between nodes fail soon after a partition begins. Otherwise it would sit in TCP's retransmission
/// backoff for up to two minutes after the partition heals. This also ends a connection whose reader pauses, so it is
/// not for API clients. Also limits the unsent bytes in the kernel, which a control message cannot overtake.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn configure_node_socket(stream: &TcpStream, settings: &Settings) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        socket.set_tcp_user_timeout(Some(2 * get_idle_time(settings)))?;
        socket.set_tcp_notsent_lowat(crate::connection::FRAGMENT_BYTES as u32)?;
    }
    Ok(())
}

fn get_idle_time(settings: &Settings) -> Duration {
    settings.failure_timeout().max(KEEPALIVE_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn wildcard_address_accepts_each_ip_version_of_the_machine() {
        let listener = bind_socket("0.0.0.0:0").await.unwrap();
        for host in ["127.0.0.1", "::1"] {
            let is_configured = TcpListener::bind((host, 0)).await.is_ok();
            let result = TcpStream::connect((host, listener.local_addr().unwrap().port())).await;
            assert_eq!(result.is_ok(), is_configured, "{host}");
        }
    }
}

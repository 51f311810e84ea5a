//! Nodes of different releases refuse each other, because their messages could decode to other values.

use crate::NodeId;
use std::{
    io,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

/// Negotiated with ALPN. Increase it with any change of the messages between nodes, or of the packed weights and
/// compiled policies in them.
pub const PROTOCOL_VERSION: &str = "metaroute/12";
/// Nodes redial many times a second.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Fails unless `connection` has negotiated [`PROTOCOL_VERSION`]. TLS itself accepts a peer that offers no protocol.
pub(crate) fn check_protocol_version(peer: NodeId, connection: &rustls::CommonState) -> io::Result<()> {
    if connection.alpn_protocol() == Some(PROTOCOL_VERSION.as_bytes()) { Ok(()) } else { Err(report_mismatch(peer)) }
}

/// Explains the handshake `error` of a server that has another protocol version.
pub(crate) fn explain_handshake_error(peer: NodeId, error: io::Error) -> io::Error {
    let refusal = rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
    if error.get_ref().and_then(|cause| cause.downcast_ref()) == Some(&refusal) { report_mismatch(peer) } else { error }
}

fn report_mismatch(peer: NodeId) -> io::Error {
    static LAST_LOG_TIME: Mutex<Option<Instant>> = Mutex::new(None);
    let message = format!("{peer} does not use protocol {PROTOCOL_VERSION}: run the same release on every node");
    let mut last_log_time = LAST_LOG_TIME.lock().unwrap_or_else(PoisonError::into_inner);
    if last_log_time.is_none_or(|time| time.elapsed() > LOG_INTERVAL) {
        *last_log_time = Some(Instant::now());
        tracing::error!("{message}");
    }
    io::Error::new(io::ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use crate::{Endpoint, NodeId, Settings, TlsListener, create_local_cluster};
    use std::sync::Arc;

    const CONTROLLER: NodeId = NodeId::controller(1);

    #[tokio::test]
    async fn server_of_another_release_is_refused() {
        for protocols in [vec![], vec![b"metaroute/0".to_vec()]] {
            let directory = tempfile::tempdir().unwrap();
            let config = create_local_cluster(directory.path(), 1, Settings::default()).unwrap();
            let (_, mut server_config) = config.credentials().load_peer_configs(CONTROLLER).unwrap();
            server_config.alpn_protocols = protocols;
            let address = &config.get_node(CONTROLLER).unwrap().address;
            let mut listener = TlsListener::bind(address, server_config.into(), config.settings).await.unwrap();
            let _server = tokio::spawn(async move { listener.accept().await });
            let result = Endpoint::new(&config, NodeId::worker(1)).unwrap().connect(CONTROLLER, address).await;
            let message = result.err().unwrap().to_string();
            assert!(message.contains("controller-1 does not use protocol"), "{message}");
        }
    }

    #[tokio::test]
    async fn client_without_a_protocol_version_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let config = create_local_cluster(directory.path(), 1, Settings::default()).unwrap();
        let mut listener = Endpoint::new(&config, CONTROLLER).unwrap().listen().await.unwrap();
        let (mut client_config, _) = config.credentials().load_peer_configs(NodeId::worker(1)).unwrap();
        client_config.alpn_protocols.clear();
        let read_until_closed = async {
            let stream = tokio::net::TcpStream::connect(&config.get_node(CONTROLLER).unwrap().address).await.unwrap();
            let connector = tokio_rustls::TlsConnector::from(Arc::new(client_config));
            let mut stream = connector.connect("controller-1".try_into().unwrap(), stream).await.unwrap();
            tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
        };
        tokio::select! {
            _ = listener.accept() => panic!("the connection was accepted"),
            _ = read_until_closed => {}
        }
    }
}

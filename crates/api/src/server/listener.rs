//! Accepting HTTP connections: plain on loopback, TLS elsewhere.

use anyhow::Context;
use axum::{Router, serve::Listener};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use metaroute_transport::{ClusterConfig, NodeId, TlsListener};
use std::time::Duration;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    task::JoinSet,
};
use tokio_io_timeout::TimeoutStream;

/// A connection that sends no complete request head for this long is closed.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that accepts no data for this long is closed, which frees the memory of its response.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) async fn serve_router(config: &ClusterConfig, id: NodeId, router: Router) -> anyhow::Result<()> {
    let node = config.get_node(id)?;
    let address = node.get_api_listen_address();
    let mut connections = JoinSet::new();
    tracing::info!(url = node.get_api_url(), "starting the API server");
    if node.is_api_encrypted() {
        let tls_config = config.credentials().load_api_server_config(id)?;
        let mut listener = TlsListener::bind(address, tls_config.into(), config.settings).await?;
        loop {
            spawn_connection(&mut connections, listener.accept().await.0, router.clone());
        }
    }
    let mut listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    loop {
        let (stream, _) = Listener::accept(&mut listener).await;
        if stream.set_nodelay(true).is_ok() {
            spawn_connection(&mut connections, stream, router.clone());
        }
    }
}

fn spawn_connection(
    connections: &mut JoinSet<hyper::Result<()>>,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
) {
    while connections.try_join_next().is_some() {}
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    connections.spawn(builder.serve_connection(TokioIo::new(Box::pin(stream)), TowerToHyperService::new(router)));
}

//! The HTTP server of controllers and workers.

mod authentication;
mod body;
mod body_limits;
mod control_handlers;
mod forwarding;
mod listener;
mod metrics;
mod read_handlers;
mod request_context;
mod request_handlers;
mod response_limits;
mod review_handlers;
mod routes;
mod shared_responses;
mod unknown_input;
mod unread_body;
mod web_page;

use crate::{ControlPlane, NetworkReader};
use metaroute_transport::{ClusterConfig, NodeId};
use std::sync::Arc;

/// Serves the whole API on the address of controller `id`, until the future is dropped.
pub async fn serve_controller(config: &ClusterConfig, id: NodeId, plane: Arc<dyn ControlPlane>) -> anyhow::Result<()> {
    listener::serve_router(config, id, routes::build_controller_router(config, id, plane)?).await
}

/// Serves status, audit, routes and metrics on the address of worker `id`, until the future is dropped.
pub async fn serve_worker(config: &ClusterConfig, id: NodeId, reader: Arc<dyn NetworkReader>) -> anyhow::Result<()> {
    listener::serve_router(config, id, routes::build_worker_router(config, reader)).await
}

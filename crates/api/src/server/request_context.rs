//! What the server attaches to an authenticated request: its request ID and its endpoint's computation queue.

use super::body::QueryInput;
use crate::{ApiResult, Caller, computation::ComputationQueue, validation::validate_request_id};
use axum::{
    Extension,
    extract::{MatchedPath, Request, State},
    middleware::Next,
    response::Response,
};
use serde::Deserialize;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::Mutex;
use utoipa::IntoParams;

/// By the path of the route.
pub(super) type ComputationQueues = Arc<Mutex<HashMap<String, ComputationQueue>>>;

/// The query string of a write.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WriteQuery {
    /// A write with a known ID is not applied again. It takes precedence over a `request_id` in the body.
    request_id: Option<String>,
}

pub(super) async fn attach_context(
    State(queues): State<ComputationQueues>,
    Extension(caller): Extension<Caller>,
    path: MatchedPath,
    query: QueryInput<WriteQuery>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let request_id = query?.0.request_id;
    request_id.as_deref().map(validate_request_id).transpose()?;
    request.extensions_mut().insert(Caller { request_id, ..caller });
    let queue = queues.lock().await.entry(path.as_str().to_owned()).or_default().clone();
    Ok(queue.attach_to(next.run(request)).await)
}

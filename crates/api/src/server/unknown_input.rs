//! Refuses the parts of a request that its operation would ignore. The OpenAPI description says which those are.

use super::body::{Input, QueryInput};
use crate::{ApiError, ApiResult};
use axum::{
    body::{Body, Bytes},
    extract::{FromRequest, MatchedPath, Request, State},
    http::Method,
};
use itertools::Itertools;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::openapi::{Paths, path::ParameterIn};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyObject {}

/// Refuses a query parameter that the operation lacks, and a body with any field if the operation takes no body.
pub(super) async fn refuse_unknown_input(
    State(paths): State<Arc<Paths>>,
    path: MatchedPath,
    query: QueryInput<Vec<(String, String)>>,
    request: Request,
) -> ApiResult<Request> {
    let operation = paths.paths.get(path.as_str()).and_then(|item| match *request.method() {
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => item.get.as_ref(),
    });
    let parameters = operation.into_iter().flat_map(|operation| operation.parameters.iter().flatten());
    let in_query = parameters.filter(|parameter| parameter.parameter_in == ParameterIn::Query);
    let known_names = in_query.map(|parameter| &parameter.name).collect_vec();
    let has_body = operation.is_some_and(|operation| operation.request_body.is_some());
    if let Some((name, _)) = query?.iter().find(|(name, _)| !known_names.contains(&name)) {
        let expected = if known_names.is_empty() {
            "none".to_owned()
        } else {
            format!("`{}`", known_names.iter().format("` or `"))
        };
        let hint = if has_body { "; other values belong in the body" } else { "" };
        return Err(ApiError::bad_input(format!("unknown query parameter `{name}`, expected {expected}{hint}")));
    }
    if has_body {
        return Ok(request);
    }
    let (parts, body) = request.into_parts();
    let bytes = Bytes::from_request(Request::new(body), &()).await?;
    if !bytes.is_empty() {
        Input::<Option<EmptyObject>>::parse(&bytes)?;
    }
    Ok(Request::from_parts(parts, Body::empty()))
}

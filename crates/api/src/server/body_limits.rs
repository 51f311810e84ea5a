//! The limits on request bodies: the size of each, the size of all together, and the time between chunks.

use super::body::attach_guard;
use crate::{
    ApiError, ApiResult, Identity, Right,
    http::{MAX_BODY_BYTES, MAX_DEPLOY_BODY_BYTES, create_too_large_error},
};
use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::{DefaultBodyLimit, Request, State},
    middleware::Next,
    response::Response,
};
use futures_util::TryStreamExt;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// This much of each body is outside the budgets, so that uploads never refuse an ordinary request.
const EXEMPT_BYTES: u64 = 1 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// A budget holds this many bodies of the largest size.
const BUDGET_FACTOR: usize = 2;

/// One permit for each byte of the requests in progress. Each right has its own, so that reads never delay rollouts.
type Budgets = Arc<BTreeMap<Right, Arc<Semaphore>>>;

pub(super) fn create_budgets() -> Budgets {
    let rights = [Right::Read, Right::Verify, Right::Deploy, Right::Admin];
    Arc::new(rights.map(|right| (right, Semaphore::new(BUDGET_FACTOR * get_body_limit(right)).into())).into())
}

fn get_body_limit(right: Right) -> usize {
    if right >= Right::Deploy { MAX_DEPLOY_BODY_BYTES } else { MAX_BODY_BYTES }
}

/// A body that declares its length is refused at once. Any other counts as the largest, and is refused when it is read.
pub(super) async fn limit_body(
    State(budgets): State<Budgets>,
    Extension(identity): Extension<Identity>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let limit = get_body_limit(identity.right);
    let length = request.body().size_hint().exact().unwrap_or(limit as u64);
    if length > limit as u64 {
        return Err(create_too_large_error());
    }
    let (right, budget) = (identity.right, budgets[&identity.right].clone());
    let permit = budget.try_acquire_many_owned(length.saturating_sub(EXEMPT_BYTES) as u32).map_err(|_| {
        let budget_mib = (BUDGET_FACTOR * limit) >> 20;
        ApiError::busy(format!("the node is busy: the requests of `{right}` tokens would exceed {budget_mib} MiB"))
    })?;
    DefaultBodyLimit::max(limit).apply(&mut request);
    Ok(attach_guard(next.run(request.map(|body| limit_idle_time(body, IDLE_TIMEOUT))).await, permit))
}

/// hyper's only timeout is for the request's head.
fn limit_idle_time(body: Body, timeout: Duration) -> Body {
    Body::from_stream(futures_util::stream::try_unfold(body.into_data_stream(), move |mut chunks| async move {
        let chunk = tokio::time::timeout(timeout, chunks.try_next()).await;
        let chunk = chunk.map_err(|_| axum::Error::new(format!("no data arrived for {timeout:?}")))?;
        chunk.map(|chunk| chunk.map(|chunk| (chunk, chunks)))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stalled_body_is_refused() {
        let body = Body::from_stream(futures_util::stream::pending::<ApiResult<Vec<u8>>>());
        let error = axum::body::to_bytes(limit_idle_time(body, Duration::from_millis(1)), 1).await.unwrap_err();
        assert_eq!(error.to_string(), "no data arrived for 1ms");
    }
}

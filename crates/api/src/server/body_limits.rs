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
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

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

/// The part of a budget that one request holds.
struct Charge {
    right: Right,
    permit: OwnedSemaphorePermit,
    /// Why reading the body failed. It replaces the response, because a reader sees only a broken stream.
    error: Option<ApiError>,
}

impl Charge {
    /// Raises the charge to that of a body of `length` bytes.
    fn cover_length(&mut self, length: u64) -> ApiResult<()> {
        let (right, limit) = (self.right, get_body_limit(self.right));
        if length > limit as u64 {
            return Err(create_too_large_error());
        }
        let missing_count = length.saturating_sub(EXEMPT_BYTES + self.permit.num_permits() as u64);
        let permit = self.permit.semaphore().clone().try_acquire_many_owned(missing_count as u32).map_err(|_| {
            let budget_mib = (BUDGET_FACTOR * limit) >> 20;
            ApiError::busy(format!("the node is busy: the requests of `{right}` tokens would exceed {budget_mib} MiB"))
        })?;
        self.permit.merge(permit);
        Ok(())
    }
}

/// A body that declares its length is charged or refused at once, and any other as it arrives.
pub(super) async fn limit_body(
    State(budgets): State<Budgets>,
    Extension(Identity { right, .. }): Extension<Identity>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let permit = budgets[&right].clone().try_acquire_many_owned(0).map_err(ApiError::internal)?;
    let mut charge = Charge { right, permit, error: None };
    charge.cover_length(request.body().size_hint().lower())?;
    let charge = Arc::new(Mutex::new(charge));
    DefaultBodyLimit::disable().apply(&mut request);
    let response = next.run(request.map(|body| limit_chunks(body, charge.clone(), IDLE_TIMEOUT))).await;
    let error = charge.lock().await.error.take();
    error.map_or_else(|| Ok(attach_guard(response, charge)), Err)
}

/// Charges each chunk, and limits the time between chunks: hyper's only timeout is for the request's head.
fn limit_chunks(body: Body, charge: Arc<Mutex<Charge>>, timeout: Duration) -> Body {
    let state = (body.into_data_stream(), charge, 0);
    Body::from_stream(futures_util::stream::try_unfold(state, move |(mut chunks, charge, mut length)| async move {
        let result = match tokio::time::timeout(timeout, chunks.try_next()).await {
            Ok(chunk) => {
                let Some(chunk) = chunk? else { return Ok(None) };
                length += chunk.len() as u64;
                charge.lock().await.cover_length(length).map(|()| chunk)
            }
            Err(_) => Err(ApiError::bad_input(format!("no data arrived for {timeout:?}"))),
        };
        charge.lock().await.error = result.as_ref().err().cloned();
        result.map(|chunk| Some((chunk, (chunks, charge, length)))).map_err(axum::Error::new)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stalled_body_is_refused() {
        let body = Body::from_stream(futures_util::stream::pending::<ApiResult<Vec<u8>>>());
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let charge = Arc::new(Mutex::new(Charge { right: Right::Read, permit, error: None }));
        let error =
            axum::body::to_bytes(limit_chunks(body, charge.clone(), Duration::from_millis(1)), 1).await.unwrap_err();
        assert_eq!(error.to_string(), "no data arrived for 1ms");
        assert_eq!(charge.lock().await.error, Some(ApiError::bad_input("no data arrived for 1ms")));
    }
}

//! The memory budgets of responses that have whole policies, inventories or routing tables.
//!
//! A request reserves memory to build its response, and keeps it until the encoded response has a part of the budget
//! for sending. So slow clients delay further requests instead of adding to the memory.

use crate::{ApiError, ApiResult};
use axum::{
    body::Bytes,
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use metaroute_protocol::MAX_ROUTE_COUNT;
use serde::Serialize;
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The requests that decode stored versions at the same time.
const MAX_VERSION_READ_COUNT: usize = 3;
const MAX_UNSENT_BYTES: usize = 512 << 20;
/// This much of each response is outside the budget, so that downloads never refuse a small response.
const EXEMPT_BYTES: usize = 1 << 20;
/// After this time in the queue of a budget, the answer is `Busy`.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ResponseBudgets {
    version_reads: Budget,
    routes: Budget,
    unsent_bytes: Budget,
}

struct Budget {
    permits: Arc<Semaphore>,
    capacity: usize,
    unit: &'static str,
}

/// Returns its part of the budget when the connection has sent or dropped the bytes.
struct ChargedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Budget {
    fn new(capacity: usize, unit: &'static str) -> Self {
        Self { permits: Semaphore::new(capacity).into(), capacity, unit }
    }

    /// A `count` above the capacity takes the whole budget.
    async fn reserve_permits(&self, count: usize) -> ApiResult<OwnedSemaphorePermit> {
        let acquisition = self.permits.clone().acquire_many_owned(count.min(self.capacity) as u32);
        let result = tokio::time::timeout(QUEUE_TIMEOUT, acquisition).await.map_err(|_| {
            ApiError::busy(format!("the node is busy: its responses would exceed {} {}", self.capacity, self.unit))
        })?;
        result.map_err(ApiError::internal)
    }
}

impl Default for ResponseBudgets {
    fn default() -> Self {
        Self {
            version_reads: Budget::new(MAX_VERSION_READ_COUNT, "concurrent reads of versions"),
            routes: Budget::new(MAX_ROUTE_COUNT + MAX_ROUTE_COUNT / 2, "routes"),
            unsent_bytes: Budget::new(MAX_UNSENT_BYTES, "unsent bytes"),
        }
    }
}

impl ResponseBudgets {
    /// Responds with the JSON of `read`, which decodes stored versions. It is encoded off the runtime's threads.
    pub(super) async fn send_versions<T: Serialize + Send + 'static>(
        &self,
        read: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<Response> {
        let permit = self.version_reads.reserve_permits(1).await?;
        let value = read.await?;
        let encoding = tokio::task::spawn_blocking(move || {
            serde_json::to_vec(&value).map(|json| (json.into_boxed_slice(), permit))
        });
        let (json, _permit) = encoding.await.map_err(ApiError::internal)?.map_err(ApiError::internal)?;
        Ok(([(CONTENT_TYPE, "application/json")], self.charge_bytes(json.into()).await?).into_response())
    }

    /// Reserves the memory to read and format `route_count` routes.
    pub(super) async fn reserve_routes(&self, route_count: usize) -> ApiResult<OwnedSemaphorePermit> {
        self.routes.reserve_permits(route_count.min(MAX_ROUTE_COUNT)).await
    }

    /// Returns `bytes`, which count toward [`MAX_UNSENT_BYTES`] until they are dropped.
    pub(super) async fn charge_bytes(&self, bytes: Bytes) -> ApiResult<Bytes> {
        let permit = self.unsent_bytes.reserve_permits(bytes.len().saturating_sub(EXEMPT_BYTES)).await?;
        Ok(Bytes::from_owner(ChargedBytes { bytes, _permit: permit }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[tokio::test]
    async fn a_large_read_of_routes_delays_only_other_large_ones() {
        let budgets = ResponseBudgets::default();
        let permit = budgets.reserve_routes(usize::MAX).await.unwrap();
        assert!(budgets.reserve_routes(MAX_ROUTE_COUNT).now_or_never().is_none());
        assert!(budgets.reserve_routes(500_000).await.is_ok());
        drop(permit);
        assert!(budgets.reserve_routes(MAX_ROUTE_COUNT).await.is_ok());
    }
}

//! The wire conventions that the client and the server share.

use crate::{ApiError, ErrorKind, ProgressUpdate};
use metaroute_transport::ClusterConfig;
use reqwest::header::HeaderName;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub(crate) const NDJSON_TYPE: &str = "application/x-ndjson";
pub(crate) const VERSION_CONFIRMED_HEADER: HeaderName = HeaderName::from_static("metaroute-version-confirmed");
pub(crate) const STATE_ID_HEADER: HeaderName = HeaderName::from_static("metaroute-state-id");
/// Holds 128 MiB of new policy text and the names of its files. JSON doubles each quote, backslash, tab and line end.
pub(crate) const MAX_BODY_BYTES: usize = 272 << 20;
/// The text of a network inventory.
pub(crate) const MAX_INVENTORY_BYTES: usize = 512 << 20;
/// A token with the right `deploy` may send the first version: a policy of the largest size, and an inventory.
pub(crate) const MAX_DEPLOY_BODY_BYTES: usize = 2 * metaroute_policy::limits::MAX_SOURCE_BYTES + MAX_INVENTORY_BYTES;

/// A line of a streamed response: any number of `Progress`, then one `Result` or `Error`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum StreamLine<T> {
    Progress(ProgressUpdate),
    Result(T),
    Error(ApiError),
}

pub(crate) fn create_too_large_error() -> ApiError {
    let (limit, deploy_limit) = (MAX_BODY_BYTES >> 20, MAX_DEPLOY_BODY_BYTES >> 20);
    let message =
        format!("the request exceeds the limit of {limit} MiB, or {deploy_limit} MiB with the right `deploy`");
    ApiError::new(ErrorKind::TooLarge, message)
}

/// Builds an HTTP client that trusts only the cluster's authority, and sends tokens to no proxy or redirect target.
pub(crate) fn build_http_client(config: &ClusterConfig) -> anyhow::Result<reqwest::Client> {
    Ok(reqwest::Client::builder()
        .use_preconfigured_tls(config.credentials().load_api_client_config()?)
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(config.settings.connect_timeout())
        .pool_idle_timeout(Duration::from_secs(10))
        .build()?)
}

impl From<reqwest::Error> for ApiError {
    fn from(error: reqwest::Error) -> Self {
        let origin = error.url().map_or("the node".to_owned(), |url| url.origin().ascii_serialization());
        Self::unavailable(format!("the connection to {origin} failed: {}", anyhow::Error::new(error).root_cause()))
    }
}

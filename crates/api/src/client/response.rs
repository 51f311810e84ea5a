//! Decoding of responses.

use crate::{
    ApiError, ApiResult, ProgressUpdate,
    http::{NDJSON_TYPE, StreamLine},
};
use reqwest::{Response, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;

/// Turns an error status into the [`ApiError`] in its body.
pub(super) async fn check_status(response: Response) -> ApiResult<Response> {
    if response.status().is_success() {
        return Ok(response);
    }
    let unexpected = ApiError::internal(format!("{} answered with HTTP status {}", response.url(), response.status()));
    Err(serde_json::from_slice(&response.bytes().await?).unwrap_or(unexpected))
}

/// Reads a JSON body, or a stream of progress lines that ends with a result.
pub(super) async fn read_result<T: DeserializeOwned>(
    mut response: Response,
    on_progress: impl Fn(&ProgressUpdate),
) -> ApiResult<T> {
    if response.headers().get(CONTENT_TYPE).is_none_or(|value| value != NDJSON_TYPE) {
        return parse_json(&response.bytes().await?);
    }
    let mut line = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        for part in chunk.split_inclusive(|&byte| byte == b'\n') {
            line.extend_from_slice(part);
            if line.ends_with(b"\n") {
                match parse_json(&std::mem::take(&mut line))? {
                    StreamLine::Progress(update) => on_progress(&update),
                    StreamLine::Result(result) => return Ok(result),
                    StreamLine::Error(error) => return Err(error),
                }
            }
        }
    }
    Err(ApiError::unavailable("the response ended before its result"))
}

/// Passes each chunk of the body to `write_chunk`. Its error is the inner one, which is not retried.
pub(super) async fn copy_body(
    mut response: Response,
    mut write_chunk: impl FnMut(&[u8]) -> std::io::Result<()>,
) -> ApiResult<std::io::Result<()>> {
    while let Some(chunk) = response.chunk().await? {
        if let Err(error) = write_chunk(&chunk) {
            return Ok(Err(error));
        }
    }
    Ok(Ok(()))
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> ApiResult<T> {
    serde_json::from_slice(bytes).map_err(|error| ApiError::internal(format!("invalid response: {error}")))
}

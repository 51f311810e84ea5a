//! Request and response bodies: JSON input, errors, progress streams and CSV.

use super::authentication::Authenticator;
use crate::{
    ApiError, ApiResult, Caller, ErrorKind, ProgressUpdate,
    computation::ComputationQueue,
    http::{NDJSON_TYPE, StreamLine},
};
use axum::{
    Extension, Json,
    body::{Body, Bytes},
    extract::{
        FromRequest, FromRequestParts, Request,
        rejection::{BytesRejection, QueryRejection},
    },
    http::{HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use futures_util::{FutureExt, future::BoxFuture};
use serde::{Serialize, de::DeserializeOwned};
use std::time::Duration;
use tokio::sync::watch;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the memory of parsing, which needs up to 64 bytes for a value of 2 bytes.
const MAX_VALUE_COUNT: usize = 5_000_000;

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.kind {
            ErrorKind::BadInput => StatusCode::BAD_REQUEST,
            ErrorKind::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorKind::Forbidden => StatusCode::FORBIDDEN,
            ErrorKind::StalePatch => StatusCode::CONFLICT,
            ErrorKind::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorKind::Busy => StatusCode::TOO_MANY_REQUESTS,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Timeout => StatusCode::GATEWAY_TIMEOUT,
            ErrorKind::Internal => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let mut response = (status, Json(self)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::bad_input(rejection.body_text())
    }
}

impl From<BytesRejection> for ApiError {
    fn from(rejection: BytesRejection) -> Self {
        Self::bad_input(rejection.body_text())
    }
}

/// A query string, whose rejection converts to an [`ApiError`].
pub(super) type QueryInput<T> = Result<axum::extract::Query<T>, QueryRejection>;

/// A JSON body. It is parsed off the runtime's threads, which also send heartbeats.
pub(super) struct Input<T>(pub(super) T);

impl<S: Send + Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for Input<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let extensions = request.extensions();
        let (authenticator, caller) = (extensions.get::<Authenticator>().cloned())
            .zip(extensions.get::<Caller>().cloned())
            .expect("`authenticate_request` adds the extensions");
        let bytes = Bytes::from_request(request, state).await?;
        let input = tokio::task::spawn_blocking(move || Self::parse(&bytes)).await.map_err(ApiError::internal)?;
        // The upload may have taken any time.
        caller.check_token(&*authenticator.reader).and(input)
    }
}

impl<T: DeserializeOwned> Input<T> {
    /// Refuses an unknown field at any depth. The types cannot do that themselves, because stored data uses them too.
    pub(super) fn parse(bytes: &[u8]) -> ApiResult<Self> {
        if bytes.len() > MAX_VALUE_COUNT && count_values(bytes) > MAX_VALUE_COUNT {
            return Err(ApiError::new(
                ErrorKind::TooLarge,
                format!("the request body has more than {MAX_VALUE_COUNT} JSON values"),
            ));
        }
        let (mut deserializer, mut unknown_path) = (serde_json::Deserializer::from_slice(bytes), None);
        let result = serde_ignored::deserialize(&mut deserializer, |path| {
            // A segment `?` stands for an `Option`.
            unknown_path.get_or_insert_with(|| path.to_string().replace("?.", ""));
        });
        match (unknown_path, result.and_then(|value| deserializer.end().map(|()| value))) {
            (Some(path), _) => Err(ApiError::bad_input(format!("invalid request body: unknown field `{path}`"))),
            (None, result) => {
                result.map(Self).map_err(|error| ApiError::bad_input(format!("invalid request body: {error}")))
            }
        }
    }
}

/// Counts the commas and opening brackets of `json` outside its strings.
fn count_values(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut count) = (json.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b',' | b'[' | b'{' => count += usize::from(!is_in_string),
            _ => {}
        }
    }
    count
}

/// A long operation. Its response is one JSON object, or a stream with progress if the client accepts NDJSON.
pub(super) struct Operation {
    caller: Caller,
    is_streamed: bool,
}

impl<S: Send + Sync> FromRequestParts<S> for Operation {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Extension(caller) = Extension::from_request_parts(parts, state).await.map_err(ApiError::internal)?;
        Ok(Self { caller, is_streamed: parts.headers.get(header::ACCEPT).is_some_and(|value| value == NDJSON_TYPE) })
    }
}

impl Operation {
    /// Replaces the `request_id` of a body with that of the query string, if there is one.
    pub(super) fn override_request_id(&self, request_id: &mut String) {
        if let Some(query_request_id) = &self.caller.request_id {
            request_id.clone_from(query_request_id);
        }
    }

    /// Runs the future that `start` returns, until it completes or the client disconnects.
    pub(super) async fn respond_with<T, F>(self, start: impl FnOnce(Caller) -> F) -> Response
    where
        T: Serialize + Send + 'static,
        F: Future<Output = ApiResult<T>> + Send + 'static,
    {
        let progress = self.caller.progress.subscribe();
        let operation = start(self.caller);
        if self.is_streamed {
            // The body is polled after the handler has returned.
            stream_progress(ComputationQueue::get_current().attach_to(operation).boxed(), progress)
        } else {
            operation.await.map(Json).into_response()
        }
    }
}

fn stream_progress<T: Serialize + Send + 'static>(
    operation: BoxFuture<'static, ApiResult<T>>,
    progress: watch::Receiver<ProgressUpdate>,
) -> Response {
    let lines = futures_util::stream::unfold(Some((operation, progress)), |state| async {
        let (mut operation, progress) = state?;
        let line = match tokio::time::timeout(PROGRESS_INTERVAL, &mut operation).await {
            Ok(result) => result.map_or_else(StreamLine::Error, StreamLine::Result),
            Err(_) => StreamLine::Progress(progress.borrow().clone()),
        };
        let next_state = matches!(line, StreamLine::Progress(_)).then_some((operation, progress));
        Some((serde_json::to_string(&line).map(|text| text + "\n"), next_state))
    });
    ([(header::CONTENT_TYPE, NDJSON_TYPE)], Body::from_stream(lines)).into_response()
}

pub(super) fn create_csv_response(body: Body) -> Response {
    ([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response()
}

/// Drops `guard` with the body of `response`, because a streamed operation runs while its body is sent.
pub(super) fn attach_guard(response: Response, guard: impl Send + 'static) -> Response {
    response.map(|body| {
        Body::new(http_body_util::BodyExt::map_frame(body, move |frame| {
            let _owned = &guard;
            frame
        }))
    })
}

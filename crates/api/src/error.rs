//! The error of every operation.

use metaroute_analysis::AnalysisError;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, fmt::Display};
use utoipa::ToSchema;

const MAX_LINE_BYTES: usize = 2 << 10;
const MAX_MESSAGE_BYTES: usize = 64 << 10;

/// The result of an operation.
pub type ApiResult<T> = Result<T, ApiError>;

/// Why an operation has no result. A negative verdict is a result, not an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub kind: ErrorKind,
    pub message: String,
    /// With `busy`: how long the queue is expected to stay full, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_seconds: Option<u64>,
}

/// The class of an [`ApiError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// HTTP 400.
    BadInput,
    /// HTTP 401: the token is missing, unknown or revoked.
    Unauthenticated,
    /// HTTP 403: the token lacks the right.
    Forbidden,
    /// HTTP 409: the base of `policy_patch` has been replaced. The client sends the whole policy.
    StalePatch,
    /// HTTP 413: the body exceeds its limit.
    TooLarge,
    /// HTTP 429: a queue is full and nothing was done. The client retries.
    Busy,
    /// HTTP 503: the node is recovering, or is not the leader with a quorum. The client retries.
    Unavailable,
    /// HTTP 504: the request's timeout passed, and the outcome is not known.
    Timeout,
    /// HTTP 500.
    Internal,
}

impl ApiError {
    /// An error whose message includes the causes of `message`. It is shortened if it quotes a large input.
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        let message = format!("{message:#}");
        let lines: Vec<_> = shorten_text(&message, MAX_MESSAGE_BYTES)
            .split('\n')
            .map(|line| shorten_text(line, MAX_LINE_BYTES).into_owned())
            .collect();
        Self { kind, message: lines.join("\n"), retry_after_seconds: None }
    }

    /// An error of kind [`ErrorKind::BadInput`].
    pub fn bad_input(message: impl Display) -> Self {
        Self::new(ErrorKind::BadInput, message)
    }

    /// An error of kind [`ErrorKind::Busy`].
    pub fn busy(message: impl Display) -> Self {
        Self::new(ErrorKind::Busy, message)
    }

    /// An error of kind [`ErrorKind::Unavailable`].
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    /// An error of kind [`ErrorKind::Timeout`].
    pub fn timeout(message: impl Display) -> Self {
        Self::new(ErrorKind::Timeout, message)
    }

    /// An error of kind [`ErrorKind::Internal`].
    pub fn internal(message: impl Display) -> Self {
        Self::new(ErrorKind::Internal, message)
    }
}

/// Keeps `max_bytes` of `text`, from both ends: a message states its cause before or after the quoted input.
fn shorten_text(text: &str, max_bytes: usize) -> Cow<'_, str> {
    if text.len() <= max_bytes {
        return text.into();
    }
    let (head_end, tail_start) =
        (text.floor_char_boundary(max_bytes / 2), text.ceil_char_boundary(text.len() - max_bytes / 2));
    format!("{} [...] {}", &text[..head_end], &text[tail_start..]).into()
}

impl From<AnalysisError> for ApiError {
    fn from(error: AnalysisError) -> Self {
        match error {
            AnalysisError::Input(_) => Self::bad_input(error),
            AnalysisError::Internal(_) | AnalysisError::Mismatch(_) => Self::internal(error),
        }
    }
}

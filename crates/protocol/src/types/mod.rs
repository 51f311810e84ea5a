//! The bodies of requests and responses. They are JSON types: several do not round-trip through postcard.

mod changes;
mod history;
mod policy_edit;
mod queries;
mod requests;
mod status;
mod tokens;

pub use jiff::Timestamp;
pub use {changes::*, history::*, policy_edit::*, queries::*, requests::*, status::*, tokens::*};

use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::ToSchema;

/// A timeout in seconds: positive, at most one day, 90 by default.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "f64")]
pub struct Timeout(f64);

impl Timeout {
    const MAX_SECONDS: f64 = 86_400.0;

    /// The timeout as a duration.
    pub fn to_duration(self) -> Duration {
        Duration::from_secs_f64(self.0)
    }

    /// Returns what remains after the whole seconds of `elapsed`, and at least a millisecond.
    pub fn subtract(self, elapsed: Duration) -> Self {
        Self((self.0 - elapsed.as_secs() as f64).max(0.001))
    }
}

impl Default for Timeout {
    fn default() -> Self {
        Self(90.0)
    }
}

impl TryFrom<f64> for Timeout {
    type Error = anyhow::Error;

    fn try_from(seconds: f64) -> anyhow::Result<Self> {
        let is_valid = seconds > 0.0 && seconds <= Self::MAX_SECONDS;
        anyhow::ensure!(is_valid, "timeout is {seconds} seconds, expected above 0 and at most {}", Self::MAX_SECONDS);
        Ok(Self(seconds))
    }
}

impl std::str::FromStr for Timeout {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        text.parse::<f64>()?.try_into()
    }
}

/// How far a running operation is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProgressUpdate {
    /// Such as `queued`, `verifying`, `preparing` or `activating`.
    pub stage: String,
    pub completed_count: u64,
    /// 0 if unknown.
    pub total_count: u64,
}

/// Returns a random request ID.
pub fn generate_request_id() -> String {
    format!("{:024x}", rand::random::<u128>() >> 32)
}

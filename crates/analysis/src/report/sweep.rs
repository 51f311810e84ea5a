//! The report of a failure sweep.

use super::{AssertionResult, RouteExample};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What fails in one case of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    Link,
    Router,
    Region,
}

impl FailureKind {
    pub const ALL: [Self; 3] = [Self::Link, Self::Router, Self::Region];

    pub fn as_str(self) -> &'static str {
        ["link", "router", "region"][self as usize]
    }
}

/// The result of a failure sweep.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SweepReport {
    /// The number of failures that were simulated.
    pub failure_count: u64,
    /// The failures that lose routes or break an assertion, worst first.
    pub failures: Vec<FailureImpact>,
    /// The assertions, checked with no failure.
    pub assertions: Vec<AssertionResult>,
}

/// The effect of one failure on the routers that stay live.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailureImpact {
    pub kind: FailureKind,
    /// The region, the router, or the two ends of the link.
    pub name: String,
    pub lost_count: u64,
    /// The part of `lost_count` for prefixes whose every origin is among the failed routers.
    pub lost_with_origin_count: u64,
    pub changed_count: u64,
    pub lost_example: Option<RouteExample>,
    /// Counts only the routes that satisfy the assertion with no failure.
    pub broken_assertions: Vec<AssertionResult>,
}

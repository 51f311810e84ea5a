//! The report of an assertion.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The outcome of one line of an assertions file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AssertionResult {
    pub line: u32,
    pub text: String,
    pub holds: bool,
    /// The index of the first phase in which the assertion fails. The next two fields describe that phase.
    pub phase: Option<u32>,
    pub violation_count: u64,
    pub example: Option<RouteExample>,
}

/// A route that shows a failed assertion or a loss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteExample {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub router: String,
    /// From `router` to the origin; empty if the prefix is prohibited.
    pub path: Vec<String>,
    /// The path before the policy change, events or failure; empty if there was none.
    pub old_path: Vec<String>,
}

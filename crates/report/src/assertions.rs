//! The report of an assertion.

use crate::LinkLoad;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The outcome of one line of an assertions file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AssertionResult {
    pub line: u32,
    pub text: String,
    pub holds: bool,
    /// The index of the first phase in which the assertion fails. The other fields describe that phase.
    pub phase: Option<u32>,
    pub violation_count: u64,
    /// The part of `violation_count` that violates the assertion in the base too, by at least as much.
    #[serde(default)]
    pub preexisting_count: u64,
    /// For `avoid`: the part of `violation_count` that has no valley-free path around the routers, whatever the policy.
    #[serde(default)]
    pub no_alternative_count: u64,
    /// A new violation if there is one. For `max`, it is the one with the highest sum.
    pub example: Option<RouteExample>,
    /// For `max`: the sum over the path of `example`. For `max-increase`: its increase. Null if that is unknown.
    pub measured_value: Option<u64>,
    /// For `max utilization`, whose counts are of link directions: the busiest one that violates it, a new one if any.
    pub link: Option<LinkLoad>,
    /// For `max routes`, whose counts are of routers: the violating one with the most routes, a new one if any.
    /// `measured_value` is its number of routes.
    #[serde(default)]
    pub router: Option<String>,
    /// For `never`, whose counts are of sessions: a route that can cross one of them, a new one if any.
    #[serde(default)]
    pub announcement: Option<String>,
    /// A router or column that the assertion names and that the change removes. The assertion then fails.
    pub error: Option<String>,
    /// Why the assertion checks less than it seems to.
    pub warning: Option<String>,
    /// Whether some prefixes or links were not checked, so that there may be more violations.
    #[serde(default)]
    pub is_partial: bool,
}

/// An assertion that is not known to hold, and not known to fail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UndecidedAssertion {
    pub line: u32,
    pub text: String,
    pub reason: String,
}

impl AssertionResult {
    /// Returns the number of pairs that violate the assertion, and did not in the base.
    pub fn new_violation_count(&self) -> u64 {
        self.violation_count - self.preexisting_count
    }

    /// Returns whether the assertion fails in a way in which it does not fail in the base.
    pub fn is_regression(&self) -> bool {
        self.new_violation_count() > 0 || self.error.is_some()
    }
}

/// A number of routes, with one of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteCount {
    pub count: u64,
    pub example: Option<RouteExample>,
}

/// A route that shows a failed assertion or a loss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteExample {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub router: String,
    /// The path of the route, or of the packets if the assertion judges those; empty if there is none.
    pub path: Vec<String>,
    /// The path before the policy change, events or failure; empty if there was none.
    pub old_path: Vec<String>,
    /// For `survives`: the failure that stops the packets, such as `link ams-1 fra-2`.
    #[serde(default)]
    pub failure: Option<String>,
}

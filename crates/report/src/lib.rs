//! The results that users read, and their text and Markdown forms. Every report serializes to both JSON and postcard.

mod assertions;
mod authorization;
mod coverage;
mod decision;
mod diff;
mod overrides;
mod query;
mod render;
mod routes;
mod states;
mod sweep;
mod traffic;
mod verdict;

pub use assertions::*;
pub use authorization::*;
pub use coverage::*;
pub use decision::*;
pub use diff::*;
use metaroute_engine::{Totals, Violation};
use metaroute_network::Network;
pub use overrides::*;
pub use query::*;
pub use render::*;
pub use routes::*;
use serde::{Deserialize, Serialize};
pub use states::*;
pub use sweep::*;
pub use traffic::*;
use utoipa::ToSchema;
pub use verdict::*;

/// The state of the network at the end of a phase. Counts are of (prefix, live router) pairs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PhaseReport {
    pub converged: bool,
    pub version: u64,
    pub convergence_seconds: f64,
    pub routed_count: u64,
    pub prohibited_count: u64,
    pub route_change_count: u64,
    pub violation_count: u64,
    /// The number of groups of prefixes that were computed as one.
    pub destination_class_count: u64,
    /// 16 lower-case hex digits.
    pub forwarding_digest: String,
    /// Descriptions of the first audit violations.
    pub violations: Vec<String>,
    /// Null if the network has no demands, or if no dry run computed the phase.
    pub traffic: Option<Traffic>,
}

impl PhaseReport {
    /// Returns the report of a phase that converged.
    pub fn from_totals(totals: &Totals, version: u64, convergence_seconds: f64, network: &Network) -> Self {
        Self {
            converged: true,
            version,
            convergence_seconds,
            routed_count: totals.routed_count,
            prohibited_count: totals.prohibited_count,
            route_change_count: totals.route_change_count,
            violation_count: totals.violation_count,
            destination_class_count: totals.class_count,
            forwarding_digest: format!("{:016x}", totals.digest),
            violations: totals.violations.iter().map(|violation| describe_violation(violation, network)).collect(),
            traffic: None,
        }
    }

    /// Returns whether the phase converged and its audit found no violation.
    pub fn is_successful(&self) -> bool {
        self.converged && self.violation_count == 0
    }
}

fn describe_violation(violation: &Violation, network: &Network) -> String {
    let prefix = network.prefixes().get(violation.destination.index());
    let prefix = prefix.map_or("a prefix that an event announced".into(), ToString::to_string);
    format!("{prefix} at {}: {}", network.get_router_name(violation.router), violation.kind)
}

/// The result of a dry run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DryRunReport {
    /// What the change makes worse: first what the gate refuses, then what an override or exception allows.
    #[serde(default)]
    pub findings: Vec<Finding>,
    /// The members of the allowed `findings`, which a change request keeps.
    #[serde(skip)]
    pub allowed_findings: std::sync::Arc<AllowedFindings>,
    /// The initial convergence, then one entry for each phase of the events.
    pub phases: Vec<PhaseReport>,
    /// The diff of phase 0. Present if the dry run has a base.
    pub diff: Option<Diff>,
    /// One entry for each state in which the change was compared with the base.
    #[serde(default)]
    pub comparisons: Vec<StateComparison>,
    #[serde(default)]
    pub removed_routers: Vec<String>,
    /// The symbols that the policy quotes and the network lacks, unless the same is true of the base.
    #[serde(default)]
    pub unknown_names: Vec<String>,
    /// Whether the change removes a link's `relation` or an origination's `class`, so that a leak could go unnoticed.
    #[serde(default)]
    pub removes_relations: bool,
    pub assertions: Vec<AssertionResult>,
    /// The assertions that were checked only in part, and have no violation in that part.
    #[serde(default)]
    pub undecided_assertions: Vec<UndecidedAssertion>,
    /// The failures that the change makes worse or better, if the request asked for them.
    #[serde(default)]
    pub sweep: Option<Box<SweepReport>>,
    /// One message for each `rollout` event that was refused.
    pub refused_rollouts: Vec<String>,
    pub warnings: Vec<String>,
}

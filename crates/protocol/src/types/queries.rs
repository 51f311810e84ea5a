//! Reads of the running network, and analyses of the intended one.

use super::{Base, Outage, PolicyEdit, PolicyPatch, Timeout};
use metaroute_analysis::{AssertionResult, DiffFilter, ExplainQuery, PhaseReport, SweepQuery};
use metaroute_policy::Sources;
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// An audit of the running network, once it has converged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditRequest {
    pub timeout: Timeout,
}

/// A phase report of the running network. At the timeout, `converged` is false.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuditReport {
    #[serde(flatten)]
    pub phase: PhaseReport,
    /// The audited state has every injection whose report has this epoch or a lower one.
    pub epoch: u64,
    /// The injected events in force in the audited state: all of links and routers, and the first 100 announcements and withdrawals.
    pub events: Vec<String>,
    /// The number of all events in force.
    pub event_count: usize,
    /// Whether the answering node is in contact with a quorum of controllers.
    pub has_quorum: bool,
    /// False if the answering worker has heard from no quorum since it started or was paused, so a rollout may have skipped it.
    pub is_version_confirmed: bool,
    /// The workers whose routers are counted.
    #[schema(value_type = Vec<String>)]
    pub workers: Vec<NodeId>,
    /// Whether the audited state has every router and link that the intended network has up.
    pub is_complete: bool,
    pub outage: Outage,
    /// The stored assertions in the audited state. Null if there is no such state, or if a worker answers.
    pub assertions: Option<Vec<AssertionResult>>,
    /// The stored assertions that could be checked only in part.
    pub undecided_assertions: Vec<metaroute_analysis::UndecidedAssertion>,
}

/// The routes of every live router.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RoutesRequest {
    /// The text of a prefixes file: one prefix or address a line.
    pub prefixes: String,
    /// The `Metaroute-State-Id` of a response of the last 30 s. The routes are from that state if it is still kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_id: Option<String>,
    #[serde(default)]
    pub timeout: Timeout,
}

/// The response to a [`RoutesRequest`].
#[derive(Clone, Debug)]
pub struct RoutesResponse {
    pub csv: bytes::Bytes,
    /// `VERSION-EPOCH-HASH`. Responses with equal IDs were read from the same stable state.
    pub state_id: String,
    /// As in [`AuditReport`].
    pub is_version_confirmed: bool,
}

/// The candidates of one router for one destination.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExplainRequest {
    /// A policy to explain on the intended network. By default the route is that of the running network.
    pub policy: Option<Sources>,
    /// A short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_patch: Option<PolicyPatch>,
    /// Another short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_edit: Option<PolicyEdit>,
    #[serde(flatten)]
    pub base: Base,
    pub query: ExplainQuery,
    #[serde(default)]
    pub timeout: Timeout,
}

/// A simulation of every single failure. It is cancelled when the client disconnects.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SweepRequest {
    /// By default the newest committed version.
    pub policy: Option<Sources>,
    /// A short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_patch: Option<PolicyPatch>,
    #[serde(flatten)]
    pub base: Base,
    pub query: SweepQuery,
    /// The text of an assertions file to check instead of the stored one.
    pub assertions: Option<String>,
    /// The limit for the whole sweep. By default there is none.
    pub timeout: Option<Timeout>,
}

/// Every route that differs between the newest committed version and `policy`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiffRequest {
    /// Required, unless there is `policy_patch`.
    pub policy: Option<Sources>,
    /// A short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_patch: Option<PolicyPatch>,
    #[serde(flatten)]
    pub base: Base,
    #[serde(default)]
    pub filter: DiffFilter,
    /// The limit for the whole diff. By default there is none.
    pub timeout: Option<Timeout>,
}

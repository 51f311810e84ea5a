//! Committed versions and stored verdicts.

use super::{Checkout, InventoryTexts, Verdict, VerdictState};
use metaroute_network::NetworkFiles;
use metaroute_policy::Sources;
use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};
use utoipa::{IntoParams, ToSchema};

/// Selects a stored verdict.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VerdictQuery {
    /// The `request_id` in the verdict of a dry run or rollout.
    pub request_id: String,
}

/// The summary of the verdict of a rollout that was refused or rejected. `message` and `reason` are abbreviated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    pub request_id: String,
    pub state: VerdictState,
    #[serde(default)]
    pub author: String,
    #[serde(default)]
    pub message: String,
    #[schema(format = DateTime)]
    pub time: Option<String>,
    pub reason: String,
}

/// A page of the history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// The most versions to list; 20 by default.
    pub limit: usize,
    /// Lists only this version and older ones.
    pub max_version: Option<u64>,
}

impl Default for HistoryQuery {
    fn default() -> Self {
        Self { limit: 20, max_version: None }
    }
}

/// Committed versions, newest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub versions: Vec<VersionRecord>,
}

/// One committed version.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct VersionRecord {
    pub version: u64,
    /// The name of the token that submitted it.
    pub author: String,
    pub message: String,
    /// The time of the commit, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    pub source_hash: String,
    pub source: Sources,
    pub verdict: Verdict,
}

/// Selects a version's files, and the bases for merging them into a checkout.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PullRequest {
    /// The newest by default.
    pub version: Option<u64>,
    /// The ID of a change request. The result has its edited files, and the `version`, the hashes and the `base_network`
    /// of its base. It excludes the other fields.
    pub verdict: Option<String>,
    pub policy_checkout: Option<Checkout>,
    pub network_checkout: Option<Checkout>,
}

/// The policy and the inventory of one version.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VersionFiles {
    pub version: u64,
    pub policy: Sources,
    /// Releases before 0.3.0 kept only their last inventory.
    #[schema(value_type = Option<InventoryTexts>)]
    pub network: Option<NetworkFiles>,
    /// The base of `policy_checkout`.
    pub base_policy: Option<Sources>,
    /// The base of `network_checkout`.
    #[schema(value_type = Option<InventoryTexts>)]
    pub base_network: Option<NetworkFiles>,
    /// The `content_hash` for a checkout of `policy`.
    pub policy_hash: String,
    /// The `content_hash` for a checkout of `network`.
    pub network_hash: Option<String>,
    /// The request ID of a rollout from the checkouts that has no verdict yet, and so may change their base.
    pub pending_request_id: Option<String>,
}

/// What a write that creates no version changes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    Display,
    EnumString,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ActionKind {
    Assertions,
    Events,
    Tokens,
    Workers,
    /// The approval rule, and the reviews of change requests.
    Approvals,
}

/// A write that created no version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActionRecord {
    /// Increases with time. The writes of one log entry have the same.
    pub revision: u64,
    pub kind: ActionKind,
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    pub author: String,
    /// The tokens that approved it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub approvers: Vec<String>,
    /// One line.
    pub summary: String,
    /// The diff of the assertions up to 32 KiB, or the first 100 of several events.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub detail: String,
}

/// A page of the writes that created no version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActionQuery {
    /// All kinds by default.
    pub kind: Option<ActionKind>,
    /// 20 by default, and at most 1,000. A page is extended to the end of its last revision.
    pub limit: usize,
    /// Lists only this revision and older ones.
    pub max_revision: Option<u64>,
}

impl Default for ActionQuery {
    fn default() -> Self {
        Self { kind: None, limit: HistoryQuery::default().limit, max_revision: None }
    }
}

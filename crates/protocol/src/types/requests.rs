//! Change requests and their approval.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString};
use utoipa::{IntoParams, ToSchema};

/// The changes that need a second author. Each rule includes those before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, Display, EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ApprovalRule {
    #[default]
    None,
    /// Rollouts with overrides, and the administrative changes that could replace an override.
    Overrides,
    All,
}

/// The approval rule of a cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalSetting {
    pub rule: ApprovalRule,
}

/// What a change request changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RequestKind {
    /// The policy or the inventory. A rollout deploys it. Every other kind takes effect with its last approval.
    #[default]
    Edit,
    Assertions,
    Token,
    Approval,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RequestState {
    #[default]
    Open,
    /// Its author has verified or deployed a later edit in its place. It can still be approved and deployed.
    Superseded,
    /// The gate refused the edit.
    Refused,
    Closed,
    /// It has taken effect.
    Applied,
}

/// A kept change. Only `state`, `approvals` and `version` ever change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct ChangeRequest {
    /// For an edit, the `request_id` of its verdict.
    pub id: String,
    pub kind: RequestKind,
    pub state: RequestState,
    pub author: String,
    /// The start of the first line of the message.
    pub subject: String,
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    /// The version that the edit was judged against.
    pub base_version: u64,
    /// The overrides as flags, abbreviated.
    pub overrides: String,
    /// The hash of the edit, its base, its overrides and its attached assertions.
    pub edit_hash: String,
    /// The stored size of the edit.
    pub byte_count: u64,
    pub approvals: Vec<Approval>,
    /// The version that deployed the edit.
    pub version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    /// The name of the token.
    pub name: String,
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    /// The `edit_hash` that it is valid for.
    pub edit_hash: String,
}

/// A change request under the current approval rule and tokens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RequestStatus {
    #[serde(flatten)]
    pub request: ChangeRequest,
    pub missing_approval_count: usize,
    /// For a single request for assertions: the diff from the stored ones.
    pub diff: Option<String>,
}

/// Selects change requests.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RequestQuery {
    /// Also lists those that are not open.
    pub all: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RequestList {
    pub approval_rule: ApprovalRule,
    /// Newest first.
    pub requests: Vec<RequestStatus>,
}

/// What a colleague, or the author, does with a change request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReviewAction {
    pub action: ReviewDecision,
    /// The action fails if the request has another.
    pub edit_hash: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ReviewDecision {
    Approve,
    Close,
}
